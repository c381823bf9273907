//! One run of consecutive blocks, and the file that holds them.
//!
//! A segment grows at either end: upwards as blocks become final, downwards as a gap is filled.
//! When it is full it is *sealed*: its index is written, and gets its name only when both files are
//! synced. So a segment is either sealed and whole, or is read through when the history is opened.

use std::io;

use kestrel_types::{ClusterId, Header, Height, Term, Timestamp, codec};
use serde::{Deserialize, Serialize};

use super::{
    StoredBlock,
    files::{Serial, damaged},
};
use crate::{File, frame};

const BLOCK_SALT: u64 = u64::from_le_bytes(*b"history1");

/// Who made a block. That of a file's highest block shows which timeline the whole file is of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
    /// Where the last block's frame starts, and its checksum.
    last_frame: (u32, u32),
    /// The size of the file of blocks.
    pub(super) bytes: u32,
}

impl Summary {
    /// That of a segment whose file is still empty, and whose first block will have this header.
    pub(super) fn starting_with(serial: Serial, header: &Header) -> Self {
        let (Header { height, time, .. }, last_origin) = (*header, Origin::of(header));
        Self {
            serial,
            first: height,
            last: height,
            first_time: time,
            last_time: time,
            last_origin,
            last_frame: (0, 0),
            bytes: 0,
        }
    }

    pub(super) fn blocks(&self) -> u64 {
        self.last.above(self.first) + 1
    }

    pub(super) fn adjoins(&self, height: Height) -> bool {
        height == self.last.next() || height.next() == self.first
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
        } else {
            (self.first, self.first_time) = (height, time);
        }
        self.bytes += at.length;
    }
}

/// The shape of a block's frame.
#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub(super) length: u32,
    /// Where in the frame the block's own bytes start.
    pub(super) bytes_start: u32,
    checksum: u32,
}

impl Placement {
    fn of(block: &StoredBlock, whole: &[u8]) -> Self {
        let (length, checksum) = (whole.len(), frame::stated_checksum(whole));
        Self {
            length: length as u32,
            bytes_start: (length - block.bytes_from_end()) as u32,
            checksum,
        }
    }
}

/// Replaces `bytes` with a block's frame.
pub(super) fn encode_block(block: &StoredBlock, bytes: &mut Vec<u8>) -> Placement {
    bytes.clear();
    frame::append(bytes, BLOCK_SALT, block);
    Placement::of(block, bytes)
}

/// The block of this height, whose frame should start at `offset`.
pub(super) fn read_block(file: &impl File, offset: u32, height: Height) -> io::Result<StoredBlock> {
    let payload = frame::read(file, offset.into(), BLOCK_SALT)?;
    let block = payload.and_then(|payload| codec::decode::<StoredBlock>(&payload).ok());
    block.filter(|block| block.header.height == height).ok_or_else(damaged)
}

/// For each frame of a file of blocks, its block if it is sound.
pub(super) fn scan(bytes: &[u8]) -> impl Iterator<Item = Option<(StoredBlock, Placement)>> {
    frames(bytes).map(|whole| {
        let (block, _) = frame::decode(whole, BLOCK_SALT)?;
        let placement = Placement::of(&block, whole);
        Some((block, placement))
    })
}

/// Whether a frame passes its checksum, and yet this build cannot decode it.
pub(super) fn has_unreadable_block(bytes: &[u8]) -> bool {
    let mut sound = frames(bytes).filter_map(|whole| frame::split(whole, BLOCK_SALT));
    sound.any(|(it, _)| codec::decode::<StoredBlock>(it).ok().and_then(|it| it.decode()).is_none())
}

/// Whether the file is made of whole frames, several, of which none passes its checksum. Damage
/// hardly ever looks like that, and a build that computes checksums differently always does.
pub(super) fn fails_every_checksum(bytes: &[u8]) -> bool {
    let fails = |whole: &[u8]| {
        whole.len() > frame::HEADER_BYTES && frame::split(whole, BLOCK_SALT).is_none()
    };
    frames(bytes).all(fails) && frames(bytes).nth(1).is_some()
}

/// An unsound frame is stepped over, in the hope that its length was spared.
fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*bytes.first_chunk()?);
        bytes.split_off(..frame::HEADER_BYTES + length as usize)
    })
}
