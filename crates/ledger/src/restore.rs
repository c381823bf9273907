//! A ledger made from a checkpoint's chunks, each of which is checked against a header's digest.

use std::ops::Range;

use kestrel_types::Header;

use crate::{
    Ledger, Manifest, Options,
    digest::Forest,
    parallelism::{Parallelism, Pool},
    state::State,
    storage::CHUNK_ROWS,
};

/// Why a checkpoint cannot be restored from what was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// The manifest is not that of the header's state.
    #[error("the manifest does not match the state digest")]
    Manifest,
    /// The chunk is not the one that the manifest names. Another copy may be tried.
    #[error("chunk {0} does not match the manifest")]
    Chunk(usize),
    /// This chunk, and perhaps others, was never added.
    #[error("chunk {0} is missing")]
    Missing(usize),
}

/// A ledger that is being put together from chunks, which come in any order and from anywhere.
pub struct Restore {
    header: Header,
    manifest: Manifest,
    state: State,
    forest: Forest,
    is_added: Vec<bool>,
    pool: Pool,
}

impl Restore {
    /// Checks `manifest` against `header`, which the caller must have reason to trust.
    pub fn new(header: Header, manifest: Manifest, options: Options) -> Result<Self, RestoreError> {
        if !manifest.matches(&header) {
            return Err(RestoreError::Manifest);
        }
        let (mut state, pool) = (State::default(), Pool::new(options.threads));
        let tables = state.tables_mut().into_iter().zip(manifest.lens);
        let forest = pool.run(usize::MAX, |parallelism| {
            tables.for_each(|(table, len)| table.allocate(len, parallelism));
            Forest::blank(manifest.params, manifest.lens, parallelism)
        });
        let is_added = vec![false; manifest.chunks()];
        Ok(Self { header, manifest, state, forest, is_added, pool })
    }

    /// Checks a chunk and adds it, unless it has been added.
    pub fn add(&mut self, index: usize, bytes: &[u8]) -> Result<(), RestoreError> {
        self.add_many(index..index.saturating_add(1), |_| Some(bytes))
    }

    /// The same for many chunks, on all threads. Each thread takes a chunk all the way from `read`
    /// to its root while it is in the cache. The error names the first that is wrong or unreadable.
    pub fn add_many<B: AsRef<[u8]>>(
        &mut self,
        mut indices: Range<usize>,
        read: impl Fn(usize) -> Option<B> + Sync,
    ) -> Result<(), RestoreError> {
        let Self { manifest, state, forest: Forest { params, trees, .. }, is_added, pool, .. } =
            self;
        let mut first = 0;
        for (nth, (table, tree)) in state.tables_mut().into_iter().zip(trees).enumerate() {
            let roots = &manifest.roots[nth];
            let within = |index: usize| index.saturating_sub(first).min(roots.len());
            let chunks = within(indices.start)..within(indices.end);
            let parts = table.chunks_mut(chunks.clone()).into_iter();
            let parts = parts.zip(tree.subtrees(chunks.clone()));
            let work = chunks.clone().zip(parts).zip(&mut is_added[first + chunks.start..]);
            pool.run(chunks.len(), |parallelism| {
                parallelism.each(work, |((chunk, (mut rows, subtree)), is_added)| {
                    *is_added = *is_added
                        || read(first + chunk).is_some_and(|it| rows.decode(it.as_ref()).is_ok())
                            && params.hash_chunk(nth, &*rows, subtree) == roots[chunk];
                });
            });
            first += roots.len();
        }
        let wrong = indices.find(|index| self.is_added.get(*index) != Some(&true));
        wrong.map_or(Ok(()), |index| Err(RestoreError::Chunk(index)))
    }

    /// The chunks that are yet to be added, rising.
    pub fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.is_added.len()).filter(|index| !self.is_added[*index])
    }

    /// The ledger, final at the header.
    pub fn finish(mut self) -> Result<Ledger, RestoreError> {
        if let Some(index) = self.missing().next() {
            return Err(RestoreError::Missing(index));
        }
        for (tree, roots) in self.forest.trees.iter_mut().zip(&self.manifest.roots) {
            tree.top().fill(roots.iter().map(|root| root.0).collect());
        }
        let digest = self.pool.run(usize::MAX, |parallelism| {
            parallelism.each(self.state.tables_mut().into_iter(), |table| table.open(parallelism));
            link_positions(&mut self.state, parallelism);
            self.forest.complete(&self.state, &self.manifest.globals, parallelism)
        });
        // No chunk could be checked against the manifest's root of the groups.
        if digest != self.header.state {
            return Err(RestoreError::Manifest);
        }
        Ok(Ledger::new(self.header, self.manifest.globals, self.state, self.forest, self.pool))
    }
}

/// Chunks leave out each account's position, which every certified state has.
fn link_positions(State { accounts, positions, .. }: &mut State, parallelism: Parallelism) {
    let piece = parallelism.piece(accounts.rows().len(), CHUNK_ROWS);
    parallelism.each(accounts.rows_mut().chunks_mut(piece), |accounts| {
        for account in accounts {
            account.position = positions.slots()[&(account.owner, account.currency)];
        }
    });
}
