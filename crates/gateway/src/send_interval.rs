//! How long members are asked to leave between their messages.
//!
//! A message costs as much CPU as some fifty transfers, at both ends. A member cannot tell when it
//! should wait to fill one: its own rate may be the same whether the gateway is idle or swamped.
//! So the gateway works out how many messages it *would* get if nobody waited, and asks for a pause
//! that grows with that. The figure does not depend on the pause, so the two cannot chase each
//! other. Each member counts only up to a bound, so one that floods cannot slow the rest.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kestrel_api::SEND_INTERVAL_MAX;
use kestrel_types::MemberId;

/// The demand is measured anew this often.
const PERIOD: Duration = Duration::from_millis(50);
/// A client batches by itself what it would send faster than this.
const MEMBER_MESSAGES_PER_SECOND_MAX: f64 = 2000.0;
/// What a gateway takes with no pause, at the cost of about a third of a core.
const FREE_MESSAGES_PER_SECOND: f64 = 12_000.0;
/// What each message a second beyond that adds to the pause.
const PAUSE_PER_EXCESS: Duration = Duration::from_nanos(500);

/// Works out the interval for all of a gateway's members.
pub struct SendInterval {
    since: Instant,
    /// What each member has sent since then.
    requests: BTreeMap<MemberId, usize>,
    pause: Duration,
}

impl SendInterval {
    /// For a gateway that has just started.
    pub fn new(now: Instant) -> Self {
        Self { since: now, requests: BTreeMap::new(), pause: Duration::ZERO }
    }

    /// Takes note of a member's requests.
    pub fn count(&mut self, member: MemberId, requests: usize) {
        *self.requests.entry(member).or_default() += requests;
    }

    /// The interval to ask for.
    pub fn get(&mut self, now: Instant) -> Duration {
        let period = now.saturating_duration_since(self.since);
        if period >= PERIOD {
            let rates = std::mem::take(&mut self.requests)
                .into_values()
                .map(|sent| sent as f64 / period.as_secs_f64());
            let demand: f64 = rates.map(|rate| rate.min(MEMBER_MESSAGES_PER_SECOND_MAX)).sum();
            let excess = (demand - FREE_MESSAGES_PER_SECOND).max(0.0);
            (self.since, self.pause) =
                (now, PAUSE_PER_EXCESS.mul_f64(excess).min(SEND_INTERVAL_MAX));
        }
        self.pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_of_busy_members_is_asked_to_pause_and_only_while_it_lasts() {
        #[expect(clippy::disallowed_methods, reason = "only differences matter")]
        let mut now = Instant::now();
        let mut interval = SendInterval::new(now);
        for (members, rate_each, pause) in [
            (100, 100, Duration::ZERO),
            (1, 1_000_000, Duration::ZERO),
            (100, 200, Duration::from_millis(4)),
            (1000, 1000, SEND_INTERVAL_MAX),
            (0, 0, Duration::ZERO),
        ] {
            (0..members).for_each(|member| interval.count(MemberId(member), rate_each));
            now += Duration::from_secs(1);
            assert_eq!(interval.get(now), pause, "{members} members at {rate_each}/s");
        }
    }
}
