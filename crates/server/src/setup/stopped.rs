//! A replica's files, for a command that changes them while the replica is stopped.

use std::{fs, os::unix::fs::MetadataExt};

use kestrel_node::Fatal;
use kestrel_store::RealDisk;

use super::{
    bootstrap::BOOTSTRAP_HASH_FILE,
    config::Config,
    host::{self, DirectoryLock},
    restored,
};
use crate::failure::Failure;

/// Beside the boot marker, and lost with it at a reboot. It tells a repeated `kestrel migrate apply` that the first
/// found the disk current. A start removes it, or it could later vouch for an old copy of the disk.
pub const MIGRATION_MARKER: &str = "current-at-migration";

/// The directories of a replica, which cannot start while this lives.
pub struct StoppedReplica {
    /// Its settings.
    pub config: Config,
    /// Its data directory.
    pub data: RealDisk,
    /// The directory that holds its genesis, and the name of that file.
    pub genesis: (RealDisk, String),
    /// The directory of its boot marker.
    pub boot_markers: RealDisk,
    /// Names this boot of the machine.
    pub boot_id: String,
    _locks: [DirectoryLock; 2],
}

impl StoppedReplica {
    /// Fails if the replica runs, or if it could not read what this user writes.
    pub fn open(config: Config) -> Result<Self, Failure> {
        let owned = if config.data_dir.exists() { &config.data_dir } else { &config.signing_key };
        if fs::metadata(owned).is_ok_and(|it| it.uid() != rustix::process::geteuid().as_raw()) {
            let owned = owned.display();
            let message = format!(
                "run this as the owner of {owned}, or the replica could not read the result"
            );
            return Err(Fatal::Unusable(message).into());
        }
        let data = RealDisk::new(&config.data_dir)?;
        let boot_markers = host::open_boot_marker_dir(&config.witness_dir())?;
        let _locks = [DirectoryLock::take(data.path())?, DirectoryLock::take(boot_markers.path())?];
        let (genesis, boot_id) = (config.genesis_file()?, host::boot_id(&config));
        Ok(Self { config, data, genesis, boot_markers, boot_id, _locks })
    }

    /// How release 0.1.0 named this boot, if its boot marker can be believed.
    pub fn old_boot_id(&self) -> Option<String> {
        host::kernel_boot_id().filter(|_| host::keeps_boot_marker(&self.config))
    }

    /// Whether the replica has never been part of a running cluster.
    pub fn awaits_bootstrap(&self) -> bool {
        self.config.home.join(BOOTSTRAP_HASH_FILE).exists()
    }

    /// Moves a restored cluster's history into the data directory, as the first start does.
    pub fn adopt_restored_history(&self) -> Result<(), Fatal> {
        let from = restored::restored_history_dir(&self.config.home, self.config.cluster);
        restored::adopt(&from, &self.data, || restored::is_restored(&self.config))
    }
}
