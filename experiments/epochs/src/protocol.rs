//! Elections, replication, certificates, the handover between epochs, and faults.

use kestrel_replica::recovery_protocol::Protocol;
use kestrel_types::DiskState;

use crate::{
    growth,
    log::{Kind, Log, TERMS},
    recovery,
    state::{Ballots, Disk, Machine, Role, Set, State, has, is_majority, members, subsets},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Restart,
    Reboot,
    Wipe,
    /// The host reboots with an earlier copy of its disk, which may be of an earlier epoch.
    Restore,
    /// The host reboots with the disk that it began with. After a growth this may strike a minority of the new
    /// voters' number, although that is a majority of the old.
    Revert,
    /// The replica moves to a new host, or returns to the old one's disk and boot marker.
    Move,
    RestartAll,
    Blackout,
}

/// A planted design error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Error {
    /// An epoch is entered once the closing block is executed, and not once it is final.
    EnterOnSpeculation,
    /// Votes on a closing header are added up across terms.
    CloseAcrossTerms,
    /// The old voters go on certifying blocks above the closing one.
    CertifyAboveClosing,
    /// A majority of the new voters certifies the closing block.
    NewVotersClose,
    /// A voter enters on the certificate alone, without the blocks.
    EnterWithoutBlocks,
    /// A handover that is heard again is entered again.
    EnterTwice,
    /// Whoever enters is trusted, since it seems to have promised nothing in the new epoch.
    TrustEveryEntrant,
    /// Whoever was trusted in the old epoch is trusted in the new.
    CarryTrust,
    /// Any valid boot marker of the old epoch counts in the new.
    CarryMarker,
    /// A reader keeps its survey of the old voters' logs when it reaches the closing block.
    KeepSurvey,
    /// A closing block gets votes only in its own term.
    NoLaterClosingVote,
    /// Removed voters are switched off as soon as the closing block is final.
    ReleaseAtOnce,
    /// No boot marker of the old epoch counts in the new.
    VoidEveryMarker,
    /// A newcomer's disk counts as lost until it has been trusted once.
    NewcomerStaysLost,
    /// A replica that has slept judges its disk by the last handover alone.
    SkipHandovers,
    /// A growth needs no announcement, as under rules 3.
    GrowUnannounced,
    /// An ordinary majority of the old voters stores the announcement.
    MajorityOfWitnesses,
    /// A voter counts as a witness once the announcement is final, although its disk may hang.
    UnsyncedWitness,
    /// A trusted voter answers a roll call without asking its candidates.
    OnlySuspectsAsk,
    /// The answer of any one candidate will do.
    OneCandidateSuffices,
    /// What a candidate said before the roll call still counts.
    EarlierAnswerCounts,
    /// The witness of an announcement that was withdrawn counts for the next.
    EarlierWitnessCounts,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    /// Given unasked, perhaps before the candidate has stood or has entered the epoch.
    Ballot {
        voter: usize,
        candidate: usize,
        term: u8,
    },
    Win(usize),
    /// A majority's ballots and the victory, as one step.
    Elect {
        candidate: usize,
        voters: Set,
        term: u8,
    },
    /// The leader names the present processes of `named` as ready.
    Cut {
        leader: usize,
        kind: Kind,
        named: Set,
    },
    Append {
        leader: usize,
        follower: usize,
        height: u8,
    },
    Pull {
        id: usize,
        height: u8,
    },
    /// It learns the handovers up to this epoch, and pulls the blocks that lead there.
    Enter {
        id: usize,
        epoch: u8,
    },
    EnterEarly {
        id: usize,
        source: usize,
    },
    /// It syncs the certificate of the next announcement or withdrawal, and says so.
    Witness(usize),
    Recovery(recovery::Step),
    CopyDisk(usize),
    Strike(usize, Fault),
}

#[derive(Clone, Default)]
pub(crate) struct Model {
    /// By epoch, the rosters that the operator may propose.
    pub(crate) rosters: Vec<Vec<Set>>,
    pub(crate) terms: Vec<u8>,
    pub(crate) blocks: Vec<u8>,
    /// The most announcements and withdrawals in an epoch that may grow. They count as no `blocks`.
    pub(crate) announcements: u8,
    /// The epochs in which each ballot is a step of its own.
    pub(crate) ballots: Vec<u8>,
    pub(crate) faults: Vec<Fault>,
    pub(crate) faults_max: u8,
    /// Whether faults strike only once the last epoch has certified a block.
    pub(crate) late: bool,
    /// Whether a closing block may leave out voters that stay, and an operator may vouch.
    pub(crate) without: bool,
    pub(crate) error: Option<Error>,
}

impl Model {
    pub(crate) fn has(&self, error: Error) -> bool {
        self.error == Some(error)
    }

    pub(crate) fn term_max(&self, epoch: u8) -> u8 {
        epoch * TERMS + self.terms[usize::from(epoch)]
    }

    /// All that may vote in this epoch or a later one.
    pub(crate) fn needed_from(&self, epoch: u8) -> Set {
        self.rosters.iter().skip(epoch.into()).flatten().fold(0, |all, it| all | it)
    }

    fn empty_disk(&self) -> Disk {
        Disk { roster: self.rosters[0][0], disk_state: DiskState::Stale, ..Disk::default() }
    }

    fn first_disk(&self, id: usize) -> Disk {
        match has(self.rosters[0][0], id) {
            true => Disk {
                term: 1,
                has_voted: true,
                disk_state: DiskState::Current,
                ..self.empty_disk()
            },
            false => self.empty_disk(),
        }
    }

    /// Any of the first voters has just won the first term.
    pub(crate) fn starts<const N: usize>(&self) -> Vec<State<N>> {
        let start = |leader| State {
            at: std::array::from_fn(|id| {
                let mut it = Machine { disk: self.first_disk(id), ..Machine::default() };
                if has(it.disk.roster, id) {
                    it.role = if id == leader { Role::Leader } else { Role::Follower };
                }
                it
            }),
            spare: None,
            faults_left: self.faults_max,
            victims: 0,
            witnesses: 0,
            down: 0,
            certified: 0,
            settled: Log::default(),
            reached: [1, TERMS, 2 * TERMS],
            terms_led: 1 << 1,
            forked: false,
            led_twice: false,
        };
        members(self.rosters[0][0]).map(start).collect()
    }

    pub(crate) fn steps<const N: usize>(&self, state: &State<N>, steps: &mut Vec<Step>) {
        steps.clear();
        for id in members(self.needed_from(0)) {
            self.entries(state, id, steps);
            self.strikes(state, id, steps);
            let Machine { disk, role, .. } = &state.at[id];
            if *role == Role::Observer {
                continue;
            }
            recovery::steps(self, state, id, &mut |step| steps.push(Step::Recovery(step)));
            if growth::may_witness(state, id) {
                steps.push(Step::Witness(id));
            }
            if state.at[id].is_trusted() {
                self.elections(state, id, steps);
            }
            if *role == Role::Leader {
                self.leading(state, id, steps);
            } else {
                let lacks = |it: &u8| !disk.log.extends(state.settled.through(*it));
                let heights = state.settled.heights(disk.epoch).filter(lacks);
                steps.extend(heights.map(|height| Step::Pull { id, height }));
            }
        }
    }

    fn entries<const N: usize>(&self, state: &State<N>, id: usize, steps: &mut Vec<Step>) {
        let Machine { disk, role, .. } = &state.at[id];
        let first = (disk.epoch + u8::from(!self.has(Error::EnterTwice))).max(1);
        for epoch in first..self.rosters.len() as u8 {
            let Some((_, roster)) = self.handover(state.settled, epoch) else { break };
            // An observer's way through epochs in which it has no vote changes nothing.
            if has(roster, id) || *role != Role::Observer && epoch == first {
                steps.push(Step::Enter { id, epoch });
            }
        }
        if self.has(Error::EnterOnSpeculation) {
            let sources = state.those(|it| it.disk.log.closing(disk.epoch).is_some());
            steps.extend(members(sources).map(|source| Step::EnterEarly { id, source }));
        }
    }

    fn elections<const N: usize>(&self, state: &State<N>, id: usize, steps: &mut Vec<Step>) {
        let Machine { disk, ballots, .. } = &state.at[id];
        let last = self.term_max(disk.epoch).min(state.reached[usize::from(disk.epoch)] + 1);
        for term in disk.term + u8::from(disk.has_voted)..=last {
            if !self.ballots.contains(&disk.epoch) {
                let grants = |it: &Machine| {
                    let is_free = it.disk.term + u8::from(it.disk.has_voted) <= term;
                    it.is_trusted() && is_free && it.disk.log.end() <= disk.log.end()
                };
                let sets = subsets(state.peers(id) & state.those(grants)).map(|it| it | 1 << id);
                let sets = sets.filter(|it| is_majority(*it, disk.roster));
                steps.extend(sets.map(|voters| Step::Elect { candidate: id, voters, term }));
                continue;
            }
            let hears = |it: &Machine| it.is_trusted() || it.disk.epoch < disk.epoch;
            let candidates = members(state.those(hears) & disk.roster);
            steps.extend(candidates.map(|candidate| Step::Ballot { voter: id, candidate, term }));
        }
        if (ballots.term, ballots.end) == (disk.term, disk.log.end())
            && has(ballots.voters, id)
            && is_majority(ballots.voters, disk.roster)
        {
            steps.push(Step::Win(id));
        }
    }

    fn leading<const N: usize>(&self, state: &State<N>, leader: usize, steps: &mut Vec<Step>) {
        let Disk { epoch, roster, term, log, .. } = state.at[leader].disk;
        let announcements = log.announcements(epoch).count() as u8;
        if announcements < self.announcements
            && log.closing(epoch).is_none()
            && self.candidates(epoch, roster) != 0
        {
            steps.push(Step::Cut { leader, kind: Kind::Announcement, named: 0 });
        }
        if log.height() - log.before(epoch) - announcements < self.blocks[usize::from(epoch)] {
            // A leader may cut blocks above a closing one, which it may not have executed yet.
            steps.push(Step::Cut { leader, kind: Kind::Transfers, named: 0 });
            let proposed = self.rosters.get(usize::from(epoch) + 1);
            let proposed = proposed.filter(|_| log.closing(epoch).is_none());
            for (choice, &next) in (0..).zip(proposed.into_iter().flatten()) {
                if !self.may_close(state, leader, next) {
                    continue;
                }
                let optional = if self.without { next & roster } else { 0 };
                let sets = subsets(optional).map(|it| next & !it);
                for named in sets.filter(|it| is_majority(*it, next)) {
                    steps.push(Step::Cut { leader, kind: Kind::Closing(choice), named });
                }
            }
        }
        let heed = state.those(|it| it.is_trusted() && it.disk.term <= term);
        for follower in members(state.peers(leader) & heed) {
            let theirs = &state.at[follower].disk;
            let is_news = |it: &u8| theirs.term < term || !theirs.log.extends(log.through(*it));
            let heights = log.heights(epoch).filter(is_news);
            steps.extend(heights.map(|height| Step::Append { leader, follower, height }));
        }
    }

    fn strikes<const N: usize>(&self, state: &State<N>, id: usize, steps: &mut Vec<Step>) {
        let is_last_epoch = usize::from(state.settled.end().0 / TERMS) + 1 == self.rosters.len();
        if state.faults_left == 0 || self.late && !is_last_epoch {
            return;
        }
        let intact = !(state.victims | 1 << id);
        let may_lose = self.rosters.iter().flatten().all(|it| is_majority(intact, *it));
        let is_owner = state.spare.map(|(owner, _)| usize::from(owner) == id);
        for &fault in &self.faults {
            match (fault, is_owner) {
                (Fault::RestartAll | Fault::Blackout, _) if id > 0 => {}
                (Fault::Wipe | Fault::Restore | Fault::Move, _) if !may_lose => {}
                (Fault::Revert, _) if !may_lose && !self.has_outgrown(state, !intact) => {}
                (Fault::Restore | Fault::Move, Some(false)) => {}
                (Fault::Restore, None) => steps.push(Step::CopyDisk(id)),
                _ => steps.push(Step::Strike(id, fault)),
            }
        }
    }

    pub(crate) fn take<const N: usize>(&self, state: &mut State<N>, step: Step) {
        match step {
            Step::Ballot { voter, candidate, term } => {
                let (own, theirs) = (state.at[voter].disk, state.at[candidate].disk);
                // It counts only if the candidate's log comes to end at exactly this block.
                let end = if theirs.epoch == own.epoch { theirs.log.end() } else { (0, 0) };
                let end = end.max(own.log.end());
                state.at[voter].raise(term);
                state.at[voter].disk.has_voted = true;
                let ballots = &mut state.at[candidate].ballots;
                if theirs.term <= term {
                    if (ballots.term, ballots.end) != (term, end) {
                        *ballots = Ballots { term, end, voters: 0 };
                    }
                    ballots.voters |= 1 << voter;
                }
            }
            Step::Elect { candidate, voters, term } => {
                for voter in members(voters) {
                    state.at[voter].raise(term);
                    state.at[voter].disk.has_voted = true;
                }
                return self.take(state, Step::Win(candidate));
            }
            Step::Win(id) => {
                let it = &mut state.at[id];
                (it.role, it.ballots) = (Role::Leader, Ballots::default());
                state.led_twice |= state.terms_led & 1 << it.disk.term != 0;
                state.terms_led |= 1 << it.disk.term;
            }
            Step::Cut { leader, kind, named } => {
                let disk = &mut state.at[leader].disk;
                disk.log.push(disk.term, kind);
                let (term, claim) = (disk.term, disk.log.claim(disk.term, disk.log.height()));
                let fencing = state.those(|it| it.recovery().is_some_and(|it| it.is_fencing()));
                members(state.peers(leader) & fencing).for_each(|id| state.at[id].fresh |= claim);
                for id in members(named) {
                    let it = &mut state.at[id];
                    it.named |= 1 << term;
                    it.disk.marked |= 1 << term;
                    it.disk.stamped |= 1 << term;
                }
            }
            Step::Append { leader, follower, height } => {
                let sent = state.at[leader].disk;
                state.at[follower].raise(sent.term);
                state.at[follower].disk.log.adopt(sent.log.through(height));
            }
            Step::Pull { id, height } => state.at[id].pull(state.settled.through(height)),
            Step::Enter { id, epoch } => {
                let next = epoch.min(state.at[id].disk.epoch + 1);
                for epoch in if self.has(Error::SkipHandovers) { epoch } else { next }..=epoch {
                    self.enter(&mut state.at[id], id, epoch, state.settled);
                }
            }
            Step::EnterEarly { id, source } => {
                let (epoch, log) = (state.at[id].disk.epoch + 1, state.at[source].disk.log);
                self.enter(&mut state.at[id], id, epoch, log);
            }
            Step::Witness(id) => self.witness(state, id),
            Step::Recovery(step) => recovery::take(self, state, step),
            Step::CopyDisk(id) => state.spare = Some((id as u8, state.at[id].disk.rebooted())),
            Step::Strike(id, fault) => self.strike(state, id, fault),
        }
        self.certify(state);
        self.poll_candidates(state);
        // Under this error a vote of a bygone term still matters.
        if !self.has(Error::CloseAcrossTerms) {
            forget_the_useless(state);
        }
    }

    /// The log through the block that begins this epoch, and the roster that it chose.
    pub(crate) fn handover(&self, log: Log, epoch: u8) -> Option<(Log, Set)> {
        let height = log.closing(epoch - 1)?;
        let Kind::Closing(choice) = log.kind(height) else { unreachable!() };
        Some((log.through(height), self.rosters[usize::from(epoch)][usize::from(choice)]))
    }

    /// The rule of entry.
    fn enter(&self, it: &mut Machine, id: usize, epoch: u8, known: Log) {
        let (log, roster) = self.handover(known, epoch).expect("the epoch before is closed");
        let (old, closing) = (it.disk, 1 << log.end().0);
        let is_trusted = it.named & closing != 0
            || self.has(Error::TrustEveryEntrant)
            || self.has(Error::CarryTrust) && it.is_trusted()
            || self.has(Error::EnterTwice) && it.is_trusted() && old.epoch == epoch;
        let has_marker = old.marked & closing != 0 && !self.has(Error::VoidEveryMarker)
            || self.has(Error::CarryMarker) && old.disk_state == DiskState::Current;
        let disk_state = if is_trusted || has_marker {
            DiskState::Current
        } else if old.stamped & closing != 0 && !self.has(Error::NewcomerStaysLost) {
            DiskState::Unknown
        } else {
            old.rebooted().disk_state
        };
        let later = u16::MAX.unbounded_shl((epoch * TERMS).into());
        it.disk = Disk {
            epoch,
            roster,
            term: epoch * TERMS,
            has_voted: true,
            log: if self.has(Error::EnterWithoutBlocks) { old.log } else { log },
            generations: Default::default(),
            disk_state,
            stamped: old.stamped & later,
            marked: old.marked & later,
            announcements: 0,
        };
        (it.named, it.fresh, it.has_generation) = (it.named & later, 0, false);
        it.has_forgotten &= !is_trusted;
        it.raise(epoch * TERMS);
        it.role = match has(roster, id) {
            false => Role::Observer,
            true if is_trusted => Role::Follower,
            true => Role::Recovering(Protocol::new(disk_state)),
        };
    }

    /// Every trusted voter signs all that it may. Signing later would leave less to contradict.
    pub(crate) fn certify<const N: usize>(&self, state: &mut State<N>) {
        for id in members(state.those(Machine::is_trusted) & !state.down) {
            let Disk { epoch, roster, term, log, .. } = state.at[id].disk;
            if term > state.reached[usize::from(epoch)]
                && is_majority(state.those(|it| it.disk.term >= term), roster)
            {
                state.reached[usize::from(epoch)] = term;
            }
            if log.end().0 != term {
                continue;
            }
            let closing = log.closing(epoch).unwrap_or(u8::MAX);
            for height in log.heights(epoch).filter(|it| log.term(*it) == term) {
                let (term, height) = match self.error {
                    _ if height <= closing => (term, height),
                    Some(Error::CertifyAboveClosing) => (term, height),
                    Some(Error::CloseAcrossTerms) => (log.term(closing), closing),
                    Some(Error::NoLaterClosingVote) => continue,
                    // The closing vote: a block of this term lies above the closing one.
                    _ => (term, closing),
                };
                let claim = log.claim(term, height);
                if state.certified & claim != 0 {
                    continue;
                }
                state.at[id].signed |= claim;
                let voters = match self.has(Error::NewVotersClose) && height == closing {
                    true => self.handover(log, epoch + 1).expect("it closes").1,
                    false => roster,
                };
                if is_majority(state.those(|it| it.signed & claim != 0), voters) {
                    state.at.iter_mut().for_each(|it| it.signed &= !claim);
                    state.certified |= claim;
                    let chain = log.through(height);
                    state.forked |= !chain.extends(state.settled) && !state.settled.extends(chain);
                    let announced = state.settled.announcements(epoch).count();
                    state.settled.adopt(chain);
                    if state.settled.closing(epoch) == Some(height)
                        || state.settled.announcements(epoch).count() > announced
                            && !self.has(Error::EarlierWitnessCounts)
                    {
                        state.witnesses = 0;
                    }
                }
            }
        }
    }

    fn strike<const N: usize>(&self, state: &mut State<N>, id: usize, fault: Fault) {
        let is_general = matches!(fault, Fault::RestartAll | Fault::Blackout);
        for id in members(if is_general { self.needed_from(0) } else { 1 << id }) {
            let it = &mut state.at[id];
            let older = match (fault, state.spare) {
                (Fault::Restart | Fault::RestartAll, _) => None,
                (Fault::Wipe, _) => Some(self.empty_disk()),
                (Fault::Revert, _) => Some(self.first_disk(id).rebooted()),
                (Fault::Restore, spare) => spare.map(|(_, disk)| disk.rebooted()),
                (Fault::Move, _) => {
                    let left = state.spare.replace((id as u8, it.disk));
                    it.disk = it.disk.rebooted();
                    left.map(|(_, disk)| disk)
                }
                (Fault::Reboot | Fault::Blackout, _) => {
                    it.disk = it.disk.rebooted();
                    None
                }
            };
            if let Some(disk) = older {
                (it.disk, it.has_forgotten) = (disk, self.without);
                state.victims |= 1 << id;
            }
            recovery::restart(state, id);
        }
        state.faults_left -= 1;
        if state.faults_left == 0 {
            (state.spare, state.victims) = (None, 0);
        }
    }
}

/// States that differ only in what can no longer matter are one state.
fn forget_the_useless<const N: usize>(state: &mut State<N>) {
    for (id, it) in state.at.iter_mut().enumerate() {
        // A candidate that has voted for another in that term can never use these.
        if it.ballots.term == it.disk.term && it.disk.has_voted && !has(it.ballots.voters, id) {
            it.ballots = Ballots::default();
        }
    }
    if state.faults_left == 0 {
        // No disk goes back any more, so nobody will sign or lead below the lowest term of a voter.
        let voters = state.at.iter().filter(|it| it.role != Role::Observer);
        let lowest = voters.map(|it| it.disk.term).min().unwrap_or(0);
        let observers = state.at.iter().filter(|it| it.role == Role::Observer);
        let lowest = observers.map(|it| (it.disk.epoch + 1) * TERMS).fold(lowest, u8::min);
        let (live, fresh) = (Log::claims_from(lowest), state.at.iter().map(|it| it.fresh));
        state.certified &= fresh.fold(live, |all, it| all | it);
        state.terms_led &= u32::MAX << lowest;
        state.at.iter_mut().for_each(|it| it.signed &= live);
    }
}
