//! Keeps a single batch from being refused for ever while its member's newer ones pass.
//!
//! Such a batch cannot wait for room, so it gets in only if it happens to arrive when there is some. Keeping room
//! for it would hold up the others, since its caller may never return. Instead, a batch that does return may pass
//! its member's limits on load. One of each member's does so at a time.

use std::{collections::VecDeque, time::Duration};

use kestrel_replica::CallId;
use kestrel_types::Seq;

/// A batch may overdraw once this long has passed since it was first refused.
const WAIT: Duration = Duration::from_secs(1);
const REFUSALS_MAX: usize = 64;

/// What stays the same when a batch is dated and signed anew: its client's number, and that of its last request.
pub(crate) type BatchName = (u64, Option<Seq>);

#[derive(Default)]
pub(crate) struct Overdraft {
    /// The batches that were lately refused for load, and when first, oldest first.
    refused: VecDeque<(BatchName, Duration)>,
    holder: Option<CallId>,
}

impl Overdraft {
    pub(crate) fn allows(&self, batch: BatchName, now: Duration) -> bool {
        self.holder.is_none() && self.refused_at(batch).is_some_and(|at| at + WAIT <= now)
    }

    pub(crate) fn on_refused(&mut self, batch: BatchName, now: Duration) {
        if self.refused_at(batch).is_none() {
            if self.refused.len() == REFUSALS_MAX {
                self.refused.pop_front();
            }
            self.refused.push_back((batch, now));
        }
    }

    /// The batch is let in, and holds the overdraft until its reply.
    pub(crate) fn take(&mut self, batch: BatchName, call: CallId) {
        self.refused.retain(|(name, _)| *name != batch);
        self.holder = Some(call);
    }

    pub(crate) fn on_reply(&mut self, call: CallId) {
        self.holder.take_if(|holder| *holder == call);
    }

    fn refused_at(&self, batch: BatchName) -> Option<Duration> {
        self.refused.iter().find(|(name, _)| *name == batch).map(|(_, at)| *at)
    }
}
