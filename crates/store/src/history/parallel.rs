//! Sharing the work of a start among threads.

use std::{iter, panic, thread};

use parking_lot::Mutex;

/// The result of `work` for each item, in no particular order. With one thread, nothing leaves the caller's.
pub(super) fn map_on<T, R: Send>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items = Mutex::new(items);
    let drain = || Vec::from_iter(iter::from_fn(|| items.lock().next()).map(&work));
    thread::scope(|scope| {
        // The system may refuse a thread, whose share the others then take.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, drain).ok();
        let others = Vec::from_iter((1..threads).filter_map(spawn));
        let mut results = drain();
        for other in others {
            results.extend(other.join().unwrap_or_else(|panic| panic::resume_unwind(panic)));
        }
        results
    })
}
