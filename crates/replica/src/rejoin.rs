//! Rejoin: how a suspect replica comes to be trusted.
//!
//! An old disk looks just like a current one, and a replica that has forgotten a vote or a block
//! can break Raft. So every replica starts out recovering. If its boot marker shows that only the
//! process restarted, it waits for its peers to confirm that (see `generations`). Otherwise it tries
//! two ways at once to get past whatever it may have promised and forgotten:
//!
//! - **A barrier.** It sends an empty parcel and pulls blocks until that parcel is final. Its log
//!   now holds all that it ever acknowledged. And a majority of others hold the barrier, so no
//!   candidate that it voted for in an earlier life, whose log lacks it, can still win.
//! - **A roll call**, when the others cannot certify without it. All replicas answer two rounds: the
//!   first finds the highest term, and in the second each moves past that term for good and reports
//!   its log. No earlier promise counts after that, and the best of the logs holds every committed
//!   block as long as only a minority of disks went back.
//!
//! After either it announces a new generation, so that no disk that it left behind is believed
//! again. The last way is an operator's word that the disk is intact.
//!
//! No recovery round begins while a majority of the disks are known to have lost something. That
//! holds for a new cluster too, whose disks look like wiped ones until the operator bootstraps it.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::{
    Block, BlockId, Generations, Height, Promise, Provenance, ReplicaId, Term, quorum,
};

use crate::{Command, LogJob, Message, Notice, Replica, RollCall, Standing, TrustedBy, WriteId};

/// How long a barrier gets, while nothing becomes final, before a roll call disturbs everybody.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between repeats of a question that has not been answered.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// A roll call that gets no further in this time starts afresh.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Rejoin {
    stage: Stage,
    /// Counts roll calls, so that late answers to an abandoned one are ignored.
    call: u64,
    /// When the stage, or the final height, last moved.
    moved_at: Duration,
    final_height: Height,
    ask_due: Duration,
    /// Whether [`Notice::MajorityLost`] has been given.
    has_warned: bool,
}

enum Stage {
    /// The boot marker is valid, and the peers have yet to confirm it. No other way is tried: a new
    /// generation under that marker would be believed after a crash, before it was announced.
    Confirming,
    /// Only the barrier is being tried.
    Waiting,
    /// The first round, with the terms so far.
    Asking(BTreeMap<ReplicaId, Term>),
    /// The second round, with the reports so far.
    Raising { above: Term, reports: BTreeMap<ReplicaId, (Term, BlockId)> },
    /// Copying until this log ranks as high as the best one did. It matches up to `copied`.
    Copying { owner: ReplicaId, best: BlockId, term: Term, generation: BlockId, copied: Height },
    /// Its earlier promises are void, up to `term`. The peers have yet to store its new generation.
    Announcing { by: TrustedBy, term: Term },
    /// Trusted as soon as this write is synced.
    Sealing(WriteId, TrustedBy),
}

impl Replica {
    /// Takes the next step towards being trusted.
    pub(crate) fn rejoin(&mut self) {
        let Some(rejoin) = &self.rejoin else { return };
        match rejoin.stage {
            Stage::Confirming if self.generations.is_confirmed(&self.peers) => {
                self.trust(TrustedBy::Witness, None);
            }
            Stage::Announcing { by, term } if self.generations.is_announced(&self.peers) => {
                self.trust(by, Some(term));
            }
            Stage::Sealing(write, by) if write <= self.writer.synced() => {
                self.rejoin = None;
                self.notice(Notice::Trusted(by));
                self.pulse_soon();
            }
            _ if rejoin.is_fencing() => self.fence(),
            _ => {}
        }
    }

    /// Tries the barrier and the recovery round.
    fn fence(&mut self) {
        let now = self.now();
        let rejoin = self.rejoin.as_mut().expect("only a recovering replica fences");
        if self.forwarder.is_idle() {
            self.forwarder.barrier();
        }
        if rejoin.final_height < self.chain.final_height() {
            (rejoin.final_height, rejoin.moved_at) = (self.chain.final_height(), now);
        }
        let idle = now - rejoin.moved_at;
        match rejoin.stage {
            Stage::Waiting => self.call_roll_if_needed(idle),
            _ if idle >= CALL_TIMEOUT => self.abandon_roll_call(),
            _ => {}
        }
        self.advance_roll_call();
        self.ask();
    }

    /// A parcel of this incarnation is final. The certified block above it is in the log already.
    pub(crate) fn on_barrier_final(&mut self) {
        // A stale leader may have cut the parcel's own block, but not the certified one.
        let generation = self.chain.final_header().id();
        if self.rejoin.is_none() {
            // A vouch may have come with a move, of which the peers have not heard.
            self.generations.renew(generation, &mut self.writer);
        }
        self.announce(TrustedBy::Barrier, self.promise.term, generation);
    }

    /// Takes in the generations that a peer knows.
    pub(crate) fn on_generations(&mut self, theirs: &Generations) {
        let now = self.now();
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| !rejoin.is_sealing())
            && self.provenance != Provenance::WentBack
            && self.generations.is_superseded_by(theirs)
        {
            rejoin.enter(Stage::Waiting, now);
            self.provenance = Provenance::WentBack;
            // The log hears of this first, since the write below destroys the evidence.
            self.out.push(Command::Log(LogJob::Superseded));
            self.notice(Notice::Superseded);
        }
        self.generations.learn(theirs, &mut self.writer);
    }

    pub(crate) fn on_bootstrap(&mut self) {
        if self.provenance == Provenance::WentBack && !self.generations.is_bootstrapped() {
            self.provenance = Provenance::Unknown;
            self.out.push(Command::Log(LogJob::Bootstrap));
        }
    }

    /// Whether so many disks are known to have lost something that the best log may lack a block.
    pub(crate) fn is_majority_lost(&self, now: Duration) -> bool {
        let peers = self.peers.live(now).map(|(_, pulse)| (pulse.standing, pulse.provenance));
        let disks = peers.chain([(self.standing(), self.provenance)]);
        let lost = disks.filter(|disk| *disk == (Standing::Suspect, Provenance::WentBack));
        lost.count() >= quorum(self.peers.replicas())
    }

    pub(crate) fn on_vouch(&mut self) {
        if self.rejoin.is_some() && self.provenance == Provenance::WentBack {
            self.notice(Notice::VouchRefused);
        } else {
            self.trust(TrustedBy::Operator, None);
        }
    }

    /// Forgets the answers so far. Those of a replaced incarnation must not count.
    pub(crate) fn abandon_roll_call(&mut self) {
        let now = self.now();
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.is_fencing()) {
            rejoin.enter(Stage::Waiting, now);
        }
    }

    /// The replicas that a roll call cannot do without and does not hear from.
    pub(crate) fn absent(&self) -> Vec<ReplicaId> {
        self.peers.others().filter(|id| self.peers.live_pulse(*id, self.now()).is_none()).collect()
    }

    pub(crate) fn on_roll_call(&mut self, from: ReplicaId, step: RollCall) {
        match step {
            RollCall::AskTerm { call } => {
                self.order();
                let term = self.promise.term;
                self.send(from, Message::RollCall(RollCall::Term { call, term }));
            }
            RollCall::Raise { call, above } => {
                let (term, end) = self.raise_term(above);
                let report = Message::RollCall(RollCall::Raised { call, term, end });
                self.send_after(self.writer.all_written(), from, report);
            }
            RollCall::AskTail { call, after } => self.send_tail(from, call, after),
            RollCall::Term { call, term } => {
                if let Some(Stage::Asking(terms)) = self.stage_of(call) {
                    terms.insert(from, term);
                }
            }
            RollCall::Raised { call, term, end } => {
                if let Some(Stage::Raising { reports, .. }) = self.stage_of(call) {
                    reports.insert(from, (term, end));
                }
            }
            RollCall::Tail { call, parent, blocks, end } => self.on_tail(call, parent, blocks, end),
        }
    }

    fn call_roll_if_needed(&mut self, idle: Duration) {
        let now = self.now();
        if self.is_majority_lost(now) {
            let rejoin = self.rejoin.as_mut().expect("only a recovering replica begins a round");
            if !std::mem::replace(&mut rejoin.has_warned, true) {
                self.notice(Notice::MajorityLost);
            }
            return;
        }
        let hopeless = self.peers.trusted(now) < quorum(self.peers.replicas());
        // While a peer is ahead, the barrier may be final already, and only not pulled yet.
        let final_height = self.chain.final_height();
        let behind = self.peers.live(now).any(|(_, pulse)| pulse.final_height > final_height);
        if (hopeless || (idle >= BARRIER_TIMEOUT && !behind)) && self.absent().is_empty() {
            let own = BTreeMap::from([(self.id(), self.promise.term)]);
            let rejoin = self.rejoin.as_mut().expect("only a suspect calls the roll");
            rejoin.call += 1;
            rejoin.enter(Stage::Asking(own), now);
            self.notice(Notice::RollCall);
        }
    }

    fn advance_roll_call(&mut self) {
        let (now, replicas) = (self.now(), self.peers.replicas());
        while let Some(rejoin) = &self.rejoin {
            let next = match &rejoin.stage {
                Stage::Asking(terms) if terms.len() == replicas => {
                    let above = terms.values().copied().max().unwrap_or_default();
                    Stage::Raising { above, reports: [(self.id(), self.raise_term(above))].into() }
                }
                Stage::Raising { above, reports } if reports.len() == replicas => {
                    let term = reports.values().map(|(term, _)| *term).max().unwrap_or_default();
                    let logs = reports.iter().map(|(id, (_, end))| (*end, *id));
                    let (best, owner) = logs.max().expect("a cluster has a replica");
                    // Every replica has reached this term, so all later positions are above it.
                    let generation =
                        BlockId { term: Term(above.0.saturating_add(1)), height: Height(0) };
                    Stage::Copying { owner, best, term, generation, copied: Height(0) }
                }
                &Stage::Copying { best, term, generation, .. } if self.chain.end() >= best => {
                    return self.announce(TrustedBy::RollCall, term, generation);
                }
                _ => return,
            };
            self.rejoin.as_mut().expect("still a suspect").enter(next, now);
        }
    }

    /// Puts the question of this stage to those who have not answered it.
    fn ask(&mut self) {
        let now = self.now();
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.ask_due <= now) else {
            return;
        };
        rejoin.ask_due = now + ASK_INTERVAL;
        let (call, final_height) = (rejoin.call, self.chain.final_height());
        let question = |id| match &rejoin.stage {
            Stage::Asking(terms) if !terms.contains_key(&id) => Some(RollCall::AskTerm { call }),
            Stage::Raising { above, reports } if !reports.contains_key(&id) => {
                Some(RollCall::Raise { call, above: *above })
            }
            Stage::Copying { owner, copied, .. } if *owner == id => {
                Some(RollCall::AskTail { call, after: final_height.max(*copied) })
            }
            _ => None,
        };
        let questions: Vec<_> =
            self.peers.others().filter_map(|id| Some((id, question(id)?))).collect();
        for (id, question) in questions {
            self.send(id, Message::RollCall(question));
        }
    }

    /// Moves past `above`, and returns the term and the end of the log.
    fn raise_term(&mut self, above: Term) -> (Term, BlockId) {
        self.order();
        if self.promise.term <= above {
            self.stop_order();
            self.make_promise(Promise { term: Term(above.0.saturating_add(1)), voted_for: None });
        }
        (self.promise.term, self.chain.end())
    }

    /// Sends the blocks that are not final here. The caller pulls those that are.
    fn send_tail(&mut self, to: ReplicaId, call: u64, after: Height) {
        let Some(parent) = self.chain.id_at(after.max(self.chain.final_height())) else { return };
        // The tail is about a window at most, and the cluster stands still until it is copied.
        let (mut bytes, bytes_max) = (0, self.tuning.window_bytes_max / 4);
        let fits = |block: &&Block| {
            let fits = bytes <= bytes_max;
            bytes += block.bytes.len();
            fits
        };
        let blocks = self.chain.blocks_after(parent.height).take_while(fits).cloned().collect();
        let tail = RollCall::Tail { call, parent, blocks, end: self.chain.end() };
        self.send(to, Message::RollCall(tail));
    }

    fn on_tail(&mut self, call: u64, parent: BlockId, blocks: Vec<Block>, end: BlockId) {
        let (now, own_end) = (self.now(), self.chain.end());
        let follows = self.chain.contains(parent) && Block::form_chain(parent, &blocks, end.term);
        let Some(Stage::Copying { best, copied, .. }) = self.stage_of(call) else { return };
        // Only a log that ranks with the best is sure to hold every committed block, and so only
        // such a log may replace blocks of this one.
        if end < *best || own_end >= *best {
            return;
        }
        let Some(last) = blocks.last().filter(|_| follows) else {
            *copied = Height(0);
            return;
        };
        *copied = last.id.height;
        self.adopt_blocks(blocks);
        if let (Some(rejoin), Some(catch_up)) = (&mut self.rejoin, &mut self.catch_up) {
            (rejoin.moved_at, rejoin.ask_due) = (now, now);
            catch_up.rewind(self.chain.final_height());
        }
    }

    fn stage_of(&mut self, call: u64) -> Option<&mut Stage> {
        self.rejoin.as_mut().filter(|rejoin| rejoin.call == call).map(|rejoin| &mut rejoin.stage)
    }

    fn announce(&mut self, by: TrustedBy, term: Term, generation: BlockId) {
        let now = self.now();
        if let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| rejoin.is_fencing()) {
            self.generations.renew(generation, &mut self.writer);
            rejoin.enter(Stage::Announcing { by, term }, now);
        }
    }

    /// Ends the suspicion once the log is synced. A replica that may have forgotten a vote takes
    /// the later of `voted_in` and its own term as already voted in.
    fn trust(&mut self, by: TrustedBy, voted_in: Option<Term>) {
        if self.rejoin.as_ref().is_none_or(Rejoin::is_sealing) {
            return;
        }
        if let Some(term) = voted_in {
            let term = term.max(self.promise.term);
            self.make_promise(Promise { term, voted_for: Some(self.id()) });
        }
        let now = self.now();
        let write = self.writer.trust(now, &mut self.out);
        self.rejoin.as_mut().expect("checked above").enter(Stage::Sealing(write, by), now);
    }
}

impl Rejoin {
    pub(crate) fn new(provenance: Provenance, now: Duration) -> Self {
        Self {
            stage: if provenance == Provenance::Witnessed {
                Stage::Confirming
            } else {
                Stage::Waiting
            },
            call: 0,
            moved_at: now,
            final_height: Height(0),
            ask_due: now,
            has_warned: false,
        }
    }

    fn enter(&mut self, stage: Stage, now: Duration) {
        (self.stage, self.moved_at, self.ask_due) = (stage, now, now);
    }

    /// Whether it has yet to make its earlier promises void.
    fn is_fencing(&self) -> bool {
        !matches!(self.stage, Stage::Confirming | Stage::Announcing { .. } | Stage::Sealing(..))
    }

    fn is_sealing(&self) -> bool {
        matches!(self.stage, Stage::Sealing(..))
    }
}
