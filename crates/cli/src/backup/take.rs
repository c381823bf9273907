//! `kestrel backup`: copies the newest snapshot and the history out of a live cluster.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use kestrel_cli::{Backup, progress};
use kestrel_client::{Client, Error};
use kestrel_store::{
    RealDisk,
    backup::{BlockWriter, Manifest},
    history::StoredBlock,
    snapshot::{self, Draft, Summary},
};
use kestrel_types::{Height, MemberId, RulesSet, codec};
use serde_json::json;

use crate::{init::ensure_empty, member::session::Connection};

/// Replicas drop old snapshots, so a slow copy may have to start again with a newer one.
const SNAPSHOT_ATTEMPTS: usize = 3;
const SYNC_BYTES: usize = 16 << 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to write the backup. It must be empty or absent.
    #[arg(long)]
    out: PathBuf,
    /// Leave out the history before the newest snapshot. That is enough to restore every balance
    /// and to stop any request from being applied twice.
    #[arg(long)]
    recent: bool,
    /// Take an increment to this backup: leave out the history that it and those before it hold.
    /// Only its manifest is read.
    #[arg(long, value_name = "BACKUP", conflicts_with = "recent")]
    after: Option<PathBuf>,
    /// Go on without old blocks that no replica sends by the deadline, as when those that keep them
    /// are down. The backup then begins after them. Without this it fails.
    #[arg(long, conflicts_with = "after")]
    accept_missing: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    ensure_empty(&args.out)?;
    let keys = || anyhow::Ok(args.connection.cluster.load()?.keys());
    let earlier = args.after.as_ref().map(|dir| Backup::open(&[dir], keys()?)).transpose()?;
    let earlier = earlier.map(|backup| backup.manifest.end.header);
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let (client, disk) = (&session.client, RealDisk::new(&args.out)?);
    let newest = session.wait("a snapshot", copy_newest_snapshot(client, &disk)).await?;
    let (_, end) = client.header(None).await?;
    let end = end.context("the cluster has certified no block yet")?;
    end.header.require_rules(RulesSet::KNOWN)?;

    // Every backup reaches back to its own snapshot, so that it can be restored alone.
    let held = if args.recent { newest } else { earlier.map_or(Height(0), |end| end.height) };
    let from = held.min(newest).next();
    let (first, is_whole) =
        copy_blocks(client, &disk, from, end.header.height, args.accept_missing).await?;
    ensure!(
        is_whole || first <= newest.next(),
        "blocks that follow the newest snapshot are missing too: try again"
    );
    ensure!(
        first <= newest.next(),
        "retention has dropped blocks that follow the newest snapshot: keep more history"
    );
    ensure!(
        earlier.is_none() || first <= held.next(),
        "retention has dropped blocks {} to {}, which no backup holds: take a backup without \
         --after now, and from then on back up more often or keep more history",
        held.next(),
        first.previous()
    );
    let mut snapshots = vec![newest];
    let genesis = summary(client, Height(0)).await?;
    let founded = genesis.anchor.header().height;
    if founded < newest && first <= founded.next() {
        copy_snapshot(client, &disk, &genesis).await?;
        snapshots.insert(0, founded);
    }
    let (height, manifest) = (end.header.height, Manifest { snapshots, first, end });
    let mut backup = Backup::unfinished(disk.clone(), manifest.clone(), keys()?)?;
    earlier.map(|end| backup.follow(end)).transpose()?;
    backup.verify(backup.newest_snapshot(), |_| Ok(()))?;
    if !json {
        println!("The copy is verified.");
    }
    // Until it has its manifest it counts as unfinished, and nothing is built upon it.
    manifest.write(&disk)?;
    if !is_whole {
        eprintln!("The backup is not whole: a replica may keep blocks below {first}.");
    }
    let summary = json!({ "height": height, "first_height": first, "snapshot_height": newest, "whole": is_whole });
    let text = format!(
        "Backed up the ledger at height {height}, with its history from height \
         {first}, in {}.\nIt shows every member's accounts: guard it as you do a replica's disk.",
        args.out.display()
    );
    session.show(&summary, text)
}

async fn summary(client: &Client, height_max: Height) -> Result<Summary> {
    let bytes = client.export_snapshot(height_max, None).await?;
    codec::decode(&bytes).context("the cluster runs another release: back it up with that one")
}

async fn copy_newest_snapshot(client: &Client, disk: &RealDisk) -> Result<Height> {
    let mut attempts = 0;
    loop {
        let summary = summary(client, client.header(None).await?.0.height).await?;
        attempts += 1;
        match copy_snapshot(client, disk, &summary).await {
            Ok(()) => return Ok(summary.anchor.header().height),
            Err(error) if !matches!(error.downcast_ref(), Some(Error::NotFound(_))) => {
                return Err(error);
            }
            Err(_) => ensure!(
                attempts < SNAPSHOT_ATTEMPTS,
                "snapshots are replaced faster than they can be copied: back up from nearer a replica"
            ),
        }
    }
}

async fn copy_snapshot(client: &Client, disk: &RealDisk, summary: &Summary) -> Result<()> {
    let (height, bar) =
        (summary.anchor.header().height, progress("snapshot", summary.chunks.into()));
    let mut draft = Draft::create(disk, "snapshot.draft", summary)?;
    for index in bar.wrap_iter(0..summary.chunks) {
        draft.add(index, &client.export_snapshot(height, Some(index)).await?, SYNC_BYTES)?;
    }
    Ok(draft.publish(&snapshot::name(height))?)
}

/// Copies as many of these blocks as the cluster keeps, and returns the height of the first. Also
/// says whether that is all, as it is unless missing blocks were accepted.
async fn copy_blocks(
    client: &Client,
    disk: &RealDisk,
    from: Height,
    through: Height,
    accept_missing: bool,
) -> Result<(Height, bool)> {
    let (mut writer, mut first, mut next) = (BlockWriter::create(disk)?, from, from);
    let (bar, mut is_whole) = (progress("history", through.next().above(from)), true);
    while next <= through {
        let mut page = client.export_history(next, through).await;
        let may_skip = accept_missing && matches!(page, Err(Error::Unknown(_)));
        if may_skip {
            page = client.export_history_at_hand(next, through).await;
        }
        let page = match page {
            // Retention took a segment from under the page. The next page starts after it.
            Err(Error::TooOld) => continue,
            Err(error @ Error::Unknown(_)) => bail!(
                "the backup would not be whole, since no replica sent the blocks from {next} on \
                 ({error}). Try again once `kestrel status` says healthy. If a replica that may \
                 keep them stays down, --accept-missing leaves them out"
            ),
            page => page?,
        };
        let blocks: Vec<StoredBlock> =
            page.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?;
        let start = blocks.first().map_or(through.next(), |block| block.header.height);
        ensure!(start >= next, "a replica sent block {start} in place of {next}");
        if start > next {
            (writer, first) = (BlockWriter::create(disk)?, start);
            is_whole &= !may_skip;
        }
        writer.append(&blocks)?;
        next = Height(start.0 + blocks.len() as u64);
        bar.set_position(next.above(from));
    }
    writer.finish()?;
    Ok((first, is_whole))
}
