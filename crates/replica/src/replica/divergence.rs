//! Tells the two causes of a divergence in blocks that this replica has cut.
//!
//! It may have miscomputed, and must then stay down. Or it was [restored](crate::memory) by too short a time for any
//! heartbeat to show, and has cut rivals of the blocks that it has forgotten. It should then restart by itself.
//! Only the certified blocks' bytes can tell. So it stops at once, and fetches those before it says why.

use std::time::Duration;

use kestrel_types::{Block, Height, RulesVersion};

use super::Replica;
use crate::{
    authorship::is_cut_by,
    interface::{Divergence, Event, Halt, Restored},
    message::Message,
};

/// A peer may not have the blocks in its history yet, so the peers are asked again this often.
const ASK_INTERVAL: Duration = Duration::from_millis(200);
/// If none has sent them after this long, the replica stays down.
const TIMEOUT: Duration = Duration::from_secs(2);

/// A divergence whose cause is not known yet.
pub(super) struct Unexplained {
    divergence: Box<Divergence>,
    /// The log's blocks are the certified ones up to here.
    compared: Height,
    ask_at: Duration,
    give_up_at: Duration,
}

impl Replica {
    pub(super) fn on_divergence(&mut self, divergence: Box<Divergence>) {
        let (chain, now) = (self.log.chain(), self.shell.clock.monotonic);
        let me = self.shell.peers.me().replica;
        let is_own = |it: &Block| it.id.height <= divergence.ours.height && is_cut_by(it, me);
        if !chain.blocks_after(chain.final_height()).any(is_own) {
            return self.halt_as_diverged(divergence);
        }
        let (compared, give_up_at) = (chain.final_height(), now + TIMEOUT);
        self.unexplained = Some(Unexplained { divergence, compared, ask_at: now, give_up_at });
        self.is_halted = true;
    }

    fn halt_as_diverged(&mut self, divergence: Box<Divergence>) {
        let has_ended_rules_2 = self.log.chain().final_header().next_rules == RulesVersion::V2
            && divergence.ours.next_rules != RulesVersion::V2;
        self.halt(match has_ended_rules_2 {
            true => Halt::Replay(divergence.theirs.into()),
            false => Halt::Diverged(divergence),
        });
    }

    /// Takes an event that comes after the replica has stopped.
    pub(super) fn compare_blocks(&mut self, event: Event) {
        let (Some(it), Event::Message(envelope)) = (&mut self.unexplained, event) else { return };
        let Message::FinalBlocks(run) = envelope.message else { return };
        if !self.shell.peers.is_current(envelope.route) || run.after != it.compared {
            return;
        }
        let pairs = Vec::from_iter(self.log.chain().blocks_after(run.after).zip(&run.blocks));
        let equal = pairs.iter().take_while(|(own, theirs)| own == theirs).count();
        it.compared = Height(run.after.0 + equal as u64);
        if let Some((own, theirs)) = pairs.get(equal)
            && own.id == theirs.id
            && is_cut_by(own, self.shell.peers.me().replica)
        {
            self.unexplained = None;
            self.halt(Halt::Restored(Restored::Block(own.id.height)));
        }
    }

    /// Does what is due in a replica that has stopped, and returns when to look again.
    pub(super) fn explain_divergence(&mut self) -> Duration {
        let now = self.shell.clock.monotonic;
        let is_over =
            |it: &mut Unexplained| it.compared >= it.divergence.ours.height || now >= it.give_up_at;
        if let Some(Unexplained { divergence, .. }) = self.unexplained.take_if(is_over) {
            self.halt_as_diverged(divergence);
        }
        let Some(it) = &mut self.unexplained else { return Duration::MAX };
        if now >= it.ask_at {
            it.ask_at = now + ASK_INTERVAL;
            let (cx, through) = (&mut self.shell.context(), it.divergence.ours.height);
            cx.peers.others().for_each(|to| cx.send(to, Message::Pull(it.compared, Some(through))));
        }
        it.ask_at.min(it.give_up_at)
    }
}
