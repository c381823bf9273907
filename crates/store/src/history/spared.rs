//! Files of blocks that are past retention, and are spared for the check that another build makes.
//!
//! A block can be executed again only from an earlier state, through every block since. So the oldest blocks that
//! are kept need those just below the floor. These files are no part of the history: no reader and no peer sees them.

use std::io;

use kestrel_types::Height;

use super::{HistoryReader, StoredBlock, segment::Scan};
use crate::Disk;

const PREFIX: &str = "builds-blocks-";
/// Blocks are spared only while the disk has this much room, and a quarter of the history's size besides.
const ROOM_BYTES: u64 = 2 << 30;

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

    /// Removes them all from a disk that is short of room, before a start needs any.
    pub(super) fn remove_if_short_of_room(disk: &impl Disk) -> io::Result<()> {
        if disk.free_bytes().is_ok_and(|free| free < ROOM_BYTES) {
            Self::all(disk)?.into_iter().try_for_each(|it| disk.remove(&it.name()))?;
        }
        Ok(())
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

impl<D: Disk> HistoryReader<D> {
    /// Whether blocks may be [spared](Spared) now. Everything else needs the space more.
    pub fn may_spare(&self) -> bool {
        let has_room = |free| free >= ROOM_BYTES + self.extent().bytes / 4;
        self.shared.options.spares_blocks && self.shared.disk.free_bytes().is_ok_and(has_room)
    }
}
