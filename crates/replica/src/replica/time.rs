//! Wires in the [ledger's clock](crate::ledger_time).

use std::time::Duration;

use kestrel_types::{ReplicaId, Timestamp};

use super::Replica;
use crate::{
    interface::Notice,
    ledger_time::Hearing,
    message::{Message, RaftKind, RaftMessage},
    voter::Voter,
};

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

    /// Lets a leader order the batches that it cannot backdate, and ask the date for the others.
    pub(super) fn release_held_batches(&mut self) {
        if let Some(leader) = self.mode.voter_mut().and_then(Voter::as_leader_mut) {
            leader.release_held(&mut self.shell.context());
        }
    }

    /// Tells a leader the date, as a heartbeat would.
    pub(super) fn on_ask_date(&mut self, leader: ReplicaId, asked: Duration) {
        if let Some(date) = self.ledger_clock.date_to_report(self.shell.clock) {
            self.shell.context().send(leader, Message::Date(asked, date));
        }
    }

    pub(super) fn on_date(&mut self, from: ReplicaId, asked: Duration, date_min: Timestamp) {
        let date_min = self.ledger_clock.hear_date(from, date_min, self.shell.clock);
        let leader = self.mode.voter_mut().and_then(Voter::as_leader_mut);
        // A peer whose clock has gained is not believed, and that is how every peer looks after a pause.
        if let Some(leader) = leader.filter(|_| date_min != Timestamp(0)) {
            leader.on_date(from, asked, date_min);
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
