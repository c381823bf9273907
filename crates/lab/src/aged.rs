//! Gives new data directories the index of payment ids that an old ledger has.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_store::{Disk, History, HistoryOptions, RealDisk, history::SyntheticIds};
use rayon::prelude::*;

/// An entry, and its share of the filters and fences.
const BYTES_PER_ID: u64 = 9;

/// The directories share each file by a hard link, until one of them rewrites it.
pub(crate) fn write_ids(directories: &[PathBuf], ids: u64) -> Result<()> {
    let Some((first, others)) = directories.split_first().filter(|_| ids > 0) else {
        return Ok(());
    };
    let (disk, options) = (RealDisk::new(first)?, HistoryOptions::default());
    let (needed, free) = (ids.saturating_mul(BYTES_PER_ID), disk.free_bytes()?);
    ensure!(
        needed < free,
        "--aged-ids needs {needed} bytes in {}, which has {free}",
        first.display()
    );
    for directory in directories {
        History::open(RealDisk::new(directory)?, options)?;
    }
    let index = SyntheticIds::new(ids, options);
    (0..index.slices())
        .into_par_iter()
        .try_for_each(|number| {
            let name = index.write(&disk, number)?;
            others.iter().try_for_each(|other| fs::hard_link(first.join(&name), other.join(&name)))
        })
        .context("cannot write the index for --aged-ids")
}
