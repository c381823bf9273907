//! What to make of a peer whose bound on the date is later than the clocks allow.
//!
//! The peer may lie. Or this machine has just been paused, and its readings of the clocks only look recent.
//! So the replica stamps nothing until those readings have been replaced, and then goes by the clocks.

use std::time::Duration;

use super::{LowerBound, wall_clocks::READING_AGE_MAX};

/// A bound that is no further than this beyond the clocks is believed.
pub(super) const EXCESS_MAX: Duration = Duration::from_secs(5);
/// A claim is remembered for this long, so that repeating it does not stop the leader again.
const REMEMBERED_FOR: Duration = Duration::from_mins(1);

/// Every `now` is a reading of the raw monotonic clock, and each `date_max` is what the clocks allow if they agree.
#[derive(Default)]
pub(super) struct Hearsay {
    /// When the first such claim came, and the last claim.
    dispute: Option<(Duration, LowerBound)>,
}

impl Hearsay {
    pub(super) fn hear(&mut self, value: Duration, date_max: Option<Duration>, now: Duration) {
        if is_excessive(value, date_max) {
            let since = self.dispute.map_or(now, |(since, _)| since);
            self.dispute = Some((since, LowerBound { value, as_of: now }));
        }
    }

    pub(super) fn review(&mut self, date_max: Option<Duration>, now: Duration) {
        self.dispute.take_if(|(_, claim)| {
            !is_excessive(claim.at(now), date_max) || now > claim.as_of + REMEMBERED_FOR
        });
    }

    /// Whether readings from before the first claim may still count.
    pub(super) fn is_undecided(&self, now: Duration) -> bool {
        self.dispute.is_some_and(|(since, _)| now <= since + READING_AGE_MAX)
    }
}

fn is_excessive(value: Duration, date_max: Option<Duration>) -> bool {
    date_max.is_some_and(|it| value > it + EXCESS_MAX)
}
