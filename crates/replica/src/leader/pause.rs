//! Keeps a leader whose machine was paused with its clocks from backdating a payment.
//!
//! Nothing on that machine shows the pause. A batch from another gateway brings its own date, and a leader that the
//! others have replaced makes no block final. That leaves the batches of the leader's own gateway, while too few
//! others are up and in touch to elect a successor. Each of those waits until a majority has answered a question
//! for the date, or a heartbeat, that was sent after its arrival. A peer that ran during the pause tells of it in that answer.
//!
//! Between distant sites that wait would raise the worst site's latency too far. So there a busy gateway's batch goes on
//! as soon as one peer has told the date.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::{ReplicaId, ReplicaSet};

use crate::{context::Context, message::Standing};

/// Peers that are no further than this are near.
const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(10);
/// A peer that has been silent for less is taken to be up, since full links delay heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A gateway is busy while its batches follow each other within this time.
const BUSY_GAP_MAX: Duration = Duration::from_millis(100);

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

/// For how long a busy gateway's batch waits for the date, given the round trips to the peers of a bare majority's leader.
pub(crate) fn wait_for_date(round_trips: impl Iterator<Item = Duration> + Clone) -> Duration {
    let farthest = round_trips.clone().max().filter(|it| *it <= NEAR_ROUND_TRIP_MAX);
    farthest.or(round_trips.min()).unwrap_or_default()
}

/// A batch's wait for the date.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub(super) since: Duration,
    needs_majority: bool,
}

impl Wait {
    /// The wait of a batch that arrives now, if it must wait. The gateway's previous one came at that time.
    pub(super) fn new(previous: Duration, cx: &Context<'_>) -> Option<Self> {
        let is_near = |(id, _)| cx.peers.round_trip(id) <= Some(NEAR_ROUND_TRIP_MAX);
        is_indispensable(cx).then(|| Self {
            since: cx.now,
            needs_majority: cx.now > previous + BUSY_GAP_MAX || cx.peers.live(cx.now).all(is_near),
        })
    }

    /// `answered` has the latest question for the date that each peer has answered.
    pub(super) fn is_over(
        self,
        answered: &BTreeMap<ReplicaId, Duration>,
        cx: &Context<'_>,
    ) -> bool {
        let is_late = |at: Option<Duration>| at >= Some(self.since);
        let has_told = |id| is_late(answered.get(&id).copied());
        let witnesses =
            cx.peers.live(cx.now).filter(|(id, it)| has_told(*id) || is_late(it.answers));
        !self.needs_majority && cx.peers.others().any(has_told)
            || witnesses.count() + 1 >= cx.quorum()
            || !is_indispensable(cx)
    }
}
