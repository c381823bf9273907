//! How many bytes of blocks and batches a site can send, for deciding how they are spread.
//!
//! The operator's figure may be missing, and parity, snapshots and answers to members take an unknown part
//! of it. So once all of a site's links have had a queue for a while, what they deliver is a *sample* of its
//! capacity. The estimate then grows back.
//!
//! A busy processor also looks like a short queue. The sample then shows only how little there was to send, and a
//! gateway that believed it would hold its members back for seconds. So a short queue can only take a little off the
//! operator's figure, or repeat what a long one has shown. Nor does any sample count for less than the link has
//! been *proven* to carry with no queue.
//!
//! A *jam* disproves both the figure and that proof. A gateway that went on believing them would send six copies of
//! its backlog through a link that has no room for one, and the followers would wait for those.

use std::time::Duration;

use crate::{average::Rate, config::Tuning};

/// A queue that lasts less than this may be a burst, or a late thread.
const SAMPLE_TIME: Duration = Duration::from_millis(200);
/// The least queue that gives a sample, and the least whose sample may be a new low.
const SHORT_QUEUE: Duration = Duration::from_millis(20);
const LONG_QUEUE: Duration = Duration::from_millis(100);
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
/// What the link has been proven to carry counts half after this long.
const PROOF_HALF_LIFE: Duration = Duration::from_secs(60);
/// A steady load varies by less than this part leaves.
const USUAL_PART_MIN: f64 = 0.8;

pub(crate) struct LinkCapacity {
    /// In bytes a second.
    rate_min: f64,
    least: f64,
    most: f64,
    is_configured: bool,
    /// While all links have a queue: when the present sample began, and the bytes delivered by then.
    sample: Option<(Duration, u64)>,
    /// The last sample's rate, and when it ended.
    measured: Option<(f64, Duration)>,
    /// Likewise for the last one that was believed.
    believed: Option<(f64, Duration)>,
    reported_until: Duration,
    jam: Option<Jam>,
    /// The rate of the last jam, and when that was measured.
    jammed: Option<(f64, Duration)>,
    /// What the links deliver, over a short time and over a longer one.
    delivering: Rate<200>,
    sustained: Rate<1000>,
    /// The most that `sustained` has been with no queue, and when.
    proven: (f64, Duration),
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
            is_configured: tuning.link_bytes_per_second.is_some(),
            sample: None,
            measured: None,
            believed: None,
            reported_until: Duration::ZERO,
            jam: None,
            jammed: None,
            delivering: Rate::default(),
            sustained: Rate::default(),
            proven: Default::default(),
        }
    }

    pub(crate) fn get(&self, now: Duration) -> u64 {
        let least = self.least.max(self.proven(now));
        self.estimate(self.believed.map(|(rate, at)| (rate.max(least), at)), now)
    }

    pub(crate) fn most(&self) -> u64 {
        self.most as u64
    }

    pub(crate) fn on_delivered(&mut self, bytes: u64, now: Duration) {
        self.delivering.add(bytes, now);
        self.sustained.add(bytes, now);
    }

    /// What the links deliver now, and the least that the load which they have been proven to carry takes.
    pub(crate) fn delivery(&self, now: Duration) -> (u64, u64) {
        (self.delivering.get(now), (USUAL_PART_MIN * self.proven(now)) as u64)
    }

    fn proven(&self, now: Duration) -> f64 {
        let (rate, at) = self.proven;
        rate / (now - at).div_duration_f64(PROOF_HALF_LIFE).exp2()
    }

    /// The estimate, if every sample is believed.
    pub(crate) fn least_estimate(&self, now: Duration) -> u64 {
        self.estimate(self.measured, now)
    }

    fn estimate(&self, sample: Option<(f64, Duration)>, now: Duration) -> u64 {
        let samples = sample.into_iter().chain(self.jammed);
        samples.map(|(rate, at)| rate * growth(now - at)).fold(self.most, f64::min) as u64
    }

    /// What the site delivered when its links were last full, if that was lately.
    pub(crate) fn full_at(&self, now: Duration) -> Option<u64> {
        self.measured.filter(|_| now < self.reported_until).map(|(rate, _)| rate as u64)
    }

    /// Runs at every heartbeat, with the queue that all links have, and the bytes that they have ever delivered.
    pub(crate) fn review(&mut self, queue: Duration, delivered: u64, now: Duration) {
        if queue <= SHORT_QUEUE {
            self.sample = None;
            self.proven = (self.proven(now).max(self.sustained.get(now) as f64), now);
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
            let is_known = self.believed.is_some_and(|(known, at)| {
                rate >= USUAL_PART_MIN * known && now - at < REPORTED_FOR
            });
            if queue >= LONG_QUEUE || is_known || self.is_configured {
                self.believed = self.measured;
            }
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
            self.proven = (self.proven(now).min(rate), now);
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

    /// The estimate after a link that nobody has configured has delivered 10 MB/s for five seconds, and then
    /// each of these rates for half a second, behind such a queue.
    fn after_queues(spells: &[(u64, u64)]) -> u64 {
        let (mut capacity, mut delivered) = (LinkCapacity::new(&Tuning::default(), 1000), 0);
        let spells = [(10, 0); 10].into_iter().chain(spells.iter().copied());
        let mut now = Duration::ZERO;
        for (mb_per_s, queue_ms) in spells.flat_map(|it| [it; 50]) {
            now += Duration::from_millis(10);
            delivered += mb_per_s * 10_000;
            capacity.on_delivered(mb_per_s * 10_000, now);
            capacity.review(Duration::from_millis(queue_ms), delivered, now);
        }
        capacity.get(now) / 1_000_000
    }

    #[test]
    fn a_short_queue_shows_no_new_low_and_no_queue_less_than_the_link_has_carried() {
        assert_eq!(after_queues(&[(10, 50)]), GIGABIT / 1_000_000);
        assert_eq!(after_queues(&[(40, 150)]), 40);
        assert_eq!(after_queues(&[(40, 150), (0, 0), (20, 50)]), 43);
        assert_eq!(after_queues(&[(40, 150), (0, 0), (36, 50)]), 36);
        assert_eq!(after_queues(&[(2, 150)]), 10);
    }

    #[test]
    fn a_jam_disproves_the_configured_rate_for_a_while_and_interruptions_do_not() {
        assert_eq!(after_overdue_links(100, 0), 1_000_000);
        assert_eq!(after_overdue_links(100, 12), GIGABIT);
        assert_eq!(after_overdue_links(500, 0), GIGABIT);
    }
}
