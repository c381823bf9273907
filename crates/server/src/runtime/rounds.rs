//! One round of the protocol or of a worker, on whichever thread runs it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_node::{Work, Worker};
use kestrel_replica::{Event, Replica};
use prometheus_client::metrics::histogram::Histogram;

use super::dispatcher::Dispatcher;
use crate::{
    Failure,
    peers::inbox::{Rest, Round},
    setup::vmclock::VmClock,
};

/// The least time between two looks at the replica's status.
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// A round handles all that has arrived before it polls, so that under load each round does more.
pub(super) fn of_protocol(
    mut replica: Replica,
    vmclock: Option<VmClock>,
    dispatcher: Arc<Dispatcher>,
) -> Round {
    let mut status_due = Duration::ZERO;
    Box::new(move |letters| {
        let clock = dispatcher.process_clock.clock();
        // After the events are collected, so that none that arrived after a restore is handled.
        if vmclock.as_ref().is_some_and(VmClock::has_changed) {
            replica.handle(clock, Event::Restored);
        }
        for (event, _charge) in letters {
            replica.handle(clock, event);
        }
        let clock = dispatcher.process_clock.clock();
        dispatcher.route_all(replica.poll(clock).into_iter().map(Work::from));
        if clock.monotonic >= status_due {
            dispatcher.publish(replica.status(clock));
            *dispatcher.parcel_interval.lock() = replica.parcel_interval();
            dispatcher.wake_overdue();
            status_due = clock.monotonic + STATUS_INTERVAL;
        }
        let until = dispatcher.process_clock.instant(replica.deadline());
        Rest { until, filter: replica.wake_filter() }
    })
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
