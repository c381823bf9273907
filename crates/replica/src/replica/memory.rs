//! Wires in the check that the replica's [memory](crate::memory) has not gone back.

use kestrel_types::{DiskState, Height, Vote};

use super::Replica;
use crate::{
    clocks::Clocks,
    interface::{Command, Halt, LogJob, Notice, Restored},
    memory::Witnesses,
    message::{Envelope, Greeting, Message, RecoveryRound, Voted},
};

impl Replica {
    /// Says that any restore of this machine changes its boot id, and is reported as
    /// [`Event::Restored`](crate::Event::Restored) before any later event. A lasting doubt then needs no vouch.
    pub fn rely_on_generation_counter(&mut self) {
        self.has_generation_counter = true;
    }

    /// Checks a message whose ends are both current, and delivers what may now be counted of its sender's.
    pub(super) fn on_current_message(&mut self, envelope: Envelope) {
        let from = envelope.route.from.replica;
        self.note_reliance_on_memory();
        if envelope.greeting.as_ref().is_some_and(|it| self.has_forgotten_vote(it)) {
            return self.halt(Halt::Restored(Restored::Vote(from)));
        }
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

    fn has_forgotten_vote(&self, greeting: &Greeting) -> bool {
        let reached = (self.log.term(), self.log.chain().end().height);
        match self.memory.binding_vote(greeting).filter(|it| it.reached() > reached) {
            Some(Voted::Block(Vote { claim, signature })) => {
                self.epochs.verifier().is_signed(&claim, self.shell.peers.me().replica, &signature)
            }
            other => other.is_some(),
        }
    }

    fn note_reliance_on_memory(&mut self) {
        let is_recovering = self.mode.recovery_mut().is_some_and(|it| !it.is_decided());
        let is_believed = !is_recovering || self.disks.disk_state() == DiskState::Current;
        self.memory.set_relies_on_memory(is_believed);
    }

    /// Adds the greeting to a message that needs one. Returns whether the message may be sent.
    pub(super) fn greet(&self, Envelope { route, message, greeting, .. }: &mut Envelope) -> bool {
        let (to, present) = (route.to, self.shell.peers.route(route.to.replica));
        let is_peer = present == Some(*route);
        // A machine's clock outlives its processes, but a heartbeat is evidence only against its sender.
        let was_peer =
            present.is_none() && self.epochs.former_peers.get(to.replica) == Some(&to.incarnation);
        if matches!(message, Message::Handovers(_)) || is_peer && self.mode.observer().is_none() {
            *greeting = self.memory.greeting((to, is_peer || was_peer), message, self.shell.clock);
        }
        if matches!(message, Message::Survey(_)) {
            *greeting = Some(self.memory.outside_greeting(to.replica, self.shell.clock));
        }
        if let Message::Heartbeat(heartbeat) = message
            && !self.memory.counts(to.replica)
        {
            (heartbeat.answers, heartbeat.vote) = (None, None);
        }
        // Peers that cannot tell would still count these.
        !self.memory.is_accused()
            || !message.rests_on_memory() && !matches!(message, Message::Compact(_))
    }

    /// Whether a heartbeat tells of a later process of this replica, from a peer that cannot tell a restore
    /// from a replacement. The first must restart and the second must stay down, so the heartbeat is dropped,
    /// as a link may do.
    pub(super) fn awaits_better_witness(&self, Envelope { route, message, .. }: &Envelope) -> bool {
        let Message::Heartbeat(heartbeat) = message else { return false };
        let is_superseded = || {
            let me = self.shell.peers.seat(self.shell.peers.me().replica);
            heartbeat.generations[me] > self.disks.generations()[me]
        };
        self.mode.is_trusted() && is_superseded() && self.memory.abstains(route.from.replica)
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

    /// The machine may have been paused, so the date and the batches of this process may be old. It keeps its boot
    /// marker, or its peers would take it for rebooted, and might doubt their own clocks in turn.
    pub(super) fn end_doubt(&mut self, why: Restored) {
        self.save_clocks(Some(self.memory.vouched()));
        self.halt(Halt::Restored(why));
    }

    pub(super) fn remember_survey(&mut self) {
        self.note_reliance_on_memory();
        let current_at = self.current_at().filter(|_| !self.is_between_epochs());
        let to_save = self.memory.on_surveys_sent(current_at, self.shell.clock);
        self.save_clocks(to_save);
    }

    fn save_clocks(&mut self, it: Option<(Clocks, Witnesses)>) {
        self.shell.commands.extend(it.map(|it| Command::Log(LogJob::SaveClocks(Box::new(it)))));
    }

    pub(super) fn remember_heartbeat(&mut self) {
        self.note_reliance_on_memory();
        let had_lasted = self.memory.lasting_doubt().is_some();
        match self.memory.on_heartbeats_sent(self.shell.clock) {
            Ok(to_save) => self.save_clocks(to_save),
            Err(evidence) => return self.halt(Halt::Restored(evidence)),
        }
        if let Some(cause) = self.memory.lasting_doubt().filter(|_| !had_lasted) {
            if self.has_generation_counter {
                return self.end_doubt(Restored::SameGeneration);
            }
            self.shell.context().notice(Notice::InDoubt(cause));
        }
    }
}
