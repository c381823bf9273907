//! Wires recovery to the other stages, and moves the replica from one timeline to another.

use kestrel_types::{Provenance, ReplicaId, Timeline};

use super::Replica;
use crate::{interface::Notice, message::RollCall, mode::Mode, recovery};

impl Replica {
    /// A replica that was trusted without a barrier sends one too, for the sake of a new generation:
    /// any copy of its disk from an earlier life is then known for what it is.
    pub(super) fn wants_barrier(&self) -> bool {
        match &self.mode {
            Mode::Recovering(recovery, _) => recovery.is_fencing(),
            Mode::CatchingUp(_) | Mode::Syncing => false,
            Mode::Voting(voter) => voter.leader().is_some() && !self.disks.has_generation(),
        }
    }

    pub(super) fn on_recovery_round(&mut self, from: ReplicaId, step: RollCall) {
        let (cx, term) = (&mut self.shell.context(), self.log.term());
        recovery::answer(from, &step, &mut self.log, cx);
        if self.mode.voter().is_some() && self.log.term() > term {
            self.mode = Mode::Syncing;
        } else if let Mode::Recovering(recovery, catch_up) = &mut self.mode
            && recovery.on_answer(from, step, &mut self.log, cx)
        {
            catch_up.rewind(self.log.chain().final_height());
        }
    }

    /// Once every replica has done this, no majority of disks counts as lost, and so an ordinary
    /// recovery round goes on from the best log.
    pub(super) fn on_recover(&mut self, timeline: Timeline) {
        let cx = self.shell.context();
        let trusted = cx.peers.trusted(cx.now) + usize::from(!self.mode.is_recovering());
        if trusted < cx.quorum() {
            self.enter(timeline);
            self.disks.accept(&mut self.log, &mut self.shell.context());
        }
    }

    /// An empty disk belongs to the timeline of the first peer that it hears of. Any other disk
    /// stays where it is, until the operator decides.
    pub(super) fn on_foreign_timeline(&mut self, timeline: Timeline) {
        let is_blank = self.disks.provenance() == Provenance::WentBack
            && !self.disks.is_bootstrapped()
            && self.shell.peers.timeline() == Timeline::default();
        if is_blank {
            self.enter(timeline);
        }
    }

    fn enter(&mut self, timeline: Timeline) {
        if timeline == self.shell.peers.timeline() {
            return;
        }
        match &mut self.mode {
            Mode::Recovering(recovery, _) => recovery.start_afresh(),
            Mode::Voting(_) => self.mode = Mode::Syncing,
            Mode::CatchingUp(_) | Mode::Syncing => {}
        }
        self.log.enter(timeline, self.shell.peers.me().replica);
        self.shell.peers.enter(timeline);
        self.shell.context().notice(Notice::EnteredTimeline(timeline));
        self.heartbeat_soon();
    }
}
