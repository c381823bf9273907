//! The callers that wait for the decisions on their requests.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Error,
    protocol::{Completion, Decision, Sink},
};

type Waiter = oneshot::Sender<Result<Decision, Error>>;

/// The futures of [`Client::submit`]. They share one sink, and so share batches.
pub(crate) struct Waiters {
    pub(crate) sink: Sink,
    /// The next tag, and who waits for each of the earlier ones.
    tags: Arc<Mutex<(u64, HashMap<u64, Waiter>)>>,
}

impl Waiters {
    pub(crate) fn new() -> Self {
        let tags = Arc::new(Mutex::new((0, HashMap::<u64, Waiter>::new())));
        let waiting = tags.clone();
        let sink = move |completions: &[Completion]| {
            let (_, waiting) = &mut *waiting.lock();
            for Completion { tag, result } in completions {
                if let Some(waiter) = waiting.remove(tag) {
                    // The caller may have stopped waiting.
                    let _ = waiter.send(result.clone());
                }
            }
        };
        Self { sink: Arc::new(sink), tags }
    }

    pub(crate) fn add(&self) -> (u64, oneshot::Receiver<Result<Decision, Error>>) {
        let (waiter, result) = oneshot::channel();
        let (tag, waiting) = &mut *self.tags.lock();
        *tag += 1;
        waiting.insert(*tag, waiter);
        (*tag, result)
    }
}
