//! Writes the directory of a replica that joins a running cluster, which it does as an observer.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kestrel_api::handover;
use kestrel_client::Profile;
use kestrel_server::{Config, HANDOVERS_FILE, read_approvers, write_approvers, write_secret};
use kestrel_types::{
    PublicKey, REPLICA_IDS, REPLICAS_MAX, ReplicaId, ReplicaRole, Roster, RosterEntry, SigningKey,
    VerifyingKey,
};

use super::roster_order::{KEY_FILE, list_in};
use crate::{
    certificate::{self, CERTIFICATE_DAYS},
    dropped::DroppedKeys,
    init::{self, Site},
    key::read_replica_key,
    layout::{Layout, create_private_dir},
};

#[derive(clap::Args)]
pub(super) struct Newcomer {
    /// Its host name or address.
    #[arg(long, default_value = "127.0.0.1")]
    pub(super) host: String,
    /// It listens for replicas on this, and for clients and the operator on the next two
    /// [default: 7400 plus three times its id]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65533))]
    pub(super) port: Option<u16>,
    /// What `kestrel key new-replica` printed on its machine [default: make its key here]
    #[arg(long, value_name = "PUBLIC_KEY")]
    pub(super) replica_key: Option<PublicKey>,
    /// The voter or observer to take new blocks from while that serves [default: the nearest follower]
    #[arg(long, value_name = "REPLICA")]
    pub(super) source: Option<ReplicaId>,
    /// Any replica's replica.toml, which names the genesis and the peers [default: one beside the profile]
    #[arg(long, value_name = "FILE")]
    pub(super) like: Option<PathBuf>,
}

impl Newcomer {
    /// Writes its directory, and adds it to `roster`. The key is on disk before any ledger lists it.
    pub(super) fn prepare(
        &self,
        layout: &Layout,
        profile: &Profile,
        roster: &mut Roster,
    ) -> Result<ReplicaId> {
        let is_name = |it: char| it.is_ascii_alphanumeric() || ".-_".contains(it);
        ensure!(
            self.host.parse::<std::net::IpAddr>().is_ok()
                || !self.host.is_empty() && self.host.chars().all(is_name),
            "{:?} is neither a host name nor an address",
            self.host
        );
        let model = self.model(layout, profile)?;
        let id = self.choose_id(profile, roster)?;
        let site = self.site(id, model.tls.require_member_certificates);
        let source = self.source_settings(id, profile, roster)?;
        let home = layout.replica(id);
        create_private_dir(&home)?;
        let key = match (&self.replica_key, roster.key(id)) {
            (Some(given), _) => unused_key(given, id, profile, roster)?,
            // This is a repeat, and the secret may have been moved to its machine.
            (None, Some(admitted)) => *admitted,
            (None, None) => {
                let key = keep_key(&home.join(KEY_FILE))?.verifying_key();
                ensure!(
                    profile.observers.get(id).is_none_or(|it| it.public_key != key),
                    "the ledger no longer has observer {id}, whose key is still here. First run \
                     `kestrel observer remove {id}`"
                );
                key
            }
        };
        ensure!(
            roster.key(id) == Some(&key) || !DroppedKeys::load(layout)?.contains(&key),
            "{} is the key of a replica that was removed: make a new one",
            hex::encode(key)
        );
        let (peer_address, client_address) = site.addresses();
        let role = ReplicaRole::Observer;
        roster
            .replicas
            .insert(id, RosterEntry { role, key: key.into(), peer_address, client_address });

        let mut profile = profile.clone();
        list_in(&mut profile, roster);
        certificate::renew(layout, &profile, id, &[], CERTIFICATE_DAYS)?;
        fs::write(home.join("ca.pem"), &profile.ca_certificate)?;
        handover::save(&home.join(HANDOVERS_FILE), &profile.handovers)?;
        // A machine that is rebuilt from this directory after a lost majority cannot learn them from the ledger.
        let approvers = read_approvers(&model.home)?;
        write_approvers(&home, approvers.as_ref())?;
        init::share_genesis(&model.genesis, &home)
            .with_context(|| format!("cannot copy {}", model.genesis.display()))?;
        let settings = init::settings(id, &profile, &site, model.peers);
        let own = format!("\n[observer]\npublic_key = \"{}\"\n{source}", hex::encode(key));
        fs::write(layout.config(id), settings + &own)?;
        init::sync_files(&home)?;
        Ok(id)
    }

    fn model(&self, layout: &Layout, profile: &Profile) -> Result<Config> {
        let path = self.like.clone().or_else(|| layout.configs().next());
        let path =
            path.context("no voter's replica.toml is beside the profile: name one with --like")?;
        let config = Config::load(&path, &[])?;
        ensure!(config.cluster == profile.cluster, "{} is of another cluster", path.display());
        Ok(config)
    }

    fn site(&self, id: ReplicaId, requires_member_certificates: bool) -> Site {
        let port = self.port.unwrap_or(7400 + 3 * u16::from(id.0));
        Site::new(self.host.clone(), [port, port + 1, port + 2], requires_member_certificates)
    }

    /// That of the observer which has this address already, or else a free one. One that a voter has had
    /// comes last, since logs and old profiles still mean that voter by it.
    fn choose_id(&self, profile: &Profile, roster: &Roster) -> Result<ReplicaId> {
        let is_here = |id: &ReplicaId| {
            roster.replicas[*id].peer_address == self.site(*id, false).addresses().0
        };
        let keys = profile.keys();
        if let Some(id) = roster.replicas.ids().iter().find(is_here) {
            let has_voted = roster.key(id).is_some_and(|key| keys.has_voted(id, key));
            let is_same =
                self.replica_key.is_some_and(|it| it.checked().as_ref() == roster.key(id));
            ensure!(
                !(has_voted && is_same),
                "that machine is replica {id}, and has been made a voter already"
            );
            ensure!(!has_voted, "replica {id} has that address: choose another port");
            return Ok(id);
        }
        let ids = (REPLICAS_MAX..REPLICA_IDS).map(|id| ReplicaId(id as u8));
        let free = ids.filter(|id| Some(*id) > self.source && roster.replicas.get(*id).is_none());
        let last_vote = |id: &ReplicaId| {
            keys.handovers().iter().rposition(|it| it.roster.voters().contains(*id))
        };
        free.min_by_key(last_vote).with_context(|| {
            let above = self.source.map(|id| format!(" above that of --source {id}"));
            format!(
                "no id{} is free for another observer: remove one first",
                above.unwrap_or_default()
            )
        })
    }

    /// The lines of `[observer]` that name the source.
    fn source_settings(&self, id: ReplicaId, profile: &Profile, roster: &Roster) -> Result<String> {
        let Some(source) = self.source else { return Ok(String::new()) };
        // The settings list the founders. Any other source needs its key and address, even if it votes.
        if source.index() < profile.replicas.len() && profile.voters().get(source).is_some() {
            return Ok(format!("source = {source}\n"));
        }
        let entry =
            roster.replicas.get(source).filter(|it| source < id && !it.peer_address.is_empty());
        let entry = entry.with_context(|| {
            format!(
                "--source {source} is neither a voter of the first epoch nor a replica with an id below {id}"
            )
        })?;
        let (key, address) =
            (hex::encode(entry.key.to_bytes()), toml::Value::from(&*entry.peer_address));
        Ok(format!(
            "source = {source}\nsource_public_key = \"{key}\"\nsource_address = {address}\n"
        ))
    }
}

/// A key for replica `id`. Whoever held one key under two ids would have two votes, and a retired key
/// may have leaked.
pub(super) fn unused_key(
    given: &PublicKey,
    id: ReplicaId,
    profile: &Profile,
    roster: &Roster,
) -> Result<VerifyingKey> {
    let key = given.checked().with_context(|| format!("{given} is not a public key"))?;
    let (keys, mut ids) = (profile.keys(), (0..REPLICA_IDS as u8).map(ReplicaId));
    let holder =
        ids.find(|it| keys.has_voted(*it, &key) || *it != id && roster.key(*it) == Some(&key));
    match holder {
        Some(holder) => {
            anyhow::bail!("{given} is, or was, the key of replica {holder}: make a new one")
        }
        None => Ok(key),
    }
}

/// The key that an earlier run has left, or else a new one.
fn keep_key(path: &Path) -> Result<SigningKey> {
    if !path.exists() {
        write_secret(path, &(hex::encode(rand::random::<[u8; 32]>()) + "\n"))?;
    }
    read_replica_key(path)
}
