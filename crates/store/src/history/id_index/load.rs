//! Reads the ids that any slice lacks from the segments' own indexes, the newest first: a step at a time, or at a
//! start many segments at once.

use std::{
    io, mem,
    sync::atomic::{AtomicUsize, Ordering},
};

use kestrel_types::Height;
use rangemap::RangeInclusiveSet;

use super::{IdIndex, Slice, coverage::heights};
use crate::{
    Disk,
    history::{
        catalog::Stage,
        files::{IndexFile, Serial},
        index::{
            SLICE_ROWS,
            ids::is_id,
            mentions::Posting,
            table::{Cursor, Root},
        },
        parallel::map_on,
        segment::Summary,
        shared::Shared,
    },
};

/// What a segment counts for besides its rows.
const SEGMENT_ROWS: usize = 16;

/// What opening a segment's index counts for besides its bytes.
const SEGMENT_BYTES: u64 = 16 << 10;
/// And as so many entries that were read.
const SEGMENT_ENTRIES: usize = 64;
/// A round reads this many bytes of indexes for each entry of a full slice. An id has at least four bytes there, and
/// takes sixteen in memory meanwhile, so a round takes at most about 270 MB.
const ROUND_BYTES_PER_ENTRY: u64 = 32;

/// How far the loading has got.
#[derive(Default)]
pub(super) struct Loader {
    /// The heights that any slice lacks.
    wanted: RangeInclusiveSet<u64>,
    /// Those whose index could not be read in this pass.
    failed: RangeInclusiveSet<u64>,
    /// The segment that is partly read, and its next row.
    next: Option<(Serial, Posting)>,
    /// How many sealed segments with ids it has read, until the keeper takes that count.
    pub(super) segments: usize,
}

/// What one round at a start has done.
pub(super) struct Round {
    pub(super) added: usize,
    /// How many entries the segments gave, whether or not a slice lacked them.
    pub(super) read: usize,
}

/// What one step has read.
#[derive(Default)]
pub(super) struct Step {
    pub(super) ids: Vec<(Posting, Height)>,
    /// The heights that no slice lacks once it has these ids.
    finished: RangeInclusiveSet<u64>,
    /// Those of them that the history no longer holds. Their ids are added when they come back.
    missing: RangeInclusiveSet<u64>,
}

impl Loader {
    pub(super) fn new(slices: &[Slice]) -> Self {
        Self {
            wanted: slices.iter().flat_map(|it| it.lacking.iter().cloned()).collect(),
            ..Self::default()
        }
    }

    pub(super) fn read(&mut self, shared: &Shared<impl Disk>) -> Step {
        let (mut step, mut segments) = (Step::default(), 0);
        while step.ids.len() + SEGMENT_ROWS * segments < SLICE_ROWS
            && let Some(highest) = self.wanted.last().map(|it| Height(*it.end()))
        {
            segments += 1;
            let catalog = shared.catalog.read();
            let Ok(segment) = catalog.segment(highest) else {
                let gap = catalog.held_below(highest).next().min(highest).0..=highest.0;
                let gap = if highest <= catalog.deleted_through { 0..=highest.0 } else { gap };
                self.wanted.remove(gap.clone());
                step.finished.insert(gap.clone());
                step.missing.insert(gap);
                continue;
            };
            let summary @ Summary { serial, first, .. } = segment.summary;
            let (mut rows, table) = match &segment.stage {
                Stage::Unsealed(index) => {
                    (index.ids.all().map(|it| it.counted_from(first)).collect(), None)
                }
                Stage::Sealed { tables, .. } => (Vec::new(), tables.ids),
            };
            drop(catalog);
            let from = self.next.take().filter(|it| it.0 == serial).unzip().1.unwrap_or_default();
            let rest = table.map_or(Ok(None), |root| {
                read_ids(&shared.open_index(serial)?, Cursor::new(root), from, &mut rows)
            });
            let height = |row: Posting| Height(first.0 + u64::from(row.position()));
            step.ids.extend(rows.into_iter().filter(is_id).map(|row| (row, height(row))));
            match rest {
                Ok(Some(next)) => {
                    self.next = Some((serial, next));
                    break;
                }
                Ok(None) => {
                    self.segments += usize::from(table.is_some());
                    step.finished.insert(heights(&summary));
                }
                Err(error) => {
                    shared.report(serial, &error);
                    self.failed.insert(heights(&summary));
                }
            }
            self.wanted.remove(heights(&summary));
        }
        step
    }

    /// Loads the newest sealed segments that are wanted, on all threads. Gives `None` if no such segment is left that
    /// can be read.
    pub(super) fn load_many(&mut self, shared: &Shared<impl Disk>) -> Option<Round> {
        let (threads, catalog) = (shared.options.open_threads, shared.catalog.read());
        let wanted = self.wanted.iter().rev().flat_map(|heights| {
            catalog.segments_between(Height(*heights.start()), Height(*heights.end())).rev()
        });
        let sealed = wanted.filter_map(|segment| match segment.stage {
            Stage::Sealed { tables, index_bytes } => {
                Some((segment.summary, tables.ids, index_bytes))
            }
            Stage::Unsealed(_) => None,
        });
        let mut bytes_left =
            ROUND_BYTES_PER_ENTRY.saturating_mul(shared.options.id_slice_entries as u64);
        let segments = Vec::from_iter(sealed.map_while(|(summary, table, index_bytes)| {
            let cost = table.map_or(0, |_| SEGMENT_BYTES + index_bytes);
            let left = bytes_left.saturating_sub(cost);
            (mem::replace(&mut bytes_left, left) > 0).then_some((summary, table))
        }));
        drop(catalog);

        let (mut index, read) = (shared.id_index.write(), AtomicUsize::new(0));
        let with_ids = segments.iter().filter(|(_, table)| table.is_some()).count();
        let found = map_on(threads, segments.into_iter(), |(summary, table)| {
            let entries = table.map(|root| lacking_entries(shared, &index, &summary, root, &read));
            Some((heights(&summary), entries.transpose().ok()?.unwrap_or_default()))
        });
        let (finished, entries): (RangeInclusiveSet<_>, Vec<_>) =
            found.into_iter().flatten().unzip();
        let added = map_on(threads, index.slices.iter_mut(), |slice| {
            let (first, last) = (slice.prefix.first_entry(), slice.prefix.last_entry());
            let own = entries.iter().map(|all| {
                &all[all.partition_point(|it| *it < first)..all.partition_point(|it| *it <= last)]
            });
            finished.iter().for_each(|heights| slice.lacking.remove(heights.clone()));
            let mut own = Vec::from_iter(own.flatten().copied());
            own.sort_unstable();
            if own.is_empty() { 0 } else { slice.pending.merge(&own) }
        });
        finished.iter().for_each(|heights| self.wanted.remove(heights.clone()));
        self.segments += with_ids;
        let read = read.into_inner() + with_ids * SEGMENT_ENTRIES;
        (!finished.is_empty()).then(|| Round { added: added.into_iter().sum(), read })
    }

    /// Takes note that the slices have the step's ids, and says whether the pass goes on. The next pass tries again
    /// what has failed.
    pub(super) fn finish(&mut self, shared: &Shared<impl Disk>, step: &Step) -> bool {
        let has_more = !self.wanted.is_empty();
        if !step.finished.is_empty() || !has_more && shared.id_index.read().is_loading {
            let mut index = shared.id_index.write();
            step.missing.iter().for_each(|gap| index.known.remove(gap.clone()));
            for slice in &mut index.slices {
                step.finished.iter().for_each(|heights| slice.lacking.remove(heights.clone()));
            }
            index.is_loading &= has_more;
        }
        if !has_more {
            self.wanted = std::mem::take(&mut self.failed);
        }
        has_more
    }
}

/// The entries of a sealed segment for the slices that lack any of its heights, sorted. It counts all in `read`.
fn lacking_entries(
    shared: &Shared<impl Disk>,
    index: &IdIndex,
    summary: &Summary,
    root: Root,
    read: &AtomicUsize,
) -> io::Result<Vec<u64>> {
    let lacks =
        Vec::from_iter(index.slices.iter().map(|it| it.lacking.overlaps(&heights(summary))));
    let (file, mut next) = (shared.open_index(summary.serial)?, Some(Posting::default()));
    let (mut rows, mut entries) = (Vec::new(), Vec::new());
    while let Some(from) = next {
        next = read_ids(&file, Cursor::new(root), from, &mut rows)?;
        read.fetch_add(rows.len(), Ordering::Relaxed);
        for row in rows.drain(..).filter(is_id) {
            let height = Height(summary.first.0 + u64::from(row.position()));
            let entry = index.layout.entry(index.layout.key(row), height);
            // The row of an offer's end mostly follows the offer's, and gives the same entry.
            if entries.last() != Some(&entry) && lacks[index.position(entry)] {
                entries.push(entry);
            }
        }
    }
    entries.sort_unstable();
    Ok(entries)
}

/// Appends some leaves of a table to `rows`, and gives the row to go on from, if any ids are left.
fn read_ids(
    file: &IndexFile<impl crate::File>,
    mut cursor: Cursor<Posting>,
    from: Posting,
    rows: &mut Vec<Posting>,
) -> io::Result<Option<Posting>> {
    let mut next = Some(from);
    while let Some(target) = next.filter(|_| rows.len() < SLICE_ROWS) {
        let (leaf, following) = cursor.leaf(target, &mut |page| file.page(page))?;
        rows.extend(leaf);
        next = following.filter(is_id);
    }
    Ok(next)
}
