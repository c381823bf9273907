//! The offers that one block makes and ends, and where that leaves the table's rows.
//!
//! The digest covers each row's slot: a new offer is pushed, and an ended one is replaced by the last. No rule
//! reads a slot, so the rules only log those steps. They are replayed on numbers afterwards, and each row is
//! then written and indexed once, at its final slot.

use super::{NO_SLOT, OfferIndex, OfferRow, grown};
use crate::{
    parallelism::Pool,
    storage::{BURST, Row, Slot, Table, prefetch, prefetch_room},
};

type Key = <OfferRow as Row>::Key;

/// Names an offer throughout one block: by the slot at which the block found it, or counting on from the table's end.
#[derive(Clone, Copy)]
pub(crate) struct OfferHandle(Slot);

impl OfferHandle {
    pub(crate) fn of_slot(slot: Slot) -> Self {
        Self(slot)
    }
}

/// What a block has done to the offers so far. Of all the table, only the members' counts show it.
#[derive(Default)]
pub(crate) struct OfferWrites {
    made: Vec<OfferRow>,
    /// Each offer that has ended, with how many had been made by then.
    ended: Vec<(OfferHandle, u32, Key)>,
}

impl OfferWrites {
    pub(crate) fn reserve(&mut self, made: usize, ended: usize) {
        self.made.reserve(made);
        self.ended.reserve(ended);
    }

    pub(crate) fn len(&self) -> usize {
        self.made.len() + self.ended.len()
    }

    /// How many offers are open.
    #[inline]
    pub(crate) fn open_count(&self, table: &Table<OfferRow>) -> usize {
        table.rows().len() + self.made.len() - self.ended.len()
    }

    #[inline]
    pub(crate) fn row<'a>(
        &'a self,
        table: &'a Table<OfferRow>,
        offer: OfferHandle,
    ) -> &'a OfferRow {
        let (rows, at) = (table.rows(), offer.0 as usize);
        rows.get(at).unwrap_or_else(|| &self.made[at - rows.len()])
    }

    #[inline]
    pub(crate) fn make(&mut self, table: &mut Table<OfferRow>, row: OfferRow) -> OfferHandle {
        *grown(&mut table.slots_mut().counts, row.name.0) += 1;
        prefetch_room(&mut self.made);
        self.made.push(row);
        OfferHandle((table.rows().len() + self.made.len() - 1) as Slot)
    }

    #[inline]
    pub(crate) fn end(&mut self, table: &mut Table<OfferRow>, offer: OfferHandle) {
        let key @ ((payer, _), _) = self.row(table, offer).key();
        table.slots_mut().counts[payer as usize] -= 1;
        self.ended.push((offer, self.made.len() as u32, key));
    }

    /// Replays the steps on the table's slots. Each ending moves only the last row, so no earlier row can move
    /// than the one that is as far from the end as there are endings.
    fn replay(&self, table: &Table<OfferRow>) -> Placement {
        let len = table.rows().len() as Slot;
        let first = len.saturating_sub(self.ended.len() as Slot);
        // The handle at each slot, and the slot of each handle. Both count from `first`.
        let mut handles = Vec::from_iter(first..len);
        let (mut slots, mut len_min) = (handles.clone(), len);
        let ends = self.ended.iter().map(|&(offer, made, _)| (Some(offer.0), made));
        for (ended, made) in ends.chain([(None, self.made.len() as u32)]) {
            for handle in first + slots.len() as Slot..len + made {
                slots.push(first + handles.len() as Slot);
                handles.push(handle);
            }
            let Some(ended) = ended else { break };
            let hole = ended.checked_sub(first).map_or(ended, |at| slots[at as usize]);
            let last = handles.pop().expect("the offer is open");
            len_min = len_min.min(first + handles.len() as Slot);
            slots[(last - first) as usize] = hole;
            if let Some(handle) =
                hole.checked_sub(first).and_then(|at| handles.get_mut(at as usize))
            {
                *handle = last;
            }
            ended.checked_sub(first).inspect(|at| slots[*at as usize] = NO_SLOT);
        }
        let made = slots.split_off((len - first) as usize);
        let moved = (first..).zip(slots).filter(|(from, to)| ![*from, NO_SLOT].contains(to));
        let moved = moved.map(|(from, to)| (table[from].key(), from, to)).collect();
        let ended = self.ended.iter().map(|&(offer, _, key)| (key, offer.0));
        Placement { ended: ended.filter(|(_, slot)| *slot < len).collect(), moved, made, len_min }
    }
}

/// Where a block leaves the offers.
struct Placement {
    /// The offers of earlier blocks that it has ended.
    ended: Vec<(Key, Slot)>,
    /// Those that it has moved, from one slot to another. An offer moves only into the slot of one that has ended,
    /// so none is overwritten before it has moved.
    moved: Vec<(Key, Slot, Slot)>,
    /// The slot of each offer that it has made, or [`NO_SLOT`] if it has ended that too.
    made: Vec<Slot>,
    /// The fewest rows that the table had at any step.
    len_min: Slot,
}

impl Table<OfferRow> {
    pub(crate) fn prefetch_offer(&self, offer: OfferHandle) {
        self.prefetch(offer.0);
    }

    /// Leaves the rows, the index and the undo records as if each step had been taken in the table itself.
    ///
    /// `then` is called once the rows are written. The table lacks its index meanwhile, which another thread may have.
    pub(crate) fn write_back(
        &mut self,
        writes: &OfferWrites,
        pool: Option<&Pool>,
        mut then: impl FnMut(&mut Self) + Send,
    ) {
        if writes.len() == 0 {
            return then(self);
        }
        let (placement, mut index) = (writes.replay(self), std::mem::take(self.slots_mut()));
        let jobs: [&mut (dyn FnMut() + Send); _] = [
            &mut || {
                self.write_rows(writes, &placement);
                then(self);
            },
            &mut || index.write_back(&writes.made, &placement),
        ];
        Pool::fork_join(pool, jobs.into_iter(), |job| job());
        *self.slots_mut() = index;
    }

    fn write_rows(&mut self, writes: &OfferWrites, placement: &Placement) {
        let (len, open_count) = (self.rows().len() as Slot, writes.open_count(self));
        for ended in placement.ended.chunks(BURST) {
            ended.iter().for_each(|(_, slot)| self.prefetch(*slot));
            ended.iter().for_each(|(_, slot)| _ = self.edit(*slot));
        }
        (placement.len_min..len).for_each(|slot| _ = self.edit(slot));
        placement.moved.iter().for_each(|&(_, from, to)| *self.edit(to) = self[from]);
        self.resize_unindexed(open_count);
        for (rows, slots) in writes.made.chunks(BURST).zip(placement.made.chunks(BURST)) {
            rows.iter().for_each(prefetch);
            let open = rows.iter().zip(slots).filter(|(_, slot)| **slot != NO_SLOT);
            open.for_each(|(row, slot)| *self.edit(*slot) = *row);
        }
    }
}

impl OfferIndex {
    fn write_back(&mut self, made: &[OfferRow], placement: &Placement) {
        for ended in placement.ended.chunks(BURST) {
            self.prefetch(ended.iter().copied());
            ended.iter().for_each(|&(key, slot)| self.unlink(key, slot));
        }
        for moved in placement.moved.chunks(BURST) {
            self.prefetch(moved.iter().map(|&(key, from, _)| (key, from)));
            moved.iter().for_each(|&(key, from, to)| self.relink(key, from, to));
        }
        for (rows, slots) in made.chunks(BURST).zip(placement.made.chunks(BURST)) {
            rows.iter().for_each(|row| self.by_name.prefetch(row.name));
            let open = rows.iter().zip(slots).filter(|(_, slot)| **slot != NO_SLOT);
            open.for_each(|(row, slot)| self.link(row.key(), *slot));
        }
    }

    /// Starts to fetch all that it has of these offers.
    fn prefetch(&self, offers: impl Iterator<Item = (Key, Slot)> + Clone) {
        for ((name, _), slot) in offers.clone() {
            self.by_name.prefetch(name);
            self.prefetch_links(slot);
        }
        offers.for_each(|(_, slot)| self.prefetch_neighbours(slot));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Elapsed, PaymentId, merkle::Domain};
    use proptest::prelude::*;

    use super::*;
    use crate::storage::{AnyTable, Pin, SlotSet, Version};

    /// The rows, the slots that a snapshot's delta would hold, and all that the index can tell.
    fn observed(table: &mut Table<OfferRow>) -> impl PartialEq + std::fmt::Debug + use<> {
        _ = table.commit(Domain([0; 32]), false);
        table.finalize();
        let (pin, dirty) = (Pin::default(), table.take_dirty());
        table.pin(&pin, Version::Final);
        assert!(table.rows().iter().zip(0..).all(|(row, slot)| table.find(row.name) == Some(slot)));
        let counts = [0, 1, 2].map(|payer| table.slots().count(payer));
        let index = (counts, table.slots().first_expiry(), table.due(Elapsed(9), usize::MAX));
        (table.copy_chunk(&pin, 0).encode(), SlotSet::union_in(0, [&dirty].into_iter()), index)
    }

    proptest! {
        /// Each block has its own share of steps that make an offer. The others end one.
        #[test]
        fn writing_back_equals_pushing_and_removing_in_place(
            blocks in prop::collection::vec((0..200, prop::collection::vec(0..200, 0..150)), 1..8),
        ) {
            let (mut direct, mut deferred) = (Table::default(), Table::default());
            let mut numbers = 0_u32..;
            for (making, steps) in blocks {
                let mut writes = OfferWrites::default();
                let mut handles = Vec::from_iter((0..direct.len() as Slot).map(OfferHandle));
                for step in steps.into_iter().map(|step: i32| step - making) {
                    if step < 0 || handles.is_empty() {
                        let nth = numbers.next().unwrap();
                        let name = (nth % 3, PaymentId(u128::from(nth).to_le_bytes()));
                        let row = OfferRow { name, expires: Elapsed(u64::from(nth % 5)), ..OfferRow::blank() };
                        direct.push(row);
                        handles.push(writes.make(&mut deferred, row));
                    } else {
                        let slot = step as usize % handles.len();
                        direct.swap_remove(slot as Slot);
                        writes.end(&mut deferred, handles.swap_remove(slot));
                    }
                }
                deferred.write_back(&writes, None, |_| ());
                assert_eq!(observed(&mut deferred), observed(&mut direct));
            }
        }
    }
}
