//! The leader's flow controller: one admission rate, after FoundationDB's Ratekeeper.
//!
//! The rate is the least of three terms, and [`Bottleneck`] says which:
//!
//! - **The leader's executor.** The leader sees its own backlog with no delay, and keeps it to three
//!   full blocks, whose stages overlap. So even the start of a flood builds no queue there.
//! - **The quorum**, whose [window](super::window) follows the time that blocks take to become final. That takes
//!   a few trips, so it is also held to twice the capacity that a majority's executors report in their heartbeats.
//! - **A [straggler](super::straggler)** that the cluster cannot do without. That only takes from an overload: the
//!   load that the cluster was carrying is never held back for one replica.
//!
//! A full block holds one *quantum* of an executor's work. A transfer waits while all of its block passes through
//! each stage, so beside a flood blocks are short and the pipeline is shallow.
//!
//! But each block also has a cost of its own, and on busy cores it waits between its stages. Larger blocks, and room
//! for more delay, carry a quarter more and delay every member. That pays only if the load is *broad*: if it is most
//! members' own, and no flood or file.

use std::{cmp::Reverse, fmt, ops::RangeInclusive, time::Duration};

use kestrel_types::{Height, ReplicaId};
use serde::{Deserialize, Serialize};

use super::{amount_in, next_departure, scale, straggler, time_for, window::Window};

/// A block may take this much longer than the network needs before it counts as late. That covers
/// its execution and two syncs of a poor disk.
const SLACK: Duration = Duration::from_millis(40);
/// A follower's report is of the blocks that the leader executed up to this many heartbeats ago.
const REPORT_AGE_HEARTBEATS: usize = 5;
/// The leader's executor is given another block while it holds no more than this many quanta. It then has
/// one to decode, one to apply and one to hash.
const HELD_QUANTA: u32 = 2;
/// The load is broad if at least the second of these parts of it is light members', and not at all below the first.
const BROAD_PARTS: (f64, f64) = (0.2, 0.4);
/// Under a broad load, the quantum and the slack are this many times as long.
const DEPTH_MAX: f64 = 3.0;
/// A broad load is served in the order of its arrival while the queue is no longer than this. The fair queue would put
/// all of the wait on the largest members, and so make it several times as long.
const BRIEF_QUEUE: Duration = Duration::from_millis(30);
/// A block takes the leader's link for at most this many quanta. On a thin link, a shorter one would be
/// mostly votes and framing.
const SENDING_QUANTA: u32 = 3;
/// Members are taken to need this many times the load from before there was a queue. With no margin, each burst
/// would leave one.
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
    pub(crate) is_serving: bool,
    /// Whether it serves, and the queue of a flood holds batches that came through it.
    pub(crate) is_flooded: bool,
    /// Whether most of that queue did.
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
    /// Those of them that were light members'.
    pub(crate) light: u64,
    pub(crate) bytes: usize,
    /// How long followers must wait for copies that take a detour. That is no queue.
    pub(crate) lateness: Duration,
}

pub(crate) struct FlowController {
    limits: Limits,
    /// What a majority of the executors say that they can do, and how long blocks wait for the next best.
    majority: Capacity,
    /// What the leader's own executor can do, and what it could at each recent heartbeat, the last first.
    own_rates: [u64; REPORT_AGE_HEARTBEATS + 1],
    /// The replica that is waited for, and the rate that lets it catch up.
    straggler: Option<(ReplicaId, u64)>,
    window: Window,
    /// When the next block is due for the sake of batching, and the earliest that the rate allows.
    batch_due: Duration,
    paced_until: Duration,
    last_cut: Cut,
    /// The transfers and the bytes of recent blocks, both decaying exponentially.
    recent: (f64, f64),
    /// Likewise those of the transfers that were light members'.
    recent_light: f64,
    /// What the leader's executor did in a second of work, as of the last block.
    own_mean: u64,
}

/// What the pace after a block is worked out from.
#[derive(Default)]
struct Cut {
    at: Duration,
    transfers: u64,
    /// When the link may be given the next block.
    link_due: Duration,
}

impl FlowController {
    /// It admits nothing useful before the first [`update`](Self::update).
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            limits,
            majority: Capacity::default(),
            own_rates: [u64::MAX; _],
            straggler: None,
            window: Window::new(SLACK),
            batch_due: Duration::ZERO,
            paced_until: Duration::ZERO,
            last_cut: Cut::default(),
            recent: (0.0, 0.0),
            recent_light: 0.0,
            own_mean: u64::MAX,
        }
    }

    pub(crate) fn set_interval(&mut self, interval: Duration) {
        self.limits.interval = interval;
    }

    pub(crate) fn set_link_rate(&mut self, rate: Option<u64>) {
        self.limits.link_rate = rate;
    }

    /// Takes the [`Meter::load`](super::Meter::load), and whether the cluster still keeps up with its members.
    pub(crate) fn set_load(&mut self, load: u64, is_keeping_up: bool) {
        self.window.set_load(scale(load, LOAD_MARGIN), is_keeping_up);
    }

    /// Takes the present [`Capacity::rate`] of the leader's own executor.
    pub(crate) fn set_own_rate(&mut self, rate: u64) {
        self.own_rates[0] = rate;
    }

    /// Takes in the latest reports of the live replicas, the leader's included.
    pub(crate) fn update(&mut self, reports: &[Report], quorum: usize) {
        self.own_rates.copy_within(..REPORT_AGE_HEARTBEATS, 1);
        let voters = || reports.iter().filter_map(|it| Some((it.capacity, it.vote_time?)));
        let of_quorum = |rate: fn(&Capacity) -> u64| {
            best(quorum, voters().map(|(it, _)| Reverse(rate(&it)))).map_or(0, |it| it.0)
        };
        let queue_delay = best(quorum + 1, voters().map(|(it, _)| it.queue_delay));
        self.majority = Capacity {
            rate: of_quorum(|it| it.rate),
            mean_rate: of_quorum(|it| it.mean_rate),
            queue_delay: queue_delay.unwrap_or_default(),
        };
        // Slower ones will not be among the first to vote, however near they are.
        let prompt = voters().filter(|(it, _)| straggler::keeps_up(it, &self.majority));
        let vote_time = best(quorum, prompt.map(|(_, time)| time)).unwrap_or_default();
        self.window.trip = vote_time + SLACK.mul_f64(self.depth());

        let awaited = straggler::awaited(reports, quorum, &self.majority);
        self.straggler = awaited.map(|(id, rate)| (id, rate.max(self.window.load())));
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
        let transfers = amount(self.deep_quantum(), rate.min(executor.rate));
        let in_flight_max = self.window.transfers_max(self.quorum_capacity());
        let has_room = self.window.transfers_in(&executor.holds)
            <= amount(self.deep_quantum() * HELD_QUANTA, executor.rate)
            && self.window.transfers() < in_flight_max.max(BLOCK_TRANSFERS_MIN);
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
        self.recent.0 = self.recent.0 * SIZES_KEPT + transfers as f64;
        self.recent.1 = self.recent.1 * SIZES_KEPT + held.bytes as f64;
        self.recent_light = self.recent_light * SIZES_KEPT + held.light as f64;
        self.own_mean = own_rate;
        self.window.on_cut(now + held.lateness, height, transfers);

        let (rate, _) = self.followers_rate();
        let work = time_for(transfers, rate.min(own_rate));
        // A block that would only wait for the executors may as well wait here, and grow.
        let idle = self.majority.queue_delay.min(self.deep_quantum());
        self.batch_due = now + (work * DUTY_DIVISOR).clamp(interval, self.quantum()).max(idle);
        let sending = link_rate.map_or(Duration::ZERO, |rate| time_for(held.bytes as u64, rate));
        let link_due = next_departure(self.last_cut.link_due, now, sending);
        self.last_cut = Cut { at: now, transfers, link_due };
        self.paced_until = self.pace();
    }

    /// Whether a batch that finds `queued` transfers waiting should simply follow them.
    pub(crate) fn serves_in_order(&self, queued: u64) -> bool {
        let rate = self.own_mean.min(self.followers_rate().0).min(self.link_limit());
        self.is_broad() && time_for(queued, rate) <= BRIEF_QUEUE
    }

    /// Whether the load is most members' own, and no flood or file.
    pub(crate) fn is_broad(&self) -> bool {
        self.breadth() >= 1.0
    }

    /// From 0 for a flood, to 1.
    fn breadth(&self) -> f64 {
        progress(self.recent_light / (self.recent.0 + SIZE_PRIOR.0), BROAD_PARTS)
    }

    /// How many times the usual amount the pipeline may hold.
    fn depth(&self) -> f64 {
        1.0 + (DEPTH_MAX - 1.0) * self.breadth()
    }

    /// The work of a full block under the present load.
    fn deep_quantum(&self) -> Duration {
        self.quantum().mul_f64(self.depth())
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
        self.window.on_final((now, height), self.limits.interval, self.quorum_capacity());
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
        self.window.rate(self.quorum_capacity())
    }

    /// What a majority of the executors can do with the blocks that are being cut now.
    ///
    /// After a step in the load, their reports are still of small blocks, which are mostly overhead. Each will
    /// save about as much time for a transfer as the leader has since. That is nothing to one that is slow.
    fn quorum_capacity(&self) -> u64 {
        let [own, .., before] = self.own_rates;
        if own <= before || own <= self.majority.rate {
            return self.majority.rate;
        }
        let cost = |rate: u64| 1.0 / rate.max(1) as f64;
        (1.0 / (cost(own) + (cost(self.majority.rate) - cost(before)).max(0.0))).round() as u64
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

#[cfg(test)]
mod tests;
