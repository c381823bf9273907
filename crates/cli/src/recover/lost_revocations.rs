//! Keys that a recovery or a restore has brought back. `kestrel open` revokes them first.
//!
//! Each run compares all the [lists](crate::revocations) with the ledger, so none depends on an earlier one.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kestrel_api::pb;
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_types::{
    Admin, Identity, MemberId, MemberKey, Operation, Outcome, RecoveryOrder, ReplicaId, ReplicaSet,
    Seq,
};
use serde_json::Value;
use tokio::time::Instant;

use super::{CALL_TIMEOUT, Replicas, mandate::signers, plan::Disk, stored_keys::KeyStanding};
use crate::{
    backup::old_disks,
    layout::Layout,
    output::note,
    revocations::{ExactKey, Listed, Revocations, name, report_lost},
};

/// Room for a million keys.
const LIST_BYTES_MAX: usize = 256 << 20;

impl Replicas {
    /// The cluster serves by now, and `open` looks again, so a failure is only reported.
    pub(super) async fn report_lost_revocations(
        &self,
        layout: &Layout,
        summary: &mut Value,
        text: &mut String,
    ) {
        match self.revived_keys(layout, Instant::now() + CALL_TIMEOUT).await {
            Ok(revived) => report_lost(&ids(&revived), summary, text),
            Err(error) => {
                summary["revocations_error"] = format!("{error:#}").into();
                *text += &format!(
                    "\n\nThe command could not check that each key in {} is still revoked: {error:#}. `kestrel open` will.",
                    layout.revocations().display()
                );
            }
        }
    }

    /// Returns those of the operator's keys that the command cannot revoke.
    pub(super) async fn repeat_lost_revocations(
        &self,
        layout: &Layout,
        key: Option<&Path>,
        deadline: Instant,
    ) -> Result<Vec<Identity>> {
        let path = layout.revocations();
        let revived = self.revived_keys(layout, deadline).await.with_context(|| {
            format!(
                "cannot check that each key in {} is still revoked, so nothing was opened",
                path.display()
            )
        })?;
        let takes_order =
            |it: &ExactKey| it.id.member == MemberId::OPERATOR && self.warrant.is_some();
        if revived.iter().all(takes_order) {
            return Ok(ids(&revived));
        }
        let revoke = async {
            let client = self.honoured_client(layout, key, deadline).await?;
            let (own, others): (Vec<_>, Vec<_>) =
                revived.iter().partition(|it| it.id == client.identity());
            let mut left = ids(&own);
            for id @ Identity { member, key } in ids(&in_force(&client, &others).await?) {
                if member == MemberId::OPERATOR
                    && client.member(member, Freshness::Linearizable).await?.policy.approvals > 0
                {
                    left.push(id);
                    continue;
                }
                settle(&client, Admin::RevokeKey { member, key }).await?;
                note(format_args!("revoked key {member}:{key} again"));
            }
            anyhow::Ok(left)
        };
        revoke.await.with_context(|| {
            format!(
                "the keys {}, which {} or a replica lists, may be in force again, so nothing was opened. Name the key that \
                 the closed cluster honours with --key, or revoke them yourself",
                name(&ids(&revived)),
                path.display()
            )
        })
    }

    /// As [`Self::listed_revocations`], with the lists of the observers. One that holds what the recovery loses will
    /// stop, so it must be asked before.
    pub(super) async fn revocations_with_observers(
        &self,
        layout: &Layout,
        disks: &[Disk],
    ) -> Result<Listed> {
        let mut listed = self.listed_revocations(layout).await?;
        let (profile, observers) = self.observers(layout, disks).await?;
        let ask = async |id: ReplicaId| {
            let keys = match self.keys.values().next().filter(|_| self.warrant.is_some()) {
                Some(holder) => [(id, holder.clone())].into_iter().collect(),
                None => signers(layout, ReplicaSet::default().with(id), None, None)?,
            };
            let (certificate, warrant) = (self.certificate.clone(), self.warrant.clone());
            Self { profile: profile.clone(), certificate, keys, warrant }.list_of(id).await
        };
        let ids =
            Vec::from_iter(observers.iter().filter(|id| profile.observers.get(*id).is_some()));
        // Where one may hold more, the operator is asked for a copy of its list.
        for bytes in join_all(ids.into_iter().map(ask)).await.into_iter().flatten() {
            listed.merge(Listed::of_replica(&bytes, profile.cluster));
        }
        Ok(listed)
    }

    /// What the directory lists, and each voter that answers. Neither `recover` nor `open` succeeds without all.
    pub(super) async fn listed_revocations(&self, layout: &Layout) -> Result<Listed> {
        let mut listed = Revocations(layout.revocations(), self.profile.cluster).read()?;
        listed.merge(old_disks::listed_revocations(layout, self.profile.cluster));
        let ids = self.keys.ids();
        for (id, list) in ids.iter().zip(join_all(ids.iter().map(|id| self.list_of(id))).await) {
            match list {
                Ok(bytes) => listed.merge(Listed::of_replica(&bytes, self.profile.cluster)),
                Err(error) if self.call(id, &RecoveryOrder::default()).await.is_ok() => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        Ok(listed)
    }

    async fn list_of(&self, id: ReplicaId) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let question = pb::RecoverRequest {
                read_revocations: Some(bytes.len() as u64),
                ..self.request(id, &RecoveryOrder::default())
            };
            let page = self.send(id, question).await?.revocations;
            if page.is_empty() {
                return Ok(bytes);
            }
            bytes.extend(page);
            ensure!(bytes.len() <= LIST_BYTES_MAX, "the `revocations` of replica {id} has no end");
        }
    }

    /// The listed keys that are in force.
    async fn revived_keys(&self, layout: &Layout, deadline: Instant) -> Result<Vec<ExactKey>> {
        let listed = self.listed_revocations(layout).await?.keys;
        if listed.is_empty() {
            return Ok(listed);
        }
        let standings = self.present_standings(&listed, deadline).await?;
        let revived = standings.into_iter().filter(|(_, it)| *it == KeyStanding::InForce);
        Ok(revived.map(|(key, _)| key).collect())
    }

    async fn honoured_client(
        &self,
        layout: &Layout,
        key: Option<&Path>,
        deadline: Instant,
    ) -> Result<Client> {
        let wait = deadline.duration_since(Instant::now()).max(CALL_TIMEOUT);
        self.client(layout, self.honour_a_key(layout, key).await?, wait)
    }

    pub(super) fn client(
        &self,
        layout: &Layout,
        key: MemberKey,
        deadline: Duration,
    ) -> Result<Client> {
        let options = Options { deadline, ..Options::default() };
        // The file has the timeline that a recovery has just begun.
        let profile = kestrel_client::Profile::load(layout.profile())?;
        Ok(match &self.certificate {
            None => Client::new(&profile, key, options)?,
            Some(pem) => Client::with_certificate(&profile, key, pem, options)?,
        })
    }
}

pub(super) async fn settle(client: &Client, command: Admin) -> Result<()> {
    let number = rand::random_range(1 << 32..1 << 53);
    let outcome = client.submit(number, Seq(1), Operation::Admin(command.into())).await?.outcome;
    ensure!(outcome == Outcome::Settled, "the ledger refuses: {outcome:?}");
    Ok(())
}

fn ids(keys: &[ExactKey]) -> Vec<Identity> {
    keys.iter().map(|it| it.id).collect()
}

async fn in_force(client: &Client, keys: &[ExactKey]) -> Result<Vec<ExactKey>> {
    let mut found = Vec::new();
    for &ExactKey { id, fingerprint } in keys {
        let member = match client.member(id.member, Freshness::Linearizable).await {
            Err(Error::NotFound(_)) => continue,
            member => member?,
        };
        let is_same = member.fingerprint(id.key) == Some(fingerprint);
        let is_in_force = member.keys.contains(&id.key) || member.archiver_keys.contains(&id.key);
        found.extend((is_same && is_in_force).then_some(ExactKey { id, fingerprint }));
    }
    Ok(found)
}
