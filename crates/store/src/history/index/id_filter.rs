//! Bloom filters over the payment ids of the retained history, so that a new id is known to be new
//! without a read.
//!
//! One filter takes ids until it is full, and the next is larger (a *scalable* Bloom filter). Each knows
//! the heights whose ids it was given, and is freed once those are past retention. When the budget is
//! spent the oldest is freed too, and a lookup that needs its heights reads the disk.
//!
//! Nothing here is stored. After a start, the filters are [loaded](super::id_loader) from the indexes.

use std::{hint::black_box, ops::RangeInclusive};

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

/// How many blocks are fetched from memory together.
const BURST: usize = 64;

struct Bloom {
    blocks: Vec<Block>,
    /// How many more ids it is meant for.
    room: usize,
    /// All its ids are of these heights.
    heights: RangeInclusive<u64>,
    /// Whether it takes new blocks, or else old ones that are loaded or copied. One that took both would
    /// never be the oldest.
    is_rising: bool,
}

#[inline]
fn spread(key: Posting) -> u64 {
    key.hash().wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// An id's bit in each word of its block.
#[inline]
fn bits(key: Posting) -> impl Iterator<Item = u64> {
    let bits = (spread(key) ^ spread(key) >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (0..8).map(move |word| 1 << (bits >> (16 + 6 * word) & 63))
}

fn blank(bytes: usize) -> Vec<Block> {
    vec![Block::default(); bytes.div_ceil(size_of::<Block>()).max(1)]
}

/// The memory for the next filter, if one is about to be needed.
#[derive(Default)]
pub(in crate::history) struct Spare(Option<Vec<Block>>);

impl Bloom {
    fn new(blocks: Vec<Block>, heights: RangeInclusive<u64>, is_rising: bool) -> Self {
        Self { room: 8 * size_of_val(&blocks[..]) / BITS_PER_ID, blocks, heights, is_rising }
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
    }

    #[inline]
    fn block_of(&self, key: Posting) -> usize {
        ((u128::from(spread(key)) * self.blocks.len() as u128) >> 64) as usize
    }

    /// Brings the blocks of these ids into the cache. The loads stand close together, so their misses overlap.
    fn fetch(&self, keys: &[Posting]) {
        for keys in keys.chunks(BURST) {
            let (mut blocks, mut count) = ([0; BURST], 0);
            for key in keys {
                blocks[count] = self.block_of(*key);
                count += usize::from(is_id(key));
            }
            black_box(blocks[..count].iter().fold(0, |any, block| any | self.blocks[*block][0]));
        }
    }

    /// An id that it holds already, as that of an offer which ends, takes no room.
    #[inline]
    fn insert(&mut self, key: Posting) {
        self.room -= usize::from(!self.may_hold(key));
        let block = self.block_of(key);
        self.blocks[block].iter_mut().zip(bits(key)).for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    fn may_hold(&self, key: Posting) -> bool {
        let words = self.blocks[self.block_of(key)].iter().zip(bits(key));
        words.fold(0, |unset, (word, bit)| unset | bit & !word) == 0
    }
}

#[derive(Default)]
pub(in crate::history) struct IdFilter {
    blooms: Vec<Bloom>,
    /// The heights all of whose ids are in the filters.
    covered: RangeInclusiveSet<u64>,
    /// The first retained height.
    oldest: Height,
    /// The budget has no room for this height or any below it.
    dropped_through: Height,
    /// The greatest height that it has been given.
    newest: u64,
}

impl IdFilter {
    /// Fetches what the next block's `keys` will change, and has the system find the pages of a new filter.
    /// Gateways wait while [`insert`](Self::insert) holds its lock, and not for this.
    pub(in crate::history) fn prepare(&self, keys: &[Posting], bytes_max: usize) -> Spare {
        const BLOCKS_PER_PAGE: usize = 4096 / size_of::<Block>();
        let last = self.blooms.iter().rfind(|it| it.is_rising).inspect(|bloom| bloom.fetch(keys));
        let ids = || keys.iter().filter(|key| is_id(key)).count();
        Spare(last.filter(|it| it.room < keys.len() && it.room < ids()).map(|last| {
            let mut blocks = blank(self.bytes_after(Some(last), bytes_max));
            blocks.iter_mut().step_by(BLOCKS_PER_PAGE).for_each(|block| block[0] = black_box(0));
            blocks
        }))
    }

    /// The size of the filter that follows `last`.
    fn bytes_after(&self, last: Option<&Bloom>, bytes_max: usize) -> usize {
        let bytes = match last {
            None => FIRST_BYTES,
            // It has outlasted some of its ids, so it is large enough for all that are retained.
            Some(last) if *last.heights.start() < self.oldest.0 => last.bytes(),
            Some(last) => 4 * last.bytes(),
        };
        bytes.min(bytes_max / LARGEST_SHARE)
    }

    /// Adds the ids among `keys`, which are some of those at these heights.
    pub(in crate::history) fn insert(
        &mut self,
        keys: &[Posting],
        heights: RangeInclusive<u64>,
        bytes_max: usize,
        mut spare: Spare,
    ) {
        let is_rising = *heights.start() > self.newest;
        self.newest = self.newest.max(*heights.end());
        let mut ids = keys.iter().copied().filter(is_id).peekable();
        while ids.peek().is_some()
            && let Some(bloom) = self.open_bloom(&heights, is_rising, bytes_max, &mut spare)
        {
            bloom.heights = *bloom.heights.start().min(heights.start())
                ..=*bloom.heights.end().max(heights.end());
            if !is_rising {
                bloom.fetch(keys);
            }
            ids.by_ref().take(bloom.room).for_each(|key| bloom.insert(key));
        }
    }

    /// Notes that all ids at these heights have been inserted.
    pub(in crate::history) fn cover(&mut self, heights: RangeInclusive<u64>) {
        self.covered.insert(heights);
        self.covered.remove(0..=self.dropped_through.0);
    }

    /// A filter that has room, unless the budget is spent on later heights.
    fn open_bloom(
        &mut self,
        heights: &RangeInclusive<u64>,
        is_rising: bool,
        bytes_max: usize,
        spare: &mut Spare,
    ) -> Option<&mut Bloom> {
        if *heights.end() <= self.dropped_through.0 {
            return None;
        }
        let last = self.blooms.iter().rposition(|it| it.is_rising == is_rising);
        if let Some(last) = last.filter(|last| self.blooms[*last].room > 0) {
            return Some(&mut self.blooms[last]);
        }
        let bytes = self.bytes_after(last.map(|last| &self.blooms[last]), bytes_max);
        while self.bytes() + bytes > bytes_max {
            let ends = self.blooms.iter().map(|it| *it.heights.end());
            let through = ends.fold(*heights.end(), u64::min);
            self.dropped_through = self.dropped_through.max(Height(through));
            self.forget_through(through);
            if through == *heights.end() {
                return None;
            }
        }
        let blocks = spare.0.take().unwrap_or_else(|| blank(bytes));
        self.blooms.push(Bloom::new(blocks, heights.clone(), is_rising));
        self.blooms.last_mut()
    }

    fn forget_through(&mut self, height: u64) {
        self.covered.remove(0..=height);
        self.blooms.retain(|bloom| *bloom.heights.end() > height);
    }

    pub(in crate::history) fn dropped_through(&self) -> Height {
        self.dropped_through
    }

    /// Frees what is only about heights below `oldest`.
    pub(in crate::history) fn trim(&mut self, oldest: Height) {
        self.forget_through(oldest.previous().0);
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

    /// The positions of those `keys` that [match](Self::matches) any filter, rising.
    pub(in crate::history) fn suspects(&self, keys: &[Posting]) -> Vec<usize> {
        let mut suspects = Vec::new();
        for (burst, keys) in keys.chunks(BURST).enumerate() {
            self.blooms.iter().for_each(|bloom| bloom.fetch(keys));
            let matching =
                keys.iter().zip(burst * BURST..).filter(|it| self.matches(*it.0).next().is_some());
            suspects.extend(matching.map(|(_, nth)| nth));
        }
        suspects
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
            filter.insert(&keys(height), height..=height, bytes_max, Spare::default());
            filter.cover(height..=height);
            filter.trim(Height(height.saturating_sub(retained) + 1));
        }
        let first = heights.saturating_sub(retained).max(filter.dropped_through.0) + 1;
        assert_eq!(Vec::from_iter(filter.covered.iter().cloned()), [first..=heights]);
        for height in first..=heights {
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
        let spent = filled(2000, u64::MAX, 1 << 20);
        assert!(spent.bytes() <= 1 << 20 && spent.dropped_through < Height(1650));
        assert!(spent.suspects(&keys(3000)).len() < 10, "no filter is overfilled");
    }
}
