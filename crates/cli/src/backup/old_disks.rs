//! Whether an archive ends where the ledger did. No archive can show that itself, but the old disks can.

use anyhow::{Context, Result, ensure};
use kestrel_server::Config;
use kestrel_store::{RealDisk, history::SegmentFiles};
use kestrel_types::{Header, Height, Identity, ReplicaId, ReplicaSet};

use crate::layout::Layout;

/// What a replica's history shows of the archive's last block.
enum Finding {
    /// The history has that block, and nothing after it that a restore would lose.
    Same,
    /// A later block at this height holds requests.
    More(Height),
    /// The history does not reach that block.
    Nothing,
}

/// Fails unless the disks of a majority of these voters show that the ledger ended at `end`, and no disk holds more.
pub(super) fn require_end(old: &Layout, voters: ReplicaSet, end: &Header) -> Result<()> {
    let mut agreeing = Vec::<ReplicaId>::new();
    for config in old.configs().filter_map(|path| Config::load(&path, &[]).ok()) {
        if config.cluster != end.cluster || !config.data_dir.is_dir() {
            continue;
        }
        let dir = config.data_dir.display();
        match compare(&RealDisk::new(&config.data_dir)?, end)
            .with_context(|| format!("cannot read {dir}"))?
        {
            Finding::Same => agreeing.push(config.id),
            Finding::More(height) => anyhow::bail!("{dir} holds later requests, in block {height}"),
            Finding::Nothing => {}
        }
    }
    ensure!(
        voters.iter().filter(|id| agreeing.contains(id)).count() >= voters.quorum(),
        "too few of the old replicas' disks lie beside the profile to show that the ledger ended there"
    );
    Ok(())
}

fn compare(disk: &RealDisk, end: &Header) -> Result<Finding> {
    let (segments, hash, mut finding) = (SegmentFiles::list(disk)?, end.hash(), Finding::Nothing);
    for segment in segments.iter().filter(|it| *it.heights.end() >= end.height) {
        for block in segment.blocks(disk)? {
            let header = block.header;
            if header == *end || header.parent == hash {
                finding = Finding::Same;
            }
            if header.height > end.height {
                let block = block
                    .decode()
                    .with_context(|| format!("block {} is damaged", header.height))?;
                // An archiver that has stored everything still adds a block, to raise the floor.
                let mut batches =
                    block.executed.body.batches.iter().filter(|it| !it.requests.is_empty());
                if batches
                    .any(|it| !Identity { member: it.client.member, key: it.key }.is_archiver())
                {
                    return Ok(Finding::More(header.height));
                }
            }
        }
    }
    Ok(finding)
}
