//! Wires in the check that the replica's [memory](crate::memory) has not gone back.

use kestrel_types::Block;

use super::Replica;
use crate::{
    interface::{Command, Halt, LogJob},
    message::{Envelope, Message},
};

impl Replica {
    /// Checks a message whose ends are both current, and delivers what may now be counted of its sender's.
    pub(super) fn on_current_message(&mut self, envelope: Envelope) {
        let from = envelope.route.from.replica;
        let mut admitted =
            match self.memory.admit(envelope, self.shell.peers.stretch(), self.shell.clock) {
                Ok(admitted) => admitted,
                Err(evidence) => return self.halt(Halt::Restored(evidence)),
            };
        // A heartbeat goes first, since it says whether the sender's other messages count.
        if let Some(envelope) = admitted.take_if(|it| !it.message.rests_on_memory()) {
            self.deliver(envelope);
        }
        while !self.is_halted
            && let Some(envelope) = self.memory.release(from).or_else(|| admitted.take())
        {
            self.deliver(envelope);
        }
    }

    /// Adds the greeting to a message that needs one.
    pub(super) fn greet(&self, Envelope { route, message, greeting, .. }: &mut Envelope) {
        let (to, present) = (route.to, self.shell.peers.route(route.to.replica));
        let is_peer = present == Some(*route);
        if matches!(message, Message::Handovers(_)) || is_peer && self.mode.observer().is_none() {
            *greeting = self.memory.greeting(to.replica, message, self.shell.clock);
        }
        // By a clock that is gaining, a peer that has been silent for a moment seems to have lost time.
        if let Some(least) = greeting.as_mut().and_then(|it| it.your_clock.as_mut()) {
            let excess = self.ledger_clock.suspected_gain(self.shell.clock);
            least.raw_ms = least.raw_ms.saturating_sub(excess.as_millis() as u64);
        }
        // A machine's clock outlives its processes, but a heartbeat is evidence only against its sender.
        let was_peer =
            present.is_none() && self.epochs.former_peers.get(to.replica) == Some(&to.incarnation);
        if let Some(greeting) = greeting.as_mut().filter(|_| !is_peer && !was_peer) {
            greeting.heard = None;
        }
    }

    /// A restored leader cuts blocks until it hears from a peer, under the same terms and heights as blocks
    /// that it has forgotten. Logs are compared by those alone, so it must take its own out of its log.
    /// It cannot tell at which block it was restored, and so withdraws all that are not final. A recovery
    /// round takes back those that turn out to have no rival.
    pub(super) fn give_up_own_blocks(&mut self) {
        let chain = self.log.chain();
        let led = self.memory.led().filter(|led| *led == chain.end().term);
        // A term's first block is empty, and so is the same each time.
        let is_own = |block: &&Block| Some(block.id.term) == led && !block.bytes.is_empty();
        if self.shell.peers.voters().len() > 1
            && let Some(first) = chain.blocks_after(chain.final_height()).find(is_own)
        {
            self.shell.commands.push(Command::Log(LogJob::GiveUpAbove(first.id.height.previous())));
        }
    }

    pub(super) fn remember_heartbeat(&mut self) {
        if let Some(clocks) = self.memory.on_heartbeats_sent(self.shell.clock) {
            self.shell.commands.push(Command::Log(LogJob::SaveClocks(Box::new(clocks))));
        }
    }
}
