//! The open offers, and their index by id and by deadline.
//!
//! Offers that one block made with one lifetime expire together, and form a *cohort*, which lists their slots.
//! An offer that ends leaves a gap in that list. So making or ending one takes constant time, and only a new or an
//! emptied cohort touches the ordered map of deadlines.

use std::collections::BTreeMap;

use kestrel_types::{Elapsed, Height, Reference};
use serde::{Deserialize, Serialize};

use crate::{
    id_index::{IdHash, IdIndex, IdKey},
    rows::leaf,
    storage::{Index, NO_SLOT, Row, Slot, Table, prefetch},
};

/// A deadline, and the block that made the offers. No cohort is larger than a block.
type Cohort = (Elapsed, Height);

/// An open offer, in two lines of the cache.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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
    pub(crate) reference: Reference,
}

impl Row for OfferRow {
    type Key = (IdKey, Cohort);
    type Index = OfferIndex;
    type Leaf = [u8; 128];

    const BUSY_ROWS: usize = 1 << 21;

    fn blank() -> Self {
        Self::default()
    }

    #[inline(always)]
    fn key(&self) -> Self::Key {
        (self.name, (self.expires, self.made_at))
    }

    #[inline]
    fn leaf(&self) -> Self::Leaf {
        let Self { name: (payer, id), from, to, amount, expires, made_at, ref reference } = *self;
        let pair = |low: u32, high: u32| u64::from(high) << 32 | u64::from(low);
        let (text, id) = (reference.as_bytes(), u128::from_le_bytes(id.0));
        let (name, accounts) = (pair(payer, text.len() as u32), pair(from, to));
        leaf(
            [id as u64, (id >> 64) as u64, name, accounts, amount as u64, expires.0, made_at.0],
            reference.padded(),
        )
    }
}

#[derive(Default)]
pub(crate) struct OfferIndex {
    pub(crate) by_name: IdIndex,
    /// The number of each cohort's list.
    deadlines: BTreeMap<Cohort, u32>,
    /// The entry of `deadlines` that was last looked up.
    recent: Option<(Cohort, u32)>,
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
}

impl OfferIndex {
    pub(crate) fn first_expiry(&self) -> Option<Elapsed> {
        self.deadlines.first_key_value().map(|((expires, _), _)| *expires)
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

    /// The number of a cohort's list, which may be new.
    fn list_of(&mut self, cohort: Cohort) -> u32 {
        let number = *self.deadlines.entry(cohort).or_insert_with(|| {
            self.spare.pop().unwrap_or_else(|| {
                self.lists.push(List::default());
                self.lists.len() as u32 - 1
            })
        });
        self.recent.insert((cohort, number)).1
    }

    /// Closes the gaps of a list, or a few offers that last long could hold much memory.
    #[cold]
    fn shrink(&mut self, cohort: Cohort, number: u32) {
        let slots = &mut self.lists[number as usize].slots;
        *slots = slots.iter().copied().filter(|slot| *slot != NO_SLOT).collect();
        (0..).zip(&*slots).for_each(|(position, slot)| self.places[*slot as usize].1 = position);
        if slots.is_empty() {
            self.deadlines.remove(&cohort);
            self.spare.push(number);
            self.recent = None;
        }
    }
}

impl Index<(IdKey, Cohort)> for OfferIndex {
    #[inline(always)]
    fn insert(&mut self, (name, cohort): (IdKey, Cohort), slot: Slot) {
        self.by_name.insert(name, slot);
        *grown(&mut self.counts, name.0) += 1;
        let number = match self.recent {
            Some((recent, number)) if recent == cohort => number,
            _ => self.list_of(cohort),
        };
        let list = &mut self.lists[number as usize];
        *grown(&mut self.places, slot) = (number, list.slots.len() as u32);
        list.slots.push(slot);
        list.len += 1;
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
            self.shrink(cohort, number);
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

    /// The first offers whose time has come, by their deadlines, their blocks and their names.
    pub(crate) fn due(&self, now: Elapsed, count_max: usize) -> Vec<IdKey> {
        let (OfferIndex { deadlines, lists, .. }, mut due) = (self.slots(), Vec::new());
        for (_, number) in deadlines.iter().take_while(|((expires, _), _)| *expires <= now) {
            let slots = lists[*number as usize].slots.iter().filter(|slot| **slot != NO_SLOT);
            let start = due.len();
            due.extend(slots.map(|slot| self[*slot].name));
            due[start..].sort_unstable();
            if due.len() >= count_max {
                due.truncate(count_max);
                break;
            }
        }
        due
    }
}
