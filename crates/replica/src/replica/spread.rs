//! Wires in the [spreading](crate::spread) of batches.

use kestrel_types::{Epoch, ReplicaId};

use super::Replica;
use crate::message::{Envelope, Forward, Message};

impl Replica {
    /// Takes a message from the network. An append goes on only once it is whole.
    pub(super) fn receive(&mut self, envelope: Envelope) {
        let Some(envelope) = self.screen_epoch(envelope) else { return };
        if let Message::Survey(survey) = envelope.message {
            return self.on_survey(envelope.route, survey, envelope.greeting.as_deref());
        }
        // A newcomer pulls the closing block before the voters have challenged it as one of their own.
        let (route, peers) = (envelope.route, &self.shell.peers);
        if matches!(envelope.message, Message::Pull(..))
            && self.epochs.newest() > Epoch::FIRST
            && peers.route(route.from.replica).is_none()
        {
            return self.on_strangers_message(envelope);
        }
        if self.is_observer_link(envelope.route.from.replica) {
            return self.on_observer_message(envelope);
        }
        if matches!(&envelope.message, Message::Heartbeat(it) if it.is_answer) {
            return;
        }
        if let Some(envelope) = self.assembler.intercept(envelope, &mut self.shell.context()) {
            self.on_message(envelope);
        }
        self.take_whole_appends();
    }

    pub(super) fn take_whole_appends(&mut self) {
        while !self.is_halted
            && let Some(envelope) = self.assembler.pop(&mut self.shell.context())
        {
            self.on_message(envelope);
        }
    }

    /// Sends the followers copies of batches that are about to go to `leader`, if that pays.
    pub(super) fn spread(&mut self, batches: &mut Forward, leader: ReplicaId) {
        let cx = &mut self.shell.context();
        batches.holders = self.spreader.spread(batches, leader, cx);
        if !batches.holders.replicas.is_empty() {
            self.gateway.forwarder.on_spread(batches, cx.now);
        }
        if batches.holders.replicas.contains(cx.id()) {
            self.assembler.keep(batches.bytes.clone(), cx.now);
        }
    }
}
