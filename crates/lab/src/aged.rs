//! Gives new replicas the table and the index of payment ids that an old ledger has.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Options;
use kestrel_node::{load_snapshot, save_snapshot};
use kestrel_store::{Disk, File, History, HistoryOptions, RealDisk, history::SyntheticIds};
use rayon::prelude::*;

const GENESIS: &str = "genesis.snapshot";
/// An entry, and its share of the filters and fences.
const BYTES_PER_ID: u64 = 9;
/// A virtual disk may take some gigabytes into its host's cache, and be slow until the host has written them. A real
/// ledger wrote its index over days, so the disk gets the time that this pace would need before the replicas start.
const WRITE_BACK_BYTES_PER_SECOND: u64 = 300_000_000;
const WRITE_BACK_MAX: Duration = Duration::from_secs(20);

/// Fills the table of ids in the genesis that these replicas' directories share.
pub(crate) fn fill_genesis(homes: &[PathBuf], ids: u64) -> Result<()> {
    let Some((first, others)) = homes.split_first().filter(|_| ids > 0) else { return Ok(()) };
    let (disk, options) =
        (RealDisk::new(first)?, Options { threads: rayon::current_num_threads() });
    let mut ledger = load_snapshot(&disk, GENESIS, options)?.0.with_made_up_ids(ids, options)?;
    disk.remove(GENESIS)?;
    save_snapshot(&disk, GENESIS, &ledger.checkpoint(), None)?;
    for other in others.iter().map(|home| home.join(GENESIS)) {
        fs::remove_file(&other).and_then(|()| fs::hard_link(first.join(GENESIS), &other))?;
    }
    Ok(())
}

/// An index of payment ids to start with.
pub(crate) struct AgedIndex<'a> {
    pub(crate) ids: u64,
    /// The replicas' `storage.payment_id_filter_mib`, if they have one.
    pub(crate) filter_mib: Option<usize>,
    /// Where its files are kept for later runs.
    pub(crate) kept_in: Option<&'a Path>,
}

impl AgedIndex<'_> {
    /// The directories share each file by a hard link, until one of them rewrites it. None is in the system's cache.
    pub(crate) fn write(&self, directories: &[PathBuf]) -> Result<()> {
        let Some(first) = directories.first().filter(|_| self.ids > 0) else { return Ok(()) };
        let mut options = HistoryOptions::default();
        match self.filter_mib {
            Some(mib) => options.id_filter_bytes_max = mib << 20,
            None => options.id_filter_spare_bytes = HistoryOptions::ID_FILTER_SPARE_BYTES_MAX,
        }
        for directory in directories {
            History::open(RealDisk::new(directory)?, options)?;
        }
        let own = format!("{}-ids", self.ids)
            + &self.filter_mib.map_or(String::new(), |it| format!("-{it}-mib"));
        let source = self.kept_in.map_or(first.clone(), |it| it.join(own));
        let (disk, index) = (RealDisk::new(&source)?, SyntheticIds::new(self.ids, options));
        let is_absent = |number: &u64| disk.open(&index.name(*number)).is_err();
        let absent = Vec::from_iter((0..index.slices()).filter(is_absent));
        let needed = (self.ids / index.slices()).saturating_mul(BYTES_PER_ID * absent.len() as u64);
        let (free, path) = (disk.free_bytes()?, source.display());
        ensure!(needed < free, "--aged-ids needs {needed} bytes in {path}, which has {free}");
        absent
            .into_par_iter()
            .try_for_each(|number| index.write(&disk, number))
            .context("cannot write the index for --aged-ids")?;
        for name in (0..index.slices()).map(|number| index.name(number)) {
            let file = disk.open(&name)?;
            file.evict(0..file.size()?);
            for directory in directories.iter().filter(|it| **it != source) {
                fs::hard_link(source.join(&name), directory.join(&name)).with_context(|| {
                    format!("cannot link from {path} to {}", directory.display())
                })?;
            }
        }
        let write_back = Duration::from_secs(needed / WRITE_BACK_BYTES_PER_SECOND);
        thread::sleep(write_back.min(WRITE_BACK_MAX));
        Ok(())
    }
}
