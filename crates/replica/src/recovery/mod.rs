//! Recovery: how a replica that has just started comes to be trusted.
//!
//! An old disk looks just like a current one, and a replica that has forgotten a vote or a block
//! can break Raft. So every replica starts out recovering. [`protocol`] has the rules that decide
//! when that is over. This module sends and receives their messages, and chooses when to begin a
//! recovery round. A round has no deadline, since it must wait for the slowest disk in any case.
//!
//! The rules know each voter by its seat, and run afresh in each epoch.

mod disk;
pub mod protocol;
#[cfg(test)]
mod tests;

use std::time::Duration;

use kestrel_types::{Block, BlockId, DiskState, Height, ReplicaId};

pub(crate) use self::disk::Disks;
use self::protocol::{PeerState, Protocol, Stage, raised_above};
use crate::{
    context::Context,
    interface::{Notice, TrustedBy, WriteId},
    log::Log,
    message::{Heartbeat, Message, RecoveryRound, Standing},
    peers::Peers,
};

/// How long a barrier gets, while nothing becomes final, before a recovery round disturbs everybody.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between repeats of a question that has not been answered.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// The number of a question that belongs to no round.
pub(crate) const NO_ROUND: u64 = 0;

pub(crate) struct Recovery {
    protocol: Protocol,
    /// The way that it tried last.
    way: TrustedBy,
    /// The write that marks the disk as current. The replica is trusted once that is synced.
    seal: Option<WriteId>,
    /// Counts recovery rounds, so that late answers to an abandoned one are ignored.
    round: u64,
    ask_due: Duration,
    /// The log matches the last one that it copied up to here. The next round tries to go on from there.
    copied: Height,
    /// The final height, and when that last moved.
    progress: (Height, Duration),
    /// Whether [`Notice::MajorityLost`] has been given.
    has_warned: bool,
    /// A peer whose blocks this replica has asked for, and the former leader to which it passes them on.
    relay: Option<(ReplicaId, ReplicaId)>,
}

impl Recovery {
    pub(crate) fn new(disk_state: DiskState, now: Duration) -> Self {
        Self {
            protocol: Protocol::new(disk_state),
            way: TrustedBy::BootMarker,
            seal: None,
            round: 0,
            ask_due: now,
            copied: Height(0),
            progress: (Height(0), now),
            has_warned: false,
            relay: None,
        }
    }

    /// Whether it has yet to make its earlier promises void, and so wants a barrier.
    pub(crate) fn is_fencing(&self) -> bool {
        self.protocol.is_fencing()
    }

    /// Whether the rules have found it trusted, and only its seal may have yet to be synced.
    pub(crate) fn is_decided(&self) -> bool {
        self.protocol.stage == Stage::Trusted
    }

    /// Whether it may take blocks from its peers. A disk that has lost something may still hold the
    /// last copy of others, which those would replace. So it is left as it is until a trusted majority
    /// or a recovery round shows that the peers have them too.
    pub(crate) fn may_copy(&self, disks: &Disks, cx: &Context<'_>) -> bool {
        disks.disk_state() != DiskState::Stale
            || self.protocol.stage != Stage::Waiting
            || cx.peers.trusted(cx.now) >= cx.quorum()
    }

    /// Takes the next steps. Returns whether the replica is now trusted.
    pub(crate) fn advance(
        &mut self,
        disks: &mut Disks,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        if self.progress.0 < log.chain().final_height() {
            self.progress = (log.chain().final_height(), cx.now);
        }
        // A block that a peer's log ended with may never become final.
        if self.awaited() > Some(log.chain().end()) && self.is_overdue(cx) {
            self.start_afresh();
            self.progress.1 = cx.now;
        }
        if self.protocol.stage == Stage::Waiting {
            self.begin_round_if_needed(disks, log, cx);
        }
        while disks.apply(log, cx, |local| self.protocol.advance(local)) {
            self.ask_due = cx.now;
        }
        // A round has given it the best log, or the operator says that it was only paused. A barrier leaves none.
        if !self.is_fencing() {
            log.take_back_withdrawn(cx);
        }
        if matches!(self.protocol.stage, Stage::Announcing { .. } | Stage::Trusted) {
            log.confirm_all();
        }
        if self.protocol.stage != Stage::Trusted {
            self.ask(log, cx);
            return false;
        }
        let is_trusted =
            *self.seal.get_or_insert_with(|| log.writer.trust(cx)) <= log.writer.synced();
        if is_trusted {
            cx.notice(Notice::Trusted(self.way));
        }
        is_trusted
    }

    /// A peer confirms no boot marker unless its own [memory](crate::memory) `is_checked`.
    pub(crate) fn on_heartbeat(
        &mut self,
        (from, heartbeat): (ReplicaId, &Heartbeat),
        is_checked: bool,
        disks: &mut Disks,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        let Heartbeat { generations, term, ordered, ordered_term, .. } = *heartbeat;
        let log_end = BlockId { term: ordered_term, height: ordered };
        let recovering = if is_checked { recovering(heartbeat) } else { Some(DiskState::Unknown) };
        let heartbeat = PeerState { recovering, generations, term, log_end };
        let awaited = self.awaited();
        let from = cx.peers.seat(from);
        disks.apply(log, cx, |local| self.protocol.on_heartbeat(from, &heartbeat, local));
        if self.awaited() > awaited {
            self.progress.1 = cx.now;
        }
    }

    /// The block that its log must reach while it announces its generation.
    fn awaited(&self) -> Option<BlockId> {
        if let Stage::Announcing { end, .. } = self.protocol.stage { Some(end) } else { None }
    }

    /// Whether nothing has become final for a while. As long as a peer is ahead, the block that it waits
    /// for may be final already, and only not pulled yet.
    fn is_overdue(&self, cx: &Context<'_>) -> bool {
        let (final_height, moved_at) = self.progress;
        let is_behind = cx.peers.live(cx.now).any(|(_, it)| it.final_height > final_height);
        cx.now - moved_at >= BARRIER_TIMEOUT && !is_behind
    }

    /// See [`Protocol::on_barrier_final`].
    pub(crate) fn on_barrier_final(
        &mut self,
        block: BlockId,
        disks: &mut Disks,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        if self.is_fencing() {
            self.way = TrustedBy::Barrier;
            disks.apply(log, cx, |local| self.protocol.on_barrier_final(block, local));
        }
    }

    pub(crate) fn on_vouch(&mut self, disks: &mut Disks, log: &mut Log, cx: &mut Context<'_>) {
        if !disks.apply(log, cx, |local| self.protocol.on_vouch(local)) {
            cx.notice(Notice::VouchRefused);
        } else if self.seal.is_none() {
            self.way = TrustedBy::Operator;
        }
    }

    pub(crate) fn on_restart(
        &mut self,
        peer: ReplicaId,
        disks: &mut Disks,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) {
        let peer = cx.peers.seat(peer);
        disks.apply(log, cx, |local| self.protocol.on_restart(peer, local));
    }

    /// Forgets every answer so far.
    pub(crate) fn start_afresh(&mut self) {
        self.protocol.start_afresh();
    }

    /// Fetches blocks for a former leader that cannot reach the peers that could confirm them. No round ends
    /// until that leader answers, and its own needs the broken link.
    fn relay(&mut self, from: ReplicaId, step: &RecoveryRound, log: &Log, cx: &mut Context<'_>) {
        match *step {
            RecoveryRound::AskTail { call: NO_ROUND, after }
                if matches!(self.protocol.stage, Stage::Raising { .. }) && self.is_overdue(cx) =>
            {
                self.relay = holder_out_of_reach(from, after, log, cx).map(|it| (it, from));
                if let Some((holder, _)) = self.relay {
                    cx.send(holder, Message::RecoveryRound(step.clone()));
                }
            }
            RecoveryRound::Tail { call: NO_ROUND, parent, ref blocks, .. } => {
                if let Some((_, leader)) = self.relay.take_if(|(holder, _)| *holder == from)
                    && cx.has_room(leader)
                {
                    // They are not this replica's log, and nobody copies a log with this end.
                    let (blocks, end) = (blocks.clone(), BlockId::default());
                    let tail = RecoveryRound::Tail { call: NO_ROUND, parent, blocks, end };
                    cx.send(leader, Message::RecoveryRound(tail));
                }
            }
            _ => {}
        }
    }

    /// Takes a peer's answer in a recovery round. Returns whether that replaced blocks of the log.
    pub(crate) fn on_answer(
        &mut self,
        from: ReplicaId,
        answer: RecoveryRound,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        self.relay(from, &answer, log, cx);
        let from = cx.peers.seat(from);
        match answer {
            RecoveryRound::Term { call, term } if call == self.round => {
                self.protocol.on_term(from, term)
            }
            RecoveryRound::Raised { call, term, end } if call == self.round => {
                self.protocol.on_raised(from, term, end);
            }
            // The caller has been asked to confirm this log's end, but a peer that could do so may call no roll.
            RecoveryRound::Raise { .. }
                if self.is_overdue(cx) && is_end_undecided(self.is_fencing(), log, cx) =>
            {
                let after = log.confirmed_end().height;
                let longer = cx.peers.live(cx.now).filter(|(_, it)| it.ordered > after);
                if let Some((best, _)) = longer.max_by_key(|(_, it)| (it.ordered_term, it.ordered))
                {
                    let question = RecoveryRound::AskTail { call: NO_ROUND, after };
                    cx.send(best, Message::RecoveryRound(question));
                }
            }
            RecoveryRound::Tail { call: NO_ROUND, blocks, .. } => {
                blocks.iter().for_each(|block| log.confirm(block));
            }
            RecoveryRound::Tail { call, parent, blocks, end } if call == self.round => {
                return self.on_tail(parent, blocks, end, log, cx);
            }
            _ => {}
        }
        false
    }

    /// Takes blocks of the best log, which now ends at `end`. Returns whether there were any.
    fn on_tail(
        &mut self,
        parent: BlockId,
        blocks: Vec<Block>,
        end: BlockId,
        log: &mut Log,
        cx: &mut Context<'_>,
    ) -> bool {
        let Stage::Copying { survey, .. } = self.protocol.stage else { return false };
        if log.confirmed_end() >= survey.best {
            return false;
        }
        // Only a log that ranks with the best is sure to hold every committed block, and so only
        // such a log may replace blocks of this one. If its owner has cut it back, nobody may have one.
        if end < survey.best {
            self.start_afresh();
            return false;
        }
        let follows = log.chain().contains(parent)
            && !log.is_unconfirmed(parent.height)
            && Block::form_chain(parent, &blocks, end.term);
        let last = blocks.last().filter(|_| follows).map(|last| last.id.height);
        self.copied = last.unwrap_or_default();
        if last.is_some() {
            log.adopt(blocks, cx);
            self.ask_due = cx.now;
        }
        last.is_some()
    }

    fn begin_round_if_needed(&mut self, disks: &mut Disks, log: &mut Log, cx: &mut Context<'_>) {
        let (now, peers) = (cx.now, cx.peers);
        if is_majority_lost(Some(disks.disk_state()), peers, now)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            cx.notice(Notice::MajorityLost);
        }
        let is_hopeless = peers.trusted(now) < cx.quorum();
        let peers_disks = peers.live(now).filter_map(|(_, heartbeat)| recovering(heartbeat));
        if (is_hopeless || self.is_overdue(cx))
            && peers.absent(now).next().is_none()
            && disks.apply(log, cx, |local| self.protocol.begin_round(peers_disks, local))
        {
            self.on_round_begun(cx);
        }
    }

    /// Begins a round although a majority of the disks may be lost, if every replica can answer it.
    pub(crate) fn force_round(&mut self, disks: &mut Disks, log: &mut Log, cx: &mut Context<'_>) {
        if self.protocol.stage == Stage::Waiting && cx.peers.absent(cx.now).next().is_none() {
            disks.apply(log, cx, |local| self.protocol.force_round(local));
            self.on_round_begun(cx);
        }
    }

    fn on_round_begun(&mut self, cx: &mut Context<'_>) {
        self.round += 1;
        (self.way, self.ask_due) = (TrustedBy::RecoveryRound, cx.now);
        self.progress.1 = cx.now;
        cx.notice(Notice::RecoveryRound);
    }

    /// Puts the question of the round's present phase to those who have not answered it.
    fn ask(&mut self, log: &Log, cx: &mut Context<'_>) {
        if cx.now < self.ask_due {
            return;
        }
        self.ask_due = cx.now + ASK_INTERVAL;
        let call = self.round;
        let peers = cx.peers;
        for id in peers.others().filter(|id| !self.protocol.answered.contains(peers.seat(*id))) {
            let question = match self.protocol.stage {
                Stage::Asking { .. } => RecoveryRound::AskTerm { call },
                Stage::Raising { above, .. } => RecoveryRound::Raise { call, above },
                Stage::Copying { survey, .. } if survey.owner == peers.seat(id) => {
                    RecoveryRound::AskTail {
                        call,
                        after: log.chain().final_height().max(self.copied),
                    }
                }
                _ => continue,
            };
            cx.send(id, Message::RecoveryRound(question));
        }
    }
}

/// Answers a question of another replica's round. If that raises the term, Raft must be stopped.
pub(crate) fn answer(
    from: ReplicaId,
    question: &RecoveryRound,
    is_fencing: bool,
    log: &mut Log,
    cx: &mut Context<'_>,
) {
    match *question {
        RecoveryRound::AskTerm { call } => {
            cx.send(from, Message::RecoveryRound(RecoveryRound::Term { call, term: log.term() }));
        }
        // The caller asks again. By then this replica's own round has decided where its log ends.
        // That round needs every link, so the caller's log may confirm the blocks sooner.
        RecoveryRound::Raise { .. } if is_end_undecided(is_fencing, log, cx) => {
            let after = log.confirmed_end().height;
            cx.send(from, Message::RecoveryRound(RecoveryRound::AskTail { call: NO_ROUND, after }));
        }
        RecoveryRound::Raise { call, above } => {
            log.set_hard_state(raised_above(above, log.hard_state()));
            let report = RecoveryRound::Raised { call, term: log.term(), end: log.chain().end() };
            log.writer.send_after(
                log.writer.all_written(),
                from,
                Message::RecoveryRound(report),
                cx,
            );
        }
        // The question is repeated, also while the last answer is still on its way.
        RecoveryRound::AskTail { call, after } if cx.has_room(from) => {
            send_tail(from, call, after, log, cx)
        }
        RecoveryRound::AskTail { .. }
        | RecoveryRound::Term { .. }
        | RecoveryRound::Raised { .. }
        | RecoveryRound::Tail { .. } => {}
    }
}

/// Whether withdrawn blocks may be the last copies of final ones, or unconfirmed ones may outrank those. A log
/// of a later term would hold the final ones, and so two former leaders never wait for each other.
/// A replica that is not fencing holds no round of its own to wait for.
fn is_end_undecided(is_fencing: bool, log: &Log, cx: &Context<'_>) -> bool {
    let BlockId { term, height } = log.chain().end();
    (log.has_withdrawn() || is_fencing && log.is_unconfirmed(height))
        && cx.peers.live(cx.now).all(|(_, peer)| peer.ordered_term <= term)
}

/// The peer with the best log that the leader does not reach, if that may hold blocks of the leader's above `after`
/// which this log lacks.
fn holder_out_of_reach(
    leader: ReplicaId,
    after: Height,
    log: &Log,
    cx: &Context<'_>,
) -> Option<ReplicaId> {
    let Heartbeat { reach, ordered_term, .. } = cx.peers.live_heartbeat(leader, cx.now)?;
    let others = cx.peers.live(cx.now).filter(|(id, _)| !reach.with(leader).contains(*id));
    let ends = others.map(|(id, it)| (BlockId { term: it.ordered_term, height: it.ordered }, id));
    let (end, holder) = ends.filter(|(end, _)| end.term >= *ordered_term).max()?;
    (end.height > after && end > log.chain().end()).then_some(holder)
}

/// Sends the blocks that are not final here. The caller pulls those that are.
fn send_tail(to: ReplicaId, call: u64, after: Height, log: &Log, cx: &mut Context<'_>) {
    let chain = log.chain();
    let parent = chain.id_at(after.max(chain.final_height())).unwrap_or(chain.end());
    // The tail is about a window at most, and the cluster stands still until it is copied.
    let (mut bytes, bytes_max) = (0, cx.tuning.window_bytes_max / 4);
    let fits = |block: &&Block| {
        let fits = bytes <= bytes_max;
        bytes += block.bytes.len();
        fits
    };
    let blocks = chain.blocks_after(parent.height).take_while(fits).cloned().collect();
    cx.send(
        to,
        Message::RecoveryRound(RecoveryRound::Tail { call, parent, blocks, end: chain.end() }),
    );
}

/// Whether no recovery round may begin, going by the live peers. `own` is this replica's disk, if
/// it is recovering.
pub(crate) fn is_majority_lost(own: Option<DiskState>, peers: &Peers, now: Duration) -> bool {
    let disks = peers.live(now).filter_map(|(_, heartbeat)| recovering(heartbeat));
    protocol::is_majority_lost(disks.chain(own), peers.voters())
}

/// What a peer knows of its disk, unless it is trusted.
fn recovering(heartbeat: &Heartbeat) -> Option<DiskState> {
    (heartbeat.standing == Standing::Recovering).then_some(heartbeat.disk_state)
}
