//! One replica meets every mix of peers, in every order of their first heartbeats.

use super::*;

const SERIES: u32 = 7;
const BEAT_MS: u64 = 50;
/// The raw clock at the snapshot, or when the replica last met a majority.
const SAVED_MS: u64 = 100_000;
const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Down,
    /// It has an old reading, and its clock has run.
    Witness,
    /// It has an old reading, and has lost as much time as this replica.
    Twin,
    /// It has first read the clock just now.
    Rebooted,
    /// Its reading is so old that it shows no loss, and its wall clock is right.
    Sleeper,
}

struct Machine {
    doubt: Doubt,
    series: u32,
    now_ms: u64,
    /// What its raw clock has lost since [`SAVED_MS`].
    lost_ms: u64,
    /// How far its own wall clock, and that of a peer which is no twin, is ahead of its raw clock.
    own_wall_ms: u64,
    peers_wall_ms: u64,
}

impl Machine {
    fn sound(voters: usize) -> Self {
        let mut witnesses = Witnesses::default();
        witnesses.credits[1..voters].fill(Credit::Witness(SERIES));
        witnesses.set_boot_date(BootDate { ms: 0, at_ms: SAVED_MS });
        let doubt = Doubt::new(witnesses, ReplicaSet::first(voters));
        Self {
            doubt,
            series: SERIES,
            now_ms: SAVED_MS,
            lost_ms: 0,
            own_wall_ms: 0,
            peers_wall_ms: 0,
        }
    }

    fn restored(voters: usize, is_corrected: bool) -> Self {
        let own_wall_ms = if is_corrected { 5000 } else { 0 };
        Self { lost_ms: 5000, own_wall_ms, peers_wall_ms: 5000, ..Self::sound(voters) }
    }

    fn wall(&self, ahead_ms: u64) -> Timestamp {
        Timestamp(1000 * (self.now_ms + ahead_ms))
    }

    /// Sends heartbeats, and hears the answers of `peers` in this order. Says whether it goes on running.
    fn beat(&mut self, peers: &[(ReplicaId, Kind)]) -> bool {
        let sent = Duration::from_millis(self.now_ms);
        self.now_ms += BEAT_MS;
        let now = Duration::from_millis(self.now_ms);
        let clock = Clock { monotonic: now, raw: now, wall: self.wall(self.own_wall_ms) };
        for &(id, kind) in peers.iter().filter(|(_, kind)| *kind != Kind::Down) {
            let own = ClockReading { series: self.series, raw_ms: self.now_ms };
            let shown_ms = if kind == Kind::Witness { self.lost_ms } else { 0 };
            let wall = if kind == Kind::Twin { clock.wall } else { self.wall(self.peers_wall_ms) };
            let greeting = Greeting {
                heard: Some(sent),
                own_clock: own,
                your_clock: Some(ClockReading { raw_ms: own.raw_ms + shown_ms, ..own }),
                supplement: None,
            };
            self.doubt.hear(id, (&greeting, Some((Standing::Active, wall))), own, clock);
            self.series += u32::from(self.doubt.acquits(self.series));
        }
        self.doubt.review(clock).is_ok()
    }

    fn meet(&mut self, peers: &[(ReplicaId, Kind)]) {
        peers.iter().filter(|it| it.1 == Kind::Rebooted).for_each(|it| self.doubt.lapse(it.0));
    }

    fn counts(&self, peer: ReplicaId) -> bool {
        !self.doubt.is_accused() && self.doubt.knows(peer)
    }

    /// The peers that it has counted at any time, while one more of them comes into touch every `gap` heartbeats.
    fn ever_counted(
        &mut self,
        peers: &[(ReplicaId, Kind)],
        gap: usize,
        beats: usize,
    ) -> ReplicaSet {
        self.meet(peers);
        let mut counted = ReplicaSet::default();
        for nth in 0..beats {
            let met =
                &peers[..nth.checked_div(gap).map_or(peers.len(), |it| peers.len().min(it + 1))];
            if !self.beat(met) {
                break;
            }
            let up = met.iter().filter(|(id, kind)| *kind != Kind::Down && self.counts(*id));
            counted = up.fold(counted, |all, it| all.with(it.0));
        }
        counted
    }
}

/// Every sequence of these kinds for the other voters.
fn mixes(voters: usize, kinds: &'static [Kind]) -> impl Iterator<Item = Vec<(ReplicaId, Kind)>> {
    (0..kinds.len().pow(voters as u32 - 1)).map(move |number| {
        let kind = |nth: usize| kinds[number / kinds.len().pow(nth as u32 - 1) % kinds.len()];
        (1..voters).map(|nth| (ReplicaId(nth as u8), kind(nth))).collect()
    })
}

fn of_kind(peers: &[(ReplicaId, Kind)], kind: Kind) -> ReplicaSet {
    peers.iter().filter(|it| it.1 == kind).map(|it| it.0).collect()
}

#[test]
fn a_restored_minority_counts_no_peer_outside_itself() {
    for voters in [3, 5, 7] {
        for peers in mixes(voters, &[Kind::Down, Kind::Witness, Kind::Twin, Kind::Rebooted]) {
            let twins = of_kind(&peers, Kind::Twin);
            if twins.len() + 1 > voters / 2 {
                continue;
            }
            for (is_corrected, gap) in [(false, 0), (true, 0), (false, 25), (true, 25)] {
                let counted =
                    Machine::restored(voters, is_corrected).ever_counted(&peers, gap, 200);
                assert!(
                    counted.iter().all(|it| twins.contains(it)),
                    "{peers:?} {is_corrected} {gap}"
                );
            }
        }
    }
}

#[test]
fn a_sound_replica_with_right_clocks_counts_every_peer_after_any_drift_that_is_allowed() {
    for voters in [3, 5, 7] {
        for peers in mixes(voters, &[Kind::Down, Kind::Witness, Kind::Rebooted]) {
            for hours in [0, 12] {
                let (now_ms, drift_ms) = (SAVED_MS + hours * HOUR_MS, hours * HOUR_MS / 5000);
                let (own_wall_ms, peers_wall_ms) = (drift_ms, drift_ms);
                let mut machine =
                    Machine { now_ms, own_wall_ms, peers_wall_ms, ..Machine::sound(voters) };
                let counted = machine.ever_counted(&peers, 0, 25);
                let down = of_kind(&peers, Kind::Down);
                assert_eq!(counted.len() + down.len(), voters - 1, "{peers:?} after {hours} h");
            }
        }
    }
}

#[test]
fn a_majority_of_witnesses_bears_out_a_peer_whatever_the_wall_clocks_say() {
    for peers in mixes(7, &[Kind::Down, Kind::Witness, Kind::Rebooted]) {
        let mut machine = Machine { peers_wall_ms: HOUR_MS, ..Machine::sound(7) };
        let (counted, witnesses) =
            (machine.ever_counted(&peers, 0, 4), of_kind(&peers, Kind::Witness));
        let rebooted = if witnesses.len() >= 3 { of_kind(&peers, Kind::Rebooted).len() } else { 0 };
        assert_eq!(counted.len(), witnesses.len() + rebooted, "{peers:?}");
    }
}

/// A peer that was away for hours has a reading that shows no loss, just as one that has rebooted.
#[test]
fn witnesses_whose_wall_clocks_show_the_loss_do_not_outvote_an_accuser() {
    let mut peers = vec![(ReplicaId(1), Kind::Witness)];
    peers.extend((2..7).map(|id| (ReplicaId(id), Kind::Sleeper)));
    for is_corrected in [false, true] {
        assert!(Machine::restored(7, is_corrected).ever_counted(&peers, 0, 100).is_empty());
    }
    let mut beside_a_jump = Machine { lost_ms: 5000, ..Machine::sound(7) };
    assert!(beside_a_jump.ever_counted(&peers, 0, 4).len() >= 3);
}

#[test]
fn a_machine_that_booted_with_a_wrong_wall_clock_counts_a_rebooted_peer_once_that_is_corrected() {
    let witnesses = Vec::from_iter((1..7).map(|id| (ReplicaId(id), Kind::Witness)));
    for (own_wall_ms, peers_wall_ms) in [(0, 3000), (6000, 3000)] {
        let mut machine = Machine { own_wall_ms, peers_wall_ms, ..Machine::sound(7) };
        machine.doubt.witnesses.set_boot_date(BootDate { ms: own_wall_ms as i64, at_ms: SAVED_MS });
        machine.ever_counted(&witnesses, 0, 10);
        let left = [witnesses[0], witnesses[1], (ReplicaId(3), Kind::Rebooted)];
        assert_eq!(machine.ever_counted(&left, 0, 100).len(), 2);
        machine.own_wall_ms = peers_wall_ms;
        assert_eq!(machine.ever_counted(&left, 0, 4).len(), 3);
    }
}

#[test]
fn three_wrong_wall_clocks_do_not_replace_its_boot_date() {
    let peers = |ids: [u8; 3], kind| ids.map(|id| (ReplicaId(id), kind));
    let mut machine = Machine { peers_wall_ms: 3000, ..Machine::sound(7) };
    machine.ever_counted(&peers([1, 2, 3], Kind::Witness), 0, 10);
    machine.peers_wall_ms = 0;
    assert_eq!(machine.ever_counted(&peers([4, 5, 6], Kind::Rebooted), 0, 4).len(), 3);
}

#[test]
fn a_minority_of_wall_clocks_that_creep_does_not_move_its_boot_date() {
    for (kinds, is_own_wrong) in
        [([Kind::Witness; 3], false), ([Kind::Twin, Kind::Witness, Kind::Witness], true)]
    {
        let (mut machine, peers) =
            (Machine::sound(7), Vec::from_iter((1..).map(ReplicaId).zip(kinds)));
        for _ in 0..100 {
            *if is_own_wrong { &mut machine.own_wall_ms } else { &mut machine.peers_wall_ms } +=
                100;
            assert!(machine.beat(&peers));
        }
        let saved = machine.doubt.witnesses.boot_date_ms;
        assert!(saved.is_some_and(|ms| ms.abs() <= 500), "{saved:?}");
    }
}

#[test]
fn a_long_wait_in_doubt_does_not_pass_for_drift() {
    let peers = Vec::from_iter((1..4).map(|id| (ReplicaId(id), Kind::Rebooted)));
    let beats = (4 * HOUR_MS / BEAT_MS) as usize;
    let mut machine = Machine::restored(7, true);
    assert!(machine.ever_counted(&peers, 0, beats).is_empty());
    assert_eq!(machine.doubt.lasting(), Some(Restored::NoWitness));
}

#[test]
fn after_a_vouch_it_counts_the_majority_that_it_meets_at_once_and_no_later_stranger() {
    let peers = Vec::from_iter((1..4).map(|id| (ReplicaId(id), Kind::Rebooted)));
    for (gap, expected) in [(2, 3), (25, 1)] {
        let doubt = Doubt::new(Witnesses::default(), ReplicaSet::first(7));
        let mut machine = Machine { doubt, peers_wall_ms: HOUR_MS, ..Machine::sound(7) };
        let counted = machine.ever_counted(&peers, gap, 100);
        assert_eq!(counted.len(), expected);
    }
}
