//! Three replicas of five, of which only the hub reaches both others. Another has the best log.

mod delays;

use std::{cell::Cell, collections::VecDeque, time::Duration};

use kestrel_types::{DiskState::Current, *};

use super::{
    block,
    replicas::{Machine, SECOND, STEP, disk},
};
use crate::*;

const HUB: ReplicaId = ReplicaId(0);
const BEST: ReplicaId = ReplicaId(1);
const OTHER: ReplicaId = ReplicaId(2);

struct Star {
    machines: Vec<Machine>,
    now: Duration,
}

impl Star {
    /// The hub has three blocks of the first term. The best log has one of them, and then `later` of the second.
    fn new(later: u64, block_bytes: usize) -> Self {
        let best = [block(1, 1)].into_iter().chain((2..2 + later).map(|height| block(2, height)));
        let logs = [Vec::from_iter((1..=3).map(|it| block(1, it))), best.collect(), Vec::new()];
        let start = |(id, log): (u8, Vec<BlockId>)| {
            let bytes = bytes::Bytes::from(vec![0; block_bytes]);
            let blocks = log.into_iter().map(|id| Block { id, bytes: bytes.clone() }).collect();
            let hard_state = HardState { term: Term(3), voted_for: None };
            let disk = Recovered { hard_state, blocks, ..disk(Current) };
            let mut machine = Machine::one_of(5, id, Incarnation(u64::from(id) + 1), disk);
            machine.replica.handle(Clock::default(), Event::Vouch);
            machine
        };
        Self { machines: (0..).zip(logs).map(start).collect(), now: Duration::ZERO }
    }

    fn clock(&self) -> Clock {
        Clock::at(self.now)
    }

    fn run(&mut self, seconds: u32, passes: impl Fn(ReplicaId, &Message) -> bool) {
        for _ in 0..(seconds * SECOND).div_duration_f64(STEP) as u32 {
            let sent = self.step().into_iter();
            sent.filter(|it| passes(it.route.from.replica, &it.message))
                .for_each(|it| self.deliver(it));
        }
    }

    /// Returns what is sent from or to the hub.
    fn step(&mut self) -> Vec<Envelope> {
        self.now += STEP;
        let clock = self.clock();
        let sent = self.machines.iter_mut().flat_map(|it| it.step(clock));
        sent.filter(|it| it.route.from.replica == HUB || it.route.to.replica == HUB).collect()
    }

    fn deliver(&mut self, envelope: Envelope) {
        let clock = self.clock();
        if let Some(machine) = self.machines.get_mut(envelope.route.to.replica.index()) {
            machine.replica.handle(clock, Event::Message(envelope));
        }
    }

    fn hub(&self) -> Status {
        self.machines[HUB.index()].replica.status(self.clock())
    }

    fn assert_hub_leads_with(&self, last: BlockId) {
        assert_eq!(self.hub().leader, Some(HUB));
        let history = &self.machines[HUB.index()].history;
        assert!(history.iter().any(|it| it.executed.block.id == last), "{last:?} is not final");
    }
}

#[test]
fn the_hub_is_elected_with_the_best_log_in_place_of_its_own() {
    let mut star = Star::new(1, 0);
    star.run(3, |_, _| true);
    star.assert_hub_leads_with(block(2, 2));
}

/// The two that it cannot hear may hold its blocks too, and a leader among them may yet make those final.
#[test]
fn the_hub_keeps_its_own_blocks_until_a_majority_has_voted_for_the_better_log() {
    let mut star = Star::new(1, 0);
    let is_election_vote = |it: &Message| {
        matches!(it, Message::Raft(RaftMessage { kind: RaftKind::ElectionVote(_), .. }))
    };
    star.run(5, |from, message| from != OTHER || !is_election_vote(message));
    let hub = star.hub();
    assert!(hub.term > Term(3), "it has stood");
    assert_eq!((BlockId { term: hub.ordered_term, height: hub.ordered }), block(1, 3));
    star.run(5, |_, _| true);
    star.assert_hub_leads_with(block(2, 2));
}

#[test]
fn a_long_log_comes_in_pieces_and_one_that_is_lost_is_asked_for_again() {
    let (mut star, pieces) = (Star::new(11, 1 << 20), Cell::new(0));
    star.run(5, |from, message| {
        let is_piece =
            from == BEST && matches!(message, Message::RecoveryRound(RecoveryRound::Tail { .. }));
        pieces.set(pieces.get() + u32::from(is_piece));
        !is_piece || pieces.get() != 2
    });
    star.assert_hub_leads_with(block(2, 12));
    assert_eq!(pieces.get(), 4);
}

/// The link from the best log's owner carries 4 Mbit/s, in order. Heartbeats have a connection of their own.
#[test]
fn no_piece_is_queued_twice_on_a_thin_link() {
    const BYTES_PER_SECOND: u32 = 500_000;
    let (mut star, mut link) = (Star::new(15, 1 << 20), VecDeque::new());
    let (mut busy_until, mut bytes) = (Duration::ZERO, 0);
    while star.hub().leader != Some(HUB) {
        assert!(star.now < 40 * SECOND, "{bytes} bytes were sent");
        let (queued, mut arriving): (Vec<_>, Vec<_>) = star.step().into_iter().partition(|it| {
            (it.route.from.replica, it.route.to.replica) == (BEST, HUB) && !it.message.is_signal()
        });
        for envelope in queued {
            let size = codec::encode(&envelope).len() as u32;
            bytes += u64::from(size);
            busy_until = busy_until.max(star.now) + SECOND * size / BYTES_PER_SECOND;
            link.push_back((busy_until, envelope));
        }
        while let Some((_, envelope)) = link.pop_front_if(|(due, _)| *due <= star.now) {
            arriving.push(envelope);
        }
        arriving.into_iter().for_each(|it| star.deliver(it));
    }
    assert!(bytes < 17 << 20, "{bytes} bytes were sent");
}
