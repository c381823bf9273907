//! The archiver's background scrub, which can also fetch lost blocks from the cluster again.

use std::{
    hash::{BuildHasher, RandomState},
    ops::RangeInclusive,
    time::Duration,
};

use anyhow::{Result, ensure};
use kestrel_types::Height;

use super::Session;
use crate::{
    Unsuitable,
    storage::{Depth, Loss},
};

/// The rest between two passes, in flush intervals. By default that is ten minutes.
const REST_INTERVALS: u32 = 60;

pub(super) fn run(session: &Session<'_>) -> Result<()> {
    // Reading everything may take weeks. If each start began at the bottom, the top might never be read.
    let mut from = Height(RandomState::new().hash_one(()) % session.progress().archived().next().0);
    let rest = session.options().flush_interval * REST_INTERVALS;
    std::thread::scope(|scope| {
        // A location that was replaced must not wait for the slow pass.
        scope.spawn(|| {
            session.stage(|| {
                loop {
                    let begun = std::time::Instant::now();
                    pass(session, Height(0), Depth::Names);
                    session.pause(rest.max(10 * begun.elapsed()))?;
                }
            });
        });
        loop {
            pass(session, std::mem::take(&mut from), Depth::Contents);
            session.pause(rest)?;
        }
    })
}

fn pass(session: &Session<'_>, from: Height, depth: Depth) {
    let rate = session.options().scrub_bytes_per_second as f64;
    let pace = |bytes| session.pause(Duration::from_secs_f64(bytes as f64 / rate));
    let mut on_loss = |loss: Loss| match &loss {
        Loss::Blocks(heights, pack) => match fetch_again(session, heights) {
            Err(error) if error.is::<Unsuitable>() => session.raise(&loss.alarm()),
            fetched => {
                fetched.and_then(|()| pack.as_ref().map_or(Ok(()), |it| retire(session, it)))
            }
        },
        Loss::Snapshot(_) => session.raise(&loss.alarm()),
    };
    let scrubbed = session.archive.scrub_from(from, depth, &pace, &mut on_loss);
    if let (Err(error), Ok(())) = (scrubbed, session.pause(Duration::ZERO)) {
        tracing::warn!("the scrub was cut short: {error:#}");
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
        Err(error) if error.is::<crate::storage::Lost>() => session.archive.copies.set_aside(pack),
        result => result.map(drop),
    }
}
