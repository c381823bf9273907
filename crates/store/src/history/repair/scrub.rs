//! Finding decay before the other copies decay too.
//!
//! The writer rereads every block in turn, at a bounded pace. What fails its checksum is repaired as if a
//! member had run into it.
//!
//! A read that the operating system refuses may pass. So a file is replaced by a copy of its readable pages
//! only when the same page has failed again a while later. The file itself is kept, and is tried again for
//! as long as the history has a gap that it may fill.
//!
//! A start cannot wait that long, so it goes by failures in a row: see [`repair_at_once`].

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
    time::Duration,
};

use kestrel_types::{BlockId, Header, Height, Term};

use super::progress::{REST, RETRY_AFTER, REVISIT_EVERY, replace};
use crate::{
    Disk, File,
    history::{
        Extent, History, StoredBlock,
        files::{IndexFile, Serial},
        index::{Indexed, read_head},
        manifest::Manifest,
        segment::Scan,
    },
};

/// How much is reread between two looks at the writer's queue.
const SLICE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;
/// No page has a part in more blocks, since a header alone holds four hashes.
const PAGE_BLOCKS_MAX: u64 = PAGE_BYTES as u64 / 128 + 2;

/// A file as far as it can be read.
#[derive(Default)]
struct Pages {
    /// With zeros in place of the bad pages.
    bytes: Vec<u8>,
    /// Their offsets.
    bad: BTreeSet<u64>,
}

impl Pages {
    /// A file that does not exist has none.
    fn read(disk: &impl Disk, name: &str) -> io::Result<Self> {
        let file = match disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            file => file?,
        };
        let mut pages = Self { bytes: vec![0; file.size()? as usize], ..Self::default() };
        for (offset, page) in (0..).step_by(PAGE_BYTES).zip(pages.bytes.chunks_mut(PAGE_BYTES)) {
            if file.read_at(offset, page).is_err() {
                page.fill(0);
                pages.bad.insert(offset);
            }
        }
        Ok(pages)
    }

    /// The heights that the file may hold, given the blocks that could be read. A segment's are consecutive.
    fn span(&self, blocks: &BTreeMap<Height, StoredBlock>) -> Option<RangeInclusive<Height>> {
        let unseen = self.bad.len() as u64 * PAGE_BLOCKS_MAX;
        let Some((first, last)) = blocks.keys().next().zip(blocks.keys().next_back()) else {
            return self.bad.is_empty().then_some(Height(0)..=Height(0));
        };
        Some(Height(first.0.saturating_sub(unseen))..=Height(last.0.saturating_add(unseen)))
    }

    /// That is more likely the fault of the device than of the file.
    fn are_all_bad(&self) -> bool {
        !self.bad.is_empty() && self.bad.len() == self.bytes.len().div_ceil(PAGE_BYTES)
    }
}

/// A file with zeros in place of the pages that cannot be read.
pub(super) fn readable_bytes(disk: &impl Disk, name: &str) -> io::Result<Vec<u8>> {
    Ok(Pages::read(disk, name)?.bytes)
}

impl<D: Disk> History<D> {
    /// Rereads a slice of the blocks, if one is due, and deals with a file whose reads have failed.
    pub fn scrub(&mut self, now: Duration) -> io::Result<()> {
        let rate = self.shared.options.scrub_bytes_per_second;
        if rate > 0 && now >= self.scrub.due_at {
            let bytes = self.reread_slice();
            self.background_bytes += bytes as u64;
            let pace = Duration::from_secs_f64(bytes as f64 / rate as f64);
            self.scrub.due_at = now + if self.scrub.heights.is_empty() { REST } else { pace };
        }
        if now >= self.scrub.revisit_at {
            self.scrub.revisit_at = now + REVISIT_EVERY;
            self.revisit()?;
        }
        let is_due = |serial: &Serial| self.scrub.retries.get(serial).is_none_or(|it| now >= it.0);
        let due = self.shared.unreadable.lock().iter().copied().find(is_due);
        due.map_or(Ok(()), |serial| self.retry(serial, now))
    }

    /// Whether a file that could not be read may yet supply a missing block, at this height or below.
    pub fn may_regain_through(&self, last: Height) -> bool {
        let gaps = self.reader().gaps().into_iter().filter(|gap| *gap.start() <= last);
        let gaps = Vec::from_iter(gaps.map(|gap| *gap.start()..=last.min(*gap.end())));
        let names = self.shared.disk.list_loose();
        gaps.first().is_some_and(|gap| *gap.start() <= self.tails.unread_through)
            || names.map_or(true, |names| names.iter().any(|name| self.scrub.may_fill(name, &gaps)))
    }

    /// Has [`History::read_repairing`] and repairs, which cannot wait, take the blocks in a bad sector for
    /// missing, if their file can hold none above this one, nor of a later term. Otherwise they fail on them.
    pub fn replace_bad_sectors_through(&mut self, last: BlockId) {
        self.scrub.replaces_through = last;
    }

    /// Has the next repair take up the files whose reads keep failing. Says whether there was one.
    pub(in crate::history) fn repair_unreadable(&mut self) -> io::Result<bool> {
        let mut has_repaired = false;
        let serials = self.shared.unreadable.lock().clone();
        for serial in serials {
            if repair_at_once(&self.shared.disk, serial, self.scrub.replaces_through)? {
                self.shared.damaged.lock().insert(serial);
                self.shared.unreadable.lock().remove(&serial);
                has_repaired = true;
            }
        }
        Ok(has_repaired)
    }

    /// Returns how many bytes that counts for.
    fn reread_slice(&mut self) -> usize {
        let (reader, heights) = (self.reader(), &mut self.scrub.heights);
        if heights.is_empty() {
            let Extent { oldest, newest, .. } = reader.extent();
            let start = oldest.0 + self.scrub.random % (newest.above(oldest) + 1);
            *heights = vec![oldest.0..start, start..newest.next().0];
        }
        let (mut visit, mut bytes) = (reader.visit(), 0);
        while let Some(range) = heights.last_mut().filter(|_| visit.cost() + bytes < SLICE_BYTES) {
            let catalog = self.shared.catalog.read();
            let held = catalog.segments_from(Height(range.start)).next().map(|it| it.summary);
            drop(catalog);
            match held.filter(|it| it.first.0.max(range.start) < range.end) {
                Some(segment) => {
                    let height = segment.first.max(Height(range.start));
                    let found = visit.stored(height).map(|block| bytes += block.size());
                    // The failure has been noted, and its whole segment will be examined.
                    range.start = found.map_or(segment.last, |()| height).next().0;
                }
                None => _ = heights.pop(),
            }
        }
        visit.cost() + bytes
    }

    /// Reads the files of one serial again, and replaces them if a page fails that failed the last time.
    fn retry(&mut self, serial: Serial, now: Duration) -> io::Result<()> {
        let (disk, name) = (self.shared.disk.clone(), serial.blocks_file());
        let before = self.scrub.retries.insert(serial, (now + RETRY_AFTER, Default::default()));
        let (Ok(blocks), Ok(index)) =
            (Pages::read(&disk, &name), Pages::read(&disk, &serial.index_file()))
        else {
            return Ok(());
        };
        if !blocks.bad.is_empty() || !index.bad.is_empty() {
            tracing::warn!(name, "this file of the history, or its index, cannot be read");
            let [of_blocks, of_index] = before.unwrap_or_default().1;
            let is_lasting = blocks.bad.is_subset(&of_blocks) && index.bad.is_subset(&of_index);
            if !is_lasting || blocks.are_all_bad() {
                self.scrub.retries.insert(serial, (now + RETRY_AFTER, [blocks.bad, index.bad]));
                return Ok(());
            }
            if !blocks.bad.is_empty() && !replace(&disk, &name, &blocks.bytes)? {
                return Ok(());
            }
            self.shared.damaged.lock().insert(serial);
            while self.repair()? {}
        }
        self.merges.is_planned = false;
        self.scrub.retries.remove(&serial);
        self.shared.unreadable.lock().remove(&serial);
        Ok(())
    }

    /// Fills gaps from the files that were replaced, as far as they can now be read and the chain proves them.
    fn revisit(&mut self) -> io::Result<()> {
        let (disk, gaps) = (self.shared.disk.clone(), self.reader().gaps());
        if gaps.is_empty() {
            return Ok(());
        }
        // Whatever cannot be read now is tried the next time.
        let Ok(names) = disk.list_loose() else { return Ok(()) };
        self.scrub.spans.retain(|name, _| names.contains(name));
        for name in &names {
            if !self.scrub.may_fill(name, &gaps) {
                continue;
            }
            let Ok(pages) = Pages::read(&disk, name) else { continue };
            let salt = self.manifest.owner.salt;
            let Ok(scan) = Scan::of(name, &pages.bytes, Some(salt)) else { continue };
            let blocks = scan.blocks().flatten().map(|(block, _)| (block.header.height, block));
            let blocks = BTreeMap::from_iter(blocks);
            self.scrub.spans.extend(pages.span(&blocks).map(|span| (name.clone(), span)));
            for gap in &gaps {
                let mut found = Vec::from_iter(blocks.range(gap.clone()).map(|it| it.1.clone()));
                found.reverse();
                let filled = self.fill(&found)?;
                if scan.head.is_none_or(|head| head.salt == salt) {
                    self.fill_below_hole(*gap.end(), &found[filled..])?;
                }
            }
        }
        Ok(())
    }

    /// Adds blocks of its own, highest first, that lie below a hole in the gap which ended at `top`.
    /// The chain starts again at each certificate. Their checksums vouch for the signatures.
    fn fill_below_hole(&mut self, top: Height, mut blocks: &[StoredBlock]) -> io::Result<()> {
        let reader = self.reader();
        let Ok(above) = reader.header(top).or_else(|_| reader.header(top.next())) else {
            return Ok(());
        };
        // A leader holds all that its timeline has certified before. Another's may have been given up.
        let precedes = |it: &Header| {
            it.cluster == above.cluster
                && it.term.timeline() == above.term.timeline()
                && it.term <= above.term
        };
        while let Some(stored) = blocks.split_off_first() {
            let certificate = stored.certificate.as_ref().filter(|_| precedes(&stored.header));
            if let Some(block) = certificate.and_then(|it| stored.check(it.claim.header)) {
                self.shared.catalog.write().has_unsynced_fill = true;
                self.append_stored(stored, &block.executed)?;
                blocks = &blocks[self.fill(blocks)?..];
            }
        }
        Ok(())
    }
}

/// Deals with a file that a start or a repair has failed to read, if the same pages then fail twice more. It removes the
/// index, which can be made again. It also replaces the file of blocks, if that can hold none above `through`.
/// Says whether it did either.
pub(in crate::history) fn repair_at_once(
    disk: &impl Disk,
    serial: Serial,
    through: BlockId,
) -> io::Result<bool> {
    let name = serial.blocks_file();
    let read = || {
        Ok::<_, io::Error>((Pages::read(disk, &name)?, Pages::read(disk, &serial.index_file())?))
    };
    let ((blocks, index), again) = (read()?, read()?);
    if blocks.bad != again.0.bad || index.bad != again.1.bad {
        return Ok(false);
    }
    let is_within = |it: BlockId| it.term <= through.term && it.height <= through.height;
    let is_device_suspect = blocks.are_all_bad() && blocks.bad.len() > 1;
    let is_repaired = match blocks.bad.is_empty() {
        true => !index.bad.is_empty(),
        false => {
            is_within(highest(disk, serial, &blocks))
                && !is_device_suspect
                && replace(disk, &name, &blocks.bytes)?
        }
    };
    if is_repaired {
        tracing::warn!(name, "this file of the history, or its index, cannot be read");
        disk.remove(&serial.index_file())?;
        disk.sync()?;
    }
    Ok(is_repaired)
}

/// The highest block that a file may hold. A block that follows a lower one was the highest when it was written.
/// So it is the highest that can be read, if that follows another and no bad page follows it.
fn highest(disk: &impl Disk, serial: Serial, pages: &Pages) -> BlockId {
    if let Ok(Indexed::Segment(summary, _)) =
        IndexFile::open(disk, serial).and_then(|it| read_head(&it))
        && summary.bytes as usize == pages.bytes.len()
    {
        return BlockId { term: summary.last_origin.term, height: summary.last };
    }
    let scan = Scan::of(&serial.blocks_file(), &pages.bytes, Manifest::salt(disk).ok().flatten());
    let blocks = scan.iter().flat_map(|scan| scan.blocks().flatten());
    let blocks = blocks.map(|(block, at)| (block.header.id(), u64::from(at.offset)));
    let top = blocks.enumerate().max_by_key(|(_, (id, _))| id.height);
    match top {
        Some((1.., (id, offset))) if pages.bad.range(offset..).next().is_none() => id,
        _ => BlockId { term: Term(u64::MAX), height: Height(u64::MAX) },
    }
}
