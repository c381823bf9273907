//! What must be in the ledger before an attack begins.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use kestrel_client::Client;
use kestrel_types::{Admin, Identity, KeyId, MemberId, MemberKey, Operation, Outcome, Place, Seq};
use tokio::time::sleep;

use crate::{
    attack::{self, Kind},
    cluster::{Cluster, eventually},
};

/// The hostile member's client for its plain transfers.
const TRANSFERS_CLIENT: u64 = 3;
/// As many as fill a page of the feed.
const PAGE: u64 = 1024;

/// Each part is made only if an attack needs it.
#[derive(Default)]
pub(super) struct Past {
    pub(super) first_link: Option<Place>,
    pub(super) first_transfer: Option<Place>,
    /// Every replica has seen it in force.
    pub(super) revoked_key: Option<MemberKey>,
}

impl Past {
    pub(super) async fn make(cluster: &Cluster, hostile: MemberId, kinds: &[Kind]) -> Result<Self> {
        let mut past = Self::default();
        if kinds.iter().any(|kind| kind.needs_past()) {
            past.first_link = Some(send_links(&cluster.client(hostile)?).await?);
        }
        if kinds.contains(&Kind::JsonFeed) {
            let client = cluster.client(hostile)?;
            let send = |seq| client.submit(TRANSFERS_CLIENT, Seq(seq), attack::plain_transfer());
            past.first_transfer = Some(try_join_all((1..=PAGE).map(send)).await?[0].place);
        }
        if kinds.contains(&Kind::RevokedKey) {
            past.revoked_key = Some(revoke_a_key(cluster, MemberId(hostile.0 + 1)).await?);
        }
        Ok(past)
    }
}

/// Gives the hostile member a history to read, and returns where that starts.
async fn send_links(client: &Client) -> Result<Place> {
    const REQUESTS_PER_BLOCK: u64 = 32;
    client.ready().await?;
    let submit = |seq, operation| client.submit(attack::PAST_CLIENT, Seq(seq), operation);
    let links = (1..=attack::PAST_LINKS).map(|seq| submit(seq, attack::long_link()));
    let first_link = try_join_all(links).await?[0].place;
    let mut decisions = Vec::new();
    for seq in attack::PAST_LINKS + 1..=attack::PAST_REQUESTS {
        decisions.push(submit(seq, attack::unknown_release()));
        if seq.is_multiple_of(REQUESTS_PER_BLOCK) {
            sleep(Duration::from_millis(2)).await;
        }
    }
    try_join_all(decisions).await?;
    Ok(first_link)
}

/// Gives a member a second key, uses that at every replica, and revokes it.
async fn revoke_a_key(cluster: &Cluster, member: MemberId) -> Result<MemberKey> {
    let (operator, key) = (cluster.client(MemberId::OPERATOR)?, KeyId(66));
    let stolen =
        MemberKey { identity: Identity { member, key }, secret: rand::random(), signer: None };
    let command = async |seq, command: Admin| {
        let outcome = operator.submit(1, Seq(seq), Operation::Admin(command.into())).await?.outcome;
        ensure!(outcome == Outcome::Settled, "changing a key was {outcome}");
        Ok(())
    };
    command(1, Admin::AddKey { member, key, hash: stolen.hash() }).await?;
    for id in cluster.ids() {
        let line = cluster.direct(id, &stolen)?;
        let used = eventually(|| async { line.header(None).await.ok() }).await;
        ensure!(used.is_some(), "replica {id} does not take the new key");
    }
    command(2, Admin::RevokeKey { member, key }).await?;
    Ok(stolen)
}
