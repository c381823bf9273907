//! What a table needs to know of its rows.

use std::hash::Hasher;

use kestrel_types::{
    codec::{self, Malformed},
    merkle::{Domain, Node},
};
use serde::{Serialize, de::DeserializeOwned};

use super::{Index, Slot, require_sound};

/// What a [`Table`](super::Table) holds.
pub(crate) trait Row: Clone + Send + Sync + Serialize + DeserializeOwned + 'static {
    /// All of the row that its index depends on.
    type Key: Copy + Eq;
    /// Finds rows by key.
    type Index: Index<Self::Key>;
    /// The row as it is hashed.
    type Leaf: Leaf;

    /// How many rows the table may reach under rising loads. Once it is busy it takes room for the next of these, since
    /// every replica would otherwise pause at the same block to move it, and hold it twice meanwhile.
    const BUSY_ROWS: &[usize] = &[];

    /// Fills a slot until its chunk arrives.
    fn blank() -> Self;

    fn key(&self) -> Self::Key;

    /// Two rows that serialize differently must have different leaves. The last four bytes are
    /// zero, and are left for the row's slot.
    fn leaf(&self) -> Self::Leaf;

    /// Appends the row to a chunk. It may leave out what it shares with the row `before` it.
    #[inline]
    fn encode(&self, _before: &Self, bytes: &mut Vec<u8>) {
        codec::encode_into(self, bytes);
    }

    /// The inverse of [`encode`](Self::encode). It also returns the bytes that follow.
    #[inline]
    fn decode<'a>(_before: &Self, bytes: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        codec::decode_prefix(bytes)
    }

    /// The number of the undo record that holds the row's previous value, if the row keeps that
    /// itself. Only rows that never move can. It spares a change a bitmap's cache miss, and a read a
    /// search.
    #[inline]
    fn previous(&self) -> Option<u64> {
        None
    }

    #[inline]
    fn set_previous(&mut self, _: u64) {}

    /// The checksum that reads verify, which a row keeps unless only execution reads it. A block that edits a corrupt
    /// row gets another header, but nothing else would stop a read of it.
    #[inline]
    fn checksum(&self) -> Option<u32> {
        None
    }

    #[inline]
    fn set_checksum(&mut self, _: u32) {}

    /// Whether it has room for only 16 bits of that.
    const HAS_SHORT_CHECKSUM: bool = false;

    /// All that the checksum covers, in one word.
    #[inline(always)]
    fn folded(&self) -> u64 {
        self.leaf().fold(self.previous().unwrap_or_default())
    }
}

/// Implements [`Row::checksum`] and [`Row::set_checksum`] by a field of that name.
macro_rules! keeps_checksum {
    () => {
        #[inline]
        fn checksum(&self) -> Option<u32> {
            Some(self.checksum.into())
        }

        #[inline]
        fn set_checksum(&mut self, checksum: u32) {
            self.checksum = checksum as _;
        }
    };
}
pub(crate) use keeps_checksum;

/// Folds values as [`Leaf::fold`] does, for a row whose leaf is slow to make.
#[derive(Default)]
pub(crate) struct Fold(u64);

impl Hasher for Fold {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for part in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..part.len()].copy_from_slice(part);
            self.0 = word.fold(self.0);
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// What a row's [checksum](Row::checksum) must be. Any one flipped bit changes it.
#[inline(always)]
fn checksum_of<R: Row>(row: &R, slot: Slot) -> u32 {
    let words = row.folded();
    let sum = words as u32 ^ (words >> 32) as u32 ^ !slot;
    if R::HAS_SHORT_CHECKSUM { (sum ^ sum >> 16) & 0xffff } else { sum }
}

/// Brings a row's checksum up to date, if it keeps one.
#[inline(always)]
pub(super) fn stamp(row: &mut impl Row, slot: Slot) {
    if row.checksum().is_some() {
        row.set_checksum(checksum_of(row, slot));
    }
}

/// # Panics
///
/// If the row does not match its checksum.
#[inline]
pub(super) fn verified<R: Row>(row: &R, slot: Slot) -> &R {
    require_sound(row.checksum().is_none_or(|kept| kept == checksum_of(row, slot)));
    row
}

/// An array of whole BLAKE3 blocks, which have 64 bytes each.
pub(crate) trait Leaf: Copy {
    const ZERO: Self;

    /// Without its slot in its tag, a row could move unnoticed, and two equal rows would cancel.
    fn set_slot(&mut self, slot: Slot);

    /// The XOR of `first` and its words, each rotated by another amount.
    fn fold(&self, first: u64) -> u64;

    /// Fills `tags` with the keyed hashes of the first of `leaves`.
    fn hash_each(key: Domain, leaves: &[Self], tags: &mut [Node]);
}

impl<const BYTES: usize> Leaf for [u8; BYTES] {
    const ZERO: Self = [0; BYTES];

    #[inline]
    fn set_slot(&mut self, slot: Slot) {
        let room = self.last_chunk_mut().expect("a leaf is longer than a slot");
        assert!(*room == [0; size_of::<Slot>()], "a row leaves room for its slot");
        *room = slot.to_le_bytes();
    }

    #[inline(always)]
    fn fold(&self, first: u64) -> u64 {
        self.as_chunks()
            .0
            .iter()
            .fold(first, |sum, word| sum.rotate_left(7) ^ u64::from_le_bytes(*word))
    }

    #[inline]
    fn hash_each(key: Domain, leaves: &[Self], tags: &mut [Node]) {
        key.hash_each(leaves.iter(), tags);
    }
}
