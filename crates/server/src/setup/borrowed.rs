//! Gives a voter that has lost its disk the final blocks of an observer, or of a released voter.
//!
//! The log is not copied. So the disk still counts as lost, and promises nothing that the voter has forgotten.

use std::{fs, path::Path};

use kestrel_node::Fatal;
use kestrel_store::{Disk, RealDisk, history::reassign_history};
use kestrel_types::ReplicaId;

use crate::{DirectoryLock, Failure};

/// This file is in the data directory until the copy is whole.
const UNFINISHED: &str = "salvage-unfinished";

/// Fails if a copy was interrupted. A recovery from that part would give up the rest.
pub(crate) fn require_whole(disk: &RealDisk) -> Result<(), Failure> {
    if disk.read(UNFINISHED)?.is_none() {
        return Ok(());
    }
    let path = disk.path().display();
    let why = format!("the copy into {path} was interrupted: run `kestrel salvage --from` again");
    Err(Fatal::Unusable(why).into())
}

/// Copies the snapshots and the history of the stopped replica in `from` into the empty disk of replica `id`.
/// It replaces what an interrupted copy has left.
pub(crate) fn copy_final_blocks(from: &Path, to: &RealDisk, id: ReplicaId) -> Result<(), Failure> {
    let unusable =
        |path: &Path, why| Err(Fatal::Unusable(format!("{} {why}", path.display())).into());
    let is_final = |name: &String| name.starts_with("history-") || name.starts_with("snapshot-");
    let (held, was_interrupted) = (to.list()?, to.read(UNFINISHED)?.is_some());
    if held.iter().any(|name| is_final(name) && !was_interrupted || name.starts_with("log-")) {
        return unusable(
            to.path(),
            "is not empty, so nothing was changed. Move all that is in it aside",
        );
    }
    if !from.is_dir() || !RealDisk::new(from)?.list()?.iter().any(is_final) {
        return unusable(from, "is no replica's data directory");
    }
    let _stopped = DirectoryLock::take(from)?;
    require_whole(&RealDisk::new(from)?)?;
    to.replace(UNFINISHED, &[])?;
    held.into_iter().filter(is_final).try_for_each(|name| to.remove(&name))?;
    let from = RealDisk::new(from)?;
    for name in from.list()?.into_iter().filter(is_final) {
        to.make_with(&name, |copy| {
            fs::copy(from.path_of(&name), copy).and_then(|_| fs::File::open(copy)?.sync_all())
        })?;
    }
    to.sync()?;
    reassign_history(to, id)?;
    to.remove(UNFINISHED)?;
    Ok(to.sync()?)
}
