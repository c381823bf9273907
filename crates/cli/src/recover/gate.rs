//! `kestrel open`, and the closing that comes before a recovery.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ed25519_dalek::Signer;
use futures_util::future::join_all;
use kestrel_api::pb::SetClosedRequest;
use kestrel_client::set_replica_closed;
use kestrel_server::{lockout_order, mark_ordered};
use kestrel_types::{Identity, KeyId, MemberId, MemberKey, ReplicaId, Timeline};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::{
    CALL_TIMEOUT, Replicas,
    mandate::{operator_key, subject},
    report::NEW_PROFILE,
    stored_keys::KeyStanding,
};
use crate::{
    layout::Layout,
    output::{note, show},
    revocations::{name, parse_operators_key},
    warrant::WarrantOptions,
};

#[derive(clap::Args)]
#[command(after_help = "First make again each revocation, suspension, freeze and retirement that \
    the restore or the recovery has lost. That includes the members' own revocations. The command repeats \
    only the revocations that `revocations` lists, in --dir or on a replica. It opens nothing while a listed key or a \
    removed observer is back that it cannot remove itself. It is safe to run this again.")]
pub(crate) struct OpenArgs {
    /// The directory that `kestrel init` or `kestrel restore` wrote, with every `replica-N`.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait for every replica to serve, in seconds.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
    /// The operator's key that the closed cluster honours, and to which any order is given [default: keys/operator.key in --dir]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Open although this revoked key of the operator's is in force again, as when too few approvers are left to
    /// revoke it. Its holder can then read everything, and act.
    #[arg(long, value_name = "0:KEY", value_parser = parse_operators_key)]
    with_key: Vec<Identity>,
    /// Open although a removed observer may be back. It can then read everything.
    #[arg(long)]
    with_removed_observers: bool,
    #[command(flatten)]
    warrant: WarrantOptions,
}

pub(crate) async fn open(args: OpenArgs, json: bool) -> Result<ExitCode> {
    let layout = Layout(args.dir);
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    if let Some(proposed) = args.warrant.propose(|| subject(&layout, args.key.as_deref()), json)? {
        return Ok(proposed);
    }
    let replicas = Replicas::of(&layout, &args.warrant, args.key.as_deref()).await?;
    let unrevoked =
        replicas.repeat_lost_revocations(&layout, args.key.as_deref(), deadline).await?;
    let removed = replicas.repeat_lost_removals(&layout, args.key.as_deref()).await;
    let mut obstacles = String::new();
    for id @ Identity { member, key } in unrevoked.iter().filter(|it| !args.with_key.contains(it)) {
        obstacles += &format!(
            "\n  The operator's key {} was revoked, and is IN FORCE AGAIN. Run `kestrel member keys revoke {member} {key}`, \
             with --propose FILE if that takes an order. If it is the last full key, or an approver that the threshold \
             needs, first add another. To open with it in force, add --with-key {member}:{key}.",
            name(&[*id])
        );
    }
    if let Some(error) = removed.as_ref().err().filter(|_| !args.with_removed_observers) {
        obstacles += &format!(
            "\n  An observer that you have removed may be back: {error:#}. See `kestrel observer list`, and run `kestrel \
             observer remove`, with --propose FILE if that takes an order. To open all the same, add \
             --with-removed-observers."
        );
    }
    ensure!(
        obstacles.is_empty(),
        "this run has opened nothing, since the members' payments would be exposed. Run it again after this:{obstacles}"
    );
    // An open replica takes the ledger's approvers, and may then refuse this order.
    let known = replicas.serving_timeline().await;
    let opened = replicas.set_closed(&layout, None).await;
    opened
        .context("these replicas may still be closed, and the others are open. Run this again")?;
    // The members do not wait for this: to them a straggler is like a replica that is down.
    let (unreachable, timeline) = replicas.wait_for_stragglers(deadline).await.context(
        "every replica is open to members, but not every one serves yet. Stop no replica that does, \
         and run this again",
    )?;
    let mut summary = json!({ "open": true });
    let mut text = "Every replica is open to members.".to_owned();
    let timeline = known.filter(|it| it.first_term > timeline.first_term).unwrap_or(timeline);
    // The `recover` that began this timeline may have been interrupted.
    if replicas.note_timeline(&layout, &timeline)? {
        text += NEW_PROFILE;
    }
    if !unrevoked.is_empty() {
        summary["revived_keys"] = unrevoked.iter().map(|key| name(&[*key])).collect();
        text +=
            &format!("\n\nThese keys of the operator's are still IN FORCE: {}.", name(&unrevoked));
    }
    if let Err(error) = removed {
        summary["observers_error"] = format!("{error:#}").into();
        text += &format!(
            "\n\nAn observer that you have removed may be back, so see `kestrel observer list`: {error:#}."
        );
    }
    unreachable.report(&mut summary, &mut text);
    show(json, &summary, text)
}

impl Replicas {
    /// Closes every replica to all but one key of the operator's.
    pub(super) async fn close(&self, layout: &Layout, key: Option<&Path>) -> Result<()> {
        let key = operator_key(layout, key)?.identity.key;
        self.set_closed(layout, Some(key)).await
    }

    /// Returns the key with which the operator can act on the closed cluster.
    ///
    /// A recovery may lose the very key that holds the order, and the replicas take no order for the one that it
    /// had replaced. They are then closed to all but that older key, which the directory must have. Once
    /// the holder is in force again, they are closed to all but the holder.
    pub(super) async fn honour_a_key(
        &self,
        layout: &Layout,
        named: Option<&Path>,
    ) -> Result<MemberKey> {
        let is_lost = async |key: &MemberKey| {
            let found =
                self.present_standings(&[key.into()], Instant::now() + CALL_TIMEOUT).await?;
            anyhow::Ok(
                found.iter().any(|(_, it)| matches!(it, KeyStanding::Absent | KeyStanding::Void)),
            )
        };
        let key = operator_key(layout, named)?;
        if !is_lost(&key).await? {
            let disks = self.ask_all().await;
            let honoured = disks.iter().flatten().filter_map(|it| it.only_key);
            let others = honoured.filter(|id| *id != key.identity.key);
            let others =
                Vec::from_iter(others.map(|key| Identity { member: MemberId::OPERATOR, key }));
            // Without an order, only a key that can no longer act gives way to the named one.
            if !others.is_empty()
                && (self.warrant.is_some() || self.are_revoked(&others).await?)
                && !self.is_any_open().await
            {
                self.close(layout, named).await?;
            }
            return Ok(key);
        }
        let (id, path) = (key.identity.key, layout.key(MemberId::OPERATOR));
        ensure!(
            self.warrant.is_some(),
            "the ledger does not have key {id} in force. Stop all replicas, name one that it has in the file \
             `closed-to-members` of each, and start them"
        );
        let older = match operator_key(layout, None) {
            Ok(older) if !is_lost(&older).await? => older,
            _ => bail!(
                "the ledger does not have key {id} in force. Put one that it has in {}, and run this again",
                path.display()
            ),
        };
        if !self.is_any_open().await {
            self.close(layout, None).await?;
            note(format_args!(
                "the ledger has lost the operator's key {id}, so the closed cluster honours {} instead. If you \
                 had revoked that, replace it again before you open",
                path.display()
            ));
        }
        Ok(older)
    }

    async fn are_revoked(&self, ids: &[Identity]) -> Result<bool> {
        let replica = self.furthest_serving(Instant::now() + CALL_TIMEOUT).await?;
        Ok(self.stored_keys(replica, ids).await?.iter().all(|it| !it.in_force))
    }

    /// The newest timeline in which a replica serves.
    pub(super) async fn serving_timeline(&self) -> Option<Timeline> {
        let serving = self.ask_all().await.into_iter().flatten().filter(|it| it.is_serving);
        serving.map(|it| it.timeline).max_by_key(|it| it.first_term)
    }

    async fn is_any_open(&self) -> bool {
        join_all(self.keys.ids().iter().map(|id| self.serves_members(id))).await.contains(&true)
    }

    async fn set_closed(&self, layout: &Layout, only_key: Option<KeyId>) -> Result<()> {
        // The copies here are what a replacement machine is given. They close first, and open only once a
        // replica has accepted the order.
        let mark_copies = || {
            self.keys.ids().iter().try_for_each(|id| {
                mark_ordered(&layout.replica(id), only_key, self.warrant.is_some())
            })
        };
        if only_key.is_some() {
            mark_copies()?;
        }
        let order = async |id: ReplicaId| {
            let question = SetClosedRequest { warrant: self.warrant.clone(), ..Default::default() };
            let challenge = self.call_gate(id, question).await?;
            let order = lockout_order(self.profile.cluster, challenge, only_key);
            let signature = self.keys[id].sign(&order).to_bytes().into();
            self.call_gate(
                id,
                SetClosedRequest {
                    only_key: only_key.map(|key| key.0),
                    signature,
                    warrant: self.warrant.clone(),
                },
            )
            .await
        };
        let answers = join_all(self.keys.ids().iter().map(order)).await;
        if only_key.is_none() && answers.iter().any(Result::is_ok) {
            mark_copies()?;
        }
        let failures = self.keys.ids().iter().zip(&answers).filter_map(|(id, answer)| {
            let address = &self.profile.voters()[id].address;
            answer.as_ref().err().map(|error| format!("\n  replica {id} at {address}: {error:#}"))
        });
        let failures = String::from_iter(failures);
        ensure!(failures.is_empty(), "{failures}");
        Ok(())
    }

    async fn call_gate(&self, id: ReplicaId, request: SetClosedRequest) -> Result<u64> {
        let call = set_replica_closed(&self.profile, self.certificate.as_deref(), id, request);
        let answer = timeout(CALL_TIMEOUT, call).await.context("it does not answer")?;
        Ok(answer.map_err(|status| anyhow!("{}", status.message()))?.challenge)
    }
}
