//! Whether an archive ends before the ledger did. No archive can show that itself, but the old disks can.

use anyhow::{Context, Result, bail};
use kestrel_server::Config;
use kestrel_store::{
    RealDisk,
    history::{SegmentFiles, StoredBlock},
};
use kestrel_types::{Batch, FinalBlock, Header, Height};

use crate::layout::Layout;

/// Fails if a disk beside the old profile holds requests after `end`, or cannot be read.
pub(super) fn require_no_more(old: &Layout, end: &Header) -> Result<()> {
    for config in old.configs().filter_map(|path| Config::load(&path, &[]).ok()) {
        if config.cluster == end.cluster && config.data_dir.is_dir() {
            let dir = config.data_dir.display();
            let found = later_requests(&config, end.height)
                .with_context(|| format!("{dir} cannot be read"))?;
            if let Some(height) = found {
                bail!("{dir} holds later requests, in block {height}");
            }
        }
    }
    Ok(())
}

/// A block above `end` in this replica's history that holds a request.
fn later_requests(config: &Config, end: Height) -> Result<Option<Height>> {
    let disk = RealDisk::new(&config.data_dir)?;
    for segment in SegmentFiles::list(&disk)?.iter().filter(|it| *it.heights.end() > end) {
        for stored in segment.blocks(&disk)?.iter().filter(|it| it.header.height > end) {
            if holds_requests(stored)? {
                return Ok(Some(stored.header.height));
            }
        }
    }
    Ok(None)
}

/// Whether anything would be lost with this block. An archiver that has stored everything still adds a
/// block, to raise the floor.
pub(crate) fn holds_requests(stored: &StoredBlock) -> Result<bool> {
    let counts = |it: &Batch| !it.requests.is_empty() && !it.sender().is_archiver();
    Ok(decode(stored)?.executed.body.batches.iter().any(counts))
}

fn decode(stored: &StoredBlock) -> Result<FinalBlock> {
    stored.decode().with_context(|| format!("block {} is damaged", stored.header.height))
}
