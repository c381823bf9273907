//! How much longer a gateway makes the send interval while a crowd's batches queue.
//!
//! Thousands of members send mostly batches of one, and each costs packets, a message and a signature on every
//! replica. So the cluster's capacity depends on the interval, and a queue is a reason to lengthen it. The
//! backoff grows by a factor towards twice the queueing delay. Once that is gone, the rate of messages that it
//! allows rises by a constant, as a TCP window does (AIMD).

use std::time::Duration;

use kestrel_api::{ORDINARY_INTERVAL_MAX, SEND_INTERVAL_MAX};

/// The rates of change are for a period of this length.
const STEP: Duration = Duration::from_millis(50);
/// It begins low, so that the late answers after an election cost next to nothing.
const INITIAL: Duration = Duration::from_millis(8);
const GROWTH: f64 = 1.5;
/// While the load lasts, each member may send this many more messages a second.
const RATE_INCREASE: f64 = 0.08;
/// Once it has gone, or the interval is ordinary, the backoff shrinks by this factor and this time.
const DECAY: f64 = 0.97;
const DECAY_MIN: Duration = Duration::from_millis(2);
/// A batch that takes this much longer than the network's floor has queued.
const QUEUED_AFTER: Duration = Duration::from_millis(75);
/// Fewer active members send few enough messages at the ordinary interval.
const MEMBERS_MIN: usize = 500;
/// The median of fewer members' delays could be set by those that do not read their responses.
const SAMPLES_MIN: usize = 16;
/// The fair queue lets small batches pass, so only the largest members may wait while those use up the
/// capacity. But one member's flood looks the same. So that counts only above this many messages a second.
const CROWDED_MESSAGES_PER_SECOND: f64 = 10_000.0;
/// Fewer messages than this would save nothing more.
const MESSAGES_PER_SECOND_MIN: f64 = 3000.0;

/// What a gateway has seen in one period.
#[derive(Default)]
pub(crate) struct Period {
    pub(crate) length: Duration,
    /// The members that have sent anything lately.
    pub(crate) members: usize,
    /// No member counts for more than one in each [`STEP`].
    pub(crate) messages: f64,
    /// For each member that had a reply, the least time that one took beyond the network's floor.
    pub(crate) delays: Vec<Duration>,
    /// The same for the oldest batch that is not final.
    pub(crate) oldest: Duration,
}

impl Period {
    pub(crate) fn count(&mut self, batches: u32) {
        self.messages += f64::from(batches).min(self.length.div_duration_f64(STEP));
    }
}

/// The backoff after a period, in which the send interval was at least `ordinary`.
pub(crate) fn next(backoff: Duration, ordinary: Duration, period: Period) -> Duration {
    let Period { length, members, messages, mut delays, oldest } = period;
    let (steps, middle) = (length.div_duration_f64(STEP), delays.len() / 2);
    let median = (delays.len() >= SAMPLES_MIN).then(|| *delays.select_nth_unstable(middle).1);
    let is_crowded = messages > CROWDED_MESSAGES_PER_SECOND * length.as_secs_f64();
    // An old batch shows a queue only while others are answered. In an election it shows none.
    let delay = median.map(|median| if is_crowded { median.max(oldest) } else { median });
    let target = match delay {
        _ if members < MEMBERS_MIN => Duration::ZERO,
        Some(delay) if delay > QUEUED_AFTER => (2 * delay)
            .min(Duration::from_secs_f64(members as f64 / MESSAGES_PER_SECOND_MIN))
            .min(SEND_INTERVAL_MAX),
        // Nothing is answered, which says neither that the interval is too short nor that it is too long.
        None if oldest > QUEUED_AFTER => backoff,
        _ => Duration::ZERO,
    };
    let highest = backoff.max(INITIAL).mul_f64(GROWTH.powf(steps.min(3.0)));
    let lowest = if ordinary.is_zero() || backoff <= ORDINARY_INTERVAL_MAX {
        backoff.mul_f64(DECAY.powf(steps)).saturating_sub(DECAY_MIN.mul_f64(steps))
    } else {
        backoff.div_f64(1.0 + RATE_INCREASE * steps * backoff.as_secs_f64())
    };
    target.clamp(lowest, highest)
}
