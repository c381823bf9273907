//! Catch up: a replica that Raft cannot help pulls final blocks out of a peer's history, or a
//! snapshot if it is far behind. Raft is stopped meanwhile.
//!
//! Pulled blocks take the same way as any others: into the log, through execution, and to finality
//! only when a certificate matches the header that was computed here.

use std::{collections::BTreeSet, time::Duration};

use kestrel_types::{Block, Finality, Height, Promise, Record, ReplicaId, Term};

use crate::{
    ArchiveJob, Command, ExecutionJob, FinalBlocks, Message, Notice, Replica, SnapshotJob,
    speculate::Chain,
};

/// A follower that lacks a certified block and gets none for this long has been left behind,
/// not counting the two round trips in which a leader finds out where its log ends.
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// Raft can take over a follower that lacks no more than this time's worth of blocks.
const NEAR: Duration = Duration::from_millis(500);
/// A peer that does not answer a pull in this time is passed over.
const PULL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between two attempts to get a snapshot.
const SNAPSHOT_RETRY: Duration = Duration::from_secs(3);
/// Executing this many requests costs about as much as an empty block does.
const REQUESTS_PER_BLOCK: u64 = 256;

pub(crate) struct CatchUp {
    /// The log is known to hold only final blocks up to here.
    pulled: Height,
    /// Raft does not start again before this height is pulled, unless nobody can supply it.
    goal: Height,
    blocks_pulled: u64,
    waiting: Option<Waiting>,
    /// Peers that had nothing, or did not answer, since the last success.
    failed: BTreeSet<ReplicaId>,
    snapshot_tried_at: Option<Duration>,
}

#[derive(Clone, Copy)]
enum Waiting {
    Blocks { from: ReplicaId, until: Duration },
    Snapshot,
}

impl Replica {
    /// Leaves Raft if the leader no longer holds what this follower lacks. Runs at every pulse.
    pub(crate) fn review_progress(&mut self) {
        let (now, final_height) = (self.now(), self.chain.final_height());
        let certified = self.certifier.newest().map(|newest| newest.claim.block);
        let lacking = certified.filter(|id| id.height > final_height && !self.chain.contains(*id));
        let Some(certified) = lacking.filter(|_| self.order.is_some() && !self.is_backlogged())
        else {
            self.abreast_at = now;
            return;
        };
        let behind = certified.height.above(self.chain.end().height);
        let patience = STUCK_AFTER + 2 * self.longest_round_trip();
        let stuck = now - self.abreast_at.max(self.chain.grown_at) >= patience;
        let supplied = self.peers.live(now).any(|(_, pulse)| pulse.final_height > final_height);
        if supplied && (stuck || behind > self.tuning.retained_blocks_max) {
            self.stop_order();
            self.catch_up = Some(CatchUp::new(final_height, certified.height));
            self.notice(Notice::CatchingUp { behind });
        }
    }

    /// Asks for the next thing that is missing, or ends the catch-up.
    pub(crate) fn catch_up(&mut self) {
        let (now, backlogged) = (self.now(), self.is_backlogged());
        let Some(state) = &mut self.catch_up else { return };
        if let Some(Waiting::Blocks { from, until }) = state.waiting
            && until <= now
        {
            state.failed.insert(from);
            state.waiting = None;
        }
        if state.waiting.is_some() || backlogged {
            return;
        }
        state.pulled = state.pulled.max(self.chain.final_height());
        let (pulled, goal) = (state.pulled, state.goal);
        let may_fetch = state.snapshot_tried_at.is_none_or(|at| now - at >= SNAPSHOT_RETRY);

        let is_ahead =
            |id: &ReplicaId| self.peers.last_pulse(*id).is_some_and(|it| it.final_height > pulled);
        let ahead: Vec<_> = self.peers.nearest_first(now).into_iter().filter(is_ahead).collect();
        let source = ahead.iter().find(|id| !state.failed.contains(id)).copied();
        let tip = self.peers.live(now).map(|(_, it)| (it.final_height, it.final_requests)).max();
        let (tip, tip_requests) = tip.unwrap_or_default();
        let requests = tip_requests.saturating_sub(self.chain.final_header().requests_total);
        let far =
            tip.above(pulled) + requests / REQUESTS_PER_BLOCK > self.tuning.snapshot_gap_blocks;
        // The leader retains by bytes too, and a slow beat's blocks are large.
        let blocks_in_time = NEAR.as_micros() / self.beat.block_interval.as_micros().max(1);
        let near_blocks = (self.tuning.retained_blocks_max / 8).min(blocks_in_time as u64);
        let near = pulled >= goal && tip.above(pulled) <= near_blocks;
        let trusted = self.rejoin.is_none();

        if trusted && near {
            self.end_catch_up();
        } else if may_fetch && !ahead.is_empty() && (far || source.is_none()) {
            state.waiting = Some(Waiting::Snapshot);
            self.out.push(Command::Snapshot(SnapshotJob::Fetch(pulled)));
        } else if let Some(from) = source {
            state.waiting = Some(Waiting::Blocks { from, until: now + PULL_TIMEOUT });
            self.send(from, Message::Pull(pulled));
        } else if trusted {
            // Nobody can help for now, and the others may need this replica's vote.
            self.end_catch_up();
        }
    }

    pub(crate) fn on_final_blocks(&mut self, from: ReplicaId, run: FinalBlocks) {
        let Some(state) = &mut self.catch_up else { return };
        let Some(Waiting::Blocks { from: asked, .. }) = state.waiting else { return };
        if run.after != state.pulled || (run.blocks.is_empty() && from != asked) {
            return;
        }
        state.waiting = None;
        let parent = self.chain.id_at(run.after);
        let last = run.blocks.last().map(|block| block.id);
        let (Some(parent), Some(last)) = (parent, last) else {
            state.failed.extend(last.is_none().then_some(from));
            return;
        };
        if !Block::form_chain(parent, &run.blocks, last.term) {
            state.failed.insert(from);
            return;
        }
        state.pulled = last.height;
        state.blocks_pulled += run.blocks.len() as u64;
        state.failed.clear();
        self.adopt_blocks(run.blocks);
        for certificate in run.certificates {
            self.certifier.learn(certificate, self.chain.final_height());
        }
    }

    pub(crate) fn on_snapshot_fetched(&mut self, finality: Option<Finality>) {
        let now = self.now();
        let state = self.catch_up.as_mut().expect("a catch-up waits for its snapshot");
        (state.waiting, state.snapshot_tried_at) = (None, Some(now));
        state.failed.clear();
        let Some(Finality { header, certificate, .. }) = finality else { return };
        // The fetch took time, in which the leader may have let go of what follows the snapshot.
        state.goal = state.goal.max(self.certifier.certified_height());
        let wanted = header.height > self.chain.final_height();
        self.out.push(Command::Execute(ExecutionJob::Install { wanted }));
        if !wanted {
            return;
        }
        self.spend_vote_if_later(certificate.claim.block.term);
        // Blocks that follow the snapshot may have been counted towards a commit, so they stay.
        let mut kept = Vec::new();
        if self.chain.contains(header.id()) {
            kept.extend(self.chain.blocks_after(header.height).cloned());
        } else {
            self.writer.write(Record::Restart(header.id()));
        }
        self.chain = Chain::new(header, kept, now);
        self.certifier.learn(certificate, Height(0));
        self.out.push(Command::Archive(ArchiveJob::SkipTo(header)));
        self.notice(Notice::SnapshotInstalled { at: header.id() });
    }

    /// Appends consecutive blocks that came by another way than Raft's. Their parent is in the log.
    pub(crate) fn adopt_blocks(&mut self, blocks: Vec<Block>) {
        assert!(self.order.is_none(), "while Raft runs, it alone changes the log");
        for block in blocks {
            self.spend_vote_if_later(block.id.term);
            self.append(block);
        }
    }

    /// Enters a later term, whose election is over, without a vote to give.
    fn spend_vote_if_later(&mut self, term: Term) {
        if term > self.promise.term {
            self.make_promise(Promise { term, voted_for: Some(self.id()) });
        }
    }

    fn end_catch_up(&mut self) {
        let blocks_pulled = self.catch_up.take().map_or(0, |state| state.blocks_pulled);
        self.notice(Notice::CaughtUp { blocks_pulled });
    }
}

impl CatchUp {
    pub(crate) fn new(final_height: Height, goal: Height) -> Self {
        Self {
            pulled: final_height,
            goal,
            blocks_pulled: 0,
            waiting: None,
            failed: BTreeSet::new(),
            snapshot_tried_at: None,
        }
    }

    /// Takes note that the log above `final_height` may have been replaced by other blocks.
    pub(crate) fn rewind(&mut self, final_height: Height) {
        self.pulled = final_height;
    }
}
