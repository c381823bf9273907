//! A cursor is a [`Place`] in the log. After a recovery its index also names a timeline, which
//! only replicas look at.

use kestrel_types::{Height, Place};

use crate::pb;

impl From<Place> for pb::Cursor {
    fn from(place: Place) -> Self {
        Self { height: place.height.0, index: place.index }
    }
}

impl From<pb::Cursor> for Place {
    fn from(cursor: pb::Cursor) -> Self {
        Self { height: Height(cursor.height), index: cursor.index }
    }
}
