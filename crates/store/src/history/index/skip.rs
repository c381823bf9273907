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

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use kestrel_types::Height;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::table::Tables;
use crate::history::{
    files::Serial,
    segment::{Origin, Salt},
};

/// As many as fit in the head of a file.
pub(in crate::history) const CHILDREN_MAX: usize = 16;

/// The head of a skip index, which stays in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::history) struct SkipIndex {
    pub(in crate::history) serial: Serial,
    pub(in crate::history) level: u8,
    /// The first height of each child, and then the height after the last child.
    pub(in crate::history) bounds: Vec<Height>,
    pub(in crate::history) last_origin: Origin,
    pub(in crate::history) tables: Tables,
    /// That of the history that it was made from.
    pub(in crate::history) salt: Salt,
}

impl SkipIndex {
    pub(in crate::history) fn is_well_formed(&self) -> bool {
        let bounds = &self.bounds;
        self.level > 0 && bounds.len() > 1 && bounds[0].0 > 0 && bounds.is_sorted_by(|a, b| a < b)
    }

    pub(in crate::history) fn first(&self) -> Height {
        self.bounds[0]
    }

    pub(in crate::history) fn last(&self) -> Height {
        self.bounds[self.bounds.len() - 1].previous()
    }

    fn heights(&self) -> RangeInclusive<u64> {
        self.first().0..=self.last().0
    }

    pub(in crate::history) fn child(&self, nth: u32) -> Option<RangeInclusive<Height>> {
        let [first, next] = *self.bounds.get(nth as usize..)?.first_chunk()?;
        Some(first..=next.previous())
    }
}

/// The skip indexes of a history.
#[derive(Default)]
pub(in crate::history) struct Skips {
    /// From level 1 up, each by height and with the size of its file. Within a level none overlap.
    levels: Vec<VecDeque<(Arc<SkipIndex>, u64)>>,
    /// The heights that each level spans.
    spanned: Vec<RangeInclusiveSet<u64>>,
    bytes: u64,
}

impl Skips {
    pub(in crate::history) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The highest level that there has been.
    pub(in crate::history) fn top(&self) -> u8 {
        self.levels.len() as u8
    }

    /// Each with the size of its file.
    pub(in crate::history) fn all(&self) -> impl Iterator<Item = (&SkipIndex, u64)> {
        self.levels.iter().flatten().map(|(skip, bytes)| (&**skip, *bytes))
    }

    /// Those of one level that do not end before this height, lowest first, each with the size of its file.
    pub(in crate::history) fn from(
        &self,
        level: u8,
        height: Height,
    ) -> impl Iterator<Item = &(Arc<SkipIndex>, u64)> {
        self.levels.get(usize::from(level) - 1).into_iter().flat_map(move |level| {
            let first = level.partition_point(|(skip, _)| skip.last() < height);
            level.range(first..)
        })
    }

    /// The runs of heights that one level spans, lowest first. They are few however long the history is.
    pub(in crate::history) fn runs(&self, level: u8) -> impl Iterator<Item = &RangeInclusive<u64>> {
        self.spanned.get(usize::from(level) - 1).into_iter().flat_map(RangeInclusiveSet::iter)
    }

    /// Those that span this height, the widest first.
    pub(in crate::history) fn spanning(&self, height: Height) -> Vec<Arc<SkipIndex>> {
        let nearest = (1..=self.top()).rev().filter_map(|level| self.from(level, height).next());
        nearest.map(|(skip, _)| skip).filter(|skip| skip.first() <= height).cloned().collect()
    }

    /// Adds one, unless it overlaps another of its level. Says whether it did.
    pub(in crate::history) fn insert(&mut self, skip: SkipIndex, bytes: u64) -> bool {
        self.levels.resize_with(self.levels.len().max(skip.level.into()), VecDeque::new);
        self.spanned.resize_with(self.levels.len(), RangeInclusiveSet::new);
        let nth = usize::from(skip.level) - 1;
        let level = &mut self.levels[nth];
        let position = level.partition_point(|(other, _)| other.last() < skip.first());
        let fits = level.get(position).is_none_or(|(next, _)| skip.last() < next.first());
        if fits {
            self.spanned[nth].insert(skip.heights());
            level.insert(position, (Arc::new(skip), bytes));
            self.bytes += bytes;
        }
        fits
    }

    /// Removes those that end at or below this height, and names their files.
    pub(in crate::history) fn remove_through(&mut self, height: Height) -> Vec<Serial> {
        let mut removed = Vec::new();
        for (level, spanned) in self.levels.iter_mut().zip(&mut self.spanned) {
            while let Some((skip, bytes)) = level.pop_front_if(|(skip, _)| skip.last() <= height) {
                self.bytes -= bytes;
                spanned.remove(skip.heights());
                removed.push(skip.serial);
            }
        }
        removed
    }

    /// Removes those that `is_unwanted` picks, and names their files.
    pub(in crate::history) fn remove(
        &mut self,
        is_unwanted: impl Fn(&SkipIndex) -> bool,
    ) -> Vec<Serial> {
        let mut removed = Vec::new();
        for (level, spanned) in self.levels.iter_mut().zip(&mut self.spanned) {
            level.retain(|(skip, bytes)| {
                let is_removed = is_unwanted(skip);
                if is_removed {
                    self.bytes -= bytes;
                    spanned.remove(skip.heights());
                    removed.push(skip.serial);
                }
                !is_removed
            });
        }
        removed
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use kestrel_types::{Header, codec};

    use super::*;

    /// A year of the largest ledger has about this many. One look at each for every one that goes would
    /// take minutes, and this takes milliseconds.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "the work is neither a read nor a write")]
    fn giving_up_the_oldest_does_not_look_at_all_the_others() {
        const COUNT: u64 = 400_000;
        let (mut skips, tables) = (Skips::default(), codec::decode(&[0; 6]).unwrap());
        let (last_origin, salt) = (Origin::of(&Header::default()), Salt::default());
        for nth in 1..=COUNT {
            let (serial, bounds) = (Serial(nth), vec![Height(nth), Height(nth + 1)]);
            skips.insert(SkipIndex { serial, level: 1, bounds, last_origin, tables, salt }, 1);
        }
        assert!(skips.runs(1).eq([&(1..=COUNT)]));
        let deadline = Instant::now() + Duration::from_secs(20);
        for nth in 1..=COUNT {
            assert_eq!(skips.remove_through(Height(nth)), [Serial(nth)]);
            assert!(Instant::now() < deadline, "only {nth} were removed");
        }
        assert_eq!((skips.bytes(), skips.runs(1).next()), (0, None));
    }
}
