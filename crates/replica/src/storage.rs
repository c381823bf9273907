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

/// How far a full replica may delete blocks below the floor that lie above its sealed snapshot. Until its next seal,
/// it can then bring no peer up that is below those heights, and a seal takes a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expendable {
    /// All voters are final this far, or each majority includes one that is, and has room to keep what a peer needs.
    pub at_once: Height,
    /// A majority is final this far. If that is lost before the next seal, a peer may be stranded. So these blocks
    /// go only once a snapshot has not fitted on the disk.
    pub as_last_resort: Height,
}

impl Expendable {
    /// Goes by the final height and the disk of this replica, and of each voter that is in touch, itself included.
    pub(crate) fn of(
        (own_height, own): (Height, Storage),
        in_touch: &[(Height, Storage)],
        voters: ReplicaSet,
    ) -> Option<Self> {
        let passed_by = |count: usize, counts: fn(Room) -> bool| {
            let counted = in_touch.iter().filter(|(_, storage)| counts(storage.room));
            let mut heights = Vec::from_iter(counted.map(|(height, _)| *height));
            heights.sort_unstable();
            heights.into_iter().nth_back(count - 1)
        };
        let as_last_resort = passed_by(voters.quorum(), |_| true)?;
        let safe = passed_by(voters.quorum(), |it| it != Room::Exhausted)
            .max(passed_by(voters.len(), |_| true));
        // One that has let the floor's own block go by has no room to catch up, and so gets no snapshot to try.
        let at_once =
            if own_height < own.floor { as_last_resort } else { safe.unwrap_or_default() };
        Some(Self { at_once, as_last_resort })
    }
}

#[cfg(test)]
mod tests {
    use super::{Room::*, *};

    #[test]
    fn a_full_replica_keeps_what_a_peer_may_need_while_no_majority_with_room_has_it() {
        for (own, peers, expected) in [
            (50, &[(50, Ample)][..], None),
            (50, &[(50, Ample), (50, Ample)], Some((0, 50))),
            (50, &[(70, Ample), (70, Low), (60, Ample)], Some((60, 60))),
            (50, &[(50, Ample), (50, Ample), (50, Exhausted)], Some((0, 50))),
            (
                50,
                &[(50, Exhausted), (50, Exhausted), (50, Exhausted), (45, Exhausted)],
                Some((45, 50)),
            ),
            (30, &[(50, Ample), (50, Ample)], Some((30, 30))),
        ] {
            let with = |(height, room)| {
                (Height(height), Storage { room, floor: Height(40), ..Storage::default() })
            };
            let own = with((own, Exhausted));
            let in_touch = Vec::from_iter(peers.iter().copied().map(with).chain([own]));
            let found = Expendable::of(own, &in_touch, ReplicaSet::first(5));
            assert_eq!(found.map(|it| (it.at_once.0, it.as_last_resort.0)), expected, "{peers:?}");
        }
    }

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
