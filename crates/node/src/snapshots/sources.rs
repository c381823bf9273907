//! Which peer to ask for which chunk.
//!
//! Each source has a window of requests, so the fast ones do most of the work. Once every chunk has
//! been asked for, idle sources are asked for what the others still owe, so that a dead or slow one
//! costs a round trip and not a timeout.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kestrel_replica::Route;
use kestrel_types::ReplicaId;

/// Bounds on one source's window, in chunks.
const WINDOW_MIN: usize = 2;
const WINDOW_MAX: usize = 64;

pub(super) struct Sources {
    /// The chunks that have not come.
    missing: BTreeSet<u32>,
    /// For each peer that holds the snapshot, what it owes and since when.
    owed: BTreeMap<ReplicaId, BTreeMap<u32, Duration>>,
    largest_chunk_bytes: Option<usize>,
}

impl Sources {
    pub(super) fn new(chunks: u32, first: ReplicaId) -> Self {
        let owed = [(first, BTreeMap::new())].into();
        Self { missing: (0..chunks).collect(), owed, largest_chunk_bytes: None }
    }

    pub(super) fn add(&mut self, peer: ReplicaId) {
        self.owed.entry(peer).or_default();
    }

    pub(super) fn remove(&mut self, peer: ReplicaId) {
        self.owed.remove(&peer);
    }

    /// Drops the sources that owe something since before this time, until they offer again.
    pub(super) fn remove_late(&mut self, cutoff: Duration) {
        self.owed.retain(|_, owed| owed.values().all(|&since| since >= cutoff));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    pub(super) fn lacks(&self, index: u32) -> bool {
        self.missing.contains(&index)
    }

    /// How many chunks have not come.
    pub(super) fn missing(&self) -> usize {
        self.missing.len()
    }

    /// Notes that a sound chunk came.
    pub(super) fn received(&mut self, index: u32, bytes: usize) {
        self.missing.remove(&index);
        self.owed.values_mut().for_each(|owed| _ = owed.remove(&index));
        self.largest_chunk_bytes = self.largest_chunk_bytes.max(Some(bytes.max(1)));
    }

    /// The requests to send now. The last of `peers` may be the leader, whose links are the busiest
    /// there are, so it is asked only if nobody else can be.
    pub(super) fn assign(
        &mut self,
        now: Duration,
        peers: &[Route],
        window_bytes: usize,
    ) -> Vec<(Route, u32)> {
        let is_source = |route: &&Route| self.owed.contains_key(&route.to.replica);
        let mut routes: Vec<_> = peers.iter().filter(is_source).copied().collect();
        if routes.len() > 1 && routes.last() == peers.last() {
            routes.pop();
        }
        let window = self.largest_chunk_bytes.map_or(0, |bytes| window_bytes / bytes);
        let mut requests = Vec::new();
        for depth in 0..window.clamp(WINDOW_MIN, WINDOW_MAX) {
            for route in &routes {
                let peer = route.to.replica;
                if self.owed[&peer].len() <= depth
                    && let Some(index) = self.choose(peer)
                {
                    self.owed.entry(peer).or_default().insert(index, now);
                    requests.push((*route, index));
                }
            }
        }
        requests
    }

    fn choose(&self, peer: ReplicaId) -> Option<u32> {
        let owed_by = |count| {
            let debtors =
                |index| self.owed.values().filter(|owed| owed.contains_key(index)).count();
            let own = &self.owed[&peer];
            self.missing.iter().find(|index| debtors(index) == count && !own.contains_key(index))
        };
        let is_idle = self.owed[&peer].len() < WINDOW_MIN;
        owed_by(0).or_else(|| is_idle.then(|| owed_by(1))?).copied()
    }
}
