//! Finding decay before the other copies decay too.
//!
//! The writer rereads every block in turn, at a bounded pace. What fails its checksum is repaired as if a
//! member had run into it. A read that the operating system refuses may pass, so nothing is given up for
//! it until the same file has failed again a while later, and then the file itself is kept.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use kestrel_types::Height;

use super::{Extent, History, files::Serial};
use crate::{Disk, File, log::unused_name};

/// How much is reread between two looks at the writer's queue.
const SLICE_BYTES: usize = 1 << 20;
/// The pause between two passes, so that a short history is not read without end.
const REST: Duration = Duration::from_secs(60);
/// A page that cannot be read at both ends of this time is taken to be lost.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const PAGE_BYTES: usize = 4096;

/// How far the rereading has come.
pub(super) struct Scrub {
    /// What is left of this pass, the next heights last.
    heights: Vec<Range<u64>>,
    due_at: Duration,
    /// Where a pass begins. It differs in each life, or restarts could keep a long history's end unread.
    random: u64,
    /// When each file whose reads fail is tried again.
    retries: BTreeMap<Serial, Duration>,
}

impl Scrub {
    pub(super) fn new(random: u64) -> Self {
        Self { heights: Vec::new(), due_at: Duration::ZERO, random, retries: BTreeMap::new() }
    }
}

/// A file as far as it can be read.
#[derive(Default)]
struct Pages {
    /// With zeros in place of the bad pages.
    bytes: Vec<u8>,
    bad: usize,
}

impl Pages {
    /// A file that does not exist has none.
    fn read(disk: &impl Disk, name: &str) -> io::Result<Self> {
        let file = match disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            file => file?,
        };
        let mut pages = Self { bytes: vec![0; file.size()? as usize], bad: 0 };
        for (offset, page) in (0..).step_by(PAGE_BYTES).zip(pages.bytes.chunks_mut(PAGE_BYTES)) {
            if file.read_at(offset, page).is_err() {
                page.fill(0);
                pages.bad += 1;
            }
        }
        Ok(pages)
    }

    /// That is more likely the fault of the device than of the file.
    fn are_all_bad(&self) -> bool {
        self.bad > 0 && self.bad == self.bytes.len().div_ceil(PAGE_BYTES)
    }
}

impl<D: Disk> History<D> {
    /// Rereads a slice of the blocks, if one is due, and deals with a file whose reads have failed.
    pub fn scrub(&mut self, now: Duration) -> io::Result<()> {
        let rate = self.shared.options.scrub_bytes_per_second;
        if rate > 0 && now >= self.scrub.due_at {
            let pace = Duration::from_secs_f64(self.reread_slice() as f64 / rate as f64);
            self.scrub.due_at = now + if self.scrub.heights.is_empty() { REST } else { pace };
        }
        let is_due = |serial: &Serial| self.scrub.retries.get(serial).is_none_or(|at| now >= *at);
        let due = self.shared.unreadable.lock().iter().copied().find(is_due);
        due.map_or(Ok(()), |serial| self.retry(serial, now))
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

    /// Reads the files of one serial again. If they failed the last time too, it replaces them.
    fn retry(&mut self, serial: Serial, now: Duration) -> io::Result<()> {
        let disk = self.shared.disk.clone();
        let has_failed = self.scrub.retries.insert(serial, now + RETRY_AFTER).is_some();
        let [blocks, index] = [serial.blocks_file(), serial.index_file()];
        let (Ok(of_blocks), Ok(of_index)) =
            (Pages::read(&disk, &blocks), Pages::read(&disk, &index))
        else {
            return Ok(());
        };
        if of_blocks.bad + of_index.bad > 0 {
            tracing::warn!(file = blocks, "this file of the history, or its index, cannot be read");
            if !has_failed || of_blocks.are_all_bad() {
                return Ok(());
            }
            if of_blocks.bad > 0 {
                let draft = disk.create(&serial.draft_file())?;
                draft.write_at(0, &of_blocks.bytes).and_then(|()| draft.sync())?;
                disk.rename(&blocks, &unused_name(&disk, format!("cut-from-{blocks}"))?)?;
                disk.rename(&serial.draft_file(), &blocks)?;
            }
            self.shared.damaged.lock().insert(serial);
            while self.repair()? {}
        }
        self.scrub.retries.remove(&serial);
        self.shared.unreadable.lock().remove(&serial);
        Ok(())
    }
}
