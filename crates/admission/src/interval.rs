//! The send interval: how long a gateway asks each member to leave between its messages.
//!
//! A message costs as much CPU as some fifty transfers, and a member cannot tell when it should wait to fill one.
//! The interval is the sum of two parts.
//!
//! - The **planned** part follows from the number of messages that the gateway *would* get if nobody waited. That
//!   does not depend on the interval, so the two cannot chase each other. It is bounded by the gateway's floor: a
//!   near gateway may ask for more, and its members are still answered before the farthest's.
//! - The [**backoff**](crate::backoff) is feedback, for a crowd on machines that cannot carry even that many messages.

use std::time::Duration;

use kestrel_api::{ORDINARY_INTERVAL_MAX, SEND_INTERVAL_MAX};

use crate::backoff::Backoff;

/// A client batches by itself what it would send faster than this. Counting no more also keeps one
/// that floods from slowing the rest.
const MEMBER_MESSAGES_PER_SECOND_MAX: f64 = 2000.0;
/// What a gateway takes with no send interval, at the cost of about a third of a core.
const FREE_MESSAGES_PER_SECOND: f64 = 12_000.0;
/// What each message a second beyond that adds to the interval.
const INTERVAL_PER_EXCESS: Duration = Duration::from_nanos(500);
/// Every replica checks a batch's signature, so a signed message costs the cluster about as much as this many.
const SIGNED_MESSAGE_COST: f64 = 5.0;
/// The most that the farthest gateway plans. With the pipeline's own delays, that is 35 ms above the floor.
const FARTHEST_INTERVAL_MAX: Duration = Duration::from_millis(20);
/// The part of its lead over the farthest that a near gateway may spend. A whole payment passes two intervals.
const LEAD_SPENT: f64 = 0.75;
/// A near gateway doubles only the part of the interval beyond this, so a light load waits no longer for it.
const UNSTRETCHED: Duration = Duration::from_millis(4);
/// A keep-alive that is no later than this shows only a coarse timer.
const LATENESS_MIN: Duration = Duration::from_millis(5);

/// Fewer active members send few enough messages at the planned interval.
const CROWD_MEMBERS_MIN: usize = 500;
/// Fewer messages than this would save nothing more.
const MESSAGES_PER_SECOND_MIN: f64 = 3000.0;
/// The median of fewer members' delays could be set by those that do not read their responses.
const SAMPLES_MIN: usize = 16;
/// What a busy pipeline with poor disks adds to the network's floor without any queue.
const PIPELINE_DELAY: Duration = Duration::from_millis(75);
/// At a long interval the messages come in waves, so the load is averaged over about this time.
const LOAD_MEMORY: Duration = Duration::from_millis(500);

/// What a gateway has seen of its members since its last review.
#[derive(Default)]
pub(crate) struct Period {
    pub(crate) length: Duration,
    /// The members that have sent anything lately, and those that have in this period.
    pub(crate) active: usize,
    senders: usize,
    /// The messages a second that all members would send if nobody waited, and those that sign.
    demand: f64,
    signed_demand: f64,
    /// For each member that had a reply, the least time that one took.
    pub(crate) latencies: Vec<Duration>,
    /// For each member that was owed a keep-alive, the least by which a response was late for it.
    pub(crate) lateness: Vec<Duration>,
    /// Whether any batch has yet to be answered.
    pub(crate) is_waiting: bool,
    /// How long the leader needs for all that it has queued.
    pub(crate) leaders_queue: Duration,
}

impl Period {
    pub(crate) fn count(&mut self, requests: usize, signs: bool) {
        let rate = requests as f64 / self.length.as_secs_f64();
        let rate = rate.min(MEMBER_MESSAGES_PER_SECOND_MAX);
        self.senders += usize::from(requests > 0);
        self.demand += rate;
        self.signed_demand += if signs { rate } else { 0.0 };
    }
}

/// The least latency that the network allows through this gateway and through the farthest that serves.
pub(crate) struct Floors {
    pub(crate) own: Option<Duration>,
    pub(crate) farthest: Option<Duration>,
    /// While a gateway is down, its members come to the others from afar, and have no time to spare. A crowd is not
    /// hurried even so, since it would send far more messages just as fewer replicas have to take them.
    pub(crate) is_hurried: bool,
}

#[derive(Default)]
pub(crate) struct SendInterval {
    planned: Duration,
    /// The averages of the periods' demands.
    demand: f64,
    signed_demand: f64,
    /// How long the median member's batches queued, when enough were last answered to tell.
    typical_queue: Duration,
    controller: Backoff,
    backoff: Duration,
}

impl SendInterval {
    pub(crate) fn get(&self) -> Duration {
        (self.planned + self.backoff).min(SEND_INTERVAL_MAX)
    }

    pub(crate) fn backoff(&self) -> Duration {
        self.backoff
    }

    pub(crate) fn review(&mut self, mut period: Period, floors: &Floors) {
        let weight = period.length.div_duration_f64(LOAD_MEMORY).min(1.0);
        // A rise counts at once. A dip is mostly a moment in which the gateway did not run, or a wave's trough.
        for (average, seen) in [
            (&mut self.demand, &mut period.demand),
            (&mut self.signed_demand, &mut period.signed_demand),
        ] {
            *average += (*seen - *average) * weight;
            *seen = seen.max(*average);
        }
        self.planned = plan(&mut period, floors);
        let load = self.demand.max(SIGNED_MESSAGE_COST * self.signed_demand);
        let is_busy = load > FREE_MESSAGES_PER_SECOND;
        if let Some(latency) = median(&mut period.latencies, SAMPLES_MIN) {
            let beyond = |floor| latency.saturating_sub(floor + PIPELINE_DELAY);
            self.typical_queue = floors.own.map_or(Duration::ZERO, beyond);
        } else if !period.is_waiting {
            self.typical_queue = Duration::ZERO;
        }
        // The leader's fair queue lets small batches pass, so only the largest members may wait while those use up
        // the capacity. But one member's flood looks the same. So that counts only while messages are many.
        let seen = if is_busy {
            (self.typical_queue.max(period.leaders_queue), load)
        } else {
            (self.typical_queue, 0.0)
        };
        let crowd = if period.active >= CROWD_MEMBERS_MIN { period.active } else { 0 };
        let useful = Duration::from_secs_f64(crowd as f64 / MESSAGES_PER_SECOND_MIN);
        self.backoff = self.controller.next(period.length, seen, useful.min(SEND_INTERVAL_MAX));
    }
}

fn plan(period: &mut Period, floors: &Floors) -> Duration {
    let asked = interval_for(period.demand);
    // A few busy members need less: at this interval they cannot pass the free rate. Some may have
    // several streams, though.
    let enough = Duration::from_secs_f64(period.senders as f64 / FREE_MESSAGES_PER_SECOND);
    let needed = enough.clamp(asked / 2, asked);
    let lead = floors.farthest.zip(floors.own).map_or(Duration::ZERO, |(far, own)| far - own);
    let spare = lead.mul_f64(LEAD_SPENT);
    let planned = if floors.is_hurried {
        needed.min(FARTHEST_INTERVAL_MAX + spare).min(ORDINARY_INTERVAL_MAX)
    } else {
        let for_signatures = interval_for(SIGNED_MESSAGE_COST * period.signed_demand);
        let wanted = (needed + needed.saturating_sub(UNSTRETCHED)).max(for_signatures);
        wanted.min(needed.min(FARTHEST_INTERVAL_MAX) + spare)
    };
    // The demand counts only what has been read. A gateway that is too slow to read is late with its keep-alives by
    // a round of its streams, and a message that came sooner would only wait for its turn.
    let round = median(&mut period.lateness, 2).filter(|it| *it > LATENESS_MIN);
    planned.max(round.unwrap_or_default().min(ORDINARY_INTERVAL_MAX))
}

/// The lower median, since a member that does not read its responses makes its own late.
fn median(samples: &mut [Duration], count_min: usize) -> Option<Duration> {
    let count = samples.len();
    (count >= count_min).then(|| *samples.select_nth_unstable((count - 1) / 2).1)
}

/// The interval for members that would send this many messages a second.
fn interval_for(demand: f64) -> Duration {
    INTERVAL_PER_EXCESS.mul_f64((demand - FREE_MESSAGES_PER_SECOND).max(0.0))
}
