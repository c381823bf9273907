//! A machine is restored from a snapshot, with its memory, its disk, its boot marker and its clocks.
//!
//! A process cannot be copied, but a run can be repeated. So the snapshot comes from a second run of the same
//! seed, which ends at the moment of the snapshot.

use std::{sync::Arc, time::Duration};

use kestrel_node::Fatal;
use kestrel_replica::{Event, Restored, Standing};
use kestrel_types::{Executed, ReplicaId};

use super::Blow;
use crate::{
    event_queue::Moment,
    machine::Death,
    nemesis::Fault,
    phases::Phase,
    raw_clock::LOST_TIME_MAX,
    rng::{ms, us},
    trace::Trace,
    world::{Happening, World},
};

/// Each restore repeats the run so far, with the restores in it.
const RESTORES_MAX: u32 = 2;
/// Any peer can notice this much lost time, even if a message each way is as late as the network makes any.
const NOTICEABLE: Duration = ms(7000);

/// How a restore goes. Each of them leaves one check to notice it first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plot {
    /// A machine, mostly a follower's, goes back by less than a heartbeat, and meets blocks that hold its own next tickets.
    /// Its generation counter is noticed only later.
    Blink,
    /// It loses too little time for clocks to tell, but its peers have heard what it has forgotten.
    Heard,
    /// A bare majority settles transfers. The restored machine is then left with those that missed them.
    Unheard,
    /// The same, with too little time lost, on a hypervisor that has a generation counter.
    Counted,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Prepare,
    Save,
    Stop,
    Resume,
    /// The hypervisor's counter reaches the process, if that is still the restored one.
    Notify,
    /// A client sends a batch or a read to the machine.
    Call,
}

/// The restore that is under way.
pub(crate) struct Restore {
    /// Counts the run's restores, from one.
    number: u32,
    plot: Plot,
    victim: ReplicaId,
    /// The replicas that hear nothing of the victim between the snapshot and the restore.
    ignorant: Vec<ReplicaId>,
    saved_at: Moment,
}

impl World {
    pub(super) fn step_restore(&mut self, step: Step) {
        let Some(&Restore { victim, plot, number, .. }) = self.restore.as_ref() else {
            return self.prepare_restore(1);
        };
        self.trace.note(self.now(), format_args!("r{victim} RESTORE {plot:?}: {step:?}"));
        match step {
            Step::Prepare => self.prepare_restore(number + 1),
            Step::Save if self.ends_at_snapshot == Some(number) => self.phase = Phase::Over,
            Step::Save => self.save_machine(victim, plot),
            Step::Stop => self.stop_machine(victim, plot),
            Step::Resume => self.resume_machine(victim, plot, number),
            Step::Notify if self.is_restored(victim) => self.tell(victim, Event::Restored),
            Step::Notify => {}
            Step::Call if self.rng.chance(0.5) => self.press(victim),
            Step::Call => self.press_with_a_read(victim),
        }
    }

    /// Whether a restore or a pause is reason enough for the replica to stop in this way.
    pub(crate) fn may_stop_for_its_memory(&self, replica: ReplicaId, fatal: &Fatal) -> bool {
        let machine = &self.machines[replica.index()];
        let was_restored = self.restore.is_some() && machine.is_memory_in_doubt();
        match fatal {
            Fatal::Restored(Restored::Vouched) => true,
            Fatal::Restored(_) | Fatal::Replaced if was_restored => true,
            Fatal::Restored(Restored::LostTime(_)) => machine.raw.lost(self.now()) > LOST_TIME_MAX,
            // Only a wrong clock keeps a peer that has rebooted from bearing out this machine's.
            Fatal::Restored(Restored::NoWitness) => self.was_any_clock_wrong(),
            Fatal::Restored(Restored::Block(_)) => machine.taint.orphans_term.is_some(),
            Fatal::Restored(Restored::Successor) => machine.is_on_former_host(),
            _ => false,
        }
    }

    /// Whether any machine's wall clock has been wrong, or its monotonic one has stood still or gained.
    pub(crate) fn was_any_clock_wrong(&self) -> bool {
        self.machines.iter().any(|it| {
            it.wall.was_ever_wrong() || it.raw.gain.is_some() || !it.raw.lost(self.now()).is_zero()
        })
    }

    /// Whether this block is one of the replica's [orphans](crate::machine::Machine::orphans).
    pub(crate) fn is_orphan(&mut self, replica: ReplicaId, executed: &Arc<Executed>) -> bool {
        let is_own = self.machine(replica).taint.orphans_term == Some(executed.block.id.term);
        let (orphans, header) = (&mut self.machines[replica.index()].orphans, executed.header);
        if is_own && (self.chain.has_rival(&executed.block) || orphans.contains_key(&header.parent))
        {
            orphans.insert(header.hash(), executed.clone());
        }
        !orphans.is_empty() && orphans.contains_key(&header.hash())
    }

    /// Whether the replica's present process came out of a snapshot.
    pub(crate) fn is_restored(&self, replica: ReplicaId) -> bool {
        self.machines[replica.index()].process.as_ref().is_some_and(|it| it.resumed.is_some())
    }

    fn plan_restore(&mut self, delay: Duration, step: Step) {
        let quiet_until = self.now() + delay + ms(1500);
        self.event_queue.after(delay, Happening::Blow(Blow::Restore(step)));
        self.scenario.storm = self.scenario.storm.max(quiet_until);
        self.nemesis.wait_until(quiet_until);
    }

    fn plan_calls(&mut self, count: u32, within: Duration) {
        for _ in 0..count {
            self.event_queue
                .after(self.rng.up_to(within), Happening::Blow(Blow::Restore(Step::Call)));
        }
    }

    /// Waits until all replicas are in touch, since peers cannot judge a clock that they have never read.
    fn prepare_restore(&mut self, number: u32) {
        let leader = self.nemesis.leader().filter(|_| self.replicas().all(|id| self.is_whole(id)));
        let Some(leader) = leader else {
            if self.now() < ms(20_000) {
                self.plan_restore(ms(500), Step::Prepare);
            }
            return;
        };
        let plot =
            self.rng.pick(&[Plot::Blink, Plot::Heard, Plot::Unheard, Plot::Unheard, Plot::Counted]);
        let majority = self.band_around(leader, self.voters().quorum());
        let leads = plot != Plot::Blink && self.rng.chance(0.5);
        let victim = majority[usize::from(!leads) % majority.len()];
        let mut ignorant = Vec::new();
        if matches!(plot, Plot::Unheard | Plot::Counted) {
            ignorant.extend(self.replicas().filter(|id| !majority.contains(id)));
        }
        self.links().for_each(|(from, to)| self.network.heal(from, to));
        self.restore = Some(Restore { number, plot, victim, ignorant, saved_at: Moment::ZERO });
        self.plan_restore(ms(600), Step::Save);
    }

    fn save_machine(&mut self, victim: ReplicaId, plot: Plot) {
        if !self.replicas().all(|id| self.is_whole(id)) {
            return;
        }
        let (now, trip) = (self.now(), 4 * self.scenario.delay_max);
        let restore = self.restore.as_mut().expect("it is under way");
        restore.saved_at = now;
        let ignorant = restore.ignorant.clone();
        let forgotten = match plot {
            Plot::Blink => self.rng.spread(ms(2), ms(16)),
            Plot::Heard | Plot::Counted => trip + self.rng.spread(ms(60), ms(240)),
            Plot::Unheard => trip + self.rng.spread(ms(60), ms(2000)),
        };
        self.partition(&ignorant, now + forgotten);
        self.plan_calls(12, forgotten);
        if plot == Plot::Unheard && self.rng.chance(0.2) {
            self.event_queue.after(forgotten / 4, Happening::Strike(victim, Fault::Kill));
        }
        self.plan_restore(forgotten, Step::Stop);
    }

    fn stop_machine(&mut self, victim: ReplicaId, plot: Plot) {
        if !self.may_set_back(victim) {
            return;
        }
        let downtime =
            if plot == Plot::Unheard { NOTICEABLE } else { self.rng.spread(us(100), ms(10)) };
        self.kill(victim, Death::Machine);
        self.machines[victim.index()].abandoned = true;
        self.machines[victim.index()].doubt_memory();
        if plot == Plot::Unheard && self.rng.chance(0.5) {
            // Their next processes have only what these have saved of the victim's clock.
            let ignorant = self.restore.as_ref().expect("it is under way").ignorant.clone();
            ignorant.into_iter().for_each(|peer| self.kill(peer, Death::Process));
        }
        self.plan_restore(downtime, Step::Resume);
    }

    fn resume_machine(&mut self, victim: ReplicaId, plot: Plot, number: u32) {
        let mut past = Self::under(self.scenario.rules, self.family, self.seed, Trace::new(false));
        past.ends_at_snapshot = Some(number);
        past.run().expect("this run has come that far");
        let Restore { ignorant, saved_at, .. } = self.restore.as_ref().expect("it is under way");
        let (mut side, now, lost) = (ignorant.clone(), self.now(), self.now() - *saved_at);

        let may_have_wrong_clock = self.may_have_wrong_clock(victim);
        let machine = &mut self.machines[victim.index()];
        machine.resume(past.machines.swap_remove(victim.index()), now - lost..now);
        // The generation counter is part of the boot id.
        if matches!(plot, Plot::Blink | Plot::Counted) {
            machine.reboot();
        }
        if may_have_wrong_clock {
            machine.wall.lose(lost);
        }
        self.port(victim).resume(past.port(victim));
        self.upgrade.resume(victim, &past.upgrade);
        self.note_restored_log(victim, &mut past);
        self.wake_all(victim);
        // A process that was shutting down goes on doing so.
        if self.status(victim).is_some_and(|it| it.standing == Standing::Draining) {
            self.strike(victim, Fault::Drain);
        }

        // The connections that have carried anything since the snapshot are out of step, and are made anew.
        for peer in self.replicas().filter(|id| *id != victim && !side.contains(id)) {
            if plot != Plot::Blink {
                self.tell(peer, Event::Accepted(victim));
            }
        }
        if !side.is_empty() {
            side.push(victim);
            self.partition(&side, now + ms(1500));
        }
        match plot {
            Plot::Counted => self.tell(victim, Event::Restored),
            Plot::Blink => {
                self.event_queue.after(ms(400), Happening::Blow(Blow::Restore(Step::Notify)))
            }
            // Its next process finds a valid boot marker.
            Plot::Unheard if self.rng.chance(0.25) => self.kill(victim, Death::Process),
            Plot::Heard | Plot::Unheard => {}
        }
        self.plan_calls(6, ms(10));
        self.plan_calls(12, ms(1000));
        if number < RESTORES_MAX {
            self.event_queue.after(ms(2000), Happening::Blow(Blow::Restore(Step::Prepare)));
            self.scenario.storm = self.scenario.storm.max(now + ms(2001));
        }
    }
}
