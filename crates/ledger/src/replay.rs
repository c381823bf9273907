//! Executing final blocks again, to check the results that they record.

use std::sync::Arc;

use kestrel_types::{Executed, FinalBlock, RulesSet, UpgradeNeeded};

use crate::Ledger;

/// A final block that this build does not reproduce.
#[derive(Debug, thiserror::Error)]
#[error("executing block {} gives another result than the one recorded", ours.header.height)]
pub struct WrongResult {
    /// What this build computes.
    pub ours: Arc<Executed>,
    /// What was recorded.
    pub theirs: FinalBlock,
}

impl Ledger {
    /// Executes those of the blocks that lie above the final state, and makes them final if each gives
    /// the header that it records. After either error, the ledger must be thrown away.
    pub fn replay(
        &mut self,
        blocks: &[FinalBlock],
    ) -> Result<Result<(), WrongResult>, UpgradeNeeded> {
        let reached = self.final_header().height;
        let recorded = blocks.iter().filter(|it| it.executed.header.height > reached);
        let blocks = Vec::from_iter(recorded.clone().map(|it| it.executed.block.clone()));
        recorded.clone().for_each(|it| self.heed(&it.executed.header));
        let results = self.try_execute(&blocks, RulesSet::KNOWN)?;
        for (ours, theirs) in results.iter().zip(recorded) {
            if ours.header != theirs.executed.header {
                return Ok(Err(WrongResult { ours: ours.clone(), theirs: theirs.clone() }));
            }
        }
        // Freeing decoded blocks would take a good part of the executing thread's time.
        self.pool.spawn(self.final_header().height, || drop(results));
        self.finalize(self.tip().height);
        Ok(Ok(()))
    }
}
