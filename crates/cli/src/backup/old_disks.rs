//! Whether an archive ends before the ledger did. No archive can show that itself, but the old disks can.

use anyhow::{Context, Result, bail};
use kestrel_server::Config;
use kestrel_store::{RealDisk, history::SegmentFiles};
use kestrel_types::{Batch, Header, Height, Identity};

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
    // An archiver that has stored everything still adds a block, to raise the floor.
    let counts = |it: &Batch| {
        !it.requests.is_empty() && !Identity { member: it.client.member, key: it.key }.is_archiver()
    };
    let disk = RealDisk::new(&config.data_dir)?;
    for segment in SegmentFiles::list(&disk)?.iter().filter(|it| *it.heights.end() > end) {
        for stored in segment.blocks(&disk)?.iter().filter(|it| it.header.height > end) {
            let height = stored.header.height;
            let block = stored.decode().with_context(|| format!("block {height} is damaged"))?;
            if block.executed.body.batches.iter().any(counts) {
                return Ok(Some(height));
            }
        }
    }
    Ok(None)
}
