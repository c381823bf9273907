//! Whether this gateway's members would be answered sooner elsewhere.
//!
//! They would if it stays behind the majority, whether for its executor, its disk, its link or its share of the CPU.
//! A certificate shows that a majority is ahead, so trouble that all replicas share never counts. A replica that does
//! not run cannot see that, and goes by its own stalls, provided that its peers are prompt.
//!
//! A gateway may keep up only while it has no members. So it stays slow for far longer after each relapse.

use std::{collections::VecDeque, time::Duration};

use kestrel_replica::Status;
use kestrel_types::{Height, ReplicaRole};

/// A replica renews its status with every heartbeat at least, so a gap of two is a stall.
const STALL: Duration = Duration::from_millis(60);
/// One pause is not slowness. This many are, if the replica ran for less than a stall between each and the next.
const STALLS_IN_A_ROW: u32 = 3;
/// How long a block may be known to be certified, and not be final here. Members that then move still meet 600 ms.
const BEHIND_MAX: Duration = Duration::from_millis(250);
/// This much is worth a move too, once it has stood for so long that it is no hiccup.
const STANDING_BEHIND_MAX: Duration = Duration::from_millis(160);
const STANDING_AFTER: Duration = Duration::from_millis(300);
/// In an overload only this counts. It is about to stop serving, and its members would then repeat their backlogs.
const OVERLOADED_BEHIND_MAX: Duration = Duration::from_millis(450);
/// With a longer queue at the leader the cluster is overloaded. An executor then falls behind for serving its members
/// alone, and the repeats of those that left would put the next gateway behind.
const QUEUE_MAX: Duration = Duration::from_millis(100);
/// The time that an executor is given to catch up after that.
const RECOVERY: Duration = Duration::from_secs(1);
/// A peer that lags by more than this is short of time itself.
const PEER_LAG_MAX: Duration = Duration::from_millis(12);
/// Peers' word on a stall that they shared comes a stall later. So at first a far smaller lag shows that.
const FIRST_PEER_LAG_MAX: Duration = Duration::from_millis(6);
/// Streams may run a moment before the replica's thread after a pause of the whole process, but not this long.
const STUCK_FOR: Duration = Duration::from_millis(100);
/// It is slow until this long after the last sign of that. Each relapse begins a longer hold, by this factor.
const HOLD_MIN: Duration = Duration::from_secs(1);
const HOLD_FACTOR: u32 = 6;
const HOLD_MAX: Duration = Duration::from_secs(36);
/// Members are back within 3 s of the end of a hold. A sign that comes within this time is put down to them.
const RELAPSE_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Starvation {
    stalls: u32,
    stall_ended_at: Duration,
    /// When a stream first found that the newest status was a stall old.
    found_stale_at: Option<Duration>,
    overloaded_until: Option<Duration>,
    /// The certified heights that are not final here, each with when it became known. The first is the oldest.
    awaited: VecDeque<(Height, Duration)>,
    behind_since: Option<Duration>,
    /// The length of the last hold, and its end.
    held_for: Duration,
    until: Option<Duration>,
}

impl Starvation {
    /// Takes a status, and the time of the one `before`.
    pub(crate) fn on_status(&mut self, before: Duration, status: &Status) {
        self.found_stale_at = None;
        if let stalls @ 1.. = self.stalls_between(before, status.at) {
            (self.stalls, self.stall_ended_at) = (stalls, status.at);
        }
        let is_stalling = status.at < self.stall_ended_at + STALL && is_alone(self.stalls, status);
        if status.admission.is_some_and(|it| it.queue_delay > QUEUE_MAX) {
            self.overloaded_until = Some(status.at + RECOVERY);
        } else if self.overloaded_until.take_if(|until| *until <= status.at).is_some() {
            // What it could not carry then says nothing of the present load.
            self.until = None;
        }
        if self.is_behind(status) || is_stalling {
            self.hold(status.at);
        }
    }

    fn hold(&mut self, now: Duration) {
        if let Some(until) = self.until.as_mut().filter(|until| now < **until) {
            return *until = (*until).max(now + HOLD_MIN);
        }
        let is_relapse = self.until.is_some_and(|until| now < until + RELAPSE_WITHIN);
        self.held_for =
            if is_relapse { (self.held_for * HOLD_FACTOR).min(HOLD_MAX) } else { HOLD_MIN };
        self.until = Some(now + self.held_for);
    }

    fn is_behind(&mut self, status: &Status) -> bool {
        let lag = self.lag(status);
        self.behind_since =
            (lag > STANDING_BEHIND_MAX).then(|| self.behind_since.unwrap_or(status.at));
        if self.overloaded_until.is_some() {
            return lag > OVERLOADED_BEHIND_MAX;
        }
        lag > BEHIND_MAX
            || self.behind_since.is_some_and(|since| status.at >= since + STANDING_AFTER)
    }

    /// How long it has been serving while it knew of a certified block that is not final here. A replica that is half
    /// a second behind stops serving, which bounds the record.
    fn lag(&mut self, status: &Status) -> Duration {
        if self.awaited.back().is_none_or(|(height, _)| *height < status.certified) {
            self.awaited.push_back((status.certified, status.at));
        }
        // An observer is always behind by the way from its source.
        let counts = status.serving && status.role == ReplicaRole::Voter;
        let is_over = |height| height <= status.final_header.height || !counts;
        while self.awaited.pop_front_if(|(height, _)| is_over(*height)).is_some() {}
        self.awaited.front().map_or(Duration::ZERO, |(_, since)| status.at - *since)
    }

    /// After a stall, streams may get their turn before the newest `status` is renewed.
    pub(crate) fn is_slow(&mut self, now: Duration, status: &Status) -> bool {
        let is_stuck = now >= status.at + STALL
            && now >= *self.found_stale_at.get_or_insert(now) + STUCK_FOR
            && do_most_peers_keep(PEER_LAG_MAX, status);
        is_stuck
            || self.until.is_some_and(|until| now < until)
            || is_alone(self.stalls_between(status.at, now), status)
    }

    /// How many stalls in a row there have been, if this gap between two statuses is one. Otherwise zero.
    fn stalls_between(&self, from: Duration, to: Duration) -> u32 {
        let earlier = if from < self.stall_ended_at + STALL { self.stalls } else { 0 };
        if to >= from + STALL { earlier.saturating_add(1) } else { 0 }
    }
}

/// Whether so many stalls in a row show slowness that the peers do not share.
fn is_alone(stalls: u32, status: &Status) -> bool {
    let lag_max = if stalls == STALLS_IN_A_ROW { FIRST_PEER_LAG_MAX } else { PEER_LAG_MAX };
    stalls >= STALLS_IN_A_ROW && do_most_peers_keep(lag_max, status)
}

fn do_most_peers_keep(lag_max: Duration, status: &Status) -> bool {
    let lags = || status.peers.iter().filter_map(|it| it.lag);
    2 * lags().filter(|lag| *lag <= lag_max).count() > lags().count()
}
