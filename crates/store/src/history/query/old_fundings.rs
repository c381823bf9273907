//! The references of the fundings that release 0.2.0 left out of its indexes.
//!
//! Nothing in an index says which release wrote it, but 0.2.0 cannot have indexed a block of rules 3. Every settled
//! funding mentions the operator, so searches read the operator's earlier blocks once, and keep those rows in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use kestrel_types::{Height, MemberId, RulesVersion};

use super::visit::Visit;
use crate::{
    Disk,
    history::{
        Unavailable,
        index::{
            ids::{PaymentName, ids_of, keys_of},
            mentions::{Key, Posting},
        },
    },
};

/// A search that has read this much fails, so that it holds up no others. The next one goes on from there.
const READ_BYTES_MAX: usize = 256 << 20;
const OPERATOR: Key = Key::Member(MemberId::OPERATOR);
const END: Height = Height(u64::MAX);

#[derive(Default)]
pub(in crate::history) struct OldFundings {
    /// The runs of heights that need no more reading: the first of each, and the one after its last.
    read: BTreeMap<Height, Height>,
    rows: BTreeSet<(Posting, Height)>,
}

/// What a search has learned of those fundings.
#[derive(Default)]
pub(super) struct Unindexed {
    /// The blocks that may have one with its reference.
    pub(super) heights: BTreeSet<Height>,
    /// A block that is not held, and may have one that its reader would be shown.
    pub(super) missing: Option<Height>,
}

impl OldFundings {
    fn first_unread(&self, from: Height) -> Height {
        self.read.range(..=from).next_back().map_or(from, |(_, end)| from.max(*end))
    }

    fn mark_read(&mut self, mut start: Height, mut end: Height) {
        while let Some((&first, &after)) = self.read.range(..=end).next_back()
            && after >= start
        {
            self.read.remove(&first);
            (start, end) = (start.min(first), end.max(after));
        }
        self.read.insert(start, end);
    }
}

impl<D: Disk> Visit<'_, D> {
    /// The blocks between two heights with a funding that has one of these postings, though its index may not say so.
    pub(super) fn old_fundings(
        &mut self,
        reader: MemberId,
        postings: &RangeInclusive<Posting>,
        from: Height,
        through: Height,
    ) -> Result<Unindexed, Unavailable> {
        let (known, mut bytes) = (&self.shared.old_fundings, 0);
        let (mut next, mut missing) = (from, None);
        loop {
            let held = known.lock();
            next = held.first_unread(next);
            if next > through {
                let rows = held.rows.range((*postings.start(), Height(0))..=(*postings.end(), END));
                let heights = rows.map(|it| it.1).filter(|it| (from..=through).contains(it));
                return Ok(Unindexed { heights: heights.collect(), missing });
            } else if bytes >= READ_BYTES_MAX {
                return Err(Unavailable::Missing(next));
            }
            drop(held);
            match self.read_fundings(next, through, &mut bytes) {
                Ok(end) => known.lock().mark_read(next, end),
                // The gap stays unread, so a search comes back to it once it is filled.
                Err(Unavailable::Missing(height)) if self.is_in_gap(next) => {
                    let end = self.shared.catalog.read().held_above(next);
                    if self.skip_up(Key::Member(reader), next, end.previous()) < end {
                        missing = Some(height);
                    }
                    next = end;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn is_in_gap(&self, height: Height) -> bool {
        self.shared.catalog.read().segment(height).is_err()
    }

    /// Takes in the fundings of at most one segment, and gives the height to go on from.
    fn read_fundings(
        &mut self,
        from: Height,
        through: Height,
        bytes: &mut usize,
    ) -> Result<Height, Unavailable> {
        let further = self.skip_up(OPERATOR, from, through);
        if further > from {
            return Ok(further);
        }
        let (summary, heights) = self.mentions(OPERATOR, from)?;
        for height in heights {
            let stored = self.stored(height)?;
            if stored.header.rules >= RulesVersion::V3 {
                return Ok(END);
            }
            *bytes += stored.size();
            let (block, mut names) = (stored.decode().ok_or(Unavailable::Missing(height))?, vec![]);
            ids_of(&block.executed, |it| {
                names.extend(
                    it.funding_reference.map(|text| (it.payer, PaymentName::Reference(text))),
                );
            });
            let rows = keys_of(&names).into_iter().map(|key| (key, height));
            self.shared.old_fundings.lock().rows.extend(rows);
        }
        Ok(summary.last.next())
    }
}
