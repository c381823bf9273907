//! Disks that lose their unsynced writes, under the binary that is shipped.
//!
//! Killing a process loses nothing that the kernel has been given. So the lab preloads `power.c`,
//! which notes what has been added to each file since its last sync, at its end or in place of the
//! zeros that it ended in, and takes that back once the process is dead. Renames, and writes over
//! other data, always survive: those are the simulator's. It takes Linux, and elsewhere a power cut
//! is a reboot.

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
            let Some((end, size)) = synced_extent(&path) else { continue };
            let bytes = fs::read(&path)?;
            let Some(last) = bytes.iter().skip(end as usize).rposition(|byte| *byte != 0) else {
                continue;
            };
            let (file, unsynced) = (fs::File::options().write(true).open(&path)?, last as u64 + 1);
            let kept = kept(unsynced);
            file.set_len(end + kept)?;
            file.set_len(size.max(end + kept))?;
            lost += unsynced - kept;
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

/// Where a file's synced data ends, and its synced size. `None` if the entry is no link to a file.
fn synced_extent(entry: &Path) -> Option<(u64, u64)> {
    let text = fs::read_link(entry.with_added_extension("size")).ok()?;
    let (end, size) = text.to_str()?.split_once(' ')?;
    end.parse().ok().zip(size.parse().ok())
}
