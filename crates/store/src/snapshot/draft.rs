//! Writing one layer.

use std::io;

use kestrel_types::{Timeline, codec};

use super::{
    layer::{Entry, FORMAT, TIMELINE_SALT, Table, chunk_salt},
    stack::SnapshotFile,
    summary::Summary,
};
use crate::{Disk, File, frame};

/// A snapshot being written.
pub struct Draft<D: Disk> {
    disk: D,
    name: String,
    file: D::File,
    table: Table,
    written_bytes: u64,
    synced_bytes: u64,
    /// Whether the file may hold chunks of an earlier life beyond `written_bytes`.
    is_recovering: bool,
}

impl<D: Disk> Draft<D> {
    /// Begins a file under this provisional name.
    pub fn create(disk: &D, name: &str, summary: &Summary) -> io::Result<Self> {
        let mut draft = Self::blank(disk, name, disk.create(name)?, summary);
        draft.write(&FORMAT.encode(summary))?;
        Ok(draft)
    }

    /// Lets the file hold [deltas](Self::add_delta) against the chunks of `parent`.
    #[must_use]
    pub fn above(mut self, parent: &SnapshotFile<D>) -> Self {
        self.table.parent = Some(parent.height());
        self
    }

    /// Takes up the draft of the same state that a crash left under this name, or else begins one
    /// that a crash will leave. The chunks that it holds are yet to be [recovered](Self::recover).
    ///
    /// All that is taken up is written again in its place, since after a failed sync Linux shows
    /// bytes that are not on the disk, and that no later sync would put there.
    pub fn resume(disk: &D, name: &str, summary: &Summary) -> io::Result<Self> {
        // Peers prove one header with different signatures.
        let is_same = |head: &Vec<u8>| {
            FORMAT.decode::<Summary>(name, head).is_ok_and(|left| {
                (left.anchor.header(), &left.manifest, left.chunks)
                    == (summary.anchor.header(), &summary.manifest, summary.chunks)
            })
        };
        if disk.list_loose()?.iter().any(|found| found == name)
            && let file = disk.open(name)?
            && let Some(head) = frame::read(&file, 0, 0)?.filter(is_same)
        {
            let mut draft = Self { is_recovering: true, ..Self::blank(disk, name, file, summary) };
            let mut bytes = Vec::new();
            frame::append_with(&mut bytes, 0, |bytes| bytes.extend(head));
            return draft.write(&bytes).map(|()| draft);
        }
        let draft = Self::create(disk, name, summary)?;
        disk.sync().map(|()| draft)
    }

    /// Whether [`recover`](Self::recover) has more to do. Nothing may be added until it has not.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Shows `verify` the next chunk that was left in the file, and returns its index and size if it
    /// passes. The file is cut at the first that is torn, damaged or refused.
    pub fn recover(
        &mut self,
        sync_bytes: usize,
        verify: impl FnOnce(u32, &[u8]) -> bool,
    ) -> io::Result<Option<(u32, usize)>> {
        // Chunks are asked for in order, so one of the first few fits.
        let lacking = (0..).zip(&self.table.entries).filter(|(_, entry)| !entry.is_written());
        let salts = lacking.map(|(index, _)| chunk_salt(index));
        let found = frame::read_any(&self.file, self.written_bytes, salts)?;
        let found = found.map(|(salt, chunk)| ((salt - chunk_salt(0)) as u32, chunk));
        let Some((index, chunk)) = found.filter(|(index, chunk)| verify(*index, chunk)) else {
            self.is_recovering = false;
            return self.file.resize(self.written_bytes).map(|()| None);
        };
        self.add(index, &chunk, sync_bytes).map(|()| Some((index, chunk.len())))
    }

    /// Writes a chunk, and syncs after every `sync_bytes` so that no other sync on the same device
    /// ever waits behind more than that.
    pub fn add(&mut self, index: u32, chunk: &[u8], sync_bytes: usize) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(frame::HEADER_BYTES + chunk.len());
        frame::append_with(&mut bytes, chunk_salt(index), |bytes| bytes.extend_from_slice(chunk));
        self.table.entries[index as usize] =
            Entry { offset: self.written_bytes, bytes: chunk.len() as u32, below: None };
        for slice in bytes.chunks(sync_bytes) {
            self.write(slice)?;
            if self.written_bytes - self.synced_bytes >= sync_bytes as u64 {
                self.file.sync()?;
                self.synced_bytes = self.written_bytes;
            }
        }
        Ok(())
    }

    /// The same for a chunk that is the parent's chunk number `below`, followed by `delta`.
    pub fn add_delta(
        &mut self,
        index: u32,
        below: u32,
        delta: &[u8],
        sync_bytes: usize,
    ) -> io::Result<()> {
        assert!(self.table.parent.is_some(), "a delta needs a parent");
        self.add(index, delta, sync_bytes)?;
        self.table.entries[index as usize].below = Some(below);
        Ok(())
    }

    /// Lets the system's cache drop all that has been synced.
    pub fn evict(&self) {
        self.file.evict(0..self.synced_bytes);
    }

    /// Makes the file durable under its real name. Every chunk must have been added.
    pub fn publish(mut self, name: &str) -> io::Result<()> {
        let is_whole = self.table.entries.iter().all(Entry::is_written) && !self.is_recovering;
        assert!(is_whole, "a snapshot lacks a chunk");
        self.write(&self.table.encode())?;
        self.file.sync()?;
        self.disk.rename(&self.name, name)?;
        self.disk.sync()
    }

    /// Likewise, and notes the timeline that the replica is in, unless that is the first.
    pub fn publish_in(mut self, timeline: &Timeline, name: &str) -> io::Result<()> {
        if *timeline != Timeline::default() {
            let mut bytes = Vec::new();
            frame::append_with(&mut bytes, TIMELINE_SALT, |bytes| {
                codec::encode_into(timeline, bytes)
            });
            self.write(&bytes)?;
        }
        self.publish(name)
    }

    /// Removes what was written.
    pub fn abandon(self) -> io::Result<()> {
        self.disk.remove(&self.name)
    }

    fn blank(disk: &D, name: &str, file: D::File, summary: &Summary) -> Self {
        Self {
            disk: disk.clone(),
            name: name.into(),
            file,
            table: Table { parent: None, entries: vec![Entry::default(); summary.chunks as usize] },
            written_bytes: 0,
            synced_bytes: 0,
            is_recovering: false,
        }
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.written_bytes, bytes)?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }
}
