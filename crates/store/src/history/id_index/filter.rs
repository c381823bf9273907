//! A blocked Bloom filter over the keys of one slice's file. It saves reads, and may be of any size.

use super::entry::Key;

/// A filter with this many bits for each key wrongly matches about one in 3,000.
const BITS_PER_KEY_MAX: usize = 20;
/// All bits of a key lie in one line of the cache.
const BLOCK_BYTES: usize = 64;
/// One hash has room for this many positions in a block.
const PROBES_MAX: usize = 7;

pub(super) struct Filter {
    pub(super) bytes: Vec<u8>,
    pub(super) probes: u32,
}

impl Filter {
    /// An empty one for about this many keys.
    pub(super) fn new(keys: usize, bytes_max: usize) -> Self {
        let bytes = (keys * BITS_PER_KEY_MAX / 8).next_multiple_of(BLOCK_BYTES).min(bytes_max);
        let bytes = vec![0; bytes - bytes % BLOCK_BYTES];
        // The best number is the bits for each key, times the logarithm of two.
        let probes = (bytes.len() * 11 + keys) / (2 * keys.max(1));
        Self { bytes, probes: probes.clamp(1, PROBES_MAX) as u32 }
    }

    /// Each of a key's bits, as a byte's position and a mask.
    #[inline]
    fn bits(&self, key: Key) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (hash, blocks) = (key.spread(), self.bytes.len() / BLOCK_BYTES);
        let start = ((u128::from(hash) * blocks as u128) >> 64) as usize * BLOCK_BYTES;
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..if blocks == 0 { 0 } else { self.probes }).map(move |nth| {
            let bit = (hash.rotate_left(9 * nth + 9) % 512) as usize;
            (start + bit / 8, 1 << (bit % 8))
        })
    }

    #[inline]
    pub(super) fn insert(&mut self, key: Key) {
        self.bits(key).for_each(|(at, mask)| self.bytes[at] |= mask);
    }

    #[inline]
    pub(super) fn may_hold(&self, key: Key) -> bool {
        self.bits(key).fold(0, |unset, (at, mask)| unset | mask & !self.bytes[at]) == 0
    }
}
