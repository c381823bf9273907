//! The entries of one slice that are not in its file yet, in an ordered hash table (Amble and Knuth).
//!
//! Keys are uniform, so an entry's home is its place among the slice's keys, and linear probing keeps all entries
//! sorted. A lookup then misses the cache once, a sweep needs no sort, and the table can grow in small steps. It takes
//! under 10 bytes for each entry, where a general table takes 15.

use super::entry::Key;

/// It is also the greatest entry, which thus always counts as present. An entry too many is harmless.
const VACANT: u64 = u64::MAX;
/// A table grows once it is fuller than the first share, and is then as full as the second. Both are in sixteenths.
const LOAD_MAX: usize = 14;
const LOAD_MIN: usize = 12;
/// The room after the last home. Few clusters reach beyond that, and those lengthen the table.
const SPARE_SLOTS: usize = 32;

pub(super) struct Pending {
    /// Rising but for the vacant ones, of which none lies between an entry and its home.
    slots: Vec<u64>,
    homes: usize,
    len: usize,
    /// How many first bits its keys have in common.
    depth: u32,
}

impl Pending {
    pub(super) fn new(depth: u32) -> Self {
        Self { slots: Vec::new(), homes: 0, len: 0, depth }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn memory_bytes(&self) -> usize {
        8 * self.slots.capacity()
    }

    /// Rising.
    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.slots.iter().copied().filter(|it| *it != VACANT)
    }

    #[inline]
    fn home(&self, entry: u64) -> usize {
        Key::of_entry(entry).share_of(self.depth, self.homes)
    }

    #[inline]
    pub(super) fn entries_of(&self, key: Key) -> impl Iterator<Item = u64> {
        let slots = self.slots[self.home(key.0)..].iter().copied();
        let near = slots.skip_while(move |it| *it < key.0);
        let own = near.take_while(move |it| *it <= key.last_entry() && *it != VACANT);
        own.chain((key.last_entry() == VACANT).then_some(VACANT))
    }

    /// Brings an entry's home into the cache. Such misses overlap, where those of insertions would not.
    #[inline]
    pub(super) fn touch(&self, entry: u64) -> u64 {
        self.slots.get(self.home(entry)).copied().unwrap_or_default()
    }

    /// Says whether the entry is new to the table.
    #[inline]
    pub(super) fn insert(&mut self, entry: u64) -> bool {
        if 16 * self.len >= LOAD_MAX * self.homes {
            self.merge(&[]);
        }
        let home = self.home(entry);
        let at = home + self.slots[home..].iter().take_while(|it| **it < entry).count();
        if entry == VACANT || self.slots.get(at) == Some(&entry) {
            return false;
        }
        let end = at + self.slots[at..].iter().take_while(|it| **it != VACANT).count();
        self.make_room_at(end);
        self.slots.copy_within(at..end, at + 1);
        (self.slots[at], self.len) = (entry, self.len + 1);
        true
    }

    #[inline]
    fn make_room_at(&mut self, slot: usize) {
        if slot == self.slots.len() {
            self.slots.reserve_exact(SPARE_SLOTS);
            self.slots.resize(slot + SPARE_SLOTS, VACANT);
        }
    }

    /// Makes the table anew, with room to grow and with these sorted entries too. Says how many of them are new.
    pub(super) fn merge(&mut self, sorted: &[u64]) -> usize {
        assert!(sorted.is_sorted());
        let homes = (self.len + sorted.len() + 8) * 16 / LOAD_MIN;
        let mut new = Self { slots: vec![VACANT; homes + SPARE_SLOTS], homes, len: 0, ..*self };
        let (mut next, mut last) = (0, VACANT);
        let mut put = |entry: u64| {
            if entry != last && entry != VACANT {
                let at = new.home(entry).max(next);
                new.make_room_at(at);
                new.slots[at] = entry;
                (next, last, new.len) = (at + 1, entry, new.len + 1);
            }
        };
        let mut others = sorted.iter().copied().peekable();
        for own in self.iter() {
            while let Some(other) = others.next_if(|it| *it < own) {
                put(other);
            }
            put(own);
        }
        others.for_each(put);
        let before = std::mem::replace(self, new).len;
        self.len - before
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_holds_what_a_set_does_even_if_keys_crowd_either_end() {
        for (seed, kept_bits, set_bits) in [(0, !0, 0), (1, 0xfff << 15, 0), (2, !0, !0 << 27)] {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut draw =
                || (rng.random::<u64>() & kept_bits | set_bits | 15 << 60).min(VACANT - 1);
            let (mut table, mut set) = (Pending::new(4), BTreeSet::new());
            for round in 0..40 {
                let mut entries = Vec::from_iter((0..10 * round).map(|_| draw()));
                if round % 5 == 4 {
                    entries.sort_unstable();
                    let new = entries.iter().filter(|it| set.insert(**it)).count();
                    assert_eq!(table.merge(&entries), new);
                }
                entries.iter().for_each(|it| assert_eq!(table.insert(*it), set.insert(*it)));
                assert!(table.iter().eq(set.iter().copied()) && table.len() == set.len());
                for key in set.iter().copied().chain([draw(), draw()]).map(Key::of_entry) {
                    let found = table.entries_of(key).filter(|it| *it != VACANT);
                    assert!(found.eq(set.range(key.0..=key.last_entry()).copied()));
                }
            }
            assert!(seed > 0 || table.memory_bytes() < 11 * set.len());
            table.insert(VACANT);
            assert_eq!(table.entries_of(Key::of_entry(VACANT)).last(), Some(VACANT));
        }
    }
}
