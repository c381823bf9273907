//! Catch up: a replica that Raft cannot help pulls final blocks out of a peer's history, or a
//! snapshot if it is far behind. Raft is stopped meanwhile.
//!
//! Pulled blocks take the same way as any others: into the log, through execution, and to finality
//! only when a certificate matches the header that was computed here.
//!
//! A snapshot takes the place of the log, and the log may hold the last copy of a final block that
//! this replica signed. So a fetch begins only after the archive has been given all that the log
//! holds above the final height, and nothing more is signed until it ends.

mod pulls;

use std::{collections::BTreeSet, time::Duration};

use kestrel_types::{Block, Finality, Height, ReplicaId};

use self::pulls::{Pull, Pulls};
use crate::{
    certify::Certifier,
    config::Tuning,
    context::Context,
    interface::{ArchiveJob, Command, ExecutionJob, FetchOrder, Notice, SnapshotJob},
    log::Log,
    message::{FinalBlocks, Message},
};

/// The time between two attempts to get a snapshot.
const SNAPSHOT_RETRY: Duration = Duration::from_secs(3);
/// Executing this many requests costs about as much as an empty block does.
const REQUESTS_PER_BLOCK: u64 = 256;
/// Raft is left no more than this to send. It is a quarter of a second at a million operations a second, and
/// the leader must keep it for the few round trips that the hand-over takes.
const NEAR_BYTES_MAX: usize = 16 << 20;
/// Execution is given no more blocks than this at once. However small, each may expire thousands of offers.
const EXECUTING_BLOCKS_MAX: usize = 64;
/// Nothing more is pulled while this many times what execution may hold is waiting for it.
const WAITING_FACTOR: usize = 16;
/// Likewise for ending the catch-up.
const ENDING_FACTOR: usize = 4;
/// A peer whose workers lag this much more than another's is not asked for blocks.
const SOURCE_LAG_MAX: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The log is known to hold only final blocks up to here.
    pulled: Height,
    /// Raft does not start again before this height is pulled, unless nobody can supply it.
    goal: Height,
    blocks_pulled: u64,
    is_fetching: bool,
    /// Peers that lacked the next block, or did not answer, since the last success.
    failed: BTreeSet<ReplicaId>,
    pulls: Pulls,
    snapshot_tried_at: Option<Duration>,
    /// Whether that attempt passed over the snapshots that would save little.
    was_selective: bool,
    /// Whether the operator has ordered a recovery from the disks that are left.
    trusts_survivors: bool,
    gap: Gap,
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

impl CatchUp {
    /// Soon after a snapshot it pulls blocks, if any peer has them. A snapshot makes the gateway send its
    /// batches again, and another would skip their blocks too, and so on for ever.
    pub(crate) fn new(goal: Height, snapshot_installed_at: Option<Duration>) -> Self {
        Self {
            goal,
            snapshot_tried_at: snapshot_installed_at,
            was_selective: true,
            ..Self::default()
        }
    }

    /// Asks for the next thing that is missing. If the replica `may_end` its catch-up, returns
    /// whether it should now.
    pub(crate) fn advance(&mut self, may_end: bool, log: &Log, cx: &mut Context<'_>) -> bool {
        let (now, chain) = (cx.now, log.chain());
        let late = self
            .pulls
            .expire(now, |id| cx.peers.contains(id).then(|| cx.peers.heard_at(id))?)
            .into_iter();
        self.failed.extend(late.filter(|pull| pull.after == self.pulled).map(|pull| pull.peer));
        if self.is_fetching
            || log.is_backlogged(cx.tuning)
            || has_backlog(log, cx.tuning, WAITING_FACTOR)
        {
            return false;
        }
        if self.pulled < chain.final_height() {
            self.rewind(chain.final_height());
        }
        if log.closes_at.is_some_and(|height| height <= self.pulled) {
            return false;
        }
        let final_height = |id| Some((id, cx.peers.last_heartbeat(id)?.final_height));
        let peers = cx.peers.nearest_first(now).into_iter().filter_map(final_height);
        let mut sources = Vec::from_iter(peers.filter(|(_, height)| *height > self.pulled));
        let is_behind = !sources.is_empty();
        sources.retain(|(id, _)| !self.failed.contains(id));
        // The last is the leader, whose link is the busiest.
        sources.truncate(sources.len().saturating_sub(1).max(2));
        spare_the_busy(&mut sources, |id| cx.peers.last_heartbeat(id).map(|it| it.lag));

        let tip = cx.peers.live(now).map(|(_, it)| (it.final_height, it.final_requests)).max();
        let (tip, tip_requests) = tip.unwrap_or_default();
        let blocks = tip.above(self.pulled);
        let requests = tip_requests.saturating_sub(chain.final_header().requests_total);
        let (cost, fetch_cost) =
            (blocks.saturating_add(requests / REQUESTS_PER_BLOCK), cx.tuning.snapshot_gap_blocks);
        let is_far = self.gap.avoidable(cost) > fetch_cost;
        let may_fetch = self.snapshot_tried_at.is_none_or(|at| now - at >= SNAPSHOT_RETRY)
            || self.was_selective && sources.is_empty();
        // Raft can take over once the leader is sure to hold the rest in memory.
        let is_near = self.pulled >= self.goal
            && blocks <= cx.tuning.retained_blocks_max / 8
            && blocks as usize * self.pulls.block_bytes()
                <= NEAR_BYTES_MAX.min(cx.tuning.retained_bytes_max / 2);

        // A voter gives execution all that it holds at once.
        let may_end = may_end && !has_backlog(log, cx.tuning, ENDING_FACTOR);
        if may_end && is_near {
            self.rewind(self.pulled);
        } else if may_fetch && is_behind && (is_far || sources.is_empty()) {
            // So many blocks cost half as much as a snapshot. While the blocks can be had, one must save that.
            let half =
                (u128::from(blocks) * u128::from(fetch_cost / 2) / u128::from(cost.max(1))) as u64;
            let is_selective = !sources.is_empty();
            let can_seal =
                cx.peers.trusted(now) >= cx.quorum() && cx.peers.claimed_leader(now).is_some();
            let order = FetchOrder {
                above: Height(self.pulled.0 + if is_selective { half } else { 0 }),
                timeline: cx.peers.timeline().clone(),
                fresh_above: can_seal.then_some(Height(tip.0.saturating_sub(half))),
                may_be_unsealed: self.trusts_survivors && !is_selective && !can_seal,
            };
            self.fetch(order, is_selective, log, cx);
            return false;
        } else {
            while let Some(Pull { peer, after, through }) =
                self.pulls.ask(self.pulled, &sources, cx.tuning, now)
            {
                cx.send(peer, Message::Pull(after, through));
            }
        }
        // It also ends if nobody can help for now, since the others may need this replica's vote.
        let is_over = may_end && self.pulls.is_idle();
        if is_over {
            cx.notice(Notice::CaughtUp { blocks_pulled: self.blocks_pulled });
        }
        is_over
    }

    /// Asks for a snapshot, once all that was pulled has come and has been executed.
    fn fetch(&mut self, order: FetchOrder, is_selective: bool, log: &Log, cx: &mut Context<'_>) {
        if self.pulls.is_idle()
            && let Some(tail) = log.chain().results()
        {
            (self.is_fetching, self.was_selective) = (true, is_selective);
            cx.command(Command::Archive(ArchiveJob::KeepTail(tail)));
            cx.command(Command::Snapshot(SnapshotJob::Fetch(order)));
        }
    }

    /// Lets it take a snapshot without a certified seal, if nothing else leads on. No majority is left to
    /// certify one, and the operator has chosen to go on from those disks.
    pub(crate) fn trust_survivors(&mut self) {
        self.trusts_survivors = true;
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.is_fetching
    }

    /// Whether it has a use for all of the link, so that filling in old history should wait.
    pub(crate) fn needs_link(&self) -> bool {
        self.pulls.is_reading_ahead()
    }

    /// How far a replica that is catching up may execute now.
    pub(crate) fn executable(log: &Log, tuning: &Tuning) -> Height {
        let (chain, mut bytes) = (log.chain(), log.unarchived_bytes());
        let allowed = chain.blocks_after(chain.executed()).take_while(|block| {
            let has_room = bytes <= tuning.catch_up_bytes();
            bytes += block.bytes.len();
            has_room
        });
        allowed.take(EXECUTING_BLOCKS_MAX).last().map_or(chain.executed(), |block| block.id.height)
    }

    pub(crate) fn on_final_blocks(
        &mut self,
        from: ReplicaId,
        run: FinalBlocks,
        log: &mut Log,
        certifier: &mut Certifier,
        cx: &mut Context<'_>,
    ) {
        let is_next = run.after == self.pulled;
        if self.pulls.on_answer(from, run, cx.now) && is_next {
            self.failed.insert(from);
        }
        while let Some((from, mut run)) = self.pulls.take(self.pulled) {
            run.blocks.retain(|it| log.closes_at.is_none_or(|height| it.id.height <= height));
            let Some(last) = run.blocks.last().map(|it| it.id) else { return };
            let Some(parent) = log.chain().id_at(run.after) else { return };
            if !Block::form_chain(parent, &run.blocks, last.term) {
                self.failed.insert(from);
                return;
            }
            self.pulled = last.height;
            self.blocks_pulled += run.blocks.len() as u64;
            self.failed.clear();
            log.adopt(run.blocks, cx);
            for certificate in run.certificates {
                certifier.learn(certificate, log.chain().final_height());
            }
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
        (self.is_fetching, self.snapshot_tried_at) = (false, Some(cx.now));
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
        self.pulls.forget_below(Height(u64::MAX));
    }
}

/// Leaves out the sources that have no time to spare, unless all are alike. Members may be waiting for their votes.
fn spare_the_busy(
    sources: &mut Vec<(ReplicaId, Height)>,
    lag: impl Fn(ReplicaId) -> Option<Duration>,
) {
    let least = sources.iter().filter_map(|(id, _)| lag(*id)).min().unwrap_or_default();
    sources.retain(|(id, _)| lag(*id) <= Some(least.saturating_add(SOURCE_LAG_MAX)));
}

/// Whether very many blocks wait for execution, or `factor` times the bytes that it may hold.
fn has_backlog(log: &Log, tuning: &Tuning, factor: usize) -> bool {
    let chain = log.chain();
    let waiting = || chain.blocks_after(chain.executed());
    chain.missing_rules().is_none()
        && chain.closing().is_none()
        && (chain.end().height.above(chain.executed()) > 2 * tuning.window_blocks_max
            || waiting().map(|block| block.bytes.len()).sum::<usize>()
                > factor * tuning.catch_up_bytes())
}

#[cfg(test)]
mod tests {
    use kestrel_types::{BlockId, HardState, Header, RulesSet, Term};

    use super::*;
    use crate::log::Chain;

    /// A block without requests can still expire thousands of offers, whose events stay until it is archived.
    #[test]
    fn a_catch_up_executes_few_blocks_at_once_that_may_be_full_of_expiries() {
        let id = |height| BlockId { term: Term(1), height: Height(height) };
        let blocks = (1..=1000).map(|height| Block { id: id(height), bytes: vec![0; 100].into() });
        let chain =
            Chain::new(Header::default(), blocks.collect(), RulesSet::RELEASED, Duration::ZERO);
        let hard_state = HardState { term: Term(1), voted_for: None };
        let log = Log::new(hard_state, chain, Default::default(), false);
        assert!(
            CatchUp::executable(&log, &Tuning::default()) < Height(1000),
            "only bytes bound a run"
        );
    }

    #[test]
    fn no_blocks_are_pulled_from_a_peer_that_lags_while_another_has_time() {
        for (lags_ms, asked) in [([3, 30, 8], vec![0, 2]), ([60, 55, 62], vec![0, 1, 2])] {
            let mut sources = Vec::from_iter((0..3).map(|id| (ReplicaId(id), Height(9))));
            spare_the_busy(&mut sources, |id| Some(Duration::from_millis(lags_ms[id.index()])));
            assert_eq!(Vec::from_iter(sources.iter().map(|(id, _)| id.0)), asked);
        }
    }

    #[test]
    fn the_gap_that_a_fetch_left_is_no_reason_for_another() {
        let mut gap = Gap::default();
        assert_eq!(gap.avoidable(90_000), 90_000);
        gap.on_snapshot_installed();
        assert_eq!([30_000, 20_000, 25_000].map(|blocks| gap.avoidable(blocks)), [0, 0, 5_000]);
    }
}
