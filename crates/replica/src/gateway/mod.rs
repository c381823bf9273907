//! The gateway: every replica's role towards its own members.
//!
//! A batch that admission control has let in goes to the leader through `forward`, and comes
//! back in a final block, from which `answer` makes the reply. Reads wait in `read`.
//!
//! A gateway holds back only what its link cannot spread. What the cluster cannot take yet waits at the
//! leader, which alone knows at once how much that is, and beyond a member's credit it waits at the client.

mod answer;
mod forward;
mod read;
mod unsealed;
mod watch;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use kestrel_types::{Header, Height, Term};

pub use self::answer::{answers_to, keep_decisions};
pub(crate) use self::forward::{STALLED_AFTER, Target};
use self::{forward::Forwarder, read::Reads, watch::Watch};
use crate::{
    config::Tuning,
    context::Context,
    interface::{CallId, Freshness, Reply, Retry, Submission},
    message::Endpoint,
};

/// What a refused reader is told to wait: about half a trip through the pipeline.
const RETRY_AFTER: Duration = Duration::from_millis(60);
/// A history that has shown no sign of work on its repeats for this long is stuck. One that is only
/// slow, or busy with another member's, reports after each turn, and a turn may wait for a cold disk.
/// So is one that takes this long to append a repeat's block, which no member's lookups can delay.
const HISTORY_STUCK_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Gateway {
    pub(crate) forwarder: Forwarder,
    pub(crate) watch: Watch,
    /// The batches that are final, and wait for the history's word on their repeats.
    resolving: BTreeSet<CallId>,
    /// When the history last worked on any of those, or was given the first.
    resolving_moved_at: Duration,
    /// The blocks of those batches that are not yet archived, and since when each is final.
    unarchived: VecDeque<(Height, Duration)>,
    reads: Reads,
    /// A parcel with a lower number is no barrier for recovery.
    barriers_from: u64,
}

impl Gateway {
    pub(crate) fn new(me: Endpoint, archived: Height, tuning: &Tuning) -> Self {
        Self {
            forwarder: Forwarder::new(me, tuning),
            watch: Watch::default(),
            resolving: BTreeSet::new(),
            resolving_moved_at: Duration::ZERO,
            unarchived: VecDeque::new(),
            reads: Reads::new(archived),
            barriers_from: 0,
        }
    }

    /// Takes a batch, or refuses it. `last` is the newest final header. Rules only get newer, so
    /// whichever block takes the batch can read all that its rules can. `certified` is the term of the
    /// newest certificate, which may be later: only from then on must every leader hold `last`.
    pub(crate) fn submit(
        &mut self,
        batch: Submission,
        last: &Header,
        certified: Term,
        cx: &mut Context<'_>,
    ) {
        if batch.rules_min > last.next_rules {
            cx.reply(batch.turn_away(Retry::NotInRules));
        } else if batch.after > last.height {
            cx.reply(batch.turn_away(Retry::Stalled));
        } else {
            if batch.after > Height(0) {
                self.forwarder.shun_terms_below(last.term.max(certified));
            }
            self.forwarder.push(batch);
        }
    }

    pub(crate) fn read(&mut self, call: CallId, freshness: Freshness, cx: &mut Context<'_>) {
        match freshness {
            Freshness::AtLeast(height) if height <= self.reads.archived() => {
                cx.reply(Reply::Readable(call, self.reads.archived()));
            }
            _ if self.reads.is_full() => {
                cx.reply(Reply::Retry(call, Retry::Overloaded(RETRY_AFTER)))
            }
            Freshness::AtLeast(height) => self.reads.wait_for_height(call, height, cx.now),
            Freshness::Linearizable => {
                self.reads.wait_for_barrier(call, self.forwarder.read_barrier(), cx.now);
            }
        }
    }

    /// Takes a linearizable read at an observer. It waits for the survey of this number, or a later one.
    pub(crate) fn read_after_survey(&mut self, call: CallId, number: u64, cx: &mut Context<'_>) {
        if self.reads.is_full() {
            return cx.reply(Reply::Retry(call, Retry::Overloaded(RETRY_AFTER)));
        }
        self.reads.wait_for_barrier(call, number, cx.now);
    }

    /// Nothing that was acknowledged before this survey lies above `height`.
    pub(crate) fn on_surveyed(&mut self, number: u64, height: Height, cx: &mut Context<'_>) {
        self.reads.pass_barrier(number, height, cx.now);
        self.reads.on_archived(self.reads.archived(), cx);
    }

    pub(crate) fn expire_reads(&mut self, cx: &mut Context<'_>) {
        self.reads.expire(cx);
    }

    /// Another process has run as this replica, perhaps after the barriers so far were ordered. They
    /// would not cover what it signed, so a new one is sent.
    pub(crate) fn void_barriers(&mut self) {
        self.barriers_from = self.forwarder.barrier();
    }

    /// A new timeline may have forgotten that a batch's key was revoked. So no batch from before it is
    /// passed on, and each must come in again, once the operator has opened the cluster.
    pub(crate) fn on_new_timeline(&mut self, cx: &mut Context<'_>) {
        for batch in self.forwarder.take_batches() {
            cx.reply(Reply::Retry(batch.call, Retry::Recovered));
        }
    }

    /// The replica has ceased to vote, and has answered all that its last epoch made final.
    pub(crate) fn on_released(&mut self, cx: &mut Context<'_>) {
        for batch in self.forwarder.take_batches() {
            cx.reply(Reply::Retry(batch.call, Retry::Released));
        }
    }

    /// A voter's reads wait for barriers and an observer's for surveys, so none outlives a change of role.
    pub(crate) fn on_new_role(&mut self, cx: &mut Context<'_>) {
        self.reads.refuse_unordered(cx);
    }

    pub(crate) fn on_archived(&mut self, height: Height, cx: &mut Context<'_>) {
        while self.unarchived.pop_front_if(|(waiting, _)| *waiting <= height).is_some() {}
        self.reads.on_archived(height, cx);
    }

    /// Runs at every heartbeat.
    pub(crate) fn review(&mut self, cx: &mut Context<'_>) {
        self.reads.expire(cx);
        self.forwarder.note_silence(cx);
    }

    /// Whether any batch has had no reply yet.
    pub(crate) fn holds_batches(&self) -> bool {
        self.forwarder.holds_batches() || !self.resolving.is_empty()
    }

    /// How far the history can be read.
    pub(crate) fn archived(&self) -> Height {
        self.reads.archived()
    }

    /// Whether it holds batches for which nothing is being done. Clients wait for a slow answer for as
    /// long as it takes, so they must be told.
    pub(crate) fn is_stalled(&self, now: Duration) -> bool {
        let resolver = (!self.resolving.is_empty()).then_some(self.resolving_moved_at);
        let archive = self.unarchived.front().map(|(_, final_at)| *final_at);
        let is_history_stuck =
            resolver.into_iter().chain(archive).any(|since| since + HISTORY_STUCK_AFTER <= now);
        is_history_stuck || self.forwarder.is_stalled(now)
    }

    /// Whether every call has had its reply.
    pub(crate) fn is_idle(&self) -> bool {
        !self.holds_batches() && self.reads.is_empty()
    }
}
