//! What the writer and the readers have in common.

use std::collections::BTreeSet;

use kestrel_types::Height;
use parking_lot::{Mutex, RwLock};

use super::{CopyProgress, HistoryOptions, cache::Cache, catalog::Catalog, files::Serial};

pub(super) struct Shared<D> {
    pub(super) disk: D,
    pub(super) options: HistoryOptions,
    pub(super) catalog: RwLock<Catalog>,
    /// Files in which a reader met something unsound, for the writer to repair.
    pub(super) damaged: Mutex<BTreeSet<Serial>>,
    /// Blocks in those files that pass their checksums, and are false all the same.
    pub(super) refuted: Mutex<BTreeSet<Height>>,
    /// Files in which the operating system has refused a read, for the writer to try again.
    pub(super) unreadable: Mutex<BTreeSet<Serial>>,
    pub(super) cache: RwLock<Cache>,
    pub(super) copy_progress: Mutex<CopyProgress>,
}

impl<D> Shared<D> {
    pub(super) fn new(disk: D, options: HistoryOptions) -> Self {
        let (catalog, damaged, refuted, unreadable, cache, copy_progress) = Default::default();
        Self { disk, options, catalog, damaged, refuted, unreadable, cache, copy_progress }
    }

    /// Has the next repair drop a block that passes its checksum.
    pub(super) fn discard(&self, height: Height) {
        let serial = self.catalog.read().segment(height).map(|it| it.summary.serial);
        self.refuted.lock().insert(height);
        self.damaged.lock().extend(serial);
    }
}
