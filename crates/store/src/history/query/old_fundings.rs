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
        postings: &RangeInclusive<Posting>,
        from: Height,
        through: Height,
    ) -> Result<BTreeSet<Height>, Unavailable> {
        let (known, mut bytes) = (&self.shared.old_fundings, 0);
        loop {
            let held = known.lock();
            let next = held.first_unread(from);
            if next > through {
                let rows = held.rows.range((*postings.start(), Height(0))..=(*postings.end(), END));
                return Ok(rows
                    .map(|it| it.1)
                    .filter(|it| (from..=through).contains(it))
                    .collect());
            } else if bytes >= READ_BYTES_MAX {
                return Err(Unavailable::Missing(next));
            }
            drop(held);
            let end = self.read_fundings(next, through, &mut bytes)?;
            known.lock().mark_read(next, end);
        }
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
