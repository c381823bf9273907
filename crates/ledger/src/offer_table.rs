//! The open offers, and their index by id and by deadline.
//!
//! Offers that were made in one block with one lifetime expire together, and form a *cohort*, which lists their slots.
//! An offer that ends leaves a gap in that list. So making or ending one takes constant time, and only a new or an
//! emptied list touches an ordered map of deadlines.
//!
//! Expiries are shared among the payers, which takes a list for each payer in each cohort. But nearly all offers are
//! answered in time, and among thousands of payers those lists would be a quarter of the rules' work. So a cohort
//! begins as one *mixed* list, and is split by payer only if it falls due.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    iter::repeat_n,
    mem,
};

use kestrel_types::{
    BLOCK_OFFER_EXPIRIES_MAX, Elapsed, Height, Reference, RulesVersion, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    id_index::{IdHash, IdIndex, IdKey},
    rows::leaf,
    storage::{Index, NO_SLOT, Row, Slot, Table, fetching_ahead, keeps_checksum, prefetch},
};

/// A deadline, and the block that made the offers. No cohort is larger than a block.
type Cohort = (Elapsed, Height);

/// Mixed lists take at most so many offers whose deadlines lie in one window, and further ones go to their payers' lists at
/// once. That allows two million a second. Splitting them all takes some 20 ms, however members time their offers.
const WINDOW_OFFERS_MAX: u32 = if cfg!(test) { 100 } else { 1 << 17 };
const WINDOW_US: u64 = 1 << 16;

/// Stands for the payer of a mixed list.
const MIXED: Slot = Slot::MAX;

/// An open offer, in two lines of the cache.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
#[repr(align(64))]
pub(crate) struct OfferRow {
    pub(crate) name: IdKey,
    /// The slots of its accounts, which never move.
    pub(crate) from: Slot,
    pub(crate) to: Slot,
    pub(crate) amount: i64,
    /// From the first block at which the elapsed time reaches this, it can only expire.
    pub(crate) expires: Elapsed,
    pub(crate) made_at: Height,
    pub(crate) deadline: Deadline,
    pub(crate) reference: Reference,
    /// See [`Row::checksum`]. No digest covers it.
    pub(crate) checksum: u16,
}

const _: () = assert!(size_of::<OfferRow>() == 128);

/// The date from which an offer cannot settle, or zero if it has none. A leaf has room for 56 bits of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Deadline(u64);

impl Deadline {
    const MAX: u64 = (1 << 56) - 1;

    #[inline]
    pub(crate) fn new(date: Option<Timestamp>) -> Self {
        Self(date.map_or(0, |it| it.0.min(Self::MAX)))
    }

    #[inline]
    pub(crate) fn has_come(self, now: Timestamp) -> bool {
        self.0 != 0 && self.0 <= now.0
    }
}

/// A row in a snapshot. The deadline shares the number that holds the height, so a row with none is stored as under
/// rules 4.
#[derive(Serialize, Deserialize)]
struct Stored(IdKey, Slot, Slot, i64, Elapsed, u128, Reference);

impl From<OfferRow> for Stored {
    #[inline]
    fn from(it: OfferRow) -> Self {
        let made = u128::from(it.deadline.0) << u64::BITS | u128::from(it.made_at.0);
        Self(it.name, it.from, it.to, it.amount, it.expires, made, it.reference)
    }
}

impl From<Stored> for OfferRow {
    #[inline]
    fn from(Stored(name, from, to, amount, expires, made, reference): Stored) -> Self {
        let made_at = Height(made as u64);
        let deadline = Deadline::new(Some(Timestamp((made >> u64::BITS) as u64)));
        Self { name, from, to, amount, expires, made_at, deadline, reference, checksum: 0 }
    }
}

impl Row for OfferRow {
    type Key = (IdKey, Cohort);
    type Index = OfferIndex;
    type Leaf = [u8; 128];

    /// The second is all that the rules let 10,000 members have open, as they may while an overload delays the answers.
    const BUSY_ROWS: &[usize] = &[1 << 18, 20 << 20];
    const HAS_SHORT_CHECKSUM: bool = true;

    keeps_checksum!();

    fn blank() -> Self {
        Self::default()
    }

    #[inline(always)]
    fn key(&self) -> Self::Key {
        (self.name, (self.expires, self.made_at))
    }

    #[inline]
    fn leaf(&self) -> Self::Leaf {
        let Self {
            name: (payer, id),
            from,
            to,
            amount,
            expires,
            made_at,
            deadline,
            ref reference,
            checksum: _,
        } = *self;
        let pair = |low: u32, high: u32| u64::from(high) << 32 | u64::from(low);
        let (text, id) = (reference.as_bytes(), u128::from_le_bytes(id.0));
        let shape = text.len() as u32 | ((deadline.0 >> 32) as u32) << 8;
        let (name, accounts) = (pair(payer, shape), pair(from, to));
        let mut leaf: Self::Leaf = leaf(
            [id as u64, (id >> 64) as u64, name, accounts, amount as u64, expires.0, made_at.0],
            reference.padded(),
        );
        leaf[120..124].copy_from_slice(&(deadline.0 as u32).to_le_bytes());
        leaf
    }
}

#[derive(Default)]
pub(crate) struct OfferIndex {
    pub(crate) by_name: IdIndex,
    /// The number of each cohort's mixed list.
    mixed: BTreeMap<Cohort, u32>,
    /// By each window of deadlines that has not passed: how many offers were put into those.
    windows: BTreeMap<u64, u32>,
    /// By the payer's slot among the members: the number of its own list in each cohort.
    deadlines: Vec<BTreeMap<Cohort, u32>>,
    /// Each payer's first cohort.
    firsts: BTreeSet<(Cohort, Slot)>,
    /// The entry of `mixed` or `deadlines` that was last looked up.
    recent: Option<((Cohort, Slot), u32)>,
    lists: Vec<List>,
    /// The numbers of the lists that no cohort has.
    spare: Vec<u32>,
    /// By slot: the number of its list, and its position there.
    places: Vec<(u32, u32)>,
    /// By the payer's slot among the members.
    counts: Vec<u32>,
}

/// The slots of one cohort, in no particular order.
#[derive(Default)]
struct List {
    /// [`NO_SLOT`] marks a gap.
    slots: Vec<Slot>,
    /// How many are not gaps.
    len: usize,
    is_mixed: bool,
}

/// So many of one payer's cohort, of those with the lowest ids.
#[derive(Clone, Copy)]
struct Portion<'a> {
    cohort: (Cohort, Slot),
    list: &'a List,
    count: usize,
}

impl OfferIndex {
    pub(crate) fn first_expiry(&self) -> Option<Elapsed> {
        let firsts = [self.firsts.first().map(|(cohort, _)| cohort), self.mixed.keys().next()];
        firsts.into_iter().flatten().map(|(expires, _)| *expires).min()
    }

    /// Starts to fetch what the end of the offer at `slot` needs, besides its bucket.
    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        prefetch(&self.places[slot as usize]);
    }

    /// How many of the offers this member has made.
    #[inline]
    pub(crate) fn count(&self, payer: Slot) -> u32 {
        self.counts.get(payer as usize).copied().unwrap_or(0)
    }

    /// Adds an offer to its cohort's list for this payer, which may be [`MIXED`].
    #[inline(always)]
    fn enlist(&mut self, cohort: Cohort, payer: Slot, slot: Slot) {
        let number = match self.recent {
            Some((recent, number)) if recent == (cohort, payer) => number,
            _ => self.list_of(cohort, payer),
        };
        let list = &mut self.lists[number as usize];
        *grown(&mut self.places, slot) = (number, list.slots.len() as u32);
        list.slots.push(slot);
        list.len += 1;
    }

    /// The number of a cohort's list, which may be new.
    fn list_of(&mut self, cohort: Cohort, payer: Slot) -> u32 {
        let first = self.first_of(payer);
        let lists =
            if payer == MIXED { &mut self.mixed } else { grown(&mut self.deadlines, payer) };
        let number = *lists.entry(cohort).or_insert_with(|| {
            self.spare.pop().unwrap_or_else(|| {
                self.lists.push(List::default());
                self.lists.len() as u32 - 1
            })
        });
        self.lists[number as usize].is_mixed = payer == MIXED;
        self.update_first(payer, first);
        self.recent.insert(((cohort, payer), number)).1
    }

    /// Moves the offers of the mixed lists whose time has come to their payers' own.
    fn split_due(&mut self, rows: &[OfferRow], now: Elapsed) {
        while let Some(passed) =
            self.windows.first_entry().filter(|it| *it.key() < now.0 / WINDOW_US)
        {
            passed.remove();
        }
        let (mut due, row) = (Vec::new(), |slot: &Slot| &rows[*slot as usize]);
        while let Some(first) = self.mixed.first_entry().filter(|it| it.key().0 <= now) {
            let (cohort, number) = first.remove_entry();
            let mut slots = mem::take(&mut self.lists[number as usize]).slots;
            self.recent = None;
            self.spare.push(number);
            slots.retain(|slot| *slot != NO_SLOT);
            let slots = fetching_ahead(&slots, |slot| prefetch(&row(slot).name.0));
            due.extend(slots.map(|slot| (row(slot).name.0, cohort, *slot)));
        }
        // One payer's map is then in the cache for all its cohorts.
        due.sort_by_key(|(payer, ..)| *payer);
        due.into_iter().for_each(|(payer, cohort, slot)| self.enlist(cohort, payer, slot));
    }

    fn first_of(&self, payer: Slot) -> Option<(Cohort, Slot)> {
        Some((*self.deadlines.get(payer as usize)?.first_key_value()?.0, payer))
    }

    fn update_first(&mut self, payer: Slot, old: Option<(Cohort, Slot)>) {
        let new = self.first_of(payer);
        if new != old {
            old.inspect(|old| _ = self.firsts.remove(old));
            self.firsts.extend(new);
        }
    }

    /// A payer's cohorts whose time has come, the earliest first.
    fn cohorts_due(&self, payer: Slot, now: Elapsed) -> impl Iterator<Item = Portion<'_>> {
        let due = self.deadlines[payer as usize].range(..=(now, Height(u64::MAX)));
        due.map(move |(cohort, number)| {
            let list = &self.lists[*number as usize];
            Portion { cohort: (*cohort, payer), list, count: list.len }
        })
    }

    fn payers_due(&self, now: Elapsed) -> impl Iterator<Item = Slot> {
        self.firsts.iter().take_while(move |((first, _), _)| *first <= now).map(|(_, payer)| *payer)
    }

    /// The earliest offers that are due, whoever made them.
    fn earliest(&self, now: Elapsed, mut room: usize) -> Vec<Portion<'_>> {
        let mut heads = BTreeMap::new();
        for mut rest in self.payers_due(now).take(room).map(|payer| self.cohorts_due(payer, now)) {
            heads.extend(rest.next().map(|head| (head.cohort, (head, rest))));
        }
        let mut taken = Vec::new();
        while room > 0
            && let Some((_, (head, mut rest))) = heads.pop_first()
        {
            let count = head.count.min(room);
            room -= count;
            taken.push(Portion { count, ..head });
            heads.extend(rest.next().map(|head| (head.cohort, (head, rest))));
        }
        taken
    }

    /// The same if the payers take turns, one offer at a time. Those with the fewest open offers begin.
    fn shared(&self, now: Elapsed, mut room: usize) -> Vec<Portion<'_>> {
        let mut payers = Vec::from_iter(self.payers_due(now));
        payers.sort_unstable_by_key(|payer| (self.count(*payer), *payer));
        let offers = |payer| self.cohorts_due(payer, now).flat_map(|it| repeat_n(it, it.count));
        let mut turns = VecDeque::from_iter(payers.into_iter().take(room).map(offers));
        let mut taken = BTreeMap::new();
        while room > 0
            && let Some(mut rest) = turns.pop_front()
        {
            if let Some(next) = rest.next() {
                taken.entry(next.cohort).or_insert(Portion { count: 0, ..next }).count += 1;
                room -= 1;
                turns.push_back(rest);
            }
        }
        taken.into_values().collect()
    }

    /// Closes the gaps of a list, or a few offers that last long could hold much memory.
    #[cold]
    fn shrink(&mut self, (cohort, payer): (Cohort, Slot), number: u32) {
        let List { slots, is_mixed, .. } = &mut self.lists[number as usize];
        *slots = slots.iter().copied().filter(|slot| *slot != NO_SLOT).collect();
        (0..).zip(&*slots).for_each(|(position, slot)| self.places[*slot as usize].1 = position);
        if !slots.is_empty() {
            return;
        }
        if *is_mixed {
            self.mixed.remove(&cohort);
        } else {
            let first = self.first_of(payer);
            self.deadlines[payer as usize].remove(&cohort);
            self.update_first(payer, first);
        }
        self.spare.push(number);
        self.recent = None;
    }
}

impl Index<(IdKey, Cohort)> for OfferIndex {
    #[inline(always)]
    fn insert(&mut self, (name, cohort): (IdKey, Cohort), slot: Slot) {
        self.by_name.insert(name, slot);
        *grown(&mut self.counts, name.0) += 1;
        let mixed = self.windows.entry(cohort.0.0 / WINDOW_US).or_default();
        let has_room = *mixed < WINDOW_OFFERS_MAX;
        *mixed += u32::from(has_room);
        self.enlist(cohort, if has_room { MIXED } else { name.0 }, slot);
    }

    #[inline(always)]
    fn remove(&mut self, (name, cohort): (IdKey, Cohort), slot: Slot) {
        self.by_name.remove(name, slot);
        self.counts[name.0 as usize] -= 1;
        let (number, position) = self.places[slot as usize];
        let list = &mut self.lists[number as usize];
        list.slots[position as usize] = NO_SLOT;
        list.len -= 1;
        if list.len * 16 < list.slots.len() {
            self.shrink((cohort, name.0), number);
        }
    }

    #[inline(always)]
    fn moved(&mut self, (name, _): (IdKey, Cohort), from: Slot, to: Slot) {
        self.by_name.moved(name, from, to);
        let place @ (number, position) = self.places[from as usize];
        self.places[to as usize] = place;
        self.lists[number as usize].slots[position as usize] = to;
    }
}

#[inline]
fn grown<T: Clone + Default>(items: &mut Vec<T>, slot: Slot) -> &mut T {
    if slot as usize >= items.len() {
        items.resize(slot as usize + 1, T::default());
    }
    &mut items[slot as usize]
}

impl Table<OfferRow> {
    #[inline(always)]
    pub(crate) fn find(&self, name: IdKey) -> Option<Slot> {
        self.slots().by_name.find(IdHash::of(name), |slot| self[slot].name == name)
    }

    /// The offers that a block of these rules expires, by their deadlines, their blocks and their names.
    pub(crate) fn due(&mut self, now: Elapsed, version: RulesVersion) -> Vec<IdKey> {
        let (rows, index) = self.rows_and_index();
        index.split_due(rows, now);
        let portions = if version >= RulesVersion::V5 {
            self.slots().shared(now, BLOCK_OFFER_EXPIRIES_MAX)
        } else {
            self.slots().earliest(now, BLOCK_OFFER_EXPIRIES_MAX)
        };
        let mut due = Vec::new();
        for Portion { list, count, .. } in portions {
            let start = due.len();
            due.extend(list.slots.iter().filter(|it| **it != NO_SLOT).map(|it| self[*it].name));
            due[start..].select_nth_unstable(count - 1);
            due.truncate(start + count);
            due[start..].sort_unstable();
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{PaymentId, merkle::Domain};
    use rand::{prelude::*, rngs::StdRng};

    use super::*;
    use crate::storage::AnyTable;

    fn offer(payer: Slot, id: u128, expires: u64, made_at: u64) -> OfferRow {
        let name = (payer, PaymentId(id.to_be_bytes()));
        OfferRow { name, expires: Elapsed(expires), made_at: Height(made_at), ..Default::default() }
    }

    #[test]
    fn offers_that_are_answered_in_time_take_one_list_for_each_block() {
        let mut table = Table::<OfferRow>::default();
        for height in 0..20 {
            (0..40).for_each(|payer| {
                _ = table.push(offer(payer, height.into(), (height + 9) * WINDOW_US, height))
            });
            assert!(table.due(Elapsed(height * WINDOW_US), RulesVersion::V5).is_empty());
            while let Some(old) = table.rows().iter().position(|it| it.made_at.0 < height) {
                table.swap_remove(old as Slot);
            }
        }
        assert_eq!(table.slots().lists.len(), 2);
    }

    #[test]
    fn offers_that_are_timed_to_expire_together_leave_one_block_little_to_split() {
        let mut table = Table::<OfferRow>::default();
        (0..1000).for_each(|nth| _ = table.push(offer(1, nth.into(), WINDOW_US + nth, nth / 10)));
        let mixed = table.slots().lists.iter().filter(|it| it.is_mixed).map(|it| it.len);
        assert_eq!(mixed.sum::<usize>(), WINDOW_OFFERS_MAX as usize);
    }

    #[test]
    fn a_backlog_of_answers_moves_no_large_table() {
        let (mut table, mut moved) = (Table::<OfferRow>::default(), 0);
        for len in (0..(1 << 23) + 10_000 * 1024).step_by(1024) {
            let room = table.unopened(0).capacity();
            if table.unopened(len).capacity() > room {
                moved += room * size_of::<OfferRow>();
            }
        }
        assert!(moved < 40 << 20, "{moved} bytes");
    }

    #[test]
    fn the_same_offers_are_due_whichever_lists_hold_them() {
        let (mut table, random) = (Table::<OfferRow>::default(), &mut StdRng::seed_from_u64(1));
        let mut was_full = false;
        for height in 0..2000 {
            let now = height * 5000;
            let mut expected = Vec::from_iter(table.rows().iter().filter(|it| it.expires.0 <= now));
            expected.sort_by_key(|it| (it.expires, it.made_at, it.name));
            let expected = Vec::from_iter(expected.iter().map(|it| it.name));
            let version = [RulesVersion::V4, RulesVersion::V5][height as usize % 2];
            assert_eq!(table.due(Elapsed(now), version), expected);
            for name in expected.into_iter().filter(|_| random.random_bool(0.7)) {
                table.swap_remove(table.find(name).unwrap());
            }
            for _ in 0..random.random_range(0..5 + height % 200 / 5) {
                let expires = now + 25_000 * random.random_range(1..5);
                table.push(offer(random.random_range(0..5), random.random(), expires, height));
            }
            was_full |= table.slots().windows.values().any(|it| *it == WINDOW_OFFERS_MAX);
            for _ in 0..table.rows().len() / 20 {
                table.swap_remove(random.random_range(..table.rows().len()) as Slot);
            }
            _ = table.commit(Domain([0; 32]), false);
            if random.random_bool(0.2) {
                table.undo()
            } else {
                table.finalize()
            }
            let first = table.rows().iter().map(|it| it.expires).min();
            assert_eq!(table.slots().first_expiry(), first);
            assert!(table.slots().windows.len() <= 3);
        }
        assert!(was_full);
    }
}
