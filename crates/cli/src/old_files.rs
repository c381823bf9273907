//! Tells whether a replica's files still need `kestrel migrate`.

use std::{io, path::Path};

use anyhow::Result;
use kestrel_format1::files::{is_old, old_files};
use kestrel_node::Fatal;
use kestrel_server::Config;
use kestrel_store::{RealDisk, snapshot::SnapshotFile};

/// This file is in a data directory while that is being converted.
/// Release 0.1.0 takes this for its newest snapshot, cannot read it, and so refuses to start.
pub(crate) const FENCE: &str = "snapshot-18446744073709551615";

/// How far a replica's migration is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Untouched,
    /// A run was interrupted, or old data was put back beside a converted genesis.
    Begun,
    Converted,
}

/// Creates nothing, not even a missing directory.
pub(crate) fn stage(Config { data_dir, genesis, .. }: &Config) -> Result<Stage> {
    let open = |dir: &Path| dir.is_dir().then(|| RealDisk::new(dir)).transpose();
    let has_old_data =
        open(data_dir)?.map(|it| old_files(&it)).transpose()?.is_some_and(|it| !it.is_empty());
    let (mut has_old_genesis, mut has_new_genesis) = (false, false);
    if let Some(home) = open(&genesis.with_file_name("."))? {
        let name = genesis.file_name().unwrap_or_default().to_string_lossy();
        has_old_genesis = is_old(&home, &name)?;
        has_new_genesis = has_old_data && matches!(SnapshotFile::open(&home, &name), Ok(Some(_)));
    }
    Ok(if data_dir.join(FENCE).exists() || has_new_genesis {
        Stage::Begun
    } else if has_old_data || has_old_genesis {
        Stage::Untouched
    } else {
        Stage::Converted
    })
}

/// Keeps a replica from starting on files that need `kestrel migrate`. It changes nothing.
pub(crate) fn refuse_old_files(config: &Config) -> Result<(), Fatal> {
    let advice = "Nothing was changed. Stop every replica, and run `kestrel migrate --dir DIR`. If \
                  they are on separate machines, see `kestrel migrate --help`";
    Err(Fatal::Unusable(match stage(config) {
        Ok(Stage::Converted) => return Ok(()),
        // Booting reads the same files, and knows what to do about a failing disk.
        Err(error) if error.is::<io::Error>() => return Ok(()),
        Err(error) => format!("{error:#}"),
        Ok(Stage::Untouched) => format!("this replica's files are of release 0.1.0. {advice}"),
        Ok(Stage::Begun) => format!("this replica's migration is not finished. {advice}"),
    }))
}
