//! Work that another thread may do in advance.

use std::{mem, sync::Arc};

use kestrel_types::Height;
use parking_lot::Mutex;

use crate::parallelism::Pool;

/// Whoever comes first does it: a thread of the pool, or the one that needs the result. So nobody
/// waits for a thread that has yet to wake.
///
/// The work must not wait for the pool. A thread that does is handed other work meanwhile, which
/// might need this very result.
pub(crate) struct Task<T>(Arc<Mutex<State<T>>>);

enum State<T> {
    Waiting(Box<dyn FnOnce() -> T + Send>),
    Done(T),
    Taken,
}

impl<T: Send + 'static> Task<T> {
    pub(crate) fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(State::Waiting(Box::new(work)))))
    }

    /// Lets a thread of the pool begin it, for the block at this height.
    pub(crate) fn offer(&self, pool: &Pool, height: Height) {
        let shared = Arc::clone(&self.0);
        pool.spawn(height, move || {
            let mut state = shared.lock();
            *state = match mem::replace(&mut *state, State::Taken) {
                State::Waiting(work) => State::Done(work()),
                other => other,
            };
        });
    }

    pub(crate) fn finish(self) -> T {
        let state = mem::replace(&mut *self.0.lock(), State::Taken);
        match state {
            State::Waiting(work) => work(),
            State::Done(result) => result,
            State::Taken => unreachable!("a task is finished once"),
        }
    }
}
