//! Files of the index with made-up entries, so that a benchmark can start with an old ledger's index.
//!
//! They cover no segment and name the first heights, whose blocks show each hit to be false. No replica calls this.
//! As many entries are pending as in an index that has run for long, so the sweep runs from the start.

use std::io;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    DEPTH_MAX, DEPTH_MIN,
    coverage::Coverage,
    entry::{Key, Layout},
    file::{Identity, Prefix, SliceDraft},
    filter::Filter,
    keeper::pending_max,
    sweep::STEP_ENTRIES,
};
use crate::{
    Disk,
    history::{HistoryOptions, Salt},
};

/// The index of this many ids, for a history that [`History::open`](crate::History::open) has started.
pub struct SyntheticIds {
    options: HistoryOptions,
    ids: u64,
    depth: u32,
}

impl SyntheticIds {
    /// It has as many slices as a real index of that size.
    pub fn new(ids: u64, options: HistoryOptions) -> Self {
        let fits = |depth: &u32| ids >> depth <= options.id_slice_entries as u64;
        Self { options, ids, depth: (DEPTH_MIN..DEPTH_MAX).find(fits).unwrap_or(DEPTH_MAX) }
    }

    /// How many files it has.
    pub fn slices(&self) -> u64 {
        1 << self.depth
    }

    /// How many of the ids are pending.
    fn pending(&self) -> u64 {
        (pending_max(self.ids as usize, &self.options) as u64).min(self.ids)
    }

    /// The name of one of the files.
    pub fn name(&self, number: u64) -> String {
        Prefix { depth: self.depth, number }.file()
    }

    /// Writes that file.
    pub fn write(&self, disk: &impl Disk, number: u64) -> io::Result<()> {
        let (prefix, slices) = (Prefix { depth: self.depth, number }, self.slices());
        let entries = (self.ids - self.pending()).div_ceil(slices);
        // The first slice is the next to be swept, and the last has just been.
        let pending = self.pending() * (2 * (slices - number) - 1) / (slices * slices);
        let identity = Identity {
            layout: Layout::new(Salt::default(), &self.options),
            prefix,
            generation: number,
        };
        let filter = Filter::new(prefix, entries as usize, &self.options);
        let mut draft = SliceDraft::create(disk, identity, filter)?;
        let (mut rng, stride) =
            (ChaCha8Rng::seed_from_u64(number), (u64::MAX >> self.depth) / entries.max(1));
        for start in (0..entries).step_by(STEP_ENTRIES) {
            let mut step = Vec::from_iter((start..entries).take(STEP_ENTRIES).map(|nth| {
                Key::of_entry(prefix.first_entry() + nth * stride + rng.random_range(0..stride)).0
            }));
            step.dedup();
            draft.extend(&step)?;
        }
        let keys = prefix.first_entry()..=prefix.last_entry();
        let pending = (0..pending).map(|_| Key::of_entry(rng.random_range(keys.clone())).0);
        let mut pending = Vec::from_iter(pending);
        pending.sort_unstable();
        draft.close(Coverage::default(), &pending);
        draft.finish()?;
        disk.rename(&prefix.draft_file(), &prefix.file())
    }
}
