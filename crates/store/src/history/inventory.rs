//! Which heights each file of a history holds. Unlike opening the history, this changes nothing.

use std::{io, ops::RangeInclusive};

use kestrel_types::{BlockId, ClusterId, Height};

use super::{
    StoredBlock,
    files::Serial,
    index::Indexed,
    manifest::Manifest,
    repair::lineage::sound_head,
    segment::{Origin, Scan},
};
use crate::Disk;

/// One file of blocks, and its index.
pub struct SegmentFiles {
    serial: Serial,
    last_origin: Origin,
    /// From its lowest block to its highest. Some between them may be damaged.
    pub heights: RangeInclusive<Height>,
}

fn scan(disk: &impl Disk, serial: Serial) -> io::Result<Vec<StoredBlock>> {
    let name = serial.blocks_file();
    let bytes = disk.read(&name)?.unwrap_or_default();
    let scan = Scan::of(&name, &bytes, Manifest::salt(disk)?)?;
    Ok(scan.blocks().flatten().map(|(block, _)| block).collect())
}

impl SegmentFiles {
    /// Every segment on this disk that holds a block. Those without a sound index are searched for sound frames.
    pub fn list(disk: &impl Disk) -> io::Result<Vec<Self>> {
        let mut segments = Vec::new();
        for serial in Serial::all(disk)? {
            if let Some(Indexed::Segment(summary, _)) = sound_head(disk, serial)? {
                let (last_origin, heights) = (summary.last_origin, summary.first..=summary.last);
                segments.push(Self { serial, last_origin, heights });
                continue;
            }
            let mut headers = Vec::from_iter(scan(disk, serial)?.into_iter().map(|it| it.header));
            headers.sort_by_key(|it| it.height);
            if let Some((first, last)) = headers.first().zip(headers.last()) {
                let (last_origin, heights) = (Origin::of(last), first.height..=last.height);
                segments.push(Self { serial, last_origin, heights });
            }
        }
        Ok(segments)
    }

    /// Its sound blocks, in no particular order.
    pub fn blocks(&self, disk: &impl Disk) -> io::Result<Vec<StoredBlock>> {
        scan(disk, self.serial)
    }

    /// The name of the file of blocks.
    pub fn blocks_file(&self) -> String {
        self.serial.blocks_file()
    }

    /// The name of its index, which may be absent.
    pub fn index_file(&self) -> String {
        self.serial.index_file()
    }

    /// Its highest block, unless this cluster inherited that from another.
    pub fn last_block_of(&self, cluster: ClusterId) -> Option<BlockId> {
        let id = BlockId { term: self.last_origin.term, height: *self.heights.end() };
        self.last_origin.is_of(cluster).then_some(id)
    }
}
