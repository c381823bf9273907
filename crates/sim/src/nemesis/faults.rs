//! What can happen to one machine.

use kestrel_replica::{Event, Standing};
use kestrel_store::SimDisk;
use kestrel_types::{DiskState, ReplicaId};

use crate::{
    machine::{Death, Loss},
    process::WorkerThread,
    rng::ms,
    world::{Happening, World},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The process dies. The page cache and the boot marker survive.
    Kill,
    /// Unsynced writes are lost or torn, and the boot marker is gone.
    PowerLoss,
    /// One of those two, a few disk operations from now.
    CrashInJob,
    FullDisk,
    FailedSync,
    Wipe,
    /// Someone copies the directory. Harmless, until [`Fault::Restore`].
    BackUp,
    Restore,
    /// The replica moves to another host with a copy of its disk. Harmless, until
    /// [`Fault::MoveBack`].
    MoveAway,
    /// It returns to the disk and the boot marker that it left.
    MoveBack,
    FlipBit,
    /// One file of the directory vanishes.
    LoseFile,
    Pause,
    Isolate,
    /// Its messages are held up, and then all arrive.
    Clog,
    StallWorker,
    SlowWorker,
    /// Its wall clock is set ahead, back, or right again. Or its machine is paused, clocks and all.
    ClockJump,
    /// The operator vouches for it, if that is either true or bound to be refused.
    Vouch,
    /// The operator restarts it in good order.
    Drain,
    /// Its execution starts to give wrong digests, as with bad memory.
    Miscompute,
}

impl Fault {
    pub(super) const ALL: &[Self] = &[
        Self::Kill,
        Self::PowerLoss,
        Self::CrashInJob,
        Self::FullDisk,
        Self::FailedSync,
        Self::Wipe,
        Self::Restore,
        Self::MoveBack,
        Self::FlipBit,
        Self::LoseFile,
        Self::Pause,
        Self::Isolate,
        Self::Clog,
        Self::StallWorker,
        Self::SlowWorker,
        Self::ClockJump,
        Self::Vouch,
        Self::Drain,
        Self::Miscompute,
    ];
    /// Those that an ambush uses.
    pub(super) const SUDDEN: &[Self] = &[
        Self::Kill,
        Self::PowerLoss,
        Self::CrashInJob,
        Self::Isolate,
        Self::StallWorker,
        Self::Clog,
        Self::Wipe,
        Self::Restore,
        Self::MoveBack,
    ];
    pub(super) const FORGETTING: &[Self] = &[Self::Wipe, Self::Restore, Self::Restore];
}

impl World {
    pub(crate) fn strike(&mut self, victim: ReplicaId, fault: Fault) {
        let until = self.now() + self.outage();
        self.trace.note(self.now(), format_args!("r{victim} FAULT {fault:?} until {until:?}"));
        let death = self.rng.pick(&[Death::Process, Death::Machine]);
        let machine = &mut self.machines[victim.index()];
        match fault {
            Fault::Kill => self.kill(victim, Death::Process),
            Fault::PowerLoss => self.kill(victim, Death::Machine),
            Fault::CrashInJob | Fault::FullDisk | Fault::FailedSync => {
                let disk = if self.rng.chance(0.85) { &machine.disk } else { &machine.boot_marker };
                match fault {
                    Fault::FullDisk => {
                        disk.limit_capacity(disk.used_bytes() + self.rng.within(0..=2000));
                    }
                    Fault::FailedSync => disk.fail_syncs(),
                    _ => disk.fail_after(self.rng.within(0..=12)),
                }
                machine.failing = Some((fault, death));
            }
            Fault::BackUp => machine.back_up(),
            Fault::Restore if machine.backup.is_none() => {
                machine.back_up();
                self.event_queue.at(until, Happening::Strike(victim, fault));
            }
            Fault::MoveAway => {
                self.kill(victim, Death::Process);
                self.machines[victim.index()].move_away();
            }
            Fault::MoveBack if machine.former_host.is_none() => {
                self.strike(victim, Fault::MoveAway);
                let stay = self.outage();
                self.event_queue.at(until + stay, Happening::Strike(victim, fault));
            }
            Fault::Wipe | Fault::Restore | Fault::MoveBack | Fault::FlipBit | Fault::LoseFile => {
                self.set_back(victim, fault, death)
            }
            Fault::Isolate => self.partition(&[victim], until),
            Fault::Clog => {
                let inbound = self.rng.chance(0.5);
                for other in self.replicas() {
                    let (from, to) = if inbound { (other, victim) } else { (victim, other) };
                    self.network.clog(from, to, until);
                }
            }
            Fault::ClockJump => self.disturb_clocks(victim, until),
            Fault::Vouch => self.replicas().for_each(|replica| self.vouch_for(replica)),
            Fault::Drain => {
                let (replica, life, death) = (victim, machine.lives, Death::Process);
                self.event_queue.after(ms(1000), Happening::Die { replica, life, death });
                self.tell(victim, Event::Drain);
            }
            Fault::Miscompute => {
                if self.may_set_back(victim) && self.machines[victim.index()].process.is_some() {
                    self.machines[victim.index()].condemn();
                }
            }
            Fault::Pause | Fault::StallWorker | Fault::SlowWorker => {
                let Some(process) = &mut machine.process else { return };
                let worker = self.rng.pick(&WorkerThread::WORKERS);
                match fault {
                    Fault::Pause => {
                        WorkerThread::ALL.into_iter().for_each(|it| process.stall(it, until))
                    }
                    Fault::StallWorker => process.stall(worker, until),
                    _ => process.slow(worker, until + ms(500), self.rng.spread(ms(2), ms(100))),
                }
            }
        }
    }

    /// Vouches as an honest operator would, and also where the replica knows better.
    pub(crate) fn vouch_for(&mut self, replica: ReplicaId) {
        let Some(status) = self.status(replica) else { return };
        // While all clocks are right, a replica that is trusted must never need a vouch.
        if status.standing != Standing::Recovering && !self.was_any_clock_wrong() {
            return;
        }
        let machine = &mut self.machines[replica.index()];
        if machine.is_intact() && status.standing == Standing::Recovering {
            // That includes making sure that any host which the replica has left is off.
            machine.former_host = None;
        }
        let is_refused = status.disk_state == DiskState::Stale && !status.is_in_doubt;
        if machine.is_intact() || is_refused {
            self.tell(replica, Event::Vouch);
        }
    }

    /// The design holds while no more than a minority of disks went back since all were trusted.
    pub(crate) fn may_set_back(&self, victim: ReplicaId) -> bool {
        let counts = |id: &ReplicaId| *id == victim || self.machines[id.index()].counts_as_lost();
        self.rescue.is_none() && self.is_always_a_minority(counts)
    }

    fn set_back(&mut self, victim: ReplicaId, fault: Fault, death: Death) {
        if !self.may_set_back(victim) {
            return;
        }
        // A flipped bit may also lie in wait under a running process.
        if fault != Fault::FlipBit || self.rng.chance(0.7) {
            self.kill(victim, death);
        }
        let machine = &mut self.machines[victim.index()];
        match fault {
            Fault::Wipe => machine.replace_disk(SimDisk::new(), Loss::Emptied),
            Fault::Restore => machine.restore(death == Death::Machine && self.rng.chance(0.5)),
            Fault::MoveBack => machine.move_back(),
            _ => {
                let file = machine.damage(fault, &mut self.rng);
                self.trace
                    .note(self.event_queue.now(), format_args!("r{victim} damage in {file:?}"));
            }
        }
    }
}
