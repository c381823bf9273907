//! The copies that a follower has received, by their hashes.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kestrel_types::Digest;

use crate::gaps::Piece;

/// A copy outlives its blocks, because Raft may send those again, or a new leader may order it again.
pub(super) const USED_KEPT_FOR: Duration = Duration::from_secs(3);
/// One that no block has named for this long was sent for a leader that has gone.
const UNUSED_KEPT_FOR: Duration = Duration::from_secs(60);
/// What a copy takes in memory besides its bytes.
const OVERHEAD_BYTES: usize = 160;

pub(super) struct Copies {
    by_name: BTreeMap<Digest, Entry>,
    /// Their batches may wait in the leader's queue, so they have as much room as that. With less, a long
    /// queue would have to go through the leader's link, and would then stay long.
    unused: Shelf,
    used: Shelf,
}

struct Entry {
    bytes: Bytes,
    /// How many of them no append has taken yet. The copy is on the shelf `used` if this is zero.
    unused_bytes: usize,
    shelved_at: Duration,
}

/// Copies in the order of their age, with their sizes. The oldest make room for new ones.
struct Shelf {
    copies: BTreeMap<(Duration, Digest), usize>,
    /// It exceeds `bytes_max` only for a single copy.
    bytes: usize,
    bytes_max: usize,
    kept_for: Duration,
}

impl Copies {
    pub(super) fn new(unused_bytes_max: usize, used_bytes_max: usize) -> Self {
        let shelf =
            |bytes_max, kept_for| Shelf { copies: BTreeMap::new(), bytes: 0, bytes_max, kept_for };
        Self {
            by_name: BTreeMap::new(),
            unused: shelf(unused_bytes_max, UNUSED_KEPT_FOR),
            used: shelf(used_bytes_max, USED_KEPT_FOR),
        }
    }

    pub(super) fn keep(&mut self, bytes: Bytes, now: Duration) {
        let name = super::name(&bytes);
        self.remove(name);
        self.insert(name, Entry { unused_bytes: bytes.len(), bytes, shelved_at: now });
    }

    pub(super) fn get(&self, piece: &Piece) -> Option<&[u8]> {
        let copy = &self.by_name.get(&piece.copy)?.bytes;
        copy.get(piece.start as usize..)?.get(..piece.size as usize)
    }

    /// An append has taken this piece.
    pub(super) fn on_used(&mut self, piece: &Piece, now: Duration) {
        if let Some(entry) = self.remove(piece.copy) {
            let unused_bytes = entry.unused_bytes.saturating_sub(piece.size as usize);
            self.insert(piece.copy, Entry { unused_bytes, shelved_at: now, ..entry });
        }
    }

    /// Drops the copies that are too old or too many.
    pub(super) fn trim(&mut self, now: Duration) {
        while let Some(name) = self.unused.excess(now).or_else(|| self.used.excess(now)) {
            self.remove(name);
        }
    }

    fn insert(&mut self, name: Digest, entry: Entry) {
        let (size, now) = (OVERHEAD_BYTES + entry.bytes.len(), entry.shelved_at);
        let shelf = self.shelf_of(&entry);
        shelf.copies.insert((now, name), size);
        shelf.bytes += size;
        self.by_name.insert(name, entry);
        self.trim(now);
    }

    fn remove(&mut self, name: Digest) -> Option<Entry> {
        let entry = self.by_name.remove(&name)?;
        let shelf = self.shelf_of(&entry);
        shelf.bytes -= shelf.copies.remove(&(entry.shelved_at, name)).expect("it is on its shelf");
        Some(entry)
    }

    fn shelf_of(&mut self, entry: &Entry) -> &mut Shelf {
        if entry.unused_bytes == 0 { &mut self.used } else { &mut self.unused }
    }
}

impl Shelf {
    fn excess(&self, now: Duration) -> Option<Digest> {
        let (&(shelved_at, name), _) = self.copies.first_key_value()?;
        let is_overfull = self.bytes > self.bytes_max && self.copies.len() > 1;
        (is_overfull || shelved_at + self.kept_for <= now).then_some(name)
    }
}
