//! Continuing the log from the history, at boot.
//!
//! The history does not wait for the log, and outlives damage to it. So it may hold blocks that the log
//! lacks. They are final, and take the place of whatever the log has at their heights.
//!
//! The cluster will execute what enters a log. So a checksum is not enough for that: each block must match
//! its header, and the headers must form a chain from the log to a certificate.

use std::io;

use kestrel_store::{Disk, History, Logged, history::Unavailable};
use kestrel_types::{BlockId, DiskState, Header, Verifier};

/// A start holds them in memory, and writes them at once. A history that leads further than this is
/// left to a peer's snapshot, or else to [`salvage`](crate::salvage()).
const BYTES_MAX: usize = 256 << 20;

/// The blocks that lead from somewhere in `log`, which follows `start`, to beyond its end. `None` if
/// there are too many.
pub(crate) fn continuation<D: Disk>(
    history: &mut History<D>,
    start: &Header,
    log: &[Logged],
    disk_state: DiskState,
    verifier: &dyn Verifier,
) -> io::Result<Option<Vec<Logged>>> {
    let Some(joint) = joint(history, start, log)? else { return Ok(Some(Vec::new())) };
    let (mut last, mut bytes) = (joint.height, 0);
    while let Some(stored) = history.read_repairing(last.next())? {
        (last, bytes) = (last.next(), bytes + size_of::<Logged>() + stored.block().bytes.len());
        if bytes > BYTES_MAX {
            return Ok(None);
        }
    }
    let mut blocks = Vec::new();
    for stored in history.reader().checked(joint.height.next().0..=last.0) {
        match stored {
            Ok(Some(stored)) if !blocks.is_empty() || stored.header.parent == joint.hash() => {
                let (block, header) = (stored.block(), Some(stored.header));
                blocks.push(Logged::new(block, header, stored.certificate));
            }
            Err(Unavailable::Unreadable(why)) => return Err(io::Error::other(why)),
            _ => break,
        }
    }
    let is_proof =
        |it: &Logged| it.certificate.as_ref().is_some_and(|it| it.verify(verifier).is_ok());
    let mut taken = blocks.iter().rposition(is_proof).map_or(0, |last| last + 1);
    // A crash can part final blocks from their certificate. A sound log holds any that the replica
    // signed, but after a loss these may be their last copies.
    if disk_state == DiskState::Stale {
        taken += blocks[taken..].iter().take_while(|it| it.certificate.is_none()).count();
    }
    blocks.truncate(taken);
    let end = |blocks: &[Logged]| blocks.last().map(|last| last.block.id);
    Ok(Some(if end(&blocks) > end(log) { blocks } else { Vec::new() }))
}

/// The header of the last block of the log that the history holds, or names as a parent.
fn joint<D: Disk>(
    history: &mut History<D>,
    start: &Header,
    log: &[Logged],
) -> io::Result<Option<Header>> {
    // No block is replaced that the log itself knows to be final.
    let certified = log.iter().rposition(|it| it.certificate.is_some());
    let above = log[certified.unwrap_or(0)..].iter().rev().map(|it| (it.block.id, it.header));
    for (id, logged) in above.chain(certified.is_none().then_some((start.id(), Some(*start)))) {
        let archived = history.read_repairing(id.height)?.map(|it| it.header);
        let parent = history.read_repairing(id.height.next())?.map(|it| it.header.parent);
        let named = logged.filter(|it| Some(it.hash()) == parent);
        if let Some(header) = archived.filter(|it| it.id() == id).or(named) {
            return Ok(Some(header));
        }
    }
    Ok(None)
}

/// The highest block that the history knows to be final.
pub(crate) fn last_archived<D: Disk>(history: &mut History<D>) -> io::Result<BlockId> {
    let reader = history.reader();
    loop {
        let newest = reader.newest();
        history.read_repairing(newest)?;
        match reader.header(newest) {
            Err(Unavailable::Unreadable(why)) => return Err(io::Error::other(why)),
            // Repairing has taken that block.
            Err(_) if reader.newest() < newest => {}
            found => return Ok(found.map(|it| it.id()).unwrap_or_default()),
        }
    }
}
