//! Reading blocks by height, by time and by what they mention.

use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

use kestrel_types::{FinalBlock, Finality, Header, Height, Timestamp};
use parking_lot::{Mutex, RwLock};

use super::{
    Extent, HistoryOptions, StoredBlock, Unavailable,
    cache::{Attempts, Cache, Decoded},
    catalog::Catalog,
    index::{IndexFile, Key},
    segment::{self, Serial, Summary, is_damage},
};
use crate::Disk;

/// What the writer and the readers have in common. No reader holds a lock while it reads a file.
pub(super) struct Shared<D> {
    pub(super) disk: D,
    pub(super) options: HistoryOptions,
    pub(super) catalog: RwLock<Catalog>,
    /// Segments in which a reader met something unsound, for the writer to repair.
    pub(super) damaged: Mutex<BTreeSet<Serial>>,
    cache: RwLock<Cache<Decoded>>,
    attempts: RwLock<Cache<Attempts>>,
}

impl<D> Shared<D> {
    pub(super) fn new(disk: D, options: HistoryOptions) -> Self {
        let (catalog, damaged, cache, attempts) = Default::default();
        Self { disk, options, catalog, damaged, cache, attempts }
    }
}

/// A reading end of the history, for any thread. Its methods may wait for the disk.
#[derive(Clone)]
pub struct HistoryReader<D: Disk> {
    pub(super) shared: Arc<Shared<D>>,
}

impl<D: Disk> HistoryReader<D> {
    /// How much there is.
    pub fn extent(&self) -> Extent {
        self.shared.catalog.read().extent()
    }

    /// The last height that is known to be final.
    pub fn newest(&self) -> Height {
        self.shared.catalog.read().newest()
    }

    /// The runs of heights that are neither held nor past retention, lowest first.
    pub fn gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.shared.catalog.read().gaps().collect()
    }

    /// The block at this height.
    pub fn block(&self, height: Height) -> Result<FinalBlock, Unavailable> {
        Ok(self.visit().decoded(height)?.block.clone())
    }

    /// The blocks at these heights, not decoded.
    pub fn stored(
        &self,
        heights: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = Result<StoredBlock, Unavailable>> {
        let mut visit = self.visit();
        heights.into_iter().map(move |height| visit.stored(Height(height)))
    }

    /// The header at this height.
    pub fn header(&self, height: Height) -> Result<Header, Unavailable> {
        let tip = self.shared.catalog.read().tip.filter(|tip| tip.height == height);
        tip.map_or_else(|| Ok(self.visit().stored(height)?.header), Ok)
    }

    /// The proof that the header at this height is final.
    pub fn finality(&self, height: Height) -> Result<Finality, Unavailable> {
        let mut visit = self.visit();
        let mut last = visit.stored(height)?;
        let (header, mut descendants) = (last.header, Vec::new());
        loop {
            if let Some(certificate) = last.certificate {
                return Ok(Finality { header, descendants, certificate });
            }
            last = visit.stored(last.header.height.next())?;
            descendants.push(last.header);
        }
    }

    /// The first height whose time is not before `time`, or else the height after the newest.
    pub fn height_at(&self, time: Timestamp) -> Result<Height, Unavailable> {
        let catalog = self.shared.catalog.read();
        let position = catalog.segments.partition_point(|one| one.summary.last_time < time);
        let (mut low, mut high) = match catalog.segments.get(position).map(|one| one.summary) {
            Some(summary) if summary.first_time < time => (summary.first.next(), summary.last),
            found => {
                // The answer is a boundary, and only the block before it can show that.
                let height = found.map_or(catalog.newest().next(), |summary| summary.first);
                if height > Height(1) {
                    catalog.segment(height.previous())?;
                }
                return Ok(height);
            }
        };
        drop(catalog);
        let mut visit = self.visit();
        while low < high {
            let middle = Height(low.0.midpoint(high.0));
            if visit.stored(middle)?.header.time < time {
                low = middle.next();
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    pub(super) fn visit(&self) -> Visit<'_, D> {
        Visit { shared: &self.shared, blocks: None, index: None }
    }

    /// The blocks between two heights that may mention `key`, in order. It ends at an error.
    pub(super) fn mentions(
        &self,
        key: Key,
        mut from: Height,
        through: Height,
    ) -> impl Iterator<Item = Result<Arc<Decoded>, Unavailable>> {
        let (mut visit, mut heights) = (self.visit(), Vec::new());
        std::iter::from_fn(move || {
            while heights.is_empty() && from <= through {
                let (summary, found) = match visit.look_up(from, key, from) {
                    Ok(found) => found,
                    Err(error) => {
                        from = through.next();
                        return Some(Err(error));
                    }
                };
                heights.extend(found.into_iter().rev().filter(|height| *height <= through));
                from = summary.last.next();
            }
            heights.pop().map(|height| visit.decoded(height))
        })
    }
}

/// One call's reading. It keeps the files of the segment that it was last in.
pub(super) struct Visit<'a, D: Disk> {
    shared: &'a Shared<D>,
    blocks: Option<(Serial, D::File)>,
    index: Option<(Serial, IndexFile<D::File>)>,
}

/// What `slot` holds for this segment, opening it if need be.
fn keep_open<T>(
    slot: &mut Option<(Serial, T)>,
    serial: Serial,
    open: impl FnOnce() -> io::Result<T>,
) -> io::Result<&T> {
    let kept = slot.take().filter(|kept| kept.0 == serial);
    Ok(&slot.insert(kept.map_or_else(|| open().map(|file| (serial, file)), Ok)?).1)
}

impl<D: Disk> Visit<'_, D> {
    /// The segment that holds this height, and its blocks from `from` on that may mention `key`.
    pub(super) fn look_up(
        &mut self,
        height: Height,
        key: Key,
        from: Height,
    ) -> Result<(Summary, Vec<Height>), Unavailable> {
        let catalog = self.shared.catalog.read();
        let segment = catalog.segment(height)?;
        let summary = segment.summary;
        if let Some(index) = &segment.index {
            return Ok((summary, index.look_up(&summary, key, from)));
        }
        drop(catalog);
        let heights =
            self.index_file(summary.serial).and_then(|file| file.look_up(&summary, key, from));
        Ok((summary, heights.map_err(|error| self.report(summary.serial, height, &error))?))
    }

    pub(super) fn decoded(&mut self, height: Height) -> Result<Arc<Decoded>, Unavailable> {
        if let Some(decoded) = self.shared.cache.read().get(height) {
            return Ok(decoded);
        }
        let decoded = Arc::new(self.decode(height)?);
        let evicted =
            self.shared.cache.write().insert(height, &decoded, self.shared.options.cache_bytes_max);
        drop(evicted);
        Ok(decoded)
    }

    pub(super) fn attempts(&mut self, height: Height) -> Result<Arc<Attempts>, Unavailable> {
        if let Some(attempts) = self.shared.attempts.read().get(height) {
            return Ok(attempts);
        }
        let attempts = Arc::new(Attempts::of(&self.decode(height)?));
        let bytes_max = self.shared.options.cache_bytes_max;
        let evicted = self.shared.attempts.write().insert(height, &attempts, bytes_max);
        drop(evicted);
        Ok(attempts)
    }

    fn decode(&mut self, height: Height) -> Result<Decoded, Unavailable> {
        self.stored(height)?.decode().map(Decoded::new).ok_or(Unavailable::Missing(height))
    }

    fn stored(&mut self, height: Height) -> Result<StoredBlock, Unavailable> {
        let catalog = self.shared.catalog.read();
        let segment = catalog.segment(height)?;
        let summary = segment.summary;
        let offset = segment.index.as_ref().map(|index| index.offset(&summary, height));
        drop(catalog);
        self.read_block(&summary, offset, height)
            .map_err(|error| self.report(summary.serial, height, &error))
    }

    fn read_block(
        &mut self,
        summary: &Summary,
        offset: Option<u32>,
        height: Height,
    ) -> io::Result<StoredBlock> {
        let (disk, serial) = (&self.shared.disk, summary.serial);
        let offset = match offset {
            Some(offset) => offset,
            None => self.index_file(serial)?.offset(summary, height)?,
        };
        let file = keep_open(&mut self.blocks, serial, || disk.open(&serial.blocks_file()))?;
        segment::read_block(file, offset, height)
    }

    fn index_file(&mut self, serial: Serial) -> io::Result<&IndexFile<D::File>> {
        let disk = &self.shared.disk;
        keep_open(&mut self.index, serial, || disk.open(&serial.index_file()).map(IndexFile))
    }

    fn report(&self, serial: Serial, height: Height, error: &io::Error) -> Unavailable {
        if !is_damage(error) {
            return Unavailable::Unreadable(error.to_string());
        }
        self.shared.damaged.lock().insert(serial);
        Unavailable::Missing(height)
    }
}
