//! The balances that a block was asked to prove.
//!
//! No tree covers all accounts. A block that holds [queries](Query::Balance) hashes just those
//! accounts, as it leaves them, into a small tree whose root is part of its header's `state`. Every
//! leaf has a fresh blind, so a path shows nothing of the others, not even whether they have changed.

use std::{collections::VecDeque, sync::Arc};

use hashbrown::{HashMap, HashSet};
use kestrel_types::{
    Account, AccountId, BalanceProof, Body, Digest, Finality, Height, Query,
    merkle::{self, Blind, Node, Path},
};

use crate::state::State;

/// A gateway collects a proof as soon as its block is final. Those of this many accounts wait for it.
const RECENT_MAX: usize = 1 << 14;

/// The accounts that a block's queries name, each once, in the order of the first query for each.
pub(crate) fn queried(state: &State, body: &Body) -> Vec<Account> {
    let slots = body.queries().filter_map(|query| match query {
        Query::Balance(account) => state.account(account),
        Query::Seal { .. } => None,
    });
    let mut seen = HashSet::new();
    slots.filter(|slot| seen.insert(*slot)).map(|slot| state.accounts[slot].view()).collect()
}

/// The tree over the accounts that one block proves.
pub(crate) struct Balances {
    height: Height,
    rest: Digest,
    accounts: Vec<Account>,
    blinds: Vec<Blind>,
    levels: Vec<Vec<Node>>,
}

impl Balances {
    /// `None` if there are no accounts.
    pub(crate) fn new(
        accounts: Vec<Account>,
        secret: &[u8; 32],
        height: Height,
        rest: Digest,
    ) -> Option<Self> {
        accounts.first()?;
        let mut blinds = vec![Blind::default(); accounts.len()];
        let mut stream = blake3::Hasher::new_keyed(secret);
        stream.update(b"kestrel balances v2").update(&height.0.to_le_bytes()).update(&rest.0);
        stream.finalize_xof().fill(blinds.as_flattened_mut());
        let leaves = Vec::from_iter(accounts.iter().zip(&blinds).map(|(it, blind)| it.leaf(blind)));
        let mut hashes = vec![Node::default(); leaves.len()];
        Account::DOMAIN.hash_each(leaves.iter(), &mut hashes);
        Some(Self { height, rest, accounts, blinds, levels: merkle::levels(hashes) })
    }

    pub(crate) fn root(&self) -> Digest {
        Digest(self.levels[self.levels.len() - 1][0])
    }
}

/// A [`BalanceProof`], less the evidence that its block is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenBalance {
    /// The block after which the account stood so.
    pub height: Height,
    /// The account.
    pub account: Account,
    blind: Blind,
    path: Path,
    rest: Digest,
}

impl ProvenBalance {
    /// The whole proof, given the finality of the block at its height.
    pub fn with(self, finality: Finality) -> BalanceProof {
        let Self { account, blind, path, rest, .. } = self;
        BalanceProof { account, blind, path, rest, finality }
    }
}

/// The trees of the newest final blocks that have one.
#[derive(Default)]
pub(crate) struct RecentBalances {
    /// Oldest first.
    trees: VecDeque<Arc<Balances>>,
    /// How many accounts those hold together.
    count: usize,
    newest: HashMap<AccountId, (Arc<Balances>, u32)>,
}

impl RecentBalances {
    pub(crate) fn push(&mut self, tree: Arc<Balances>) {
        while self.count > RECENT_MAX
            && let Some(oldest) = self.trees.pop_front()
        {
            self.count -= oldest.accounts.len();
            for account in &oldest.accounts {
                if Arc::ptr_eq(&self.newest[&account.id].0, &oldest) {
                    self.newest.remove(&account.id);
                }
            }
        }
        for (account, index) in tree.accounts.iter().zip(0..) {
            self.newest.insert(account.id, (Arc::clone(&tree), index));
        }
        self.count += tree.accounts.len();
        self.trees.push_back(tree);
    }

    pub(crate) fn get(&self, id: AccountId) -> Option<ProvenBalance> {
        let (tree, index) = self.newest.get(&id)?;
        let Balances { height, rest, ref accounts, ref blinds, ref levels } = **tree;
        let path = Path::through(*index, levels.len() - 1, |level, at| levels[level][at]);
        let (account, blind) = (accounts[*index as usize], blinds[*index as usize]);
        Some(ProvenBalance { height, account, blind, path, rest })
    }
}
