//! An *outline*: a history that has every index, and of each block only its header and where the rest is kept.
//!
//! An observer keeps one of the archive, to answer for blocks below the floor. It is a cache that can take days to make,
//! so it is repaired by segments: one that is damaged, or that a recovery has given up, becomes a gap for the writer to
//! fill again. A read that needs a gap is told that the block is missing.
//!
//! The writer adds only blocks that it has proven final. Readers check that no recovery has given them up since: see
//! [`HistoryReader::holding`].

use std::{io, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use kestrel_types::{BlockId, ClusterId, FinalBlock, Header, Height, Timeline, Timestamp};

use super::{
    History, HistoryOptions, HistoryOwner, HistoryReader, StoredBlock, Unavailable,
    segment::Summary, shared::Shared,
};
use crate::Disk;

/// Where an outline's blocks are kept.
pub trait BlockSource: Send + Sync {
    /// The block of this header, which must be [checked](StoredBlock::check) against it. `address` is the one that
    /// was [added](Outline::add) with it.
    fn fetch(&self, header: &Header, address: &[u8]) -> Result<StoredBlock, Unavailable>;
}

/// The outline that answers for what is below a history's floor.
pub(super) enum Attached<D> {
    None,
    /// It is being opened, or its disk has failed.
    Awaited,
    Open(Arc<Shared<D>>),
}

/// The writing end of an outline. After an error it must not be used again.
pub struct Outline<D: Disk>(History<D>);

impl<D: Disk> Outline<D> {
    /// Opens the outline on this disk, or starts one. A segment without a sound index becomes a gap.
    pub fn open(
        disk: D,
        options: HistoryOptions,
        owner: HistoryOwner,
        source: Arc<dyn BlockSource>,
    ) -> io::Result<Self> {
        let shared = Shared { source: Some(source), ..Shared::new(disk, options) };
        History::open_shared(shared, owner).map(Self)
    }

    /// A reading end.
    pub fn reader(&self) -> HistoryReader<D> {
        self.0.reader()
    }

    /// The runs of heights that it lacks, lowest first. The last has no end.
    pub fn lacking(&self) -> Vec<RangeInclusive<Height>> {
        let catalog = self.0.shared.catalog.read();
        let rest = catalog.newest().next().max(catalog.oldest())..=Height(u64::MAX);
        catalog.gaps().chain([rest]).collect()
    }

    /// Adds a final block that it lacks, and says whether the block fits its neighbours. Otherwise the neighbour is of
    /// another timeline, and has been dropped with all above it.
    pub fn add(&mut self, block: &FinalBlock, address: Bytes) -> io::Result<bool> {
        let header = &block.executed.header;
        let (below, above) = (header.height.previous(), header.height.next());
        let catalog = self.0.shared.catalog.read();
        let parent = catalog.segment(below).ok().map(|it| it.summary.last_hash);
        let has_child = catalog.segment(above).is_ok();
        drop(catalog);
        if parent.is_some_and(|it| it != header.parent) {
            return self.drop_from(below).map(|()| false);
        }
        if has_child && self.reader().header(above).is_ok_and(|it| it.parent != header.hash()) {
            return self.drop_from(above).map(|()| false);
        }
        self.0.append_stored(&StoredBlock::outlined(block, address), &block.executed)?;
        self.0.shared.catalog.write().lost.remove(header.height.0..=header.height.0);
        if has_child {
            self.0.stop_growing(header.height);
        }
        Ok(true)
    }

    /// Notes that every copy of the archive has lost these blocks. That holds until they are added, or it is reopened.
    pub fn note_lost(&mut self, heights: RangeInclusive<Height>) {
        self.0.stop_growing(heights.start().previous());
        self.0.shared.catalog.write().lost.insert(heights.start().0..=heights.end().0);
    }

    /// Drops the files in which readers have met damage or a failed read, and says whether there were any.
    pub fn drop_damaged(&mut self) -> io::Result<bool> {
        let mut unreadable = std::mem::take(&mut *self.0.shared.unreadable.lock());
        self.0.shared.damaged.lock().append(&mut unreadable);
        let mut has_dropped = false;
        while self.0.repair()? {
            has_dropped = true;
        }
        self.0.shared.catalog.write().tip = None;
        Ok(has_dropped)
    }

    /// Drops the segments with blocks that this timeline has given up, and gives the height at which they began.
    /// It does not judge the blocks of a later timeline, of which an observer that catches up has yet to hear.
    pub fn drop_given_up(
        &mut self,
        cluster: ClusterId,
        timeline: &Timeline,
    ) -> io::Result<Option<Height>> {
        let is_given_up = |Summary { last, last_origin: origin, .. }: &Summary| {
            let block = BlockId { term: origin.term, height: *last };
            origin.is_of(cluster) && block.term < timeline.first_term && !timeline.admits(block)
        };
        let catalog = self.0.shared.catalog.read();
        let first = catalog.segments_from(Height(0)).map(|it| it.summary).find(is_given_up);
        drop(catalog);
        first.map(|it| self.drop_from(it.first).map(|()| it.first)).transpose()
    }

    /// Drops the segment that holds this height, and all above it.
    pub fn drop_from(&mut self, height: Height) -> io::Result<()> {
        let catalog = self.0.shared.catalog.read();
        let segments = Vec::from_iter(catalog.segments_from(height).map(|it| it.summary));
        drop(catalog);
        let first = segments.first().map_or(height, |it| it.first.min(height));
        // Skip indexes go first and segments from the top, so that a crash leaves nothing that outlives its evidence.
        self.0.drop_skips(|skip| skip.last() >= first)?;
        for Summary { serial, .. } in segments.into_iter().rev() {
            let mut catalog = self.0.shared.catalog.write();
            catalog.remove(serial);
            catalog.tip = None;
            drop(catalog);
            self.0.forget_unsealed(serial);
            self.0.remove_files(serial)?;
        }
        self.0.shared.catalog.write().lost.remove(first.0..=u64::MAX);
        // Readers may have cached some of those blocks meanwhile.
        self.0.drop_skips(|_| false)
    }

    /// Deletes the blocks below this height, and calls them too old from now on.
    pub fn begin_at(&mut self, height: Height) -> io::Result<()> {
        if self.reader().newest() < height {
            return self.0.give_up_through(height.previous());
        }
        self.0.raise_floor(height);
        while self.0.trim(height)? {}
        Ok(())
    }

    /// Writes all indexes that are due.
    pub fn tend(&mut self) -> io::Result<()> {
        while self.0.seal_slice()? | self.0.tend_ids() {}
        self.0.sync()
    }
}

impl<D: Disk> Shared<D> {
    /// The whole block, given what this history stores of it.
    #[inline]
    pub(super) fn whole(&self, stored: StoredBlock) -> Result<StoredBlock, Unavailable> {
        match &self.source {
            Some(source) => source.fetch(&stored.header, &stored.block().bytes),
            None => Ok(stored),
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Has this outline answer for what is past retention here. With `None`, that is missing until one is set.
    pub fn set_outline(&self, outline: Option<Self>) {
        *self.shared.outline.write() =
            outline.map_or(Attached::Awaited, |it| Attached::Open(it.shared));
    }

    /// Whether it answers for old blocks from the archive, even if it cannot just now.
    pub fn serves_archive(&self) -> bool {
        !matches!(*self.shared.outline.read(), Attached::None)
    }

    fn outline(&self) -> Option<Self> {
        match &*self.shared.outline.read() {
            Attached::Open(shared) => Some(Self { shared: shared.clone() }),
            _ => None,
        }
    }

    /// The history to ask for this height, and the last block that it may be asked for. That is the outline if the
    /// height is below the floor and not before the outline's start, and otherwise this one.
    ///
    /// The outline must [lead to](Self::follows) this history. Then none of its blocks below the floor is of a timeline
    /// that a recovery has given up. Only where the archive has lost that link is this left to the writer.
    pub fn holding(&self, height: Height) -> Result<(Self, Height), Unavailable> {
        let floor = self.oldest();
        if !(self.earliest()..floor).contains(&height) {
            return Ok((self.clone(), Height(u64::MAX)));
        }
        let (outline, last) =
            (self.outline().ok_or(Unavailable::Missing(height))?, floor.previous());
        // If the floor has risen meanwhile, the block is still no more than missing.
        match self.follows(&outline, floor) {
            Some(true) => Ok((outline, last)),
            None if outline.is_lost(last) => Ok((outline, last)),
            _ => Err(Unavailable::Missing(last)),
        }
    }

    /// Whether its block at this height is the child of the outline's block below, if both headers are at hand.
    pub fn follows(&self, outline: &Self, height: Height) -> Option<bool> {
        Some(self.header(height).ok()?.parent == outline.header(height.previous()).ok()?.hash())
    }

    /// Whether this outline lacks a block because [the archive has lost it](Outline::note_lost).
    pub fn is_lost(&self, height: Height) -> bool {
        self.shared.catalog.read().lost.contains(&height.0)
    }

    /// The runs of heights below the floor that the archive has lost, lowest first.
    pub fn lost_from_archive(&self) -> Vec<RangeInclusive<Height>> {
        let (Some(outline), floor) = (self.outline(), self.oldest()) else { return Vec::new() };
        let catalog = outline.shared.catalog.read();
        let runs = catalog.lost.iter().map(|run| {
            Height(*run.start()).max(catalog.oldest())..=Height(*run.end()).min(floor.previous())
        });
        runs.filter(|run| !run.is_empty()).collect()
    }

    /// The runs of retained heights that every voter has lost, lowest first.
    pub fn lost_retained(&self) -> Vec<RangeInclusive<Height>> {
        let catalog = self.shared.catalog.read();
        let runs = catalog
            .lost
            .iter()
            .map(|run| Height(*run.start()).max(catalog.oldest())..=Height(*run.end()));
        runs.filter(|run| !run.is_empty()).collect()
    }

    /// The first height that [`holding`](Self::holding) can answer for.
    pub fn earliest(&self) -> Height {
        let floor = self.oldest();
        match &*self.shared.outline.read() {
            Attached::None => floor,
            Attached::Awaited => Height(1),
            Attached::Open(outline) => outline.catalog.read().oldest().min(floor),
        }
    }

    /// As [`height_at`](Self::height_at), through the outline too.
    pub fn height_at_reaching_back(&self, time: Timestamp) -> Result<Height, Unavailable> {
        match self.height_at(time) {
            Err(Unavailable::Expired { oldest }) if self.earliest() < oldest => {
                let (outline, last) = self.holding(oldest.previous())?;
                if outline.header(oldest.previous())?.time < time {
                    return Ok(oldest);
                }
                Ok(outline.height_at(time)?.min(last))
            }
            found => found,
        }
    }
}
