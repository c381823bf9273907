//! What the replica and its workers hand to each other.

use kestrel_ledger::{Checkpoint, FinalState, Ledger};
use kestrel_replica::{
    ArchiveJob, Command, Envelope, Event, ExecutionJob, Halt, LogJob, Notice, Reply, SnapshotJob,
};
use kestrel_store::snapshot::SealProof;
use kestrel_types::{Finality, Height, Timeline};

/// What a replica or a worker hands on. Each kind has its own first-in, first-out queue.
pub enum Work {
    /// For the replica.
    Replica(Event),
    /// For the [`LogWorker`].
    Log(LogWork),
    /// For the [`ExecutionWorker`].
    Execution(ExecutionWork),
    /// For the [`ArchiveWorker`].
    Archive(ArchiveWork),
    /// For the [`Resolver`].
    Resolve(crate::ResolveWork),
    /// For the [`SnapshotWorker`].
    Snapshot(SnapshotWork),
    /// For a peer.
    Send(Envelope),
    /// For a client.
    Reply(Reply),
    /// For the operator.
    Notice(Notice),
}

impl Work {
    /// The size of a worker's job that may be dropped: a tick, or a peer's message. Nothing holds
    /// these back while that worker is stalled, and their senders try again.
    pub fn losable_bytes(&self) -> Option<usize> {
        match self {
            Self::Archive(ArchiveWork::Job(ArchiveJob::Message(_, bytes)))
            | Self::Snapshot(SnapshotWork::Job(SnapshotJob::Message(_, bytes))) => {
                Some(bytes.len())
            }
            Self::Archive(ArchiveWork::Job(ArchiveJob::Tick(_) | ArchiveJob::Serve(..)))
            | Self::Snapshot(SnapshotWork::Job(SnapshotJob::Tick(_))) => Some(0),
            _ => None,
        }
    }
}

impl From<Command> for Work {
    fn from(command: Command) -> Self {
        match command {
            Command::Send(envelope) => Self::Send(envelope),
            Command::Reply(reply) => Self::Reply(reply),
            Command::Log(job) => Self::Log(LogWork::Job(job)),
            Command::Execute(job) => Self::Execution(ExecutionWork::Job(job)),
            Command::Archive(job) => Self::Archive(ArchiveWork::Job(job)),
            Command::Snapshot(job) => Self::Snapshot(SnapshotWork::Job(job)),
            Command::Notice(notice) => Self::Notice(notice),
            Command::Halt(reason) => Self::Log(LogWork::Halt(reason)),
        }
    }
}

/// A job for the [`LogWorker`].
#[derive(Debug)]
pub enum LogWork {
    /// From the replica.
    Job(LogJob),
    /// A snapshot at this height is durable, and so is the history up to it.
    Compact(Height),
    /// Keep any evidence, and stop.
    Halt(Halt),
}

/// A look at the final state and the proof of its header, which is `None` at genesis.
pub type Inspection = Box<dyn FnOnce(&FinalState<'_>, Option<&Finality>) + Send>;

/// A job for the [`ExecutionWorker`].
pub enum ExecutionWork {
    /// From the replica.
    Job(ExecutionJob),
    /// A read. It holds up execution, so it must take microseconds.
    Inspect(Inspection),
    /// A fetched snapshot, to hold until [`ExecutionJob::Install`].
    Stage(Box<Staged>),
}

/// A snapshot that is proven and on disk, but not in memory.
pub struct Staged {
    pub(crate) load: Box<dyn FnOnce() -> std::io::Result<Ledger> + Send>,
    pub(crate) finality: Finality,
}

/// What the archive worker's queue holds.
pub enum ArchiveWork {
    /// A job from the replica.
    Job(ArchiveJob),
    /// Once the history reaches this height, sync it and pass the job on to the snapshot worker.
    SyncThen(Height, SnapshotWork),
    /// A snapshot at this height is durable with the proof of its seal, so no replica needs a block below it.
    SnapshotSaved(Height),
    /// A snapshot did not fit on the disk.
    SnapshotGivenUp,
    /// The oldest snapshot that is on loan. Its borrower will need the blocks above it next.
    SnapshotLent(Option<Height>),
    /// The ledger's final state no longer holds every payment id.
    IdsForgotten,
    /// Pass this search on to the resolver, behind the blocks that were final when its batch came.
    Search(Box<crate::IdSearch>),
}

/// A job for the [`SnapshotWorker`].
pub enum SnapshotWork {
    /// From the replica.
    Job(SnapshotJob),
    /// Save this state, unless the last is not done with. The history is durable up to it.
    Save(Box<(Checkpoint, Finality)>),
    /// A final block has changed the floor or completed a seal.
    Seals(Box<SealProof>),
    /// The snapshots have made them obsolete: durably remove these segments of the log.
    Discard(Vec<String>),
    /// The history is durable: the snapshot that was fetched may go into the store.
    HistorySynced,
    /// The replica has entered this timeline.
    Entered(Timeline),
}
