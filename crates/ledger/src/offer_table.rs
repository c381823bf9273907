//! The open offers, and their index by id and by deadline.
//!
//! Offers that one block made with one lifetime expire together, and form a *cohort*: a doubly linked
//! list in no particular order. So making or ending an offer takes constant time, and only a new or an
//! emptied cohort touches the ordered set of deadlines.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use kestrel_types::{Elapsed, Height, Reference};
use serde::{Deserialize, Serialize};

use crate::{
    id_table::{IdIndex, IdKey},
    rows::leaf,
    storage::{Index, Row, Slot, Table, prefetch},
};

/// A deadline, and the block that made the offers. No cohort is larger than a block.
type Cohort = (Elapsed, Height);

const NO_SLOT: Slot = Slot::MAX;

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

    #[inline]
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
            text,
        )
    }
}

#[derive(Default)]
pub(crate) struct OfferIndex {
    pub(crate) by_name: IdIndex,
    /// The first slot of each cohort.
    heads: HashMap<Cohort, Slot>,
    deadlines: BTreeSet<Cohort>,
    /// By slot: the previous and the next of its cohort.
    links: Vec<[Slot; 2]>,
    /// By the payer's slot among the members.
    counts: Vec<u32>,
}

impl OfferIndex {
    pub(crate) fn first_expiry(&self) -> Option<Elapsed> {
        self.deadlines.first().map(|(expires, _)| *expires)
    }

    #[inline]
    pub(crate) fn prefetch_links(&self, slot: Slot) {
        prefetch(&self.links[slot as usize]);
    }

    /// Starts to fetch those of its neighbours in its cohort.
    #[inline]
    pub(crate) fn prefetch_neighbours(&self, slot: Slot) {
        for neighbour in self.links[slot as usize] {
            self.links.get(neighbour as usize).inspect(|links| prefetch(*links));
        }
    }

    /// How many of the offers this member has made.
    #[inline]
    pub(crate) fn count(&self, payer: Slot) -> u32 {
        self.counts.get(payer as usize).copied().unwrap_or(0)
    }
}

impl Index<(IdKey, Cohort)> for OfferIndex {
    #[inline]
    fn insert(&mut self, (name, cohort): (IdKey, Cohort), slot: Slot) {
        self.by_name.insert(name, slot);
        *grown(&mut self.counts, name.0) += 1;
        let next = self.heads.insert(cohort, slot);
        *grown(&mut self.links, slot) = [NO_SLOT, next.unwrap_or(NO_SLOT)];
        match next {
            Some(next) => self.links[next as usize][0] = slot,
            None => _ = self.deadlines.insert(cohort),
        }
    }

    #[inline]
    fn remove(&mut self, (name, cohort): (IdKey, Cohort), slot: Slot) {
        self.by_name.remove(name, slot);
        self.counts[name.0 as usize] -= 1;
        let [previous, next] = self.links[slot as usize];
        if next != NO_SLOT {
            self.links[next as usize][0] = previous;
        }
        if previous != NO_SLOT {
            self.links[previous as usize][1] = next;
        } else if next != NO_SLOT {
            self.heads.insert(cohort, next);
        } else {
            self.heads.remove(&cohort);
            self.deadlines.remove(&cohort);
        }
    }

    #[inline]
    fn moved(&mut self, (name, cohort): (IdKey, Cohort), from: Slot, to: Slot) {
        self.by_name.moved(name, from, to);
        let links @ [previous, next] = self.links[from as usize];
        self.links[to as usize] = links;
        if next != NO_SLOT {
            self.links[next as usize][0] = to;
        }
        if previous != NO_SLOT {
            self.links[previous as usize][1] = to;
        } else {
            self.heads.insert(cohort, to);
        }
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
    #[inline]
    pub(crate) fn find(&self, name: IdKey) -> Option<Slot> {
        self.slots().by_name.find(name, |slot| self[slot].name == name)
    }

    /// The first offers whose time has come, by their deadlines, their blocks and their names.
    pub(crate) fn due(&self, now: Elapsed, count_max: usize) -> Vec<IdKey> {
        let (OfferIndex { heads, deadlines, links, .. }, mut due) = (self.slots(), Vec::new());
        for cohort in deadlines.iter().take_while(|(expires, _)| *expires <= now) {
            let next = |slot: &Slot| Some(links[*slot as usize][1]).filter(|it| *it != NO_SLOT);
            let start = due.len();
            due.extend(std::iter::successors(Some(heads[cohort]), next).map(|it| self[it].name));
            due[start..].sort_unstable();
            if due.len() >= count_max {
                due.truncate(count_max);
                break;
            }
        }
        due
    }
}
