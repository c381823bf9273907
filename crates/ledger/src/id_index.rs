//! Finds a row by its payer and payment id. The table of ids has such an index, and so do the open offers.
//!
//! It is a hash table of buckets with overflow counts, as in Folly's F14. A bucket is one cache line, and is searched
//! with no branch on its entries. A general map would hold each key a second time, could not prefetch, and would stop
//! execution for a second when it grew. These shards start at different sizes, so they grow at different times.

use std::{hash::BuildHasher, sync::LazyLock};

use hashbrown::DefaultHashBuilder;
use kestrel_types::PaymentId;

use crate::{
    parallelism::Parallelism,
    storage::{BURST, Index, Slot, prefetch},
};

/// The payer's slot among the members, which never move, and its id.
pub(crate) type IdKey = (Slot, PaymentId);

/// Enough that the largest is rebuilt in about a millisecond.
const SHARDS: usize = 256;
const BUCKET_ENTRIES: usize = 7;
/// A smaller shard is at most half full, so that its buckets seldom overflow. All of them take at most 256 MiB.
const SPARSE_BUCKETS_MAX: usize = 1 << 13;
/// A larger one grows once it has this many entries for each bucket.
const DENSE_ENTRIES_MAX: usize = 5;

/// Where a key belongs in any index of this process.
#[derive(Clone, Copy)]
pub(crate) struct IdHash {
    shard: u8,
    /// Its high bits choose the bucket.
    tag: u32,
}

impl IdHash {
    #[inline(always)]
    pub(crate) fn of((payer, id): IdKey) -> Self {
        /// Seeded at random, since members choose the ids.
        static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(Default::default);
        let hash = HASHER.hash_one((u128::from_le_bytes(id.0), payer));
        Self { shard: hash as u8, tag: (hash >> 32) as u32 }
    }
}

/// It keeps only part of each key's hash, so it gives candidates, which the caller checks against the rows.
pub(crate) struct IdIndex(Box<[Shard; SHARDS]>);

struct Shard {
    buckets: Vec<Bucket>,
    len: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// A byte for each entry, which is zero if it is vacant and else its [`mark`]. The last byte counts the entries
    /// that found this bucket full and lie in a later one. Once that count is at its most, it stays there.
    control: u64,
    /// Each one's tag and slot.
    entries: [(u32, Slot); BUCKET_ENTRIES],
}

/// The lowest bit of each entry's byte of [`Bucket::control`].
const ONES: u64 = u64::from_le_bytes([1, 1, 1, 1, 1, 1, 1, 0]);
const ONE_OVERFLOW: u64 = 1 << 56;

#[inline(always)]
fn mark(tag: u32) -> u64 {
    u64::from(tag as u8 | 0x80)
}

impl Bucket {
    #[inline(always)]
    fn overflows(&self) -> u8 {
        (self.control / ONE_OVERFLOW) as u8
    }

    /// The highest bit of each vacant entry's byte.
    #[inline(always)]
    fn vacancies(&self) -> u64 {
        !self.control & (0x80 * ONES)
    }

    /// The first entry that has this tag, and a slot that the caller `confirms`.
    #[inline(always)]
    fn find(&self, tag: u32, confirms: &impl Fn(Slot) -> bool) -> Option<usize> {
        // Flags each zero byte, and perhaps some that are one. A vacant entry's is neither.
        let different = self.control ^ (mark(tag) * ONES);
        let mut flags = different.wrapping_sub(ONES) & !different & (0x80 * ONES);
        while flags != 0 {
            let at = flags.trailing_zeros() as usize / 8;
            if self.entries[at].0 == tag && confirms(self.entries[at].1) {
                return Some(at);
            }
            flags &= flags - 1;
        }
        None
    }
}

impl Default for IdIndex {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| Shard { buckets: Vec::new(), len: 0 })))
    }
}

impl IdIndex {
    /// The first slot that may hold the key, and that the caller `confirms`.
    #[inline(always)]
    pub(crate) fn find(&self, hash: IdHash, confirms: impl Fn(Slot) -> bool) -> Option<Slot> {
        let shard = &self.0[usize::from(hash.shard)];
        shard.find(hash.tag, confirms).map(|(bucket, at)| shard.buckets[bucket].entries[at].1)
    }

    /// Starts to fetch a key's bucket.
    #[inline(always)]
    pub(crate) fn prefetch(&self, IdHash { shard, tag }: IdHash) {
        let shard = &self.0[usize::from(shard)];
        shard.buckets.get(shard.home(tag)).inspect(|bucket| prefetch(*bucket));
    }

    /// Starts to fetch the next two buckets too, if a key's own is full or has overflowed. That should have been fetched by now.
    #[inline(always)]
    pub(crate) fn prefetch_overflow(&self, IdHash { shard, tag }: IdHash) {
        let shard = &self.0[usize::from(shard)];
        let home = shard.home(tag);
        let spills = |it: &Bucket| (it.overflows() > 0) | (it.vacancies() == 0);
        let step = usize::from(shard.buckets.get(home).is_some_and(spills));
        for nth in [home + step, home + 2 * step] {
            shard.buckets.get(nth).inspect(|bucket| prefetch(*bucket));
        }
    }
}

impl Index<IdKey> for IdIndex {
    #[inline(always)]
    fn insert(&mut self, key: IdKey, slot: Slot) {
        let hash = IdHash::of(key);
        self.0[usize::from(hash.shard)].insert(hash, slot);
    }

    #[inline(always)]
    fn remove(&mut self, key: IdKey, slot: Slot) {
        let IdHash { shard, tag } = IdHash::of(key);
        self.0[usize::from(shard)].remove(tag, slot);
    }

    #[inline(always)]
    fn moved(&mut self, key: IdKey, from: Slot, to: Slot) {
        let IdHash { shard, tag } = IdHash::of(key);
        let shard = &mut self.0[usize::from(shard)];
        let (bucket, at) = shard.find(tag, |slot| slot == from).expect("the id is indexed");
        shard.buckets[bucket].entries[at].1 = to;
    }

    /// Each thread goes through all the rows, and takes those of its own shards.
    fn fill<R: Sync>(
        &mut self,
        rows: &[R],
        key: impl Fn(&R) -> IdKey + Sync,
        parallelism: Parallelism,
    ) {
        let parallelism = parallelism.at_most(rows.len() >> 16);
        let count = SHARDS.div_ceil(parallelism.threads());
        parallelism.each(self.0.chunks_mut(count).enumerate(), |(piece, shards)| {
            let first = piece * count;
            for (nth, shard) in (first..).zip(&mut *shards) {
                let mut buckets = 0;
                while is_full(buckets, rows.len() / SHARDS) {
                    buckets = grown(buckets, nth as u8);
                }
                shard.resize(buckets);
            }
            let mut own = Vec::new();
            for (rows, start) in rows.chunks(8 * BURST).zip((0..).step_by(8 * BURST)) {
                let hashes = rows.iter().map(|row| IdHash::of(key(row))).zip(start..);
                own.extend(
                    hashes
                        .filter(|(it, _)| usize::from(it.shard).wrapping_sub(first) < shards.len()),
                );
                for (IdHash { shard, tag }, _) in &own {
                    let shard = &shards[usize::from(*shard) - first];
                    shard.buckets.get(shard.home(*tag)).inspect(|bucket| prefetch(*bucket));
                }
                for (hash, slot) in own.drain(..) {
                    shards[usize::from(hash.shard) - first].insert(hash, slot);
                }
            }
        });
    }
}

/// Whether a shard of so many buckets must grow before it holds so many entries.
#[inline(always)]
fn is_full(buckets: usize, len: usize) -> bool {
    2 * len
        > buckets
            * if buckets < SPARSE_BUCKETS_MAX { BUCKET_ENTRIES } else { 2 * DENSE_ENTRIES_MAX }
}

/// The next size of a shard.
fn grown(buckets: usize, shard: u8) -> usize {
    match buckets {
        0 => 16 + usize::from(shard) / 16,
        1..SPARSE_BUCKETS_MAX => 2 * buckets + usize::from(shard) % 2,
        _ => buckets * 4 / 3,
    }
}

impl Shard {
    #[inline(always)]
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 < self.buckets.len() { bucket + 1 } else { 0 }
    }

    /// The bucket, and the place in it.
    #[inline(always)]
    fn find(&self, tag: u32, confirms: impl Fn(Slot) -> bool) -> Option<(usize, usize)> {
        let home = self.home(tag);
        let mut nth = home;
        loop {
            let bucket = self.buckets.get(nth)?;
            if let Some(at) = bucket.find(tag, &confirms) {
                return Some((nth, at));
            }
            // Entries may have come and gone in such an order that every bucket has an overflow.
            nth = (bucket.overflows() > 0).then(|| self.after(nth)).filter(|next| *next != home)?;
        }
    }

    #[inline(always)]
    fn insert(&mut self, IdHash { shard, tag }: IdHash, slot: Slot) {
        self.len += 1;
        if is_full(self.buckets.len(), self.len) {
            self.resize(grown(self.buckets.len(), shard));
        }
        self.place(tag, slot);
    }

    #[inline(always)]
    fn place(&mut self, tag: u32, slot: Slot) {
        let mut nth = self.home(tag);
        loop {
            let bucket = &mut self.buckets[nth];
            let vacancies = bucket.vacancies();
            if vacancies != 0 {
                let at = vacancies.trailing_zeros() as usize / 8;
                bucket.control |= mark(tag) << (8 * at);
                bucket.entries[at] = (tag, slot);
                return;
            }
            bucket.control += ONE_OVERFLOW * u64::from(bucket.overflows() < u8::MAX);
            nth = self.after(nth);
        }
    }

    #[inline(always)]
    fn remove(&mut self, tag: u32, slot: Slot) {
        let (last, at) = self.find(tag, |found| found == slot).expect("the id is indexed");
        self.buckets[last].control &= !(0xff << (8 * at));
        self.len -= 1;
        let mut nth = self.home(tag);
        while nth != last {
            let bucket = &mut self.buckets[nth];
            bucket.control -= ONE_OVERFLOW * u64::from(bucket.overflows() < u8::MAX);
            nth = self.after(nth);
        }
    }

    /// Homes keep their order, so this is one pass through memory.
    #[cold]
    fn resize(&mut self, buckets: usize) {
        for Bucket { control, entries } in
            std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets])
        {
            let used =
                entries.into_iter().zip(control.to_le_bytes()).filter(|(_, mark)| *mark != 0);
            used.for_each(|((tag, slot), _)| self.place(tag, slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{prelude::*, rngs::StdRng};

    use super::*;
    use crate::parallelism::Pool;

    #[test]
    fn entries_are_found_through_growth_and_removal_however_their_tags_collide() {
        let random = &mut StdRng::seed_from_u64(1);
        // All tags; few marks; one home, past the most that a count holds; the last home; and only two tags.
        for (mask, set) in [(!0, 0), (!0xfe, 0), (0xffff, 0), (0xff, !0xff), (1, 0)] {
            let (mut shard, mut present) = (Shard { buckets: Vec::new(), len: 0 }, Vec::new());
            for (slot, goal) in (0..).zip([50, 700, 0, 90].into_iter().flat_map(|it| [it; 2000])) {
                let tag = random.random::<u32>() & mask | set;
                assert_eq!(shard.find(tag, |found| found == slot), None);
                if present.len() <= goal {
                    shard.insert(IdHash { shard: 0, tag }, slot);
                    present.push((tag, slot));
                } else {
                    let (tag, slot) = present.swap_remove(random.random_range(..present.len()));
                    shard.remove(tag, slot);
                    assert_eq!(shard.find(tag, |found| found == slot), None);
                }
                for (tag, slot) in present.iter().step_by(1 + slot as usize % 97) {
                    assert!(shard.find(*tag, |found| found == *slot).is_some());
                }
            }
            present.drain(..).for_each(|(tag, slot)| shard.remove(tag, slot));
            assert!(shard.buckets.iter().all(|it| [0, 255 * ONE_OVERFLOW].contains(&it.control)));
        }
    }

    #[test]
    fn a_fill_on_any_number_of_threads_finds_each_row() {
        let keys = Vec::from_iter(
            (0..400_000u32).map(|nth| (nth % 7, PaymentId(u128::from(nth / 7).to_le_bytes()))),
        );
        for (threads, len) in [(1, 0), (1, 3), (1, 5000), (3, 400_000), (5, 400_000)] {
            let mut index = IdIndex::default();
            Pool::new(threads)
                .run(threads, |parallelism| index.fill(&keys[..len], |key| *key, parallelism));
            assert_eq!(index.0.iter().map(|shard| shard.len).sum::<usize>(), len);
            for (slot, key) in (0..).zip(&keys[..len]) {
                assert_eq!(
                    index.find(IdHash::of(*key), |it| keys[it as usize] == *key),
                    Some(slot)
                );
            }
        }
    }
}
