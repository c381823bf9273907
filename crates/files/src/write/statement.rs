//! An account's statement of one business day.

use std::io::{Result, Write};

use jiff::Timestamp;
use kestrel_client::{Client, Entry, Freshness, Period, Statement};
use kestrel_types::{AccountId, Amount, BusinessDate, Currency, Day, ReturnOf};
use serde_json::{Value, json};

use super::{
    draft::{self, Draft},
    xml::{Xml, identifier, time, uetr, unhyphenated},
};
use crate::Directory;

const DAY_US: u64 = 24 * 60 * 60 * 1_000_000;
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
        Ok(Self { account, day, statement })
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
    } = of;
    draft::check_currency(*currency)?;
    let date = day.date.unwrap_or_else(|| unfinished_date(day)).to_string();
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

/// The ledger's date in UTC, or the day after the last that was closed if that is later.
fn unfinished_date(day: &Day) -> BusinessDate {
    let today = (day.time.0 / DAY_US) as u32;
    BusinessDate(day.previous_date.map_or(today, |closed| today.max(closed.0 + 1)))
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
    let end_to_end = draft.take_valid(&["PmtId", "EndToEndId"], "35");
    let references = json!({
        "MsgId": draft.take(&["MsgId"]),
        "PmtInfId": draft.take(&["PmtInfId"]),
        "InstrId": draft.take(&["PmtId", "InstrId"]),
        "EndToEndId": end_to_end.or_else(|| Some(identifier(reference?)?.into())),
        "UETR": draft.overrule(&["PmtId", "UETR"], entry.payment_id.and_then(uetr).into()),
        // Only the details know it. The ledger has just the id that was made from it.
        "TxId": draft.take(&["PmtId", "TxId"]),
        "ClrSysRef": format!("{}:{}", entry.place.height, entry.place.index),
        "Prtry": entry.payment_id.map(|id| json!({ "Tp": "PaymentId", "Ref": unhyphenated(id) })),
    });
    let (parties, agents) = parties(&mut draft, entry, of.account, directory);
    let other = entry.counterparty.filter(|_| entry.details.is_some());
    let note = other.map(|it| format!("The other account in the ledger is {it}."));
    let remittance = draft.take_valid(&["RmtInf"], "Remittance");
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

/// The parties and the agents of an entry of the account `own`.
fn parties(
    draft: &mut Draft<'_>,
    entry: &Entry,
    own: AccountId,
    directory: &Directory,
) -> (Value, Value) {
    let mut related = |names: &[&str]| {
        let mut take = |name| match entry.returns {
            Some(_) => draft.take(&["RtrChain", name]),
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
        let [stated_agent, stated] =
            draft.party([agent.take(), number.take()], (None, account), directory);
        *agent = stated_agent.into();
        *number =
            stated.or((role == other_role).then(|| draft::account(account, directory))).into();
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
