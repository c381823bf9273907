//! Files of blocks that are past retention, and are spared for the check that another build makes.
//!
//! A block can be executed again only from an earlier state, through every block since. So the oldest blocks that
//! are kept need those just below the floor. These files are no part of the history: no reader and no peer sees them.

use std::io;

use kestrel_types::Height;

use crate::{
    Disk, File,
    history::{
        History, HistoryReader, StoredBlock,
        segment::{Scan, Summary},
    },
};

const PREFIX: &str = "builds-blocks-";
/// Blocks are spared only while the disk has this much room, and a quarter of the history's size besides.
const ROOM_BYTES: u64 = 2 << 30;
/// A start writes this file to find out whether a quota is reached, which the free space need not show.
const PROBE: &str = "builds-probe.draft";
const PROBE_BYTES: usize = 1 << 20;

/// What was a segment's file of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spared {
    /// Its lowest height.
    pub first: Height,
    /// Its highest.
    pub last: Height,
}

impl Spared {
    /// Those on the disk, lowest first.
    pub fn all(disk: &impl Disk) -> io::Result<Vec<Self>> {
        let parse = |name: &String| {
            let (first, last) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some(Self { first: first.parse().ok()?, last: last.parse().ok()? })
        };
        let mut all = Vec::from_iter(disk.list()?.iter().filter_map(parse));
        all.sort_unstable();
        Ok(all)
    }

    /// Removes them all, which takes no space.
    pub fn remove_all(disk: &impl Disk) -> io::Result<()> {
        Self::all(disk)?.into_iter().try_for_each(|it| disk.remove(&it.name()))
    }

    /// Removes them all from a disk that is short of room or at its quota, before a start needs any space. Returns
    /// whether its free space can be believed. Without `probes` it is taken on trust.
    pub(in crate::history) fn make_room(disk: &impl Disk, probes: bool) -> io::Result<bool> {
        let is_short = disk.free_bytes().is_ok_and(|free| free < ROOM_BYTES);
        let is_at_quota = probes && !is_short && !takes_a_probe(disk)?;
        if is_short || is_at_quota {
            disk.remove(PROBE)?;
            Self::remove_all(disk)?;
        }
        Ok(!is_at_quota)
    }

    /// The name of the file.
    pub fn name(self) -> String {
        format!("{PREFIX}{}-{}", self.first, self.last)
    }

    /// The blocks in it that are sound, lowest first.
    pub fn read(self, disk: &impl Disk) -> io::Result<Vec<StoredBlock>> {
        let name = self.name();
        let bytes = disk.read(&name)?.unwrap_or_default();
        let mut blocks =
            Vec::from_iter(Scan::of(&name, &bytes, None)?.blocks().flatten().map(|it| it.0));
        blocks.sort_by_key(|block| block.header.height);
        Ok(blocks)
    }
}

fn takes_a_probe(disk: &impl Disk) -> io::Result<bool> {
    let write =
        |file: &dyn File| file.write_at(0, &vec![0xff; PROBE_BYTES]).and_then(|()| file.sync());
    let written = disk.create(PROBE).and_then(|file| write(&file));
    disk.remove(PROBE)?;
    match written {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
        written => written.map(|()| true),
    }
}

impl<D: Disk> History<D> {
    /// Spares a segment that is past retention, if the disk has room by now.
    pub(in crate::history) fn spare(
        &self,
        &Summary { serial, first, last, .. }: &Summary,
    ) -> io::Result<()> {
        let (disk, name) = (&self.shared.disk, Spared { first, last }.name());
        if !self.reader().may_spare() {
            return Ok(());
        }
        if let Err(error) = disk.rename(&serial.blocks_file(), &name) {
            tracing::warn!(%error, "could not spare a segment, so another build may check less");
        }
        // After a crash, a start spares the file only if it has the new name or still has its index.
        disk.sync()
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Whether blocks may be [spared](Spared) now. Everything else needs the space more.
    pub fn may_spare(&self) -> bool {
        let has_room = |free| free >= ROOM_BYTES + self.extent().bytes / 4;
        self.shared.options.spares_blocks && self.shared.disk.free_bytes().is_ok_and(has_room)
    }
}
