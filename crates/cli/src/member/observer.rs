//! `kestrel observer`: adds and removes the replicas that only serve reads.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kestrel_types::{ReplicaId, RosterEntry};
use serde_json::json;

use super::{
    newcomer::Newcomer,
    roster_order::{Current, RosterOptions, Wanted, entry_json},
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: RosterOptions,
}

#[derive(Subcommand)]
enum Command {
    /// List the observers that the ledger admits.
    List,
    /// Admit an observer, and write replica-N/ beside the profile with all that it needs to start.
    ///
    /// It needs authority/ beside the profile, and a copy of any voter's directory.
    Add(Newcomer),
    /// Shut an observer out. It stops serving within seconds, and its key is never admitted again.
    Remove {
        /// Its id.
        id: ReplicaId,
    },
}

pub(super) async fn run(Args { command, options }: Args, json: bool) -> Result<ExitCode> {
    let is_read = matches!(command, Command::List);
    let result = carry_out(command, &options, json).await;
    if is_read { result } else { options.conclude(json, result) }
}

async fn carry_out(command: Command, options: &RosterOptions, json: bool) -> Result<ExitCode> {
    let current = options.read(json).await?;
    let (Current { layout, profile, .. }, mut roster) = (&current, current.roster.clone());
    let (id, dropped, next) = match command {
        Command::List => return list(&current),
        Command::Add(newcomer) => {
            let id = newcomer.prepare(layout, profile, &mut roster).context("nothing was sent")?;
            let (home, config) = (layout.replica(id), layout.config(id));
            let next = format!(
                "take {} to its machine, and there run `kestrel start --config {}`",
                home.display(),
                config.display()
            );
            (id, Vec::new(), next)
        }
        Command::Remove { id } => {
            ensure!(
                profile.voters().get(id).is_none()
                    && roster.key(id).is_none_or(|key| !profile.keys().has_voted(id, key)),
                "replica {id} is or was a voter: see `kestrel roster`"
            );
            let is_known = roster.replicas.remove(id).is_some() || current.knows_observer(id);
            ensure!(is_known, "there is no observer {id}: `kestrel observer list` shows them");
            (id, vec![id], String::new())
        }
    };
    let subject = ("observer", id.to_string());
    options.apply(&current, Wanted { roster, dropped, subject, next }).await
}

fn list(Current { session, roster, .. }: &Current) -> Result<ExitCode> {
    let line = |id| {
        let RosterEntry { key, client_address, .. } = &roster.replicas[id];
        let (key, address) = (hex::encode(key.to_bytes()), client_address.escape_debug());
        format!("observer {id} serves {address}, with the key {key:.12}")
    };
    let lines = Vec::from_iter(roster.observers().iter().map(line));
    let text = if lines.is_empty() { "there are no observers".into() } else { lines.join("\n") };
    let entries = Vec::from_iter(roster.observers().iter().map(|id| entry_json(roster, id)));
    session.show(&json!({ "observers": entries }), text)
}
