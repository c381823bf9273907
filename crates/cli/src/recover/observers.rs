//! What the observers and the released voters hold. It may be more than any voter's disk that is left.

use anyhow::Result;
use futures_util::future::join_all;
use kestrel_api::pb;
use kestrel_client::{Profile, ReplicaProfile, ping_replica};
use kestrel_types::{BlockId, Height, ReplicaId, ReplicaMap, ReplicaSet, Roster, Term};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{CALL_TIMEOUT, Replicas, plan::Disk};
use crate::{dropped::DroppedKeys, layout::Layout};

/// What each holds, or `None` if it does not answer.
pub(super) struct Observed(ReplicaMap<Option<Holding>>);

#[derive(Clone, Copy)]
struct Holding {
    final_height: Height,
    /// The last block of its log. An observer logs only blocks that the voters have made final. Release 0.4.0 does
    /// not say.
    logged: Option<BlockId>,
}

impl From<pb::PingResponse> for Holding {
    fn from(it: pb::PingResponse) -> Self {
        let logged = it.logged_term.zip(it.logged_height);
        let logged =
            logged.map(|(term, height)| BlockId { term: Term(term), height: Height(height) });
        Self { final_height: Height(it.final_height), logged }
    }
}

impl Replicas {
    /// A profile with all that may still run, and those of them that have not been dropped.
    pub(super) async fn observers(
        &self,
        layout: &Layout,
        disks: &[Disk],
    ) -> Result<(Profile, ReplicaSet)> {
        let (mut profile, keys) = (self.profile.clone(), self.profile.keys());
        let dropped = DroppedKeys::load(layout).ok();
        let is_dropped =
            |it: &ReplicaProfile| dropped.as_ref().is_some_and(|all| all.contains(&it.public_key));
        // The profile may be from before an observer was added.
        let roster = self.furthest_state(disks).await?.roster.filter(|it| !it.replicas.is_empty());
        let roster = roster.map(Roster::try_from).transpose()?.unwrap_or_default();
        let is_new = |id: &ReplicaId| {
            self.profile.observers.get(*id).is_none() && keys.roster().replicas.get(*id).is_none()
        };
        for id in roster.observers().iter().filter(is_new) {
            let address = roster.replicas[id].client_address.clone();
            let added = roster.key(id).map(|&public_key| ReplicaProfile { address, public_key });
            added
                .into_iter()
                .filter(|it| !is_dropped(it))
                .for_each(|it| profile.observers.insert(id, it));
        }
        let listed = profile.observers.ids();
        for id in
            keys.roster().observers().iter().filter(|id| self.profile.observers.get(*id).is_none())
        {
            let founding = profile.replicas.get(id.index()).map(|it| &it.address);
            let address = founding.unwrap_or(&keys.roster().replicas[id].client_address).clone();
            if let Some(&public_key) = keys.roster().key(id) {
                profile.observers.insert(id, ReplicaProfile { address, public_key });
            }
        }
        // The last handover also lists those that have been dropped since.
        let released = self.profile.released();
        let released = released.iter().filter(|(_, it)| !is_dropped(it)).map(|(id, _)| id);
        Ok((profile, listed.iter().chain(released).collect()))
    }

    pub(super) async fn ask_observers(&self, layout: &Layout, disks: &[Disk]) -> Result<Observed> {
        let (profile, listed) = self.observers(layout, disks).await?;
        let ask = async |id| {
            let answer =
                timeout(CALL_TIMEOUT, ping_replica(&profile, self.certificate.as_deref(), id));
            (id, answer.await.ok().and_then(Result::ok).map(Holding::from))
        };
        let answers = join_all(profile.observers.ids().iter().map(ask)).await.into_iter();
        Ok(Observed(answers.filter(|(id, it)| it.is_some() || listed.contains(*id)).collect()))
    }
}

impl Observed {
    pub(super) fn json(&self) -> Value {
        let height = |it: &Option<Holding>| it.map(|it| it.final_height);
        self.0.iter().map(|(id, it)| json!({ "replica": id, "final_height": height(it) })).collect()
    }

    /// A paragraph for each that holds more than these disks, or may, unless the operator has given it up.
    pub(super) fn advice(&self, disks: &[Disk], given_up: &[u8]) -> String {
        let kept = super::kept_for_sure(disks);
        let best = disks.iter().map(|it| it.log_end).max().unwrap_or_default();
        let is_kept =
            |it: BlockId| it.height <= kept || it.term == best.term && it.height <= best.height;
        let paragraph = |(id, holding): (_, &Option<Holding>)| match *holding {
            None => format!(
                "\n\nObserver {id} does not answer, and may hold more than these disks. Start it if you \
                 can. Otherwise copy any file `revocations` of its to replica-{id} in --dir, and add --without-observer {id}."
            ),
            Some(Holding { final_height: height, .. }) if height > kept => format!(
                "\n\nReplica {id}, which does not vote, is final up to height {height}: that is MORE \
                 THAN THESE DISKS are sure of. To keep those blocks, stop it and one voter whose disk is \
                 lost, empty that voter's data directory, and run `kestrel salvage --config replica.toml \
                 --from DIR` there, with a copy of replica {id}'s data directory. Then start both, and \
                 run this again. To give them up instead, copy any file `revocations` of its to replica-{id} in --dir, and \
                 add --without-observer {id}."
            ),
            Some(Holding { logged: None, .. }) => format!(
                "\n\nObserver {id} runs a release that does not say where its log ends, so it may hold MORE THAN \
                 THESE DISKS. Upgrade it, or add --without-observer {id}."
            ),
            Some(Holding { logged: Some(logged), .. }) if !is_kept(logged) => format!(
                "\n\nReplica {id}, which does not vote, has logged blocks up to height {}: that is MORE THAN THESE \
                 DISKS are sure of. Members may have been told that their payments have settled. It has no certificate \
                 for those blocks, so only a voter's disk, a backup or the archive can bring them back. To give them up \
                 instead, keep a copy of its data directory, and add --without-observer {id}.",
                logged.height
            ),
            Some(_) => String::new(),
        };
        self.0.iter().filter(|(id, _)| !given_up.contains(&id.0)).map(paragraph).collect()
    }
}
