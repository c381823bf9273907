//! Which segments a slice's file has all the ids of.
//!
//! Heights alone cannot say that. A recovery gives them to other blocks, and so may release 0.3.0, which knows nothing
//! of these files. So a file counts only for the very segments from which it was made: those whose serials were
//! taken by then, below a block whose hash it names.

use std::ops::RangeInclusive;

use kestrel_types::{Digest, Height};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::history::{catalog::Catalog, files::Serial, segment::Summary};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Coverage {
    runs: Vec<Run>,
    /// A segment with a later serial was written or repaired after the file.
    last_serial: Option<Serial>,
}

/// Sealed segments with no gap between them.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    first: Height,
    /// The ends of the last segment and of ever fewer before it, so that losing the last few costs only those.
    anchors: Vec<(Height, Serial, Digest)>,
}

fn anchor(segment: &Summary) -> (Height, Serial, Digest) {
    (segment.last, segment.serial, segment.last_hash)
}

pub(super) fn heights(segment: &Summary) -> RangeInclusive<u64> {
    segment.first.0..=segment.last.0
}

impl Coverage {
    /// The sealed segments that have none of the `lacking` heights.
    pub(super) fn of(catalog: &Catalog, lacking: &RangeInclusiveSet<u64>) -> Self {
        let sealed = catalog.segments_from(Height(0)).filter(|it| it.index().is_none());
        let covered = sealed.map(|it| &it.summary).filter(|it| !lacking.overlaps(&heights(it)));
        let covered = Vec::from_iter(covered);
        let runs = covered.chunk_by(|lower, upper| lower.last.next() == upper.first).map(|run| {
            let anchors = (0..=run.len().ilog2()).map(|nth| anchor(run[run.len() - (1 << nth)]));
            Run { first: run[0].first, anchors: anchors.collect() }
        });
        Self { runs: runs.collect(), last_serial: covered.iter().map(|it| it.serial).max() }
    }

    /// The heights for which it still holds. `by_serial` has all segments, the latest first.
    pub(super) fn verify(
        &self,
        catalog: &Catalog,
        by_serial: &[&Summary],
    ) -> RangeInclusiveSet<u64> {
        let mut covered = RangeInclusiveSet::from_iter(self.runs.iter().filter_map(|run| {
            let stands = |it: &&(Height, _, _)| {
                catalog.segment(it.0).is_ok_and(|segment| anchor(&segment.summary) == **it)
            };
            let last = run.anchors.iter().find(stands)?.0;
            // A segment that begins lower has grown into the run since.
            let first =
                catalog.segments_from(run.first).find(|it| it.summary.first >= run.first)?;
            Some(first.summary.first.0..=last.0).filter(|it| !it.is_empty())
        }));
        let later = by_serial.iter().take_while(|it| Some(it.serial) > self.last_serial);
        later.for_each(|segment| covered.remove(heights(segment)));
        covered
    }
}
