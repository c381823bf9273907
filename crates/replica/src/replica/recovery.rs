//! Wires recovery to the other stages, and moves the replica from one timeline to another.

use std::time::Duration;

use bytes::Bytes;
use kestrel_types::{
    Block, BlockId, DiskState, Generations, Height, RecoveryOrder, ReplicaId, Timeline,
};

use super::Replica;
use crate::{
    interface::{Halt, Notice, Restored},
    message::{Envelope, Heartbeat, Message, RecoveryRound, Standing},
    mode::Mode,
    recovery,
};

impl Replica {
    /// A replica that was trusted without a barrier sends one too, for the sake of a new generation:
    /// any copy of its disk from an earlier life is then known for what it is.
    pub(super) fn wants_barrier(&self) -> bool {
        match &self.mode {
            Mode::Recovering(recovery, _) => recovery.is_fencing(),
            Mode::CatchingUp(_) | Mode::Syncing | Mode::Observing(..) => false,
            Mode::Voting(voter) => voter.leader().is_some() && !self.disks.has_generation(),
        }
    }

    /// Learns from a heartbeat which replicas have recovered, this one included.
    pub(super) fn on_generations(&mut self, from: ReplicaId, heartbeat: &Heartbeat) {
        let (theirs, before) = (&heartbeat.generations, *self.disks.generations());
        let cx = &mut self.shell.context();
        let is_trusted = self.mode.recovery_mut().is_none_or(|it| it.is_decided());
        if self.disks.must_stop(is_trusted, theirs, &self.log, cx) {
            // A process that has run all along must stay down, or the two would keep replacing each other.
            let was_restored = self.memory.is_behind(from, cx.now);
            return self.halt(if was_restored {
                Halt::Restored(Restored::Successor)
            } else {
                Halt::Replaced
            });
        }
        match self.mode.recovery_mut() {
            Some(it) => it.on_heartbeat(
                (from, heartbeat),
                self.memory.has_ever_answered(from) && self.memory.counts(from),
                &mut self.disks,
                &mut self.log,
                cx,
            ),
            None => self.disks.learn(theirs, &mut self.log),
        }
        let me = cx.peers.seat(cx.id());
        if theirs[me] > before[me] {
            self.gateway.void_barriers();
        }
        self.heed_generations(theirs);
    }

    /// Whether a message counts, now that the generations that came with it are known.
    pub(super) fn believes(&mut self, envelope: &Envelope) -> bool {
        if let Some(theirs) = &envelope.generations {
            let me = self.shell.peers.seat(self.shell.peers.me().replica);
            if theirs[me] > self.disks.generations()[me] {
                return false;
            }
            self.heed_generations(theirs);
        }
        self.shell.peers.believes(envelope)
    }

    /// What a peer's earlier process has said must not join what the others say from now on.
    fn heed_generations(&mut self, theirs: &Generations) {
        let before = self.shell.peers.learn_generations(theirs);
        let peers = &self.shell.peers;
        for peer in peers.others().filter(|id| theirs[peers.seat(*id)] > before[peers.seat(*id)]) {
            self.certifier.forget(peer);
            if let Some(voter) = self.mode.voter_mut() {
                voter.forget_election_vote(peer);
            }
        }
    }

    /// A peer that challenges this process may have believed another of the same replica since it last
    /// answered. That one's round may have found the same highest term, and so made the same generation.
    /// So a round must ask and raise each peer with no challenge in between, as with no restart.
    pub(super) fn on_challenge(&mut self, from: ReplicaId) {
        if let Some(recovery) = self.mode.recovery_mut() {
            recovery.on_restart(from, &mut self.disks, &mut self.log, &mut self.shell.context());
        }
    }

    pub(super) fn on_recovery_round(&mut self, from: ReplicaId, step: RecoveryRound) {
        let (cx, term) = (&mut self.shell.context(), self.log.term());
        if let Some(voter) = self.mode.voter_mut()
            && let RecoveryRound::Tail { parent, blocks, end, .. } = step
        {
            return voter.on_tail(from, (parent, blocks, end), &self.log, cx);
        }
        // A disk that is known to have lost something is no witness, and may have missed a withdrawal.
        let is_lost = self.mode.is_recovering() && self.disks.disk_state() == DiskState::Stale;
        if let RecoveryRound::Raise { call, .. } = step
            && !is_lost
            && !self.inquiry.allows((from, call), self.log.announcement.candidates(), cx)
        {
            return;
        }
        let is_fencing = self.mode.recovery_mut().is_some_and(|it| it.is_fencing());
        recovery::answer(from, &step, is_fencing, &mut self.log, cx);
        if self.mode.voter().is_some() && self.log.term() > term {
            if matches!(step, RecoveryRound::Raise { call: 2.., .. }) {
                self.health.await_round(from, cx.now);
            }
            self.mode = Mode::Syncing;
        } else if let Mode::Recovering(recovery, catch_up) = &mut self.mode
            && recovery.on_answer(from, step, &mut self.log, cx)
        {
            catch_up.rewind(self.log.chain().final_height());
        }
    }

    /// An order allows one recovery round, among the very lives that it names, and is then forgotten.
    /// A lost disk counts as lost until such a round has given it the best log.
    pub(super) fn on_recover(&mut self, order: &RecoveryOrder) {
        let (now, peers) = (self.shell.clock.monotonic, &self.shell.peers);
        let me = peers.me();
        let is_stuck = !self.is_majority_trusted(now) || self.log.disputed().is_some();
        if !is_stuck
            || order.incarnations.get(peers.seat(me.replica).index()) != Some(&me.incarnation)
        {
            return;
        }
        if order.timeline != *peers.timeline() {
            if !self.may_enter(order) {
                return;
            }
            self.enter(order.timeline.clone());
            if order.cut_through.is_some() {
                self.cut(order);
            }
        }
        self.log.end_dispute();
        self.inquiry.excuse(&order.incarnations);
        if let Some(catch_up) = self.mode.catch_up_mut() {
            catch_up.trust_survivors();
        }
        if let Some(recovery) = self.mode.recovery_mut()
            && self.shell.peers.are_current(&order.incarnations)
        {
            recovery.force_round(&mut self.disks, &mut self.log, &mut self.shell.context());
        }
    }

    fn is_majority_trusted(&self, now: Duration) -> bool {
        let peers = &self.shell.peers;
        peers.trusted(now) + usize::from(self.mode.is_trusted()) >= peers.voters().quorum()
    }

    /// See [`Status::stalled_blocks`](crate::Status::stalled_blocks).
    pub(super) fn stalled_blocks(&self, now: Duration) -> Vec<Block> {
        if self.is_majority_trusted(now) {
            return Vec::new();
        }
        self.log.chain().blocks_after(self.log.chain().final_height()).cloned().collect()
    }

    /// The disk may have gone further since the operator was shown it.
    fn may_enter(&self, order: &RecoveryOrder) -> bool {
        let RecoveryOrder { timeline, cut_through, cut_only, .. } = order;
        let chain = self.log.chain();
        let last = self.disks.stranded(&self.log).unwrap_or(chain.end());
        let may_be_cut = Some(last) <= *cut_through && timeline.admits(chain.final_header().id());
        let makes_copies = cut_only.is_some() && Some(chain.end()) == *cut_through;
        (timeline.admits(last) || may_be_cut)
            && (!makes_copies || chain.results().is_some())
            && self.epochs.are_kept_through(chain.final_height(), timeline)
            && timeline.first_term > self.log.term()
            && !self.mode.is_fetching()
    }

    /// Replaces all that follows the last branch point with one empty block of the timeline's first term.
    /// That term has no leader, so every replica makes the same block. A log that ends in it outranks
    /// all that were not cut, and the recovery round and Raft replace those as usual.
    ///
    /// A replica that holds the whole best log adds the copies that the order asks for, and so still has the best.
    fn cut(&mut self, RecoveryOrder { timeline, cut_through, cut_only, .. }: &RecoveryOrder) {
        let chain = self.log.chain();
        let Some(kept) = timeline.branch_points.last().filter(|it| chain.contains(**it)) else {
            return;
        };
        let (header, mut replacements) = (chain.final_header(), vec![Bytes::new()]);
        if let Some(revoked) = cut_only
            && Some(chain.end()) == *cut_through
            && header.next_rules.can_cut_by_key()
        {
            let results = chain.results().expect("a cut by key waits for execution");
            let mut left_out = Default::default();
            replacements.extend(chain.blocks_after(kept.height).map(|block| {
                let result = results.get(block.id.height.above(header.height.next()) as usize);
                let effects = result.map_or(&[][..], |it| &it.effects);
                // A block that was not executed follows the last that was.
                let last = results.last().map_or(header, |it| &it.header);
                let rules = result.map_or(last.next_rules, |it| it.header.rules);
                block.copy_without((header.cluster, rules), revoked, effects, &mut left_out)
            }));
        }
        for (height, bytes) in (kept.height.next().0..).map(Height).zip(replacements) {
            let id = BlockId { term: timeline.first_term, height };
            self.log.append(Block { id, bytes }, &mut self.shell.context());
        }
        if let Mode::Recovering(_, catch_up) | Mode::CatchingUp(catch_up) = &mut self.mode {
            catch_up.rewind(self.log.chain().final_height());
        }
    }

    /// A blank disk belongs to the timeline that serves, or else to one that has a sound disk, and
    /// then to the latest. Any other disk stays where it is, until the operator decides.
    pub(super) fn on_foreign_message(&mut self, Envelope { route, message, .. }: &Envelope) {
        let Message::Heartbeat(heartbeat) = message else { return };
        let (now, peers) = (self.shell.clock.monotonic, &self.shell.peers);
        let weight = |it: &Heartbeat| {
            (
                it.is_serving,
                it.standing != Standing::Recovering || it.disk_state != DiskState::Stale,
            )
        };
        let own = peers.live(now).map(|(_, it)| weight(it)).max().unwrap_or_default();
        if self.is_blank()
            && !self.mode.is_fetching()
            && (weight(heartbeat), route.timeline) > (own, peers.timeline().first_term)
        {
            // What it has heard so far would outrank all that a timeline with lower terms does.
            self.certifier.clear();
            self.disks.clear_generations(&mut self.log);
            self.shell.peers.clear_generations();
            self.enter(heartbeat.timeline.clone());
        }
    }

    /// Whether its disk was empty, and still holds no block.
    pub(super) fn is_blank(&self) -> bool {
        self.disks.disk_state() == DiskState::Stale
            && self.is_voter()
            && !self.mode.is_trusted()
            && self.log.is_at_genesis()
            && self.disks.stranded(&self.log).is_none()
    }

    fn enter(&mut self, timeline: Timeline) {
        assert!(!self.mode.is_fetching(), "a snapshot is of the timeline in which it is fetched");
        match &mut self.mode {
            Mode::Recovering(recovery, _) => recovery.start_afresh(),
            Mode::Voting(_) => self.mode = Mode::Syncing,
            Mode::CatchingUp(_) | Mode::Syncing | Mode::Observing(..) => {}
        }
        self.shell.context().notice(Notice::EnteredTimeline(timeline.first_term));
        self.gateway.on_new_timeline(&mut self.shell.context());
        self.log.enter(timeline.clone(), self.shell.peers.me().replica);
        self.shell.peers.enter(timeline);
        self.shell.peers.others().for_each(|peer| self.memory.forget(peer));
        self.void_handovers();
        self.heartbeat_soon();
    }
}
