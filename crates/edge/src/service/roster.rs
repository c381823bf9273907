//! The gateway's check of a change of the voters. Execution cannot make it, since it knows no earlier epoch.

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{Batch, Digest, MemberId, Roster, Verifier};

use super::{Service, retryable};

impl Service {
    /// Refuses a batch that would close the epoch in a way that could lose payments.
    pub(super) fn check_rosters(&self, batch: &Batch) -> Result<(), Problem> {
        if batch.client.member != MemberId::OPERATOR {
            return Ok(());
        }
        let membership = self.gateway.identity().membership();
        let keys = &membership.keys;
        for next in batch.requests.iter().filter_map(|it| it.operation.roster_after(keys.epoch())) {
            if next.epoch.0 - 1 > keys.epoch().0 {
                // Execution refuses a roster that skips an epoch from the one that it names as its previous.
                let known = &membership.ledger;
                let hash =
                    if **known == Roster::default() { Digest::default() } else { known.hash() };
                if next.previous == hash && next.epoch.0 - 1 > known.epoch.0 {
                    continue;
                }
                let detail = format!(
                    "the roster is for epoch {}, and the newest that this replica knows is {}",
                    next.epoch.0,
                    keys.epoch().0
                );
                return Err(retryable(ProblemCode::Stalled, detail));
            }
            keys.check_change(next)
                .map_err(|why| Problem::new(ProblemCode::Invalid, why.to_string()))?;
            keys.check_awake(next, self.gateway.current_status().ready.ids())
                .map_err(|why| retryable(ProblemCode::Stalled, why.to_string()))?;
        }
        Ok(())
    }
}
