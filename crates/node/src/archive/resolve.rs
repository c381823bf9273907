//! Turns execution's bare `Duplicate` into the first attempt's outcome, or a conflict.
//!
//! A recent attempt is found in one step, but an old one takes a step for every segment since. So
//! batches take turns: a member that replays last year's traffic delays neither the history nor the
//! retries of the others.

use std::collections::VecDeque;

use kestrel_replica::{Reply, Unresolved};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Search, Unavailable},
};
use kestrel_types::{Answer, Batch, Effect, Place, codec};

use crate::Work;

/// The steps that one batch may take before the next has its turn.
const TURN_STEPS: usize = 32;
/// The turns between two looks at the worker's queue.
const SLICE_TURNS: usize = 32;
/// With more requests than this waiting, a repeat is told to come again.
const WAITING_REQUESTS_MAX: usize = 512 << 10;

/// The batches that wait for the history's word.
#[derive(Default)]
pub(super) struct Resolver {
    waiting: VecDeque<Pending>,
    requests: usize,
}

struct Pending {
    unresolved: Unresolved,
    batch: Batch,
    answers: Vec<Answer>,
    /// For the first request that has no answer yet.
    search: Option<Search>,
}

impl Resolver {
    pub(super) fn push(&mut self, unresolved: Unresolved, out: &mut dyn FnMut(Work)) {
        let batch: Batch = codec::decode(&unresolved.batch).expect("this replica encoded it");
        let mut pending = Pending { unresolved, batch, answers: Vec::new(), search: None };
        if self.requests < WAITING_REQUESTS_MAX {
            self.requests += pending.batch.requests.len();
            self.waiting.push_back(pending);
        } else {
            while !pending.answer_up_to_a_repeat() {
                pending.answers.push(Answer::HistoryMissing);
            }
            out(pending.reply());
        }
    }

    /// Does a slice of searching, and says whether there is more.
    pub(super) fn work<D: Disk>(
        &mut self,
        history: &HistoryReader<D>,
        out: &mut dyn FnMut(Work),
    ) -> bool {
        for _ in 0..SLICE_TURNS {
            let Some(mut pending) = self.waiting.pop_front() else { break };
            if pending.take_turn(history) {
                self.requests -= pending.batch.requests.len();
                out(pending.reply());
            } else {
                self.waiting.push_back(pending);
            }
        }
        !self.waiting.is_empty()
    }
}

impl Pending {
    /// Says whether every request now has its answer.
    fn take_turn<D: Disk>(&mut self, history: &HistoryReader<D>) -> bool {
        for _ in 0..TURN_STEPS {
            if self.answer_up_to_a_repeat() {
                return true;
            }
            let request = &self.batch.requests[self.answers.len()];
            let start =
                || Search::new(self.batch.client, request.seq, self.unresolved.first.height);
            let Some(found) = self.search.get_or_insert_with(start).step(history) else { continue };
            self.search = None;
            self.answers.push(match found {
                Ok(Some(first)) if first.operation == request.operation => {
                    Answer::Final(first.outcome, first.place)
                }
                Ok(Some(_)) => Answer::Conflict,
                Ok(None) | Err(Unavailable::Expired { .. }) => Answer::TooOld,
                Err(Unavailable::Missing(_) | Unavailable::Unreadable(_)) => Answer::HistoryMissing,
            });
        }
        false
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
                Effect::Duplicate => return false,
            });
        }
        true
    }

    fn reply(self) -> Work {
        Work::Reply(Reply::Answered(self.unresolved.call, self.answers))
    }
}
