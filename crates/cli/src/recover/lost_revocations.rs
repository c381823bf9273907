//! Members' keys that a recovery or a restore has brought back. `kestrel open` revokes them first.
//!
//! They are listed before the operator adds any key, since a new key may get the id of one that was lost.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Client, Error, Freshness, Options};
use kestrel_types::{Admin, Identity, MemberId, Operation, Outcome, Seq};

use super::{CALL_TIMEOUT, Replicas, mandate::operator_key};
use crate::{
    layout::Layout,
    output::note,
    revocations::{Revocations, describe_lost, name},
};

impl Replicas {
    /// Returns what to tell the operator. The cluster serves by now, so a failure is only reported.
    pub(super) async fn list_lost_revocations(
        &self,
        layout: &Layout,
        key: Option<&Path>,
    ) -> String {
        let list = async {
            let listed = Revocations(layout.revocations(), self.profile.cluster);
            let mut revoked = listed.read()?;
            if !revoked.is_empty() {
                let client = self.client(layout, key, 2 * CALL_TIMEOUT)?;
                listed.strike(&unknown(&client, &revoked).await?)?;
                revoked.retain(|it| it.member != MemberId::OPERATOR);
                revoked = in_force(&client, &revoked).await?;
                Revocations(layout.lost_revocations(), self.profile.cluster).add(&revoked)?;
            }
            let needs_key = key.is_some() && !revoked.is_empty();
            anyhow::Ok(
                describe_lost(&revoked) + if needs_key { " Give it the same --key." } else { "" },
            )
        };
        list.await.unwrap_or_else(|error| {
            let path = layout.revocations();
            format!("\n\nSee to it that each key in {} is revoked. The command could not check that: {error:#}.", path.display())
        })
    }

    pub(super) async fn repeat_lost_revocations(
        &self,
        layout: &Layout,
        key: Option<&Path>,
        wait: Duration,
    ) -> Result<()> {
        let path = layout.lost_revocations();
        let lost = Revocations(path.clone(), self.profile.cluster).read()?;
        if lost.is_empty() {
            return Ok(());
        }
        let revoke = async {
            let client = self.client(layout, key, wait)?;
            for Identity { member, key } in in_force(&client, &lost).await? {
                let operation = Operation::Admin(Admin::RevokeKey { member, key }.into());
                let number = rand::random_range(1 << 32..1 << 53);
                let outcome = client.submit(number, Seq(1), operation).await?.outcome;
                ensure!(outcome == Outcome::Settled, "the ledger refuses: {outcome:?}");
                note(format_args!("revoked key {member}:{key} again"));
            }
            anyhow::Ok(fs::remove_file(&path)?)
        };
        revoke.await.with_context(|| {
            format!(
                "the revoked keys {} may be in force again, so nothing was opened. Name the key that the closed \
                 cluster honours with --key, or revoke them yourself and remove {}",
                name(&lost),
                path.display()
            )
        })
    }

    fn client(&self, layout: &Layout, key: Option<&Path>, deadline: Duration) -> Result<Client> {
        let (key, options) =
            (operator_key(layout, key)?, Options { deadline, ..Options::default() });
        // The file has the timeline that a recovery has just begun.
        let profile = kestrel_client::Profile::load(layout.profile())?;
        Ok(match &self.certificate {
            None => Client::new(&profile, key, options)?,
            Some(pem) => Client::with_certificate(&profile, key, pem, options)?,
        })
    }
}

async fn in_force(client: &Client, keys: &[Identity]) -> Result<Vec<Identity>> {
    let mut found = Vec::new();
    for key in keys {
        match client.member(key.member, Freshness::Linearizable).await {
            Err(Error::NotFound(_)) => {}
            member => found.extend(member?.value.keys.contains(&key.key).then_some(key)),
        }
    }
    Ok(found)
}

/// Those of these keys that the ledger has neither in force nor revoked.
async fn unknown(client: &Client, keys: &[Identity]) -> Result<Vec<Identity>> {
    let mut found = Vec::new();
    for key in keys {
        let is_known = match client.member(key.member, Freshness::Linearizable).await {
            Err(Error::NotFound(_)) => false,
            member => {
                let it = member?.value;
                [it.keys, it.revoked_keys, it.archiver_keys, it.revoked_archiver_keys]
                    .concat()
                    .contains(&key.key)
            }
        };
        found.extend((!is_known).then_some(key));
    }
    Ok(found)
}
