//! The replicas' wall clocks as one replica has lately heard them, and the date that a majority agrees on.
//!
//! Each reading is an interval that holds the true date if that clock is right. While a majority of the
//! clocks is right, every majority includes a right one. So the true date is no earlier than what a
//! majority has reached, and no later than what a majority has not passed (Marzullo's algorithm).

use std::time::Duration;

use kestrel_types::{ReplicaId, ReplicaMap, ReplicaSet, Timestamp};

use super::{DRIFT_DIVISOR, since_epoch};

/// A wall clock that is further than this from the true date counts as wrong.
const ERROR_MAX: Duration = Duration::from_millis(100);
/// Clocks agree if their intervals together span no more than this. One of them is right, so it is also
/// the most by which the agreed date can be behind.
const SPREAD_MAX: Duration = Duration::from_secs(5);
/// An older reading is ignored. It was carried forward on this machine's clock, so it would only repeat
/// that clock's error, as after a pause.
pub(super) const READING_AGE_MAX: Duration = Duration::from_secs(1);

/// Dates since the Unix epoch, both included.
#[derive(Clone, Copy)]
pub(super) struct Interval {
    pub(super) earliest: Duration,
    pub(super) latest: Duration,
}

impl Interval {
    pub(super) fn middle(self) -> Duration {
        (self.earliest + self.latest) / 2
    }
}

#[derive(Clone, Copy)]
struct Reading {
    /// Where the true date lay when the reading arrived, if the clock is right.
    date: Interval,
    arrived_at: Duration,
    /// See [`TimeReport::is_first_hand`](super::TimeReport::is_first_hand).
    is_first_hand: bool,
}

/// Every `now` is a reading of the raw monotonic clock.
pub(super) struct WallClocks {
    /// By replica: its last reading.
    readings: ReplicaMap<Option<Reading>>,
}

impl WallClocks {
    pub(super) fn new(voters: ReplicaSet) -> Self {
        Self { readings: voters.map(|_| None) }
    }

    pub(super) fn set_voters(&mut self, voters: ReplicaSet) {
        self.readings = voters.map(|id| *self.readings.get(id)?);
    }

    pub(super) fn voters(&self) -> ReplicaSet {
        self.readings.ids()
    }

    /// Takes what a replica's clock said at most `delay` ago, and whether it knows the date at first hand.
    pub(super) fn read(
        &mut self,
        of: ReplicaId,
        (wall, is_first_hand): (Timestamp, bool),
        delay: Duration,
        now: Duration,
    ) {
        let wall = since_epoch(wall);
        let (earliest, latest) = (wall.saturating_sub(ERROR_MAX), wall + ERROR_MAX + delay);
        let date = Interval { earliest, latest };
        self.readings[of] = Some(Reading { date, arrived_at: now, is_first_hand });
    }

    /// Where the true date lies, if a majority of all the clocks agree.
    pub(super) fn agreed(&self, now: Duration) -> Option<Interval> {
        let (mut recent, majority) =
            (Vec::from_iter(self.dates(now)), self.readings.ids().quorum());
        let agreeing_from = |start: Duration| {
            let fits = |it: &&Interval| it.earliest >= start && it.latest <= start + SPREAD_MAX;
            recent.iter().filter(fits).count()
        };
        recent.iter().find(|first| agreeing_from(first.earliest) >= majority)?;
        recent.sort_unstable_by_key(|it| it.earliest);
        let earliest = recent[recent.len() - majority].earliest;
        recent.sort_unstable_by_key(|it| it.latest);
        let latest = recent[majority - 1].latest;
        assert!(earliest <= latest, "two majorities have a clock in common");
        Some(Interval { earliest, latest })
    }

    /// Whether any clock is within `distance` of `date`.
    pub(super) fn any_within(&self, distance: Duration, date: Duration, now: Duration) -> bool {
        self.dates(now).any(|reading| reading.earliest.abs_diff(date) <= distance)
    }

    /// Whether a majority of the replicas are in touch, and know the date at first hand.
    pub(super) fn are_most_first_hand(&self, now: Duration) -> bool {
        self.recent(now).filter(|it| it.is_first_hand).count() >= self.readings.ids().quorum()
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Reading> {
        self.readings.values().flatten().filter(move |it| now <= it.arrived_at + READING_AGE_MAX)
    }

    /// The recent readings, carried forward to `now`.
    fn dates(&self, now: Duration) -> impl Iterator<Item = Interval> {
        self.recent(now).map(move |Reading { date, arrived_at, .. }| {
            let age = now.saturating_sub(*arrived_at);
            let drift = age / DRIFT_DIVISOR;
            Interval { earliest: date.earliest + age - drift, latest: date.latest + age + drift }
        })
    }
}
