//! At most once: the exact set of each client's used sequence numbers, as ranges, for ever.
//!
//! Each range is a row of its own, so a client with a million gaps costs no more to hash than one
//! with none. Only a number that touches no range makes a new row, and only that can be over bound.

use kestrel_types::{ClientId, Effect, Seq};

use super::Rules;
use crate::{rows::RangeRow, storage::Slot};

impl Rules<'_> {
    /// The slot of the client's highest range.
    #[inline]
    pub(crate) fn highest_range(&self, client: ClientId) -> Option<Slot> {
        self.state.ranges.slots().highest.get(&client).map(|(_, slot)| *slot)
    }

    /// Uses up a number, or says why not. `highest` is, and stays, the client's
    /// [`highest_range`](Self::highest_range).
    #[inline]
    pub(crate) fn use_number(
        &mut self,
        client: ClientId,
        Seq(seq): Seq,
        highest: &mut Option<Slot>,
    ) -> Result<(), Effect> {
        if let Some(slot) = *highest
            && self.state.ranges[slot].last.checked_add(1) == Some(seq)
        {
            self.state.ranges.edit(slot).last = seq;
            return Ok(());
        }
        self.use_number_out_of_order(client, seq)?;
        *highest = self.highest_range(client);
        Ok(())
    }

    /// The effect of a request that cannot be recorded now. A repeat must still be told of its first.
    pub(crate) fn put_off(&self, client: ClientId, Seq(seq): Seq) -> Effect {
        let ranges = &self.state.ranges;
        let before = ranges.slots().at_or_below(client, seq);
        let is_used = before.is_some_and(|slot| seq <= ranges[slot].last);
        if is_used { Effect::Duplicate } else { Effect::OverBound }
    }

    fn use_number_out_of_order(&mut self, client: ClientId, seq: u64) -> Result<(), Effect> {
        let ranges = &mut self.state.ranges;
        let starts = &ranges.slots().by_first;
        let before = ranges.slots().at_or_below(client, seq);
        if before.is_some_and(|slot| seq <= ranges[slot].last) {
            return Err(Effect::Duplicate);
        }
        let below = before.filter(|slot| ranges[*slot].last + 1 == seq);
        let above = seq.checked_add(1).and_then(|next| starts.get(&(client, next)).copied());

        match (below, above) {
            (Some(below), None) => ranges.edit(below).last = seq,
            (None, Some(above)) => ranges.replace(above, RangeRow { first: seq, ..ranges[above] }),
            (Some(below), Some(above)) => {
                ranges.edit(below).last = ranges[above].last;
                ranges.swap_remove(above);
                self.state.edit_member(client.member).ranges -= 1;
            }
            (None, None) => {
                let total = ranges.rows().len();
                let member_has = &mut self.state.edit_member(client.member).ranges;
                if !self.limits.ranges.admits_another(*member_has, total) {
                    return Err(Effect::OverBound);
                }
                *member_has += 1;
                self.state.ranges.push(RangeRow { client, first: seq, last: seq });
            }
        }
        Ok(())
    }
}
