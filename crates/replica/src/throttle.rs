//! How much a gateway lets into the pipeline: congestion control by delay.
//!
//! The network sets a floor under a parcel's wait. Whatever it waits beyond that, it spends in some
//! queue: at the leader, before execution, at a disk. The gateway need not know which. Once in each
//! round trip it scales its window by the wait that it aims for over the wait that it saw.

use std::time::Duration;

use crate::{Tuning, admit::Limits};

/// The window never closes further, so that the gateway keeps measuring.
const WINDOW_REQUESTS_MIN: u64 = 256;
/// Added in every round, so that gateways that compete converge on equal windows.
const WINDOW_REQUESTS_STEP: u64 = 32;
/// A member with so little in flight is light whatever the others do.
const LIGHT_REQUESTS_MIN: u64 = 4;
/// After this many rounds at the smallest window, the delay is no queue of ours.
const ROUNDS_BEFORE_REBASE: u32 = 8;

pub(crate) struct Throttle {
    allowance: Duration,
    burst_requests: u64,
    window_requests: u64,
    heaviest_requests: u64,
    /// The network's floor for this gateway.
    floor: Duration,
    /// Delay above the floor that remains when nothing queues, as with slow disks.
    base: Duration,
    /// The least wait in this round. Taking the least ignores hiccups: only a standing queue counts.
    least_wait: Duration,
    round_ends: Duration,
    congested_rounds: u32,
    closed_rounds: u32,
}

impl Throttle {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        Self {
            allowance: tuning.queueing_allowance,
            burst_requests: tuning.burst_requests,
            window_requests: tuning.burst_requests,
            heaviest_requests: 0,
            floor: Duration::ZERO,
            base: Duration::ZERO,
            least_wait: Duration::MAX,
            round_ends: Duration::ZERO,
            congested_rounds: 0,
            closed_rounds: 0,
        }
    }

    pub(crate) fn limits(&self) -> Limits {
        let light_requests = LIGHT_REQUESTS_MIN.max(self.heaviest_requests / 2);
        Limits { window_requests: self.window_requests, light_requests }
    }

    /// Takes note of the network's floor, if known, and of the heaviest member at any gateway.
    pub(crate) fn survey(&mut self, floor: Option<Duration>, heaviest_requests: u64) {
        self.floor = floor.unwrap_or(self.floor);
        self.heaviest_requests = heaviest_requests;
    }

    /// Takes note that a parcel, sent only once, became final after `wait`.
    pub(crate) fn observe(&mut self, now: Duration, wait: Duration, in_flight_requests: u64) {
        self.least_wait = self.least_wait.min(wait);
        if now >= self.round_ends {
            let wait = std::mem::replace(&mut self.least_wait, Duration::MAX);
            self.round_ends = now + wait.min(2 * self.aim());
            self.adjust(wait, in_flight_requests);
        }
    }

    fn aim(&self) -> Duration {
        self.floor + self.base + self.allowance
    }

    fn adjust(&mut self, wait: Duration, in_flight_requests: u64) {
        let excess = wait.saturating_sub(self.floor);
        self.base = self.base.min(excess);
        let percent = 100 * self.aim().as_micros() / wait.as_micros().max(1);
        let scale = |requests: u64| requests * percent.clamp(50, 200) as u64 / 100;
        if wait <= self.aim() {
            (self.congested_rounds, self.closed_rounds) = (0, 0);
            let useful = self.burst_requests.max(2 * in_flight_requests);
            self.window_requests = useful.min(scale(self.window_requests) + WINDOW_REQUESTS_STEP);
            return;
        }
        self.congested_rounds += 1;
        if self.congested_rounds > 1 {
            let scaled = scale(self.window_requests.min(in_flight_requests));
            self.window_requests = WINDOW_REQUESTS_MIN.max(scaled + WINDOW_REQUESTS_STEP);
        }
        self.closed_rounds += u32::from(self.window_requests == WINDOW_REQUESTS_MIN);
        if self.closed_rounds >= ROUNDS_BEFORE_REBASE {
            self.base = excess;
        }
    }
}
