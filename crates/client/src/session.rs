//! When a [session](crate::Freshness::Session) read may be answered by one replica alone.
//!
//! The token is the highest height that the application has been told of, but it is told of some
//! things with no height: what its earlier runs were told, and every error, such as a conflict. Only a
//! linearizable read that began afterwards raises the token above those.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// The highest block that the application has been told of, and that no recovery is known to have lost.
#[derive(Default)]
pub struct Token(Mutex<Heights>);

#[derive(Default)]
struct Heights {
    highest: u64,
    /// The highest since the token was first doubted. A void token would hide it.
    since_doubt: Option<u64>,
    /// How many doubts have been settled.
    settled: u64,
}

/// Shows that a read began while the token was in doubt.
#[derive(Clone, Copy)]
pub(crate) struct Doubt(u64);

impl Token {
    pub(crate) fn get(&self) -> u64 {
        self.0.lock().highest
    }

    pub(crate) fn raise(&self, height: u64) {
        let heights = &mut *self.0.lock();
        heights.highest = heights.highest.max(height);
        heights.since_doubt = heights.since_doubt.map(|it| it.max(height));
    }

    /// The cluster has refused the token, and a linearizable read is about to begin.
    pub(crate) fn doubt(&self) -> Doubt {
        let heights = &mut *self.0.lock();
        heights.since_doubt.get_or_insert(0);
        Doubt(heights.settled)
    }

    /// That read has found `height`, which covers all that was told before it and was kept.
    pub(crate) fn settle(&self, doubt: Doubt, height: u64) {
        let heights = &mut *self.0.lock();
        if let Some(since) = heights.since_doubt.take_if(|_| doubt.0 == heights.settled) {
            heights.highest = height.max(since);
            heights.settled += 1;
        }
    }
}

/// Counts what the application was told with no height, and how much of that the token covers.
pub(crate) struct Coverage {
    told: AtomicU64,
    covered: AtomicU64,
}

/// A read that has begun.
#[derive(Clone, Copy)]
pub(crate) struct ReadStart {
    /// What its request carries. Without one it is linearizable.
    pub(crate) token: Option<u64>,
    /// What its height will cover.
    covers: u64,
    /// Set if the cluster has just refused the session's token.
    pub(crate) doubt: Option<Doubt>,
}

impl Coverage {
    /// What earlier runs were told counts as one.
    pub(crate) fn new() -> Self {
        Self { told: AtomicU64::new(1), covered: AtomicU64::new(0) }
    }

    /// Notes that the application is about to be told something that has no height.
    pub(crate) fn miss(&self) {
        self.told.fetch_add(1, Ordering::SeqCst);
    }

    /// Whether a token that is read after this call covers all that the application was told.
    pub(crate) fn is_complete(&self) -> bool {
        self.told.load(Ordering::SeqCst) <= self.covered.load(Ordering::SeqCst)
    }

    pub(crate) fn begin(&self, token: Option<u64>) -> ReadStart {
        let covers = if token.is_none() { self.told.load(Ordering::SeqCst) } else { 0 };
        ReadStart { token, covers, doubt: None }
    }

    /// The token must already have been raised to the read's height.
    pub(crate) fn finish(&self, read: ReadStart) {
        self.covered.fetch_max(read.covers, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_is_lowered_covers_what_was_told_during_the_read() {
        let token = Token::default();
        token.raise(200);
        let first = token.doubt();
        token.raise(12);
        let second = token.doubt();
        token.settle(first, 10);
        assert_eq!(token.get(), 12);

        // A slow read knows nothing of what was told between one doubt and the next.
        token.raise(15);
        let third = token.doubt();
        token.settle(second, 12);
        assert_eq!(token.get(), 15);
        token.settle(third, 3);
        assert_eq!(token.get(), 3, "a second recovery");
    }

    #[test]
    fn only_a_linearizable_read_that_began_later_covers_an_answer_without_a_height() {
        let coverage = Coverage::new();
        coverage.finish(coverage.begin(Some(5)));
        assert!(!coverage.is_complete());
        let early = coverage.begin(None);
        coverage.miss();
        coverage.finish(early);
        assert!(!coverage.is_complete());
        coverage.finish(coverage.begin(None));
        assert!(coverage.is_complete());
    }
}
