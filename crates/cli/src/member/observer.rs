//! `kestrel observer`: adds and removes the replicas that only serve reads.
//!
//! Each command changes the ledger's roster, and then makes the profile list what that lists. Either may be
//! run again after an interruption.

use std::{fs, io, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kestrel_client::{Profile, ReplicaProfile};
use kestrel_server::{Config, write_secret};
use kestrel_types::{
    Admin, MemberId, Operation, REPLICA_IDS, REPLICAS_MAX, ReplicaId, ReplicaRole, Roster,
    RosterEntry, SigningKey,
};
use serde_json::json;

use super::{
    number::Numbering,
    order::Proposal,
    session::{Connection, Session},
};
use crate::{
    certificate::{self, CERTIFICATE_DAYS},
    init::{self, Site},
    layout::{Layout, create_private_dir},
};

const KEY_FILE: &str = "signing.key";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    numbering: Numbering,
    #[command(flatten)]
    proposal: Proposal,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// List the observers that the ledger admits.
    List,
    /// Admit an observer, and write replica-N/ beside the profile with all that it needs to start.
    ///
    /// It needs authority/ beside the profile, and a copy of any voter's directory.
    Add(Addition),
    /// Shut an observer out. It stops serving within seconds, and its key is never admitted again.
    Remove {
        /// Its id.
        id: ReplicaId,
    },
}

#[derive(clap::Args)]
struct Addition {
    /// Its host name or address.
    #[arg(long, default_value = "127.0.0.1")]
    host: String,
    /// It listens for other observers on this, and for clients and the operator on the next two
    /// [default: 7400 plus three times its id]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65533))]
    port: Option<u16>,
    /// The voter or observer to take new blocks from while that serves [default: the nearest follower]
    #[arg(long, value_name = "REPLICA")]
    source: Option<ReplicaId>,
    /// A voter's replica.toml, which names the genesis and the peers [default: one beside the profile]
    #[arg(long, value_name = "FILE")]
    like: Option<PathBuf>,
}

pub(super) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let (session, layout) =
        (args.connection.open(MemberId::OPERATOR, json)?, args.connection.layout());
    let mut profile = args.connection.cluster.load()?;
    let before = session.wait("the roster", session.client.next_roster()).await?;
    let mut roster = before.clone();
    let more = match &args.command {
        Command::List => return list(&session, &roster),
        Command::Add(addition) => {
            let id =
                addition.prepare(&layout, &profile, &mut roster).context("nothing was sent")?;
            let (home, config) = (layout.replica(id), layout.config(id));
            let next = format!(
                "take {} to its machine, and there run `kestrel start --config {}`",
                home.display(),
                config.display()
            );
            [("observer", id.to_string()), ("next", next)]
        }
        Command::Remove { id } => {
            let is_known =
                roster.replicas.remove(*id).is_some() || profile.observers.get(*id).is_some();
            ensure!(is_known, "there is no observer {id}: `kestrel observer list` shows them");
            [("observer", id.to_string()), ("next", "stop it, and erase its disk".into())]
        }
    };
    let mut submitted = None;
    if roster != before {
        let admin = Admin::SetRoster { roster: roster.clone() };
        if args.proposal.is_wanted() {
            let [id, _] = more;
            let next = "after that, run this again without --propose, to update the profile";
            return args.proposal.write(&session, vec![admin], &[id, ("next", next.into())]).await;
        }
        Proposal::ensure_needless(&session).await?;
        let ended = args.numbering.submit(&session, Operation::Admin(admin.into())).await?;
        if !ended.is_settled() {
            return ended.report(&session, &[]);
        }
        submitted = Some(ended);
    }
    if let Command::Remove { id } = args.command {
        forget_key(&layout, id)?;
    }
    list_in(&mut profile, &roster);
    certificate::replace(&args.connection.cluster.path(), &profile.to_toml())
        .context("the roster is changed, but not the profile: run the command again")?;
    match submitted {
        Some(submitted) => submitted.report(&session, &more),
        None => {
            let [(_, id), (_, next)] = more;
            let text = format!("the roster needed no change for observer {id}: {next}");
            session.show(&json!({ "observer": id, "next": next }), text)
        }
    }
}

fn list(session: &Session, roster: &Roster) -> Result<ExitCode> {
    let (mut entries, mut lines) = (Vec::new(), Vec::new());
    for (id, RosterEntry { key, peer_address, client_address, .. }) in roster.replicas.iter() {
        let key = hex::encode(key.to_bytes());
        lines.push(format!(
            "observer {id} serves {}, with the key {key:.12}",
            client_address.escape_debug()
        ));
        entries.push(json!({
            "id": id, "public_key": key, "peer_address": peer_address, "client_address": client_address,
        }));
    }
    let text = if lines.is_empty() { "there are no observers".into() } else { lines.join("\n") };
    session.show(&json!({ "observers": entries }), text)
}

fn list_in(profile: &mut Profile, roster: &Roster) {
    let observer = |id| {
        let address = roster.replicas[id].client_address.clone();
        Some((id, ReplicaProfile { address, public_key: *roster.key(id)? }))
    };
    profile.observers = roster.observers().iter().filter_map(observer).collect();
}

/// The next observer to get this id must not get this key.
fn forget_key(layout: &Layout, id: ReplicaId) -> io::Result<()> {
    match fs::remove_file(layout.replica(id).join(KEY_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

impl Addition {
    /// Writes the observer's directory, and adds it to `roster`. The key is on disk before any ledger lists it.
    fn prepare(
        &self,
        layout: &Layout,
        profile: &Profile,
        roster: &mut Roster,
    ) -> Result<ReplicaId> {
        let voter = self.voter(layout, profile)?;
        let id = self.choose_id(roster)?;
        let site = self.site(id, voter.tls.require_member_certificates);
        let source = self.source_settings(id, profile, roster)?;
        let home = layout.replica(id);
        create_private_dir(&home)?;
        let key = keep_key(home.join(KEY_FILE))?.verifying_key();
        let (peer_address, client_address) = site.addresses();
        let role = ReplicaRole::Observer;
        roster
            .replicas
            .insert(id, RosterEntry { role, key: key.into(), peer_address, client_address });

        let mut profile = profile.clone();
        list_in(&mut profile, roster);
        certificate::renew(layout, &profile, id, &[], CERTIFICATE_DAYS)?;
        fs::write(home.join("ca.pem"), &profile.ca_certificate)?;
        init::share_genesis(&voter.genesis, &home)
            .with_context(|| format!("cannot copy {}", voter.genesis.display()))?;
        let settings = init::settings(id, &profile, &site, voter.peers);
        let own = format!("\n[observer]\npublic_key = \"{}\"\n{source}", hex::encode(key));
        fs::write(layout.config(id), settings + &own)?;
        init::sync_files(&home)?;
        Ok(id)
    }

    fn voter(&self, layout: &Layout, profile: &Profile) -> Result<Config> {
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

    /// That of the observer which has this address already, or else the first that is free.
    fn choose_id(&self, roster: &Roster) -> Result<ReplicaId> {
        let is_here = |id: &ReplicaId| {
            roster.replicas[*id].peer_address == self.site(*id, false).addresses().0
        };
        let mut ids = (REPLICAS_MAX..REPLICA_IDS).map(|id| ReplicaId(id as u8));
        let free = ids.find(|id| Some(*id) > self.source && roster.replicas.get(*id).is_none());
        let id = roster.observers().iter().find(is_here).or(free);
        id.context("no id is free for another observer: remove one first")
    }

    /// The lines of `[observer]` that name the source.
    fn source_settings(&self, id: ReplicaId, profile: &Profile, roster: &Roster) -> Result<String> {
        let Some(source) = self.source else { return Ok(String::new()) };
        if source.index() < profile.replicas.len() {
            return Ok(format!("source = {source}\n"));
        }
        let entry = roster.replicas.get(source).filter(|_| source < id).with_context(|| {
            format!("--source {source} is neither a voter nor an observer with an id below {id}")
        })?;
        let (key, address) =
            (hex::encode(entry.key.to_bytes()), toml::Value::from(&*entry.peer_address));
        Ok(format!(
            "source = {source}\nsource_public_key = \"{key}\"\nsource_address = {address}\n"
        ))
    }
}

/// The key that an earlier run has left, or else a new one.
fn keep_key(path: PathBuf) -> Result<SigningKey> {
    if !path.exists() {
        write_secret(&path, &(hex::encode(rand::random::<[u8; 32]>()) + "\n"))?;
    }
    let seed = hex::FromHex::from_hex(fs::read_to_string(&path)?.trim());
    Ok(SigningKey::from_bytes(
        &seed.ok().with_context(|| format!("{} holds no key", path.display()))?,
    ))
}
