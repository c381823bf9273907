//! Sets of replicas, and maps with a value for each. Ids are stable, and need not be dense.

use std::{
    fmt,
    ops::{Index, IndexMut},
};

use serde::{Deserialize, Serialize, Serializer};

use crate::{ReplicaId, codec::Malformed, quorum};

/// Every replica's id is below this, whether it votes or observes.
pub const REPLICA_IDS: usize = u32::BITS as usize;

/// Some replicas. They are always listed in the order of their ids.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ReplicaSet(u32);

/// Zero for an id that no replica can have.
fn bit(id: ReplicaId) -> u32 {
    1u32.checked_shl(id.0.into()).unwrap_or(0)
}

impl ReplicaSet {
    /// The ids below `count`, which a new cluster's voters have.
    pub fn first(count: usize) -> Self {
        (0..).map(ReplicaId).take(count).collect()
    }

    /// Whether this is one of them.
    pub fn contains(self, id: ReplicaId) -> bool {
        self.0 & bit(id) != 0
    }

    /// Adds a replica, or takes it out.
    pub fn set(&mut self, id: ReplicaId, is_member: bool) {
        *self = if is_member { self.with(id) } else { self.without(id) };
    }

    /// These and one more, whose id must be below [`REPLICA_IDS`].
    #[must_use]
    pub fn with(self, id: ReplicaId) -> Self {
        assert!(id.index() < REPLICA_IDS, "no replica has the id {id}");
        Self(self.0 | bit(id))
    }

    /// All of these but one.
    #[must_use]
    pub fn without(self, id: ReplicaId) -> Self {
        Self(self.0 & !bit(id))
    }

    /// How many there are.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there is none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// How many of them make a majority.
    pub fn quorum(self) -> usize {
        quorum(self.len())
    }

    /// How many of them come before `id`, if that is one of them.
    pub fn place(self, id: ReplicaId) -> Option<usize> {
        self.contains(id).then(|| (self.0 & (bit(id) - 1)).count_ones() as usize)
    }

    /// A voter's *seat*: its place among these voters, by which recovery knows it. Any other replica gets
    /// one that no voter has.
    pub fn seat(self, id: ReplicaId) -> ReplicaId {
        ReplicaId(self.place(id).map_or(u8::MAX, |place| place as u8))
    }

    /// Each of them.
    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone + use<> {
        self.span().filter(move |id| self.contains(*id))
    }

    /// Every id from zero to the highest of them. A list that is indexed by id has these entries.
    pub fn span(self) -> impl Iterator<Item = ReplicaId> + Clone + use<> {
        (0..(u32::BITS - self.0.leading_zeros()) as u8).map(ReplicaId)
    }

    /// A value for each of them.
    pub fn map<T>(self, value: impl FnMut(ReplicaId) -> T) -> ReplicaMap<T> {
        ReplicaMap { ids: self, values: self.iter().map(value).collect() }
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(ids: I) -> Self {
        ids.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|id| id.0)).finish()
    }
}

/// One value for each of some replicas. Indexing it with any other id panics.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Vec<(ReplicaId, T)>")]
pub struct ReplicaMap<T> {
    ids: ReplicaSet,
    /// In the order of the ids.
    values: Vec<T>,
}

impl<T> ReplicaMap<T> {
    /// The replicas that have a value.
    pub fn ids(&self) -> ReplicaSet {
        self.ids
    }

    /// A replica's value.
    pub fn get(&self, id: ReplicaId) -> Option<&T> {
        self.values.get(self.ids.place(id)?)
    }

    /// The same, to be changed.
    pub fn get_mut(&mut self, id: ReplicaId) -> Option<&mut T> {
        self.values.get_mut(self.ids.place(id)?)
    }

    /// Sets the value of a replica, whose id must be below [`REPLICA_IDS`].
    pub fn insert(&mut self, id: ReplicaId, value: T) {
        self.remove(id);
        self.ids = self.ids.with(id);
        self.values.insert(self.ids.place(id).expect("it was just added"), value);
    }

    /// Takes a replica out.
    pub fn remove(&mut self, id: ReplicaId) -> Option<T> {
        let place = self.ids.place(id)?;
        self.ids = self.ids.without(id);
        Some(self.values.remove(place))
    }

    /// Each replica with its value.
    pub fn iter(&self) -> impl Iterator<Item = (ReplicaId, &T)> + Clone {
        self.ids.iter().zip(&self.values)
    }

    /// The same, to be changed.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ReplicaId, &mut T)> {
        self.ids.iter().zip(&mut self.values)
    }

    /// The values, in the order of the ids.
    pub fn values(&self) -> std::slice::Iter<'_, T> {
        self.values.iter()
    }

    /// The same, to be changed.
    pub fn values_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.values.iter_mut()
    }
}

impl<T> Default for ReplicaMap<T> {
    fn default() -> Self {
        Self { ids: ReplicaSet::default(), values: Vec::new() }
    }
}

impl<T> Index<ReplicaId> for ReplicaMap<T> {
    type Output = T;

    fn index(&self, id: ReplicaId) -> &T {
        self.get(id).expect("the map has this replica")
    }
}

impl<T> IndexMut<ReplicaId> for ReplicaMap<T> {
    fn index_mut(&mut self, id: ReplicaId) -> &mut T {
        self.get_mut(id).expect("the map has this replica")
    }
}

impl<T> FromIterator<(ReplicaId, T)> for ReplicaMap<T> {
    fn from_iter<I: IntoIterator<Item = (ReplicaId, T)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(id, value)| map.insert(id, value));
        map
    }
}

/// The ids must ascend, so that a map has one encoding.
impl<T> TryFrom<Vec<(ReplicaId, T)>> for ReplicaMap<T> {
    type Error = Malformed;

    fn try_from(entries: Vec<(ReplicaId, T)>) -> Result<Self, Malformed> {
        let is_valid = entries.is_sorted_by(|(one, _), (next, _)| one < next)
            && entries.iter().all(|(id, _)| id.index() < REPLICA_IDS);
        is_valid.then(|| entries.into_iter().collect()).ok_or(Malformed)
    }
}

impl<T: Serialize> Serialize for ReplicaMap<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn ids_need_not_be_dense() {
        let set = ReplicaSet::from_iter([31, 2, 9].map(ReplicaId));
        assert_eq!((set.len(), set.quorum(), set.span().count()), (3, 2, 32));
        let mut map = set.map(|id| id.0);
        map.insert(ReplicaId(5), 50);
        map.insert(ReplicaId(9), 90);
        assert_eq!((map.remove(ReplicaId(2)), map.remove(ReplicaId(2))), (Some(2), None));
        assert_eq!(Vec::from_iter(map.values().copied()), [50, 90, 31]);
        assert_eq!([3, 32, 37, 255].map(|id| map.get(ReplicaId(id))), [None; 4]);
        assert_eq!(codec::decode(&codec::encode(&map)), Ok(map));
    }

    #[test]
    fn a_map_has_one_encoding() {
        for ids in [[2, 1], [1, 1], [1, 32]] {
            let bytes = codec::encode(&ids.map(|id| (ReplicaId(id), 0u8))[..]);
            assert_eq!(codec::decode::<ReplicaMap<u8>>(&bytes), Err(Malformed));
        }
    }
}
