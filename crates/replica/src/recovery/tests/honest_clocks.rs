//! Seven honest replicas go on after faults of their clocks, although each judges the others' times.

use std::time::Duration;

use kestrel_types::{DiskState::Current, *};

use super::{
    elapsed::empty_batch,
    replicas::{Machine, SECOND, disk},
};
use crate::*;

const STEP: Duration = Duration::from_millis(20);
const HOUR: Duration = Duration::from_hours(1);

struct Cluster {
    machines: [Machine; 7],
    now: Duration,
    /// What each wall clock said when `now` was zero.
    walls: [Duration; 7],
    is_running: [bool; 7],
    loses_appends: bool,
}

impl Cluster {
    fn new() -> Self {
        let start = |id| Machine::one_of(7, id as u8, Incarnation(id as u64 + 1), disk(Current));
        let mut cluster = Self {
            machines: std::array::from_fn(start),
            now: Duration::ZERO,
            walls: [10 * HOUR; 7],
            is_running: [true; 7],
            loses_appends: false,
        };
        cluster.run(3 * SECOND);
        assert!(cluster.settles_within(5));
        cluster
    }

    fn clock(&self, id: usize) -> Clock {
        Clock { wall: Clock::at(self.now + self.walls[id]).wall, ..Clock::at(self.now) }
    }

    fn tell(&mut self, id: usize, event: Event) {
        let clock = self.clock(id);
        if self.is_running[id] {
            self.machines[id].replica.handle(clock, event);
        }
    }

    fn run(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.now < until {
            self.now += STEP;
            let mut sent = Vec::new();
            for id in (0..7).filter(|id| self.is_running[*id]) {
                let clock = self.clock(id);
                sent.extend(self.machines[id].step(clock));
            }
            for envelope in sent {
                let is_append =
                    matches!(&envelope.message, Message::Raft(it) if it.carries_blocks());
                if !(is_append && self.loses_appends) {
                    self.tell(envelope.route.to.replica.index(), Event::Message(envelope));
                }
            }
        }
    }

    /// Whether a block becomes final at the first replica, which takes a batch each second.
    fn settles_within(&mut self, seconds: u32) -> bool {
        let before = self.machines.iter().map(|it| it.history.len()).max();
        (0..seconds).any(|_| {
            self.tell(0, empty_batch());
            self.run(SECOND);
            Some(self.machines[0].history.len()) > before
        })
    }
}

#[test]
fn a_block_that_was_held_up_for_hours_does_not_stop_the_four_that_are_left() {
    let mut cluster = Cluster::new();
    cluster.is_running[4..].fill(false);
    assert!(cluster.settles_within(10));
    cluster.loses_appends = true;
    assert!(!cluster.settles_within(2));
    cluster.now += 20 * HOUR;
    assert!(!cluster.settles_within(40));
    cluster.loses_appends = false;
    assert!(cluster.settles_within(20));
    assert!(cluster.settles_within(2));
}

/// Three replicas are down, and the leader holds a block that it cut while all clocks were an hour ahead.
fn with_a_block_from_clocks_that_were_ahead() -> Cluster {
    let mut cluster = Cluster::new();
    let right = cluster.walls;
    cluster.is_running[4..].fill(false);
    cluster.run(5 * SECOND);
    (cluster.walls, cluster.loses_appends) = (right.map(|it| it + HOUR), true);
    cluster.run(SECOND / 2);
    cluster.walls = right;
    cluster.run(SECOND / 2);
    cluster
}

#[test]
fn a_block_from_clocks_that_were_all_ahead_is_accepted_after_their_correction() {
    for held_up_s in [0, 600] {
        let mut cluster = with_a_block_from_clocks_that_were_ahead();
        assert!(!cluster.settles_within(held_up_s));
        cluster.loses_appends = false;
        assert!(cluster.settles_within(20), "{held_up_s} s");
        assert!((0..400).all(|_| cluster.settles_within(2)), "{held_up_s} s");
    }
}

/// The stall is in docs/known-issues.md: such a voter cannot tell that block from a thief's. The rest is the runbook.
#[test]
fn voters_that_restart_after_the_correction_refuse_that_block_until_no_four_agree() {
    let mut cluster = with_a_block_from_clocks_that_were_ahead();
    let right = cluster.walls;
    for id in 0..4 {
        let clock = cluster.clock(id);
        let status = cluster.machines[id].replica.status(clock);
        if status.ordered == status.final_header.height {
            cluster.machines[id].restart_as_one_of(7, clock);
        }
    }
    cluster.run(3 * SECOND);
    cluster.loses_appends = false;
    assert!(!cluster.settles_within(200), "the known issue is gone");

    cluster.walls = std::array::from_fn(|id| right[id] - id as u32 * 10 * SECOND);
    assert!(cluster.settles_within(100));
    cluster.walls = right;
    cluster.run(3 * SECOND);
    assert!(cluster.settles_within(5));
}
