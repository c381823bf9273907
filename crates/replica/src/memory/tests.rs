use super::*;

#[test]
fn a_late_greeting_of_the_last_series_is_no_sign_of_a_reboot() {
    let (peer, clock) = (ReplicaId(1), Clock::default());
    for (series, abstains) in [(6, false), (8, false), (1000, true)] {
        let mut clocks = Clocks::default();
        clocks.note(peer, ClockReading { series: 7, raw_ms: 0 }, clock.raw);
        let mut memory = MemoryCheck::new(clocks, None, ReplicaSet::first(3));
        let (own_clock, your_clock) =
            (ClockReading { series, raw_ms: 0 }, Some(clocks.own(clock.raw)));
        let greeting = Greeting { heard: None, own_clock, your_clock, supplement: None };
        memory.check(peer, &greeting, &Message::Mark(0), clock).unwrap();
        assert_eq!(memory.abstains(peer), abstains);
    }
}

/// The process starts with a reading from before its own machine lost seven seconds.
#[test]
fn a_saved_reading_that_is_far_too_low_is_replaced_at_once() {
    let peer = ReplicaId(1);
    for (raw_ms, is_saved) in [(330, false), (7030, true)] {
        let mut memory = MemoryCheck::new(Clocks::default(), None, ReplicaSet::first(3));
        memory.clocks.note(peer, ClockReading { series: 1, raw_ms: 0 }, at(0).raw);
        assert!(memory.on_heartbeats_sent(at(0)).unwrap().is_some());
        memory.clocks.note(peer, ClockReading { series: 1, raw_ms }, at(30).raw);
        assert_eq!(memory.on_heartbeats_sent(at(30)).unwrap().is_some(), is_saved);
    }
}

fn at(ms: u64) -> Clock {
    Clock::at(Duration::from_millis(ms))
}

fn with_series(series: u32) -> MemoryCheck {
    let mut clocks = Clocks::default();
    clocks.series = series;
    MemoryCheck::new(clocks, Some(Witnesses::default()), ReplicaSet::first(3))
}

/// The machine began series 8 after its snapshot, and is back in series 7 with five seconds lost.
#[test]
fn a_reading_in_a_forgotten_series_stays_and_shows_lost_time() {
    let (restored_id, peer_id) = (ReplicaId(0), ReplicaId(1));
    let (mut restored, mut peer) = (with_series(7), with_series(5000));
    peer.clocks.note(restored_id, ClockReading { series: 8, raw_ms: 6000 }, at(6000).raw);
    peer.note_clock(restored_id, restored.clocks.own(at(1000).raw), at(6000));
    let greeting = peer.outside_greeting(restored_id, at(6000));
    restored.check(peer_id, &greeting, &Message::Mark(0), at(1000)).unwrap();
    assert!(restored.is_accused());
}

const VOTER: ReplicaId = ReplicaId(0);
const OBSERVER: ReplicaId = ReplicaId(3);

/// Surveys for a tenth of a second from these times on. The observer is current as of each last survey, if at all.
fn survey(
    (voter, voter_ms): (&mut MemoryCheck, u64),
    (observer, observer_ms): (&mut MemoryCheck, u64),
    is_current: bool,
) {
    for ms in (10..=100).step_by(10) {
        let (theirs, own) = (at(voter_ms + ms), at(observer_ms + ms));
        observer.on_surveys_sent(is_current.then(|| at(observer_ms + ms - 10).monotonic), own);
        voter.hear_outside(OBSERVER, &observer.outside_greeting(VOTER, own), theirs);
        observer.on_survey_answered(VOTER, &voter.outside_greeting(OBSERVER, theirs), own);
    }
}

fn surveyed() -> (MemoryCheck, MemoryCheck) {
    let (mut voter, mut observer) = (with_series(1000), with_series(5000));
    survey((&mut voter, 0), (&mut observer, 0), true);
    (voter, observer)
}

/// Whether the voter's first greeting after the promotion accuses the newcomer.
fn is_accused_as_newcomer(voter: (&MemoryCheck, u64), newcomer: &mut MemoryCheck, ms: u64) -> bool {
    newcomer.set_voters(ReplicaSet::first(4));
    let greeting = voter.0.outside_greeting(OBSERVER, at(voter.1));
    newcomer.check(VOTER, &greeting, &Message::Mark(0), at(ms)).unwrap();
    newcomer.is_accused()
}

#[test]
fn a_newcomer_counts_only_the_voters_that_read_its_clock_before_its_promotion() {
    let (voter, mut newcomer) = surveyed();
    assert!(!is_accused_as_newcomer((&voter, 200), &mut newcomer, 200));
    assert!(newcomer.counts(VOTER) && !newcomer.counts(ReplicaId(1)));
}

#[test]
fn an_observer_that_has_lost_time_is_accused_at_its_promotion_unless_it_has_been_current_since() {
    for is_current in [false, true] {
        let (mut voter, mut observer) = surveyed();
        survey((&mut voter, 5000), (&mut observer, 100), is_current);
        assert_eq!(is_accused_as_newcomer((&voter, 5100), &mut observer, 200), !is_current);
        assert_eq!(observer.counts(VOTER), is_current);
    }
}

#[test]
fn an_observer_whose_clock_jumps_accuses_no_voter_then_or_at_its_promotion() {
    let (mut voter, mut observer) = surveyed();
    survey((&mut voter, 100), (&mut observer, 5000), true);
    voter.set_voters(ReplicaSet::first(4));
    let greeting = observer.outside_greeting(VOTER, at(5100));
    voter.check(OBSERVER, &greeting, &Message::Mark(0), at(200)).unwrap();
    assert!(!voter.is_accused());
}
