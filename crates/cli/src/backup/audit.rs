//! `kestrel audit`: replays a backup or an archive offline, and checks every digest and certificate in it.

use std::{num::NonZero, path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use kestrel_archive::{Audit, Backup, Reader, Verified};
use kestrel_types::{ClusterKeys, Height};
use serde_json::json;

use super::{name_missing, warn_if_given_up};
use crate::{archive::TimelineChoice, member::session::Cluster, output::show};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What `kestrel backup` wrote and any increments to it, or else the copies of an archive.
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    /// Execute from the newest snapshot, even if the history reaches back to the genesis.
    #[arg(long)]
    from_snapshot: bool,
    /// Of an archive, leave out the spans between snapshots that end below this block.
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// Of an archive, leave out the spans that begin above this block.
    #[arg(long, value_name = "HEIGHT", conflicts_with = "from_snapshot")]
    to_height: Option<Height>,
    /// How many spans of an archive to check at once. Each has a whole ledger in memory.
    #[arg(long, default_value = "1")]
    jobs: NonZero<usize>,
    #[command(flatten)]
    timeline: TimelineChoice,
    #[command(flatten)]
    cluster: Cluster,
}

struct Findings {
    what: &'static str,
    audit: Audit,
    missing: Vec<(Height, Height)>,
    is_given_up: bool,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let keys = args.cluster.load()?.keys();
    let Findings { what, audit, missing, is_given_up } =
        match args.timeline.read_if_archive(&args.backups, &keys)? {
            Some(archive) => audit_archive(args, &archive)?,
            None => audit_backup(args, keys)?,
        };
    let Audit { first, executed_after, end, requests, certificates, signatures, forgeries } = audit;
    warn_if_given_up(is_given_up);
    let verdict = match missing.is_empty() {
        true if is_given_up => "is intact, but ends in another timeline".into(),
        true => "is sound".into(),
        false => format!("is sound, but not whole: it lacks {}", name_missing(&missing)),
    };
    let summary = json!({
        "first_height": first,
        "missing": missing,
        "given_up": is_given_up,
        "executed_after": executed_after,
        "height": end.height,
        "state": end.state.to_string(),
        "requests": requests,
        "certificates": certificates,
        "signatures": signatures,
        "forged_batches": forgeries,
    });
    let text = format!(
        "The {what} {verdict}.\n  \
         blocks    {first} to {}, holding {requests} requests and {certificates} certificates\n  \
         executed  every block after height {executed_after}, with the digest that was certified\n  \
         signed    {signatures} of their batches, each checked again; {forgeries} forged ones recorded nothing\n  \
         state     {}",
        end.height, end.state
    );
    show(json, &summary, text)
}

fn audit_archive(args: &Args, archive: &Reader) -> Result<Findings> {
    let from = args.from_height.unwrap_or(archive.first);
    let audit = match args.from_snapshot {
        true => {
            let span = archive.for_restore(Some(from))?;
            execute(&span, span.newest_snapshot())?
        }
        false => {
            archive.audit(from..=args.to_height.unwrap_or(Height(u64::MAX)), args.jobs.get())?
        }
    };
    let is_all = audit.first == archive.first && audit.end == archive.end.header;
    let what = if is_all { "archive" } else { "chosen part of the archive" };
    Ok(Findings { what, audit, missing: Vec::new(), is_given_up: archive.is_given_up() })
}

fn audit_backup(args: &Args, keys: ClusterKeys) -> Result<Findings> {
    ensure!(
        args.from_height.or(args.to_height).is_none(),
        "--from-height and --to-height are for an archive, and this is a backup"
    );
    let backup = Backup::open(&args.backups, keys)?;
    let start =
        if args.from_snapshot { backup.newest_snapshot() } else { backup.oldest_snapshot() };
    let (audit, missing) = (execute(&backup, start)?, backup.missing());
    Ok(Findings { what: "backup", audit, missing, is_given_up: backup.is_given_up() })
}

fn execute(backup: &Backup, start: Height) -> Result<Audit> {
    let Verified { ledger, requests, certificates, signatures, forgeries, .. } =
        backup.verify(start, |_| Ok(()))?;
    let (first, end) = (backup.manifest.first, *ledger.final_header());
    Ok(Audit { first, executed_after: start, end, requests, certificates, signatures, forgeries })
}
