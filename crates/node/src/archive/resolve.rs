//! Turns execution's bare `Duplicate` into the first attempt's outcome, or a conflict. It also
//! [searches](super::id_search) for the payment ids that the index could not rule out.
//!
//! A return or a notice that execution has held back comes here too. By now the history has that block, so the gateway searches
//! again, and orders the batch once more if it has anything new to say of the payment.
//!
//! This may wait for the disk, so it is a worker of its own, and no number of repeats can hold up
//! the history. Members take turns of equal work (round-robin fair queuing), so one that replays
//! last year's traffic delays the retries of another by one turn. Nothing is looked up for a batch
//! whose caller has gone, or a client that failed over and came back would wait behind its own copies.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kestrel_replica::{Event, Reply, Retry, Submission, Unresolved, keep_decisions};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Attempt, Bookmark, Finder, Unavailable},
};
use kestrel_types::{Answer, Batch, ClientId, Effect, Evidence, MemberId, Place, Request, codec};

use super::IdSearch;
use crate::{Fatal, Work, Worker};

/// What a member may read in one turn: about a millisecond's work, unless the disk is slow.
const TURN_BYTES: usize = 256 << 10;
/// What may wait in all. A member gets no more than it leaves free, and then its repeats are told
/// to come again.
const WAITING_BYTES_MAX: usize = 96 << 20;
/// What may wait while the index of ids is loading: some 2,000 ids, which take a tenth of a second. Another gateway
/// serves any further ones sooner.
const LOADING_BYTES_MAX: usize = 512 << 10;
/// About what a request takes once it is decoded and answered, besides its text and its links.
const REQUEST_BYTES: usize = 128;
/// How often one call has its batch ordered: once, and again for each stage of a returned payment. Each return of a
/// batch can need that in turn, so the member must send the rest again, within its rates.
const ORDERINGS_MAX: u8 = 4;

/// A job for the [`Resolver`].
pub enum ResolveWork {
    /// A final batch that holds a repeat.
    Repeats(Unresolved),
    /// A batch that has not been ordered yet.
    Ids(Box<IdSearch>),
}

impl From<Unresolved> for ResolveWork {
    fn from(unresolved: Unresolved) -> Self {
        Self::Repeats(unresolved)
    }
}

/// Answers the batches that hold a repeat.
pub struct Resolver<D: Disk> {
    history: HistoryReader<D>,
    /// Only members that have a batch waiting.
    queues: BTreeMap<MemberId, Queue>,
    bytes: usize,
}

#[derive(Default)]
struct Queue {
    /// Each with the place at which its next step goes on.
    batches: VecDeque<(Job, Bookmark)>,
    bytes: usize,
}

enum Job {
    Repeats(Pending),
    Ids(IdSearch),
}

struct Pending {
    unresolved: Unresolved,
    batch: Batch,
    answers: Vec<Answer>,
    /// Whether the annex has gained evidence, with which the batch must be ordered again.
    has_new_evidence: bool,
}

impl<D: Disk> Resolver<D> {
    /// A worker that looks in this history, which must hold a batch's block before the batch comes.
    pub fn new(history: HistoryReader<D>) -> Self {
        Self { history, queues: BTreeMap::new(), bytes: 0 }
    }

    fn push(&mut self, work: ResolveWork, out: &mut dyn FnMut(Work)) {
        let job = match work {
            ResolveWork::Repeats(unresolved) => {
                let batch = codec::decode(&unresolved.batch).expect("this replica encoded it");
                Job::Repeats(Pending {
                    unresolved,
                    batch,
                    answers: Vec::new(),
                    has_new_evidence: false,
                })
            }
            ResolveWork::Ids(search) => Job::Ids(*search),
        };
        let member = job.batch().client.member;
        let held = self.queues.get(&member).map_or(0, |queue| queue.bytes);
        let is_better_elsewhere = matches!(job, Job::Ids(_))
            && self.bytes + held >= LOADING_BYTES_MAX
            && self.history.is_loading_ids();
        if is_better_elsewhere || self.bytes + held >= WAITING_BYTES_MAX {
            return job.finish(&self.history, out);
        }
        let queue = self.queues.entry(member).or_default();
        queue.bytes += job.bytes();
        self.bytes += job.bytes();
        queue.batches.push_back((job, Bookmark::default()));
    }
}

impl<D: Disk> Worker for Resolver<D> {
    type Job = ResolveWork;

    /// Gives each member one turn.
    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<ResolveWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        jobs.into_iter().for_each(|job| self.push(job, out));
        self.queues.retain(|_, queue| {
            queue.take_turn(&self.history, out);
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
    fn take_turn<D: Disk>(&mut self, history: &HistoryReader<D>, out: &mut dyn FnMut(Work)) {
        // The first lookup reads the index that the others reuse, and may alone cost a whole turn.
        let (finder, mut cost_max) = (&mut history.finder(), None);
        while let Some((job, bookmark)) = self.batches.front_mut() {
            if let Job::Repeats(pending) = job
                && pending.unresolved.interest.is_gone()
            {
                pending.abandon(out);
                self.bytes -= job.bytes();
                self.batches.pop_front();
                continue;
            }
            finder.bounded(TURN_BYTES, bookmark, |finder| job.step(finder));
            let is_over = finder.cost() >= *cost_max.get_or_insert(finder.cost() + TURN_BYTES);
            if let Some((done, _)) = self.batches.pop_front_if(|(job, _)| job.is_done()) {
                self.bytes -= done.bytes();
                done.finish(history, out);
            } else if is_over {
                self.batches.rotate_left(1);
            }
            if is_over {
                break;
            }
        }
    }
}

impl Job {
    fn batch(&self) -> &Batch {
        match self {
            Self::Repeats(pending) => &pending.batch,
            Self::Ids(search) => &search.batch,
        }
    }

    /// The batch is held both encoded and decoded.
    fn bytes(&self) -> usize {
        let encoded = match self {
            Self::Repeats(pending) => pending.unresolved.batch.len(),
            Self::Ids(search) => search.encoded_bytes(),
        };
        2 * encoded + REQUEST_BYTES * self.batch().requests.len()
    }

    fn step<D: Disk>(&mut self, finder: &mut Finder<'_, D>) {
        match self {
            Self::Repeats(pending) => pending.answer_a_repeat(finder),
            Self::Ids(search) => search.step(finder),
        }
    }

    fn is_done(&mut self) -> bool {
        match self {
            Self::Repeats(pending) => pending.answer_up_to_a_repeat(),
            Self::Ids(search) => search.is_done(),
        }
    }

    /// Whatever has not been looked up is told to come again.
    fn finish<D: Disk>(self, history: &HistoryReader<D>, out: &mut dyn FnMut(Work)) {
        match self {
            Self::Repeats(mut pending) => {
                while !pending.answer_up_to_a_repeat() {
                    pending.answers.push(Answer::HistoryMissing);
                }
                pending.reply(out);
            }
            Self::Ids(search) => out(search.finish(history)),
        }
    }
}

/// What became of the first attempt at a request, given what execution made of this one.
fn look_up<D: Disk>(
    finder: &mut Finder<'_, D>,
    client: ClientId,
    request: &Request,
    effect: Effect,
) -> Result<Answer, Unavailable> {
    if let Some((payer, id, asked)) = request.operation.answer() {
        return match finder.find_offer_end(payer, client.member, id) {
            Ok(Some((end, place))) => Ok(Answer::Final(end.outcome_of(asked), place)),
            Ok(None) | Err(Unavailable::Expired { .. }) => Ok(Answer::NoOffer),
            Err(why) => Err(why),
        };
    }
    let compare = |first: &Attempt| {
        let (sent, recorded) = (&request.operation, &first.operation);
        (first.outcome, first.place, sent.repeats(recorded), sent.only_adds_details_to(recorded))
    };
    let by_id = finder.find_first_use(client.member, &request.operation)?.map(|it| compare(&it));
    let first = match (by_id, request.number()) {
        (None, Some(seq)) => finder.find(client, seq)?.map(compare),
        _ => by_id,
    };
    let Some((outcome, place, is_same, adds_details)) = first else {
        return Ok(if effect == Effect::Retired { Answer::Retired } else { Answer::TooOld });
    };
    let is_repeat = is_same || adds_details && !finder.rules_at(place.height)?.has_details();
    Ok(if is_repeat { Answer::Final(outcome, place) } else { Answer::Conflict })
}

impl Pending {
    fn answer_a_repeat<D: Disk>(&mut self, finder: &mut Finder<'_, D>) {
        if self.answer_up_to_a_repeat() {
            return;
        }
        let request = &self.batch.requests[self.answers.len()];
        let effect = self.unresolved.effects[self.answers.len()];
        let (at, client) = (self.answers.len(), self.batch.client);
        let answer = match (effect, request.operation.earlier_payment()) {
            (Effect::HeldBack(stage), Some((_, payment_id))) => {
                let awaits_payment =
                    self.batch.requests.iter().zip(&self.answers).any(|(earlier, answer)| {
                        let id = earlier.operation.answer().map(|(_, id, _)| id);
                        *answer == Answer::OverBound
                            && id.or(earlier.operation.payment_id()) == Some(payment_id)
                    });
                let (at, annex) = (at as u16, &mut self.batch.annex);
                match finder.find_earlier_payment(client.member, &request.operation) {
                    Ok(found) => {
                        let evidence = found.map_or(Evidence::Absent(stage), Evidence::Found);
                        self.has_new_evidence |=
                            annex.originals.insert(at, evidence) != Some(evidence);
                        Ok(Answer::OverBound)
                    }
                    Err(Unavailable::Expired { .. }) if awaits_payment => Ok(Answer::OverBound),
                    // As a repeat it is too old, and no longer holds back the rest of its batch.
                    Err(Unavailable::Expired { .. }) => {
                        let repeats =
                            BTreeSet::from_iter(annex.repeats.iter().copied().chain([at]));
                        annex.repeats = repeats.into_iter().collect();
                        self.has_new_evidence = true;
                        Ok(Answer::OverBound)
                    }
                    Err(why) => Err(why),
                }
            }
            _ => look_up(finder, client, request, effect),
        };
        self.answers.push(match answer {
            Ok(answer) => answer,
            Err(Unavailable::Expired { .. }) => Answer::TooOld,
            Err(Unavailable::Missing(_) | Unavailable::Unreadable(_)) => Answer::HistoryMissing,
            Err(Unavailable::Unfinished) => return,
        });
    }

    /// Where the first request that has no answer yet stands in the log.
    fn next_place(&self) -> Place {
        let first = self.unresolved.first;
        Place { index: first.index + self.answers.len() as u32, ..first }
    }

    /// Answers the requests that need no search, and says whether none is left.
    fn answer_up_to_a_repeat(&mut self) -> bool {
        for effect in &self.unresolved.effects[self.answers.len()..] {
            self.answers.push(match *effect {
                Effect::Recorded(outcome) => Answer::Final(outcome, self.next_place()),
                Effect::OverBound => Answer::OverBound,
                Effect::KeyRevoked => Answer::KeyRevoked,
                Effect::Denied(denial) => Answer::Denied(denial),
                Effect::Suspended => Answer::Suspended,
                Effect::Mistimed => Answer::Mistimed,
                Effect::Duplicate | Effect::Retired | Effect::HeldBack(_) => return false,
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

    /// Another ordering must not record a request after a later one of its batch.
    fn may_be_ordered_again(&self) -> bool {
        let Unresolved { effects, orderings, .. } = &self.unresolved;
        let last = effects.iter().rposition(|it| matches!(it, Effect::Recorded(_)));
        let is_decided = |answer: &Answer| {
            matches!(
                answer,
                Answer::Final(..) | Answer::TooOld | Answer::Conflict | Answer::Retired
            )
        };
        *orderings < ORDERINGS_MAX && self.answers[..last.unwrap_or(0)].iter().all(is_decided)
    }

    fn reply(mut self, out: &mut dyn FnMut(Work)) {
        keep_decisions(&mut self.answers, &self.unresolved.earlier);
        if self.has_new_evidence && self.may_be_ordered_again() {
            let Unresolved { call, first, weight, orderings, interest, .. } = self.unresolved;
            let again = Submission::new(call, &self.batch)
                .weighted(weight)
                .after(first.height)
                .ordered(orderings, self.answers)
                .while_wanted(interest);
            out(Work::Replica(Event::Resolved(call)));
            return out(Work::Replica(Event::Submit(again)));
        }
        // The request that waits may be the very offer that a later one answers.
        if let Some(at) =
            self.answers.iter().position(|it| matches!(it, Answer::OverBound | Answer::Mistimed))
        {
            let waiting = self.answers[at];
            self.answers[at..]
                .iter_mut()
                .filter(|it| **it == Answer::NoOffer)
                .for_each(|it| *it = waiting);
        }
        out(Work::Reply(Reply::Answered(self.unresolved.call, self.answers)));
        out(Work::Replica(Event::Resolved(self.unresolved.call)));
    }
}
