//! Turns execution's bare `Duplicate` into the first attempt's outcome, or a conflict.
//!
//! A recent attempt is found in one step, but an old one takes a step for every segment since. So
//! members take turns, and within each turn one of the member's batches does: a member that replays
//! last year's traffic delays neither the history nor the retries of the others.

use std::collections::{BTreeMap, VecDeque};

use kestrel_replica::{Event, Reply, Unresolved};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Search, Unavailable},
};
use kestrel_types::{Answer, Batch, Effect, Height, MemberId, Place, codec};

use crate::Work;

/// The steps that one batch may take before the next has its turn. One that ends in the same block
/// as the last is free: in a storm of retries the block would leave the cache between two turns.
const TURN_STEPS: usize = 32;
/// The steps between two looks at the worker's queue. Each may read and decode a block.
const SLICE_STEPS: usize = 64;
/// What may wait in all. A member gets no more than it leaves free, and then its repeats are told
/// to come again.
const WAITING_BYTES_MAX: usize = 96 << 20;
/// About what a request takes once it is decoded and answered, besides its text and its links.
const REQUEST_BYTES: usize = 128;

/// The batches that wait for the history's word.
#[derive(Default)]
pub(super) struct Resolver {
    /// Those that have counted towards the turn of the first member in `turns`.
    turn_steps: usize,
    /// Only members that have a batch waiting.
    queues: BTreeMap<MemberId, Queue>,
    /// The same members, in the order of their turns.
    turns: VecDeque<MemberId>,
    bytes: usize,
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Pending>,
    bytes: usize,
}

struct Pending {
    unresolved: Unresolved,
    batch: Batch,
    answers: Vec<Answer>,
    /// For the first request that has no answer yet.
    search: Option<Search>,
    /// Where the last search ended.
    last_block: Option<Height>,
}

impl Resolver {
    pub(super) fn push(&mut self, unresolved: Unresolved, out: &mut dyn FnMut(Work)) {
        let batch: Batch = codec::decode(&unresolved.batch).expect("this replica encoded it");
        let mut pending =
            Pending { unresolved, batch, answers: Vec::new(), search: None, last_block: None };
        let member = pending.batch.client.member;
        let held = self.queues.get(&member).map_or(0, |queue| queue.bytes);
        if self.bytes + held >= WAITING_BYTES_MAX {
            while !pending.answer_up_to_a_repeat() {
                pending.answers.push(Answer::HistoryMissing);
            }
            return pending.reply(out);
        }
        let queue = self.queues.entry(member).or_default();
        self.turns.extend(queue.batches.is_empty().then_some(member));
        queue.bytes += pending.bytes();
        self.bytes += pending.bytes();
        queue.batches.push_back(pending);
    }

    /// Does a slice of searching, and says whether there is more.
    pub(super) fn work<D: Disk>(
        &mut self,
        history: &HistoryReader<D>,
        out: &mut dyn FnMut(Work),
    ) -> bool {
        for _ in 0..SLICE_STEPS {
            let Some(&member) = self.turns.front() else { break };
            let queue = self.queues.get_mut(&member).expect("only a queue has a turn");
            let pending = queue.batches.front_mut().expect("no queue is empty");
            self.turn_steps += usize::from(!pending.step(history));
            if let Some(done) = queue.batches.pop_front_if(Pending::answer_up_to_a_repeat) {
                queue.bytes -= done.bytes();
                self.bytes -= done.bytes();
                done.reply(out);
            } else if self.turn_steps < TURN_STEPS {
                continue;
            } else {
                queue.batches.rotate_left(1);
            }
            self.turn_steps = 0;
            self.turns.pop_front();
            if queue.batches.is_empty() {
                self.queues.remove(&member);
            } else {
                self.turns.push_back(member);
            }
        }
        !self.turns.is_empty()
    }
}

impl Pending {
    /// The batch is held both encoded and decoded.
    fn bytes(&self) -> usize {
        2 * self.unresolved.batch.len() + REQUEST_BYTES * self.batch.requests.len()
    }

    /// Takes one step in the search for the next repeat, and says whether that step was free.
    fn step<D: Disk>(&mut self, history: &HistoryReader<D>) -> bool {
        if self.answer_up_to_a_repeat() {
            return true;
        }
        let request = &self.batch.requests[self.answers.len()];
        let start = || Search::new(self.batch.client, request.seq, self.unresolved.first.height);
        let Some(found) = self.search.get_or_insert_with(start).step(history) else { return false };
        let block = found.iter().flatten().map(|first| first.place.height).next();
        self.search = None;
        let effect = self.unresolved.effects[self.answers.len()];
        self.answers.push(match found {
            Ok(Some(first)) if first.operation == request.operation => {
                Answer::Final(first.outcome, first.place)
            }
            Ok(Some(_)) => Answer::Conflict,
            Ok(None) if effect == Effect::Retired => Answer::Retired,
            Ok(None) | Err(Unavailable::Expired { .. }) => Answer::TooOld,
            Err(Unavailable::Missing(_) | Unavailable::Unreadable(_)) => Answer::HistoryMissing,
        });
        std::mem::replace(&mut self.last_block, block) == block && block.is_some()
    }

    /// Answers the requests that need no search, and says whether none is left.
    fn answer_up_to_a_repeat(&mut self) -> bool {
        let Unresolved { first, effects, .. } = &self.unresolved;
        for effect in &effects[self.answers.len()..] {
            let place = Place { index: first.index + self.answers.len() as u32, ..*first };
            self.answers.push(match *effect {
                Effect::Recorded(outcome) => Answer::Final(outcome, place),
                Effect::OverBound => Answer::OverBound,
                Effect::KeyRevoked => Answer::KeyRevoked,
                Effect::Suspended => Answer::Suspended,
                Effect::Duplicate | Effect::Retired => return false,
            });
        }
        true
    }

    fn reply(self, out: &mut dyn FnMut(Work)) {
        out(Work::Reply(Reply::Answered(self.unresolved.call, self.answers)));
        out(Work::Replica(Event::Resolved(self.unresolved.call)));
    }
}
