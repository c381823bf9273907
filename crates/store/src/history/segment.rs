//! One run of consecutive blocks, and its two files.
//!
//! A segment grows at either end: upwards as blocks become final, downwards as a gap is filled.
//! Its index is in memory until it is full, and is then written out a slice at a time. The index
//! file gets its name only when both files are synced, so a segment is either sealed and whole, or
//! is read through when the history is opened.

use std::io;

use kestrel_types::{Executed, Header, Height, Timestamp, codec};
use serde::{Deserialize, Serialize};

use super::{StoredBlock, index::Index};
use crate::{Disk, File, frame};

const BLOCK_SALT: u64 = u64::from_le_bytes(*b"history1");
/// How much is left unwritten in the operating system's cache. A sync of the log may have to wait
/// for this much.
const WRITE_BEHIND_BYTES: u64 = 256 << 10;

/// The error for bytes that are not what was written.
pub(super) fn damaged() -> io::Error {
    io::ErrorKind::InvalidData.into()
}

/// Whether the error tells of a file's contents, rather than of the machine's state.
pub(super) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// Names a segment. One that loses blocks takes a new serial, so no reader is left with the old
/// summary and the new index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Serial(pub(super) u64);

impl Serial {
    /// The segment that a file belongs to.
    pub(super) fn of_file(name: &str) -> Option<Self> {
        name.strip_prefix("history-")?.split_once('.')?.0.parse().ok().map(Self)
    }

    pub(super) fn blocks_file(self) -> String {
        format!("history-{:010}.blocks", self.0)
    }

    pub(super) fn index_file(self) -> String {
        format!("history-{:010}.index", self.0)
    }

    pub(super) fn draft_file(self) -> String {
        format!("history-{:010}.draft", self.0)
    }
}

/// All that stays in memory of a sealed segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) serial: Serial,
    pub(super) first: Height,
    pub(super) last: Height,
    pub(super) first_time: Timestamp,
    pub(super) last_time: Timestamp,
    /// The size of the file of blocks.
    pub(super) bytes: u32,
    pub(super) buckets: u32,
}

impl Summary {
    pub(super) fn blocks(&self) -> u64 {
        self.last.above(self.first) + 1
    }

    pub(super) fn adjoins(&self, height: Height) -> bool {
        height == self.last.next() || height.next() == self.first
    }
}

/// A segment as readers see it. It is never empty.
pub(super) struct Segment {
    pub(super) summary: Summary,
    /// `None` once it is sealed.
    pub(super) index: Option<Box<Index>>,
    /// The size of the index file.
    pub(super) index_bytes: u64,
}

impl Segment {
    /// A segment of one block, whose frame is `length` bytes long.
    pub(super) fn new(serial: Serial, mut index: Index, executed: &Executed, length: u32) -> Self {
        let Header { height, time, .. } = executed.header;
        let summary = Summary {
            serial,
            first: height,
            last: height,
            first_time: time,
            last_time: time,
            bytes: length,
            buckets: index.buckets(),
        };
        index.add(&summary, executed, 0);
        Self { summary, index: Some(Box::new(index)), index_bytes: 0 }
    }

    /// Takes in an adjoining block, whose frame has been added to the file.
    pub(super) fn extend(&mut self, executed: &Executed, length: u32) {
        let (summary, Header { height, time, .. }) = (&mut self.summary, executed.header);
        if height > summary.last {
            (summary.last, summary.last_time) = (height, time);
        } else {
            (summary.first, summary.first_time) = (height, time);
        }
        let index = self.index.as_mut().expect("a sealed segment does not grow");
        index.add(summary, executed, summary.bytes);
        summary.bytes += length;
    }

    pub(super) fn bytes(&self) -> u64 {
        u64::from(self.summary.bytes) + self.index_bytes
    }
}

/// Appends a block's frame to `bytes`.
pub(super) fn encode_block(block: &StoredBlock, bytes: &mut Vec<u8>) {
    frame::append(bytes, BLOCK_SALT, block);
}

/// The block of this height, whose frame should start at `offset`.
pub(super) fn read_block(file: &impl File, offset: u32, height: Height) -> io::Result<StoredBlock> {
    let payload = frame::read(file, offset.into(), BLOCK_SALT)?;
    let block = payload.and_then(|payload| codec::decode::<StoredBlock>(&payload).ok());
    block.filter(|block| block.header.height == height).ok_or_else(damaged)
}

/// The length of each frame of a file of blocks, and its block if it is sound. An unsound frame is
/// stepped over, in the hope that its length was spared.
pub(super) fn scan(mut bytes: &[u8]) -> impl Iterator<Item = (u32, Option<StoredBlock>)> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*bytes.first_chunk()?);
        let (whole, rest) = bytes.split_at_checked(frame::HEADER_BYTES + length as usize)?;
        bytes = rest;
        Some((whole.len() as u32, frame::decode(whole, BLOCK_SALT).map(|(block, _)| block)))
    })
}

/// A file that is only added to, and that trickles out to the disk without being waited for.
pub(super) struct Appender<F> {
    file: F,
    size: u64,
    /// The operating system has been told to write this much.
    handed_over: u64,
    synced: bool,
}

impl<F: File> Appender<F> {
    /// Goes on from the end of a synced or empty file.
    pub(super) fn new(file: F, size: u64) -> Self {
        Self { file, size, handed_over: size, synced: true }
    }

    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.size, bytes)?;
        self.size += bytes.len() as u64;
        self.synced = false;
        let ripe = self.size - self.size % WRITE_BEHIND_BYTES;
        if ripe > self.handed_over {
            self.file.start_sync(self.handed_over..ripe);
            self.handed_over = ripe;
        }
        Ok(())
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        if !self.synced {
            self.file.sync()?;
            self.synced = true;
        }
        Ok(())
    }
}

/// The writer's hold on a segment that is not sealed.
pub(super) struct Unsealed<F> {
    pub(super) summary: Summary,
    pub(super) blocks: Appender<F>,
    /// The index file so far, and the first bucket that it lacks.
    draft: Option<(Appender<F>, u32)>,
}

impl<F: File> Unsealed<F> {
    pub(super) fn new(summary: Summary, blocks: Appender<F>) -> Self {
        Self { summary, blocks, draft: None }
    }

    /// Writes another slice of the index, and says whether that was the last.
    pub(super) fn write_index_slice(
        &mut self,
        disk: &impl Disk<File = F>,
        index: &Index,
    ) -> io::Result<bool> {
        let (summary, mut bytes) = (&self.summary, Vec::new());
        let (draft, bucket) = match &mut self.draft {
            Some(draft) => draft,
            none => {
                index.encode_tables(summary, &mut bytes);
                none.insert((Appender::new(disk.create(&summary.serial.draft_file())?, 0), 0))
            }
        };
        while *bucket < summary.buckets && (bytes.len() as u64) < WRITE_BEHIND_BYTES {
            index.encode_bucket(summary.serial, *bucket as usize, &mut bytes);
            *bucket += 1;
        }
        draft.append(&bytes)?;
        Ok(*bucket == summary.buckets)
    }

    /// Syncs both files and names the index, whose size it returns.
    pub(super) fn seal(mut self, disk: &impl Disk) -> io::Result<u64> {
        let (mut draft, _) = self.draft.expect("the index is written before the seal");
        self.blocks.sync()?;
        draft.sync()?;
        disk.rename(&self.summary.serial.draft_file(), &self.summary.serial.index_file())?;
        Ok(draft.size)
    }
}
