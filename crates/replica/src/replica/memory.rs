//! Wires in the check that the replica's [memory](crate::memory) has not gone back.

use kestrel_types::Height;

use super::Replica;
use crate::{
    interface::{Command, Halt, LogJob},
    message::{Envelope, Message, RecoveryRound},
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

    /// Whether a heartbeat tells of a later process of this replica, from a peer that cannot tell a restore
    /// from a replacement. The first must restart and the second must stay down, so another peer gets a moment
    /// to speak first. Until then the heartbeat is dropped, as a link may do.
    pub(super) fn awaits_better_witness(&self, Envelope { route, message, .. }: &Envelope) -> bool {
        let Message::Heartbeat(heartbeat) = message else { return false };
        let is_superseded = || {
            let me = self.shell.peers.seat(self.shell.peers.me().replica);
            heartbeat.generations[me] > self.disks.generations()[me]
        };
        self.mode.is_trusted()
            && is_superseded()
            && self.memory.abstains(route.from.replica, self.shell.clock.monotonic)
    }

    /// The first height at which a peer's blocks show that this log holds a rival of one that it has forgotten.
    pub(super) fn first_rival(&self, message: &Message) -> Option<Height> {
        let blocks = match message {
            Message::FinalBlocks(run) => &run.blocks,
            Message::RecoveryRound(RecoveryRound::Tail { blocks, .. }) => blocks,
            _ => return None,
        };
        blocks.iter().find(|it| self.log.holds_rival_of(it)).map(|it| it.id.height)
    }

    /// The blocks above a rival were cut after the restore too. They go before the next start, since the workers
    /// know a block by its id alone.
    pub(super) fn give_up_blocks_from(&mut self, rival: Height) {
        self.shell.commands.push(Command::Log(LogJob::GiveUpAbove(rival.previous())));
    }

    /// The job that saves the [`Meetings`](crate::Meetings). The host runs it now and then, and the next process
    /// overlooks as much lost time as has passed since.
    pub fn save_meetings(&self) -> Option<Command> {
        let meetings = self.memory.meetings_to_save().filter(|_| !self.is_halted)?;
        Some(Command::Log(LogJob::SaveMeetings(Box::new(meetings))))
    }

    pub(super) fn remember_heartbeat(&mut self) {
        if let Some(clocks) = self.memory.on_heartbeats_sent(self.shell.clock) {
            self.shell.commands.push(Command::Log(LogJob::SaveClocks(Box::new(clocks))));
        }
    }
}
