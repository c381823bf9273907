//! Turns execution's bare `Duplicate` into the first attempt's outcome, or a conflict.
//!
//! This may wait for the disk, so it is a worker of its own, and no number of repeats can hold up
//! the history. Members take turns of equal work (round-robin fair queuing), so one that replays
//! last year's traffic delays the retries of another by one turn. Nothing is looked up for a batch
//! whose caller has gone, or a client that failed over and came back would wait behind its own copies.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_replica::{Event, Reply, Retry, Unresolved};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Finder, Unavailable},
};
use kestrel_types::{Answer, Batch, Effect, MemberId, Place, codec};

use crate::{Fatal, Work, Worker};

/// What a member may read in one turn: about a millisecond's work, unless the disk is slow.
const TURN_BYTES: usize = 256 << 10;
/// What may wait in all. A member gets no more than it leaves free, and then its repeats are told
/// to come again.
const WAITING_BYTES_MAX: usize = 96 << 20;
/// About what a request takes once it is decoded and answered, besides its text and its links.
const REQUEST_BYTES: usize = 128;

/// Answers the batches that hold a repeat.
pub struct Resolver<D: Disk> {
    history: HistoryReader<D>,
    /// Only members that have a batch waiting.
    queues: BTreeMap<MemberId, Queue>,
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
}

impl<D: Disk> Resolver<D> {
    /// A worker that looks in this history, which must hold a batch's block before the batch comes.
    pub fn new(history: HistoryReader<D>) -> Self {
        Self { history, queues: BTreeMap::new(), bytes: 0 }
    }

    fn push(&mut self, unresolved: Unresolved, out: &mut dyn FnMut(Work)) {
        let batch: Batch = codec::decode(&unresolved.batch).expect("this replica encoded it");
        let mut pending = Pending { unresolved, batch, answers: Vec::new() };
        let member = pending.batch.client.member;
        let held = self.queues.get(&member).map_or(0, |queue| queue.bytes);
        if self.bytes + held >= WAITING_BYTES_MAX {
            while !pending.answer_up_to_a_repeat() {
                pending.answers.push(Answer::HistoryMissing);
            }
            return pending.reply(out);
        }
        let queue = self.queues.entry(member).or_default();
        queue.bytes += pending.bytes();
        self.bytes += pending.bytes();
        queue.batches.push_back(pending);
    }
}

impl<D: Disk> Worker for Resolver<D> {
    type Job = Unresolved;

    /// Gives each member one turn.
    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<Unresolved>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        jobs.into_iter().for_each(|job| self.push(job, out));
        self.queues.retain(|_, queue| {
            queue.take_turn(&mut self.history.finder(), out);
            let has_more = !queue.batches.is_empty();
            if has_more {
                out(Work::Replica(Event::Resolving));
            }
            has_more
        });
        self.bytes = self.queues.values().map(|queue| queue.bytes).sum();
        Ok((!self.queues.is_empty()).then_some(now))
    }
}

impl Queue {
    /// A batch that is not finished goes to the back, so that a member's old repeats do not hold up
    /// its recent ones.
    fn take_turn<D: Disk>(&mut self, finder: &mut Finder<'_, D>, out: &mut dyn FnMut(Work)) {
        // The first lookup reads the index that the others reuse, and may alone cost a whole turn.
        let mut cost_max = None;
        while let Some(pending) = self.batches.front_mut() {
            if pending.unresolved.interest.is_gone() {
                self.bytes -= pending.bytes();
                pending.abandon(out);
                self.batches.pop_front();
                continue;
            }
            pending.answer_a_repeat(finder);
            let is_over = finder.cost() >= *cost_max.get_or_insert(finder.cost() + TURN_BYTES);
            if let Some(done) = self.batches.pop_front_if(Pending::answer_up_to_a_repeat) {
                self.bytes -= done.bytes();
                done.reply(out);
            } else if is_over {
                self.batches.rotate_left(1);
            }
            if is_over {
                break;
            }
        }
    }
}

impl Pending {
    /// The batch is held both encoded and decoded.
    fn bytes(&self) -> usize {
        2 * self.unresolved.batch.len() + REQUEST_BYTES * self.batch.requests.len()
    }

    fn answer_a_repeat<D: Disk>(&mut self, finder: &mut Finder<'_, D>) {
        if self.answer_up_to_a_repeat() {
            return;
        }
        let request = &self.batch.requests[self.answers.len()];
        let found = request.number().map_or(Ok(None), |seq| finder.find(self.batch.client, seq));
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
                Effect::Denied(denial) => Answer::Denied(denial),
                Effect::Suspended => Answer::Suspended,
                Effect::Mistimed => Answer::Mistimed,
                Effect::Duplicate | Effect::Retired => return false,
                Effect::OtherTimeline => {
                    unreachable!("a batch of another timeline holds no repeat")
                }
            });
        }
        true
    }

    fn abandon(&self, out: &mut dyn FnMut(Work)) {
        out(Work::Reply(Reply::Retry(self.unresolved.call, Retry::Abandoned)));
        out(Work::Replica(Event::Resolved(self.unresolved.call)));
    }

    fn reply(self, out: &mut dyn FnMut(Work)) {
        out(Work::Reply(Reply::Answered(self.unresolved.call, self.answers)));
        out(Work::Replica(Event::Resolved(self.unresolved.call)));
    }
}
