//! Whether enough of the earlier voters have stored each growth, by their reports.
//!
//! A voter may say that it is ready, and never store the change. Its disk is then as good as one that has gone
//! back. A closing block becomes final only once its handover is synced, so a final height is proof.

use kestrel_types::{Growth, Height, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use crate::Report;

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
