//! Members' keys that a recovery or a restore has brought back. `kestrel open` revokes them first.
//!
//! Each run compares the whole [list](crate::revocations) with the ledger, so none depends on an earlier one.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_types::{Admin, Identity, MemberId, MemberKey, Operation, Outcome, Seq};
use tokio::time::Instant;

use super::{CALL_TIMEOUT, Replicas, stored_keys::KeyStanding};
use crate::{
    layout::Layout,
    output::note,
    revocations::{ExactKey, Revocations, describe_lost, name},
};

impl Replicas {
    /// Returns what to tell the operator. The cluster serves by now, and `open` looks again, so a failure is only reported.
    pub(super) async fn describe_lost_revocations(
        &self,
        layout: &Layout,
        key: Option<&Path>,
    ) -> String {
        match self.revived_keys(layout, Instant::now() + CALL_TIMEOUT).await {
            Ok(revived) => {
                let needs_key = key.is_some() && !revived.is_empty();
                describe_lost(&ids(&revived))
                    + if needs_key { " Give it the same --key." } else { "" }
            }
            Err(error) => format!(
                "\n\nThe command could not check that each key in {} is still revoked: {error:#}. `kestrel open` will.",
                layout.revocations().display()
            ),
        }
    }

    pub(super) async fn repeat_lost_revocations(
        &self,
        layout: &Layout,
        key: Option<&Path>,
        deadline: Instant,
    ) -> Result<()> {
        let path = layout.revocations();
        let revived = self.revived_keys(layout, deadline).await.with_context(|| {
            format!(
                "cannot check that each key in {} is still revoked, so nothing was opened",
                path.display()
            )
        })?;
        if revived.is_empty() {
            return Ok(());
        }
        let revoke = async {
            let wait = deadline.duration_since(Instant::now()).max(CALL_TIMEOUT);
            let client = self.client(layout, self.honour_a_key(layout, key).await?, wait)?;
            for Identity { member, key } in in_force(&client, &revived).await? {
                let operation = Operation::Admin(Admin::RevokeKey { member, key }.into());
                let number = rand::random_range(1 << 32..1 << 53);
                let outcome = client.submit(number, Seq(1), operation).await?.outcome;
                ensure!(outcome == Outcome::Settled, "the ledger refuses: {outcome:?}");
                note(format_args!("revoked key {member}:{key} again"));
            }
            Ok(())
        };
        revoke.await.with_context(|| {
            format!(
                "the keys {}, which {} lists, may be in force again, so nothing was opened. Name the key that \
                 the closed cluster honours with --key, or revoke them yourself",
                name(&ids(&revived)),
                path.display()
            )
        })
    }

    /// The listed keys of members that may be in force.
    async fn revived_keys(&self, layout: &Layout, deadline: Instant) -> Result<Vec<ExactKey>> {
        let mut listed = Revocations(layout.revocations(), self.profile.cluster).read()?;
        listed.retain(|it| it.id.member != MemberId::OPERATOR);
        if listed.is_empty() {
            return Ok(listed);
        }
        let standings = self.present_standings(&listed, deadline).await?.into_iter();
        let may_pay = |it| matches!(it, KeyStanding::InForce | KeyStanding::Unknown);
        Ok(standings.filter_map(|(key, it)| may_pay(it).then_some(key)).collect())
    }

    fn client(&self, layout: &Layout, key: MemberKey, deadline: Duration) -> Result<Client> {
        let options = Options { deadline, ..Options::default() };
        // The file has the timeline that a recovery has just begun.
        let profile = kestrel_client::Profile::load(layout.profile())?;
        Ok(match &self.certificate {
            None => Client::new(&profile, key, options)?,
            Some(pem) => Client::with_certificate(&profile, key, pem, options)?,
        })
    }
}

fn ids(keys: &[ExactKey]) -> Vec<Identity> {
    keys.iter().map(|it| it.id).collect()
}

/// A bearer key that a replica of release 0.2.0 cannot identify is taken for the listed one.
async fn in_force(client: &Client, keys: &[ExactKey]) -> Result<Vec<Identity>> {
    let mut found = Vec::new();
    for &ExactKey { id, fingerprint } in keys {
        let member = match client.member(id.member, Freshness::Linearizable).await {
            Err(Error::NotFound(_)) => continue,
            member => member?,
        };
        let is_same = member.fingerprint(id.key).is_none_or(|it| it == fingerprint);
        found.extend((is_same && member.keys.contains(&id.key)).then_some(id));
    }
    Ok(found)
}
