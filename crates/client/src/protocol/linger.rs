//! When the next message may leave. No IO: time is passed in.
//!
//! Holding a request back saves a message only if another joins it meanwhile. So a client lingers
//! only while requests keep coming faster than one for each linger, or when its replica asks.
//!
//! The replica's send interval runs from a message's first request, and not from the message before. No request waits
//! longer for that, and it makes up to a third fewer messages. As in Nagle's algorithm, an ordinary interval holds
//! back only a request that came while another was unanswered, so a caller that pays one by one loses nothing.
//!
//! It also lingers while its own batches queue in the cluster. A batch costs every replica far more than a
//! request in it, so small ones would lower the capacity just when that is short, and keep the queue long.

use std::time::{Duration, Instant};

use kestrel_api::ORDINARY_INTERVAL_MAX;

/// How many requests may come too closely together before that is taken for more than chance.
const CHANCE_REQUESTS: u32 = 8;
/// An answer that takes longer than this has waited in a queue, on any network.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(400);
/// Messages are then apart by half of that wait, up to this.
const BACKOFF_MAX: Duration = Duration::from_millis(250);
/// A message of this many requests would gain little from more.
const AMPLE_REQUESTS: usize = 64;

pub(crate) struct Linger {
    length: Duration,
    /// The time between messages that the current replica last asked for.
    pub(crate) send_interval: Duration,
    /// When the recent requests would all have left, at one for each `length`.
    caught_up_at: Instant,
    until: Instant,
    /// When the last message left, and whether it was small.
    sent_at: Option<Instant>,
    was_small: bool,
    /// When the last reply came, and how long it took.
    pub(crate) replied_at: Instant,
    pub(crate) last_wait: Duration,
}

impl Linger {
    pub(crate) fn new(now: Instant, length: Duration) -> Self {
        Self {
            length,
            send_interval: Duration::ZERO,
            caught_up_at: now,
            until: now,
            sent_at: None,
            was_small: false,
            replied_at: now,
            last_wait: Duration::ZERO,
        }
    }

    /// Nothing leaves before this. The oldest batch that the replica holds was sent at `oldest`.
    ///
    /// Only a queue makes both that batch and the last reply late. In an outage the last reply was prompt,
    /// and after one the oldest batch is young.
    pub(crate) fn until(&self, oldest: Option<Instant>) -> Instant {
        let Some((sent_at, oldest)) = self.sent_at.filter(|_| self.was_small).zip(oldest) else {
            return self.until;
        };
        let wait = sent_at.saturating_duration_since(oldest).min(self.last_wait);
        self.until.max(sent_at + (wait.saturating_sub(LATE_AFTER) / 2).min(BACKOFF_MAX))
    }

    /// Whether the replica asks for more than a full message need wait.
    pub(crate) fn is_long(&self) -> bool {
        self.send_interval > ORDINARY_INTERVAL_MAX
    }

    /// A message whose `first` request came then waits until this, unless it is full. The replica `owes` a reply.
    pub(crate) fn fills_until(&self, first: Instant, owes: bool) -> Instant {
        let is_held = self.is_long() || owes || first < self.replied_at;
        if is_held { first + self.send_interval } else { first }
    }

    /// Nothing leaves before `until`.
    pub(crate) fn hold(&mut self, until: Instant) {
        self.until = self.until.max(until);
    }

    pub(crate) fn sent(&mut self, now: Instant, requests: usize) {
        (self.sent_at, self.was_small) = (Some(now), requests < AMPLE_REQUESTS);
        let chance = self.length * CHANCE_REQUESTS;
        let added = self.length.saturating_mul(requests.try_into().unwrap_or(u32::MAX));
        let behind = self.caught_up_at.saturating_duration_since(now).saturating_add(added);
        self.caught_up_at = now + behind.min(2 * chance);
        let asked = self.send_interval.min(ORDINARY_INTERVAL_MAX);
        self.until = now + if behind > chance { self.length.max(asked) } else { asked };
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
            assert_eq!(linger.until(None) - now, ms(wait_ms), "{requests} after {after_ms} ms");
        }
    }

    #[test]
    fn an_ordinary_interval_holds_back_only_a_request_that_came_while_another_was_unanswered() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        for (asked_ms, owes, replied_ms, wait_ms) in
            [(20, false, 0, 0), (20, true, 0, 20), (20, false, 105, 20), (90, false, 0, 90)]
        {
            let (mut linger, first) = (Linger::new(start, ms(1)), start + ms(100));
            (linger.send_interval, linger.replied_at) = (ms(asked_ms), start + ms(replied_ms));
            assert_eq!(linger.fills_until(first, owes) - first, ms(wait_ms));
        }
    }

    #[test]
    fn small_messages_back_off_only_while_the_oldest_batch_and_the_last_reply_are_both_late() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        for (requests, oldest_ms, last_wait_ms, wait_ms) in [
            (1, 600, 700, 100),
            (1, 9000, 9000, 250),
            (1, 9000, 120, 0),
            (1, 120, 9000, 0),
            (AMPLE_REQUESTS, 9000, 9000, 0),
        ] {
            let (mut linger, now) = (Linger::new(start, Duration::ZERO), start + ms(oldest_ms));
            linger.last_wait = ms(last_wait_ms);
            linger.sent(now, requests);
            assert_eq!(linger.until(Some(start)) - now, ms(wait_ms));
            assert_eq!(linger.until(None), now, "nothing waits after a failover");
        }
    }
}
