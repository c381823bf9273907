//! The leader's flow controller: one admission rate, after FoundationDB's Ratekeeper.
//!
//! The rate is the least of three terms, and [`Bottleneck`] says which:
//!
//! - **The leader's executor.** The leader sees its own backlog with no delay, and keeps it to three
//!   full blocks, whose stages overlap. So even the start of a flood builds no queue there.
//! - **The quorum.** One *window* of transfers may be ordered in each trip. It shrinks while blocks
//!   take longer to become final than the network explains, as in FAST TCP, and so finds whatever is
//!   slow, such as disks and links. That takes a few trips, so it is also held to twice the capacity
//!   that a majority's executors report in their heartbeats.
//! - **A replica that falls behind**, if it is about as fast as the rest or most of the load enters
//!   through it. Its members wait for its executor, and at the others' rate it would never catch up.
//!   That only takes from an overload: the load that the cluster was carrying is never held back for one replica.
//!
//! A full block holds one *quantum* of an executor's work. A transfer costs about the same in a block of any
//! size, but waits while all of its block passes through each stage. So blocks stay short under any load.
//!
//! On busy cores a block also waits between its stages, and three are too few to keep the executor at work. More of
//! them delay every member, which pays only if the load is *broad*: if it is most members' own, and no flood or file.

use std::{cmp::Reverse, collections::VecDeque, fmt, ops::RangeInclusive, time::Duration};

use kestrel_types::{Height, ReplicaId};
use serde::{Deserialize, Serialize};

use super::{amount_in, next_departure, time_for};

/// A block may take this much longer than the network needs before it counts as late. That covers
/// its execution and two syncs of a poor disk.
const SLACK: Duration = Duration::from_millis(40);
/// A report understates what an executor can do once its stages overlap. So the rate may be this many
/// times the quorum's.
const OVERCOMMIT: f64 = 2.0;
/// A follower's report is of the blocks that the leader executed up to this many heartbeats ago.
const REPORT_AGE_HEARTBEATS: usize = 5;
/// The leader's executor is given another block while it holds no more than this many quanta. It then has
/// one to decode, one to apply and one to hash.
const HELD_QUANTA: u32 = 2;
/// The load is broad if at least the second of these parts of it comes in small batches, and not at all below the first.
const BROAD_PARTS: (f64, f64) = (0.2, 0.4);
/// The pipeline is twice as deep once the executor could do this many times what it does.
const IDLE_GAIN: f64 = 1.3;
/// A broad load is served in the order of its arrival while the queue is no longer than this. The fair queue would put
/// all of the wait on the largest members, and so make it several times as long.
const BRIEF_QUEUE: Duration = Duration::from_millis(30);
/// A block takes the leader's link for at most this many quanta. On a thin link, a shorter one would be
/// mostly votes and framing.
const SENDING_QUANTA: u32 = 3;
/// Delay that is no queue, such as jitter, must not choke the cluster. So the window falls no lower
/// than this many transfers, unless the quorum could not execute those in time.
const WINDOW_MIN: f64 = 16.0 * 1024.0;
/// A replica keeps up if it has this part of the quorum's mean rate. A slower one must not set
/// everybody's rate, and would fall behind again at once.
const KEEPS_UP: f64 = 0.8;
/// It is behind if blocks wait for its executor longer than this many quanta, which is more than they
/// do at the leader.
const BEHIND_QUANTA: f64 = 4.0;
/// And longer than this, since waits for a core do not shrink with the quantum. An executor that always holds a
/// block has the mean rate that it is fed, so a false alarm keeps the rate below the load that has just passed.
const BEHIND_MIN: Duration = Duration::from_millis(32);
/// That holds for an executor that can do this many transfers a second. A small machine that is waited for so
/// late may stop serving, and its members then send their backlogs again (`journal/decisions/lost-copies.md`).
const FAST_RATE: u64 = 500_000;
/// The rate is then set so that it works off the excess in this time. That is well over the age of a
/// report, or the rate would swing.
const CATCH_UP_IN: Duration = Duration::from_millis(200);
/// But it is no lower than this part of that replica's mean rate.
const CATCH_UP_RATE_MIN: f64 = 0.8;
/// Nor than this many times the load from before there was a queue. With no margin, each burst would leave one.
const LOAD_MARGIN: f64 = 1.25;
/// A shorter queue at the leader is no sign that members send more than the cluster carries.
const SHORT_QUEUE: Duration = Duration::from_millis(20);
/// The time between blocks grows until the executor works for one part in this many.
const DUTY_DIVISOR: u32 = 2;
/// A block may always hold this many transfers. A smaller one is mostly overhead, which would
/// lower the measured capacity, and so make the next one smaller still.
const BLOCK_TRANSFERS_MIN: u64 = 256;
/// The part of the evidence on the size of transfers that is kept at each block.
const SIZES_KEPT: f64 = 7.0 / 8.0;
/// So many transfers in so many bytes are added to it. Nearly empty blocks are all overhead, which a load would not have.
const SIZE_PRIOR: (f64, f64) = (1024.0, 16.0 * 1024.0);

/// What a replica reports of itself in each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// The transfers that its executor can get through in a second.
    pub rate: u64,
    /// What it has lately done in a second of work. While it has a queue, that is all it can do.
    pub mean_rate: u64,
    /// How long the block that it is executing had to wait for its turn.
    pub queue_delay: Duration,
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

impl Admission {
    /// Whether the cluster keeps up with its members.
    pub(crate) fn is_keeping_up(&self) -> bool {
        self.queue_delay <= SHORT_QUEUE
    }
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
}

/// What the next block may hold. The bytes may be exceeded by one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Budget {
    pub(crate) transfers: u64,
    pub(crate) bytes: usize,
}

/// What a block holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contents {
    pub(crate) transfers: u64,
    /// Those of them that came in small batches.
    pub(crate) in_small_batches: u64,
    pub(crate) bytes: usize,
    /// How long followers must wait for copies that take a detour. That is no queue.
    pub(crate) lateness: Duration,
}

pub(crate) struct FlowController {
    limits: Limits,
    /// What a majority of the executors say that they can do.
    quorum_rate: u64,
    /// What the leader's own executor can do, and what it could at each recent heartbeat, the last first.
    own_rates: [u64; REPORT_AGE_HEARTBEATS + 1],
    /// The replica that is waited for, and the rate that lets it catch up.
    straggler: Option<(ReplicaId, u64)>,
    /// See [`Meter::load`](super::Meter::load).
    load: u64,
    /// How long a block may take to become final without being late.
    trip: Duration,
    /// What the latency of blocks allows in a trip, in transfers. It is infinite until one is late.
    window: f64,
    /// The blocks that are not final, oldest first.
    in_flight: VecDeque<InFlight>,
    transfers_in_flight: u64,
    /// When the next block is due for the sake of batching, and the earliest that the rate allows.
    batch_due: Duration,
    paced_until: Duration,
    last_cut: Cut,
    /// The transfers and the bytes of recent blocks, both decaying exponentially.
    recent: (f64, f64),
    /// Likewise those of the transfers that came in small batches.
    recent_small: f64,
    /// What the leader's executor did in a second of work, as of the last block.
    own_mean: u64,
    /// See [`Meter::gain`](super::Meter::gain).
    gain: f64,
}

/// What the pace after a block is worked out from.
#[derive(Default)]
struct Cut {
    at: Duration,
    transfers: u64,
    /// When the link may be given the next block.
    link_due: Duration,
}

struct InFlight {
    height: Height,
    /// When it was cut, plus the wait for its own copies or those of an earlier block.
    timed_from: Duration,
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
            own_rates: [u64::MAX; _],
            straggler: None,
            load: 0,
            trip: SLACK,
            window: f64::INFINITY,
            in_flight: VecDeque::new(),
            transfers_in_flight: 0,
            batch_due: Duration::ZERO,
            paced_until: Duration::ZERO,
            last_cut: Cut::default(),
            recent: (0.0, 0.0),
            recent_small: 0.0,
            own_mean: u64::MAX,
            gain: 0.0,
        }
    }

    pub(crate) fn set_interval(&mut self, interval: Duration) {
        self.limits.interval = interval;
    }

    pub(crate) fn set_link_rate(&mut self, rate: Option<u64>) {
        self.limits.link_rate = rate;
    }

    pub(crate) fn set_gain(&mut self, gain: f64) {
        self.gain = gain;
    }

    pub(crate) fn set_load(&mut self, load: u64) {
        self.load = load;
    }

    /// Takes the present [`Capacity::rate`] of the leader's own executor.
    pub(crate) fn set_own_rate(&mut self, rate: u64) {
        self.own_rates[0] = rate;
    }

    /// Takes in the latest reports of the live replicas, the leader's included.
    pub(crate) fn update(&mut self, reports: &[Report], quorum: usize) {
        self.own_rates.copy_within(..REPORT_AGE_HEARTBEATS, 1);
        let voters = || reports.iter().filter_map(|it| Some((it.capacity, it.vote_time?)));
        self.quorum_rate =
            best(quorum, voters().map(|(it, _)| Reverse(it.rate))).map_or(0, |it| it.0);
        let mean = best(quorum, voters().map(|(it, _)| Reverse(it.mean_rate))).map_or(0, |it| it.0);
        // Slower ones will not be among the first to vote, however near they are.
        let keeps_up = |capacity: &Capacity| capacity.mean_rate >= scale(mean, KEEPS_UP);
        let votes = voters().filter(|(it, _)| keeps_up(it)).map(|(_, time)| time);
        self.trip = best(quorum, votes).unwrap_or_default() + SLACK.mul_f64(self.depth());

        let behind = self.quantum().mul_f64(BEHIND_QUANTA);
        let limit = |Report { replica, capacity, is_source, .. }: &Report| {
            let behind = if capacity.rate >= FAST_RATE { behind.max(BEHIND_MIN) } else { behind };
            let excess = capacity.queue_delay.checked_sub(behind.mul_f64(self.depth()))?;
            let part = (1.0 - excess.div_duration_f64(CATCH_UP_IN)).max(CATCH_UP_RATE_MIN);
            (keeps_up(capacity) || *is_source).then(|| (*replica, scale(capacity.mean_rate, part)))
        };
        let slowest = reports.iter().filter_map(limit).min_by_key(|(_, rate)| *rate);
        self.straggler = slowest.map(|(id, rate)| (id, rate.max(scale(self.load, LOAD_MARGIN))));
        // The last block may have been paced by a report that was low only for a moment, as that of
        // a replica is which has just been paused.
        self.paced_until = self.paced_until.min(self.pace());
    }

    /// What a block may hold now, or `None` if the pipeline is full.
    pub(crate) fn budget(&self, executor: &Executor) -> Option<Budget> {
        let (quantum, link_rate) = (self.quantum(), self.limits.link_rate);
        // A straggler makes blocks rarer and not smaller, which would slow it further.
        let rate = self.quorum_limit();
        let amount = |time, rate| amount_in(time, rate).max(BLOCK_TRANSFERS_MIN);
        let transfers = amount(quantum, rate.min(executor.rate));
        let has_room = self.backlog(executor)
            <= amount((quantum * HELD_QUANTA).mul_f64(self.depth()), executor.rate)
            && self.transfers_in_flight < amount(self.trip, rate);
        let bytes = link_rate
            .map_or(usize::MAX, |rate| amount_in(quantum * SENDING_QUANTA, rate).max(1) as usize);
        has_room.then_some(Budget { transfers, bytes })
    }

    /// When the next block should be cut, unless the last was full.
    pub(crate) fn batch_due(&self) -> Duration {
        self.batch_due
    }

    /// No block may be cut before this.
    pub(crate) fn paced_until(&self) -> Duration {
        self.paced_until
    }

    /// Takes note of a block that was cut. `own_rate` is the mean rate of the leader's executor.
    pub(crate) fn on_cut(&mut self, now: Duration, height: Height, held: Contents, own_rate: u64) {
        let (Limits { interval, link_rate, .. }, transfers) = (self.limits, held.transfers);
        self.transfers_in_flight += transfers;
        self.recent.0 = self.recent.0 * SIZES_KEPT + transfers as f64;
        self.recent.1 = self.recent.1 * SIZES_KEPT + held.bytes as f64;
        self.recent_small = self.recent_small * SIZES_KEPT + held.in_small_batches as f64;
        self.own_mean = own_rate;
        let share = transfers as f64 / self.transfers_in_flight.max(1) as f64;
        let before = self.in_flight.back().map_or(now, |block| block.timed_from);
        let timed_from = before.max(now + held.lateness);
        self.in_flight.push_back(InFlight { height, timed_from, transfers, share });

        let (rate, _) = self.followers_rate();
        let work = time_for(transfers, rate.min(own_rate));
        self.batch_due = now + (work * DUTY_DIVISOR).clamp(interval, self.quantum());
        let sending = link_rate.map_or(Duration::ZERO, |rate| time_for(held.bytes as u64, rate));
        let link_due = next_departure(self.last_cut.link_due, now, sending);
        self.last_cut = Cut { at: now, transfers, link_due };
        self.paced_until = self.pace();
    }

    /// Whether a batch that finds `queued` transfers waiting should simply follow them.
    pub(crate) fn serves_in_order(&self, queued: u64) -> bool {
        let rate = self.own_mean.min(self.followers_rate().0).min(self.link_limit());
        self.breadth() >= 1.0 && time_for(queued, rate) <= BRIEF_QUEUE
    }

    /// From 0 for a flood, to 1.
    fn breadth(&self) -> f64 {
        progress(self.recent_small / (self.recent.0 + SIZE_PRIOR.0), BROAD_PARTS)
    }

    /// From 1 to 2: how many times the usual amount the pipeline may hold.
    fn depth(&self) -> f64 {
        1.0 + self.breadth() * progress(self.gain, (1.0, IDLE_GAIN))
    }

    /// A block holds at least what can arrive in one interval.
    fn quantum(&self) -> Duration {
        self.limits.quantum.max(self.limits.interval)
    }

    /// When the last block's share of time is over, at the present rate.
    fn pace(&self) -> Duration {
        let Cut { at, transfers, link_due } = self.last_cut;
        link_due.max(at + time_for(transfers, self.followers_rate().0))
    }

    /// Takes note that the blocks up to `height` are final.
    pub(crate) fn on_final(&mut self, now: Duration, height: Height) {
        while let Some(block) = self.in_flight.pop_front_if(|block| block.height <= height) {
            self.transfers_in_flight -= block.transfers;
            // The shares of one trip's blocks add up to one. So in each trip the window goes half of
            // the way to where blocks are just on time.
            let promptness = self
                .trip
                .div_duration_f64(now.saturating_sub(block.timed_from).max(self.limits.interval));
            let window = if promptness < 1.0 { self.window_in_force() } else { self.window };
            self.window = window * promptness.powf(block.share / 2.0);
        }
    }

    /// How things stand, with `queued` transfers waiting for a block.
    pub(crate) fn admission(&self, own_rate: u64, queued: u64) -> Admission {
        let (theirs, link) = (self.followers_rate(), self.link_limit());
        let theirs = if link < theirs.0 { (link, Bottleneck::Quorum) } else { theirs };
        let (rate, bottleneck) =
            if own_rate < theirs.0 { (own_rate, Bottleneck::Leader) } else { theirs };
        Admission { rate, bottleneck, queue_delay: time_for(queued, rate) }
    }

    /// The transfers a second that the pace of the leader's link allows, at their recent size.
    fn link_limit(&self) -> u64 {
        let size = (self.recent.1 + SIZE_PRIOR.1) / (self.recent.0 + SIZE_PRIOR.0);
        self.limits.link_rate.map_or(u64::MAX, |rate| (rate as f64 / size) as u64)
    }

    /// The lesser of the two terms that the leader knows only from reports.
    fn followers_rate(&self) -> (u64, Bottleneck) {
        let quorum = self.quorum_limit();
        match self.straggler {
            Some((id, rate)) if rate < quorum => (rate, Bottleneck::Straggler(id)),
            _ => (quorum, Bottleneck::Quorum),
        }
    }

    fn quorum_limit(&self) -> u64 {
        (self.window_in_force() / self.trip.as_secs_f64()) as u64
    }

    fn window_in_force(&self) -> f64 {
        let capacity = amount_in(self.trip, self.quorum_capacity()) as f64;
        self.window.clamp((KEEPS_UP * capacity).min(WINDOW_MIN), OVERCOMMIT * capacity)
    }

    /// What a majority of the executors can do with the blocks that are being cut now.
    ///
    /// After a step in the load, their reports are still of small blocks, which are mostly overhead. Each will
    /// save about as much time for a transfer as the leader has since. That is nothing to one that is slow.
    fn quorum_capacity(&self) -> u64 {
        let [own, .., before] = self.own_rates;
        if own <= before || own <= self.quorum_rate {
            return self.quorum_rate;
        }
        let cost = |rate: u64| 1.0 / rate.max(1) as f64;
        (1.0 / (cost(own) + (cost(self.quorum_rate) - cost(before)).max(0.0))).round() as u64
    }

    /// The transfers that the executor holds.
    fn backlog(&self, Executor { holds, .. }: &Executor) -> u64 {
        let newest = self.in_flight.iter().rev().take_while(|block| block.height >= *holds.start());
        newest.filter(|block| holds.contains(&block.height)).map(|block| block.transfers).sum()
    }
}

/// The worst of the `count` least values, or of all if there are fewer.
fn best<T: Ord>(count: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().take(count).next_back()
}

/// How far `value` has come from the first bound to the second, from 0 to 1.
fn progress(value: f64, (from, to): (f64, f64)) -> f64 {
    ((value - from) / (to - from)).clamp(0.0, 1.0)
}

fn scale(rate: u64, factor: f64) -> u64 {
    (rate as f64 * factor) as u64
}

#[cfg(test)]
mod tests;
