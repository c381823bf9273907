//! The two small files that describe the history as a whole.
//!
//! ```text
//! history-manifest     frame("KSTRLHIS", version, Keeper, floor)
//! history-floor-H      frame("KSTL-FLR", version, Keeper)
//! ```
//!
//! The floor in these files is the last height that this replica has deleted, which trails the ledger's.
//! It is durable before the blocks go, so that a start does not take them for damage.
//! But a full disk has no room to write it. So it is first recorded in the name of a
//! file, which takes no space to change, and in the manifest only once the blocks are gone.
//!
//! A floor deletes all that lies below it, so each file says whose it is.

use std::io;

use kestrel_types::{ClusterId, Height, ReplicaId};
use serde::{Deserialize, Serialize};

use super::{
    files::{Serial, is_damage},
    segment::{FileHead, Salt},
};
use crate::{
    Disk,
    version::{FOREIGN_DATA, Format, unsupported},
};

const MANIFEST: &str = "history-manifest";
/// The manifest's version is that of all the history's files.
const FORMAT: Format = Format { kind: *b"KSTRLHIS", version: 2 };
const FLOOR_FORMAT: Format = Format { kind: *b"KSTL-FLR", version: 2 };
const FLOOR_PREFIX: &str = "history-floor-";

/// Whose history it is. What one leaves open, the next to open it fills in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryOwner {
    /// The cluster.
    pub cluster: Option<ClusterId>,
    /// The replica. A restore writes one history for all, and names none.
    pub replica: Option<ReplicaId>,
    /// Fresh, random and secret. A history that has a salt keeps its own, which also tells its files
    /// from those of the same replica's earlier disks.
    pub salt: Salt,
}

impl HistoryOwner {
    /// Takes in the keeper that a file names. Fails if that is another.
    fn join(self, name: &str, found: Self) -> io::Result<Self> {
        let refuse = |owner: String| {
            unsupported(format!(
                "{name} belongs to {owner}. Nothing was changed. If it was copied in, take it out \
                 again. Otherwise: {FOREIGN_DATA}"
            ))
        };
        if let Some((_, theirs)) = self.cluster.zip(found.cluster).filter(|it| it.0 != it.1) {
            return Err(refuse(format!("cluster {}", theirs.0)));
        }
        if let Some((_, theirs)) = self.replica.zip(found.replica).filter(|it| it.0 != it.1) {
            return Err(refuse(format!("replica {theirs}")));
        }
        let (cluster, replica) = (self.cluster.or(found.cluster), self.replica.or(found.replica));
        Ok(Self { cluster, replica, salt: found.salt })
    }
}

fn floor_file(floor: Height) -> String {
    format!("{FLOOR_PREFIX}{floor}")
}

/// What one of the files says.
struct Record {
    name: String,
    owner: HistoryOwner,
    floor: Height,
}

/// The sound files, the manifest first. A damaged one may be anybody's, so its name counts for nothing.
fn records(disk: &impl Disk) -> io::Result<Vec<Record>> {
    let written = FORMAT.read_copy(disk, MANIFEST)?;
    let written = written.map(|(owner, floor)| Record { name: MANIFEST.into(), owner, floor });
    let mut records = Vec::from_iter(written);
    for name in disk.list_loose()? {
        if let Some(floor) = name.strip_prefix(FLOOR_PREFIX).and_then(|it| it.parse().ok())
            && let Some(owner) = FLOOR_FORMAT.read_copy(disk, &name)?
        {
            records.push(Record { name, owner, floor: Height(floor) });
        }
    }
    Ok(records)
}

/// The salt of the newest file of blocks that tells its own. A history that has lost both of its small
/// files goes on with that, or it would take its own blocks for another directory's.
fn salt_of_blocks(disk: &impl Disk) -> io::Result<Option<Salt>> {
    for name in Serial::all(disk)?.into_iter().rev().map(Serial::blocks_file) {
        match disk.open(&name).and_then(|file| FileHead::read(&name, &file)) {
            Ok(Some(head)) => return Ok(Some(head.salt)),
            Err(error) if !is_damage(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

/// Makes a copy of another replica's history that of `replica`.
pub fn reassign_history(disk: &impl Disk, replica: ReplicaId) -> io::Result<()> {
    for Record { name, owner, floor } in records(disk)? {
        let owner = HistoryOwner { replica: Some(replica), ..owner };
        let bytes = if name == MANIFEST {
            FORMAT.encode(&(owner, floor))
        } else {
            FLOOR_FORMAT.encode(&owner)
        };
        disk.replace(&name, &bytes)?;
    }
    Ok(())
}

/// The writer's hold on the two files.
pub(super) struct Manifest {
    pub(super) owner: HistoryOwner,
    /// The file whose name records the floor.
    floor_file: String,
}

impl Manifest {
    /// The salt of this disk's history, if it has one. It changes nothing.
    pub(super) fn salt(disk: &impl Disk) -> io::Result<Option<Salt>> {
        Ok(records(disk)?.first().map(|record| record.owner.salt))
    }

    fn read_own(disk: &impl Disk, owner: HistoryOwner) -> io::Result<(Vec<Record>, HistoryOwner)> {
        let records = records(disk)?;
        let mut owner = records.iter().try_fold(owner, |own, it| own.join(&it.name, it.owner))?;
        if records.is_empty() {
            owner.salt = salt_of_blocks(disk)?.unwrap_or(owner.salt);
        }
        if let Some([one, other]) =
            records.array_windows().find(|[one, other]| one.owner.salt != other.owner.salt)
        {
            return Err(unsupported(format!(
                "{} and {} come from different data directories. Nothing was changed. Take out the \
                 one that was copied in, or both if in doubt",
                one.name, other.name
            )));
        }
        Ok((records, owner))
    }

    /// Reads both files, and refuses any that is another's before it changes anything. Then it writes
    /// whichever is missing or damaged, or does not name its keeper yet. Returns the floor too.
    pub(super) fn open(disk: &impl Disk, owner: HistoryOwner) -> io::Result<(Self, Height)> {
        let (records, owner) = Self::read_own(disk, owner)?;
        if records.is_empty() {
            // A power cut could bring back a file whose removal is not durable, beside one with a new salt.
            disk.sync()?;
        }
        let floor = records.iter().map(|it| it.floor).max().unwrap_or_default();
        let written = records.first().filter(|it| it.name == MANIFEST);
        let named = records.iter().filter(|it| it.name != MANIFEST).max_by_key(|it| it.floor);
        let floor_file = named.map_or_else(|| floor_file(floor), |it| it.name.clone());
        let manifest = Self { owner, floor_file };
        if written.is_none_or(|it| it.owner != owner) {
            manifest.write(disk, floor)?;
        }
        if named.is_none_or(|it| it.owner != owner) {
            disk.replace(&manifest.floor_file, &FLOOR_FORMAT.encode(&owner))?;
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
        disk.replace(MANIFEST, &FORMAT.encode(&(self.owner, floor)))
    }
}
