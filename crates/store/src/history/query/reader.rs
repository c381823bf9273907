//! Reading blocks by height, by time and by what they mention.

use std::{ops::RangeInclusive, sync::Arc};

use kestrel_types::{
    Credential, Executed, FinalBlock, Finality, Header, Height, Receipt, ReceiptTree, Timestamp,
};

use super::{
    by_member::FeedBlock,
    cache::Decoded,
    page::FeedQuery,
    visit::{PAGE_COST_MAX, Visit},
};
use crate::{
    Disk,
    history::{
        Extent, StoredBlock, Unavailable, index::mentions::Key, segment::excerpt::Interest,
        shared::Shared,
    },
};

/// What finding a block in another segment counts for, in requests scanned.
const SEGMENT_REQUESTS: usize = 4096;

/// How many blocks a page asks the disk for at once.
const PREFETCH_BLOCKS: usize = 32;

/// A reading end of the history, for any thread. Its methods may wait for the disk.
#[derive(Clone)]
pub struct HistoryReader<D: Disk> {
    pub(in crate::history) shared: Arc<Shared<D>>,
}

impl<D: Disk> HistoryReader<D> {
    /// How much there is.
    pub fn extent(&self) -> Extent {
        let extent = self.shared.catalog.read().extent();
        let unreadable = self.shared.unreadable.lock().len() as u64;
        Extent { missing_blocks: extent.missing_blocks + unreadable, ..extent }
    }

    /// The size of the blocks from this height on, without indexes. The segment that holds it counts whole.
    pub fn bytes_from(&self, height: Height) -> u64 {
        self.shared.catalog.read().segments_from(height).map(|it| u64::from(it.summary.bytes)).sum()
    }

    /// The first retained height.
    pub fn oldest(&self) -> Height {
        self.shared.catalog.read().oldest()
    }

    /// The first height that is retained, or that follows a snapshot which is in use.
    pub fn oldest_needed(&self) -> Height {
        self.shared.catalog.read().oldest_needed()
    }

    /// Fails if this height is below the floor. Only [`Self::stored`] and [`Self::checked`] read there.
    pub fn require_retained(&self, height: Height) -> Result<(), Unavailable> {
        self.shared.catalog.read().require_retained(height)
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

    /// As [`Receipt::build_signed`], but a block is hashed only once while it is in the cache.
    pub fn receipt(
        &self,
        block: &Arc<Executed>,
        index: u32,
        finality: Finality,
        signer: Option<Credential>,
    ) -> Option<Receipt> {
        let cached = self.shared.cache.read().get(block.header.height);
        match cached.filter(|it| Arc::ptr_eq(&it.block.executed, block)) {
            Some(cached) => {
                let tree = cached.tree.get_or_init(|| ReceiptTree::of(block));
                Receipt::build_from(block, tree, index, finality, signer)
            }
            None => Receipt::build_signed(block, index, finality, signer),
        }
    }

    /// The blocks at these heights, not decoded.
    pub fn stored(
        &self,
        heights: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = Result<StoredBlock, Unavailable>> {
        let mut visit = self.visit();
        heights.into_iter().map(move |height| visit.stored(Height(height)))
    }

    /// As [`Self::stored`], for blocks that will enter a log or go to a peer. Each must match its own
    /// header, and the block above it, if that is here, must name it as its parent. If that names
    /// another, either may be the false one, and the item is `None`.
    pub fn checked(
        &self,
        heights: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = Result<Option<StoredBlock>, Unavailable>> {
        // In either direction, one of the last two blocks that were read is needed again.
        let (mut visit, mut recent) = (self.visit(), Vec::<StoredBlock>::new());
        heights.into_iter().map(Height).map(move |height| {
            let mut read = |height| {
                let found = recent.iter().find(|it| it.header.height == height);
                found.cloned().map_or_else(|| visit.stored(height), Ok)
            };
            let block = read(height)?;
            let child = match read(height.next()) {
                Err(failure @ Unavailable::Unreadable(_)) => return Err(failure),
                child => child.ok(),
            };
            let hash = block.header.hash();
            if block.check(hash).is_none() {
                return Err(visit.refute(height));
            }
            if child.as_ref().is_some_and(|child| child.header.parent != hash) {
                tracing::error!(%height, "a block of the history is not the parent of the next");
                return Ok(None);
            }
            recent = child.into_iter().chain([block.clone()]).collect();
            Ok(Some(block))
        })
    }

    /// The header at this height.
    pub fn header(&self, height: Height) -> Result<Header, Unavailable> {
        self.require_retained(height)?;
        let tip = self.shared.catalog.read().tip.filter(|tip| tip.height == height);
        tip.map_or_else(|| Ok(self.visit().on_disk(height)?.header), Ok)
    }

    /// The proof that the header at this height is final.
    pub fn finality(&self, height: Height) -> Result<Finality, Unavailable> {
        self.require_retained(height)?;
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

    /// The highest block below this height that is held, and has a certificate of its own.
    pub fn certified_below(&self, mut height: Height) -> Result<Option<Height>, Unavailable> {
        let mut visit = self.visit();
        loop {
            let catalog = self.shared.catalog.read();
            let is_held = catalog.segment(height.previous()).is_ok();
            height =
                if is_held { height.previous() } else { catalog.held_below(height.previous()) };
            if height < catalog.oldest() {
                return Ok(None);
            }
            drop(catalog);
            if visit.stored(height)?.certificate.is_some() {
                return Ok(Some(height));
            }
        }
    }

    /// The first height whose time is not before `time`, or else the height after the newest.
    pub fn height_at(&self, time: Timestamp) -> Result<Height, Unavailable> {
        let height = self.search_height(time)?;
        // Only the block before it shows that it is the first.
        self.require_retained(height.previous().max(Height(1))).map(|()| height)
    }

    fn search_height(&self, time: Timestamp) -> Result<Height, Unavailable> {
        let catalog = self.shared.catalog.read();
        let (mut low, mut high) = match catalog.segment_at(time).map(|one| one.summary) {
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
            if visit.on_disk(middle)?.header.time < time {
                low = middle.next();
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    pub(in crate::history) fn visit(&self) -> Visit<'_, D> {
        Visit::new(&self.shared)
    }

    /// The blocks between two heights that may mention `key`.
    pub(in crate::history) fn mentions(
        &self,
        key: Key,
        from: Height,
        through: Height,
    ) -> Mentions<'_, D> {
        let (visit, heights) = (self.visit(), Vec::new());
        Mentions { visit, key, from, through, heights, prefetched: 0, segments: 0, requests: 0 }
    }
}

/// Blocks that may mention a key, in order, or for an account their excerpts. It ends at an error.
pub(in crate::history) struct Mentions<'a, D: Disk> {
    visit: Visit<'a, D>,
    key: Key,
    /// What has not been looked up yet.
    from: Height,
    through: Height,
    /// What is left of the last segment's, in reverse.
    heights: Vec<Height>,
    /// How many of those the disk has been asked for.
    prefetched: usize,
    /// How many segments it has looked in, and how many requests its blocks have held.
    segments: usize,
    requests: usize,
}

impl<D: Disk> Mentions<'_, D> {
    /// Whether it has done as much work as one page may take.
    pub(in crate::history) fn is_page_spent(&self) -> bool {
        let scanned = self.requests + SEGMENT_REQUESTS * self.segments.saturating_sub(1);
        scanned >= self.visit.shared.options.page_scan_requests_max
            || self.visit.page_cost() >= PAGE_COST_MAX
    }

    fn next_height(&mut self) -> Result<Option<Height>, Unavailable> {
        while self.heights.is_empty() {
            self.from = self.visit.skip_up(self.key, self.from, self.through);
            if self.from > self.through {
                return Ok(None);
            }
            let (summary, found) = self.visit.mentions(self.key, self.from)?;
            self.heights.extend(found.into_iter().rev().filter(|height| *height <= self.through));
            self.from = summary.last.next();
            self.segments += 1;
        }
        if self.prefetched == 0 {
            self.prefetched = self.heights.len().min(PREFETCH_BLOCKS);
            self.visit.prefetch(&self.heights[self.heights.len() - self.prefetched..]);
        }
        self.prefetched -= 1;
        Ok(self.heights.pop())
    }

    /// The next block in the form that serves this query.
    pub(super) fn next_for(
        &mut self,
        query: &FeedQuery,
    ) -> Result<Option<Arc<FeedBlock>>, Unavailable> {
        let Some(height) = self.next_height()? else { return Ok(None) };
        let (block, requests) = self.visit.feed_block(height, query)?;
        self.requests += requests.max(1);
        Ok(Some(block))
    }

    fn advance(&mut self) -> Result<Option<Arc<Decoded>>, Unavailable> {
        let Some(height) = self.next_height()? else { return Ok(None) };
        let interest = match self.key {
            Key::Account(account) => Some(Interest::Account(account)),
            Key::Member(_) | Key::Day(_) | Key::OldFiles(_) => None,
        };
        let decoded = self.visit.decoded_for(height, interest.as_ref())?;
        self.requests += decoded.cost();
        Ok(Some(decoded))
    }
}

impl<D: Disk> Iterator for Mentions<'_, D> {
    type Item = Result<Arc<Decoded>, Unavailable>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.advance();
        if next.is_err() {
            (self.from, self.heights) = (self.through.next(), Vec::new());
        }
        next.transpose()
    }
}
