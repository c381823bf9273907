//! Which files are kept in subdirectories.

use serde::{Deserialize, Serialize};

const DIRECTORY_PREFIX: &str = "history-volume-";

/// The files `history-N.*` whose numbers have eleven digits or more, and differ only in the last three. On a real disk
/// they lie in the directory `history-volume-V`, where `V` is the other digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume(pub(crate) u64);

impl Volume {
    /// How many numbers each has.
    pub(crate) const NUMBERS: u64 = 1000;
    pub(crate) const FIRST: Self = Self(10_000_000);

    pub(crate) fn of_number(number: u64) -> Option<Self> {
        Some(Self(number / Self::NUMBERS)).filter(|it| *it >= Self::FIRST)
    }

    pub(crate) fn first_number(self) -> u64 {
        self.0 * Self::NUMBERS
    }

    pub(super) fn of_file(name: &str) -> Option<Self> {
        Self::of_number(name.strip_prefix("history-")?.split_once('.')?.0.parse().ok()?)
    }

    pub(super) fn directory(self) -> String {
        format!("{DIRECTORY_PREFIX}{}", self.0)
    }

    pub(super) fn of_directory(name: &str) -> Option<Self> {
        let number: u64 = name.strip_prefix(DIRECTORY_PREFIX)?.parse().ok()?;
        Self::of_number(number.checked_mul(Self::NUMBERS)?).filter(|it| it.directory() == name)
    }
}
