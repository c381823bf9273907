//! Why a replica stops.

use std::io;

use kestrel_replica::Divergence;
use kestrel_types::UpgradeNeeded;

const REBUILD: &str = "To rebuild this replica from its peers, move its data directory aside and \
                       start it again. The file `diverged` in that directory holds the evidence";

/// A failure after which the replica must do nothing more. Nothing that it acknowledged is lost.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// The disk is full or failing. A failed sync cannot be tried again: the kernel may have
    /// dropped the pages and will report success.
    #[error("the disk failed: {0}. Free some space or mend the disk, then start the replica again")]
    Disk(io::Error),
    /// The files are sound but not for this replica, this cluster or this version.
    #[error("{0}")]
    Unusable(String),
    /// The cluster has moved on to rules that this replica cannot run.
    #[error("{0}, and start the replica again. Its data is sound: leave that as it is")]
    Upgrade(#[from] UpgradeNeeded),
    /// This replica computed another result than a majority did.
    #[error("{0}. {REBUILD}")]
    Diverged(Box<Divergence>),
    /// So it did in an earlier life, or it contradicted itself when it replayed its log.
    #[error("this replica is known to have diverged: {0}. {REBUILD}")]
    Quarantined(String),
}

impl From<io::Error> for Fatal {
    fn from(error: io::Error) -> Self {
        if let Some(upgrade) = error.get_ref().and_then(|inner| inner.downcast_ref()) {
            return Self::Upgrade(*upgrade);
        }
        match error.kind() {
            io::ErrorKind::Unsupported => Self::Unusable(error.to_string()),
            _ => Self::Disk(error),
        }
    }
}
