//! The Merkle tree over one table, kept whole in flat arrays.
//!
//! A block's changes climb it one level at a time. Each level is cut into equal pieces for the
//! threads however unevenly the changes fall, and each piece is hashed many nodes at once.

use std::collections::VecDeque;

use kestrel_types::{
    Digest,
    merkle::{self, ARITY, Children, HASHES_AT_ONCE, Node, Path},
};

use super::{
    CHUNK_LEVEL, CHUNK_ROWS, Slot,
    memory::{make_room, prefetch},
};
use crate::lanes::Lanes;

/// The fewest nodes that are worth handing to another thread.
const GRAIN: usize = 256;

/// Aligned, so that it takes two cache lines and not three.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
struct Family(Children);

/// Some nodes of one level, by rising position.
struct Nodes {
    positions: Vec<u32>,
    hashes: Vec<Node>,
}

/// How to take one block back.
struct Undo {
    len: usize,
    /// The nodes that it overwrote, from the leaves up.
    levels: Vec<Nodes>,
}

/// Up to the root's level, every node is right, and zero if no leaf lies below it. Levels above
/// that are left from a time when the table was larger; they are rewritten before they count again.
#[derive(Default)]
pub(crate) struct Tree {
    len: usize,
    levels: Vec<Vec<Family>>,
    /// One for each speculative block, oldest first.
    undos: VecDeque<Undo>,
}

impl Tree {
    /// A tree of `len` leaves that are all yet to be [updated](Self::update).
    pub(crate) fn blank(len: usize) -> Self {
        let mut tree = Self { len, ..Self::default() };
        tree.grow(len);
        tree
    }

    /// The root after the newest block.
    pub(crate) fn root(&self) -> Digest {
        Digest(self.node(merkle::height(self.len), 0))
    }

    /// Applies one block. `slots` rise, and include every leaf that came or went.
    pub(crate) fn update(&mut self, len: usize, slots: Vec<Slot>, leaves: Vec<Node>, lanes: Lanes) {
        let mut undo = Undo { len: self.len, levels: Vec::new() };
        let height = merkle::height(self.len.max(len));
        self.len = len;
        self.grow(len);
        let mut nodes = Nodes { positions: slots, hashes: leaves };
        for level in 0..=height {
            if nodes.positions.is_empty() {
                break;
            }
            let mut parents = climb(&mut self.levels[level], &mut nodes, lanes);
            let width = len.div_ceil(ARITY.pow(level as u32 + 1));
            let present = parents.positions.partition_point(|at| (*at as usize) < width);
            parents.hashes[present..].fill(Node::default());
            undo.levels.push(std::mem::replace(&mut nodes, parents));
        }
        self.undos.push_back(undo);
    }

    /// Takes back the newest block.
    pub(crate) fn undo(&mut self) {
        let undo = self.undos.pop_back().expect("there is a speculative block");
        self.len = undo.len;
        for (families, nodes) in self.levels.iter_mut().zip(undo.levels) {
            for (at, hash) in nodes.positions.into_iter().zip(nodes.hashes) {
                families[at as usize / ARITY].0[at as usize % ARITY] = hash;
            }
        }
    }

    /// Makes the oldest speculative block final.
    pub(crate) fn finalize(&mut self) {
        self.undos.pop_front();
    }

    /// The root after the last final block.
    pub(crate) fn final_root(&self) -> Digest {
        Digest(self.final_node(merkle::height(self.final_len()), 0))
    }

    /// The way from a leaf to the [`final_root`](Self::final_root).
    pub(crate) fn final_path(&self, slot: Slot) -> Path {
        let height = merkle::height(self.final_len());
        Path::through(slot, height, |level, position| self.final_node(level, position))
    }

    /// The newest root of one chunk's rows.
    pub(crate) fn chunk_root(&self, chunk: usize) -> Digest {
        Digest(self.node(merkle::height(self.len).min(CHUNK_LEVEL), chunk))
    }

    /// The root of each chunk after the last final block.
    pub(crate) fn final_chunk_roots(&self) -> Vec<Digest> {
        let level = merkle::height(self.final_len()).min(CHUNK_LEVEL);
        let chunks = 0..self.final_len().div_ceil(CHUNK_ROWS);
        chunks.map(|chunk| Digest(self.final_node(level, chunk))).collect()
    }

    fn final_len(&self) -> usize {
        self.undos.front().map_or(self.len, |undo| undo.len)
    }

    fn final_node(&self, level: usize, position: usize) -> Node {
        let mut overwritten = self.undos.iter().filter_map(|undo| {
            let nodes = undo.levels.get(level)?;
            Some(nodes.hashes[nodes.positions.binary_search(&(position as u32)).ok()?])
        });
        overwritten.next().unwrap_or_else(|| self.node(level, position))
    }

    fn node(&self, level: usize, position: usize) -> Node {
        let family = self.levels.get(level).and_then(|families| families.get(position / ARITY));
        family.map_or_else(Node::default, |family| family.0[position % ARITY])
    }

    fn grow(&mut self, len: usize) {
        let levels = merkle::height(len) + 1;
        self.levels.resize_with(levels.max(self.levels.len()), Vec::new);
        let mut width = len;
        for families in &mut self.levels[..levels] {
            width = width.div_ceil(ARITY);
            if width > families.len() {
                make_room(families, width);
                families.resize(width, Family::default());
            }
        }
    }
}

/// One thread's share of a level.
struct Piece<'a> {
    /// The position of the first of `families`.
    first: usize,
    families: &'a mut [Family],
    positions: &'a [u32],
    hashes: &'a mut [Node],
    parents: &'a [u32],
    parent_hashes: &'a mut [Node],
}

/// Swaps `nodes` into their level, and returns the parents that this changes.
fn climb(mut families: &mut [Family], nodes: &mut Nodes, lanes: Lanes) -> Nodes {
    let mut parents: Vec<_> = nodes.positions.iter().map(|at| at / ARITY as u32).collect();
    parents.dedup();
    let mut parent_hashes = vec![Node::default(); parents.len()];

    let piece = lanes.piece(parents.len(), GRAIN);
    let (mut positions, mut hashes) = (&nodes.positions[..], &mut nodes.hashes[..]);
    let mut taken = 0;
    let pieces = parents.chunks(piece).zip(parent_hashes.chunks_mut(piece));
    let pieces = pieces.map(|(parents, parent_hashes)| {
        let end = parents[parents.len() - 1] as usize + 1;
        let first = std::mem::replace(&mut taken, end);
        let children = positions.partition_point(|at| (*at as usize) < end * ARITY);
        Piece {
            first,
            families: families.split_off_mut(..end - first).expect("the level has grown"),
            positions: positions.split_off(..children).expect("they were counted"),
            hashes: hashes.split_off_mut(..children).expect("each position has a hash"),
            parents,
            parent_hashes,
        }
    });
    lanes.each(pieces, Piece::climb);
    Nodes { positions: parents, hashes: parent_hashes }
}

impl Piece<'_> {
    /// Works in rounds, so that the next round's families arrive while this one's are hashed.
    fn climb(self) {
        let Self { first, families, positions, hashes, parents, parent_hashes } = self;
        let mut children = positions.iter().map(|at| *at as usize).zip(hashes).peekable();
        let mut upcoming = parents.iter().map(|parent| *parent as usize - first);
        upcoming.by_ref().take(HASHES_AT_ONCE).for_each(|at| prefetch(&families[at]));

        let rounds = parents.chunks(HASHES_AT_ONCE).zip(parent_hashes.chunks_mut(HASHES_AT_ONCE));
        for (parents, parent_hashes) in rounds {
            let end = (parents[parents.len() - 1] as usize + 1) * ARITY;
            while let Some((at, hash)) = children.next_if(|(at, _)| *at < end) {
                std::mem::swap(&mut families[at / ARITY - first].0[at % ARITY], hash);
            }
            upcoming.by_ref().take(HASHES_AT_ONCE).for_each(|at| prefetch(&families[at]));
            let round = parents.iter().map(|parent| &families[*parent as usize - first].0);
            merkle::hash_children(round, parent_hashes);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::lanes::Pool;

    proptest! {
        /// `None` undoes a block; a length may jump by several levels either way.
        #[test]
        fn it_grows_and_shrinks(
            steps in prop::collection::vec(prop::option::of((0..300usize, 0..8u8)), 0..30),
        ) {
            let (mut tree, mut history) = (Tree::default(), vec![Vec::<Node>::new()]);
            for (step, mark) in steps.into_iter().zip(1..) {
                let old = history[history.len() - 1].clone();
                if let Some((len, shift)) = step {
                    let mut new = old.clone();
                    new.resize(len >> shift, [mark; 32]);
                    new.iter_mut().skip(len % 7).step_by(61).for_each(|leaf| leaf[0] = mark);
                    let slots = (0..old.len().max(new.len())).filter(|at| old.get(*at) != new.get(*at));
                    let (slots, leaves) =
                        slots.map(|at| (at as Slot, new.get(at).copied().unwrap_or_default())).unzip();
                    Pool::new(1).run(1, |lanes| tree.update(new.len(), slots, leaves, lanes));
                    history.push(new);
                } else if history.len() > 1 {
                    tree.undo();
                    history.pop();
                }
                assert_eq!(tree.root(), merkle::root(history[history.len() - 1].clone()));
            }
        }
    }
}
