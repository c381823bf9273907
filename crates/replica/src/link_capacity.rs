//! How many bytes of blocks and batches a site can send, for deciding how they are spread.
//!
//! The operator's figure may be missing, and parity, snapshots and answers to members take an unknown part
//! of it. So once all of a site's links have had a queue for a while, what they deliver is taken for its
//! capacity. That estimate then grows back. A mistake only moves bytes to other links, so the estimate
//! needs far less evidence than the [uplink](crate::uplink) does before it paces anything.
//!
//! A busy processor also looks like a short queue, so that takes only a little off the operator's figure. A *jam*
//! disproves the figure altogether. A gateway that went on believing it would send six copies of its backlog through
//! a link that has no room for one, and the followers would wait for those.

use std::time::Duration;

use crate::config::Tuning;

/// A queue that lasts less than this may be a burst, or a late thread.
const SAMPLE_TIME: Duration = Duration::from_millis(200);
const DOUBLED_AFTER: Duration = Duration::from_secs(8);
/// While nothing has queued for this long although the estimate has grown, it was wrong, and doubles this often.
const DOUBTED_AFTER: Duration = Duration::from_secs(5);
const DOUBTED_DOUBLED_AFTER: Duration = Duration::from_secs(1);
/// Each sample is reported for this much longer, up to a bound. So one that a late thread caused is soon forgotten.
const REPORTED_FOR: Duration = Duration::from_secs(60);
const REPORTED_FOR_MAX: Duration = Duration::from_secs(300);
/// Without a jam, a configured rate is believed to at least this part.
const CONFIGURED_PART_MIN: f64 = 0.6;
/// It is a jam if most links are overdue and deliver for this long, with no longer a gap than the second.
/// Links that were only interrupted deliver nothing, and then everything at once.
const JAM_TIME: Duration = Duration::from_secs(1);
const JAM_GAP_MAX: Duration = Duration::from_millis(400);

pub(crate) struct LinkCapacity {
    /// In bytes a second.
    rate_min: f64,
    least: f64,
    most: f64,
    /// While all links have a queue: when the present sample began, and the bytes delivered by then.
    sample: Option<(Duration, u64)>,
    /// The last sample's rate, and when it ended.
    measured: Option<(f64, Duration)>,
    reported_until: Duration,
    jam: Option<Jam>,
    /// The rate of the last jam, and when that was measured.
    jammed: Option<(f64, Duration)>,
}

/// What may turn out to be a jam.
struct Jam {
    since: Duration,
    /// The bytes that had been delivered by then.
    before: u64,
    moved_at: Duration,
}

impl LinkCapacity {
    pub(crate) fn new(tuning: &Tuning, rate_min: u64) -> Self {
        let most = tuning.link_bytes_per_second.unwrap_or(tuning.assumed_link_bytes_per_second);
        let least = match tuning.link_bytes_per_second {
            Some(configured) => configured as f64 * CONFIGURED_PART_MIN,
            None => rate_min.min(most) as f64,
        };
        Self {
            rate_min: rate_min as f64,
            least,
            most: most as f64,
            sample: None,
            measured: None,
            reported_until: Duration::ZERO,
            jam: None,
            jammed: None,
        }
    }

    pub(crate) fn get(&self, now: Duration) -> u64 {
        self.at_least(self.least, now)
    }

    /// The estimate, if only a jam is believed to show less than `least`.
    pub(crate) fn at_least(&self, least: f64, now: Duration) -> u64 {
        let queued = self.measured.map(|(rate, at)| (rate.max(least), at));
        let samples = queued.into_iter().chain(self.jammed);
        samples.map(|(rate, at)| rate * growth(now - at)).fold(self.most, f64::min) as u64
    }

    /// What the site delivered when its links were last full, if that was lately.
    pub(crate) fn full_at(&self, now: Duration) -> Option<u64> {
        self.measured.filter(|_| now < self.reported_until).map(|(rate, _)| rate as u64)
    }

    /// Runs at every heartbeat, with the bytes that all links have ever delivered.
    pub(crate) fn review(&mut self, are_all_queued: bool, delivered: u64, now: Duration) {
        if !are_all_queued {
            self.sample = None;
            return;
        }
        if now < self.reported_until {
            self.reported_until = self.reported_until.max(now + REPORTED_FOR);
        }
        let (since, before) = *self.sample.get_or_insert((now, delivered));
        if now - since >= SAMPLE_TIME {
            self.reported_until =
                (self.reported_until.max(now) + REPORTED_FOR).min(now + REPORTED_FOR_MAX);
            let rate = (delivered - before) as f64 / (now - since).as_secs_f64();
            (self.measured, self.sample) = (Some((rate, now)), Some((now, delivered)));
        }
    }

    /// Likewise. `has_moved` says whether an overdue link has delivered anything since the last heartbeat.
    pub(crate) fn review_jam(
        &mut self,
        are_most_late: bool,
        has_moved: bool,
        delivered: u64,
        now: Duration,
    ) {
        self.jam.take_if(|jam| !are_most_late || now - jam.moved_at > JAM_GAP_MAX);
        if !are_most_late || !has_moved {
            return;
        }
        let fresh = || Jam { since: now, before: delivered, moved_at: now };
        let jam = self.jam.get_or_insert_with(fresh);
        jam.moved_at = now;
        if now - jam.since >= JAM_TIME {
            let rate = (delivered - jam.before) as f64 / (now - jam.since).as_secs_f64();
            (self.jammed, *jam) = (Some((rate.max(self.rate_min), now)), fresh());
        }
    }
}

/// By what factor an estimate has grown back at this age.
fn growth(age: Duration) -> f64 {
    let doubted = age.saturating_sub(DOUBTED_AFTER);
    (age.div_duration_f64(DOUBLED_AFTER) + doubted.div_duration_f64(DOUBTED_DOUBLED_AFTER)).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIGABIT: u64 = 125_000_000;

    /// The estimate `later_s` after two seconds in which overdue links delivered 1 MB/s, in steps of `gap_ms`.
    fn after_overdue_links(gap_ms: u64, later_s: u64) -> u64 {
        let tuning = Tuning { link_bytes_per_second: Some(GIGABIT), ..Tuning::default() };
        let mut capacity = LinkCapacity::new(&tuning, 1000);
        for ms in (0..=2000).step_by(50) {
            capacity.review_jam(true, ms % gap_ms == 0, 1000 * ms, Duration::from_millis(ms));
        }
        capacity.get(Duration::from_secs(2 + later_s))
    }

    #[test]
    fn a_jam_disproves_the_configured_rate_for_a_while_and_interruptions_do_not() {
        assert_eq!(after_overdue_links(100, 0), 1_000_000);
        assert_eq!(after_overdue_links(100, 12), GIGABIT);
        assert_eq!(after_overdue_links(500, 0), GIGABIT);
    }
}
