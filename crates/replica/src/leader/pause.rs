//! Keeps a leader whose machine was paused with its clocks from backdating a payment.
//!
//! Nothing on that machine shows the pause. A batch from another gateway brings its own date, and a leader that the
//! others have replaced makes no block final. That leaves the batches of the leader's own gateway, while too few
//! others are up and in touch to elect a successor. Each of those waits until a majority has answered a heartbeat that
//! was sent after its arrival. A peer that ran during the pause tells of it in that answer.
//!
//! Between distant sites that wait would raise the worst site's latency, so a busy gateway's batches skip it there.

use std::time::Duration;

use kestrel_types::ReplicaSet;

use crate::{context::Context, message::Standing};

/// Peers that are no further than this are near.
const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(10);
/// A peer that has been silent for less is taken to be up, since full links delay heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A gateway is busy while its batches follow each other within this time.
const BUSY_GAP_MAX: Duration = Duration::from_millis(100);

/// Whether a batch of the leader's own gateway must wait, if the previous one came at that time.
pub(super) fn must_wait(previous: Duration, cx: &Context<'_>) -> bool {
    is_indispensable(cx) && (cx.now > previous + BUSY_GAP_MAX || are_peers_near(cx))
}

/// Whether a batch would spend most of its wait on the heartbeats' timers, so that these should be brought forward.
pub(crate) fn hurries_heartbeats(cx: &Context<'_>) -> bool {
    is_indispensable(cx) && are_peers_near(cx)
}

fn are_peers_near(cx: &Context<'_>) -> bool {
    cx.peers.live(cx.now).all(|(id, _)| cx.peers.round_trip(id) <= Some(NEAR_ROUND_TRIP_MAX))
}

/// Whether the other voters make no majority without this one.
fn is_indispensable(cx: &Context<'_>) -> bool {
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

/// The latest arrival at which a batch of the leader's own gateway may now be ordered.
pub(super) fn cleared_until(cx: &Context<'_>) -> Option<Duration> {
    if !is_indispensable(cx) {
        return Some(cx.now);
    }
    let theirs = cx.peers.live(cx.now).filter_map(|(_, it)| it.answers);
    let mut answers = Vec::from_iter(theirs.chain([cx.now]));
    answers.sort_unstable();
    answers.into_iter().nth_back(cx.quorum() - 1)
}
