//! Bringing a block's rows into the cache before the rules need them. None of this bears on any result.
//!
//! A transfer's trips to memory depend on each other, and those of different transfers do not. So each step
//! is taken for many transfers at once, and the processor overlaps their misses.

use kestrel_types::{Batch, Request};

use crate::{
    rules::{Guess, Rules},
    state::State,
    storage::{BURST, Slot, prefetch},
};

/// Each transfer names two accounts.
const TRANSFERS_AT_ONCE: usize = BURST / 2;

/// Batches are fetched for until they hold this many requests. What a whole block needs would not stay
/// in the cache.
const REQUESTS_AT_ONCE: usize = 2 * BURST;

/// Fetches the first of `batches`, with their keys, members, ranges, payment ids and offers. Returns how
/// many batches that was.
pub(super) fn fetch_batches(rules: &Rules<'_>, batches: &[Batch]) -> usize {
    let State { keys, members, ranges, .. } = &*rules.state;
    let mut requests = 0;
    let last = batches.iter().position(|batch| {
        requests += batch.requests.len();
        requests >= REQUESTS_AT_ONCE
    });
    let window = last.map_or(batches, |last| &batches[..=last]);
    let batches = || window.iter();
    batches().flat_map(|batch| batch.requests.iter().take(4)).for_each(prefetch);
    let key = |batch: &Batch| keys.slots().get(&(batch.client.member, batch.key));
    batches().filter_map(key).for_each(|slot| keys.prefetch(*slot));
    let member = |batch: &Batch| members.slots().by_id.get(&batch.client.member);
    batches().filter_map(member).for_each(|slot| members.prefetch(*slot));
    let range = |batch: &Batch| rules.highest_range(batch.client);
    batches().filter_map(range).for_each(|slot| ranges.prefetch(slot));
    fetch_requests(rules, batches().map(|batch| (batch, first_requests(&batch.requests))));
    window.len()
}

/// Fetches for the next requests of a large batch, if those before `at` were all that had been fetched for.
#[inline]
pub(super) fn fetch_within(rules: &Rules<'_>, batch: &Batch, at: usize) {
    if at > 0 && at.is_multiple_of(REQUESTS_AT_ONCE) {
        fetch_requests(rules, [(batch, first_requests(&batch.requests[at..]))].into_iter());
    }
}

fn first_requests(requests: &[Request]) -> &[Request] {
    &requests[..requests.len().min(REQUESTS_AT_ONCE)]
}

/// Fetches the payment ids and offers of some requests of each of some batches.
#[inline(never)]
fn fetch_requests<'a>(
    rules: &Rules<'_>,
    parts: impl Iterator<Item = (&'a Batch, &'a [Request])> + Clone,
) {
    // Another thread may have decoded the block, and a request with an id lies in two more allocations.
    let searched = || parts.clone().filter(|(batch, _)| batch.annex.absent_through.0 > 0);
    let identified =
        || searched().flat_map(|(_, requests)| requests).filter_map(|it| it.operation.identified());
    identified().for_each(prefetch);
    identified().for_each(|it| {
        let reference = it.operation.transfers().first().and_then(|it| it.reference.as_deref());
        reference.and_then(|text| text.as_bytes().first()).inspect(|byte| prefetch(*byte));
    });
    rules.prefetch_ids(searched().map(|(batch, requests)| (batch.client.member, requests)));
    rules.prefetch_offers(parts.flat_map(|(_, requests)| requests));
}

/// Fetches the accounts of a block's transfers, and then their owners' positions.
pub(super) struct PartyFetcher<'a> {
    /// Those whose accounts are on their way.
    arriving: &'a [Guess],
    /// All that follow.
    later: &'a [Guess],
}

impl<'a> PartyFetcher<'a> {
    pub(super) fn new(state: &State, guesses: &'a [Guess]) -> Self {
        let mut fetcher = Self { arriving: &[], later: guesses };
        fetcher.step(state);
        fetcher
    }

    /// Stays ahead of the rules, which have so many transfers `left`.
    #[inline]
    pub(super) fn keep_ahead(&mut self, state: &State, left: usize) {
        while self.arriving.len() + self.later.len() > left.saturating_sub(TRANSFERS_AT_ONCE / 4) {
            self.step(state);
        }
    }

    #[inline(never)]
    fn step(&mut self, State { accounts, positions, .. }: &State) {
        let (next, later) = self.later.split_at(self.later.len().min(TRANSFERS_AT_ONCE));
        let account = |slot: &Slot| accounts.rows().get(*slot as usize);
        let arrived = self.arriving.as_flattened().iter().filter_map(account);
        arrived.for_each(|account| positions.prefetch(account.position));
        next.as_flattened().iter().for_each(|slot| accounts.prefetch(*slot));
        *self = Self { arriving: next, later };
    }
}
