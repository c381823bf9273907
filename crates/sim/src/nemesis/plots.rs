//! Schedules that are known to break protocols of this family.

use kestrel_types::{ReplicaId, quorum};

use super::Fault;
use crate::{
    Mark,
    dice::{ms, us},
    process::Lane,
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

impl World {
    pub(super) fn blackout(&mut self) {
        self.marks.hit(Mark::Blackout);
        for replica in self.replicas() {
            self.strike(replica, Fault::PowerLoss);
        }
    }

    /// Cuts the leader off with a minority and keeps it busy, so that it builds a long tail.
    pub(super) fn plot_deep_rollback(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let size = self.dice.index(quorum(self.scenario.replicas));
        let camp = self.band_around(leader, size);
        self.nemesis.plotting_until = self.now() + ms(1500);
        self.partition(&camp, self.now() + ms(1200));
        if self.dice.chance(0.3) {
            // The results of replaced blocks then arrive after their replacements.
            let process = self.machines[self.dice.pick(&camp).index()].process.as_mut();
            process
                .into_iter()
                .for_each(|it| it.stall(Lane::Execution, self.nemesis.plotting_until));
        }
        for step in 0..self.dice.within(40..=80) {
            self.agenda.after(us(2100 * step), Happening::Press(leader));
        }
    }

    pub(super) fn plot_figure_eight(&mut self) {
        let Some(leader) = self.nemesis.leader else { return };
        let camp = self.band_around(leader, quorum(self.scenario.replicas) - 1);
        self.nemesis.plotting_until = self.now() + ms(3000);
        self.partition(&camp, self.nemesis.plotting_until);
        self.press(leader);
        self.nemesis.figure_eight = Some(FigureEight::AwaitingRival { camp });
    }

    pub(super) fn advance_figure_eight(&mut self, elected: ReplicaId) {
        let until = self.now() + ms(2000);
        match self.nemesis.figure_eight.take() {
            Some(FigureEight::AwaitingRival { camp }) if !camp.contains(&elected) => {
                self.mend_links();
                self.partition(&[elected], until);
                self.nemesis.figure_eight =
                    Some(FigureEight::AwaitingHeir { camp, rival: elected });
            }
            Some(FigureEight::AwaitingHeir { camp, rival }) if camp.contains(&elected) => {
                let convert = self.replicas().find(|id| *id != rival && !camp.contains(id));
                let escort = camp.iter().copied().filter(|id| *id != elected).skip(1);
                let side: Vec<_> = [elected].into_iter().chain(convert).chain(escort).collect();
                self.mend_links();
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
        let majority = self.band_around(leader, quorum(self.scenario.replicas));
        let (forgetful, fault) = (self.dice.pick(&majority), self.dice.pick(Fault::FORGETTING));
        let mut ignorant: Vec<_> = self.replicas().filter(|id| !majority.contains(id)).collect();
        ignorant.push(forgetful);

        let turn = self.now() + self.dice.spread(ms(100), ms(600));
        self.nemesis.plotting_until = turn + ms(1200);
        self.strike(forgetful, Fault::BackUp);
        self.partition(&majority, turn);
        self.press(leader);
        self.agenda.at(turn, Happening::Strike(forgetful, fault));
        self.agenda.at(turn, Happening::Partition(ignorant));
    }

    /// Sets a side apart for as long as the present plot lasts.
    pub(crate) fn set_apart(&mut self, side: &[ReplicaId]) {
        self.partition(side, self.nemesis.plotting_until);
    }
}
