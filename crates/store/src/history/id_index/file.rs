//! The file of one slice: its entries, sorted, in pages that are each one read of the disk.
//!
//! ```text
//! history-ids-DEPTH-NUMBER
//! ┌───────────┬─────────────────────────────┬──────────────┬──────────────┬──────────────────────┐
//! │ page, ... │ frame("KSTL-IDS", v., Head) │ frame fences │ frame filter │ u64: number of pages │
//! └───────────┴─────────────────────────────┴──────────────┴──────────────┴──────────────────────┘
//! page = 511 u64 entries, u64 checksum        the last entry of the last page is repeated to fill it
//! ```
//!
//! Numbers are little-endian. A *fence* is the first entry of a page. A file gets its name once it is synced, in
//! place of the slice's last one. A crash leaves either, and each says what it covers. A [synthetic](super::synthetic)
//! file has one more frame after the filter, of entries that are to be pending.

use std::{
    io,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    coverage::Coverage,
    entry::{Key, Layout},
    filter::{Block, Filter},
};
use crate::{
    Disk, File, frame,
    history::files::{Appender, damaged, is_damage},
    version::Format,
};

pub(super) const PREFIX: &str = "history-ids-";
const FORMAT: Format = Format { kind: *b"KSTL-IDS", version: 1 };
pub(in crate::history) const PAGE_BYTES: usize = 4096;
pub(super) const PAGE_ENTRIES: usize = PAGE_BYTES / 8 - 1;

/// The keys that begin with `depth` given bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Prefix {
    pub(super) depth: u32,
    pub(super) number: u64,
}

impl Prefix {
    pub(super) fn first_entry(self) -> u64 {
        self.number << (u64::BITS - self.depth)
    }

    pub(super) fn last_entry(self) -> u64 {
        self.first_entry() | u64::MAX >> self.depth
    }

    pub(super) fn halves(self) -> [Self; 2] {
        [0, 1].map(|bit| Self { depth: self.depth + 1, number: 2 * self.number + bit })
    }

    pub(super) fn file(self) -> String {
        format!("{PREFIX}{:02}-{:06}", self.depth, self.number)
    }

    pub(super) fn draft_file(self) -> String {
        format!("{}.draft", self.file())
    }

    pub(super) fn of_file(name: &str) -> Option<Self> {
        let (depth, number) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let prefix = Self { depth: depth.parse().ok()?, number: number.parse().ok()? };
        ((1..=super::DEPTH_MAX).contains(&prefix.depth) && prefix.number >> prefix.depth == 0)
            .then_some(prefix)
    }
}

/// Tells one file from all others, and so from the one that replaces it while a reader is on its way.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    pub(super) layout: Layout,
    pub(super) prefix: Prefix,
    /// Counts the files that this history has written.
    pub(super) generation: u64,
}

impl Identity {
    fn salt(&self, page: usize) -> u64 {
        self.layout.secret ^ self.generation.rotate_left(24) ^ page as u64
    }
}

#[derive(Serialize, Deserialize)]
struct Head {
    identity: Identity,
    entries: u64,
    probes: u32,
    coverage: Coverage,
}

/// What is kept in memory of a file.
pub(super) struct SliceFile {
    pub(super) identity: Identity,
    pub(super) entries: usize,
    fences: Vec<u64>,
    pub(super) filter: Filter,
    /// Set by whoever could not read it. The writer then makes the slice again.
    pub(super) is_damaged: AtomicBool,
}

fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

fn put_words(words: &[u64], bytes: &mut Vec<u8>) {
    bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}

impl SliceFile {
    /// Reads all but the pages. Also gives what it covers, and any entries that are to be pending.
    pub(super) fn open(disk: &impl Disk, prefix: Prefix) -> io::Result<(Self, Coverage, Vec<u64>)> {
        let (name, mut count) = (prefix.file(), [0; 8]);
        let file = disk.open(&name)?;
        let end = file.size()?.checked_sub(8).ok_or_else(damaged)?;
        file.read_at(end, &mut count)?;
        let pages = u64::from_le_bytes(count);
        let start =
            pages.checked_mul(PAGE_BYTES as u64).filter(|it| *it < end).ok_or_else(damaged)?;
        let bytes = file.read_vec(start, (end - start) as usize)?;
        let (head, rest) = frame::split(&bytes, 0).ok_or_else(damaged)?;
        let Head { identity, entries, probes, coverage } = FORMAT.decode(&name, head)?;
        let (fences, rest) = frame::split(rest, identity.salt(0)).ok_or_else(damaged)?;
        let (filter, rest) = frame::split(rest, identity.salt(1)).ok_or_else(damaged)?;
        let pending = frame::split(rest, identity.salt(2)).into_iter().flat_map(|it| words(it.0));
        let is_consistent = identity.prefix == prefix
            && fences.len() as u64 == 8 * pages
            && entries.div_ceil(PAGE_ENTRIES as u64) == pages;
        let blocks = filter.as_chunks::<{ size_of::<Block>() }>().0.iter();
        let blocks = blocks
            .map(|block| std::array::from_fn(|nth| u64::from_le_bytes(block.as_chunks().0[nth])));
        let filter = Filter { blocks: blocks.collect(), probes, depth: prefix.depth };
        let fences = words(fences).collect();
        let file =
            Self { identity, entries: entries as usize, fences, filter, is_damaged: false.into() };
        is_consistent.then_some((file, coverage, pending.collect())).ok_or_else(damaged)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&self.fences[..]) + size_of_val(&self.filter.blocks[..])
    }

    pub(super) fn pages(&self) -> usize {
        self.fences.len()
    }

    /// The pages that can have this key. That is one, unless its entries straddle two.
    pub(super) fn pages_of(&self, key: Key) -> Range<usize> {
        // Keys are uniform, so the guess is within a few pages. A binary search would miss the cache at every step.
        let guess = key.share_of(self.identity.prefix.depth, self.fences.len());
        let (below, above) = self.fences.split_at(guess);
        let first = guess - below.iter().rev().take_while(|it| **it >= key.0).count()
            + above.iter().take_while(|it| **it < key.0).count();
        let more = self.fences[first..].iter().take_while(|it| **it <= key.last_entry()).count();
        first.saturating_sub(1)..first + more
    }

    /// Whether the key has an entry, or `None` if the disk has yet to bring a page that could say.
    pub(super) fn try_find(
        &self,
        file: &impl File,
        pages: Range<usize>,
        key: Key,
    ) -> io::Result<Option<bool>> {
        let mut page = [0; PAGE_BYTES];
        for nth in pages {
            if !file.try_read_at((nth * PAGE_BYTES) as u64, &mut page)? {
                return Ok(None);
            }
            if words(self.payload(nth, &page)?).any(|entry| Key::of_entry(entry) == key) {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// The entries of a page that passes its checksum.
    fn payload<'a>(&self, nth: usize, page: &'a [u8]) -> io::Result<&'a [u8]> {
        let (payload, stated) = page.split_at(8 * PAGE_ENTRIES);
        let checksum = u64::from(frame::checksum(self.identity.salt(nth), payload));
        (stated == checksum.to_le_bytes()).then_some(payload).ok_or_else(damaged)
    }

    /// Starts those of these pages that it has on their way from the disk.
    pub(super) fn prefetch(&self, disk: &impl Disk, pages: Range<usize>) {
        let [start, end] =
            [pages.start, pages.end].map(|it| (it.min(self.pages()) * PAGE_BYTES) as u64);
        disk.open(&self.identity.prefix.file()).iter().for_each(|file| file.prefetch(start..end));
    }

    /// The entries of these pages, in one read.
    pub(super) fn read(&self, disk: &impl Disk, pages: Range<usize>) -> io::Result<Vec<u64>> {
        let mark = |_: &io::Error| self.is_damaged.store(true, Ordering::Relaxed);
        // A process that has run out of descriptors has learnt nothing of the file.
        let file = disk.open(&self.identity.prefix.file());
        let file = file.inspect_err(|error| _ = is_damage(error).then(|| mark(error)))?;
        let bytes = file.read_vec((pages.start * PAGE_BYTES) as u64, pages.len() * PAGE_BYTES);
        let mut entries = Vec::with_capacity(pages.len() * PAGE_ENTRIES);
        for (nth, page) in pages.zip(bytes.inspect_err(mark)?.chunks(PAGE_BYTES)) {
            entries.extend(words(self.payload(nth, page).inspect_err(mark)?));
        }
        Ok(entries)
    }
}

/// A file that is being written.
pub(super) struct SliceDraft<F> {
    pub(super) written: SliceFile,
    file: Appender<F>,
    /// The entries that fill no page yet.
    unwritten: Vec<u64>,
    last: Option<u64>,
    /// What is left to write of all that follows the full pages, once that is known.
    tail: Bytes,
}

impl<F: File> SliceDraft<F> {
    pub(super) fn create(
        disk: &impl Disk<File = F>,
        identity: Identity,
        filter: Filter,
    ) -> io::Result<Self> {
        let file = Appender::new(disk.create(&identity.prefix.draft_file())?, 0);
        let written = SliceFile {
            identity,
            entries: 0,
            fences: Vec::new(),
            filter,
            is_damaged: false.into(),
        };
        Ok(Self { written, file, unwritten: Vec::new(), last: None, tail: Bytes::new() })
    }

    /// Adds entries that rise strictly, and writes the pages that are full. The first may be the last so far.
    pub(super) fn extend(&mut self, entries: &[u64]) -> io::Result<()> {
        let entries = entries.strip_prefix(self.last.as_slice()).unwrap_or(entries);
        self.last = entries.last().copied().or(self.last);
        self.written.entries += entries.len();
        self.written.filter.extend(entries);
        self.unwritten.extend_from_slice(entries);
        let pages = self.take_full_pages();
        if pages.is_empty() { Ok(()) } else { self.file.append(&pages) }
    }

    fn take_full_pages(&mut self) -> Vec<u8> {
        let (pages, _) = self.unwritten.as_chunks::<PAGE_ENTRIES>();
        let mut bytes = vec![0; pages.len() * PAGE_BYTES];
        for (entries, page) in pages.iter().zip(bytes.chunks_mut(PAGE_BYTES)) {
            let (payload, checksum) = page.split_at_mut(8 * PAGE_ENTRIES);
            let words = payload.as_chunks_mut().0.iter_mut();
            words.zip(entries).for_each(|(word, entry)| *word = entry.to_le_bytes());
            let salt = self.written.identity.salt(self.written.pages());
            checksum.copy_from_slice(&u64::from(frame::checksum(salt, payload)).to_le_bytes());
            self.written.fences.push(entries[0]);
        }
        self.unwritten.drain(..pages.len() * PAGE_ENTRIES);
        bytes
    }

    /// Takes no more entries, and encodes the rest of the file.
    pub(super) fn close(&mut self, coverage: Coverage, pending: &[u64]) {
        let padded = self.unwritten.len().next_multiple_of(PAGE_ENTRIES);
        self.unwritten.resize(padded, self.last.unwrap_or_default());
        let mut buffer = self.take_full_pages();
        self.written.fences.shrink_to_fit();
        let SliceFile { identity, entries, ref fences, ref filter, .. } = self.written;
        let head = Head { identity, entries: entries as u64, probes: filter.probes, coverage };
        buffer.extend(FORMAT.encode(&head));
        frame::append_with(&mut buffer, identity.salt(0), |bytes| put_words(fences, bytes));
        frame::append_with(&mut buffer, identity.salt(1), |bytes| {
            put_words(filter.blocks.as_flattened(), bytes);
        });
        if !pending.is_empty() {
            frame::append_with(&mut buffer, identity.salt(2), |it| put_words(pending, it));
        }
        buffer.extend((fences.len() as u64).to_le_bytes());
        self.tail = buffer.into();
    }

    pub(super) fn tail_bytes(&self) -> usize {
        self.tail.len()
    }

    /// Writes at most so much of what closing it has left. A filter can take megabytes.
    pub(super) fn write_tail(&mut self, bytes_max: usize) -> io::Result<()> {
        self.file.append(&self.tail.split_to(self.tail.len().min(bytes_max)))
    }

    /// Writes the rest of a file that is closed, and syncs it. It keeps the name of a draft.
    pub(super) fn finish(mut self) -> io::Result<SliceFile> {
        if !self.tail.is_empty() {
            self.write_tail(usize::MAX)?;
        }
        self.file.sync()?;
        Ok(self.written)
    }
}
