//! Blocks that were read lately, decoded.
//!
//! Appending puts nothing here, so a replica that nobody reads pays nothing. The first feed that
//! wants a block decodes it and builds the table it needs; the next 899 find it done.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use kestrel_types::{
    AccountId, ClientId, Effect, FinalBlock, Height, MemberId, Outcome, Place, Request,
};

use crate::history::Movement;

/// About what a decoded block takes in memory, and each request in it, with all tables built.
const BLOCK_BYTES: usize = 1024;
const REQUEST_BYTES: usize = 320;

/// A block, with tables that are built when they are first needed.
pub(in crate::history) struct Decoded {
    pub(in crate::history) block: FinalBlock,
    /// The index of each batch's first request.
    batch_starts: Vec<u32>,
    /// Sorted: the owner of each account whose balance changed.
    owners: OnceLock<Vec<(AccountId, MemberId)>>,
    /// Sorted: the requests that belong in each member's feed.
    parties: OnceLock<Vec<(MemberId, u32)>>,
}

/// A request that used up its number.
pub(in crate::history) struct Recorded<'a> {
    pub(in crate::history) place: Place,
    pub(in crate::history) client: ClientId,
    pub(in crate::history) request: &'a Request,
    pub(in crate::history) outcome: Outcome,
}

impl Recorded<'_> {
    /// The money that it moved.
    pub(in crate::history) fn movements(&self) -> impl Iterator<Item = Movement<&str>> {
        let settled = (self.outcome == Outcome::Settled).then_some(&self.request.operation);
        settled.into_iter().flat_map(Movement::of)
    }
}

fn sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.dedup();
    items
}

impl Decoded {
    pub(in crate::history) fn new(block: FinalBlock) -> Self {
        let sizes = block.executed.body.batches.iter().map(|batch| batch.requests.len() as u32);
        let batch_starts = sizes.scan(0, |next, size| Some(std::mem::replace(next, *next + size)));
        Self {
            batch_starts: batch_starts.collect(),
            block,
            owners: OnceLock::new(),
            parties: OnceLock::new(),
        }
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        BLOCK_BYTES + REQUEST_BYTES * self.requests() + 2 * self.block.executed.block.bytes.len()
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
        let owners =
            self.owners.get_or_init(|| sorted(openings.map(|one| (one.account, one.owner))));
        owners.binary_search_by_key(&account, |one| one.0).ok().map(|found| owners[found].1)
    }

    /// The requests that this member sent or was paid by, in order.
    pub(in crate::history) fn involving(
        &self,
        member: MemberId,
    ) -> impl Iterator<Item = Recorded<'_>> {
        let parties = self.parties.get_or_init(|| {
            let mut parties = Vec::new();
            for one in self.recorded() {
                let payees = one.movements().filter_map(|movement| self.owner(movement.to));
                parties.extend(payees.chain([one.client.member]).map(|of| (of, one.place.index)));
            }
            sorted(parties.into_iter())
        });
        let start = parties.partition_point(|one| one.0 < member);
        let own = parties[start..].iter().take_while(move |one| one.0 == member);
        own.filter_map(|one| self.at(one.1))
    }

    fn at(&self, index: u32) -> Option<Recorded<'_>> {
        let position = self.batch_starts.partition_point(|start| *start <= index) - 1;
        let batch = &self.block.executed.body.batches[position];
        let request = &batch.requests[(index - self.batch_starts[position]) as usize];
        self.record(index, batch.client, request)
    }

    fn record<'a>(
        &self,
        index: u32,
        client: ClientId,
        request: &'a Request,
    ) -> Option<Recorded<'a>> {
        let executed = &self.block.executed;
        let Effect::Recorded(outcome) = executed.effects[index as usize] else { return None };
        let place = Place { height: executed.header.height, index };
        Some(Recorded { place, client, request, outcome })
    }
}

/// By height, first in, first out.
#[derive(Default)]
pub(in crate::history) struct Cache {
    blocks: BTreeMap<Height, Arc<Decoded>>,
    arrivals: VecDeque<Height>,
    bytes: usize,
}

impl Cache {
    pub(in crate::history) fn get(&self, height: Height) -> Option<Arc<Decoded>> {
        self.blocks.get(&height).cloned()
    }

    /// Adds a block and returns those that had to go, to be freed outside the lock.
    pub(in crate::history) fn insert(
        &mut self,
        height: Height,
        new: &Arc<Decoded>,
        bytes_max: usize,
    ) -> Vec<Arc<Decoded>> {
        if self.blocks.insert(height, Arc::clone(new)).is_none() {
            self.arrivals.push_back(height);
            self.bytes += new.bytes();
        }
        let mut evicted = Vec::new();
        while self.bytes > bytes_max
            && let Some(oldest) = self.arrivals.pop_front().and_then(|old| self.blocks.remove(&old))
        {
            self.bytes -= oldest.bytes();
            evicted.push(oldest);
        }
        evicted
    }
}
