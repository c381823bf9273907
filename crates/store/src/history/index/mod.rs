//! A segment's index: where its blocks are, which mention what, and where each request stands.
//!
//! It is kept in memory while the segment grows, and is then written a slice at a time. It holds
//! nothing that cannot be made again from the blocks.
//!
//! ```text
//! ┌──────┬─────────────────────┬─────────────────────┬──────────────────┬──────────┬──────────┐
//! │ Head │ u32 for each block: │ u32 for each block: │ frame Piece, ... │ table of │ table of │
//! │      │ where its frame is  │ a checksum of that  │                  │ Runs     │ Postings │
//! └──────┴─────────────────────┴─────────────────────┴──────────────────┴──────────┴──────────┘
//! ```
//!
//! The blocks' offsets and their checksums are little-endian. A segment that has payment ids has a
//! third table for them: see [`ids`].
//!
//! The [directories](Directory) of heavy blocks are frames among the pieces. If there is any, the file ends with eight
//! bytes for each block: the place of its directory, and a checksum of that, or zeros. Nothing in the head tells of
//! them, so release 0.4.0 reads such a file as it reads its own.

pub(super) mod ids;
pub(super) mod mentions;
pub(super) mod merge;
pub(super) mod runs;
pub(super) mod skip;
pub(super) mod table;

use std::{
    collections::{BTreeMap, VecDeque},
    io, vec,
};

use kestrel_types::{ClientId, Effect, Executed, Height};
use serde::{Deserialize, Serialize};

use super::{
    files::{Draft, HEAD_BYTES, IndexFile, Serial, damaged},
    index::{
        mentions::{Posting, Postings, Sorter},
        runs::{Run, Runs},
        skip::SkipIndex,
        table::{Root, TableWriter, Tables},
    },
    segment::{Placement, Summary, directory::Directory, piece::Piece},
};
use crate::{Disk, File, frame};

/// How many rows are written between two looks at the writer's queue: under a millisecond's work.
pub(super) const SLICE_ROWS: usize = 16 << 10;

/// What an index file is.
#[derive(Serialize, Deserialize)]
pub(super) enum Head {
    Segment(Summary, Tables),
    /// Such a file holds only the tables.
    Skip(SkipIndex),
    /// The same two, with a table of payment ids. Files without one keep the form of release 0.1.0.
    SegmentWithIds(Summary, Tables, Root),
    SkipWithIds(SkipIndex, Root),
}

/// An index file's head, once it has been read.
pub(super) enum Indexed {
    Segment(Summary, Tables),
    Skip(SkipIndex),
}

impl From<Indexed> for Head {
    fn from(head: Indexed) -> Self {
        match head {
            Indexed::Segment(summary, tables) => match tables.ids {
                Some(ids) => Self::SegmentWithIds(summary, tables, ids),
                None => Self::Segment(summary, tables),
            },
            Indexed::Skip(skip) => match skip.tables.ids {
                Some(ids) => Self::SkipWithIds(skip, ids),
                None => Self::Skip(skip),
            },
        }
    }
}

impl From<Head> for Indexed {
    fn from(head: Head) -> Self {
        let with = |tables, ids| Tables { ids: Some(ids), ..tables };
        match head {
            Head::Segment(summary, tables) => Self::Segment(summary, tables),
            Head::Skip(skip) => Self::Skip(skip),
            Head::SegmentWithIds(summary, tables, ids) => Self::Segment(summary, with(tables, ids)),
            Head::SkipWithIds(skip, ids) => {
                Self::Skip(SkipIndex { tables: with(skip.tables, ids), ..skip })
            }
        }
    }
}

pub(super) fn read_head(index: &IndexFile<impl File>) -> io::Result<Indexed> {
    index.head::<Head>().map(Into::into)
}

/// The index of a segment that is not sealed yet.
#[derive(Default)]
pub(super) struct Index {
    /// Where each block's frame starts, by height.
    offsets: VecDeque<u32>,
    /// As they will be in the file.
    pieces: Vec<u8>,
    /// The places among those of the heavy blocks' directories.
    directories: BTreeMap<Height, u32>,
    pub(super) runs: Runs,
    pub(super) postings: Postings,
    pub(super) ids: Postings,
}

fn piece_salt(serial: Serial, place: u32) -> u64 {
    !serial.salt(place.into())
}

fn offset_checksum(serial: Serial, nth: u64, offset: [u8; 4]) -> [u8; 4] {
    frame::checksum(serial.salt(nth), &offset).to_le_bytes()
}

fn directory_salt(serial: Serial, height: Height) -> u64 {
    serial.salt(height.0).rotate_left(32)
}

fn place_checksum(serial: Serial, height: Height, place: [u8; 4]) -> [u8; 4] {
    frame::checksum(!directory_salt(serial, height), &place).to_le_bytes()
}

impl Index {
    /// Adds a block. The summary has it at one end already. `ids` are its [keys](ids::keys_in).
    pub(super) fn add(
        &mut self,
        summary: &Summary,
        block: &Executed,
        ids: &[Posting],
        at: Placement,
    ) {
        let offset = at.offset;
        if block.header.height == summary.last {
            self.offsets.push_back(offset);
        } else {
            self.offsets.push_front(offset);
        }
        self.postings.add(block);
        self.ids.add_keys(ids, block.header.height);
        if let Some(directory) = Directory::of(block, summary.salt, at) {
            let height = block.header.height;
            self.directories.insert(height, self.pieces.len() as u32);
            frame::append(&mut self.pieces, directory_salt(summary.serial, height), &directory);
        }
        Piece::cut(block, summary.salt, offset + at.bytes_start, |piece, batches, mut effects| {
            let is_recorded = |effect: &Effect| matches!(effect, Effect::Recorded(_));
            let place = self.pieces.len() as u32;
            frame::append(&mut self.pieces, piece_salt(summary.serial, place), piece);
            for batch in batches {
                let own;
                (own, effects) = effects.split_at(batch.requests.len());
                let used = batch.requests.iter().zip(own).filter(|one| is_recorded(one.1));
                self.runs.add(
                    batch.client,
                    used.filter_map(|(request, _)| request.number()),
                    place,
                );
            }
        });
    }

    pub(super) fn offset(&self, summary: &Summary, height: Height) -> u32 {
        self.offsets[height.above(summary.first) as usize]
    }

    pub(super) fn directory(&self, summary: &Summary, height: Height) -> Option<Directory> {
        let bytes = self.pieces.get(*self.directories.get(&height)? as usize..)?;
        Some(frame::decode(bytes, directory_salt(summary.serial, height))?.0)
    }

    pub(super) fn piece(&self, summary: &Summary, place: u32) -> io::Result<Piece> {
        let bytes = self.pieces.get(place as usize..).unwrap_or_default();
        Ok(frame::decode(bytes, piece_salt(summary.serial, place)).ok_or_else(damaged)?.0)
    }
}

/// Where the frame of a sealed segment's block starts.
pub(super) fn read_offset(
    index: &IndexFile<impl File>,
    summary: &Summary,
    height: Height,
) -> io::Result<u32> {
    let (nth, mut offset, mut checksum) = (height.above(summary.first), [0; 4], [0; 4]);
    index.file.read_at(HEAD_BYTES + 4 * nth, &mut offset)?;
    index.file.read_at(HEAD_BYTES + 4 * (summary.blocks() + nth), &mut checksum)?;
    let is_sound = checksum == offset_checksum(index.serial, nth, offset);
    is_sound.then_some(u32::from_le_bytes(offset)).ok_or_else(damaged)
}

/// The piece of a sealed segment that a run names.
pub(super) fn read_piece(
    index: &IndexFile<impl File>,
    summary: &Summary,
    place: u32,
) -> io::Result<Piece> {
    let offset = HEAD_BYTES + 8 * summary.blocks() + u64::from(place);
    let payload = frame::read(&index.file, offset, piece_salt(index.serial, place))?;
    payload.and_then(|payload| kestrel_types::codec::decode(&payload).ok()).ok_or_else(damaged)
}

/// The directory of a sealed segment's block, if it has one that can be read. The file has this size.
pub(super) fn read_directory(
    (index, size): (&IndexFile<impl File>, u64),
    summary: &Summary,
    height: Height,
) -> Option<Directory> {
    let (mut entry, after) = ([[0; 4]; 2], summary.last.above(height));
    index.file.read_at(size.checked_sub(8 * (after + 1))?, entry.as_flattened_mut()).ok()?;
    let [place, checksum] = entry;
    (checksum == place_checksum(index.serial, height, place)).then_some(())?;
    let offset = HEAD_BYTES + 8 * summary.blocks() + u64::from(u32::from_le_bytes(place));
    let payload = frame::read(&index.file, offset, directory_salt(index.serial, height)).ok()??;
    kestrel_types::codec::decode(&payload).ok()
}

/// Writes out the index of a segment that grows no more.
pub(super) struct IndexWriter<F> {
    draft: Draft<F>,
    /// Those whose runs are still to be written.
    clients: vec::IntoIter<ClientId>,
    runs: TableWriter<Run>,
    sorter: Sorter,
    postings: TableWriter<Posting>,
    /// Unless the segment has no payment id.
    ids: Option<(Sorter, TableWriter<Posting>)>,
    directories: BTreeMap<Height, u32>,
}

impl<F: File> IndexWriter<F> {
    pub(super) fn new(
        disk: &impl Disk<File = F>,
        serial: Serial,
        index: &Index,
    ) -> io::Result<Self> {
        let mut draft = Draft::create(disk, serial)?;
        index.offsets.iter().for_each(|offset| draft.add_bytes(&offset.to_le_bytes()));
        for (nth, offset) in (0..).zip(&index.offsets) {
            draft.add_bytes(&offset_checksum(serial, nth, offset.to_le_bytes()));
        }
        draft.add_bytes(&index.pieces);
        let (clients, (runs, postings)) = (index.runs.clients().into_iter(), Default::default());
        let ids = index.ids.all().next().map(|_| (index.ids.sorter(), TableWriter::default()));
        let (sorter, directories) = (index.postings.sorter(), index.directories.clone());
        Ok(Self { draft, clients, runs, sorter, postings, ids, directories })
    }

    pub(super) fn written_bytes(&self) -> u64 {
        self.draft.written_bytes()
    }

    /// Writes another slice, and says whether that was the last.
    pub(super) fn write_slice(&mut self, summary: &Summary, index: &Index) -> io::Result<bool> {
        let mut rows = 0;
        while rows < SLICE_ROWS {
            if let Some(client) = self.clients.next() {
                let runs = index.runs.sorted(client);
                rows += runs.len();
                runs.for_each(|run| self.runs.push(run, &mut self.draft));
            } else if let Some(postings) = self.sorter.next(&index.postings, summary.first) {
                rows += postings.len();
                postings.into_iter().for_each(|one| self.postings.push(one, &mut self.draft));
            } else if let Some((sorter, table)) = &mut self.ids
                && let Some(postings) = sorter.next(&index.ids, summary.first)
            {
                rows += postings.len();
                postings.into_iter().for_each(|one| table.push(one, &mut self.draft));
            } else {
                return Ok(true);
            }
        }
        self.draft.flush().map(|()| false)
    }

    /// Makes the file durable under its own name, after the last slice. Returns its size too.
    pub(super) fn publish(
        mut self,
        disk: &impl Disk,
        summary: &Summary,
    ) -> io::Result<(Tables, u64)> {
        let runs = self.runs.finish(&mut self.draft);
        let postings = self.postings.finish(&mut self.draft);
        let tables = Tables {
            runs,
            postings,
            ids: self.ids.map(|(_, table)| table.finish(&mut self.draft)),
        };
        let heights = (summary.first.0..=summary.last.0).map(Height);
        for height in heights.take_while(|_| !self.directories.is_empty()) {
            let place = self.directories.get(&height).map(|place| place.to_le_bytes());
            let entry = place.map(|place| [place, place_checksum(summary.serial, height, place)]);
            self.draft.add_bytes(entry.unwrap_or_default().as_flattened());
        }
        Ok((tables, self.draft.publish(disk, &Head::from(Indexed::Segment(*summary, tables)))?))
    }
}
