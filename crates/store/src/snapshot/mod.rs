//! Snapshot files: the ledger's state at one header, as a manifest and the chunks that it lists.
//!
//! A snapshot is a stack of *layers*, each an immutable file. For each chunk a layer holds either
//! all of it, or a *delta*: bytes to append to a chunk of the layer's parent, which was an earlier
//! snapshot. What the bytes mean is the ledger's business.
//!
//! ```text
//!                        chunk 0   chunk 1   chunk 2
//! snapshot-50             delta     delta     whole
//! snapshot-layer-30       delta     whole       .        the dots are no longer read
//! snapshot-layer-10       whole       .         .
//! ```
//!
//! A file gets its name only once it is whole and durable. When its snapshot is superseded it is
//! renamed, and it is removed once no chunk reaches down to it. A genesis, a fetched snapshot and
//! the snapshot in a backup have one layer.

mod draft;
mod layer;
mod seal;
mod stack;
mod summary;

pub use draft::Draft;
pub use layer::{heights, name};
pub use seal::SealProof;
pub use stack::{Extent, SnapshotFile, keep_only};
pub use summary::{Anchor, Summary};

#[cfg(test)]
mod tests;
