//! One of three whole replicas lies about the time, in every message that it sends.

use std::time::Duration;

use kestrel_types::*;

use super::{
    elapsed::{empty_batch, leader_of, start},
    replicas::{Machine, SECOND, STEP},
};
use crate::*;

const SECOND_US: u64 = 1_000_000;
const YEAR_US: u64 = 365 * 86_400 * SECOND_US;

struct Cluster {
    machines: [Machine; 3],
    now: Duration,
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self { machines: [0, 1, 2].map(start), now: Duration::ZERO };
        cluster.run(10, 0, |_| ());
        cluster
    }

    /// The replica after the `liar` takes ten batches a second.
    fn run(&mut self, seconds: u32, liar: usize, lie: impl Fn(&mut Message)) {
        for step in 0..seconds * 200 {
            self.now += STEP;
            let clock = Clock::at(self.now);
            if step % 20 == 0 {
                self.machines[(liar + 1) % 3].replica.handle(clock, empty_batch());
            }
            let sent = Vec::from_iter(self.machines.iter_mut().flat_map(|it| it.step(clock)));
            for mut envelope in sent {
                if envelope.route.from.replica.index() == liar {
                    lie(&mut envelope.message);
                }
                let to = envelope.route.to.replica.index();
                self.machines[to].replica.handle(clock, Event::Message(envelope));
            }
        }
    }

    /// By how many seconds the final date and elapsed time are ahead, at a replica other than the `liar`.
    fn leads(&self, liar: usize) -> [i64; 2] {
        let history = &self.machines[(liar + 1) % 3].history;
        let times = history.iter().filter_map(|it| it.executed.block.times());
        let date = history.last().unwrap().executed.header.time.0;
        [date, times.map(|it| it.elapsed_us).sum()]
            .map(|us| (us as i64 - self.now.as_micros() as i64) / SECOND_US as i64)
    }
}

fn restamp(block: &mut Block, edit: fn(&mut BlockTime)) {
    if let Ok((mut times, rest)) = codec::decode_prefix::<BlockTime>(&block.bytes) {
        edit(&mut times);
        block.bytes = [&codec::encode(&times), rest].concat().into();
    }
}

/// Returns the leads after the leader has altered its blocks for so long. It executes them as altered, and
/// must have been replaced by the end.
fn under_a_lying_leader(seconds: u32, edit: fn(&mut BlockTime)) -> [i64; 2] {
    let mut cluster = Cluster::new();
    let liar = leader_of(&cluster.machines, cluster.now);
    let last = cluster.machines[liar].history.last().unwrap().executed.header.id();
    let alter = move |block: &mut Block| {
        if block.id.term == last.term && block.id.height.0 > last.height.0 + 2 {
            restamp(block, edit);
        }
    };
    cluster.machines[liar].alter = Some(Box::new(alter));
    cluster.run(seconds, liar, |message| {
        if let Message::Raft(RaftMessage { kind: RaftKind::Append { blocks, .. }, .. }) = message {
            blocks.iter_mut().for_each(alter);
        }
    });
    let honest = &cluster.machines[(liar + 1) % 3];
    assert!(honest.history.last().unwrap().executed.header.term > last.term);
    cluster.leads(liar)
}

#[test]
fn a_leader_that_moves_either_time_far_ahead_is_replaced_and_leaves_no_trace() {
    assert_eq!(under_a_lying_leader(5, |it| it.time.0 += 91 * SECOND_US), [0, 0]);
    assert_eq!(under_a_lying_leader(5, |it| it.elapsed_us += 91 * SECOND_US), [0, 0]);
    assert_eq!(under_a_lying_leader(5, |it| (it.time.0, it.elapsed_us) = (!0, !0)), [0, 0]);
}

#[test]
fn small_lies_do_not_add_up() {
    let [_, elapsed] = under_a_lying_leader(20, |it| it.elapsed_us += SECOND_US);
    assert!((1..=90).contains(&elapsed), "{elapsed}");
    let [date, _] = under_a_lying_leader(20, |it| it.time.0 = 10 * (it.time.0 - 9 * SECOND_US));
    assert!((1..=90).contains(&date), "{date}");
}

#[test]
fn a_leader_that_holds_the_date_back_is_replaced() {
    assert_eq!(under_a_lying_leader(125, |it| it.time = Timestamp(1))[0], 0);
}

#[test]
fn a_followers_reports_move_an_honest_leaders_times_by_seconds_at_most() {
    let mut cluster = Cluster::new();
    let leader = leader_of(&cluster.machines, cluster.now);
    let liar = (leader + 1) % 3;
    let term = |it: &Cluster| it.machines[leader].history.last().unwrap().executed.header.term;
    let first_term = term(&cluster);
    for _ in 0..30 {
        cluster.machines[liar].replica.handle(Clock::at(cluster.now), empty_batch());
        cluster.run(1, liar, |message| match message {
            Message::Heartbeat(it) => {
                (it.time.wall, it.time.date_min) = (Timestamp(YEAR_US), Some(Timestamp(YEAR_US)));
                it.time.stamp_age_us = YEAR_US;
            }
            Message::Forward(it) => it.date_min = Timestamp(YEAR_US),
            _ => {}
        });
    }
    let leads = cluster.leads(liar);
    assert!(leads.iter().all(|it| (0..=11).contains(it)), "{leads:?}");
    assert_eq!(term(&cluster), first_term, "no voter has had to refuse the leader");
}

/// Each of these appends is plausible alone. They come last first, so that Raft keeps them until the first fits.
#[test]
fn no_vote_goes_to_times_that_reached_the_log_unjudged() {
    for (count, gets_votes) in [(1, true), (3, false)] {
        let mut cluster = Cluster::new();
        let liar = leader_of(&cluster.machines, cluster.now);
        let (victim, clock) = ((liar + 1) % 3, Clock::at(cluster.now + SECOND / 20));
        let mut sent = cluster.machines[liar].step(clock).into_iter();
        let route = sent.find(|it| it.route.to.replica.index() == victim).unwrap().route;
        let victim = &mut cluster.machines[victim];
        let BlockId { term, height } = victim.history.last().unwrap().executed.header.id();
        let id = |nth| BlockId { term, height: Height(height.0 + nth) };
        let times = BlockTime { time: clock.wall, elapsed_us: 80 * SECOND_US };
        for nth in (0..count).rev() {
            let blocks = vec![Block { id: id(nth + 1), bytes: Block::pack(times, &[0; 32], &[]) }];
            let kind = RaftKind::Append { parent: id(nth), blocks, commit: height };
            let append = route.carry(Message::Raft(RaftMessage { term, kind }));
            victim.replica.handle(clock, Event::Message(append));
        }
        let later = |step| Clock::at(clock.monotonic + step * STEP);
        let mut sent = (0..10).flat_map(|step| victim.step(later(step)));
        let is_new = |it: &Message| matches!(it, Message::Vote(it) if it.claim.block == id(count));
        assert_eq!(sent.any(|it| is_new(&it.message)), gets_votes);
    }
}

/// Replica 4 follows the observer 3, and hears every voter too.
#[test]
fn a_stolen_observer_keeps_no_follower_on_an_old_state() {
    let (source, follower) = (ReplicaId(3), 4);
    let (mut machines, mut now) = ([0, 1, 2, 3, 4].map(start), Duration::ZERO);
    let config = Config {
        id: ReplicaId(4),
        incarnation: Incarnation(5),
        entropy: [4; 32],
        signer: Box::new(|_, _| None),
        verifier: std::sync::Arc::new(super::replicas::Credulous(3)),
        supported_rules: RulesSet::RELEASED,
        tuning: Tuning { source: Some(source), ..Tuning::default() },
    };
    let disk = super::replicas::disk(DiskState::Current);
    machines[follower].replica = Replica::new(config, disk, Clock::default());
    // Runs for 15 s, in which the source may claim a false final height. Returns a voter's status and the follower's.
    let mut run = |claimed: Option<Height>| {
        for step in 0..3000 {
            now += STEP;
            let clock = Clock::at(now);
            if step % 20 == 0 {
                machines[0].replica.handle(clock, empty_batch());
            }
            for mut envelope in Vec::from_iter(machines.iter_mut().flat_map(|it| it.step(clock))) {
                if let (Message::Heartbeat(it), Some(height)) = (&mut envelope.message, claimed)
                    && envelope.route.from.replica == source
                {
                    it.final_height = height;
                }
                let to = envelope.route.to.replica.index();
                machines[to].replica.handle(clock, Event::Message(envelope));
            }
            for observer in &mut machines[3..] {
                let archived = Height(observer.history.len() as u64);
                observer.replica.handle(clock, Event::Archived(archived));
            }
        }
        [0, follower].map(|id| machines[id].replica.status(Clock::at(now)))
    };
    let [_, honest] = run(None);
    assert!(honest.serving && honest.source == Some(source));
    let [voter, _] = run(Some(honest.final_header.height));
    let [_, misled] = run(Some(honest.final_header.height));
    assert!(
        misled.serving && misled.final_header.height >= voter.final_header.height,
        "an observer is current on an old state"
    );
}
