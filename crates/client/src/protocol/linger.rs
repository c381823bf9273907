//! When the next message may leave. No IO: time is passed in.
//!
//! Holding a request back saves a message only if another joins it meanwhile. So a client lingers
//! only while requests keep coming faster than one for each linger, or when its replica asks.

use std::time::{Duration, Instant};

/// How many requests may come too closely together before that is taken for more than chance.
const CHANCE_REQUESTS: u32 = 8;

pub(crate) struct Linger {
    length: Duration,
    /// The time between messages that the current replica last asked for.
    pub(crate) send_interval: Duration,
    /// When the recent requests would all have left, at one for each `length`.
    caught_up_at: Instant,
    until: Instant,
}

impl Linger {
    pub(crate) fn new(now: Instant, length: Duration) -> Self {
        Self { length, send_interval: Duration::ZERO, caught_up_at: now, until: now }
    }

    /// Nothing leaves before this.
    pub(crate) fn until(&self) -> Instant {
        self.until
    }

    pub(crate) fn sent(&mut self, now: Instant, requests: usize) {
        let chance = self.length * CHANCE_REQUESTS;
        let added = self.length.saturating_mul(requests.try_into().unwrap_or(u32::MAX));
        let behind = self.caught_up_at.saturating_duration_since(now).saturating_add(added);
        self.caught_up_at = now + behind.min(2 * chance);
        self.until = now
            + if behind > chance {
                self.length.max(self.send_interval)
            } else {
                self.send_interval
            };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_waits_only_in_dense_traffic_or_when_asked() {
        let (mut now, ms) = (Instant::now(), Duration::from_millis);
        let mut linger = Linger::new(now, ms(1));
        for (after_ms, requests, asked_ms, wait_ms) in [
            (0, 1, 0, 0),
            (0, 7, 0, 0),
            (0, 1, 0, 1),
            (1, 100_000, 0, 1),
            (1, 1, 0, 1),
            (10, 1, 0, 0),
            (100, 1, 20, 20),
            (20, 1000, 20, 20),
        ] {
            now += ms(after_ms);
            linger.send_interval = ms(asked_ms);
            linger.sent(now, requests);
            assert_eq!(linger.until() - now, ms(wait_ms), "{requests} after {after_ms} ms");
        }
    }
}
