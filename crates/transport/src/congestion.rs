//! Congestion control for a path that may lose packets without being full.
//!
//! Reno and CUBIC take every loss for congestion, and at 1% allow a fifth of the peak load. So the
//! signal here is queueing delay, as in TCP Vegas and LEDBAT (RFC 6817), and loss counts only when
//! it is heavy, as in BBR's second version. The increase grows with the time since the last
//! decrease, as in H-TCP.
//!
//! Unlike TCP's (RFC 7661), the window also grows while it is not used. A follower sends little
//! until the moment that it is elected, and must then send a backlog at once.

use std::time::Duration;

use crate::DATAGRAM_BYTES_MAX;

const BYTES_MIN: u64 = 16 << 10;
const BYTES_AT_FIRST: u64 = 128 << 10;
const BYTES_MAX: u64 = 2 << 20;
/// A new path grows as one does that has been calm for this many rounds.
const CALM_ROUNDS_AT_FIRST: u64 = 32;
/// A round trip that stays this far above its base for a whole round shows a queue.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(15);
/// The base follows a longer route in about this many rounds.
const BASE_ROUNDS: u32 = 64;
const LOSS_SHARE_MAX: f64 = 0.1;
/// Loss is averaged over about this long, so that one short outage is not heavy loss.
const LOSS_MEMORY: Duration = Duration::from_millis(500);

/// The bytes that may be in flight on one path.
#[derive(Clone, Debug)]
pub struct Window {
    bytes: u64,
    calm_rounds: u64,
    /// The round after a decrease still shows the queue from before it.
    has_just_decreased: bool,
    /// The round trip with no queue in it.
    base: Duration,
    round: Round,
    /// Both fade over [`LOSS_MEMORY`].
    acknowledged_lately: f64,
    lost_lately: f64,
}

/// It ends when a packet that was sent after its start is acknowledged.
#[derive(Clone, Debug)]
struct Round {
    started: Duration,
    acknowledged: u64,
    round_trip_min: Duration,
}

impl Round {
    fn new(started: Duration) -> Self {
        Self { started, acknowledged: 0, round_trip_min: Duration::MAX }
    }
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: BYTES_AT_FIRST,
            calm_rounds: CALM_ROUNDS_AT_FIRST,
            has_just_decreased: false,
            base: Duration::MAX,
            round: Round::new(Duration::ZERO),
            acknowledged_lately: 0.0,
            lost_lately: 0.0,
        }
    }
}

impl Window {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// A packet that left at `sent` has been acknowledged. `round_trip` is the smoothed estimate.
    pub fn on_ack(&mut self, now: Duration, sent: Duration, bytes: u64, round_trip: Duration) {
        self.round.acknowledged += bytes;
        // Both overstate the path's delay: the sample when the peer held its acknowledgement back,
        // and the estimate for some time after a thread has been late.
        let sample = now.saturating_sub(sent);
        self.round.round_trip_min = self.round.round_trip_min.min(sample).min(round_trip);
        // The estimate begins as a guess, which may be too low.
        self.base = self.base.min(sample);
        if sent > self.round.started {
            self.end_round(now);
        }
    }

    /// Packets have been declared lost.
    pub fn on_loss(&mut self, bytes: u64) {
        self.lost_lately += bytes as f64;
    }

    /// All that was sent for several round trips is lost.
    pub fn on_persistent_loss(&mut self) {
        (self.bytes, self.calm_rounds) = (BYTES_MIN, 0);
    }

    fn end_round(&mut self, now: Duration) {
        let Round { started, acknowledged, round_trip_min } =
            std::mem::replace(&mut self.round, Round::new(now));
        let queue_delay = round_trip_min.saturating_sub(self.base);
        self.base += queue_delay / BASE_ROUNDS;

        self.acknowledged_lately += acknowledged as f64;
        let sent_lately = self.acknowledged_lately + self.lost_lately;
        let is_lossy = self.lost_lately > LOSS_SHARE_MAX * sent_lately + BYTES_MIN as f64;
        let kept = 1.0 / (1.0 + now.saturating_sub(started).div_duration_f64(LOSS_MEMORY));
        self.acknowledged_lately *= kept;
        self.lost_lately *= kept;

        if std::mem::take(&mut self.has_just_decreased) {
            return;
        }
        // A sender that stays within the least window has nothing to give back to a queue.
        if is_lossy || (queue_delay > QUEUE_DELAY_MAX && acknowledged > BYTES_MIN) {
            self.bytes = (self.bytes * 7 / 10).min(acknowledged).max(BYTES_MIN);
            self.has_just_decreased = true;
            (self.calm_rounds, self.lost_lately) = (0, 0.0);
        } else if queue_delay <= QUEUE_DELAY_MAX {
            self.calm_rounds += 1;
            self.bytes = (self.bytes + self.calm_rounds * DATAGRAM_BYTES_MAX as u64).min(BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: Duration = Duration::from_millis(80);

    /// Sends a whole window each round through a bottleneck that passes `capacity` bytes in a base
    /// round trip and queues `buffer` more. Returns the windows of the later rounds.
    fn windows(capacity: u64, buffer: u64, loss_percent: u64) -> Vec<u64> {
        let (mut window, mut now) = (Window::default(), BASE);
        let round = |_| {
            let (sent, bytes) = (now + Duration::from_nanos(1), window.bytes());
            let passed = (bytes - bytes * loss_percent / 100).min(capacity + buffer);
            let round_trip = BASE.mul_f64((passed as f64 / capacity as f64).max(1.0));
            now += round_trip;
            window.on_loss(bytes - passed);
            window.on_ack(now, sent, passed, round_trip);
            bytes
        };
        Vec::from_iter((0..1000).map(round)).split_off(100)
    }

    #[test]
    fn light_loss_leaves_the_window_open_and_heavy_loss_closes_it() {
        assert!(windows(u64::MAX / 2, 0, 5).iter().all(|&bytes| bytes == BYTES_MAX));
        assert!(windows(u64::MAX / 2, 0, 40).iter().all(|&bytes| bytes < 4 * BYTES_MIN));
    }

    #[test]
    fn one_prompt_packet_in_a_round_shows_that_there_is_no_queue() {
        let mut window = Window::default();
        for round in 1..100 {
            let smoothed = if round < 50 { BASE } else { 2 * BASE };
            let (before, sent) = (window.bytes(), 2 * round * BASE);
            window.on_ack(sent + BASE, sent, before, smoothed);
            assert!(window.bytes() >= before);
        }
    }

    #[test]
    fn a_first_guess_at_the_round_trip_is_not_taken_for_the_base() {
        let mut window = Window::default();
        for round in 1..100 {
            let smoothed = if round == 1 { BASE / 2 } else { BASE };
            let (before, sent) = (window.bytes(), 2 * round * BASE);
            window.on_ack(sent + BASE, sent, before, smoothed);
            assert!(window.bytes() >= before);
        }
    }

    #[test]
    fn the_window_stays_near_a_bottleneck_whether_it_queues_or_drops() {
        const CAPACITY: u64 = 400_000;
        for buffer in [0, 100 * CAPACITY] {
            let windows = windows(CAPACITY, buffer, 0);
            let is_near = |bytes: &u64| (CAPACITY * 6 / 10..CAPACITY * 3 / 2).contains(bytes);
            assert!(windows.iter().all(is_near), "{windows:?}");
        }
    }
}
