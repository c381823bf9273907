//! The mode in which a replica takes part in Raft, as a follower, a candidate or the leader.
//!
//! While a [`Voter`] exists, it alone changes the log's blocks and hard state. Every method carries
//! out what Raft has decided before it returns, so the log and the role are never behind.

mod elect;

use std::{mem, time::Duration};

use kestrel_types::{BlockId, BlockTime, Height, ReplicaId, Term};

use self::elect::{ElectionTimer, Heed};
use crate::{
    context::Context,
    health::Health,
    interface::Notice,
    leader::{Intake, Leader, Verdict},
    log::Log,
    message::{Forward, Message, RaftKind, RaftMessage, Standing},
    order::{Order, State},
    placement::Map,
};

/// A follower that lacks a certified block and gets none for this long has been left behind,
/// not counting the two round trips in which a leader finds out where its log ends.
const STUCK_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Voter {
    order: Order,
    role: Role,
    timer: ElectionTimer,
    /// When the log last held every block that is known to be certified.
    caught_up_at: Duration,
}

enum Role {
    Follower,
    Candidate(Intake),
    Leader(Box<Leader>),
}

impl Voter {
    pub(crate) fn new(log: &Log, cx: &Context<'_>) -> Self {
        assert!(log.writer.is_order_synced(), "raft-rs takes what it starts from to be durable");
        Self {
            order: Order::new(cx.id(), cx.peers.replicas(), log, cx.tuning),
            role: Role::Follower,
            timer: ElectionTimer::new(cx.now),
            caught_up_at: cx.now,
        }
    }

    /// The leader of the present term, if it is known.
    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        self.order.leader()
    }

    /// The leader, or else the candidate that has this replica's vote.
    pub(crate) fn leader_or_choice(&self) -> Option<(Term, ReplicaId)> {
        self.order.leader_or_choice()
    }

    pub(crate) fn as_leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            Role::Follower | Role::Candidate(_) => None,
        }
    }

    /// Raft's commit index.
    pub(crate) fn committed(&self) -> Height {
        self.order.committed()
    }

    pub(crate) fn on_raft(
        &mut self,
        from: ReplicaId,
        message: RaftMessage,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        let is_pre_vote = matches!(message.kind, RaftKind::Canvass { pre: true, .. });
        if is_pre_vote && self.as_leader().is_some() {
            return;
        }
        match self.timer.observe(from, &message, log, cx) {
            Heed::Ignore => return,
            // A follower that cannot keep up lets blocks go by, rather than hold them in memory.
            Heed::Step if message.carries_blocks() && log.is_backlogged(cx.tuning) => return,
            Heed::Step => {}
            Heed::Withdraw => self.order.withdraw(),
        }
        self.order.receive(from, message);
        self.advance(log, cx);
    }

    pub(crate) fn on_forward(&mut self, message: Forward) {
        match &mut self.role {
            Role::Follower => {}
            Role::Candidate(intake) => intake.receive(message),
            Role::Leader(leader) => leader.receive(message),
        }
    }

    pub(crate) fn on_synced(&mut self, log: &mut Log, cx: &mut Context<'_>) {
        self.order.on_synced(log.writer.synced());
        self.advance(log, cx);
    }

    /// Lets go of the oldest final blocks. A leader is slower to drop those that a live follower
    /// lacks: one that has just pulled what it missed is a round trip behind, and would otherwise
    /// never get back in while the window is full.
    pub(crate) fn on_final(&mut self, height: Height, cx: &Context<'_>) {
        let mut wanted = height;
        if let Role::Leader(leader) = &mut self.role {
            leader.on_final(height, cx.now);
            wanted = cx.peers.live(cx.now).map(|(_, it)| it.final_height).fold(height, Height::min);
        }
        self.order.compact(height, wanted, cx.tuning);
    }

    /// Forgets all that an earlier incarnation of `peer` has said.
    pub(crate) fn forget(&mut self, peer: ReplicaId) {
        self.order.forget(peer);
    }

    /// A peer is back from catching up. It has pulled much that Raft would otherwise send again.
    pub(crate) fn on_return(&mut self, peer: ReplicaId) {
        self.order.probe(peer);
    }

    pub(crate) fn election_due(&self, health: &Health, cx: &Context<'_>) -> Option<Duration> {
        self.as_leader().is_none().then(|| self.timer.due(self.leader(), health, cx))
    }

    pub(crate) fn stand(&mut self, log: &mut Log, cx: &mut Context<'_>) {
        self.order.stand();
        self.timer.back_off(cx);
        self.advance(log, cx);
    }

    /// Cuts the block that is due, and has Raft order it.
    pub(crate) fn cut(
        &mut self,
        time: BlockTime,
        entropy: &[u8; 32],
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        let Role::Leader(leader) = &mut self.role else {
            unreachable!("only a leader cuts blocks")
        };
        self.order.propose(leader.cut(time, entropy, log, cx));
        self.advance(log, cx);
    }

    /// Runs at every heartbeat.
    pub(crate) fn review(
        &mut self,
        map: &Map,
        health: &mut Health,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        let Role::Leader(leader) = &mut self.role else {
            if self.leader().is_some_and(|id| cx.peers.live_heartbeat(id, cx.now).is_some()) {
                health.note_led(cx.now);
            }
            return self.timer.rank(map, self.leader(), health, cx);
        };
        if cx.peers.trusted(cx.now) + 1 >= cx.quorum() {
            health.note_led(cx.now);
        }
        leader.review(map, log, cx);
        let keeps_up = |follower| self.order.keeps_up(follower);
        match leader.handover.review(map, log.chain(), keeps_up, health, cx) {
            Verdict::Stay => self.order.heartbeat(),
            Verdict::HandOver(to) => {
                self.order.heartbeat();
                // The link keeps order, so this arrives right behind the last block.
                let message = RaftMessage { term: log.term(), kind: RaftKind::TakeOver };
                cx.send(to, Message::Raft(message));
                cx.notice(Notice::HandingOver { to });
            }
            Verdict::StepDown => {
                self.order.step_down();
                self.timer.restart(cx.now);
                cx.notice(Notice::SteppedDown);
            }
        }
        self.advance(log, cx);
    }

    /// Runs at every heartbeat, with the newest certified block. Returns by how many blocks this
    /// follower is behind, if the leader no longer holds what it lacks.
    pub(crate) fn left_behind(
        &mut self,
        certified: BlockId,
        log: &Log,
        cx: &Context<'_>,
    ) -> Option<u64> {
        let (now, chain) = (cx.now, log.chain());
        let lacks = certified.height > chain.final_height() && !chain.contains(certified);
        if !lacks || log.is_backlogged(cx.tuning) {
            self.caught_up_at = now;
            return None;
        }
        let behind = certified.height.above(chain.end().height);
        let timeout = STUCK_AFTER + 2 * cx.peers.longest_round_trip(now);
        let is_stuck = now - self.caught_up_at.max(chain.grown_at()) >= timeout;
        let is_supplied = cx.peers.live(now).any(|(_, it)| it.final_height > chain.final_height());
        (is_supplied && (is_stuck || behind > cx.tuning.retained_blocks_max)).then_some(behind)
    }

    /// Carries out what Raft has decided, and takes the role that follows from it.
    fn advance(&mut self, log: &mut Log, cx: &mut Context<'_>) {
        let (state, term) = (self.order.state(), self.order.term());
        let has_won = state == State::Leader && self.as_leader().is_none();
        if has_won {
            self.start_streaming(cx);
        }
        self.order.flush(log, cx);
        assert_eq!(term, log.term(), "the log has Raft's hard state");

        let intake = |role| match role {
            Role::Candidate(intake) if intake.term() == term => intake,
            _ => Intake::new(term, cx.peers.replicas() * cx.tuning.gateway_bytes_max),
        };
        self.role = match (mem::replace(&mut self.role, Role::Follower), state) {
            (_, State::Follower) => Role::Follower,
            (role, State::Candidate) => Role::Candidate(intake(role)),
            (Role::Leader(leader), State::Leader) => {
                assert_eq!(leader.intake().term(), term, "a leader steps down before a new term");
                Role::Leader(leader)
            }
            (role, State::Leader) => Role::Leader(Box::new(Leader::new(intake(role), log, cx))),
        };
    }

    /// Raft would spend a round trip on asking each follower where its log ends. After a handover
    /// that is where the leader's does. A leader that failed may have left some of them short, but
    /// the silence since has made nearly all that they hold final, and their heartbeats say how far.
    fn start_streaming(&mut self, cx: &Context<'_>) {
        let was_handed_over = self.timer.hears_a_leader(cx);
        let inherited = self.order.end().height.previous();
        for follower in cx.peers.others() {
            let heartbeat = cx.peers.live_heartbeat(follower, cx.now).filter(|_| !was_handed_over);
            let heartbeat = heartbeat.filter(|it| it.standing == Standing::Active);
            let held = heartbeat.map_or(inherited, |it| it.final_height.min(inherited));
            self.order.stream_after(follower, held);
        }
    }
}
