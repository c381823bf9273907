//! Skip indexes, which let a lookup pass over the segments that have nothing for it.
//!
//! A skip index of level 1 spans a few adjacent segments, its *children*, and has the same two
//! tables as they do. But a row says only which child to ask. One of level 2 spans a few of level
//! 1, and so on, so a lookup reads a number of tables that grows with the logarithm of the history.
//!
//! ```text
//! level 2    │                                   │
//! level 1    │           │           │           │           │
//! segments   │   │   │   │   │   │   │   │   │   │   │   │   │   │   │ ─► newest
//! ```
//!
//! Children are named by their heights, not by their files. What a skip index says is therefore a
//! fact about the log, and stays true when a segment is repaired, lost or past retention. Lookups
//! are right with any set of them, so one that is damaged is simply dropped and made again.

use std::{ops::RangeInclusive, sync::Arc};

use kestrel_types::Height;
use serde::{Deserialize, Serialize};

use super::{
    files::Serial,
    segment::{Origin, Salt},
    table::Tables,
};

/// As many as fit in the head of a file.
pub(super) const CHILDREN_MAX: usize = 16;

/// The head of a skip index, which stays in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SkipIndex {
    pub(super) serial: Serial,
    pub(super) level: u8,
    /// The first height of each child, and then the height after the last child.
    pub(super) bounds: Vec<Height>,
    pub(super) last_origin: Origin,
    pub(super) tables: Tables,
    /// That of the history that it was made from.
    pub(super) salt: Salt,
}

impl SkipIndex {
    pub(super) fn is_well_formed(&self) -> bool {
        let bounds = &self.bounds;
        self.level > 0 && bounds.len() > 1 && bounds[0].0 > 0 && bounds.is_sorted_by(|a, b| a < b)
    }

    pub(super) fn first(&self) -> Height {
        self.bounds[0]
    }

    pub(super) fn last(&self) -> Height {
        self.bounds[self.bounds.len() - 1].previous()
    }

    pub(super) fn child(&self, nth: u32) -> Option<RangeInclusive<Height>> {
        let [first, next] = *self.bounds.get(nth as usize..)?.first_chunk()?;
        Some(first..=next.previous())
    }
}

/// The skip indexes of a history.
#[derive(Default)]
pub(super) struct Skips {
    /// From level 1 up, each by height and with the size of its file. Within a level none overlap.
    levels: Vec<Vec<(Arc<SkipIndex>, u64)>>,
    bytes: u64,
}

impl Skips {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The highest level that there has been.
    pub(super) fn top(&self) -> u8 {
        self.levels.len() as u8
    }

    /// Those of one level that do not end before this height, lowest first.
    pub(super) fn from(&self, level: u8, height: Height) -> impl Iterator<Item = &Arc<SkipIndex>> {
        let level = self.levels.get(usize::from(level) - 1).map_or(&[][..], Vec::as_slice);
        level[level.partition_point(|(skip, _)| skip.last() < height)..].iter().map(|one| &one.0)
    }

    /// Those that span this height, the widest first.
    pub(super) fn spanning(&self, height: Height) -> Vec<Arc<SkipIndex>> {
        let nearest = (1..=self.top()).rev().filter_map(|level| self.from(level, height).next());
        nearest.filter(|skip| skip.first() <= height).cloned().collect()
    }

    /// Adds one, unless it overlaps another of its level. Says whether it did.
    pub(super) fn insert(&mut self, skip: SkipIndex, bytes: u64) -> bool {
        self.levels.resize_with(self.levels.len().max(skip.level.into()), Vec::new);
        let level = &mut self.levels[usize::from(skip.level) - 1];
        let position = level.partition_point(|(other, _)| other.last() < skip.first());
        let fits = level.get(position).is_none_or(|(next, _)| skip.last() < next.first());
        if fits {
            level.insert(position, (Arc::new(skip), bytes));
            self.bytes += bytes;
        }
        fits
    }

    /// Removes those that `is_unwanted` picks, and names their files.
    pub(super) fn remove(&mut self, is_unwanted: impl Fn(&SkipIndex) -> bool) -> Vec<Serial> {
        let mut removed = Vec::new();
        for level in &mut self.levels {
            for (skip, bytes) in level.extract_if(.., |(skip, _)| is_unwanted(skip)) {
                self.bytes -= bytes;
                removed.push(skip.serial);
            }
        }
        removed
    }
}
