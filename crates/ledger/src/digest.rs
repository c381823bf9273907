//! From the rows that a block changed to the `state` of its header.
//!
//! ```text
//! state  = H(the groups' root, rest)
//! rest   = H(H(globals), tables)
//! tables = H(secret, limits, each table's length, each table's root)
//! ```
//!
//! A balance proof shows nodes of the [`Groups`], and `rest`. Each account's leaf is blinded
//! by a hash of the row under the cluster's secret, and `rest` by the secret itself, so neither
//! lets anyone test a guess. The row includes its revision. Without that, whoever is shown proofs could
//! pay into a sibling account until an earlier hash came back, and so count out what had left it. The
//! tables' own trees are never shown.

use kestrel_types::{
    Account, Digest, Globals, codec,
    merkle::{Blind, Domain, HASHES_AT_ONCE, Node},
    state_digest,
};
use serde::{Deserialize, Serialize};

use crate::{
    Limits,
    groups::Groups,
    parallelism::Parallelism,
    rows::AccountRow,
    state::{ACCOUNTS, State, TABLES},
    storage::{AnyChunk, AnyTable, Changes, Leaf, Row, Subtree, Tree},
};

const ROW: Domain = Domain::named("kestrel row v1");
const ALL_TABLES: Domain = Domain::named("kestrel tables v2");

/// What genesis fixes for ever, besides rows.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GenesisParams {
    pub(crate) secret: [u8; 32],
    pub(crate) limits: Limits,
}

impl GenesisParams {
    /// The blind of an account's leaf as it stands.
    pub(crate) fn blind(&self, account: &AccountRow) -> Blind {
        let hash = Domain(self.secret).hash(&account.leaf());
        std::array::from_fn(|byte| hash[byte])
    }

    /// The digest of all the tables, given each one's length and root.
    pub(crate) fn tables(&self, lens: [usize; TABLES], roots: [Digest; TABLES]) -> Digest {
        let mut bytes = Vec::with_capacity(512);
        codec::encode_into(&(self, lens), &mut bytes);
        roots.iter().for_each(|root| bytes.extend_from_slice(&root.0));
        Digest(ALL_TABLES.hash(&bytes))
    }

    /// Hashes a chunk's rows into its subtree, and returns its root.
    pub(crate) fn hash_chunk(
        &self,
        table: usize,
        rows: &dyn AnyChunk,
        into: Subtree<'_>,
    ) -> Digest {
        let mut leaves = [[0; size_of::<Leaf>()]; HASHES_AT_ONCE];
        let mut nodes = vec![Node::default(); rows.len()];
        for (first, nodes) in (0..).step_by(HASHES_AT_ONCE).zip(nodes.chunks_mut(HASHES_AT_ONCE)) {
            let leaves = &mut leaves[..nodes.len()];
            rows.leaves(first, leaves);
            self.hash(table, leaves, nodes);
        }
        into.fill(nodes)
    }

    /// It leaves each account's blind in its leaf.
    fn hash(&self, table: usize, leaves: &mut [Leaf], hashes: &mut [Node]) {
        if table != ACCOUNTS {
            return ROW.hash_each(leaves.iter(), hashes);
        }
        let rounds = leaves.chunks_mut(HASHES_AT_ONCE).zip(hashes.chunks_mut(HASHES_AT_ONCE));
        for (leaves, hashes) in rounds {
            Domain(self.secret).hash_each(leaves.iter(), hashes);
            for (leaf, blind) in leaves.iter_mut().zip(&*hashes) {
                leaf[..size_of::<Blind>()].copy_from_slice(&blind[..size_of::<Blind>()]);
            }
            Account::DOMAIN.hash_each(leaves.iter(), hashes);
        }
    }
}

/// A tree for each table. It shares nothing with the tables, so it can take in one block while
/// they execute the next.
pub(crate) struct Forest {
    pub(crate) params: GenesisParams,
    pub(crate) trees: [Tree; TABLES],
    pub(crate) groups: Groups,
}

impl Forest {
    pub(crate) fn blank(
        params: GenesisParams,
        lens: [usize; TABLES],
        parallelism: Parallelism,
    ) -> Self {
        Self {
            params,
            trees: lens.map(|len| Tree::blank(len, parallelism)),
            groups: Groups::default(),
        }
    }

    /// Completes a blank forest whose trees have been filled. Returns the state's digest.
    pub(crate) fn complete(
        &mut self,
        state: &State,
        globals: &Globals,
        parallelism: Parallelism,
    ) -> Digest {
        self.groups = Groups::of(state.accounts.rows(), &self.trees[ACCOUNTS], parallelism);
        let rest = self.final_rest(globals, state.tables().map(AnyTable::final_len));
        state_digest(self.groups.seal(&self.params.secret, rest), rest)
    }

    /// Applies some blocks, and returns the state's digest after each.
    pub(crate) fn update(
        &mut self,
        blocks: &mut [([Changes; TABLES], Globals)],
        parallelism: Parallelism,
    ) -> Vec<Digest> {
        let Self { params, trees, groups } = self;
        let mut by_table: [Vec<&mut Changes>; TABLES] = Default::default();
        for (block, _) in blocks.iter_mut() {
            by_table.iter_mut().zip(block).for_each(|(list, changes)| list.push(changes));
        }
        let mut roots: [Vec<Digest>; TABLES] = Default::default();
        let mut tables = trees.iter_mut().zip(by_table).zip(&mut roots).enumerate();
        let accounts = tables.next().into_iter();
        let update = |(table, ((tree, mut changes), roots)): (_, ((&mut Tree, Vec<_>), &mut _))| {
            let hash = |leaves: &mut _, nodes: &mut _| params.hash(table, leaves, nodes);
            *roots = tree.update(&mut changes, hash, parallelism);
        };
        parallelism.join(|| accounts.for_each(update), || tables.for_each(update));

        let digests = blocks.iter().enumerate().map(|(nth, (block, globals))| {
            let lens = block.each_ref().map(|changes| changes.len);
            let rest = globals.rest(params.tables(lens, roots.each_ref().map(|roots| roots[nth])));
            groups.update(&block[ACCOUNTS]);
            state_digest(groups.seal(&params.secret, rest), rest)
        });
        digests.collect()
    }

    /// Takes back the newest block.
    pub(crate) fn undo(&mut self) {
        self.trees.iter_mut().for_each(Tree::undo);
        self.groups.undo();
    }

    /// Makes the oldest speculative block final.
    pub(crate) fn finalize(&mut self) {
        self.trees.iter_mut().for_each(Tree::finalize);
        self.groups.finalize();
    }

    /// The final state's `rest`, given its globals and the length of each of its tables.
    pub(crate) fn final_rest(&self, globals: &Globals, lens: [usize; TABLES]) -> Digest {
        globals.rest(self.params.tables(lens, self.trees.each_ref().map(Tree::final_root)))
    }
}
