//! A stopped replica's disk, read as a backup.

use anyhow::{Context, Result};
use kestrel_format1::AnyLedger;
use kestrel_store::{
    HistoryReader, RealDisk,
    backup::{Hole, Manifest},
    snapshot,
};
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
    /// Its newest snapshot, and its history up to the last certificate. If it `may_shorten` that, it leaves out all
    /// below the last gap.
    pub fn into_backup(self, keys: ClusterKeys, may_shorten: bool) -> Result<Backup> {
        let (history, (home, name)) = (&self.history, &self.genesis);
        let last = history.certified_below(history.newest().next())?;
        let last = last.context("its history holds no certified block")?;
        let start = match snapshot::heights(&self.data)?.into_iter().max() {
            Some(height) => height,
            None => snapshot::SnapshotFile::open(home, name)?
                .context("it has no snapshot, and no genesis")?
                .height(),
        };
        let mut first = history.oldest().min(start.next()).max(Height(1));
        let mut holes = Vec::<Hole>::new();
        for missing in history.gaps() {
            if may_shorten || *missing.start() <= first || *missing.end() > start {
                first = first.max(missing.end().next());
                holes.clear();
            } else {
                let held_from = holes.last().map_or(first, |it| it.missing.end().next());
                let proven = history.certified_below(*missing.start())?.unwrap_or_default();
                holes.push(Hole { unproven_from: held_from.max(proven.next()), missing });
            }
        }
        let manifest = Manifest { snapshots: vec![start], first, end: history.finality(last)? };
        Ok(Backup::of_contents(self, manifest, keys)?.with_holes(holes))
    }
}

impl Contents for StoppedDisk {
    fn blocks(&self, manifest: &Manifest) -> Result<Blocks<'_>> {
        let (heights, gaps) =
            (manifest.first.0..=manifest.end.header.height.0, self.history.gaps());
        let is_held = move |height: &u64| !gaps.iter().any(|it| it.contains(&Height(*height)));
        let blocks = self.history.stored(heights.filter(is_held));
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
