//! Reads the ids that any slice lacks from the segments' own indexes, a step at a time, the newest first.

use std::io;

use kestrel_types::Height;
use rangemap::RangeInclusiveSet;

use super::{Slice, coverage::heights};
use crate::{
    Disk,
    history::{
        catalog::Stage,
        files::{IndexFile, Serial},
        index::{SLICE_ROWS, ids::is_id, mentions::Posting, table::Cursor},
        segment::Summary,
        shared::Shared,
    },
};

/// What a segment counts for besides its rows.
const SEGMENT_ROWS: usize = 16;

/// How far the loading has got.
#[derive(Default)]
pub(super) struct Loader {
    /// The heights that any slice lacks.
    wanted: RangeInclusiveSet<u64>,
    /// Those whose index could not be read in this pass.
    failed: RangeInclusiveSet<u64>,
    /// The segment that is partly read, and its next row.
    next: Option<(Serial, Posting)>,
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
                read_ids(
                    &IndexFile::open(&shared.disk, serial)?,
                    Cursor::new(root),
                    from,
                    &mut rows,
                )
            });
            let height = |row: Posting| Height(first.0 + u64::from(row.position()));
            step.ids.extend(rows.into_iter().filter(is_id).map(|row| (row, height(row))));
            match rest {
                Ok(Some(next)) => {
                    self.next = Some((serial, next));
                    break;
                }
                Ok(None) => step.finished.insert(heights(&summary)),
                Err(error) => {
                    shared.report(serial, &error);
                    self.failed.insert(heights(&summary));
                }
            }
            self.wanted.remove(heights(&summary));
        }
        step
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
