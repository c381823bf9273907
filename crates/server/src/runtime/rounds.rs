//! One round of the protocol or of a worker, on whichever thread runs it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_node::{Work, Worker};
use kestrel_replica::{Clock, Event, Replica, Status};
use prometheus_client::metrics::histogram::Histogram;

use super::dispatcher::Dispatcher;
use crate::{
    Failure,
    peers::inbox::{Rest, Round},
    setup::vmclock::VmClock,
};

/// The least time between two looks at the replica's status.
const STATUS_INTERVAL: Duration = Duration::from_millis(5);
/// A handover from a peer also says whom the closing block has named. Without that, a new voter must recover.
const PEERS_HANDOVER_WAIT: Duration = Duration::from_secs(1);

/// A round handles all that has arrived before it polls, so that under load each round does more.
pub(super) fn of_protocol(
    mut replica: Replica,
    vmclock: Option<VmClock>,
    dispatcher: Arc<Dispatcher>,
) -> Round {
    if vmclock.is_some() {
        replica.rely_on_generation_counter();
    }
    let mut status_due = Duration::ZERO;
    let mut level_at = Duration::ZERO;
    Box::new(move |letters| {
        let clock = dispatcher.process_clock.clock();
        // After the events are collected, so that none that arrived after a restore is handled.
        if vmclock.as_ref().is_some_and(VmClock::has_changed) {
            replica.handle(clock, Event::Restored);
        }
        let stages = &dispatcher.metrics.stages;
        for (event, _charge) in letters {
            stages.event(&event);
            replica.handle(clock, event);
        }
        let clock = dispatcher.process_clock.clock();
        let commands = replica.poll(clock).into_iter();
        dispatcher.route_all(commands.inspect(|it| stages.command(it)).map(Work::from));
        if clock.monotonic >= status_due {
            dispatcher.execution_cpu.lock().inspect(|total| replica.record_execution_cpu(*total));
            dispatcher.publish(share_handovers(&replica, clock, &dispatcher, &mut level_at));
            *dispatcher.parcel_interval.lock() = replica.parcel_interval();
            dispatcher.wake_overdue();
            status_due = clock.monotonic + STATUS_INTERVAL;
        }
        let until = dispatcher.process_clock.instant(replica.deadline());
        Rest { until, filter: replica.wake_filter() }
    })
}

/// Gives the links the handovers that the replica knows, and the replica those that it has lacked since
/// `level_at`. Returns the replica's status.
fn share_handovers(
    replica: &Replica,
    clock: Clock,
    dispatcher: &Dispatcher,
    level_at: &mut Duration,
) -> Status {
    let (status, identity) = (replica.status(clock), &dispatcher.peers.identity);
    identity.set_timeline(&status.timeline);
    let known = identity.membership();
    if known.epoch() < status.newest_epoch {
        identity.learn(replica.handovers());
    }
    if known.epoch() <= status.newest_epoch {
        *level_at = clock.monotonic;
    } else if clock.monotonic >= *level_at + PEERS_HANDOVER_WAIT {
        *level_at = clock.monotonic;
        dispatcher
            .tell_replica(Event::Handovers(known.keys.handovers_after(status.newest_epoch).into()));
    }
    status
}

/// A worker, and the record of how long its rounds take.
pub(super) struct Rounds<W> {
    worker: W,
    seconds: Histogram,
}

impl<W: Worker> Rounds<W> {
    pub(super) fn new(name: &'static str, worker: W, dispatcher: &Dispatcher) -> Self {
        Self { worker, seconds: dispatcher.metrics.rounds_of(name) }
    }

    /// Returns when the worker wants to run again even without a job. A failure ends the process.
    pub(super) fn run(&mut self, jobs: Vec<W::Job>, dispatcher: &Dispatcher) -> Option<Instant> {
        let clock = dispatcher.process_clock;
        let now = clock.monotonic();
        let again = self.worker.run(now, jobs, &mut |work| dispatcher.route(work));
        let again = again.unwrap_or_else(|fatal| Failure::from(fatal).exit());
        self.seconds.observe((clock.monotonic() - now).as_secs_f64());
        again.and_then(|again| clock.instant(again))
    }
}
