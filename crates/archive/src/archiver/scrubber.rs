//! The archiver's background scrub, which can also fetch lost blocks from the cluster again.

use std::{
    hash::{BuildHasher, RandomState},
    ops::RangeInclusive,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kestrel_types::Height;

use super::Session;
use crate::{
    Unsuitable,
    storage::{Depth, Loss, Lost},
};

/// The rests between two passes, in flush intervals. By default they are ten minutes and a day.
const NAMES_REST: u32 = 60;
const CONTENTS_REST: u32 = 8640;

pub(super) fn run(session: &Session<'_>) -> Result<()> {
    let interval = session.options().flush_interval;
    thread::scope(|scope| {
        // A location that was replaced must not wait for the slow pass.
        scope.spawn(|| session.stage(|| keep_complete(session)));
        // Reading everything may take weeks. If each start began at the bottom, the top might never be read.
        let from = RandomState::new().hash_one(()) % session.progress().archived().next().0;
        pass(session, Height(from), Depth::Contents);
        loop {
            pass(session, Height(0), Depth::Contents);
            session.pause(interval * CONTENTS_REST)?;
        }
    })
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
            // This finds a device that was replaced. One that is dead is reported by the next write.
            _ = archive.repair_records();
            if session.progress().is_incomplete() && archive.copies.failures().is_empty() {
                break;
            }
        }
    }
}

/// Gives each location the objects that it lacks. Only a pass that finds nothing to do shows that none is left.
pub(super) fn complete(session: &Session<'_>) {
    for _ in 0..2 {
        let flaws = session.archive.copies.flaws();
        if pass(session, Height(0), Depth::Names) && session.archive.copies.flaws() == flaws {
            return session.progress().note_complete(flaws);
        }
    }
}

/// Says whether it got to the end. Packs that are still being written are left alone.
fn pass(session: &Session<'_>, from: Height, depth: Depth) -> bool {
    let rate = session.options().scrub_bytes_per_second as f64;
    let pace = |bytes| session.pause(Duration::from_secs_f64(bytes as f64 / rate));
    let heights = from..=session.progress().archived();
    let scrubbed =
        session.archive.scrub_range(heights, depth, &pace, &mut |loss| replace(session, &loss));
    if let (Err(error), Ok(())) = (&scrubbed, session.pause(Duration::ZERO)) {
        tracing::warn!("the scrub was cut short: {error:#}");
    }
    scrubbed.is_ok()
}

/// Replaces what is lost from the cluster, or else raises an alarm.
pub(super) fn replace(session: &Session<'_>, loss: &Loss) -> Result<()> {
    let Loss::Blocks(heights, pack) = loss else { return session.raise(&loss.alarm()) };
    match fetch_again(session, heights) {
        Err(error) if error.is::<Unsuitable>() => session.raise(&loss.alarm()),
        fetched => fetched.and_then(|()| pack.iter().try_for_each(|it| retire(session, it))),
    }
}

/// Stores these blocks again, if the replicas still keep them.
fn fetch_again(session: &Session<'_>, heights: &RangeInclusive<Height>) -> Result<()> {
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

/// Sets a damaged pack aside, unless the blocks that were fetched again came out the same and replaced it.
fn retire(session: &Session<'_>, pack: &str) -> Result<()> {
    match session.archive.copies.repair(pack) {
        Err(error) if error.is::<Lost>() => session.archive.copies.set_aside(pack),
        result => result.map(drop),
    }
}
