//! The token bucket behind every limit on a rate.

use std::time::Duration;

/// A token bucket that starts full and may be overdrawn, since many costs are known only once they
/// have been incurred. Times are measured from any fixed moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    per_second: f64,
    depth: f64,
    /// How far it was from full at `charged_at`.
    spent: f64,
    charged_at: Duration,
}

impl TokenBucket {
    /// A bucket that holds `depth` tokens and earns `per_second`.
    pub fn new(per_second: f64, depth: f64) -> Self {
        Self { per_second, depth, ..Self::default() }
    }

    /// How many tokens it holds when it is full.
    pub fn depth(&self) -> f64 {
        self.depth
    }

    /// Changes the rate and the depth. What was spent stays spent.
    pub fn resize(&mut self, per_second: f64, depth: f64) {
        (self.per_second, self.depth) = (per_second, depth);
    }

    /// Takes tokens, whether or not there are enough. An earlier time than the last earns nothing.
    pub fn charge(&mut self, now: Duration, tokens: f64) {
        self.spent = self.spent(now) + tokens;
        self.charged_at = self.charged_at.max(now);
    }

    /// Forgives any debt beyond this many tokens.
    pub fn limit_debt(&mut self, tokens: f64) {
        self.spent = self.spent.min(self.depth + tokens);
    }

    /// How far it is from full.
    pub fn spent(&self, now: Duration) -> f64 {
        let earned = now.saturating_sub(self.charged_at).as_secs_f64() * self.per_second;
        (self.spent - earned).max(0.0)
    }

    /// The tokens that it holds. A debt is negative.
    pub fn left(&self, now: Duration) -> f64 {
        self.depth - self.spent(now)
    }

    /// How long it takes to earn what it lacks of `tokens`.
    pub fn wait_for(&self, now: Duration, tokens: f64) -> Duration {
        let lacking = tokens - self.left(now);
        if lacking <= 0.0 {
            return Duration::ZERO;
        }
        Duration::try_from_secs_f64(lacking / self.per_second).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_repays_a_debt_at_its_rate_and_saves_no_more_than_its_depth() {
        let (mut bucket, at) = (TokenBucket::new(10.0, 20.0), Duration::from_secs);
        bucket.charge(at(100), 50.0);
        bucket.charge(at(90), 10.0);
        assert_eq!([101, 104, 200].map(|s| bucket.left(at(s))), [-30.0, 0.0, 20.0]);
        assert_eq!([101, 105].map(|s| bucket.wait_for(at(s), 10.0)), [at(4), at(0)]);
        bucket.limit_debt(5.0);
        assert_eq!(bucket.left(at(100)), -5.0);
        bucket.resize(0.0, 20.0);
        assert_eq!(bucket.wait_for(at(200), 0.0), Duration::MAX);
    }
}
