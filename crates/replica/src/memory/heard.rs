//! The heartbeats of one peer that may be the proof that its memory has gone back.
//!
//! A restored process soon sends later heartbeats than those that it has forgotten. So a heartbeat is dropped only
//! for one that names it as its predecessor. Any other is kept, and repeated until its sender has checked it.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::Incarnation;

use crate::message::Greeting;

/// How many are kept for each incarnation. The oldest stay, since a restore is followed by many later ones.
const UNCHECKED_MAX: usize = 4;
/// How many are kept in all. Those of the earliest incarnations go first.
const KEPT_MAX: usize = 4 * UNCHECKED_MAX;

#[derive(Default)]
pub(super) struct Heard {
    /// The latest of the present incarnation, and when it arrived.
    latest: Option<Kept>,
    /// The earlier ones, and since when each has been repeated. That is unknown until its incarnation is back.
    unchecked: VecDeque<(Incarnation, Duration, Option<Duration>)>,
}

#[derive(Clone, Copy)]
struct Kept {
    incarnation: Incarnation,
    sent: Duration,
    arrived: Duration,
}

impl Heard {
    /// When the latest was sent, by the peer's clock.
    pub(super) fn sent(&self) -> Option<Duration> {
        self.latest.map(|it| it.sent)
    }

    pub(super) fn arrived(&self) -> Option<Duration> {
        self.latest.map(|it| it.arrived)
    }

    pub(super) fn unchecked(&self, of: Incarnation) -> impl Iterator<Item = Duration> {
        self.unchecked.iter().filter(move |(life, ..)| *life == of).map(|(_, sent, _)| *sent)
    }

    /// Takes a heartbeat, and the greeting that came with it.
    pub(super) fn note(
        &mut self,
        (incarnation, sent): (Incarnation, Duration),
        greeting: Option<&Greeting>,
        now: Duration,
    ) {
        let answered = greeting.and_then(Greeting::latest_heard);
        self.unchecked.retain_mut(|(life, _, since)| {
            *life != incarnation || answered <= Some(*since.get_or_insert(now))
        });
        if self.sent() >= Some(sent) {
            return;
        }
        // A peer of wire version 5 could check no other than the latest.
        let supplement = greeting.and_then(|it| it.supplement.as_ref());
        if supplement.is_some_and(|it| it.previous != self.sent()) {
            self.keep_latest(Some(now));
        }
        self.latest = Some(Kept { incarnation, sent, arrived: now });
    }

    /// Another process has taken the peer's place. A restore may bring this one back.
    pub(super) fn on_new_incarnation(&mut self) {
        self.unchecked.iter_mut().for_each(|(.., since)| *since = None);
        self.keep_latest(None);
    }

    fn keep_latest(&mut self, since: Option<Duration>) {
        let Some(Kept { incarnation, sent, .. }) = self.latest.take() else { return };
        if since.is_none() || self.unchecked(incarnation).count() < UNCHECKED_MAX {
            self.unchecked.push_back((incarnation, sent, since));
        }
        if self.unchecked.len() > KEPT_MAX {
            self.unchecked.pop_front();
        }
    }
}
