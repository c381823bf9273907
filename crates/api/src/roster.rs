//! The roster, to and from the wire.

use kestrel_types::{
    ADDRESS_BYTES_MAX, Epoch, ReplicaId, ReplicaKey, ReplicaRole, Roster, RosterEntry,
};

use crate::{Invalid, pb, proof::digest};

const BAD_IDS: Invalid = Invalid("a roster lists its replicas by rising id, and each is below 32");

impl From<&Roster> for pb::Roster {
    fn from(roster: &Roster) -> Self {
        let entry = |(id, entry): (ReplicaId, &RosterEntry)| pb::RosterEntry {
            replica: id.0.into(),
            votes: entry.role == ReplicaRole::Voter,
            candidate: (entry.role == ReplicaRole::Candidate).then_some(true),
            public_key: entry.key.to_bytes().into(),
            peer_address: entry.peer_address.clone(),
            client_address: entry.client_address.clone(),
        };
        Self {
            epoch: roster.epoch.0,
            previous: roster.previous.0.into(),
            replicas: roster.replicas.iter().map(entry).collect(),
        }
    }
}

impl TryFrom<pb::Roster> for Roster {
    type Error = Invalid;

    fn try_from(roster: pb::Roster) -> Result<Self, Invalid> {
        let entries: Vec<_> = roster.replicas.into_iter().map(entry).collect::<Result<_, _>>()?;
        Ok(Self {
            epoch: Epoch(roster.epoch),
            previous: digest(&roster.previous)?,
            replicas: entries.try_into().map_err(|_| BAD_IDS)?,
        })
    }
}

fn entry(entry: pb::RosterEntry) -> Result<(ReplicaId, RosterEntry), Invalid> {
    let pb::RosterEntry { replica, votes, candidate, public_key, peer_address, client_address } =
        entry;
    if peer_address.len().max(client_address.len()) > ADDRESS_BYTES_MAX {
        return Err(Invalid("an address holds at most 260 bytes"));
    }
    let key = <[u8; 32]>::try_from(public_key).map_err(|_| Invalid("a public key is 32 bytes"))?;
    let role = match (votes, candidate.unwrap_or_default()) {
        // A program promotes a candidate by setting `votes` in the entry that it has read.
        (true, _) => ReplicaRole::Voter,
        (false, true) => ReplicaRole::Candidate,
        (false, false) => ReplicaRole::Observer,
    };
    let id = ReplicaId(replica.try_into().map_err(|_| BAD_IDS)?);
    Ok((id, RosterEntry { role, key: ReplicaKey::from(key), peer_address, client_address }))
}
