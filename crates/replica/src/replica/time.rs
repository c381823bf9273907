//! Wires in the [ledger's clock](crate::ledger_time).

use kestrel_types::{ReplicaId, Timestamp};

use super::Replica;
use crate::{
    interface::Notice,
    leader::hurries_heartbeats,
    ledger_time::Hearing,
    message::{Heartbeat, Message, RaftKind, RaftMessage},
    voter::Voter,
};

/// A leader whose batches wait for an answer sends up to this many heartbeats in the usual time of one.
const HEARTBEAT_SPEEDUP_MAX: u32 = 4;

impl Replica {
    /// Says when the ledger was created, if that is known. A first date that is over a day later needs a confirmation.
    pub fn set_creation_date(&mut self, date: Option<Timestamp>) {
        self.ledger_clock.created_at = date;
    }

    /// Must come between any change of the log and the next vote or use of the elapsed time.
    pub(super) fn follow_stamps(&mut self) {
        let (chain, clock) = (self.log.chain(), self.shell.clock);
        self.ledger_clock.follow(chain.last_stamp(), clock);
        let blocks = chain.blocks_after(chain.final_height());
        self.ledger_clock.follow_blocks((chain.final_header(), chain.end()), blocks, clock);
    }

    /// Lets a leader order the batches that it cannot backdate, and brings the heartbeat forward for the others.
    pub(super) fn release_held_batches(&mut self) {
        let (leader, cx) =
            (self.mode.voter_mut().and_then(Voter::as_leader_mut), &self.shell.context());
        if let Some(oldest) = leader.and_then(|it| it.release_held(cx))
            && let Some(last) = self.last_heartbeat.as_ref().filter(|it| it.sent < oldest)
            && hurries_heartbeats(cx)
        {
            let soonest = last.sent + cx.tuning.heartbeat_interval / HEARTBEAT_SPEEDUP_MAX;
            self.heartbeat_due = self.heartbeat_due.min(soonest.max(cx.now));
        }
    }

    /// An early heartbeat from the leader of a bare majority means that batches wait for the answer.
    pub(super) fn answer_if_awaited(&mut self, from: ReplicaId, heartbeat: &Heartbeat) {
        let cx = &self.shell.context();
        let gap = cx.peers.last_heartbeat(from).and_then(|it| heartbeat.sent.checked_sub(it.sent));
        let is_early = gap.is_some_and(|it| it < cx.tuning.heartbeat_interval);
        if heartbeat.leads.is_some() && is_early && hurries_heartbeats(cx) {
            self.heartbeat_soon();
        }
    }

    /// Whether a message is from a leader whose blocks' times the clocks contradict.
    pub(super) fn is_mistimed(&mut self, leader: ReplicaId, message: &Message) -> bool {
        let Message::Raft(RaftMessage { term, kind }) = message else { return false };
        let blocks = match kind {
            _ if *term < self.log.term() || self.mode.voter().is_none() => return false,
            RaftKind::Append { parent, blocks, .. } => (*parent, &blocks[..]),
            RaftKind::LeaderPing => Default::default(),
            _ => return false,
        };
        self.follow_stamps();
        let hearing = self.ledger_clock.hear_leader(*term, blocks, self.shell.clock);
        if hearing == Hearing::Refused {
            self.shell.context().notice(Notice::MistimedBlock { leader });
        }
        hearing != Hearing::Heard
    }
}
