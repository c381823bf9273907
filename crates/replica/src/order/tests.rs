//! A follower's handling of appends, for every pair of short logs.

use kestrel_types::{Header, ReplicaSet, RulesSet};

use super::*;
use crate::log::{Chain, EarlierHeaders};

const TERM: Term = Term(3);
const LENGTH_MAX: usize = 4;

/// Every log of up to three terms, as the term at each height from zero on.
fn logs() -> Vec<Vec<u64>> {
    let mut logs = vec![vec![0]];
    for nth in 0.. {
        let Some(log) = logs.get(nth).filter(|it| it.len() <= LENGTH_MAX).cloned() else { break };
        let terms = log[log.len() - 1].max(1)..=TERM.0;
        logs.extend(terms.map(|term| [&log[..], &[term]].concat()));
    }
    logs
}

fn id(log: &[u64], height: usize) -> BlockId {
    BlockId { term: Term(log[height]), height: Height(height as u64) }
}

fn blocks(log: &[u64], after: usize, last: usize) -> Vec<Block> {
    (after + 1..=last).map(|height| Block { id: id(log, height), bytes: Bytes::new() }).collect()
}

/// It holds nothing up to `base`, which is final.
fn follower(log: &[u64], base: usize, committed: usize) -> Order {
    let BlockId { term, height } = id(log, base);
    let header = Header { term, height, ..Header::default() };
    let held = blocks(log, base, log.len() - 1);
    let chain = Chain::new(header, held, RulesSet::KNOWN, Default::default());
    let hard_state = HardState { term: TERM, voted_for: None };
    let log = Log::new(hard_state, chain, EarlierHeaders::new(None, Vec::new()), true);
    let mut order = Order::new(ReplicaId(0), ReplicaSet::first(3), &log, &Tuning::default());
    order.node.raft.raft_log.commit_to(committed as u64);
    order
}

/// Every run of heights within these, as the height before it and its last.
fn runs(last: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..=last).flat_map(move |low| (low..=last).map(move |high| (low, high)))
}

/// The leader may also contradict what is committed, or be of an earlier term, and must then change nothing.
#[test]
fn an_append_that_begins_below_the_commit_index_does_what_raft_says() {
    let logs = logs();
    for (own, theirs) in logs.iter().flat_map(|own| logs.iter().map(move |theirs| (own, theirs))) {
        let shared = own.iter().zip(theirs).take_while(|(own, theirs)| own == theirs).count() - 1;
        if own.iter().zip(theirs).skip(shared + 1).any(|(own, theirs)| own == theirs) {
            // No two logs meet again once they have parted.
            continue;
        }
        let appends = runs(theirs.len() - 1).flat_map(|run| [(run, TERM), (run, Term(2))]);
        for ((parent, last), term) in appends.filter(|((_, last), term)| theirs[*last] <= term.0) {
            for (base, committed) in runs(own.len() - 1) {
                let case = format!("{own:?} {base} {committed}, {theirs:?} {parent} {last} {term}");
                let mut order = follower(own, base, committed);
                let (blocks, commit) = (blocks(theirs, parent, last), Height(LENGTH_MAX as u64));
                let kind = RaftKind::Append { parent: id(theirs, parent), blocks, commit };
                order.receive(ReplicaId(1), RaftMessage { term, kind });

                let fits = term == TERM && parent.max(committed) <= shared && last >= committed;
                let expected = if fits && last > shared { &theirs[..=last] } else { own };
                let raft = &order.node.raft;
                let terms = base as u64..=raft.raft_log.last_index();
                let terms = Vec::from_iter(terms.map(|it| raft.raft_log.term(it).unwrap()));
                assert_eq!(terms, expected[base..], "{case}");
                let reached = if fits { last } else { committed } as u64;
                assert_eq!(raft.raft_log.committed, reached, "{case}");
                if term == TERM && committed <= shared {
                    let [answer] = &raft.msgs[..] else { panic!("{case}") };
                    assert_eq!(answer.reject, parent > shared, "{case}");
                    assert!(answer.reject || answer.index == reached, "{case}");
                }
            }
        }
    }
}

/// H14: they move the probe below what has matched, where raft-rs sees no progress in any answer.
#[test]
fn a_leader_streams_again_after_two_rejections_that_come_behind_a_later_acknowledgement() {
    let (log, held, peer, term) = ([0, 1, 1, 1, 1, 1], 3, ReplicaId(1), Term(TERM.0 + 1));
    let mut order = follower(&log, 0, 0);
    order.stand(term);
    [ReplicaId(0), peer].into_iter().for_each(|voter| order.count(voter));
    let progress = |order: &Order| order.node.raft.prs().get(raft_id(peer)).unwrap().clone();
    // What a follower that holds so many blocks says to an empty append.
    let answer = |parent: usize, held: usize| {
        let (height, hint) = (Height(parent as u64), id(&log, held));
        let kind = match parent <= held {
            true => RaftKind::Appended { height },
            false => RaftKind::Mismatch { height, hint },
        };
        RaftMessage { term, kind }
    };
    for message in [answer(held, held), answer(held + 1, held - 1), answer(held, held - 1)] {
        order.receive(peer, message);
    }
    let stuck = progress(&order);
    assert_eq!((stuck.state, stuck.matched, stuck.next_idx), (ProgressState::Probe, 3, 3));

    order.receive(peer, answer(held - 1, held));
    let resumed = progress(&order);
    assert_eq!(resumed.state, ProgressState::Replicate);
    assert!(resumed.next_idx > order.end().height.0, "all blocks are sent");
}
