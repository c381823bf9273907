//! The last step of `bootstrap`, `recover` and `open`: waiting for the replicas that do not serve yet.
//!
//! A majority can serve while the others are still untrusted. Those need a serving majority, or else
//! every replica, to become trusted. So one crash at that moment may leave none serving, and these
//! commands do not report success until it has passed.

use std::time::Duration;

use anyhow::{Result, bail};
use kestrel_server::name_replicas;
use kestrel_types::{ReplicaId, ReplicaSet, quorum};
use serde_json::Value;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a command waits before it says what for.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// How far a replica is, as seen from the command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It is taken to have crashed, and is not waited for.
    Unreachable,
    /// It runs, but does not serve.
    Straggling,
    Serving,
}

impl Progress {
    pub(crate) fn of(is_serving: bool) -> Self {
        if is_serving { Self::Serving } else { Self::Straggling }
    }
}

/// The replicas without which a command has succeeded.
#[derive(Default)]
pub(crate) struct Unreachable(Vec<ReplicaId>);

impl Unreachable {
    /// Names them in both forms of the command's result.
    pub(crate) fn report(&self, summary: &mut Value, text: &mut String) {
        summary["unreachable"] = self.0.iter().map(|id| id.0).collect();
        if !self.0.is_empty() {
            *text += &format!(
                "\n\nThe cluster tolerates fewer faults than it should, because {} did not answer. \
                 See `kestrel status`.",
                name_replicas(&self.0)
            );
        }
    }
}

/// Waits until a majority serves, and every other replica serves too or is unreachable. `probe` gives
/// the progress of each of the `voters`, in the order of their ids.
pub(crate) async fn wait_for_stragglers(
    deadline: Instant,
    voters: ReplicaSet,
    probe: impl AsyncFn() -> Vec<Progress>,
) -> Result<Unreachable> {
    let mut announce_at = Some(Instant::now() + SILENCE_MAX);
    let mut replicas = probe().await;
    loop {
        let [unreachable, straggling, serving] =
            [Progress::Unreachable, Progress::Straggling, Progress::Serving].map(|wanted| {
                let all = voters.iter().zip(&replicas);
                Vec::from_iter(all.filter(|(_, it)| **it == wanted).map(|(id, _)| id))
            });
        if straggling.is_empty() && serving.len() >= quorum(replicas.len()) {
            return Ok(Unreachable(unreachable));
        }
        if Instant::now() >= deadline {
            let lines = |ids: &[ReplicaId], why: &str| {
                String::from_iter(ids.iter().map(|id| format!("\n  replica {id}: {why}")))
            };
            bail!(
                "the time is up, and `kestrel status` says what these replicas lack{}{}",
                lines(&straggling, "it runs, but does not serve"),
                lines(&unreachable, "it does not answer")
            );
        }
        if announce_at.take_if(|at| *at <= Instant::now()).is_some() {
            let awaited = if straggling.is_empty() { &unreachable } else { &straggling };
            eprintln!("Waiting for {} to serve.", name_replicas(awaited));
        }
        sleep(POLL_INTERVAL).await;
        // A replica that has served is trusted, even if load makes it fall behind now and then.
        for (known, latest) in replicas.iter_mut().zip(probe().await) {
            if *known != Progress::Serving {
                *known = latest;
            }
        }
    }
}
