//! Tables and trees that remember, for each speculative block, what it overwrote.
//!
//! Both are changed in place, so the newest state costs nothing to read. The same records of old
//! values undo a block, show the final state beneath the speculative ones, and keep a checkpoint
//! whole while blocks go by.

mod index;
mod memory;
mod slots;
mod table;
mod tree;
mod undo;

pub(crate) use index::{AccountIndex, Directory, Hashed, Index};
pub(crate) use memory::{Bits, prefetch};
pub(crate) use slots::SlotSet;
pub(crate) use table::{AnyChunk, AnyTable, Changes, Leaf, Row, Table, chunk_slots};
pub(crate) use tree::{Subtree, Tree};
pub(crate) use undo::Pin;

/// A row's position in its table, which is also its leaf's in the tree.
pub(crate) type Slot = u32;

/// The rows under one node of this level make a chunk of a checkpoint.
pub(crate) const CHUNK_LEVEL: usize = 7;

/// The most rows in a chunk.
pub(crate) const CHUNK_ROWS: usize = kestrel_types::merkle::ARITY.pow(CHUNK_LEVEL as u32);
