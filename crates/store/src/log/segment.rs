//! One file of the log, named `log-` and the number of writes before it.
//!
//! ```text
//! segment = frame("KSTL-LOG", version, Head), write, write, ..., zeros
//! write   = tagged frame(number u64 LE, Entry, Entry, ...)      the tag is Head.salt + its offset
//! ```
//!
//! The head is durable before the file gets its name, and carries forward all that outlives the
//! blocks, so that any run of the newest segments is a whole log. The salt is secret because
//! clients choose some of the bytes, and must not be able to forge a write inside a torn one, or to make
//! a torn one pass.
//!
//! A sync that makes a file longer must record that too, which takes two thirds as long again. So
//! the file grows in strides, filled up with zeros, and most small writes only replace those.

use std::io;

use kestrel_types::{
    BlockId, DiskState, EpochEntry, Generations, HardState, Height, Record, ReplicaId, Tenure,
    Timeline, Transition, codec,
};
use serde::{Deserialize, Serialize};

use super::{Life, Owner};
use crate::{Disk, File, frame, version::Format};

pub(super) const FORMAT: Format = Format { kind: *b"KSTL-LOG", version: 6 };

const PREFIX: &str = "log-";
/// Only a smaller write lays down zeros. They double the bytes that reach the disk, which pays only if several
/// writes fit in a stride.
const SMALL_WRITE_BYTES: u64 = 16 << 10;

/// Tells one life's writes from any other's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(pub u128);

/// A point in the history of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub(super) nonce: Nonce,
    pub(super) writes: u64,
    /// The replica's own. Unlike the other two, it compares across lives and disks.
    pub(super) generation: BlockId,
}

/// The first thing that a life writes to the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub(super) nonce: Nonce,
    /// The mark that the disk bore out, which the marker still holds after a crash right here.
    pub(super) inherited: Option<Mark>,
    /// That of the last life if there is such a mark, and otherwise new.
    pub(super) tenure: Tenure,
}

impl Mark {
    pub(super) fn of(log: &Carried, replica: ReplicaId) -> Self {
        let seat = log.entered.voters.map_or(replica, |voters| voters.seat(replica));
        let generation = log.generations.of(seat).max(log.entered.generation);
        Self { nonce: log.stamp.nonce, writes: log.writes, generation }
    }

    /// What this mark proves of a log. One that another life wrote last may be older than the mark,
    /// or may have gone on elsewhere. It can have started afresh there only with a later generation.
    pub(super) fn judge(self, log: &Carried, replica: ReplicaId) -> DiskState {
        let found = Self::of(log, replica);
        if found.nonce == self.nonce {
            if found.writes >= self.writes { DiskState::Current } else { DiskState::Stale }
        } else if log.stamp.inherited == Some(self) {
            DiskState::Current
        } else if (found.generation, found.writes) < (self.generation, self.writes) {
            DiskState::Stale
        } else {
            DiskState::Unknown
        }
    }
}

/// One item of a write.
#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    Record(Record),
    Stamp(Stamp),
}

/// What each segment hands on to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Carried {
    /// The number of the last write.
    pub(super) writes: u64,
    pub(super) hard_state: HardState,
    pub(super) generations: Generations,
    pub(super) timeline: Timeline,
    pub(super) transitions: Vec<Transition>,
    pub(super) entered: EpochEntry,
    /// That of the last life that wrote anything.
    pub(super) stamp: Stamp,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) owner: Owner,
    salt: u64,
    pub(super) carried: Carried,
}

/// What is remembered of a segment.
pub(super) struct Segment {
    pub(super) name: String,
    salt: u64,
    /// Where its last sound write ends.
    pub(super) bytes: u64,
    /// The greatest height that it holds a block or a restart for.
    pub(super) reach: Height,
}

impl Entry {
    pub(super) fn decode_all(mut bytes: &[u8]) -> Result<Vec<Self>, codec::Malformed> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let (entry, rest) = codec::decode_prefix(bytes)?;
            entries.push(entry);
            bytes = rest;
        }
        Ok(entries)
    }
}

impl Carried {
    pub(super) fn note(&mut self, entry: &Entry) {
        match entry {
            Entry::Record(Record::HardState(hard_state)) => self.hard_state = *hard_state,
            Entry::Record(Record::Generations(generations)) => self.generations = *generations,
            Entry::Record(Record::Timeline(timeline)) => self.timeline = timeline.clone(),
            Entry::Record(Record::Transitions(known)) => self.transitions.clone_from(known),
            Entry::Record(Record::Epoch(entry)) => {
                (self.entered, self.generations) = (*entry, Generations::all(entry.generation));
            }
            Entry::Stamp(stamp) => self.stamp = *stamp,
            Entry::Record(_) => {}
        }
    }
}

impl Head {
    pub(super) fn new(life: &Life, carried: &Carried) -> Self {
        Self {
            owner: life.owner,
            salt: life.nonce.0 as u64 ^ carried.writes,
            carried: carried.clone(),
        }
    }
}

impl Segment {
    pub(super) fn is_name(name: &str) -> bool {
        name.strip_prefix(PREFIX).is_some_and(|number| number.parse::<u64>().is_ok())
    }

    pub(super) fn new(name: String, head: &Head, head_bytes: usize) -> Self {
        Self { name, salt: head.salt, bytes: head_bytes as u64, reach: Height(0) }
    }

    pub(super) fn create<D: Disk>(disk: &D, head: &Head) -> io::Result<(Self, D::File)> {
        let (name, bytes) = (format!("{PREFIX}{:020}", head.carried.writes), FORMAT.encode(head));
        disk.replace(&name, &bytes)?;
        let file = disk.open(&name)?;
        Ok((Self::new(name, head, bytes.len()), file))
    }

    pub(super) fn note(&mut self, entry: &Entry) {
        match entry {
            Entry::Record(Record::Block(block)) => self.reach = self.reach.max(block.id.height),
            Entry::Record(Record::Restart(at)) => self.reach = self.reach.max(at.height),
            _ => {}
        }
    }

    pub(super) fn write(
        &mut self,
        file: &impl File,
        number: u64,
        entries: &[u8],
        stride_bytes: u64,
    ) -> io::Result<()> {
        let mut bytes =
            Vec::with_capacity(frame::TAGGED_HEADER_BYTES + size_of::<u64>() + entries.len());
        frame::append_tagged(&mut bytes, self.salt.wrapping_add(self.bytes), |bytes| {
            bytes.extend(number.to_le_bytes());
            bytes.extend_from_slice(entries);
        });
        let end = self.bytes + bytes.len() as u64;
        let is_small = end - self.bytes < stride_bytes.min(SMALL_WRITE_BYTES);
        if is_small && end > self.bytes.next_multiple_of(stride_bytes) {
            bytes.resize((end.next_multiple_of(stride_bytes) - self.bytes) as usize, 0);
        }
        file.write_at(self.bytes, &bytes)?;
        self.bytes = end;
        Ok(())
    }

    pub(super) fn tag_at(&self, offset: usize) -> u64 {
        self.salt.wrapping_add(offset as u64)
    }

    /// The encoded entries of the write at this offset of the file and where it ends, if it is sound and
    /// its number is `wanted`.
    pub(super) fn read<'a>(
        &self,
        file: &'a [u8],
        offset: usize,
        wanted: impl Fn(u64) -> bool,
    ) -> Option<(&'a [u8], usize)> {
        let (payload, rest) = frame::split_tagged(&file[offset..], self.tag_at(offset))?;
        let (number, entries) = payload.split_first_chunk()?;
        wanted(u64::from_le_bytes(*number)).then_some((entries, file.len() - rest.len()))
    }
}
