//! Blocks that were read lately, decoded.
//!
//! Appending puts nothing here, so a replica that nobody reads pays nothing. The first few feeds that
//! want a block scan it. The next builds a table of all members' entries, and the rest find it done.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use hashbrown::HashMap;
use kestrel_types::{
    AccountId, ClientId, Effect, Executed, FinalBlock, Height, LedgerEvent, MemberId, Outcome,
    Place, Request,
};

use crate::history::Movement;

/// About what a decoded block takes in memory, and each request in it, with all tables built.
const BLOCK_BYTES: usize = 1024;
const REQUEST_BYTES: usize = 320;
/// Sorting a block by member costs about as much as this many scans for one member.
const SCANS_MAX: u32 = 4;

/// A block, with tables that are built when they are first needed.
pub(in crate::history) struct Decoded {
    pub(in crate::history) block: FinalBlock,
    /// The index of each batch's first request.
    batch_starts: Vec<u32>,
    /// The owner of each account whose balance changed.
    owners: OnceLock<HashMap<AccountId, MemberId>>,
    /// How many feeds have read the block.
    scans: AtomicU32,
    /// Sorted: the indexes that belong in each member's feed.
    parties: OnceLock<Vec<(MemberId, u32)>>,
}

/// A request that used up its number.
pub(in crate::history) struct Recorded<'a> {
    block: &'a Executed,
    pub(in crate::history) place: Place,
    pub(in crate::history) client: ClientId,
    pub(in crate::history) request: &'a Request,
    pub(in crate::history) outcome: Outcome,
}

impl Recorded<'_> {
    /// The money that it moved.
    pub(in crate::history) fn movements(&self) -> impl Iterator<Item = Movement<&str>> {
        let settled = (self.outcome == Outcome::Settled).then_some(&self.request.operation);
        settled.into_iter().flat_map(|it| Movement::at(self.block, self.place.index, it))
    }
}

impl Decoded {
    pub(in crate::history) fn new(block: FinalBlock) -> Self {
        let sizes = block.executed.body.batches.iter().map(|batch| batch.requests.len() as u32);
        let batch_starts = sizes.scan(0, |next, size| Some(std::mem::replace(next, *next + size)));
        Self {
            batch_starts: batch_starts.collect(),
            block,
            owners: OnceLock::new(),
            scans: AtomicU32::new(0),
            parties: OnceLock::new(),
        }
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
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

    /// The indexes of the requests and the events in this member's feed, rising.
    pub(super) fn involving(&self, member: MemberId) -> Vec<u32> {
        let mut own = Vec::new();
        if self.parties.get().is_none() && self.scans.fetch_add(1, Ordering::Relaxed) < SCANS_MAX {
            let accounts = self.accounts_of(|owner| owner == member);
            let owner = |account| accounts.get(&account).copied();
            self.each_party(owner, |of, index| own.extend((of == member).then_some(index)));
            own.dedup();
            return own;
        }
        let parties = self.parties.get_or_init(|| {
            let mut parties = Vec::new();
            self.each_party(|account| self.owner(account), |of, index| parties.push((of, index)));
            parties.sort_unstable();
            parties.dedup();
            parties
        });
        let start = parties.partition_point(|one| one.0 < member);
        parties[start..].iter().take_while(|one| one.0 == member).map(|one| one.1).collect()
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
        let place = Place { height: executed.header.height, index };
        Some(Recorded { block: executed, place, client, request, outcome })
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
