//! One whole replica, less its threads, sockets and clock: the [`Replica`] and its five workers,
//! joined by [`Work`]. The server gives each a thread and a queue; the simulator runs them in turn.
//!
//! ```text
//!                ┌──────────────── Replica ────────────────┐
//!                ▼              ▼             ▼            ▼
//!            execution ───► archive ───► snapshots ──────► log
//!                     SyncThen │    Save          Compact
//!                              ▼
//!                           resolver
//! ```
//!
//! Along the bottom runs the one chain that does not pass through the replica. A snapshot takes the
//! place of the log below it, whether it was saved here or fetched. So none reaches the disk before
//! the history has durably taken every block that the replica may have signed up to there.

mod archive;
mod boot;
mod budget;
mod divergence;
mod execution;
mod fatal;
mod log;
mod salvage;
mod snapshots;
mod space;
mod work;

use std::time::Duration;

pub use archive::{ArchiveWorker, IdSearch, Prober, ResolveWork, Resolver, submit};
pub use boot::boot;
pub use execution::{ExecutionWorker, Outlet};
pub use fatal::Fatal;
use kestrel_replica::Replica;
use kestrel_store::{Disk, HistoryOptions, HistoryReader, LogOptions};
use kestrel_types::{ClusterId, Height};
pub use log::LogWorker;
pub use salvage::{open_history, salvage};
pub use snapshots::{
    Schedule, SnapshotOptions, SnapshotReader, SnapshotWorker, load_snapshot, save_snapshot,
    stored_accounts,
};
pub use space::SpaceOptions;
pub use work::{ArchiveWork, ExecutionWork, Inspection, LogWork, SnapshotWork, Staged, Work};

/// Does one kind of slow work.
pub trait Worker: Send {
    /// What its queue holds.
    type Job;

    /// Does these jobs in order, perhaps none, and a slice of any long task. Returns the time, on
    /// the clock of `now`, at which it wants to run again even without a job.
    ///
    /// After an error the whole node must stop.
    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<Self::Job>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal>;
}

/// What [`boot()`] puts together.
pub struct Node<D: Disk> {
    /// The protocol.
    pub replica: Replica,
    /// Makes its promises durable.
    pub log: LogWorker<D>,
    /// Owns the ledger.
    pub execution: ExecutionWorker,
    /// Keeps the final history.
    pub archive: ArchiveWorker<D>,
    /// Answers repeats from it.
    pub resolver: Resolver<D>,
    /// Saves, serves and fetches snapshots.
    pub snapshots: SnapshotWorker<D>,
    /// Reads the final history, from any thread.
    pub history: HistoryReader<D>,
    /// Reads the snapshots, from any thread.
    pub snapshot_reader: SnapshotReader<D>,
}

/// Where a node runs, and the sizes of its parts. The simulator shrinks them to reach rare paths.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// A disk that belongs to another cluster is refused.
    pub cluster: ClusterId,
    /// The height at which the ledger was migrated from rules that had no payment ids, or zero.
    pub migrated_at: Height,
    /// Names this build of the program. That may be slow, and only a divergence calls for it.
    pub build: Option<fn() -> String>,
    /// Names this boot of the machine. A boot marker from another counts for nothing.
    pub boot_id: String,
    /// The ledger's threads.
    pub ledger: kestrel_ledger::Options,
    /// Its threads while the node boots, when nothing else has a use for the cores.
    pub ledger_at_boot: kestrel_ledger::Options,
    /// Makes each request take this much longer to execute, to see how overload is borne.
    pub slowdown: Duration,
    /// The log's segments.
    pub log: LogOptions,
    /// When snapshots are taken.
    pub schedule: Schedule,
    /// How they are written and fetched.
    pub snapshots: SnapshotOptions,
    /// The history's segments.
    pub history: HistoryOptions,
    /// How much of the disk is held back.
    pub space: SpaceOptions,
    /// Has the boot set aside every block on the disk that the log cannot reach. That is the operator's
    /// decision, since a disk that has lost something may hold their last copy.
    pub give_up_stranded: bool,
    /// Whether the log takes back the blocks that its replica withdrew after a pause. Only the operator
    /// can know that it was no restore.
    pub take_back_withdrawn: bool,
}
