//! One life of a replica: the production [`Node`], with queues and a pace in place of each thread.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use kestrel_node::{
    ArchiveWork, ExecutionWork, Fatal, LogWork, Node, ResolveWork, SnapshotWork, Work, Worker,
};
use kestrel_replica::{CallId, Clock, Event};
use kestrel_store::SimDisk;
use kestrel_types::{Claim, Digest, Epoch, Height, Term};

use crate::{
    clients::Call,
    event_queue::{Moment, NEVER},
    oracle::{Appended, Sighting, Unexecuted},
    rng::Rng,
};

/// What would be a thread in the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkerThread {
    Replica,
    Log,
    Execution,
    Archive,
    Snapshot,
    Resolver,
}

impl WorkerThread {
    pub(crate) const WORKERS: [Self; 5] =
        [Self::Log, Self::Execution, Self::Archive, Self::Snapshot, Self::Resolver];
    pub(crate) const ALL: [Self; 6] =
        [Self::Replica, Self::Log, Self::Execution, Self::Archive, Self::Snapshot, Self::Resolver];
}

/// When a lane runs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// It gets to a job within this time.
    latency: Duration,
    /// Its next run that is on the event queue. Any other is stale.
    pub(crate) due: Option<Moment>,
    /// It returned an error, and must not run again.
    pub(crate) failed: bool,
    pub(crate) stalled_until: Moment,
    slow_until: Moment,
    slow_latency: Duration,
}

impl Pace {
    pub(crate) fn delay(&self, now: Moment, rng: &mut Rng) -> Duration {
        if now < self.slow_until { self.slow_latency } else { rng.up_to(self.latency) }
    }

    /// How many jobs it takes in one run. The rest stand for those that came while it was busy.
    fn appetite(&self, now: Moment, rng: &mut Rng) -> usize {
        let resuming = now == self.stalled_until;
        if resuming || now < self.slow_until || rng.chance(0.2) {
            1 + rng.index(4)
        } else {
            usize::MAX
        }
    }
}

#[derive(Default)]
pub(crate) struct Queues {
    pub(crate) replica: Vec<Event>,
    pub(crate) log: Vec<LogWork>,
    pub(crate) execution: Vec<ExecutionWork>,
    pub(crate) archive: Vec<ArchiveWork>,
    pub(crate) snapshots: Vec<SnapshotWork>,
    pub(crate) resolver: Vec<ResolveWork>,
}

impl Queues {
    /// Returns the lane that the work is for.
    pub(crate) fn push(&mut self, work: Work) -> WorkerThread {
        fn push<T>(queue: &mut Vec<T>, job: T, thread: WorkerThread) -> WorkerThread {
            queue.push(job);
            thread
        }
        match work {
            Work::Replica(event) => push(&mut self.replica, event, WorkerThread::Replica),
            Work::Log(work) => push(&mut self.log, work, WorkerThread::Log),
            Work::Execution(work) => push(&mut self.execution, work, WorkerThread::Execution),
            Work::Archive(work) => push(&mut self.archive, work, WorkerThread::Archive),
            Work::Snapshot(work) => push(&mut self.snapshots, work, WorkerThread::Snapshot),
            Work::Resolve(work) => push(&mut self.resolver, work, WorkerThread::Resolver),
            Work::Send(_) | Work::Reply(_) | Work::Notice(_) => unreachable!("no lane takes these"),
        }
    }
}

/// How far a replica is with a snapshot from its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Transfer {
    Fetching,
    Installing,
}

pub(crate) struct Process {
    pub(crate) node: Node<SimDisk>,
    pub(crate) queues: Queues,
    pub(crate) paces: [Pace; WorkerThread::ALL.len()],
    pub(crate) started: Moment,
    /// What its monotonic clock said then.
    monotonic_start: Duration,
    /// Every claim that its signer has been asked to sign.
    pub(crate) signed: Receiver<Claim>,
    /// What its reads have seen.
    pub(crate) sightings: (Sender<Sighting>, Receiver<Sighting>),
    pub(crate) calls: BTreeMap<CallId, Call>,
    pub(crate) trusted: bool,
    /// The last epoch that it has entered, to which that refers.
    pub(crate) epoch: Epoch,
    pub(crate) was_trusted_in: Vec<Epoch>,
    /// Whether it has been trusted in any epoch, or has been current as an observer.
    pub(crate) may_answer: bool,
    /// If it came out of a snapshot of its machine: its monotonic clock then, and the time that it lost.
    pub(crate) resumed: Option<(Duration, Duration)>,
    pub(crate) miscomputes: bool,
    /// By the hash of each right header: that of its own, and the height at which they parted.
    pub(crate) wrong_headers: BTreeMap<Digest, (Digest, Height)>,
    /// The highest term that it has given to its log.
    pub(crate) term: Term,
    /// What that was when it told its log to mark the disk as trusted.
    pub(crate) sealed_in: Term,
    /// The last term that it won.
    pub(crate) led: Option<Term>,
    pub(crate) final_height: Height,
    pub(crate) transfer: Option<Transfer>,
    pub(crate) unexecuted: Unexecuted,
    pub(crate) appended: Appended,
    /// What was durable before each time that its disk was damaged under it.
    pub(crate) before_damage: Vec<SimDisk>,
    /// Whether that hit a file of a snapshot, while it fetched or installed one.
    pub(crate) has_damaged_snapshot: bool,
}

impl Process {
    pub(crate) fn new(
        node: Node<SimDisk>,
        signed: Receiver<Claim>,
        latencies: [Duration; WorkerThread::ALL.len()],
        (started, clock): (Moment, Clock),
    ) -> Self {
        let status = node.replica.status(clock);
        Self {
            node,
            queues: Queues::default(),
            paces: latencies.map(|latency| Pace { latency, ..Pace::default() }),
            started,
            monotonic_start: clock.monotonic,
            signed,
            sightings: mpsc::channel(),
            calls: BTreeMap::new(),
            trusted: false,
            epoch: status.epoch,
            was_trusted_in: Vec::new(),
            may_answer: false,
            resumed: None,
            miscomputes: false,
            wrong_headers: BTreeMap::new(),
            term: status.term,
            sealed_in: status.term,
            led: None,
            final_height: status.final_header.height,
            transfer: None,
            unexecuted: Unexecuted::new(),
            appended: Appended::default(),
            before_damage: Vec::new(),
            has_damaged_snapshot: false,
        }
    }

    pub(crate) fn pace(&mut self, thread: WorkerThread) -> &mut Pace {
        &mut self.paces[thread as usize]
    }

    pub(crate) fn stall(&mut self, thread: WorkerThread, until: Moment) {
        self.pace(thread).stalled_until = until;
    }

    pub(crate) fn is_stalled(&self, thread: WorkerThread, now: Moment) -> bool {
        now < self.paces[thread as usize].stalled_until
    }

    pub(crate) fn slow(&mut self, thread: WorkerThread, until: Moment, latency: Duration) {
        let pace = self.pace(thread);
        (pace.slow_until, pace.slow_latency) = (until, latency);
    }

    /// Goes on from a snapshot that is `lost` old. Its monotonic clock has not counted that time.
    pub(crate) fn resume(&mut self, lost: Duration, saved_at: Moment) {
        self.resumed = Some((self.monotonic_start + (saved_at - self.started), lost));
        self.started += lost;
        self.paces.iter_mut().for_each(|pace| pace.due = None);
    }

    /// Moves the end of every stall and slowdown that is in force.
    pub(crate) fn end_faults_at(&mut self, end: Moment, now: Moment) {
        for pace in &mut self.paces {
            for until in [&mut pace.stalled_until, &mut pace.slow_until] {
                if now < *until {
                    *until = end;
                }
            }
        }
    }

    /// Runs a lane once. Returns when it wants to run again even without work.
    pub(crate) fn run(
        &mut self,
        thread: WorkerThread,
        clock: Clock,
        rng: &mut Rng,
        out: &mut Vec<Work>,
    ) -> Result<Moment, Fatal> {
        let appetite = self.paces[thread as usize].appetite(self.moment_of(clock.monotonic), rng);
        let (node, queues, turn) = (&mut self.node, &mut self.queues, (clock.monotonic, appetite));
        let again = match thread {
            WorkerThread::Replica => {
                queues.replica.drain(..).for_each(|event| node.replica.handle(clock, event));
                out.extend(node.replica.poll(clock).into_iter().map(Work::from));
                Some(node.replica.deadline())
            }
            WorkerThread::Log => feed(&mut node.log, &mut queues.log, turn, out)?,
            WorkerThread::Execution => feed(&mut node.execution, &mut queues.execution, turn, out)?,
            WorkerThread::Archive => feed(&mut node.archive, &mut queues.archive, turn, out)?,
            WorkerThread::Snapshot => feed(&mut node.snapshots, &mut queues.snapshots, turn, out)?,
            WorkerThread::Resolver => feed(&mut node.resolver, &mut queues.resolver, turn, out)?,
        };
        Ok(again.map_or(NEVER, |time| self.moment_of(time)))
    }

    /// When its monotonic clock says this.
    pub(crate) fn moment_of(&self, monotonic: Duration) -> Moment {
        let before = self.resumed.filter(|(saved_at, _)| monotonic <= *saved_at);
        let started = self.started - before.map_or(Duration::ZERO, |(_, lost)| lost);
        started + monotonic.saturating_sub(self.monotonic_start).min(NEVER)
    }

    pub(crate) fn queued(&self, thread: WorkerThread) -> usize {
        match thread {
            WorkerThread::Replica => self.queues.replica.len(),
            WorkerThread::Log => self.queues.log.len(),
            WorkerThread::Execution => self.queues.execution.len(),
            WorkerThread::Archive => self.queues.archive.len(),
            WorkerThread::Snapshot => self.queues.snapshots.len(),
            WorkerThread::Resolver => self.queues.resolver.len(),
        }
    }
}

fn feed<W: Worker>(
    worker: &mut W,
    queue: &mut Vec<W::Job>,
    (now, appetite): (Duration, usize),
    out: &mut Vec<Work>,
) -> Result<Option<Duration>, Fatal> {
    let jobs = queue.drain(..appetite.min(queue.len())).collect();
    worker.run(now, jobs, &mut |work| out.push(work))
}
