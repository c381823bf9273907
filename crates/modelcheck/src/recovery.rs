//! How a replica that has started comes to be trusted.

use crate::{
    Bug, Protocol,
    log::Position,
    state::{Cluster, Disk, Provenance, Replica, Stage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Carries the sender's generations, and whether it is trusted or has a boot marker.
    Heartbeat {
        from: u8,
        to: u8,
    },
    /// The replica sees its barrier become final under the certificate of this block.
    Barrier {
        replica: u8,
        block: Position,
    },
    BeginRound(u8),
    /// A peer answers the question of the present phase of a recovery round.
    Answer {
        replica: u8,
        peer: u8,
    },
    /// The replica copies the best log up to this height.
    Copy {
        replica: u8,
        height: u8,
    },
    /// The replica has all that its stage needs, and goes on to the next.
    Advance(u8),
    Vouch(u8),
}

pub(crate) fn steps(protocol: &Protocol, cluster: &Cluster, offer: &mut impl FnMut(Step)) {
    let is_lost = |id: &u8| cluster[*id].disk.provenance == Provenance::WentBack;
    let may_begin = protocol.ids().filter(is_lost).count() < protocol.majority().into()
        || protocol.has(Bug::EmptyMajority);
    for id in protocol.ids() {
        let replica = &cluster[id];
        let tells = |from: &u8| {
            replica.counts_heartbeats()
                || cluster[*from].disk.generations != replica.disk.generations
        };
        protocol.peers(id).filter(tells).for_each(|from| offer(Step::Heartbeat { from, to: id }));
        if let Some(fresh) = replica.fresh.filter(|_| replica.stage != Stage::Confirming) {
            let passes = |it: &Position| fresh.contains(*it) && cluster.certified.contains(*it);
            let blocks = cluster.settled.blocks().filter(passes);
            blocks.for_each(|block| offer(Step::Barrier { replica: id, block }));
        }
        // A round that would need a term beyond the bounds can only wait for ever.
        let has_room = |id: u8| cluster[id].disk.term < protocol.bounds.terms;
        match replica.stage {
            Stage::Waiting if may_begin && has_room(id) => offer(Step::BeginRound(id)),
            Stage::Asking { .. } | Stage::Raising { .. } => {
                let silent = protocol.peers(id).filter(|peer| !replica.answered.contains(*peer));
                let is_raising = matches!(replica.stage, Stage::Raising { .. });
                let useful = silent.filter(|peer| is_raising || has_room(*peer));
                useful.for_each(|peer| offer(Step::Answer { replica: id, peer }));
            }
            Stage::Copying { best, owner, .. } if replica.disk.log.end() < best => {
                let source = Some(cluster[owner].disk.log).filter(|log| log.end() >= best);
                let heights = 1..=source.unwrap_or_default().height();
                heights.for_each(|height| offer(Step::Copy { replica: id, height }));
            }
            _ => {}
        }
        if may_advance(protocol, replica) {
            offer(Step::Advance(id));
        }
        if protocol.bounds.vouching && !replica.is_trusted() && !replica.has_forgotten {
            offer(Step::Vouch(id));
        }
    }
}

fn may_advance(protocol: &Protocol, replica: &Replica) -> bool {
    let (answers, majority) = (replica.answered.len(), protocol.majority());
    let by_all = answers + 1 == protocol.bounds.replicas;
    match replica.stage {
        Stage::Confirming => answers + 1 >= majority || protocol.has(Bug::MarkerAlone),
        Stage::Asking { .. } | Stage::Raising { .. } => by_all,
        Stage::Copying { best, .. } => replica.disk.log.end() >= best,
        Stage::Announcing { .. } => {
            let needed = majority - u8::from(protocol.has(Bug::AnnounceToFew));
            replica.answered_trusted.len() >= needed || by_all
        }
        _ => false,
    }
}

pub(crate) fn take(protocol: &Protocol, cluster: &mut Cluster, step: Step) {
    match step {
        Step::Heartbeat { from, to } => {
            let sender = cluster[from];
            hear(protocol, (to, &mut cluster[to]), (from, &sender));
        }
        Step::Barrier { replica: id, block } => {
            let blocks = cluster.settled.through(block.height);
            let replica = &mut cluster[id];
            replica.pull(blocks);
            renew(id, replica, block);
            if !replica.is_trusted() {
                replica.enter(Stage::Announcing { term: replica.disk.term });
            }
        }
        Step::BeginRound(id) => {
            let above = cluster[id].disk.term;
            cluster[id].enter(Stage::Asking { above });
        }
        Step::Answer { replica, peer } => answer(protocol, cluster, replica, peer),
        Step::Copy { replica, height } => {
            let Stage::Copying { owner, .. } = cluster[replica].stage else { unreachable!() };
            let blocks = cluster[owner].disk.log.through(height);
            cluster[replica].pull(blocks);
        }
        Step::Advance(id) => advance(id, &mut cluster[id]),
        Step::Vouch(id) => {
            let replica = &mut cluster[id];
            // The operator has made sure that any host which the replica has left is off.
            replica.spare = replica.spare.map(Disk::rebooted);
            trust(replica);
        }
    }
}

fn hear(protocol: &Protocol, (me, replica): (u8, &mut Replica), (from, sender): (u8, &Replica)) {
    let (theirs, own) = (sender.disk.generations, usize::from(me));
    let is_superseded = theirs[own] > replica.disk.generations[own] && !replica.is_trusted();
    if is_superseded && replica.disk.provenance != Provenance::WentBack {
        replica.disk.provenance = Provenance::WentBack;
        replica.enter(Stage::Waiting);
    }
    let counts_heartbeats = replica.counts_heartbeats();
    let checks_currency = !protocol.has(Bug::StaleHeartbeat);
    for id in protocol.ids() {
        let (known, theirs) =
            (&mut replica.disk.generations[usize::from(id)], theirs[usize::from(id)]);
        if theirs > *known && counts_heartbeats && checks_currency {
            replica.answered.set(id, false);
            replica.answered_trusted.set(id, false);
        }
        *known = theirs.max(*known);
    }
    let known = replica.disk.generations;
    let is_current = theirs[usize::from(from)] == known[usize::from(from)] || !checks_currency;
    match replica.stage {
        Stage::Confirming => {
            let remembers = sender.is_trusted() || sender.stage == Stage::Confirming;
            replica.answered.set(from, is_current && remembers);
        }
        Stage::Announcing { .. } => {
            let has_it = is_current && theirs[own] == known[own];
            replica.answered.set(from, has_it);
            replica.answered_trusted.set(from, has_it && sender.is_trusted());
        }
        _ => {}
    }
}

fn answer(protocol: &Protocol, cluster: &mut Cluster, id: u8, peer: u8) {
    cluster[id].answered.set(peer, true);
    cluster[id].stage = match cluster[id].stage {
        Stage::Asking { above } => Stage::Asking { above: above.max(cluster[peer].disk.term) },
        Stage::Raising { above, term, best, owner } => {
            cluster[peer].raise_term(above + 1);
            let disk = cluster[peer].disk;
            let is_better = match protocol.has(Bug::LongestLog) {
                true => disk.log.height() > best.height,
                false => disk.log.end() > best,
            };
            let (best, owner) = if is_better { (disk.log.end(), peer) } else { (best, owner) };
            Stage::Raising { above, term: term.max(disk.term), best, owner }
        }
        _ => unreachable!("only a recovery round asks"),
    };
}

fn advance(id: u8, replica: &mut Replica) {
    match replica.stage {
        Stage::Confirming => trust(replica),
        Stage::Asking { above } => {
            replica.raise_term(above + 1);
            let (term, best) = (replica.disk.term, replica.disk.log.end());
            replica.enter(Stage::Raising { above, term, best, owner: id });
        }
        Stage::Raising { above, term, best, owner } => {
            replica.enter(Stage::Copying { above, term, best, owner });
        }
        Stage::Copying { above, term, .. } => {
            renew(id, replica, Position { term: above + 1, height: 0 });
            replica.enter(Stage::Announcing { term });
        }
        Stage::Announcing { term } => {
            replica.raise_term(term);
            replica.disk.has_voted = true;
            (replica.has_forgotten, replica.disk.is_superseded) = (false, false);
            trust(replica);
        }
        _ => unreachable!("no other stage waits for answers"),
    }
}

fn renew(id: u8, replica: &mut Replica, generation: Position) {
    let own = &mut replica.disk.generations[usize::from(id)];
    (*own, replica.fresh) = (generation.max(*own), None);
}

fn trust(replica: &mut Replica) {
    if let Some(left) = replica.spare.as_mut().filter(|it| it.provenance == Provenance::Marked) {
        left.is_superseded = true;
    }
    replica.disk.provenance = Provenance::Marked;
    replica.enter(Stage::Follower);
}
