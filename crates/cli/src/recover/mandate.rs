//! The keys that sign the orders of `kestrel recover` and `kestrel open`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_client::Profile;
use kestrel_server::{Config, NEEDS_ORDER, read_approvers};
use kestrel_types::{
    ClusterId, MemberId, MemberKey, Power, ReplicaMap, ReplicaSet, SigningKey, Warrant,
};

use crate::{layout::Layout, member::session::read_key};

pub(super) fn operator_key(layout: &Layout, named: Option<&Path>) -> Result<MemberKey> {
    let key = read_key(named.unwrap_or(&layout.key(MemberId::OPERATOR)));
    let key = key.context("name the operator's key with --key")?;
    ensure!(key.identity.member == MemberId::OPERATOR, "that key is not the operator's");
    Ok(key)
}

/// What the approvers are asked to allow.
pub(super) fn subject(layout: &Layout, holder: Option<&Path>) -> Result<(ClusterId, Power)> {
    let holder = operator_key(layout, holder)?.public_key();
    let holder = holder
        .context("an order is given to a signing key that is in a file: name one with --key")?;
    Ok((Profile::load(layout.profile())?.cluster, Power::Recover(holder)))
}

/// For each replica, the key of the warrant's holder, or without a warrant the replica's own.
pub(super) fn signers(
    layout: &Layout,
    replicas: ReplicaSet,
    warrant: Option<&Warrant>,
    holder: Option<&Path>,
) -> Result<ReplicaMap<SigningKey>> {
    let Some(warrant) = warrant else {
        let own = |id| {
            let key = Config::load(&layout.config(id), &[]).and_then(|it| it.read_signing_key());
            // Only the replicas know whether the ledger still requires approvals. This copy is a hint.
            ensure!(key.is_ok() || read_approvers(&layout.replica(id))?.is_none(), NEEDS_ORDER);
            key.context("this takes a copy of each replica's directory, without its data")
        };
        return replicas.iter().map(|id| Ok((id, own(id)?))).collect();
    };
    let holder = operator_key(layout, holder)?;
    let is_its = holder.public_key().map(Power::Recover) == Some(warrant.power);
    let signer = holder.signer.filter(|_| is_its);
    let signer = signer.context("the order does not let this key recover or open the cluster")?;
    Ok(replicas.map(|_| SigningKey::clone(&signer)))
}
