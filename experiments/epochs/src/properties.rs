//! What must hold in every state.

use kestrel_replica::recovery_protocol::Stage;

use crate::{
    log::{Kind, Log, TERMS},
    protocol::{Error, Fault, Model, Step},
    recovery::{self, Step::*},
    state::{Disk, Machine, Role, Set, State, is_majority, members, subsets},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Violation {
    /// Two certified blocks conflict.
    Fork,
    TwoLeaders,
    /// A leader lacks a block that was certified in an earlier term.
    IncompleteLeader,
    /// A survey of a majority's logs would let a linearizable read miss a final block.
    StaleRead,
    /// The faults end, and no further transfer settles on top of all that was acknowledged.
    Stuck,
}

impl Violation {
    pub(crate) const SAFETY: [Self; 4] =
        [Self::Fork, Self::TwoLeaders, Self::IncompleteLeader, Self::StaleRead];

    pub(crate) fn is_in<const N: usize>(self, model: &Model, state: &State<N>) -> bool {
        match self {
            Self::Fork => state.forked,
            Self::TwoLeaders => state.led_twice,
            Self::IncompleteLeader => state.at.iter().any(|it| is_incomplete_leader(state, it)),
            Self::StaleRead => state.at.iter().any(|it| misleads_reader(model, state, it)),
            Self::Stuck => outages(model, state).any(|down| !goes_on(model, *state, down)),
        }
    }
}

fn is_incomplete_leader<const N: usize>(state: &State<N>, it: &Machine) -> bool {
    let Disk { epoch, term, log, .. } = it.disk;
    let later = Log::claims_from(term + 1) & !Log::claims_from((epoch + 1) * TERMS);
    it.role == Role::Leader
        && state.certified & later == 0
        && !log.extends(state.settled.through(state.settled.before(epoch + 1)))
}

/// Whether this is the longest log of a survey that any voter or observer would accept, and too short.
fn misleads_reader<const N: usize>(model: &Model, state: &State<N>, longest: &Machine) -> bool {
    let Disk { epoch, roster, log, .. } = longest.disk;
    if !longest.is_trusted() || log.height() >= state.settled.height() {
        return false;
    }
    let asked = |it: &Machine| {
        it.is_trusted() && it.disk.epoch == epoch && it.disk.log.height() <= log.height()
    };
    let is_dropped = state.settled.closing(epoch).is_some_and(|it| it <= log.height());
    is_majority(state.those(asked), roster) && (!is_dropped || model.has(Error::KeepSurvey))
}

/// Who may stay down. Removed voters may, once the next epoch has certified a block. If only processes
/// have restarted, so may any minority of each roster.
fn outages<const N: usize>(model: &Model, state: &State<N>) -> impl Iterator<Item = Set> {
    let mut epoch = state.settled.end().0 / TERMS;
    epoch += u8::from(model.has(Error::ReleaseAtOnce) && state.settled.closing(epoch).is_some());
    let needed = model.needed_from(epoch);
    let is_mild = |it: &Fault| matches!(it, Fault::Restart | Fault::RestartAll);
    let optional = if model.faults.iter().all(is_mild) && !model.without { needed } else { 0 };
    let rosters = model.rosters.iter().skip(epoch.into()).flatten();
    subsets(optional)
        .filter(move |down| rosters.clone().all(|it| is_majority(!down, *it)))
        .map(move |down| down | !needed & ((1 << N) - 1))
}

/// Runs one fair schedule, beyond the bounds. All votes and certificates in the network are lost
/// first, so a handover is known only from the disk of a machine that is up.
fn goes_on<const N: usize>(model: &Model, mut state: State<N>, down: Set) -> bool {
    let (state, up) = (&mut state, !down & ((1 << N) - 1));
    let newest = members(up).map(|id| state.at[id].disk).max_by_key(|it| it.epoch).unwrap();
    let acknowledged = state.settled;
    state.settled = newest.log.through(newest.log.before(newest.epoch));
    (state.down, state.certified) = (down, 0);
    state.at.iter_mut().for_each(|it| it.signed = 0);
    for epoch in newest.epoch.. {
        for id in members(up & state.those(|it| it.disk.epoch < epoch)) {
            model.take(state, Step::Enter { id, epoch });
        }
        let roster = state.at[members(up).next().unwrap()].disk.roster;
        let trusted = |state: &State<N>| state.those(Machine::is_trusted) & up;
        for may_call in [false, roster & down == 0] {
            if !is_majority(trusted(state), roster) {
                recover(model, state, roster & up, may_call);
            }
        }
        let voters = members(trusted(state));
        if !is_majority(trusted(state), roster) {
            return false;
        }
        let leader = voters.clone().max_by_key(|id| state.at[*id].disk.log.end()).unwrap();
        let term = voters.clone().map(|id| state.at[id].disk.term).max().unwrap() + 1;
        assert_eq!(term / TERMS, epoch);
        for voter in voters.clone() {
            model.take(state, Step::Ballot { voter, candidate: leader, term });
        }
        model.take(state, Step::Win(leader));
        model.take(state, Step::Cut { leader, kind: Kind::Transfers, named: 0 });
        let log = state.at[leader].disk.log;
        for follower in voters.filter(|id| *id != leader) {
            model.take(state, Step::Append { leader, follower, height: log.height() });
        }
        if state.settled.closing(epoch).is_none() {
            return state.settled == log && log.extends(acknowledged);
        }
    }
    unreachable!()
}

/// Takes all suspects through their stages together.
fn recover<const N: usize>(model: &Model, state: &mut State<N>, voters: Set, may_call: bool) {
    members(voters).for_each(|id| recovery::apply(state, id, |it, _| it.start_afresh()));
    loop {
        let before = *state;
        for id in members(voters) {
            let peers = members(state.peers(id));
            peers.clone().for_each(|from| recovery::take(model, state, Heartbeat { from, to: id }));
            match state.at[id].recovery().map(|it| it.stage) {
                Some(Stage::Waiting) if may_call => recovery::take(model, state, BeginRollCall(id)),
                Some(Stage::Asking { .. } | Stage::Raising { .. }) => {
                    peers.for_each(|peer| recovery::take(model, state, Answer { id, peer }))
                }
                Some(Stage::Copying { .. }) => {
                    recovery::take(model, state, CopyBestLog { id, height: u8::MAX })
                }
                _ => {}
            }
        }
        members(voters).for_each(|id| recovery::take(model, state, Advance(id)));
        model.poll_candidates(state);
        if *state == before {
            return;
        }
    }
}
