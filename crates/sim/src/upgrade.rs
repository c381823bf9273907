//! An upgrade in the middle of the storm, by a hasty operator.
//!
//! The old release runs the rules that the ledger began with, and the new one the trial rules too. The operator
//! upgrades replicas and rolls them back in any order, also after the activation, and asks for that
//! whether or not they are ready. Gateways meanwhile send some parcels that cannot be read to their
//! end, as one would that forwarded an operation of later rules.

use kestrel_replica::{Envelope, Message};
use kestrel_types::{
    Admin, Effect, Executed, Header, Height, Operation, Outcome, ReplicaId, RulesSet, RulesVersion,
    UpgradeNeeded,
};

use crate::{
    Mark,
    nemesis::Fault,
    process::WorkerThread,
    rng::{Rng, ms},
    violation::{Checked, ensure},
    world::{Happening, World},
};

const NEW: RulesVersion = RulesVersion::TRIAL;

/// Which release each machine has, and what the operator has done about that.
pub(crate) struct Upgrade {
    /// Its own, so that a seed without an upgrade runs as if there were no such thing.
    rng: Rng,
    is_planned: bool,
    /// The newest rules of the old release.
    first: RulesVersion,
    /// The rules that the operator activates, which only the new release runs.
    pub(crate) activates: RulesVersion,
    /// The newest rules of the release that is installed on each machine.
    installed: Vec<RulesVersion>,
    /// Those of the release that each last started,
    running: Vec<RulesVersion>,
    /// and the newest that it ever started.
    ever_ran: Vec<RulesVersion>,
    activation_was_sent: bool,
    /// Replicas that stopped for want of the new rules, with the height that they blamed.
    stops: Vec<(ReplicaId, Height)>,
}

impl Upgrade {
    /// The machine has gone back to a snapshot, and so runs the process that it ran in the `past`.
    pub(crate) fn resume(&mut self, replica: ReplicaId, past: &Self) {
        self.running[replica.index()] = past.running[replica.index()];
    }

    pub(crate) fn draw(seed: u64, replicas: usize, first: RulesVersion, may_plan: bool) -> Self {
        let mut rng = Rng::new(!seed);
        let is_planned = rng.chance(0.25) && may_plan;
        let done_already = if is_planned { rng.pick(&[0.0, 0.6, 0.9]) } else { 0.0 };
        let release = |_| if rng.chance(done_already) { NEW } else { first };
        let installed = (0..replicas).map(release).collect();
        let (running, ever_ran) = (vec![first; replicas], vec![first; replicas]);
        Self {
            rng,
            is_planned,
            first,
            activates: NEW,
            installed,
            running,
            ever_ran,
            activation_was_sent: false,
            stops: Vec::new(),
        }
    }

    pub(crate) fn is_planned(&self) -> bool {
        self.is_planned
    }

    /// A replica starts. Returns the rules that it can run in this life.
    pub(crate) fn start(&mut self, replica: ReplicaId) -> RulesSet {
        let (id, release) = (replica.index(), self.installed[replica.index()]);
        (self.running[id], self.ever_ran[id]) = (release, release.max(self.ever_ran[id]));
        if release == NEW {
            RulesSet::KNOWN
        } else {
            RulesSet { newest: release, has_trial: false }
        }
    }
}

impl World {
    /// The operator takes one step, and plans the next.
    pub(crate) fn advance_upgrade(&mut self) {
        let first = self.upgrade.first;
        let Upgrade { rng, installed, .. } = &mut self.upgrade;
        self.event_queue.after(rng.spread(ms(50), ms(1000)), Happening::Upgrade);
        let ids = (0..installed.len() as u8).map(ReplicaId);
        let old = rng.shuffled(ids.clone().filter(|id| installed[id.index()] == first));
        let any = ReplicaId(rng.index(ids.len()) as u8);
        let is_active =
            self.chain.header(self.chain.height()).is_some_and(|it| it.next_rules > first);
        match rng.within(0..=9) {
            // On an empty disk the old release may meet the new rules in a peer's snapshot.
            0..4 if is_active => {
                self.install(any, first);
                self.strike(any, Fault::Wipe);
            }
            0..4 => old.first().into_iter().for_each(|replica| self.install(*replica, NEW)),
            4..6 => self.install(any, first),
            step => {
                let without = if step < 8 { old } else { Vec::new() };
                self.upgrade.activation_was_sent = true;
                let activate =
                    Admin::ActivateRules { rules: self.upgrade.activates, without: without.into() };
                self.command(any, Operation::Admin(activate.into()));
            }
        }
    }

    fn install(&mut self, replica: ReplicaId, release: RulesVersion) {
        self.trace.note(self.now(), format_args!("r{replica} RELEASE for rules {release}"));
        if std::mem::replace(&mut self.upgrade.installed[replica.index()], release) > release {
            self.marks.hit(Mark::ReleaseRolledBack);
        }
        let restart = self.upgrade.rng.pick(&[Fault::Kill, Fault::Drain]);
        self.strike(replica, restart);
    }

    /// Now and then makes a forwarded batch unreadable.
    pub(crate) fn garble(&mut self, envelope: &mut Envelope) {
        let Upgrade { rng, is_planned, .. } = &mut self.upgrade;
        if let Message::Forward(message) = &mut envelope.message
            && *is_planned
            && !self.nemesis.is_retired()
            && rng.chance(0.03)
        {
            let victim = rng.index(message.batches.len());
            let start = message.batches[..victim].iter().flatten().map(|it| it.size as usize).sum();
            let Some(batch) = &mut message.batches[victim] else { return };
            // No number is encoded with so many bytes, whatever follows them.
            let (before, garbage, after) =
                (&message.bytes[..start], [0xff; 16], &message.bytes[start..]);
            message.bytes = [before, &garbage, after].concat().into();
            batch.size += garbage.len() as u32;
        }
    }

    /// A replica stopped, or would not start, for want of newer rules. The operator gives it those,
    /// though during the storm perhaps only after another try, or one with an empty disk.
    pub(crate) fn on_upgrade_needed(
        &mut self,
        replica: ReplicaId,
        thread: Option<WorkerThread>,
        needed: UpgradeNeeded,
    ) -> Checked {
        self.upgrade.stops.push((replica, needed.height.previous()));
        let first = self.upgrade.first;
        let Upgrade { rng, installed, running, ever_ran, activation_was_sent, .. } =
            &mut self.upgrade;
        let may_have_ended = first == RulesVersion::V2 && ever_ran.contains(&NEW);
        let has_reason =
            (*activation_was_sent || may_have_ended) && running[replica.index()] == first;
        ensure!(has_reason, KeepsRunning, "replica {replica} asked for an upgrade needlessly");
        if self.nemesis.is_retired() || rng.chance(0.3) {
            installed[replica.index()] = NEW;
        } else if rng.chance(0.5) {
            self.event_queue.after(ms(10), Happening::Strike(replica, Fault::Wipe));
        }
        self.marks.hit(match thread {
            None => Mark::NewerRulesAtBoot,
            Some(WorkerThread::Snapshot) => Mark::NewerRulesInSnapshot,
            Some(_) => Mark::NewerRulesInBlock,
        });
        Ok(())
    }

    /// Only a final change of the rules may stop a replica. Raft's commit can come before the certificate, so
    /// a stop is judged once the block at its height is certified.
    pub(crate) fn check_stops(&self) -> Checked {
        for (replica, height) in &self.upgrade.stops {
            let is_active =
                self.chain.header(*height).is_none_or(|it| it.next_rules > self.upgrade.first);
            ensure!(
                is_active,
                KeepsRunning,
                "replica {replica} stopped at a block {height} that was replaced"
            );
        }
        Ok(())
    }

    /// A replica has booted to this header, or has fetched a snapshot at it.
    pub(crate) fn check_rules(&self, replica: ReplicaId, header: &Header) -> Checked {
        self.check_can_run(replica, header.next_rules, header)
    }

    /// A replica may execute the block that activates rules that it lacks, and none under them.
    pub(crate) fn check_can_run(
        &self,
        replica: ReplicaId,
        rules: RulesVersion,
        header: &Header,
    ) -> Checked {
        let can_run = rules <= self.upgrade.running[replica.index()];
        ensure!(can_run, OneOrder, "replica {replica} went on to rules that it lacks: {header:?}");
        Ok(())
    }

    /// Rules change only by an activation, and that settles only if each replica that it does not
    /// leave out has run the new release. Rules 2 also end once all voters are known to run it.
    pub(crate) fn check_activations(&mut self, executed: &Executed) -> Checked {
        let Executed { body, effects, header, .. } = executed;
        let mut expected = header.rules;
        for ((_, request), effect) in body.requests().zip(effects) {
            let Operation::Admin(admin) = &request.operation else { continue };
            let Admin::ActivateRules { rules, without } = &**admin else { continue };
            if *effect != Effect::Recorded(Outcome::Settled) {
                self.marks.hit(Mark::ActivationRefused);
                continue;
            }
            let voters = self.chain.voters_of(header.epoch);
            let counted = voters.iter().filter(|id| !without.contains(id));
            let is_ready = counted.clone().all(|id| self.upgrade.ever_ran[id.index()] >= *rules)
                && 2 * counted.count() > voters.len();
            ensure!(is_ready, OneOrder, "{:?} activated rules too soon", header.id());
            self.marks.hit(Mark::RulesActivated);
            expected = *rules;
        }
        let sets = &body.support.0;
        if expected == RulesVersion::V2
            && !sets.is_empty()
            && sets.iter().all(|it| *it == Some(RulesSet::KNOWN))
        {
            let voters = self.chain.voters_of(header.epoch);
            let is_ready = voters.iter().all(|id| self.upgrade.ever_ran[id.index()] == NEW);
            ensure!(is_ready, OneOrder, "{:?} ended rules 2 too soon", header.id());
            self.marks.hit(Mark::OldRulesEnded);
            expected = RulesVersion::V3;
        }
        ensure!(header.next_rules == expected, OneOrder, "the rules are wrong after {header:?}");
        Ok(())
    }
}
