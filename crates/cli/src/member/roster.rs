//! `kestrel roster`: replaces voters, rotates their keys, and grows or shrinks the cluster while it serves.

mod holders;
mod plan;

use std::{collections::BTreeSet, path::PathBuf, process::ExitCode, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kestrel_client::Profile;
use kestrel_types::{
    Epoch, PublicKey, REPLICAS_MAX, ReplicaId, ReplicaKey, ReplicaMap, ReplicaRole, Roster,
    RosterEntry, RulesVersion,
};
use serde_json::json;

use self::plan::Plan;
pub(super) use self::{holders::Holders, plan::Leeway};
use super::{
    newcomer::{Newcomer, unused_key},
    proposal::rules,
    roster_order::{Current, RosterOptions, Wanted, entry_json, fetch},
    session::Session,
};
use crate::output::digits;

/// A replica that has not answered in this time is taken to be down.
const ANSWER_MAX: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: RosterOptions,
}

#[derive(Subcommand)]
enum Command {
    /// List the voters and the observers, and say which could vote in a next epoch.
    Show,
    /// Admit new machines as candidates for a vote, and write replica-N/ beside the profile for each.
    ///
    /// It needs authority/ beside the profile, and a copy of any replica's directory.
    Admit {
        /// Each machine, with what `kestrel key new-replica` printed there. It listens for replicas on
        /// PORT, and for clients and the operator on the next two [default: 7400 plus three times its id]
        #[arg(required = true, value_name = "HOST[:PORT]=PUBLIC_KEY")]
        machines: Vec<Keyed<Machine>>,
        /// Any replica's replica.toml, which names the genesis [default: one beside the profile]
        #[arg(long, value_name = "FILE")]
        like: Option<PathBuf>,
    },
    /// Change the voters or their keys, all in one step. It is safe to run this again.
    Change(Change),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
struct Change {
    /// Make these observers voters.
    #[arg(long, group = "changes", value_name = "REPLICA", value_delimiter = ',')]
    promote: Vec<ReplicaId>,
    /// Take the vote from these replicas, and keep them until the voters have all their history.
    #[arg(long, group = "changes", value_name = "REPLICA", value_delimiter = ',')]
    release: Vec<ReplicaId>,
    /// Shut these replicas out: voters that are dead or cut off, released ones, or observers.
    #[arg(long, group = "changes", value_name = "REPLICA", value_delimiter = ',')]
    drop: Vec<ReplicaId>,
    /// Have this voter sign with the key that it has loaded from next-signing.key.
    #[arg(long, group = "changes", value_name = "REPLICA=PUBLIC_KEY", value_delimiter = ',')]
    rotate: Vec<Keyed<ReplicaId>>,
    #[command(flatten)]
    leeway: Leeway,
}

/// `NAME=PUBLIC_KEY`.
#[derive(Clone)]
struct Keyed<T>(T, PublicKey);

impl<T: FromStr<Err: Into<anyhow::Error>>> FromStr for Keyed<T> {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, key) = text.split_once('=').context("`=` and a public key must follow")?;
        let key = key.parse().ok().context("a public key is 64 hex digits")?;
        Ok(Self(name.parse().map_err(Into::into)?, key))
    }
}

/// `HOST` or `HOST:PORT`. An IPv6 address with a port is in brackets.
#[derive(Clone)]
struct Machine(String, Option<u16>);

impl FromStr for Machine {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts =
            text.rsplit_once(':').filter(|(host, _)| host.ends_with(']') || !host.contains(':'));
        let port = parts.map(|(_, port)| {
            port.parse()
                .ok()
                .filter(|it| (1..=65533).contains(it))
                .context("a port is from 1 to 65533")
        });
        let host = parts.map_or(text, |(host, _)| host).trim_matches(['[', ']']);
        Ok(Self(host.into(), port.transpose()?))
    }
}

pub(super) async fn run(Args { command, options }: Args, json: bool) -> Result<ExitCode> {
    let is_read = matches!(command, Command::Show);
    let result = carry_out(command, &options, json).await;
    if is_read { result } else { options.conclude(json, result) }
}

async fn carry_out(command: Command, options: &RosterOptions, json: bool) -> Result<ExitCode> {
    let mut current = options.read(json).await?;
    let wanted = match command {
        Command::Show => return show(&current).await,
        Command::Admit { machines, like } => admit(&current, machines, like).await,
        Command::Change(change) => {
            let wanted = change.prepare(&current).await.context("nothing was sent")?;
            let Some(announcement) = current.announcement(&wanted.roster) else {
                return options.apply(&current, wanted).await;
            };
            if let Some(end) = options.announce(&current, announcement).await? {
                return Ok(end);
            }
            (current.profile, current.roster) = fetch(&current.session).await?;
            let wanted = change.prepare(&current).await;
            Ok(wanted
                .context("the growth is announced, but was not sent: run the command again")?)
        }
    };
    options.apply(&current, wanted.context("nothing was sent")?).await
}

impl Current {
    /// The roster with its voters, which that of the first epoch leaves to the profile.
    fn whole_roster(&self) -> Roster {
        let (mut roster, keys) = (self.roster.clone(), self.profile.keys());
        if roster.epoch == Epoch::FIRST {
            keys.roster()
                .replicas
                .iter()
                .for_each(|(id, it)| roster.replicas.insert(id, it.clone()));
        }
        roster
    }

    /// The roster that must come first, if `next` is a growth that promotes a replica which is no candidate.
    fn announcement(&self, next: &Roster) -> Option<Roster> {
        let mut roster = self.roster.clone();
        for id in self.roster.observers().iter().filter(|id| next.voters().contains(*id)) {
            roster.replicas[id].role = ReplicaRole::Candidate;
        }
        let grows = next.voters().len() > self.profile.voters().ids().len();
        (grows && roster != self.roster).then_some(roster)
    }

    fn is_released(&self, id: ReplicaId) -> bool {
        is_released(&self.profile, &self.roster, id)
    }
}

async fn show(current: &Current) -> Result<ExitCode> {
    let (mut roster, ready) = (current.whole_roster(), ready(&current.session).await?);
    for (id, entry) in roster.replicas.iter_mut().filter(|(_, it)| it.client_address.is_empty()) {
        entry
            .client_address
            .extend(current.profile.replicas.get(id.index()).map(|it| &*it.address));
    }
    let mut text =
        format!("Epoch {}\n\nreplica  role       ready  key           serves", roster.epoch.0);
    let mut entries = Vec::new();
    for (id, RosterEntry { role, key, client_address, .. }) in roster.replicas.iter() {
        let role = match role {
            ReplicaRole::Voter => "voter",
            ReplicaRole::Observer if current.is_released(id) => "released",
            ReplicaRole::Observer => "observer",
            ReplicaRole::Candidate => "candidate",
        };
        let next_key = ready.get(id).filter(|it| *it != key).map(|it| hex::encode(it.to_bytes()));
        let (mut entry, is_ready) = (entry_json(&roster, id), ready.get(id).is_some());
        (entry["role"], entry["ready"]) = (json!(role), json!(is_ready));
        if let Some(key) = &next_key {
            entry["next_key"] = json!(key);
        }
        entries.push(entry);
        let (key, ready) = (hex::encode(key.to_bytes()), if is_ready { "yes" } else { "no" });
        text += &format!(
            "\n{:>7}  {role:<11}{ready:<7}{key:.12}  {}",
            id.0,
            client_address.escape_debug()
        );
        text.extend(next_key.map(|key| format!(", and offers the key {key}")));
    }
    // This roster is drafted as a successor, so its `previous` is the hash of the one in force.
    let (epoch, hash) = (digits(roster.epoch.0), roster.previous.to_string());
    let json = json!({ "epoch": epoch, "hash": hash, "replicas": entries });
    current.session.show(&json, text)
}

async fn admit(
    current: &Current,
    machines: Vec<Keyed<Machine>>,
    like: Option<PathBuf>,
) -> Result<Wanted> {
    let (mut roster, mut ids) = (current.roster.clone(), Vec::new());
    for Keyed(Machine(host, port), key) in machines {
        let newcomer =
            Newcomer { host, port, replica_key: Some(key), source: None, like: like.clone() };
        let id = newcomer.prepare(&current.layout, &current.profile, &mut roster)?;
        ensure!(!ids.contains(&id), "two machines have the address of replica {id}");
        ids.push(id);
    }
    // Announced now, a growth takes no order of its own for that.
    if current.profile.voters().ids().len() < REPLICAS_MAX
        && rules(&current.session).await? >= RulesVersion::V4
    {
        ids.iter().for_each(|id| roster.replicas[*id].role = ReplicaRole::Candidate);
    }
    let next = format!(
        "take each replica-N beside the profile to its machine, put that machine's signing.key into it, \
         and run `kestrel start --config replica-N/replica.toml`. Once `kestrel roster show` calls them \
         ready, run `kestrel roster change --promote {}`, with --release or --drop for those that they replace",
        list(ids.iter().copied())
    );
    Ok(Wanted { roster, dropped: Vec::new(), subject: ("replicas", list(ids.into_iter())), next })
}

fn list(ids: impl Iterator<Item = ReplicaId>) -> String {
    Vec::from_iter(ids.map(|id| id.to_string())).join(",")
}

impl Change {
    async fn prepare(&self, current: &Current) -> Result<Wanted> {
        let (Current { session, profile, .. }, before) = (current, current.whole_roster());
        let mut roster = self.apply(current, before.clone())?;
        let keys = |roster: &Roster| roster.voters().map(|id| roster.replicas[id].key.clone());
        let (subject, closes) =
            (("voters", list(roster.voters().iter())), keys(&roster) != keys(&before));
        if closes {
            roster.epoch.0 += 1;
            roster.withdraw_candidates();
        } else if roster.epoch == Epoch::FIRST {
            before.voters().iter().for_each(|id| _ = roster.replicas.remove(id));
        }
        let plan = Plan { session, profile, before: &current.roster, next: &roster };
        plan.await_safe(&self.leeway).await?;
        Ok(Wanted { roster, dropped: self.drop.clone(), subject, next: self.next_steps() })
    }

    /// Makes each change that has not been made yet.
    fn apply(&self, current: &Current, mut roster: Roster) -> Result<Roster> {
        let (voters, keys, mut named) = (roster.voters(), current.profile.keys(), BTreeSet::new());
        let rotated = self.rotate.iter().map(|Keyed(id, _)| id);
        for id in self.promote.iter().chain(&self.release).chain(&self.drop).chain(rotated) {
            ensure!(named.insert(id), "replica {id} is named twice");
            let mut rosters = (0..).map_while(|epoch| keys.roster_of(Epoch(epoch)));
            let was_listed =
                rosters.any(|it| it.replicas.get(*id).is_some()) || current.knows_observer(*id);
            let is_known =
                roster.replicas.get(*id).is_some() || was_listed && self.drop.contains(id);
            ensure!(is_known, "there is no replica {id}: `kestrel roster show` lists them");
        }
        for id in &self.release {
            ensure!(voters.contains(*id) || current.is_released(*id), "replica {id} is no voter");
            roster.replicas[*id].role = ReplicaRole::Observer;
        }
        for Keyed(id, key) in &self.rotate {
            ensure!(
                voters.contains(*id),
                "replica {id} is no voter: drop it, and admit it with the new key"
            );
            if roster.replicas[*id].key.to_bytes() != key.0.0 {
                roster.replicas[*id].key = unused_key(key, *id, &current.profile, &roster)?.into();
            }
        }
        self.promote.iter().for_each(|id| roster.replicas[*id].role = ReplicaRole::Voter);
        self.drop.iter().for_each(|id| _ = roster.replicas.remove(*id));
        let count = roster.voters().len();
        if ![3, 5, 7, voters.len()].contains(&count) {
            bail!("that would leave {count} voters, and a cluster has 3, 5 or 7");
        }
        Ok(roster)
    }

    fn next_steps(&self) -> String {
        let steps = [
            (true, "give every member, and whoever checks receipts, the new profile"),
            (
                !self.release.is_empty(),
                "keep each released replica running until `kestrel status` says that it may be erased",
            ),
            (
                !self.rotate.is_empty(),
                "for each rotated key run `kestrel certificate renew`, bring its files to the machine, \
                 and there move next-signing.key over signing.key",
            ),
        ];
        Vec::from_iter(steps.into_iter().filter(|(is_due, _)| *is_due).map(|(_, step)| step))
            .join("; ")
    }
}

/// Waits until an approved roster passes the checks that it passed when it was proposed, which may be days ago.
pub(super) async fn await_ready(session: &Session, next: &Roster, leeway: &Leeway) -> Result<()> {
    let (profile, before) = fetch(session).await?;
    if next.previous != before.previous {
        return Ok(());
    }
    Plan { session, profile: &profile, before: &before, next }.await_safe(leeway).await
}

fn is_released(profile: &Profile, roster: &Roster, id: ReplicaId) -> bool {
    roster.observers().contains(id)
        && roster.key(id).is_some_and(|key| profile.keys().has_voted(id, key))
}

async fn ready(session: &Session) -> Result<ReplicaMap<ReplicaKey>> {
    Ok(session.wait("the replicas' status", session.client.ready_replicas()).await?)
}
