//! The checked tokens of the newest final blocks, so that most reads are checked without the history.

use std::sync::atomic::{AtomicU64, Ordering};

use kestrel_types::{Header, Height, ReadToken};

/// About half a minute of blocks at the highest rate, in 128 KiB.
const BLOCKS: u64 = 1 << 14;

/// A ring of tokens by height, which one thread writes and any may read.
pub struct RecentTokens {
    ring: Box<[AtomicU64]>,
    newest: AtomicU64,
}

impl Default for RecentTokens {
    fn default() -> Self {
        Self { ring: (0..BLOCKS).map(|_| AtomicU64::new(0)).collect(), newest: AtomicU64::new(0) }
    }
}

impl RecentTokens {
    /// Takes the next final header. No worker or client may have learned of its block yet.
    pub fn add(&self, header: &Header) {
        let ReadToken(token) = ReadToken::of(header);
        self.slot(header.height).store(token, Ordering::Release);
        self.newest.store(token, Ordering::Release);
    }

    pub(crate) fn newest(&self) -> ReadToken {
        ReadToken(self.newest.load(Ordering::Acquire))
    }

    pub(crate) fn at(&self, height: Height) -> Option<ReadToken> {
        Some(ReadToken(self.slot(height).load(Ordering::Acquire)))
            .filter(|it| it.height() == height)
    }

    fn slot(&self, height: Height) -> &AtomicU64 {
        &self.ring[(height.0 % BLOCKS) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_was_overwritten_is_not_taken_for_that_of_its_slot() {
        let [old, new] =
            [5, 5 + BLOCKS].map(|it| Header { height: Height(it), ..Header::default() });
        let tokens = RecentTokens::default();
        tokens.add(&old);
        assert_eq!(
            (tokens.at(old.height), tokens.at(new.height)),
            (Some(ReadToken::of(&old)), None)
        );
        tokens.add(&new);
        assert_eq!((tokens.at(old.height), tokens.newest()), (None, ReadToken::of(&new)));
    }
}
