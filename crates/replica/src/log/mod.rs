//! This replica's copy of the replicated log, with Raft's hard state.
//!
//! Every change goes through [`Log`], which keeps its two halves in step: `speculate` holds the
//! blocks that are not final and has them executed, and `persist` has them written to disk.
//! `earlier` keeps it from contradicting a header that an earlier life may have signed, and
//! `unconfirmed` from relying on a block that an earlier life may have cut twice.

mod earlier;
mod persist;
mod speculate;
mod unconfirmed;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_types::{
    Block, BlockId, Certificate, Epoch, EpochEntry, Executed, FinalBlock, Finality, HardState,
    Header, Height, Record, ReplicaId, Term, Timeline,
};

pub(crate) use self::{earlier::EarlierHeaders, persist::Writer, speculate::Chain};
use crate::{
    candidates::Announcement,
    config::Tuning,
    context::Context,
    interface::{ArchiveJob, Command, ExecutionJob, Notice, WriteId},
};

/// How long a block's sync waits for its execution.
const HEADER_WAIT_MAX: Duration = Duration::from_millis(2);
/// Stands for the write of a disputed block's header, which is never synced and so never signed.
const WITHHELD: WriteId = WriteId(u64::MAX);

pub(crate) struct Log {
    /// Its term is at least that of every block, and never falls within a timeline.
    hard_state: HardState,
    /// The last that it has entered.
    epoch: Epoch,
    /// The height of the block that closes that epoch, once the handover has been written. The log takes
    /// nothing from the next epoch until it has entered that.
    pub(crate) closes_at: Option<Height>,
    chain: Chain,
    earlier: EarlierHeaders,
    /// Blocks that followed the chain's end, and that the replica withdrew as a leader that may have been
    /// restored. Each is either a rival of a block that it has forgotten, or perhaps the last copy of a final one.
    withdrawn: VecDeque<Block>,
    /// The chain's blocks above this height are [`unconfirmed`], unless they are final.
    unconfirmed_above: Option<Height>,
    /// Set if the replica started from it, and not from a certified state.
    genesis: Option<BlockId>,
    pub(crate) writer: Writer,
    pub(crate) announcement: Announcement,
    /// The final blocks that the archive has yet to take, with their sizes and since when they are final.
    unarchived: VecDeque<(Height, usize, Duration)>,
    unarchived_bytes: usize,
    /// Set while the replica saves the last space on its disk: see [`Storage::sits_out`](crate::Storage).
    pub(crate) is_sitting_out: bool,
}

impl Log {
    pub(crate) fn new(
        hard_state: HardState,
        chain: Chain,
        earlier: EarlierHeaders,
        is_certified: bool,
    ) -> Self {
        assert!(chain.end().term <= hard_state.term, "a term is recorded before its blocks");
        let (writer, unarchived) = Default::default();
        let genesis = Some(chain.final_header().id()).filter(|_| !is_certified);
        Self {
            hard_state,
            epoch: Epoch::FIRST,
            closes_at: None,
            chain,
            earlier,
            withdrawn: VecDeque::new(),
            unconfirmed_above: None,
            genesis,
            writer,
            announcement: Announcement::default(),
            unarchived,
            unarchived_bytes: 0,
            is_sitting_out: false,
        }
    }

    pub(crate) fn with_withdrawn(mut self, blocks: Vec<Block>) -> Self {
        let end = self.chain.end();
        if Block::form_chain(end, &blocks, end.term) {
            self.withdrawn = blocks.into();
        }
        self
    }

    pub(crate) fn in_epoch(self, epoch: Epoch) -> Self {
        Self { epoch, ..self }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Enters an epoch, in its first term unless the log is in a later one, and with no vote to give.
    pub(crate) fn enter_epoch(
        &mut self,
        entry: EpochEntry,
        first_term: Term,
        cx: &mut Context<'_>,
    ) {
        if self.chain.truncate(entry.kept_through) > 0 {
            cx.command(Command::Execute(ExecutionJob::Rollback(entry.kept_through)));
        }
        self.chain.set_closing(None);
        self.earlier.truncate(entry.kept_through);
        self.withdrawn.clear();
        self.confirm_all();
        self.epoch = entry.epoch;
        self.writer.write(Record::Epoch(entry));
        self.set_hard_state(HardState {
            term: first_term.max(self.term()),
            voted_for: Some(cx.id()),
        });
    }

    /// A closing block becomes final only once its handover is on disk. So whatever the history and the
    /// snapshots hold, the next start knows the keys for it and who votes after it.
    pub(crate) fn may_finalize(&self, height: Height) -> bool {
        self.chain.closing().is_none_or(|it| it.header.height != height)
            || self.closes_at == Some(height) && self.writer.is_timeline_synced()
    }

    pub(crate) fn has_withdrawn(&self) -> bool {
        !self.withdrawn.is_empty()
    }

    /// Appends the withdrawn blocks that are left. No replica may hold a rival of them.
    pub(crate) fn take_back_withdrawn(&mut self, cx: &mut Context<'_>) {
        for block in std::mem::take(&mut self.withdrawn) {
            self.append(block, cx);
        }
    }

    pub(crate) fn hard_state(&self) -> HardState {
        self.hard_state
    }

    pub(crate) fn term(&self) -> Term {
        self.hard_state.term
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.chain
    }

    pub(crate) fn set_hard_state(&mut self, hard_state: HardState) {
        if hard_state != self.hard_state {
            assert!(hard_state.term >= self.term(), "terms never fall");
            self.hard_state = hard_state;
            self.writer.write(Record::HardState(hard_state));
        }
    }

    /// Puts a block into the log, in place of any other at its height and all above that one.
    pub(crate) fn append(&mut self, block: Block, cx: &mut Context<'_>) {
        assert!(block.id.term <= self.term(), "a term is recorded before its blocks");
        if self.chain.contains(block.id) {
            return self.confirm(&block);
        }
        // Its parent is confirmed, and nothing else stays above that.
        self.confirm_all();
        if self.withdrawn.pop_front().is_some_and(|own| own != block) {
            self.withdrawn.clear();
        }
        let parent = block.id.height.previous();
        self.earlier.truncate(parent);
        let undone = self.chain.truncate(parent);
        if undone > 0 {
            cx.command(Command::Execute(ExecutionJob::Rollback(parent)));
            cx.notice(Notice::RolledBack { blocks: undone });
        }
        self.writer.write(Record::Block(block.clone()));
        self.chain.push(block, cx.now);
    }

    /// Appends consecutive blocks that came by another way than Raft's. Their parent is in the log.
    pub(crate) fn adopt(&mut self, blocks: Vec<Block>, cx: &mut Context<'_>) {
        for block in blocks {
            self.enter_decided_term(block.id.term, cx.id());
            self.append(block, cx);
        }
    }

    /// Starts afresh from a snapshot. The archive has kept what the log held when it was asked for.
    pub(crate) fn skip_to(&mut self, snapshot: Finality, cx: &mut Context<'_>) {
        let header = snapshot.header;
        self.enter_decided_term(snapshot.certificate.claim.block.term, cx.id());
        self.earlier.on_final(&header);
        self.announcement.on_snapshot(header.height);
        if !self.chain.skip_to(header, cx.now) {
            self.earlier.truncate(header.height);
            self.withdrawn.clear();
            self.writer.write(Record::Restart(header.id()));
        }
        cx.command(Command::Archive(ArchiveJob::SkipTo(Box::new(snapshot))));
    }

    /// Records that the log goes on in this timeline, and so in its terms. Only a disk that holds no
    /// block may go to lower ones.
    pub(crate) fn enter(&mut self, timeline: Timeline, me: ReplicaId) {
        assert!(timeline.first_term > self.term() || self.is_at_genesis(), "terms never fall");
        self.hard_state = HardState { term: timeline.first_term, voted_for: Some(me) };
        self.withdrawn.clear();
        self.writer.write(Record::Timeline(timeline));
        self.writer.write(Record::HardState(self.hard_state));
    }

    /// The first block for which an earlier life logged another header.
    pub(crate) fn disputed(&self) -> Option<Height> {
        self.earlier.disputed()
    }

    /// Lets this life's headers stand, whatever an earlier one signed.
    pub(crate) fn end_dispute(&mut self) {
        if let Some(disputed) = self.earlier.disputed() {
            self.earlier = EarlierHeaders::default();
            self.chain.write_headers(disputed, |header| self.writer.write(Record::Header(header)));
        }
    }

    /// Whether it has never held a block.
    pub(crate) fn is_at_genesis(&self) -> bool {
        self.genesis == Some(self.chain.end())
    }

    /// Hands the blocks up to `height` to the execution worker.
    pub(crate) fn execute_through(&mut self, height: Height, cx: &mut Context<'_>) {
        while let Some(block) = self.chain.dispatch(height, cx.now) {
            cx.command(Command::Execute(ExecutionJob::Execute(block)));
        }
    }

    pub(crate) fn on_executed(&mut self, executed: Arc<Executed>, cx: &mut Context<'_>) {
        if self.chain.awaits(executed.block.id) {
            self.earlier.compare(&executed.header);
            let write = match self.earlier.disputed() {
                None => self.writer.write(Record::Header(executed.header)),
                Some(_) => WITHHELD,
            };
            if self.earlier.disputed() == Some(executed.header.height) {
                cx.notice(Notice::Disputed { height: executed.header.height });
            }
            let Header { epoch, height, .. } = executed.header;
            let closing =
                (epoch >= self.epoch && executed.next_roster().is_some()).then(|| executed.clone());
            self.chain.on_executed(executed, write, cx.now);
            if self.chain.set_closing(closing) {
                cx.command(Command::Execute(ExecutionJob::Rollback(height)));
            }
        }
    }

    /// When the log worker is to get what has been written. A vote needs a block and its header on
    /// disk. Execution is usually quicker than a sync, so a block waits a moment for its header, and
    /// one sync does for both.
    pub(crate) fn write_due(&self) -> Option<Duration> {
        let only_blocks = |records: &[Record]| {
            records.iter().all(|it| matches!(it, Record::Block(_) | Record::Certificate(_)))
        };
        let pending = Some(self.writer.pending()).filter(|pending| !pending.is_empty())?;
        let executing_since = self.chain.executing_since().filter(|_| only_blocks(pending));
        Some(executing_since.map_or(Duration::ZERO, |since| since + HEADER_WAIT_MAX))
    }

    pub(crate) fn on_synced(&mut self, write: WriteId, cx: &mut Context<'_>) {
        self.writer.on_synced(write, cx);
        self.chain.on_synced(write, cx.now);
    }

    /// The next header that is on disk with its block, and was not returned before.
    pub(crate) fn next_durable(&mut self) -> Option<Header> {
        self.chain.next_durable()
    }

    /// Makes the certified block final, with all below it. They have been executed.
    pub(crate) fn finalize(
        &mut self,
        certificate: Certificate,
        cx: &mut Context<'_>,
    ) -> Arc<[FinalBlock]> {
        let header =
            self.chain.header(certificate.claim.block.height).expect("it has been executed");
        assert!(certificate.claim.certifies(header), "only a block of this log becomes final");
        let (certified, mut blocks) = (header.id(), Vec::new());
        if let Some(disputed) = self.earlier.on_final(header) {
            self.chain.write_headers(disputed, |header| self.writer.write(Record::Header(header)));
        }
        while self.chain.final_height() < certified.height {
            let executed = self.chain.pop_final(cx.now);
            self.unarchived.push_back((executed.header.height, executed.block.bytes.len(), cx.now));
            self.unarchived_bytes += executed.block.bytes.len();
            let own = (executed.block.id == certified).then(|| certificate.clone());
            blocks.push(FinalBlock { executed, certificate: own });
        }
        let record = Record::Certificate(certificate);
        match blocks.iter().rev().find_map(|it| Announcement::of(&it.executed)) {
            Some(news) => self.announcement = news.stored_by(self.writer.write(record)),
            None => self.writer.write_lazily(record, cx),
        }
        let blocks: Arc<[FinalBlock]> = blocks.into();
        // In this order: a read that the archive lets through must find the state as far along.
        cx.command(Command::Execute(ExecutionJob::Finalize(blocks.clone())));
        cx.command(Command::Archive(ArchiveJob::Append(blocks.clone())));
        blocks
    }

    pub(crate) fn on_archived(&mut self, height: Height) {
        while let Some((_, bytes, _)) = self.unarchived.pop_front_if(|(at, ..)| *at <= height) {
            self.unarchived_bytes -= bytes;
        }
    }

    /// The size of the final blocks that the archive has yet to take.
    pub(crate) fn unarchived_bytes(&self) -> usize {
        self.unarchived_bytes
    }

    /// Since when the oldest of those has been final.
    pub(crate) fn unarchived_since(&self) -> Option<Duration> {
        self.unarchived.front().map(|(.., final_at)| *final_at)
    }

    /// Runs at every heartbeat, with whether the cluster is known to keep up with its members.
    pub(crate) fn review(&mut self, is_keeping_up: bool, now: Duration) {
        self.chain.review(is_keeping_up, now);
    }

    pub(crate) fn record_execution_cpu(&mut self, total: Duration) {
        self.chain.record_cpu(total);
    }

    /// Whether this replica's own workers are so far behind that it should take no more blocks. Their
    /// queues have no other bound. They catch up without anybody's help, so this cannot deadlock.
    /// A replica sits out only while a majority goes on without it.
    pub(crate) fn is_backlogged(&self, tuning: &Tuning) -> bool {
        let (bytes_max, blocks_max) = (tuning.window_bytes_max, tuning.window_blocks_max);
        let unexecuted = self.chain.unexecuted_blocks();
        self.is_sitting_out
            || unexecuted > 2 * blocks_max
            || (unexecuted > 0 && self.chain.bytes() > 2 * bytes_max)
            || self.writer.unsynced_bytes() > 2 * bytes_max
            || self.unarchived.len() as u64 > 4 * blocks_max
            || self.unarchived_bytes > 2 * bytes_max
    }

    /// Whether a leader may add a block: its term is on disk, and memory allows. A lone replica wins
    /// before its term is on disk, and after a crash could win that term again.
    pub(crate) fn has_room(&self, tuning: &Tuning) -> bool {
        self.writer.is_hard_state_synced()
            && self.chain.closing().is_none()
            && self.chain.blocks() < tuning.window_blocks()
            && self.chain.bytes() < tuning.window_bytes_max
            && !self.is_backlogged(tuning)
    }

    /// Enters a later term, whose election is over, without a vote to give.
    fn enter_decided_term(&mut self, term: Term, me: ReplicaId) {
        if term > self.term() {
            self.set_hard_state(HardState { term, voted_for: Some(me) });
        }
    }
}
