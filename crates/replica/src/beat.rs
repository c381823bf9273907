//! The beat: how often gateways seal parcels and the leader cuts blocks.
//!
//! Each batching step saves CPU and costs every transfer part of an interval. Two things keep that
//! cost away from the number that matters, the wait at the worst site:
//!
//! - The gateway with the longest floor *sets the beat*: it seals one parcel a beat, and the leader
//!   cuts a block the moment that parcel arrives. So its transfers are batched once, and only
//!   those of the other sites, which have time to spare, are batched twice.
//! - The beat slows only far above peak load or under overload, where CPU is what limits the wait.
//!   Large blocks share signatures, syncs and the upper levels of the state's tree.

use std::time::Duration;

use kestrel_types::ReplicaId;

use crate::{Replica, Tuning};

/// Above this many requests a second, the beat slows in proportion to the load.
const STRETCH_FROM_RATE: u64 = 125_000;
/// But no further than this many times the tuning's interval.
const STRETCH_MAX: u32 = 10;
/// It also slows, half as far, while the leader's queue is longer than this many beats.
const QUEUE_BEATS: u32 = 12;
/// A longer queue counts as this, or the beat would stay slow for long after a stall.
const QUEUE_WAIT_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Beat {
    pub(crate) block_interval: Duration,
    /// This gateway's.
    pub(crate) parcel_interval: Duration,
    pub(crate) setter: Option<ReplicaId>,
    /// Requests that become final in a second, smoothed over a few pulses.
    pub(crate) rate: u64,
    /// At the leader, smoothed over a second, so that a burst hardly counts.
    pub(crate) queue_wait: Duration,
    /// How many were final when that was last measured.
    counted: (Duration, u64),
}

impl Replica {
    /// Runs at every pulse.
    pub(crate) fn review_beat(&mut self) {
        self.beat.count(self.now(), self.chain.final_header().requests_total);
        let (map, base) = (self.map(), self.tuning.block_interval);
        let percent = (100 * self.beat.rate / STRETCH_FROM_RATE).min(100 * u64::from(STRETCH_MAX));
        let queued = self.leaders_queue_wait().min(QUEUE_WAIT_MAX);
        self.beat.queue_wait = (self.beat.queue_wait * 31 + queued) / 32;
        let overloaded = (self.beat.queue_wait / QUEUE_BEATS).min(base * STRETCH_MAX / 2);
        let block_interval = base.max(base * percent as u32 / 100).max(overloaded);

        // In whole milliseconds, so that all replicas break a near tie the same way.
        let floor_ms = |gateway| Some(map.wait_at(gateway, self.leader()?)?.as_millis() as u64);
        let worst = map.voters().iter().filter_map(|id| Some((floor_ms(*id)?, *id))).max();
        let spare = match (worst, floor_ms(self.id())) {
            (Some((_, setter)), _) if setter == self.id() => block_interval,
            (Some((worst_ms, _)), Some(own_ms)) => Duration::from_millis(worst_ms - own_ms),
            _ => Duration::ZERO,
        };
        self.beat.block_interval = block_interval;
        self.beat.parcel_interval = spare.min(block_interval).max(self.tuning.parcel_interval);
        self.beat.setter = worst.map(|(_, setter)| setter);
    }
}

impl Beat {
    pub(crate) fn new(tuning: &Tuning, now: Duration, requests_total: u64) -> Self {
        Self {
            block_interval: tuning.block_interval,
            parcel_interval: tuning.parcel_interval,
            setter: None,
            rate: 0,
            queue_wait: Duration::ZERO,
            counted: (now, requests_total),
        }
    }

    fn count(&mut self, now: Duration, requests_total: u64) {
        let (then, before) = self.counted;
        let Some(rate) =
            (u128::from(requests_total - before) * 1000).checked_div((now - then).as_millis())
        else {
            return;
        };
        // A snapshot makes any number final at once.
        let rate = rate.min((2 * STRETCH_FROM_RATE * u64::from(STRETCH_MAX)).into()) as u64;
        self.rate = (7 * self.rate + rate) / 8;
        self.counted = (now, requests_total);
    }
}
