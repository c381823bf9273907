//! Closes each window of the [`Usage`](kestrel_net::usage::Usage), and tells the log what stands out.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::usage::Summary;
use kestrel_replica::Status;
use kestrel_types::quorum;
use tokio::time::sleep;

use crate::runtime::dispatcher::Dispatcher;

/// Each window writes at most two lines to the log.
const WINDOW: Duration = Duration::from_secs(5);
/// Fewer refusals than this are the ordinary mistakes of members and of the internet.
const LOGGED_REFUSALS_PER_SECOND: f64 = 10.0;
/// An answer is late if it takes this much longer than the network can explain.
const LATE_MARGIN: Duration = Duration::from_millis(200);

pub(super) async fn keep_summarizing(dispatcher: Arc<Dispatcher>) {
    loop {
        let began = Instant::now();
        sleep(WINDOW).await;
        let summary = dispatcher.metrics.close_usage_window(began.elapsed());
        if summary.refused_per_second >= LOGGED_REFUSALS_PER_SECOND {
            let (per_second, most) = (summary.refused_per_second, summary.name_most_refused());
            tracing::warn!(event = "refusing", per_second, "refusing callers, most of all {most}");
        }
        log_lateness(&dispatcher, &summary);
    }
}

fn log_lateness(dispatcher: &Dispatcher, summary: &Summary) {
    let Some(late) = dispatcher.metrics.latencies.lock().late() else { return };
    tracing::warn!(
        event = "late",
        members = late.members,
        of_members = late.of_members,
        longest_ms = late.longest_ms,
        "answering members late; the heaviest are {}",
        summary.name_heaviest()
    );
}

/// The latency beyond which an answer is late.
///
/// A request goes to the leader, from there to a voter, and back here. By the triangle inequality
/// that is no longer than this gateway's round trips to the leader and to its nearest majority.
pub(super) fn latency_limit(status: &Status) -> Duration {
    let measured = || status.peers.iter().filter_map(|peer| Some((peer.round_trip?, peer.id)));
    let to_leader = measured().find(|(_, id)| Some(*id) == status.leader).map(|(time, _)| time);
    let mut nearest = Vec::from_iter(measured().map(|(time, _)| time));
    nearest.sort_unstable();
    nearest.truncate(quorum(status.peers.len() + 1) - 1);
    to_leader.unwrap_or_default() + nearest.pop().unwrap_or_default() + LATE_MARGIN
}
