//! Cutting blocks, appending them, and certifying them by a majority's signatures.

use crate::{
    Bug, Protocol,
    state::{Cluster, Stage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Cut(u8),
    /// The follower gets the leader's log up to this height.
    Append {
        leader: u8,
        follower: u8,
        height: u8,
    },
    /// A replica catches up outside Raft, on the final blocks up to this height.
    Pull {
        replica: u8,
        height: u8,
    },
}

pub(crate) fn steps(protocol: &Protocol, cluster: &Cluster, offer: &mut impl FnMut(Step)) {
    for id in protocol.ids() {
        let disk = &cluster[id].disk;
        match cluster[id].stage {
            Stage::Leader => {
                if disk.log.height() < protocol.bounds.blocks {
                    offer(Step::Cut(id));
                }
                let heeds =
                    |it: &u8| cluster[*it].is_trusted() && cluster[*it].disk.term <= disk.term;
                for follower in protocol.peers(id).filter(heeds) {
                    let append = |height| offer(Step::Append { leader: id, follower, height });
                    (1..=disk.log.height()).for_each(append);
                }
            }
            Stage::Candidate => {}
            _ => (1..=cluster.settled.height())
                .for_each(|height| offer(Step::Pull { replica: id, height })),
        }
    }
}

pub(crate) fn take(cluster: &mut Cluster, step: Step) {
    match step {
        Step::Cut(leader) => {
            let disk = &mut cluster[leader].disk;
            disk.log.push(disk.term);
            let block = disk.log.end();
            let waiting = cluster.replicas.iter_mut().flat_map(|replica| &mut replica.fresh);
            waiting.for_each(|fresh| fresh.insert(block));
        }
        Step::Append { leader, follower, height } => {
            let sent = cluster[leader].disk;
            let follower = &mut cluster[follower];
            follower.raise_term(sent.term);
            follower.enter(Stage::Follower);
            follower.disk.log.adopt(sent.log.through(height));
        }
        Step::Pull { replica, height } => {
            let blocks = cluster.settled.through(height);
            cluster[replica].pull(blocks);
        }
    }
}

/// Has every trusted replica sign all that it may, and records what that certifies. Signing later
/// would only leave less to contradict.
pub(crate) fn certify(protocol: &Protocol, cluster: &mut Cluster) {
    for id in protocol.ids() {
        let disk = cluster[id].disk;
        for block in disk.log.blocks() {
            let may_sign = block.term == disk.term || protocol.has(Bug::SignOlderTerm);
            if !cluster[id].is_trusted() || !may_sign || cluster.certified.contains(block) {
                continue;
            }
            cluster[id].signed.insert(block);
            let signers = cluster.replicas.iter().filter(|it| it.signed.contains(block));
            if signers.count() >= protocol.majority().into() {
                cluster.replicas.iter_mut().for_each(|it| it.signed.remove(block));
                cluster.certified.insert(block);
                let chain = disk.log.through(block.height);
                cluster.forked |=
                    !chain.extends(&cluster.settled) && !cluster.settled.extends(&chain);
                cluster.settled.adopt(chain);
            }
        }
    }
}
