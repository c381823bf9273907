//! How a replica that has started comes to be trusted. The rules are the replica's own
//! [`rules::Protocol`]. This module only carries its messages, in every possible order.

use kestrel_replica::recovery_protocol::{self as rules, Local, PeerState};
use kestrel_types::{DiskState, HardState, ReplicaId, ReplicaSet, Term};

use crate::{
    Protocol, faults,
    log::Position,
    state::{Cluster, Disk, Replica, Stage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Carries the sender's generations, its term, the end of its log, and whether it is trusted or has a boot marker.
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
    /// The replica goes on to the next stage, if the rules let it.
    Advance(u8),
    Vouch(u8),
}

pub(crate) fn steps(protocol: &Protocol, cluster: &Cluster, offer: &mut impl FnMut(Step)) {
    for id in protocol.ids() {
        let replica = &cluster[id];
        let stage = replica.recovery().map(|it| it.stage);
        let counts =
            matches!(stage, Some(rules::Stage::Confirming | rules::Stage::Announcing { .. }));
        let tells =
            |from: &u8| counts || cluster[*from].disk.generations != replica.disk.generations;
        protocol.peers(id).filter(tells).for_each(|from| offer(Step::Heartbeat { from, to: id }));
        if let Some(fresh) = replica.fresh.filter(|_| stage != Some(rules::Stage::Confirming)) {
            let passes = |it: &Position| fresh.contains(*it) && cluster.certified.contains(*it);
            let blocks = cluster.settled.blocks().filter(passes);
            blocks.for_each(|block| offer(Step::Barrier { replica: id, block }));
        }
        let Some(recovery) = replica.recovery() else { continue };
        // A round that would need a term beyond the bounds can only wait for ever.
        let has_room = |id: u8| cluster[id].disk.term < protocol.bounds.terms;
        let silent =
            protocol.peers(id).filter(|peer| !recovery.answered.contains(ReplicaId(*peer)));
        let answer = |peer| offer(Step::Answer { replica: id, peer });
        match recovery.stage {
            rules::Stage::Waiting if has_room(id) => offer(Step::BeginRound(id)),
            rules::Stage::Asking { .. } => silent.filter(|peer| has_room(*peer)).for_each(answer),
            rules::Stage::Raising { .. } => silent.for_each(answer),
            rules::Stage::Copying { survey, .. } if replica.disk.log.end() < survey.best.into() => {
                let source = cluster[survey.owner.0].disk.log;
                let heights = (1..=source.height()).filter(|_| source.end() >= survey.best.into());
                heights.for_each(|height| offer(Step::Copy { replica: id, height }));
            }
            _ => {}
        }
        offer(Step::Advance(id));
        if protocol.bounds.vouching && !replica.has_forgotten {
            offer(Step::Vouch(id));
        }
    }
}

pub(crate) fn take(protocol: &Protocol, cluster: &mut Cluster, step: Step) {
    let before = *cluster;
    match step {
        Step::Heartbeat { from, to } => {
            let heartbeat = heartbeat(&before[from]);
            let mut must_stop = false;
            apply(protocol, cluster, to, |it, local| {
                let is_trusted = it.stage == rules::Stage::Trusted;
                must_stop = rules::Protocol::must_stop(is_trusted, &heartbeat.generations, local);
                if !must_stop {
                    it.on_heartbeat(ReplicaId(from), &heartbeat, local);
                }
            });
            if must_stop {
                cluster[to].disk.disk_state = DiskState::Stale;
                faults::restart(protocol, cluster, to);
            }
        }
        Step::Barrier { replica, block } => {
            cluster[replica].pull(before.settled.through(block.height));
            apply(protocol, cluster, replica, |it, local| match it.stage {
                rules::Stage::Trusted => local.count_life(),
                _ => it.on_barrier_final(block.into(), local),
            });
        }
        Step::BeginRound(id) => {
            let peers = protocol.peers(id).filter_map(|peer| heartbeat(&before[peer]).recovering);
            apply(protocol, cluster, id, |it, local| _ = it.begin_round(peers, local));
        }
        Step::Answer { replica, peer } => answer(protocol, cluster, replica, peer),
        Step::Copy { replica, height } => {
            let stage = before[replica].recovery().map(|it| it.stage);
            let Some(rules::Stage::Copying { survey, .. }) = stage else { unreachable!() };
            cluster[replica].pull(before[survey.owner.0].disk.log.through(height));
        }
        Step::Advance(id) => {
            apply(protocol, cluster, id, |it, local| _ = it.advance(local));
            // Whatever it forgot is void only if it came by way of a new generation.
            if cluster[id].is_trusted() && cluster[id].fresh.is_none() {
                (cluster[id].has_forgotten, cluster[id].disk.is_superseded) = (false, false);
            }
        }
        Step::Vouch(id) => {
            // The operator has made sure that any host which the replica has left is off.
            cluster[id].spare = before[id].spare.map(Disk::rebooted);
            apply(protocol, cluster, id, |it, local| _ = it.on_vouch(local));
        }
    }
}

fn heartbeat(sender: &Replica) -> PeerState {
    let recovering = (!sender.is_trusted()).then_some(sender.disk.disk_state);
    let (term, log_end) = (Term(sender.disk.term.into()), sender.disk.log.end().into());
    PeerState { recovering, generations: sender.disk.generations(), term, log_end }
}

fn answer(protocol: &Protocol, cluster: &mut Cluster, id: u8, peer: u8) {
    if let Some(rules::Stage::Raising { above, .. }) = cluster[id].recovery().map(|it| it.stage) {
        let raised = rules::raised_above(above, hard_state(peer, &cluster[peer].disk));
        cluster[peer].raise_term(raised.term.0 as u8);
    }
    let (from, disk) = (ReplicaId(peer), cluster[peer].disk);
    let (term, end) = (Term(disk.term.into()), disk.log.end().into());
    apply(protocol, cluster, id, |it, _| match it.stage {
        rules::Stage::Asking { .. } => it.on_term(from, term),
        _ => it.on_raised(from, term, end),
    });
}

/// Runs one of the real rules on a replica of the model.
pub(crate) fn apply(
    protocol: &Protocol,
    cluster: &mut Cluster,
    id: u8,
    rule: impl FnOnce(&mut rules::Protocol, &mut Local),
) {
    let replica = &mut cluster[id];
    let trusted = rules::Protocol {
        stage: rules::Stage::Trusted,
        ..rules::Protocol::new(DiskState::Unknown)
    };
    let mut recovery = replica.recovery().unwrap_or(trusted);
    let mut local = Local {
        id: ReplicaId(id),
        voters: ReplicaSet::first(protocol.bounds.replicas.into()),
        disk_state: replica.disk.disk_state,
        generations: replica.disk.generations(),
        has_generation: replica.fresh.is_none(),
        hard_state: hard_state(id, &replica.disk),
        log_end: replica.disk.log.end().into(),
    };
    rule(&mut recovery, &mut local);

    let disk = &mut replica.disk;
    disk.set_generations(&local.generations);
    (disk.term, disk.has_voted) =
        (local.hard_state.term.0 as u8, local.hard_state.voted_for.is_some());
    disk.disk_state = local.disk_state;
    replica.fresh = replica.fresh.filter(|_| !local.has_generation);
    match recovery.stage {
        _ if replica.is_trusted() => {}
        rules::Stage::Trusted => trust(replica),
        _ => replica.enter(Stage::Recovering(recovery)),
    }
}

/// Whom it voted for does not matter here.
fn hard_state(id: u8, disk: &Disk) -> HardState {
    HardState { term: Term(disk.term.into()), voted_for: disk.has_voted.then_some(ReplicaId(id)) }
}

fn trust(replica: &mut Replica) {
    if let Some(left) = replica.spare.as_mut().filter(|it| it.disk_state == DiskState::Current) {
        left.is_superseded = true;
    }
    replica.disk.disk_state = DiskState::Current;
    replica.enter(Stage::Follower);
}
