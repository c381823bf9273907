//! Continuing the log from the history, at boot.
//!
//! The history does not wait for the log, and outlives damage to it. So it may hold blocks that the log
//! lacks. They are final, and take the place of whatever the log has at their heights.
//!
//! The cluster will execute what enters a log. So a checksum is not enough for that: each block must match
//! its header, and the headers must form a chain from the log to a certificate.

use kestrel_store::{Disk, HistoryReader, Logged};
use kestrel_types::{BlockId, Header, Provenance, Verifier};

/// A start holds them in memory, and writes them at once. A history that leads further than this is
/// left to a peer's snapshot, or else to [`salvage`](crate::salvage()).
const BYTES_MAX: usize = 256 << 20;

/// The blocks that lead from somewhere in `log`, which follows `start`, to beyond its end. `None` if
/// there are too many.
pub(crate) fn continuation<D: Disk>(
    history: &HistoryReader<D>,
    start: &Header,
    log: &[Logged],
    provenance: Provenance,
    verifier: &dyn Verifier,
) -> Option<Vec<Logged>> {
    let joins = |id: BlockId, header: Option<Header>| {
        let is_parent = |it: Header| header.is_some_and(|header| header.hash() == it.parent);
        history.header(id.height).is_ok_and(|it| it.id() == id)
            || history.header(id.height.next()).is_ok_and(is_parent)
    };
    // No block is replaced that the log itself knows to be final.
    let certified = log.iter().rposition(|it| it.certificate.is_some());
    let above = log[certified.unwrap_or(0)..].iter().rev().map(|it| (it.block.id, it.header));
    let mut points = above.chain(certified.is_none().then_some((start.id(), Some(*start))));
    let Some((joint, logged)) = points.find(|(id, header)| joins(*id, *header)) else {
        return Some(Vec::new());
    };

    let archived = history.header(joint.height).ok().filter(|it| it.id() == joint);
    let parent = archived.or(logged).map(|it| it.hash());
    let (mut blocks, mut bytes) = (Vec::new(), 0);
    let heights = joint.height.next().0..=history.newest().0;
    for stored in history.checked(heights).map_while(Result::ok) {
        if blocks.is_empty() && Some(stored.header.parent) != parent {
            break;
        }
        let block = stored.block();
        bytes += size_of::<Logged>() + block.bytes.len();
        if bytes > BYTES_MAX {
            return None;
        }
        blocks.push(Logged { block, header: Some(stored.header), certificate: stored.certificate });
    }
    let is_proof =
        |it: &Logged| it.certificate.as_ref().is_some_and(|it| it.verify(verifier).is_ok());
    let mut taken = blocks.iter().rposition(is_proof).map_or(0, |last| last + 1);
    // A crash can part final blocks from their certificate. A sound log holds any that the replica
    // signed, but after a loss these may be their last copies.
    if provenance == Provenance::WentBack {
        taken += blocks[taken..].iter().take_while(|it| it.certificate.is_none()).count();
    }
    blocks.truncate(taken);
    let end = |blocks: &[Logged]| blocks.last().map(|last| last.block.id);
    Some(if end(&blocks) > end(log) { blocks } else { Vec::new() })
}
