//! Holds a [`History`] against the promises. It knows nothing of how they are kept.
//!
//! Every answer names its height, so there is no order to search for: the final log is the only
//! candidate, and it is enough to check that it explains each answer and respects real time.

#[cfg(test)]
mod tests;

use std::collections::HashMap;

use kestrel_types::Height;

use super::history::{Call, Ending, Entry, Exchange, History, Number, Reply, Seen};
use crate::model::Books;

/// How far ahead of the true time a block's may be.
const AHEAD_US_MAX: u64 = 250_000;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Promise {
    /// 1: what is acknowledged is certified by a majority, and survives.
    Durable,
    /// 2: one order, by the ledger's rules, and one digest at each height.
    OneOrder,
    /// 3: reads show final state, and all that was acknowledged before them.
    FinalReads,
    /// 4: each number is applied at most once.
    AtMostOnce,
    /// 5: a transfer is answered, or fails in a way that invites a retry.
    NeverLost,
    /// 6: replicas survive faults, and come back.
    ComesBack,
    /// A member reads only what is its own.
    Private,
    /// The ledger's time is never far ahead, and no hold could expire early.
    OnTime,
}

#[derive(Clone, Debug, serde::Serialize)]
pub(super) struct Violation {
    pub(super) promise: Promise,
    pub(super) what: String,
}

pub(super) fn check(history: &History) -> Vec<Violation> {
    let Some(ending) = history.endings.first() else {
        return vec![Violation { promise: Promise::ComesBack, what: "no final log".into() }];
    };
    let mut checker = Checker {
        history,
        ending,
        logged: HashMap::new(),
        frontier: Frontier::of(&history.calls),
        violations: Vec::new(),
    };
    checker.index_the_log();
    let cut_after_us = checker.the_log_holds_only_what_was_sent();
    checker.no_hold_could_expire_early(&cut_after_us);
    checker.every_number_was_answered();
    history.calls.iter().for_each(|call| checker.the_log_explains(call));
    let books = checker.replay_with_balance_reads();
    checker.the_replicas_agree(&books);
    checker.violations
}

/// The highest block that anyone had been told of, at each moment.
struct Frontier(Vec<(u64, Height)>);

impl Frontier {
    fn of(calls: &[Call]) -> Self {
        let told = |call: &Call| match call.exchange {
            Exchange::Submit { reply: Reply::Decided(_, place), .. } => Some(place.height),
            Exchange::Read { height, seen: Seen::Status { entry: Some(entry), .. }, .. } => {
                Some(height.max(entry.place.height))
            }
            Exchange::Read { height, .. } => Some(height),
            _ => None,
        };
        let mut steps: Vec<_> =
            calls.iter().filter_map(|call| Some((call.ended_us, told(call)?))).collect();
        steps.sort_unstable();
        let mut highest = Height(0);
        for (_, height) in &mut steps {
            highest = highest.max(*height);
            *height = highest;
        }
        Self(steps)
    }

    /// When anyone was first told of this block or a later one.
    fn reached(&self, height: Height) -> Option<u64> {
        self.0.get(self.0.partition_point(|&(_, told)| told < height)).map(|&(at_us, _)| at_us)
    }

    fn before(&self, at_us: u64) -> Option<Height> {
        self.0[..self.0.partition_point(|&(ended_us, _)| ended_us < at_us)]
            .last()
            .map(|step| step.1)
    }
}

struct Checker<'a> {
    history: &'a History,
    /// The replica whose log is taken for the truth. The others must equal it.
    ending: &'a Ending,
    logged: HashMap<Number, Entry>,
    frontier: Frontier,
    violations: Vec<Violation>,
}

impl Checker<'_> {
    fn require(&mut self, holds: bool, promise: Promise, what: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(Violation { promise, what: what() });
        }
    }

    fn index_the_log(&mut self) {
        let log = &self.ending.log;
        let in_order = log.is_sorted_by(|one, next| one.place < next.place);
        self.require(in_order, Promise::OneOrder, || "the log's places do not rise".into());
        for &entry in log {
            let first = *self.logged.entry(entry.number).or_insert(entry);
            self.require(first == entry, Promise::AtMostOnce, || {
                format!("{entry:?} repeats {first:?}")
            });
        }
    }

    /// And nothing lands in a block that was already known when it was first sent. Returns when the
    /// last request of each block was first sent.
    fn the_log_holds_only_what_was_sent(&mut self) -> HashMap<Height, u64> {
        let (mut first_sent_us, mut cut_after_us) = (HashMap::new(), HashMap::<_, u64>::new());
        for call in &self.history.calls {
            if let Exchange::Submit { number, payment, .. } = call.exchange
                && self.logged.get(&number).is_some_and(|entry| entry.payment == payment)
            {
                let first = first_sent_us.entry(number).or_insert(call.begun_us);
                *first = call.begun_us.min(*first);
            }
        }
        for entry in &self.ending.log {
            let sent_us = first_sent_us.get(&entry.number);
            self.require(sent_us.is_some(), Promise::OneOrder, || format!("nobody sent {entry:?}"));
            let known = sent_us.and_then(|&sent_us| self.frontier.before(sent_us));
            self.require(known < Some(entry.place.height), Promise::FinalReads, || {
                format!("{entry:?} was first sent when {known:?} had been shown as final")
            });
            let latest = cut_after_us.entry(entry.place.height).or_default();
            *latest = sent_us.copied().unwrap_or_default().max(*latest);
        }
        cut_after_us
    }

    /// Between any two blocks the ledger counts no more time than can have passed, so no hold of the
    /// first could expire early in the second. A block is cut before anybody is told of it.
    fn no_hold_could_expire_early(&mut self, cut_after_us: &HashMap<Height, u64>) {
        // `lag_us` is the most by which the count is known to have been behind the true time.
        let (mut counted_us, mut lag_us) = (0, None);
        for (height, times) in &self.ending.times {
            counted_us += i128::from(times.elapsed_us);
            if let Some(told_us) = self.frontier.reached(*height) {
                let is_possible = lag_us <= Some(i128::from(told_us) - counted_us);
                self.require(is_possible, Promise::OnTime, || {
                    format!("by block {height} the ledger has counted more time than has passed")
                });
            }
            lag_us = lag_us.max(cut_after_us.get(height).map(|at| i128::from(*at) - counted_us));
        }
    }

    /// Members retry each number until it is answered, and the faults have ended.
    fn every_number_was_answered(&mut self) {
        let mut answered = HashMap::new();
        for call in &self.history.calls {
            if let Exchange::Submit { number, reply, .. } = call.exchange {
                *answered.entry(number).or_default() |= reply != Reply::Unknown;
            }
        }
        for (number, answered) in answered {
            self.require(answered, Promise::NeverLost, || format!("{number:?} got no answer"));
        }
    }

    fn the_log_explains(&mut self, call: &Call) {
        match call.exchange {
            Exchange::Failed(_) => self.require(false, Promise::NeverLost, || call.to_string()),
            Exchange::Submit { number, payment, reply } => {
                let logged = self.logged.get(&number).copied();
                let same_payment = logged.map(|entry| entry.payment == payment);
                let what = || format!("{call}, but the log has {logged:?}");
                match reply {
                    Reply::Decided(outcome, place) => {
                        let told = Entry { place, number, payment, outcome };
                        let reused = same_payment == Some(false);
                        let promise = if reused { Promise::AtMostOnce } else { Promise::Durable };
                        self.require(logged == Some(told), promise, what);
                        self.the_time_was_not_ahead(call, place.height);
                    }
                    Reply::Conflict => {
                        self.require(same_payment == Some(false), Promise::AtMostOnce, what)
                    }
                    Reply::Unknown => {}
                }
            }
            Exchange::Read { token, height, ref seen } => {
                let floor = token.or(self.frontier.before(call.begun_us)).unwrap_or_default();
                let in_range = (floor..=self.ending.header.height).contains(&height);
                self.require(in_range, Promise::FinalReads, || {
                    format!("{call} had to be final, and at height {floor} or above")
                });
                self.the_log_explains_read(call, height, seen);
            }
        }
    }

    fn the_time_was_not_ahead(&mut self, call: &Call, height: Height) {
        let told_us = self.history.start_us + call.ended_us;
        let time_us = self.ending.times.get(&height).map_or(0, |it| it.time.0);
        self.require(time_us <= told_us + AHEAD_US_MAX, Promise::OnTime, || {
            format!("{call}, from a block whose time was {} µs ahead", time_us - told_us)
        });
    }

    fn the_log_explains_read(&mut self, call: &Call, height: Height, seen: &Seen) {
        match *seen {
            Seen::Balance { .. } => {}
            Seen::Status { number, entry } => {
                let logged = self.logged.get(&number).copied();
                let not_yet =
                    entry.is_none() && logged.is_some_and(|one| one.place.height > height);
                self.require(entry == logged || not_yet, Promise::FinalReads, || {
                    format!("{call}, but the log has {logged:?}")
                });
            }
            Seen::Header { header, proven } => {
                let last = self.history.headers.get(&height);
                self.require(last == Some(&header), Promise::OneOrder, || {
                    format!("{call}, but in the end that header was {last:?}")
                });
                self.require(proven, Promise::Durable, || format!("{call} lacks a majority"));
            }
        }
    }

    /// Replays the log, and stops at each balance read's height to compare.
    fn replay_with_balance_reads(&mut self) -> Books {
        let read = |call| match call {
            &Call {
                exchange:
                    Exchange::Read { height, seen: Seen::Balance { reader, account, balance }, .. },
                ..
            } => Some((height, call, reader, account, balance)),
            _ => None,
        };
        let mut reads: Vec<_> = self.history.calls.iter().filter_map(read).collect();
        reads.sort_by_key(|&(height, ..)| height);
        let mut books = self.history.openings.iter().copied().collect();
        let mut log = self.ending.log.iter().peekable();
        for (height, call, reader, account, balance) in reads {
            while let Some(entry) = log.next_if(|entry| entry.place.height <= height) {
                self.apply(&mut books, entry);
            }
            let (owner, expected) = books.get(account).unzip();
            self.require(owner == Some(reader), Promise::Private, || call.to_string());
            self.require(expected == Some(balance), Promise::FinalReads, || {
                format!("{call}, but the log gives {expected:?}")
            });
        }
        log.for_each(|entry| self.apply(&mut books, entry));
        books
    }

    fn apply(&mut self, books: &mut Books, entry: &Entry) {
        let by_the_rules = books.apply(entry.number.0.member, entry.payment, entry.outcome);
        self.require(by_the_rules, Promise::OneOrder, || format!("{entry:?} breaks the rules"));
    }

    fn the_replicas_agree(&mut self, books: &Books) {
        let first = self.ending;
        for Ending { replica, header, log, balances, .. } in &self.history.endings {
            self.require(*header == first.header && *log == first.log, Promise::OneOrder, || {
                format!(
                    "replicas {} and {replica} end with different logs or headers",
                    first.replica
                )
            });
            books.compare(balances, |difference| {
                self.require(false, Promise::OneOrder, || {
                    format!("replica {replica} {difference}")
                });
            });
        }
    }
}
