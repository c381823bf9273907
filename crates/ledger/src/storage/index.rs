//! Ways to find a row by its key. They are derived from the rows, so no digest covers them, and
//! nothing may depend on the order in which they hold their entries.

use std::hash::Hash;

use hashbrown::HashMap;
use kestrel_types::AccountId;

use super::{
    Slot,
    memory::{make_room, prefetch},
};

/// What a table keeps up to date as rows come, move and go.
pub(crate) trait Index<K>: Default + Send + Sync {
    /// Notes a key that is not yet present.
    fn insert(&mut self, key: K, slot: Slot);

    /// Forgets a key that is present at this slot.
    fn remove(&mut self, key: K, slot: Slot);

    /// Fills an empty index with the keys of all slots, in order.
    fn fill(&mut self, keys: impl ExactSizeIterator<Item = K> + Clone) {
        keys.zip(0..).for_each(|(key, slot)| self.insert(key, slot));
    }
}

/// The plain index. Its hasher is seeded at random, since members choose some of the keys.
pub(crate) type Hashed<K> = HashMap<K, Slot>;

impl<K: Hash + Eq + Send + Sync> Index<K> for Hashed<K> {
    fn insert(&mut self, key: K, slot: Slot) {
        HashMap::insert(self, key, slot);
    }

    fn remove(&mut self, key: K, _: Slot) {
        HashMap::remove(self, &key);
    }
}

/// The index of accounts: linear probing over 8-byte entries.
///
/// It is our own because a general map cannot be asked to prefetch, and because it keeps only half
/// of each id's hash rather than the id. So it gives candidates, which the caller checks against
/// the rows. Only the operator chooses ids, so the hash needs no seed.
#[derive(Default)]
pub(crate) struct AccountIndex {
    /// At most three quarters are in use.
    entries: Vec<Entry>,
    len: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    tag: u32,
    slot: Slot,
}

const VACANT: Entry = Entry { tag: 0, slot: Slot::MAX };

/// How many lookups ahead to prefetch: about as many misses as a core can have in flight.
const LOOKAHEAD: usize = 16;

impl AccountIndex {
    /// The slots that may hold `id`. Nearly always the first does, if any.
    pub(crate) fn candidates(&self, id: AccountId) -> impl Iterator<Item = Slot> {
        let tag = tag(id);
        let cluster = self.probe(tag).map(|at| self.entries[at]).take_while(|one| *one != VACANT);
        cluster.filter(move |entry| entry.tag == tag).map(|entry| entry.slot)
    }

    /// Fills `slots` with the first candidate for each of `ids`, or with a slot that no row has.
    pub(crate) fn guess(&self, ids: &[AccountId], slots: &mut [Slot]) {
        ids.iter().take(LOOKAHEAD).for_each(|id| self.prefetch(*id));
        for (nth, (id, slot)) in ids.iter().zip(slots).enumerate() {
            ids.get(nth + LOOKAHEAD).inspect(|id| self.prefetch(**id));
            *slot = self.candidates(*id).next().unwrap_or(VACANT.slot);
        }
    }

    fn prefetch(&self, id: AccountId) {
        self.entries.get(self.home(tag(id))).inspect(|entry| prefetch(*entry));
    }

    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.entries.len() as u64) >> 32) as usize
    }

    /// Every position, starting at the home of `tag`.
    fn probe(&self, tag: u32) -> impl Iterator<Item = usize> + use<> {
        let home = self.home(tag);
        (home..self.entries.len()).chain(0..home)
    }

    fn place(&mut self, entry: Entry) {
        let vacancy = self.probe(entry.tag).find(|at| self.entries[*at] == VACANT);
        self.entries[vacancy.expect("the index is never full")] = entry;
    }

    /// Leaves the index half full when it holds `len` entries. Homes keep their order, so this is
    /// one pass through memory.
    fn grow_for(&mut self, len: usize) {
        let old = std::mem::take(&mut self.entries);
        make_room(&mut self.entries, 2 * len);
        self.entries.resize(2 * len, VACANT);
        old.into_iter().filter(|entry| *entry != VACANT).for_each(|entry| self.place(entry));
    }
}

impl Index<AccountId> for AccountIndex {
    fn insert(&mut self, id: AccountId, slot: Slot) {
        self.len += 1;
        if 4 * self.len > 3 * self.entries.len() {
            self.grow_for(self.len);
        }
        self.place(Entry { tag: tag(id), slot });
    }

    fn remove(&mut self, id: AccountId, slot: Slot) {
        self.len -= 1;
        let mut positions = self.probe(tag(id));
        let found = positions.find(|at| self.entries[*at].slot == slot);
        self.entries[found.expect("the account is indexed")] = VACANT;
        // A vacancy ends a search, so whatever followed it must be placed anew.
        for at in positions {
            match std::mem::replace(&mut self.entries[at], VACANT) {
                VACANT => break,
                entry => self.place(entry),
            }
        }
    }

    fn fill(&mut self, ids: impl ExactSizeIterator<Item = AccountId> + Clone) {
        self.grow_for(ids.len());
        let mut ahead = ids.clone().skip(LOOKAHEAD);
        for (id, slot) in ids.zip(0..) {
            ahead.next().inspect(|id| self.prefetch(*id));
            self.insert(id, slot);
        }
    }
}

/// The top half of MurmurHash3's finalizer, which spreads even regular ids evenly.
fn tag(id: AccountId) -> u32 {
    let mixed = (id.0 ^ (id.0 >> 33)).wrapping_mul(0xff51_afd7_ed55_8ccd);
    ((mixed ^ (mixed >> 33)).wrapping_mul(0xc4ce_b9fe_1a85_ec53) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accounts_are_found_through_growth_and_removal() {
        let (mut index, id) = (AccountIndex::default(), |slot| AccountId(u64::from(slot) << 20));
        let mut len = 0;
        for goal in [3, 0, 700, 450, 3000, 1] {
            (len..goal).for_each(|slot| index.insert(id(slot), slot));
            (goal..len).rev().for_each(|slot| index.remove(id(slot), slot));
            len = goal;
            for slot in 0..3000 {
                assert_eq!(index.candidates(id(slot)).any(|found| found == slot), slot < len);
            }
        }
    }
}
