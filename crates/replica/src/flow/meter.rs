//! Measures how many transfers an executor gets through in a second of work.
//!
//! From outside, time that the executor spends waiting for a core looks like work. That lowers the
//! mean, though a larger block would have met the same wait. So capacity is the best recent sample,
//! as bandwidth is in BBR: noise can only make a sample worse.
//!
//! That is not enough where every block waits for cores. The leader gives its executor what it gets through in a few
//! quanta, so the samples show only what it was given, and each longer wait lowers the rate for good. The CPU time
//! of the one thread that applies the rules does not depend on that, so it says how much more is worth trying.

use std::time::Duration;

/// What is assumed until there is evidence: this many transfers in this many seconds. It weighs
/// about as much as one block at peak.
const PRIOR: (f64, f64) = (128.0, 0.000_128);
/// The part of the mean's evidence that is kept at each heartbeat.
const KEPT: f64 = 7.0 / 8.0;
/// For how many heartbeats the best sample is remembered.
const PEAK_HEARTBEATS: usize = 16;
/// CPU time is believed up to this many times the mean rate. If the cores are not there, or another stage is the
/// slowest, blocks wait that much longer for the executor.
const GAIN_MAX: f64 = 3.0;
/// The load is measured over this long at least.
const LOAD_SAMPLE_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Meter {
    /// Transfers and busy time, both decaying exponentially.
    transfers: f64,
    busy_seconds: f64,
    /// The CPU time of that work, likewise, and the host's last total, if it has given one.
    cpu_seconds: f64,
    cpu_total: Option<Duration>,
    /// Busy time has been counted up to here.
    counted_until: Duration,
    finished_at: Duration,
    /// The best sample of each recent heartbeat, the present one first.
    peaks: [u64; PEAK_HEARTBEATS],
    /// A moment at which the leader had no queue, and the transfers that have been executed since.
    load_sample: Option<(Duration, u64)>,
    load: u64,
}

impl Meter {
    /// Takes note that the executor has finished a block that it was given at `since`.
    pub(crate) fn record(&mut self, now: Duration, since: Duration, transfers: u64) {
        self.count(now, since);
        self.transfers += transfers as f64;
        self.load_sample.iter_mut().for_each(|(_, executed)| *executed += transfers);
        self.finished_at = now;
        if now > since {
            let sample = transfers as f64 / (now - since).as_secs_f64();
            self.peaks[0] = self.peaks[0].max(sample as u64);
        }
    }

    /// Takes the CPU time that the executor's serial thread has used so far.
    pub(crate) fn record_cpu(&mut self, total: Duration) {
        let before = self.cpu_total.replace(total).unwrap_or(total);
        self.cpu_seconds += total.saturating_sub(before).as_secs_f64();
    }

    /// Runs at every heartbeat. A block in hand counts as it goes, so that an executor which is
    /// stuck shows as slow.
    pub(crate) fn decay(&mut self, now: Duration, busy_since: Option<Duration>) {
        self.count(now, busy_since.unwrap_or(now));
        self.transfers *= KEPT;
        self.busy_seconds *= KEPT;
        self.cpu_seconds *= KEPT;
        self.peaks.rotate_right(1);
        self.peaks[0] = 0;
    }

    /// Runs at each heartbeat at which the leader has no queue. Between two such moments, what was executed is what
    /// the members asked for.
    pub(crate) fn on_no_queue(&mut self, now: Duration) {
        let (since, executed) = *self.load_sample.get_or_insert((now, 0));
        if now - since >= LOAD_SAMPLE_TIME {
            self.load = (executed as f64 / (now - since).as_secs_f64()) as u64;
            self.load_sample = Some((now, 0));
        }
    }

    /// The transfers a second that members sent when the cluster last kept up with them.
    pub(crate) fn load(&self) -> u64 {
        self.load
    }

    /// When the executor last finished a block.
    pub(crate) fn finished_at(&self) -> Duration {
        self.finished_at
    }

    /// What it has lately done in a second of work, waits included.
    pub(crate) fn mean(&self) -> u64 {
        ((self.transfers + PRIOR.0) / (self.busy_seconds + PRIOR.1)) as u64
    }

    /// The most that it has lately been seen to do in a second.
    pub(crate) fn peak(&self) -> u64 {
        self.peaks.into_iter().fold(self.mean(), u64::max)
    }

    /// What it could do in a second, if it were given enough.
    pub(crate) fn capacity(&self) -> u64 {
        self.peak().max((self.gain() * self.mean() as f64) as u64)
    }

    /// How many times its mean its CPU time would allow, or zero if that is not known.
    fn gain(&self) -> f64 {
        let gain = (self.busy_seconds + PRIOR.1) / (self.cpu_seconds + PRIOR.1);
        self.cpu_total.map_or(0.0, |_| gain.min(GAIN_MAX))
    }

    fn count(&mut self, now: Duration, since: Duration) {
        self.busy_seconds += (now - since.max(self.counted_until)).as_secs_f64();
        self.counted_until = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// An idle executor is given 10,000 transfers, and takes `time` over them.
    fn execute(meter: &mut Meter, at: Duration, time: Duration) {
        meter.record(at + time, at, 10_000);
    }

    #[test]
    fn idle_time_does_not_count_and_blocks_that_are_reported_together_share_their_time() {
        let (mut meter, start) = (Meter::default(), 1000 * MS);
        meter.record(start + 200 * MS, start, 10_000);
        meter.record(start + 200 * MS, start + 50 * MS, 10_000);
        assert_eq!((meter.mean() / 1000, meter.capacity() / 1000), (100, 100));
    }

    #[test]
    fn a_wait_for_a_core_lowers_the_mean_and_not_the_capacity() {
        let mut meter = Meter::default();
        execute(&mut meter, Duration::ZERO, 10 * MS);
        execute(&mut meter, 20 * MS, 190 * MS);
        assert_eq!((meter.mean() / 1000, meter.capacity() / 1000), (100, 1000));
    }

    #[test]
    fn cpu_time_raises_the_capacity_to_at_most_three_times_the_mean() {
        for (cpu_ms, capacity) in [(100, 100), (50, 202), (5, 303)] {
            let mut meter = Meter::default();
            meter.record_cpu(7 * MS);
            execute(&mut meter, Duration::ZERO, 100 * MS);
            meter.record_cpu((7 + cpu_ms) * MS);
            assert!((meter.capacity() / 1000).abs_diff(capacity) <= 1, "{}", meter.capacity());
        }
    }

    #[test]
    fn an_executor_that_is_stuck_shows_as_slow() {
        let mut meter = Meter::default();
        execute(&mut meter, Duration::ZERO, 10 * MS);
        (1..=30).for_each(|beat| meter.decay(10 * MS + beat * 30 * MS, Some(10 * MS)));
        assert!(meter.capacity() < 10_000, "{}", meter.capacity());
    }
}
