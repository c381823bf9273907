//! Rows under Merkle trees. Only the rows that have changed are hashed again.

use std::{collections::BTreeMap, ops::RangeInclusive};

use hashbrown::HashMap;
use kestrel_types::{
    AccountId, MemberId,
    merkle::{self, ARITY, Children, Domain, Node},
};

use super::rows::{Account, Row};

const ROW: Domain = Domain::named("kestrel row v1");
const ACCOUNT: Domain = Domain::named("kestrel account v1");
/// Leaves are hashed this many at a time, which bounds the memory that a whole table needs.
const LEAVES_AT_ONCE: usize = 1 << 12;

#[derive(Default)]
struct Tree {
    len: usize,
    /// From the leaves up to the root. A node is zero if no leaf lies below it.
    levels: Vec<Vec<Children>>,
    /// The leaves that were set since the root was last computed.
    changed: Vec<usize>,
}

impl Tree {
    fn set_leaf(&mut self, index: usize, leaf: Node) {
        *self.node(0, index) = leaf;
        self.changed.push(index);
    }

    fn node(&mut self, level: usize, index: usize) -> &mut Node {
        self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
        let families = &mut self.levels[level];
        families.resize(families.len().max(index / ARITY + 1), Children::default());
        &mut families[index / ARITY][index % ARITY]
    }

    fn root(&mut self) -> Node {
        let (mut changed, height) = (std::mem::take(&mut self.changed), merkle::height(self.len));
        // A tree that has shrunk keeps its upper levels true, because it may grow again.
        let top = if changed.is_empty() { 0 } else { height.max(self.levels.len() - 1) };
        for level in 0..top {
            changed.iter_mut().for_each(|index| *index /= ARITY);
            changed.dedup();
            let mut parents = vec![Node::default(); changed.len()];
            merkle::hash_children(changed.iter().map(|at| &self.levels[level][*at]), &mut parents);
            for (&index, parent) in changed.iter().zip(parents) {
                let has_leaves = index * ARITY.pow(level as u32 + 1) < self.len;
                *self.node(level + 1, index) = if has_leaves { parent } else { Node::default() };
            }
        }
        *self.node(height, 0)
    }
}

fn take_sorted(slots: &mut Vec<usize>) -> Vec<usize> {
    slots.sort_unstable();
    slots.dedup();
    std::mem::take(slots)
}

/// Any table but the accounts. A new row goes last, and the last takes the place of one that goes.
pub(crate) struct Table<R: Row> {
    pub(crate) rows: Vec<R>,
    slots: BTreeMap<R::Key, usize>,
    changed: Vec<usize>,
    tree: Tree,
}

impl<R: Row> Table<R> {
    pub(crate) fn new(rows: Vec<R>) -> Self {
        let slots = rows.iter().map(Row::key).zip(0..).collect();
        Self { slots, changed: (0..rows.len()).collect(), rows, tree: Tree::default() }
    }

    pub(super) fn get(&self, key: R::Key) -> Option<&R> {
        self.slots.get(&key).map(|slot| &self.rows[*slot])
    }

    /// The rows with these keys, in the order of their keys.
    pub(super) fn range(
        &self,
        keys: RangeInclusive<R::Key>,
    ) -> impl DoubleEndedIterator<Item = &R> {
        self.slots.range(keys).map(|(_, slot)| &self.rows[*slot])
    }

    /// A row that exists. Its key must not be changed.
    pub(super) fn edit(&mut self, key: R::Key) -> &mut R {
        let slot = self.slots[&key];
        self.changed.push(slot);
        &mut self.rows[slot]
    }

    /// Adds a row, unless there is one with its key.
    pub(super) fn insert(&mut self, row: R) {
        let next = self.rows.len();
        if *self.slots.entry(row.key()).or_insert(next) == next {
            self.changed.push(next);
            self.rows.push(row);
        }
    }

    /// Puts `row` in the slot of the row with this key.
    pub(super) fn replace(&mut self, key: R::Key, row: R) {
        let slot = self.slots.remove(&key).expect("the row exists");
        self.slots.insert(row.key(), slot);
        self.changed.push(slot);
        self.rows[slot] = row;
    }

    pub(super) fn remove(&mut self, key: R::Key) -> R {
        let slot = self.slots.remove(&key).expect("the row exists");
        let row = self.rows.swap_remove(slot);
        self.slots.extend(self.rows.get(slot).map(|moved| (moved.key(), slot)));
        self.changed.extend([slot, self.rows.len()]);
        row
    }

    /// The table's length and root.
    pub(super) fn summary(&mut self) -> (usize, Node) {
        for slot in take_sorted(&mut self.changed) {
            let leaf = self.rows.get(slot).map(|row| ROW.hash(&row.leaf()));
            self.tree.set_leaf(slot, leaf.unwrap_or_default());
        }
        self.tree.len = self.rows.len();
        (self.rows.len(), self.tree.root())
    }
}

/// The accounts. Each is a leaf of two trees: that of the table, and that of a group of its owner's.
#[derive(Default)]
pub(crate) struct Accounts {
    pub(crate) rows: Vec<Account>,
    slots: HashMap<AccountId, u32>,
    changed: Vec<usize>,
    tree: Tree,
    groups: Vec<Tree>,
    newest_groups: HashMap<MemberId, usize>,
    /// Each account's group, and its index there.
    seats: Vec<(u32, u32)>,
}

impl Accounts {
    pub(crate) fn new(rows: Vec<Account>) -> Self {
        let mut all = Self { slots: HashMap::with_capacity(rows.len()), rows, ..Self::default() };
        (0..all.rows.len()).for_each(|slot| all.index(slot));
        all
    }

    pub(super) fn find(&self, id: AccountId) -> Option<usize> {
        self.slots.get(&id).map(|slot| *slot as usize)
    }

    pub(super) fn edit(&mut self, slot: usize) -> &mut Account {
        self.changed.push(slot);
        &mut self.rows[slot]
    }

    pub(super) fn push(&mut self, account: Account) {
        self.rows.push(account);
        self.index(self.rows.len() - 1);
    }

    /// An account joins its owner's newest group if that has room, and otherwise begins a new one.
    fn index(&mut self, slot: usize) {
        let Account { id, owner, .. } = self.rows[slot];
        // A proof's index has sixteen levels for the account, its group's mask and the group.
        let capacity = |group: usize| ARITY.pow(15 - merkle::height(group + 1) as u32);
        let newest = self.newest_groups.get(&owner).copied();
        let group = newest.filter(|it| self.groups[*it].len < capacity(*it)).unwrap_or_else(|| {
            self.newest_groups.insert(owner, self.groups.len());
            self.groups.push(Tree::default());
            self.groups.len() - 1
        });
        self.seats.push((group as u32, self.groups[group].len as u32));
        self.groups[group].len += 1;
        self.tree.len += 1;
        self.slots.insert(id, slot as u32);
        self.changed.push(slot);
    }

    /// The table's length and root.
    pub(super) fn summary(&mut self, secret: [u8; 32]) -> (usize, Node) {
        for slots in take_sorted(&mut self.changed).chunks(LEAVES_AT_ONCE) {
            let mut leaves = Vec::from_iter(slots.iter().map(|it| self.rows[*it].unblinded_leaf()));
            let mut hashes = vec![Node::default(); slots.len()];
            Domain(secret).hash_each(leaves.iter(), &mut hashes);
            for (leaf, blind) in leaves.iter_mut().zip(&hashes) {
                leaf[..16].copy_from_slice(&blind[..16]);
            }
            ACCOUNT.hash_each(leaves.iter(), &mut hashes);
            for (&slot, hash) in slots.iter().zip(hashes) {
                let (group, index) = self.seats[slot];
                self.tree.set_leaf(slot, hash);
                self.groups[group as usize].set_leaf(index as usize, hash);
            }
        }
        (self.rows.len(), self.tree.root())
    }

    /// Each group's root, as of the last [`summary`](Self::summary).
    pub(super) fn group_roots(&mut self) -> Vec<Node> {
        self.groups.iter_mut().map(Tree::root).collect()
    }
}
