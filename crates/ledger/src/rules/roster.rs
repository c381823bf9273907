//! Replacing the roster, and closing an epoch.

use std::{collections::BTreeSet, sync::Arc};

use kestrel_types::{
    Epoch, REPLICAS_MAX, Readiness, Refusal, ReplicaId, ReplicaKey, ReplicaMap, Roster, RosterId,
};

use super::{Rules, Verdict, require};
use crate::rows::RosterRow;

impl Rules<'_> {
    pub(super) fn set_roster(&mut self, roster: &Roster) -> Verdict {
        let RosterId { epoch, hash } = self.globals.roster;
        // The handover names the roster that closed the epoch, so nothing may replace that in its block.
        require(roster.previous == hash && epoch == self.epoch, Refusal::RosterOutdated)?;
        if roster.epoch == epoch {
            self.require_same_voters(roster)?;
        } else {
            require(roster.epoch.0.checked_sub(1) == Some(epoch.0), Refusal::InvalidRoster)?;
            require_ready(&voting_keys(roster), self.readiness.unwrap_or(&Readiness::default()))?;
        }
        self.globals.roster = RosterId { epoch: roster.epoch, hash: roster.hash() };
        let (table, row) = (&mut self.state.roster, RosterRow(Arc::new(roster.clone())));
        if table.rows().is_empty() {
            table.push(row);
        } else {
            *table.edit(0) = row;
        }
        Ok(())
    }

    /// A restored cluster is in its first epoch, whichever the old one had reached.
    pub(crate) fn forget_epochs(&mut self) {
        if self.epoch != Epoch::FIRST {
            (self.epoch, self.globals.roster) = (Epoch::FIRST, RosterId::default());
            *self.state.roster.edit(0) = RosterRow::default();
        }
    }

    /// The seats of these voters.
    pub(super) fn seats(&self, ids: &[ReplicaId]) -> Vec<ReplicaId> {
        let voters = match self.readiness {
            Some(readiness) => readiness.voters.ids(),
            None if self.epoch == Epoch::FIRST => return ids.to_vec(),
            None => self.state.roster[0].0.voters(),
        };
        ids.iter().map(|id| voters.seat(*id)).collect()
    }

    /// The first epoch's voters are those of the profile, which every verifier begins with. So its
    /// rosters list only observers, under ids that no founding voter can have.
    fn require_same_voters(&self, roster: &Roster) -> Verdict {
        let is_same = if self.epoch == Epoch::FIRST {
            roster.voters().is_empty()
                && roster.observers().iter().all(|id| id.index() >= REPLICAS_MAX)
        } else {
            voting_keys(roster) == voting_keys(&self.state.roster[0].0)
        };
        require(is_same, Refusal::InvalidRoster)
    }
}

/// A voter that stays with its key need not be ready, while a majority is. It comes back as after a reboot.
fn require_ready(
    next: &ReplicaMap<ReplicaKey>,
    Readiness { voters, ready, .. }: &Readiness,
) -> Verdict {
    let count = next.ids().len();
    let keys = BTreeSet::from_iter(next.values().map(ReplicaKey::to_bytes));
    require(
        count % 2 == 1 && count <= REPLICAS_MAX && keys.len() == count,
        Refusal::InvalidRoster,
    )?;
    let can_sign = |(id, key)| {
        voters.get(id) == Some(key) || ready.get(id).is_some_and(|it| it.next_key == *key)
    };
    require(next.iter().all(can_sign), Refusal::VoterNotReady)?;
    let named = next.ids().iter().filter(|id| ready.ids().contains(*id));
    require(named.count() >= next.ids().quorum(), Refusal::NoReadyMajority)
}

fn voting_keys(roster: &Roster) -> ReplicaMap<ReplicaKey> {
    roster.voters().map(|id| roster.replicas[id].key.clone())
}
