//! The Merkle tree over one table, kept whole in flat arrays.
//!
//! The tree is cut into pieces at the borders of subtrees. A thread takes a piece through every
//! block that waits, climbing to the top of its subtrees a level at a time and many hashes at once.
//! The threads meet only once, and then one of them climbs the last few levels.

use std::{collections::VecDeque, ops::Range};

use kestrel_types::{
    Digest,
    merkle::{self, ARITY, Children, HASHES_AT_ONCE, Node},
};

use super::{
    CHUNK_LEVEL, CHUNK_ROWS, Changes, Leaf, Slot,
    memory::{make_room, prefetch},
};
use crate::parallelism::Parallelism;

/// The fewest leaves that are worth handing to another thread.
const GRAIN: usize = 192;

/// The levels that one thread climbs alone: a few hundred hashes. The more there are, the smaller
/// the subtrees below them, and the more evenly lopsided changes can be cut.
const TOP_LEVELS: usize = 5;

/// Aligned, so that it takes two cache lines and not three.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
struct Family(Children);

/// Some nodes of one level, by rising position.
#[derive(Default)]
struct Nodes {
    level: usize,
    positions: Vec<u32>,
    hashes: Vec<Node>,
}

/// How to take one block back.
struct Undo {
    len: usize,
    overwritten: Vec<Nodes>,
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
    /// A tree of `len` leaves whose [subtrees](Self::subtrees) and [top](Self::top) are yet to be filled.
    pub(crate) fn blank(len: usize, parallelism: Parallelism) -> Self {
        let mut tree = Self { len, ..Self::default() };
        tree.grow(len, parallelism);
        tree
    }

    /// A leaf after the newest block.
    pub(crate) fn leaf(&self, slot: Slot) -> Node {
        self.node(0, slot as usize)
    }

    /// The part below the root of each of these chunks.
    pub(crate) fn subtrees(&mut self, chunks: Range<usize>) -> Vec<Subtree<'_>> {
        let mut subtrees: Vec<_> = chunks.clone().map(|_| Subtree(Vec::new())).collect();
        for (families, above) in self.levels[..chunk_level(self.len)].iter_mut().zip(1..) {
            let parts = families.chunks_mut(CHUNK_ROWS / ARITY.pow(above)).skip(chunks.start);
            subtrees.iter_mut().zip(parts).for_each(|(subtree, part)| subtree.0.push(part));
        }
        subtrees
    }

    /// The part from the chunks' roots up.
    pub(crate) fn top(&mut self) -> Subtree<'_> {
        Subtree(self.levels[chunk_level(self.len)..].iter_mut().map(Vec::as_mut_slice).collect())
    }

    /// The root after the newest block.
    pub(crate) fn root(&self) -> Digest {
        Digest(self.node(merkle::height(self.len), 0))
    }

    /// Applies some blocks, with `hash` to turn leaves into nodes. Returns the root after each.
    pub(crate) fn update(
        &mut self,
        blocks: &mut [&mut Changes],
        hash: impl Fn(&mut [Leaf], &mut [Node]) + Sync,
        parallelism: Parallelism,
    ) -> Vec<Digest> {
        let lens: Vec<_> = blocks.iter().map(|changes| changes.len).collect();
        lens.iter().for_each(|len| self.grow(*len, Parallelism::ONE));
        let slots = blocks.iter().map(|changes| &changes.slots[..]).max_by_key(|slots| slots.len());
        let slots = slots.unwrap_or_default();
        let span = slots.last().map_or(0, |last| (last - slots[0]) as usize);
        let low = lens.iter().copied().fold(span, usize::min);
        let low = merkle::height(low).saturating_sub(TOP_LEVELS);

        let borders = borders(slots, parallelism.piece(slots.len(), GRAIN), ARITY.pow(low as u32));
        let mut pieces = cut(&mut self.levels[..low], &borders, blocks);
        parallelism.each(pieces.iter_mut(), |piece| piece.climb(&hash));

        let mut shares: Vec<_> = pieces.into_iter().map(|piece| piece.shares.into_iter()).collect();
        let roots = lens.into_iter().map(|len| {
            let mut undo =
                Undo { len: std::mem::replace(&mut self.len, len), overwritten: Vec::new() };
            let mut top = Nodes { level: low, ..Nodes::default() };
            for mut share in shares.iter_mut().filter_map(Iterator::next) {
                top.positions.append(&mut share.nodes.positions);
                top.hashes.append(&mut share.nodes.hashes);
                undo.overwritten.append(&mut share.overwritten);
            }
            if !top.positions.is_empty() {
                for families in &mut self.levels[low..=merkle::height(undo.len.max(len))] {
                    undo.overwritten.push(top.climb(0, families, len));
                }
            }
            self.undos.push_back(undo);
            self.root()
        });
        roots.collect()
    }

    /// Takes back the newest block.
    pub(crate) fn undo(&mut self) {
        let undo = self.undos.pop_back().expect("there is a speculative block");
        self.len = undo.len;
        for Nodes { level, positions, hashes } in undo.overwritten {
            let families = &mut self.levels[level];
            for (at, hash) in positions.into_iter().zip(hashes) {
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

    /// The root of each chunk after the last final block.
    pub(crate) fn final_chunk_roots(&self) -> Vec<Digest> {
        let level = chunk_level(self.final_len());
        let chunks = 0..self.final_len().div_ceil(CHUNK_ROWS);
        let mut roots: Vec<_> = chunks.map(|chunk| Digest(self.node(level, chunk))).collect();
        let overwritten = self.undos.iter().rev().flat_map(|undo| &undo.overwritten);
        for nodes in overwritten.filter(|nodes| nodes.level == level) {
            for (at, hash) in nodes.positions.iter().zip(&nodes.hashes) {
                if let Some(root) = roots.get_mut(*at as usize) {
                    *root = Digest(*hash);
                }
            }
        }
        roots
    }

    fn final_len(&self) -> usize {
        self.undos.front().map_or(self.len, |undo| undo.len)
    }

    fn final_node(&self, level: usize, position: usize) -> Node {
        let overwritten = self.undos.iter().flat_map(|undo| &undo.overwritten);
        let mut older = overwritten.filter(|nodes| nodes.level == level).filter_map(|nodes| {
            Some(nodes.hashes[nodes.positions.binary_search(&(position as u32)).ok()?])
        });
        older.next().unwrap_or_else(|| self.node(level, position))
    }

    fn node(&self, level: usize, position: usize) -> Node {
        let family = self.levels.get(level).and_then(|families| families.get(position / ARITY));
        family.map_or_else(Node::default, |family| family.0[position % ARITY])
    }

    fn grow(&mut self, len: usize, parallelism: Parallelism) {
        let levels = merkle::height(len) + 1;
        self.levels.resize_with(levels.max(self.levels.len()), Vec::new);
        let mut width = len;
        for families in &mut self.levels[..levels] {
            width = width.div_ceil(ARITY);
            if width > families.len() {
                make_room(families, width);
                parallelism.grow(families, width, |_| Family::default());
            }
        }
    }
}

/// The level of the chunks' roots in a tree of `len` leaves.
fn chunk_level(len: usize) -> usize {
    merkle::height(len).min(CHUNK_LEVEL)
}

/// Consecutive levels of a part of a blank tree, lowest first.
pub(crate) struct Subtree<'a>(Vec<&'a mut [Family]>);

impl Subtree<'_> {
    /// Makes `nodes` its lowest level, and computes the others. Returns the node above them all.
    pub(crate) fn fill(self, mut nodes: Vec<Node>) -> Digest {
        for families in self.0 {
            nodes.resize(families.len() * ARITY, Node::default());
            families.iter_mut().zip(nodes.as_chunks().0).for_each(|(to, from)| *to = Family(*from));
            nodes.truncate(families.len());
            merkle::hash_children(families.iter().map(|family| &family.0), &mut nodes);
        }
        Digest(nodes.first().copied().unwrap_or_default())
    }
}

/// Some whole subtrees, and the changes that fall in them.
struct Piece<'tree, 'a> {
    /// Its part of each low level, with the position of that part's first family.
    levels: Vec<(usize, &'tree mut [Family])>,
    /// One for each block.
    shares: Vec<Share<'a>>,
}

/// One block's changes within one piece.
struct Share<'a> {
    /// How many leaves the whole tree has after the block.
    len: usize,
    leaves: &'a mut [Leaf],
    /// The changed nodes of the level that it has reached.
    nodes: Nodes,
    overwritten: Vec<Nodes>,
}

/// Where pieces end if each is to hold about `length` of `slots`, in subtrees of `subtree` leaves.
fn borders(slots: &[Slot], length: usize, subtree: usize) -> Vec<usize> {
    let starts =
        slots.iter().step_by(length).skip(1).map(|slot| *slot as usize / subtree * subtree);
    let mut borders: Vec<_> = starts.chain([usize::MAX]).collect();
    borders.dedup();
    borders
}

fn cut<'tree, 'a>(
    low: &'tree mut [Vec<Family>],
    borders: &[usize],
    blocks: &'a mut [&mut Changes],
) -> Vec<Piece<'tree, 'a>> {
    let mut levels: Vec<_> = low.iter_mut().map(|families| (0, &mut families[..])).collect();
    let blocks =
        blocks.iter_mut().map(|Changes { len, slots, leaves }| (*len, &slots[..], &mut leaves[..]));
    let mut blocks: Vec<_> = blocks.collect();
    let piece = |end: &usize| {
        let levels = levels.iter_mut().zip(1..).map(|((first, families), above)| {
            let count = end / ARITY.pow(above) - *first;
            (std::mem::replace(first, *first + count), take_up_to(families, count))
        });
        let shares = blocks.iter_mut().map(|(len, slots, leaves)| {
            let own;
            (own, *slots) = slots.split_at(slots.partition_point(|slot| (*slot as usize) < *end));
            let nodes = Nodes { positions: own.to_vec(), ..Nodes::default() };
            Share {
                len: *len,
                leaves: take_up_to(leaves, own.len()),
                nodes,
                overwritten: Vec::new(),
            }
        });
        Piece { levels: levels.collect(), shares: shares.collect() }
    };
    borders.iter().map(piece).collect()
}

fn take_up_to<'a, T>(items: &mut &'a mut [T], count: usize) -> &'a mut [T] {
    items.split_off_mut(..count.min(items.len())).unwrap_or_default()
}

impl Piece<'_, '_> {
    fn climb(&mut self, hash: impl Fn(&mut [Leaf], &mut [Node])) {
        for Share { len, leaves, nodes, overwritten } in &mut self.shares {
            nodes.hashes = vec![Node::default(); nodes.positions.len()];
            hash(leaves, &mut nodes.hashes[..leaves.len()]);
            for (first, families) in &mut self.levels {
                overwritten.push(nodes.climb(*first, families, *len));
            }
        }
    }
}

impl Nodes {
    /// Writes these nodes into `families`, which start at position `first` of their level in a tree
    /// of `len` leaves. Becomes the parents that this changes, and returns what it overwrote.
    ///
    /// It works in rounds, so that the next round's families arrive while this one's are hashed.
    fn climb(&mut self, first: usize, families: &mut [Family], len: usize) -> Self {
        let mut positions: Vec<_> = self.positions.iter().map(|at| at / ARITY as u32).collect();
        positions.dedup();
        let mut hashes = vec![Node::default(); positions.len()];

        let mut children =
            self.positions.iter().map(|at| *at as usize).zip(&mut self.hashes).peekable();
        let mut upcoming = positions.iter().map(|parent| *parent as usize - first);
        upcoming.by_ref().take(HASHES_AT_ONCE).for_each(|at| prefetch(&families[at]));
        for (parents, hashes) in
            positions.chunks(HASHES_AT_ONCE).zip(hashes.chunks_mut(HASHES_AT_ONCE))
        {
            let end = (parents[parents.len() - 1] as usize + 1) * ARITY;
            while let Some((at, hash)) = children.next_if(|(at, _)| *at < end) {
                std::mem::swap(&mut families[at / ARITY - first].0[at % ARITY], hash);
            }
            upcoming.by_ref().take(HASHES_AT_ONCE).for_each(|at| prefetch(&families[at]));
            let round = parents.iter().map(|parent| &families[*parent as usize - first].0);
            merkle::hash_children(round, hashes);
        }

        let level = self.level + 1;
        let width = len.div_ceil(ARITY.pow(level as u32));
        hashes[positions.partition_point(|at| (*at as usize) < width)..].fill(Node::default());
        std::mem::replace(self, Self { level, positions, hashes })
    }
}

#[cfg(test)]
mod tests;
