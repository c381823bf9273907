//! Which heights the history holds, and in which segments.

use std::{collections::VecDeque, ops::RangeInclusive};

use kestrel_types::{Executed, Header, Height, Timestamp};
use rangemap::RangeInclusiveSet;

use super::{
    Unavailable,
    files::Serial,
    index::{Index, mentions::Posting, skip::Skips, table::Tables},
    segment::{Placement, Salt, Summary},
};

/// How much history a replica holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// The first retained height.
    pub oldest: Height,
    /// The last height that is known to be final.
    pub newest: Height,
    /// How many blocks between the two are not here yet. It reaches zero only once those that filled
    /// gaps are durable, and a file whose reads fail counts for one.
    pub missing_blocks: u64,
    /// The disk space taken.
    pub bytes: u64,
}

/// A segment as readers see it.
pub(super) struct Segment {
    pub(super) summary: Summary,
    pub(super) stage: Stage,
}

/// Where a segment's index is.
pub(super) enum Stage {
    Unsealed(Box<Index>),
    Sealed { tables: Tables, index_bytes: u64 },
}

impl Segment {
    /// A segment of one block.
    pub(super) fn new(
        serial: Serial,
        salt: Salt,
        block: &Executed,
        ids: &[Posting],
        at: Placement,
    ) -> Self {
        let summary = Summary::starting_with(serial, salt, &block.header);
        let mut segment = Self { summary, stage: Stage::Unsealed(Box::default()) };
        segment.extend(block, ids, at);
        segment
    }

    /// Takes in an adjoining block, whose frame has been added to the file.
    pub(super) fn extend(&mut self, block: &Executed, ids: &[Posting], at: Placement) {
        let Stage::Unsealed(index) = &mut self.stage else { panic!("a sealed segment grew") };
        self.summary.extend(&block.header, at);
        index.add(&self.summary, block, ids, at);
    }

    /// Its index, unless it is sealed.
    pub(super) fn index(&self) -> Option<&Index> {
        if let Stage::Unsealed(index) = &self.stage { Some(index) } else { None }
    }

    pub(super) fn bytes(&self) -> u64 {
        let index =
            if let Stage::Sealed { index_bytes, .. } = self.stage { index_bytes } else { 0 };
        u64::from(self.summary.bytes) + index
    }
}

#[derive(Default)]
pub(super) struct Catalog {
    /// By height. They do not overlap, and all lie above `deleted_through`.
    segments: VecDeque<Segment>,
    /// Sums over the segments, kept so that no question takes a step for each.
    held_blocks: u64,
    segment_bytes: u64,
    pub(super) skips: Skips,
    /// The first retained height, by the ledger's final state. It is not stored here.
    pub(super) floor: Height,
    /// The blocks above this height stay whatever the floor is, because a snapshot needs them.
    pub(super) snapshot: Height,
    /// This height and all below it are deleted. It trails the floor, and falls only if that is given up.
    pub(super) deleted_through: Height,
    /// No block up to this height has a payment id, since its rules had none.
    pub(super) without_ids_through: Height,
    /// Whether the ledger's table is known to have forgotten a payment id. It may lag.
    pub(super) has_ledger_forgotten_ids: bool,
    /// The missing heights that no other replica has either.
    pub(super) lost: RangeInclusiveSet<u64>,
    /// The highest header that the history was shown since it was opened, with or without a block.
    pub(super) tip: Option<Header>,
    /// Whether blocks have been put into a gap since the last sync.
    pub(super) has_unsynced_fill: bool,
}

impl Catalog {
    pub(super) fn newest(&self) -> Height {
        let held =
            self.segments.back().map_or(self.deleted_through, |segment| segment.summary.last);
        self.tip.map_or(held, |tip| tip.height.max(held))
    }

    /// The first height that readers are shown.
    pub(super) fn oldest(&self) -> Height {
        self.floor.max(self.deleted_through.next())
    }

    /// The retained heights that can have a payment id.
    pub(super) fn retained_with_ids(&self) -> RangeInclusive<u64> {
        self.oldest().max(self.without_ids_through.next()).0..=self.newest().0
    }

    /// The last height that is past retention and can have a payment id, or zero.
    pub(super) fn ids_gone_through(&self) -> Height {
        Some(self.oldest().previous())
            .filter(|it| *it > self.without_ids_through)
            .unwrap_or_default()
    }

    /// The missing heights that the search for an id may pass over, if its sender says that it was first sent after
    /// `since`. That may be wrong, so it is believed only of blocks that can never be searched.
    pub(super) fn passed_over(&self, since: Height) -> RangeInclusiveSet<u64> {
        let mut heights = self.lost.clone();
        heights.remove(since.0.saturating_add(1)..=u64::MAX);
        heights
    }

    /// The first height that is retained, or that a snapshot needs.
    pub(super) fn oldest_needed(&self) -> Height {
        self.floor.min(self.snapshot.next()).max(self.deleted_through.next())
    }

    /// Fails below the floor even if the block is still here, so that all replicas answer alike.
    pub(super) fn require_retained(&self, height: Height) -> Result<(), Unavailable> {
        let oldest = self.oldest();
        if height < oldest { Err(Unavailable::Expired { oldest }) } else { Ok(()) }
    }

    /// Where the segment that holds this height is, or would be.
    fn position(&self, height: Height) -> usize {
        // A start adds millions of segments, nearly all at the end.
        if self.segments.back().is_some_and(|last| last.summary.last < height) {
            return self.segments.len();
        }
        self.segments.partition_point(|segment| segment.summary.last < height)
    }

    pub(super) fn segment(&self, height: Height) -> Result<&Segment, Unavailable> {
        match self.segments.get(self.position(height)) {
            Some(segment) if segment.summary.first <= height => Ok(segment),
            _ => self.require_retained(height).and(Err(Unavailable::Missing(height))),
        }
    }

    pub(super) fn summary_of(&self, serial: Serial) -> Option<Summary> {
        self.segments.iter().map(|it| it.summary).find(|it| it.serial == serial)
    }

    /// The segments that do not end before this height, lowest first.
    pub(super) fn segments_from(&self, height: Height) -> impl ExactSizeIterator<Item = &Segment> {
        self.segments.range(self.position(height)..)
    }

    /// The segments that hold any height from `first` through `last`, lowest first.
    pub(super) fn segments_between(
        &self,
        first: Height,
        last: Height,
    ) -> impl DoubleEndedIterator<Item = &Segment> {
        let end = self.segments.partition_point(|segment| segment.summary.first <= last);
        self.segments.range(self.position(first).min(end)..end)
    }

    /// The first segment that does not end before this time.
    pub(super) fn segment_at(&self, time: Timestamp) -> Option<&Segment> {
        self.segments.get(self.segments.partition_point(|one| one.summary.last_time < time))
    }

    /// Changes the segment that is known to hold this height.
    pub(super) fn change<T>(
        &mut self,
        height: Height,
        change: impl FnOnce(&mut Segment) -> T,
    ) -> T {
        let position = self.position(height);
        let segment = &mut self.segments[position];
        let (blocks, bytes) = (segment.summary.blocks(), segment.bytes());
        let result = change(segment);
        self.held_blocks = self.held_blocks - blocks + segment.summary.blocks();
        self.segment_bytes = self.segment_bytes - bytes + segment.bytes();
        result
    }

    /// Whether all these heights are wanted and none is held.
    pub(super) fn lacks(&self, first: Height, last: Height) -> bool {
        let next = self.segments.get(self.position(first));
        first > self.deleted_through && next.is_none_or(|segment| segment.summary.first > last)
    }

    /// The highest height below this one that is held, or else the last that was deleted.
    pub(super) fn held_below(&self, missing: Height) -> Height {
        let below = self.segments.range(..self.position(missing)).next_back();
        below.map_or(self.deleted_through, |segment| segment.summary.last)
    }

    /// Where the first segment that begins above this height does, or else the height after the newest.
    pub(super) fn held_above(&self, missing: Height) -> Height {
        let mut starts = self.segments_from(missing).map(|segment| segment.summary.first);
        starts.find(|first| *first > missing).unwrap_or(self.newest().max(missing).next())
    }

    /// Adds a segment whose heights the catalog [lacks](Self::lacks).
    pub(super) fn insert(&mut self, segment: Segment) {
        self.held_blocks += segment.summary.blocks();
        self.segment_bytes += segment.bytes();
        self.segments.insert(self.position(segment.summary.first), segment);
    }

    /// Takes out the segment that has this serial, and says whether there was one.
    pub(super) fn remove(&mut self, serial: Serial) -> bool {
        let position = self.segments.iter().position(|one| one.summary.serial == serial);
        let Some(segment) = position.and_then(|it| self.segments.remove(it)) else { return false };
        self.held_blocks -= segment.summary.blocks();
        self.segment_bytes -= segment.bytes();
        true
    }

    /// Raises `deleted_through`, and names the segments and skip indexes that it has taken out for that.
    pub(super) fn give_up_through(&mut self, height: Height) -> Vec<Serial> {
        let expired = self.segments.range(..self.position(height.next()));
        let mut serials: Vec<_> = expired.map(|one| one.summary.serial).collect();
        serials.iter().for_each(|serial| _ = self.remove(*serial));
        serials.extend(self.skips.remove_through(height));
        self.deleted_through = height;
        serials
    }

    pub(super) fn held_blocks(&self) -> u64 {
        self.held_blocks
    }

    pub(super) fn missing_blocks(&self) -> u64 {
        let oldest = self.oldest();
        let lowest = self.segments.iter().map(|it| it.summary).take_while(|it| it.first < oldest);
        let below: u64 = lowest.map(|it| oldest.min(it.last.next()).above(it.first)).sum();
        self.newest().above(oldest.previous()).saturating_sub(self.held_blocks - below)
    }

    /// The runs of missing heights from the floor on, lowest first.
    pub(super) fn gaps(&self) -> impl Iterator<Item = RangeInclusive<Height>> {
        let summaries = || self.segments.iter().map(|segment| &segment.summary);
        let starts =
            [self.deleted_through].into_iter().chain(summaries().map(|summary| summary.last));
        let ends = summaries().map(|summary| summary.first.previous()).chain([self.newest()]);
        let searched = if self.missing_blocks() == 0 { 0 } else { usize::MAX };
        starts
            .map(|held| held.max(self.oldest().previous()))
            .zip(ends)
            .take(searched)
            .filter(|(held, end)| held < end)
            .map(|(held, end)| held.next()..=end)
    }

    pub(super) fn extent(&self) -> Extent {
        Extent {
            oldest: self.oldest(),
            newest: self.newest(),
            missing_blocks: self.missing_blocks().max(self.has_unsynced_fill.into()),
            bytes: self.segment_bytes + self.skips.bytes(),
        }
    }
}
