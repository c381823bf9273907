//! Keeps a member's streams from starving its single batches.
//!
//! A stream's batch waits for room, and takes it as soon as it is free. A single batch is refused at
//! once, so it would never find room beside a stream that always has a batch waiting.

use std::time::Duration;

/// How long no single batch gets in, after a refusal, before their turn begins.
const WAIT: Duration = Duration::from_secs(1);
/// How long a turn lasts. It is no longer than the wait, so that single batches cannot starve streams.
const LENGTH: Duration = WAIT;

/// A time in which a member's single batches pass the queue, and its streams get only half of its room.
#[derive(Default)]
pub(crate) struct SingleTurn {
    begins_at: Option<Duration>,
}

impl SingleTurn {
    pub(crate) fn is_at(&self, now: Duration) -> bool {
        self.begins_at.is_some_and(|at| (at..at + LENGTH).contains(&now))
    }

    /// A single batch found no room, while a stream's batch waited.
    pub(crate) fn on_refused(&mut self, now: Duration) {
        if self.begins_at.is_none_or(|at| now >= at + LENGTH) {
            self.begins_at = Some(now + WAIT);
        }
    }

    /// A single batch got in, so a turn that has not begun is not needed.
    pub(crate) fn on_admitted(&mut self, now: Duration) {
        self.begins_at.take_if(|at| now < *at);
    }
}
