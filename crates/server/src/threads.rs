//! The six threads that do a replica's work: one for the protocol and one for each worker.
//!
//! None of them is a Tokio task. A block is cut every 2 ms, which Tokio's timer would round up by
//! as much as 1 ms, and the workers block.

use std::{sync::Arc, thread, time::Duration};

use kestrel_node::{Node, Work, Worker};
use kestrel_replica::Replica;
use kestrel_store::RealDisk;

use crate::{Failure, mailbox::Mailbox, switchboard::Switchboard};

/// The least time between two looks at the replica's status.
const STATUS_INTERVAL: Duration = Duration::from_millis(5);

/// Starts the threads. They run until the process ends.
pub(crate) fn start(node: Node<RealDisk>, board: &Arc<Switchboard>) {
    let Node { replica, log, mut execution, archive, resolver, snapshots, .. } = node;
    let outlet = board.clone();
    execution.stream_to(Arc::new(move |event| outlet.route(Work::Replica(event))));
    spawn("log", board, |board| work("log", log, &board.log, board));
    spawn("execution", board, |board| work("execution", execution, &board.execution, board));
    spawn("archive", board, |board| work("archive", archive, &board.archive, board));
    spawn("resolver", board, |board| work("resolver", resolver, &board.resolver, board));
    spawn("snapshots", board, |board| work("snapshots", snapshots, &board.snapshots, board));
    spawn("replica", board, |board| drive(replica, board));
}

pub(crate) fn spawn(
    name: &str,
    board: &Arc<Switchboard>,
    run: impl FnOnce(&Switchboard) + Send + 'static,
) {
    let board = board.clone();
    let spawned = thread::Builder::new().name(name.into()).spawn(move || run(&board));
    spawned.expect("the system allows a few threads");
}

/// Handles all that has arrived before it polls, so that under load each round does more.
fn drive(mut replica: Replica, board: &Switchboard) {
    let mut status_due = Duration::ZERO;
    loop {
        let clock = board.epoch.clock();
        board.route_all(replica.poll(clock).into_iter().map(Work::from));
        if clock.monotonic >= status_due {
            board.publish(replica.status(clock));
            status_due = clock.monotonic + STATUS_INTERVAL;
        }
        let deadline = board.epoch.instant(replica.deadline());
        let events = board.replica.collect_with(deadline, replica.patience());
        let clock = board.epoch.clock();
        for (event, _charge) in events {
            replica.handle(clock, event);
        }
    }
}

fn work<W: Worker>(
    name: &'static str,
    mut worker: W,
    mailbox: &Mailbox<W::Job>,
    board: &Switchboard,
) {
    let rounds = board.metrics.rounds_of(name);
    let mut jobs = Vec::new();
    loop {
        let now = board.epoch.0.elapsed();
        let again = worker.run(now, jobs, &mut |work| board.route(work));
        let again = again.unwrap_or_else(|fatal| Failure::from(fatal).exit());
        rounds.observe((board.epoch.0.elapsed() - now).as_secs_f64());
        jobs = mailbox.collect(again.and_then(|again| board.epoch.instant(again)));
    }
}
