//! Ledger time: bounds on the true time that hold while any minority of wall clocks is wrong.
//!
//! As in Spanner's TrueTime, a replica never claims to know the time, only an interval that contains
//! it. It narrows that interval from two sources:
//!
//! - **The wall clocks.** Each gives an interval of its own, and every majority has a right one
//!   among it. So the true time is no earlier than what a majority has reached, and no later than
//!   what a majority has not passed (Marzullo's algorithm).
//! - **What was known before**, here or at a peer, carried forward on the monotonic clock (NTP's
//!   *holdover*). That keeps the interval narrow when too few right clocks are left to outvote the
//!   wrong ones, as with three replicas down.
//!
//! A block's time is then at most [`LEAD_MAX`] ahead of the true time, and its holds count their
//! lifetimes from that much beyond the interval's end. So none expires early, however wide the
//! interval is and whatever ledger time does next. A wide interval only makes them late.
//!
//! The two sources contradict each other when a majority of the clocks is set to another time, as by a
//! bad time source. Ledger time never goes back, so such a step is believed only once it has lasted for
//! as long as it is large (compare NTP's *stepout*). No fault then moves the time by more than it lasted,
//! unless it lasts for [`STEP_WAIT_MAX`].
//!
//! Clocks that are ahead when a majority starts look like a long blackout, and do carry the time ahead. Once
//! they are set right it is *slewed*: it goes on a little slower than the leader's monotonic clock, so
//! holds still expire, and none early, while the true time catches up.

use std::time::Duration;

use kestrel_types::{BlockTime, ReplicaId, Term, Timestamp, quorum};
use serde::{Deserialize, Serialize};

/// A wall clock that is further than this from the true time counts as wrong.
const ERROR_MAX: Duration = Duration::from_millis(100);
/// A monotonic clock gains or loses at most one part in this many, as TrueTime assumes.
const DRIFT_DIVISOR: u32 = 5000;
/// How far a block's time may lie beyond the earliest that the true time can be. An exact clock lies
/// [`ERROR_MAX`] and one message's delay beyond that, so its leader usually stamps what it says.
const LEAD_MAX: Duration = Duration::from_millis(250);
/// Clocks that were far off when all replicas started must be believed some day after they are set right.
const STEP_WAIT_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// Until a step of more than that has lasted this long, holds are not made to outlast it.
const GLITCH_MAX: Duration = Duration::from_secs(10 * 60);
/// A ledger's time that is ahead loses one part in this many. That is far more than any drift.
const SLEW_DIVISOR: u32 = 10;

/// An interval that contains the true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBounds {
    /// Since the Unix epoch. A [`Timestamp`] would be too coarse for the drift of a millisecond.
    earliest: Duration,
    latest: Duration,
}

/// What a replica says of the time in each heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeReport {
    /// Its wall clock, which may be wrong.
    pub wall: Timestamp,
    /// What it knows, which is right as long as a majority of wall clocks is.
    pub bounds: TimeBounds,
}

/// One replica's knowledge of the time. Every `now` is a reading of its monotonic clock.
pub(crate) struct LedgerClock {
    me: ReplicaId,
    /// By replica: where the true time lies if the clock was right when it was last read.
    walls: Vec<TimeBounds>,
    known: TimeBounds,
    /// By peer: what it last said that it knew.
    heard: Vec<TimeBounds>,
    /// The moment that all these are true of.
    as_of: Duration,
    /// Since when the wall clocks have contradicted `known`.
    contradicted_since: Option<Duration>,
    /// The earliest that the true time could be at the start, going by the last block.
    floor: Duration,
    /// The term of the last final block, a time that a block of that term has had, and by when it had it.
    /// Another term's blocks may have lost more time, so only the leader of this one may go on from here.
    reached: (Term, Timestamp, Duration),
}

impl LedgerClock {
    /// The clock of a replica that has just started, and holds a block of time `last`.
    pub(crate) fn new(me: ReplicaId, replicas: usize, last: Timestamp, now: Duration) -> Self {
        let earliest = Duration::from_micros(last.0).saturating_sub(LEAD_MAX);
        let known = TimeBounds { earliest, ..TimeBounds::UNKNOWN };
        let (walls, floor) = (vec![TimeBounds::UNKNOWN; replicas], earliest);
        let (heard, reached) = (walls.clone(), (Term(0), last, now));
        Self { me, heard, walls, known, as_of: now, contradicted_since: None, floor, reached }
    }

    /// Takes note of the term and the time of the last final block.
    pub(crate) fn on_final(&mut self, term: Term, time: Timestamp, now: Duration) {
        if term != self.reached.0 {
            self.reached = (term, time, now);
        }
    }

    /// Reads this replica's own wall clock, and returns what to tell the peers.
    pub(crate) fn report(&mut self, wall: Timestamp, now: Duration) -> TimeReport {
        self.advance(now);
        self.walls[self.me.index()] = TimeBounds::around(wall);
        self.consult_walls();
        TimeReport { wall, bounds: self.known }
    }

    /// Takes in a peer's report, which was made at most `age` ago.
    pub(crate) fn hear(
        &mut self,
        from: ReplicaId,
        report: TimeReport,
        age: Duration,
        now: Duration,
    ) {
        self.advance(now);
        self.walls[from.index()] = TimeBounds::around(report.wall).aged(Duration::ZERO, age);
        let theirs = report.bounds.aged(Duration::ZERO, age);
        self.heard[from.index()] = theirs;
        self.known = self.known.intersection(theirs).unwrap_or(self.known);
        self.consult_walls();
    }

    /// Whether blocks can be stamped. That takes one report from a peer that can, or from a majority.
    pub(crate) fn is_set(&self) -> bool {
        self.known.is_set()
    }

    /// The times for a block that is cut now, by the leader of `term`.
    pub(crate) fn stamp(&mut self, term: Term, wall: Timestamp, now: Duration) -> BlockTime {
        let TimeBounds { earliest, latest } = self.report(wall, now).bounds;
        // A step ahead that is not believed yet may be right, and must not cut a hold short then.
        let stepped = self.contradicted_since.map(|since| (self.agreed().latest, now - since));
        let is_likely = |(to, lasted): &(Duration, Duration)| {
            to.saturating_sub(latest) <= STEP_WAIT_MAX || *lasted >= GLITCH_MAX
        };
        let latest = stepped.filter(is_likely).map_or(latest, |(to, _)| to.max(latest));
        let lead = |time: Duration| timestamp(time.saturating_add(LEAD_MAX));
        let mut time = wall.clamp(timestamp(earliest), lead(earliest));
        if let (reached_in, reached, at) = self.reached
            && reached_in == term
        {
            let slewed = (now - at) - (now - at) / SLEW_DIVISOR;
            time = time.max(timestamp(Duration::from_micros(reached.0) + slewed));
            self.reached = (term, time, now);
        }
        BlockTime { time, holds_from: lead(latest) }
    }

    fn advance(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.as_of, now);
        for bounds in self.walls.iter_mut().chain(&mut self.heard).chain([&mut self.known]) {
            *bounds = bounds.aged(elapsed, elapsed);
        }
    }

    /// What the wall clocks say.
    fn agreed(&self) -> TimeBounds {
        let majority = quorum(self.walls.len());
        let sorted = |end: fn(&TimeBounds) -> Duration| {
            let mut ends = Vec::from_iter(self.walls.iter().map(end));
            ends.sort_unstable();
            ends
        };
        let earliest = sorted(|it| it.earliest)[self.walls.len() - majority];
        let latest = sorted(|it| it.latest)[majority - 1];
        assert!(earliest <= latest, "two majorities have a clock in common");
        TimeBounds { earliest, latest }
    }

    fn consult_walls(&mut self) {
        let agreed = self.agreed();
        match self.known.intersection(agreed) {
            Some(both) => (self.known, self.contradicted_since) = (both, None),
            None if self.believes_step(agreed) => {
                (self.known, self.contradicted_since) = (agreed, None);
            }
            None => {}
        }
    }

    /// Whether wall clocks that contradict what is known have the last word by now. They have it at
    /// once if what is known is in doubt itself: it lies before the last block, or a majority with this
    /// replica knows better, as when this machine was suspended.
    fn believes_step(&mut self, agreed: TimeBounds) -> bool {
        let (known, since) = (self.known, *self.contradicted_since.get_or_insert(self.as_of));
        let knows_better = |theirs: &&TimeBounds| {
            theirs.intersection(known).is_none() && theirs.intersection(agreed).is_some()
        };
        let witnesses = self.heard.iter().filter(knows_better).count();
        let step = known.earliest.max(agreed.earliest) - known.latest.min(agreed.latest);
        !known.is_set()
            || known.latest < self.floor
            || witnesses + 1 >= quorum(self.walls.len())
            || self.as_of - since >= step.min(STEP_WAIT_MAX)
    }
}

impl TimeBounds {
    const UNKNOWN: Self = Self { earliest: Duration::ZERO, latest: Duration::MAX };

    fn is_set(self) -> bool {
        self.latest < Self::UNKNOWN.latest
    }

    fn around(wall: Timestamp) -> Self {
        let wall = Duration::from_micros(wall.0);
        Self { earliest: wall.saturating_sub(ERROR_MAX), latest: wall + ERROR_MAX }
    }

    /// The bounds after a time that a monotonic clock puts between `least` and `most`.
    fn aged(self, least: Duration, most: Duration) -> Self {
        Self {
            earliest: self.earliest.saturating_add(least - least / DRIFT_DIVISOR),
            latest: self.latest.saturating_add(most).saturating_add(most / DRIFT_DIVISOR),
        }
    }

    fn intersection(self, other: Self) -> Option<Self> {
        let (earliest, latest) = (self.earliest.max(other.earliest), self.latest.min(other.latest));
        (earliest <= latest).then_some(Self { earliest, latest })
    }
}

fn timestamp(since_epoch: Duration) -> Timestamp {
    Timestamp(since_epoch.as_micros().try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests;
