//! Whether a cell stood in quotation marks, which `csv` does not tell.

use std::io::Read;

use csv_core::ReadFieldResult;

/// A cell of a table with commas, and the one to its right.
#[derive(Clone, Copy)]
pub struct Pair {
    /// Where their row begins in the decoded text.
    pub(crate) row_byte: usize,
    pub(crate) column: usize,
}

/// The text of a table with commas.
pub struct Quotes(Vec<u8>);

impl Quotes {
    /// `text` is what was [read](crate::read).
    pub fn of(text: &str) -> Self {
        let mut bytes = Vec::new();
        crate::decoded(text.as_bytes()).read_to_end(&mut bytes).expect("memory can be read");
        Self(bytes)
    }

    /// Whether either cell has quotation marks, so that the two were never one.
    pub fn part(&self, pair: Pair) -> bool {
        let (mut reader, mut rest) = (csv_core::Reader::new(), &self.0[pair.row_byte..]);
        let (mut column, mut cell) = (0, [0; 256]);
        while column <= pair.column + 1 && !rest.is_empty() {
            let (result, read, _) = reader.read_field(rest, &mut cell);
            if column >= pair.column && rest[..read].contains(&b'"') {
                return true;
            }
            rest = &rest[read..];
            column += usize::from(matches!(result, ReadFieldResult::Field { .. }));
        }
        false
    }
}
