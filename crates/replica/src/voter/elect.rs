//! When a follower stands for election.
//!
//! Followers rank themselves by where the leader would best be if the present one failed. The first
//! waits one election timeout and each next one a little longer, so the best placed usually stands
//! alone and wins in one round. Two that stand at once anyway would split the vote, and with fixed
//! timers they would do so for ever. So one of them withdraws if it hears of the other in time, and
//! whoever has stood in vain waits a random extra. None of this bears on safety, which is Raft's.

use std::time::Duration;

use kestrel_types::ReplicaId;

use crate::{
    context::Context,
    health::Health,
    log::Log,
    message::{RaftKind, RaftMessage},
    placement::Map,
};

pub(super) struct ElectionTimer {
    /// It runs from here.
    since: Duration,
    /// How many replicas should stand before this one.
    rank: u32,
    /// Whether it has been put back for another's pre-vote since this replica last stood.
    has_deferred: bool,
    /// Added after an election that this replica did not win.
    backoff: Duration,
    /// When a leader last spoke to this follower.
    leader_heard_at: Option<Duration>,
}

/// What to do with a Raft message.
#[derive(PartialEq, Eq)]
pub(super) enum Heed {
    Step,
    /// Stop asking for pre-votes first, since its sender is the better candidate.
    Withdraw,
    Ignore,
}

impl ElectionTimer {
    pub(super) fn new(now: Duration) -> Self {
        let backoff = Duration::ZERO;
        Self { since: now, rank: 0, has_deferred: false, backoff, leader_heard_at: None }
    }

    /// Sets the timer by a Raft message, and says what to do with that.
    pub(super) fn observe(
        &mut self,
        from: ReplicaId,
        message: &RaftMessage,
        log: &Log,
        cx: &Context<'_>,
    ) -> Heed {
        let (now, term, own_end) = (cx.now, log.term(), log.chain().end());
        match message.kind {
            RaftKind::Append { .. } | RaftKind::Heartbeat if message.term >= term => {
                (self.leader_heard_at, self.backoff) = (Some(now), Duration::ZERO);
                self.restart(now);
            }
            // One replica that cannot hear a sound leader must not unseat it.
            RaftKind::Canvass { pre: true, .. } if self.hears_a_leader(cx) => return Heed::Ignore,
            RaftKind::Canvass { pre: true, end }
                if end >= own_end && cx.peers.live_heartbeat(from, now).is_some() =>
            {
                if !std::mem::replace(&mut self.has_deferred, true) {
                    self.since = now;
                }
                if message.term > term && (end > own_end || from < cx.id()) {
                    return Heed::Withdraw;
                }
            }
            RaftKind::Canvass { pre: false, end } if message.term > term && end >= own_end => {
                self.since = now;
            }
            RaftKind::TakeOver if message.term == term => self.since = now,
            _ => {}
        }
        Heed::Step
    }

    /// Whether a leader has spoken too lately to be taken for failed.
    pub(super) fn hears_a_leader(&self, cx: &Context<'_>) -> bool {
        let lease = cx.tuning.election_timeout * 2 / 3;
        self.leader_heard_at.is_some_and(|at| cx.now - at < lease)
    }

    /// When to stand, for a follower of `leader`.
    pub(super) fn due(
        &self,
        leader: Option<ReplicaId>,
        health: &Health,
        cx: &Context<'_>,
    ) -> Duration {
        let timeout = cx.tuning.election_timeout;
        // Without a leader an election may be under way, and that takes two round trips.
        let first = match leader {
            Some(_) => health.election_timeout(cx.tuning),
            None if cx.peers.replicas() == 1 => cx.tuning.pulse_interval,
            None => timeout + 2 * cx.peers.longest_round_trip(cx.now) + self.backoff,
        };
        self.since + first + timeout * 2 / 5 * self.rank
    }

    /// Runs at every heartbeat.
    pub(super) fn rank(
        &mut self,
        map: &Map,
        leader: Option<ReplicaId>,
        health: &Health,
        cx: &Context<'_>,
    ) {
        let map = leader.into_iter().fold(map.clone(), Map::without);
        let rank = health.successors(&map, cx).iter().position(|id| *id == cx.id());
        self.rank = rank.unwrap_or(cx.peers.replicas() + cx.id().index()) as u32;
    }

    pub(super) fn restart(&mut self, now: Duration) {
        (self.since, self.has_deferred) = (now, false);
    }

    /// This replica has stood. Should it lose, it waits up to two election timeouts longer. The
    /// incarnation is random, and the time tells draws apart.
    pub(super) fn back_off(&mut self, cx: &Context<'_>) {
        let seed = [cx.peers.me().incarnation.0, cx.now.as_micros() as u64];
        let draw = blake3::hash(seed.map(u64::to_le_bytes).as_flattened()).as_bytes()[0];
        self.backoff = cx.tuning.election_timeout * u32::from(draw) / 128;
        self.restart(cx.now);
    }
}
