//! When a [session](crate::Freshness::Session) read may be answered by one replica alone.
//!
//! The token is the highest height that the application has been told of, but it is told of some
//! things with no height: what its earlier runs were told, and every error, such as a conflict. Only a
//! linearizable read that began afterwards raises the token above those.

use std::sync::atomic::{AtomicU64, Ordering};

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
    /// The session's token, if the cluster has just refused that.
    pub(crate) refused: Option<u64>,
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
        ReadStart { token, covers, refused: None }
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
