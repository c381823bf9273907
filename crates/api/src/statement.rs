//! A statement as CSV, the same over HTTP and from the command line.

use std::io::{self, Write};

use serde::Serialize;

use crate::{pb, text::inert_cell};

/// What the last balance of a statement, or of one of its pages, stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementEnd {
    /// The period has ended, and this is its last balance.
    Closing,
    /// The period has not ended, and this is its balance so far.
    Interim,
    /// The next page opens with this balance.
    CarriedForward,
}

impl StatementEnd {
    /// The end of a page.
    pub fn new(has_next_page: bool, is_interim: bool) -> Self {
        match (has_next_page, is_interim) {
            (true, _) => Self::CarriedForward,
            (false, true) => Self::Interim,
            (false, false) => Self::Closing,
        }
    }

    /// The `kind` of its row.
    pub fn name(self) -> &'static str {
        match self {
            Self::Closing => "closing",
            Self::Interim => "interim",
            Self::CarriedForward => "carried_forward",
        }
    }
}

/// Writes an `opening` row, an `entry` row for each change, and a row for the [`StatementEnd`].
pub struct StatementCsv<W: Write> {
    writer: csv::Writer<W>,
    currency: String,
    with_details: bool,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<String>,
}

impl<W: Write> StatementCsv<W> {
    /// Writes the columns' names and the opening balance. It names the first `height` of a statement whose older
    /// history is past retention. Only `with_details` is there a column for those.
    pub fn open_at(
        out: W,
        currency: String,
        balance: i64,
        height: Option<u64>,
        with_details: bool,
    ) -> io::Result<Self> {
        let mut statement = Self { writer: csv::Writer::from_writer(out), currency, with_details };
        statement.write(Row { kind: "opening", height, balance, ..Row::default() })?;
        Ok(statement)
    }

    /// Goes on with a statement whose first rows were written elsewhere.
    pub fn resume(out: W, currency: String, with_details: bool) -> Self {
        Self {
            writer: csv::WriterBuilder::new().has_headers(false).from_writer(out),
            currency,
            with_details,
        }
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
            details: match entry.details_unknown() {
                true => Some("unknown".into()),
                false => entry.details.as_ref().map(hex::encode),
            },
            ..Row::default()
        })
    }

    /// Writes the closing balance, and flushes.
    pub fn close(self, balance: i64) -> io::Result<W> {
        self.end(StatementEnd::Closing, balance)
    }

    /// Writes the last row, and flushes.
    pub fn end(mut self, end: StatementEnd, balance: i64) -> io::Result<W> {
        self.write(Row { kind: end.name(), balance, ..Row::default() })?;
        self.into_inner()
    }

    /// Flushes the rows so far.
    pub fn into_inner(self) -> io::Result<W> {
        self.writer.into_inner().map_err(csv::IntoInnerError::into_error)
    }

    fn write(&mut self, row: Row<'_>) -> io::Result<()> {
        let details = self.with_details.then(|| row.details.unwrap_or_default());
        Ok(self.writer.serialize(Row { currency: &self.currency, details, ..row })?)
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
        let mut csv = StatementCsv::open_at(Vec::new(), "EUR".into(), 10, None, false).unwrap();
        csv.entry(&entry).unwrap();
        let expected = r#"kind,height,index,leg,time,counterparty,change,balance,currency,reference
opening,,,,,,,10,EUR,
entry,7,0,0,1970-01-01T00:00:01.5Z,2,-5,5,EUR,"'=1+1,""x"""
closing,,,,,,,5,EUR,
"#;
        assert_eq!(String::from_utf8(csv.close(5).unwrap()).unwrap(), expected);
    }
}
