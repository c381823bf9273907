//! The archiver's background scrub, which can also fetch lost blocks from the cluster again.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use kestrel_store::history::StoredBlock;
use kestrel_types::Height;

use super::{Session, source::fork};
use crate::{
    Archive, Unsuitable,
    storage::{Damage, Depth, END, Loss, Lost, Pack, Unusable, finality_of},
};

/// The rests between two passes, in flush intervals. By default they are ten minutes and a day.
const NAMES_REST: u32 = 60;
const CONTENTS_REST: u32 = 8640;
/// The rereading gets this many bytes for each that is archived, so that it reaches the archive's end.
const REREAD_PER_WRITTEN: u64 = 2;

pub(super) fn run(session: &Session<'_>) -> Result<()> {
    thread::scope(|scope| {
        // A location that was replaced must not wait for the slow pass.
        scope.spawn(|| session.stage(|| keep_complete(session)));
        scope.spawn(|| session.stage(|| watch(session)));
        keep_rereading(session)
    })
}

/// Reads every copy of every object, one directory of packs at a time, from where the last archiver stopped.
fn keep_rereading(session: &Session<'_>) -> Result<()> {
    let (interval, archive) = (session.options().flush_interval, &session.archive);
    let mut has_failed = false;
    loop {
        let mut step = || {
            let from = session.progress().report().scrub_height;
            let from = from.map_or_else(|| archive.position().map(|it| it.reread_from), Ok)?;
            session.progress().note_reread(from);
            let heights = archive.part_from(from, 1)?;
            let (archived, pace) = (session.progress().archived(), Pace::new(session));
            let mut on_damage = |damage: Damage<'_>| replace(session, damage).map(drop);
            let read = archive.scrub_part(
                heights.clone(),
                Some(archived),
                Depth::Contents,
                &|it| pace.wait(it),
                &mut on_damage,
            );
            session.pause(Duration::ZERO)?;
            // A part that fails twice must not keep the rest from being read.
            has_failed = read.is_err() && !has_failed;
            if !has_failed {
                session.progress().note_reread(if heights.end == END {
                    Height(0)
                } else {
                    heights.end
                });
            }
            read.and_then(|()| review(session)).map(|()| heights.end == END)
        };
        match step() {
            Ok(is_last) => session.pause(interval * if is_last { CONTENTS_REST } else { 0 })?,
            Err(error) => {
                session.pause(Duration::ZERO)?;
                session.progress().note_incomplete(Some(&error));
                session.pause(interval * NAMES_REST)?;
            }
        }
    }
}

/// Holds the rereading to its own rate, and to a multiple of what is archived meanwhile.
struct Pace<'a> {
    session: &'a Session<'a>,
    begun: Instant,
    written_before: u64,
    read_bytes: AtomicU64,
}

impl<'a> Pace<'a> {
    fn new(session: &'a Session<'a>) -> Self {
        let written_before = session.archive.copies.written_bytes();
        Self { session, begun: Instant::now(), written_before, read_bytes: AtomicU64::new(0) }
    }

    /// Waits until so many more bytes may be read.
    fn wait(&self, bytes: u64) -> Result<()> {
        let (session, read) =
            (self.session, self.read_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes);
        loop {
            let written = session.archive.copies.written_bytes() - self.written_before;
            let due = time_to_reread(read, written, session.options().scrub_bytes_per_second);
            let left = due.saturating_sub(self.begun.elapsed());
            session.pause(left.min(Duration::from_millis(100)))?;
            if left.is_zero() {
                return Ok(());
            }
        }
    }
}

fn time_to_reread(read: u64, written: u64, bytes_per_second: u64) -> Duration {
    let unearned = read.saturating_sub(REREAD_PER_WRITTEN * written);
    Duration::from_secs_f64(unearned as f64 / bytes_per_second as f64)
}

/// Compares the listings now and then, and as soon as a location that was found wanting works again.
fn keep_complete(session: &Session<'_>) -> Result<()> {
    let (interval, archive) = (session.options().flush_interval, &session.archive);
    loop {
        let begun = Instant::now();
        complete(session);
        let due = Instant::now() + (interval * NAMES_REST).max(10 * begun.elapsed());
        while Instant::now() < due {
            session.pause(interval)?;
            if session.progress().is_incomplete() && archive.copies.failures().is_empty() {
                break;
            }
        }
    }
}

/// Notices a device that was replaced, which lacks the records, or that was away, which lacks recent objects.
fn watch(session: &Session<'_>) -> Result<()> {
    let archive = &session.archive;
    loop {
        session.pause(session.options().flush_interval)?;
        let records = session.rewrite_lost_records().and_then(|()| archive.repair_records());
        if let Err(error) = records.and_then(|()| archive.copies.repair_recent()) {
            session.progress().note_incomplete(Some(&error));
        }
    }
}

/// Gives each location the objects that it lacks. Only a pass that finds nothing to do shows that none is left.
pub(super) fn complete(session: &Session<'_>) {
    let (copies, progress) = (&session.archive.copies, session.progress());
    for _ in 0..2 {
        let flaws = copies.flaws();
        let scrubbed = compare(session).and_then(|()| {
            let Some((name, why)) = copies.unrepaired().pop_first() else { return Ok(()) };
            bail!("a copy lacks {name}: {why}")
        });
        if scrubbed.is_ok() && copies.flaws() == flaws {
            return progress.note_complete(flaws);
        }
        if session.pause(Duration::ZERO).is_ok() {
            progress.note_incomplete(scrubbed.as_ref().err());
        }
    }
}

fn compare(session: &Session<'_>) -> Result<()> {
    let (report, pace) = (session.progress().report(), |_| session.pause(Duration::ZERO));
    let mut on_damage = |damage: Damage<'_>| replace(session, damage).map(drop);
    session.archive.compare(report.archived_height, report.scrub_height, &pace, &mut on_damage)?;
    review(session)
}

fn review(session: &Session<'_>) -> Result<()> {
    keep_restorable(session)?;
    session.progress().set_alarms(&session.archive.alarms()?);
    Ok(())
}

/// Notices that the newest snapshot, or the last sealed one, has vanished, and has another take its place.
fn keep_restorable(session: &Session<'_>) -> Result<()> {
    // A snapshot is reported after it is written, so the report is read first.
    let report = session.progress().report();
    let archive = Archive { may_skip: false, ..session.archive.clone() };
    let Some(newest) = report.snapshot_height else { return Ok(()) };
    if archive.snapshot_at(newest)?.is_none() {
        // A store may list a new object late, so only a failed read shows that this one is lost.
        let written = session.written_snapshot.lock().clone().filter(|it| it.0 >= newest);
        if written.map_or(Ok(false), |(_, name)| archive.has_head(&name))? {
            return Ok(());
        }
        session.raise(&Loss::Snapshot(newest).alarm())?;
        *session.lost_snapshot.lock() = Some(newest);
    } else if report.executed_height.is_some()
        && archive.sealed_snapshot(report.sealed_height)?.is_none()
    {
        session.source.seal(newest)?;
    }
    Ok(())
}

/// The blocks of a pack. If no location gives them there are none, and it has been [replaced](replace).
pub(super) fn read_or_replace(
    session: &Session<'_>,
    pack: &Pack,
) -> Result<Option<Vec<StoredBlock>>> {
    let read = session.archive.read_pack(pack);
    let is_replaced = match &read {
        Err(error) if error.is::<Lost>() => replace(session, Damage::Lost(pack))?,
        Err(error) if error.is::<Unusable>() => replace(session, Damage::Unreadable(pack))?,
        _ => false,
    };
    if is_replaced { Ok(None) } else { read.map(Some) }
}

/// Fails with the alarm of a fork if the cluster's block is not the one that a lost pack's name ends with.
fn require_same_end(session: &Session<'_>, pack: &Pack) -> Result<()> {
    let theirs = match session.source.fetch(pack.last.height.previous()) {
        Err(error) if error.is::<Unsuitable>() => return Ok(()),
        theirs => theirs?,
    };
    ensure!(!theirs.is_empty(), "the replica is behind");
    let theirs = session.source.check(theirs)?.stored;
    let header = &theirs[0].header;
    // The name of a pack of inherited blocks has no term.
    let is_inherited = header.cluster != session.archive.cluster;
    if header.time != pack.time || !is_inherited && header.id() != pack.last {
        session.source.require_reached(None, &session.head.header)?;
        let mut alarm = fork(header, finality_of(&theirs)?);
        alarm.summary = format!(
            "the cluster has forked: its block {} is not the one that the archive held",
            header.height
        );
        return Err(alarm.into());
    }
    Ok(())
}

/// Replaces blocks from the cluster. If the replicas no longer keep them, a loss raises an alarm, and a pack that
/// is only unreadable is left as it is. Returns `false` in that last case.
pub(super) fn replace(session: &Session<'_>, damage: Damage<'_>) -> Result<bool> {
    let (archive, copies) = (&session.archive, &session.archive.copies);
    let pack = match damage {
        Damage::Hole(heights) => {
            let lost = archive.held_by_no_other(&heights, None)?;
            return lost.into_iter().try_for_each(|it| fetch_or_raise(session, it)).map(|()| true);
        }
        Damage::Lost(pack) | Damage::Unreadable(pack) => pack,
    };
    require_same_end(session, pack)?;
    let is_lost = matches!(damage, Damage::Lost(_));
    if is_lost {
        let lost = archive.held_by_no_other(&pack.heights(), Some(&pack.name))?;
        lost.into_iter().try_for_each(|it| fetch_or_raise(session, it))?;
    } else {
        // It may be sound, so the mere name of another pack is no reason to set it aside.
        match fetch_again(session, &pack.heights()) {
            Err(error) if error.is::<Unsuitable>() => return Ok(false),
            fetched => fetched?,
        }
    }
    // The blocks may have come out the same, and so have taken the pack's own name.
    match copies.repair(&pack.name) {
        Err(error) if !is_lost || error.is::<Lost>() => copies.set_aside(&pack.name)?,
        repaired => drop(repaired?),
    }
    Ok(true)
}

fn fetch_or_raise(session: &Session<'_>, heights: RangeInclusive<Height>) -> Result<()> {
    match fetch_again(session, &heights) {
        Err(error) if error.is::<Unsuitable>() => {
            let (first, mut last) = heights.into_inner();
            let floor = session.source.floor()?;
            if first < floor && floor <= last {
                fetch_again(session, &(floor..=last))?;
                last = floor.previous();
            }
            session.note_hole(last);
            session.raise(&Loss::Blocks(first..=last).alarm())
        }
        fetched => fetched,
    }
}

/// Stores these blocks, which lie below the archive's end, if the replicas still keep them.
pub(super) fn fetch_again(session: &Session<'_>, heights: &RangeInclusive<Height>) -> Result<()> {
    // Blocks from the other side of a fork would only hide the hole.
    if let Ok(above) = session.archive.blocks_at(heights.end().next()) {
        let theirs = session.source.fetch(*heights.end())?;
        ensure!(!theirs.is_empty(), "the replica is behind");
        let theirs = session.source.check(theirs)?.stored;
        if theirs[0].header != above[0].header {
            session.source.require_reached(None, &session.head.header)?;
            return Err(fork(&above[0].header, finality_of(&theirs)?).into());
        }
    }
    let mut after = heights.start().previous();
    while after < *heights.end() {
        let blocks = session.source.fetch(after)?;
        ensure!(!blocks.is_empty(), "the replica is behind");
        let blocks = session.source.check(blocks)?.stored;
        session.archive.write_pack(&blocks, after)?;
        after = Height(after.0 + blocks.len() as u64);
    }
    tracing::warn!("fetched blocks {} to {} again", heights.start(), heights.end());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rereading_outruns_a_ledger_of_any_speed() {
        const MIB: u64 = 1 << 20;
        for written in [0, 3 * MIB, 200 * MIB] {
            let read = 16 * MIB + 2 * written;
            assert_eq!(time_to_reread(read, written, 16 * MIB), Duration::from_secs(1));
        }
    }
}
