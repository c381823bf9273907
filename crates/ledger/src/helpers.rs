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

use kestrel_types::Height;
use parking_lot::{Mutex, MutexGuard};

use crate::parallelism::take_usual_priority;

thread_local!(static IS_HELPER: Cell<bool> = const { Cell::new(false) });

/// Once it is dropped, its threads finish the queued jobs and end.
pub(crate) struct Helpers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// By rising height.
    jobs: VecDeque<(Height, Box<dyn FnOnce() + Send>)>,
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

    /// Jobs begin in the order of their blocks' heights, and then in that in which they were given. So no header waits for
    /// the preparation of a backlog.
    pub(crate) fn spawn(&self, height: Height, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.0.lock();
        let position = queue.jobs.partition_point(|(earlier, _)| *earlier <= height);
        queue.jobs.insert(position, (height, Box::new(job)));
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
    take_usual_priority();
    let (me, mut queue) = (thread::current(), queue.lock());
    loop {
        if let Some((_, job)) = queue.jobs.pop_front() {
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
            helpers.spawn(Height(0), move || done.send(barrier.wait()).unwrap());
            if nth < 150 && nth % 3 == 2 {
                assert_eq!(finished.iter().take(3).count(), 3);
            }
        }
        drop((helpers, done));
        assert_eq!(finished.iter().count(), 150);
    }

    #[test]
    fn the_lowest_blocks_work_goes_first() {
        let (helpers, (done, finished)) = (Helpers::start(1).unwrap(), mpsc::channel());
        let (release, held) = mpsc::channel();
        helpers.spawn(Height(0), move || held.recv().unwrap());
        for (nth, height) in [3, 4, 1, 3, 2].into_iter().enumerate() {
            let done = done.clone();
            helpers.spawn(Height(height), move || done.send(nth).unwrap());
        }
        release.send(()).unwrap();
        assert_eq!(Vec::from_iter(finished.iter().take(5)), [2, 4, 0, 3, 1]);
    }
}
