//! Rows as lines of JSON or of CSV. No row takes more than one line.

use std::{fmt::Display, io::Write};

use kestrel_api::{escape_controls, inert_cell};
use kestrel_types::{Executed, Timestamp};

use super::{
    cursor::Cursor,
    rows::{self, Row},
};

/// The cursor comes last, so a line that has all of it is whole.
pub(super) const COLUMNS: [&str; 24] = [
    "height",
    "index",
    "leg",
    "time",
    "kind",
    "refusal",
    "payer",
    "payee",
    "from_account",
    "to_account",
    "amount",
    "paid",
    "currency",
    "from_balance",
    "to_balance",
    "payment_id",
    "about",
    "hold",
    "lifetime_ms",
    "reason",
    "date",
    "reference",
    "details",
    "cursor",
];
/// About what a row takes besides its details.
const ROW_BYTES: usize = 400;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Json,
    Csv,
}

impl Format {
    /// The lines of a block, but for the first `skipped`.
    pub(super) fn lines(self, block: &Executed, skipped: usize) -> Vec<u8> {
        let (rows, header) = (rows::of(block), &block.header);
        let (time, end) = (time(header.time), Cursor::after(header.height, header.hash()));
        let details: usize = rows.iter().filter_map(|it| it.details).map(|it| 2 * it.len()).sum();
        let mut bytes = Vec::with_capacity(ROW_BYTES * rows.len() + details);
        for (row, count) in rows.iter().zip(1..).skip(skipped) {
            let mut cursor = end;
            cursor.rows = Some(count).filter(|it| *it < rows.len());
            Line { format: self, bytes: &mut bytes, column: 0 }.write(row, &time, cursor);
        }
        bytes
    }
}

/// RFC 3339, to the microsecond.
fn time(time: Timestamp) -> String {
    let known =
        i64::try_from(time.0).ok().and_then(|us| jiff::Timestamp::from_microsecond(us).ok());
    format!("{:.6}", known.unwrap_or(jiff::Timestamp::MAX))
}

/// Writes the cells of one row, in the order of [`COLUMNS`].
struct Line<'a> {
    format: Format,
    bytes: &'a mut Vec<u8>,
    column: usize,
}

impl Line<'_> {
    fn write(mut self, row: &Row<'_>, time: &str, cursor: Cursor) {
        self.word(Some(cursor.height));
        self.number(row.index);
        self.number(row.leg.into());
        self.word(Some(time));
        self.word(Some(row.kind));
        self.word(row.refusal.map(|it| it.code()));
        self.word(row.payer);
        self.word(row.payee);
        self.word(row.from);
        self.word(row.to);
        self.word(row.amount);
        self.word(Some(row.paid));
        self.word(row.currency);
        self.word(row.from_balance);
        self.word(row.to_balance);
        self.word(row.payment_id);
        self.word(row.about);
        self.word(row.hold);
        self.word(row.lifetime_ms);
        self.word(row.reason);
        self.word(row.date);
        self.cell(row.reference, Self::text);
        self.cell(row.details, |line, it| line.hex(it));
        self.word(Some(cursor));
        debug_assert_eq!(self.column, COLUMNS.len());
        self.put(if self.format == Format::Json { "}\n" } else { "\n" });
    }

    /// JSON leaves out a cell that is empty.
    fn cell<T>(&mut self, value: Option<T>, write: impl FnOnce(&mut Self, T)) {
        let (name, is_first) = (COLUMNS[self.column], self.column == 0);
        self.column += 1;
        match self.format {
            Format::Csv if !is_first => self.put(","),
            Format::Json if value.is_some() => {
                [if is_first { "{\"" } else { ",\"" }, name, "\":"]
                    .into_iter()
                    .for_each(|it| self.put(it));
            }
            _ => {}
        }
        if let Some(value) = value {
            write(self, value);
        }
    }

    fn number(&mut self, number: u32) {
        self.cell(Some(number), |line, it| line.show(it));
    }

    /// A value that needs no escaping. JSON has it as a string, so that no reader rounds a number of 64 bits.
    fn word(&mut self, value: Option<impl Display>) {
        let quote = if self.format == Format::Json { "\"" } else { "" };
        self.cell(value, |line, it| {
            line.put(quote);
            line.show(it);
            line.put(quote);
        });
    }

    /// A member's own text. In CSV, no spreadsheet runs it.
    fn text(&mut self, text: &str) {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_./: ".contains(&it);
        if text.starts_with(|it: char| it.is_ascii_alphanumeric()) && text.bytes().all(is_plain) {
            return ["\"", text, "\""].into_iter().for_each(|it| self.put(it));
        }
        self.put(&match self.format {
            Format::Json => escape_controls(&serde_json::Value::from(text).to_string()),
            Format::Csv => format!("\"{}\"", inert_cell(text).replace('"', "\"\"")),
        });
    }

    /// In CSV it begins with `\x`, which PostgreSQL reads as bytes, and no spreadsheet as a number.
    fn hex(&mut self, details: &[u8]) {
        self.put(if self.format == Format::Json { "\"" } else { "\\x" });
        let start = self.bytes.len();
        self.bytes.resize(start + 2 * details.len(), 0);
        hex::encode_to_slice(details, &mut self.bytes[start..]).expect("there is room");
        self.put(if self.format == Format::Json { "\"" } else { "" });
    }

    fn show(&mut self, value: impl Display) {
        write!(self.bytes, "{value}").expect("it writes to memory");
    }

    fn put(&mut self, text: &str) {
        self.bytes.extend_from_slice(text.as_bytes());
    }
}
