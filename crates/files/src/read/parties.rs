//! The accounts and banks that a message names.

use kestrel_types::MemberId;

use super::element::{Element, Result};
use crate::{
    Directory, FileError,
    directory::{MEMBER_SCHEME, Party, Resolved},
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Debtor,
    Creditor,
}

/// What a message says of an agent.
#[derive(Default)]
struct Bank<'a> {
    bic: Option<Element<'a>>,
    /// Its id in this ledger, if it has no BIC.
    member: Option<MemberId>,
    /// The clearing system whose code it has, which is not this ledger.
    scheme: Option<Element<'a>>,
    /// Whatever else names it.
    other: Option<Element<'a>>,
}

impl<'a> Bank<'a> {
    /// A payee's message gives the paying member's id beside any name that does not show it.
    fn of_payer(agent: Option<Element<'a>>, directory: &Directory) -> Result<Self> {
        let others = agent.iter().flat_map(|it| it.all("FinInstnId")).flat_map(|it| it.all("Othr"));
        for other in others {
            if other.text_at(&["SchmeNm", "Prtry"])?.is_some_and(|it| it == MEMBER_SCHEME) {
                let member = Some(other.require(&["Id"])?.parse(str::parse)?);
                // An earlier release passed on whatever a payer wrote there.
                if self::member(directory, agent)
                    .ok()
                    .flatten()
                    .is_some_and(|it| Some(it) != member)
                {
                    return Err(other.error("names another member than the rest of its agent does"));
                }
                return Ok(Self { member, ..Self::default() });
            }
        }
        Self::of(agent)
    }

    fn of(agent: Option<Element<'a>>) -> Result<Self> {
        let Some(agent) = agent else { return Ok(Self::default()) };
        let bank = agent.find(&["FinInstnId"])?.unwrap_or(agent);
        let bank = bank.find(&["CmbndId"])?.unwrap_or(bank);
        let number = |text: &str| {
            text.parse()
                .ok()
                .filter(|_| !text.starts_with('+'))
                .ok_or("a member's id has only digits")
        };
        let bic = bank.find(&["BICFI"])?.or(bank.find(&["BIC"])?);
        let scheme = bank.find(&["ClrSysMmbId", "ClrSysId"])?.and_then(|it| it.leaves().next());
        let member = bank.find(&["ClrSysMmbId", "MmbId"])?.filter(|_| bic.or(scheme).is_none());
        let other = bank.leaves().find(|it| it.text() != "NOTPROVIDED");
        Ok(Self {
            bic,
            member: member.map(|it| it.parse(number)).transpose()?,
            scheme,
            other: other.filter(|_| bic.or(member).is_none()),
        })
    }
}

/// The account of a transaction's or a group's debtor or creditor.
pub(super) fn account(directory: &Directory, parent: Element<'_>, role: Role) -> Result<Resolved> {
    let (account, agent) = match role {
        Role::Debtor => ("DbtrAcct", "DbtrAgt"),
        Role::Creditor => ("CdtrAcct", "CdtrAgt"),
    };
    let iban = parent.text_at(&[account, "Id", "IBAN"])?;
    let early = parent.find(&[account, "Id"])?.map(early_number).transpose()?.flatten();
    let number = parent.text_at(&[account, "Id", "Othr", "Id"])?.or(early.map(Element::text));
    let unread = parent.find(&[account, "Id"])?.and_then(|id| id.leaves().next());
    if let Some(unread) = unread.filter(|_| iban.is_none() && number.is_none()) {
        return Err(
            unread.error("names an account in a way that is not understood: give IBAN or Othr/Id")
        );
    }
    let bank = Bank::of(parent.find(&[agent])?)?;
    let bic = bank.bic.map(Element::text);
    let is_bare = iban.is_none() && bic.is_none();
    let qualifier = (parent.find(&[account, "Id", "Othr"])?)
        .and_then(|other| other.leaves().find(|it| it.name() != "Id"))
        .or(early.filter(|it| it.name() != "Id"));
    // The ledger shows that a paying account is the sender's, whatever its bank is called.
    let foreign = bank.scheme.or(qualifier).or(bank.other.filter(|_| role == Role::Creditor));
    if let Some(foreign) = foreign.filter(|_| is_bare) {
        return Err(foreign.error(format_args!(
            "is {}, whose numbers are not the ledger's: give an IBAN or a BIC",
            foreign.text()
        )));
    }
    let (iban, number, bic) = (iban.as_deref(), number.as_deref(), bic.as_deref());
    let party = Party { iban, number, bic, member: bank.member };
    let resolved = directory.resolve(&party).and_then(|resolved| match bank.member {
        Some(member) if role == Role::Creditor && directory.owner(resolved.account).is_none() => Err(format!(
            "the directory does not show that account {} is with member {member}: list it there, in a row of the columns `member` and `account`",
            resolved.account
        )),
        _ => Ok(resolved),
    });
    resolved.map_err(|why| {
        let line = parent.all(account).next().unwrap_or(parent).line();
        FileError::at(line, format_args!("in {account}, {why}"))
    })
}

/// An account's number as the earliest versions give it, whose messages have their version as their element.
fn early_number(id: Element<'_>) -> Result<Option<Element<'_>>> {
    let number = id.find(&["BBAN"])?.or(id.find(&["UPIC"])?).or(id.find(&["PrtryAcct", "Id"])?);
    Ok(number.filter(|_| {
        id.node.ancestors().any(|it| {
            ["pain.001", "pacs.008"].iter().any(|name| it.tag_name().name().starts_with(name))
                && it.children().any(|it| it.tag_name().name() == "GrpHdr")
        })
    }))
}

/// The member that made the payment which a status or a return is about. The agent that the message is addressed to
/// may be the clearing system, so only the debtor's counts, who is a return's creditor.
/// `given` is the sender's word for it.
pub(super) fn payer(
    directory: &Directory,
    transaction: Element<'_>,
    given: Option<MemberId>,
) -> Result<Option<MemberId>> {
    let mut bank = Bank::of_payer(transaction.find(&["OrgnlTxRef", "DbtrAgt"])?, directory)?;
    if bank.bic.or(bank.other).is_none() && bank.member.is_none() {
        bank = Bank::of_payer(transaction.find(&["RtrChain", "CdtrAgt"])?, directory)?;
    }
    let listed = bank.bic.map(|bic| bic.parse(|text| directory.member(text))).transpose()?;
    if let Some(named) = listed.flatten().or(bank.member) {
        return match given.filter(|it| *it != named) {
            Some(given) => Err(transaction.error(format_args!(
                "names member {named} as its payer's bank, but --payer is {given}: correct one of them"
            ))),
            None => Ok(Some(named)),
        };
    }
    let Some(unknown) = bank.bic.or(bank.other) else { return Ok(given) };
    // Banks share transaction ids, but not UETRs.
    let is_identified = given.is_some() || transaction.find(&["OrgnlUETR"])?.is_some();
    if is_identified && !(bank.bic.is_some() && directory.has_bic(given)) {
        return Ok(given);
    }
    Err(unknown.error(format_args!(
        "is {}, and the directory does not give the payer that name: list its BIC there, or give its id with --payer",
        unknown.text()
    )))
}

/// The member that an agent is, if the directory shows that.
pub(super) fn member(
    directory: &Directory,
    agent: Option<Element<'_>>,
) -> Result<Option<MemberId>> {
    let bank = Bank::of(agent)?;
    let listed = bank.bic.map(|bic| bic.parse(|text| directory.member(text))).transpose()?;
    Ok(listed.flatten().or(bank.member))
}
