//! The seven threads that do a replica's work: one for the protocol and one for each worker.
//!
//! None of them is a Tokio task, since Tokio's timers are too coarse for the protocol, and the workers
//! block. While blocks are small, the protocol's thread and execution's mostly sleep: see
//! [`Inbox`](crate::peers::inbox) and [`Executor`].

use std::{net::SocketAddr, sync::Arc, thread, time::Duration};

use kestrel_net::mailbox::Mailbox;
use kestrel_node::{LogWorker, Node, Prober, Work, Worker};
use kestrel_store::RealDisk;
use rustix::process::{getpriority_process, setpriority_process};

use super::{
    dispatcher::Dispatcher,
    executor::Executor,
    rounds::{self, Rounds},
};
use crate::{
    process::{SPARE_CORES_FROM, cores},
    setup::vmclock::VmClock,
};

/// Starts the threads of a replica that listens for its peers at `address`. They run until the process ends.
pub(crate) fn start(
    node: Node<RealDisk>,
    vmclock: Option<VmClock>,
    address: SocketAddr,
    dispatcher: &Arc<Dispatcher>,
) {
    let Node { replica, log, mut execution, archive, resolver, snapshots, history, .. } = node;
    let outlet = dispatcher.clone();
    let streams = execution.stream_to(Arc::new(move |event| outlet.route(Work::Replica(event))));
    *dispatcher.execution_cpu.lock() = streams.then_some(Duration::ZERO);
    let executor = Arc::new(Executor::new(Rounds::new("execution", execution, dispatcher)));
    let lent = executor.clone();
    spawn("log", dispatcher, move |dispatcher| keep_log(log, &lent, dispatcher));
    spawn("execution", dispatcher, move |dispatcher| {
        if has_core_to_spare(address, cores()) {
            raise_priority();
        }
        executor.serve(dispatcher)
    });
    spawn("archive", dispatcher, |dispatcher| {
        work("archive", archive, &dispatcher.archive, dispatcher)
    });
    spawn("prober", dispatcher, |dispatcher| {
        work("prober", Prober::new(history), &dispatcher.prober, dispatcher)
    });
    spawn("resolver", dispatcher, |dispatcher| {
        work("resolver", resolver, &dispatcher.resolver, dispatcher)
    });
    spawn("snapshots", dispatcher, |dispatcher| {
        work("snapshots", snapshots, &dispatcher.snapshots, dispatcher)
    });
    let round = rounds::of_protocol(replica, vmclock, dispatcher.clone());
    spawn("replica", dispatcher, |dispatcher| dispatcher.replica.serve(round));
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

/// On few cores the heartbeats would often have to share one with the applying thread. Replicas that reach each other
/// by loopback share a machine, where each one's applying thread would outrank all threads of the others.
fn has_core_to_spare(address: SocketAddr, cores: usize) -> bool {
    cores >= SPARE_CORES_FROM && !address.ip().to_canonical().is_loopback()
}

/// Lets the calling thread keep its core against the threads that it wakes and the members'. The rules are the one stage
/// that no second thread can share. It does nothing unless `RLIMIT_NICE` allows it, as the shipped service does.
fn raise_priority() {
    /// Nine times the weight of another thread.
    const NICE_STEP: i32 = 10;
    if cfg!(target_os = "linux") {
        _ = getpriority_process(None).and_then(|nice| setpriority_process(None, nice - NICE_STEP));
    }
}

/// Takes each small block from its execution through its sync to its vote.
fn keep_log(worker: LogWorker<RealDisk>, executor: &Executor, dispatcher: &Dispatcher) {
    let (mut rounds, inbox) = (Rounds::new("log", worker, dispatcher), &dispatcher.replica);
    let mut again = rounds.run(Vec::new(), dispatcher);
    loop {
        if dispatcher.log.wait(again) {
            inbox.handle_after(|| executor.help(dispatcher));
        }
        let jobs = dispatcher.log.take();
        again = inbox.handle_after(|| rounds.run(jobs, dispatcher));
    }
}

fn work<W: Worker>(
    name: &'static str,
    worker: W,
    mailbox: &Mailbox<W::Job>,
    dispatcher: &Dispatcher,
) {
    let (mut rounds, mut jobs) = (Rounds::new(name, worker, dispatcher), Vec::new());
    loop {
        jobs = mailbox.collect(rounds.run(jobs, dispatcher));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_applying_thread_outranks_no_other_replicas_threads() {
        let is_raised = |address: &str, cores| has_core_to_spare(address.parse().unwrap(), cores);
        assert!(is_raised("0.0.0.0:7000", 8) && is_raised("10.0.0.1:7000", 4));
        assert!(!is_raised("127.0.0.1:7000", 32) && !is_raised("[::1]:7000", 32));
        assert!(!is_raised("10.0.0.1:7000", 3));
    }
}
