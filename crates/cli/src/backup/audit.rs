//! `kestrel audit`: replays a backup offline, and checks every digest and certificate in it.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use kestrel_cli::{Backup, Verified};
use serde_json::json;

use super::{name_missing, warn_if_given_up};
use crate::{member::session::Cluster, output::show};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What `kestrel backup` wrote, and any increments to it.
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    /// Execute from the newest snapshot, even if the history reaches back to the genesis.
    #[arg(long)]
    from_snapshot: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let backup = Backup::open(&args.backups, args.cluster.load()?.keys())?;
    let start =
        if args.from_snapshot { backup.newest_snapshot() } else { backup.oldest_snapshot() };
    let Verified { ledger, requests, certificates } = backup.verify(start, |_| Ok(()))?;
    let (first, end) = (backup.manifest.first, ledger.final_header());
    warn_if_given_up(&backup);
    let missing = backup.missing();
    let verdict = match missing.is_empty() {
        true if backup.is_given_up() => {
            "The backup is intact, but ends in another timeline.".into()
        }
        true => "The backup is sound.".into(),
        false => {
            format!("The backup is sound, but not whole: it lacks {}.", name_missing(&missing))
        }
    };
    let summary = json!({
        "first_height": first,
        "missing": missing,
        "given_up": backup.is_given_up(),
        "executed_after": start,
        "height": end.height,
        "state": end.state.to_string(),
        "requests": requests,
        "certificates": certificates,
    });
    let text = format!(
        "{verdict}\n  \
         blocks    {first} to {}, holding {requests} requests and {certificates} certificates\n  \
         executed  every block after height {start}, with the digest that was certified\n  \
         state     {}",
        end.height, end.state
    );
    show(json, &summary, text)
}
