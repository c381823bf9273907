//! Why a replica stops.

use std::io;

use kestrel_replica::Restored;
use kestrel_types::UpgradeNeeded;

const DIVERGED: &str = "Delete nothing. The file `diverged` in its data directory holds the \
                        evidence, and each start checks again. If the program, the settings or the \
                        genesis have changed, put back what last ran, and start it. Otherwise, if \
                        `kestrel status` shows that the others still settle transfers, rename that \
                        directory and start this replica again, and it is rebuilt from them. If \
                        they have stopped too, leave every disk as it is: those disks hold the only \
                        ledger";

/// A failure after which the replica must do nothing more. Nothing that it acknowledged is lost.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// The disk is full or failing. A failed sync cannot be tried again: the kernel may have
    /// dropped the pages and will report success.
    #[error(
        "the disk failed: {0}. Free some space or inodes outside the data directory, or copy that directory \
         to a larger or sound disk, and start the replica again. If it is only full, a start frees \
         the ballast, and the replica then waits for `kestrel archive` or `kestrel floor` to raise the \
         floor. Delete no file yourself"
    )]
    Disk(io::Error),
    /// The files are sound but not for this replica, this cluster or this version.
    #[error("{0}")]
    Unusable(String),
    /// The cluster has moved on to rules that this replica cannot run.
    #[error("{0}, and start the replica again. Its data is sound: leave that as it is")]
    Upgrade(#[from] UpgradeNeeded),
    /// Another process has recovered as this replica. If this one started again by itself, the two
    /// would keep taking each other's place.
    #[error(
        "this replica has recovered on another host or disk, and this one is out of date. Start it \
         here again only if it no longer runs there"
    )]
    Replaced,
    /// The process's memory may have gone back. It starts again by itself, without its boot marker unless it was vouched for.
    #[error(fmt = describe_restored)]
    Restored(Restored),
    /// It starts again by itself. That start reproduces the certified result, or stops as diverged.
    #[error(
        "release 0.3.0 may have certified the block that ends rules 2 without their end, so it is executed again"
    )]
    Replay,
    /// This replica cannot reproduce what a majority certified, although every checksum passes. The
    /// fault may be in its files, or in the program, the settings or the genesis.
    #[error("{0}. {DIVERGED}")]
    Diverged(String),
}

fn describe_restored(evidence: &Restored, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
    match evidence {
        _ if evidence.is_ruled_out() => {
            write!(f, "{evidence}, and its machine may have been paused")
        }
        _ => write!(
            f,
            "this machine was paused or restored from a snapshot: {evidence}. The replica starts again, and \
             recovers as after a reboot. If the machine was restored, do not vouch for it"
        ),
    }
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
