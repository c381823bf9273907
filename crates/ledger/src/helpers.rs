//! Threads that take the stages of blocks, and sleep as soon as there is none.
//!
//! An idle thread of Rayon's yields its core for a while before it sleeps, and no other is woken meanwhile. On
//! a busy machine a block would then wait for a whole time slice of whichever thread got that core.

use std::{
    cell::Cell,
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread::{self, Thread},
};

use parking_lot::{Mutex, MutexGuard};

thread_local!(static IS_HELPER: Cell<bool> = const { Cell::new(false) });

/// Once it is dropped, its threads finish the queued jobs and end.
pub(crate) struct Helpers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    /// The last to fall asleep is woken first, since its caches are warmest.
    sleepers: Vec<Thread>,
    is_closed: bool,
}

impl Helpers {
    pub(crate) fn start(threads: usize) -> io::Result<Self> {
        let helpers = Self(Arc::default());
        for nth in 0..threads {
            let queue = Arc::clone(&helpers.0);
            thread::Builder::new().name(format!("stage-{nth}")).spawn(move || serve(&queue))?;
        }
        Ok(helpers)
    }

    /// Whether the caller is such a thread.
    pub(crate) fn is_current() -> bool {
        IS_HELPER.get()
    }

    /// Jobs begin in the order in which they were given.
    pub(crate) fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.0.lock();
        queue.jobs.push_back(Box::new(job));
        let sleeper = queue.sleepers.pop();
        drop(queue);
        sleeper.iter().for_each(Thread::unpark);
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.sleepers.iter().for_each(Thread::unpark);
    }
}

fn serve(queue: &Mutex<Queue>) {
    IS_HELPER.set(true);
    let (me, mut queue) = (thread::current(), queue.lock());
    loop {
        if let Some(job) = queue.jobs.pop_front() {
            // The ledger would otherwise wait for the job's result for ever.
            if MutexGuard::unlocked(&mut queue, || catch_unwind(AssertUnwindSafe(job))).is_err() {
                std::process::abort();
            }
        } else if queue.is_closed {
            return;
        } else {
            queue.sleepers.push(me.clone());
            MutexGuard::unlocked(&mut queue, thread::park);
            queue.sleepers.retain(|sleeper| sleeper.id() != me.id());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn every_thread_comes_when_all_are_needed_and_no_job_is_lost_at_the_end() {
        let (helpers, (done, finished)) = (Helpers::start(3).unwrap(), mpsc::channel());
        let barrier = Arc::new(Barrier::new(3));
        for nth in 0..300 {
            let (barrier, done) = (barrier.clone(), done.clone());
            helpers.spawn(move || done.send(barrier.wait()).unwrap());
            if nth < 150 && nth % 3 == 2 {
                assert_eq!(finished.iter().take(3).count(), 3);
            }
        }
        drop((helpers, done));
        assert_eq!(finished.iter().count(), 150);
    }
}
