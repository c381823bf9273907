//! The rules of recovery, as a state machine with no timers, messages or disk. The replica runs it,
//! and so does the model checker, which is why it is public.
//!
//! ```text
//! boot marker ─► Confirming ───────────────────────────────────────────┐
//!                    │ superseded                                      ▼
//! no marker ───► Waiting ──────── barrier is final ───► Announcing ─► Trusted
//!                    └─► Asking ─► Raising ─► Copying ─────┘
//! ```
//!
//! **A barrier** is an empty parcel. Once it is final, the log holds all that the replica ever
//! acknowledged. And a majority of others hold it, so no candidate that the replica voted for in an
//! earlier life, whose log lacks it, can still win.
//!
//! **A recovery round** is for when the others cannot certify a barrier, and every replica must
//! answer it. Its first phase finds the highest term. In the second, each replica moves past that
//! term for good and reports its log. No earlier promise counts after that, and the best of the logs
//! holds every committed block as long as only a minority of disks went back.
//!
//! **Generations** tell which of a replica's disks is the current one. A boot marker shows that a
//! disk is as this host last left it, but not that the replica has run on no other host since. So
//! each replica keeps the newest generation that it knows of every replica on its disk, and repeats
//! them in its heartbeats. These are the crash vectors of Michael, Ports, Sharma and Szekeres,
//! "Recovering Shared Objects Without Stable Storage" (2017). With 2f + 1 replicas:
//!
//! - a replica that recovers takes a new generation, and is trusted only once f + 1 trusted peers,
//!   or all its peers, have that on disk;
//! - a replica with a boot marker is trusted once f peers know of no later generation than its own.
//!
//! Any f of the 2f peers include one of those f + 1, so a disk that was left behind is found out.
//!
//! The same holds for a process that was only cut off while another took its place. Any majority that
//! includes it also includes one of those f + 1 peers, and that peer's vote is of one of two kinds:
//!
//! - It was given before the peer acknowledged the new generation. The acknowledgement tells the peer's
//!   term and the end of its log, and the new process is trusted only once it has reached both.
//! - It was given afterwards. Then it carries that generation to whoever counts it, who ignores the old
//!   process from then on. The peer's heartbeats make that process [stop](Protocol::must_stop).

use kestrel_types::{
    BlockId, DiskState, Generations, HardState, Height, ReplicaId, ReplicaSet, Term,
};

/// How many lives are told apart between two recoveries. Later ones keep the last generation.
pub const LIVES_MAX: u64 = 1 << 16;

/// The generation of a replica that recovers at this position of the log. The height leaves room below
/// it for a [count](Local::count_life) of lives.
pub fn generation_at(position: BlockId) -> BlockId {
    BlockId { height: Height(position.height.0.saturating_mul(LIVES_MAX)), ..position }
}

/// What the rules read and change of their own replica. The caller makes each change durable before
/// it tells any peer of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Local {
    /// The replica.
    pub id: ReplicaId,
    /// The cluster's voters, of which it is one.
    pub voters: ReplicaSet,
    /// What is known of its disk.
    pub disk_state: DiskState,
    /// The newest generation that it knows of each replica.
    pub generations: Generations,
    /// Whether this incarnation has taken a generation. It takes one at most.
    pub has_generation: bool,
    /// Raft's hard state.
    pub hard_state: HardState,
    /// The last block of its log.
    pub log_end: BlockId,
}

/// The part of a peer's heartbeat that recovery reads.
#[derive(Clone, Copy, Debug)]
pub struct PeerState {
    /// What the peer knows of its disk while it recovers, and `None` once it is trusted.
    pub recovering: Option<DiskState>,
    /// The generations that it has on disk.
    pub generations: Generations,
    /// Its term.
    pub term: Term,
    /// The last block of its log.
    pub log_end: BlockId,
}

/// How far a replica is on its way to being trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Stage {
    /// The boot marker is valid, and the peers have yet to confirm it. No other way is tried: a new
    /// generation under that marker would be believed after a crash, before it was announced.
    Confirming,
    /// It waits for its barrier, which it goes on doing throughout a recovery round.
    Waiting,
    /// The first phase of a round, with the highest term so far.
    Asking { above: Term },
    /// The second phase, in which every replica moves past the term `above`.
    Raising { above: Term, survey: Survey },
    /// It copies the best log, until its own ranks as high.
    Copying { above: Term, survey: Survey },
    /// Its earlier promises are void up to `term`. The peers have yet to store its new generation, and
    /// its log must reach `end`, where the best of theirs ended when they did.
    Announcing { term: Term, end: BlockId },
    /// It may vote and sign, once all that it has changed is durable.
    Trusted,
}

/// What the replicas have reported in the second phase of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Survey {
    /// The highest term.
    pub term: Term,
    /// The end of the best log: that of the latest term, and then the longest.
    pub best: BlockId,
    /// Whose log that is.
    pub owner: ReplicaId,
}

/// One incarnation's recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Protocol {
    /// How far it is.
    pub stage: Stage,
    /// The peers whose answers count in this stage.
    pub answered: ReplicaSet,
    /// Those of them that were trusted when they answered. It is kept only while announcing.
    pub answered_trusted: ReplicaSet,
}

impl Protocol {
    /// The recovery of a replica that has just started on such a disk.
    pub fn new(disk_state: DiskState) -> Self {
        let has_marker = disk_state == DiskState::Current;
        Self::at(if has_marker { Stage::Confirming } else { Stage::Waiting })
    }

    fn at(stage: Stage) -> Self {
        Self { stage, answered: ReplicaSet::default(), answered_trusted: ReplicaSet::default() }
    }

    /// Whether it has yet to make its earlier promises void, and so wants a barrier.
    pub fn is_fencing(&self) -> bool {
        !matches!(self.stage, Stage::Confirming | Stage::Announcing { .. } | Stage::Trusted)
    }

    /// Whether a peer's generations show that another process has taken this one's place. A process
    /// that is trusted, or has taken its one generation, cannot recover again. If it went on, it would
    /// take the other's generation for its own.
    pub fn must_stop(is_trusted: bool, theirs: &Generations, local: &Local) -> bool {
        (is_trusted || local.has_generation) && theirs[local.id] > local.generations[local.id]
    }

    /// Learns a peer's generations, and counts the heartbeat if it says what this stage waits for. The
    /// caller has made sure that the process need not [stop](Self::must_stop).
    pub fn on_heartbeat(&mut self, from: ReplicaId, heartbeat: &PeerState, local: &mut Local) {
        let (theirs, before) = (&heartbeat.generations, local.generations);
        // A generation is synced before it is told to anyone, so this disk has gone back. The other
        // process may have run after this one's round began, so that begins again.
        if theirs[local.id] > before[local.id] {
            local.disk_state = DiskState::Stale;
            *self = Self::at(Stage::Waiting);
        }
        local.generations = before.merged(theirs);

        let (known, had_answered) = (&local.generations, self.answered.contains(from));
        let is_trusted = heartbeat.recovering.is_none();
        let agrees = match self.stage {
            // Peers that wait for the same count too, or processes that all restart could not
            // confirm each other. If several of them are on disks that were left behind, the one
            // that moved first is known to another of the group, and is not current.
            Stage::Confirming => is_trusted || heartbeat.recovering == Some(DiskState::Current),
            Stage::Announcing { .. } => theirs[local.id] == known[local.id],
            _ => return,
        };
        // A peer's next incarnation may have recovered without learning what its last one
        // acknowledged. So only a heartbeat of the peer's newest known generation counts.
        for replaced in local.peers().filter(|id| known[*id] > before[*id]) {
            self.count(replaced, false, false);
        }
        let is_current = theirs[from] == known[from];
        self.count(from, agrees && is_current, is_trusted && self.stage != Stage::Confirming);
        // Until now, that peer may have made majorities with an older process of this replica.
        if let Stage::Announcing { term, end } = &mut self.stage
            && self.answered.contains(from)
            && !had_answered
        {
            (*term, *end) = (heartbeat.term.max(*term), heartbeat.log_end.max(*end));
        }
    }

    fn count(&mut self, peer: ReplicaId, counts: bool, is_trusted: bool) {
        self.answered.set(peer, counts);
        self.answered_trusted.set(peer, counts && is_trusted);
    }

    /// A parcel of this incarnation is in the final `block`. The certificate is of that block's own
    /// term, so no stale leader cut it.
    pub fn on_barrier_final(&mut self, block: BlockId, local: &mut Local) {
        if self.is_fencing() {
            assert!(local.log_end >= block, "a final block is in the log");
            local.take_generation(block);
            *self = Self::at(Stage::Announcing { term: local.hard_state.term, end: block });
        }
    }

    /// Takes the operator's word that the disk is current, unless it is known not to be. Returns
    /// whether it did.
    pub fn on_vouch(&mut self, local: &Local) -> bool {
        let is_possible = local.disk_state != DiskState::Stale;
        if is_possible {
            *self = Self::at(Stage::Trusted);
        }
        is_possible
    }

    /// Begins a recovery round, unless the best log may lack a block. `peers` is what each of the
    /// peers that are recovering knows of its disk. Returns whether it began.
    pub fn begin_round(&mut self, peers: impl Iterator<Item = DiskState>, local: &Local) -> bool {
        let is_safe = !is_majority_lost(peers.chain([local.disk_state]), local.voters);
        if is_safe {
            self.force_round(local);
        }
        is_safe
    }

    /// Begins a recovery round whatever the disks have lost. Only the operator can allow that.
    pub fn force_round(&mut self, local: &Local) {
        assert_eq!(self.stage, Stage::Waiting, "there is one round at a time");
        *self = Self::at(Stage::Asking { above: local.hard_state.term });
    }

    /// A peer's answer in the first phase of the present round.
    pub fn on_term(&mut self, from: ReplicaId, term: Term) {
        if let Stage::Asking { above } = &mut self.stage {
            *above = term.max(*above);
            self.answered.set(from, true);
        }
    }

    /// A peer's answer in the second phase: it is in this term for good, and its log ends here.
    pub fn on_raised(&mut self, from: ReplicaId, term: Term, end: BlockId) {
        if let Stage::Raising { survey, .. } = &mut self.stage {
            survey.term = term.max(survey.term);
            if end > survey.best {
                (survey.best, survey.owner) = (end, from);
            }
            self.answered.set(from, true);
        }
    }

    /// A peer has started again, perhaps on another disk, or may have answered another process of this
    /// replica. A round that still needs it is over.
    pub fn on_restart(&mut self, peer: ReplicaId, local: &Local) {
        let is_needed = match self.stage {
            Stage::Asking { .. } => true,
            Stage::Raising { survey, .. } => survey.owner == peer || !self.answered.contains(peer),
            Stage::Copying { survey, .. } => survey.owner == peer && local.log_end < survey.best,
            _ => false,
        };
        if is_needed {
            self.start_afresh();
        }
    }

    /// Forgets all that it has achieved without a boot marker.
    pub fn start_afresh(&mut self) {
        if !matches!(self.stage, Stage::Confirming | Stage::Trusted) {
            *self = Self::at(Stage::Waiting);
        }
    }

    /// Goes on to the next stage, if this one has all that it needs. Returns whether it did.
    pub fn advance(&mut self, local: &mut Local) -> bool {
        assert!(!self.answered.contains(local.id), "a replica is no peer of its own");
        let (answers, majority) = (self.answered.len(), local.voters.quorum());
        let all_answered = answers + 1 == local.voters.len();
        *self = Self::at(match self.stage {
            Stage::Confirming if answers + 1 >= majority => {
                assert_eq!(local.disk_state, DiskState::Current, "only a marker is confirmed");
                Stage::Trusted
            }
            Stage::Asking { above } if all_answered => {
                let hard_state = raised_above(above, local.hard_state);
                let survey = Survey { term: hard_state.term, best: local.log_end, owner: local.id };
                local.hard_state = hard_state;
                Stage::Raising { above, survey }
            }
            Stage::Raising { above, survey } if all_answered => Stage::Copying { above, survey },
            Stage::Copying { above, survey } if local.log_end >= survey.best => {
                // Every replica has reached this term, so all later positions are above it.
                local.take_generation(BlockId { term: next(above), height: Height(0) });
                Stage::Announcing { term: survey.term, end: survey.best }
            }
            Stage::Announcing { end, .. } if local.log_end < end => return false,
            // A trusted peer that loses its disk learns the generation again as it recovers. One
            // that is still recovering gives no such assurance, so those count only if every peer
            // has it: more than f of them then keep it, as at most f - 1 other disks go back.
            Stage::Announcing { term, .. }
                if self.answered_trusted.len() >= majority || all_answered =>
            {
                assert!(local.has_generation, "it announces the generation that it took");
                // It may have forgotten a vote, so it takes the term as one that it has voted in.
                let term = term.max(local.hard_state.term);
                local.hard_state = HardState { term, voted_for: Some(local.id) };
                Stage::Trusted
            }
            _ => return false,
        });
        true
    }
}

impl Local {
    /// Takes the generation of an incarnation that recovers, unless it has one. `position` must be one
    /// that the cluster reached after the incarnation began, which puts it above those of all earlier ones.
    fn take_generation(&mut self, position: BlockId) {
        if !std::mem::replace(&mut self.has_generation, true) {
            self.generations[self.id] = generation_at(position).max(self.generations[self.id]);
        }
    }

    /// Takes the generation of an incarnation whose disk was believed, unless it has one. That is above
    /// those of the disk's earlier lives, but never above that of a process which has recovered since.
    pub fn count_life(&mut self) {
        let Height(height) = &mut self.generations[self.id].height;
        if !std::mem::replace(&mut self.has_generation, true) && *height % LIVES_MAX < LIVES_MAX - 1
        {
            *height += 1;
        }
    }

    fn peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.without(self.id).iter()
    }
}

/// A replica's hard state once it has answered the second phase of a round.
pub fn raised_above(above: Term, hard_state: HardState) -> HardState {
    if hard_state.term > above {
        hard_state
    } else {
        HardState { term: next(above), voted_for: None }
    }
}

/// Whether so many of these disks are known to have lost something that the best log of the cluster
/// may lack a block. A new cluster's disks look the same, until the operator bootstraps it.
pub fn is_majority_lost(disks: impl Iterator<Item = DiskState>, voters: ReplicaSet) -> bool {
    disks.filter(|disk| *disk == DiskState::Stale).count() >= voters.quorum()
}

fn next(term: Term) -> Term {
    Term(term.0.saturating_add(1))
}
