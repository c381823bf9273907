//! The Merkle tree over one table, kept whole in flat arrays.
//!
//! A block's changes are cut into one piece for each thread, at the borders of subtrees. Each piece
//! climbs to the top of its subtrees on its own, a level at a time and many hashes at once. The
//! threads meet only once, and then one of them climbs the last few levels.

use std::collections::VecDeque;

use kestrel_types::{
    Digest,
    merkle::{self, ARITY, Children, HASHES_AT_ONCE, Node, Path},
};

use super::{
    CHUNK_LEVEL, CHUNK_ROWS, Changes, Leaf, Slot,
    memory::{make_room, prefetch},
};
use crate::lanes::Lanes;

/// The fewest leaves that are worth handing to another thread.
const GRAIN: usize = 384;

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
    /// A tree of `len` leaves that are all yet to be [updated](Self::update).
    pub(crate) fn blank(len: usize, lanes: Lanes) -> Self {
        let mut tree = Self { len, ..Self::default() };
        tree.grow(len, lanes);
        tree
    }

    /// The root after the newest block.
    pub(crate) fn root(&self) -> Digest {
        Digest(self.node(merkle::height(self.len), 0))
    }

    /// Applies one block, with `hash` to turn its leaves into nodes.
    pub(crate) fn update(
        &mut self,
        changes: Changes,
        hash: impl Fn(&mut [Leaf], &mut [Node]) + Sync,
        lanes: Lanes,
    ) {
        let Changes { len, slots, mut leaves } = changes;
        let mut undo = Undo { len: std::mem::replace(&mut self.len, len), overwritten: Vec::new() };
        if let (Some(first), Some(last)) = (slots.first(), slots.last()) {
            self.grow(len, Lanes::ONE);
            let levels = &mut self.levels[..=merkle::height(undo.len.max(len))];
            let low = merkle::height((last - first) as usize).saturating_sub(TOP_LEVELS);
            let (low, high) = levels.split_at_mut(low);

            let mut pieces = cut(low, &slots, &mut leaves, lanes.piece(slots.len(), GRAIN));
            lanes.each(pieces.iter_mut(), |piece| piece.climb(&hash, len));
            let mut top = Nodes { level: pieces[0].nodes.level, ..Nodes::default() };
            for mut piece in pieces {
                top.positions.append(&mut piece.nodes.positions);
                top.hashes.append(&mut piece.nodes.hashes);
                undo.overwritten.append(&mut piece.overwritten);
            }
            for families in high {
                undo.overwritten.push(top.climb(0, families, len));
            }
        }
        self.undos.push_back(undo);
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

    fn grow(&mut self, len: usize, lanes: Lanes) {
        let levels = merkle::height(len) + 1;
        self.levels.resize_with(levels.max(self.levels.len()), Vec::new);
        let mut width = len;
        for families in &mut self.levels[..levels] {
            width = width.div_ceil(ARITY);
            if width > families.len() {
                make_room(families, width);
                lanes.grow(families, width, Family::default);
            }
        }
    }
}

/// One thread's share of a block: some whole subtrees, and the changes that fall in them.
struct Piece<'a> {
    /// Its part of each low level, with the position of that part's first family.
    levels: Vec<(usize, &'a mut [Family])>,
    leaves: &'a mut [Leaf],
    /// The changed nodes of the level that it has reached.
    nodes: Nodes,
    overwritten: Vec<Nodes>,
}

/// Cuts the `low` levels and the changes into pieces of about `length` slots.
fn cut<'a>(
    low: &'a mut [Vec<Family>],
    mut slots: &[Slot],
    mut leaves: &'a mut [Leaf],
    length: usize,
) -> Vec<Piece<'a>> {
    let subtree = ARITY.pow(low.len() as u32);
    let mut rest: Vec<_> = low.iter_mut().map(|families| (0, &mut families[..])).collect();
    let mut pieces = Vec::new();
    while let Some(last) = slots.get(length - 1).or(slots.last()) {
        let end = (*last as usize + 1).next_multiple_of(subtree);
        let own;
        (own, slots) = slots.split_at(slots.partition_point(|slot| (*slot as usize) < end));
        let levels = rest.iter_mut().zip(1..).map(|((first, families), above)| {
            let count = end / ARITY.pow(above) - *first;
            (std::mem::replace(first, *first + count), take_up_to(families, count))
        });
        pieces.push(Piece {
            levels: levels.collect(),
            leaves: take_up_to(&mut leaves, own.len()),
            nodes: Nodes { positions: own.to_vec(), ..Nodes::default() },
            overwritten: Vec::new(),
        });
    }
    pieces
}

fn take_up_to<'a, T>(items: &mut &'a mut [T], count: usize) -> &'a mut [T] {
    items.split_off_mut(..count.min(items.len())).unwrap_or_default()
}

impl Piece<'_> {
    fn climb(&mut self, hash: impl Fn(&mut [Leaf], &mut [Node]), len: usize) {
        self.nodes.hashes = vec![Node::default(); self.nodes.positions.len()];
        hash(self.leaves, &mut self.nodes.hashes[..self.leaves.len()]);
        for (first, families) in &mut self.levels {
            self.overwritten.push(self.nodes.climb(*first, families, len));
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
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::lanes::Pool;

    fn update(tree: &mut Tree, old: &[Node], new: &[Node], lanes: Lanes) {
        let changed = (0..old.len().max(new.len())).filter(|at| old.get(*at) != new.get(*at));
        let leaves =
            changed.clone().filter_map(|at| new.get(at)).map(|node| [node[0]; 64]).collect();
        let changes =
            Changes { len: new.len(), slots: changed.map(|at| at as Slot).collect(), leaves };
        let hash = |leaves: &mut [Leaf], nodes: &mut [Node]| {
            nodes.iter_mut().zip(leaves).for_each(|(node, leaf)| *node = [leaf[0]; 32]);
        };
        tree.update(changes, hash, lanes);
    }

    proptest! {
        /// `None` undoes a block; a length may jump by several levels either way.
        #[test]
        fn it_grows_and_shrinks(
            steps in prop::collection::vec(prop::option::of((0..20_000usize, 0..14u8)), 0..20),
        ) {
            let (mut tree, mut history) = (Tree::default(), vec![Vec::<Node>::new()]);
            let pool = Pool::new(3);
            for (step, mark) in steps.into_iter().zip(1..) {
                if let Some((len, shift)) = step {
                    let old = &history[history.len() - 1];
                    let mut new = old.clone();
                    new.resize(len >> shift, [mark; 32]);
                    new.iter_mut().skip(len % 7).step_by(61).for_each(|leaf| *leaf = [mark + 100; 32]);
                    pool.run(3, |lanes| update(&mut tree, old, &new, lanes));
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
