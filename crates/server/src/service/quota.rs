//! How much of the replica one member can tie up.
//!
//! The replica bounds the batches that it holds, and a member's [budget](crate::budget) bounds its
//! memory and CPU time. These bounds cover its places in the queues that members share.

use std::{collections::HashMap, sync::Arc};

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{MemberId, MemberKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Service, retryable};
use crate::usage::{Party, Usage};

/// Something that a member may have only so many of at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Use {
    /// An open `Submit` stream or feed.
    Stream,
    /// A batch that is being uploaded or settled outside a stream.
    Batch,
    /// A read of the history, running or queued.
    History,
    /// One of the threads that read the history. A read is charged only once it has run, so a
    /// member may have few that are not yet paid for, and the rest wait their turn.
    Scan,
    /// A receipt that is being made. It holds a whole block, and the rest wait their turn.
    Receipt,
    /// A look at the state. Blocks wait behind these, and other members behind their answers, so
    /// there are few, and the rest wait their turn.
    Look,
}

impl Use {
    fn bound(self, member: MemberId) -> (usize, &'static str) {
        match self {
            Self::Stream => (128, "open streams"),
            Self::Batch => (512, "single batches in flight"),
            Self::History => (32, "history reads in flight"),
            Self::Scan if member == MemberId::OPERATOR => (32, "scans"),
            Self::Scan => (2, "scans"),
            Self::Receipt => (8, "receipts"),
            Self::Look => (16, "looks at the state"),
        }
    }
}

/// Holds only members that have shown a good key, so it is no larger than the ledger's own table.
pub(super) struct Quotas {
    taken: Mutex<HashMap<(MemberId, Use), Arc<Semaphore>>>,
    usage: Usage,
}

impl Quotas {
    pub(super) fn new(usage: Usage) -> Self {
        Self { taken: Mutex::default(), usage }
    }

    pub(super) fn take(&self, member: MemberId, of: Use) -> Result<OwnedSemaphorePermit, Problem> {
        let (max, what) = of.bound(member);
        self.of(member, of).try_acquire_owned().map_err(|_| {
            self.usage.refuse(Party::Member(member), "too_many_calls");
            let detail = format!("a member may have at most {max} {what} on one replica");
            retryable(ProblemCode::Overloaded, detail)
        })
    }

    /// Waits until the member has one of its quota free.
    pub(super) async fn wait_for(&self, member: MemberId, of: Use) -> OwnedSemaphorePermit {
        self.of(member, of).acquire_owned().await.expect("a quota is never closed")
    }

    fn of(&self, member: MemberId, of: Use) -> Arc<Semaphore> {
        let fresh = || Arc::new(Semaphore::new(of.bound(member).0));
        self.taken.lock().entry((member, of)).or_insert_with(fresh).clone()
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
        let (quotas, greedy) = (Quotas::new(Usage::default()), MemberId(1));
        let mut held: Vec<_> = (0..).map_while(|_| quotas.take(greedy, Use::Stream).ok()).collect();
        assert_eq!(held.len(), Use::Stream.bound(greedy).0);
        assert!(quotas.take(MemberId(2), Use::Stream).is_ok());
        assert!(quotas.take(greedy, Use::History).is_ok());
        held.pop();
        assert!(quotas.take(greedy, Use::Stream).is_ok());
    }
}
