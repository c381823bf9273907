//! Schedules that are known to break protocols of this family.

use kestrel_types::ReplicaId;

use super::Fault;
use crate::{
    Mark,
    process::WorkerThread,
    rng::{ms, us},
    world::{Happening, World},
};

/// How far Figure 8 of the Raft paper has been acted out. A block reaches just short of a majority,
/// its *camp*. The others elect a *rival*, whose first block reaches nobody. The camp elects an
/// *heir*, which carries the old block to one replica more: a majority now holds it. And yet the
/// rival can win again, and replace it.
pub(super) enum FigureEight {
    AwaitingRival { camp: Vec<ReplicaId> },
    AwaitingHeir { camp: Vec<ReplicaId>, rival: ReplicaId },
}

/// What a plot that ends in a forgotten transfer is waiting for.
pub(super) enum Forgetting {
    /// This replica is to be trusted on its new host.
    Moving(ReplicaId),
    /// The others are to elect a leader, while this minority builds a long tail.
    Electing { camp: Vec<ReplicaId> },
    /// This replica is to recover from a blackout that took its disk.
    Recovering { camp: Vec<ReplicaId>, forgetful: ReplicaId },
    /// One of the replicas that are not among these signers is to install a snapshot.
    Skipping { signers: Vec<ReplicaId>, keeper: ReplicaId },
}

impl World {
    pub(crate) fn blackout(&mut self) {
        self.marks.hit(Mark::Blackout);
        for replica in self.replicas() {
            self.strike(replica, Fault::PowerLoss);
        }
    }

    /// Cuts the leader off with a minority and keeps it busy, so that it builds a long tail.
    pub(super) fn plot_deep_rollback(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let size = self.rng.index(self.voters().quorum());
        let camp = self.band_around(leader, size);
        self.nemesis.plotting_until = self.now() + ms(1500);
        self.partition(&camp, self.now() + ms(1200));
        if self.rng.chance(0.3) {
            // The results of replaced blocks then arrive after their replacements.
            let process = self.machines[self.rng.pick(&camp).index()].process.as_mut();
            process
                .into_iter()
                .for_each(|it| it.stall(WorkerThread::Execution, self.nemesis.plotting_until));
        }
        self.keep_busy(leader);
    }

    /// The leader logs wrong headers for blocks that nobody can certify, and restarts on a sound build.
    pub(super) fn plot_dispute(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let restart = self.now() + self.rng.spread(ms(10), ms(100));
        self.partition(&[leader], restart);
        self.strike(leader, Fault::Miscompute);
        self.keep_busy(leader);
        self.event_queue.at(restart, Happening::Strike(leader, Fault::Kill));
    }

    fn keep_busy(&mut self, leader: ReplicaId) {
        for step in 0..self.rng.within(40..=80) {
            self.event_queue.after(us(2100 * step), Happening::Press(leader));
        }
    }

    pub(crate) fn plot_figure_eight(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let camp = self.band_around(leader, self.voters().quorum() - 1);
        self.nemesis.plotting_until = self.now() + ms(3000);
        self.partition(&camp, self.nemesis.plotting_until);
        self.press(leader);
        self.nemesis.figure_eight = Some(FigureEight::AwaitingRival { camp });
    }

    pub(super) fn advance_figure_eight(&mut self, elected: ReplicaId) {
        let until = self.now() + ms(2000);
        match self.nemesis.figure_eight.take() {
            Some(FigureEight::AwaitingRival { camp }) if !camp.contains(&elected) => {
                self.repair_links();
                self.partition(&[elected], until);
                self.nemesis.figure_eight =
                    Some(FigureEight::AwaitingHeir { camp, rival: elected });
            }
            Some(FigureEight::AwaitingHeir { camp, rival }) if camp.contains(&elected) => {
                let convert = self.voters().iter().find(|id| *id != rival && !camp.contains(id));
                let escort = camp.iter().copied().filter(|id| *id != elected).skip(1);
                let side: Vec<_> = [elected].into_iter().chain(convert).chain(escort).collect();
                self.repair_links();
                self.partition(&side, until);
            }
            _ => return,
        }
        self.nemesis.plotting_until = until;
    }

    /// A bare majority settles transfers. Then one of it forgets them, and finds itself among those
    /// that never heard of them: a majority again, if it were believed.
    pub(super) fn plot_amnesia(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let majority = self.band_around(leader, self.voters().quorum());
        let (forgetful, fault) = (self.rng.pick(&majority), self.rng.pick(Fault::FORGETTING));
        self.strike(forgetful, Fault::BackUp);
        self.settle_and_forget(&majority, forgetful, fault);
    }

    /// The majority's leader comes first.
    fn settle_and_forget(&mut self, majority: &[ReplicaId], forgetful: ReplicaId, fault: Fault) {
        let mut ignorant: Vec<_> = self.replicas().filter(|id| !majority.contains(id)).collect();
        ignorant.push(forgetful);

        let turn = self.now() + self.rng.spread(ms(100), ms(600));
        self.nemesis.plotting_until = turn + ms(1200);
        self.partition(majority, turn);
        self.press(majority[0]);
        self.event_queue.at(turn, Happening::Strike(forgetful, fault));
        self.event_queue.at(turn, Happening::Partition(ignorant));
    }

    /// As [amnesia](Self::plot_amnesia), by a return to a host whose boot marker is still valid.
    /// As many replicas as can be spared miss the move.
    pub(super) fn plot_move_and_return(&mut self, mover: ReplicaId) {
        let informed = self.band_around(mover, self.voters().quorum() + 1);
        self.nemesis.plotting_until = self.now() + ms(3000);
        self.partition(&informed, self.nemesis.plotting_until);
        self.strike(mover, Fault::MoveAway);
        self.nemesis.forgetting = Some(Forgetting::Moving(mover));
    }

    /// A minority's log grows long and stale, while the others settle a little in a later term.
    /// A blackout takes one of their disks, whose replica must then copy the newest log, and not the
    /// longest. It is at once left alone with the minority.
    pub(super) fn plot_stale_tail(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let camp = self.band_around(leader, self.voters().quorum() - 1);
        self.nemesis.plotting_until = self.now() + ms(2000);
        self.partition(&camp, self.nemesis.plotting_until);
        self.keep_busy(leader);
        self.nemesis.forgetting = Some(Forgetting::Electing { camp });
    }

    pub(super) fn advance_stale_tail(&mut self, elected: ReplicaId) {
        let Some(Forgetting::Electing { camp }) = &self.nemesis.forgetting else { return };
        if camp.contains(&elected) || self.now() >= self.nemesis.plotting_until {
            return;
        }
        let camp = camp.clone();
        let voters: Vec<_> = self.replicas().filter(|id| !camp.contains(id)).collect();
        let forgetful = self.rng.pick(&voters);
        // Soon after the first certificate, which is then on no disk yet.
        let blackout = self.now() + self.rng.up_to(3 * self.scenario.delay_max + ms(20));
        for replica in self.replicas() {
            self.event_queue.at(blackout, Happening::Strike(replica, Fault::PowerLoss));
        }
        self.event_queue.at(blackout, Happening::Strike(forgetful, Fault::Wipe));
        self.nemesis.plotting_until = blackout + ms(4000);
        self.nemesis.forgetting = Some(Forgetting::Recovering { camp, forgetful });
    }

    /// A bare majority certifies blocks. One of it, the *keeper*, loses power and is cut off with
    /// some of them above its final height. The minority skips them by a snapshot, and at that moment
    /// the other signers lose their disks. The keeper then holds the last copy, and is far behind.
    pub(super) fn plot_last_copy(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let signers = self.band_around(leader, self.voters().quorum());
        let keeper = *signers.last().expect("a majority is not empty");
        // Long enough for the leader to have let go of what the minority lacks.
        let turn = self.now() + self.rng.spread(ms(100), ms(400)) + 2 * self.scenario.delay_max;
        self.nemesis.plotting_until = turn + ms(3000);
        self.partition(&signers, turn);
        let presses = (turn - self.now()).as_millis() as u64 / 4;
        (0..presses)
            .for_each(|step| self.event_queue.after(ms(4 * step), Happening::Press(leader)));
        self.event_queue.at(turn, Happening::Strike(keeper, Fault::PowerLoss));
        self.event_queue.at(turn, Happening::Partition(vec![keeper]));
        self.nemesis.forgetting = Some(Forgetting::Skipping { signers, keeper });
    }

    /// A replica has installed a snapshot.
    pub(crate) fn advance_last_copy(&mut self, skipper: ReplicaId) {
        let Some(Forgetting::Skipping { signers, keeper }) = &self.nemesis.forgetting else {
            return;
        };
        if signers.contains(&skipper) || self.now() >= self.nemesis.plotting_until {
            return;
        }
        for signer in signers.iter().filter(|signer| *signer != keeper) {
            self.event_queue.at(self.event_queue.now(), Happening::Strike(*signer, Fault::Wipe));
        }
        self.marks.hit(Mark::LastCopy);
        self.nemesis.forgetting = None;
        self.repair_links();
    }

    pub(super) fn advance_forgetting(&mut self, trusted: ReplicaId) {
        match self.nemesis.forgetting.take() {
            _ if self.now() >= self.nemesis.plotting_until => {}
            Some(Forgetting::Moving(mover)) if mover == trusted => {
                let leader = self.nemesis.leader.unwrap_or(mover);
                let mut majority = self.band_around(leader, self.voters().quorum());
                if !majority.contains(&mover) {
                    *majority.last_mut().expect("a majority is not empty") = mover;
                }
                self.repair_links();
                self.settle_and_forget(&majority, mover, Fault::MoveBack);
            }
            Some(Forgetting::Recovering { mut camp, forgetful }) if forgetful == trusted => {
                self.marks.hit(Mark::RecoveredBesideStaleTail);
                camp.push(forgetful);
                self.nemesis.plotting_until = self.now() + ms(1200);
                self.set_apart(&camp);
            }
            other => self.nemesis.forgetting = other,
        }
    }

    /// Sets a side apart for as long as the present plot lasts.
    pub(crate) fn set_apart(&mut self, side: &[ReplicaId]) {
        self.partition(side, self.nemesis.plotting_until);
    }
}
