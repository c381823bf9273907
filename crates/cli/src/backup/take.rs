//! `kestrel backup`: copies the newest snapshot and the history out of a live cluster.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use kestrel_archive::{Backup, progress};
use kestrel_client::{Client, Error};
use kestrel_store::{
    RealDisk,
    backup::{BlockWriter, Hole, Manifest},
    history::StoredBlock,
    snapshot::{self, Draft, Summary},
};
use kestrel_types::{Finality, Height, MemberId, ReplicaSet, RulesSet, RulesVersion, codec};
use serde_json::json;

use super::name_missing;
use crate::{init::ensure_empty, member::session::Connection};

/// Replicas drop old snapshots, so a slow copy may have to start again with a newer one.
const SNAPSHOT_ATTEMPTS: usize = 3;
const CHUNKS_IN_FLIGHT: usize = 8;
const SYNC_BYTES: usize = 16 << 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to write the backup. It must be empty or absent.
    #[arg(long)]
    out: PathBuf,
    /// Leave out the history before the newest snapshot. That is enough to restore every balance,
    /// and nothing is applied twice. But members may then have to send `since` with payment ids.
    #[arg(long)]
    recent: bool,
    /// Take an increment to this backup: leave out the history that it and those before it hold.
    /// Only its manifest is read.
    #[arg(long, value_name = "BACKUP", conflicts_with = "recent")]
    after: Option<PathBuf>,
    /// Go on without old blocks that no replica sends by the deadline, as when those that keep them
    /// are down, or when they are lost. The backup keeps all others. Without this it fails.
    #[arg(long, conflicts_with = "after")]
    accept_missing: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    ensure_empty(&args.out)?;
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let mut earlier = None;
    if let Some(dir) = &args.after {
        // Its manifest may be of an epoch that the profile does not know.
        let (newest, _) = session.wait("the newest header", session.client.header(None)).await?;
        let keys = session.client.keys_through(newest.epoch).await?;
        earlier = Some(Backup::open(&[dir], (*keys).clone())?.manifest.end.header);
    }
    let (client, disk) = (&session.client, RealDisk::new(&args.out)?);
    let newest = session.wait("a snapshot", copy_newest_snapshot(client, &disk)).await?;
    // Every backup reaches back to its own snapshot, so that it can be restored alone.
    let held = if args.recent { newest } else { earlier.map_or(Height(0), |end| end.height) };
    let from = held.min(newest).next();
    let replicas = args.accept_missing.then(|| client.profile().all_replicas().ids());
    let (Copied { first, holes, is_whole }, end) =
        copy_blocks(client, &disk, from, replicas).await?;
    let keys = client.keys_through(end.certificate.claim.epoch).await?;
    kestrel_api::handover::save(&args.out.join(Backup::HANDOVERS_FILE), keys.handovers())?;
    ensure!(
        is_whole || holes.last().map_or(first.previous(), |it| *it.missing.end()) <= newest,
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
    let mut backup = Backup::unfinished(disk.clone(), manifest.clone(), (*keys).clone())?;
    earlier.map(|end| backup.follow(end)).transpose()?;
    backup.verify(backup.newest_snapshot(), |_| Ok(()))?;
    if !json {
        println!("The copy is verified.");
    }
    // Until it has its manifest it counts as unfinished, and nothing is built upon it.
    manifest.write(&disk)?;
    let missing = backup.missing();
    if !missing.is_empty() {
        eprintln!("The backup is not whole: it lacks {}.", name_missing(&missing));
    }
    if !is_whole && first > from {
        eprintln!("The backup is not whole: a replica may keep blocks below {first}.");
    }
    let summary = json!({ "height": height, "first_height": first, "snapshot_height": newest, "whole": is_whole, "missing": missing });
    let text = format!(
        "Backed up the ledger at height {height}, with its history from height \
         {first}, in {}.\nIt shows every member's accounts: guard it as you do a replica's disk.",
        args.out.display()
    );
    session.show(&summary, text)
}

async fn summary(client: &Client, height_max: Height) -> Result<Summary> {
    let bytes = client.export_snapshot(height_max, None).await?;
    let summary = codec::decode::<Summary>(&bytes).ok();
    let summary = summary.filter(|it| it.anchor.header().rules != RulesVersion::V1);
    summary.context("the cluster runs another release: back it up with that one")
}

/// Returns its height, once a final header holds a seal of that state or of a later one.
async fn copy_newest_snapshot(client: &Client, disk: &RealDisk) -> Result<Height> {
    let mut attempts = 0;
    loop {
        let summary = summary(client, client.header(None).await?.0.height).await?;
        attempts += 1;
        let height = summary.anchor.header().height;
        let seal = async { anyhow::Ok(client.seal(height).await?) };
        match tokio::try_join!(copy_snapshot(client, disk, &summary), seal) {
            Ok(_) => return Ok(height),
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
    let fetch = async |index| (index, client.export_snapshot(height, Some(index)).await);
    let mut chunks = stream::iter(0..summary.chunks).map(fetch).buffered(CHUNKS_IN_FLIGHT);
    while let Some((index, chunk)) = chunks.next().await {
        draft.add(index, &chunk?, SYNC_BYTES)?;
        bar.inc(1);
    }
    Ok(draft.publish(&snapshot::name(height))?)
}

/// What a backup has of the blocks that were asked for.
struct Copied {
    first: Height,
    holes: Vec<Hole>,
    /// Whether that is all that the cluster keeps, as it is unless missing blocks were accepted.
    is_whole: bool,
}

/// The newest header that has a certificate.
async fn newest_certified(client: &Client) -> Result<Finality> {
    let end = client.header(None).await?.1.context("the cluster has certified no block yet")?;
    end.header.require_rules(RulesSet::KNOWN)?;
    Ok(end)
}

/// Copies as many blocks as the cluster keeps, from this one on, and says where they end. Given the `replicas`, it
/// goes on without those that none of them sends.
async fn copy_blocks(
    client: &Client,
    disk: &RealDisk,
    from: Height,
    replicas: Option<ReplicaSet>,
) -> Result<(Copied, Finality)> {
    let mut end = newest_certified(client).await?;
    let (first_end, mut through) = (end.header.height, end.header.height);
    // The blocks since the last certificate are not written yet, since a hole may follow them.
    let (mut writer, mut next, mut unproven) = (BlockWriter::create(disk)?, from, Vec::new());
    let mut copied = Copied { first: from, holes: Vec::new(), is_whole: true };
    let bar = progress("history", through.next().above(from));
    while next <= through {
        let (blocks, may_skip) = match (client.export_history(next, through).await, replicas) {
            // Retention took a segment from under the page. The next page starts after it.
            (Err(Error::TooOld), _) => continue,
            (Err(Error::Unknown(_)), Some(replicas)) => {
                (lowest_at_hand(client, replicas, next, through).await?, true)
            }
            (Err(error @ Error::Unknown(_)), None) => bail!(
                "the backup would not be whole, since no replica sent the blocks from {next} on \
                 ({error}). Try again once `kestrel status` says healthy. If they are lost, or a \
                 replica that may keep them stays down, --accept-missing leaves them out"
            ),
            (page, _) => (decode(&page?)?, false),
        };
        let start = blocks.first().map_or(through.next(), |block| block.header.height);
        ensure!(start >= next, "a replica sent block {start} in place of {next}");
        if start > next {
            if may_skip && next == copied.first {
                // Of the blocks that are lacking at the start, those from the floor on are a hole.
                next = client.retention().await?.floor.clamp(next, start);
                copied.first = next;
            }
            if let Some(replicas) = replicas.filter(|_| may_skip && next < start) {
                add_certificates(client, replicas, &mut unproven).await;
                writer.append(&unproven)?;
                let unproven_from =
                    unproven.get(proven(&unproven)).map_or(next, |it| it.header.height);
                copied.holes.push(Hole { unproven_from, missing: next..=start.previous() });
            } else {
                (writer, copied.first) = (BlockWriter::create(disk)?, start);
                copied.holes.clear();
                // The backup must hold the block that raised the floor, or it would seem to lack retained history.
                if start <= first_end.next() {
                    end = newest_certified(client).await?;
                    through = end.header.height;
                    bar.set_length(through.next().above(from));
                }
            }
            unproven.clear();
            copied.is_whole &= !may_skip;
        }
        next = Height(start.0 + blocks.len() as u64);
        unproven.extend(blocks);
        writer.append(&Vec::from_iter(unproven.drain(..proven(&unproven))))?;
        bar.set_position(next.above(from));
    }
    writer.append(&unproven)?;
    writer.finish(disk, &copied.holes)?;
    Ok((copied, end))
}

/// How many of these blocks lie at or below a certificate.
fn proven(blocks: &[StoredBlock]) -> usize {
    blocks.iter().rposition(|block| block.certificate.is_some()).map_or(0, |last| last + 1)
}

/// Gives these blocks the certificates that any replica holds. One that lagged keeps only a few.
async fn add_certificates(client: &Client, replicas: ReplicaSet, blocks: &mut [StoredBlock]) {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
    let (first, last) = (first.header.height, last.header.height);
    let ask = async |id| {
        let (client, mut from, mut found) = (client.pinned(id), first, Vec::new());
        while from <= last
            && let Ok(page) = client.export_history_at_hand(from, last).await
            && let Ok(page) = decode(&page)
            && let Some(end) = page.last().filter(|it| it.header.height >= from)
        {
            from = end.header.height.next();
            found.extend(page.into_iter().filter_map(|it| Some((it.header, it.certificate?))));
        }
        found
    };
    for (header, certificate) in join_all(replicas.iter().map(ask)).await.into_iter().flatten() {
        if let Some(block) = blocks.iter_mut().find(|it| it.header == header) {
            block.certificate = Some(certificate);
        }
    }
}

/// Each replica may lack other blocks, so all are asked for the first that they hold.
async fn lowest_at_hand(
    client: &Client,
    replicas: ReplicaSet,
    from: Height,
    through: Height,
) -> Result<Vec<StoredBlock>> {
    let ask = async |id| decode(&client.pinned(id).export_history_at_hand(from, through).await?);
    let mut pages = join_all(replicas.iter().map(ask)).await;
    let start =
        |page: &Vec<StoredBlock>| page.first().map_or(through.next(), |it| it.header.height);
    pages.sort_by_key(|page| page.as_ref().map_or(Height(u64::MAX), start));
    pages.swap_remove(0)
}

fn decode(page: &[Vec<u8>]) -> Result<Vec<StoredBlock>> {
    Ok(page.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?)
}
