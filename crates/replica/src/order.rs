//! Order: Raft, from raft-rs. No other module sees that crate.
//!
//! One entry is one block, and an entry's index is the block's height. raft-rs is never ticked:
//! `elect` says when to stand and when to send heartbeats, so its random timeouts play no part.
//! Nor does it ever send a snapshot. A follower that has fallen behind the leader's memory stops
//! its Raft instance, pulls what it lacks (see `catch_up`), and starts another, which to Raft looks
//! like a restart.

mod early;
mod entries;
mod wire;

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_types::{Block, BlockId, Height, Promise, Record, ReplicaId, Term};
use raft::{
    INVALID_ID, ProgressState, RawNode, StateRole,
    eraftpb::{self, Entry, MessageType},
};

use self::{
    early::Early,
    entries::Entries,
    wire::{raft_id, replica_id},
};
use crate::{Message, Pipeline, RaftKind, RaftMessage, Replica, Standing, Tuning, WriteId};

/// Appends that may be on their way to one follower: a second's worth at the default interval.
const APPENDS_IN_FLIGHT_MAX: usize = 512;

pub(crate) struct Order {
    node: RawNode<Entries>,
    /// raft-rs's numbers for its batches of output, each with the write that makes it durable.
    unsynced: VecDeque<(WriteId, u64)>,
    early: Early,
}

/// One batch of Raft's output.
struct Output {
    number: u64,
    /// The first may replace a block of the log, and then drops all after it.
    blocks: Vec<Block>,
    messages: Vec<(ReplicaId, RaftMessage)>,
    /// A leader's messages may overtake its own disk; anybody else's speak for what is on it.
    after_sync: bool,
}

impl Replica {
    pub(crate) fn on_raft(&mut self, from: ReplicaId, message: RaftMessage) {
        if self.order.is_none() || !self.heed(from, &message) {
            return;
        }
        // A follower that cannot keep up lets blocks go by, rather than hold them in memory.
        if carries_blocks(&message) && self.is_backlogged() {
            return;
        }
        let (me, led) = (self.id(), self.is_leader());
        let order = self.order.as_mut().expect("checked above");
        order.early.offer(from, &message, order.end().height);
        order.step(from, me, message);
        while let Some((from, message)) = order.early.take(order.end().height) {
            if message.term == order.term() {
                order.step(from, me, message);
            }
        }
        if !led && self.is_leader() {
            self.take_office();
        }
    }

    /// Raft would spend a round trip on asking each follower where its log ends. After a handover
    /// that is where the leader's does. A leader that failed may have left some of them short, but
    /// the silence since has made nearly all that they hold final, and their pulses say how far.
    fn take_office(&mut self) {
        let (now, handed_over) = (self.now(), self.hears_a_leader());
        let order = self.order.as_mut().expect("a leader runs Raft");
        let inherited = order.end().height.previous();
        for follower in self.peers.others() {
            let pulse = self.peers.live_pulse(follower, now).filter(|_| !handed_over);
            let pulse = pulse.filter(|pulse| pulse.standing == Standing::Active);
            let held = pulse.map_or(inherited, |pulse| pulse.final_height.min(inherited));
            order.stream_after(follower, held);
        }
    }

    /// Starts Raft if it should be running, and carries out what it has decided.
    pub(crate) fn order(&mut self) {
        self.start_order();
        while let Some(order) = &mut self.order
            && let Some(output) = order.take_output()
        {
            let promise = order.promise();
            self.make_promise(promise);
            for block in output.blocks {
                assert!(block.id.height > self.chain.final_height(), "Raft replaced a final block");
                self.append(block);
            }
            let write = self.writer.all_written();
            for (to, message) in output.messages {
                self.send_raft(to, message, output.after_sync.then_some(write));
            }
            let order = self.order.as_mut().expect("it is running");
            order.unsynced.push_back((write, output.number));
            order.on_synced(self.writer.synced());
        }
    }

    /// Stops Raft, so that the promise and the log may be changed by other means.
    pub(crate) fn stop_order(&mut self) {
        if self.order.is_some() {
            self.order();
            self.order = None;
        }
    }

    /// Records a new promise. It reaches the log before any block of its term.
    pub(crate) fn make_promise(&mut self, promise: Promise) {
        if promise != self.promise {
            assert!(promise.term >= self.promise.term, "terms never fall");
            self.promise = promise;
            self.writer.write(Record::Promise(promise));
        }
    }

    /// Lets go of the oldest final blocks. A leader is slower to drop those that a live follower
    /// lacks: one that has just pulled what it missed is a round trip behind, and would otherwise
    /// never get back in while the window is full.
    pub(crate) fn compact_order(&mut self) {
        let final_height = self.chain.final_height();
        let followers = self.peers.live(self.now()).filter(|_| self.is_leader());
        let wanted = followers.map(|(_, pulse)| pulse.final_height).fold(final_height, Height::min);
        let Some(order) = &mut self.order else { return };
        let done = final_height.min(Height(order.node.raft.raft_log.applied));
        order.node.mut_store().compact(done, wanted, &self.tuning);
    }

    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        self.order.as_ref().and_then(Order::leader)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.leader() == Some(self.id())
    }

    /// A lone replica wins before its term is on disk, and after a crash could win it again.
    pub(crate) fn leads_durably(&self) -> bool {
        self.is_leader()
            && self.order.as_ref().is_some_and(|order| order.term() == self.promise.term)
            && self.writer.promise_written() <= self.writer.synced()
    }

    fn start_order(&mut self) {
        let wanted = self.order.is_none() && self.rejoin.is_none() && self.catch_up.is_none();
        // raft-rs takes whatever it starts from to be durable.
        if wanted && self.writer.order_is_synced() {
            let log = Entries::new(self.peers.replicas(), self.promise, &self.chain);
            self.order = Some(Order::new(self.id(), log, &self.tuning));
            self.elector.restart_timer(self.now());
            self.pulse_soon();
        }
    }

    fn send_raft(&mut self, to: ReplicaId, message: RaftMessage, after: Option<WriteId>) {
        let standing = self.peers.standing(to, self.now());
        if carries_blocks(&message)
            && matches!(standing, Some(Standing::Suspect | Standing::CatchingUp))
        {
            return;
        }
        // These vouch for no more than the term. Behind a slow disk they would cause elections.
        let after = match message.kind {
            RaftKind::HeartbeatReply
            | RaftKind::Canvass { pre: true, .. }
            | RaftKind::Ballot { pre: true, .. } => Some(self.writer.promise_written()),
            _ => after,
        };
        self.send_after(after.unwrap_or_default(), to, Message::Raft(message));
    }
}

fn carries_blocks(message: &RaftMessage) -> bool {
    matches!(&message.kind, RaftKind::Append { blocks, .. } if !blocks.is_empty())
}

impl Order {
    fn new(id: ReplicaId, log: Entries, tuning: &Tuning) -> Self {
        let config = raft::Config {
            id: raft_id(id),
            applied: log.base().height.0,
            pre_vote: true,
            // On a link that has been idle, a follower must see blocks arrive before it gives up.
            max_size_per_msg: tuning.block_bytes_max as u64 / 16,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Speculation learns of finality from votes, and has no use for the commit index.
            skip_bcast_commit: tuning.pipeline == Pipeline::Speculative,
            ..raft::Config::default()
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &silent).expect("the configuration is valid");
        Self { node, unsynced: VecDeque::new(), early: Early::default() }
    }

    pub(crate) fn term(&self) -> Term {
        Term(self.node.raft.term)
    }

    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        replica_id(self.node.raft.leader_id)
    }

    /// The leader, or else the candidate that has this replica's vote.
    pub(crate) fn leader_or_choice(&self) -> Option<(Term, ReplicaId)> {
        let raft = &self.node.raft;
        let spent = raft.vote == raft.id && raft.state != StateRole::Candidate;
        let choice = replica_id(raft.vote).filter(|_| !spent);
        Some((self.term(), self.leader().or(choice)?))
    }

    pub(crate) fn committed(&self) -> Height {
        Height(self.node.raft.raft_log.committed)
    }

    pub(crate) fn propose(&mut self, block: Bytes) {
        let raft = &mut self.node.raft;
        let appended = raft.append_entry(&mut [Entry { data: block, ..Entry::default() }]);
        assert!(appended, "Raft is given no bound on uncommitted entries");
        raft.bcast_append();
    }

    /// Asks for pre-votes, and then for votes if a majority agrees.
    pub(crate) fn stand(&mut self) {
        // A lone replica wins at once, and raft-rs insists that a winner's log is durable.
        let log = &self.node.raft.raft_log;
        if log.persisted == log.last_index() {
            self.node.campaign().expect("standing cannot fail");
        }
    }

    /// Stops asking for pre-votes. Nothing has been promised to anyone yet.
    pub(crate) fn withdraw(&mut self) {
        if self.node.raft.state == StateRole::PreCandidate {
            self.step_down();
        }
    }

    pub(crate) fn heartbeat(&mut self) {
        self.node.ping();
        // A follower that waits for the commit index may have missed it, and heartbeats lack it.
        if self.node.raft.should_bcast_commit() {
            self.node.raft.bcast_append();
        }
    }

    pub(crate) fn step_down(&mut self) {
        let raft = &mut self.node.raft;
        raft.become_follower(raft.term, INVALID_ID);
    }

    /// Whether the whole log has been sent to `follower`, and it has been taking what was sent.
    pub(crate) fn keeps_up(&self, follower: ReplicaId) -> bool {
        let raft = &self.node.raft;
        raft.prs().get(raft_id(follower)).is_some_and(|progress| {
            progress.state == ProgressState::Replicate
                && progress.matched > 0
                && progress.next_idx > raft.raft_log.last_index()
        })
    }

    /// Forgets all that an earlier life of `peer` has said.
    pub(crate) fn forget(&mut self, peer: ReplicaId) {
        self.early = Early::default();
        self.probe(peer);
    }

    /// Forgets what `follower` was believed to hold, and asks it afresh.
    pub(crate) fn probe(&mut self, follower: ReplicaId) {
        self.probe_at(follower, Height(self.node.raft.raft_log.last_index()));
    }

    pub(crate) fn on_synced(&mut self, synced: WriteId) {
        while let Some((_, number)) = self.unsynced.pop_front_if(|(write, _)| *write <= synced) {
            self.node.on_persist_ready(number);
        }
    }

    fn promise(&self) -> Promise {
        Promise { term: self.term(), voted_for: replica_id(self.node.raft.vote) }
    }

    fn step(&mut self, from: ReplicaId, to: ReplicaId, message: RaftMessage) {
        if self.node.raft.state == StateRole::Leader && message.term == self.term() {
            self.mend_progress(from, &message.kind);
        }
        if let Some(message) = wire::to_raft(from, to, message, self.end()) {
            // The only errors are for kinds of message that `wire` cannot make.
            let _ = self.node.step(message);
        }
    }

    /// Sends `follower` all that follows `parent`, in place of a new leader's probe. A wrong guess
    /// costs only a rejection.
    fn stream_after(&mut self, follower: ReplicaId, parent: Height) {
        let (to, last) = (raft_id(follower), self.end().height.0);
        let next = parent.max(self.node.store().base().height).next();
        let raft = &mut self.node.raft;
        raft.msgs.retain(|sent| (sent.to, sent.msg_type) != (to, MessageType::MsgAppend));
        let progress = raft.mut_prs().get_mut(to).expect("every replica is a voter");
        progress.become_replicate();
        progress.next_idx = next.0;
        while raft.prs().get(to).is_some_and(|it| it.next_idx <= last && !it.is_paused()) {
            raft.send_append(to);
        }
    }

    /// raft-rs expects that a follower never loses an entry, and that a snapshot helps one that is
    /// far behind. Here a follower's own word counts.
    fn mend_progress(&mut self, follower: ReplicaId, kind: &RaftKind) {
        let Some(progress) = self.node.raft.prs().get(raft_id(follower)) else { return };
        match *kind {
            // Once it has matched anything, raft-rs knows where to resume, and which rejections
            // are stale. Heeding those would send the same blocks again and again.
            RaftKind::Mismatch { height, .. }
                if progress.state == ProgressState::Replicate && progress.matched == 0 =>
            {
                self.probe_at(follower, height);
            }
            RaftKind::HeartbeatReply if progress.next_idx <= self.node.store().base().height.0 => {
                self.probe(follower);
            }
            _ => {}
        }
    }

    fn probe_at(&mut self, follower: ReplicaId, parent: Height) {
        let next = parent.min(self.end().height).next();
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(follower)) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next.0);
        }
    }

    fn end(&self) -> BlockId {
        let log = &self.node.raft.raft_log;
        BlockId { term: Term(log.last_term()), height: Height(log.last_index()) }
    }

    /// raft-rs repeats a probe at every heartbeat until it is answered, so several times in each
    /// round trip. Full ones would jam the link with copies. It needs one block to see any progress.
    fn trim_probe(&self, mut message: eraftpb::Message) -> eraftpb::Message {
        let progress = self.node.raft.prs().get(message.to);
        if progress.is_some_and(|progress| progress.state == ProgressState::Probe) {
            message.entries.truncate(1);
        }
        message
    }

    fn take_output(&mut self) -> Option<Output> {
        if !self.node.has_ready() {
            return None;
        }
        let mut ready = self.node.ready();
        let after_sync = ready.messages().is_empty();
        let messages =
            if after_sync { ready.take_persisted_messages() } else { ready.take_messages() };
        let blocks: Vec<_> = ready.take_entries().into_iter().map(wire::block).collect();
        let number = ready.number();
        self.node.mut_store().append(&blocks);
        self.node.advance_append_async(ready);
        self.node.advance_apply();

        let messages = messages.into_iter().map(|message| self.trim_probe(message));
        let mut messages: Vec<_> = messages.filter_map(wire::from_raft).collect();
        // raft-rs walks its followers in the order of a hash table; a seeded run must repeat.
        messages.sort_by_key(|(to, _)| *to);
        Some(Output { number, blocks, messages, after_sync })
    }
}
