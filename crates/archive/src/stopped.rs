//! A stopped replica's disk, read as a backup.

use anyhow::{Context, Result};
use kestrel_format1::AnyLedger;
use kestrel_store::{HistoryReader, RealDisk, backup::Manifest, snapshot};
use kestrel_types::{ClusterKeys, Finality, Height};

use crate::{
    Backup, ledger_options,
    verify::{Blocks, Contents},
};

/// The files of a replica that does not run.
pub struct StoppedDisk {
    /// Its data directory.
    pub data: RealDisk,
    /// The directory that holds its genesis, and the name of that file.
    pub genesis: (RealDisk, String),
    /// Its history.
    pub history: HistoryReader<RealDisk>,
}

impl StoppedDisk {
    /// Its newest snapshot, and its history from the last gap to the last certificate.
    pub fn into_backup(self, keys: ClusterKeys) -> Result<Backup> {
        let (history, (home, name)) = (&self.history, &self.genesis);
        let last = history.certified_below(history.newest().next())?;
        let last = last.context("its history holds no certified block")?;
        let start = match snapshot::heights(&self.data)?.into_iter().max() {
            Some(height) => height,
            None => snapshot::SnapshotFile::open(home, name)?
                .context("it has no snapshot, and no genesis")?
                .height(),
        };
        let above_gaps = history.gaps().into_iter().map(|it| it.end().next());
        let first = above_gaps.fold(history.oldest().min(start.next()).max(Height(1)), Ord::max);
        let manifest = Manifest { snapshots: vec![start], first, end: history.finality(last)? };
        Backup::of_contents(self, manifest, keys)
    }
}

impl Contents for StoppedDisk {
    fn blocks(&self, manifest: &Manifest) -> Result<Blocks<'_>> {
        let blocks = self.history.stored(manifest.first.0..=manifest.end.header.height.0);
        Ok(Box::new(blocks.map(|block| Ok(block?))))
    }

    fn snapshot(&self, height: Height) -> Result<(AnyLedger, Option<Finality>)> {
        match snapshot::heights(&self.data)?.contains(&height) {
            true => AnyLedger::load(&self.data, &snapshot::name(height), ledger_options()),
            false => AnyLedger::load(&self.genesis.0, &self.genesis.1, ledger_options()),
        }
    }

    /// No majority is left to make a seal. The snapshot is believed on its sums, as the replica believed it.
    fn needs_seal(&self) -> bool {
        false
    }
}
