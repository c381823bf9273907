//! Rewrites the slice whose file is oldest, a step at a time. Readers use the old file and table until the end.

use std::{io, mem, ops::RangeInclusive, sync::Arc};

use super::{
    DEPTH_MAX, Slice,
    coverage::Coverage,
    file::{Identity, PAGE_BYTES, PAGE_ENTRIES, Prefix, SliceDraft, SliceFile},
    filter::Filter,
};
use crate::{Disk, File, history::shared::Shared};

const STEP_PAGES: usize = 64;
const STEP_BYTES: usize = STEP_PAGES * PAGE_BYTES;
/// How many entries a step takes from the file: under a millisecond's work.
pub(super) const STEP_ENTRIES: usize = STEP_PAGES * PAGE_ENTRIES;

pub(super) struct Sweep<F> {
    /// That of the slice. Only a sweep changes positions.
    pub(super) position: usize,
    /// The entries that the slice has been given since the sweep began.
    pub(super) arrivals: Vec<u64>,
    prefix: Prefix,
    old: Option<Arc<SliceFile>>,
    next_page: usize,
    /// What was pending when it began and is not written yet, the greatest first.
    pending: Vec<u64>,
    /// An entry is dropped if it can stand for none of these heights.
    kept: RangeInclusive<u64>,
    coverage: Coverage,
    /// The files that it makes: one, or two if the slice is split.
    parts: Vec<Identity>,
    part_entries: usize,
    drafts: Vec<SliceDraft<F>>,
}

impl<F: File> Sweep<F> {
    pub(super) fn begin(shared: &Shared<impl Disk>, next_generation: &mut u64) -> Self {
        let deleted = shared.catalog.read().deleted_through;
        // Should those heights be retained again, the index must not pass for knowing their ids.
        shared.id_index.write().known.remove(0..=deleted.0);
        let (catalog, index) = (shared.catalog.read(), shared.id_index.read());
        let age = |slice: &Slice| slice.file.as_ref().map(|file| file.identity.generation);
        let oldest = index.slices.iter().enumerate().min_by_key(|(_, slice)| age(slice));
        let (position, slice) = oldest.expect("there are always slices");
        let (prefix, entries) = (slice.prefix, slice.stored_entries() + slice.pending.len());
        let is_split = entries > shared.options.id_slice_entries && prefix.depth < DEPTH_MAX;
        let prefixes = if is_split { prefix.halves().to_vec() } else { vec![prefix] };
        let parts = Vec::from_iter(prefixes.into_iter().map(|prefix| {
            *next_generation += 1;
            Identity { layout: index.layout, prefix, generation: *next_generation - 1 }
        }));
        let pending = Vec::from_iter(slice.pending.iter().rev());
        Self {
            position,
            arrivals: Vec::new(),
            prefix,
            old: slice.file.clone(),
            next_page: 0,
            pending,
            kept: deleted.next().0..=index.known.last().map_or(0, |it| *it.end()),
            coverage: Coverage::of(&catalog, &slice.lacking),
            part_entries: entries / parts.len(),
            parts,
            drafts: Vec::new(),
        }
    }

    /// Merges some pages with what is pending among them, or writes some of the filter. Says about how many entries that was.
    pub(super) fn step(&mut self, shared: &Shared<impl Disk<File = F>>) -> io::Result<usize> {
        if let Some(draft) = self.drafts.iter_mut().find(|it| it.tail_bytes() > 0) {
            // Nothing is read for it, so it counts for half.
            return draft.write_tail(STEP_BYTES).map(|()| STEP_ENTRIES / 2);
        }
        for &identity in &self.parts[self.drafts.len()..] {
            let filter = Filter::new(identity.prefix, self.part_entries, &shared.options);
            self.drafts.push(SliceDraft::create(&shared.disk, identity, filter)?);
        }
        let (pages, left) = (self.old_pages(), self.entries_left());
        let mut entries = if let Some(old) = self.old.as_ref().filter(|_| self.next_page < pages) {
            let end = pages.min(self.next_page + STEP_PAGES);
            let stored = old.read(&shared.disk, mem::replace(&mut self.next_page, end)..end)?;
            // Appending waits for each step, and a large index is in no cache.
            old.prefetch(&shared.disk, end..end + STEP_PAGES);
            self.merge_pending_into(&stored)
        } else {
            let start = self.pending.len().saturating_sub(STEP_ENTRIES);
            self.pending.drain(start..).rev().collect()
        };
        let (layout, kept) = (self.parts[0].layout, self.kept.clone());
        entries.retain(|entry| layout.can_stand_for(*entry, &kept));
        entries.dedup();
        let halves = entries.split_at(entries.partition_point(|it| self.part_of(*it) == 0));
        for (draft, own) in self.drafts.iter_mut().zip([halves.0, halves.1]) {
            draft.extend(own)?;
        }
        if self.entries_left() == 0 {
            self.drafts.iter_mut().for_each(|draft| draft.close(self.coverage.clone(), &[]));
        }
        Ok(left - self.entries_left())
    }

    /// Whether what is left can be written at once. It must have taken a step.
    pub(super) fn is_written(&self) -> bool {
        self.entries_left() == 0
            && self.drafts.iter().map(SliceDraft::tail_bytes).sum::<usize>() <= STEP_BYTES
    }

    fn old_pages(&self) -> usize {
        self.old.as_ref().map_or(0, |old| old.pages())
    }

    fn entries_left(&self) -> usize {
        (self.old_pages() - self.next_page) * PAGE_ENTRIES + self.pending.len()
    }

    #[inline]
    fn part_of(&self, entry: u64) -> usize {
        usize::from(entry > self.parts[0].prefix.last_entry())
    }

    /// These entries, and those that are pending below the last of them, in order.
    fn merge_pending_into(&mut self, mut stored: &[u64]) -> Vec<u64> {
        let start = self.pending.partition_point(|it| Some(it) >= stored.last());
        let mut merged = Vec::with_capacity(stored.len() + self.pending.len() - start);
        for pending in self.pending.drain(start..).rev() {
            let below;
            (below, stored) =
                stored.split_at(stored.iter().take_while(|it| **it < pending).count());
            merged.extend_from_slice(below);
            merged.push(pending);
        }
        merged.extend_from_slice(stored);
        merged
    }

    /// Puts the new files in place of the old. Returns the old slice, so that it is freed outside the lock.
    pub(super) fn publish(&mut self, shared: &Shared<impl Disk>) -> io::Result<Vec<Slice>> {
        let (disk, mut slices) = (&shared.disk, Vec::new());
        let lacking = shared.id_index.read().slices[self.position].lacking.clone();
        for draft in mem::take(&mut self.drafts) {
            let file = draft.finish()?;
            slices.push(Slice::new(file.identity.prefix, Some(file), lacking.clone()));
        }
        self.arrivals
            .iter()
            .for_each(|entry| _ = slices[self.part_of(*entry)].pending.insert(*entry));
        slices.iter().try_for_each(|it| disk.rename(&it.prefix.draft_file(), &it.prefix.file()))?;
        let is_split = slices.len() > 1;
        if is_split {
            disk.sync()?;
        }
        let mut index = shared.id_index.write();
        let replaced = index.slices.splice(self.position..=self.position, slices).collect();
        if is_split {
            index.list_slices();
            drop(index);
            _ = disk.remove(&self.prefix.file());
        }
        Ok(replaced)
    }

    pub(super) fn remove_drafts(self, disk: &impl Disk) {
        self.parts.iter().for_each(|part| _ = disk.remove(&part.prefix.draft_file()));
    }
}
