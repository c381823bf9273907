//! The public keys of the replicas that the operator has shut out. The ledger lists only the present ones.

use std::{collections::BTreeSet, fs, io, path::PathBuf};

use anyhow::{Context, Result};
use kestrel_types::VerifyingKey;

use crate::{certificate::replace, layout::Layout};

/// A file with one key in hex on each line. It is kept with the authority, without which no replica is admitted.
pub(crate) struct DroppedKeys {
    path: PathBuf,
    keys: BTreeSet<String>,
}

impl DroppedKeys {
    pub(crate) fn load(layout: &Layout) -> Result<Self> {
        let path = layout.authority().join("dropped-replicas");
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self { path, keys: text.split_whitespace().map(String::from).collect() })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(crate) fn contains(&self, key: &VerifyingKey) -> bool {
        self.keys.contains(&hex::encode(key))
    }

    /// Adds a key durably.
    pub(crate) fn add(&mut self, key: &VerifyingKey) -> Result<()> {
        self.keys.insert(hex::encode(key));
        self.save()
    }

    /// Durably adds those of the cluster that this one was restored from.
    pub(crate) fn inherit(&mut self, old: Self) -> Result<()> {
        self.keys.extend(old.keys);
        self.save()
    }

    fn save(&self) -> Result<()> {
        replace(&self.path, &String::from_iter(self.keys.iter().map(|it| format!("{it}\n"))))
    }
}
