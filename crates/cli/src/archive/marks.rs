//! Which of the archives that have marked a ledger the operator has not named.

use std::collections::BTreeSet;

use kestrel_archive::Reader;
use kestrel_types::{Batch, ClusterId, ClusterKeys, Height, KeyId};

/// What a ledger, or a part of its log, shows of its archives.
#[derive(Clone, Default)]
pub(crate) struct Marks {
    /// Whether there is any mark. The archive of a revoked key may have gone on under one whose mark is lost.
    pub(crate) is_marked: bool,
    /// The keys that have or may have made one, and may have read later blocks.
    pub(crate) keys: BTreeSet<KeyId>,
    /// The ledger's floor.
    pub(crate) floor: Height,
}

impl Marks {
    /// Whether the ledger has an archive, or may have.
    pub(crate) fn exist(&self) -> bool {
        self.is_marked || !self.keys.is_empty()
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.is_marked |= other.is_marked;
        self.keys.extend(other.keys);
        self.floor = self.floor.max(other.floor);
    }

    pub(crate) fn add_from(&mut self, batches: &[Batch], cluster: ClusterId) {
        for batch in batches.iter().filter(|it| it.client == it.sender().archive_mark(cluster)) {
            self.is_marked = true;
            self.keys.extend(batch.sender().floor_client().try_into().ok().map(KeyId));
        }
    }

    /// The keys of which none of these archives is known to be. A copy that ends below the floor was abandoned.
    pub(crate) fn unaccounted(&self, named: &Writers) -> Vec<KeyId> {
        let current = Vec::from_iter(
            named.0.iter().filter(|it| it.end.is_none_or(|end| end.next() >= self.floor)),
        );
        let is_named = |key: &KeyId| current.iter().any(|it| it.keys.contains(key));
        let left = Vec::from_iter(self.keys.iter().copied().filter(|key| !is_named(key)));
        // Nothing tells several archives that name no key from the copies of one. One that was not read may even be a
        // copy of an archive that does name its keys.
        let is_any_named = named.0.iter().any(|it| !it.keys.is_empty());
        let has_unknown =
            current.iter().any(|it| it.keys.is_empty() && (it.end.is_some() || !is_any_named));
        if left.len() > usize::from(has_unknown) { left } else { Vec::new() }
    }
}

/// The keys with which some archives were written.
#[derive(Default)]
pub(crate) struct Writers(Vec<Written>);

struct Written {
    /// There are none if it cannot be read, or does not say.
    keys: Vec<KeyId>,
    /// Its last block, if that is known and matters.
    end: Option<Height>,
}

impl Writers {
    pub(crate) fn add(&mut self, location: &str, keys: &ClusterKeys) {
        let archive = super::open(&[location.into()], keys.cluster).ok();
        let writers = archive.as_ref().and_then(|it| it.writers().ok()).unwrap_or_default();
        let reader = archive.and_then(|it| Reader::open(it, keys.clone()).ok());
        self.0.push(Written { keys: writers, end: reader.map(|it| it.end.header.height) });
    }

    pub(crate) fn add_given_up(&mut self, location: &str, cluster: ClusterId) {
        let keys = super::open(&[location.into()], cluster).and_then(|it| it.writers());
        self.0.push(Written { keys: keys.unwrap_or_default(), end: None });
    }

    /// The operator has given up this key's archive.
    pub(crate) fn excuse(&mut self, key: KeyId) {
        self.0.push(Written { keys: vec![key], end: None });
    }
}

pub(crate) fn name_archiver(key: KeyId) -> String {
    match KeyId::ARCHIVER.contains(&key) {
        true => format!("an archiver with the key 0:{key}"),
        false => "an archiver with the operator's own key".into(),
    }
}
