//! What a replica may believe of itself when it enters an epoch.

use kestrel_replica::Standing;
use kestrel_types::{DiskState, Epoch, ReplicaId, ReplicaRole};

use crate::{
    Mark,
    violation::{Checked, Promise, ensure},
    world::World,
};

impl World {
    pub(super) fn check_entry(&mut self, replica: ReplicaId, epoch: Epoch) -> Checked {
        let process = self.process(replica);
        let (before, final_height) =
            (std::mem::replace(&mut process.epoch, epoch), process.final_height);
        process.trusted = false;
        let Some(closing) = self.chain.closing_before(epoch) else {
            return Promise::OneOrder
                .broken(format!("replica {replica} entered {epoch:?}, which has not begun"));
        };
        ensure!(
            before.0 + 1 == epoch.0,
            ComingBack,
            "replica {replica} went from {before:?} to {epoch:?}"
        );
        ensure!(
            final_height >= closing.header.height,
            Durable,
            "replica {replica} entered {epoch:?} at {final_height}"
        );
        let named = closing.body.readiness.as_ref().and_then(|it| it.ready.get(replica));
        let named = named.map(|it| it.incarnation);
        let status = self.status(replica).expect("it is running");
        if status.newest_epoch != epoch {
            self.marks.hit(Mark::SleptThroughEpoch);
            return Ok(());
        }
        if status.role == ReplicaRole::Observer {
            return Ok(());
        }
        let machine = &self.machines[replica.index()];
        let has_marker = status.disk_state == DiskState::Current;
        let (is_right, mark) = match named {
            Some(named) if named == status.incarnation => {
                (status.disk_state != DiskState::Stale, Mark::EnteredAsNamed)
            }
            Some(named) if machine.tenure_of(named) == machine.tenure_of(status.incarnation) => {
                (has_marker || !machine.is_intact(), Mark::EnteredByTenure)
            }
            Some(_) if machine.is_intact() => {
                (status.disk_state == DiskState::Unknown, Mark::EnteredUnnamed)
            }
            _ => (!has_marker, Mark::EnteredUnnamed),
        };
        let is_trusted = status.standing != Standing::Recovering;
        ensure!(
            is_right && is_trusted == (mark == Mark::EnteredAsNamed),
            ComingBack,
            "replica {replica} is {:?} on a {:?} disk in {epoch:?}, and should have {mark:?}",
            status.standing,
            status.disk_state
        );
        self.marks.hit(mark);
        self.ambush(replica);
        Ok(())
    }

    /// Whether the replica has voted in a later epoch than the one that its disk is in. To be trusted in
    /// the earlier one is harmless, and makes nothing good.
    pub(crate) fn has_forgotten_an_epoch(&self, replica: ReplicaId) -> bool {
        let machine = self.machine(replica);
        machine.process.as_ref().is_some_and(|it| it.epoch < machine.word.trusted_in)
    }
}
