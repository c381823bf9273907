//! When a leader should make way: because it is stopping, slow or badly placed, or because it
//! cannot get blocks certified. None of this bears on safety.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{BlockId, Height, ReplicaId};

use crate::{
    context::Context,
    health::Health,
    log::Chain,
    message::{Forward, Heartbeat, Standing},
    placement::Map,
};

/// A move must gain this much.
const GAIN_MIN: Duration = Duration::from_micros(800);
/// The reason for a move must hold this long.
const CONFIRM_FOR: Duration = Duration::from_millis(600);
/// Or this long, if it may be only that a replica is being restarted or is catching up.
const CONFIRM_FOR_RESTART: Duration = Duration::from_secs(5);
/// Or this long, if it is that the leader is slow. Anything shorter may be a hiccup.
const CONFIRM_FOR_SLOW: Duration = Duration::from_secs(1);
/// A move holds up this much time's worth of transfers, for about as long.
const MOVE_STALL: Duration = Duration::from_millis(100);
/// A leader gives up after this long without finality, if a peer reaches a replica that it does not.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// Or after this long in which heartbeats pass, but its blocks or its gateways' batches do not. They may
/// be only slow, so the wait doubles with each leader that has lately given up for this reason.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 8;
/// Blocks that trickle through are progress, so a backlog gets this many times as long to reach a majority.
const BACKLOG_WAITS: u32 = 2;
/// A single gateway may as well be at fault itself, so its word takes this many times as long.
const ONE_GATEWAY_WAITS: u32 = 4;

/// What the leader should do.
pub(crate) enum Verdict {
    Stay,
    /// Vote for this replica in the next term.
    HandOver(ReplicaId),
    StepDown,
}

/// The blocks that were not final at some moment.
struct Backlog {
    final_height: Height,
    end: BlockId,
    since: Duration,
}

#[derive(Default)]
pub(crate) struct Handover {
    /// The final height, and since when blocks have waited on top of it.
    stalled_since: Option<(Height, Duration)>,
    /// The block that a majority had, and since when nothing more has reached one.
    undelivered_since: Option<(BlockId, Duration)>,
    /// Those that have not wholly reached a majority, oldest first.
    backlogs: VecDeque<Backlog>,
    /// Since when several gateways' batches have not arrived.
    unreached_since: Option<Duration>,
    /// Since when one gateway's have not, and no large message has come from any other.
    doubted_since: Option<Duration>,
    /// Where the log ended, and since when batches have waited for a block with none in flight.
    uncut_since: Option<(Height, Duration)>,
    /// For how long a better leader has been known, less the time since in which none was. Noise that
    /// hides the gain for a moment so delays the move only by as much.
    misplaced_for: Duration,
    /// A peer counts as restarting until then: it is a voter only a round trip after it is back.
    restart_until: Duration,
    /// Where the log ended at each heartbeat, for about the last [`CONFIRM_FOR`].
    ends: VecDeque<(Duration, Height)>,
    is_placed: bool,
}

impl Handover {
    /// Whether every live peer has been measured, and none would make a better leader.
    pub(crate) fn is_placed(&self) -> bool {
        self.is_placed
    }

    /// This many bytes of batches have come from another replica in one message.
    pub(super) fn on_batches(&mut self, bytes: u64) {
        self.doubted_since.take_if(|_| bytes > Forward::PACKET_BYTES as u64);
    }

    /// Runs at every heartbeat, with the end of the log if a block should follow it.
    pub(super) fn on_uncut(&mut self, end: Option<Height>, now: Duration) {
        self.uncut_since.take_if(|(height, _)| Some(*height) != end);
        self.uncut_since = self.uncut_since.or(end.map(|it| (it, now)));
    }

    /// Runs at every heartbeat. `keeps_up` says whether a follower has been sent the whole log, and
    /// has been taking what was sent. `is_full` says whether the leader refuses batches.
    pub(crate) fn review(
        &mut self,
        map: &Map,
        chain: &Chain,
        keeps_up: impl Fn(ReplicaId) -> bool,
        is_full: bool,
        health: &mut Health,
        cx: &Context<'_>,
    ) -> Verdict {
        let now = cx.now;
        let elapsed = self.ends.back().map_or(Duration::ZERO, |(at, _)| now - *at);
        let elapsed = elapsed.min(2 * cx.tuning.heartbeat_interval);
        self.ends.push_back((now, chain.end().height));
        self.ends.retain(|(at, _)| now - *at <= CONFIRM_FOR);
        if self.is_stalled(chain, cx) {
            health.stand_aside(now);
            return Verdict::StepDown;
        }
        if self.is_blocked(chain, is_full, health, cx) {
            health.note_blocked(now);
            return Verdict::StepDown;
        }
        if health.leaderless_for(now)
            > cx.tuning.election_timeout + health.slack() + cx.peers.stretch()
        {
            return Verdict::StepDown;
        }
        if expects_a_return(cx) {
            self.restart_until = now + CONFIRM_FOR;
        }
        let better = better_leader(map, health, cx);
        self.is_placed = better.is_none() && map.is_complete();
        let Some(to) = better else {
            self.misplaced_for = self.misplaced_for.saturating_sub(elapsed);
            return Verdict::Stay;
        };
        let confirm_for = match health.is_slow(now) {
            true => CONFIRM_FOR_SLOW,
            false if now < self.restart_until => CONFIRM_FOR_RESTART,
            false => CONFIRM_FOR.max(self.payback_time(map, to, cx)),
        };
        self.misplaced_for = confirm_for.min(self.misplaced_for + elapsed);
        let is_time = self.misplaced_for == confirm_for && self.is_within_call(to, cx);
        if !keeps_up(to) || !(is_time || health.is_draining()) {
            return Verdict::Stay;
        }
        if health.is_slow(now) {
            health.stand_aside(now);
        }
        Verdict::HandOver(to)
    }

    /// How long staying takes to cost members as much as moving would. Waiting that long never costs
    /// more than twice the best choice, whether or not the replica that tipped the map tips it back.
    /// An idle cluster need not wait, unless the gain may be only noise.
    fn payback_time(&self, map: &Map, to: ReplicaId, cx: &Context<'_>) -> Duration {
        let gain = map.worst_floor(cx.id()).saturating_sub(map.worst_floor(to)).max(GAIN_MIN);
        let is_busy = self.ends.front().map(|it| it.1) != self.ends.back().map(|it| it.1);
        let stall = if is_busy || gain < 2 * cx.peers.uncertainty(cx.now) {
            MOVE_STALL
        } else {
            Duration::ZERO
        };
        stall.mul_f64(stall.div_duration_f64(gain))
    }

    /// Whether few blocks are on their way to `follower`. It can take over only once it has them all,
    /// and everybody waits meanwhile.
    fn is_within_call(&self, follower: ReplicaId, cx: &Context<'_>) -> bool {
        let Some(heartbeat) = cx.peers.live_heartbeat(follower, cx.now) else { return false };
        let allowed =
            cx.peers.round_trip(follower).unwrap_or_default() + cx.tuning.election_timeout;
        let mut overdue = self.ends.iter().filter(|(at, _)| cx.now - *at > allowed);
        overdue.all(|(_, end)| heartbeat.ordered >= *end)
    }

    /// Whether large messages have stopped passing from or to this leader, as when its site drops large
    /// packets, or it has stopped cutting blocks. Its heartbeats still pass, so the others would never elect another.
    fn is_blocked(
        &mut self,
        chain: &Chain,
        is_full: bool,
        health: &Health,
        cx: &Context<'_>,
    ) -> bool {
        let (now, end) = (cx.now, chain.end());
        let live = || cx.peers.live(now).map(|(_, it)| it);
        let followers = Vec::from_iter(live().filter(|it| it.follows == Some(end.term)));

        let log_end = |it: &&Heartbeat| BlockId { term: it.ordered_term, height: it.ordered };
        let mut ends = Vec::from_iter(followers.iter().map(log_end).chain([end]));
        ends.sort_unstable();
        // If a majority has a block that waits for its certificate, the network is not to blame.
        let is_short =
            |it: &BlockId| *it < end && (it.term < end.term || it.height <= chain.final_height());
        let delivered = ends.into_iter().nth_back(cx.quorum() - 1);
        if self.backlogs.back().is_none_or(|it| it.end != end) {
            self.backlogs.push_back(Backlog {
                final_height: chain.final_height(),
                end,
                since: now,
            });
        }
        // A follower that lacks what was final already would be as far behind under any leader.
        let is_over = |it: &mut Backlog| {
            delivered.is_none_or(|block| block >= it.end || block.height < it.final_height)
        };
        while self.backlogs.pop_front_if(is_over).is_some() {}
        let backlog_age = self.backlogs.front().map_or(Duration::ZERO, |it| now - it.since);
        let delivered = delivered.filter(is_short);
        self.undelivered_since.take_if(|(block, _)| Some(*block) != delivered);
        self.undelivered_since = self.undelivered_since.or(delivered.map(|it| (it, now)));

        // One gateway alone may be at fault itself, and so may a few that no earlier leader heard either.
        let unheard = followers.iter().filter(|it| it.unheard_by > 0).count();
        let only_here = followers.iter().filter(|it| it.unheard_by == 1).count();
        let is_unreached = !is_full && (2 * unheard > followers.len() || only_here >= 2);
        self.unreached_since = is_unreached.then(|| self.unreached_since.unwrap_or(now));
        let is_doubted = !is_full && only_here > 0;
        self.doubted_since = is_doubted.then(|| self.doubted_since.unwrap_or(now));

        let given_up = live().map(|it| it.times_blocked).chain([health.times_blocked(now)]);
        let wait = BLOCKED_AFTER * (1 << given_up.map(u32::from).sum::<u32>().min(DOUBLINGS_MAX));
        let undelivered_since = self.undelivered_since.map(|(_, since)| since);
        undelivered_since.into_iter().chain(self.unreached_since).any(|since| now - since >= wait)
            || (delivered.is_some() && backlog_age >= wait * BACKLOG_WAITS)
            || self.uncut_since.is_some_and(|(_, since)| now - since >= wait)
            || self.doubted_since.is_some_and(|since| now - since >= wait * ONE_GATEWAY_WAITS)
    }

    /// Whether this leader should let another try. A majority that answers its heartbeats, and so
    /// elects nobody else, may still be unable to certify: one of them may have a stuck disk, say.
    /// A leader that also reaches the replicas that this one cannot might not need that one.
    fn is_stalled(&mut self, chain: &Chain, cx: &Context<'_>) -> bool {
        let is_reached = |id| cx.peers.live(cx.now).any(|(_, it)| it.reach.contains(id));
        if chain.blocks() == 0 || !cx.peers.absent(cx.now).any(is_reached) {
            self.stalled_since = None;
            return false;
        }
        self.stalled_since.take_if(|(height, _)| *height != chain.final_height());
        let (_, since) = *self.stalled_since.get_or_insert((chain.final_height(), cx.now));
        cx.now - since >= STALLED_AFTER + cx.peers.stretch()
    }
}

fn better_leader(map: &Map, health: &Health, cx: &Context<'_>) -> Option<ReplicaId> {
    let me = cx.id();
    if health.is_draining() {
        return health.successors(&map.clone().without(me), cx).first().copied();
    }
    let best = *health.successors(map, cx).first().filter(|best| **best != me)?;
    if health.is_slow(cx.now) {
        return Some(best).filter(|best| !cx.peers.is_slow(*best));
    }
    let gains = map.worst_floor(best).saturating_add(GAIN_MIN) < map.worst_floor(me);
    (cx.tuning.place_leader && map.is_complete() && gains).then_some(best)
}

/// Whether some peer was last heard to be stopping, or is catching up, or is slow, as it is for a
/// moment after that.
fn expects_a_return(cx: &Context<'_>) -> bool {
    let mut last = cx.peers.others().filter_map(|id| cx.peers.last_heartbeat(id));
    let mut live = cx.peers.live(cx.now);
    last.any(|heartbeat| heartbeat.standing == Standing::Draining)
        || live.any(|(_, heartbeat)| heartbeat.standing != Standing::Active || heartbeat.is_slow)
}
