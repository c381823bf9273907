//! Proof that the history is elsewhere, which dropping a replica and erasing its disk both need.

use futures_util::future::join_all;
use kestrel_types::ReplicaSet;
use tokio::time::timeout;

use super::{ANSWER_MAX, Session};

/// What some replicas have shown of their histories. One that does not serve has shown nothing.
pub(crate) struct Holders {
    asked: ReplicaSet,
    /// How many hold every retained block.
    pub(super) whole: usize,
    lacking: usize,
}

impl Holders {
    pub(in crate::member) async fn among(session: &Session, asked: ReplicaSet) -> Self {
        let ask = async |id| {
            let replica = session.client.pinned(id);
            // An emptied replica misses no block until it has caught up, which a read shows.
            replica.next_roster().await.ok()?;
            replica.has_whole_history().await.ok()
        };
        let answers = join_all(asked.iter().map(|id| timeout(ANSWER_MAX, ask(id)))).await;
        let count = |answer| answers.iter().filter(|it| **it == Ok(Some(answer))).count();
        Self { asked, whole: count(true), lacking: count(false) }
    }

    /// Whether a majority holds the whole history, and no other is known to need a block.
    pub(super) fn are_enough(&self) -> bool {
        self.whole >= self.asked.quorum() && self.lacking == 0
    }

    /// What to do with replicas that have been dropped, if these are the voters.
    pub(crate) fn advice(&self) -> &'static str {
        if self.are_enough() {
            "stop each dropped replica, erase its disk and destroy its key"
        } else {
            "stop each dropped replica and destroy its key, but keep its disk until `kestrel status` \
             shows that the voters lack no history"
        }
    }
}
