//! A lower bound on the true time since the log's last stamped block was cut.

use std::{ops::Range, time::Duration};

use super::{DRIFT_DIVISOR, LowerBound, wall_clocks::Interval};
use crate::clocks::LOST_TIME_MAX;

/// A leader hears from a majority all the time, so no more of one gain than this can be in its blocks. This also
/// bounds what a wall clock that is set far back costs a replica with too few peers.
const DEBT_MAX: Duration = Duration::from_secs(5);

/// Every `now` is a reading of the raw monotonic clock.
pub(super) struct Age {
    /// What this machine's clock has counted.
    own: LowerBound,
    /// The better of that and what peers have reported.
    best: LowerBound,
    /// This replica cut the block and its clock has kept pace, so a peer that counts more is wrong.
    is_exact: bool,
    /// Whether this replica has cut a block since its clock was last found to have gained.
    has_cut: bool,
    /// What its blocks may have had of such gains. It is taken off the next ones.
    debt: Duration,
    /// The latest date that the wall clocks allowed when they last agreed, and when that was.
    agreed: Option<(Duration, Duration)>,
    doubted: Option<Doubted>,
}

/// A count with a gap that the peers could neither bear out nor refute. It ends with the next block, since a hold
/// in that block must not age by time from before it.
#[derive(Clone, Copy)]
struct Doubted {
    age: LowerBound,
    /// [`Age::agreed`] before the gap.
    agreed: (Duration, Duration),
}

impl Age {
    pub(super) fn new(now: Duration) -> Self {
        let own = LowerBound { value: Duration::ZERO, as_of: now };
        Self {
            own,
            best: own,
            is_exact: false,
            has_cut: false,
            debt: Duration::ZERO,
            agreed: None,
            doubted: None,
        }
    }

    /// The log has another last stamp.
    pub(super) fn restart(&mut self, now: Duration) {
        let debt = self.debt.saturating_sub(self.best.at(now));
        *self = Self { agreed: self.agreed, has_cut: self.has_cut, debt, ..Self::new(now) };
    }

    pub(super) fn at(&self, now: Duration) -> Duration {
        self.best.at(now).saturating_sub(self.debt)
    }

    /// The same, without any peer's word.
    pub(super) fn own_at(&self, now: Duration) -> Duration {
        self.own.at(now).saturating_sub(self.debt)
    }

    /// This replica has cut the last stamp.
    pub(super) fn on_cut(&mut self) {
        (self.is_exact, self.has_cut) = (true, true);
    }

    /// This machine's clock has lost time, so its peers know better.
    pub(super) fn on_loss(&mut self) {
        self.is_exact = false;
    }

    pub(super) fn hear(&mut self, age: Duration, now: Duration) {
        if !self.is_exact {
            self.best = self.best.at_least(age, now);
        }
    }

    /// Forgets the count of a clock that has gained.
    pub(super) fn discard(&mut self, gain: Duration, now: Duration) {
        let debt = self.debt + if self.has_cut { gain.min(DEBT_MAX) } else { Duration::ZERO };
        *self = Self { debt, ..Self::new(now) };
    }

    /// Takes a gain off the count. What earlier blocks may have had of it comes off the next ones.
    pub(super) fn take_off(&mut self, gain: Duration, now: Duration) {
        let own = self.own.at(now);
        if self.has_cut {
            self.debt = (self.debt + gain.saturating_sub(own)).min(DEBT_MAX).max(self.debt);
        }
        let less = |count: Duration| LowerBound { value: count.saturating_sub(gain), as_of: now };
        (self.own, self.best, self.doubted) = (less(own), less(self.best.at(now)), None);
    }

    /// Leaves out the time between these readings. Wall clocks may yet confirm it, unless it `is_refuted`.
    pub(super) fn leave_out(&mut self, readings: &Range<Duration>, is_refuted: bool) {
        let doubted = self.doubted.or(self.agreed.map(|agreed| Doubted { age: self.best, agreed }));
        self.doubted = doubted.filter(|_| !is_refuted);
        (self.own, self.best) = (self.own.without(readings), self.best.without(readings));
        self.is_exact = false;
    }

    /// Takes the date on which a majority agrees. It may confirm a doubted count, but never adds to one.
    pub(super) fn on_agreed(&mut self, date: Interval, now: Duration) {
        self.agreed = Some((date.latest, now));
        if let Some(Doubted { age, agreed: (date_before, read_at) }) = self.doubted {
            let counted = now.saturating_sub(read_at);
            let unproven = counted.saturating_sub(date.earliest.saturating_sub(date_before));
            let is_borne_out = unproven <= LOST_TIME_MAX + counted / DRIFT_DIVISOR;
            let doubt = if is_borne_out { Duration::ZERO } else { unproven };
            self.best = self.best.at_least(age.at(now).saturating_sub(doubt), now);
        }
    }
}
