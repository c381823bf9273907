//! The time by which retention counts ages.
//!
//! A deletion cannot be undone, and a start cannot tell clocks that are ahead from a long blackout. So this
//! clock is kept on the disk, and goes on only by the monotonic time that a process has seen.
//!
//! ```text
//! history-clock     frame("KSTL-CLK", version, Salt, Timestamp)
//! ```
//!
//! Without that file it begins at the time of the oldest block, which ages nothing, or at a peer's.

use std::{io, time::Duration};

use kestrel_types::{Height, Timestamp};

use super::{History, Salt, catalog::Catalog};
use crate::{Disk, version::Format};

const NAME: &str = "history-clock";
const FORMAT: Format = Format { kind: *b"KSTL-CLK", version: 1 };
/// It makes up for the time in which its replica was down, at this many times the true rate.
const SPEED_MAX: u32 = 2;
/// It is written each time that it has gone on by this much.
const SAVE_EVERY_US: u64 = 60_000_000;
/// A new cluster counts its time from zero until its replicas' clocks have agreed. No true time is in January 1970.
const TRUE_TIME_MIN: Timestamp = Timestamp(31 * 86_400_000_000);

#[derive(Default)]
pub(super) struct RetentionClock {
    pub(super) time: Option<Timestamp>,
    /// The moment of the monotonic clock at which it was last advanced.
    as_of: Option<Duration>,
    save_at: Option<Timestamp>,
    /// Whether the time comes from the file or from a peer, and not only from the oldest block.
    is_set: bool,
}

impl RetentionClock {
    /// A file that is damaged, unreadable or another directory's counts as missing.
    pub(super) fn open(disk: &impl Disk, salt: Salt) -> io::Result<Self> {
        let found = match FORMAT.read::<(Salt, Timestamp)>(disk, NAME) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            found => found.ok().flatten(),
        };
        let time = found.filter(|it| it.0 == salt).map(|it| it.1);
        Ok(Self { time, is_set: time.is_some(), ..Self::default() })
    }
}

/// The earliest time in the segments below the first gap, and a true one if there is any. Above a gap, a block may be
/// from after a jump of the ledger's time, and would age the older ones that are yet to come. A segment ages by its
/// last block, so even that block's time does not age it.
fn oldest_time(catalog: &Catalog) -> Option<Timestamp> {
    let end = catalog.gaps().next().map_or(catalog.newest(), |gap| *gap.start());
    let summaries =
        || catalog.segments_from(Height(0)).map(|it| it.summary).take_while(|it| it.first <= end);
    let times = || summaries().flat_map(|it| [it.first_time, it.last_time]);
    times().find(|time| *time >= TRUE_TIME_MIN).or_else(|| times().next())
}

impl<D: Disk> History<D> {
    /// Moves the retention clock towards the wall clock, as far as the monotonic time `now` allows.
    /// Retention then counts ages up to the earliest of those two and the newest block's time.
    pub fn advance_clock(&mut self, wall: Timestamp, now: Duration) -> io::Result<()> {
        let (clock, mut catalog) = (&mut self.clock, self.shared.catalog.write());
        let elapsed = clock.as_of.replace(now).map_or(Duration::ZERO, |it| now.saturating_sub(it));
        if clock.time < Some(TRUE_TIME_MIN)
            && let Some(oldest) = oldest_time(&catalog)
            && (clock.time.is_none() || oldest >= TRUE_TIME_MIN)
        {
            clock.time = Some(oldest);
        }
        let Some(before) = clock.time else {
            catalog.age_until = Some(Timestamp(0));
            return Ok(());
        };
        let reach = before.0.saturating_add((elapsed * SPEED_MAX).as_micros() as u64);
        let time = wall.clamp(before, Timestamp(reach));
        (clock.time, catalog.age_until) = (Some(time), Some(time.min(wall)));
        drop(catalog);
        let next_save = |time: Timestamp| Timestamp(time.0.saturating_add(SAVE_EVERY_US));
        if time < *clock.save_at.get_or_insert(next_save(before)) {
            return Ok(());
        }
        clock.save_at = Some(next_save(time));
        match self.shared.disk.replace(NAME, &FORMAT.encode(&(self.manifest.keeper.salt, time))) {
            // An older record only keeps more.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.shared.disk.remove(&format!("{NAME}.draft"))
            }
            result => result,
        }
    }

    /// What the retention clock says, for a peer that has none.
    pub fn clock(&self) -> Option<Timestamp> {
        self.clock.time
    }

    /// Whether this history has no record of the clock, and is worse off for that. A rebuilt replica would
    /// otherwise count the age of every block from the day on which it came.
    pub fn wants_clock(&self) -> bool {
        let catalog = self.shared.catalog.read();
        let ages = self.shared.options.retention.age_max.is_some() && catalog.held_blocks() > 0;
        self.clock.as_of.is_some() && !self.clock.is_set && (ages || catalog.missing_blocks() > 0)
    }

    /// Takes a peer's retention clock, if that is further on.
    pub fn adopt_clock(&mut self, time: Timestamp) {
        self.clock.time = self.clock.time.max(Some(time));
        (self.clock.is_set, self.clock.save_at) = (true, Some(Timestamp(0)));
    }
}
