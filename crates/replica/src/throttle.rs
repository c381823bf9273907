//! How much of the heavy members' traffic the leader lets into the pipeline.
//!
//! The pipeline is first in, first out, so whatever queues inside it delays every member. The leader
//! therefore keeps the excess in its `lanes`, and lets in only what passes two tests:
//!
//! - Its own executor has no more than a few blocks' time of work. That is the usual bottleneck, and
//!   the leader sees it with no delay, so even the start of a flood builds no queue.
//! - What is ordered but not final is no more than has lately become final in a little over a round
//!   trip (Little's law). That catches the rest: slower followers, disks and links.
//!
//! Every replica keeps these measures, so a new leader starts with them.

use std::time::Duration;

use kestrel_types::quorum;

use crate::{Replica, speculate::Chain};

/// A block may take this many allowances to become final, beyond the network's floor.
const SLACK_ALLOWANCES: f64 = 2.5;
/// A delay that is no queue, as of slow disks, narrows the window no further than this, provided that
/// a majority could execute it in time.
const WINDOW_BYTES_MIN: usize = 256 << 10;
/// Large blocks are cheaper, and the more members queue, the less a short pipeline is worth. So the
/// allowance is given once for each member that has waited this much longer than it,
const QUEUEING_AFTER: Duration = Duration::from_millis(250);
/// and for at most this many.
const QUEUEING_MAX: usize = 10;
/// With no queue in sight the window opens faster, by up to this factor.
const HASTE_MAX: f64 = 2.0;

pub(crate) struct Throttle {
    /// Of the executor while it works, over the last few blocks.
    execution: Pace,
    /// Since when it has worked on the block that it will report next.
    executed_at: Duration,
    /// Of finality, over the last few pulses.
    finality: Pace,
    final_bytes: usize,
    reviewed_at: Duration,
    /// How much work may queue before execution.
    allowance: Duration,
    window_bytes: usize,
}

/// Bytes over time, in which each sample counts a quarter less than the next.
#[derive(Default)]
struct Pace {
    bytes: f64,
    seconds: f64,
}

impl Replica {
    /// How many bytes the next block may take from the members' own lanes.
    pub(crate) fn room_for_heavy(&self) -> usize {
        let backlog_max = self.throttle.execution.bytes_in(self.throttle.allowance).max(1);
        let backlog = self.throttle.executor_backlog_bytes(self.now(), &self.chain);
        // Waiting for half to be free keeps blocks large, which is when they are cheapest.
        let executor = if backlog <= backlog_max / 2 { backlog_max - backlog } else { 0 };
        executor.min(self.throttle.window_bytes.saturating_sub(self.chain.bytes()))
    }

    /// Runs at every pulse.
    pub(crate) fn review_throttle(&mut self) {
        let since = self.now().saturating_sub(self.throttle.allowance + QUEUEING_AFTER);
        let queueing = self.cutter.lanes.members_waiting_since(since, QUEUEING_MAX).max(1);
        // With less than a beat's worth, the executor would idle.
        let allowance = (self.tuning.queueing_allowance * queueing as u32)
            .max(self.beat.block_interval * 5 / 4);

        let floor = self.map().wait_at(self.id(), self.id()).unwrap_or_default();
        let trip = floor + allowance.mul_f64(SLACK_ALLOWANCES);
        let haste = trip.div_duration_f64(self.chain.final_wait.get()).clamp(1.0, HASTE_MAX);
        let theirs = self.peers.live(self.now()).map(|(_, pulse)| pulse.execution_pace);
        let mut paces = Vec::from_iter(theirs.chain([self.throttle.execution_pace()]));
        paces.sort_unstable();
        let pace = paces.into_iter().nth_back(quorum(self.peers.replicas()) - 1).unwrap_or(0);
        let bytes_min = WINDOW_BYTES_MIN.min((pace as f64 * trip.as_secs_f64()) as usize).max(1);

        let (now, throttle) = (self.now(), &mut self.throttle);
        throttle.finality.add(throttle.final_bytes, now - throttle.reviewed_at);
        (throttle.final_bytes, throttle.reviewed_at) = (0, now);
        throttle.allowance = allowance;
        throttle.window_bytes = throttle.finality.bytes_in(trip.mul_f64(haste)).max(bytes_min);
    }
}

impl Throttle {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            execution: Pace::default(),
            executed_at: now,
            finality: Pace::default(),
            final_bytes: 0,
            reviewed_at: now,
            allowance: Duration::ZERO,
            window_bytes: WINDOW_BYTES_MIN,
        }
    }

    pub(crate) fn on_executed(&mut self, now: Duration, dispatched_at: Duration, bytes: usize) {
        self.execution.add(bytes, now - dispatched_at.max(self.executed_at));
        self.executed_at = now;
    }

    pub(crate) fn on_final(&mut self, bytes: usize) {
        self.final_bytes += bytes;
    }

    /// What the executor has been given, less what it should have done of the block in hand.
    fn executor_backlog_bytes(&self, now: Duration, chain: &Chain) -> usize {
        let done = chain.executing().map_or(0, |(dispatched_at, bytes)| {
            self.execution.bytes_in(now - dispatched_at.max(self.executed_at)).min(bytes)
        });
        chain.unexecuted_bytes() - done
    }

    /// How long this replica's executor needs for what it has been given.
    pub(crate) fn executor_wait(&self, chain: &Chain) -> Duration {
        Duration::from_secs_f64(chain.unexecuted_bytes() as f64 / self.execution_pace() as f64)
    }

    /// In bytes a second, and never zero.
    pub(crate) fn execution_pace(&self) -> u64 {
        self.execution.bytes_in(Duration::from_secs(1)).max(1) as u64
    }
}

impl Pace {
    fn add(&mut self, bytes: usize, time: Duration) {
        self.bytes = self.bytes * 0.75 + bytes as f64;
        self.seconds = self.seconds * 0.75 + time.as_secs_f64();
    }

    /// Zero before the first sample, and without limit if the samples took no time.
    fn bytes_in(&self, time: Duration) -> usize {
        (self.bytes / self.seconds * time.as_secs_f64()) as usize
    }
}
