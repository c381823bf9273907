use std::ops::Range;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
const ROUND_TRIP: Duration = Duration::from_millis(160);
/// What docs/guarantees.md allows a hold to be late by, before any drift.
const LATE_MAX: Duration = Duration::from_millis(650 + 2 * 160);

/// Seven clocks that exchange reports once a second. Each report is a full round trip old.
struct Cluster {
    now: Duration,
    /// `None` while the replica is down.
    clocks: [Option<LedgerClock>; 7],
    errors_ms: [i64; 7],
    /// The time of the last block.
    time: Timestamp,
    term: Term,
    leader: Option<usize>,
}

/// A hold, with the true time at which its lifetime is over.
struct Hold {
    expires: Timestamp,
    over: Duration,
}

impl Cluster {
    fn new() -> Self {
        let (now, clocks) = (1_800_000_000 * SECOND, Default::default());
        let (time, term) = (Timestamp(0), Term(0));
        let mut cluster = Self { now, clocks, errors_ms: [0; 7], time, term, leader: None };
        cluster.start(0..7);
        cluster.run(1);
        cluster
    }

    fn start(&mut self, ids: Range<usize>) {
        self.leader.take_if(|leader| ids.contains(leader));
        for id in ids {
            self.clocks[id] = Some(LedgerClock::new(ReplicaId(id as u8), 7, self.time, self.now));
        }
    }

    fn stop(&mut self, ids: Range<usize>) {
        self.clocks[ids].fill_with(|| None);
    }

    fn wall(&self, id: usize) -> Timestamp {
        Timestamp(timestamp(self.now).0.strict_add_signed(self.errors_ms[id] * 1000))
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += SECOND - ROUND_TRIP;
            let reports = Vec::from_iter((0..7).filter_map(|id| {
                let wall = self.wall(id);
                Some((ReplicaId(id as u8), self.clocks[id].as_mut()?.report(wall, self.now)))
            }));
            self.now += ROUND_TRIP;
            for clock in self.clocks.iter_mut().flatten() {
                for (from, report) in reports.clone().into_iter() {
                    if from != clock.me {
                        clock.hear(from, report, ROUND_TRIP, self.now);
                    }
                }
            }
        }
    }

    fn cut(&mut self, leader: usize) -> BlockTime {
        let wall = self.wall(leader);
        if self.leader.replace(leader) != Some(leader) {
            self.term = self.term.next();
        }
        let stamp = self.clocks[leader].as_mut().unwrap().stamp(self.term, wall, self.now);
        self.time = self.time.max(stamp.time);
        for clock in self.clocks.iter_mut().flatten() {
            clock.on_final(self.term, self.time, self.now);
        }
        stamp
    }

    fn hold(&mut self, leader: usize, seconds: u32) -> Hold {
        let from = self.cut(leader).holds_from.max(self.time);
        let expires = Timestamp(from.0 + u64::from(seconds) * 1_000_000);
        Hold { expires, over: self.now + seconds * SECOND }
    }

    /// Cuts blocks until the hold expires, every 10 ms towards the end. Returns how late that was.
    fn lateness(&mut self, leader: usize, hold: &Hold) -> Duration {
        while self.cut(leader).time < hold.expires {
            if timestamp(self.now + 2 * SECOND) < hold.expires {
                self.run(1);
            }
            self.now += SECOND / 100;
        }
        self.now.checked_sub(hold.over).expect("the hold expired early")
    }
}

#[test]
fn a_leader_with_a_right_clock_stamps_what_it_says() {
    let mut cluster = Cluster::new();
    cluster.errors_ms[4..].copy_from_slice(&[HOUR_MS, -HOUR_MS, -50]);
    cluster.run(1);
    assert_eq!(cluster.cut(6).time, cluster.wall(6));
}

#[test]
fn a_clock_is_set_by_a_majority_or_by_one_peer_that_is_set() {
    let (wall, now) = (Timestamp(1 << 50), Duration::ZERO);
    let new = |id| LedgerClock::new(ReplicaId(id), 7, Timestamp(0), now);
    let mut clock = new(0);
    for id in 1..=3 {
        clock.report(wall, now);
        assert!(!clock.is_set());
        clock.hear(ReplicaId(id), new(id).report(wall, now), ROUND_TRIP, now);
    }
    let mut other = new(6);
    other.hear(ReplicaId(0), clock.report(wall, now), ROUND_TRIP, now);
    assert!(clock.is_set() && other.is_set());
}

/// Three replicas go down, and the others restart one by one. Then one leader takes a hold, the
/// wrong clocks change sides, a fifth replica may return, and another leader sees the hold out.
#[test]
fn with_three_down_and_up_to_three_wrong_a_hold_is_never_early_and_hardly_late() {
    let errors = [-HOUR_MS, -900, -150, 150, 900, HOUR_MS];
    let choices = [1, 3].into_iter().flat_map(|wrong| errors.map(|error| (wrong, error)));
    for ((wrong, error_ms), case) in choices.flat_map(|it| (0..32).map(move |case| (it, case))) {
        let (first, second, fifth_returns) = (case % 4, case / 4 % 4, case >= 16);
        let mut cluster = Cluster::new();
        cluster.errors_ms = [100, -100, 100, -100, 100, -100, 0];
        cluster.stop(4..7);
        cluster.errors_ms[..wrong].fill(error_ms);
        for id in 0..4 {
            cluster.start(id..id + 1);
            cluster.run(15);
        }
        let hold = cluster.hold(first, 30);
        cluster.errors_ms[..wrong].fill(-error_ms);
        cluster.start(4..4 + usize::from(fifth_returns));
        cluster.run(2);
        let late = cluster.lateness(second, &hold);
        assert!(late <= LATE_MAX, "{late:?} with {wrong} clocks off by {error_ms} ms, case {case}");
    }
}

#[test]
fn without_four_right_clocks_a_hold_is_later_by_the_drift() {
    let mut cluster = Cluster::new();
    cluster.stop(4..7);
    cluster.errors_ms[0] = -24 * HOUR_MS;
    cluster.run(3600);
    let hold = cluster.hold(0, 30);
    assert!(cluster.lateness(0, &hold) <= LATE_MAX + Duration::from_millis(1500));
}

/// With nothing to hold over, four clocks of which one disagrees do not tell the time.
#[test]
fn after_all_have_restarted_a_wrong_clock_makes_a_hold_late_until_four_are_right() {
    for error_ms in [-HOUR_MS, HOUR_MS] {
        let mut cluster = Cluster::new();
        cluster.cut(0);
        cluster.stop(0..7);
        cluster.run(600);
        cluster.errors_ms[0] = error_ms;
        cluster.start(0..4);
        cluster.run(1);
        let doubtful = cluster.hold(0, 30);
        cluster.start(4..5);
        cluster.run(1);
        let sure = cluster.hold(0, 20);
        assert!(cluster.lateness(0, &sure) <= LATE_MAX);
        assert!(cluster.lateness(0, &doubtful) <= LATE_MAX + 3600 * SECOND);
    }
}

#[test]
fn a_majority_of_wall_clocks_has_the_last_word_once_its_step_has_lasted_as_long_as_it_is_large() {
    for (step_ms, wait_s) in [(5000, 5), (HOUR_MS, 3600), (YEAR_MS, 86_400)] {
        let mut cluster = Cluster::new();
        cluster.errors_ms[..4].fill(step_ms);
        cluster.run(wait_s - 2);
        assert!(cluster.cut(6).time <= timestamp(cluster.now + LEAD_MAX), "{step_ms} ms");
        cluster.run(4);
        assert!(cluster.cut(6).time.0.abs_diff(cluster.wall(0).0) < 300_000, "{step_ms} ms");
    }
}

/// Each replica also restarts while its clock is wrong.
#[test]
fn clocks_that_are_all_wrong_for_a_while_move_neither_the_time_nor_a_hold() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut cluster = Cluster::new();
        let before = cluster.hold(0, 100);
        cluster.errors_ms.fill(error_ms);
        for id in 0..7 {
            cluster.start(id..id + 1);
            cluster.run(10);
            assert!(cluster.cut(id).time <= timestamp(cluster.now + LEAD_MAX));
        }
        let during = cluster.hold(0, 60);
        cluster.errors_ms.fill(0);
        for hold in [before, during] {
            assert!(cluster.lateness(0, &hold) <= LATE_MAX);
        }
    }
}

#[test]
fn a_machine_that_was_suspended_takes_the_time_from_the_others_at_once() {
    let mut cluster = Cluster::new();
    cluster.stop(4..7);
    let mut asleep = cluster.clocks[0].take().unwrap();
    cluster.run(3600);
    asleep.as_of = cluster.now;
    cluster.clocks[0] = Some(asleep);
    cluster.run(1);
    assert!(cluster.cut(0).time.0.abs_diff(cluster.wall(0).0) < 300_000);
}

#[test]
fn clocks_that_started_before_the_last_block_are_believed_as_soon_as_they_are_set() {
    let mut cluster = Cluster::new();
    cluster.cut(0);
    cluster.errors_ms.fill(-50 * YEAR_MS);
    cluster.start(0..7);
    cluster.run(5);
    cluster.errors_ms.fill(0);
    cluster.run(1);
    assert!(cluster.cut(0).time.0.abs_diff(cluster.wall(0).0) < 300_000);
}

#[test]
fn the_bounds_hold_on_a_monotonic_clock_that_drifts() {
    let (start, day) = (1_800_000_000 * SECOND, 86_400 * SECOND);
    for rate in [0.999_801, 1.000_199] {
        let later = TimeBounds { earliest: start, latest: start }
            .aged(day.mul_f64(rate), day.mul_f64(rate));
        assert!((later.earliest..=later.latest).contains(&(start + day)), "{rate}");
    }
}

#[test]
fn a_hold_that_is_made_after_the_clocks_were_set_right_outlasts_the_step() {
    for (behind_ms, set_for_s) in [(20_000, 15), (48 * HOUR_MS, 86_395)] {
        let mut cluster = Cluster::new();
        cluster.errors_ms.fill(-behind_ms);
        cluster.start(0..7);
        cluster.run(5);
        cluster.errors_ms.fill(0);
        cluster.run(set_for_s);
        let hold = cluster.hold(0, 25);
        assert!(cluster.lateness(0, &hold) <= LATE_MAX);
    }
}

/// A cluster whose time has jumped a year ahead, and whose clocks have just been set right.
fn a_year_ahead() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.errors_ms.fill(YEAR_MS);
    cluster.start(0..7);
    cluster.run(1);
    cluster.cut(0);
    cluster.errors_ms.fill(0);
    cluster
}

/// The right clocks are believed after a start of all, or else after a day.
#[test]
fn holds_expire_and_never_early_while_the_time_is_ahead_of_the_clocks() {
    for restarts in [true, false] {
        let mut cluster = a_year_ahead();
        if restarts {
            cluster.start(0..7);
        }
        cluster.run(if restarts { 1 } else { 86_410 });
        let hold = cluster.hold(0, 90);
        cluster.run(89);
        assert!(cluster.cut(0).time < hold.expires, "the hold expired early");
        cluster.run(12);
        assert!(cluster.cut(0).time >= hold.expires, "L4: the hold does not expire");
    }
}

/// The second leader cannot know how long the ledger was idle, and the first must not make up for that.
#[test]
fn a_leader_that_returns_does_not_cut_a_hold_short_while_the_time_is_ahead() {
    let mut cluster = a_year_ahead();
    cluster.start(0..7);
    cluster.run(1);
    cluster.cut(0);
    cluster.run(1000);
    let unaware = cluster.clocks[0].take();
    let hold = cluster.hold(1, 90);
    cluster.clocks[0] = unaware;
    cluster.cut(0);
    cluster.run(89);
    assert!(cluster.cut(0).time < hold.expires, "the hold expired early");
    cluster.run(12);
    assert!(cluster.cut(0).time >= hold.expires, "L4: the hold does not expire");
}

/// To the replicas this looks like a blackout of a year.
#[test]
#[should_panic(expected = "L4: the ledger's time has jumped")]
fn a_start_of_all_with_clocks_that_are_ahead_does_not_move_the_time() {
    let mut cluster = Cluster::new();
    cluster.cut(0);
    cluster.errors_ms.fill(YEAR_MS);
    cluster.start(0..7);
    cluster.run(1);
    let is_right = cluster.cut(0).time <= timestamp(cluster.now + LEAD_MAX);
    assert!(is_right, "L4: the ledger's time has jumped");
}

/// A cluster that started with clocks that were this far behind.
fn started_behind(error_ms: i64) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.errors_ms.fill(-error_ms);
    cluster.start(0..7);
    cluster.run(5);
    cluster
}

/// Whether the hold is still open two seconds before its lifetime is over.
fn lasts(cluster: &mut Cluster, hold: &Hold) -> bool {
    cluster.run((hold.over - cluster.now).as_secs() as u32 - 2);
    cluster.cut(0).time < hold.expires
}

/// For its first ten minutes, such a step is taken for one of clocks that have gone wrong.
#[test]
#[should_panic(expected = "L4: a hold from just after the correction has expired early")]
fn a_hold_that_is_made_just_after_a_correction_of_over_a_day_outlasts_the_step() {
    let mut cluster = started_behind(48 * HOUR_MS);
    cluster.errors_ms.fill(0);
    cluster.run(60);
    let hold = cluster.hold(0, 86_400);
    assert!(
        lasts(&mut cluster, &hold),
        "L4: a hold from just after the correction has expired early"
    );
}

/// A replica that restarts counts the ten minutes anew, and the others believe the step a minute later.
#[test]
#[should_panic(expected = "L4: a restarted leader's hold has expired early")]
fn a_hold_of_a_leader_that_restarted_after_a_correction_of_over_a_day_outlasts_the_step() {
    let mut cluster = started_behind(48 * HOUR_MS);
    cluster.errors_ms.fill(0);
    cluster.run(86_340);
    cluster.start(0..1);
    cluster.run(2);
    let hold = cluster.hold(0, 600);
    assert!(lasts(&mut cluster, &hold), "L4: a restarted leader's hold has expired early");
}

/// When the hold is made, nothing shows that the clocks are wrong.
#[test]
#[should_panic(expected = "L4: a hold from before the correction has expired early")]
fn a_hold_that_is_made_before_the_clocks_are_set_right_outlasts_the_step() {
    let mut cluster = started_behind(20_000);
    let hold = cluster.hold(0, 100);
    cluster.errors_ms.fill(0);
    assert!(lasts(&mut cluster, &hold), "L4: a hold from before the correction has expired early");
}
