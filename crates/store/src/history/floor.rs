//! The first retained height, and deleting the blocks below it.
//!
//! That height, the *floor*, is ledger state, so every replica has the same one. Readers are told at once
//! that all below it is too old. The files follow a segment at a time, once no snapshot needs them.

use std::{io, ops::RangeInclusive};

use kestrel_types::{Height, RulesVersion};

use super::{History, catalog::Catalog};
use crate::Disk;

/// The end of the oldest segment, or of as much of the gap before it as is not needed.
fn next_to_delete(catalog: &Catalog) -> Height {
    let limit = catalog.oldest_needed().previous().min(catalog.newest().previous());
    match catalog.segments_from(Height(0)).next().map(|it| it.summary) {
        Some(oldest) if oldest.last <= limit => oldest.last,
        Some(oldest) => oldest.first.previous().min(limit),
        None => limit,
    }
}

impl<D: Disk> History<D> {
    /// Takes note of a floor that is final. It never falls.
    pub fn raise_floor(&mut self, floor: Height) {
        let mut catalog = self.shared.catalog.write();
        catalog.floor = catalog.floor.max(floor);
    }

    /// Takes note that the ledger's final state no longer holds every payment id.
    pub fn note_forgotten_ids(&mut self) {
        self.shared.catalog.write().has_ledger_forgotten_ids = true;
    }

    /// Takes note of which missing heights no other replica has either, in place of the last such note.
    pub fn note_lost(&self, heights: impl IntoIterator<Item = RangeInclusive<Height>>) {
        let lost = heights.into_iter().map(|run| run.start().0..=run.end().0).collect();
        self.shared.catalog.write().lost = lost;
    }

    /// Takes note that no block up to this height has a payment id, so that no search needs one of them.
    pub fn note_no_ids_through(&mut self, height: Height) {
        let mut catalog = self.shared.catalog.write();
        catalog.without_ids_through = catalog.without_ids_through.max(height);
    }

    /// Likewise for the lowest block that is held, if it is of the first rules.
    pub fn note_blocks_of_first_rules(&mut self) {
        let lowest = self.shared.catalog.read().held_above(Height(0));
        if lowest > Height(1)
            && self.reader().header(lowest).is_ok_and(|it| it.rules == RulesVersion::V1)
        {
            self.note_no_ids_through(lowest);
        }
    }

    /// Makes whatever was deleted from this height on count as missing, and no longer as past retention.
    pub fn retain_again_from(&mut self, floor: Height) -> io::Result<()> {
        let height = floor.max(Height(1)).previous();
        if height >= self.shared.catalog.read().deleted_through {
            return Ok(());
        }
        self.manifest.rename_floor(&self.shared.disk, height)?;
        self.manifest.write(&self.shared.disk, height)?;
        self.shared.catalog.write().deleted_through = height;
        Ok(())
    }

    /// Deletes the oldest segment if it lies wholly below the floor, and says whether anything changed.
    /// Blocks above `snapshot` stay regardless, since whoever starts from it needs them next.
    pub fn trim(&mut self, snapshot: Height) -> io::Result<bool> {
        let mut catalog = self.shared.catalog.write();
        catalog.snapshot = snapshot;
        let (height, before) = (next_to_delete(&catalog), catalog.deleted_through);
        drop(catalog);
        self.give_up_through(height).map(|()| height > before)
    }

    /// Deletes this height and all below it, for good. It must end a segment or lie in a gap.
    pub fn give_up_through(&mut self, height: Height) -> io::Result<()> {
        if height <= self.shared.catalog.read().deleted_through {
            return Ok(());
        }
        let serials = self.shared.catalog.write().give_up_through(height);
        self.manifest.rename_floor(&self.shared.disk, height)?;
        for serial in serials {
            self.forget_unsealed(serial);
            self.remove_files(serial)?;
            self.shared.unreadable.lock().remove(&serial);
        }
        self.manifest.write(&self.shared.disk, height)
    }
}
