//! When a leader should make way: because it is stopping, slow or badly placed, or because it is
//! [unfit](super::fitness). None of this bears on safety.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Claim, Height, ReplicaId};

use super::fitness::{Fitness, is_too_narrow_to_lead};
use crate::{
    context::Context,
    health::{Health, are_most_late},
    log::Chain,
    message::{Cause, Standing},
    placement::Map,
};

/// A move must gain this much.
const GAIN_MIN: Duration = Duration::from_micros(800);
/// Or this much, while the map leaves out a replica that will be back. Such a move pays within [`CONFIRM_FOR`].
const GAIN_MIN_FOR_A_WHILE: Duration = Duration::from_millis(17);
/// The reason for a move must hold this long.
const CONFIRM_FOR: Duration = Duration::from_millis(600);
/// Or this long, if it may be only that a replica is being restarted or is catching up.
const CONFIRM_FOR_RESTART: Duration = Duration::from_secs(5);
/// Or this long, if it is that the leader is slow. Anything shorter may be a hiccup.
const CONFIRM_FOR_SLOW: Duration = Duration::from_secs(1);
/// A move holds up this much time's worth of transfers, for about as long.
const MOVE_STALL: Duration = Duration::from_millis(100);

/// What the leader should do.
pub(crate) enum Verdict {
    Stay,
    /// Vote for this replica in the next term.
    HandOver(ReplicaId, Cause),
    StepDown(Cause),
}

#[derive(Default)]
pub(crate) struct Handover {
    pub(crate) fitness: Fitness,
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

    /// Runs at every heartbeat. `keeps_up` says whether a follower has been sent the whole log, and
    /// has been taking what was sent. `is_full` says whether the leader has such a queue that it refuses batches.
    pub(crate) fn review(
        &mut self,
        map: &Map,
        chain: &Chain,
        keeps_up: impl Fn(ReplicaId) -> bool,
        (has_queue, is_full): (bool, bool),
        health: &Health,
        cx: &Context<'_>,
    ) -> Verdict {
        let now = cx.now;
        let elapsed = self.ends.back().map_or(Duration::ZERO, |(at, _)| now - *at);
        let elapsed = elapsed.min(2 * cx.tuning.heartbeat_interval);
        self.ends.push_back((now, chain.end().height));
        self.ends.retain(|(at, _)| now - *at <= CONFIRM_FOR);
        if self.fitness.review(elapsed, is_full, chain, health, cx) {
            // A successor that lacks blocks might never get them, and the followers then elect one themselves.
            let is_ready = |to: &ReplicaId| {
                keeps_up(*to) && self.is_within_call(*to, cx) && sees_as_many(*to, cx)
            };
            return match successor(map, health, cx).filter(is_ready) {
                Some(to) => Verdict::HandOver(to, Cause::Unfit),
                None => Verdict::StepDown(Cause::Unfit),
            };
        }
        if health.leaderless_for(now)
            > cx.tuning.election_timeout + health.slack() + cx.peers.stretch()
        {
            return Verdict::StepDown(Cause::Lost);
        }
        if lacks_agreeing_majority(chain, cx)
            && let Some(to) = better_connected(cx).filter(|to| keeps_up(*to))
        {
            return Verdict::HandOver(to, Cause::Unfit);
        }
        if expects_a_return(cx) {
            self.restart_until = now + CONFIRM_FOR;
        }
        // Leading takes work, so under overload any leader lags. Its fitness then says whether another would do better.
        let is_busy = has_queue && !health.is_hung() && !self.fitness.are_followers_half_idle(cx);
        let must_go = health.is_draining() || health.is_barred(now);
        let may_go = must_go || !(is_busy || health.is_overloaded());
        let better = better_leader(map, health, cx).filter(|_| may_go);
        self.is_placed = better.is_none() && map.is_complete();
        let Some(to) = better else {
            self.misplaced_for = self.misplaced_for.saturating_sub(elapsed);
            return Verdict::Stay;
        };
        let confirm_for = match health.is_slow(now) {
            true if health.is_hung() => Duration::ZERO,
            true => CONFIRM_FOR_SLOW,
            false if now < self.restart_until => CONFIRM_FOR_RESTART,
            false => CONFIRM_FOR.max(self.payback_time(map, to, cx)),
        };
        self.misplaced_for = confirm_for.min(self.misplaced_for + elapsed);
        let is_time = self.misplaced_for == confirm_for && self.is_within_call(to, cx);
        if !keeps_up(to) || !(is_time || health.is_draining()) {
            return Verdict::Stay;
        }
        Verdict::HandOver(to, if health.is_slow(now) { Cause::Slow } else { Cause::Planned })
    }

    /// How long staying takes to cost members as much as moving would. Waiting that long never costs
    /// more than twice the best choice, whether or not the replica that tipped the map tips it back.
    /// An idle cluster need not wait, unless the gain may be only noise. Nor does a bare majority, which usually
    /// has another best leader: it stalls at once, with the failure that made it, and not in the calm afterwards.
    fn payback_time(&self, map: &Map, to: ReplicaId, cx: &Context<'_>) -> Duration {
        let gain = map.worst_floor(cx.id()).saturating_sub(map.worst_floor(to)).max(GAIN_MIN);
        let is_busy = self.ends.front().map(|it| it.1) != self.ends.back().map(|it| it.1);
        let stall = if is_busy && !map.is_bare_majority() || gain < 2 * cx.peers.uncertainty(cx.now)
        {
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
}

/// Whether the leader is in touch with as many peers as `follower` is. If not, it may overlook the best successor.
fn sees_as_many(follower: ReplicaId, cx: &Context<'_>) -> bool {
    let own = cx.peers.reach(cx.now).len();
    cx.peers.last_heartbeat(follower).is_some_and(|it| it.reach.len() <= own)
}

/// Whether followers have signed other results than the leader's, and too few others are in touch to say who is right.
fn lacks_agreeing_majority(chain: &Chain, cx: &Context<'_>) -> bool {
    let differs = |claim: &Claim| {
        let own = chain.header(claim.block.height);
        own.is_some_and(|own| own.id() == claim.block && !claim.certifies(own))
    };
    let claims = cx.peers.live(cx.now).filter_map(|(_, it)| Some(it.vote?.claim));
    let differing = claims.filter(differs).count();
    differing > 0 && cx.peers.trusted(cx.now) + 1 < cx.quorum() + differing
}

/// The follower that is in touch with the most peers, if those are more than the leader's.
fn better_connected(cx: &Context<'_>) -> Option<ReplicaId> {
    let active = cx.peers.live(cx.now).filter(|(_, it)| it.standing == Standing::Active);
    let (best, _) = active.max_by_key(|(_, it)| it.reach.len())?;
    (!sees_as_many(best, cx)).then_some(best)
}

/// The best of the other replicas.
fn successor(map: &Map, health: &Health, cx: &Context<'_>) -> Option<ReplicaId> {
    health.successors(&map.clone().without(cx.id()), cx).first().copied()
}

fn better_leader(map: &Map, health: &Health, cx: &Context<'_>) -> Option<ReplicaId> {
    let me = cx.id();
    if health.is_draining() {
        return successor(map, health, cx);
    }
    // The round trips of a replica that is or was unfit may show only its queue, and the lead would chase them.
    let is_out =
        |id| cx.peers.live_heartbeat(id, cx.now).is_some_and(|it| it.is_slow && !it.is_serving);
    let is_unfit = |id: &ReplicaId| is_out(*id) || health.exits.is_unfit(*id, cx.now);
    let unfit = Vec::from_iter(cx.peers.others().filter(is_unfit));
    let gain_min = if unfit.is_empty() { GAIN_MIN } else { GAIN_MIN_FOR_A_WHILE };
    let map = &unfit.into_iter().fold(map.clone(), Map::without);
    let best = *health.successors(map, cx).first().filter(|best| **best != me)?;
    if health.is_slow(cx.now) {
        return Some(best).filter(|best| !cx.peers.is_slow(*best));
    }
    let gains = map.worst_floor(best).saturating_add(gain_min) < map.worst_floor(me);
    // Under overload a move would gain a few milliseconds, and have every gateway send its backlog again.
    let may_move = health.exits.strikes(best, cx.now) == 0
        && !are_most_late(cx)
        && !is_too_narrow_to_lead(best, cx);
    (cx.tuning.place_leader && map.is_complete() && gains && may_move).then_some(best)
}

/// Whether some peer was last heard to be stopping, or is catching up, or is slow, as it is for a
/// moment after that.
fn expects_a_return(cx: &Context<'_>) -> bool {
    let mut last = cx.peers.others().filter_map(|id| cx.peers.last_heartbeat(id));
    let mut live = cx.peers.live(cx.now);
    last.any(|heartbeat| heartbeat.standing == Standing::Draining)
        || live.any(|(_, heartbeat)| heartbeat.standing != Standing::Active || heartbeat.is_slow)
}
