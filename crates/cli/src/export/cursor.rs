//! Where an export goes on.
//!
//! A cursor holds part of a header's hash, which commits to every earlier block. So it shows by itself whether the
//! rows before it are still the ledger's, after any number of recoveries and restores.

use std::{fmt, str::FromStr};

use kestrel_types::{Digest, Height};

/// The point after one row, written as `HEIGHT-ROWS-HASH`. The last row of a block has `end` for its count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    pub(super) height: Height,
    /// How many of the block's rows lie before it, unless all do.
    pub(super) rows: Option<usize>,
    hash: u64,
}

impl Cursor {
    /// The end of the block at this height, whose header has this hash.
    pub(super) fn after(height: Height, hash: Digest) -> Self {
        Self { height, rows: None, hash: u64::from_be_bytes(hash.0.as_chunks().0[0]) }
    }

    /// Whether its block has the header of this hash.
    pub(super) fn is_in(self, hash: Digest) -> bool {
        self.hash == Self::after(self.height, hash).hash
    }

    /// The first block that has anything left to export.
    pub(super) fn next_height(self) -> Height {
        if self.rows.is_some() { self.height } else { self.height.next() }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rows {
            Some(rows) => write!(f, "{}-{rows}-{:016x}", self.height, self.hash),
            None => write!(f, "{}-end-{:016x}", self.height, self.hash),
        }
    }
}

/// No part of a cursor is a cursor, so a line that a crash has cut short cannot pass for a whole one.
impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let [height, rows, hash] = Vec::from_iter(text.split('-')).try_into().ok()?;
            let rows = if rows == "end" { None } else { Some(rows.parse().ok()?) };
            let height = Height(height.parse().ok().filter(|it| (1..u64::MAX).contains(it))?);
            Some(Self { height, rows, hash: u64::from_str_radix(hash, 16).ok()? })
        };
        let cursor = read().filter(|it| it.to_string() == text);
        cursor.ok_or("give the whole `cursor` of the last row that you have, such as 12-end-0f3a9c41d27be865")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_read_back_only_if_it_is_whole() {
        let end = Cursor::after(Height(120), Digest([1; 32]));
        for cursor in [end, Cursor { rows: Some(17), ..end }] {
            let text = cursor.to_string();
            assert_eq!(text.parse(), Ok(cursor));
            assert!((0..text.len()).all(|length| text[..length].parse::<Cursor>().is_err()));
        }
    }
}
