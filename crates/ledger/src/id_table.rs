//! The newest payment ids: a first-in, first-out queue inside a table, and its index.
//!
//! The rows form a circular list in the order in which they were written, and each block's ids follow
//! a *marker* row that has its height and date. A new row overwrites the oldest if that one may be
//! forgotten, and is otherwise linked in before it. So no block has to sweep, whatever the date does.
//!
//! From rules 3 on, only a full table forgets. Under rules 2 it also forgets whatever is a minute old.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use kestrel_types::{
    Height, ID_ROWS_MAX, IdWindow, PAYMENT_AGE_MAX, PAYMENT_LEAD_MAX, PaymentId, RulesVersion,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    rows::leaf,
    storage::{Index, Row, Slot, Table, prefetch},
};

/// By this long after a block, every creation time in it is too old to be accepted again.
const KEPT_US: u64 = (PAYMENT_AGE_MAX.as_micros() + PAYMENT_LEAD_MAX.as_micros()) as u64;

/// The most rows that the table grows to. Under the trial rules a test can fill it.
pub(crate) fn rows_max(rules: RulesVersion) -> usize {
    if rules == RulesVersion::TRIAL { 1024 } else { ID_ROWS_MAX }
}

/// Stands for the payer in a marker.
const MARKER: Slot = Slot::MAX;

/// Stands for the operator in the ids of its requests that issue no money, from rules 3 on.
pub(crate) const PAYING_OPERATOR: Slot = Slot::MAX - 1;

/// The payer's slot among the members, which never move, and its id.
pub(crate) type IdKey = (Slot, PaymentId);

/// An id that has been used, or a marker, in 24 bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct IdRow {
    key: IdKey,
    /// The row that was written after this one. From the newest it leads to the oldest.
    next: Slot,
}

impl IdRow {
    fn marker_key(height: Height, date: Timestamp) -> IdKey {
        (MARKER, PaymentId((u128::from(date.0) << 64 | u128::from(height.0)).to_le_bytes()))
    }

    fn marked_block(&self) -> Option<(Height, Timestamp)> {
        let (payer, PaymentId(bytes)) = self.key;
        let packed = u128::from_le_bytes(bytes);
        (payer == MARKER).then_some((Height(packed as u64), Timestamp((packed >> 64) as u64)))
    }
}

impl Row for IdRow {
    type Key = IdKey;
    type Index = IdIndex;
    type Leaf = [u8; 64];

    const BUSY_ROWS: usize = ID_ROWS_MAX;

    fn blank() -> Self {
        Self::default()
    }

    fn key(&self) -> IdKey {
        self.key
    }

    fn leaf(&self) -> Self::Leaf {
        let Self { key: (payer, id), next } = *self;
        leaf([payer.into(), next.into()], &id.0)
    }
}

/// The table, while one block adds to it.
pub(crate) struct IdQueue<'a> {
    pub(crate) table: &'a mut Table<IdRow>,
    pub(crate) window: &'a mut IdWindow,
    pub(crate) rows_max: usize,
    pub(crate) rules: RulesVersion,
}

impl IdQueue<'_> {
    /// Adds an id as the newest, even if an older row has it too.
    #[inline]
    pub(crate) fn remember(&mut self, key: IdKey, height: Height, now: Timestamp) {
        if std::mem::replace(&mut self.window.newest_height, height) != height {
            self.append(IdRow::marker_key(height, now), now);
        }
        self.append(key, now);
    }

    #[inline]
    fn append(&mut self, key: IdKey, now: Timestamp) {
        let newest = self.window.newest_slot;
        let Some(oldest) = self.table.rows().get(newest as usize).map(|row| row.next) else {
            self.table.push(IdRow { key, next: 0 });
            return;
        };
        self.window.newest_slot = if self.forget(oldest, now) {
            self.table.replace(oldest, IdRow { key, next: self.table[oldest].next });
            oldest
        } else {
            let added = self.table.push(IdRow { key, next: oldest });
            self.table.edit(newest).next = added;
            added
        };
    }

    /// Gives up the oldest row, if it may go. An id may, since its block's marker has gone.
    #[inline]
    fn forget(&mut self, oldest: Slot, now: Timestamp) -> bool {
        let Some((height, date)) = self.table[oldest].marked_block() else { return true };
        let may_go = self.table.rows().len() >= self.rows_max
            || self.rules < RulesVersion::V3 && now.0.saturating_sub(date.0) > KEPT_US;
        if may_go {
            (self.window.forgotten_through, self.window.forgotten_date) = (height, date);
        }
        may_go
    }
}

impl Table<IdRow> {
    #[inline]
    pub(crate) fn holds(&self, key: IdKey) -> bool {
        self.slots().find(key, |slot| self[slot].key == key).is_some()
    }

    /// Starts to fetch the index entries of the next `count` rows that will be overwritten.
    pub(crate) fn prefetch_oldest(&self, window: &IdWindow, count: usize) {
        let newest = self.rows().get(window.newest_slot as usize);
        let oldest = std::iter::successors(newest, |row| Some(&self[row.next])).skip(1);
        oldest.take(count).for_each(|row| self.slots().prefetch(row.key));
    }
}

/// Enough that the largest is rebuilt in about a millisecond.
const SHARDS: usize = 256;
/// A smaller shard is at most half full, so that most probes end at their first entry. All of them take at most 256 MiB.
const SPARSE_ENTRIES_MAX: usize = 1 << 16;

/// Linear probing over entries of 8 bytes: 32 bits of the key's hash, and its slot.
///
/// A general map would hold each key a second time, could not prefetch, and would stop execution for
/// a second when it grew. These shards start at different sizes, so they grow at different times.
pub(crate) struct IdIndex {
    /// Seeded at random, since members choose the ids.
    hasher: DefaultHashBuilder,
    shards: Box<[Shard]>,
}

#[derive(Clone, Default)]
struct Shard {
    /// At most three quarters are in use.
    entries: Vec<Entry>,
    len: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    tag: u32,
    slot: Slot,
}

const VACANT: Entry = Entry { tag: 0, slot: Slot::MAX };

impl Default for IdIndex {
    fn default() -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            shards: vec![Shard::default(); SHARDS].into(),
        }
    }
}

impl IdIndex {
    /// The key's shard and tag.
    #[inline]
    fn locate(&self, (payer, id): IdKey) -> (usize, u32) {
        let hash = self.hasher.hash_one((u128::from_le_bytes(id.0), payer));
        (hash as usize % SHARDS, (hash >> 32) as u32)
    }

    /// The first slot that may hold the key, and that the caller `confirms`.
    #[inline]
    pub(crate) fn find(&self, key: IdKey, confirms: impl Fn(Slot) -> bool) -> Option<Slot> {
        let (shard, tag) = self.locate(key);
        let shard = &self.shards[shard];
        let mut at = shard.home(tag);
        loop {
            let entry = shard.entries.get(at).filter(|entry| **entry != VACANT)?;
            if entry.tag == tag && confirms(entry.slot) {
                return Some(entry.slot);
            }
            at = shard.after(at);
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, key: IdKey) {
        let (shard, tag) = self.locate(key);
        let shard = &self.shards[shard];
        shard.entries[shard.home(tag)..].first_chunk::<8>().inspect(|cluster| prefetch(*cluster));
    }
}

impl Index<IdKey> for IdIndex {
    #[inline]
    fn insert(&mut self, key: IdKey, slot: Slot) {
        let (nth, tag) = self.locate(key);
        let shard = &mut self.shards[nth];
        shard.len += 1;
        let capacity = shard.entries.len();
        if capacity < SPARSE_ENTRIES_MAX && 2 * shard.len > capacity {
            shard.resize((2 * capacity).max(64 + 64 * nth / SHARDS));
        } else if 4 * shard.len > 3 * capacity {
            shard.resize(capacity * 3 / 2);
        }
        shard.place(Entry { tag, slot });
    }

    #[inline]
    fn remove(&mut self, key: IdKey, slot: Slot) {
        let (shard, tag) = self.locate(key);
        self.shards[shard].remove(Entry { tag, slot });
    }

    #[inline]
    fn moved(&mut self, key: IdKey, from: Slot, to: Slot) {
        let (shard, tag) = self.locate(key);
        let shard = &mut self.shards[shard];
        let at = shard.position(Entry { tag, slot: from });
        shard.entries[at].slot = to;
    }
}

impl Shard {
    #[inline]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.entries.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.entries.len() { at + 1 } else { 0 }
    }

    #[inline]
    fn position(&self, entry: Entry) -> usize {
        let mut at = self.home(entry.tag);
        while self.entries[at] != entry {
            assert!(self.entries[at] != VACANT, "the id is indexed");
            at = self.after(at);
        }
        at
    }

    #[inline]
    fn place(&mut self, entry: Entry) {
        let mut at = self.home(entry.tag);
        while self.entries[at] != VACANT {
            at = self.after(at);
        }
        self.entries[at] = entry;
    }

    #[cold]
    fn resize(&mut self, capacity: usize) {
        let old = std::mem::replace(&mut self.entries, vec![VACANT; capacity]);
        old.into_iter().filter(|entry| *entry != VACANT).for_each(|entry| self.place(entry));
    }

    /// Backward-shift deletion, which leaves no tombstone.
    #[inline]
    fn remove(&mut self, entry: Entry) {
        let (mut hole, capacity) = (self.position(entry), self.entries.len());
        let mut at = hole;
        loop {
            at = self.after(at);
            let later = self.entries[at];
            if later == VACANT {
                break;
            }
            let distance = |from: usize| if from <= at { at - from } else { at + capacity - from };
            if distance(self.home(later.tag)) >= distance(hole) {
                (self.entries[hole], hole) = (later, at);
            }
        }
        self.entries[hole] = VACANT;
        self.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(nth: u64) -> IdKey {
        (nth as Slot % 3, PaymentId(u128::from(nth / 3).to_le_bytes()))
    }

    /// Writes a block each second with these many ids, and gives the table's size after each.
    fn sizes(
        rules: RulesVersion,
        rows_max: usize,
        counts: impl IntoIterator<Item = u64>,
    ) -> Vec<usize> {
        let (table, window) = (&mut Table::default(), &mut IdWindow::default());
        let (mut queue, mut heights) = (IdQueue { table, window, rows_max, rules }, Vec::new());
        let write_block = |(second, count): (u64, u64)| {
            for _ in 0..count {
                queue.remember(
                    key(heights.len() as u64),
                    Height(second),
                    Timestamp(second * 1_000_000),
                );
                heights.push(Height(second));
            }
            for (nth, height) in
                (0..).zip(&heights).filter(|it| *it.1 != queue.window.forgotten_through)
            {
                assert_eq!(queue.table.holds(key(nth)), *height > queue.window.forgotten_through);
            }
            queue.table.rows().len()
        };
        (1..).zip(counts).map(write_block).collect()
    }

    #[test]
    fn under_rules_2_the_table_grows_only_to_its_busiest_minute() {
        let sizes = sizes(
            RulesVersion::V2,
            ID_ROWS_MAX,
            [[9; 100], [299; 100], [2; 100], [299; 100]].concat(),
        );
        assert_eq!([sizes[99], sizes[199], sizes[399]], [61 * 10, 61 * 300, 61 * 300]);
        assert_eq!(size_of::<IdRow>(), 24);
    }

    #[test]
    fn a_full_table_forgets_sooner_and_says_so() {
        assert_eq!(sizes(RulesVersion::V2, 1000, [99; 100]).into_iter().max(), Some(1000));
    }

    #[test]
    fn under_rules_3_the_table_forgets_only_when_it_is_full() {
        let expected = Vec::from_iter((1..=300).map(|second| (10 * second).min(2000)));
        assert_eq!(sizes(RulesVersion::V3, 2000, [9; 300]), expected);
    }
}
