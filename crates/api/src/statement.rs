//! A statement as CSV, the same over HTTP and from the command line.

use std::io::{self, Write};

use serde::Serialize;

use crate::{pb, text::inert_cell};

/// Writes an `opening` row, an `entry` row for each change, and a `closing` row.
pub struct StatementCsv<W: Write> {
    writer: csv::Writer<W>,
    currency: String,
}

#[derive(Default, Serialize)]
struct Row<'a> {
    kind: &'a str,
    height: Option<u64>,
    index: Option<u32>,
    leg: Option<u32>,
    time: Option<String>,
    counterparty: Option<u64>,
    change: Option<i64>,
    balance: i64,
    currency: &'a str,
    reference: String,
}

impl<W: Write> StatementCsv<W> {
    /// Writes the columns' names and the opening balance.
    pub fn open(out: W, currency: String, balance: i64) -> io::Result<Self> {
        let mut statement = Self { writer: csv::Writer::from_writer(out), currency };
        statement.write(Row { kind: "opening", balance, ..Row::default() })?;
        Ok(statement)
    }

    /// Writes one change.
    pub fn entry(&mut self, entry: &pb::StatementEntry) -> io::Result<()> {
        self.write(Row {
            kind: "entry",
            height: Some(entry.height),
            index: Some(entry.index),
            leg: Some(entry.leg),
            time: rfc3339(entry.time_us),
            counterparty: entry.counterparty,
            change: Some(entry.change),
            balance: entry.balance,
            reference: inert_cell(&entry.reference),
            ..Row::default()
        })
    }

    /// Writes the closing balance, and flushes.
    pub fn close(mut self, balance: i64) -> io::Result<W> {
        self.write(Row { kind: "closing", balance, ..Row::default() })?;
        self.writer.into_inner().map_err(csv::IntoInnerError::into_error)
    }

    fn write(&mut self, row: Row<'_>) -> io::Result<()> {
        Ok(self.writer.serialize(Row { currency: &self.currency, ..row })?)
    }
}

impl StatementCsv<Vec<u8>> {
    /// One page as a statement of its own.
    pub fn of_page(page: &pb::GetStatementResponse) -> Vec<u8> {
        let write = || {
            let mut statement =
                Self::open(Vec::new(), page.currency.clone(), page.opening_balance)?;
            page.entries.iter().try_for_each(|entry| statement.entry(entry))?;
            statement.close(page.closing_balance)
        };
        write().expect("writing to memory cannot fail")
    }
}

fn rfc3339(time_us: u64) -> Option<String> {
    Some(jiff::Timestamp::from_microsecond(time_us.try_into().ok()?).ok()?.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payers_reference_cannot_become_a_formula_or_a_column() {
        let entry = pb::StatementEntry {
            height: 7,
            time_us: 1_500_000,
            counterparty: Some(2),
            change: -5,
            balance: 5,
            reference: "=1+1,\"x\"".into(),
            ..Default::default()
        };
        let page = pb::GetStatementResponse {
            currency: "EUR".into(),
            opening_balance: 10,
            entries: vec![entry],
            closing_balance: 5,
            ..Default::default()
        };
        let expected = r#"kind,height,index,leg,time,counterparty,change,balance,currency,reference
opening,,,,,,,10,EUR,
entry,7,0,0,1970-01-01T00:00:01.5Z,2,-5,5,EUR,"'=1+1,""x"""
closing,,,,,,,5,EUR,
"#;
        assert_eq!(String::from_utf8(StatementCsv::of_page(&page)).unwrap(), expected);
    }
}
