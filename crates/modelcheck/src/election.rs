//! Raft's elections, with votes that may be given before the candidate has asked for them.
//!
//! Any trusted replica may stand at any time, and may vote early for any other once a majority has
//! reached the term before. That covers every rule that only says who stands and when: timeouts and
//! handovers. A new way of *counting* a vote needs a step of its own here.
//!
//! A replica may also stand for a better log than its own. It copies that log over its own once a majority
//! has voted for it, and wins once it has all of it. It may have fetched the blocks long before, so any log
//! will do that some replica has ever had.

use kestrel_types::ReplicaId;

use crate::{
    Bug, Protocol,
    log::{Log, Position},
    replication,
    state::{Cluster, EarlyVotes, Stage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Stand(u8),
    /// The candidate asks for votes for a log that another replica has, or once had.
    StandFor {
        candidate: u8,
        end: Position,
    },
    /// The candidate writes that log, or as much of it as it can before a crash.
    Copy {
        candidate: u8,
        log: Log,
    },
    RequestVote {
        candidate: u8,
        voter: u8,
    },
    /// The vote is for a term that the candidate has not entered, and for a log that some replica has.
    VoteEarly {
        candidate: u8,
        voter: u8,
        term: u8,
        end: Position,
    },
    /// The votes may be old by now, and their senders' disks gone.
    Win {
        candidate: u8,
        cuts_block: bool,
    },
}

pub(crate) fn steps(protocol: &Protocol, cluster: &Cluster, offer: &mut impl FnMut(Step)) {
    for candidate in protocol.ids().filter(|id| cluster[*id].is_trusted()) {
        let replica = &cluster[candidate];
        let voters = || protocol.peers(candidate).filter(|id| cluster[*id].is_trusted());
        if replica.disk.term < protocol.bounds.terms {
            offer(Step::Stand(candidate));
            let ends = past_logs(cluster).map(|log| log.end());
            ends.filter(|end| *end > replica.disk.log.end() && end.term <= replica.disk.term)
                .for_each(|end| offer(Step::StandFor { candidate, end }));
            for term in replica.disk.term + 1..=early_term_max(protocol, cluster) {
                for end in protocol.ids().map(|owner| cluster[owner].disk.log.end()) {
                    voters()
                        .for_each(|voter| offer(Step::VoteEarly { candidate, voter, term, end }));
                }
            }
        }
        if replica.stage != Stage::Candidate {
            continue;
        }
        let has_votes = replica.votes.len() + 1 >= protocol.majority().into();
        let has_log = replica.disk.log.end() == replica.stands_for;
        if has_votes && (has_log || protocol.has(Bug::WinBeforeCopying)) {
            let cuts_block = replica.disk.log.height() < protocol.bounds.blocks;
            offer(Step::Win { candidate, cuts_block });
        }
        if !has_log && (has_votes || protocol.has(Bug::CopyWithoutVotes)) {
            let fits = |log: &Log| log.end() == replica.stands_for || protocol.has(Bug::CopyAnyLog);
            let parts = past_logs(cluster).filter(fits).flat_map(prefixes);
            parts.for_each(|log| offer(Step::Copy { candidate, log }));
        }
        voters().for_each(|voter| offer(Step::RequestVote { candidate, voter }));
    }
}

pub(crate) fn take(protocol: &Protocol, cluster: &mut Cluster, step: Step) {
    match step {
        Step::Stand(id) => stand(protocol, cluster, id, cluster[id].disk.log.end()),
        Step::StandFor { candidate, end } => stand(protocol, cluster, candidate, end),
        Step::Copy { candidate, log } => {
            let before = cluster[candidate].disk;
            cluster[candidate].disk.log.adopt(log);
            let after = cluster[candidate].disk.log;
            for block in before.log.blocks().filter(|it| after.through(it.height).end() != *it) {
                let terms = &mut cluster.replaced_since[..before.term.into()];
                terms.iter_mut().for_each(|replaced| replaced.insert(block));
            }
        }
        Step::RequestVote { candidate, voter } => {
            let (term, end) = (cluster[candidate].disk.term, cluster[candidate].stands_for);
            if grants(cluster, voter, term, end) {
                cluster[candidate].votes.set(ReplicaId(voter), true);
            }
        }
        Step::VoteEarly { candidate, voter, term, end } => {
            if grants(cluster, voter, term, end) {
                let early = &mut cluster[candidate].early_votes;
                if (early.term, early.end) != (term, end) {
                    *early = EarlyVotes { term, end, ..EarlyVotes::default() };
                }
                early.voters.set(ReplicaId(voter), true);
            }
        }
        Step::Win { candidate, cuts_block } => {
            let term = 1 << cluster[candidate].disk.term;
            cluster.led_twice |= cluster.terms_led & term != 0;
            cluster.terms_led |= term;
            cluster[candidate].enter(Stage::Leader);
            if cuts_block {
                replication::take(cluster, replication::Step::Cut(candidate));
            }
        }
    }
}

/// Records the leaders' logs, if candidates may copy them.
pub(crate) fn remember_logs(protocol: &Protocol, cluster: &mut Cluster) {
    let leaders = cluster.replicas.iter().filter(|it| it.stage == Stage::Leader);
    for disk in leaders.map(|it| it.disk).filter(|_| protocol.bounds.copying) {
        if disk.log.end().term == disk.term {
            cluster.leaders_logs[usize::from(disk.term - 1)] = disk.log;
        }
    }
}

/// Every log that a replica can ever have had.
fn past_logs(cluster: &Cluster) -> impl Iterator<Item = Log> {
    let of_own_term = |log: Log| prefixes(log).filter(move |it| it.end().term == log.end().term);
    cluster.leaders_logs.into_iter().flat_map(of_own_term)
}

fn prefixes(log: Log) -> impl Iterator<Item = Log> {
    (1..=log.height()).map(move |height| log.through(height))
}

fn stand(protocol: &Protocol, cluster: &mut Cluster, id: u8, end: Position) {
    let (term, early) = (cluster[id].disk.term + 1, cluster[id].early_votes);
    let is_for_log = early.end == end || protocol.has(Bug::VoteForAnyLaterLog) && early.end < end;
    let counts = is_for_log && early.term == term;
    cluster[id].raise_term(term);
    cluster[id].disk.has_voted = true;
    cluster[id].enter(Stage::Candidate);
    cluster[id].stands_for = end;
    cluster[id].votes = Some(early.voters).filter(|_| counts).unwrap_or_default();
}

/// The last term in which an early vote may be given. The first vote in a term takes a majority's
/// pre-votes from the term before, or that term's leader, so a majority has reached that one.
fn early_term_max(protocol: &Protocol, cluster: &Cluster) -> u8 {
    if !protocol.bounds.early_votes {
        return 0;
    }
    let terms = || protocol.ids().map(|id| cluster[id].disk.term);
    let has_majority = |term: &u8| {
        let reached = protocol.ids().filter(|id| cluster[*id].disk.term >= *term);
        reached.count() >= protocol.majority().into()
    };
    let last = match protocol.has(Bug::VoteWithoutPreVotes) {
        true => terms().max(),
        false => terms().filter(has_majority).max(),
    };
    protocol.bounds.terms.min(last.unwrap_or_default() + 1)
}

/// Has the voter give its vote in `term` to a log that ends at `end`, if Raft allows that.
fn grants(cluster: &mut Cluster, voter: u8, term: u8, end: Position) -> bool {
    cluster[voter].raise_term(term);
    let disk = &mut cluster[voter].disk;
    let grants = disk.term == term && !disk.has_voted && end >= disk.log.end();
    disk.has_voted |= grants;
    grants
}
