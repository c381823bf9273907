//! Symmetry reduction: states that differ only in which replica is which are visited once.

use std::hash::{Hash, Hasher};

use kestrel_replica::recovery_protocol as rules;
use kestrel_types::{ReplicaId, ReplicaSet};

use crate::state::{Cluster, Disk, REPLICAS_MAX, Replica, Stage};

/// A state that hashes as it would with its replicas sorted. The checker knows a state by its hash
/// alone, so it goes on from the first of each kind, and a trace keeps the same names throughout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct UpToNames(pub(crate) Cluster);

/// The old id of each replica, by its new id.
struct Renaming([u8; REPLICAS_MAX]);

impl Hash for UpToNames {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let cluster = &self.0;
        let mut order = std::array::from_fn(|id| id as u8);
        // A tie that this key does not break costs only a second visit.
        order.sort_by_key(|&id| {
            let Replica { disk, stage, signed, is_victim, .. } = cluster[id];
            let answered = |it: &Replica| it.recovery().map_or(it.votes, |it| it.answered);
            let counted = cluster.replicas.iter().filter(|it| answered(it).contains(ReplicaId(id)));
            let counted = counted.count();
            let knows = disk.generations.iter().filter(|it| it.term > 0).count();
            let rest = (disk.has_voted, signed, counted, knows);
            (stage == Stage::Absent, !is_victim, disk.term, disk.log, stage, rest)
        });
        let renaming = Renaming(order);
        Cluster { replicas: order.map(|id| renaming.replica(cluster[id])), ..*cluster }
            .hash(hasher);
    }
}

impl Renaming {
    fn replica(&self, mut replica: Replica) -> Replica {
        if let Stage::Recovering(recovery) = &mut replica.stage {
            recovery.answered = self.set(recovery.answered);
            recovery.answered_trusted = self.set(recovery.answered_trusted);
            if let rules::Stage::Raising { survey, .. } | rules::Stage::Copying { survey, .. } =
                &mut recovery.stage
            {
                let owner = self.0.iter().position(|old| *old == survey.owner.0);
                survey.owner.0 = owner.expect("all ids are kept") as u8;
            }
        }
        replica.early_votes.voters = self.set(replica.early_votes.voters);
        Replica {
            disk: self.disk(replica.disk),
            spare: replica.spare.map(|disk| self.disk(disk)),
            votes: self.set(replica.votes),
            ..replica
        }
    }

    fn disk(&self, disk: Disk) -> Disk {
        Disk { generations: self.0.map(|old| disk.generations[usize::from(old)]), ..disk }
    }

    fn set(&self, set: ReplicaSet) -> ReplicaSet {
        let mut renamed = ReplicaSet::default();
        for (new, old) in (0..).zip(self.0) {
            renamed.set(ReplicaId(new), set.contains(ReplicaId(old)));
        }
        renamed
    }
}
