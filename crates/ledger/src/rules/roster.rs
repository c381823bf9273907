//! Replacing the roster, and closing an epoch.

use std::{collections::BTreeSet, sync::Arc};

use kestrel_types::{
    Epoch, REPLICAS_MAX, Readiness, Refusal, ReplicaId, ReplicaKey, ReplicaMap, ReplicaSet, Roster,
    RosterId, RulesVersion, witnesses_needed,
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
            require(roster.candidates().is_empty(), Refusal::InvalidRoster)?;
            require_ready(&voting_keys(roster), self.readiness.unwrap_or(&Readiness::default()))?;
            if self.version >= RulesVersion::V4 {
                self.require_announced(roster.voters())?;
            }
        }
        self.put_roster(roster.clone());
        Ok(())
    }

    fn put_roster(&mut self, roster: Roster) {
        self.globals.roster = RosterId { epoch: roster.epoch, hash: roster.hash() };
        let (table, row) =
            (&mut self.state.roster, RosterRow { roster: Arc::new(roster), checksum: 0 });
        if table.rows().is_empty() {
            table.push(row);
        } else {
            *table.edit(0) = row;
        }
    }

    /// A growth promotes only candidates, and needs so many of the present voters to have stored their names
    /// that no minority of the `next` voters' number can forget them. None has stored a roster of this block.
    fn require_announced(&self, next: ReplicaSet) -> Verdict {
        let growth = self.readiness.filter(|it| next.len() > it.voters.ids().len());
        let Some(Readiness { voters, ready, .. }) = growth else { return Ok(()) };
        let (voters, candidates) = (voters.ids(), self.candidates());
        let is_listed = |id| voters.contains(id) || candidates.contains(id);
        require(next.iter().all(is_listed), Refusal::InvalidRoster)?;
        let witnesses = voters.iter().filter(|id| ready.ids().contains(*id)).count();
        let is_stored = self.globals.roster.hash == self.first_roster
            && witnesses >= witnesses_needed(voters, next);
        require(is_stored, Refusal::VoterNotReady)
    }

    fn candidates(&self) -> ReplicaSet {
        self.state.roster.rows().first().map(|it| it.roster.candidates()).unwrap_or_default()
    }

    /// A restored cluster is in its first epoch, whichever the old one had reached, and has announced no growth.
    pub(crate) fn forget_epochs(&mut self) {
        if self.epoch != Epoch::FIRST {
            (self.epoch, self.globals.roster) = (Epoch::FIRST, RosterId::default());
            *self.state.roster.edit(0) = RosterRow::default();
        } else if !self.candidates().is_empty() {
            let mut roster = Roster::clone(&self.state.roster[0].roster);
            roster.withdraw_candidates();
            self.put_roster(roster);
        }
    }

    /// The seats of these voters.
    pub(super) fn seats(&self, ids: &[ReplicaId]) -> Vec<ReplicaId> {
        let voters = match self.readiness {
            Some(readiness) => readiness.voters.ids(),
            None if self.epoch == Epoch::FIRST => return ids.to_vec(),
            None => self.state.roster[0].roster.voters(),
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
            voting_keys(roster) == voting_keys(&self.state.roster[0].roster)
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
