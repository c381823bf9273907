//! Replacing the roster.

use std::sync::Arc;

use kestrel_types::{REPLICAS_MAX, Refusal, Roster, RosterId};

use super::{Rules, Verdict, require};
use crate::rows::RosterRow;

impl Rules<'_> {
    /// The first epoch's voters are those of the profile, which every verifier begins with. So its
    /// rosters list only observers, under ids that no founding voter can have.
    pub(super) fn set_roster(&mut self, roster: &Roster) -> Verdict {
        let RosterId { epoch, hash } = self.globals.roster;
        require(roster.previous == hash, Refusal::RosterOutdated)?;
        let keeps_voters = roster.epoch == epoch && roster.voters().is_empty();
        let has_free_ids = roster.observers().iter().all(|id| id.index() >= REPLICAS_MAX);
        require(keeps_voters && has_free_ids, Refusal::InvalidRoster)?;
        self.globals.roster.hash = roster.hash();
        let (table, row) = (&mut self.state.roster, RosterRow(Arc::new(roster.clone())));
        if table.rows().is_empty() {
            table.push(row);
        } else {
            *table.edit(0) = row;
        }
        Ok(())
    }
}
