//! What the writer and the readers have in common.

use std::{collections::BTreeSet, io, sync::atomic::AtomicBool};

use kestrel_types::{Height, Timestamp};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::{
    HistoryOptions,
    catalog::Catalog,
    files::{Serial, is_damage},
    id_index::IdIndex,
    query::{
        by_member::FeedBlock,
        cache::{Cache, Decoded},
        live::Live,
    },
    room::Room,
};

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
    /// The serials in closed volumes whose files nobody has compared with their heads yet.
    pub(super) unopened: RwLock<RangeInclusiveSet<u64>>,
    pub(super) room: Room,
    pub(super) id_index: RwLock<IdIndex>,
    /// Whether a reader may have marked a file of that index as damaged.
    pub(super) has_damaged_ids: AtomicBool,
    pub(super) cache: RwLock<Cache<Decoded>>,
    /// For the feeds that are catching up.
    pub(super) feed_cache: RwLock<Cache<FeedBlock>>,
    /// How often each block has lately been skimmed.
    pub(super) skims: Mutex<Cache<usize>>,
    pub(super) live: Live,
    pub(super) newest_event: Mutex<Height>,
    /// The date of the first retained block, with the height and the segment that it was read from.
    pub(super) floor_date: Mutex<Option<((Height, Serial), Timestamp)>>,
    pub(super) copy_progress: Mutex<CopyProgress>,
    pub(super) presented: Mutex<super::query::presented::Presented>,
    pub(super) old_files: RwLock<super::query::rivals::OldFiles>,
    /// Where the blocks are, if this is an outline.
    pub(super) source: Option<std::sync::Arc<dyn super::BlockSource>>,
    pub(super) outline: RwLock<super::outline::Attached<D>>,
}

impl<D> Shared<D> {
    pub(super) fn new(disk: D, options: HistoryOptions) -> Self {
        let (catalog, damaged, refuted, unreadable, cache, copy_progress) = Default::default();
        let (live, newest_event) = Default::default();
        Self {
            disk,
            unopened: RwLock::default(),
            room: Room::default(),
            id_index: RwLock::default(),
            has_damaged_ids: AtomicBool::new(false),
            feed_cache: RwLock::default(),
            skims: Mutex::default(),
            presented: Mutex::default(),
            floor_date: Mutex::default(),
            old_files: RwLock::default(),
            source: None,
            outline: RwLock::new(super::outline::Attached::None),
            options,
            live,
            newest_event,
            catalog,
            damaged,
            refuted,
            unreadable,
            cache,
            copy_progress,
        }
    }

    /// Tells the writer that a read of this file has failed, so that it repairs the file or tries it again.
    pub(super) fn report(&self, serial: Serial, error: &io::Error) {
        if is_damage(error) { &self.damaged } else { &self.unreadable }.lock().insert(serial);
    }

    /// Has the next repair drop a block that passes its checksum.
    pub(super) fn discard(&self, height: Height) {
        let serial = self.catalog.read().segment(height).map(|it| it.summary.serial);
        self.refuted.lock().insert(height);
        self.damaged.lock().extend(serial);
    }
}

/// How the copying of history from peers is going. With no gap to fill, only the total is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    /// The total since the process started.
    pub copied_bytes: u64,
    /// How many of the retained blocks are here.
    pub percent: u8,
    /// The rate over the last ten seconds or so.
    pub bytes_per_second: u64,
    /// How long the other blocks will take at that rate, unless none have come lately.
    pub seconds_left: Option<u64>,
}
