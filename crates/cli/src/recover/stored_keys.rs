//! What a replica's final state says of a key. Asking needs no key of the ledger's, and works in a stall.

use anyhow::{Result, ensure};
use kestrel_api::pb;
use kestrel_types::{Height, Identity, RecoveryOrder, ReplicaId};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, Replicas, plan::Disk};
use crate::revocations::ExactKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyStanding {
    InForce,
    /// It is revoked, or another key has its id.
    Void,
    /// No key has its id yet.
    Absent,
}

impl Replicas {
    /// Asks the serving replica that is furthest, once there is one.
    pub(super) async fn present_standings(
        &self,
        keys: &[ExactKey],
        deadline: Instant,
    ) -> Result<Vec<(ExactKey, KeyStanding)>> {
        self.standings(self.furthest_serving(deadline).await?, keys).await
    }

    pub(super) async fn furthest_serving(&self, deadline: Instant) -> Result<ReplicaId> {
        loop {
            let mut answers = self.ask_all().await;
            let serving = answers.iter().flatten().filter(|it| it.is_serving);
            if let Some(disk) = serving.max_by_key(|it| (it.timeline.first_term, it.final_height)) {
                return Ok(disk.replica);
            }
            if answers.iter().all(Result::is_err) {
                answers.swap_remove(0)?;
            }
            ensure!(Instant::now() < deadline, "no replica serves: `kestrel status` says why");
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn standings(
        &self,
        replica: ReplicaId,
        keys: &[ExactKey],
    ) -> Result<Vec<(ExactKey, KeyStanding)>> {
        let ids = Vec::from_iter(keys.iter().map(|it| it.id));
        let stored = self.stored_keys(replica, &ids).await?;
        let standings = keys.iter().zip(stored).map(|(key, it)| {
            let standing = if it.fingerprint.is_empty() {
                KeyStanding::Absent
            } else if it.in_force && it.fingerprint == key.fingerprint.0 {
                KeyStanding::InForce
            } else {
                KeyStanding::Void
            };
            (*key, standing)
        });
        Ok(standings.collect())
    }

    /// One for each id.
    pub(super) async fn stored_keys(
        &self,
        replica: ReplicaId,
        ids: &[Identity],
    ) -> Result<Vec<pb::StoredKey>> {
        let mut stored = Vec::new();
        for ids in ids.chunks(RecoveryOrder::KEYS_READ_MAX) {
            stored.extend(self.read_state(replica, ids).await?.keys);
        }
        ensure!(
            stored.len() == ids.len(),
            "replica {replica} does not tell its keys, so upgrade it"
        );
        Ok(stored)
    }

    /// What the final state of the disk that is final furthest says of the archives and the roster.
    pub(super) async fn furthest_state(&self, disks: &[Disk]) -> Result<pb::RecoverResponse> {
        let furthest = disks.iter().max_by_key(|it| (it.final_term, it.final_height));
        self.read_state(furthest.expect("there are voters").replica, &[]).await
    }

    /// A replica's answer, with what its final state says of these keys and of an archive.
    async fn read_state(
        &self,
        replica: ReplicaId,
        ids: &[Identity],
    ) -> Result<pb::RecoverResponse> {
        let ids = Vec::from_iter(ids.iter().map(|id| (*id, Height(0))));
        let question = pb::RecoverRequest {
            read_keys: Some(ids[..].into()),
            ..self.request(replica, &RecoveryOrder::default())
        };
        self.send(replica, question).await
    }
}
