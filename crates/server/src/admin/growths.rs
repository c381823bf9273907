//! Whether enough of the earlier voters have stored each growth, by their reports.
//!
//! A voter may say that it is ready, and never store the change. Its disk is then as good as one that has gone
//! back. A closing block becomes final only once its handover is synced, so a final height is proof.
//!
//! A released voter may be erased once it has given that proof, so the others keep it in a file. Each line has a
//! replica's id, and the hash of the last closing header that the replica has stored.

use std::{cmp::Reverse, fs, path::PathBuf, sync::Arc};

use kestrel_types::{ClusterKeys, Growth, Height, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::sleep};

use super::REPORT_INTERVAL;
use crate::{Report, runtime::dispatcher::Dispatcher, write_secret};

/// It lies beside the file of handovers.
pub(super) const FILE: &str = "handovers-stored";

/// What one replica knows of a growth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrowthReport {
    growth: Growth,
    /// The earlier voters whose last reports showed it as stored. They may have been switched off since.
    stored_by: ReplicaSet,
}

impl GrowthReport {
    pub(super) fn new(growth: Growth, final_height: impl Fn(ReplicaId) -> Height) -> Self {
        let has_stored = |id: &ReplicaId| final_height(*id) >= growth.closing_height;
        Self { growth, stored_by: growth.voters.iter().filter(has_stored).collect() }
    }
}

/// Keeps the file up to date. Of a replica that has sent no report, it learns from the file and from the peers.
pub(super) async fn keep_proofs(dispatcher: Arc<Dispatcher>, path: PathBuf) {
    let (peers, mut has_warned) = (&dispatcher.peers, false);
    let mut saved = fs::read_to_string(&path).unwrap_or_default();
    loop {
        let (membership, reports) = (peers.identity.membership(), peers.reports());
        let keys = &membership.keys;
        let growths = Vec::from_iter(keys.growths(&membership.roster));
        let voters = ReplicaSet::from_iter(growths.iter().flat_map(|it| it.voters.iter()));
        let mut proofs = Vec::from_iter(saved.lines().filter_map(|line| parse(line, keys)));
        let told = reports.values().flatten().flat_map(|it| it.growths.iter().flatten());
        for it in told.filter(|it| growths.contains(&it.growth)) {
            proofs.extend(it.stored_by.iter().map(|id| (id, it.growth.closing_height)));
        }
        proofs.retain(|(id, _)| voters.iter().any(|it| it == *id));
        proofs.sort_by_key(|(_, height)| Reverse(*height));
        proofs.into_iter().for_each(|(id, height)| peers.recall_final_height(id, height));

        let lines = voters.iter().filter_map(|id| line(id, peers.final_height(id), keys));
        let text = String::from_iter(lines);
        if !text.is_empty() && text != saved {
            let file = path.clone();
            match spawn_blocking(move || write_secret(&file, &text).map(|()| text)).await {
                Ok(Ok(text)) => saved = text,
                Ok(Err(error)) if !has_warned => {
                    tracing::warn!(%error, "cannot write {}", path.display());
                    has_warned = true;
                }
                _ => {}
            }
        }
        sleep(REPORT_INTERVAL).await;
    }
}

fn line(id: ReplicaId, final_height: Height, keys: &ClusterKeys) -> Option<String> {
    let stored = keys.handovers().iter().rfind(|it| it.header.height <= final_height)?;
    Some(format!("{id} {}\n", stored.header.hash()))
}

/// A line of another cluster, or about a handover that a recovery has given up, says nothing.
fn parse(line: &str, keys: &ClusterKeys) -> Option<(ReplicaId, Height)> {
    let (id, hash) = line.split_once(' ')?;
    let stored = keys.handovers().iter().rfind(|it| it.header.hash().to_string() == hash)?;
    Some((id.parse().ok()?, stored.header.height))
}

/// If a growth could still be undone: how many more must store it, and which replicas can.
pub(super) fn unstored<'a>(
    reports: impl Iterator<Item = &'a Report>,
) -> Option<(usize, Vec<ReplicaId>)> {
    let reports = Vec::from_iter(reports);
    let known = || reports.iter().flat_map(|it| &it.growths);
    // Only the newest roster says whether an earlier voter has been dropped. Release 0.2.0 reports no growths.
    let newest =
        reports.iter().filter(|it| it.growths.is_some()).max_by_key(|it| it.final_height)?;
    newest.growths.iter().flatten().find_map(|GrowthReport { growth, .. }| {
        let has_stored = |id: ReplicaId| {
            reports.iter().any(|it| it.id == id && it.final_height >= growth.closing_height)
                || known().flatten().any(|it| it.growth == *growth && it.stored_by.contains(id))
        };
        let (stored, others): (Vec<_>, Vec<_>) =
            growth.voters.iter().partition(|id| has_stored(*id));
        (stored.len() < growth.needed).then(|| (growth.needed - stored.len(), others))
    })
}
