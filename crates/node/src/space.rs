//! Watches the disk's free space, and holds some of it back in a ballast file, as CockroachDB does.
//!
//! A start needs space before the replica can learn that it may delete anything. So each start releases
//! the ballast, and takes it again only when the disk has as much to spare besides. Trying that also
//! reveals a quota, which the free space does not show.
//!
//! A disk can also run out of inodes. Once they are scarce, some are held back in the same way, as empty files.
//! A quota on them is found by trying too, again and again, so that it is found before a needed file meets it.

use std::{io, time::Duration};

use kestrel_replica::Room;
use kestrel_store::{Disk, File, HistoryReader};

const BALLAST: &str = "ballast";
/// So many inodes are held back, once the disk has fewer than the second figure.
const BALLAST_FILES: u64 = 32;
const SCARCE_FILES: u64 = 1 << 16;
/// The reserve has an inode for each so many of its bytes, and [`BALLAST_FILES`] more.
const BYTES_PER_FILE: u64 = 8 << 20;
/// The pause after an attempt to take the ballast has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two trials for a quota on inodes. A replica adds far fewer files meanwhile than it tries.
const TRIAL_INTERVAL: Duration = Duration::from_secs(10);

/// How much of the disk is held back. Both amounts grow with the history, so a small ledger takes little.
/// The default holds back nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceOptions {
    /// The least and the most that the ballast takes. Between these it is about as large as the history
    /// or the reserve, whichever is less.
    pub ballast_bytes: (u64, u64),
    /// Likewise for the reserve, which is an eighth of the history. The disk is nearly full once it has
    /// no room for the reserve and two more snapshots.
    pub reserve_bytes: (u64, u64),
}

impl SpaceOptions {
    /// The least reserve holds a segment of the log and the batches in flight. The largest ballast
    /// lets a start repair several segments of the history.
    pub const PRODUCTION: Self =
        Self { ballast_bytes: (1 << 20, 128 << 20), reserve_bytes: (32 << 20, 4 << 30) };
}

pub(crate) struct Space<D: Disk> {
    disk: D,
    options: SpaceOptions,
    history: HistoryReader<D>,
    /// What the ballast holds.
    held_bytes: u64,
    retry_at: Duration,
    inodes: Inodes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Inodes {
    Untried,
    /// They were not scarce when they were tried, so none are held. They are tried again at this time.
    Plenty(Duration),
    /// There are too few to hold any. They are tried again at this time.
    Lacking(Duration),
    Held,
    /// The file system says that it has none, and creates files all the same.
    Miscounted,
}

/// Frees the ballast's space for a start. That works on a disk with no byte left.
pub(crate) fn release_ballast(disk: &impl Disk) -> io::Result<()> {
    let mut names = disk.list_loose()?;
    names.retain(|name| name == BALLAST || file_names().any(|it| it == *name));
    names.iter().try_for_each(|name| disk.remove(name))?;
    if names.is_empty() { Ok(()) } else { disk.sync() }
}

/// Those of the ballast, and as many that are only tried.
fn file_names() -> impl Iterator<Item = String> {
    (0..2 * BALLAST_FILES).map(|nth| format!("{BALLAST}-{nth:02}"))
}

impl<D: Disk> Space<D> {
    /// For a disk whose ballast has been released.
    pub(crate) fn new(disk: D, options: SpaceOptions, history: HistoryReader<D>) -> Self {
        Self {
            disk,
            options,
            history,
            held_bytes: 0,
            retry_at: Duration::ZERO,
            inodes: Inodes::Untried,
        }
    }

    /// Grows the ballast if that is due, and says how much room is left. The history learns what its caches may take.
    pub(crate) fn review(&mut self, now: Duration, snapshot_bytes: u64) -> io::Result<Room> {
        let within = |bytes: u64, (least, most)| bytes.clamp(least, most);
        let history_bytes = self.history.extent().bytes;
        let reserve = within(history_bytes / 8, self.options.reserve_bytes);
        let ballast = (history_bytes.min(reserve) + 1).next_power_of_two() / 2;
        let ballast = within(ballast, self.options.ballast_bytes);
        // A file system that cannot say is taken to have room.
        let free = self.disk.free_bytes().unwrap_or(u64::MAX).saturating_add(self.held_bytes);
        let is_due = ballast > self.held_bytes && free >= 2 * ballast && now >= self.retry_at;
        if is_due && !self.grow_to(ballast)? {
            self.retry_at = now + RETRY_INTERVAL;
        }
        let by_inodes = if ballast > 0 { self.review_inodes(now, reserve)? } else { Room::Ample };
        let above_reserve = (free - self.held_bytes).checked_sub(reserve + 2 * snapshot_bytes);
        let room = match self.held_bytes {
            0 if ballast > 0 => Room::Exhausted,
            _ if by_inodes != Room::Ample => by_inodes,
            _ if ballast > 0 && above_reserve.is_none() => Room::Low,
            _ => Room::Ample,
        };
        self.history.report_room(above_reserve.filter(|_| room == Room::Ample).unwrap_or(0));
        Ok(room)
    }

    fn review_inodes(&mut self, now: Duration, reserve_bytes: u64) -> io::Result<Room> {
        let scarce = self.disk.free_files().filter(|it| *it < SCARCE_FILES);
        let is_due = match self.inodes {
            Inodes::Untried => true,
            Inodes::Plenty(trial_at) => scarce.is_some() || now >= trial_at,
            Inodes::Lacking(retry_at) => now >= retry_at,
            Inodes::Held | Inodes::Miscounted => false,
        };
        if is_due {
            let is_plenty =
                scarce.is_none() && matches!(self.inodes, Inodes::Untried | Inodes::Plenty(_));
            let may_fit = scarce.is_none_or(|free| free == 0 || free >= 2 * BALLAST_FILES);
            self.inodes =
                match may_fit && self.hold_files(if is_plenty { 0 } else { BALLAST_FILES })? {
                    false => Inodes::Lacking(now + RETRY_INTERVAL),
                    true if is_plenty => Inodes::Plenty(now + TRIAL_INTERVAL),
                    true if scarce == Some(0) => Inodes::Miscounted,
                    true => Inodes::Held,
                };
        }
        let files_min = BALLAST_FILES + reserve_bytes / BYTES_PER_FILE;
        Ok(match self.inodes {
            Inodes::Lacking(_) => Room::Exhausted,
            Inodes::Held if scarce.is_some_and(|free| free < files_min) => Room::Low,
            _ => Room::Ample,
        })
    }

    /// Says whether the disk has inodes for the ballast twice over, and if so keeps this many.
    fn hold_files(&self, count: u64) -> io::Result<bool> {
        let fits = match file_names().try_for_each(|name| self.disk.create(&name).map(drop)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => false,
            created => created.map(|()| true)?,
        };
        let mut unwanted = file_names().skip(if fits { count as usize } else { 0 });
        unwanted.try_for_each(|name| self.disk.remove(&name)).map(|()| fits)
    }

    /// What a snapshot may take of a disk that is nearly full. The rest is left to the log and the history.
    pub(crate) fn spare_bytes(&self) -> u64 {
        let free = self.disk.free_bytes().unwrap_or(u64::MAX);
        free - (free / 2).min(self.options.reserve_bytes.0)
    }

    /// Says whether the disk had room for that. A new ballast must fit twice.
    fn grow_to(&mut self, bytes: u64) -> io::Result<bool> {
        let (file, trial_bytes) = match self.held_bytes {
            0 => (self.disk.create(BALLAST), 2 * bytes),
            _ => (self.disk.open(BALLAST), bytes),
        };
        let grown = file.and_then(|file| {
            let allocated = file.allocate(trial_bytes);
            self.held_bytes = if allocated.is_ok() { bytes } else { self.held_bytes };
            file.resize(self.held_bytes).and(allocated)
        });
        match grown {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
            grown => grown.map(|()| true),
        }
    }
}
