//! Finding decay before the other copies decay too.
//!
//! The writer rereads every block in turn, at a bounded pace. What fails its checksum is repaired as if a
//! member had run into it.
//!
//! A read that the operating system refuses may pass. So a file is replaced by a copy of its readable pages
//! only when the same page has failed again a while later. The file itself is kept, and is tried again for
//! as long as the history has a gap.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    time::Duration,
};

use kestrel_types::Height;

use super::{Extent, History, files::Serial, segment::Scan};
use crate::{Disk, File, log::unused_name};

/// How much is reread between two looks at the writer's queue.
const SLICE_BYTES: usize = 1 << 20;
/// The pause between two passes, so that a short history is not read without end.
const REST: Duration = Duration::from_secs(60);
/// A page that cannot be read at both ends of this time is taken to be lost.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// How often the files that were replaced are tried again.
const REVISIT_EVERY: Duration = Duration::from_secs(30);
const PAGE_BYTES: usize = 4096;
/// Goes before the name of a file that was replaced.
const UNREADABLE: &str = "unreadable-";
/// Goes before that of its copy, until the copy has taken its place.
const READABLE: &str = "readable-";

/// How far the rereading has come.
pub(super) struct Scrub {
    /// What is left of this pass, the next heights last.
    heights: Vec<Range<u64>>,
    due_at: Duration,
    /// Where a pass begins. It differs in each life, or restarts could keep a long history's end unread.
    random: u64,
    /// When each segment whose reads fail is tried again, and which pages of its blocks and of its index
    /// failed the last time.
    retries: BTreeMap<Serial, (Duration, [BTreeSet<u64>; 2])>,
    revisit_at: Duration,
}

impl Scrub {
    pub(super) fn new(random: u64) -> Self {
        let (heights, due_at, retries, revisit_at) = Default::default();
        Self { heights, due_at, random, retries, revisit_at }
    }
}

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

    /// That is more likely the fault of the device than of the file.
    fn are_all_bad(&self) -> bool {
        !self.bad.is_empty() && self.bad.len() == self.bytes.len().div_ceil(PAGE_BYTES)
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
        if now >= self.scrub.revisit_at {
            self.scrub.revisit_at = now + REVISIT_EVERY;
            self.revisit()?;
        }
        let is_due = |serial: &Serial| self.scrub.retries.get(serial).is_none_or(|it| now >= it.0);
        let due = self.shared.unreadable.lock().iter().copied().find(is_due);
        due.map_or(Ok(()), |serial| self.retry(serial, now))
    }

    /// Whether a file that was replaced is still on the disk, and so may yet fill a gap.
    pub fn keeps_unreadable_file(&self) -> bool {
        let names = self.shared.disk.list();
        names.map_or(true, |names| names.iter().any(|name| name.starts_with(UNREADABLE)))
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
        for name in disk.list().iter().flatten().filter(|name| name.starts_with(UNREADABLE)) {
            let bytes = Pages::read(&disk, name).unwrap_or_default().bytes;
            let Ok(scan) = Scan::of(name, &bytes, Some(self.manifest.keeper.salt)) else {
                continue;
            };
            let blocks = scan.blocks().flatten().map(|(block, _)| (block.header.height, block));
            let blocks = BTreeMap::from_iter(blocks);
            for gap in &gaps {
                self.fill(&Vec::from_iter(blocks.range(gap.clone()).rev().map(|it| it.1.clone())))?;
            }
        }
        Ok(())
    }
}

/// Puts these bytes in the place of a file, which is kept. Returns whether the disk had room for that, and for
/// the repair that follows, which writes most blocks once more.
fn replace(disk: &impl Disk, name: &str, bytes: &[u8]) -> io::Result<bool> {
    let (copy, draft) = (format!("{READABLE}{name}"), format!("{READABLE}{name}.draft"));
    let written = disk.create(&draft).and_then(|file| {
        (0..3).try_for_each(|nth| file.write_at((nth * bytes.len()) as u64, bytes))?;
        file.resize(bytes.len() as u64).and_then(|()| file.sync())
    });
    match written {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            return disk.remove(&draft).map(|()| false);
        }
        written => written?,
    }
    let kept = unused_name(disk, format!("{UNREADABLE}{name}"))?;
    for (from, to) in [(&*draft, &*copy), (name, &kept), (&copy, name)] {
        disk.rename(from, to).and_then(|()| disk.sync())?;
    }
    Ok(true)
}

/// Finishes or undoes a replacement that a crash has interrupted.
pub(super) fn finish_replacing(disk: &impl Disk) -> io::Result<()> {
    let names = disk.list()?;
    for (copy, name) in names.iter().filter_map(|it| Some((it, it.strip_prefix(READABLE)?))) {
        if name.ends_with(".draft") || names.iter().any(|it| it == name) {
            disk.remove(copy)?;
        } else {
            disk.rename(copy, name)?;
        }
    }
    Ok(())
}
