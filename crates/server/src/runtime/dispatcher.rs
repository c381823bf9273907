//! Carries each piece of [`Work`] to the thread, link or client that it is for.

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use kestrel_edge::tokens::RecentTokens;
use kestrel_edge::{admission::SharedAdmission, lockout::MemberLockout};
use kestrel_ledger::Lookahead;
use kestrel_net::{beat::Parcels, mailbox::Mailbox};
use kestrel_net::{clock::ProcessClock, suspension::SuspensionWatch};
use kestrel_node::{
    ArchiveWork, ExecutionWork, IdSearch, LogWork, ResolveWork, SnapshotWork, Work,
};
use kestrel_replica::{Event, ExecutionJob, LogJob, Notice, Standing, Status};
use kestrel_types::Height;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::block_cost::{BlockCost, SMALL_BYTES_MAX, block_bytes};
use crate::{
    peers::{Peers, inbox::Inbox},
    runtime::{
        admission::{self, access_change},
        calls::Calls,
        metrics::Metrics,
    },
    setup::bootstrap::Bootstrap,
};

/// Planning the snapshot of a large ledger takes a while, but not this long.
const SNAPSHOT_ROUND_MAX: Duration = Duration::from_secs(5);
/// Longer than the time between two blocks under load.
const HOUSEKEEPING_WAIT: Duration = Duration::from_millis(10);

/// All that the threads of one replica share.
pub(crate) struct Dispatcher {
    pub(crate) process_clock: ProcessClock,
    pub(crate) suspensions: SuspensionWatch,
    pub(crate) replica: Arc<Inbox>,
    pub(crate) log: Mailbox<LogWork>,
    pub(crate) execution: Mailbox<ExecutionWork>,
    pub(crate) archive: Mailbox<ArchiveWork>,
    pub(crate) prober: Mailbox<Box<IdSearch>>,
    pub(crate) resolver: Mailbox<ResolveWork>,
    pub(crate) snapshots: Mailbox<SnapshotWork>,
    upcoming: Lookahead,
    pub(super) block_cost: Mutex<BlockCost>,
    /// What the execution worker's rounds have used, if its blocks stream.
    pub(super) execution_cpu: Mutex<Option<Duration>>,
    pub(super) parcel_interval: Mutex<Duration>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) calls: Calls,
    pub(crate) admission: SharedAdmission,
    pub(crate) metrics: Metrics,
    pub(crate) status: watch::Sender<Arc<Status>>,
    pub(crate) archived: watch::Sender<Height>,
    /// The height of the last [`access_change`]. It is set before any worker or client learns of that.
    pub(crate) access_changed_at: AtomicU64,
    /// Whether it keeps up with a majority. A released voter may, although its status says that it does not serve.
    pub(crate) is_in_touch: AtomicBool,
    pub(crate) tokens: RecentTokens,
    /// `None` if the replica has been part of the cluster before this process started.
    pub(crate) bootstrap: Option<Bootstrap>,
    pub(crate) lockout: Arc<MemberLockout>,
    /// When a block last became final, or there was last nothing to do.
    moved: Mutex<Instant>,
    /// Likewise for the history.
    archive_moved: Mutex<Instant>,
}

impl Dispatcher {
    #[expect(clippy::too_many_arguments, reason = "it joins the parts of a replica")]
    pub(crate) fn new(
        process_clock: ProcessClock,
        replica: Arc<Inbox>,
        peers: Arc<Peers>,
        status: Arc<Status>,
        admission: SharedAdmission,
        bootstrap: Option<Bootstrap>,
        lockout: Arc<MemberLockout>,
        upcoming: Lookahead,
    ) -> Self {
        Self {
            process_clock,
            suspensions: SuspensionWatch::default(),
            replica,
            log: Mailbox::default(),
            execution: Mailbox::default(),
            archive: Mailbox::default(),
            prober: Mailbox::default(),
            resolver: Mailbox::default(),
            snapshots: Mailbox::default(),
            upcoming,
            block_cost: Mutex::default(),
            execution_cpu: Mutex::default(),
            parcel_interval: Mutex::default(),
            peers,
            calls: Calls::default(),
            admission,
            metrics: Metrics::new(),
            archived: watch::Sender::new(status.archived),
            access_changed_at: AtomicU64::new(0),
            is_in_touch: AtomicBool::new(false),
            tokens: RecentTokens::default(),
            status: watch::Sender::new(status),
            bootstrap,
            lockout,
            moved: Mutex::new(Instant::now()),
            archive_moved: Mutex::new(Instant::now()),
        }
    }

    /// Whether the cluster is new, as far as this replica can tell. Its empty disks are then no loss.
    pub(crate) fn awaits_bootstrap(&self) -> bool {
        self.bootstrap.is_some() && !self.status.borrow().bootstrapped
    }

    pub(crate) fn tell_replica(&self, event: Event) {
        self.replica.tell(event, None);
    }

    pub(crate) fn route(&self, work: Work) {
        self.route_all(iter::once(work));
    }

    /// Wakes each worker once for all its jobs.
    ///
    /// All workers get theirs at one instant, as in the simulator, and clients hear after that. So
    /// nothing that one piece causes can overtake another of the same call: a read, say, cannot
    /// reach execution before the blocks that the archive has already reported as final.
    pub(crate) fn route_all(&self, work: impl Iterator<Item = Work>) {
        let (mut log, mut archive, mut snapshots, mut execution) = (vec![], vec![], vec![], vec![]);
        let (mut repeats, mut replies, mut envelopes) = (vec![], vec![], vec![]);
        let (mut finalized, mut resolving) = (vec![], vec![]);
        for work in work {
            if let Some(height) = access_change(&work) {
                self.access_changed_at.fetch_max(height.0, Ordering::SeqCst);
            }
            let losable = work.losable_bytes();
            match work {
                Work::Archive(_) if losable.is_some_and(|it| !self.archive.admits(it)) => {}
                Work::Snapshot(_) if losable.is_some_and(|it| !self.snapshots.admits(it)) => {}
                Work::Send(envelope) => envelopes.push(envelope),
                Work::Log(job) => log.push(job),
                Work::Archive(job) => archive.push(job),
                Work::Resolve(job) => {
                    if let ResolveWork::Repeats(batch) = &job {
                        resolving.push(batch.call);
                    }
                    repeats.push(job);
                }
                Work::Snapshot(job) => snapshots.push(job),
                Work::Execution(job) => {
                    if let ExecutionWork::Job(ExecutionJob::Finalize(blocks)) = &job {
                        blocks.iter().for_each(|block| self.tokens.add(&block.executed.header));
                        finalized.push(blocks.clone());
                    }
                    if let ExecutionWork::Job(ExecutionJob::Execute(block)) = &job {
                        self.upcoming.announce(block);
                    }
                    let refresh = admission::refresh_after(&self.admission, &job);
                    execution.extend(iter::once(job).chain(refresh));
                }
                Work::Reply(reply) => replies.push(reply),
                Work::Notice(Notice::MajorityLost) if self.awaits_bootstrap() => {
                    tracing::info!("the cluster is new, and awaits `kestrel bootstrap`");
                }
                Work::Notice(notice) => {
                    self.metrics.notice(notice, self.process_clock.clock().wall)
                }
                Work::Replica(event) => self.report(event),
            }
        }
        let bytes = block_bytes(&execution);
        bytes.inspect(|bytes| self.replica.set_blocks_large(*bytes > SMALL_BYTES_MAX));
        let is_brief = bytes.is_some() && self.block_cost.lock().are_brief(&execution);
        let wakes_execution = !is_brief && !execution.iter().all(is_finalization);
        let wakes_log = !log.iter().all(|job| matches!(job, LogWork::Job(LogJob::WriteLazily(_))));
        drop((
            self.execution.deliver(execution, wakes_execution),
            self.log.deliver(log, wakes_log),
            self.archive.deliver(archive, true),
            self.resolver.deliver(repeats, true),
            self.snapshots.deliver(snapshots, true),
        ));
        if is_brief && !self.log.borrow_receiver() {
            self.execution.wake();
        }
        finalized.iter().for_each(|blocks| {
            admission::charge(&self.admission, self.process_clock.monotonic(), blocks)
        });
        let final_blocks = finalized.iter().flat_map(|blocks| blocks.iter());
        for block in final_blocks {
            self.metrics.forgeries.note(&block.executed);
            self.metrics.silences.note(&block.executed);
        }
        if !resolving.is_empty() || !replies.is_empty() {
            let mut admission = self.admission.lock();
            resolving.into_iter().for_each(|call| admission.on_resolving(call));
            replies.iter().for_each(|reply| admission.on_reply(reply.call()));
            drop(admission);
            self.calls.close_all(replies, &self.metrics);
        }
        // Last, because it makes system calls, and all the rest can go on meanwhile.
        self.peers.send(&envelopes);
    }

    /// Finalising a block and logging its certificate wake nobody, and are done with the next job. A read
    /// is such a job. This sees to them when none comes.
    pub(crate) fn wake_overdue(&self) {
        self.execution.wake_after(HOUSEKEEPING_WAIT);
        self.log.wake_after(HOUSEKEEPING_WAIT);
    }

    fn report(&self, event: Event) {
        match event {
            Event::Executed(..) => _ = self.metrics.blocks_executed.inc(),
            Event::Archived(height) => _ = self.archived.send_replace(height),
            _ => {}
        }
        self.tell_replica(event);
    }

    /// Watchers, of whom there is one for each stream, wake only for what they must act on.
    pub(crate) fn publish(&self, mut status: Status) {
        // Otherwise a step of the clock would count from the next read, however much later that came.
        self.suspensions.awake_since();
        self.is_in_touch.store(status.serving, Ordering::Relaxed);
        // A client that takes it for a voter must go elsewhere, whether it follows handovers or not.
        status.serving &= !self.peers.identity.is_released();
        let gist = |status: &Status| {
            (
                status.serving_set(),
                status.newest_epoch,
                status.standing,
                status.leader,
                status.drained,
            )
        };
        let status = Arc::new(status);
        self.admission.lock().on_status(status.clone());
        self.status.send_if_modified(|known| {
            let height = status.final_header.height;
            if height > known.final_header.height || height >= status.ordered {
                *self.moved.lock() = Instant::now();
            }
            if status.archived > known.archived
                || status.archived >= height
                || status.standing != Standing::Active
            {
                *self.archive_moved.lock() = Instant::now();
            }
            let is_news = gist(known) != gist(&status);
            *known = status;
            is_news
        });
    }

    /// How long the oldest write to the log has waited, or final blocks with none entering the history.
    /// The archive worker's round counts too, since on an idle ledger no block waits behind its sync.
    /// So does a long round of the snapshot worker, unless it may be loading what a catch-up has fetched.
    pub(crate) fn disk_wait(&self, status: &Status) -> Duration {
        let is_behind = status.archived < status.final_header.height;
        let archive = is_behind.then(|| self.archive_moved.lock().elapsed());
        let snapshot = Some(self.snapshots.busy_for())
            .filter(|it| *it > SNAPSHOT_ROUND_MAX && status.standing == Standing::Active);
        status.sync_wait.max(archive.max(snapshot).unwrap_or_default()).max(self.archive.busy_for())
    }

    /// How long blocks have waited without any of them becoming final.
    pub(crate) fn stuck_for(&self) -> Duration {
        self.moved.lock().elapsed()
    }
}

impl Parcels for Dispatcher {
    fn interval(&self) -> Duration {
        *self.parcel_interval.lock()
    }

    fn on_beat(&self, is_last: bool) {
        self.replica.handle_after(|| self.tell_replica(Event::Beat { is_last }));
    }
}

fn is_finalization(job: &ExecutionWork) -> bool {
    matches!(job, ExecutionWork::Job(ExecutionJob::Finalize(_)))
}
