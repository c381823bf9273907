//! Recovery by itself: first its rules, and then whole replicas whose disks and links the test holds.

mod elapsed;
mod flapping;
mod handovers;
mod honest_clocks;
mod lies;
mod miscomputed;
mod replicas;
mod restored;
mod star;
mod starved;
mod twins;

use kestrel_types::{
    BlockId,
    DiskState::{self, Current, Stale, Unknown},
    Generations, HardState, Height, ReplicaId, ReplicaSet, Term,
};

use super::protocol::{Local, PeerState, Protocol, Stage, generation_at};

const TRUSTED: Option<DiskState> = None;

/// Replica 0 of seven.
struct Subject {
    protocol: Protocol,
    local: Local,
}

impl Subject {
    fn new(disk_state: DiskState) -> Self {
        let local = Local {
            id: ReplicaId(0),
            voters: ReplicaSet::first(7),
            disk_state,
            generations: Generations::default(),
            has_generation: false,
            hard_state: HardState { term: Term(3), voted_for: None },
            log_end: block(3, 50),
        };
        Self { protocol: Protocol::new(disk_state), local }
    }

    /// One whose barrier is final, so that its generation is the block at height 50.
    fn announcing() -> Self {
        let mut subject = Self::new(Unknown);
        subject.protocol.on_barrier_final(block(3, 50), &mut subject.local);
        subject
    }

    /// `knows` holds replicas with the heights of their generations.
    fn hear(&mut self, from: u8, recovering: Option<DiskState>, knows: &[(u8, u64)]) {
        let mut generations = Generations::default();
        knows.iter().for_each(|(id, height)| {
            generations[ReplicaId(*id)] = generation_at(block(3, *height))
        });
        let heartbeat = PeerState { recovering, generations, term: Term(3), log_end: block(3, 50) };
        self.protocol.on_heartbeat(ReplicaId(from), &heartbeat, &mut self.local);
    }

    fn stage(&mut self) -> Stage {
        while self.protocol.advance(&mut self.local) {}
        self.protocol.stage
    }

    fn is_trusted(&mut self) -> bool {
        self.stage() == Stage::Trusted
    }
}

fn block(term: u64, height: u64) -> BlockId {
    BlockId { term: Term(term), height: Height(height) }
}

#[test]
fn a_boot_marker_takes_three_peers_that_are_trusted_or_have_one_too() {
    let mut subject = Subject::new(Current);
    for (peer, disk) in (1..).zip([TRUSTED, Some(Current), Some(Unknown), Some(Stale)]) {
        subject.hear(peer, disk, &[]);
        assert!(!subject.is_trusted());
    }
    subject.hear(5, TRUSTED, &[]);
    assert!(subject.is_trusted());
}

#[test]
fn a_later_generation_of_its_own_voids_a_marker_and_a_vouch() {
    let mut subject = Subject::new(Current);
    (1..=2).for_each(|peer| subject.hear(peer, TRUSTED, &[]));
    subject.hear(3, TRUSTED, &[(0, 9)]);
    assert_eq!((subject.stage(), subject.local.disk_state), (Stage::Waiting, Stale));
    assert!(!subject.protocol.on_vouch(&subject.local));
}

#[test]
fn the_heartbeat_of_a_replaced_generation_counts_neither_before_nor_after_that_is_known() {
    for order in [[1, 2, 3], [3, 2, 1]] {
        let mut subject = Subject::new(Current);
        for peer in order {
            subject.hear(peer, Some(Current), if peer == 2 { &[(1, 9)] } else { &[] });
        }
        assert!(!subject.is_trusted(), "{order:?}");
        subject.hear(1, TRUSTED, &[(1, 9)]);
        assert!(subject.is_trusted(), "{order:?}");
    }
}

#[test]
fn a_new_generation_takes_four_trusted_peers_or_all_six() {
    for (disk, needed) in [(TRUSTED, 4), (Some(Unknown), 6)] {
        let mut subject = Subject::announcing();
        (1..=6).for_each(|peer| subject.hear(peer, TRUSTED, &[]));
        for peer in 1..=needed {
            assert!(!subject.is_trusted());
            subject.hear(peer, disk, &[(0, 50)]);
        }
        assert!(subject.is_trusted());
        assert!(subject.local.hard_state.voted_for.is_some(), "it may have forgotten a vote");
    }
}

#[test]
fn a_new_generation_waits_for_the_term_and_the_log_that_each_peer_had_when_it_stored_it() {
    let mut subject = Subject::announcing();
    let mut generations = Generations::default();
    generations[ReplicaId(0)] = generation_at(block(3, 50));
    for (peer, term, height) in [(1, 3, 60), (2, 4, 55), (3, 3, 50), (4, 3, 50), (1, 9, 99)] {
        let (term, log_end) = (Term(term), block(3, height));
        let heartbeat = PeerState { recovering: TRUSTED, generations, term, log_end };
        subject.protocol.on_heartbeat(ReplicaId(peer), &heartbeat, &mut subject.local);
    }
    subject.local.log_end = block(3, 59);
    assert!(!subject.is_trusted());
    subject.local.log_end = block(3, 60);
    assert!(subject.is_trusted());
    assert_eq!(
        subject.local.hard_state,
        HardState { term: Term(4), voted_for: Some(ReplicaId(0)) }
    );
}

#[test]
fn a_new_generation_waits_for_the_log_of_the_latest_term_and_not_for_the_longest() {
    let mut subject = Subject::announcing();
    let generations = subject.local.generations;
    for (peer, log_end) in (1..).zip([block(3, 90), block(4, 55), block(3, 95), block(3, 50)]) {
        let heartbeat = PeerState { recovering: TRUSTED, generations, term: Term(4), log_end };
        subject.protocol.on_heartbeat(ReplicaId(peer), &heartbeat, &mut subject.local);
    }
    subject.local.log_end = block(3, 95);
    assert!(!subject.is_trusted());
    subject.local.log_end = block(4, 55);
    assert!(subject.is_trusted());
}

#[test]
fn no_number_of_restarts_outranks_a_process_that_has_recovered_since() {
    let mut local = Subject::announcing().local;
    let first = local.generations[local.id];
    for _ in 0..100_000 {
        local.has_generation = false;
        local.count_life();
    }
    let last = local.generations[local.id];
    assert!(first < last && last < generation_at(block(3, 51)));
}

#[test]
fn a_round_takes_every_answer_and_ends_with_the_log_of_the_latest_term() {
    let mut subject = Subject::new(Stale);
    assert!(!subject.protocol.begin_round([Stale; 3].into_iter(), &subject.local));
    assert!(subject.protocol.begin_round([Stale; 2].into_iter(), &subject.local));
    for peer in 1..=6 {
        assert!(matches!(subject.stage(), Stage::Asking { .. }));
        subject.protocol.on_term(ReplicaId(peer), Term(peer.into()));
    }
    for peer in 1..=6 {
        assert!(matches!(subject.stage(), Stage::Raising { above: Term(6), .. }));
        let end = if peer == 2 { block(5, 40) } else { block(4, 90) };
        subject.protocol.on_raised(ReplicaId(peer), Term(7), end);
    }
    assert_eq!(subject.local.hard_state.term, Term(7));
    subject.local.log_end = block(4, 90);
    assert!(matches!(subject.stage(), Stage::Copying { survey, .. } if survey.owner.0 == 2));
    subject.local.log_end = block(5, 40);
    assert_eq!(subject.stage(), Stage::Announcing { term: Term(7), end: block(5, 40) });
    assert_eq!(subject.local.generations[ReplicaId(0)], block(7, 0));
}

#[test]
fn a_round_does_not_mix_the_answers_of_two_lives_of_a_peer() {
    let mut subject = Subject::new(Unknown);
    subject.protocol.begin_round([].into_iter(), &subject.local);
    subject.protocol.on_term(ReplicaId(1), Term(3));
    subject.protocol.on_restart(ReplicaId(1), &subject.local);
    assert_eq!(subject.protocol, Protocol::new(Unknown));
}
