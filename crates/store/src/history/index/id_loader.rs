//! Fills the [filters](super::id_filter) from the segments that they do not cover, a slice at a time.
//!
//! The newest come first, since the budget may not reach the oldest.

use std::io;

use kestrel_types::Height;

use super::{SLICE_ROWS, ids::is_id, mentions::Posting, table::Cursor};
use crate::{
    Disk,
    history::{
        catalog::Stage,
        files::{IndexFile, Serial},
        segment::Summary,
        shared::Shared,
    },
};

/// What a segment counts for besides its rows.
const SEGMENT_ROWS: usize = 16;

/// How far the loading has got.
#[derive(Default)]
pub(in crate::history) struct IdLoader {
    /// Heights from this one on are loaded, missing or unreadable.
    passed: Option<Height>,
    /// The segment that is partly loaded, and its next row.
    next: Option<(Serial, Posting)>,
}

impl IdLoader {
    /// Loads a slice, and says whether more is left. After that it starts again, to retry what failed.
    pub(in crate::history) fn load_slice(&mut self, shared: &Shared<impl Disk>) -> bool {
        let mut rows = 0;
        while rows < SLICE_ROWS {
            let catalog = shared.catalog.read();
            let filter = shared.id_filter.read();
            let lowest = catalog.oldest().max(filter.dropped_through().next());
            let highest = self.passed.map_or(catalog.newest(), Height::previous);
            let uncovered = filter.uncovered(&(lowest.0..=highest.0));
            drop(filter);
            let Some(segment) = uncovered.iter().rev().find_map(|heights| {
                let end = Height(*heights.end());
                let segment =
                    catalog.segment(end).or_else(|_| catalog.segment(catalog.held_below(end)));
                segment.ok().filter(|it| it.summary.last.0 >= *heights.start())
            }) else {
                self.passed = None;
                return false;
            };
            let Summary { serial, first, last, .. } = segment.summary;
            let (mut keys, table) = match &segment.stage {
                Stage::Unsealed(index) => (index.ids.all().collect(), None),
                Stage::Sealed { tables, .. } => (Vec::new(), tables.ids),
            };
            drop(catalog);
            let from =
                self.next.take().filter(|next| next.0 == serial).unzip().1.unwrap_or_default();
            let read = |root| {
                read_ids(
                    &IndexFile::open(&shared.disk, serial)?,
                    Cursor::new(root),
                    from,
                    &mut keys,
                )
            };
            let rest = table.map_or(Ok(None), read);

            let mut filter = shared.id_filter.write();
            filter.insert(
                &keys,
                first.0..=last.0,
                shared.options.id_filter_bytes_max,
                Default::default(),
            );
            rows += SEGMENT_ROWS + keys.len();
            match rest {
                Ok(Some(next)) => self.next = Some((serial, next)),
                Ok(None) => filter.cover(first.0..=last.0),
                Err(error) => {
                    shared.report(serial, &error);
                    self.passed = Some(first);
                }
            }
        }
        true
    }
}

/// Appends a slice of a table's ids to `keys`, and gives the row to go on from, if any are left.
fn read_ids(
    file: &IndexFile<impl crate::File>,
    mut cursor: Cursor<Posting>,
    from: Posting,
    keys: &mut Vec<Posting>,
) -> io::Result<Option<Posting>> {
    let mut next = Some(from);
    while let Some(target) = next.filter(|_| keys.len() < SLICE_ROWS) {
        let (rows, following) = cursor.leaf(target, &mut |page| file.page(page))?;
        keys.extend(rows);
        next = following.filter(is_id);
    }
    Ok(next)
}
