//! Bloom filters over the payment ids of the retained history, so that a new id is known to be new
//! without a read.
//!
//! One filter takes ids until it is full, and the next is larger (a *scalable* Bloom filter). Each knows
//! the heights whose ids it was given, and is freed once those are past retention. When the budget is
//! spent the last one is overfilled, so that more and more lookups go to the disk. They stay right.
//!
//! Nothing here is stored. After a start, the filters are [loaded](super::id_loader) from the indexes.

use std::ops::RangeInclusive;

use kestrel_types::Height;
use rangemap::RangeInclusiveSet;

use super::{ids::is_id, mentions::Posting};

/// A full filter then wrongly matches about one id in 3,500.
const BITS_PER_ID: usize = 20;
const FIRST_BYTES: usize = 64 << 10;
/// A filter takes at most this part of the budget, so that retention frees memory in steps of this size.
const LARGEST_SHARE: usize = 8;

/// One line of the cache. An id sets one bit in each of its words (a *split block* Bloom filter).
type Block = [u64; 8];

struct Bloom {
    blocks: Vec<Block>,
    /// How many more ids it is meant for.
    room: usize,
    /// All its ids are of these heights.
    heights: RangeInclusive<u64>,
}

impl Bloom {
    fn new(bytes: usize, heights: RangeInclusive<u64>) -> Self {
        let blocks = vec![Block::default(); bytes.div_ceil(size_of::<Block>()).max(1)];
        Self { room: 8 * size_of_val(&blocks[..]) / BITS_PER_ID, blocks, heights }
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
    }

    /// The block of an id, and its bits in that.
    #[inline]
    fn locate(&self, key: Posting) -> (usize, Block) {
        let spread = key.hash().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (spread ^ spread >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let block = (u128::from(spread) * self.blocks.len() as u128) >> 64;
        (block as usize, std::array::from_fn(|word| 1 << (bits >> (16 + 6 * word) & 63)))
    }

    #[inline]
    fn insert(&mut self, key: Posting) {
        let (block, bits) = self.locate(key);
        self.blocks[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        self.room = self.room.saturating_sub(1);
    }

    #[inline]
    fn may_hold(&self, key: Posting) -> bool {
        let (block, bits) = self.locate(key);
        self.blocks[block].iter().zip(bits).fold(0, |unset, (word, bit)| unset | bit & !word) == 0
    }
}

#[derive(Default)]
pub(in crate::history) struct IdFilter {
    blooms: Vec<Bloom>,
    /// The heights all of whose ids are in the filters.
    covered: RangeInclusiveSet<u64>,
    /// The first retained height.
    oldest: Height,
}

impl IdFilter {
    /// Adds the ids among `keys`, which are some of those at these heights.
    pub(in crate::history) fn insert(
        &mut self,
        keys: &[Posting],
        heights: RangeInclusive<u64>,
        bytes_max: usize,
    ) {
        let mut ids = keys.iter().copied().filter(is_id).peekable();
        while ids.peek().is_some() {
            let bloom = self.open_bloom(&heights, bytes_max);
            bloom.heights = *bloom.heights.start().min(heights.start())
                ..=*bloom.heights.end().max(heights.end());
            let count = if bloom.room == 0 { usize::MAX } else { bloom.room };
            ids.by_ref().take(count).for_each(|key| bloom.insert(key));
        }
    }

    /// Notes that all ids at these heights have been inserted.
    pub(in crate::history) fn cover(&mut self, heights: RangeInclusive<u64>) {
        self.covered.insert(heights);
    }

    fn open_bloom(&mut self, heights: &RangeInclusive<u64>, bytes_max: usize) -> &mut Bloom {
        let bytes = match self.blooms.last() {
            None => Some(FIRST_BYTES),
            Some(last) if last.room > 0 => None,
            // It has outlasted some of its ids, so it is large enough for all that are retained.
            Some(last) if *last.heights.start() < self.oldest.0 => Some(last.bytes()),
            Some(last) => Some(4 * last.bytes()),
        };
        if let Some(bytes) = bytes.map(|bytes| bytes.min(bytes_max / LARGEST_SHARE))
            && (self.blooms.is_empty() || self.bytes() + bytes <= bytes_max)
        {
            self.blooms.push(Bloom::new(bytes, heights.clone()));
        }
        self.blooms.last_mut().expect("there is one now")
    }

    /// Frees what is only about heights below `oldest`.
    pub(in crate::history) fn trim(&mut self, oldest: Height) {
        self.covered.remove(0..=oldest.previous().0);
        self.blooms.retain(|bloom| *bloom.heights.end() >= oldest.0);
        self.oldest = oldest;
    }

    pub(in crate::history) fn bytes(&self) -> usize {
        self.blooms.iter().map(Bloom::bytes).sum()
    }

    /// Those of these heights whose ids may not all be in the filters, lowest first.
    pub(in crate::history) fn uncovered(
        &self,
        heights: &RangeInclusive<u64>,
    ) -> Vec<RangeInclusive<u64>> {
        if heights.is_empty() { Vec::new() } else { self.covered.gaps(heights).collect() }
    }

    /// The covered heights at which this id may have been used, and perhaps others.
    #[inline]
    pub(in crate::history) fn matches(
        &self,
        key: Posting,
    ) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.blooms.iter().filter(move |it| it.may_hold(key)).map(|it| it.heights.clone())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{MemberId, PaymentId};

    use super::{
        super::ids::{PaymentName, keys_of},
        *,
    };

    fn keys(height: u64) -> Vec<Posting> {
        let name = |nth| (MemberId(1), PaymentName::Id(PaymentId(u128::to_le_bytes(nth))));
        keys_of(&Vec::from_iter((u128::from(height) * 1000..).take(1000).map(name)))
    }

    fn filled(heights: u64, retained: u64, bytes_max: usize) -> IdFilter {
        let mut filter = IdFilter::default();
        for height in 1..=heights {
            filter.insert(&keys(height), height..=height, bytes_max);
            filter.cover(height..=height);
            filter.trim(Height(height.saturating_sub(retained) + 1));
        }
        for height in heights.saturating_sub(retained) + 1..=heights {
            assert!(
                keys(height).iter().all(|key| filter.matches(*key).any(|it| it.contains(&height)))
            );
        }
        filter
    }

    #[test]
    fn few_new_ids_match() {
        let filter = filled(2200, u64::MAX, 1 << 30);
        let wrong =
            (3000..4000).flat_map(keys).filter(|key| filter.matches(*key).next().is_some()).count();
        println!("{wrong} of a million match {} filters", filter.blooms.len());
        assert!(wrong < 400 * filter.blooms.len(), "{wrong}");
    }

    #[test]
    fn memory_follows_retention_and_stays_within_its_budget() {
        assert!(filled(2000, 10, 1 << 30).bytes() <= 2 * FIRST_BYTES);
        assert!(filled(2000, u64::MAX, 1 << 20).bytes() <= 1 << 20);
    }
}
