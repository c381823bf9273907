//! What the ledger did after a backup or an archive ends. Neither can show that itself, but the old disks can.

use std::slice;

use anyhow::{Context, Result, bail};
use kestrel_server::Config;
use kestrel_store::{
    Life, Log, LogContents, Owner, RealDisk,
    history::{SegmentFiles, StoredBlock},
};
use kestrel_types::{Batch, Effect, FinalBlock, Header, Height, Identity, Outcome, RulesVersion};

use crate::{layout::Layout, output::note, revocations::revoked_by};

/// Fails if a disk beside the old profile holds requests after `end`, or cannot be read.
pub(super) fn require_no_more(old: &Layout, end: &Header) -> Result<()> {
    disks(old, end).try_for_each(|config| require_no_more_on(&config, end))
}

pub(super) fn require_no_more_on(config: &Config, end: &Header) -> Result<()> {
    let dir = config.data_dir.display();
    let found = find_later(config, end, holds_requests).transpose();
    let found = found.or_else(|| later_in_log(config, end).transpose()).transpose();
    match found.with_context(|| format!("{dir} cannot be read"))? {
        Some(height) => bail!("{dir} holds later requests, in block {height}"),
        None => Ok(()),
    }
}

/// Only the log is synced before an answer, so after a power cut it may hold the only copy of a block.
fn later_in_log(config: &Config, end: &Header) -> Result<Option<Height>> {
    let (disk, owner) =
        (RealDisk::new(&config.data_dir)?, Owner { cluster: config.cluster, replica: config.id });
    let log = Log::scan(&disk, &Life { owner, ..Life::default() })?;
    let LogContents { blocks, withdrawn, cut_off, .. } = log.contents();
    for logged in [blocks, withdrawn, cut_off].into_iter().flatten() {
        if logged.block.id.height > end.height {
            let block = Log::load_from(&disk, slice::from_ref(logged))?.remove(0).block;
            if block.open(RulesVersion::NEWEST).batches.iter().any(matters) {
                return Ok(Some(block.id.height));
            }
        }
    }
    Ok(None)
}

/// The keys that those disks, as far as they can be read, show to have been revoked after `end`.
pub(super) fn later_revocations(old: &Layout, end: &Header) -> Vec<Identity> {
    let mut revoked = Vec::new();
    for config in disks(old, end) {
        let read = find_later(&config, end, |stored| {
            let block = decode(stored)?.executed;
            let requests = block.body.requests().zip(&block.effects);
            let settled = requests.filter(|(_, it)| **it == Effect::Recorded(Outcome::Settled));
            revoked.extend(settled.filter_map(|((_, it), _)| revoked_by(&it.operation)));
            Ok(false)
        });
        if let Err(error) = read {
            note(format_args!(
                "cannot search {} for revocations: {error:#}",
                config.data_dir.display()
            ));
        }
    }
    revoked
}

fn disks(old: &Layout, end: &Header) -> impl Iterator<Item = Config> {
    let configs = old.configs().filter_map(|path| Config::load(&path, &[]).ok());
    configs.filter(|it| it.cluster == end.cluster && it.data_dir.is_dir())
}

/// A block above `end` in this replica's history that passes the test.
fn find_later(
    config: &Config,
    end: &Header,
    mut test: impl FnMut(&StoredBlock) -> Result<bool>,
) -> Result<Option<Height>> {
    let disk = RealDisk::new(&config.data_dir)?;
    for segment in SegmentFiles::list(&disk)?.iter().filter(|it| *it.heights.end() > end.height) {
        for stored in segment.blocks(&disk)?.iter().filter(|it| it.header.height > end.height) {
            if test(stored)? {
                return Ok(Some(stored.header.height));
            }
        }
    }
    Ok(None)
}

/// Whether anything would be lost with this block.
pub(crate) fn holds_requests(stored: &StoredBlock) -> Result<bool> {
    Ok(decode(stored)?.executed.body.batches.iter().any(matters))
}

/// An archiver that has stored everything still adds a block, to raise the floor.
fn matters(batch: &Batch) -> bool {
    !batch.requests.is_empty() && !batch.sender().is_archiver()
}

fn decode(stored: &StoredBlock) -> Result<FinalBlock> {
    stored.decode().with_context(|| format!("block {} is damaged", stored.header.height))
}
