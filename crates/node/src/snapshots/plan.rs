//! Which chunks a snapshot writes whole, and which as deltas.
//!
//! Deltas alone would pile up until a whole snapshot had to be written, and that one would cost by
//! the ledger's size. So each snapshot also compacts a little: it rewrites the chunks that reach
//! down furthest, in proportion to what changed. The lowest layer thus falls out of use.

use std::cmp::Reverse;

use kestrel_ledger::{Checkpoint, Delta, Manifest};
use kestrel_store::{
    Disk,
    snapshot::{Extent, SnapshotFile},
};

/// The rows that are rewritten for each that changed. A snapshot then writes three times what
/// changed, and its layers take one and a half times the ledger's size.
const REWRITES_PER_CHANGE: f64 = 2.0;

/// However little changes, chunks are rewritten fast enough to need about this many layers at most.
const LAYERS_MAX: usize = 64;

/// With its deltas, a chunk must fit in a message as a whole one does.
const CHUNK_BYTES_MAX: usize = 2 << 20;

/// For each chunk, its delta against `parent`, or `None` if it is to be written whole.
pub(super) fn deltas<D: Disk>(
    checkpoint: &Checkpoint,
    parent: &SnapshotFile<D>,
    earlier: &Manifest,
) -> Vec<Option<Delta>> {
    // A full table of ids is overwritten chunk by chunk. Those leave no delta, and so call for no other rewrite.
    let delta =
        |index| checkpoint.delta(index, parent.height(), earlier).filter(|it| !it.is_large());
    let mut deltas: Vec<_> = (0..checkpoint.manifest().chunks()).map(delta).collect();
    let changed_chunks: f64 = deltas.iter().flatten().map(Delta::share).sum();
    let rewrites = (changed_chunks * REWRITES_PER_CHANGE) as usize;
    let rewrites = rewrites.max(deltas.len().div_ceil(LAYERS_MAX));

    let layers = |delta: &Delta| parent.extent(delta.earlier_index() as u32).layers;
    let mut deepest_first: Vec<_> = deltas.iter_mut().collect();
    deepest_first.sort_by_cached_key(|delta| Reverse(delta.as_ref().map(layers)));
    deepest_first.into_iter().take(rewrites).for_each(|delta| *delta = None);
    deltas
}

/// Whether a delta of this size may go on a chunk. One that changes faster than the others is
/// rewritten out of turn, so that it never takes more than twice as long to load or to send.
pub(super) fn has_room(Extent { base_bytes, delta_bytes, .. }: Extent, bytes: usize) -> bool {
    delta_bytes + bytes <= base_bytes.min(CHUNK_BYTES_MAX.saturating_sub(base_bytes))
}
