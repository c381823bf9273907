//! The tree that balance proofs go through. It shows a member nothing of when others' accounts change.
//!
//! ```text
//! root  <-  a mask for each group  <-  (the group's root, rest, rest, salt)  <-  its accounts' leaves
//! ```
//!
//! A group holds accounts of one owner, so the lower part of a path shows only the owner's own. Every
//! mask changes whenever the state does, because `rest` covers all of it. Without the group's salt,
//! which is new for each state and which only its owner sees, two masks do not show whether its root changed too.

use std::{collections::VecDeque, mem};

use hashbrown::HashMap;
use kestrel_types::{
    Account, Digest, MemberId,
    merkle::{self, ARITY, Children, HASHES_AT_ONCE, Node, Path},
};

use crate::{
    parallelism::Parallelism,
    rows::AccountRow,
    storage::{Changes, Slot, Tree},
};

/// How many levels a path's index can count.
const INDEX_LEVELS: usize = (u32::BITS / ARITY.ilog2()) as usize;

struct Group {
    owner: MemberId,
    len: usize,
    /// From the leaves up to the root. A node is zero or absent if no leaf lies below it.
    levels: Vec<Vec<Children>>,
}

impl Group {
    fn node(&self, level: usize, index: usize) -> Node {
        let family = self.levels.get(level).and_then(|families| families.get(index / ARITY));
        family.map_or_else(Node::default, |family| family[index % ARITY])
    }

    fn node_mut(&mut self, level: usize, index: usize) -> &mut Node {
        if self.levels.len() <= level {
            self.levels.resize(level + 1, Vec::new());
        }
        let families = &mut self.levels[level];
        if families.len() <= index / ARITY {
            families.resize(index / ARITY + 1, Children::default());
        }
        &mut families[index / ARITY][index % ARITY]
    }

    /// Computes all levels above the leaves.
    fn fill(&mut self) {
        for below in 0..merkle::height(self.len) {
            let families = &self.levels[below];
            let mut above = vec![Children::default(); families.len().div_ceil(ARITY)];
            merkle::hash_children(families.iter(), &mut above.as_flattened_mut()[..families.len()]);
            self.levels.push(above);
        }
    }
}

/// Where a node is within its level. That of an account is its leaf's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Seat {
    group: u32,
    index: u32,
}

/// The part of one state's tree above the groups. It is kept, since blocks wait while a proof is made.
#[derive(Default)]
struct Top {
    rest: Node,
    salts: Vec<Node>,
    /// From the masks up to the root.
    levels: Vec<Vec<Node>>,
}

impl Top {
    fn root(&self) -> Digest {
        Digest(self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default())
    }
}

/// How to take one block back, and what its proofs will need once it is final.
struct Undo {
    top: Top,
    accounts: usize,
    roots: Vec<Node>,
    /// By level, and within that sorted by seat.
    overwritten: Vec<Vec<(Seat, Node)>>,
}

/// An account joins its owner's newest group if that has room, and otherwise begins a new one.
#[derive(Default)]
pub(crate) struct Groups {
    groups: Vec<Group>,
    newest: HashMap<MemberId, u32>,
    /// By the account's slot.
    seats: Vec<Seat>,
    /// Each group's, after the newest block.
    roots: Vec<Node>,
    /// One for each speculative block, oldest first.
    undos: VecDeque<Undo>,
    final_top: Top,
}

impl Groups {
    /// Those of a final state, whose accounts have their leaves in `tree`.
    pub(crate) fn of(accounts: &[AccountRow], tree: &Tree, parallelism: Parallelism) -> Self {
        let mut all = Self { seats: Vec::with_capacity(accounts.len()), ..Self::default() };
        accounts.iter().for_each(|account| all.seat(account.owner));
        for group in &mut all.groups {
            group.levels = vec![vec![Children::default(); group.len.div_ceil(ARITY)]];
        }
        for (seat, slot) in all.seats.iter().zip(0..) {
            *all.groups[seat.group as usize].node_mut(0, seat.index as usize) = tree.leaf(slot);
        }
        parallelism.each(all.groups.iter_mut(), Group::fill);
        all.roots = all.groups.iter().map(|it| it.node(merkle::height(it.len), 0)).collect();
        all
    }

    /// Applies one block's changes to the accounts, whose leaves have their blinds. It climbs all groups
    /// together, a level at a time, so that many hashes are computed at once.
    pub(crate) fn update(&mut self, accounts: &Changes) {
        let (roots, overwritten) = (self.roots.clone(), Vec::new());
        let mut undo = Undo { top: Top::default(), accounts: self.seats.len(), roots, overwritten };
        for (&slot, leaf) in accounts.slots.iter().zip(&accounts.leaves) {
            if slot as usize == self.seats.len() {
                self.seat(Account::owner_in(leaf));
            }
        }
        self.roots.resize(self.groups.len(), Node::default());
        let mut hashes = vec![Node::default(); accounts.leaves.len()];
        Account::DOMAIN.hash_each(accounts.leaves.iter(), &mut hashes);
        let seats = accounts.slots.iter().map(|slot| self.seats[*slot as usize]);
        let mut nodes = Vec::from_iter(seats.zip(hashes));
        nodes.sort_unstable_by_key(|(seat, _)| *seat);
        while !nodes.is_empty() {
            let parents = self.climb(undo.overwritten.len(), &mut nodes);
            undo.overwritten.push(mem::replace(&mut nodes, parents));
        }
        self.undos.push_back(undo);
    }

    /// Swaps these nodes with the present ones of their level, and returns the parents that this changes.
    fn climb(&mut self, level: usize, nodes: &mut [(Seat, Node)]) -> Vec<(Seat, Node)> {
        let mut parents = Vec::with_capacity(nodes.len());
        for (seat, node) in nodes {
            let group = &mut self.groups[seat.group as usize];
            if level == merkle::height(group.len) {
                self.roots[seat.group as usize] = *node;
            } else {
                parents.push(Seat { index: seat.index / ARITY as u32, ..*seat });
            }
            mem::swap(group.node_mut(level, seat.index as usize), node);
        }
        parents.dedup();
        let below = |it: &Seat| &self.groups[it.group as usize].levels[level][it.index as usize];
        let mut hashes = vec![Node::default(); parents.len()];
        merkle::hash_children(parents.iter().map(below), &mut hashes);
        parents.into_iter().zip(hashes).collect()
    }

    /// Takes back the newest block.
    pub(crate) fn undo(&mut self) {
        let undo = self.undos.pop_back().expect("there is a speculative block");
        for (level, nodes) in undo.overwritten.into_iter().enumerate() {
            for (seat, node) in nodes {
                *self.groups[seat.group as usize].node_mut(level, seat.index as usize) = node;
            }
        }
        self.seats.drain(undo.accounts..).for_each(|it| self.groups[it.group as usize].len -= 1);
        if undo.roots.len() < self.groups.len() {
            self.groups.truncate(undo.roots.len());
            self.newest = self.groups.iter().map(|group| group.owner).zip(0..).collect();
        }
        self.roots = undo.roots;
    }

    /// Makes the oldest speculative block final.
    pub(crate) fn finalize(&mut self) {
        self.final_top = self.undos.pop_front().expect("there is a speculative block").top;
    }

    /// Computes the top of the tree for the newest block, or else for the final state, and returns its root.
    pub(crate) fn seal(&mut self, secret: &[u8; 32], Digest(rest): Digest) -> Digest {
        let mut salts = vec![Node::default(); self.roots.len()];
        let mut stream = blake3::Hasher::new_keyed(secret);
        stream.update(&rest).finalize_xof().fill(salts.as_flattened_mut());
        let (mut masks, mut families) = (salts.clone(), [[rest; ARITY]; HASHES_AT_ONCE]);
        for (roots, masks) in
            self.roots.chunks(HASHES_AT_ONCE).zip(masks.chunks_mut(HASHES_AT_ONCE))
        {
            for (family, (root, salt)) in families.iter_mut().zip(roots.iter().zip(&*masks)) {
                (family[0], family[ARITY - 1]) = (*root, *salt);
            }
            merkle::hash_children(families.iter(), masks);
        }
        let top = self.undos.back_mut().map_or(&mut self.final_top, |undo| &mut undo.top);
        *top = Top { rest, salts, levels: merkle::levels(masks) };
        top.root()
    }

    /// The root after the last final block.
    pub(crate) fn final_root(&self) -> Digest {
        self.final_top.root()
    }

    /// The way from a final account's leaf to the [`final_root`](Self::final_root).
    pub(crate) fn final_path(&self, slot: Slot) -> Path {
        let Seat { group, index } = self.seats[slot as usize];
        let node = |level, index| self.final_node(level, Seat { group, index: index as u32 });
        // Speculative blocks may have made the group higher.
        let is_root = |level: &usize| node(*level, 0) == self.final_roots()[group as usize];
        let height = (0..INDEX_LEVELS).find(is_root).expect("one level holds the root");
        let mut path = Path::through(index, height, node);
        let Top { rest, salts, levels } = &self.final_top;
        path.siblings.push([*rest, *rest, salts[group as usize]].map(Digest));
        let position = u64::from(group) * (ARITY as u64).pow(path.siblings.len() as u32);
        path.index += u32::try_from(position).expect("no group is over its capacity");
        path.siblings
            .extend(Path::through(group, levels.len() - 1, |level, at| levels[level][at]).siblings);
        path
    }

    fn final_node(&self, level: usize, seat: Seat) -> Node {
        let overwritten = self.undos.iter().filter_map(|undo| undo.overwritten.get(level));
        let mut older = overwritten.filter_map(|nodes| {
            Some(nodes[nodes.binary_search_by_key(&seat, |(seat, _)| *seat).ok()?].1)
        });
        let group = &self.groups[seat.group as usize];
        older.next().unwrap_or_else(|| group.node(level, seat.index as usize))
    }

    fn final_roots(&self) -> &[Node] {
        self.undos.front().map_or(&self.roots, |undo| &undo.roots)
    }

    /// Gives the next account its place.
    fn seat(&mut self, owner: MemberId) {
        let newest = self.newest.get(&owner).copied();
        let with_room = newest.filter(|&nth| self.groups[nth as usize].len < capacity(nth));
        let group = with_room.unwrap_or_else(|| {
            let nth = self.groups.len() as u32;
            self.groups.push(Group { owner, len: 0, levels: Vec::new() });
            self.newest.insert(owner, nth);
            nth
        });
        let len = &mut self.groups[group as usize].len;
        self.seats.push(Seat { group, index: *len as u32 });
        *len += 1;
    }
}

/// As many accounts as a path's index can count, beside the group's number and the mask's level. That is
/// a million or more for each of the first 1,024 groups.
fn capacity(group: u32) -> usize {
    ARITY.pow((INDEX_LEVELS - 1 - merkle::height(group as usize + 1)) as u32)
}
