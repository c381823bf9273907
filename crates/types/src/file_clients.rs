//! The client numbers of `file send` and the connector.
//!
//! Each is exact in JSON, and far above those that are made from the date.

use crate::{ClientId, MemberId, Seq};

/// Marks their rows and claims, which have no sequence numbers.
pub const FILE_CLIENT: u64 = (1 << 53) - 4;

/// Marks those of release 0.4.0, which [claims no alias](crate::Unclaimed).
pub const UNCLAIMING_CLIENT: u64 = (1 << 53) - 3;

/// Marks a payment under a bare hash that a file has, or that states its currency. Under its usual client the gateway
/// would take it for [one that has made its claims, or for an earlier release's row](crate::Way).
pub const HASH_CLIENT: u64 = (1 << 53) - 6;

/// Has a number for each file that was sent late. From rules 5 on a retirement passes over it, since no such file could be
/// sent without it.
pub const LATE_CLIENT: u64 = (1 << 53) - 2;

/// Has a number for each of the newest files: a count of the member's files, and below it a hash of the file's name.
/// From rules 5 on, all its numbers that are [`FILE_NAMES_MAX`] files older than its highest count as used, so the ledger
/// can forget which of them were.
pub const NAMES_CLIENT: u64 = (1 << 53) - 5;

/// How many files that client remembers.
pub const FILE_NAMES_MAX: u64 = 1024;

/// The bits of such a number that hold the hash.
pub const FILE_HASH_BITS: u32 = 35;

impl ClientId {
    /// Whether it remembers a member's files, which an operator does not send.
    #[inline]
    pub fn has_file_names(self) -> bool {
        self.number == NAMES_CLIENT && self.member != MemberId::OPERATOR
    }
}

impl Seq {
    /// Of a number of [`NAMES_CLIENT`], which of its member's files it stands for, counting from 1.
    pub fn file_count(self) -> u64 {
        self.0 >> FILE_HASH_BITS
    }

    /// Whether it stands for a file that is too old to be remembered beside the `newest`. A number with no count stands
    /// for no file.
    pub fn is_old_file(self, newest: Self) -> bool {
        self.file_count() > 0 && self.file_count() + FILE_NAMES_MAX <= newest.file_count()
    }
}
