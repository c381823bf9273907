//! Fork and join on borrowed data, in which nobody waits for a thread that has yet to start.
//!
//! The scopes of `std` and Rayon wait until every spawned job has run. On crowded cores that takes a time slice,
//! even if the caller has done all the work meanwhile. Here a job that starts too late finds nothing to do.

use std::sync::{Arc, PoisonError, RwLock};

/// The caller tries this often to join before it sleeps, which takes about as long as one piece of work. Were it to
/// sleep at once, it would then wait to be woken, and on crowded cores for a core too.
const JOIN_SPINS: usize = if cfg!(miri) { 2 } else { 4096 };

/// A job for another thread.
pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// The borrowed work, until the join. A thread holds the read lock for as long as it uses the work.
type Gate = RwLock<Option<&'static (dyn Fn() + Sync)>>;

struct CloseOnDrop(Arc<Gate>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        let spun = (0..JOIN_SPINS)
            .find_map(|_| self.0.try_write().inspect_err(|_| std::hint::spin_loop()).ok());
        *spun.unwrap_or_else(|| self.0.write().unwrap_or_else(PoisonError::into_inner)) = None;
    }
}

/// Calls `work` on this thread, and in each of so many spawned `jobs` that starts before that call has ended.
/// Returns once all those calls have ended.
pub(crate) fn fork_join(jobs: usize, spawn: impl Fn(Job), work: &(dyn Fn() + Sync)) {
    #[expect(unsafe_code, reason = "no safe scope can abandon a job that has not started")]
    // SAFETY: only the lifetime changes. The reference is kept nowhere but in the gate, and is used only under its
    // read lock. `gate` is dropped before this function returns or unwinds. That waits for all readers and removes
    // the reference, so no use outlives the borrow.
    let gate = CloseOnDrop(Arc::new(RwLock::new(Some(unsafe {
        std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work)
    }))));
    for _ in 0..jobs {
        let gate = Arc::clone(&gate.0);
        spawn(Box::new(move || {
            if let Ok(open) = gate.try_read()
                && let Some(work) = *open
            {
                work();
            }
        }));
    }
    work();
}

/// They need no other module, so that Miri can run this file alone.
#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "each test is the caller that owns the threads")]
mod tests {
    use std::{
        panic::{AssertUnwindSafe, catch_unwind},
        sync::{Barrier, Mutex},
        thread,
    };

    use super::*;

    #[test]
    fn a_job_that_starts_after_the_join_does_nothing() {
        let (late, calls) = (Mutex::new(Vec::new()), Mutex::new(0));
        fork_join(3, |job| late.lock().unwrap().push(job), &|| *calls.lock().unwrap() += 1);
        late.into_inner().unwrap().into_iter().for_each(|job| job());
        assert_eq!(calls.into_inner().unwrap(), 1);
    }

    #[test]
    fn jobs_that_have_started_are_waited_for_even_if_the_caller_panics() {
        for panics in [false, true] {
            let (caller, threads) = (thread::current().id(), Mutex::new(Vec::new()));
            let (started, ended) = (Barrier::new(3), Box::new(Mutex::new(0)));
            let work = || {
                started.wait();
                if thread::current().id() == caller {
                    assert!(!panics);
                } else {
                    (0..20).for_each(|_| thread::yield_now());
                    *ended.lock().unwrap() += 1;
                }
            };
            let spawn = |job| threads.lock().unwrap().push(thread::spawn(job));
            let result = catch_unwind(AssertUnwindSafe(|| fork_join(2, spawn, &work)));
            assert_eq!((result.is_err(), ended.into_inner().unwrap()), (panics, 2));
            threads.into_inner().unwrap().into_iter().for_each(|it| it.join().unwrap());
        }
    }

    #[test]
    fn every_piece_is_done_once_whenever_the_jobs_start() {
        let threads = Mutex::new(Vec::new());
        for _ in 0..10 {
            let mut counts = vec![0; 8];
            let queue = Mutex::new(counts.iter_mut());
            let work =
                || std::iter::from_fn(|| queue.lock().unwrap().next()).for_each(|it| *it += 1);
            fork_join(2, |job| threads.lock().unwrap().push(thread::spawn(job)), &work);
            assert_eq!(counts, [1; 8]);
        }
        threads.into_inner().unwrap().into_iter().for_each(|it| it.join().unwrap());
    }
}
