//! A replica's opinion of itself: whether it is fit to lead, and whether it is fit to serve.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{Height, ReplicaId};

use crate::{
    average::Average,
    context::Context,
    exits::Exits,
    link_health::LinkHealth,
    log::Log,
    message::{Cause, Standing, Wait},
    mode::Mode,
    placement::Map,
};

/// A replica is slow when its lag is above this, and several times the median replica's.
const SLOW_LAG: Duration = Duration::from_millis(30);
/// It counts as such for this much longer, which bridges the gaps between its heartbeats.
const SLOW_HOLD: Duration = Duration::from_millis(300);
/// When most replicas lag, so may a sound leader's messages. Timeouts grow by this many such lags.
const SLACK_LAGS: u32 = 3;
/// A replica that is further than this behind the certificates should not be used.
const BEHIND_MAX: Duration = Duration::from_millis(500);
/// It is used again, as is one that was out of touch, once it is within this.
const CAUGHT_UP: Duration = Duration::from_millis(150);
/// A worker that has made no progress for this long has hung. Members lose about as much by a change of their
/// gateway or of the leader, so waiting longer could only cost more.
const HUNG_AFTER: Duration = Duration::from_millis(200);
/// A certificate takes a longer way than its block, so the block is overdue this long after it.
const BLOCK_OVERDUE_AFTER: Duration = Duration::from_millis(60);
/// No fault of one machine keeps most gateways late for this long, since the lead and the members move sooner.
const OVERLOADED_AFTER: Duration = Duration::from_millis(1500);
/// Nor should a replica be used that has known no leader for longer than an election explains.
const LEADERLESS_MAX: Duration = Duration::from_secs(1);
/// The longest that an election waits for a peer's recovery round.
const ROUND_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Health {
    /// How long execution, the disk or this thread have been keeping work waiting.
    lag: Average,
    slow_until: Duration,
    barred_until: Duration,
    is_hung: bool,
    backlogged_since: Option<Duration>,
    pub(crate) link: LinkHealth,
    /// For how long most gateways have been late, whoever led, less the time since in which they were not.
    late_for: Duration,
    /// Whether it still lacks blocks that it missed while it was away. They show nothing about its link.
    is_returning: bool,
    pub(crate) exits: Exits,
    /// What its own gateway sees of the leader.
    pub(crate) wait: Wait,
    /// Added to timeouts while the whole cluster lags.
    slack: Duration,
    /// When this replica was last in touch with a leader or, being one, with a majority.
    led_at: Option<Duration>,
    /// How far blocks were certified at each recent heartbeat. The first should be final here.
    certified: VecDeque<(Duration, Height)>,
    /// The peer whose recovery round an election waits for, and since when.
    round: Option<(ReplicaId, Duration)>,
    is_draining: bool,
}

impl Health {
    /// A peer has had to repeat its recovery round, which has ended the term.
    pub(crate) fn await_round(&mut self, caller: ReplicaId, now: Duration) {
        self.round = Some((caller, now));
    }

    /// Until when that round holds off an election. Its caller would have to wait for a new leader's blocks to
    /// become final, which they may never do without its vote.
    pub(crate) fn awaits_round_until(&self, cx: &Context<'_>) -> Duration {
        let is_recovering = |id| cx.peers.standing(id, cx.now) == Some(Standing::Recovering);
        let round = self.round.filter(|(caller, _)| is_recovering(*caller));
        round.map_or(Duration::ZERO, |(_, since)| since + ROUND_WAIT_MAX)
    }

    /// Runs at every heartbeat. `lateness` is how late that is.
    pub(crate) fn review(
        &mut self,
        lateness: Duration,
        certified: Height,
        mode: &Mode,
        log: &Log,
        cx: &Context<'_>,
    ) {
        let now = cx.now;
        self.exits.review(now);
        // What was certified meanwhile is not new, although it is news here. So the record begins
        // again only once a majority has said how far that is. The same goes for a pause.
        if self.is_leaderless(now) || lateness >= BEHIND_MAX {
            self.certified.clear();
        } else if !self.certified.is_empty() || cx.peers.trusted(now) + 1 >= cx.quorum() {
            self.certified.push_back((now, certified));
        }
        let allowed =
            if self.is_behind(log.chain().final_height()) { CAUGHT_UP } else { BEHIND_MAX };
        while self.certified.get(1).is_some_and(|(at, _)| now - *at >= allowed) {
            self.certified.pop_front();
        }

        let executing = now - log.chain().executing_since().unwrap_or(now);
        let lag = lateness.max(executing).max(log.writer.lag(now));
        // A backlog at any worker, the archive too, stops a leader from cutting blocks.
        let lag = if log.is_backlogged(cx.tuning) { Duration::MAX } else { lag };
        // One long pause is not slowness.
        self.lag.add(lag.min(3 * SLOW_LAG));
        let mut lags = Vec::from_iter(cx.peers.live(now).map(|(_, heartbeat)| heartbeat.lag));
        lags.sort_unstable();
        let (own, median) = (self.lag(), lags.get(lags.len() / 2));
        self.is_hung =
            self.is_stuck(certified, log, cx) && median.is_some_and(|it| *it <= SLOW_LAG);
        let leads = mode.voter().is_some_and(|it| it.as_leader().is_some());
        self.review_link(mode.voter().is_some(), leads, log, cx);
        let is_outlier = own > SLOW_LAG && median.is_some_and(|median| own / 4 > *median);
        if self.is_hung || is_outlier || self.link.is_thin(now) && !leads {
            self.slow_until = now + SLOW_HOLD;
        }
        self.slack = median.map_or(Duration::ZERO, |median| own.min(*median)) * SLACK_LAGS;
    }

    fn review_link(&mut self, is_voting: bool, leads: bool, log: &Log, cx: &Context<'_>) {
        let elapsed = cx.tuning.heartbeat_interval;
        self.late_for = match are_most_late(cx) {
            true => (self.late_for + elapsed).min(2 * OVERLOADED_AFTER),
            false => self.late_for.saturating_sub(elapsed),
        };
        let due = self.certified.iter().rfind(|(at, _)| cx.now - *at >= BLOCK_OVERDUE_AFTER);
        let lacks_blocks = due.is_some_and(|(_, height)| *height > log.chain().end().height);
        // A replica that is short of processor time is late to read its links. And while the other gateways are
        // late, every follower's link carries less.
        let is_shared = if leads { self.is_overloaded() } else { !self.late_for.is_zero() };
        let is_away = !is_voting || cx.peers.live(cx.now).next().is_none();
        let is_behind = self.certified.back().is_none_or(|it| it.1 > log.chain().end().height);
        self.is_returning = is_away || self.is_returning && is_behind;
        let is_excused = self.is_returning || self.lag() > SLOW_LAG || is_shared;
        self.link.review(elapsed, lacks_blocks, is_excused, cx);
    }

    /// Whether members send more than the cluster carries. Every replica is then slow from time to time, and a
    /// change of the leader or of a gateway only adds a backlog that must be sent again.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.late_for >= OVERLOADED_AFTER
    }

    /// Whether its own workers keep it from answering members, or from cutting blocks.
    fn is_stuck(&mut self, certified: Height, log: &Log, cx: &Context<'_>) -> bool {
        let (now, chain) = (cx.now, log.chain());
        let has_lasted = |since: Option<Duration>| since.is_some_and(|it| now - it >= HUNG_AFTER);
        let is_backlogged = log.is_backlogged(cx.tuning);
        self.backlogged_since =
            (is_backlogged && !log.is_sitting_out).then(|| self.backlogged_since.unwrap_or(now));
        let executing_since =
            chain.executing_since().map(|it| it.max(chain.execution().finished_at()));
        let is_left_behind =
            certified > chain.executed() && (is_backlogged || has_lasted(executing_since));
        // The others' votes make up for a slow log, but feeds and reads wait for this replica's history.
        let is_disk_stuck = log.writer.lag(now) >= HUNG_AFTER && has_lasted(log.unarchived_since());
        is_left_behind || is_disk_stuck || has_lasted(self.backlogged_since)
    }

    /// Its clock has gained. It counts as slow until after the next heartbeat, whatever the load.
    pub(crate) fn avoid_leading(&mut self, now: Duration) {
        (self.slow_until, self.barred_until) = (now + SLOW_HOLD, now + SLOW_HOLD);
    }

    /// Whether it should not lead, even if no other replica would carry more.
    pub(crate) fn is_barred(&self, now: Duration) -> bool {
        now < self.barred_until
    }

    pub(crate) fn lag(&self) -> Duration {
        self.lag.get()
    }

    /// Whether it has lately been much slower than the others, or its clock has gained, and so should not lead.
    pub(crate) fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    /// Whether its own executor or disk has stopped, while most of its peers are prompt.
    pub(crate) fn is_hung(&self) -> bool {
        self.is_hung
    }

    pub(crate) fn slack(&self) -> Duration {
        self.slack
    }

    pub(crate) fn note_led(&mut self, now: Duration) {
        self.led_at = Some(now);
    }

    pub(crate) fn leaderless_for(&self, now: Duration) -> Duration {
        self.led_at.map_or(Duration::MAX, |at| now - at)
    }

    pub(crate) fn is_leaderless(&self, now: Duration) -> bool {
        self.leaderless_for(now) >= LEADERLESS_MAX
    }

    /// Whether a block that was certified a while ago may still not be final here.
    pub(crate) fn is_behind(&self, final_height: Height) -> bool {
        self.certified.front().is_none_or(|(_, certified)| *certified > final_height)
    }

    /// The process is about to stop.
    pub(crate) fn drain(&mut self) {
        self.is_draining = true;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// The voters of `map` that could lead, best first.
    pub(crate) fn successors(&self, map: &Map, cx: &Context<'_>) -> Vec<ReplicaId> {
        let is_slow = |id| if id == cx.id() { self.is_slow(cx.now) } else { cx.peers.is_slow(id) };
        let strikes =
            |id| self.exits.strikes(id, cx.now) + Cause::Slow.strikes() * u32::from(is_slow(id));
        let mut ids = map.voters().to_vec();
        ids.retain(|id| *id != cx.id() || !self.is_draining);
        let reach = |id| cx.peers.last_heartbeat(id).map(|it| it.reach.len());
        ids.retain(|id| reach(*id).is_none_or(|peers| peers + 1 >= cx.quorum()));
        // The round trips of an unfit replica may show only its queue, and no two replicas would agree on those.
        let unfit = map.voters().iter().copied().filter(|id| self.exits.is_unfit(*id, cx.now));
        let map = unfit.fold(map.clone(), Map::without);
        ids.sort_by_cached_key(|id| (strikes(*id), map.worst_floor(*id).as_millis(), *id));
        ids
    }
}

/// Whether the work of half of the other gateways is late, whoever is at fault.
pub(crate) fn are_most_late(cx: &Context<'_>) -> bool {
    let waits = cx.peers.live(cx.now).map(|(_, it)| it.wait);
    let late = waits.filter(|it| matches!(it, Wait::InQueue | Wait::InPipeline)).count();
    late > 0 && late + 1 >= cx.quorum()
}
