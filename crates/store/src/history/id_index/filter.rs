//! A blocked Bloom filter over the keys of one slice's file. It saves reads, and may be of any size.
//!
//! The blocks are in the order of the keys, so that a sweep fills them one after another, with no miss of the cache.

use super::{entry::Key, file::Prefix};

/// A filter with this many bits for each key wrongly matches about one in 3,000.
const BITS_PER_KEY_MAX: usize = 20;
const WORDS: usize = 8;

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
    pub(super) fn new(prefix: Prefix, keys: usize, all_bytes_max: usize) -> Self {
        let block_bits = 8 * size_of::<Block>();
        let blocks_max = (all_bytes_max >> prefix.depth) / size_of::<Block>();
        let blocks = (keys * BITS_PER_KEY_MAX).div_ceil(block_bits).min(blocks_max);
        // The best number is the bits for each key, times the logarithm of two.
        let probes = (blocks * block_bits) as f64 / keys.max(1) as f64 * std::f64::consts::LN_2;
        let probes = (probes.round() as u32).clamp(1, WORDS as u32);
        Self { blocks: vec![Block::default(); blocks], probes, depth: prefix.depth }
    }

    #[inline]
    fn position(&self, key: Key) -> usize {
        key.share_of(self.depth, self.blocks.len())
    }

    /// Each of a key's bits, as a word of its block and a mask.
    #[inline]
    fn bits(key: Key, probes: u32) -> impl Iterator<Item = (usize, u64)> {
        let hash = key.spread();
        (0..probes.min(WORDS as u32)).map(move |nth| {
            (((hash >> 61) as usize + nth as usize) % WORDS, 1 << (hash >> (55 - 6 * nth) & 63))
        })
    }

    #[inline]
    pub(super) fn insert(&mut self, key: Key) {
        let position = self.position(key);
        if let Some(block) = self.blocks.get_mut(position) {
            Self::bits(key, self.probes).for_each(|(word, mask)| block[word] |= mask);
        }
    }

    #[inline]
    pub(super) fn may_hold(&self, key: Key) -> bool {
        self.blocks.get(self.position(key)).is_none_or(|block| {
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
        for (ids, share_max) in [(400e6, 1.0 / 2000.0), (1.8e9, 1.0 / 9.0), (6.5e9, 0.55)] {
            let keys = Vec::from_iter((0..ids as usize >> prefix.depth).map(|_| key()));
            let mut filter = Filter::new(prefix, keys.len(), 1 << 30);
            keys.iter().for_each(|key| filter.insert(*key));
            assert!(keys.iter().all(|key| filter.may_hold(*key)));
            let share = (0..500_000).filter(|_| filter.may_hold(key())).count() as f64 / 500_000.0;
            assert!(share <= share_max, "{ids}: {share}");
        }
    }
}
