//! Disks that lose their unsynced writes, under the binary that is shipped.
//!
//! Killing a process loses nothing that the kernel has been given. So the lab preloads
//! `power.c`, which notes which files have grown since their last sync, and cuts
//! them back once the process is dead. Renames, and writes within a file's synced length, always
//! survive: those are the simulator's. It takes Linux, and elsewhere a power cut is a reboot.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use kestrel_types::ReplicaId;

use super::{Cluster, remove_dir};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/power.so"));

impl Cluster {
    /// Lets replicas that start from now on lose power. Their writes become slower.
    pub fn wire_power(&self) -> Result<()> {
        if !LIBRARY.is_empty() {
            fs::write(self.power_library(), LIBRARY)?;
        }
        Ok(self.ids().try_for_each(|id| fs::create_dir_all(self.power_notes(id)))?)
    }

    /// No sync of this replica ends until its power is cut.
    pub fn jam_disk(&self, id: ReplicaId) -> Result<()> {
        Ok(fs::write(self.power_notes(id).join("stuck"), [])?)
    }

    /// Reboots a replica. Of what each file gained since its last sync, it keeps as many bytes as
    /// `kept` says. Returns how many were lost in all.
    pub fn cut_power(&self, id: ReplicaId, mut kept: impl FnMut(u64) -> u64) -> Result<u64> {
        self.reboot(id)?;
        let (notes, mut lost) = (self.power_notes(id), 0);
        for entry in fs::read_dir(&notes)? {
            let path = entry?.path();
            let Some(synced) = synced_size(&path) else { continue };
            let file = fs::File::options().write(true).open(&path)?;
            if let Some(unsynced) = file.metadata()?.len().checked_sub(synced) {
                let kept = kept(unsynced);
                file.set_len(synced + kept)?;
                lost += unsynced - kept;
            }
        }
        remove_dir(&notes)?;
        fs::create_dir(notes)?;
        Ok(lost)
    }

    pub(super) fn plug_in(&self, id: ReplicaId, command: &mut Command) {
        if self.power_library().exists() {
            command.env("LD_PRELOAD", self.power_library());
            command.env("KESTREL_LAB_POWER", self.power_notes(id));
        }
    }

    fn power_library(&self) -> PathBuf {
        self.sandbox.dir().join("power.so")
    }

    fn power_notes(&self, id: ReplicaId) -> PathBuf {
        self.sandbox.dir().join(format!("unsynced-{id}"))
    }
}

/// `None` if the entry is not the link to a file.
fn synced_size(entry: &Path) -> Option<u64> {
    fs::read_link(entry.with_added_extension("size")).ok()?.to_str()?.parse().ok()
}
