//! Faults that ordinary seeds lack, or meet too seldom. A hard seed adds one [`Hardship`] to the
//! ordinary seed of the same number, and is held to the same promises.

mod epochs;
mod fast_clock;
mod growth;
pub(crate) mod observers;
mod rescue;
mod restored;

use std::time::Duration;

use kestrel_replica::Envelope;
use kestrel_types::{ReplicaId, codec, quorum};

pub(crate) use self::{epochs::Changes, observers::Observers, rescue::Rescue, restored::Restore};
use crate::{
    event_queue::NEVER,
    machine::Death,
    nemesis::{Fault, Mischief},
    process::WorkerThread,
    rng::{Rng, ms},
    scenario::Scenario,
    world::{Happening, World},
};

/// A family of seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Hardship {
    /// Of the links within the healed majority, only those of one replica are sure to work.
    Star,
    /// Some or all processes stand still for up to a minute and a half.
    LongPause,
    /// A majority of the disks is lost, and the operator runs `kestrel recover`.
    LostMajority,
    /// The last leader's site drops large messages for good, while its heartbeats pass.
    SizeLimit,
    /// The syncs of one worker fail. The processes restart, and lose power some time later.
    FailedSyncs,
    /// Members put frames of the store into their references and keys, and the power fails often.
    HostileBytes,
    /// A machine is restored from a snapshot, with its memory and its clocks.
    RestoredMemory,
    /// Observers join, serve reads and fail. In half of the seeds the voters suffer another hardship too.
    Observers,
    /// The operator keeps changing the voters and their keys. Some seeds have another hardship too.
    Epochs,
    /// One machine's raw monotonic clock runs fast, or gains in steps of under a second.
    FastClock,
}

/// An entry of the event queue.
pub(crate) enum Blow {
    HoldUp,
    Pause,
    LoseMajority,
    Rescue,
    FailSyncs,
    Blackout,
    Restore(restored::Step),
    Observers(observers::Step),
    ChangeVoters,
    Growth(growth::Step),
    SpeedUpClock,
    KillLeader,
}

/// What one site does to messages that are no signals.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SizeLimit {
    site: ReplicaId,
    inbound: bool,
    outbound: bool,
    bytes_max: usize,
}

impl Hardship {
    /// Changes a scenario so that this hardship can do its harm.
    pub(crate) fn shape(self, scenario: &mut Scenario, seed: u64) {
        let mut rng = Rng::new(seed ^ u64::from_be_bytes(*b"hardship"));
        match self {
            Self::Star => {
                // Of three, any majority is a star already.
                scenario.resize(rng.pick(&[5, 7]));
                scenario.swarm.extend([Mischief::DeepRollback, Mischief::FigureEight]);
            }
            Self::SizeLimit | Self::RestoredMemory => scenario.resize(rng.pick(&[3, 5, 7])),
            Self::LostMajority => {
                scenario.resize(rng.pick(&[3, 3, 5, 5, 7]));
                scenario.keep_all_history();
                // After these, an operator would have to salvage disks or choose between results.
                scenario.swarm.retain(|it| {
                    use Fault::{FlipBit, LoseFile, Miscompute};
                    !matches!(
                        it,
                        Mischief::Dispute | Mischief::Strike(Miscompute | FlipBit | LoseFile)
                    )
                });
                scenario.swarm.push(Mischief::Strike(Fault::Kill));
            }
            Self::HostileBytes => {
                scenario.plants_frames = true;
                scenario.swarm.extend([Mischief::Blackout, Mischief::Strike(Fault::PowerLoss)]);
            }
            Self::FastClock => fast_clock::shape(scenario, &mut rng),
            Self::LongPause | Self::FailedSyncs | Self::Observers | Self::Epochs => {}
        }
    }
}

impl World {
    pub(crate) fn plan_hardship(&mut self) {
        self.plan_observers();
        if self.changes_voters() {
            self.nemesis.wait_until(self.changes.grows_until);
            self.event_queue.after(ms(1200), Happening::Blow(Blow::ChangeVoters));
        }
        let blow = match self.hardship {
            Some(Hardship::LongPause) => Blow::HoldUp,
            Some(Hardship::LostMajority) => Blow::LoseMajority,
            Some(Hardship::FailedSyncs) => Blow::FailSyncs,
            Some(Hardship::RestoredMemory) => Blow::Restore(restored::Step::Prepare),
            Some(Hardship::FastClock) => Blow::SpeedUpClock,
            _ => return,
        };
        let delay = ms(1000) + self.rng.up_to(self.scenario.storm - ms(1000));
        self.event_queue.after(delay, Happening::Blow(blow));
    }

    pub(crate) fn deal(&mut self, blow: Blow) {
        match blow {
            Blow::Rescue => self.rescue(),
            Blow::Observers(step) => self.step_observers(step),
            _ if self.nemesis.is_retired() => {}
            Blow::ChangeVoters => self.change_voters(),
            Blow::Growth(step) => self.step_growth(step),
            Blow::HoldUp => self.hold_up_a_block(),
            Blow::Pause => self.pause_for_long(),
            Blow::LoseMajority => self.lose_majority(),
            Blow::FailSyncs => self.fail_syncs_of_a_worker(),
            Blow::SpeedUpClock => self.speed_up_a_clock(),
            Blow::KillLeader => self.kill_leader(),
            Blow::Blackout => self.blackout(),
            Blow::Restore(step) => self.step_restore(step),
        }
    }

    /// A pause in the middle of a block looks like work. Half a second of quiet before it leaves the
    /// replicas no better measure of their speed.
    fn hold_up_a_block(&mut self) {
        let pause =
            self.now() + 3 * self.scenario.delay_max + self.rng.pick(&[ms(30), ms(600), ms(600)]);
        for process in self.machines.iter_mut().flat_map(|machine| &mut machine.process) {
            process.stall(WorkerThread::Execution, pause + ms(1));
        }
        self.nemesis.leader().into_iter().for_each(|leader| self.press(leader));
        self.event_queue.at(pause, Happening::Blow(Blow::Pause));
        self.scenario.storm = self.scenario.storm.max(pause + ms(1));
        self.nemesis.wait_until(pause);
    }

    /// Much work is waiting when it ends.
    fn pause_for_long(&mut self) {
        let until = self.now() + Duration::from_secs(self.rng.pick(&[5, 12, 40, 90]));
        let share = self.rng.pick(&[0.6, 1.0]);
        for process in self.machines.iter_mut().flat_map(|machine| &mut machine.process) {
            if self.rng.chance(share) {
                WorkerThread::ALL.into_iter().for_each(|thread| process.stall(thread, until));
            }
        }
        self.long_pause = Some(self.now()..until);
        self.trace.note(self.now(), format_args!("LONG PAUSE until {until:?}"));
        for _ in 0..60 {
            let gateway = ReplicaId(self.rng.index(self.scenario.replicas) as u8);
            self.event_queue.at(until - self.rng.up_to(ms(300)), Happening::Press(gateway));
        }
        self.scenario.storm = self.scenario.storm.max(until + self.rng.up_to(ms(1500)));
        self.nemesis.wait_until(until);
    }

    /// The log syncs far more often than the others, so it alone would meet a fault of the whole disk.
    /// The pages stay in memory while the replicas go on and compact their logs.
    fn fail_syncs_of_a_worker(&mut self) {
        let thread = self.rng.pick(&[
            WorkerThread::Archive,
            WorkerThread::Archive,
            WorkerThread::Snapshot,
            WorkerThread::Log,
        ]);
        for machine in self.machines.iter_mut().filter(|it| it.failing.is_none()) {
            machine.failing = Some((Fault::FailedSync, Death::Process));
            machine.failing_thread = Some(thread);
        }
        let blackout = self.now() + ms(2000) + self.rng.up_to(ms(4000));
        self.trace.note(self.now(), format_args!("FAILING SYNCS in {thread:?}"));
        self.event_queue.at(blackout, Happening::Blow(Blow::Blackout));
        self.scenario.storm = self.scenario.storm.max(blackout + ms(100));
        self.nemesis.wait_until(blackout);
    }

    /// Chooses the replica that is left with a size limit, so that it is not among those healed.
    pub(crate) fn limit_sizes(&mut self) -> Option<ReplicaId> {
        let site = self.nemesis.leader().filter(|_| self.hardship == Some(Hardship::SizeLimit))?;
        let others =
            self.replicas().filter(|id| *id != site && self.machines[id.index()].is_intact());
        if others.count() < quorum(self.scenario.replicas) {
            return None;
        }
        let (inbound, outbound) = self.rng.pick(&[(true, false), (false, true), (true, true)]);
        let bytes_max = self.rng.pick(&[40, 80, 160]);
        self.size_limit = Some(SizeLimit { site, inbound, outbound, bytes_max });
        self.trace.note(self.now(), format_args!("{:?}", self.size_limit));
        Some(site)
    }

    pub(crate) fn is_too_large(&self, envelope: &Envelope) -> bool {
        let (from, to) = (envelope.route.from.replica, envelope.route.to.replica);
        self.size_limit.is_some_and(|SizeLimit { site, inbound, outbound, bytes_max }| {
            (inbound && to == site || outbound && from == site)
                && !envelope.message.is_signal()
                && codec::encode(&envelope.message).len() > bytes_max
        })
    }

    /// Cuts some or all links for good, but for those of the first healed replica.
    pub(crate) fn cut_to_a_star(&mut self, healed: &[ReplicaId]) {
        if self.hardship != Some(Hardship::Star) || healed.len() == self.scenario.replicas {
            return;
        }
        let (hub, share) = (healed[0], self.rng.pick(&[0.2, 0.5, 1.0]));
        for (from, to) in self.links() {
            if from != hub && to != hub && self.rng.chance(share) {
                self.trace.note(self.now(), format_args!("cut {from}>{to} for good"));
                self.network.cut(from, to, NEVER);
            }
        }
    }
}
