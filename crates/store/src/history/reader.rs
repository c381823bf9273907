//! Reading blocks by height, by time and by what they mention.

use std::{ops::RangeInclusive, sync::Arc};

use kestrel_types::{FinalBlock, Finality, Header, Height, Timestamp};

use super::{
    Extent, StoredBlock, Unavailable, cache::Decoded, mentions::Key, shared::Shared, visit::Visit,
};
use crate::Disk;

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
        Visit::new(&self.shared)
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
                let (summary, found) = match visit.mentions(key, from) {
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
