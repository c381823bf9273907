//! Which peer to ask next: the one with the least product of latency and outstanding requests, as
//! in the peak-EWMA load balancer of Finagle and Linkerd.
//!
//! A peer that is late, lacks the blocks or sends false ones has its latency doubled, and one that
//! still owes an overdue answer is the last resort.
//!
//! Other replicas may be copying from the same peer, and final blocks queue there behind all the answers.
//! So a slow answer halves the requests that its peer may have outstanding, as a loss does in TCP.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kestrel_replica::Route;
use kestrel_types::{Height, ReplicaId};

/// What is assumed before any answer has come.
const LATENCY_AT_FIRST: Duration = Duration::from_millis(250);
/// An answer that takes longer than this is taken to be lost.
const LATENCY_MAX: Duration = Duration::from_secs(10);
/// Another peer is asked after this and three times the usual latency.
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
/// The most requests that one peer has outstanding, overdue ones included.
const REQUESTS_MAX: u32 = 32;
/// An answer that takes longer than this has waited in a queue.
const QUEUED_AFTER: Duration = Duration::from_millis(500);
/// The leader's links are the busiest, so it counts as this many times slower than it is.
const LEADER_WEIGHT: u32 = 8;

pub(super) struct Sources {
    /// The way to each peer that is alive: nearest first, the leader last.
    pub(super) routes: Vec<Route>,
    /// Oldest first.
    requests: Vec<Request>,
    latencies: BTreeMap<ReplicaId, Duration>,
    /// How many requests a peer may have outstanding, once it has answered any.
    windows: BTreeMap<ReplicaId, u32>,
    /// The moving average over all peers.
    usual: Duration,
}

struct Request {
    peer: ReplicaId,
    last: Height,
    sent_at: Duration,
    is_overdue: bool,
}

impl Sources {
    pub(super) fn new() -> Self {
        let (routes, requests, latencies, windows) = Default::default();
        Self { routes, requests, latencies, windows, usual: LATENCY_AT_FIRST }
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.routes.iter().map(|route| route.to.replica)
    }

    /// Whom to ask for the blocks that end at `last`, unless an answer is still expected.
    pub(super) fn choose(&self, last: Height, excluded: &BTreeSet<ReplicaId>) -> Option<ReplicaId> {
        if self.requests.iter().any(|it| it.last == last && !it.is_overdue) {
            return None;
        }
        let leader = self.peers().last();
        let cost = |peer| {
            let owed = || self.requests.iter().filter(|it| it.peer == peer);
            let (requests, is_late) = (owed().count() as u32, owed().any(|it| it.is_overdue));
            let weight = if Some(peer) == leader { LEADER_WEIGHT } else { 1 };
            let cost = self.latency(peer) * weight * (requests + 1);
            (requests < self.window(peer)).then_some((peer, (is_late, cost)))
        };
        let costs = self.peers().filter(|peer| !excluded.contains(peer)).filter_map(cost);
        costs.min_by_key(|(_, cost)| *cost).map(|(peer, _)| peer)
    }

    /// Notes a request to a peer that was just chosen, and returns the way there.
    pub(super) fn on_request(&mut self, peer: ReplicaId, last: Height, now: Duration) -> Route {
        self.requests.push(Request { peer, last, sent_at: now, is_overdue: false });
        *self.routes.iter().find(|route| route.to.replica == peer).expect("it was chosen")
    }

    /// The peer has sent the blocks that end at this height.
    pub(super) fn on_blocks(&mut self, peer: ReplicaId, last: Height, now: Duration) {
        let answered = self.requests.extract_if(.., |it| it.peer == peer && it.last == last).next();
        let Some(Request { sent_at, .. }) = answered else { return };
        // A peer answers in order, so its older requests were lost.
        self.requests.retain(|it| !(it.peer == peer && it.is_overdue && it.sent_at < sent_at));
        let sample = now - sent_at;
        let smoothed = self.latencies.get(&peer).map_or(sample, |old| (*old * 3 + sample) / 4);
        self.latencies.insert(peer, smoothed.max(sample));
        self.usual = (self.usual * 7 + sample) / 8;
        let owed = self.requests.iter().filter(|it| it.peer == peer).count() as u32;
        let window = if sample > QUEUED_AFTER { owed / 2 } else { self.window(peer) + 1 };
        self.windows.insert(peer, window.clamp(1, REQUESTS_MAX));
    }

    /// The peer says that it lacks these blocks. Returns where the requests for them end.
    pub(super) fn on_refusal(
        &mut self,
        peer: ReplicaId,
        is_refused: impl Fn(Height) -> bool,
    ) -> Vec<Height> {
        self.penalize(peer);
        let refused = self.requests.extract_if(.., |it| it.peer == peer && is_refused(it.last));
        refused.map(|request| request.last).collect()
    }

    pub(super) fn penalize(&mut self, peer: ReplicaId) {
        let doubled = 2 * self.latency(peer).max(self.usual).max(TIMEOUT_MIN);
        self.latencies.insert(peer, doubled.min(LATENCY_MAX));
    }

    /// Runs at each tick. Returns the requests that have become overdue.
    pub(super) fn review(&mut self, now: Duration) -> Vec<(ReplicaId, Height)> {
        // Latencies halve in seven seconds, so that a peer which has recovered is tried again.
        self.latencies.values_mut().for_each(|latency| *latency -= *latency / 100);
        let (timeout, mut overdue) = (TIMEOUT_MIN + 3 * self.usual, Vec::new());
        for request in &mut self.requests {
            if !request.is_overdue && now - request.sent_at >= timeout.min(LATENCY_MAX) {
                request.is_overdue = true;
                overdue.push((request.peer, request.last));
            }
        }
        self.requests.retain(|request| now - request.sent_at < LATENCY_MAX);
        overdue.iter().for_each(|(peer, _)| self.penalize(*peer));
        overdue
    }

    fn window(&self, peer: ReplicaId) -> u32 {
        self.windows.get(&peer).copied().unwrap_or(REQUESTS_MAX)
    }

    fn latency(&self, peer: ReplicaId) -> Duration {
        self.latencies.get(&peer).copied().unwrap_or(self.usual)
    }
}
