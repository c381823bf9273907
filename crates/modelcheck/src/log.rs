//! Logs, and sets of blocks. A block is known by its term and height alone, as in Raft.

use kestrel_types::{BlockId, Height, Term};

pub(crate) const BLOCKS_MAX: u8 = 4;
pub(crate) const TERMS_MAX: u8 = 8;

/// A block, or a generation. The later term ranks higher, and then the greater height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Position {
    pub(crate) term: u8,
    pub(crate) height: u8,
}

impl From<Position> for BlockId {
    fn from(Position { term, height }: Position) -> Self {
        Self { term: Term(term.into()), height: Height(height.into()) }
    }
}

impl From<BlockId> for Position {
    fn from(BlockId { term, height }: BlockId) -> Self {
        Self { term: term.0 as u8, height: height.0 as u8 }
    }
}

/// The term of each block, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Log([u8; BLOCKS_MAX as usize]);

impl Log {
    pub(crate) fn height(&self) -> u8 {
        self.blocks().count() as u8
    }

    pub(crate) fn end(&self) -> Position {
        self.blocks().last().unwrap_or_default()
    }

    pub(crate) fn blocks(self) -> impl Iterator<Item = Position> {
        let terms = self.0.into_iter().take_while(|term| *term > 0);
        terms.zip(1..).map(|(term, height)| Position { term, height })
    }

    pub(crate) fn through(mut self, height: u8) -> Self {
        self.0[height.into()..].fill(0);
        self
    }

    pub(crate) fn extends(&self, prefix: &Self) -> bool {
        self.through(prefix.height()) == *prefix
    }

    pub(crate) fn push(&mut self, term: u8) {
        self.0[usize::from(self.height())] = term;
    }

    /// Takes in another log's blocks. Its own later ones stay, unless one of those conflicts.
    pub(crate) fn adopt(&mut self, other: Self) {
        if !self.extends(&other) {
            *self = other;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct BlockSet(u32);

impl BlockSet {
    pub(crate) fn contains(self, block: Position) -> bool {
        self.0 & Self::bit(block) != 0
    }

    pub(crate) fn insert(&mut self, block: Position) {
        self.0 |= Self::bit(block);
    }

    pub(crate) fn remove(&mut self, block: Position) {
        self.0 &= !Self::bit(block);
    }

    fn bit(block: Position) -> u32 {
        1 << ((block.term - 1) * BLOCKS_MAX + block.height - 1)
    }
}
