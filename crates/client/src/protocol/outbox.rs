//! Batches from their first send to their answer. No IO: time is passed in.
//!
//! A batch keeps its requests until each has a final answer or the deadline passes, and is sent
//! again as it stands whenever the replica that held it is given up. The ledger applies a number
//! at most once, so sending again is always safe, and whichever replica answers first is right.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use kestrel_api::pb;
use kestrel_types::{Answer, BATCH_REQUESTS_MAX, Height, REPLICAS_MAX, ReplicaId};

use super::inbox::{Draft, Inbox};
use crate::{Completion, Decision, Error, Obstacle, Options};

/// The most batches held at once, well within what a replica reads from one stream.
pub(crate) const BATCHES_MAX: usize = kestrel_api::STREAM_BATCHES_MAX / 2;
/// The pause before requests that got a retryable answer are sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After an overload the window grows by one request for every so many answered. Once it
/// is half as large again, the overload is taken to be over, and it grows by one for each.
const WINDOW_GROWTH_DIVISOR: usize = 4;
/// Fewer batches than this are not worth merging.
const MERGED_FROM: usize = 16;

struct Batch {
    draft: Draft,
    /// The replica that is expected to answer it, or `None` while it is in `waiting` or `paused`.
    held_by: Option<ReplicaId>,
    obstacle: Obstacle,
}

/// The batches that have been sent at least once and have no answer yet.
pub(crate) struct Outbox {
    options: Options,
    batches: BTreeMap<u64, Batch>,
    next_id: u64,
    /// Due to be sent again, ahead of anything new.
    waiting: BTreeSet<u64>,
    /// Likewise, but not before their time. They hold nothing else up: a request that is over the
    /// bound on gaps needs later ones to pass.
    paused: BTreeSet<(Instant, u64)>,
    /// The requests of all batches.
    requests: usize,
    /// The requests that each replica holds.
    in_flight: [usize; REPLICAS_MAX],
    /// The most requests in flight. An overload cuts it to what the gateway did take.
    window: usize,
    /// What the last overload cut it to.
    window_cut: usize,
    /// Nothing is sent before this, because a gateway asked for the wait.
    held_until: Option<Instant>,
    /// No batch's deadline is earlier.
    expires_at: Option<Instant>,
    completions: Vec<Completion>,
}

impl Outbox {
    pub(crate) fn new(options: Options) -> Self {
        Self {
            options,
            batches: BTreeMap::new(),
            next_id: 0,
            waiting: BTreeSet::new(),
            paused: BTreeSet::new(),
            requests: 0,
            in_flight: [0; REPLICAS_MAX],
            window: options.in_flight_max,
            window_cut: 0,
            held_until: None,
            expires_at: None,
            completions: Vec::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether a batch is due to be sent again.
    pub(crate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn insert(&mut self, draft: Draft, obstacle: Obstacle) -> u64 {
        let (id, expires_at) = (self.next_id, draft.begun + self.options.deadline);
        self.next_id += 1;
        self.requests += draft.tags.len();
        self.expires_at = Some(self.expires_at.map_or(expires_at, |at| at.min(expires_at)));
        self.batches.insert(id, Batch { draft, held_by: None, obstacle });
        id
    }

    fn remove(&mut self, id: u64) -> Option<Batch> {
        let batch = self.batches.remove(&id)?;
        self.requests -= batch.draft.tags.len();
        match batch.held_by {
            Some(replica) => self.in_flight[replica.index()] -= batch.draft.tags.len(),
            None if self.waiting.remove(&id) => {}
            None => self.paused.retain(|&(_, paused)| paused != id),
        }
        Some(batch)
    }

    /// Whether the window has room for `requests` more. An empty one takes any batch.
    fn has_room(&self, requests: usize) -> bool {
        let in_flight: usize = self.in_flight.iter().sum();
        self.held_until.is_none() && (in_flight == 0 || in_flight + requests <= self.window)
    }

    /// Why a draft that is still in the inbox has not left.
    pub(crate) fn obstacle(&self, current: Option<ReplicaId>) -> Obstacle {
        match current {
            None => Obstacle::NoReplica,
            Some(_) if self.window < self.options.in_flight_max => Obstacle::Overloaded,
            Some(replica) => Obstacle::Unanswered(replica),
        }
    }

    /// Ends the pauses that are over.
    pub(crate) fn resume(&mut self, now: Instant) {
        if self.held_until.take_if(|until| *until <= now).is_some() {
            self.merge_waiting(&Obstacle::Overloaded);
        }
        while let Some(&(_, id)) = self.paused.first().filter(|(until, _)| *until <= now) {
            self.paused.pop_first();
            self.waiting.insert(id);
        }
    }

    /// Packs many small batches that wait into few. They were cut for a gateway with time to spare,
    /// and one that is overloaded, or takes over from another, pays for each. A late reply to one of the old finds nothing.
    fn merge_waiting(&mut self, obstacle: &Obstacle) {
        if self.waiting.len() < MERGED_FROM {
            return;
        }
        let mut inbox = Inbox::new(self.options.deadline);
        while let Some(Batch { draft, .. }) =
            self.waiting.first().copied().and_then(|id| self.remove(id))
        {
            for one in draft.requests.into_iter().zip(draft.tags) {
                inbox.push(draft.begun, &draft.sink, draft.client, one);
            }
        }
        while let Some(draft) = inbox.pop_if(|_| true) {
            let id = self.insert(draft, obstacle.clone());
            self.waiting.insert(id);
        }
    }

    /// When a pause ends or a deadline may pass.
    pub(crate) fn wake_at(&self) -> Option<Instant> {
        let paused_until = self.paused.first().map(|&(until, _)| until);
        [self.held_until, paused_until, self.expires_at].into_iter().flatten().min()
    }

    /// Takes the inbox's oldest draft, if nothing older waits and there is room to send it.
    pub(crate) fn admit(&mut self, inbox: &mut Inbox) {
        let bounded = self.batches.len() < BATCHES_MAX
            && self.requests < 2 * self.options.in_flight_max.max(BATCH_REQUESTS_MAX);
        let fits =
            |draft: &Draft| self.waiting.is_empty() && bounded && self.has_room(draft.tags.len());
        if let Some(draft) = inbox.pop_if(fits) {
            let id = self.insert(draft, Obstacle::NoReplica);
            self.waiting.insert(id);
        }
    }

    /// The next batch to send, if it fits the window and `room`. From now on `replica` holds it.
    pub(crate) fn send(&mut self, replica: ReplicaId, room: usize) -> Option<pb::Batch> {
        let id = *self.waiting.first()?;
        let requests = self.batches[&id].draft.tags.len();
        if requests > room || !self.has_room(requests) {
            return None;
        }
        self.waiting.pop_first();
        self.in_flight[replica.index()] += requests;
        let batch = self.batches.get_mut(&id)?;
        batch.held_by = Some(replica);
        if matches!(batch.obstacle, Obstacle::NoReplica | Obstacle::Unanswered(_)) {
            batch.obstacle = Obstacle::Unanswered(replica);
        }
        let requests = batch.draft.requests.iter().map(pb::Request::from).collect();
        Some(pb::Batch { id, client: batch.draft.client, requests })
    }

    /// Stops waiting for `replica`. Its batches will be sent again in their first order.
    pub(crate) fn recall(&mut self, replica: ReplicaId) {
        if std::mem::take(&mut self.in_flight[replica.index()]) == 0 {
            return;
        }
        for (&id, batch) in &mut self.batches {
            if batch.held_by.take_if(|holder| *holder == replica).is_some() {
                self.waiting.insert(id);
            }
        }
        self.merge_waiting(&Obstacle::Unanswered(replica));
    }

    /// Takes back a batch that `replica` turned away, unless it has been sent elsewhere since.
    fn take_back(&mut self, replica: ReplicaId, id: u64, obstacle: Obstacle) -> bool {
        let Some(batch) = self.batches.get_mut(&id) else { return false };
        if batch.held_by.take_if(|holder| *holder == replica).is_none() {
            return false;
        }
        batch.obstacle = obstacle;
        self.in_flight[replica.index()] -= batch.draft.tags.len();
        true
    }

    /// `replica` is overloaded, and asks this member to send nothing `until` then.
    pub(crate) fn overloaded(&mut self, replica: ReplicaId, id: u64, until: Instant) {
        if self.take_back(replica, id, Obstacle::Overloaded) {
            self.waiting.insert(id);
            self.held_until = self.held_until.max(Some(until));
            self.window = self.window.min(self.in_flight.iter().sum());
            self.window_cut = self.window;
        }
    }

    /// `replica` turned a batch away for a reason of its own.
    pub(crate) fn turned_away(&mut self, now: Instant, replica: ReplicaId, id: u64, why: &str) {
        if self.take_back(replica, id, Obstacle::TurnedAway(replica, why.into())) {
            self.paused.insert((now + RETRY_PAUSE, id));
        }
    }

    /// Ends a batch with `error`.
    pub(crate) fn fail(&mut self, id: u64, error: &Error) {
        if let Some(batch) = self.remove(id) {
            batch.draft.fail(error);
        }
    }

    /// Ends every batch with `error`.
    pub(crate) fn fail_all(&mut self, error: &Error) {
        self.paused.clear();
        while let Some((&id, _)) = self.batches.first_key_value() {
            self.fail(id, error);
        }
    }

    /// Whether `answers` could be those of batch `id`, or that batch has ended.
    pub(crate) fn fits(&self, id: u64, answers: &[Answer]) -> bool {
        self.batches.get(&id).is_none_or(|batch| batch.draft.tags.len() == answers.len())
    }

    /// Completes the requests that have a final answer, after telling `acknowledge` the highest
    /// block among them. The rest become a new batch, so that a late reply to the old one, which
    /// has more answers, finds nothing.
    pub(crate) fn answer(
        &mut self,
        now: Instant,
        id: u64,
        answers: &[Answer],
        acknowledge: impl FnOnce(Height),
    ) {
        let Some(Batch { mut draft, .. }) = self.remove(id) else { return };
        let is_wary = self.window <= self.window_cut * 3 / 2;
        let growth = answers.len().div_ceil(if is_wary { WINDOW_GROWTH_DIVISOR } else { 1 });
        self.window = (self.window + growth).min(self.options.in_flight_max);
        let (mut highest, mut retried, mut obstacle) = (Height(0), 0, None);
        for (index, &answer) in answers.iter().enumerate() {
            match conclude(answer) {
                Ok(result) => {
                    if let Ok(decision) = &result {
                        highest = highest.max(decision.place.height);
                    }
                    self.completions.push(Completion { tag: draft.tags[index], result });
                }
                Err(why) => {
                    draft.tags.swap(retried, index);
                    draft.requests.swap(retried, index);
                    (retried, obstacle) = (retried + 1, Some(why));
                }
            }
        }
        acknowledge(highest);
        if !self.completions.is_empty() {
            (draft.sink)(&self.completions);
            self.completions.clear();
        }
        if let Some(obstacle) = obstacle {
            draft.tags.truncate(retried);
            draft.requests.truncate(retried);
            let id = self.insert(draft, obstacle);
            self.paused.insert((now + RETRY_PAUSE, id));
        }
    }

    /// Removes the batches whose deadline has passed, each with what stood in its way.
    pub(crate) fn expire(&mut self, now: Instant) -> Vec<(Draft, Obstacle)> {
        if self.expires_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let deadline = self.options.deadline;
        let late = self.batches.iter().filter(|(_, batch)| batch.draft.begun + deadline <= now);
        let late: Vec<_> = late.map(|(&id, _)| id).collect();
        let expired = late.into_iter().filter_map(|id| self.remove(id));
        let expired = expired.map(|batch| (batch.draft, batch.obstacle)).collect();
        self.expires_at = self.batches.values().map(|batch| batch.draft.begun + deadline).min();
        expired
    }
}

/// What the application is told of an answer, or why the request must be sent again.
fn conclude(answer: Answer) -> Result<Result<Decision, Error>, Obstacle> {
    match answer {
        Answer::Final(outcome, place) => Ok(Ok(Decision { outcome, place })),
        Answer::Conflict => Ok(Err(Error::Conflict)),
        Answer::TooOld => Ok(Err(Error::TooOld)),
        Answer::KeyRevoked => Ok(Err(Error::Unauthenticated("the key was revoked".into()))),
        Answer::Suspended => Ok(Err(Error::Suspended)),
        Answer::Retired => Ok(Err(Error::Retired)),
        Answer::HistoryMissing => Err(Obstacle::HistoryMissing),
        Answer::OverBound => Err(Obstacle::OverBound),
    }
}

#[cfg(test)]
mod tests;
