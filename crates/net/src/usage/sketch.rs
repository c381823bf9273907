//! The heavy hitters of a stream of weighted keys, in bounded memory.
//!
//! This is the Misra-Gries summary, with the weighted update of Anderson et al., "A
//! High-Performance Algorithm for Identifying Frequent Items in Data Streams" (2017): a full table
//! subtracts its median from every count, which frees half of it, so an update takes constant time
//! on average.
//!
//! A count is never too high, so nobody is blamed for another's traffic. It is too low by at most
//! `2 / KEYS_MAX` of the total weight, and exact while there are no more than `KEYS_MAX` keys.

use std::{cmp::Reverse, collections::HashMap, hash::Hash};

const KEYS_MAX: usize = 1024;

pub(super) struct Sketch<K>(HashMap<K, u64, foldhash::fast::RandomState>);

impl<K> Default for Sketch<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Hash + Ord> Sketch<K> {
    pub(super) fn add(&mut self, key: K, weight: u64) {
        let count = self.0.entry(key).or_default();
        *count = count.saturating_add(weight);
        if self.0.len() > KEYS_MAX {
            let mut counts = Vec::from_iter(self.0.values().copied());
            let median = *counts.select_nth_unstable(KEYS_MAX / 2).1;
            self.0.retain(|_, count| {
                *count = count.saturating_sub(median);
                *count > 0
            });
        }
    }

    /// The `most` heaviest keys with their counts, heaviest first.
    pub(super) fn into_top(self, most: usize) -> impl Iterator<Item = (K, u64)> {
        let counted = self.0.into_iter().filter(|(_, count)| *count > 0);
        let mut ranked = Vec::from_iter(counted.map(|(key, count)| (Reverse(count), key)));
        ranked.sort_unstable();
        ranked.into_iter().take(most).map(|(Reverse(count), key)| (key, count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_keys_are_counted_exactly() {
        let mut sketch = Sketch::default();
        (0..3 * KEYS_MAX as u64).for_each(|nth| sketch.add(nth % 1000, nth % 1000));
        assert_eq!(Vec::from_iter(sketch.into_top(2)), [(999, 2997), (998, 2994)]);
    }

    #[test]
    fn a_million_light_keys_neither_hide_a_heavy_one_nor_grow_the_table() {
        const LIGHT_KEYS: u64 = 1_000_000;
        const HEAVY_WEIGHT: u64 = LIGHT_KEYS / 100;
        let mut sketch = Sketch::default();
        for key in 1..=LIGHT_KEYS {
            sketch.add(key, 1);
            if key.is_multiple_of(100) {
                sketch.add(0, 1);
            }
            assert!(sketch.0.len() <= KEYS_MAX);
        }
        let (key, count) = sketch.into_top(1).next().unwrap();
        let error_max = 2 * (LIGHT_KEYS + HEAVY_WEIGHT) / KEYS_MAX as u64;
        assert_eq!(key, 0);
        assert!((HEAVY_WEIGHT - error_max..=HEAVY_WEIGHT).contains(&count), "{count}");
    }
}
