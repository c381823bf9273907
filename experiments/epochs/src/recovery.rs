//! Carries the messages of the replica's own rules of recovery, which run unchanged within each epoch.

use kestrel_replica::recovery_protocol::{
    LIVES_MAX, Local, PeerState, Protocol, Stage, generation_at, raised_above,
};
use kestrel_types::{
    BlockId, DiskState, Generations, HardState, Height, ReplicaId, ReplicaSet, Term,
};

use crate::{
    log::Id,
    protocol::Model,
    state::{Ballots, Disk, Role, Set, State, has, members},
};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Heartbeat { from: usize, to: usize },
    Barrier { id: usize, height: u8 },
    BeginRollCall(usize),
    Answer { id: usize, peer: usize },
    CopyBestLog { id: usize, height: u8 },
    Advance(usize),
    Vouch(usize),
}

pub(crate) fn steps<const N: usize>(
    model: &Model,
    state: &State<N>,
    id: usize,
    offer: &mut impl FnMut(Step),
) {
    let (it, peers) = (&state.at[id], state.peers(id));
    let Disk { epoch, roster, log, .. } = it.disk;
    let stage = it.recovery().map(|it| it.stage);
    let counts = matches!(stage, Some(Stage::Confirming | Stage::Announcing { .. }));
    let tells = |from: &usize| counts || state.at[*from].disk.generations != it.disk.generations;
    members(peers).filter(tells).for_each(|from| offer(Step::Heartbeat { from, to: id }));
    let Some(recovery) = it.recovery() else { return };
    for height in state.settled.heights(epoch) {
        let claim = state.settled.claim(state.settled.term(height), height);
        if claim & it.fresh & state.certified != 0 {
            offer(Step::Barrier { id, height });
        }
    }
    // A roll call that would need a term beyond the bounds could only wait for ever.
    let has_room = |id: &usize| state.at[*id].disk.term < model.term_max(epoch);
    let silent = members(peers).filter(|peer| !recovery.answered.contains(seat(roster, *peer)));
    let answer = |peer| offer(Step::Answer { id, peer });
    match recovery.stage {
        Stage::Waiting if has_room(&id) && peers | 1 << id == roster => {
            offer(Step::BeginRollCall(id))
        }
        Stage::Asking { .. } => silent.filter(has_room).for_each(answer),
        Stage::Raising { .. } => silent.for_each(answer),
        Stage::Copying { survey, .. } if block(log.end()) < survey.best => {
            let owner = holder(roster, survey.owner);
            let source = state.at[owner].disk.log;
            if has(peers, owner) && block(source.end()) >= survey.best {
                source.heights(epoch).for_each(|height| offer(Step::CopyBestLog { id, height }));
            }
        }
        _ => {}
    }
    offer(Step::Advance(id));
    if model.without && !it.has_forgotten {
        offer(Step::Vouch(id));
    }
}

pub(crate) fn take<const N: usize>(model: &Model, state: &mut State<N>, step: Step) {
    match step {
        Step::Heartbeat { from, to } => {
            let (sender, mut must_stop) = (state.at[from], false);
            let heartbeat = PeerState {
                recovering: (!sender.is_trusted()).then_some(sender.disk.disk_state),
                generations: generations(&sender.disk),
                term: Term(sender.disk.term.into()),
                log_end: block(sender.disk.log.end()),
            };
            apply(state, to, |it, local| {
                let is_trusted = it.stage == Stage::Trusted;
                must_stop = Protocol::must_stop(is_trusted, &heartbeat.generations, local);
                if !must_stop {
                    it.on_heartbeat(seat(sender.disk.roster, from), &heartbeat, local);
                }
            });
            if must_stop {
                state.at[to].disk.disk_state = DiskState::Stale;
                restart(state, to);
            }
        }
        Step::Barrier { id, height } => {
            let log = state.settled.through(height);
            state.at[id].pull(log);
            apply(state, id, |it, local| it.on_barrier_final(block(log.end()), local));
        }
        Step::BeginRollCall(id) => {
            let suspects = members(state.peers(id) & state.those(|it| !it.is_trusted()));
            let disks = Vec::from_iter(suspects.map(|peer| state.at[peer].disk.disk_state));
            apply(state, id, |it, local| _ = it.begin_round(disks.into_iter(), local));
        }
        Step::Answer { id, peer } if model.awaits_candidates(state, id, peer) => {}
        Step::Answer { id, peer } => {
            if let Some(Stage::Raising { above, .. }) = state.at[id].recovery().map(|it| it.stage) {
                let raised = raised_above(above, hard_state(&state.at[peer].disk));
                state.at[peer].raise(raised.term.0 as u8);
            }
            let disk = state.at[peer].disk;
            let (from, term) = (seat(disk.roster, peer), Term(disk.term.into()));
            apply(state, id, |it, _| match it.stage {
                Stage::Asking { .. } => it.on_term(from, term),
                _ => it.on_raised(from, term, block(disk.log.end())),
            });
        }
        Step::CopyBestLog { id, height } => {
            let stage = state.at[id].recovery().map(|it| it.stage);
            let Some(Stage::Copying { survey, .. }) = stage else { unreachable!() };
            let source = state.at[holder(state.at[id].disk.roster, survey.owner)].disk.log;
            state.at[id].pull(source.through(height.min(source.height())));
        }
        Step::Advance(id) => {
            apply(state, id, |it, local| _ = it.advance(local));
            let it = &mut state.at[id];
            it.has_forgotten &= !(it.is_trusted() && it.has_generation);
        }
        Step::Vouch(id) => {
            // The operator has made sure that any host which the replica has left is off.
            if let Some((_, disk)) = state.spare.as_mut().filter(|it| usize::from(it.0) == id) {
                *disk = disk.rebooted();
            }
            apply(state, id, |it, local| _ = it.on_vouch(local));
        }
    }
}

pub(crate) fn restart<const N: usize>(state: &mut State<N>, id: usize) {
    let it = &mut state.at[id];
    (it.named, it.fresh, it.has_generation, it.ballots) = (0, 0, false, Ballots::default());
    it.role = match has(it.disk.roster, id) {
        true => Role::Recovering(Protocol::new(it.disk.disk_state)),
        false => Role::Observer,
    };
    let callers = state.those(|it| it.recovery().is_some() && has(it.disk.roster, id));
    for peer in members(callers & !(1 << id)) {
        let restarted = seat(state.at[peer].disk.roster, id);
        apply(state, peer, |it, local| it.on_restart(restarted, local));
    }
}

pub(crate) fn apply<const N: usize>(
    state: &mut State<N>,
    id: usize,
    rule: impl FnOnce(&mut Protocol, &mut Local),
) {
    let it = &mut state.at[id];
    let trusted = Protocol { stage: Stage::Trusted, ..Protocol::new(DiskState::Unknown) };
    let mut recovery = it.recovery().unwrap_or(trusted);
    let mut local = Local {
        id: seat(it.disk.roster, id),
        voters: ReplicaSet::first(it.disk.roster.count_ones() as usize),
        disk_state: it.disk.disk_state,
        generations: generations(&it.disk),
        has_generation: it.has_generation,
        hard_state: hard_state(&it.disk),
        log_end: block(it.disk.log.end()),
    };
    rule(&mut recovery, &mut local);
    it.disk.generations = std::array::from_fn(|seat| {
        let BlockId { term, height } = local.generations[ReplicaId(seat as u8)];
        [term.0 as u8, (height.0 / LIVES_MAX) as u8]
    });
    it.raise(local.hard_state.term.0 as u8);
    it.disk.has_voted = local.hard_state.voted_for.is_some();
    (it.disk.disk_state, it.has_generation) = (local.disk_state, local.has_generation);
    if !recovery.is_fencing() {
        it.fresh = 0;
    }
    match recovery.stage {
        _ if it.is_trusted() => {}
        Stage::Trusted => (it.role, it.disk.disk_state) = (Role::Follower, DiskState::Current),
        _ => it.role = Role::Recovering(recovery),
    }
}

fn seat(roster: Set, id: usize) -> ReplicaId {
    ReplicaId((roster & ((1 << id) - 1)).count_ones() as u8)
}

fn holder(roster: Set, seat: ReplicaId) -> usize {
    members(roster).nth(seat.index()).expect("the seat is in the roster")
}

fn block((term, height): Id) -> BlockId {
    BlockId { term: Term(term.into()), height: Height(height.into()) }
}

fn hard_state(disk: &Disk) -> HardState {
    HardState { term: Term(disk.term.into()), voted_for: disk.has_voted.then_some(ReplicaId(0)) }
}

fn generations(disk: &Disk) -> Generations {
    let mut all = Generations::default();
    for (seat, [term, height]) in (0..).zip(disk.generations) {
        all[ReplicaId(seat)] = generation_at(block((term, height)));
    }
    all
}
