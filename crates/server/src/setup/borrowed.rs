//! Gives a voter that has lost its disk the final blocks of an observer, or of a released voter.
//!
//! The log is not copied. So the disk still counts as lost, and promises nothing that the voter has forgotten.

use std::{fs, path::Path};

use kestrel_node::Fatal;
use kestrel_store::{Disk, RealDisk, history::reassign_history};
use kestrel_types::ReplicaId;

use crate::{DirectoryLock, Failure};

/// Copies the snapshots and the history of the stopped replica in `from` into the empty disk of replica `id`.
pub(crate) fn copy_final_blocks(from: &Path, to: &RealDisk, id: ReplicaId) -> Result<(), Failure> {
    let unusable =
        |path: &Path, why| Err(Fatal::Unusable(format!("{} {why}", path.display())).into());
    let is_final = |name: &String| name.starts_with("history-") || name.starts_with("snapshot-");
    if to.list()?.iter().any(|name| is_final(name) || name.starts_with("log-")) {
        return unusable(
            to.path(),
            "is not empty, so nothing was changed. Move all that is in it aside",
        );
    }
    if !from.is_dir() || !RealDisk::new(from)?.list()?.iter().any(is_final) {
        return unusable(from, "is no replica's data directory");
    }
    let _stopped = DirectoryLock::take(from)?;
    for name in RealDisk::new(from)?.list()?.into_iter().filter(is_final) {
        let copy = to.path().join(&name);
        fs::copy(from.join(&name), &copy)?;
        fs::File::open(copy)?.sync_all()?;
    }
    to.sync()?;
    Ok(reassign_history(to, id)?)
}
