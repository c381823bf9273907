//! How much of the replica one member can tie up.
//!
//! The replica bounds the batches that it holds. These bounds cover what a call holds before and
//! after that: its buffers, its unread answers, and its place in the queue for the history.

use std::{collections::HashMap, sync::Arc};

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{MemberId, MemberKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Service, retryable};

/// Something that a member may have only so many of at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Use {
    /// A call of any kind, from its first byte until the last of its response has left.
    Call,
    /// An open `Submit` stream or feed.
    Stream,
    /// A batch that is being uploaded or settled outside a stream.
    Batch,
    /// A read of the history, running or queued.
    History,
    /// A look at the state. Blocks wait behind these, and other members behind their answers, so
    /// there are few, and the rest wait their turn.
    Look,
}

impl Use {
    fn bound(self) -> (usize, &'static str) {
        match self {
            Self::Call => (8192, "calls in flight"),
            Self::Stream => (128, "open streams"),
            Self::Batch => (512, "single batches in flight"),
            Self::History => (32, "history reads in flight"),
            Self::Look => (16, "looks at the state"),
        }
    }
}

/// Holds only members that have shown a good key, so it is no larger than the ledger's own table.
#[derive(Default)]
pub(super) struct Quotas(Mutex<HashMap<(Holder, Use), Arc<Semaphore>>>);

/// A member, or all strangers together.
type Holder = Option<MemberId>;

impl Quotas {
    pub(super) fn take(&self, member: MemberId, of: Use) -> Result<OwnedSemaphorePermit, Problem> {
        let (max, what) = of.bound();
        self.of(Some(member), of).try_acquire_owned().map_err(|_| {
            let detail = format!("a member may have at most {max} {what} on one replica");
            retryable(ProblemCode::Overloaded, detail)
        })
    }

    /// Waits until the holder has one of its quota free.
    pub(super) async fn wait_for(&self, holder: Holder, of: Use) -> OwnedSemaphorePermit {
        self.of(holder, of).acquire_owned().await.expect("a quota is never closed")
    }

    fn of(&self, holder: Holder, of: Use) -> Arc<Semaphore> {
        let fresh = || Arc::new(Semaphore::new(of.bound().0));
        self.0.lock().entry((holder, of)).or_insert_with(fresh).clone()
    }
}

impl Service {
    /// Takes one of the key's member's quota. A transport calls this before it reads a large body.
    pub(crate) async fn reserve(
        &self,
        key: &MemberKey,
        of: Use,
    ) -> Result<OwnedSemaphorePermit, Problem> {
        self.screen(key).await?;
        self.quotas.take(key.identity.member, of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_uses_up_a_quota_takes_nothing_from_the_others() {
        let (quotas, greedy) = (Quotas::default(), MemberId(1));
        let mut held: Vec<_> = (0..).map_while(|_| quotas.take(greedy, Use::Stream).ok()).collect();
        assert_eq!(held.len(), Use::Stream.bound().0);
        assert!(quotas.take(MemberId(2), Use::Stream).is_ok());
        assert!(quotas.take(greedy, Use::History).is_ok());
        held.pop();
        assert!(quotas.take(greedy, Use::Stream).is_ok());
    }
}
