//! What lets a read trust an index. A flipped bit in one would hide a row, which no checksum of that row can show.
//!
//! Execution reads the indexes unchecked. A wrong verdict changes its header, and the other replicas outvote that.

use std::{
    collections::BTreeMap,
    hash::Hash,
    ops::{
        Bound::{Excluded, Unbounded},
        Deref, RangeInclusive,
    },
};

use super::{Hashed, Index, Slot};

/// Stops the replica unless what it has read `is_sound`.
#[inline]
pub(crate) fn require_sound(is_sound: bool) {
    assert!(
        is_sound,
        "the ledger in memory is corrupt: a row does not match its checksum or its index. A restart loads it afresh \
         from the disk. Have this machine's memory checked"
    );
}

/// The values of the entries in `range`. Each must be sound, and so must the entry on either side.
///
/// A corrupt key can mislead a search only to the gap before or after itself, so no entry is missed unnoticed.
pub(crate) fn checked_range<K: Ord, V>(
    map: &BTreeMap<K, V>,
    range: RangeInclusive<K>,
    is_sound: impl Fn(&K, &V) -> bool,
) -> impl DoubleEndedIterator<Item = &V> {
    let below = map.range((Unbounded, Excluded(range.start()))).next_back();
    let above = map.range((Excluded(range.end()), Unbounded)).next();
    require_sound(below.into_iter().chain(above).all(|(key, value)| is_sound(key, value)));
    map.range(range).map(move |(key, value)| {
        require_sound(is_sound(key, value));
        value
    })
}

/// A hashed index and a copy of it, since no neighbour shows that such an index has lost a key.
#[derive(Clone)]
pub(crate) struct Mirrored<K>(pub(crate) [Hashed<K>; 2]);

impl<K> Default for Mirrored<K> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K> Deref for Mirrored<K> {
    type Target = Hashed<K>;

    #[inline]
    fn deref(&self) -> &Hashed<K> {
        &self.0[0]
    }
}

impl<K: Hash + Eq> Mirrored<K> {
    /// The slot of a key, on which both copies must agree.
    pub(crate) fn checked(&self, key: &K) -> Option<Slot> {
        let [first, second] = self.0.each_ref().map(|copy| copy.get(key).copied());
        require_sound(first == second);
        first
    }
}

impl<K: Hash + Eq + Copy + Send + Sync> Index<K> for Mirrored<K> {
    fn insert(&mut self, key: K, slot: Slot) {
        self.0.iter_mut().for_each(|copy| _ = copy.insert(key, slot));
    }

    fn remove(&mut self, key: K, _: Slot) {
        self.0.iter_mut().for_each(|copy| _ = copy.remove(&key));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        cell::Cell,
        panic::{AssertUnwindSafe, catch_unwind},
    };

    use super::*;

    #[test]
    #[expect(clippy::mutable_key_type, reason = "the test corrupts the keys in place")]
    fn no_flipped_bit_of_a_key_changes_a_range_unnoticed() {
        // Enough for three levels. Each value is its key as it should be.
        let mut map = BTreeMap::new();
        (0..150).for_each(|nth: u32| _ = map.insert(Cell::new(3 * nth), 3 * nth));
        let read = |first, last| {
            let range = Cell::new(first)..=Cell::new(last);
            Vec::from_iter(checked_range(&map, range, |key, value| key.get() == *value).copied())
        };
        let mut stops = 0;
        for ((key, sound), bit) in map.iter().flat_map(|it| (0..10).map(move |bit| (it, bit))) {
            key.set(sound ^ 1 << bit);
            for first in (0..460).step_by(41).chain([*sound]) {
                for last in [first, first + 7] {
                    let expected =
                        Vec::from_iter((first..=last).filter(|it| it % 3 == 0 && *it < 450));
                    match catch_unwind(AssertUnwindSafe(|| read(first, last))) {
                        Ok(found) => assert_eq!(found, expected, "bit {bit} of {sound}"),
                        Err(_) => stops += 1,
                    }
                }
            }
            key.set(*sound);
        }
        assert!((3000..15_000).contains(&stops), "{stops} of 39,000 reads have stopped");
    }
}
