//! The worker that searches the history for batches: [before](super::id_search) they are ordered, for the payment ids
//! that the index could not rule out, and [after](super::repeats), for the first attempts of their repeats.
//!
//! This may wait for the disk, so it is a worker of its own, and no number of repeats can hold up the history.
//!
//! All waiting requests are [`Lookups`] that share their reads, so a backlog costs less for each request the longer it
//! is. Members take turns of equal work at choosing what is read, and one that had nothing waiting goes first, as in
//! FQ-CoDel. A member's turns go alternately to its oldest batches, so that they end and free their memory, and to the
//! one that has had the fewest turns, so that old repeats do not hold up recent ones. Nothing is read for a batch whose
//! caller has gone, or a client that failed over and came back would wait behind its own copies.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kestrel_replica::{Event, Unresolved};
use kestrel_store::{
    Disk, HistoryReader,
    history::{Finder, Found, LOOKUP_BYTES, LookupId, Lookups, Question, Readings, Unavailable},
};
use kestrel_types::{BATCH_REQUESTS_MAX, Batch, MemberId};

use super::{IdSearch, repeats::Repeats};
use crate::{Fatal, Work, Worker};

/// What a member may read in one turn: under a millisecond's work, unless the disk is slow.
const TURN_BYTES: usize = 256 << 10;
/// What the waiting batches may take in all. A member gets no more than it leaves free, and then its repeats are told
/// to come again.
const WAITING_BYTES_MAX: usize = 96 << 20;
/// What may wait while the index of ids is loading: some 2,000 ids, which take a tenth of a second. Another gateway
/// serves any further ones sooner.
const LOADING_BYTES_MAX: usize = 512 << 10;
/// About what a request takes once it is decoded and answered, besides its text and its links.
const REQUEST_BYTES: usize = 128;
/// A batch may always have so many lookups open, and their memory counts as its own.
const OWN_LOOKUPS: usize = 16;
/// Further ones share this many, and again a member gets no more than it leaves free. The rest are opened later.
const SHARED_LOOKUPS: usize = (48 << 20) / LOOKUP_BYTES;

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
    backlog: Backlog,
    /// The members that have had a turn and have more to do, the next first.
    turns: VecDeque<MemberId>,
}

#[derive(Default)]
struct Backlog {
    /// Each is tagged with its batch's number and its request's position.
    lookups: Lookups<(u64, u16)>,
    /// Numbered in the order in which they came.
    batches: BTreeMap<u64, Waiting>,
    next_number: u64,
    /// Only members that await a turn.
    queues: BTreeMap<MemberId, Queue>,
    bytes: usize,
    readings: Readings,
}

/// One member's batches.
#[derive(Default)]
struct Queue {
    by_age: BTreeSet<u64>,
    by_turns: BTreeSet<(u32, Reverse<u64>)>,
    bytes: usize,
    open_lookups: usize,
    has_served_oldest_last: bool,
}

struct Waiting {
    job: Job,
    bytes: usize,
    turns: u32,
    /// The requests before this position have been asked about.
    next: usize,
    /// Its open lookups, among some that have ended.
    lookups: Vec<LookupId>,
    open_lookups: usize,
}

enum Job {
    Repeats(Box<Repeats>),
    Ids(Box<IdSearch>),
}

impl<D: Disk> Resolver<D> {
    /// A worker that looks in this history, which must hold a batch's block before the batch comes.
    pub fn new(history: HistoryReader<D>) -> Self {
        Self { history, backlog: Backlog::default(), turns: VecDeque::new() }
    }
}

impl<D: Disk> Worker for Resolver<D> {
    type Job = ResolveWork;

    /// Gives a turn to each member that had nothing waiting, and as many again, or at least one, to all that have more.
    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<ResolveWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        let Self { history, backlog, turns } = self;
        let finder = &mut history.finder();
        let push = |work| backlog.push(Job::new(work), history, finder, out);
        let newcomers = Vec::from_iter(jobs.into_iter().filter_map(push));
        backlog.take_joint_turn(&newcomers, history, finder, out);
        let (count, mut newcomers) = ((2 * newcomers.len()).max(1), newcomers.into_iter());
        for _ in 0..count {
            let Some(member) = newcomers.next().or_else(|| turns.pop_front()) else { break };
            backlog.take_turn(member, history, finder, out);
            if backlog.queues[&member].by_age.is_empty() {
                backlog.queues.remove(&member);
            } else {
                turns.push_back(member);
            }
        }
        if turns.is_empty() {
            backlog.lookups.shrink();
            return Ok(None);
        }
        out(Work::Replica(Event::Resolving));
        Ok(Some(now))
    }
}

impl Backlog {
    /// Takes a batch or turns it away. Returns its member if that was not awaiting a turn.
    fn push<D: Disk>(
        &mut self,
        job: Job,
        history: &HistoryReader<D>,
        finder: &Finder<'_, D>,
        out: &mut dyn FnMut(Work),
    ) -> Option<MemberId> {
        let member = job.batch().client.member;
        let held = self.queues.get(&member).map(|queue| queue.bytes);
        let taken = self.bytes + held.unwrap_or_default();
        let is_better_elsewhere =
            matches!(job, Job::Ids(_)) && taken >= LOADING_BYTES_MAX && history.is_loading_ids();
        if is_better_elsewhere || taken >= WAITING_BYTES_MAX || job.is_abandoned() {
            job.finish(history, out);
            return None;
        }
        let (number, bytes) = (self.next_number, job.bytes());
        let queue = self.queues.entry(member).or_default();
        queue.by_age.insert(number);
        queue.by_turns.insert((0, Reverse(number)));
        queue.bytes += bytes;
        self.bytes += bytes;
        self.next_number += 1;
        let lookups = Vec::new();
        self.batches
            .insert(number, Waiting { job, bytes, turns: 0, next: 0, lookups, open_lookups: 0 });
        self.ask(number, finder);
        held.is_none().then_some(member)
    }

    /// Opens as many of a batch's lookups as it has room for.
    fn ask<D: Disk>(&mut self, number: u64, finder: &Finder<'_, D>) {
        let waiting = self.batches.get_mut(&number).expect("a queue lists only waiting batches");
        let Batch { client, requests, .. } = waiting.job.batch();
        let queue = self.queues.get_mut(&client.member).expect("a batch is in its member's queue");
        let shared = SHARED_LOOKUPS.saturating_sub(self.lookups.count() + queue.open_lookups) / 2;
        let room = shared.max(OWN_LOOKUPS.saturating_sub(waiting.open_lookups));
        let mut questions = Vec::new();
        while waiting.next < requests.len() && questions.len() < room {
            let at = waiting.next as u16;
            questions.extend(waiting.job.question(at).map(|question| ((number, at), question)));
            waiting.next += 1;
        }
        waiting.lookups.retain(|id| self.lookups.is_open(*id));
        waiting.lookups.extend(self.lookups.ask(finder, &questions));
        waiting.open_lookups += questions.len();
        queue.open_lookups += questions.len();
    }

    fn take_turn<D: Disk>(
        &mut self,
        member: MemberId,
        history: &HistoryReader<D>,
        finder: &mut Finder<'_, D>,
        out: &mut dyn FnMut(Work),
    ) {
        let queue = self.queues.get_mut(&member).expect("a member with a turn has a queue");
        queue.has_served_oldest_last ^= true;
        let (serves_oldest, cost_max) = (queue.has_served_oldest_last, finder.cost() + TURN_BYTES);
        while finder.cost() < cost_max && !self.queues[&member].by_age.is_empty() {
            let (mut chosen, mut from) = (Vec::new(), 0);
            // Small batches are served together, so that they go through the index in one pass.
            while let Some(number) = self.next_batch(member, serves_oldest, from) {
                if !self.batches[&number].is_done() {
                    self.ask(number, finder);
                }
                let waiting = self.batches.get_mut(&number).expect("it was just chosen");
                if waiting.is_looked_up()
                    && !waiting.is_done()
                    && let Job::Ids(search) = &mut waiting.job
                {
                    search.seek_rivals(finder, (history, &mut self.readings), cost_max);
                }
                if waiting.is_done() {
                    self.finish(number, history, out);
                } else {
                    let is_first = chosen.is_empty();
                    chosen.extend(&waiting.lookups);
                    if is_first {
                        self.count_turn(member, number);
                    }
                }
                from = number + 1;
                if chosen.len() >= if serves_oldest { BATCH_REQUESTS_MAX } else { 1 }
                    || finder.cost() >= cost_max
                {
                    break;
                }
            }
            self.serve(&chosen, cost_max, history, finder, out);
        }
    }

    /// Serves members that have come together all in one pass, before their own turns. A lost gateway's members all
    /// repeat what lies in the same few blocks, and one by one each would have those read again.
    fn take_joint_turn<D: Disk>(
        &mut self,
        members: &[MemberId],
        history: &HistoryReader<D>,
        finder: &mut Finder<'_, D>,
        out: &mut dyn FnMut(Work),
    ) {
        let others @ 1.. = members.len().saturating_sub(1) else { return };
        let batches = members.iter().flat_map(|member| &self.queues[member].by_age);
        let chosen = Vec::from_iter(batches.flat_map(|it| &self.batches[it].lookups).copied());
        self.serve(&chosen, finder.cost() + others * TURN_BYTES, history, finder, out);
    }

    /// Makes the reads that these lookups need, and ends the batches that then have all their answers.
    fn serve<D: Disk>(
        &mut self,
        chosen: &[LookupId],
        cost_max: usize,
        history: &HistoryReader<D>,
        finder: &mut Finder<'_, D>,
        out: &mut dyn FnMut(Work),
    ) {
        let mut done = Vec::new();
        let Self { lookups, batches, queues, .. } = self;
        lookups.serve(finder, chosen, cost_max, &mut |(number, at), question, found| {
            let waiting = batches.get_mut(&number).expect("a batch outlives its lookups");
            let next = waiting.job.on_answer(at, question, found);
            if next.is_none() {
                let member = waiting.job.batch().client.member;
                queues.get_mut(&member).expect("it is in a queue").open_lookups -= 1;
                waiting.open_lookups -= 1;
                done.extend(waiting.is_answered().then_some(number));
            }
            next
        });
        done.sort_unstable();
        done.into_iter().for_each(|number| self.finish(number, history, out));
    }

    /// The member's oldest batch whose number is at least `from`, or else the newest that has had the fewest turns.
    fn next_batch(&self, member: MemberId, is_oldest: bool, from: u64) -> Option<u64> {
        let Queue { by_age, by_turns, .. } = &self.queues[&member];
        if is_oldest {
            by_age.range(from..).next()
        } else {
            by_turns.first().map(|(_, Reverse(number))| number)
        }
        .copied()
    }

    fn count_turn(&mut self, member: MemberId, number: u64) {
        let by_turns = &mut self.queues.get_mut(&member).expect("it has the turn").by_turns;
        let turns = &mut self.batches.get_mut(&number).expect("it was just chosen").turns;
        by_turns.remove(&(*turns, Reverse(number)));
        *turns = turns.saturating_add(1);
        by_turns.insert((*turns, Reverse(number)));
    }

    fn finish<D: Disk>(
        &mut self,
        number: u64,
        history: &HistoryReader<D>,
        out: &mut dyn FnMut(Work),
    ) {
        let waiting = self.batches.remove(&number).expect("a batch ends once");
        let member = waiting.job.batch().client.member;
        let queue = self.queues.get_mut(&member).expect("a batch is in its member's queue");
        queue.by_age.remove(&number);
        queue.by_turns.remove(&(waiting.turns, Reverse(number)));
        queue.bytes -= waiting.bytes;
        queue.open_lookups -= waiting.open_lookups;
        self.bytes -= waiting.bytes;
        waiting.lookups.into_iter().for_each(|id| self.lookups.cancel(id));
        waiting.job.finish(history, out);
    }
}

impl Waiting {
    fn is_looked_up(&self) -> bool {
        self.open_lookups == 0 && self.next == self.job.batch().requests.len()
    }

    fn is_answered(&self) -> bool {
        self.is_looked_up() && !matches!(&self.job, Job::Ids(search) if search.has_suspects())
    }

    fn is_done(&self) -> bool {
        self.is_answered()
            || self.job.is_abandoned()
            || matches!(&self.job, Job::Ids(search) if search.has_failed())
    }
}

impl Job {
    fn new(work: ResolveWork) -> Self {
        match work {
            ResolveWork::Repeats(unresolved) => Self::Repeats(Box::new(Repeats::new(unresolved))),
            ResolveWork::Ids(search) => Self::Ids(search),
        }
    }

    fn batch(&self) -> &Batch {
        match self {
            Self::Repeats(repeats) => &repeats.batch,
            Self::Ids(search) => &search.batch,
        }
    }

    /// The batch is held both encoded and decoded.
    fn bytes(&self) -> usize {
        let encoded = match self {
            Self::Repeats(repeats) => repeats.encoded_bytes(),
            Self::Ids(search) => search.encoded_bytes(),
        };
        let requests = self.batch().requests.len();
        2 * encoded + REQUEST_BYTES * requests + LOOKUP_BYTES * requests.min(OWN_LOOKUPS)
    }

    fn is_abandoned(&self) -> bool {
        match self {
            Self::Repeats(repeats) => repeats.is_abandoned(),
            Self::Ids(search) => search.is_abandoned(),
        }
    }

    /// What must first be looked up for the request at this position, if anything.
    fn question(&self, at: u16) -> Option<Question> {
        match self {
            Self::Repeats(repeats) => repeats.question(at),
            Self::Ids(search) => search.question(at),
        }
    }

    /// Returns what must be looked up next for that request.
    fn on_answer(
        &mut self,
        at: u16,
        question: &Question,
        found: Result<Option<Found<'_>>, Unavailable>,
    ) -> Option<Question> {
        match self {
            Self::Repeats(repeats) => repeats.on_answer(at, question, found),
            Self::Ids(search) => search.on_answer(at, question, found),
        }
    }

    /// Whatever has not been looked up is told to come again.
    fn finish<D: Disk>(self, history: &HistoryReader<D>, out: &mut dyn FnMut(Work)) {
        match self {
            Self::Repeats(repeats) => repeats.finish(history, out),
            Self::Ids(search) => out(search.finish(history)),
        }
    }
}
