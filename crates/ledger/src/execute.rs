//! One block's requests, in order.
//!
//! Deciding a transfer takes a few dozen instructions; finding its accounts takes four trips to
//! memory. So the finding is done first, for the whole block and on any number of threads, and the
//! deciding on one, with each account fetched a few transfers before it is needed. Nothing is ever
//! executed twice, and a hot account is the cheapest of all.

use kestrel_types::{AccountId, Body, Effect, Identity, MemberId, Operation, Outcome, Request};

use crate::{
    lanes::Lanes,
    rules::{Guess, Rules, Verdict},
    state::State,
};

/// The fewest lookups that are worth handing to another thread.
const GRAIN: usize = 1024;

/// How many transfers ahead to fetch accounts.
const LOOKAHEAD: usize = 8;

/// Applies `body`, and returns the effect of each request.
pub(crate) fn execute(rules: &mut Rules<'_>, body: &Body, lanes: Lanes) -> Vec<Effect> {
    let guesses = guess(rules.state, body, lanes);
    guesses.iter().take(LOOKAHEAD).for_each(|guess| prefetch(rules, guess));
    admit(rules, body, &guesses, |rules, sender, operation, guesses, _| {
        let upcoming = guesses.iter().skip(LOOKAHEAD).take(operation.transfers().len());
        upcoming.for_each(|guess| prefetch(rules, guess));
        rules.apply(sender, operation, guesses)
    })
}

/// Checks each request's key and uses up its number. Those that pass go to `decide`, with the
/// guesses from their own on, and with their index.
#[inline]
pub(crate) fn admit<'a>(
    rules: &mut Rules<'_>,
    body: &'a Body,
    mut guesses: &'a [Guess],
    mut decide: impl FnMut(&mut Rules<'_>, MemberId, &'a Operation, &'a [Guess], usize) -> Verdict,
) -> Vec<Effect> {
    let mut effects = Vec::with_capacity(guesses.len());
    for batch in &body.batches {
        let (client, sender) = (batch.client, batch.client.member);
        let identity = Identity { member: sender, key: batch.key };
        let mut is_in_force = rules.state.key_in_force(identity).is_some();
        let mut highest = rules.highest_range(client);
        for Request { seq, operation } in &batch.requests {
            effects.push(if !is_in_force {
                Effect::KeyRevoked
            } else if let Err(effect) = rules.use_number(client, *seq, &mut highest) {
                effect
            } else {
                recorded(decide(rules, sender, operation, guesses, effects.len()))
            });
            guesses = &guesses[operation.transfers().len()..];
            // The operator may have revoked the very key that this batch came with.
            if matches!(operation, Operation::Admin(_)) {
                is_in_force = rules.state.key_in_force(identity).is_some();
            }
        }
    }
    effects
}

pub(crate) fn recorded(verdict: Verdict) -> Effect {
    Effect::Recorded(verdict.map_or_else(Outcome::Refused, |()| Outcome::Settled))
}

/// A guess for each transfer that the block names, in order.
pub(crate) fn guess(state: &State, body: &Body, lanes: Lanes) -> Vec<Guess> {
    let mut ids: Vec<[AccountId; 2]> = Vec::with_capacity(body.batches.len());
    body.requests().for_each(|(_, request)| {
        ids.extend(request.operation.transfers().iter().map(|one| [one.from, one.to]));
    });
    let mut guesses = vec![Guess::default(); ids.len()];
    let piece = lanes.piece(ids.len(), GRAIN);
    lanes.each(ids.chunks(piece).zip(guesses.chunks_mut(piece)), |(ids, guesses)| {
        state.accounts.slots().guess(ids.as_flattened(), guesses.as_flattened_mut());
    });
    guesses
}

#[inline]
fn prefetch(rules: &Rules<'_>, guess: &Guess) {
    for slot in guess {
        rules.state.accounts.prefetch(*slot);
        rules.openings.prefetch(*slot);
    }
}
