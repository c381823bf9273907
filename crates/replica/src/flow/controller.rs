//! The leader's flow controller: one admission rate, after FoundationDB's Ratekeeper.
//!
//! The rate is the least of three terms, and [`Bottleneck`] says which:
//!
//! - **The leader's executor.** The leader sees its own backlog with no delay, and keeps it to
//!   little more than one block. So even the start of a flood builds no queue there.
//! - **The quorum.** Heartbeats report each executor's capacity, and the rate is a multiple of what
//!   a majority can do. That multiple, the *gain*, falls while blocks take longer to become final
//!   than the network and the disks explain, as the window does in FAST TCP. This catches whatever
//!   else is slow, and a window of one trip's worth bounds the harm until it has.
//! - **A replica that falls behind**, if it is about as fast as the rest or most of the load enters
//!   through it. Its members wait for its executor, and at the others' rate it would never catch up.
//!
//! Blocks grow with the arrivals, since a large one costs less for each transfer. But none holds
//! more than a [quantum](Limits::quantum) of work, which is all that a light member waits behind.

use std::{cmp::Reverse, collections::VecDeque, fmt, ops::RangeInclusive, time::Duration};

use kestrel_types::{Height, ReplicaId};
use serde::{Deserialize, Serialize};

use super::{amount_in, time_for};

/// The executor may hold this many quanta, so that it has work while the next block is cut.
const BACKLOG_QUANTA: f64 = 1.25;
/// A block may take this many quanta longer than the base latency before it counts as late.
const SLACK_QUANTA: f64 = 2.5;
/// Capacity grows with the size of blocks, and reports of it are a round trip old. So the gain may
/// exceed one, or a step in the load would be let in only slowly.
const GAIN_MAX: f64 = 2.0;
/// Delay that is no queue, such as jitter, must not choke the cluster. So the window falls no lower
/// than this many transfers, unless the quorum could not execute those in time.
const WINDOW_MIN: u64 = 16 * 1024;
/// The gain at which the quorum's executors have no queue, even if they overstate their capacity.
const GAIN_SAFE: f64 = 0.75;
/// A replica is behind if blocks wait for its executor longer than this many quanta, which is more
/// than they ever do at the leader.
const BEHIND_QUANTA: f64 = 1.5;
/// A replica keeps up if it has this part of the quorum's capacity. A slower one must not set
/// everybody's rate, and would fall behind again at once.
const KEEPS_UP: f64 = 0.9;
/// The rate is then set so that it works off its queue in this time. That is well over the age of a
/// report, or the rate would swing.
const CATCH_UP_IN: Duration = Duration::from_millis(200);
/// But it is no lower than this part of that replica's capacity.
const CATCH_UP_RATE_MIN: f64 = 0.8;
/// The time between blocks grows until the executor works for one part in this many.
const DUTY_DIVISOR: u32 = 3;
/// A block may always hold this many transfers. A smaller one is mostly overhead, which would
/// lower the measured capacity, and so make the next one smaller still.
const BLOCK_TRANSFERS_MIN: u64 = 256;

/// What a replica reports of itself in each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The transfers that its executor can get through in a second.
    pub rate: u64,
    /// How long the block that it is executing had to wait for its turn.
    pub queue_delay: Duration,
    /// How long its disk takes to sync a block that has been executed.
    pub sync_time: Duration,
}

/// What sets the admission rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The leader's executor.
    Leader,
    /// The executors of a majority, or the way to them.
    Quorum,
    /// A replica that has fallen behind.
    Straggler(ReplicaId),
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Leader => f.write_str("leader"),
            Self::Quorum => f.write_str("quorum"),
            Self::Straggler(id) => write!(f, "replica_{id}"),
        }
    }
}

/// What the leader tells the others about its flow control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The transfers a second that it would let into the pipeline.
    pub rate: u64,
    /// What keeps that from being higher.
    pub bottleneck: Bottleneck,
    /// How long all that it has queued takes at that rate.
    pub queue_delay: Duration,
}

/// What the leader knows of one replica.
pub(crate) struct Report {
    pub(crate) replica: ReplicaId,
    pub(crate) capacity: Capacity,
    /// How long the network needs for a block to go there and its vote to come back, or `None` if
    /// its votes cannot be counted on.
    pub(crate) vote_time: Option<Duration>,
    /// Whether it serves, and most of what is queued came through it. Serving that load may be what
    /// makes it slow.
    pub(crate) is_source: bool,
}

/// The controller's settings.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// The least time between two blocks.
    pub(crate) interval: Duration,
    /// The most work that one block holds, and the longest interval.
    pub(crate) quantum: Duration,
    /// The bytes of blocks a second that the leader's link can send to every follower, if known.
    pub(crate) link_rate: Option<u64>,
}

/// The state of the leader's own executor.
#[derive(Clone)]
pub(crate) struct Executor {
    /// As in [`Capacity::rate`].
    pub(crate) rate: u64,
    /// The blocks that it has been given and has not reported.
    pub(crate) holds: RangeInclusive<Height>,
    /// How long it has worked on the first of those.
    pub(crate) busy_for: Duration,
}

/// What the next block may hold. It is closed once it has reached either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Budget {
    pub(crate) transfers: u64,
    pub(crate) bytes: usize,
}

pub(crate) struct FlowController {
    limits: Limits,
    /// What a majority of the executors can do.
    quorum_rate: u64,
    /// The replica that is waited for, and the rate that lets it catch up.
    straggler: Option<(ReplicaId, u64)>,
    /// How long a block may take to become final without being late.
    trip: Duration,
    gain: f64,
    /// The blocks that are not final, oldest first.
    in_flight: VecDeque<InFlight>,
    transfers_in_flight: u64,
    /// When the next block is due for the sake of batching, and the earliest that the rate allows.
    batch_due: Duration,
    paced_until: Duration,
}

struct InFlight {
    height: Height,
    cut_at: Duration,
    transfers: u64,
    /// Its part of all that was in flight when it was cut.
    share: f64,
}

impl FlowController {
    /// It admits nothing useful before the first [`update`](Self::update).
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            limits,
            quorum_rate: 0,
            straggler: None,
            trip: Duration::ZERO,
            gain: GAIN_MAX,
            in_flight: VecDeque::new(),
            transfers_in_flight: 0,
            batch_due: Duration::ZERO,
            paced_until: Duration::ZERO,
        }
    }

    /// Takes in the latest reports of the live replicas, the leader's included.
    pub(crate) fn update(&mut self, reports: &[Report], quorum: usize) {
        let voters = || reports.iter().filter_map(|it| Some((it.capacity, it.vote_time?)));
        self.quorum_rate =
            best(quorum, voters().map(|(it, _)| Reverse(it.rate))).map_or(0, |it| it.0);
        // Slower ones will not be among the first to vote, however near they are.
        let keeps_up = |capacity: &Capacity| capacity.rate >= scale(self.quorum_rate, KEEPS_UP);
        let votes = voters().filter(|(it, _)| keeps_up(it)).map(|(it, time)| time + it.sync_time);
        self.trip =
            best(quorum, votes).unwrap_or_default() + self.limits.quantum.mul_f64(SLACK_QUANTA);

        let limit = |Report { replica, capacity, is_source, .. }: &Report| {
            let excess =
                capacity.queue_delay.checked_sub(self.limits.quantum.mul_f64(BEHIND_QUANTA))?;
            let part = (1.0 - excess.div_duration_f64(CATCH_UP_IN)).max(CATCH_UP_RATE_MIN);
            (keeps_up(capacity) || *is_source).then(|| (*replica, scale(capacity.rate, part)))
        };
        self.straggler = reports.iter().filter_map(limit).min_by_key(|(_, rate)| *rate);
    }

    /// What a block may hold now, or `None` if the pipeline is full.
    pub(crate) fn budget(&self, executor: &Executor) -> Option<Budget> {
        let Limits { quantum, link_rate, .. } = self.limits;
        let (rate, _) = self.followers_rate();
        let backlog_max = amount_in(quantum.mul_f64(BACKLOG_QUANTA), executor.rate);
        let room = |limit: u64, used: u64| limit.max(BLOCK_TRANSFERS_MIN).saturating_sub(used);
        // Waiting until half is free keeps blocks large however slowly the executor drains.
        let backlog = Some(self.backlog(executor)).filter(|it| room(backlog_max, 2 * it) > 0)?;
        let transfers = room(amount_in(quantum, rate), 0)
            .min(room(amount_in(self.trip, rate), self.transfers_in_flight))
            .min(room(backlog_max, backlog));
        let bytes = link_rate.map_or(usize::MAX, |rate| amount_in(quantum, rate).max(1) as usize);
        (transfers > 0).then_some(Budget { transfers, bytes })
    }

    /// When the next block should be cut, unless enough for a full one is waiting.
    pub(crate) fn batch_due(&self) -> Duration {
        self.batch_due
    }

    /// No block may be cut before this.
    pub(crate) fn paced_until(&self) -> Duration {
        self.paced_until
    }

    /// Takes note of a block that was cut. `own_rate` is the mean rate of the leader's executor.
    pub(crate) fn on_cut(&mut self, now: Duration, height: Height, held: Budget, own_rate: u64) {
        let (Limits { interval, quantum, link_rate }, transfers) = (self.limits, held.transfers);
        self.transfers_in_flight += transfers;
        let share = transfers as f64 / self.transfers_in_flight.max(1) as f64;
        self.in_flight.push_back(InFlight { height, cut_at: now, transfers, share });

        let (rate, _) = self.followers_rate();
        let work = time_for(transfers, rate.min(own_rate));
        self.batch_due = now + (work * DUTY_DIVISOR).min(quantum).max(interval);
        let sending = link_rate.map_or(Duration::ZERO, |rate| time_for(held.bytes as u64, rate));
        self.paced_until = now + time_for(transfers, rate).max(sending);
    }

    /// Takes note that the blocks up to `height` are final.
    pub(crate) fn on_final(&mut self, now: Duration, height: Height) {
        while let Some(block) = self.in_flight.pop_front_if(|block| block.height <= height) {
            self.transfers_in_flight -= block.transfers;
            // The shares of one trip's blocks add up to one. So in each trip the gain goes half of
            // the way to where blocks are just on time.
            let promptness =
                self.trip.div_duration_f64((now - block.cut_at).max(self.limits.interval));
            self.gain = (self.gain * promptness.powf(block.share / 2.0)).min(GAIN_MAX);
        }
        self.gain = self.gain.max(self.gain_min());
    }

    /// How things stand, with `queued` transfers waiting for a block.
    pub(crate) fn admission(&self, own_rate: u64, queued: u64) -> Admission {
        let theirs = self.followers_rate();
        let (rate, bottleneck) =
            if own_rate < theirs.0 { (own_rate, Bottleneck::Leader) } else { theirs };
        Admission { rate, bottleneck, queue_delay: time_for(queued, rate) }
    }

    /// The lesser of the two terms that the leader knows only from reports.
    fn followers_rate(&self) -> (u64, Bottleneck) {
        let quorum = scale(self.quorum_rate, self.gain.max(self.gain_min()));
        match self.straggler {
            Some((id, rate)) if rate < quorum => (rate, Bottleneck::Straggler(id)),
            _ => (quorum, Bottleneck::Quorum),
        }
    }

    fn gain_min(&self) -> f64 {
        GAIN_SAFE.min(WINDOW_MIN as f64 / amount_in(self.trip, self.quorum_rate) as f64)
    }

    /// The transfers that the executor holds, less what it should have done of the first block.
    fn backlog(&self, Executor { rate, holds, busy_for }: &Executor) -> u64 {
        let newest = self.in_flight.iter().rev().take_while(|block| block.height >= *holds.start());
        let left = |block: &InFlight| match block.height {
            height if height > *holds.end() => 0,
            height if height > *holds.start() => block.transfers,
            _ => block.transfers.saturating_sub(amount_in(*busy_for, *rate)),
        };
        newest.map(left).sum()
    }
}

/// The worst of the `count` least values, or of all if there are fewer.
fn best<T: Ord>(count: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().take(count).next_back()
}

fn scale(rate: u64, factor: f64) -> u64 {
    (rate as f64 * factor) as u64
}

#[cfg(test)]
mod tests;
