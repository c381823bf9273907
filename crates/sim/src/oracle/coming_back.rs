//! What a replica must remember, or have made harmless, before it is believed again.

use kestrel_replica::TrustedBy;
use kestrel_store::{
    Disk,
    snapshot::{self, SnapshotFile},
};
use kestrel_types::{
    BlockId, DiskState, Epoch, HardState, Record, ReplicaId, Term, Verifier, codec,
};

use crate::{
    Mark,
    machine::Loss,
    violation::{Checked, ensure},
    world::World,
};

impl World {
    /// A replica that is trusted again must hold every final block that it ever vouched for.
    pub(super) fn check_return(&mut self, replica: ReplicaId, by: TrustedBy) -> Checked {
        let process = self.process(replica);
        (process.trusted, process.may_answer) = (true, true);
        let (term, epoch) = (process.sealed_in, process.epoch);
        process.was_trusted_in.push(epoch);
        if self.has_forgotten_an_epoch(replica) {
            return self.check_return_to_a_closed_epoch(replica, by, epoch);
        }
        let machine = &mut self.machines[replica.index()];
        machine.word.trusted_in = epoch;
        // Until its peers have checked it, such a process goes on as if it had forgotten nothing.
        if by == TrustedBy::ClosingBlock && machine.is_memory_in_doubt() {
            return Ok(());
        }
        match by {
            TrustedBy::BootMarker => self.marks.hit(Mark::TrustedByWitness),
            TrustedBy::Barrier => self.marks.hit(Mark::TrustedByBarrier),
            TrustedBy::Operator => self.marks.hit(Mark::TrustedByOperator),
            TrustedBy::RecoveryRound if machine.was_ever_trusted() => {
                self.marks.hit(Mark::TrustedByRollCall)
            }
            TrustedBy::RecoveryRound | TrustedBy::ClosingBlock => {}
        }
        if matches!(by, TrustedBy::Barrier | TrustedBy::RecoveryRound) {
            // Either has made its earlier election votes worthless.
            machine.word.election_votes.clear();
            machine.word.pre_voted = Default::default();
            let is_spent = machine.word.spent.contains(&term);
            ensure!(
                is_spent,
                ComingBack,
                "replica {replica} is back with a ballot for term {term}"
            );
        }
        match machine.regain_trust(by) {
            Some(Loss::Emptied) => self.marks.hit(Mark::BackFromEmptyDisk),
            Some(Loss::Restored | Loss::Resumed) => self.marks.hit(Mark::BackFromOldDisk),
            Some(Loss::Damaged) => self.marks.hit(Mark::BackFromDamagedDisk),
            Some(Loss::LeftBehind { .. }) => self.marks.hit(Mark::BackFromFormerHost),
            None => {}
        }
        if by == TrustedBy::RecoveryRound {
            self.check_fence(replica)?;
        }
        self.on_trusted(replica);
        self.check_memory_of_votes(replica)
    }

    /// Only a machine that has kept its memory can go by that. Any other must regain what it signed in that epoch.
    fn check_return_to_a_closed_epoch(
        &self,
        replica: ReplicaId,
        by: TrustedBy,
        epoch: Epoch,
    ) -> Checked {
        if !matches!(by, TrustedBy::BootMarker | TrustedBy::ClosingBlock) {
            return self.check_memory_of_votes_through(replica, epoch);
        }
        let machine = self.machine(replica);
        let has_reason = machine.is_on_former_host() || machine.is_memory_in_doubt();
        ensure!(has_reason, ComingBack, "replica {replica} is back in {epoch:?} by {by:?}");
        Ok(())
    }

    /// A replica is about to mark its disk as current. It must not be going by a boot marker that
    /// it left behind before it was trusted on another host.
    pub(super) fn check_seal(&mut self, replica: ReplicaId) -> Checked {
        let disk_state = self.status(replica).expect("it is running").disk_state;
        let was_superseded = !self.has_forgotten_an_epoch(replica)
            && self.machines[replica.index()].take_superseded();
        ensure!(
            !was_superseded || disk_state != DiskState::Current,
            ComingBack,
            "replica {replica} believes a boot marker that it left behind"
        );
        Ok(())
    }

    /// After a recovery round, no vote that the caller gave before may gain company: every replica whose
    /// disk is sound must have left that term.
    fn check_fence(&self, caller: ReplicaId) -> Checked {
        let fenced = self.machines[caller.index()].word.votes.iter().map(|it| it.block.term).max();
        let epoch = self.machine(caller).process.as_ref().expect("it is running").epoch;
        let voters = self.chain.voters_of(epoch).iter().map(|id| self.machine(id));
        let sound = voters.filter(|machine| !machine.counts_as_lost());
        let lowest = sound.flat_map(|machine| &machine.process).map(|process| process.term).min();
        ensure!(
            lowest.is_none_or(|lowest| Some(lowest) > fenced),
            ComingBack,
            "replica {caller} signed in {fenced:?}, and its roll call left another in {lowest:?}"
        );
        Ok(())
    }

    /// A start on an intact disk must find all that the replica said was there.
    pub(crate) fn check_start(&mut self, replica: ReplicaId) -> Checked {
        let status = self.status(replica).expect("it has just started");
        self.chain.check_final(replica, &status.final_header)?;
        self.check_snapshots(replica)?;
        self.check_custody(replica)?;
        let machine = &mut self.machines[replica.index()];
        // A start writes this by itself, if it finds blocks of a term that it never entered.
        let spent = Record::HardState(HardState { term: status.term, voted_for: Some(replica) });
        if machine.disk.holds_durably(&codec::encode(&spent)) {
            machine.word.spent.insert(status.term);
        }
        machine.word.term_max = machine.word.term_max.max(status.term);
        if machine.is_intact() {
            let pre_voted = machine.word.pre_voted;
            ensure!(
                status.term >= pre_voted,
                Durable,
                "replica {replica} forgot term {pre_voted}, in which it gave a pre-vote"
            );
            let backed =
                machine.word.election_votes.keys().next_back().copied().unwrap_or_default();
            ensure!(
                status.term >= backed,
                Durable,
                "replica {replica} forgot its ballot in term {backed}"
            );
            self.check_memory_of_votes(replica)?;
        }
        Ok(())
    }

    /// A replica gets over a bad snapshot without a fuss, which would hide that it wrote one.
    fn check_snapshots(&mut self, replica: ReplicaId) -> Checked {
        let machine = &self.machines[replica.index()];
        if machine.taint.damaged {
            return Ok(());
        }
        let disk = machine.disk.copy();
        let is_set_aside = disk.open("snapshot-damaged").is_ok();
        ensure!(!is_set_aside, Durable, "replica {replica} found a snapshot of its own damaged");
        let heights = snapshot::heights(&disk).unwrap_or_default();
        for name in heights.into_iter().rev().take(2).map(snapshot::name) {
            let loaded = kestrel_node::load_snapshot(&disk, &name, Default::default());
            ensure!(loaded.is_ok(), Durable, "replica {replica} cannot load its {name}");
            if let Ok(Some(file)) = SnapshotFile::open(&disk, &name)
                && file.layers().count() > 2
            {
                self.marks.hit(Mark::BootFromLayers);
            }
        }
        Ok(())
    }

    pub(super) fn check_memory_of_votes(&self, replica: ReplicaId) -> Checked {
        self.check_memory_of_votes_through(replica, self.chain.keys().epoch())
    }

    fn check_memory_of_votes_through(&self, replica: ReplicaId, epoch: Epoch) -> Checked {
        let status = self.status(replica).expect("it is running");
        let votes = self.machines[replica.index()].word.votes.iter();
        let votes = votes.filter(|claim| claim.epoch <= epoch && self.chain.is_final(claim));
        let signed = votes.filter_map(|claim| Some(self.chain.header(claim.block.height)?.id()));
        // Figure 8: a leader may replace a block that is not final yet, and a later one revive it.
        // That takes a term between the block's own and the one that made it final.
        let was_safe = |block: &BlockId| {
            let revived = self.chain.final_before(block.height, Term(block.term.0 + 2)).is_none();
            let replaced = self.machines[replica.index()].word.dropped.iter().any(|(id, term)| {
                id == block && self.chain.final_before(id.height, Term(term.0 + 1)).is_none()
            });
            !(revived && replaced && status.term > block.term)
        };
        let BlockId { term, height } = signed.filter(was_safe).max().unwrap_or_default();
        ensure!(
            status.ordered >= height && status.ordered_term >= term && status.term >= term,
            ComingBack,
            "replica {replica} signed for final block {height} in term {term}, and is believed \
             with a log that ends at {} of term {}, in term {}",
            status.ordered,
            status.ordered_term,
            status.term
        );
        Ok(())
    }
}
