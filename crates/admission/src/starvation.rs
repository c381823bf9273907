//! Whether this gateway is so short of CPU time that its members would be answered sooner elsewhere.
//!
//! It is if its process keeps being stopped, as under a quota, if its executor is left far behind, or if the
//! replica's own thread is stuck while streams are served. None of that counts while its peers lag too: members that
//! moved then would only add their repeats to the overload.

use std::time::Duration;

use kestrel_replica::Status;

/// A replica renews its status with every heartbeat at least, so a gap of two is a stall.
const STALL: Duration = Duration::from_millis(60);
/// One pause is not slowness. This many are, if the replica ran for less than a stall between each and the next.
const STALLS_IN_A_ROW: u32 = 3;
/// The leader waits for an executor that is a fifth as far behind, unless that is much slower than the others.
const EXECUTE_WAIT_MAX: Duration = Duration::from_millis(160);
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
const HELD_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Starvation {
    stalls: u32,
    stall_ended_at: Duration,
    /// When a stream first found that the newest status was a stall old.
    found_stale_at: Option<Duration>,
    overloaded_until: Duration,
    until: Duration,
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
            self.overloaded_until = status.at + RECOVERY;
        }
        let is_behind = status.holds_batches
            && status.execute_wait > EXECUTE_WAIT_MAX
            && status.at >= self.overloaded_until;
        if is_stalling || is_behind && do_most_peers_keep(PEER_LAG_MAX, status) {
            self.until = status.at + HELD_FOR;
        }
    }

    /// After a stall, streams may get their turn before the newest `status` is renewed.
    pub(crate) fn is_slow(&mut self, now: Duration, status: &Status) -> bool {
        let is_stuck = now >= status.at + STALL
            && now >= *self.found_stale_at.get_or_insert(now) + STUCK_FOR
            && do_most_peers_keep(PEER_LAG_MAX, status);
        is_stuck || now < self.until || is_alone(self.stalls_between(status.at, now), status)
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
