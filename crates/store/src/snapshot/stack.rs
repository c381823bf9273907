//! Reading a snapshot through its layers, and removing the layers that none reads.

use std::{io, sync::Arc};

use kestrel_types::{Height, Timeline};

use super::{
    layer::{self, Entry, Layer, chunk_salt},
    summary::Summary,
};
use crate::{Disk, File, frame};

/// A snapshot open for reading. It stays readable after its files' names are removed.
pub struct SnapshotFile<D: Disk> {
    summary: Summary,
    /// Newest first, down to the last that a chunk reaches. Every chunk ends in one of them.
    layers: Vec<Arc<Layer<D::File>>>,
}

/// How much of a snapshot's files one chunk takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// How many layers hold a part of it.
    pub layers: usize,
    /// The size of the lowest part.
    pub base_bytes: usize,
    /// The size of all the others.
    pub delta_bytes: usize,
}

impl<D: Disk> SnapshotFile<D> {
    /// Opens a snapshot, unless a layer is missing, or has a damaged summary or table.
    pub fn open(disk: &D, name: &str) -> io::Result<Option<Self>> {
        Self::open_above(disk, name, None)
    }

    /// The same, but shares the open files of these earlier snapshots.
    pub fn open_above<'a>(
        disk: &D,
        name: &str,
        earlier: impl IntoIterator<Item = &'a Self>,
    ) -> io::Result<Option<Self>> {
        let Some((top, summary)) = Layer::open(disk, name)? else { return Ok(None) };
        let already_open = Vec::from_iter(earlier.into_iter().flat_map(|it| &it.layers));
        let (mut layers, mut layer) = (Vec::new(), Arc::new(top));
        let mut indices: Vec<u32> = (0..summary.chunks).collect();
        loop {
            let entries = indices.iter().map(|index| layer.table.entries.get(*index as usize));
            let Some(entries) = entries.collect::<Option<Vec<_>>>() else { return Ok(None) };
            indices = entries.into_iter().filter_map(|entry| entry.below).collect();
            layers.push(Arc::clone(&layer));
            if indices.is_empty() {
                return Ok(Some(Self { summary, layers }));
            }
            let Some(height) = layer.table.parent else { return Ok(None) };
            let next = match already_open.iter().find(|layer| layer.height == height) {
                Some(layer) => Some(Arc::clone(layer)),
                None => Layer::find(disk, height)?.map(Arc::new),
            };
            let Some(next) = next else { return Ok(None) };
            layer = next;
        }
    }

    /// What it holds.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// The timeline that it was [published in](super::Draft::publish_in), if it tells of one.
    pub fn timeline(&self) -> io::Result<Option<Timeline>> {
        self.layers[0].timeline()
    }

    /// The height of its header.
    pub fn height(&self) -> Height {
        self.layers[0].height
    }

    /// The heights of its layers, newest first.
    pub fn layers(&self) -> impl Iterator<Item = Height> {
        self.layers.iter().map(|layer| layer.height)
    }

    /// The size of all its layers.
    pub fn file_bytes(&self) -> io::Result<u64> {
        self.layers.iter().map(|layer| layer.file.size()).sum()
    }

    /// The files that it shares with no other open snapshot.
    pub fn into_files(self) -> impl Iterator<Item = D::File> {
        self.layers.into_iter().filter_map(Arc::into_inner).map(|layer| layer.file)
    }

    /// A chunk followed by its deltas, unless any is damaged or there is none with this index.
    pub fn chunk(&self, index: u32) -> io::Result<Option<Vec<u8>>> {
        let mut parts = Vec::new();
        for (file, index, entry) in self.parts(index) {
            let Some(part) = frame::read(file, entry.offset, chunk_salt(index))? else {
                return Ok(None);
            };
            parts.push(part);
        }
        Ok(parts.pop().map(|mut chunk| {
            chunk.reserve_exact(parts.iter().map(Vec::len).sum());
            parts.iter().rev().for_each(|delta| chunk.extend_from_slice(delta));
            chunk
        }))
    }

    /// How much [`chunk`](Self::chunk) would read.
    pub fn extent(&self, index: u32) -> Extent {
        self.parts(index).fold(Extent::default(), |above, (_, _, entry)| Extent {
            layers: above.layers + 1,
            base_bytes: entry.bytes as usize,
            delta_bytes: above.delta_bytes + above.base_bytes,
        })
    }

    /// Each part of a chunk, newest first, with the chunk's index in that layer.
    fn parts(&self, index: u32) -> impl Iterator<Item = (&D::File, u32, Entry)> {
        self.layers.iter().scan(Some(index), |next, layer| {
            let index = (*next)?;
            let entry = *layer.table.entries.get(index as usize)?;
            *next = entry.below;
            Some((&layer.file, index, entry))
        })
    }
}

/// Durably removes every snapshot of a replica but these, and every layer that these do not read.
/// They must be durable already. Each step leaves them whole, so a crash may keep any of the steps.
pub fn keep_only<D: Disk>(disk: &D, kept: &[&SnapshotFile<D>]) -> io::Result<()> {
    for name in disk.list_loose()? {
        let Some(height) = layer::height_in(&name) else { continue };
        let is_top = kept.iter().any(|file| file.height() == height);
        let is_lower = kept.iter().any(|file| file.layers().skip(1).any(|it| it == height));
        if name == layer::lower_name(height) {
            if !is_lower {
                disk.remove(&name)?;
            }
        } else if !is_top {
            if is_lower {
                disk.rename(&name, &layer::lower_name(height))?;
            } else {
                disk.remove(&name)?;
            }
        }
    }
    disk.sync()
}
