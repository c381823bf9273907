//! The log worker: one sync for all the writes that queued up during the last.

use std::{io, mem, time::Duration};

use kestrel_replica::{Event, Halt, LogJob};
use kestrel_store::{Disk, Log};
use kestrel_types::{BlockId, Height, Record};

use crate::{Fatal, LogWork, SnapshotWork, Work, Worker, budget::Budget, divergence::Reporter};

/// Lazy records get a sync of their own once they come to this much.
const LAZY_BYTES_MAX: usize = 1 << 20;
const LEFT_OUT: &str = "this observer holds final blocks that a recovery has given up, and may hold their \
                        only copy. Rename its data directory and keep that. Then start it again, and \
                        it is rebuilt from the voters";
const SUPERSEDED: &str = "the replica has run on another disk since";

impl LogWork {
    /// Whether it writes blocks, or declares that the replica has all that it needs of them.
    fn replaces_blocks(&self) -> bool {
        let is_hard_state = |record: &Record| {
            matches!(
                record,
                Record::HardState(_)
                    | Record::Generations(_)
                    | Record::Timeline(_)
                    | Record::Transitions(_)
            )
        };
        match self {
            Self::Job(LogJob::Write(_, records)) => !records.iter().all(is_hard_state),
            Self::Job(
                LogJob::Superseded
                | LogJob::SaveClocks(_)
                | LogJob::SaveDateGain(_)
                | LogJob::VoidBootMarker,
            )
            | Self::Halt(Halt::Replaced | Halt::Restored(_) | Halt::LeftOut) => false,
            _ => true,
        }
    }
}

/// Makes a replica's promises durable.
pub struct LogWorker<D: Disk> {
    reporter: Reporter<D>,
    log: Log<D>,
    /// The newest snapshot that the log is known to pass through. Compaction lags by one, so that
    /// the log still follows the older snapshot if the newer is found damaged.
    snapshot: Height,
    /// The state that the replica booted to, if the log begins above it. The log is given up only when
    /// something takes its place, so until then it is enough to put the missing snapshot back.
    restart_at: Option<BlockId>,
    budget: Budget,
}

impl<D: Disk> LogWorker<D> {
    pub(crate) fn new(
        reporter: Reporter<D>,
        log: Log<D>,
        snapshot: Height,
        restart_at: Option<BlockId>,
        budget: Budget,
    ) -> Self {
        Self { reporter, log, snapshot, restart_at, budget }
    }

    fn restart_if_due(&mut self) -> io::Result<()> {
        if let Some(base) = self.restart_at.take() {
            self.log.went_back("the snapshot that its log follows is damaged or missing")?;
            self.log.append(Record::Restart(base));
        }
        Ok(())
    }
}

impl<D: Disk> Worker for LogWorker<D> {
    type Job = LogWork;

    fn run(
        &mut self,
        now: Duration,
        jobs: Vec<LogWork>,
        out: &mut dyn FnMut(Work),
    ) -> Result<Option<Duration>, Fatal> {
        let mut awaited = None;
        for job in jobs {
            if job.replaces_blocks() {
                self.restart_if_due()?;
            }
            match job {
                LogWork::Job(LogJob::Write(id, records)) => {
                    for record in records {
                        if let Record::Timeline(timeline) = &record {
                            out(Work::Snapshot(SnapshotWork::Entered(timeline.clone())));
                        }
                        self.log.append(record);
                    }
                    awaited = Some(id);
                }
                LogWork::Job(LogJob::WriteLazily(record)) => self.log.append(record),
                LogWork::Job(LogJob::Trust(id)) => {
                    self.log.trust()?;
                    awaited = Some(id);
                }
                LogWork::Job(LogJob::Superseded) => self.log.went_back(SUPERSEDED)?,
                LogWork::Job(LogJob::GiveUpAbove(height)) => {
                    self.log.void_boot_marker()?;
                    self.log.append(Record::Truncate(height));
                    self.log.sync()?;
                }
                LogWork::Job(LogJob::SaveClocks(it)) => {
                    self.log.save_clocks(&it.0, &it.1, it.1.dated_at_ms)
                }
                LogWork::Job(LogJob::SaveDateGain(it)) => self.log.save_date_gain(&it)?,
                LogWork::Job(LogJob::VoidBootMarker) => self.log.void_boot_marker()?,
                LogWork::Job(LogJob::Accept) => self.log.accept()?,
                LogWork::Compact(height) => {
                    let older = mem::replace(&mut self.snapshot, height).min(height);
                    out(Work::Snapshot(SnapshotWork::Discard(self.log.compact(older))));
                }
                LogWork::Halt(Halt::Replaced) => {
                    self.log.went_back(SUPERSEDED)?;
                    return Err(Fatal::Replaced);
                }
                LogWork::Halt(Halt::Restored(evidence)) => {
                    if !evidence.is_ruled_out() {
                        self.log.void_boot_marker()?;
                    }
                    if evidence.is_certain() {
                        self.log.went_back("its machine was restored from a snapshot")?;
                    }
                    return Err(Fatal::Restored(evidence));
                }
                LogWork::Halt(Halt::LeftOut) => return Err(Fatal::Unusable(LEFT_OUT.into())),
                LogWork::Halt(Halt::Upgrade(needed)) => return Err(needed.into()),
                LogWork::Halt(Halt::Replay(certificate)) => {
                    self.log.append(Record::Certificate(*certificate));
                    self.log.sync()?;
                    return Err(Fatal::Replay);
                }
                LogWork::Halt(Halt::Diverged(divergence)) => {
                    // The next start must reproduce the certified header, or stop again.
                    self.log.append(Record::Certificate(divergence.theirs.clone()));
                    let fatal = self.reporter.report(&divergence, &divergence);
                    if let Err(error) = self.log.sync() {
                        tracing::error!(%error, "could not log the certificate");
                    }
                    return Err(fatal);
                }
            }
        }
        if awaited.is_some() || self.log.pending_bytes() >= LAZY_BYTES_MAX {
            self.budget.on_log_sync(now, self.log.timed_sync()?);
        }
        if let Some(id) = awaited {
            out(Work::Replica(Event::Synced(id)));
        }
        Ok(None)
    }
}
