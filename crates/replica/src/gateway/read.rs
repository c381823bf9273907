//! Reads that wait until the final state is fresh enough for them.
//!
//! Raft's read index would not make a read linearizable here, because a gateway can see a majority
//! of votes, and acknowledge a transfer, before the leader's commit index moves. So a read waits
//! for a barrier instead: anything of this gateway's that was first sent after the read arrived.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_types::Height;

use crate::{
    context::Context,
    interface::{CallId, Reply, Retry},
};

/// The most reads that may wait at once.
const READS_MAX: usize = 1 << 16;
/// How long each may wait while nothing moves for it.
const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Reads {
    /// Waiting for this number or a later one, in the order of both, each with its deadline.
    for_barrier: VecDeque<(u64, CallId, Duration)>,
    /// Waiting for the history to reach a height. The ledger is told of finality before it is.
    for_height: BTreeMap<(Height, CallId), Duration>,
    /// When something of this gateway's last became final. While that happens the barrier is on its
    /// way, however slow the pipeline is.
    moved_at: Duration,
    archived: Height,
}

impl Reads {
    pub(super) fn new(archived: Height) -> Self {
        let (for_barrier, for_height) = Default::default();
        Self { for_barrier, for_height, moved_at: Duration::ZERO, archived }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.for_barrier.is_empty() && self.for_height.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.for_barrier.len() + self.for_height.len() >= READS_MAX
    }

    pub(super) fn archived(&self) -> Height {
        self.archived
    }

    pub(super) fn wait_for_barrier(&mut self, call: CallId, number: u64, now: Duration) {
        self.for_barrier.push_back((number, call, now + TIMEOUT));
    }

    pub(super) fn wait_for_height(&mut self, call: CallId, height: Height, now: Duration) {
        self.for_height.insert((height, call), now + TIMEOUT);
    }

    /// What the gateway sent under `number` is final at `height`.
    pub(super) fn pass_barrier(&mut self, number: u64, height: Height, now: Duration) {
        self.moved_at = now;
        while let Some((_, call, _)) = self.for_barrier.pop_front_if(|read| read.0 <= number) {
            self.wait_for_height(call, height, now);
        }
    }

    pub(super) fn on_archived(&mut self, height: Height, cx: &mut Context<'_>) {
        self.archived = self.archived.max(height);
        while let Some(read) = self.for_height.first_entry()
            && read.key().0 <= self.archived
        {
            let ((_, call), _) = read.remove_entry();
            cx.reply(Reply::Readable(call, self.archived));
        }
    }

    pub(super) fn refuse_unordered(&mut self, cx: &mut Context<'_>) {
        for (_, call, _) in self.for_barrier.drain(..) {
            cx.reply(Reply::Retry(call, Retry::Stalled));
        }
    }

    pub(super) fn expire(&mut self, cx: &mut Context<'_>) {
        let now = cx.now;
        while self.moved_at + TIMEOUT <= now
            && let Some((_, call, _)) = self.for_barrier.pop_front_if(|read| read.2 <= now)
        {
            cx.reply(Reply::Retry(call, Retry::Stalled));
        }
        for ((_, call), _) in self.for_height.extract_if(.., |_, deadline| *deadline <= now) {
            cx.reply(Reply::Retry(call, Retry::Stalled));
        }
    }
}
