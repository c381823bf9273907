//! The proof that backups or an archive hold the blocks that the replicas are about to delete.

use std::{ops::RangeInclusive, path::PathBuf};

use anyhow::{Result, ensure};
use kestrel_archive::Backup;
use kestrel_types::{ClusterKeys, Digest, Height};

use crate::archive::TimelineChoice;

/// Verifies the backups or the archive, and fails unless they hold these blocks, of which the last has this hash.
pub(crate) fn require_held(
    paths: &[PathBuf],
    keys: ClusterKeys,
    heights: RangeInclusive<Height>,
    last_hash: Digest,
) -> Result<()> {
    let (mut next, last) = heights.into_inner();
    let backup = match TimelineChoice::default().read_if_archive(paths, &keys)? {
        Some(archive) => {
            // The archiver must fetch again the kept part of a pack that the recovery has cut.
            ensure!(
                !archive.is_given_up(),
                "the archive ends in blocks that a recovery has given up. Let the archiver run with the new profile first"
            );
            archive.for_restore(Some(next))?
        }
        None => Backup::open(paths, keys)?,
    };
    let mut reached = None;
    backup.verify(backup.newest_snapshot(), |blocks| {
        for header in blocks.iter().map(|it| it.executed.header) {
            if header.height == next && next <= last {
                (reached, next) = (Some(header), next.next());
            }
        }
        Ok(())
    })?;
    ensure!(next > last, "what --kept-in names lacks block {next}");
    ensure!(
        reached.is_none_or(|it| it.hash() == last_hash),
        "what --kept-in names has another block {last} than the cluster: it may be from before a recovery"
    );
    Ok(())
}
