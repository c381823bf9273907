//! The four messages that a member sends. Only what bears on the ledger is read, and no schema is applied.

use jiff::civil::Date;
use kestrel_types::{
    AccountId, Amount, Currency, MemberId, PaymentId, Reason, ReturnOf, TEXT_BYTES_MAX,
};
use roxmltree::Document;

use super::{
    IdMaker, check_sum, earliest_time,
    element::{Element, Result},
    transfer,
};
use crate::{Action, Directory, FileError, Item, Names, PaymentFile, Terms, directory::Party};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Initiation,
    Transfer,
    Status,
    Return,
}

/// Each message's element and name.
const MESSAGES: [(&str, &str, Kind); 4] = [
    ("CstmrCdtTrfInitn", "pain.001", Kind::Initiation),
    ("FIToFICstmrCdtTrf", "pacs.008", Kind::Transfer),
    ("FIToFIPmtStsRpt", "pacs.002", Kind::Status),
    ("PmtRtr", "pacs.004", Kind::Return),
];

/// "Reason not specified by the agent."
const NO_REASON: &str = "MS03";

/// The message may stand anywhere in the document, as in an envelope beside a business application header.
pub(super) fn read(text: &str, directory: &Directory, terms: &Terms) -> Result<PaymentFile> {
    if terms.message_id.is_some()
        || terms.created.is_some()
        || terms.from.is_some()
        || terms.currency.is_some()
    {
        return Err(FileError::Whole(
            "--message-id, --created, --from and --currency are for CSV: a message has its own"
                .into(),
        ));
    }
    let xml = text.trim_start();
    let document = Document::parse(xml)
        .map_err(|why| FileError::Whole(format!("the XML is malformed: {why}")))?;
    let blank_lines = text[..text.len() - xml.len()].matches('\n').map(|_| 0);
    let line_ends = &Vec::from_iter(blank_lines.chain(memchr::memchr_iter(b'\n', xml.as_bytes())));
    let mut messages =
        document.descendants().map(|node| Element { node, line_ends }).filter_map(|element| {
            MESSAGES
                .iter()
                .find(|(tag, ..)| *tag == element.name())
                .map(|(_, name, kind)| (element, *name, *kind))
        });
    let (message, name, kind) = messages.next().ok_or_else(|| {
        FileError::Whole("the XML holds no pain.001, pacs.008, pacs.002 or pacs.004".into())
    })?;
    if let Some((second, ..)) = messages.next() {
        return Err(second.error("begins a second message: give each its own file"));
    }

    let header = message.require(&["GrpHdr"])?;
    let message_id = header.text_at(&["MsgId"])?.ok_or_else(|| header.lacks(&["MsgId"]))?;
    let mut reader = Reader { directory, terms, message_id: &message_id, ids: IdMaker::default() };
    let items = match kind {
        Kind::Initiation => reader.initiation(message),
        Kind::Transfer => message.all("CdtTrfTxInf").map(|it| reader.credit_transfer(it)).collect(),
        Kind::Status => reader.answers(message),
        Kind::Return => message.all("TxInf").map(|it| reader.payment_return(it)).collect(),
    }?;
    if kind != Kind::Status {
        header.require(&["NbOfTxs"])?;
        reader.check_date(header.find(&["IntrBkSttlmDt"])?)?;
        check_totals(header, &items)?;
    }
    let versioned = message.node.tag_name().namespace().and_then(|it| it.rsplit(':').next());
    let format = versioned.filter(|it| it.starts_with(name)).unwrap_or(name).into();
    let created = header.find(&["CreDtTm"])?.map(|it| it.parse(earliest_time)).transpose()?;
    let series = reader.ids.series;
    Ok(PaymentFile {
        format,
        message_id: Some(message_id.into()),
        created,
        is_late: false,
        items,
        series,
    })
}

/// Checks each count and sum that the header of a message or of a group states.
fn check_totals(header: Element<'_>, items: &[Item]) -> Result<()> {
    if let Some(count) =
        header.find(&["NbOfTxs"])?.filter(|it| it.text().parse() != Ok(items.len()))
    {
        return Err(count.error(format_args!(
            "is {}, but there are {} transactions",
            count.text(),
            items.len()
        )));
    }
    for name in ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"] {
        let Some(sum) = header.find(&[name])? else { continue };
        check_sum(&sum.text(), items).map_err(|why| sum.error(why))?;
        if let Some(code) = sum.node.attribute("Ccy")
            && let Some(other) = Item::totals(items)
                .into_keys()
                .find(|it| Some(*it) != Currency::from_iso_4217(code))
        {
            return Err(sum.error(format_args!("is in {code}, but a transaction is in {other}")));
        }
    }
    Ok(())
}

struct Reader<'a> {
    directory: &'a Directory,
    terms: &'a Terms,
    message_id: &'a str,
    ids: IdMaker,
}

impl Reader<'_> {
    fn initiation(&mut self, message: Element<'_>) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for group in message.all("PmtInf") {
            if let Some(method) =
                group.find(&["PmtMtd"])?.filter(|it| !["TRF", "TRA"].contains(&&*it.text()))
            {
                return Err(method
                    .error(format_args!("is {}, but only transfers can be paid", method.text())));
            }
            self.check_date(group.find(&["ReqdExctnDt"])?)?;
            let (from, first) = (self.account(group, "DbtrAcct", "DbtrAgt")?.0, items.len());
            for transaction in group.all("CdtTrfTxInf") {
                items.push(self.payment(transaction, from, &["Amt", "InstdAmt"], None)?);
            }
            check_totals(group, &items[first..])?;
        }
        Ok(items)
    }

    fn credit_transfer(&mut self, transaction: Element<'_>) -> Result<Item> {
        self.check_date(transaction.find(&["IntrBkSttlmDt"])?)?;
        let (from, _) = self.account(transaction, "DbtrAcct", "DbtrAgt")?;
        self.payment(transaction, from, &["IntrBkSttlmAmt"], self.terms.offer_lifetime_ms)
    }

    fn payment(
        &mut self,
        transaction: Element<'_>,
        from: AccountId,
        amount_at: &[&str],
        lifetime_ms: Option<u32>,
    ) -> Result<Item> {
        let (amount, currency) = money(transaction.require(amount_at)?)?;
        let (to, payee) = self.account(transaction, "CdtrAcct", "CdtrAgt")?;
        let (names, id) =
            identify(transaction.require(&["PmtId"])?, ["InstrId", "EndToEndId", "TxId", "UETR"])?;
        let remittance =
            transaction.find(&["RmtInf"])?.and_then(|it| it.all("Ustrd").next()).map(Element::text);
        let remittance =
            remittance.as_deref().map(|text| &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]);
        let reference =
            names.end_to_end.as_deref().filter(|it| *it != "NOTPROVIDED").or(remittance);
        let line = transaction.line();
        let transfer = transfer(from, to, amount, reference.filter(|it| !it.is_empty()))
            .map_err(|why| FileError::at(line, why))?;
        let id = id.unwrap_or_else(|| self.ids.of_payment(self.message_id, &payee, &transfer));
        Ok(Item { line, id, names, action: Action::Pay { transfer, currency, lifetime_ms } })
    }

    fn answers(&self, message: Element<'_>) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        message.all("TxInfAndSts").next().ok_or_else(|| message.lacks(&["TxInfAndSts"]))?;
        let groups = Vec::from_iter(message.all("OrgnlGrpInfAndSts"));
        let of_group = if let [group] = groups[..] { group.find(&["GrpSts"])? } else { None };
        for transaction in message.all("TxInfAndSts") {
            let status = transaction
                .find(&["TxSts"])?
                .or(of_group)
                .ok_or_else(|| transaction.lacks(&["TxSts"]))?;
            let rejection = match &*status.text() {
                "ACCP" | "ACTC" | "ACSP" | "ACSC" | "ACCC" | "ACWP" => None,
                "RJCT" => Some(reason(transaction, "StsRsnInf")?),
                "PDNG" | "RCVD" => continue,
                other => {
                    return Err(status
                        .error(format_args!("is `{other}`, which neither accepts nor rejects")));
                }
            };
            let ((names, id), payer) = (original(transaction)?, self.payer(transaction)?);
            items.push(Item {
                line: transaction.line(),
                id,
                names,
                action: Action::Answer { payer, rejection },
            });
        }
        Ok(items)
    }

    fn payment_return(&mut self, transaction: Element<'_>) -> Result<Item> {
        let stated = transaction.require(&["RtrdIntrBkSttlmAmt"])?;
        let ((amount, currency), (names, payment_id)) = (money(stated)?, original(transaction)?);
        if amount.0 == 0 {
            return Err(stated.error("is zero"));
        }
        let own =
            transaction.text_at(&["RtrId"])?.filter(|it| it != "NOTPROVIDED").map(String::from);
        let id = match &own {
            Some(own) => PaymentId::from_name(&format!("return\0{payment_id}\0{own}")),
            None => self.ids.next(&format!("returns\0{}\0{payment_id}", self.message_id)),
        };
        let (payer, of) = (
            self.payer(transaction)?,
            ReturnOf { payment_id, reason: reason(transaction, "RtrRsnInf")? },
        );
        let names = Names { transaction: own, ..names };
        Ok(Item {
            line: transaction.line(),
            id,
            names,
            action: Action::Return { payer, of, amount, currency },
        })
    }

    /// A party's account in the ledger, and the file's name for it.
    fn account(
        &self,
        parent: Element<'_>,
        account: &str,
        agent: &str,
    ) -> Result<(AccountId, String)> {
        let (iban, number) = (
            parent.text_at(&[account, "Id", "IBAN"])?,
            parent.text_at(&[account, "Id", "Othr", "Id"])?,
        );
        let (bic, member) = parent.find(&[agent])?.map(bank).transpose()?.unwrap_or_default();
        let scheme = parent.find(&[agent, "FinInstnId", "ClrSysMmbId", "ClrSysId", "Cd"])?;
        let scheme = scheme.or(parent.find(&[account, "Id", "Othr", "SchmeNm", "Cd"])?);
        if let Some(scheme) = scheme.filter(|_| iban.is_none() && bic.is_none()) {
            return Err(scheme.error(format_args!(
                "is {}, whose numbers are not the ledger's: give an IBAN or a BIC",
                scheme.text()
            )));
        }
        let bic = bic.map(Element::text);
        let party =
            Party { iban: iban.as_deref(), number: number.as_deref(), bic: bic.as_deref(), member };
        self.directory.account(&party).map(|found| (found, party.name())).map_err(|why| {
            let line = parent.all(account).next().unwrap_or(parent).line();
            FileError::at(line, format_args!("in {account}, {why}"))
        })
    }

    /// The member that made the payment which a status or a return is about. The agent that the message is
    /// addressed to may be the clearing system, so only the debtor's counts.
    fn payer(&self, transaction: Element<'_>) -> Result<Option<MemberId>> {
        let (bic, member) = transaction
            .find(&["OrgnlTxRef", "DbtrAgt"])?
            .map(bank)
            .transpose()?
            .unwrap_or_default();
        let listed = bic.map(|bic| bic.parse(|text| self.directory.member(text))).transpose()?;
        Ok(listed.flatten().or(member).or(self.terms.payer))
    }

    /// Later versions wrap the date in `Dt` or `DtTm`.
    fn check_date(&self, requested: Option<Element<'_>>) -> Result<()> {
        let Some((requested, today)) = requested.zip(self.terms.today) else { return Ok(()) };
        let value = requested.find(&["Dt"])?.or(requested.find(&["DtTm"])?).unwrap_or(requested);
        let date = value.parse(|text| {
            text.get(..10).and_then(|it| it.parse::<Date>().ok()).ok_or("a date is YYYY-MM-DD")
        })?;
        if date > today {
            return Err(requested.error(format_args!(
                "is {date}, and today is {today} in UTC: send it then, or give --early"
            )));
        }
        Ok(())
    }
}

/// An agent's BIC, and its member id in the clearing system.
fn bank(agent: Element<'_>) -> Result<(Option<Element<'_>>, Option<MemberId>)> {
    let Some(bank) = agent.find(&["FinInstnId"])? else { return Ok((None, None)) };
    let number = |text: &str| text.parse().map_err(|_| "a member's id is a number");
    let bic = bank.find(&["BICFI"])?.or(bank.find(&["BIC"])?);
    let member = bank.find(&["ClrSysMmbId", "MmbId"])?.filter(|_| bic.is_none());
    Ok((bic, member.map(|it| it.parse(number)).transpose()?))
}

fn money(amount: Element<'_>) -> Result<(Amount, Currency)> {
    let code = amount.node.attribute("Ccy").ok_or_else(|| amount.lacks(&["Ccy"]))?;
    let currency = Currency::from_iso_4217(code).ok_or_else(|| {
        amount.error(format_args!("is in `{code}`, which is not an ISO 4217 currency"))
    })?;
    Ok((
        amount.parse(|text| currency.parse_amount(text.strip_prefix('+').unwrap_or(text)))?,
        currency,
    ))
}

/// A transaction's names, and the payment id that its UETR or else its transaction id stands for. The payee's
/// messages repeat those two, so they lead to the same id.
fn identify(
    parent: Element<'_>,
    [instruction, end_to_end, transaction, uetr]: [&str; 4],
) -> Result<(Names, Option<PaymentId>)> {
    let text = |name| parent.text_at(&[name]).map(|text| text.map(String::from));
    let names = Names {
        instruction: text(instruction)?,
        end_to_end: text(end_to_end)?,
        transaction: text(transaction)?,
    };
    let uetr = parent.find(&[uetr])?.map(|it| it.parse(str::parse)).transpose()?;
    let named = |name: &String| {
        name.parse().unwrap_or_else(|_| PaymentId::from_name(&format!("transaction\0{name}")))
    };
    let id =
        uetr.or_else(|| names.transaction.as_ref().filter(|it| *it != "NOTPROVIDED").map(named));
    Ok((names, id))
}

fn original(transaction: Element<'_>) -> Result<(Names, PaymentId)> {
    let (names, id) =
        identify(transaction, ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"])?;
    Ok((names, id.ok_or_else(|| transaction.error("has neither OrgnlUETR nor OrgnlTxId"))?))
}

fn reason(transaction: Element<'_>, information: &str) -> Result<Reason> {
    let code = transaction
        .all(information)
        .find_map(|it| it.find(&["Rsn", "Cd"]).transpose())
        .transpose()?;
    code.map_or_else(
        || Ok(NO_REASON.parse().expect("it is a reason")),
        |code| code.parse(str::parse),
    )
}
