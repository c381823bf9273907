//! The accounts of each member, so that listing them reads no other member's.
//!
//! An account's row has no room for a link. A member's slots only rise, so they are kept as differences:
//! one byte for an account that was opened near the member's last, and two or three otherwise.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kestrel_types::{AccountId, MemberId};
use parking_lot::Mutex;

use crate::{
    parallelism::Parallelism,
    storage::{AccountIndex, Directory, Index, Slot, checked_range},
};

/// Each piece of the table leaves every member a list that is not full, so pieces are large.
const FILL_ROWS_MIN: usize = if cfg!(test) { 1 << 10 } else { 1 << 22 };

/// Both ways to find accounts.
#[derive(Default)]
pub(crate) struct AccountIndexes {
    by_id: AccountIndex,
    /// By the owner and the first slot.
    by_owner: BTreeMap<(MemberId, Slot), SlotList>,
}

/// Some rising slots.
struct SlotList {
    first: Slot,
    last: Slot,
    /// The first `len` bytes are the differences, in LEB128.
    steps: [u8; 119],
    len: u8,
}

impl SlotList {
    fn new(first: Slot) -> Self {
        Self { first, last: first, steps: [0; _], len: 0 }
    }

    /// Says whether there was room.
    fn push(&mut self, slot: Slot) -> bool {
        let room = &mut self.steps[self.len.into()..];
        let Ok(step) = postcard::to_slice(&(slot - self.last), room) else { return false };
        (self.len, self.last) = (self.len + step.len() as u8, slot);
        true
    }

    /// Whether its steps all rise, and lead to its last slot.
    fn is_sound(&self) -> bool {
        self.slots().is_sorted_by(|lower, higher| lower < higher)
            && self.slots().last() == Some(self.last)
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        let mut steps = &self.steps[..self.len.into()];
        std::iter::successors(Some(self.first), move |slot| {
            let step: Slot;
            (step, steps) = postcard::take_from_bytes(steps).ok()?;
            slot.checked_add(step)
        })
    }
}

impl AccountIndexes {
    pub(crate) fn directory(&self) -> &Directory {
        self.by_id.directory()
    }

    /// The slots of a member's accounts from `from` on, rising. The index must agree with the rows' `owner_at`.
    pub(crate) fn owned_by(
        &self,
        owner: MemberId,
        from: Slot,
        owner_at: impl Fn(Slot) -> Option<MemberId> + Copy,
    ) -> impl Iterator<Item = Slot> {
        let is_sound = move |&(owner, first): &(MemberId, Slot), list: &SlotList| {
            first == list.first && owner_at(first) == Some(owner) && list.is_sound()
        };
        let lists =
            |first, last| checked_range(&self.by_owner, (owner, first)..=(owner, last), is_sound);
        let start = lists(0, from).next_back().map_or(from, |list| list.first);
        lists(start, Slot::MAX).flat_map(SlotList::slots).skip_while(move |slot| *slot < from)
    }

    #[cfg(test)]
    pub(crate) fn flip_first_step(&mut self, bit: u32) {
        self.by_owner.values_mut().next().expect("there is an account").steps[0] ^= 1 << bit;
    }

    fn last_list(&mut self, owner: MemberId) -> Option<&mut SlotList> {
        Some(self.by_owner.range_mut((owner, 0)..=(owner, Slot::MAX)).next_back()?.1)
    }

    fn append(&mut self, owner: MemberId, slot: Slot) {
        if !self.last_list(owner).is_some_and(|list| list.push(slot)) {
            self.by_owner.insert((owner, slot), SlotList::new(slot));
        }
    }
}

impl Index<(AccountId, MemberId)> for AccountIndexes {
    fn insert(&mut self, (id, owner): (AccountId, MemberId), slot: Slot) {
        self.by_id.insert(id, slot);
        self.append(owner, slot);
    }

    /// Only a rollback removes an account, and it takes the newest first.
    fn remove(&mut self, (id, owner): (AccountId, MemberId), slot: Slot) {
        self.by_id.remove(id, slot);
        let first =
            self.last_list(owner).filter(|list| list.last == slot).expect("it is the newest").first;
        let list = self.by_owner.remove(&(owner, first)).expect("it was just found");
        list.slots().filter(|it| *it != slot).for_each(|it| self.append(owner, it));
    }

    fn fill<R: Sync>(
        &mut self,
        rows: &[R],
        key: impl Fn(&R) -> (AccountId, MemberId) + Sync,
        parallelism: Parallelism,
    ) {
        self.by_id.fill(rows, |row| key(row).0, parallelism);
        let (piece, all) = (parallelism.piece(rows.len(), FILL_ROWS_MIN), Mutex::new(Vec::new()));
        parallelism.each(rows.chunks(piece).enumerate(), |(nth, rows)| {
            let mut open = HashMap::<MemberId, SlotList>::new();
            let finish = |owner, list: SlotList| all.lock().push(((owner, list.first), list));
            for (owner, slot) in rows.iter().map(|row| key(row).1).zip((nth * piece) as Slot..) {
                if !open.get_mut(&owner).is_some_and(|list| list.push(slot))
                    && let Some(full) = open.insert(owner, SlotList::new(slot))
                {
                    finish(owner, full);
                }
            }
            open.into_iter().for_each(|(owner, list)| finish(owner, list));
        });
        // A tree that is built at once has full nodes.
        self.by_owner = BTreeMap::from_iter(all.into_inner());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_members_accounts_are_found_from_any_slot_after_a_fill_growth_and_removal() {
        assert_accounts_are_found(Parallelism::ONE);
    }

    /// Removal then crosses the ends of the pieces, where lists are not full.
    #[test]
    fn a_members_accounts_are_found_after_a_fill_in_many_pieces() {
        crate::parallelism::Pool::new(4).run(4, |parallelism| {
            assert!(parallelism.piece(20_000, FILL_ROWS_MIN) < 5000);
            assert_accounts_are_found(parallelism);
        });
    }

    fn assert_accounts_are_found(parallelism: Parallelism) {
        let key = |slot: &Slot| {
            (AccountId(u64::from(*slot) + 1), MemberId((slot + 1).trailing_zeros().min(8).into()))
        };
        let (mut index, mut len) = (AccountIndexes::default(), 20_000);
        index.fill(&Vec::from_iter(0..len), key, parallelism);
        for goal in [20_000, 40_000, 15_000, 0, 300] {
            (len..goal).for_each(|slot| index.insert(key(&slot), slot));
            (goal..len).rev().for_each(|slot| index.remove(key(&slot), slot));
            len = goal;
            for owner in (0..10).map(MemberId) {
                for from in [0, 1, 239, 240, 241, 14_999, 50_000] {
                    let expected = (from..len).filter(|slot| key(slot).1 == owner);
                    assert!(
                        index.owned_by(owner, from, |slot| Some(key(&slot).1)).eq(expected),
                        "{owner} from {from} of {len}"
                    );
                }
            }
        }
    }
}
