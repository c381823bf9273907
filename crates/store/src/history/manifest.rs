//! The two small files that describe the history as a whole.
//!
//! ```text
//! history-manifest     frame("KSTRLHIS", version, salt, floor)
//! history-floor-H      empty
//! ```
//!
//! The *floor* must be durable before anything below it is deleted, or a crash would leave a gap that
//! nobody can fill. But a full disk has no room to write it. So it is first recorded in the name of a
//! file, which takes no space to change, and in the manifest only once the blocks are gone.

use std::io;

use kestrel_types::{ClusterId, Height};

use super::Salt;
use crate::{Disk, version::Format};

const MANIFEST: &str = "history-manifest";
/// The manifest's version is that of all the history's files.
const FORMAT: Format = Format { kind: *b"KSTRLHIS", version: 2 };
const FLOOR_PREFIX: &str = "history-floor-";

/// Who opens a history.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keeper {
    /// The cluster.
    pub cluster: ClusterId,
    /// Fresh, random and secret. A history that has a salt keeps its own.
    pub salt: Salt,
}

fn floor_file(floor: Height) -> String {
    format!("{FLOOR_PREFIX}{floor}")
}

/// The writer's hold on the two files.
pub(super) struct Manifest {
    pub(super) keeper: Keeper,
    /// The file whose name records the floor.
    floor_file: String,
}

impl Manifest {
    /// The salt of this disk's history, if it has one. It changes nothing.
    pub(super) fn salt(disk: &impl Disk) -> io::Result<Option<Salt>> {
        Ok(FORMAT.read::<(Salt, Height)>(disk, MANIFEST)?.map(|(salt, _)| salt))
    }

    /// Reads both files, and writes whichever is missing or damaged. Returns the floor too.
    pub(super) fn open(disk: &impl Disk, mut keeper: Keeper) -> io::Result<(Self, Height)> {
        let written: Option<(Salt, Height)> = FORMAT.read(disk, MANIFEST)?;
        let names = disk.list()?;
        let floors = names.iter().filter_map(|name| name.strip_prefix(FLOOR_PREFIX)?.parse().ok());
        let named = floors.max().map(Height);
        let floor = written.map(|(_, floor)| floor).max(named).unwrap_or_default();
        keeper.salt = written.map_or(keeper.salt, |(salt, _)| salt);
        let manifest = Self { keeper, floor_file: floor_file(named.unwrap_or(floor)) };
        if written.is_none() {
            manifest.write(disk, floor)?;
        }
        if named.is_none() {
            disk.create(&manifest.floor_file)?;
        }
        Ok((manifest, floor))
    }

    /// Durably records a floor, without taking any space.
    pub(super) fn rename_floor(&mut self, disk: &impl Disk, floor: Height) -> io::Result<()> {
        disk.rename(&self.floor_file, &floor_file(floor))?;
        self.floor_file = floor_file(floor);
        disk.sync()
    }

    pub(super) fn write(&self, disk: &impl Disk, floor: Height) -> io::Result<()> {
        disk.replace(MANIFEST, &FORMAT.encode(&(self.keeper.salt, floor)))
    }
}
