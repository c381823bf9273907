//! The names and the format of a snapshot's files.
//!
//! ```text
//! ┌───────────────────────────────────────┬───────────────────────────┬──────────────┐
//! │ frame("KSTL-SNP", version, Summary)   │ frame(chunk or delta) ... │ frame(table) │
//! └───────────────────────────────────────┴───────────────────────────┴──────────────┘
//!
//! table:  parent's height u64, then for each chunk:  offset u64, length u32, parent's chunk u32
//! ```
//!
//! Numbers are little-endian, and all ones stand for none. Chunks lie in the order in which they
//! came, each salted with its index plus one. A draft lacks the table, so there a chunk is known by
//! the salt that fits.
//!
//! After a recovery, a replica's own snapshot has a `frame(Timeline)` between its last chunk and its table.

use std::io;

use kestrel_types::{Height, Timeline, codec};

use super::summary::Summary;
use crate::{Disk, File, frame, version::Format};

pub(super) const FORMAT: Format = Format { kind: *b"KSTL-SNP", version: 5 };
const PREFIX: &str = "snapshot-";
const LOWER_PREFIX: &str = "snapshot-layer-";
const TABLE_SALT: u64 = u64::MAX;
pub(super) const TIMELINE_SALT: u64 = u64::MAX - 1;
const ENTRY_BYTES: usize = 16;

/// The name of a replica's snapshot at this height.
pub fn name(height: Height) -> String {
    format!("{PREFIX}{:020}", height.0)
}

/// The heights of a replica's snapshots, lowest first.
pub fn heights(disk: &impl Disk) -> io::Result<Vec<Height>> {
    Ok(disk
        .list_loose()?
        .iter()
        .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok())
        .collect())
}

/// The name that a snapshot's file takes when it is only a lower layer of a later one.
pub(super) fn lower_name(height: Height) -> String {
    format!("{LOWER_PREFIX}{:020}", height.0)
}

/// The height in either kind of name.
pub(super) fn height_in(name: &str) -> Option<Height> {
    name.strip_prefix(LOWER_PREFIX).or_else(|| name.strip_prefix(PREFIX))?.parse().ok()
}

pub(super) fn chunk_salt(index: u32) -> u64 {
    u64::from(index) + 1
}

/// Where a layer holds one chunk.
#[derive(Clone, Copy, Default)]
pub(super) struct Entry {
    pub(super) offset: u64,
    pub(super) bytes: u32,
    /// For a delta, the index of the parent's chunk that it follows.
    pub(super) below: Option<u32>,
}

impl Entry {
    /// The summary comes first, so no chunk lies at 0.
    pub(super) fn is_written(&self) -> bool {
        self.offset != 0
    }

    fn encode(&self) -> [u8; ENTRY_BYTES] {
        let (bytes, below) = (u128::from(self.bytes), u128::from(self.below.unwrap_or(u32::MAX)));
        (u128::from(self.offset) | bytes << 64 | below << 96).to_le_bytes()
    }

    fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let packed = u128::from_le_bytes(*bytes);
        let below = Some((packed >> 96) as u32).filter(|below| *below != u32::MAX);
        Self { offset: packed as u64, bytes: (packed >> 64) as u32, below }
    }
}

/// A layer's last frame.
pub(super) struct Table {
    pub(super) parent: Option<Height>,
    pub(super) entries: Vec<Entry>,
}

impl Table {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::append_with(&mut bytes, TABLE_SALT, |bytes| {
            bytes.extend(self.parent.map_or(u64::MAX, |parent| parent.0).to_le_bytes());
            bytes.extend(self.entries.iter().flat_map(Entry::encode));
        });
        bytes
    }

    fn read(file: &impl File, chunks: u32) -> io::Result<Option<Self>> {
        let length = size_of::<u64>() as u64 + u64::from(chunks) * ENTRY_BYTES as u64;
        let start = file.size()?.saturating_sub(frame::HEADER_BYTES as u64 + length);
        let bytes = frame::read(file, start, TABLE_SALT)?.filter(|it| it.len() as u64 == length);
        Ok(bytes.as_deref().and_then(<[u8]>::split_first_chunk).map(|(parent, entries)| Self {
            parent: Some(Height(u64::from_le_bytes(*parent))).filter(|it| it.0 != u64::MAX),
            entries: entries.as_chunks().0.iter().map(Entry::decode).collect(),
        }))
    }
}

/// One file, open for reading.
pub(super) struct Layer<F> {
    pub(super) height: Height,
    pub(super) file: F,
    pub(super) table: Table,
}

impl<F: File> Layer<F> {
    /// Opens a file, unless its summary or its table is damaged.
    pub(super) fn open(
        disk: &impl Disk<File = F>,
        name: &str,
    ) -> io::Result<Option<(Self, Summary)>> {
        let file = disk.open(name)?;
        let Some(head) = frame::read(&file, 0, 0)? else { return Ok(None) };
        let summary: Summary = FORMAT.decode(name, &head)?;
        let height = summary.anchor.header().height;
        let table = Table::read(&file, summary.chunks)?;
        let table = table.filter(|table| table.parent.is_none_or(|parent| parent < height));
        Ok(table.map(|table| (Self { height, file, table }, summary)))
    }

    /// The timeline that follows its chunks, if there is a sound one.
    pub(super) fn timeline(&self) -> io::Result<Option<Timeline>> {
        let end = |it: &Entry| it.offset + frame::HEADER_BYTES as u64 + u64::from(it.bytes);
        let offset = self.table.entries.iter().map(end).max().unwrap_or(0);
        Ok(frame::read(&self.file, offset, TIMELINE_SALT)?.and_then(|it| codec::decode(&it).ok()))
    }

    /// Opens the layer at this height, unless it is missing or damaged. It still has its first name
    /// if a crash came between publishing its child and renaming it.
    pub(super) fn find(disk: &impl Disk<File = F>, height: Height) -> io::Result<Option<Self>> {
        for name in [name(height), lower_name(height)] {
            match Self::open(disk, &name) {
                Ok(Some((layer, _))) if layer.height == height => return Ok(Some(layer)),
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }
}
