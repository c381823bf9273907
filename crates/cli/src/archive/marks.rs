//! Which of the archives that have marked a ledger the operator has not named.

use std::collections::BTreeSet;

use kestrel_types::{Batch, ClusterId, KeyId};

/// What a ledger, or a part of its log, shows of its archives.
#[derive(Clone, Default)]
pub(crate) struct Marks {
    /// Whether there is any mark. The archive of a revoked key may have gone on under one whose mark is lost.
    pub(crate) is_marked: bool,
    /// The keys that have or may have made one, and may have read later blocks.
    pub(crate) keys: BTreeSet<KeyId>,
}

impl Marks {
    /// Whether the ledger has an archive, or may have.
    pub(crate) fn exist(&self) -> bool {
        self.is_marked || !self.keys.is_empty()
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.is_marked |= other.is_marked;
        self.keys.extend(other.keys);
    }

    pub(crate) fn add_from(&mut self, batches: &[Batch], cluster: ClusterId) {
        for batch in batches.iter().filter(|it| it.client == it.sender().archive_mark(cluster)) {
            self.is_marked = true;
            self.keys.extend(batch.sender().floor_client().try_into().ok().map(KeyId));
        }
    }

    /// The keys of which none of these archives is known to be.
    pub(crate) fn unaccounted(&self, named: &Writers) -> Vec<KeyId> {
        let left = Vec::from_iter(self.keys.difference(&named.keys).copied());
        // Nothing tells such archives from the copies of one.
        if left.len() > usize::from(named.has_unknown) { left } else { Vec::new() }
    }
}

/// The keys with which some archives were written.
#[derive(Default)]
pub(crate) struct Writers {
    pub(crate) keys: BTreeSet<KeyId>,
    /// Whether one of them cannot be read, or does not say.
    has_unknown: bool,
}

impl Writers {
    pub(crate) fn of<'a>(locations: impl Iterator<Item = &'a String>, cluster: ClusterId) -> Self {
        let mut writers = Self::default();
        for location in locations {
            let archive = super::open(std::slice::from_ref(location), cluster);
            let keys = archive.and_then(|it| it.writers()).unwrap_or_default();
            writers.has_unknown |= keys.is_empty();
            writers.keys.extend(keys);
        }
        writers
    }
}

pub(crate) fn name_archiver(key: KeyId) -> String {
    match KeyId::ARCHIVER.contains(&key) {
        true => format!("an archiver with the key 0:{key}"),
        false => "an archiver with the operator's own key".into(),
    }
}
