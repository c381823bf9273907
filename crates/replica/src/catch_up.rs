//! Catch up: a replica that Raft cannot help pulls final blocks out of a peer's history, or a
//! snapshot if it is far behind. Raft is stopped meanwhile.
//!
//! Pulled blocks take the same way as any others: into the log, through execution, and to finality
//! only when a certificate matches the header that was computed here.
//!
//! A snapshot takes the place of the log, and the log may hold the last copy of a final block that
//! this replica signed. So a fetch begins only after the archive has been given all that the log
//! holds above the final height, and nothing more is signed until it ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kestrel_types::{Block, Finality, Height, ReplicaId};

use crate::{
    certify::Certifier,
    context::Context,
    flow::time_for,
    interface::{ArchiveJob, Command, ExecutionJob, Notice, SnapshotJob},
    log::Log,
    message::{FinalBlocks, Message},
    uplink::RATE_MIN,
};

/// A peer that does not answer a pull in this time and twice that of the last answer is passed over.
const PULL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between two attempts to get a snapshot.
const SNAPSHOT_RETRY: Duration = Duration::from_secs(3);
/// Executing this many requests costs about as much as an empty block does.
const REQUESTS_PER_BLOCK: u64 = 256;

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The log is known to hold only final blocks up to here.
    pulled: Height,
    /// Raft does not start again before this height is pulled, unless nobody can supply it.
    goal: Height,
    blocks_pulled: u64,
    /// The average size of the blocks that came last.
    block_bytes: usize,
    waiting: Option<Waiting>,
    /// Peers that had nothing, or did not answer, since the last success.
    failed: BTreeSet<ReplicaId>,
    pulls: Pulls,
    snapshot_tried_at: Option<Duration>,
    gap: Gap,
}

/// Judges how long an answer may take. Asking the next peer sooner would only put a second copy on a
/// thin link.
#[derive(Default)]
struct Pulls {
    /// What each peer was last asked for, and when.
    asked: BTreeMap<ReplicaId, (Height, Duration)>,
    /// How long the last answer took, as far as its size explains that.
    answer_time: Duration,
}

impl Pulls {
    /// Returns when to give up on the answer.
    fn ask(&mut self, peer: ReplicaId, after: Height, now: Duration) -> Duration {
        self.asked.insert(peer, (after, now));
        now + PULL_TIMEOUT + 2 * self.answer_time
    }

    /// An answer counts even if it comes too late to be of use.
    fn on_answer(&mut self, peer: ReplicaId, after: Height, bytes: usize, now: Duration) {
        if let Some((_, at)) = self.asked.get(&peer).filter(|(asked, _)| *asked == after) {
            self.answer_time = (now - *at).min(time_for(bytes as u64, RATE_MIN));
        }
    }
}

/// Judges whether a snapshot would shorten the way to the tip.
#[derive(Default)]
struct Gap {
    /// The least that it has been since a snapshot was installed, in blocks. The others move on
    /// during a fetch, so the next would leave as much again, however new its snapshot.
    unavoidable: u64,
}

impl Gap {
    fn on_snapshot_installed(&mut self) {
        self.unavoidable = u64::MAX;
    }

    /// How many of these `blocks` a fetch might save.
    fn avoidable(&mut self, blocks: u64) -> u64 {
        self.unavoidable = self.unavoidable.min(blocks);
        blocks - self.unavoidable
    }
}

#[derive(Clone, Copy)]
enum Waiting {
    Blocks { from: ReplicaId, until: Duration },
    Snapshot,
}

impl CatchUp {
    pub(crate) fn new(goal: Height) -> Self {
        Self { goal, ..Self::default() }
    }

    /// Asks for the next thing that is missing. If the replica `may_end` its catch-up, returns
    /// whether it should now.
    pub(crate) fn advance(&mut self, may_end: bool, log: &Log, cx: &mut Context<'_>) -> bool {
        let now = cx.now;
        if let Some(Waiting::Blocks { from, until }) = self.waiting
            && until <= now
        {
            self.failed.insert(from);
            self.waiting = None;
        }
        if self.waiting.is_some() || log.is_backlogged(cx.tuning) {
            return false;
        }
        self.pulled = self.pulled.max(log.chain().final_height());
        let mut ahead = cx.peers.nearest_first(now);
        ahead.retain(|id| {
            cx.peers.last_heartbeat(*id).is_some_and(|it| it.final_height > self.pulled)
        });
        let source = ahead.iter().find(|id| !self.failed.contains(id)).copied();
        let tip = cx.peers.live(now).map(|(_, it)| (it.final_height, it.final_requests)).max();
        let (tip, tip_requests) = tip.unwrap_or_default();
        let blocks = tip.above(self.pulled);
        let requests = tip_requests.saturating_sub(log.chain().final_header().requests_total);
        let is_far = self.gap.avoidable(blocks + requests / REQUESTS_PER_BLOCK)
            > cx.tuning.snapshot_gap_blocks;
        let may_fetch = self.snapshot_tried_at.is_none_or(|at| now - at >= SNAPSHOT_RETRY);
        // Raft can take over once the leader is sure to hold the rest in memory.
        let is_near = self.pulled >= self.goal
            && blocks <= cx.tuning.retained_blocks_max / 8
            && blocks as usize * self.block_bytes <= cx.tuning.retained_bytes_max / 2;

        match source {
            _ if may_end && is_near => {}
            _ if may_fetch && !ahead.is_empty() && (is_far || source.is_none()) => {
                let Some(tail) = log.chain().results() else { return false };
                self.waiting = Some(Waiting::Snapshot);
                cx.command(Command::Archive(ArchiveJob::KeepTail(tail)));
                let timeline = cx.peers.timeline().clone();
                cx.command(Command::Snapshot(SnapshotJob::Fetch(self.pulled, timeline)));
            }
            Some(from) => {
                let until = self.pulls.ask(from, self.pulled, now);
                self.waiting = Some(Waiting::Blocks { from, until });
                cx.send(from, Message::Pull(self.pulled));
            }
            // Nobody can help for now, and the others may need this replica's vote.
            None => {}
        }
        let is_over = may_end && self.waiting.is_none();
        if is_over {
            cx.notice(Notice::CaughtUp { blocks_pulled: self.blocks_pulled });
        }
        is_over
    }

    pub(crate) fn is_fetching(&self) -> bool {
        matches!(self.waiting, Some(Waiting::Snapshot))
    }

    pub(crate) fn on_final_blocks(
        &mut self,
        from: ReplicaId,
        run: FinalBlocks,
        log: &mut Log,
        certifier: &mut Certifier,
        cx: &mut Context<'_>,
    ) {
        let bytes = run.blocks.iter().map(|it| it.bytes.len()).sum::<usize>();
        self.pulls.on_answer(from, run.after, bytes, cx.now);
        let Some(Waiting::Blocks { from: asked, .. }) = self.waiting else { return };
        if run.after != self.pulled || (run.blocks.is_empty() && from != asked) {
            return;
        }
        self.waiting = None;
        let last = run.blocks.last().map(|block| block.id);
        let (Some(parent), Some(last)) = (log.chain().id_at(run.after), last) else {
            self.failed.extend(last.is_none().then_some(from));
            return;
        };
        if !Block::form_chain(parent, &run.blocks, last.term) {
            self.failed.insert(from);
            return;
        }
        self.pulled = last.height;
        self.blocks_pulled += run.blocks.len() as u64;
        self.block_bytes = bytes / run.blocks.len();
        self.failed.clear();
        log.adopt(run.blocks, cx);
        for certificate in run.certificates {
            certifier.learn(certificate, log.chain().final_height());
        }
    }

    /// Returns whether the snapshot was installed.
    pub(crate) fn on_snapshot_fetched(
        &mut self,
        finality: Option<Finality>,
        log: &mut Log,
        certifier: &mut Certifier,
        cx: &mut Context<'_>,
    ) -> bool {
        assert!(self.is_fetching(), "a snapshot comes when asked for");
        (self.waiting, self.snapshot_tried_at) = (None, Some(cx.now));
        self.failed.clear();
        let Some(snapshot) = finality else { return false };
        let header = snapshot.header;
        // The fetch took time, in which the leader may have let go of what follows the snapshot.
        self.goal = self.goal.max(certifier.certified().height);
        let wanted = header.height > log.chain().final_height();
        cx.command(Command::Execute(ExecutionJob::Install { wanted }));
        if wanted {
            certifier.learn(snapshot.certificate.clone(), Height(0));
            log.skip_to(snapshot, cx);
            self.gap.on_snapshot_installed();
            cx.notice(Notice::SnapshotInstalled { at: header.id() });
        }
        wanted
    }

    /// Takes note that the log above `final_height` may have been replaced by other blocks.
    pub(crate) fn rewind(&mut self, final_height: Height) {
        self.pulled = final_height;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pull_waits_longer_after_a_large_answer_was_slow_but_not_after_a_small_one() {
        let (mut pulls, peer, second) = (Pulls::default(), ReplicaId(1), Duration::from_secs(1));
        assert_eq!(pulls.ask(peer, Height(1), second), 2 * second);
        pulls.on_answer(peer, Height(1), 1 << 20, 4 * second);
        assert_eq!(pulls.ask(peer, Height(9), 4 * second), 11 * second);
        pulls.on_answer(peer, Height(9), 0, 10 * second);
        assert_eq!(pulls.ask(peer, Height(9), 10 * second), 11 * second);
    }

    #[test]
    fn the_gap_that_a_fetch_left_is_no_reason_for_another() {
        let mut gap = Gap::default();
        assert_eq!(gap.avoidable(90_000), 90_000);
        gap.on_snapshot_installed();
        assert_eq!([30_000, 20_000, 25_000].map(|blocks| gap.avoidable(blocks)), [0, 0, 5_000]);
    }
}
