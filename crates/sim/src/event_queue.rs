//! Simulated time: what is going to happen, and when.

use std::{collections::BTreeMap, time::Duration};

/// A moment of a run, counted from its start.
pub(crate) type Moment = Duration;

/// Later than any run lasts.
pub(crate) const NEVER: Moment = Duration::from_secs(1 << 20);

/// A queue of happenings. Those of one moment come out in the order they went in.
pub(crate) struct EventQueue<T> {
    now: Moment,
    added: u64,
    planned: BTreeMap<(Moment, u64), T>,
}

impl<T> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self { now: Moment::ZERO, added: 0, planned: BTreeMap::new() }
    }

    pub(crate) fn now(&self) -> Moment {
        self.now
    }

    pub(crate) fn at(&mut self, moment: Moment, happening: T) {
        self.added += 1;
        self.planned.insert((moment.max(self.now), self.added), happening);
    }

    pub(crate) fn after(&mut self, delay: Duration, happening: T) {
        self.at(self.now + delay, happening);
    }

    /// Moves time on to the next happening if that is before `limit`, and to `limit` otherwise.
    pub(crate) fn advance_before(&mut self, limit: Moment) -> Option<T> {
        if self.planned.first_key_value().is_some_and(|((moment, _), _)| *moment < limit) {
            return self.advance();
        }
        self.now = limit;
        None
    }

    /// Moves time on to the next happening.
    pub(crate) fn advance(&mut self) -> Option<T> {
        let ((moment, _), happening) = self.planned.pop_first()?;
        self.now = moment;
        Some(happening)
    }
}
