//! An account's statement of one business day.

use std::io::{Error, Result, Write};

use jiff::Timestamp;
use kestrel_client::{Client, Entry, Freshness, Period, Statement};
use kestrel_types::{AccountId, BusinessDate, Currency, Day};

use super::xml::{Xml, printable, uetr, unhyphenated};
use crate::Directory;

const DAY_US: u64 = 24 * 60 * 60 * 1_000_000;
const REMITTANCE_CHARS_MAX: usize = 140;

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
    /// Reads the day that was closed under `date`, or else the present day so far.
    pub async fn fetch(
        client: &Client,
        account: AccountId,
        date: Option<BusinessDate>,
    ) -> std::result::Result<Self, kestrel_client::Error> {
        let owner = client.balance(account, Freshness::Linearizable).await?.owner;
        let day = client.day_statement(owner, date, Freshness::Session).await?.day;
        let (from_height, to_height) = (Some(day.from_height), Some(day.to_height));
        let period = Period { from_height, to_height, limit: Some(1000), ..Period::default() };
        let mut statement = client.statement(account, period, Freshness::Session).await?.value;
        while let cursor @ Some(_) = statement.next {
            let page = client
                .statement(account, Period { cursor, ..period }, Freshness::Session)
                .await?
                .value;
            statement.entries.extend(page.entries);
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
        statement: Statement { currency, entries, opening_balance, closing_balance, .. },
    } = of;
    if !currency.is_iso_4217() {
        return Err(Error::other(format!(
            "ISO 4217 does not list {currency}, so its decimals are not known: `kestrel statement` gives minor units"
        )));
    }
    let date = day.date.unwrap_or_else(|| unfinished_date(day)).to_string();
    let (last_balance, suffix) =
        if day.date.is_some() { ("CLBD", "") } else { ("ITBD", "-interim") };
    let body = |xml: &mut Xml<_>| {
        xml.text(&["Id"], &format!("{account}-{}{suffix}", day.number))?;
        xml.optional("ElctrncSeqNb", day.date.map(|_| day.number.to_string()))?;
        xml.text(&["CreDtTm"], &format!("{created:.3}"))?;
        xml.within(&["Acct"], |xml| {
            account_id(xml, *account, directory)?;
            xml.text(&["Ccy"], &currency.to_string())
        })?;
        for (code, balance) in [("OPBD", opening_balance), (last_balance, closing_balance)] {
            xml.within(&["Bal"], |xml| {
                xml.text(&["Tp", "CdOrPrtry", "Cd"], code)?;
                xml.signed_amount(balance.0, *currency)?;
                xml.text(&["Dt", "Dt"], &date)
            })?;
        }
        xml.within(&["TxsSummry"], |xml| summary(xml, entries, *currency))?;
        entries
            .iter()
            .try_for_each(|it| xml.within(&["Ntry"], |xml| entry(xml, it, *currency, directory)))
    };
    Xml::message(out, ["camt.053.001.08", "BkToCstmrStmt"], created, |xml| {
        xml.within(&["Stmt"], body)
    })
}

/// The ledger's date in UTC, or the day after the last that was closed if that is later.
fn unfinished_date(day: &Day) -> BusinessDate {
    let today = (day.time.0 / DAY_US) as u32;
    BusinessDate(day.previous_date.map_or(today, |closed| today.max(closed.0 + 1)))
}

fn account_id(xml: &mut Xml<impl Write>, account: AccountId, directory: &Directory) -> Result<()> {
    match directory.iban(account) {
        Some(iban) => xml.text(&["Id", "IBAN"], iban),
        None => xml.text(&["Id", "Othr", "Id"], &account.to_string()),
    }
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
    currency: Currency,
    directory: &Directory,
) -> Result<()> {
    let booked = Timestamp::from_microsecond(entry.time.0.cast_signed()).map_err(Error::other)?;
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
    xml.within(&["NtryDtls", "TxDtls"], |xml| details(xml, entry, currency, directory))
}

fn details(
    xml: &mut Xml<impl Write>,
    entry: &Entry,
    currency: Currency,
    directory: &Directory,
) -> Result<()> {
    xml.within(&["Refs"], |xml| {
        xml.identifier("EndToEndId", entry.reference.as_deref())?;
        xml.optional("UETR", entry.payment_id.and_then(uetr))?;
        xml.text(&["ClrSysRef"], &format!("{}:{}", entry.place.height, entry.place.index))?;
        // The ledger does not know a payment's TxId, but only the id that was made from it.
        entry.payment_id.map_or(Ok(()), |id| {
            xml.within(&["Prtry"], |xml| {
                xml.text(&["Tp"], "PaymentId")?;
                xml.text(&["Ref"], &unhyphenated(id))
            })
        })
    })?;
    xml.signed_amount(entry.change.0, currency)?;
    if let Some(other) = entry.counterparty {
        let role = if entry.change.0 < 0 { "CdtrAcct" } else { "DbtrAcct" };
        xml.within(&["RltdPties", role], |xml| account_id(xml, other, directory))?;
    }
    if let Some(reference) = &entry.reference {
        let characters = Vec::from_iter(printable(reference).chars());
        let mut lines = characters.chunks(REMITTANCE_CHARS_MAX).map(String::from_iter);
        xml.within(&["RmtInf"], |xml| lines.try_for_each(|line| xml.text(&["Ustrd"], &line)))?;
    }
    entry.returns.iter().try_for_each(|of| {
        xml.within(&["RtrInf"], |xml| {
            xml.text(&["Rsn", "Cd"], &of.reason.to_string())?;
            xml.text(&["AddtlInf"], &of.payment_id.to_string())
        })
    })
}
