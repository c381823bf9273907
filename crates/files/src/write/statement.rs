//! An account's statement of one business day.

use std::{
    collections::HashMap,
    io::{Result, Write},
};

use jiff::Timestamp;
use kestrel_client::{Client, Entry, Freshness, Period, Statement};
use kestrel_types::{AccountId, Amount, BusinessDate, Currency, Day, PaymentId, ReturnOf};
use serde_json::{Value, json};

use super::{
    calendar::date_at,
    draft::{self, Draft, members_named},
    originals::Originals,
    xml::{Xml, time, uetr, unhyphenated},
};
use crate::{
    Directory, Names,
    labels::{Labels, label, transaction_id},
};

const PARTIES: [&str; 7] =
    ["InitgPty", "Dbtr", "DbtrAcct", "UltmtDbtr", "Cdtr", "CdtrAcct", "UltmtCdtr"];
const AGENTS: [&str; 5] = ["DbtrAgt", "CdtrAgt", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"];
const UNKNOWN_DETAILS: &str = "Any details of this payment are past retention.";

/// All that happened to an account in one business day.
#[derive(Clone, Debug)]
pub struct AccountDay {
    /// The account.
    pub account: AccountId,
    /// The day, which may be unfinished.
    pub day: Day,
    /// Every page of its statement, as one.
    pub statement: Statement,
    /// The names of the member's own payments that were returned to the account, as far as they are retained.
    returned: HashMap<PaymentId, Names>,
}

impl AccountDay {
    /// Reads the day that was closed under `date`, or else the present day so far. It is
    /// [invalid](kestrel_client::Error::Invalid) if that has more than `entries_max`.
    pub async fn fetch(
        client: &Client,
        account: AccountId,
        date: Option<BusinessDate>,
        entries_max: usize,
    ) -> std::result::Result<Self, kestrel_client::Error> {
        let owner = client.balance(account, Freshness::Linearizable).await?.owner;
        let day = client.day_statement(owner, date, Freshness::Session).await?.day;
        let (from_height, to_height) = (Some(day.from_height), Some(day.to_height));
        let period = Period {
            from_height,
            to_height,
            limit: Some(1000),
            with_details: true,
            ..Period::default()
        };
        let mut statement = client.statement(account, period, Freshness::Session).await?.value;
        while let cursor @ Some(_) = statement.next {
            let page = client
                .statement(account, Period { cursor, ..period }, Freshness::Session)
                .await?
                .value;
            statement.entries.extend(page.entries);
            if statement.entries.len() > entries_max {
                let why =
                    format!("the day has over {entries_max} entries: use `kestrel file statement`");
                return Err(kestrel_client::Error::Invalid(why.into()));
            }
            (statement.closing_balance, statement.next) = (page.closing_balance, page.next);
        }
        let credits = statement.entries.iter().filter(|it| it.change.0 > 0);
        let returned = credits.filter_map(|it| Some((owner, it.returns?.payment_id)));
        let mut originals = Originals::new(client.clone(), Default::default());
        let through = statement.entries.last().map(|it| it.place.height).unwrap_or_default();
        let found = originals.find(returned, through).await?.into_iter();
        let returned = found.map(|((_, id), it)| (id, it.labels.names.clone())).collect();
        Ok(Self { account, day, statement, returned })
    }
}

/// Writes a camt.053.001.08. That of an unfinished day ends with an interim balance, and has no sequence number.
pub fn camt_053(
    out: impl Write,
    of: &AccountDay,
    directory: &Directory,
    created: Timestamp,
) -> Result<()> {
    let AccountDay {
        account,
        day,
        statement: Statement { currency, opening_balance, closing_balance, .. },
        ..
    } = of;
    draft::check_currency(*currency)?;
    let date = day.date.unwrap_or_else(|| date_at(day.time, day.previous_date)).to_string();
    let (last_balance, suffix) =
        if day.date.is_some() { ("CLBD", "") } else { ("ITBD", "-interim") };
    let body = |xml: &mut Xml<_>| {
        xml.text(&["Id"], &format!("{account}-{}{suffix}", day.number))?;
        xml.optional("ElctrncSeqNb", day.date.map(|_| day.number.to_string()))?;
        xml.text(&["CreDtTm"], &format!("{created:.3}"))?;
        account_element(xml, of, directory)?;
        for (code, balance) in [("OPBD", opening_balance), (last_balance, closing_balance)] {
            xml.within(&["Bal"], |xml| {
                xml.text(&["Tp", "CdOrPrtry", "Cd"], code)?;
                xml.signed_amount(balance.0, *currency)?;
                xml.text(&["Dt", "Dt"], &date)
            })?;
        }
        summary_and_entries(xml, of, directory)
    };
    Xml::message(out, ["camt.053.001.08", "BkToCstmrStmt"], created, |xml| {
        xml.within(&["Stmt"], body)
    })
}

/// Writes a camt.054.001.08, which has the entries of a statement and no balances.
pub fn camt_054(
    out: impl Write,
    of: &AccountDay,
    directory: &Directory,
    created: Timestamp,
) -> Result<()> {
    draft::check_currency(of.statement.currency)?;
    Xml::message(out, ["camt.054.001.08", "BkToCstmrDbtCdtNtfctn"], created, |xml| {
        xml.within(&["Ntfctn"], |xml| {
            xml.text(&["Id"], &format!("{}-{}", of.account, of.day.to_height))?;
            xml.text(&["CreDtTm"], &format!("{created:.3}"))?;
            account_element(xml, of, directory)?;
            summary_and_entries(xml, of, directory)
        })
    })
}

fn account_element(
    xml: &mut Xml<impl Write>,
    of: &AccountDay,
    directory: &Directory,
) -> Result<()> {
    xml.within(&["Acct"], |xml| {
        xml.elements(&draft::account(of.account, directory))?;
        xml.text(&["Ccy"], &of.statement.currency.to_string())
    })
}

fn summary_and_entries(
    xml: &mut Xml<impl Write>,
    of: &AccountDay,
    directory: &Directory,
) -> Result<()> {
    let Statement { currency, ref entries, .. } = of.statement;
    xml.within(&["TxsSummry"], |xml| summary(xml, entries, currency))?;
    entries.iter().try_for_each(|it| xml.within(&["Ntry"], |xml| entry(xml, it, of, directory)))
}

fn summary(xml: &mut Xml<impl Write>, entries: &[Entry], currency: Currency) -> Result<()> {
    for (name, sign) in [("TtlCdtNtries", 1), ("TtlDbtNtries", -1)] {
        let changes = entries.iter().map(|it| it.change.0).filter(|change| change.signum() == sign);
        let sum: u128 = changes.clone().map(|change| u128::from(change.unsigned_abs())).sum();
        xml.within(&[name], |xml| {
            xml.text(&["NbOfNtries"], &changes.count().to_string())?;
            xml.text(&["Sum"], &currency.format_amount(sum))
        })?;
    }
    Ok(())
}

fn entry(
    xml: &mut Xml<impl Write>,
    entry: &Entry,
    of: &AccountDay,
    directory: &Directory,
) -> Result<()> {
    let currency = of.statement.currency;
    let booked = time(entry.time)?;
    xml.signed_amount(entry.change.0, currency)?;
    xml.text(&["Sts", "Cd"], "BOOK")?;
    xml.text(&["BookgDt", "DtTm"], &format!("{booked:.3}"))?;
    xml.text(&["ValDt", "Dt"], &date_at(entry.time, of.day.previous_date).to_string())?;
    xml.text(
        &["AcctSvcrRef"],
        &format!("{}:{}:{}", entry.place.height, entry.place.index, entry.leg),
    )?;
    xml.within(&["BkTxCd", "Domn"], |xml| {
        xml.text(&["Cd"], "PMNT")?;
        xml.within(&["Fmly"], |xml| {
            // A return belongs to the family of its payment: issued or received credit transfers.
            xml.text(
                &["Cd"],
                if (entry.change.0 < 0) == entry.returns.is_none() { "ICDT" } else { "RCDT" },
            )?;
            xml.text(&["SubFmlyCd"], if entry.returns.is_some() { "RRTN" } else { "OTHR" })
        })
    })?;
    xml.within(&["NtryDtls", "TxDtls"], |xml| details(xml, entry, of, directory))
}

fn details(
    xml: &mut Xml<impl Write>,
    entry: &Entry,
    of: &AccountDay,
    directory: &Directory,
) -> Result<()> {
    let currency = of.statement.currency;
    let mut draft = Draft::of(entry.details.as_ref());
    // An entry has no place for these, and they name no party.
    for name in ["ChrgBr", "AccptncDtTm", "SttlmPrty"] {
        draft.take(&[name]);
    }
    draft.take(&["PmtTpInf", "SvcLvl"]);
    let reference = entry.reference.as_deref();
    let ([instruction, end_to_end, transaction, unique], id, names) = names(&draft, entry, of);
    let references = json!({
        "MsgId": draft.take(&["MsgId"]),
        "PmtInfId": draft.take(&["PmtInfId"]),
        "InstrId": draft.relabel(instruction, names.instruction),
        "EndToEndId": draft.relabel(end_to_end, names.end_to_end),
        "UETR": draft.overrule(unique, id.and_then(uetr).into()),
        "TxId": draft.relabel(transaction, names.transaction),
        "ClrSysRef": format!("{}:{}", entry.place.height, entry.place.index),
        "Prtry": entry.payment_id.map(|id| json!({ "Tp": "PaymentId", "Ref": unhyphenated(id) })),
    });
    let (parties, agents) = parties(&mut draft, entry, of.account, directory);
    let other = entry.counterparty.filter(|_| entry.details.is_some());
    let note = other.map(|it| format!("The other account in the ledger is {it}."));
    let remittance = draft.take_valid(&["RmtInf"], "Remittance");
    let remittance =
        remittance.or_else(|| draft.take_valid(&["OrgnlTxRef", "RmtInf"], "Remittance"));
    let placed = json!({
        "Refs": references,
        "Amt": draft::amount(Amount(entry.change.0.unsigned_abs()), currency),
        "CdtDbtInd": if entry.change.0 < 0 { "DBIT" } else { "CRDT" },
        "RltdPties": parties,
        "RltdAgts": agents,
        "LclInstrm": draft.take(&["PmtTpInf", "LclInstrm"]),
        "Purp": draft.take(&["Purp"]),
        "RltdRmtInf": draft.take(&["RltdRmtInf"]),
        "RmtInf": remittance.or(reference.map(draft::remittance)),
        "RtrInf": entry.returns.map(|of| reason(&mut draft, of)),
        "AddtlTxInf": note.or(entry.details_unknown.then(|| UNKNOWN_DETAILS.into())),
    });
    draft.write(xml, "Entry", placed)
}

/// The payment that an entry is or gives back: where its details have its names, its id, and the names to write.
/// Programs that reconcile statements match a return by the names of its payment.
fn names(
    draft: &Draft<'_>,
    entry: &Entry,
    of: &AccountDay,
) -> ([&'static [&'static str]; 4], Option<PaymentId>, Names) {
    let (paths, id): ([&[&str]; 4], _) = match entry.returns {
        None => (
            [
                &["PmtId", "InstrId"],
                &["PmtId", "EndToEndId"],
                &["PmtId", "TxId"],
                &["PmtId", "UETR"],
            ],
            entry.payment_id,
        ),
        Some(it) => (
            [&["OrgnlInstrId"], &["OrgnlEndToEndId"], &["OrgnlTxId"], &["OrgnlUETR"]],
            Some(it.payment_id),
        ),
    };
    let (is_credit, stated) =
        (entry.change.0 > 0, |path| draft.peek(path).as_str().and_then(label));
    let returned =
        entry.returns.filter(|_| is_credit).and_then(|it| of.returned.get(&it.payment_id));
    let mut names = match (returned, entry.returns) {
        (Some(names), _) => names.clone(),
        (None, None) => Labels::of(id, entry.details.as_ref(), entry.reference.as_deref()).names,
        (None, Some(_)) => Names {
            instruction: stated(paths[0]),
            end_to_end: stated(paths[1]).or_else(|| label(entry.reference.as_deref()?)),
            transaction: transaction_id(draft.peek(paths[2]), id),
        },
    };
    match id {
        // `Prtry` has a payment's own id.
        Some(id) if entry.returns.is_none() && names.transaction != stated(paths[2]) => {
            names.transaction.take_if(|it| *it == unhyphenated(id));
        }
        None if !is_credit => names.transaction = stated(paths[2]),
        _ => {}
    }
    (paths, id, names)
}

/// The parties and the agents of an entry of the account `own`.
fn parties(
    draft: &mut Draft<'_>,
    entry: &Entry,
    own: AccountId,
    directory: &Directory,
) -> (Value, Value) {
    let has_chain = !draft.lacks(&["RtrChain"]);
    let mut related = |names: &[&str]| {
        let mut take = |name: &str| match entry.returns {
            Some(_) if has_chain => draft.take(&["RtrChain", name]),
            // A return's creditor is its payment's debtor.
            Some(_) if name.contains("Cdtr") => {
                draft.take(&["OrgnlTxRef", &name.replace("Cdtr", "Dbtr")])
            }
            Some(_) => draft.take(&["OrgnlTxRef", &name.replace("Dbtr", "Cdtr")]),
            None => draft.take(&[name]),
        };
        Value::from_iter(names.iter().map(|name| (*name, take(name))))
    };
    let (mut parties, mut agents) = (related(&PARTIES), related(&AGENTS));
    let [own_role, other_role] =
        if entry.change.0 < 0 { ["Dbtr", "Cdtr"] } else { ["Cdtr", "Dbtr"] };
    for (role, account) in [(own_role, Some(own)), (other_role, entry.counterparty)] {
        let Some(account) = account else { continue };
        let (agent, number) =
            (&mut agents[format!("{role}Agt")], &mut parties[format!("{role}Acct")]);
        let names_account = !number.is_null();
        let [mut stated_agent, stated] =
            draft.party([agent.take(), number.take()], (None, account), directory);
        // An entry does not name its payer, and a return that repeats a false one would undo that member's payment.
        let can_be_returned = entry.payment_id.is_some() && entry.returns.is_none();
        if can_be_returned
            && entry.change.0 > 0
            && role == "Dbtr"
            && directory.holder(account).is_none()
        {
            let unproven = stated_agent.take_if(|it| members_named(it, directory).next().is_some());
            draft.note_loss(unproven.is_some());
        }
        *agent = stated_agent.into();
        let by_ledger = role == other_role && !names_account;
        *number = stated.or(by_ledger.then(|| draft::account(account, directory))).into();
    }
    let unless_empty = |it: Value| {
        let is_empty = it.as_object().is_some_and(|it| it.values().all(Value::is_null));
        if is_empty { Value::Null } else { it }
    };
    (unless_empty(parties), unless_empty(agents))
}

/// The first line of its text is the id of the payment that was returned.
fn reason(draft: &mut Draft<'_>, of: ReturnOf) -> Value {
    let (mut reason, mut lines) = (draft.reason(of), vec![json!(of.payment_id.to_string())]);
    match reason["AddtlInf"].take() {
        Value::Array(stated) => lines.extend(stated),
        stated => lines.push(stated),
    }
    reason["AddtlInf"] = lines.into();
    reason
}
