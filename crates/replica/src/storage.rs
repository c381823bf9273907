//! What a cluster does as its disks fill.
//!
//! Only a block can raise the floor and so free space, and a block takes a majority. So members are refused
//! while a majority still has room for the operator's commands, as under etcd's NOSPACE alarm.

use kestrel_types::{Height, ReplicaSet};
use serde::{Deserialize, Serialize};

/// How much room a replica's disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Room {
    /// More than its reserve.
    #[default]
    Ample,
    /// It is nearly full, and still holds its ballast.
    Low,
    /// It has only the space that its start took from the ballast.
    Exhausted,
}

/// What a replica's heartbeats say of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Storage {
    /// The highest floor that it knows to be final.
    pub floor: Height,
    /// The room on its disk.
    pub room: Room,
    /// Whether it refuses members' batches, because too few replicas have room.
    pub refuses_members: bool,
}

impl Storage {
    /// Decides whether to refuse members, given the peers that are in touch and active.
    pub(crate) fn review(&mut self, peers: impl Iterator<Item = Self>, voters: ReplicaSet) {
        let (ample, short): (Vec<_>, Vec<_>) =
            peers.chain([*self]).partition(|it| it.room == Room::Ample);
        self.refuses_members = !short.is_empty() && ample.len() < voters.quorum();
    }

    /// Whether to let blocks go by, given the peers that serve. Members' traffic would use up the last
    /// space, and the replica could then never start again to learn of a higher floor.
    pub(crate) fn sits_out(&self, mut serving: impl Iterator<Item = Self>) -> bool {
        self.room == Room::Exhausted && serving.any(|peer| !peer.refuses_members)
    }
}

#[cfg(test)]
mod tests {
    use super::{Room::*, *};

    #[test]
    fn members_are_refused_once_no_majority_in_touch_has_room() {
        for (own, peers, is_refused) in [
            (Ample, &[][..], false),
            (Low, &[Ample, Ample, Ample, Ample, Low, Exhausted], false),
            (Ample, &[Ample, Ample, Low, Low, Low, Exhausted], true),
            (Ample, &[Ample, Ample, Ample], false),
            (Ample, &[Ample, Ample, Low], true),
            (Exhausted, &[Ample, Ample, Ample], true),
        ] {
            let with = |room: &Room| Storage { room: *room, ..Storage::default() };
            let mut storage = with(&own);
            storage.review(peers.iter().map(with), ReplicaSet::first(7));
            assert_eq!(storage.refuses_members, is_refused, "{own:?} {peers:?}");
        }
    }
}
