//! The execution worker, shared between its own thread and the log's.
//!
//! A block's sync waits for its header, so the log's thread is idle while a block executes. If that will
//! be brief, the log's thread executes the block itself, and then syncs it, signs it and sends the vote.
//! A block thus changes threads once and not five times. The thread that reads the peers' sockets never
//! executes: a block that took unexpectedly long would hide the leader's heartbeats on every replica at once.

use std::time::Instant;

use kestrel_net::budget::thread_time;
use kestrel_node::{ExecutionWork, ExecutionWorker};
use parking_lot::Mutex;

use super::{block_cost::block_bytes, dispatcher::Dispatcher, rounds::Rounds};

/// Jobs leave the mailbox only under this lock, which keeps them in order.
pub(super) struct Executor(Mutex<Rounds<ExecutionWorker>>);

impl Executor {
    pub(super) fn new(rounds: Rounds<ExecutionWorker>) -> Self {
        Self(Mutex::new(rounds))
    }

    /// The loop of the worker's own thread.
    pub(super) fn serve(&self, dispatcher: &Dispatcher) -> ! {
        loop {
            let mut rounds = self.0.lock();
            let jobs = dispatcher.execution.take();
            let again = run(&mut rounds, jobs, dispatcher);
            drop(rounds);
            dispatcher.execution.wait(again);
        }
    }

    /// Does the queued jobs on this thread if they are brief, and otherwise wakes the worker's own.
    pub(super) fn help(&self, dispatcher: &Dispatcher) {
        let cost = *dispatcher.block_cost.lock();
        let is_done = self.0.try_lock().is_some_and(|mut rounds| {
            let jobs = dispatcher.execution.take_if(|jobs| cost.are_brief(jobs));
            jobs.is_some_and(|jobs| run(&mut rounds, jobs, dispatcher).is_none())
        });
        if !is_done {
            dispatcher.execution.wake();
        }
    }
}

fn run(
    rounds: &mut Rounds<ExecutionWorker>,
    jobs: Vec<ExecutionWork>,
    dispatcher: &Dispatcher,
) -> Option<Instant> {
    let (bytes, began) = (block_bytes(&jobs), Instant::now());
    let cpu_before = thread_time();
    let again = rounds.run(jobs, dispatcher);
    let cpu = thread_time() - cpu_before;
    dispatcher.execution_cpu.lock().iter_mut().for_each(|total| *total += cpu);
    if let Some(bytes) = bytes {
        dispatcher.block_cost.lock().record(bytes, began.elapsed());
    }
    again
}
