//! One life of a replica: the production [`Node`], with queues and a pace in place of each thread.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use kestrel_node::{ArchiveWork, ExecutionWork, Fatal, LogWork, Node, SnapshotWork, Work, Worker};
use kestrel_replica::{CallId, Clock, Event, Unresolved};
use kestrel_store::SimDisk;
use kestrel_types::{Claim, Digest, Height, Term};

use crate::{
    agenda::{Moment, NEVER},
    clients::Call,
    dice::Dice,
    oracle::{KnowsTime, Sighting},
};

/// What would be a thread in the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Replica,
    Log,
    Execution,
    Archive,
    Snapshot,
    Resolver,
}

impl Lane {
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
    /// Its next run that is on the agenda. Any other is stale.
    pub(crate) due: Option<Moment>,
    /// It returned an error, and must not run again.
    pub(crate) failed: bool,
    pub(crate) stalled_until: Moment,
    slow_until: Moment,
    slow_latency: Duration,
}

impl Pace {
    pub(crate) fn delay(&self, now: Moment, dice: &mut Dice) -> Duration {
        if now < self.slow_until { self.slow_latency } else { dice.up_to(self.latency) }
    }

    /// How many jobs it takes in one run. The rest stand for those that came while it was busy.
    fn appetite(&self, now: Moment, dice: &mut Dice) -> usize {
        let resuming = now == self.stalled_until;
        if resuming || now < self.slow_until || dice.chance(0.2) {
            1 + dice.index(4)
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
    pub(crate) resolver: Vec<Unresolved>,
}

impl Queues {
    /// Returns the lane that the work is for.
    pub(crate) fn push(&mut self, work: Work) -> Lane {
        fn push<T>(queue: &mut Vec<T>, job: T, lane: Lane) -> Lane {
            queue.push(job);
            lane
        }
        match work {
            Work::Replica(event) => push(&mut self.replica, event, Lane::Replica),
            Work::Log(work) => push(&mut self.log, work, Lane::Log),
            Work::Execution(work) => push(&mut self.execution, work, Lane::Execution),
            Work::Archive(work) => push(&mut self.archive, work, Lane::Archive),
            Work::Snapshot(work) => push(&mut self.snapshots, work, Lane::Snapshot),
            Work::Resolve(work) => push(&mut self.resolver, work, Lane::Resolver),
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
    pub(crate) paces: [Pace; Lane::ALL.len()],
    pub(crate) started: Moment,
    /// What its monotonic clock said then.
    monotonic_start: Duration,
    /// Every claim that its signer has been asked to sign.
    pub(crate) signed: Receiver<Claim>,
    /// What its reads have seen.
    pub(crate) sightings: (Sender<Sighting>, Receiver<Sighting>),
    pub(crate) calls: BTreeMap<CallId, Call>,
    pub(crate) trusted: bool,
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
    pub(crate) knows_time: Option<KnowsTime>,
    /// Whether a long pause came between a reading of the wall clock and the archive's use of it.
    pub(crate) paused_with_a_reading: bool,
    /// What was durable before each time that its disk was damaged under it.
    pub(crate) before_damage: Vec<SimDisk>,
}

impl Process {
    pub(crate) fn new(
        node: Node<SimDisk>,
        signed: Receiver<Claim>,
        latencies: [Duration; Lane::ALL.len()],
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
            miscomputes: false,
            wrong_headers: BTreeMap::new(),
            term: status.term,
            sealed_in: status.term,
            led: None,
            final_height: status.final_header.height,
            transfer: None,
            knows_time: None,
            paused_with_a_reading: false,
            before_damage: Vec::new(),
        }
    }

    pub(crate) fn pace(&mut self, lane: Lane) -> &mut Pace {
        &mut self.paces[lane as usize]
    }

    pub(crate) fn stall(&mut self, lane: Lane, until: Moment) {
        self.pace(lane).stalled_until = until;
    }

    pub(crate) fn is_stalled(&self, lane: Lane, now: Moment) -> bool {
        now < self.paces[lane as usize].stalled_until
    }

    pub(crate) fn slow(&mut self, lane: Lane, until: Moment, latency: Duration) {
        let pace = self.pace(lane);
        (pace.slow_until, pace.slow_latency) = (until, latency);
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
        lane: Lane,
        clock: Clock,
        dice: &mut Dice,
        out: &mut Vec<Work>,
    ) -> Result<Moment, Fatal> {
        let appetite = self.paces[lane as usize].appetite(self.moment_of(clock.monotonic), dice);
        let (node, queues, turn) = (&mut self.node, &mut self.queues, (clock.monotonic, appetite));
        let again = match lane {
            Lane::Replica => {
                queues.replica.drain(..).for_each(|event| node.replica.handle(clock, event));
                out.extend(node.replica.poll(clock).into_iter().map(Work::from));
                Some(node.replica.deadline())
            }
            Lane::Log => feed(&mut node.log, &mut queues.log, turn, out)?,
            Lane::Execution => feed(&mut node.execution, &mut queues.execution, turn, out)?,
            Lane::Archive => feed(&mut node.archive, &mut queues.archive, turn, out)?,
            Lane::Snapshot => feed(&mut node.snapshots, &mut queues.snapshots, turn, out)?,
            Lane::Resolver => feed(&mut node.resolver, &mut queues.resolver, turn, out)?,
        };
        Ok(again.map_or(NEVER, |time| self.moment_of(time)))
    }

    /// When its monotonic clock says this.
    pub(crate) fn moment_of(&self, monotonic: Duration) -> Moment {
        self.started + monotonic.saturating_sub(self.monotonic_start).min(NEVER)
    }

    pub(crate) fn queued(&self, lane: Lane) -> usize {
        match lane {
            Lane::Replica => self.queues.replica.len(),
            Lane::Log => self.queues.log.len(),
            Lane::Execution => self.queues.execution.len(),
            Lane::Archive => self.queues.archive.len(),
            Lane::Snapshot => self.queues.snapshots.len(),
            Lane::Resolver => self.queues.resolver.len(),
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
