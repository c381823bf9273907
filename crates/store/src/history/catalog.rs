//! Which heights the history holds, and in which segments.

use std::ops::RangeInclusive;

use kestrel_types::{Executed, Header, Height};

use super::{
    Unavailable,
    files::Serial,
    index::{Index, Tables},
    segment::{Placement, Summary},
};

/// How much history a replica holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// The first height that is not past retention.
    pub oldest: Height,
    /// The last height that is known to be final.
    pub newest: Height,
    /// How many blocks between the two are not here yet.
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
    pub(super) fn new(serial: Serial, block: &Executed, at: Placement) -> Self {
        let summary = Summary::starting_with(serial, &block.header);
        let mut segment = Self { summary, stage: Stage::Unsealed(Box::default()) };
        segment.extend(block, at);
        segment
    }

    /// Takes in an adjoining block, whose frame has been added to the file.
    pub(super) fn extend(&mut self, block: &Executed, at: Placement) {
        let Stage::Unsealed(index) = &mut self.stage else { panic!("a sealed segment grew") };
        let offset = self.summary.bytes;
        self.summary.extend(&block.header, at);
        index.add(&self.summary, block, offset, at);
    }

    /// Its index, unless it is sealed.
    pub(super) fn index(&self) -> Option<&Index> {
        if let Stage::Unsealed(index) = &self.stage { Some(index) } else { None }
    }

    fn bytes(&self) -> u64 {
        let index =
            if let Stage::Sealed { index_bytes, .. } = self.stage { index_bytes } else { 0 };
        u64::from(self.summary.bytes) + index
    }
}

#[derive(Default)]
pub(super) struct Catalog {
    /// By height. They do not overlap, and all lie above the floor.
    pub(super) segments: Vec<Segment>,
    /// This height and all below it are given up. It never falls.
    pub(super) floor: Height,
    /// The highest header that the history was shown since it was opened, with or without a block.
    pub(super) tip: Option<Header>,
}

impl Catalog {
    pub(super) fn newest(&self) -> Height {
        let held = self.segments.last().map_or(self.floor, |segment| segment.summary.last);
        self.tip.map_or(held, |tip| tip.height.max(held))
    }

    pub(super) fn expired(&self) -> Unavailable {
        Unavailable::Expired { oldest: self.floor.next() }
    }

    /// Where the segment that holds this height is, or would be.
    pub(super) fn position(&self, height: Height) -> usize {
        self.segments.partition_point(|segment| segment.summary.last < height)
    }

    pub(super) fn segment(&self, height: Height) -> Result<&Segment, Unavailable> {
        match self.segments.get(self.position(height)) {
            Some(segment) if segment.summary.first <= height => Ok(segment),
            _ if height <= self.floor => Err(self.expired()),
            _ => Err(Unavailable::Missing(height)),
        }
    }

    /// The segment that is known to hold this height.
    pub(super) fn segment_mut(&mut self, height: Height) -> &mut Segment {
        let position = self.position(height);
        &mut self.segments[position]
    }

    /// Whether all these heights are wanted and none is held.
    pub(super) fn lacks(&self, first: Height, last: Height) -> bool {
        let next = self.segments.get(self.position(first));
        first > self.floor && next.is_none_or(|segment| segment.summary.first > last)
    }

    /// The highest height below this one that is held, or else the floor.
    pub(super) fn held_below(&self, missing: Height) -> Height {
        let below = self.segments[..self.position(missing)].last();
        below.map_or(self.floor, |segment| segment.summary.last)
    }

    /// Adds a segment whose heights the catalog [lacks](Self::lacks).
    pub(super) fn insert(&mut self, segment: Segment) {
        self.segments.insert(self.position(segment.summary.first), segment);
    }

    /// The runs of missing heights, lowest first.
    pub(super) fn gaps(&self) -> impl Iterator<Item = RangeInclusive<Height>> {
        let summaries = || self.segments.iter().map(|segment| &segment.summary);
        let starts = [self.floor].into_iter().chain(summaries().map(|summary| summary.last));
        let ends = summaries().map(|summary| summary.first.previous()).chain([self.newest()]);
        starts.zip(ends).filter(|(held, end)| held < end).map(|(held, end)| held.next()..=end)
    }

    pub(super) fn extent(&self) -> Extent {
        Extent {
            oldest: self.floor.next(),
            newest: self.newest(),
            missing_blocks: self.gaps().map(|gap| gap.end().above(*gap.start()) + 1).sum(),
            bytes: self.segments.iter().map(Segment::bytes).sum(),
        }
    }
}
