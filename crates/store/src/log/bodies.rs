//! Reading the bytes of final blocks a second time.
//!
//! A log reaches back two snapshots, which at a high rate is gigabytes. So a scan keeps only where each
//! final block lies, and a replay reads a few of them at a time.

use std::{io, mem, ops::Range, sync::Arc};

use kestrel_types::{Block, Record};

use super::{Log, Logged, segment::Entry};
use crate::{Disk, File, frame};

/// Where one write of the log lies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct WriteLocation {
    pub(super) segment: Arc<str>,
    pub(super) tag: u64,
    pub(super) bytes: Range<usize>,
}

impl WriteLocation {
    /// There are none if the write has been damaged since the scan.
    fn blocks(&self, disk: &impl Disk) -> io::Result<Vec<Block>> {
        let bytes =
            disk.open(&self.segment)?.read_vec(self.bytes.start as u64, self.bytes.len())?;
        let entries = frame::split_tagged(&bytes, self.tag)
            .and_then(|(payload, _)| Entry::decode_all(payload.get(size_of::<u64>()..)?).ok());
        let blocks = entries.into_iter().flatten().filter_map(|entry| match entry {
            Entry::Record(Record::Block(block)) => Some(block),
            _ => None,
        });
        Ok(blocks.collect())
    }
}

/// Stands for the bytes of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Unloaded {
    write: WriteLocation,
    bytes: usize,
}

impl Logged {
    /// The size of the block, whether or not it is loaded.
    pub fn block_bytes(&self) -> usize {
        self.unloaded.as_ref().map_or(self.block.bytes.len(), |it| it.bytes)
    }

    /// Frees the block's bytes, which this write holds.
    pub(super) fn unload(&mut self, write: WriteLocation) {
        self.unloaded = Some(Unloaded { write, bytes: mem::take(&mut self.block.bytes).len() });
    }

    fn write(&self) -> Option<&WriteLocation> {
        self.unloaded.as_ref().map(|it| &it.write)
    }
}

impl<D: Disk> Log<D> {
    /// Copies these blocks, with the bytes that a scan has left on the disk.
    pub fn load(&self, logged: &[Logged]) -> io::Result<Vec<Logged>> {
        Self::load_from(&self.disk, logged)
    }

    /// As [`Self::load`], for a log that was only [scanned](Self::scan).
    pub fn load_from(disk: &D, logged: &[Logged]) -> io::Result<Vec<Logged>> {
        let mut loaded = logged.to_vec();
        for run in loaded.chunk_by_mut(|one, next| one.write() == next.write()) {
            let Some(write) = run[0].write().cloned() else { continue };
            let blocks = write.blocks(disk)?;
            for logged in run {
                let block =
                    blocks.iter().rfind(|it| it.id == logged.block.id).ok_or_else(|| {
                        io::Error::other(format!("{} has changed since it was read", write.segment))
                    })?;
                (logged.block, logged.unloaded) = (block.clone(), None);
            }
        }
        Ok(loaded)
    }
}
