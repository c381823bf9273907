//! A backup: a directory that is written once and then only read.
//!
//! ```text
//! snapshot-H    one or two snapshot files, as a replica keeps them
//! blocks        frame(StoredBlock), ...    by height, with none left out but those in `holes`
//! holes         frame("KSTL-HOL", version, Hole, ...)    only if it has any
//! handovers     a line of hex for each change of the voters    only if there was any
//! manifest      frame("KSTL-BAK", version, Manifest)
//! ```
//!
//! The manifest is written last, so a backup that has one was finished and verified. The checksums here
//! catch accidents; an audit holds the contents against the cluster's signatures.

use std::{io, iter, ops::RangeInclusive};

use kestrel_types::{Finality, Height, codec};
use serde::{Deserialize, Serialize};

use crate::{Disk, File, frame, history::StoredBlock, version::Format};

const FORMAT: Format = Format { kind: *b"KSTL-BAK", version: 3 };
/// The file that makes a directory a backup.
pub const MANIFEST: &str = "manifest";
const BLOCKS: &str = "blocks";
const HOLES_FORMAT: Format = Format { kind: *b"KSTL-HOL", version: 1 };
const HOLES: &str = "holes";

fn damaged(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{what} is damaged or missing"))
}

/// Blocks that no replica sent, in the middle of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    /// The height after the last certificate below them. The backup keeps the blocks from here up to the
    /// missing ones, but nothing proves those.
    pub unproven_from: Height,
    /// Their heights.
    pub missing: RangeInclusive<Height>,
}

impl Hole {
    /// The heights that the backup has no proven block of.
    pub fn heights(&self) -> RangeInclusive<Height> {
        self.unproven_from..=*self.missing.end()
    }
}

/// What a backup holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The heights of its snapshots, lowest first. The blocks that follow the last are all here.
    pub snapshots: Vec<Height>,
    /// The height of its first block.
    pub first: Height,
    /// Its last header, with the proof on which all the rest hangs.
    pub end: Finality,
}

impl Manifest {
    /// Reads a backup's manifest.
    pub fn read(disk: &impl Disk) -> io::Result<Self> {
        FORMAT.read(disk, MANIFEST)?.ok_or_else(|| damaged("its manifest"))
    }

    /// Finishes a backup whose other files are durable.
    pub fn write(&self, disk: &impl Disk) -> io::Result<()> {
        disk.replace(MANIFEST, &FORMAT.encode(self))
    }

    /// The backup's holes, lowest first.
    pub fn holes(&self, disk: &impl Disk) -> io::Result<Vec<Hole>> {
        let holes: Vec<Hole> = HOLES_FORMAT.read(disk, HOLES)?.unwrap_or_default();
        let mut from = self.first;
        for Hole { unproven_from, missing } in &holes {
            let heights = [from, *unproven_from, *missing.start(), *missing.end()];
            if !heights.is_sorted() || *missing.end() >= self.end.header.height {
                return Err(damaged("its list of holes"));
            }
            from = missing.end().next();
        }
        Ok(holes)
    }

    /// The backup's blocks. After an error they mean nothing.
    pub fn blocks<D: Disk>(
        &self,
        disk: &D,
    ) -> io::Result<impl Iterator<Item = io::Result<StoredBlock>> + use<D>> {
        let (file, mut offset) = (disk.open(BLOCKS)?, 0);
        let holes = self.holes(disk)?;
        let starts = iter::once(self.first).chain(holes.iter().map(|it| it.missing.end().next()));
        let ends = holes.iter().map(|it| it.missing.start().previous());
        let runs = Vec::from_iter(starts.zip(ends.chain([self.end.header.height])));
        Ok(runs.into_iter().flat_map(|(first, last)| first.0..=last.0).map(move |height| {
            let payload = frame::read(&file, offset, height)?.unwrap_or_default();
            offset += (frame::HEADER_BYTES + payload.len()) as u64;
            codec::decode(&payload).map_err(|_| damaged(format_args!("block {height}")))
        }))
    }
}

/// Writes a backup's blocks.
pub struct BlockWriter<F> {
    file: F,
    size: u64,
}

impl<F: File> BlockWriter<F> {
    /// Starts the file, or starts it again.
    pub fn create(disk: &impl Disk<File = F>) -> io::Result<Self> {
        Ok(Self { file: disk.create(BLOCKS)?, size: 0 })
    }

    /// Adds the blocks that come next.
    pub fn append(&mut self, blocks: &[StoredBlock]) -> io::Result<()> {
        let mut bytes = Vec::new();
        blocks.iter().for_each(|block| frame::append(&mut bytes, block.header.height.0, block));
        self.file.write_at(self.size, &bytes)?;
        self.file.start_sync(self.size..self.size + bytes.len() as u64);
        self.size += bytes.len() as u64;
        Ok(())
    }

    /// Makes them durable, with the list of those that were left out between them.
    pub fn finish(self, disk: &impl Disk, holes: &[Hole]) -> io::Result<()> {
        if !holes.is_empty() {
            disk.replace(HOLES, &HOLES_FORMAT.encode(&holes))?;
        }
        self.file.sync()
    }
}
