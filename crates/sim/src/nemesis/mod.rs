//! Chooses what goes wrong, and when.
//!
//! Faults come in three ways: at random, from the few kinds that the seed has enabled; as
//! *ambushes*, which wait for a replica to reach a delicate moment; and as [`plots`], which steer
//! the cluster into schedules that chance alone would take too long to find.

mod clocks;
mod faults;
mod forgery;
mod plots;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use faults::Fault;
use kestrel_replica::{Envelope, Message, RaftKind, Tuning};
use kestrel_types::{Incarnation, ReplicaId};
use plots::{FigureEight, Forgetting};

use crate::{
    event_queue::Moment,
    rng::{Rng, ms, us},
    world::{Happening, World},
};

const GHOSTS_MAX: usize = 400;

/// A kind of mischief.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mischief {
    Strike(Fault),
    Partition,
    OneWayPartition,
    RandomCuts,
    Blackout,
    DeepRollback,
    FigureEight,
    Amnesia,
    MoveAndReturn,
    StaleTail,
    LastCopy,
    Dispute,
    WrongClocks,
}

impl Mischief {
    /// A random part of all kinds. With every kind in every run, each would mask the others: a
    /// cluster that is always being wiped never builds up a long speculative tail.
    pub(crate) fn draw_swarm(rng: &mut Rng, tuning: &Tuning) -> Vec<Self> {
        let plots = [
            Self::DeepRollback,
            Self::FigureEight,
            Self::Amnesia,
            Self::MoveAndReturn,
            Self::StaleTail,
            Self::LastCopy,
            Self::Dispute,
            Self::WrongClocks,
        ];
        let broad = [Self::Partition, Self::OneWayPartition, Self::RandomCuts, Self::Blackout];
        let all = Fault::ALL.iter().copied().map(Self::Strike).chain(broad).chain(plots);
        let mut swarm = rng.shuffled(all);
        let size = rng.pick(&[1, 2, 3, 5, 8, 12, swarm.len()]);
        swarm.truncate(size);
        // Undoing a guess is this system's own risk, and little else leaves much to undo.
        swarm.extend(rng.chance(0.4).then_some(Self::DeepRollback));
        // These need several steps to go their way, so few attempts get to their ends.
        let long_plots = [Self::FigureEight, Self::StaleTail, Self::LastCopy];
        swarm.extend(long_plots.into_iter().filter(|_| rng.chance(0.2)));
        // The last ends only where a replica that is a little behind takes a snapshot.
        let skips_soon = tuning.snapshot_gap_blocks <= 16 && tuning.retained_blocks_max <= 32;
        swarm.extend([Self::LastCopy; 2].into_iter().filter(|_| skips_soon && rng.chance(0.6)));
        swarm
    }
}

/// What the nemesis remembers.
#[derive(Default)]
pub(crate) struct Nemesis {
    leader: Option<ReplicaId>,
    figure_eight: Option<FigureEight>,
    forgetting: Option<Forgetting>,
    /// It leaves the cluster to a plot until then.
    plotting_until: Moment,
    retired: bool,
    /// Old messages, to be delivered again when they can do most harm.
    ghosts: Vec<Envelope>,
    /// The life in which each replica last sent a message.
    senders: BTreeMap<ReplicaId, Incarnation>,
}

impl Nemesis {
    /// The replica that was elected last.
    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        self.leader
    }

    /// Ends all mischief, including what is already planned.
    pub(crate) fn retire(&mut self) {
        (self.retired, self.figure_eight, self.forgetting) = (true, None, None);
    }

    /// Does no new mischief before then.
    pub(crate) fn wait_until(&mut self, moment: Moment) {
        self.plotting_until = moment;
    }

    /// Whether it is at work, and not in the middle of a plot.
    pub(crate) fn is_free(&self, now: Moment) -> bool {
        !self.retired && now >= self.plotting_until
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.retired
    }
}

impl World {
    /// Does one piece of mischief, and plans the next.
    pub(crate) fn make_mischief(&mut self) {
        let pause = self.rng.spread(ms(10), self.scenario.mischief_pause_max);
        self.event_queue.after(pause, Happening::Mischief);
        if self.now() < self.nemesis.plotting_until {
            return;
        }
        let mischief = self.rng.pick(&self.scenario.swarm);
        self.trace.note(self.now(), format_args!("nemesis: {mischief:?}"));
        let (victim, until) = (self.victim(), self.now() + self.outage());
        match mischief {
            Mischief::Strike(fault) => self.strike(victim, fault),
            Mischief::Partition => {
                let size = self.rng.index(self.scenario.replicas / 2 + 1);
                let side = self.band_around(victim, size);
                self.partition(&side, until);
            }
            Mischief::OneWayPartition => {
                let (size, deaf) = (self.rng.index(self.scenario.replicas), self.rng.chance(0.5));
                let side = self.band_around(victim, size);
                self.cut_links(until, |from, to, _| {
                    side.contains(&from) != deaf && side.contains(&to) == deaf
                });
            }
            Mischief::RandomCuts => self.cut_links(until, |_, _, rng| rng.chance(0.3)),
            Mischief::Blackout => self.blackout(),
            Mischief::DeepRollback => self.plot_deep_rollback(),
            Mischief::FigureEight => self.plot_figure_eight(),
            Mischief::Amnesia => self.plot_amnesia(),
            Mischief::MoveAndReturn => self.plot_move_and_return(victim),
            Mischief::StaleTail => self.plot_stale_tail(),
            Mischief::LastCopy => self.plot_last_copy(),
            Mischief::Dispute => self.plot_dispute(),
            Mischief::WrongClocks => self.plot_wrong_clocks(victim),
        }
    }

    /// Perhaps strikes a replica that has just reached a delicate moment.
    pub(crate) fn ambush(&mut self, replica: ReplicaId) {
        self.ambush_with(replica, self.scenario.ambush);
    }

    pub(crate) fn ambush_with(&mut self, replica: ReplicaId, chance: f64) {
        if self.now() >= self.nemesis.plotting_until && self.rng.chance(chance) {
            let fault = self.rng.pick(Fault::SUDDEN);
            let delay = self.rng.spread(us(20), ms(100));
            self.event_queue.after(delay, Happening::Strike(replica, fault));
        }
    }

    /// Keeps a copy of a message that carries a promise, and of a few others.
    pub(crate) fn overhear(&mut self, envelope: &Envelope) {
        self.forge(envelope);
        let weighty = match &envelope.message {
            Message::RecoveryRound(_) | Message::Welcome(_) => true,
            Message::Raft(raft) => matches!(raft.kind, RaftKind::ElectionVote(_)),
            _ => false,
        };
        if self.scenario.haunted && (weighty || self.rng.chance(0.01)) {
            let ghosts = &mut self.nemesis.ghosts;
            if ghosts.len() == GHOSTS_MAX {
                ghosts.remove(self.rng.index(GHOSTS_MAX));
            }
            ghosts.push(envelope.clone());
        }
    }

    /// A replica has asked a question. The answers to its earlier ones, in whatever life, come
    /// again, and ahead of the real ones.
    pub(crate) fn haunt(&mut self, replica: ReplicaId) {
        if self.nemesis.retired || !self.rng.chance(0.5) {
            return;
        }
        let ghosts = self.nemesis.ghosts.iter().filter(|it| it.route.to.replica == replica);
        let mut delay = Duration::ZERO;
        for ghost in ghosts {
            delay += self.rng.up_to(us(100));
            self.event_queue.after(delay, Happening::Deliver(Box::new(ghost.clone())));
        }
    }

    /// A replica has won an election. What it has sent since is still on its way.
    pub(crate) fn on_elected(&mut self, leader: ReplicaId) {
        self.nemesis.leader = Some(leader);
        self.advance_figure_eight(leader);
        self.advance_stale_tail(leader);
        self.ambush(leader);
    }

    /// A replica has become trusted.
    pub(crate) fn on_trusted(&mut self, replica: ReplicaId) {
        self.advance_forgetting(replica);
        self.ambush(replica);
    }

    fn victim(&mut self) -> ReplicaId {
        let leader = self.nemesis.leader.filter(|_| self.rng.chance(0.35));
        leader.unwrap_or_else(|| ReplicaId(self.rng.index(self.scenario.replicas) as u8))
    }

    /// How long a fault lasts.
    pub(crate) fn outage(&mut self) -> Duration {
        self.rng.spread(ms(10), self.scenario.outage_max)
    }

    /// `centre`, then random others up to this size, voters first.
    pub(crate) fn band_around(&mut self, centre: ReplicaId, size: usize) -> Vec<ReplicaId> {
        let mut others = self.rng.shuffled(self.replicas().filter(|other| *other != centre));
        let voters = self.voters();
        others.sort_by_key(|id| !voters.contains(*id));
        [centre].into_iter().chain(others).take(size.max(1)).collect()
    }

    pub(crate) fn partition(&mut self, side: &[ReplicaId], until: Moment) {
        self.cut_links(until, |from, to, _| side.contains(&from) != side.contains(&to));
    }

    fn cut_links(
        &mut self,
        until: Moment,
        mut chosen: impl FnMut(ReplicaId, ReplicaId, &mut Rng) -> bool,
    ) {
        // Not every loss is followed by a new connection: a full queue drops messages too.
        let reconnects = self.rng.chance(0.7);
        for (from, to) in self.links() {
            if chosen(from, to, &mut self.rng) {
                self.trace.note(self.now(), format_args!("cut {from}>{to} until {until:?}"));
                self.network.cut(from, to, until);
                if reconnects {
                    self.event_queue.at(until, Happening::Reconnect { from, to });
                }
            }
        }
    }

    fn repair_links(&mut self) {
        self.cut_links(self.now(), |_, _, _| true);
    }
}
