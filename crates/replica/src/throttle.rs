//! How much a gateway lets into the pipeline: congestion control by delay.
//!
//! The network sets a floor under a parcel's wait. Whatever it waits beyond that, it spends in some
//! queue: at the leader, before execution, at a disk. The gateway need not know which. Twice in each
//! round trip it takes what was in flight when a parcel left, scales that by the wait it aims for
//! over the wait that the parcel saw, and makes it the window (Little's law). Scaling the window
//! itself would overshoot, since every parcel of a long queue brings the same old news.

use std::time::Duration;

use crate::{Pipeline, Tuning, admit::Limits};

/// The window never closes further, so that the gateway keeps measuring.
const WINDOW_REQUESTS_MIN: u64 = 256;
/// Added in every round, so that gateways that compete converge on equal windows.
const WINDOW_REQUESTS_STEP: u64 = 32;
/// A member with so little in flight is light whatever the others do.
const LIGHT_REQUESTS_MIN: u64 = 4;
/// After this many rounds in which holding back has not helped, the delay is no queue of ours.
const ROUNDS_BEFORE_REBASE: u32 = 4;
/// The queue that one member's flood starts with is gone within this many rounds.
const ROUNDS_BEFORE_RATIONING: u32 = 20;

pub(crate) struct Throttle {
    allowance: Duration,
    burst_requests: u64,
    window_requests: u64,
    heaviest_requests: u64,
    /// Binds only when the light members together are more than the cluster can take.
    light_requests_max: u64,
    /// Rounds in a row that took over twice the aim.
    swamped_rounds: u32,
    /// What the network and the leader's beat cost this gateway's parcels.
    floor: Duration,
    /// Delay above the floor that remains when nothing queues, as with slow disks.
    base: Duration,
    /// Whether blocks queue before execution here, which leaves no doubt about what the delay is.
    executor_lags: bool,
    /// The trips of this round.
    trips: Vec<Trip>,
    round_ends: Duration,
    congestion: Option<Congestion>,
}

/// A run of rounds that took longer than the aim.
struct Congestion {
    /// The trip with the most in flight.
    peak: Trip,
    /// Rounds in a row in which the wait did not answer to holding back.
    futile_rounds: u32,
}

/// How a parcel that was sent only once fared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Trip {
    /// From sending to finality.
    pub(crate) wait: Duration,
    /// What its gateway had in flight when it left.
    pub(crate) load_requests: u64,
}

impl Throttle {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        // The floor is speculation's. Waiting for the commit, and for the last block, is no queue.
        let by_design = Duration::from_millis(match tuning.pipeline {
            Pipeline::Speculative => 0,
            Pipeline::Ordered => 100,
            Pipeline::Serial => 300,
        });
        Self {
            allowance: tuning.queueing_allowance + by_design,
            burst_requests: tuning.burst_requests,
            window_requests: tuning.burst_requests,
            heaviest_requests: 0,
            light_requests_max: u64::MAX,
            swamped_rounds: 0,
            floor: Duration::ZERO,
            base: Duration::ZERO,
            executor_lags: false,
            trips: Vec::new(),
            round_ends: Duration::ZERO,
            congestion: None,
        }
    }

    pub(crate) fn limits(&self) -> Limits {
        let light_requests = (self.heaviest_requests / 4 * 3).min(self.light_requests_max);
        let light_requests = light_requests.max(LIGHT_REQUESTS_MIN);
        let extra_requests = self.window_requests.max(self.burst_requests);
        Limits { window_requests: self.window_requests, light_requests, extra_requests }
    }

    /// Takes note of the floor, if known, of the heaviest member at any gateway, and of how long
    /// blocks wait for execution here.
    pub(crate) fn survey(
        &mut self,
        floor: Option<Duration>,
        heaviest_requests: u64,
        execute_wait: Duration,
    ) {
        self.executor_lags = execute_wait > self.allowance / 2;
        self.floor = floor.unwrap_or(self.floor);
        self.heaviest_requests = heaviest_requests;
    }

    pub(crate) fn observe(&mut self, now: Duration, trip: Trip) {
        // With no queue in sight the window opens fast.
        if self.is_clear(trip) {
            self.window_requests = self.window_requests.max(2 * trip.load_requests);
        }
        self.trips.push(trip);
        if now >= self.round_ends {
            // The first parcel of a clump always finds the queue empty, so the least wait misleads.
            let middle = self.trips.len() / 2;
            let median = *self.trips.select_nth_unstable(middle).1;
            self.trips.clear();
            self.round_ends = now + median.wait.min(self.aim()) / 2;
            self.adjust(median);
            self.adjust_light(median.wait);
        }
    }

    fn aim(&self) -> Duration {
        self.floor + self.base + self.allowance
    }

    fn is_clear(&self, trip: Trip) -> bool {
        trip.wait < self.floor + self.base + self.allowance / 3
    }

    /// Lowers the bar for light members if holding back the heavy ones has long been in vain. The
    /// heaviest member is no measure then: it has a whole batch in flight, however small its share.
    fn adjust_light(&mut self, wait: Duration) {
        let swamped = wait > 2 * self.aim();
        self.swamped_rounds = if swamped { self.swamped_rounds.saturating_add(1) } else { 0 };
        let bar = self.light_requests_max;
        if self.swamped_rounds > ROUNDS_BEFORE_RATIONING {
            self.light_requests_max = self.limits().light_requests * 3 / 4;
        } else if wait <= self.aim() {
            self.light_requests_max = bar.saturating_add(bar / 8 + 1);
        }
    }

    fn adjust(&mut self, trip: Trip) {
        let Trip { wait, load_requests } = trip;
        let excess = wait.saturating_sub(self.floor);
        // A base that is really a queue would stay for as long as the overload keeps it filled.
        let doubted = if self.executor_lags { self.base / 8 } else { Duration::ZERO };
        self.base = excess.min(self.base - doubted);
        let percent = (100 * self.aim().as_micros() / wait.as_micros().max(1)).min(200) as u64;
        let fitting = load_requests * percent / 100 + WINDOW_REQUESTS_STEP;
        if wait <= self.aim() {
            self.congestion = None;
            // A window that is not in use drifts back to the burst, from either side.
            let window = self.window_requests;
            let unused = self.burst_requests.clamp(window - window / 8, window + window / 8);
            self.window_requests = fitting.max(if self.is_clear(trip) { unused } else { window });
            return;
        }
        // One late round may be a hiccup, which holding back would only prolong.
        let Some(Congestion { peak, futile_rounds }) = &mut self.congestion else {
            self.congestion = Some(Congestion { peak: trip, futile_rounds: 0 });
            return;
        };
        self.window_requests = WINDOW_REQUESTS_MIN.max(fitting);
        let eased = load_requests <= peak.load_requests * 3 / 4;
        let closed = load_requests <= 2 * WINDOW_REQUESTS_MIN;
        // Light members alone can keep the load where it is, however far the window closes.
        let stuck = fitting < load_requests * 19 / 20 && wait.abs_diff(peak.wait) < wait / 20;
        let unanswered = closed || (eased && wait >= peak.wait * 9 / 10) || stuck;
        let futile = unanswered && !self.executor_lags;
        *futile_rounds = if futile { *futile_rounds + 1 } else { 0 };
        if *futile_rounds >= ROUNDS_BEFORE_REBASE {
            (self.base, self.window_requests) =
                (excess, self.window_requests.max(peak.load_requests));
        } else if load_requests > peak.load_requests {
            *peak = trip;
        }
    }
}
