//! Where a feed or a statement goes on.

use kestrel_types::{Height, Place};

use crate::pb;

/// A [`Place`] in the log. After a recovery or a restore its index also names a timeline, which only
/// replicas look at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// The block of the next request.
    pub height: Height,
    /// That request's position in the block, below the timeline's tag. It is less than 2^53.
    pub index: u64,
}

impl Cursor {
    /// A block holds about a megabyte, and so far fewer requests than these bits of an index can count.
    pub const POSITION_BITS: u32 = 20;

    /// The place that it names, in whichever timeline.
    pub fn place(self) -> Place {
        Place { height: self.height, index: (self.index % (1 << Self::POSITION_BITS)) as u32 }
    }

    /// The cursor of `place` in the same timeline.
    #[must_use]
    pub fn at(self, place: Place) -> Self {
        let tag = self.index >> Self::POSITION_BITS << Self::POSITION_BITS;
        Self { height: place.height, index: tag | u64::from(place.index) }
    }
}

/// A place names no timeline, so this is the cursor of a cluster's first.
impl From<Place> for Cursor {
    fn from(place: Place) -> Self {
        Self { height: place.height, index: place.index.into() }
    }
}

impl From<Place> for pb::Cursor {
    fn from(place: Place) -> Self {
        Cursor::from(place).into()
    }
}

impl From<Cursor> for pb::Cursor {
    fn from(cursor: Cursor) -> Self {
        Self { height: cursor.height.0, index: cursor.index }
    }
}

impl From<pb::Cursor> for Cursor {
    fn from(cursor: pb::Cursor) -> Self {
        Self { height: Height(cursor.height), index: cursor.index }
    }
}
