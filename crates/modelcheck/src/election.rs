//! Raft's elections.
//!
//! Any trusted replica may stand at any time. That covers every rule that only says who stands and
//! when: timeouts, pre-votes, handovers, and a successor that skips the pre-vote. A new way of
//! *granting* a vote needs a step of its own here.

use kestrel_types::ReplicaId;

use crate::{
    Protocol, replication,
    state::{Cluster, Stage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Stand(u8),
    RequestVote {
        candidate: u8,
        voter: u8,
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
        if replica.disk.term < protocol.bounds.terms {
            offer(Step::Stand(candidate));
        }
        if replica.stage != Stage::Candidate {
            continue;
        }
        if replica.votes.len() + 1 >= protocol.majority().into() {
            let cuts_block = replica.disk.log.height() < protocol.bounds.blocks;
            offer(Step::Win { candidate, cuts_block });
        }
        let voters = protocol.peers(candidate).filter(|id| cluster[*id].is_trusted());
        voters.for_each(|voter| offer(Step::RequestVote { candidate, voter }));
    }
}

pub(crate) fn take(cluster: &mut Cluster, step: Step) {
    match step {
        Step::Stand(id) => {
            let replica = &mut cluster[id];
            (replica.disk.term, replica.disk.has_voted) = (replica.disk.term + 1, true);
            replica.enter(Stage::Candidate);
        }
        Step::RequestVote { candidate, voter } => {
            let request = cluster[candidate].disk;
            cluster[voter].raise_term(request.term);
            let disk = &mut cluster[voter].disk;
            if disk.term == request.term && !disk.has_voted && request.log.end() >= disk.log.end() {
                disk.has_voted = true;
                cluster[candidate].votes.set(ReplicaId(voter), true);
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
