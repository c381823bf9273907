//! Remembers wall clocks that agreed on a later date, and have since been set back.
//!
//! An honest leader dates its blocks by such clocks, and those blocks may arrive only after the correction. A
//! stolen leader cannot make a majority of the clocks agree, so this memory tells the two apart.

use std::time::Duration;

use super::{LowerBound, bounds::HONEST_LEAD_MAX};

/// The memory lasts through any stall, and then until blocks have become final in this many separate minutes.
const MINUTES_MAX: u32 = 5;

/// Every `now` is a reading of the raw monotonic clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Peak {
    /// What those clocks would say if they had run on.
    date: Option<LowerBound>,
    /// The minutes with a final block since they were set back, and when the last of those ends.
    minutes: u32,
    minute_ends_at: Duration,
}

impl Peak {
    /// Takes the latest date that a majority of the clocks now allows.
    pub(super) fn on_agreed(&mut self, date_max: Duration, now: Duration) {
        let is_set_back = self.date.is_some_and(|it| it.at(now) > date_max + HONEST_LEAD_MAX);
        if !is_set_back || self.minutes >= MINUTES_MAX {
            *self =
                Self { date: Some(LowerBound { value: date_max, as_of: now }), ..Self::default() };
        }
    }

    pub(super) fn on_final_block(&mut self, now: Duration) {
        if now >= self.minute_ends_at {
            (self.minutes, self.minute_ends_at) = (self.minutes + 1, now + Duration::from_mins(1));
        }
    }

    /// The latest date that an honest leader may have taken from the clocks.
    pub(super) fn date_max(&self, now: Duration) -> Duration {
        self.date.map_or(Duration::ZERO, |it| it.at(now) + HONEST_LEAD_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrected_clocks_are_remembered_through_a_stall_and_forgotten_once_the_ledger_has_moved() {
        let (mut peak, error) = (Peak::default(), Duration::from_hours(1));
        peak.on_agreed(error, Duration::ZERO);
        for minute in 0..40 {
            let now = Duration::from_mins(minute);
            (0..100).filter(|_| minute > 30).for_each(|_| peak.on_final_block(now));
            peak.on_agreed(now, now);
            assert_eq!(peak.date_max(now) > now + error, minute < 35, "{minute}");
        }
    }
}
