//! How many bytes of blocks and batches a site can send, for deciding how they are spread.
//!
//! The operator's figure may be missing, and parity, snapshots and answers to members take an unknown part
//! of it. So once all of a site's links have had a queue for a while, what they deliver is taken for its
//! capacity. That estimate then grows back. A mistake only moves bytes to other links, so the estimate
//! needs far less evidence than the [uplink](crate::uplink) does before it paces anything.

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
/// A configured rate is believed to at least this part.
const CONFIGURED_PART_MIN: f64 = 0.6;

pub(crate) struct LinkCapacity {
    /// In bytes a second.
    least: f64,
    most: f64,
    /// While all links have a queue: when the present sample began, and the bytes delivered by then.
    sample: Option<(Duration, u64)>,
    /// The last sample's rate, and when it ended.
    measured: Option<(f64, Duration)>,
    reported_until: Duration,
}

impl LinkCapacity {
    pub(crate) fn new(tuning: &Tuning, rate_min: u64) -> Self {
        let most = tuning.link_bytes_per_second.unwrap_or(tuning.assumed_link_bytes_per_second);
        let least = match tuning.link_bytes_per_second {
            Some(configured) => configured as f64 * CONFIGURED_PART_MIN,
            None => rate_min.min(most) as f64,
        };
        Self {
            least,
            most: most as f64,
            sample: None,
            measured: None,
            reported_until: Duration::ZERO,
        }
    }

    pub(crate) fn get(&self, now: Duration) -> u64 {
        self.at_least(self.least, now)
    }

    /// The estimate, if no sample is believed to be below `least`.
    pub(crate) fn at_least(&self, least: f64, now: Duration) -> u64 {
        let grown = self.measured.map_or(self.most, |(rate, at)| {
            let (age, doubted) = (now - at, (now - at).saturating_sub(DOUBTED_AFTER));
            let doublings = age.div_duration_f64(DOUBLED_AFTER)
                + doubted.div_duration_f64(DOUBTED_DOUBLED_AFTER);
            rate.max(least) * doublings.exp2()
        });
        grown.min(self.most) as u64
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
}
