//! Wires in the [ledger's clock](crate::ledger_time).

use kestrel_types::ReplicaId;

use super::Replica;
use crate::{
    interface::Notice,
    ledger_time::Hearing,
    message::{Message, RaftKind, RaftMessage},
};

impl Replica {
    /// Must come between any change of the log and the next vote or use of the elapsed time.
    pub(super) fn follow_stamps(&mut self) {
        let (chain, clock) = (self.log.chain(), self.shell.clock);
        self.ledger_clock.follow(chain.last_stamp(), clock);
        let blocks = chain.blocks_after(chain.final_height());
        self.ledger_clock.follow_blocks((chain.final_header(), chain.end()), blocks, clock);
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
