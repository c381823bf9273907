//! The roster.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_types::{Refusal, ReplicaId, ReplicaRole::Candidate, Roster, RulesVersion};

use crate::Model;

fn voting_keys(roster: &Roster) -> BTreeMap<ReplicaId, [u8; 32]> {
    roster.voters().iter().map(|id| (id, roster.replicas[id].key.to_bytes())).collect()
}

impl Model {
    pub(crate) fn set_roster(&mut self, roster: &Roster) -> Result<(), Refusal> {
        let (epoch, old) = (self.header.epoch, self.roster.clone().unwrap_or_default());
        let in_force = self.roster.as_ref().map(Roster::hash).unwrap_or_default();
        if roster.previous != in_force || old.epoch != epoch {
            return Err(Refusal::RosterOutdated);
        }
        let (keys, closes) = (voting_keys(roster), roster.epoch != epoch);
        let is_valid = if closes {
            roster.epoch.0 == epoch.0 + 1
                && roster.replicas.values().all(|it| it.role != Candidate)
                && [1, 3, 5, 7].contains(&keys.len())
                && BTreeSet::from_iter(keys.values()).len() == keys.len()
        } else {
            keys == voting_keys(&old)
                && (epoch.0 > 0 || roster.replicas.iter().all(|(id, _)| id.0 >= 7))
        };
        if !is_valid {
            return Err(Refusal::InvalidRoster);
        }
        let (mut ready, word) = (0, &self.readiness);
        for (id, key) in keys.iter().filter(|_| closes) {
            let offered = word.ready.get(*id).map(|it| &it.next_key);
            if offered.into_iter().chain(word.voters.get(*id)).all(|it| it.to_bytes() != *key) {
                return Err(Refusal::VoterNotReady);
            }
            ready += usize::from(offered.is_some());
        }
        if closes && 2 * ready < keys.len() {
            return Err(Refusal::NoReadyMajority);
        }
        let present = word.voters.ids();
        if closes && keys.len() > present.len() && self.header.rules >= RulesVersion::V4 {
            let was_candidate = |id| old.replicas.get(id).is_some_and(|it| it.role == Candidate);
            if !keys.keys().all(|id| present.contains(*id) || was_candidate(*id)) {
                return Err(Refusal::InvalidRoster);
            }
            let witnesses = present.iter().filter(|id| word.ready.get(*id).is_some()).count();
            if self.roster_set_at == self.header.height
                || 2 * witnesses < keys.len() && witnesses < present.len()
            {
                return Err(Refusal::VoterNotReady);
            }
        }
        self.roster_set_at = self.header.height;
        (self.globals.roster.epoch, self.globals.roster.hash) = (roster.epoch, roster.hash());
        self.roster = Some(roster.clone());
        Ok(())
    }
}
