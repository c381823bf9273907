//! Five replicas, of which replica 2 has two processes. With five, a peer can miss a new generation.

use std::{
    cell::{Cell, OnceCell},
    time::Duration,
};

use kestrel_types::{DiskState::*, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::{recovery::protocol::generation_at, *};

const OLD: usize = 2;
/// This machine runs as replica 2 too.
const NEW: usize = 5;

struct Cluster {
    machines: Vec<Machine>,
    now: Duration,
    /// A machine that the others do not dial. It still sends.
    undialed: Option<usize>,
}

impl Cluster {
    /// All its processes have just restarted.
    fn new() -> Self {
        let start = |id| Machine::one_of(5, id, Incarnation(u64::from(id) + 1), disk(Current));
        Self { machines: (0..5).map(start).collect(), now: Duration::ZERO, undialed: None }
    }

    fn clock(&self) -> Clock {
        Clock::at(self.now)
    }

    /// Only the machines of `group` are connected. Returns what they sent.
    fn step(&mut self, group: &[usize], passes: impl Fn(&Envelope) -> bool) -> Vec<Envelope> {
        self.now += STEP;
        assert!(self.now < 100 * SECOND, "the script is stuck");
        let (clock, mut all) = (self.clock(), Vec::new());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let sent = machine.step(clock);
            all.extend(sent.into_iter().filter(|it| group.contains(&index) && passes(it)));
        }
        for envelope in &all {
            let id = envelope.route.to.replica.index();
            let dialed = group.iter().filter(|it| Some(**it) != self.undialed);
            for to in dialed.filter(|it| **it == id || **it == NEW && id == OLD) {
                self.machines[*to].replica.handle(clock, Event::Message(envelope.clone()));
            }
        }
        all
    }

    fn run(&mut self, group: &[usize], seconds: u32) {
        self.run_with(group, seconds, |_| true);
    }

    fn run_with(&mut self, group: &[usize], seconds: u32, passes: impl Fn(&Envelope) -> bool) {
        (0..seconds * 200).for_each(|_| drop(self.step(group, &passes)));
    }

    fn status(&self, index: usize) -> Status {
        self.machines[index].replica.status(self.clock())
    }

    fn blocks(&self, index: usize) -> usize {
        self.machines[index].history.len()
    }

    /// A linearizable read orders a block.
    fn read(&mut self, index: usize) {
        let (clock, call) = (self.clock(), CallId(self.now.as_millis() as u64));
        self.machines[index].replica.handle(clock, Event::Read(call, Freshness::Linearizable));
    }

    /// The new machine joins the others until its barrier is final at `boot_marker`. Its generation is
    /// not on its slow disk yet.
    fn begin_replacement(&mut self, boot_marker: usize) {
        self.machines.push(Machine::one_of(5, 2, Incarnation(99), disk(Stale)));
        self.machines[NEW].sync_time = 4 * STEP;
        let before = self.blocks(0);
        while self.blocks(boot_marker) <= before {
            self.step(&[0, 1, 3, 4, NEW], |_| true);
        }
    }

    /// The new process is trusted, and neither the old one nor replica 4 has heard of it.
    fn replaced() -> Self {
        let mut cluster = Self::new();
        cluster.run(&[0, 1, 2, 3, 4], 5);
        cluster.run(&[0, 1, 3, 4], 2);
        cluster.begin_replacement(4);
        cluster.run(&[0, 1, 3, NEW], 5);
        assert!(cluster.status(NEW).serving);
        cluster.run(&[OLD, 4], 1);
        cluster
    }

    /// Runs until such a message is sent, and returns it undelivered.
    fn next_sent(&mut self, group: &[usize], is_it: impl Fn(&Envelope) -> bool) -> Envelope {
        let found = OnceCell::new();
        while found.get().is_none() {
            self.step(group, |it| !is_it(it) || found.set(it.clone()).is_err());
        }
        found.into_inner().expect("it was waited for")
    }

    /// Adds a greeting which shows that the sender has lost no time, so that the message is not held back.
    fn tell(&mut self, index: usize, mut envelope: Envelope) {
        let clock = self.clock();
        let series = envelope.route.from.incarnation.0 as u32;
        let own_clock = ClockReading { series, raw_ms: clock.raw.as_millis() as u64 };
        let series = envelope.route.to.incarnation.0 as u32;
        let your_clock = Some(ClockReading { series, ..own_clock });
        envelope.greeting =
            Some(Box::new(Greeting { heard: None, own_clock, your_clock, supplement: None }));
        self.machines[index].replica.handle(clock, Event::Message(envelope));
    }

    /// What this machine's process announces as its own.
    fn generation_of(&mut self, index: usize) -> BlockId {
        let sent = self.next_sent(&[index], |it| matches!(it.message, Message::Heartbeat(_)));
        let Message::Heartbeat(heartbeat) = sent.message else { unreachable!() };
        heartbeat.generations[sent.route.from.replica]
    }

    fn assert_one_history(&self) {
        let ids = |it: &Machine| Vec::from_iter(it.history.iter().map(|it| it.executed.block.id));
        let all = Vec::from_iter(self.machines.iter().map(ids));
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            let fork = one.iter().zip(other).find(|(one, other)| one != other);
            assert_eq!(fork, None, "two blocks are final at one height");
        }
    }
}

fn first_life(id: usize) -> Endpoint {
    Endpoint { replica: ReplicaId(id as u8), incarnation: Incarnation(id as u64 + 1) }
}

fn is_barrier_of_2(envelope: &Envelope) -> bool {
    envelope.route.from.replica.0 == 2 && matches!(envelope.message, Message::Forward(_))
}

/// The old process is cut off once its barrier has left, and during all of the new one's recovery.
#[test]
fn a_replaced_process_does_not_outrank_its_successor_by_a_barrier_that_it_sent_before() {
    for is_trusted in [true, false] {
        let mut cluster = Cluster::new();
        if !is_trusted {
            cluster.run(&[0, 1, 3, 4], 3);
            cluster.machines[OLD] = Machine::one_of(5, 2, Incarnation(50), disk(Unknown));
        }
        while !cluster.step(&[0, 1, 2, 3, 4], |_| true).iter().any(is_barrier_of_2) {}
        cluster.run(&[0, 1, 3, 4], 3);
        cluster.begin_replacement(4);
        cluster.run(&[0, 1, 3, NEW], 5);
        assert!(cluster.status(NEW).serving);
        cluster.run(&[0, 1, NEW], 3);
        cluster.read(0);
        cluster.run(&[0, 1, NEW], 3);
        assert!(cluster.blocks(0) > cluster.blocks(3));
        // It meets replica 4, which has missed the new generation, and then one that has not.
        cluster.run(&[OLD, 4], 5);
        cluster.run(&[OLD, 3, 4], 10);
        cluster.assert_one_history();
        cluster.run(&[0, 1, 3, 4, NEW], 5);
        assert!(cluster.status(NEW).serving, "trusted: {is_trusted}");
    }
}

/// The old process signs nothing that the new one lacks, but its barrier is the later one.
#[test]
fn a_generation_that_no_peer_has_heard_of_does_not_bring_a_replaced_process_back() {
    let mut cluster = Cluster::new();
    cluster.run_with(&[0, 1, 2, 3, 4], 5, |it| !is_barrier_of_2(it));
    cluster.run(&[0, 1, 3, 4], 2);
    cluster.begin_replacement(NEW);
    cluster.run(&[0, 1, 3, 4], 1);
    cluster.machines[OLD].sync_time = 4 * STEP;
    let before = cluster.blocks(0);
    while cluster.blocks(OLD) <= before {
        cluster.step(&[0, 1, OLD, 3, 4], |_| true);
    }
    cluster.run(&[0, 1, 3, 4, NEW], 5);
    assert!(cluster.status(NEW).serving);
    cluster.run(&[0, 1, NEW], 3);
    cluster.read(0);
    cluster.run(&[0, 1, NEW], 3);
    assert!(cluster.blocks(0) > cluster.blocks(3));
    cluster.run(&[OLD, 3, 4], 10);
    cluster.assert_one_history();
}

/// The two processes are never connected at the same time.
#[test]
fn a_new_process_holds_what_the_old_one_signed_after_its_barrier() {
    let mut cluster = Cluster::new();
    cluster.run(&[0, 1, 2, 3, 4], 5);
    cluster.run(&[0, 1, 3, 4], 2);
    cluster.begin_replacement(NEW);
    cluster.run(&[0, 1, OLD], 5);
    cluster.read(0);
    cluster.run(&[0, 1, OLD], 3);
    assert!(cluster.blocks(0) > cluster.blocks(3));
    // Its generation is stored, but no block reaches it.
    cluster.run_with(&[0, 3, 4, NEW], 1, |it| {
        !matches!(it.message, Message::FinalBlocks(_) | Message::Raft(_))
    });
    cluster.run(&[3, 4, NEW], 10);
    cluster.assert_one_history();
    cluster.run(&[0, 1, 3, 4, NEW], 10);
    assert!(cluster.status(NEW).serving);
}

/// One replica has missed the new generation, and only votes and Raft's messages reach it.
#[test]
fn no_certificate_joins_the_old_process_to_a_peer_that_knows_of_the_new_one() {
    let mut cluster = Cluster::new();
    cluster.run(&[0, 1, 2, 3, 4], 5);
    cluster.run(&[0, 1, 3, 4], 2);
    cluster.begin_replacement(4);
    cluster.run(&[0, 1, 3, NEW], 5);
    cluster.run(&[OLD, 4], 1);
    cluster.read(0);
    let mut sent = Vec::new();
    (0..200).for_each(|_| sent.extend(cluster.step(&[0, 1, 3, NEW], |_| true)));
    let is_vote = |it: &Envelope| matches!(it.message, Message::Vote(_));
    let informed = sent.into_iter().find(|it| {
        is_vote(it) && (it.route.from.replica, it.route.to.replica) == (ReplicaId(0), ReplicaId(4))
    });
    let informed = informed.expect("replica 0 has signed a block");
    // The old process and another peer sign the same block, with no word of any generation.
    let also_from = |id: u8| {
        let from = Endpoint { replica: ReplicaId(id), incarnation: Incarnation(u64::from(id) + 1) };
        Route { from, ..informed.route }.carry(informed.message.clone())
    };
    let before = cluster.status(4).certified;
    let mut certified_after = |vote| {
        cluster.tell(4, vote);
        cluster.status(4).certified
    };
    for vote in [also_from(2), informed.clone(), also_from(2), also_from(1)] {
        assert_eq!(certified_after(vote), before);
    }
    assert!(certified_after(also_from(3)) > before);
}

/// The old process has not heard of its successor, and only votes reach it.
#[test]
fn the_old_process_counts_no_vote_of_a_peer_that_knows_of_the_new_one() {
    let mut cluster = Cluster::replaced();
    cluster.read(0);
    let informed = cluster.next_sent(&[0, 1, 3, NEW], |it| {
        matches!(it.message, Message::Vote(_)) && it.route.to.replica == ReplicaId(4)
    });
    let before = cluster.status(OLD).certified;
    let mut certified_after = |generations: Option<Box<Generations>>| {
        for from in [0, 1, 3] {
            let route = Route { from: first_life(from), to: first_life(OLD), ..informed.route };
            cluster.tell(
                OLD,
                Envelope { route, generations: generations.clone(), ..informed.clone() },
            );
        }
        cluster.status(OLD).certified
    };
    assert_eq!(certified_after(informed.generations.clone()), before);
    assert!(certified_after(None) > before, "nothing else is wrong with these votes");
}

/// Replica 4 has missed the new generation. It gets replica 3's election vote, and no heartbeat that tells of it.
#[test]
fn no_election_joins_the_old_process_to_a_peer_that_knows_of_the_new_one() {
    let mut cluster = Cluster::replaced();
    let Status { term, ordered_term, ordered, .. } = cluster.status(4);
    let end = BlockId { term: ordered_term, height: ordered };
    let kind = RaftKind::ElectionVote(ElectionVote { candidate: ReplicaId(4), end });
    let message = Message::Raft(RaftMessage { term: term.next(), kind });
    let election_vote = |from, to| {
        Route {
            from: first_life(from),
            to: first_life(to),
            timeline: Term(0),
            epoch: Default::default(),
        }
        .carry(message.clone())
    };
    // A replica that hears of an election vote casts the same one.
    cluster.tell(3, election_vote(1, 3));
    let informed =
        cluster.next_sent(&[3], |it| it.message == message && it.route.to == first_life(4));
    let mut leads_after = |election_vote| {
        cluster.tell(4, election_vote);
        (0..4).for_each(|_| drop(cluster.step(&[], |_| true)));
        cluster.status(4).leader == Some(ReplicaId(4))
    };
    for election_vote in [election_vote(OLD, 4), informed, election_vote(OLD, 4)] {
        assert!(!leads_after(election_vote));
    }
    assert!(leads_after(election_vote(1, 4)));
}

/// The leader gets both barriers at once. With equal generations, neither process would be fenced.
#[test]
fn a_block_that_holds_the_barriers_of_two_processes_gives_no_generation() {
    let mut cluster = Cluster::new();
    cluster.run(&[0, 1, 3, 4], 5);
    let shared = cluster.blocks(0);
    cluster.machines[OLD] = Machine::one_of(5, 2, Incarnation(50), disk(Unknown));
    let of_old = cluster.next_sent(&[0, 1, OLD, 3, 4], is_barrier_of_2);
    cluster.machines.push(Machine::one_of(5, 2, Incarnation(99), disk(Stale)));
    let of_new = cluster.next_sent(&[0, 1, 3, 4, NEW], is_barrier_of_2);
    let leader = of_new.route.to.replica.index();
    cluster.tell(leader, of_new.route.carry(of_old.message));
    cluster.tell(leader, of_new);
    cluster.run(&[0, 1, 3, 4, NEW], 10);
    let shared = cluster.machines[0].history[shared].executed.clone();
    assert_eq!(shared.body.parcels.len(), 2);
    assert!(cluster.status(NEW).serving);
    assert!(cluster.generation_of(NEW) > generation_at(shared.block.id));
}

/// Each process finds the same highest term in a recovery round, and a generation is made of that alone.
#[test]
fn two_processes_whose_rounds_overlap_do_not_take_the_same_generation() {
    let mut cluster = Cluster::new();
    cluster.run(&[0, 1, 2, 3, 4], 5);
    cluster.run(&[0, 1, 3, 4], 2);
    cluster.machines[OLD] = Machine::one_of(5, 2, Incarnation(50), disk(Unknown));
    cluster.machines.push(Machine::one_of(5, 2, Incarnation(99), disk(Stale)));
    // Its barrier is lost, so it begins a round. It is cut off as it sends the first such message.
    let mut run_until = |process, is_last: &dyn Fn(&Message) -> bool| {
        let has_sent = Cell::new(false);
        while !has_sent.get() {
            cluster.step(&[0, 1, 3, 4, process], |it| {
                let is_own = it.route.from.replica.index() == OLD;
                has_sent.set(has_sent.get() || is_own && is_last(&it.message));
                !(is_barrier_of_2(it) || is_own && has_sent.get())
            });
        }
    };
    run_until(NEW, &|it| matches!(it, Message::RecoveryRound(RecoveryRound::Raise { .. })));
    run_until(OLD, &|it| {
        matches!(it, Message::Heartbeat(it) if it.generations[ReplicaId(2)].term == it.term
            && it.term > Term(0) && it.generations[ReplicaId(2)].height == Height(0))
    });
    cluster.run_with(&[0, 1, 3, 4, NEW], 1, |it| !is_barrier_of_2(it));
    cluster.run(&[0, 1, 3, 4, NEW], 5);
    assert!(cluster.status(NEW).serving);
    cluster.run(&[0, 1, OLD, 3, 4], 5);
    cluster.run(&[0, 1, OLD], 3);
    cluster.read(0);
    cluster.run(&[0, 1, OLD], 3);
    cluster.run(&[3, 4, NEW], 10);
    cluster.assert_one_history();
}

/// All machines have rebooted, so only a recovery round helps. Replica 2 has moved, and its old host has started it
/// too. Nobody dials that process, so it challenges its peers for ever.
#[test]
fn a_process_that_nobody_dials_does_not_keep_a_round_from_ending() {
    let mut cluster = Cluster::new();
    let start = |id| Machine::one_of(5, id, Incarnation(u64::from(id) + 1), disk(Unknown));
    cluster.machines = (0..5).map(start).collect();
    cluster.machines.push(Machine::one_of(5, 2, Incarnation(99), disk(Unknown)));
    // This stands for a network on which a round takes longer than the time between two heartbeats.
    cluster.machines.iter_mut().for_each(|it| it.sync_time = 8 * STEP);
    cluster.undialed = Some(OLD);
    cluster.run(&[0, 1, OLD, 3, 4, NEW], 30);
    let serving = [0, 1, 3, 4, NEW].map(|it| cluster.status(it).serving);
    assert_eq!(serving, [true; 5], "no recovery round has ended");
}

/// Replica 2 has moved, and its old host has started it too. The peers still believe its earlier life, and each
/// challenges only the first stranger that speaks after its own heartbeat.
#[test]
fn a_process_that_nobody_dials_does_not_keep_its_twin_from_being_believed() {
    for phase in 0..6 {
        let mut cluster = Cluster::new();
        cluster.run(&[0, 1, 2, 3, 4], 5);
        cluster.run(&[0, 1, 3, 4], 2);
        (0..phase).for_each(|_| drop(cluster.step(&[0, 1, 3, 4], |_| true)));
        cluster.machines[OLD] = Machine::one_of(5, 2, Incarnation(50), disk(Unknown));
        cluster.undialed = Some(OLD);
        cluster.run(&[0, 1, OLD, 3, 4], 3);
        cluster.machines.push(Machine::one_of(5, 2, Incarnation(99), disk(Stale)));
        cluster.run(&[0, 1, OLD, 3, 4, NEW], 30);
        assert!(cluster.status(NEW).serving, "M1: no peer has challenged the new process");
    }
}
