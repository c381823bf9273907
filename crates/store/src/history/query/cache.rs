//! Blocks that were read lately, decoded.
//!
//! Appending puts nothing here, so a replica that nobody reads pays nothing.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use hashbrown::HashMap;
use kestrel_types::{
    AccountId, ClientId, Details, Effect, Executed, FinalBlock, Height, LedgerEvent, MemberId,
    Outcome, Place, ReceiptTree, Request,
};

use crate::history::{Movement, segment::excerpt::Excerpt};

/// About what a decoded block takes in memory, and each request in it, with all tables built.
const BLOCK_BYTES: usize = 1024;
const REQUEST_BYTES: usize = 364;

/// About how many requests can be skimmed in the time that it takes to decode one.
pub(super) const SKIMS_PER_DECODE: usize = 4;

/// A block or an excerpt of one, with tables that are built when they are first needed. An excerpt has indexes
/// of its own, so a reader is told only what [`Self::place`] makes of them.
pub(in crate::history) struct Decoded {
    pub(in crate::history) block: FinalBlock,
    /// If it is an excerpt: see [`Excerpt`].
    indexes: Option<Vec<u32>>,
    skimmed: usize,
    /// The size of the whole block.
    stored_bytes: usize,
    /// The index of each batch's first request.
    batch_starts: Vec<u32>,
    /// The owner of each account whose balance changed.
    owners: OnceLock<HashMap<AccountId, MemberId>>,
    pub(super) tree: OnceLock<ReceiptTree>,
}

/// A request that used up its number.
pub(in crate::history) struct Recorded<'a> {
    block: &'a Executed,
    index: u32,
    pub(in crate::history) place: Place,
    pub(in crate::history) client: ClientId,
    pub(in crate::history) request: &'a Request,
    pub(in crate::history) outcome: Outcome,
}

impl Recorded<'_> {
    /// The money that it moved.
    pub(in crate::history) fn movements(&self) -> impl Iterator<Item = Movement<&str>> {
        let settled = (self.outcome == Outcome::Settled).then_some(&self.request.operation);
        settled.into_iter().flat_map(|it| Movement::at(self.block, self.index, it))
    }
}

impl Decoded {
    pub(in crate::history) fn new(block: FinalBlock) -> Self {
        let sizes = block.executed.body.batches.iter().map(|batch| batch.requests.len() as u32);
        let batch_starts = sizes.scan(0, |next, size| Some(std::mem::replace(next, *next + size)));
        Self {
            batch_starts: batch_starts.collect(),
            stored_bytes: block.executed.block.bytes.len(),
            block,
            indexes: None,
            skimmed: 0,
            owners: OnceLock::new(),
            tree: OnceLock::new(),
        }
    }

    pub(super) fn of_excerpt(
        Excerpt { executed, indexes, skimmed, stored_bytes }: Excerpt,
    ) -> Self {
        let block = FinalBlock { executed: Arc::new(executed), certificate: None };
        Self { indexes: Some(indexes), skimmed, stored_bytes, ..Self::new(block) }
    }

    /// Where the request or the event at this index stands in the log.
    #[inline]
    pub(super) fn place(&self, index: u32) -> Place {
        let index = self.indexes.as_ref().map_or(index, |indexes| indexes[index as usize]);
        Place { height: self.block.executed.header.height, index }
    }

    /// One of its events, with the index that it has in the log.
    #[inline]
    pub(super) fn placed<'a>(&self, event: &'a LedgerEvent) -> Cow<'a, LedgerEvent> {
        match self.indexes {
            Some(_) => Cow::Owned(LedgerEvent { index: self.place(event.index).index, ..*event }),
            None => Cow::Borrowed(event),
        }
    }

    /// The details that one of its events tells of.
    #[inline]
    pub(super) fn details_of(&self, event: &LedgerEvent) -> Option<&Details> {
        event.kind.is_announcement().then(|| self.at(event.index))??.request.operation.details()
    }

    /// The work of making it, in requests decoded.
    pub(super) fn cost(&self) -> usize {
        self.requests() + self.skimmed.div_ceil(SKIMS_PER_DECODE)
    }

    /// The size of the block's requests, even if this is an excerpt.
    pub(super) fn stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        let Executed { block, events, close, .. } = &*self.block.executed;
        BLOCK_BYTES
            + REQUEST_BYTES * self.requests()
            + 2 * block.bytes.len()
            + size_of::<LedgerEvent>() * events.len()
            + close.as_ref().map_or(0, |day| size_of_val(&day.positions[..]))
    }

    pub(in crate::history) fn requests(&self) -> usize {
        self.block.executed.effects.len()
    }

    /// The requests that used up their numbers, in order.
    pub(in crate::history) fn recorded(&self) -> impl Iterator<Item = Recorded<'_>> {
        let requests = (0..).zip(self.block.executed.body.requests());
        requests.filter_map(|(index, (client, request))| self.record(index, client, request))
    }

    pub(in crate::history) fn owner(&self, account: AccountId) -> Option<MemberId> {
        let openings = self.block.executed.openings.iter();
        let build = || openings.map(|one| (one.account, one.owner)).collect();
        self.owners.get_or_init(build).get(&account).copied()
    }

    /// Gives `note` each member with each index that belongs in its feed, by rising index. A pair may
    /// come more than once. It leaves out the payee of any account whose `owner` is not given.
    pub(super) fn each_party(
        &self,
        owner: impl Fn(AccountId) -> Option<MemberId>,
        mut note: impl FnMut(MemberId, u32),
    ) {
        let Executed { body, effects, events, .. } = &*self.block.executed;
        let mut events = events.iter().peekable();
        for ((index, effect), (client, request)) in (0..).zip(effects).zip(body.requests()) {
            let Effect::Recorded(outcome) = effect else { continue };
            note(client.member, index);
            if let Some(event) = events.next_if(|event| event.index == index) {
                event.readers().for_each(|reader| note(reader, index));
            } else if *outcome == Outcome::Settled {
                let payees = Movement::of(&request.operation).filter_map(|it| owner(it.to));
                payees.for_each(|payee| note(payee, index));
            }
        }
        events.for_each(|event| event.readers().for_each(|reader| note(reader, event.index)));
    }

    /// The accounts of these members whose balances changed, with their owners.
    pub(super) fn accounts_of(
        &self,
        is_wanted: impl Fn(MemberId) -> bool,
    ) -> HashMap<AccountId, MemberId> {
        let openings = self.block.executed.openings.iter().filter(|one| is_wanted(one.owner));
        openings.map(|one| (one.account, one.owner)).collect()
    }

    /// The request at this index, if it was recorded.
    pub(super) fn at(&self, index: u32) -> Option<Recorded<'_>> {
        if index as usize >= self.requests() {
            return None;
        }
        let position = self.batch_starts.partition_point(|start| *start <= index) - 1;
        let batch = &self.block.executed.body.batches[position];
        let request = &batch.requests[(index - self.batch_starts[position]) as usize];
        self.record(index, batch.client, request)
    }

    fn record<'a>(
        &'a self,
        index: u32,
        client: ClientId,
        request: &'a Request,
    ) -> Option<Recorded<'a>> {
        let executed = &self.block.executed;
        let Effect::Recorded(outcome) = executed.effects[index as usize] else { return None };
        Some(Recorded {
            block: executed,
            index,
            place: self.place(index),
            client,
            request,
            outcome,
        })
    }
}

/// By height, first in, first out.
pub(in crate::history) struct Cache<T> {
    /// Each with its size in memory.
    blocks: BTreeMap<Height, (Arc<T>, usize)>,
    arrivals: VecDeque<Height>,
    bytes: usize,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self { blocks: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Cache<T> {
    pub(in crate::history) fn get(&self, height: Height) -> Option<Arc<T>> {
        self.blocks.get(&height).map(|(block, _)| Arc::clone(block))
    }

    /// Adds a block of so many bytes. Returns those that had to go, to be freed outside the lock.
    pub(in crate::history) fn insert(
        &mut self,
        height: Height,
        (new, bytes): (&Arc<T>, usize),
        bytes_max: usize,
    ) -> Vec<(Arc<T>, usize)> {
        let replaced = self.blocks.insert(height, (Arc::clone(new), bytes));
        self.arrivals.extend(replaced.is_none().then_some(height));
        self.bytes = self.bytes + bytes - replaced.as_ref().map_or(0, |(_, bytes)| *bytes);
        let mut evicted = Vec::from_iter(replaced);
        while self.bytes > bytes_max
            && let Some(oldest) = self.arrivals.pop_front().and_then(|old| self.blocks.remove(&old))
        {
            self.bytes -= oldest.1;
            evicted.push(oldest);
        }
        evicted
    }
}
