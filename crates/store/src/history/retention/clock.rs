//! The time by which retention counts ages.
//!
//! A deletion cannot be undone, and a start cannot tell clocks that are ahead from a long blackout. So this
//! clock is kept on the disk, and goes on only by the monotonic time that a process has seen. It goes back
//! if it is ahead of both the wall clock and the newest block. It makes up a downtime, but no step of most clocks.
//!
//! ```text
//! history-clock     frame("KSTL-CLK", version, Salt, Timestamp), frame(began_above)
//! history-wait      frame("KSTL-WAI", version, Salt, Wait)
//! ```
//!
//! Without that file it begins at the time of the oldest block, which ages nothing, or at a peer's. If that block
//! is missing, it [waits](Wait) until the block has come or is past retention.

use std::{io, time::Duration};

use kestrel_types::{Height, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::{
    Disk, frame,
    history::{History, Salt, catalog::Catalog},
    version::Format,
};

const NAME: &str = "history-clock";
const FORMAT: Format = Format { kind: *b"KSTL-CLK", version: 1 };
const WAIT_NAME: &str = "history-wait";
const WAIT_FORMAT: Format = Format { kind: *b"KSTL-WAI", version: 1 };
/// A longer pause is no wait, since no peer was asked for the gap meanwhile.
const WAIT_STEP_MAX: Duration = Duration::from_secs(2);
/// It makes up for the time in which its replica was down, at this many times the true rate.
const SPEED_MAX: u32 = 2;
/// It is written each time that it has gone on by this much.
const SAVE_EVERY_US: u64 = 60_000_000;
/// A new cluster counts its time from zero until its replicas' clocks have agreed. No true time is in January 1970.
const TRUE_TIME_MIN: Timestamp = Timestamp(31 * 86_400_000_000);

/// What a retention clock says, and of which blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The time up to which ages are counted.
    pub time: Timestamp,
    /// The clock began at the block above this height. That block may be from after a jump of the ledger's time,
    /// so those before it are known to be only as old as the clock has counted since.
    began_above: Height,
}

#[derive(Default)]
pub(in crate::history) struct RetentionClock {
    pub(in crate::history) time: Option<Timestamp>,
    /// As in [`ClockReading`]. While it is above the floor, the clock is not saved.
    began_above: Height,
    /// The moment of the monotonic clock at which it was last advanced.
    as_of: Option<Duration>,
    save_at: Option<Timestamp>,
    /// Whether the time comes from the file or from a peer, and not only from the oldest block.
    is_set: bool,
    wait: Wait,
    /// What the wall clock said at `as_of`.
    wall: Timestamp,
    /// The least by which the time that most replicas agree on has been ahead of the monotonic clock in this process.
    agreed_lead: Option<Duration>,
}

/// How long a gap has kept the clock from beginning. Its blocks were final before the wait began, so they are at
/// least that old, whatever any wall clock or any block's time says.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Wait {
    /// The end of the gap.
    through: Height,
    /// By the monotonic clock, while the replica ran.
    elapsed_us: u64,
    /// Whether a gap was ever given up for this. The clock has then begun above blocks that a peer may yet
    /// supply to one that keeps more, and would age them.
    has_ended: bool,
}

impl RetentionClock {
    /// A file that is damaged, unreadable or another directory's counts as missing. So does one that began above a
    /// floor which has been lost, since the blocks below may then come back.
    pub(in crate::history) fn open(
        disk: &impl Disk,
        salt: Salt,
        floor: Height,
    ) -> io::Result<Self> {
        let began_above = saved_beginning(disk).unwrap_or(floor);
        let time = FORMAT.read_copy::<(Salt, Timestamp)>(disk, NAME)?;
        let time = time.filter(|it| it.0 == salt && began_above <= floor).map(|it| it.1);
        let wait = WAIT_FORMAT.read_copy::<(Salt, Wait)>(disk, WAIT_NAME)?;
        let wait = wait.filter(|it| it.0 == salt).map(|it| it.1).unwrap_or_default();
        Ok(Self { time, began_above, is_set: time.is_some(), wait, ..Self::default() })
    }

    /// The end of the first gap, if that keeps the clock from beginning at a true time.
    fn obstacle(&self, catalog: &Catalog) -> Option<Height> {
        let is_true = |time: Timestamp| time >= TRUE_TIME_MIN;
        let is_behind = |time| !is_true(time) && catalog.tip.is_some_and(|it| is_true(it.time));
        let gap = self.time.is_none_or(is_behind).then(|| catalog.gaps().next())??;
        Some(*gap.end()).filter(|end| *end < catalog.newest())
    }
}

/// The file's second frame. An older release neither writes nor reads it.
fn saved_beginning(disk: &impl Disk) -> Option<Height> {
    let bytes = disk.read(NAME).ok()??;
    let (_, rest) = frame::split(&bytes, 0)?;
    codec::decode(frame::split(rest, 0)?.0).ok()
}

/// Writes one of the two files. If the disk is full, an older record only keeps more.
fn save(disk: &impl Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    match disk.replace(name, bytes) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            disk.remove(&format!("{name}.draft"))
        }
        result => result,
    }
}

impl<D: Disk> History<D> {
    /// The time of the oldest block below the first gap, and of the oldest with a true time if there is any. A later
    /// block may be from after a jump of the ledger's time, and would age those before it, here or at a peer. So if
    /// that block cannot be read, there is no answer yet.
    fn oldest_time(&self) -> Option<Timestamp> {
        let catalog = self.shared.catalog.read();
        let end = catalog.gaps().next().map_or(catalog.newest(), |gap| *gap.start());
        let summaries = || {
            catalog.segments_from(Height(0)).map(|it| it.summary).take_while(|it| it.first <= end)
        };
        let with_true_time = summaries().find(|it| it.last_time >= TRUE_TIME_MIN);
        let summary = with_true_time.or_else(|| summaries().next())?;
        drop(catalog);
        if summary.first_time >= TRUE_TIME_MIN || summary.last_time < TRUE_TIME_MIN {
            return Some(summary.first_time);
        }
        let reader = self.reader();
        reader.height_at(TRUE_TIME_MIN).and_then(|it| reader.header(it)).ok().map(|it| it.time)
    }

    /// Notes by how much the time that most replicas agree on is ahead of the monotonic clock. This replica's wall
    /// clock will not do: one wrong or old reading of it would keep every lag from being made up.
    pub fn note_agreed_lead(&mut self, lead: Duration) {
        self.clock.agreed_lead = Some(self.clock.agreed_lead.map_or(lead, |it| it.min(lead)));
    }

    /// Moves the retention clock towards the wall clock, as far as the monotonic time `now` allows.
    /// Retention then counts ages up to the earliest of those two and the newest block's time.
    pub fn advance_clock(&mut self, wall: Timestamp, now: Duration) -> io::Result<()> {
        let as_of = self.clock.as_of.replace(now);
        let elapsed = as_of.map_or(Duration::ZERO, |it| now.saturating_sub(it));
        self.clock.wall = wall;
        self.wait(elapsed)?;
        let oldest = if self.clock.time < Some(TRUE_TIME_MIN) { self.oldest_time() } else { None };
        let (clock, mut catalog) = (&mut self.clock, self.shared.catalog.write());
        if let Some(oldest) = oldest
            && (clock.time.is_none() || oldest >= TRUE_TIME_MIN)
        {
            (clock.time, clock.began_above) = (Some(oldest), catalog.floor);
        }
        // If this wall clock is behind, most may be. The next blocks are then stamped before the retention clock.
        let limit = catalog.tip.map(|it| it.time.max(wall)).filter(|it| *it >= TRUE_TIME_MIN);
        if limit.is_some() && limit < clock.time {
            (clock.time, clock.save_at) = (limit, Some(Timestamp(0)));
        }
        let Some(before) = clock.time else {
            catalog.age_until = Some(Timestamp(0));
            return Ok(());
        };
        // No time passes in a step of most clocks, so it makes up only the lag that it would have without steps.
        let unstepped = clock.agreed_lead.map_or(u64::MAX, |lead| (now + lead).as_micros() as u64);
        let at_speed = |speed: u32| before.0.saturating_add((elapsed * speed).as_micros() as u64);
        let reach = unstepped.clamp(at_speed(1), at_speed(SPEED_MAX));
        // Counting on from a time that was not true must not make it pass for one.
        let reach = if before < TRUE_TIME_MIN { reach.min(TRUE_TIME_MIN.0 - 1) } else { reach };
        let time = wall.clamp(before, Timestamp(reach));
        (clock.time, catalog.age_until) = (Some(time), Some(time.min(wall)));
        if clock.began_above > catalog.floor {
            return Ok(());
        }
        drop(catalog);
        let next_save = |time: Timestamp| Timestamp(time.0.saturating_add(SAVE_EVERY_US));
        if time < *clock.save_at.get_or_insert(next_save(before)) {
            return Ok(());
        }
        clock.save_at = Some(next_save(time));
        let mut bytes = FORMAT.encode(&(self.manifest.owner.salt, time));
        frame::append(&mut bytes, 0, &clock.began_above);
        save(&self.shared.disk, NAME, &bytes)
    }

    /// Counts this time towards the wait, which begins again whenever the top of the gap moves.
    fn wait(&mut self, elapsed: Duration) -> io::Result<()> {
        let obstacle = self.clock.obstacle(&self.shared.catalog.read());
        let Some(through) = obstacle.filter(|_| self.shared.options.retention.age_max.is_some())
        else {
            return Ok(());
        };
        let wait = &mut self.clock.wait;
        if through != wait.through {
            (wait.through, wait.elapsed_us) = (through, 0);
            return Ok(());
        }
        let periods = |wait: &Wait| wait.elapsed_us / (SAVE_EVERY_US / u64::from(SPEED_MAX));
        let before = periods(wait);
        wait.elapsed_us =
            wait.elapsed_us.saturating_add(elapsed.min(WAIT_STEP_MAX).as_micros() as u64);
        if periods(wait) == before {
            return Ok(());
        }
        save(&self.shared.disk, WAIT_NAME, &WAIT_FORMAT.encode(&(self.manifest.owner.salt, *wait)))
    }

    /// Gives up the gap that the clock waits for, once the wait alone has lasted as long as the retention. Like
    /// any block, the one above it must also be that old by the wall clock and by the newest block's time.
    pub(in crate::history) fn end_wait(&mut self, snapshot: Height) -> io::Result<()> {
        let (clock, catalog) = (&self.clock, self.shared.catalog.read());
        let (wait, age_max) =
            (Wait { has_ended: true, ..clock.wait }, self.shared.options.retention.age_max);
        let exceeds = |age_us| age_max.is_some_and(|max| Duration::from_micros(age_us) > max);
        let (end, now) = (wait.through, clock.wall.min(catalog.tip.unwrap_or_default().time));
        let above = catalog.segment(end.next()).map(|it| it.summary.first_time);
        let is_over = exceeds(wait.elapsed_us)
            && above.is_ok_and(|time| exceeds(now.0.saturating_sub(time.0)))
            && end <= snapshot
            && clock.obstacle(&catalog) == Some(end);
        drop(catalog);
        if !is_over {
            return Ok(());
        }
        let bytes = WAIT_FORMAT.encode(&(self.manifest.owner.salt, wait));
        self.shared.disk.replace(WAIT_NAME, &bytes)?;
        self.clock.wait = wait;
        self.give_up_through(end)
    }

    /// What the retention clock says, for a peer that has none.
    pub fn clock(&self) -> Option<ClockReading> {
        let time = self.clock.time.filter(|_| !self.clock.wait.has_ended)?;
        Some(ClockReading { time, began_above: self.clock.began_above })
    }

    /// Whether this history has no record of the clock, and is worse off for that. A rebuilt replica would
    /// otherwise count the age of every block from the day on which it came.
    pub fn wants_clock(&self) -> bool {
        let catalog = self.shared.catalog.read();
        let ages = self.shared.options.retention.age_max.is_some() && catalog.held_blocks() > 0;
        self.clock.as_of.is_some() && !self.clock.is_set && (ages || catalog.missing_blocks() > 0)
    }

    /// Takes a peer's retention clock, if that is further on. One that began above a block which this history holds,
    /// or may yet be sent, is ignored until it has itself counted a whole retention: those blocks are older still.
    pub fn adopt_clock(&mut self, reading: ClockReading) {
        let (catalog, above) = (self.shared.catalog.read(), reading.began_above);
        let oldest =
            catalog.segments_from(Height(above.0.saturating_add(1))).next().map(|it| it.summary);
        let time = oldest.map(|it| if it.first > above { it.first_time } else { it.last_time });
        let age = time.map(|it| Duration::from_micros(reading.time.0.saturating_sub(it.0)));
        let is_old = age.zip(self.shared.options.retention.age_max).is_some_and(|it| it.0 > it.1);
        if above > catalog.floor && !is_old {
            return;
        }
        drop(catalog);
        if self.clock.time < Some(reading.time) {
            (self.clock.time, self.clock.began_above) = (Some(reading.time), reading.began_above);
        }
        (self.clock.is_set, self.clock.save_at) = (true, Some(Timestamp(0)));
    }
}
