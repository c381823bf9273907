//! Keeps a leader whose machine was paused with its clocks from backdating a payment.
//!
//! Nothing on that machine shows the pause. A batch from another gateway brings its own date, and a leader that the
//! others have replaced makes no block final. That leaves the batches of the leader's own gateway, while too few
//! others are up and in touch to elect a successor. Each of those waits until a peer has told the date, in answer to
//! a question that was sent after the batch's arrival. That costs the round trip to the nearest peer. Near machines
//! may have been paused together, and cost little to wait for, so all near peers must answer.
//!
//! A question may be lost, and a peer may know no date or speak an older wire version. So a batch also goes on once
//! a majority has answered a later heartbeat. A peer that ran during the pause tells of it in that answer.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::{ReplicaId, ReplicaSet};

use crate::{context::Context, message::Standing};

/// Peers that are no further than this are near.
const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(10);
/// A peer that has been silent for less is taken to be up, since full links delay heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// Whether the other voters make no majority without this one.
pub(super) fn is_indispensable(cx: &Context<'_>) -> bool {
    others_up(cx).len() < cx.quorum()
        || cx.peers.parted_since().is_some_and(|since| cx.now >= since + SILENCE_MAX)
}

/// Whether enough other voters are up for a majority, but none of them reaches one without this replica.
pub(crate) fn are_others_parted(cx: &Context<'_>) -> bool {
    let up = others_up(cx);
    let reaches_majority = |id| {
        let reach = cx.peers.last_heartbeat(id).map(|it| it.reach).unwrap_or_default();
        up.iter().filter(|it| reach.with(id).contains(*it)).count() >= cx.quorum()
    };
    up.len() >= cx.quorum() && !up.iter().any(reaches_majority)
}

fn others_up(cx: &Context<'_>) -> ReplicaSet {
    let is_up = |id: &_| {
        cx.peers.last_heartbeat(*id).is_some_and(|it| it.standing == Standing::Active)
            && cx.peers.heard_at(*id).is_some_and(|at| cx.now < at + SILENCE_MAX)
            && !cx.peers.is_disconnected(*id)
    };
    cx.peers.others().filter(is_up).collect()
}

/// For how long a batch waits for the date, given the round trips to the leader's peers.
pub(crate) fn wait_for_date(round_trips: impl Iterator<Item = Duration> + Clone) -> Duration {
    let near = round_trips.clone().filter(|it| *it <= NEAR_ROUND_TRIP_MAX);
    near.max().or(round_trips.min()).unwrap_or_default()
}

/// The latest arrival at which a batch of the leader's own gateway may now be ordered. `answered` has the latest
/// question for the date that each peer has answered.
pub(super) fn cleared_until(
    answered: &BTreeMap<ReplicaId, Duration>,
    cx: &Context<'_>,
) -> Option<Duration> {
    if !is_indispensable(cx) {
        return Some(cx.now);
    }
    let is_near = |id: &_| cx.peers.round_trip(*id).is_some_and(|it| it <= NEAR_ROUND_TRIP_MAX);
    let near = others_up(cx).iter().filter(is_near).map(|id| answered.get(&id).copied()).min();
    let by_dates = near.unwrap_or_else(|| answered.values().max().copied());

    let theirs = cx.peers.live(cx.now).filter_map(|(_, it)| it.answers);
    let mut heartbeats = Vec::from_iter(theirs.chain([cx.now]));
    heartbeats.sort_unstable();
    by_dates.max(heartbeats.into_iter().nth_back(cx.quorum() - 1))
}
