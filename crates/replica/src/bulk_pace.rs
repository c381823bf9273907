//! How much of a link is given to snapshots, pulled blocks and old history.
//!
//! Nobody but the replica that asks waits for those. So they get what the members' traffic leaves of most
//! of the link, but no more than half of it, and about a tenth however busy it is.

use std::time::Duration;

use kestrel_types::TokenBucket;

/// The part of the link that bulk may take.
const BULK_PART_MAX: f64 = 0.5;
/// Likewise together with the members' traffic. Packets' headers and answers to members need the rest.
const TOTAL_PART_MAX: f64 = 0.85;
/// That traffic holds bulk back by at most this many times its last piece. So a replica still catches up
/// while the link is full, or carries more than it is believed to.
const PIECES_OWED_MAX: f64 = 7.0;

/// The pace of bulk traffic in one direction of a link. Times are measured from any fixed moment.
pub struct BulkPace {
    bulk: TokenBucket,
    total: TokenBucket,
    /// How much more of the members' traffic may delay the next piece.
    allowance: f64,
}

impl BulkPace {
    /// A piece may go up to `slack` ahead of the pace, to make up for a timer that was late.
    pub fn new(link_bytes_per_second: u64, slack: Duration) -> Self {
        let [bulk, total] = [BULK_PART_MAX, TOTAL_PART_MAX].map(|part| {
            let rate = link_bytes_per_second as f64 * part;
            TokenBucket::new(rate, rate * slack.as_secs_f64())
        });
        Self { bulk, total, allowance: 0.0 }
    }

    /// How long the next piece must wait.
    pub fn wait(&self, now: Duration) -> Duration {
        self.bulk.wait_for(now, 0.0).max(self.total.wait_for(now, 0.0))
    }

    /// Counts a piece of bulk.
    pub fn on_bulk(&mut self, now: Duration, bytes: usize) {
        self.bulk.charge(now, bytes as f64);
        self.total.charge(now, bytes as f64);
        self.allowance = PIECES_OWED_MAX * bytes as f64;
    }

    /// Counts traffic for which members wait.
    pub fn on_urgent(&mut self, now: Duration, bytes: usize) {
        let counted = self.allowance.min(bytes as f64);
        self.allowance -= counted;
        self.total.charge(now, counted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_gets_what_the_members_leave_between_a_tenth_and_half_of_the_link() {
        const LINK: usize = 125_000_000;
        const PIECE: usize = 62_500;
        const STEPS: usize = 10_000;
        for (urgent_percent, bulk_percent) in [(0, 50), (30, 50), (55, 30), (70, 15), (300, 11)] {
            let (mut pace, mut sent) = (BulkPace::new(LINK as u64, Duration::from_millis(2)), 0);
            for now in (0..STEPS as u64).map(|step| Duration::from_micros(100 * step)) {
                pace.on_urgent(now, LINK / STEPS * urgent_percent / 100);
                if pace.wait(now).is_zero() {
                    pace.on_bulk(now, PIECE);
                    sent += PIECE;
                }
            }
            let percent = (100.0 * sent as f64 / LINK as f64).round() as usize;
            assert_eq!(percent, bulk_percent, "beside {urgent_percent}%");
        }
    }
}
