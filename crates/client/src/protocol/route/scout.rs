//! How a client finds its best replicas without shaking hands with all of them.
//!
//! A client that has nothing to send yet first dials one replica, at random. Each replica tells its round trips to
//! the others, and by the triangle inequality those bound the client's own from below. The route takes such a bound
//! for the round trip of a replica that it has not measured, and so dials only those that could be among its best.

use std::time::{Duration, Instant};

use kestrel_types::ReplicaId;

use super::{Route, replica::Replica};

/// The others are dialled too if the first has not answered in this time, which is several round trips.
pub(super) const SCOUTING_MAX: Duration = Duration::from_millis(1500);

impl Route {
    /// Something waits for a gateway, so a client that has not heard from any dials them all.
    pub(crate) fn hurry(&mut self) {
        self.scouting_until = None;
    }

    /// The only replica that may be dialled for now, and until when.
    pub(super) fn scout(&mut self, now: Instant) -> Option<(ReplicaId, Instant)> {
        let until = self.scouting_until?;
        let nth = (self.spread * self.all().count() as f64) as usize;
        let dialled = self.all().find(|(_, it)| !it.is_untried);
        let scout = dialled.or(self.all().nth(nth)).filter(|(_, it)| it.is_newcomer());
        let scout = scout.map(|(id, _)| (id, until)).filter(|_| now < until);
        self.scouting_until = scout.map(|_| until);
        scout
    }

    /// Bounds the round trip of each replica that has not been measured.
    pub(super) fn estimate_round_trips(&mut self) {
        for id in (0..self.replicas.len() as u8).map(ReplicaId) {
            let bound = self.all().filter_map(|(_, witness)| bound(witness, id)).max();
            if let Some((replica, bound)) = self.replicas[id.index()].as_mut().zip(bound) {
                replica.estimate(bound);
            }
        }
    }
}

/// The least round trip to replica `id` that fits what `witness` has said.
fn bound(witness: &Replica, id: ReplicaId) -> Option<Duration> {
    let told = *witness.round_trips_us.get(&id.0.into())?;
    let (between, own) = (Duration::from_micros(told.into()), witness.measured_round_trip()?);
    // Its own may have been measured too long, and only an open connection will correct that.
    Some(if witness.is_usable() { between.abs_diff(own) } else { between.saturating_sub(own) })
}
