//! The six threads that do a replica's work: one for the protocol and one for each worker.
//!
//! None of them is a Tokio task. A block is cut every 2 ms, which Tokio's timer would round up by
//! as much as 1 ms, and the workers block.

use std::{sync::Arc, thread, time::Duration};

use kestrel_node::{Node, Work, Worker};
use kestrel_replica::{Event, Replica};
use kestrel_store::RealDisk;

use crate::{
    Failure, net::mailbox::Mailbox, runtime::dispatcher::Dispatcher, setup::vmclock::VmClock,
};

/// The least time between two looks at the replica's status.
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// Starts the threads. They run until the process ends.
pub(crate) fn start(node: Node<RealDisk>, vmclock: Option<VmClock>, dispatcher: &Arc<Dispatcher>) {
    let Node { replica, log, mut execution, archive, resolver, snapshots, .. } = node;
    let outlet = dispatcher.clone();
    execution.stream_to(Arc::new(move |event| outlet.route(Work::Replica(event))));
    spawn("log", dispatcher, |dispatcher| work("log", log, &dispatcher.log, dispatcher));
    spawn("execution", dispatcher, |dispatcher| {
        work("execution", execution, &dispatcher.execution, dispatcher)
    });
    spawn("archive", dispatcher, |dispatcher| {
        work("archive", archive, &dispatcher.archive, dispatcher)
    });
    spawn("resolver", dispatcher, |dispatcher| {
        work("resolver", resolver, &dispatcher.resolver, dispatcher)
    });
    spawn("snapshots", dispatcher, |dispatcher| {
        work("snapshots", snapshots, &dispatcher.snapshots, dispatcher)
    });
    spawn("replica", dispatcher, move |dispatcher| drive(replica, vmclock.as_ref(), dispatcher));
}

pub(crate) fn spawn(
    name: &str,
    dispatcher: &Arc<Dispatcher>,
    run: impl FnOnce(&Dispatcher) + Send + 'static,
) {
    let dispatcher = dispatcher.clone();
    let spawned = thread::Builder::new().name(name.into()).spawn(move || run(&dispatcher));
    spawned.expect("the system allows a few threads");
}

/// Handles all that has arrived before it polls, so that under load each round does more.
fn drive(mut replica: Replica, vmclock: Option<&VmClock>, dispatcher: &Dispatcher) {
    let mut status_due = Duration::ZERO;
    loop {
        let clock = dispatcher.process_clock.clock();
        dispatcher.route_all(replica.poll(clock).into_iter().map(Work::from));
        if clock.monotonic >= status_due {
            dispatcher.publish(replica.status(clock));
            status_due = clock.monotonic + STATUS_INTERVAL;
        }
        let deadline = dispatcher.process_clock.instant(replica.deadline());
        let events = dispatcher.replica.collect_with(deadline, replica.wake_filter());
        let clock = dispatcher.process_clock.clock();
        // After the events are collected, so that none that arrived after a restore is handled.
        if vmclock.is_some_and(VmClock::has_changed) {
            replica.handle(clock, Event::Restored);
        }
        for (event, _charge) in events {
            replica.handle(clock, event);
        }
    }
}

fn work<W: Worker>(
    name: &'static str,
    mut worker: W,
    mailbox: &Mailbox<W::Job>,
    dispatcher: &Dispatcher,
) {
    let rounds = dispatcher.metrics.rounds_of(name);
    let mut jobs = Vec::new();
    loop {
        let now = dispatcher.process_clock.0.elapsed();
        let again = worker.run(now, jobs, &mut |work| dispatcher.route(work));
        let again = again.unwrap_or_else(|fatal| Failure::from(fatal).exit());
        rounds.observe((dispatcher.process_clock.0.elapsed() - now).as_secs_f64());
        jobs = mailbox.collect(again.and_then(|again| dispatcher.process_clock.instant(again)));
    }
}
