//! One block's payment ids and offers, as the rules see them: a write-back cache over two tables.
//!
//! Neither table's index changes while a block is decided, and nor does any offer's row. The block keeps an
//! [`Entry`] for each payment that it names, and a log of [`Writes`] that is applied afterwards.
//!
//! Gathering is only a hint. A payment that has no entry has not been changed by the block, so the tables are
//! right about it, and the deciding thread reads them itself.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use kestrel_types::{Body, MemberId, PaymentId};

use crate::{
    id_table::{IdKey, IdWrites, PAYING_OPERATOR},
    offer_table::{OfferHandle, OfferWrites},
    rules::Guess,
    state::State,
    storage::Slot,
};

/// A payment's payer and id.
pub(crate) type PaymentName = (MemberId, PaymentId);

const NO_ENTRY: u32 = u32::MAX;
const NO_SLOT: Slot = Slot::MAX;

/// What is known of one payment at this point of the block.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub(crate) name: PaymentName,
    /// The payer's slot among the members, unless it had none when the entry was read.
    pub(crate) payer: Option<Slot>,
    /// Its open offer.
    pub(crate) offer: Option<OfferHandle>,
    /// The accounts of the offer that was open when the entry was read.
    pub(crate) parties: Guess,
    /// Whether a row of an earlier block may have its id. The index is searched beforehand only if this is not yet set.
    pub(crate) may_be_indexed: bool,
    /// Where this block last wrote its id: under the payer's own slot, and under [`PAYING_OPERATOR`].
    written_at: [Slot; 2],
}

impl Entry {
    fn unread(name: PaymentName, needs_id: bool) -> Self {
        let (parties, written_at) = ([NO_SLOT; 2], [NO_SLOT; 2]);
        Self { name, payer: None, offer: None, parties, may_be_indexed: !needs_id, written_at }
    }

    #[cold]
    fn fault_in(state: &State, name: PaymentName) -> Self {
        let mut entry = Self { payer: state.member(name.0), ..Self::unread(name, false) };
        entry.read(state);
        entry
    }

    /// Looks the payment up in both tables. [`payer`](Self::payer) must have been looked up.
    #[inline]
    pub(crate) fn read(&mut self, State { payment_ids, offers, .. }: &State) {
        let Some(key) = self.gathered_key() else { return };
        self.may_be_indexed = self.may_be_indexed || payment_ids.holds(key);
        if let Some(slot) = offers.find(key) {
            self.offer = Some(OfferHandle::of_slot(slot));
            self.parties = [offers[slot].from, offers[slot].to];
        }
    }

    #[inline]
    pub(crate) fn gathered_key(&self) -> Option<IdKey> {
        self.payer.map(|payer| (payer, self.name.1))
    }

    /// Its key in both tables, if its payer is a member by now.
    #[inline]
    pub(crate) fn key(&self, state: &State) -> Option<IdKey> {
        self.gathered_key().or_else(|| Some((state.member(self.name.0)?, self.name.1)))
    }

    /// Whether the table of ids has the payment under this key. The row itself is read, since the block may have
    /// overwritten it.
    #[inline]
    pub(crate) fn is_remembered(&self, State { payment_ids, .. }: &State, key: IdKey) -> bool {
        payment_ids.holds_at(self.written_at[usize::from(key.0 == PAYING_OPERATOR)], key)
            || self.may_be_indexed && payment_ids.holds(key)
    }

    #[inline]
    pub(crate) fn note_written(&mut self, key: IdKey, slot: Slot) {
        self.written_at[usize::from(key.0 == PAYING_OPERATOR)] = slot;
    }
}

/// What the tables of ids and offers lack after a block has been decided.
#[derive(Default)]
pub(crate) struct Writes {
    pub(crate) ids: IdWrites,
    pub(crate) offers: OfferWrites,
}

/// One entry for each payment, however many of the block's requests name it.
#[derive(Default)]
pub(crate) struct WorkingSet {
    pub(crate) entries: Vec<Entry>,
    /// Positions in `entries`.
    by_name: HashTable<u32>,
    /// Seeded at random, since members choose the ids.
    hasher: DefaultHashBuilder,
    /// The entry of each request, up to the last that has one.
    by_request: Vec<u32>,
}

impl WorkingSet {
    /// The payments that a block's requests make or answer. Their entries have yet to be [read](Entry::read).
    pub(crate) fn of(body: &Body) -> Self {
        let (mut set, count) = (Self::default(), body.batches.iter().map(|it| it.requests.len()));
        let count: usize = count.sum();
        let sent = body.batches.iter().flat_map(|batch| {
            batch.requests.iter().map(|request| (batch.client.member, &request.operation))
        });
        for (index, (sender, operation)) in sent.enumerate() {
            let answered = || operation.answer().map(|(payer, id, _)| (payer, id));
            let Some(name) = operation.payment_id().map(|id| (sender, id)).or_else(answered) else {
                continue;
            };
            if set.entries.is_empty() {
                set.by_name = HashTable::with_capacity(count - index);
                set.entries.reserve(count - index);
                set.by_request = vec![NO_ENTRY; count];
            }
            // An answer seldom asks about its id, and the operator's ids have two keys.
            let needs_id = operation.payment_id().is_some() && sender != MemberId::OPERATOR;
            set.by_request[index] = set.find_or_add(name, || Entry::unread(name, needs_id));
        }
        set
    }

    #[inline]
    fn find_or_add(&mut self, name: PaymentName, new: impl FnOnce() -> Entry) -> u32 {
        let Self { entries, by_name, hasher, .. } = self;
        let rehash = |at: &u32| hash(hasher, entries[*at as usize].name);
        let found =
            by_name.entry(hash(hasher, name), |at| entries[*at as usize].name == name, rehash);
        let at = *found.or_insert(entries.len() as u32).get();
        if at as usize == entries.len() {
            entries.push(new());
        }
        at
    }

    /// The entry of the payment that the request at `index` makes or answers.
    #[inline]
    pub(crate) fn of_request(&self, index: usize) -> Option<&Entry> {
        self.entries.get(*self.by_request.get(index)? as usize)
    }

    /// A payment's entry. That is found at once if it is the entry of the request at `index`.
    #[inline]
    pub(crate) fn get(&self, state: &State, name: PaymentName, index: u32) -> Entry {
        match self.of_request(index as usize) {
            Some(entry) if entry.name == name => *entry,
            _ => self.search(state, name),
        }
    }

    #[cold]
    fn search(&self, state: &State, name: PaymentName) -> Entry {
        let entry = |at: &u32| self.entries[*at as usize];
        let found = self.by_name.find(hash(&self.hasher, name), |at| entry(at).name == name);
        found.map_or_else(|| Entry::fault_in(state, name), entry)
    }

    /// The same, to be changed.
    #[inline]
    pub(crate) fn edit(&mut self, state: &State, name: PaymentName, index: u32) -> &mut Entry {
        let at = match self.of_request(index as usize) {
            Some(entry) if entry.name == name => self.by_request[index as usize],
            _ => self.find_or_add(name, || Entry::fault_in(state, name)),
        };
        &mut self.entries[at as usize]
    }
}

#[inline]
fn hash(hasher: &DefaultHashBuilder, (payer, id): PaymentName) -> u64 {
    hasher.hash_one((u128::from_le_bytes(id.0), payer.0))
}
