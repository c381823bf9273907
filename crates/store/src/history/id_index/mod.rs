//! The index of all retained payment ids, by which a new id is known to be new with at most one read.
//!
//! An id's hash chooses a *slice*. A slice has a sorted [file] of [entries](entry), a [filter] over that file, and a
//! table of the entries that are [pending], having come since. The [sweep] rewrites one file after another,
//! merges the pending entries in and drops the expired ones. A slice that grows too large is split, and a small
//! ledger has no files at all.
//!
//! The index only says at which heights to look. The segments' own indexes and the blocks decide, so an entry too many
//! is harmless, and wherever the index cannot say they are searched without it. It is [loaded](load) from them too:
//! the pending entries after a start, and everything that no file [covers](coverage).

mod coverage;
mod entry;
mod file;
mod filter;
mod keeper;
mod load;
mod pending;
mod probe;
mod sweep;
mod synthetic;

use std::{
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
};

use rangemap::RangeInclusiveSet;

pub(super) use self::keeper::Keeper;
use self::{
    entry::{Key, Layout},
    file::{PAGE_BYTES, Prefix, SliceFile},
    pending::Pending,
};
pub use self::{
    probe::{PageRead, Probe},
    synthetic::SyntheticIds,
};
use super::{index::mentions::Posting, shared::Shared};
use crate::Disk;

/// A new index has two to this power of slices, so that no table is large when it has to grow.
const DEPTH_MIN: u32 = 4;
const DEPTH_MAX: u32 = 19;

struct Slice {
    prefix: Prefix,
    file: Option<Arc<SliceFile>>,
    pending: Pending,
    /// The known heights whose ids may not all be in the file or the table yet.
    lacking: RangeInclusiveSet<u64>,
}

impl Slice {
    fn new(prefix: Prefix, file: Option<SliceFile>, lacking: RangeInclusiveSet<u64>) -> Self {
        Self { prefix, file: file.map(Arc::new), pending: Pending::new(prefix.depth), lacking }
    }

    /// The file, unless its filter rules the key out.
    #[inline]
    fn file_with(&self, key: Key) -> Option<&Arc<SliceFile>> {
        self.file.as_ref().filter(|file| file.filter.may_hold(key))
    }

    /// Whether a `retained` block that the file does not cover may have the key.
    #[inline]
    fn has_doubt_in_memory(&self, key: Key, retained: &RangeInclusive<u64>) -> bool {
        self.pending.entries_of(key).next().is_some()
            | self.lacking.last().is_some_and(|it| it.end() >= retained.start())
    }

    fn stored_entries(&self) -> usize {
        self.file.as_ref().map_or(0, |file| file.entries)
    }
}

/// What readers see of the index.
pub(super) struct IdIndex {
    layout: Layout,
    /// In the order of their keys. Together they have every key once.
    slices: Vec<Slice>,
    /// The position of the slice for each prefix of the greatest depth.
    directory: Vec<u32>,
    /// The heights whose ids each slice has or lacks. They include all that the history holds.
    known: RangeInclusiveSet<u64>,
    /// Whether the loader has yet to finish its first pass.
    pub(super) is_loading: bool,
}

impl Default for IdIndex {
    fn default() -> Self {
        let slices =
            Self::first_prefixes().map(|it| Slice::new(it, None, RangeInclusiveSet::new()));
        Self::new(Layout::default(), slices.collect(), RangeInclusiveSet::new())
    }
}

impl IdIndex {
    fn first_prefixes() -> impl DoubleEndedIterator<Item = Prefix> {
        (0..1 << DEPTH_MIN).map(|number| Prefix { depth: DEPTH_MIN, number })
    }

    fn new(layout: Layout, slices: Vec<Slice>, known: RangeInclusiveSet<u64>) -> Self {
        let mut index = Self { layout, slices, directory: Vec::new(), known, is_loading: true };
        index.list_slices();
        index
    }

    fn list_slices(&mut self) {
        let depth = self.slices.iter().map(|it| it.prefix.depth).fold(DEPTH_MIN, u32::max);
        let places = self.slices.iter().zip(0..).flat_map(|(slice, position)| {
            std::iter::repeat_n(position, 1 << (depth - slice.prefix.depth))
        });
        self.directory = places.collect();
    }

    #[inline]
    fn position(&self, entry: u64) -> usize {
        self.directory[(entry >> (u64::BITS - self.directory.len().ilog2())) as usize] as usize
    }

    #[inline]
    fn slice(&self, key: Key) -> &Slice {
        &self.slices[self.position(key.0)]
    }

    /// Those of the `retained` heights that the history has never shown to the index, and that are not `passed_over`.
    fn unknown(
        &self,
        retained: &RangeInclusive<u64>,
        passed_over: &RangeInclusiveSet<u64>,
    ) -> Vec<RangeInclusive<u64>> {
        if retained.is_empty() {
            return Vec::new();
        }
        self.known.gaps(retained).flat_map(|gap| Vec::from_iter(passed_over.gaps(&gap))).collect()
    }

    /// The positions of the ids that memory alone cannot rule out, rising. See [`Self::suspects`].
    pub(super) fn screen(
        &self,
        ids: &[Posting],
        retained: &RangeInclusive<u64>,
        passed_over: &RangeInclusiveSet<u64>,
    ) -> Vec<usize> {
        let has_gap = !self.unknown(retained, passed_over).is_empty();
        let is_doubtful = |nth: &usize| {
            let key = self.layout.key(ids[*nth]);
            let slice = self.slice(key);
            slice.file_with(key).is_some() | slice.has_doubt_in_memory(key, retained)
        };
        (0..ids.len()).filter(|nth| has_gap || is_doubtful(nth)).collect()
    }

    /// The `retained` heights at which a block may mention this id. Missing blocks of which the index knows nothing are
    /// included unless they are `passed_over`.
    pub(super) fn suspects(
        &self,
        id: Posting,
        retained: RangeInclusive<u64>,
        passed_over: &RangeInclusiveSet<u64>,
    ) -> Suspects {
        let (layout, key) = (self.layout, self.layout.key(id));
        let slice = self.slice(key);
        let mut heights = self.unknown(&retained, passed_over);
        heights.extend(slice.lacking.iter().cloned());
        heights.extend(slice.pending.entries_of(key).flat_map(|it| layout.spans(it, &retained)));
        Suspects { heights, retained, layout, key, file: slice.file_with(key).cloned() }
    }

    /// About how much of the disk its files take.
    pub(super) fn stored_bytes(&self) -> u64 {
        let files = self.slices.iter().filter_map(|it| it.file.as_ref());
        files.map(|it| (it.pages() * PAGE_BYTES + it.memory_bytes()) as u64).sum()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let of_file = |slice: &Slice| slice.file.as_ref().map_or(0, |file| file.memory_bytes());
        self.slices.iter().map(|it| of_file(it) + it.pending.memory_bytes()).sum()
    }
}

/// Where memory says that an id may be, and the file that may know of more.
pub(super) struct Suspects {
    heights: Vec<RangeInclusive<u64>>,
    retained: RangeInclusive<u64>,
    layout: Layout,
    key: Key,
    file: Option<Arc<SliceFile>>,
}

impl Suspects {
    pub(super) fn bytes_to_read(&self) -> usize {
        self.file.as_ref().map_or(0, |file| file.pages_of(self.key).len() * PAGE_BYTES)
    }

    /// All the heights, rising and apart.
    pub(super) fn read<D: Disk>(self, shared: &Shared<D>) -> Vec<RangeInclusive<u64>> {
        let Self { mut heights, retained, layout, key, file } = self;
        let file =
            file.map(|file| (file.pages_of(key), file)).filter(|(pages, _)| !pages.is_empty());
        match file.map(|(pages, file)| file.read(&shared.disk, pages)) {
            Some(Ok(entries)) => {
                let own = entries.into_iter().filter(|entry| Key::of_entry(*entry) == key);
                heights.extend(own.flat_map(|entry| layout.spans(entry, &retained)));
            }
            Some(Err(_)) => {
                shared.has_damaged_ids.store(true, Ordering::Release);
                heights = vec![retained.clone()];
            }
            None => {}
        }
        for run in &mut heights {
            *run = *run.start().max(retained.start())..=*run.end().min(retained.end());
        }
        heights.retain(|run| !run.is_empty());
        if heights.len() > 1 {
            heights = RangeInclusiveSet::from_iter(heights).into_iter().collect();
        }
        heights
    }
}
