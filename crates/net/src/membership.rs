//! Who the replicas are, by all that this process has seen. That may be ahead of its own log.

use std::sync::Arc;

use kestrel_types::{
    ClusterKeys, Epoch, ReplicaId, ReplicaRole, ReplicaSet, Roster, Verifier, VerifyingKey,
};

use super::identity::Secrets;

/// The replicas' keys and roles at one moment.
pub struct Membership {
    /// The voters' keys of every known epoch.
    pub keys: Arc<ClusterKeys>,
    /// The roster of the final state.
    pub ledger: Arc<Roster>,
    /// The newest epoch's voters, and its observers as far as they are known.
    pub roster: Roster,
    /// The observers that were voters once. They may hold history that the new voters still lack.
    pub released: ReplicaSet,
}

impl Membership {
    pub(super) fn new(keys: Arc<ClusterKeys>, ledger: Arc<Roster>) -> Self {
        let mut roster = keys.roster().clone();
        if ledger.epoch == roster.epoch {
            roster.observers().iter().for_each(|id| _ = roster.replicas.remove(id));
            ledger.replicas.iter().for_each(|(id, it)| roster.replicas.insert(id, it.clone()));
        }
        let has_voted =
            |id: &ReplicaId| roster.key(*id).is_some_and(|key| keys.has_voted(*id, key));
        let released = roster.observers().iter().filter(has_voted).collect();
        Self { keys, ledger, roster, released }
    }

    /// A newcomer may have the id of a released voter whose removal it has yet to execute.
    pub(super) fn seen_by(mut self, own: ReplicaId, secrets: &Secrets) -> Self {
        if secrets.find(self.roster.key(own)).is_none() {
            self.released.set(own, false);
        }
        self
    }

    /// The newest epoch that is known.
    pub fn epoch(&self) -> Epoch {
        self.keys.epoch()
    }

    /// Whether the replica is among those that all dial each other.
    pub fn is_in_mesh(&self, id: ReplicaId) -> bool {
        self.released.contains(id) || self.roster.voters().contains(id)
    }

    /// The key that the settings give for an observer: this one, or its source.
    pub fn configured_key(&self, id: ReplicaId) -> Option<&VerifyingKey> {
        let entry = self.keys.roster_of(Epoch::FIRST)?.replicas.get(id);
        entry.filter(|it| it.role == ReplicaRole::Observer)?.key.verifying()
    }
}
