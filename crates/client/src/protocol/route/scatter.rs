//! How the clients of a crowd come to have different spares.
//!
//! Next to its own site's replica, nearly every client is served best by the leader. When a gateway failed, all its
//! members would land there at one moment. So one of a crowd takes all replicas that are nearly as good as its
//! second best in a random order of its own, as in rendezvous hashing. Its best replica stays the best.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use kestrel_types::ReplicaId;

use super::{BETTER_BY, Route};

/// A replica that asks for dials to be spread this widely has 2,000 connections. One spare takes in fewer with ease.
pub(super) const CROWD_REPLACED_WITHIN: Duration = Duration::from_millis(3200);
/// The most that this adds to a transfer while the best replica is down.
const DETOUR_MAX: Duration = Duration::from_millis(50);

impl Route {
    /// Gives each replica that could be the spare its place in that order.
    pub(super) fn scatter(&mut self) {
        let measured = self.all().filter(|(_, it)| it.measured_round_trip().is_some());
        let costs = Vec::from_iter(measured.map(|(_, it)| it.true_cost()));
        // The client stays with any of those that are this near to the best.
        let best = costs.iter().min().map_or(Duration::MAX, |it| *it + BETTER_BY);
        let second = costs.into_iter().filter(|it| *it > best).min().filter(|_| self.is_scattered);
        for (id, slot) in (0..).map(ReplicaId).zip(&mut self.replicas) {
            let Some(replica) = slot else { continue };
            let cost = replica.true_cost();
            let second = second.filter(|second| best < cost && cost < *second + DETOUR_MAX);
            replica.scattered_cost =
                second.map(|it| it + DETOUR_MAX.mul_f64(draw(self.spread, id)));
        }
    }
}

/// A number in 0..1 that depends on nothing else.
fn draw(spread: f64, id: ReplicaId) -> f64 {
    let mut hasher = DefaultHasher::new();
    (spread.to_bits(), id.0).hash(&mut hasher);
    hasher.finish() as f64 / u64::MAX as f64
}
