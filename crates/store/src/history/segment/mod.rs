//! One run of consecutive blocks, and the file that holds them.
//!
//! A segment grows at either end: upwards as blocks become final, downwards as a gap is filled.
//! When it is full it is *sealed*: its index is written, and gets its name only when both files are
//! synced. So a segment is either sealed and whole, or is read through when the history is opened.
//!
//! ```text
//! file  = frame("KSTL-BLK", version, FileHead), block, block, ...
//! block = tagged frame(StoredBlock)      the tag is FileHead.salt + its offset
//! ```
//!
//! A reader that meets damage searches for the next sound frame, and so passes through bytes that members
//! chose. The salt is secret so that they cannot put a frame there. Its tag makes the first block a second
//! copy of the salt.

pub(super) mod directory;
mod events;
pub(super) mod excerpt;
pub(super) mod piece;
pub(super) mod results;
pub(super) mod stored;

use std::{io, ops::Range};

use kestrel_types::{ClusterId, Digest, Header, Height, Term, Timestamp, codec};
use serde::{Deserialize, Serialize};

use super::{
    StoredBlock,
    files::{Serial, damaged},
};
use crate::{
    File, frame,
    version::{Format, other_version},
};

const FORMAT: Format = Format { kind: *b"KSTL-BLK", version: 3 };
/// Version 1 had no head, and this salt for every frame.
const VERSION_1_SALT: u64 = u64::from_le_bytes(*b"history1");
/// Where the first block's frame starts.
pub(super) const FILE_HEAD_BYTES: u32 = 60;

/// Makes the frames of a file of blocks unforgeable. It must be random, and never leaves the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 8]);

impl Salt {
    pub(super) fn tag(self, offset: usize) -> u64 {
        u64::from_le_bytes(self.0).wrapping_add(offset as u64)
    }

    /// The encoded block in the frame at this offset of a file, if that frame is sound.
    fn open(self, file: &[u8], offset: usize) -> Option<&[u8]> {
        Some(frame::split_tagged(&file[offset..], self.tag(offset))?.0)
    }
}

/// How a file of blocks begins.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FileHead {
    /// The cluster that wrote the file. A restore writes another's blocks.
    pub(super) cluster: ClusterId,
    pub(super) salt: Salt,
}

impl FileHead {
    pub(super) fn encode(&self) -> Vec<u8> {
        let bytes = FORMAT.encode(self);
        assert_eq!(bytes.len(), FILE_HEAD_BYTES as usize);
        bytes
    }

    /// The head of a file, unless it is damaged.
    pub(super) fn read(name: &str, file: &impl File) -> io::Result<Option<Self>> {
        Self::decode(name, &file.read_vec(0, FILE_HEAD_BYTES as usize)?)
    }

    /// The head at the front of `bytes`, unless it is damaged.
    fn decode(name: &str, bytes: &[u8]) -> io::Result<Option<Self>> {
        if frame::split(bytes, VERSION_1_SALT).is_some() {
            return Err(other_version(name, 1, FORMAT.version));
        }
        frame::split(bytes, 0).map(|(payload, _)| FORMAT.decode(name, payload)).transpose()
    }
}

/// Who made a block. That of a file's highest block shows which timeline the whole file is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The start of the cluster's id. The head of an index has no room for all of it.
    cluster: [u8; 8],
    pub(super) term: Term,
}

impl Origin {
    pub(super) fn of(header: &Header) -> Self {
        Self { cluster: header.cluster.0.0.as_chunks().0[0], term: header.term }
    }

    pub(super) fn is_of(self, cluster: ClusterId) -> bool {
        cluster.0.0.starts_with(&self.cluster)
    }
}

/// Which blocks a segment holds. It is never empty.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) serial: Serial,
    pub(super) first: Height,
    pub(super) last: Height,
    pub(super) first_time: Timestamp,
    pub(super) last_time: Timestamp,
    pub(super) last_origin: Origin,
    /// The hash that the first block names as its parent's, and that of the last block.
    pub(super) parent: Digest,
    pub(super) last_hash: Digest,
    /// Where the last block's frame starts, and its checksum.
    last_frame: (u32, u32),
    /// The size of the file of blocks.
    pub(super) bytes: u32,
    pub(super) salt: Salt,
}

impl Summary {
    /// That of a segment whose file has only its head, and whose first block will have this header.
    pub(super) fn starting_with(serial: Serial, salt: Salt, header: &Header) -> Self {
        let (Header { height, time, .. }, last_origin) = (*header, Origin::of(header));
        Self {
            serial,
            first: height,
            last: height,
            first_time: time,
            last_time: time,
            last_origin,
            parent: header.parent,
            last_hash: header.hash(),
            last_frame: (0, 0),
            bytes: FILE_HEAD_BYTES,
            salt,
        }
    }

    pub(super) fn blocks(&self) -> u64 {
        self.last.above(self.first) + 1
    }

    pub(super) fn adjoins(&self, height: Height) -> bool {
        height == self.last.next() || height.next() == self.first
    }

    /// Whether the `next` segment begins with the child of its last block, and ends in the same term.
    pub(super) fn is_continued_by(&self, next: &Self) -> bool {
        (self.last.next(), self.last_hash, self.last_origin)
            == (next.first, next.parent, next.last_origin)
    }

    /// The heights, times and hashes of both, with the files of the `next`.
    pub(super) fn joined(&self, next: &Self) -> Self {
        Self { first: self.first, first_time: self.first_time, parent: self.parent, ..*next }
    }

    /// Whether this is the file of blocks that it was made from. Another timeline's may be as long.
    pub(super) fn describes(&self, blocks: &impl File) -> io::Result<bool> {
        let (offset, checksum) = self.last_frame;
        Ok(blocks.size()? == self.bytes.into()
            && u64::from(offset) + frame::HEADER_BYTES as u64 <= self.bytes.into()
            && frame::stated_checksum(&blocks.read_vec(offset.into(), frame::HEADER_BYTES)?)
                == checksum)
    }

    /// Takes in a block at one end.
    pub(super) fn extend(&mut self, header: &Header, at: Placement) {
        let Header { height, time, .. } = *header;
        if height >= self.last {
            self.last_frame = (self.bytes, at.checksum);
            (self.last, self.last_time, self.last_origin) = (height, time, Origin::of(header));
            self.last_hash = header.hash();
        } else {
            (self.first, self.first_time, self.parent) = (height, time, header.parent);
        }
        self.bytes += at.length;
    }
}

/// The place and the shape of a block's frame.
#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub(super) offset: u32,
    pub(super) length: u32,
    /// Where in the frame the block's own bytes start.
    pub(super) bytes_start: u32,
    checksum: u32,
}

impl Placement {
    fn of(block: &StoredBlock, offset: u32, whole: &[u8]) -> Self {
        let (length, checksum) = (whole.len(), frame::stated_checksum(whole));
        Self {
            offset,
            length: length as u32,
            bytes_start: (length - block.bytes_from_end()) as u32,
            checksum,
        }
    }
}

/// Replaces `bytes` with the frame of a block that will lie at `offset`.
pub(super) fn encode_block(
    block: &StoredBlock,
    salt: Salt,
    offset: u32,
    bytes: &mut Vec<u8>,
) -> Placement {
    let tag = salt.tag(offset as usize);
    bytes.clear();
    frame::append_tagged(bytes, tag, |bytes| codec::encode_into(block, bytes));
    Placement::of(block, offset, bytes)
}

/// The block of this height, whose frame should start at `offset`.
pub(super) fn read_block(
    file: &impl File,
    salt: Salt,
    offset: u32,
    height: Height,
) -> io::Result<StoredBlock> {
    let block = frame::read_tagged(file, offset.into(), salt.tag(offset as usize))?;
    block.filter(|block: &StoredBlock| block.header.height == height).ok_or_else(damaged)
}

/// A file of blocks that has been searched for its sound frames.
pub(super) struct Scan<'a> {
    bytes: &'a [u8],
    /// Unless it is damaged.
    pub(super) head: Option<FileHead>,
    frames: Vec<Range<usize>>,
}

impl<'a> Scan<'a> {
    /// The salt is the head's, or else the first block's, or else the one that is `usual` on this disk.
    pub(super) fn of(name: &str, bytes: &'a [u8], usual: Option<Salt>) -> io::Result<Self> {
        let (head, mut offset) = (FileHead::decode(name, bytes)?, FILE_HEAD_BYTES as usize);
        let of_first_block = bytes
            .get(offset..)
            .and_then(frame::stated_tag)
            .map(|tag| Salt(tag.wrapping_sub(offset as u64).to_le_bytes()))
            .filter(|salt| salt.open(bytes, offset).is_some());
        let salt = head.map(|head| head.salt).or(of_first_block).or(usual);
        let mut frames = Vec::new();
        while let Some(salt) = salt.filter(|_| offset < bytes.len()) {
            let Some(block) = salt.open(bytes, offset) else {
                offset += 1;
                continue;
            };
            let end = offset + frame::TAGGED_HEADER_BYTES + block.len();
            frames.push(offset..end);
            offset = end;
        }
        Ok(Self { bytes, head, frames })
    }

    /// For each sound frame, its block if this build can decode that.
    pub(super) fn blocks(&self) -> impl Iterator<Item = Option<(StoredBlock, Placement)>> {
        self.frames.iter().map(|frame| {
            let whole = &self.bytes[frame.clone()];
            let block = codec::decode(&whole[frame::TAGGED_HEADER_BYTES..]).ok()?;
            let placement = Placement::of(&block, frame.start as u32, whole);
            Some((block, placement))
        })
    }

    /// All of the file but its sound head and these frames, which are in order.
    pub(super) fn bytes_besides(&self, frames: impl Iterator<Item = Placement>) -> Vec<u8> {
        let (mut rest, mut from) = (Vec::new(), self.head.map_or(0, |_| FILE_HEAD_BYTES as usize));
        for at in frames {
            rest.extend(&self.bytes[from..at.offset as usize]);
            from = (at.offset + at.length) as usize;
        }
        rest.extend(self.bytes.get(from..).unwrap_or_default());
        rest
    }

    /// Whether the file is made of whole frames, several, of which none passes its checksum. Damage
    /// hardly ever looks like that, and a build that computes checksums differently always does.
    pub(super) fn fails_every_checksum(&self) -> bool {
        let mut rest = self.bytes;
        let lengths = Vec::from_iter(std::iter::from_fn(|| {
            let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
            rest.split_off(..frame::HEADER_BYTES + length).map(|_| length)
        }));
        self.head.is_none() && self.frames.is_empty() && lengths.len() > 1 && !lengths.contains(&0)
    }
}
