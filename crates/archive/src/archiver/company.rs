//! What the archivers of one cluster tell each other, through the ledger.
//!
//! No replica can see an archive, so only a second archiver can show that the first one's word is good. Each that has
//! company reports how far its archive reaches, and a gateway lets an archiver's key free only what another has reported.

use std::collections::HashMap;

use kestrel_ledger::FinalState;
use kestrel_types::{FinalBlock, Height, Identity, MemberId};

/// The archivers that have other keys.
#[derive(Clone, Copy, Default)]
pub(super) struct Company {
    /// Whether there are any.
    pub(super) exists: bool,
    /// If any makes reports, the last block that one is known to hold.
    pub(super) holds: Option<Height>,
}

/// Each key's last report among the blocks that this session has executed.
#[derive(Default)]
pub(super) struct Reports(HashMap<Identity, Height>);

impl Reports {
    pub(super) fn note(&mut self, blocks: &[FinalBlock]) {
        for FinalBlock { executed, .. } in blocks {
            let batches =
                executed.body.batches.iter().filter(|it| it.client.member == MemberId::OPERATOR);
            for batch in batches
                .filter(|it| it.client == it.sender().archive_reports(executed.header.cluster))
            {
                let last = batch.requests.last().and_then(|it| it.operation.as_archive_report());
                self.0.extend(last.map(|last| (batch.sender(), last)));
            }
        }
    }

    /// The company of an archiver with this key. One with the operator's key needs none.
    pub(super) fn company(&self, state: &FinalState<'_>, own: Identity) -> Company {
        let others = if own.is_archiver() { state.other_archivers(own) } else { Vec::new() };
        let reporting = others.iter().filter(|(_, last_report)| last_report.is_some());
        let holds = reporting.map(|(key, _)| self.0.get(key).copied().unwrap_or_default()).max();
        Company { exists: !others.is_empty(), holds }
    }
}
