//! The writer's side of the index: opening it, adding to it, and deciding when to sweep and to load.
//!
//! The index holds nothing that cannot be made again, so no failure in its files stops the history.

use std::{
    collections::{BTreeMap, BTreeSet},
    hint::black_box,
    io,
    ops::RangeInclusive,
    sync::atomic::Ordering,
};

use kestrel_types::Height;
use rangemap::RangeInclusiveSet;

use super::{
    IdIndex, Slice,
    coverage::heights,
    entry::Layout,
    file::{PREFIX, Prefix, SliceFile},
    load::Loader,
    sweep::{STEP_ENTRIES, Sweep},
};
use crate::{
    Disk,
    history::{
        HistoryOptions, Salt,
        catalog::Catalog,
        index::{ids::is_id, mentions::Posting},
        parallel::map_on,
        shared::Shared,
    },
};

/// Sweeping begins once one entry is pending for this many in the files. Each entry is then written half as many times.
const STORED_PER_PENDING: usize = 16;
/// It also begins once this many are pending. They take about 10 bytes each, and a start loads them again.
const PENDING_MAX: usize = 48 << 20;
/// While sweeps are held up, loading stops at so many full slices of pending entries, which is as many by default,
/// or at what a start may load if that is more.
const PENDING_SLICES_MAX: usize = 24;
/// A start reads up to this many entries for each that may be pending. The files' coverage lags by up to twice as
/// many, and an offer has two. It reads more only to make a lost file again, which can wait.
const READ_PER_PENDING: usize = 8;
/// A start opens each segment that the files do not cover. So all files are also swept once this many with ids have
/// been sealed, or one for each so many stored entries if that is more.
const UNCOVERED_SEGMENTS_MIN: usize = 256;
const STORED_PER_UNCOVERED_SEGMENT: usize = 1 << 16;
/// What an entry takes of its file, with its part of the filter.
const ENTRY_BYTES: usize = 11;
/// Gateways wait while entries are added, so the lock is given up after this many.
const INSERTS_PER_LOCK: usize = 512;

pub(in crate::history) struct Keeper<D: Disk> {
    loader: Loader,
    sweep: Option<Sweep<D::File>>,
    /// How many entries all tables have, and all files.
    pending: usize,
    stored: usize,
    /// After a failure, no sweep begins until this many are pending.
    retry_at: usize,
    /// How many entries are to be swept for those that were appended.
    owed: usize,
    /// How many segments with ids have been sealed or loaded since a sweep of all files was last ordered.
    uncovered_segments: usize,
    /// How many sweeps of that are left.
    sweeps_left: usize,
    next_generation: u64,
    /// How many entries sweeps and the loader have read, and how many sweeps have written.
    worked_entries: u64,
}

/// A sweep is due once more entries are pending.
pub(super) fn pending_max(stored: usize, options: &HistoryOptions) -> usize {
    (stored / STORED_PER_PENDING).min(PENDING_MAX).max(options.id_slice_entries / 2)
}

fn held(catalog: &Catalog) -> RangeInclusiveSet<u64> {
    let mut runs = Vec::<RangeInclusive<u64>>::new();
    for heights in catalog.segments_from(Height(0)).map(|it| heights(&it.summary)) {
        let before = runs.pop_if(|run| run.end() + 1 == *heights.start());
        runs.push(*before.as_ref().unwrap_or(&heights).start()..=*heights.end());
    }
    runs.into_iter().collect()
}

impl<D: Disk> Keeper<D> {
    /// Takes up the files that are of use to the segments in the catalog, and removes the others.
    pub(in crate::history) fn open(shared: &Shared<D>, salt: Salt) -> io::Result<Self> {
        let (layout, catalog) = (Layout::new(salt, &shared.options), shared.catalog.read());
        let mut unused = BTreeSet::from_iter(shared.disk.list_loose()?);
        unused.retain(|name| name.starts_with(PREFIX));
        let found = unused.iter().filter_map(|name| Prefix::of_file(name));
        let open = |prefix: Prefix| {
            let opened = SliceFile::open(&shared.disk, prefix).ok();
            let opened = opened.filter(|it| it.0.identity.layout == layout).map(
                |(file, coverage, pending)| {
                    let mut slice = Slice::new(prefix, Some(file), RangeInclusiveSet::new());
                    slice.pending.merge(&pending);
                    (slice, coverage)
                },
            );
            ((prefix.first_entry(), prefix.depth), opened)
        };
        let mut found = BTreeMap::from_iter(map_on(shared.options.open_threads, found, open));
        let mut by_serial = Vec::from_iter(catalog.segments_from(Height(0)).map(|it| &it.summary));
        by_serial.sort_unstable_by_key(|it| std::cmp::Reverse(it.serial));

        let (known, mut slices) = (held(&catalog), Vec::new());
        let mut prefixes = Vec::from_iter(IdIndex::first_prefixes().rev());
        while let Some(prefix) = prefixes.pop() {
            // A split removes the whole only once both halves are durable.
            let opened = found.remove(&(prefix.first_entry(), prefix.depth)).flatten();
            let mut deeper =
                found.range((prefix.first_entry(), prefix.depth + 1)..=(prefix.last_entry(), 0));
            let mut lacking = known.clone();
            if let Some((slice, coverage)) = opened {
                coverage.verify(&catalog, &by_serial).into_iter().for_each(|it| lacking.remove(it));
                unused.remove(&prefix.file());
                slices.push(Slice { lacking, ..slice });
            } else if deeper.next().is_some() {
                prefixes.extend(prefix.halves().into_iter().rev());
            } else {
                slices.push(Slice::new(prefix, None, lacking));
            }
        }
        drop(catalog);
        unused.iter().for_each(|name| _ = shared.disk.remove(name));

        let generations =
            slices.iter().filter_map(|it| Some(it.file.as_ref()?.identity.generation));
        let mut keeper = Self {
            loader: Loader::new(&slices),
            stored: slices.iter().map(Slice::stored_entries).sum(),
            next_generation: generations.max().map_or(0, |last| last.saturating_add(1)),
            sweep: None,
            pending: slices.iter().map(|it| it.pending.len()).sum(),
            retry_at: 0,
            owed: 0,
            uncovered_segments: 0,
            sweeps_left: 0,
            worked_entries: 0,
        };
        *shared.id_index.write() = IdIndex::new(layout, slices, known);
        // An index that lacks far more is being made again, which takes sweeps and must not hold up the start.
        let (usual, mut read) = (pending_max(keeper.stored, &shared.options), 0);
        while shared.options.open_threads > 1
            && keeper.pending < 2 * usual
            && read / READ_PER_PENDING < usual
            && let Some(round) = keeper.loader.load_many(shared)
        {
            keeper.pending += round.added;
            read += round.read;
        }
        Ok(keeper)
    }

    /// Adds the ids among a block's keys, and sweeps in proportion. The catalog must not list the block before this.
    pub(in crate::history) fn add(&mut self, shared: &Shared<D>, keys: &[Posting], height: Height) {
        let ids = Vec::from_iter(keys.iter().filter(|key| is_id(key)).map(|key| (*key, height)));
        let before = self.pending;
        self.insert(shared, &ids, |_, _| true);
        shared.id_index.write().known.insert(height.0..=height.0);
        if self.sweep.is_some() || self.is_due(shared) {
            // A round of sweeps takes in twice as many entries as are pending at any time. So this is an eighth above
            // the pace that keeps up, whether or not anybody calls `tend`.
            let usual = pending_max(self.stored, &shared.options).max(1);
            self.owed += (self.pending - before) * (2 + self.stored / usual * 9 / 16);
            let step = STEP_ENTRIES.min(shared.options.id_slice_entries);
            while self.owed >= step && self.sweep_step(shared) {}
        } else {
            self.owed = 0;
        }
    }

    fn insert(
        &mut self,
        shared: &Shared<D>,
        ids: &[(Posting, Height)],
        is_wanted: impl Fn(&Slice, Height) -> bool,
    ) {
        for ids in ids.chunks(INSERTS_PER_LOCK) {
            let mut index = shared.id_index.write();
            let layout = index.layout;
            let entries = Vec::from_iter(ids.iter().map(|it| layout.entry(layout.key(it.0), it.1)));
            let touch = |entry: &u64| index.slices[index.position(*entry)].pending.touch(*entry);
            black_box(entries.iter().map(touch).fold(0, |all, one| all ^ one));
            for (entry, &(_, height)) in entries.into_iter().zip(ids) {
                let position = index.position(entry);
                let slice = &mut index.slices[position];
                if is_wanted(slice, height) {
                    self.pending += usize::from(slice.pending.insert(entry));
                    if let Some(sweep) = self.sweep.as_mut().filter(|it| it.position == position) {
                        sweep.arrivals.push(entry);
                    }
                }
            }
        }
    }

    /// Takes note that a segment with ids has been sealed.
    pub(in crate::history) fn note_sealed_segment(&mut self) {
        self.uncovered_segments += 1;
    }

    /// Forgets the heights that the history no longer holds, since other blocks may take them.
    pub(in crate::history) fn forget_missing(shared: &Shared<D>) {
        let held = held(&shared.catalog.read());
        shared.id_index.write().known = held;
    }

    /// About how much it has read and written.
    pub(in crate::history) fn worked_bytes(&self) -> u64 {
        8 * self.worked_entries
    }

    /// Does a step of whatever appending leaves undone, and says whether more is due.
    pub(in crate::history) fn tend(&mut self, shared: &Shared<D>) -> bool {
        if shared.has_damaged_ids.swap(false, Ordering::Acquire) {
            self.discard_damaged(shared);
        }
        self.plan_covering_sweeps(shared);
        // Appended ids are swept in proportion whatever the room, like the blocks that bring them. A backlog can wait.
        let step_bytes = (ENTRY_BYTES * STEP_ENTRIES.min(shared.options.id_slice_entries)) as u64;
        if self.has_backlog(shared) && shared.room.take(step_bytes) {
            return self.sweep_step(shared);
        }
        let usual = pending_max(self.stored, &shared.options);
        if self.pending
            > shared.options.id_slice_entries.saturating_mul(PENDING_SLICES_MAX).max(2 * usual)
        {
            return false;
        }
        let step = self.loader.read(shared);
        self.worked_entries += step.ids.len() as u64;
        self.insert(shared, &step.ids, |slice, height| slice.lacking.contains(&height.0));
        self.loader.finish(shared, &step)
            || self.has_backlog(shared) && shared.room.bytes() >= step_bytes
    }

    fn plan_covering_sweeps(&mut self, shared: &Shared<D>) {
        self.uncovered_segments += std::mem::take(&mut self.loader.segments);
        let segments_max = UNCOVERED_SEGMENTS_MIN.max(self.stored / STORED_PER_UNCOVERED_SEGMENT);
        if self.uncovered_segments > segments_max {
            let index = shared.id_index.read();
            if !index.is_loading {
                (self.uncovered_segments, self.sweeps_left) = (0, index.slices.len());
            }
        }
    }

    fn discard_damaged(&mut self, shared: &Shared<D>) {
        let mut index = shared.id_index.write();
        let (known, mut discarded) = (index.known.clone(), Vec::new());
        for slice in &mut index.slices {
            if let Some(file) = slice.file.take_if(|it| it.is_damaged.load(Ordering::Relaxed)) {
                slice.lacking.clone_from(&known);
                discarded.push(file);
            }
        }
        if discarded.is_empty() {
            return;
        }
        self.loader = Loader::new(&index.slices);
        drop(index);
        self.abandon_sweep(shared);
        for file in discarded {
            let name = file.identity.prefix.file();
            tracing::warn!(name, "making a damaged file of the index of payment ids again");
            self.stored -= file.entries;
            _ = shared.disk.remove(&name);
        }
    }

    fn is_due(&self, shared: &Shared<D>) -> bool {
        self.pending > pending_max(self.stored, &shared.options).max(self.retry_at)
    }

    /// Whether more sweeps are due than appending pays for. Hurrying the others would only bunch them.
    fn has_backlog(&self, shared: &Shared<D>) -> bool {
        let usual = pending_max(self.stored, &shared.options);
        self.sweeps_left > 0 || self.pending > (usual + usual / 4).max(self.retry_at)
    }

    fn has_sweep(&self, shared: &Shared<D>) -> bool {
        self.sweep.is_some() || self.sweeps_left > 0 || self.is_due(shared)
    }

    /// Says whether there was a step to take.
    fn sweep_step(&mut self, shared: &Shared<D>) -> bool {
        if !self.has_sweep(shared) {
            return false;
        }
        if let Err(error) = self.try_sweep_step(shared) {
            tracing::warn!(%error, "cannot rewrite a file of the index of payment ids");
            self.abandon_sweep(shared);
            self.retry_at = self.pending + self.pending / STORED_PER_PENDING;
            self.sweeps_left = 0;
            self.discard_damaged(shared);
        }
        true
    }

    fn try_sweep_step(&mut self, shared: &Shared<D>) -> io::Result<()> {
        let Some(sweep) = &mut self.sweep else {
            self.sweep = Some(Sweep::begin(shared, &mut self.next_generation));
            return Ok(());
        };
        let entries = sweep.step(shared)?;
        self.owed = self.owed.saturating_sub(entries);
        self.worked_entries += 2 * entries as u64;
        if sweep.is_written() {
            let _replaced = sweep.publish(shared)?;
            let index = shared.id_index.read();
            self.pending = index.slices.iter().map(|it| it.pending.len()).sum();
            self.stored = index.slices.iter().map(Slice::stored_entries).sum();
            (self.sweep, self.retry_at) = (None, 0);
            self.sweeps_left = self.sweeps_left.saturating_sub(1);
        }
        Ok(())
    }

    fn abandon_sweep(&mut self, shared: &Shared<D>) {
        if let Some(sweep) = self.sweep.take() {
            sweep.remove_drafts(&shared.disk);
        }
    }
}
