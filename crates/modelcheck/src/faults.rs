//! What can happen to a replica's process, host and disk. Each fault ends in a new start.

use kestrel_replica::recovery_protocol as rules;
use kestrel_types::{DiskState, ReplicaId};

use crate::{
    Protocol,
    log::BlockSet,
    recovery,
    state::{Cluster, Disk, Stage},
};

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process starts again, and its boot marker survives.
    Restart,
    /// The host starts again, and its boot marker is gone.
    Reboot,
    /// The disk is emptied.
    Wipe,
    /// The host reboots with a copy of the disk from any earlier moment.
    Restore,
    /// The replica moves to a new host with a copy of its disk, or back to the host that it left,
    /// which has kept its disk and its boot marker.
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Strike(u8, Fault),
    /// Somebody copies the disk, for a later [`Fault::Restore`].
    Copy(u8),
    /// All replicas are trusted and in touch, so the disks that went back no longer count.
    Healthy,
}

pub(crate) fn steps(protocol: &Protocol, cluster: &Cluster, offer: &mut impl FnMut(Step)) {
    let bounds = &protocol.bounds;
    if cluster.faults_left == 0 {
        return;
    }
    let lost = protocol.ids().filter(|id| cluster[*id].counts_as_lost).count() as u8;
    for id in protocol.ids() {
        let replica = &cluster[id];
        let may_lose = replica.is_victim && (replica.counts_as_lost || lost < bounds.lost_max);
        for &fault in &bounds.faults {
            match (fault, replica.spare) {
                (Fault::Restore, None) if replica.is_victim => offer(Step::Copy(id)),
                (Fault::Move, None) if replica.is_victim => offer(Step::Strike(id, fault)),
                (Fault::Restart | Fault::Reboot, _) => offer(Step::Strike(id, fault)),
                _ if may_lose => offer(Step::Strike(id, fault)),
                _ => {}
            }
        }
    }
    let is_well = |id| {
        cluster[id].is_trusted() && cluster[id].disk.generations == cluster[0].disk.generations
    };
    if bounds.victims > bounds.lost_max && protocol.ids().all(is_well) {
        offer(Step::Healthy);
    }
}

pub(crate) fn take(protocol: &Protocol, cluster: &mut Cluster, step: Step) {
    match step {
        Step::Strike(id, fault) => {
            strike(cluster, id, fault);
            restart(protocol, cluster, id);
        }
        Step::Copy(id) => cluster[id].spare = Some(cluster[id].disk.rebooted()),
        Step::Healthy => cluster.replicas.iter_mut().for_each(|it| it.counts_as_lost = false),
    }
}

fn strike(cluster: &mut Cluster, id: u8, fault: Fault) {
    let replica = &mut cluster[id];
    let older = match (fault, replica.spare) {
        (Fault::Restart, _) => None,
        (Fault::Wipe, _) => Some(Disk { disk_state: DiskState::Stale, ..Disk::default() }),
        (Fault::Restore, spare) => spare.map(Disk::rebooted),
        (Fault::Move, Some(_)) => replica.spare.replace(replica.disk),
        (Fault::Move, None) | (Fault::Reboot, _) => {
            replica.spare = replica.spare.or((fault == Fault::Move).then_some(replica.disk));
            replica.disk = replica.disk.rebooted();
            None
        }
    };
    if let Some(disk) = older {
        (replica.disk, replica.has_forgotten, replica.counts_as_lost) = (disk, true, true);
    }
    cluster.faults_left -= 1;
    if cluster.faults_left == 0 {
        // States that differ only in what can no longer matter are one state.
        cluster.replicas.iter_mut().for_each(|it| (it.spare, it.counts_as_lost) = (None, false));
    }
}

pub(crate) fn restart(protocol: &Protocol, cluster: &mut Cluster, id: u8) {
    let replica = &mut cluster[id];
    replica.enter(Stage::Recovering(rules::Protocol::new(replica.disk.disk_state)));
    (replica.fresh, replica.early_votes) = (Some(BlockSet::default()), Default::default());
    for peer in protocol.peers(id) {
        recovery::apply(protocol, cluster, peer, |it, local| it.on_restart(ReplicaId(id), local));
    }
}
