//! A blocked Bloom filter over the keys of one slice's file. It saves reads, and may be of any size.
//!
//! The blocks are in the order of the keys, so that a sweep fills them one after another, with no miss of the cache.

use super::{entry::Key, file::Prefix};
use crate::HistoryOptions;

/// A filter with this many bits for each key wrongly matches about one in 3,000.
const BITS_PER_KEY_MAX: usize = 20;
const WORDS: usize = 8;

/// With this many it wrongly matches one in seven. The busiest gateway of seven then takes some 2,000 reads a second
/// at the daily peak, which leaves room for a failed gateway's on a disk that does 7,000.
const BITS_PER_KEY_WANTED: usize = 4;

/// One line of the cache. A key sets one bit in each of a few of its words.
pub(super) type Block = [u64; WORDS];

pub(super) struct Filter {
    pub(super) blocks: Vec<Block>,
    /// How many bits a key sets.
    pub(super) probes: u32,
    /// How many first bits its keys have in common.
    pub(super) depth: u32,
}

impl Filter {
    /// An empty one for about this many keys, within the prefix's share of the memory for all filters.
    pub(super) fn new(prefix: Prefix, keys: usize, options: &HistoryOptions) -> Self {
        let block_bits = 8 * size_of::<Block>();
        let within = |bits_per_key: usize, all_bytes_max: usize| {
            let blocks_max = (all_bytes_max >> prefix.depth) / size_of::<Block>();
            (keys * bits_per_key).div_ceil(block_bits).min(blocks_max)
        };
        let usual = options.id_filter_bytes_max;
        let blocks = within(BITS_PER_KEY_MAX, usual)
            .max(within(BITS_PER_KEY_WANTED, usual + options.id_filter_spare_bytes));
        // The best number is the bits for each key, times the logarithm of two.
        let probes = (blocks * block_bits) as f64 / keys.max(1) as f64 * std::f64::consts::LN_2;
        let probes = (probes.round() as u32).clamp(1, WORDS as u32);
        Self { blocks: vec![Block::default(); blocks], probes, depth: prefix.depth }
    }

    /// Each of a key's bits, as a word of its block and a mask.
    #[inline]
    fn bits(key: Key, probes: u32) -> impl Iterator<Item = (usize, u64)> {
        let hash = key.spread();
        (0..probes.min(WORDS as u32)).map(move |nth| {
            (((hash >> 61) as usize + nth as usize) % WORDS, 1 << (hash >> (55 - 6 * nth) & 63))
        })
    }

    /// Adds the keys of these entries.
    pub(super) fn extend(&mut self, entries: &[u64]) {
        let (blocks, depth, probes) = (&mut self.blocks[..], self.depth, self.probes);
        for key in entries.iter().copied().map(Key::of_entry) {
            if let Some(block) = blocks.get_mut(key.share_of(depth, blocks.len())) {
                Self::bits(key, probes).for_each(|(word, mask)| block[word] |= mask);
            }
        }
    }

    #[inline]
    pub(super) fn may_hold(&self, key: Key) -> bool {
        self.blocks.get(key.share_of(self.depth, self.blocks.len())).is_none_or(|block| {
            Self::bits(key, self.probes).fold(0, |unset, (word, mask)| unset | mask & !block[word])
                == 0
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The manual states these shares.
    #[test]
    fn the_default_memory_saves_most_reads() {
        let (prefix, mut rng) = (Prefix { depth: 14, number: 0 }, ChaCha8Rng::seed_from_u64(0));
        let mut key = || Key::of_entry(rng.random::<u64>() >> prefix.depth);
        let (none, all) = (0, HistoryOptions::ID_FILTER_SPARE_BYTES_MAX);
        for (ids, id_filter_spare_bytes, share_max, gib_max) in [
            (400e6, none, 1.0 / 2000.0, 1),
            (1.8e9, none, 1.0 / 9.0, 1),
            (6.5e9, none, 0.55, 1),
            (1.8e9, all, 1.0 / 9.0, 1),
            (3e9, all, 0.16, 2),
            (6.5e9, all, 0.16, 3),
            (13e9, all, 0.41, 3),
        ] {
            let keys = Vec::from_iter((0..ids as usize >> prefix.depth).map(|_| key()));
            let options = HistoryOptions { id_filter_spare_bytes, ..HistoryOptions::default() };
            let mut filter = Filter::new(prefix, keys.len(), &options);
            assert!(size_of_val(&filter.blocks[..]) << prefix.depth <= gib_max << 30);
            keys.iter().for_each(|key| filter.extend(&[key.0]));
            assert!(keys.iter().all(|key| filter.may_hold(*key)));
            let share = (0..500_000).filter(|_| filter.may_hold(key())).count() as f64 / 500_000.0;
            assert!(share <= share_max, "{ids}: {share}");
        }
    }
}
