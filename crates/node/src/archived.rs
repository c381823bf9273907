//! Continuing the log from the history, at boot.
//!
//! The history does not wait for the log, and outlives damage to it. So it may hold blocks that the log
//! lacks. They are final, and take the place of whatever the log has at their heights.

use kestrel_store::{Disk, HistoryReader, Logged};
use kestrel_types::{BlockId, FinalBlock, Header, Height};

/// A start holds them in memory, and writes them at once. A history that leads further than this is
/// left to a peer's snapshot, or else to [`salvage`](crate::salvage()).
const BYTES_MAX: usize = 256 << 20;

/// The blocks that lead from somewhere in `log`, which follows `start`, to beyond its end. `None` if
/// there are too many.
pub(crate) fn continuation<D: Disk>(
    history: &HistoryReader<D>,
    start: &Header,
    log: &[Logged],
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
    let Some((joint, _)) = points.find(|(id, header)| joins(*id, *header)) else {
        return Some(Vec::new());
    };

    let (mut blocks, mut bytes) = (Vec::new(), 0);
    let heights = (joint.height.next().0..=history.newest().0).map(Height);
    for FinalBlock { executed, certificate } in heights.map_while(|it| history.block(it).ok()) {
        bytes += size_of::<Logged>() + executed.block.bytes.len();
        if bytes > BYTES_MAX {
            return None;
        }
        let (block, header) = (executed.block.clone(), Some(executed.header));
        blocks.push(Logged { block, header, certificate });
    }
    let end = |blocks: &[Logged]| blocks.last().map(|last| last.block.id);
    Some(if end(&blocks) > end(log) { blocks } else { Vec::new() })
}
