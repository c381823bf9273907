//! How recent leaders have left office, and how long each must wait before it leads again.
//!
//! Only leading would show that a replica is well again, and each failed trial stalls the cluster. So the wait
//! triples with each *strike*, as a flapping route is damped in BGP (RFC 2439). A replica that waits ranks last, and
//! can still be elected if no other can.
//!
//! Every replica keeps the record of all, since one that crashes again and again forgets its own.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{ReplicaId, Term};

use crate::message::{Cause, Exit};

/// The wait after one strike.
const WAIT_MIN: Duration = Duration::from_secs(4);
/// The wait is then 16 minutes.
const STRIKES_MAX: u32 = 6;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30 * 60);
const RECORDS_MAX: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Exits(VecDeque<Record>);

struct Record {
    replica: ReplicaId,
    term: Term,
    cause: Cause,
    forgotten_at: Duration,
}

impl Record {
    fn age(&self, now: Duration) -> Duration {
        (now + FORGOTTEN_AFTER).saturating_sub(self.forgotten_at)
    }
}

impl Cause {
    /// A fault weighs more if it does not show while the replica follows.
    pub(crate) fn strikes(self) -> u32 {
        match self {
            Self::Planned => 0,
            Self::Lost => 1,
            Self::Slow => 2,
            Self::Unfit => 4,
        }
    }
}

impl Exits {
    /// Takes note that `replica` no longer leads. A leader counts as lost until it gives a cause itself.
    pub(crate) fn note(&mut self, replica: ReplicaId, exit: Exit, now: Duration) {
        let Exit { term, cause, age_s } = exit;
        match self.0.iter_mut().find(|it| (it.replica, it.term) == (replica, term)) {
            Some(known) if known.cause == Cause::Lost => known.cause = cause,
            Some(_) => {}
            None => {
                let left = FORGOTTEN_AFTER.saturating_sub(Duration::from_secs(age_s.into()));
                self.0.push_back(Record { replica, term, cause, forgotten_at: now + left });
                self.0.drain(..self.0.len().saturating_sub(RECORDS_MAX));
            }
        }
    }

    /// Runs at every heartbeat.
    pub(crate) fn review(&mut self, now: Duration) {
        self.0.retain(|it| now < it.forgotten_at);
    }

    pub(crate) fn last(&self, replica: ReplicaId, now: Duration) -> Option<Exit> {
        let last = self.of(replica).last()?;
        Some(Exit { term: last.term, cause: last.cause, age_s: last.age(now).as_secs() as u16 })
    }

    /// A replica's strikes while it waits, and none after that.
    pub(crate) fn strikes(&self, replica: ReplicaId, now: Duration) -> u32 {
        let faults = || self.of(replica).filter(|it| it.cause != Cause::Planned);
        let strikes = faults().map(|it| it.cause.strikes()).sum::<u32>();
        let waits = |it: &Record| it.age(now) < WAIT_MIN * 3u32.pow(strikes.min(STRIKES_MAX) - 1);
        if faults().any(waits) { strikes } else { 0 }
    }

    /// Whether a replica waits because it gave up the lead for its own fault.
    pub(crate) fn stands_aside(&self, replica: ReplicaId, now: Duration) -> bool {
        self.strikes(replica, now) > 0
            && self.of(replica).any(|it| matches!(it.cause, Cause::Slow | Cause::Unfit))
    }

    /// Whether a replica waits because it was found unfit.
    pub(crate) fn is_unfit(&self, replica: ReplicaId, now: Duration) -> bool {
        self.strikes(replica, now) > 0 && self.of(replica).any(|it| it.cause == Cause::Unfit)
    }

    /// How many leaders have lately been found unfit.
    pub(crate) fn unfit(&self) -> usize {
        self.0.iter().filter(|it| it.cause == Cause::Unfit).count()
    }

    fn of(&self, replica: ReplicaId) -> impl Iterator<Item = &Record> {
        self.0.iter().filter(move |it| it.replica == replica)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ReplicaId = ReplicaId(3);

    /// Notes an exit at this second, and returns for how many the replica then waits.
    fn wait_s(exits: &mut Exits, at_s: u64, term: u64, cause: Cause) -> u64 {
        exits.review(Duration::from_secs(at_s));
        exits.note(ID, Exit::new(Term(term), cause), Duration::from_secs(at_s));
        (0..).find(|it| exits.strikes(ID, Duration::from_secs(at_s + it)) == 0).unwrap()
    }

    #[test]
    fn the_wait_triples_up_to_a_bound_and_is_forgotten_in_the_end() {
        let mut exits = Exits::default();
        let waits = [1, 2, 3, 4, 5, 6, 7].map(|nth| wait_s(&mut exits, nth, nth, Cause::Lost));
        assert_eq!(waits, [4, 12, 36, 108, 324, 972, 972]);
        assert_eq!(wait_s(&mut exits, 2000, 8, Cause::Lost), 4);
    }

    #[test]
    fn a_leaders_own_word_counts_once_whether_it_comes_before_its_successor_or_after() {
        for (cause, expected) in [(Cause::Planned, 0), (Cause::Slow, 12), (Cause::Unfit, 108)] {
            for order in [[Cause::Lost, cause, cause], [cause, Cause::Lost, cause]] {
                let mut exits = Exits::default();
                assert_eq!(order.map(|it| wait_s(&mut exits, 0, 1, it))[1..], [expected; 2]);
            }
        }
    }
}
