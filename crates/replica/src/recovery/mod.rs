//! Recovery: how a replica that has just started comes to be trusted.
//!
//! An old disk looks just like a current one, and a replica that has forgotten a vote or a block
//! can break Raft. So every replica starts out recovering. If its boot marker shows that only the
//! process restarted, it waits for its peers to confirm that (see `generations`). Otherwise it tries
//! two ways at once to get past whatever it may have promised and forgotten:
//!
//! - **A barrier.** It sends an empty parcel and pulls blocks until that parcel is final. Its log
//!   now holds all that it ever acknowledged. And a majority of others hold the barrier, so no
//!   candidate that it voted for in an earlier life, whose log lacks it, can still win.
//! - **A recovery round** (see `round`), when the others cannot certify without it.
//!
//! After either it announces a new generation, so that no disk that it left behind is believed
//! again. The last way is an operator's word that the disk is intact.
//!
//! No recovery round begins while a majority of the disks are known to have lost something. That
//! holds for a new cluster too, whose disks look like wiped ones until the operator bootstraps it.

mod generations;
mod round;

use std::time::Duration;

use kestrel_types::{BlockId, Generations, Height, Promise, Provenance, ReplicaId, Term, quorum};

use self::round::{Fenced, Round};
pub(crate) use self::{generations::GenerationTracker, round::answer};
use crate::{
    context::Context,
    interface::{Command, LogJob, Notice, TrustedBy, WriteId},
    log::Log,
    message::{RollCall, Standing},
    peers::Peers,
};

/// How long a barrier gets, while nothing becomes final, before a recovery round disturbs everybody.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);
/// A recovery round that gets no further in this time starts afresh.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);

/// What a replica knows of its own disk, and of which disks are its peers' current ones.
pub(crate) struct Disks {
    pub(crate) provenance: Provenance,
    pub(crate) generations: GenerationTracker,
}

pub(crate) struct Recovery {
    stage: Stage,
    /// Counts recovery rounds, so that late answers to an abandoned one are ignored.
    rounds: u64,
    /// When the stage, or the final height, last moved.
    moved_at: Duration,
    final_height: Height,
    /// Whether [`Notice::MajorityLost`] has been given.
    has_warned: bool,
}

enum Stage {
    /// The boot marker is valid, and the peers have yet to confirm it. No other way is tried: a new
    /// generation under that marker would be believed after a crash, before it was announced.
    Confirming,
    /// The barrier is being tried, and perhaps a recovery round.
    Fencing(Option<Round>),
    /// Its earlier promises are void, up to `term`. The peers have yet to store its new generation.
    Announcing { by: TrustedBy, term: Term },
    /// Trusted as soon as this write is synced.
    Sealing(WriteId, TrustedBy),
}

impl Recovery {
    pub(crate) fn new(provenance: Provenance, now: Duration) -> Self {
        let has_marker = provenance == Provenance::Witnessed;
        let stage = if has_marker { Stage::Confirming } else { Stage::Fencing(None) };
        Self { stage, rounds: 0, moved_at: now, final_height: Height(0), has_warned: false }
    }

    /// Whether it has yet to make its earlier promises void, and so wants a barrier.
    pub(crate) fn is_fencing(&self) -> bool {
        matches!(self.stage, Stage::Fencing(_))
    }

    /// Takes the next step. Returns whether the replica is now trusted.
    pub(crate) fn advance(
        &mut self,
        disks: &mut Disks,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        match self.stage {
            Stage::Confirming if disks.generations.is_confirmed(cx.peers) => {
                self.seal(TrustedBy::Witness, log, cx);
            }
            Stage::Fencing(_) => self.fence(disks, log, cx),
            Stage::Announcing { by, term } if disks.generations.is_announced(cx.peers) => {
                // It may have forgotten a vote, so it takes the term as one that it has voted in.
                let term = term.max(log.term());
                log.set_hard_state(Promise { term, voted_for: Some(cx.id()) });
                self.seal(by, log, cx);
            }
            Stage::Sealing(write, by) if write <= log.writer.synced() => {
                cx.notice(Notice::Trusted(by));
                return true;
            }
            _ => {}
        }
        false
    }

    /// A parcel of this incarnation is final. The certified block above it is in the log already.
    pub(crate) fn on_barrier_final(&mut self, disks: &mut Disks, log: &mut Log) {
        if self.is_fencing() {
            // A stale leader may have cut the parcel's own block, but not the certified one.
            let fenced = Fenced { term: log.term(), generation: log.chain().final_header().id() };
            self.announce(TrustedBy::Barrier, fenced, disks, log);
        }
    }

    /// Looks in the generations that a peer knows for a sign that this disk was left behind. This
    /// comes before they are recorded, which destroys the evidence.
    pub(crate) fn on_generations(
        &mut self,
        theirs: &Generations,
        disks: &mut Disks,
        cx: &mut Context<'_>,
    ) {
        if !self.is_sealing()
            && disks.provenance != Provenance::WentBack
            && disks.generations.is_superseded_by(theirs)
        {
            (self.stage, self.moved_at) = (Stage::Fencing(None), cx.now);
            disks.provenance = Provenance::WentBack;
            cx.command(Command::Log(LogJob::Superseded));
            cx.notice(Notice::Superseded);
        }
    }

    pub(crate) fn on_vouch(&mut self, disks: &Disks, log: &mut Log, cx: &mut Context<'_>) {
        if disks.provenance == Provenance::WentBack {
            cx.notice(Notice::VouchRefused);
        } else if !self.is_sealing() {
            self.seal(TrustedBy::Operator, log, cx);
        }
    }

    /// Takes a peer's answer in a recovery round. Returns whether that replaced blocks of the log.
    pub(crate) fn on_answer(
        &mut self,
        from: ReplicaId,
        answer: RollCall,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        let Stage::Fencing(Some(round)) = &mut self.stage else { return false };
        let has_copied = round.on_answer(from, answer, log, cx);
        if has_copied {
            self.moved_at = cx.now;
        }
        has_copied
    }

    /// Forgets the answers so far. Those of a replaced incarnation must not count.
    pub(crate) fn abandon_round(&mut self, now: Duration) {
        if self.is_fencing() {
            (self.stage, self.moved_at) = (Stage::Fencing(None), now);
        }
    }

    fn fence(&mut self, disks: &mut Disks, log: &mut Log, cx: &mut Context<'_>) {
        if self.final_height < log.chain().final_height() {
            (self.final_height, self.moved_at) = (log.chain().final_height(), cx.now);
        }
        match self.stage {
            Stage::Fencing(None) => self.begin_round_if_needed(disks, log, cx),
            _ if cx.now - self.moved_at >= ROUND_TIMEOUT => self.abandon_round(cx.now),
            _ => {}
        }
        let Stage::Fencing(Some(round)) = &mut self.stage else { return };
        if round.advance(log, cx) {
            self.moved_at = cx.now;
        }
        match round.outcome(log) {
            Some(fenced) => self.announce(TrustedBy::RollCall, fenced, disks, log),
            None => round.ask(log, cx),
        }
    }

    fn begin_round_if_needed(&mut self, disks: &Disks, log: &Log, cx: &mut Context<'_>) {
        let now = cx.now;
        if is_majority_lost(Some(disks.provenance), cx.peers, now) {
            if !std::mem::replace(&mut self.has_warned, true) {
                cx.notice(Notice::MajorityLost);
            }
            return;
        }
        let is_hopeless = cx.peers.trusted(now) < cx.quorum();
        // While a peer is ahead, the barrier may be final already, and only not pulled yet.
        let is_behind = cx.peers.live(now).any(|(_, it)| it.final_height > self.final_height);
        let is_overdue = now - self.moved_at >= BARRIER_TIMEOUT && !is_behind;
        if (is_hopeless || is_overdue) && cx.peers.absent(now).next().is_none() {
            self.rounds += 1;
            let round = Round::new(self.rounds, cx.id(), log.term());
            (self.stage, self.moved_at) = (Stage::Fencing(Some(round)), now);
            cx.notice(Notice::RollCall);
        }
    }

    fn announce(&mut self, by: TrustedBy, fenced: Fenced, disks: &mut Disks, log: &mut Log) {
        disks.renew(fenced.generation, log);
        self.stage = Stage::Announcing { by, term: fenced.term };
    }

    fn seal(&mut self, by: TrustedBy, log: &mut Log, cx: &mut Context<'_>) {
        self.stage = Stage::Sealing(log.writer.trust(cx), by);
    }

    fn is_sealing(&self) -> bool {
        matches!(self.stage, Stage::Sealing(..))
    }
}

impl Disks {
    /// Takes this incarnation's generation, unless it has one.
    pub(crate) fn renew(&mut self, generation: BlockId, log: &mut Log) {
        self.generations.renew(generation, &mut log.writer);
    }

    /// The operator says that the cluster is new, so that an empty disk has lost nothing.
    pub(crate) fn bootstrap(&mut self, cx: &mut Context<'_>) {
        if self.provenance == Provenance::WentBack && !self.generations.is_bootstrapped() {
            self.provenance = Provenance::Unknown;
            cx.command(Command::Log(LogJob::Bootstrap));
        }
    }
}

/// Whether so many disks are known to have lost something that the best log may lack a block. `own`
/// is this replica's, if it is recovering.
pub(crate) fn is_majority_lost(own: Option<Provenance>, peers: &Peers, now: Duration) -> bool {
    let recovering = peers.live(now).filter(|(_, it)| it.standing == Standing::Suspect);
    let disks = recovering.map(|(_, heartbeat)| heartbeat.provenance).chain(own);
    disks.filter(|disk| *disk == Provenance::WentBack).count() >= quorum(peers.replicas())
}
