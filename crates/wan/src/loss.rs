//! Which packets a network loses.

use std::time::Duration;

/// The packets that are lost on the way from one site to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loss {
    /// Their share of all packets, from 0 to 1.
    pub share: f64,
    /// They are lost in outages of this length, which take everything on the path. If it is zero,
    /// each packet is lost independently.
    pub burst: Duration,
}

/// The losses of one path, as they unfold.
#[derive(Clone, Copy, Debug)]
pub struct LossProcess {
    loss: Loss,
    /// The end of the outage that is in progress or comes next.
    outage_end: Duration,
}

impl LossProcess {
    /// A path at time zero.
    pub fn new(loss: Loss) -> Self {
        Self { loss, outage_end: Duration::ZERO }
    }

    /// Whether a packet that is sent at `now` is lost. `uniform` draws from 0 up to 1.
    pub fn loses(&mut self, now: Duration, mut uniform: impl FnMut() -> f64) -> bool {
        let Loss { share, burst } = self.loss;
        if burst.is_zero() || share == 0.0 {
            return uniform() < share;
        }
        while self.outage_end <= now {
            // The calm between two outages is exponentially distributed.
            let calm_s = -(1.0 - uniform()).ln() * burst.as_secs_f64() * (1.0 - share) / share;
            self.outage_end += Duration::from_secs_f64(calm_s.min(1e9)) + burst;
        }
        now + burst >= self.outage_end
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// The fewest events are the 2,000 outages, whose count has a standard deviation of 2.2%.
    #[test]
    fn the_share_is_lost_singly_or_in_outages_of_the_given_length() {
        for (burst_ms, run_length) in [(0, 1.0), (20, 20.0)] {
            let loss = Loss { share: 0.01, burst: Duration::from_millis(burst_ms) };
            let (mut path, mut rng) = (LossProcess::new(loss), StdRng::seed_from_u64(0));
            let loses = |ms| path.loses(Duration::from_millis(ms), || rng.random());
            let fates = Vec::from_iter((0..4_000_000).map(loses));
            let lost = fates.iter().filter(|lost| **lost).count() as f64;
            let runs = fates.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
            assert!((lost / 40_000.0 - 1.0).abs() < 0.1, "{lost}");
            assert!((lost / runs / run_length - 1.0).abs() < 0.1, "{lost} in {runs} runs");
        }
    }
}
