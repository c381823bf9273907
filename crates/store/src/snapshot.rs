//! Snapshot files: the ledger's state at one header, as a manifest and the chunks that it lists.
//!
//! ```text
//! ┌───────────────────────────────────────┬───────────────────────────┬─────────────────────────┐
//! │ frame("KSTL-SNP", version, Summary)   │ frame(chunk), ...         │ frame(offsets u64 LE)   │
//! └───────────────────────────────────────┴───────────────────────────┴─────────────────────────┘
//! ```
//!
//! Chunks lie in the order in which they came, each salted with its index plus one, and the last
//! frame says where. What they mean is the ledger's business. A file gets its name only once it is
//! whole and durable. A draft lacks the last frame, so there a chunk is known by the salt that fits.

use std::io;

use bytes::Bytes;
use kestrel_types::{Finality, Header, Height};
use serde::{Deserialize, Serialize};

use crate::{Disk, File, frame, version::Format};

const FORMAT: Format = Format { kind: *b"KSTL-SNP", version: 1 };
const PREFIX: &str = "snapshot-";
const OFFSETS_SALT: u64 = u64::MAX;

/// Why a snapshot's header can be believed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchor {
    /// The cluster was founded on it.
    Genesis(Header),
    /// A majority certified it.
    Certified(Finality),
}

impl Anchor {
    /// The header whose state the snapshot holds.
    pub fn header(&self) -> &Header {
        match self {
            Self::Genesis(header) | Self::Certified(Finality { header, .. }) => header,
        }
    }

    /// The proof, unless this is the genesis.
    pub fn finality(&self) -> Option<&Finality> {
        match self {
            Self::Genesis(_) => None,
            Self::Certified(finality) => Some(finality),
        }
    }
}

/// All of a snapshot but its chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Its header.
    pub anchor: Anchor,
    /// Ties the chunks to the header's state digest.
    pub manifest: Bytes,
    /// How many chunks there are.
    pub chunks: u32,
}

/// The name of a replica's snapshot at this height.
pub fn name(height: Height) -> String {
    format!("{PREFIX}{:020}", height.0)
}

/// The heights of a replica's snapshots, lowest first.
pub fn heights(disk: &impl Disk) -> io::Result<Vec<Height>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect())
}

/// A snapshot being written.
pub struct Draft<D: Disk> {
    disk: D,
    name: String,
    file: D::File,
    /// Zero for a chunk that has not come.
    offsets: Vec<u64>,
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

    /// Takes up the draft of the same state that a crash left under this name, or else begins one
    /// that a crash will leave. The chunks that it holds are yet to be [recovered](Self::recover).
    ///
    /// All that is taken up is written again in its place, since after a failed sync Linux shows
    /// bytes that are not on the disk, and that no later sync would put there.
    pub fn resume(disk: &D, name: &str, summary: &Summary) -> io::Result<Self> {
        // Peers prove one header with different signatures.
        let is_same = |head: &Vec<u8>| {
            FORMAT.decode::<Summary>(name, head).ok().flatten().is_some_and(|left| {
                (left.anchor.header(), &left.manifest, left.chunks)
                    == (summary.anchor.header(), &summary.manifest, summary.chunks)
            })
        };
        if disk.list()?.iter().any(|found| found == name)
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
        let lacking = (0..).zip(&self.offsets).filter(|(_, offset)| **offset == 0);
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
        self.offsets[index as usize] = self.written_bytes;
        for slice in bytes.chunks(sync_bytes) {
            self.write(slice)?;
            if self.written_bytes - self.synced_bytes >= sync_bytes as u64 {
                self.file.sync()?;
                self.synced_bytes = self.written_bytes;
            }
        }
        Ok(())
    }

    /// Makes the file durable under its real name. Every chunk must have been added.
    pub fn publish(mut self, name: &str) -> io::Result<()> {
        assert!(!self.offsets.contains(&0) && !self.is_recovering, "a snapshot lacks a chunk");
        let mut bytes = Vec::new();
        frame::append_with(&mut bytes, OFFSETS_SALT, |bytes| {
            bytes.extend(self.offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        });
        self.write(&bytes)?;
        self.file.sync()?;
        self.disk.rename(&self.name, name)?;
        self.disk.sync()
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
            offsets: vec![0; summary.chunks as usize],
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

fn chunk_salt(index: u32) -> u64 {
    u64::from(index) + 1
}

/// A snapshot open for reading. It stays readable after its name is removed.
pub struct SnapshotFile<D: Disk> {
    file: D::File,
    summary: Summary,
    offsets: Vec<u64>,
}

impl<D: Disk> SnapshotFile<D> {
    /// Opens a snapshot, unless its summary or its offsets are damaged.
    pub fn open(disk: &D, name: &str) -> io::Result<Option<Self>> {
        let file = disk.open(name)?;
        let Some(head) = frame::read(&file, 0, 0)? else { return Ok(None) };
        let Some(summary) = FORMAT.decode::<Summary>(name, &head)? else { return Ok(None) };
        let table_bytes = u64::from(summary.chunks) * size_of::<u64>() as u64;
        let start = file.size()?.saturating_sub(frame::HEADER_BYTES as u64 + table_bytes);
        let table = frame::read(&file, start, OFFSETS_SALT)?;
        Ok(table.filter(|table| table.len() as u64 == table_bytes).map(|table| {
            let offsets = table.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
            Self { file, summary, offsets }
        }))
    }

    /// What it holds.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// The bare file.
    pub fn into_file(self) -> D::File {
        self.file
    }

    /// A chunk, unless it is damaged or there is none with this index.
    pub fn chunk(&self, index: u32) -> io::Result<Option<Vec<u8>>> {
        let offset = self.offsets.get(index as usize);
        offset.map_or(Ok(None), |&offset| frame::read(&self.file, offset, chunk_salt(index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimDisk;

    const CHUNKS: [&[u8]; 3] = [b"first", b"", b"the third and longest"];

    fn summary() -> Summary {
        Summary { anchor: Anchor::Genesis(Header::default()), manifest: "list".into(), chunks: 3 }
    }

    fn write(disk: &SimDisk) -> io::Result<()> {
        let mut draft = Draft::create(disk, "draft", &summary())?;
        [2, 0, 1].into_iter().try_for_each(|index| draft.add(index, CHUNKS[index as usize], 16))?;
        draft.publish(&name(Height(5)))
    }

    fn read(disk: &SimDisk) -> Option<Vec<Vec<u8>>> {
        let file = SnapshotFile::open(disk, &name(Height(5))).unwrap()?;
        assert_eq!((file.summary(), file.chunk(3).unwrap()), (&summary(), None));
        (0..3).map(|index| file.chunk(index).unwrap()).collect()
    }

    #[test]
    fn a_snapshot_that_has_its_name_is_whole() {
        for (operations, seed) in (0..40).flat_map(|at| (0..20).map(move |seed| (at, seed))) {
            let disk = SimDisk::new();
            disk.fail_after(operations);
            let published = write(&disk).is_ok();
            disk.lose_power(seed);
            if published || heights(&disk).unwrap() == [Height(5)] {
                assert_eq!(read(&disk).unwrap(), CHUNKS);
            }
        }
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let sound = SimDisk::new();
        write(&sound).unwrap();
        for bit in 0..sound.used_bytes() * 8 {
            let disk = sound.copy();
            disk.flip_bit(&name(Height(5)), bit);
            assert_eq!(read(&disk), None, "{bit}");
        }
    }

    #[test]
    fn the_format_is_pinned() {
        let disk = SimDisk::new();
        write(&disk).unwrap();
        let bytes = disk.read("snapshot-00000000000000000005").unwrap().unwrap();
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "58b85c75d5807ec8");
    }
}
