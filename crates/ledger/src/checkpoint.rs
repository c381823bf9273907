//! The final state in chunks, and a ledger made from them again.
//!
//! ```text
//! header.state  <-  manifest: secret, limits, and for each table its length and its chunks' roots
//! chunk's root  <-  chunk: up to 16,384 rows of one table, encoded end to end
//! ```
//!
//! A chunk is a subtree of its table's tree, so every replica makes the same chunks at the same
//! height, and each can be checked alone. A manifest holds the cluster's secret and a chunk holds
//! members' balances: both are for replicas and the operator only. The file that carries them
//! carries their version.

use std::{fmt, sync::Arc};

use kestrel_types::{Digest, Header, merkle};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{
    Ledger, Options,
    digest::{Charter, Forest},
    lanes::{Lanes, Pool},
    state::{ROWS_MAX, State, TABLES},
    storage::{CHUNK_ROWS, Pin, Tree},
};

/// Says what each chunk of a checkpoint must hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    charter: Charter,
    lens: [usize; TABLES],
    roots: [Vec<Digest>; TABLES],
}

impl Manifest {
    /// How many chunks there are. They are numbered from 0.
    pub fn chunks(&self) -> usize {
        self.roots.iter().map(Vec::len).sum()
    }

    /// A chunk's table, and its number within that table.
    fn locate(&self, mut index: usize) -> Option<(usize, usize)> {
        for (table, roots) in self.roots.iter().enumerate() {
            if index < roots.len() {
                return Some((table, index));
            }
            index -= roots.len();
        }
        None
    }

    /// The digest of the state that it describes, if it is well formed.
    fn state(&self) -> Option<Digest> {
        let mut tables = self.lens.iter().zip(&self.roots);
        let fits =
            tables.all(|(len, all)| *len <= ROWS_MAX && len.div_ceil(CHUNK_ROWS) == all.len());
        let root = |roots: &Vec<Digest>| merkle::root(roots.iter().map(|root| root.0).collect());
        fits.then(|| self.charter.state(self.lens, self.roots.each_ref().map(root)))
    }
}

/// Leaves out the secret.
impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Manifest").field("lens", &self.lens).finish_non_exhaustive()
    }
}

/// A final state that stays as it is while its ledger moves on, or is dropped.
#[derive(Clone)]
pub struct Checkpoint {
    header: Header,
    manifest: Arc<Manifest>,
    state: Arc<RwLock<State>>,
    pin: Pin,
}

impl Checkpoint {
    pub(crate) fn new(header: Header, state: &Arc<RwLock<State>>, forest: &Forest) -> Self {
        let pin = Pin::default();
        let lens = state.write().tables_mut().map(|table| {
            table.pin(&pin);
            table.final_len()
        });
        let roots = forest.trees.each_ref().map(Tree::final_chunk_roots);
        let manifest = Arc::new(Manifest { charter: forest.charter, lens, roots });
        Self { header, manifest, state: Arc::clone(state), pin }
    }

    /// The header of the last block in it.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// What its chunks hold.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Encodes a chunk, of at most 2 MiB. Execution waits only while its rows are copied.
    ///
    /// # Panics
    ///
    /// If the manifest has no such chunk.
    pub fn chunk(&self, index: usize) -> Vec<u8> {
        let (table, chunk) = self.manifest.locate(index).expect("the chunk exists");
        let encode = self.state.read().tables()[table].copy_chunk(&self.pin, chunk);
        encode()
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Checkpoint").field("header", &self.header).finish_non_exhaustive()
    }
}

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
    /// Enough chunks to keep the threads busy.
    pub const CHUNKS_AT_ONCE: usize = 16;

    /// Checks `manifest` against `header`, which the caller must have reason to trust.
    pub fn new(header: Header, manifest: Manifest, options: Options) -> Result<Self, RestoreError> {
        if manifest.state() != Some(header.state) {
            return Err(RestoreError::Manifest);
        }
        let (mut state, pool) = (State::default(), Pool::new(options.threads));
        let tables = state.tables_mut().into_iter().zip(manifest.lens);
        let forest = pool.run(usize::MAX, |lanes| {
            tables.for_each(|(table, len)| table.allocate(len, lanes));
            Forest::blank(manifest.charter, manifest.lens, lanes)
        });
        let is_added = vec![false; manifest.chunks()];
        Ok(Self { header, manifest, state, forest, is_added, pool })
    }

    /// Checks a chunk and adds it, unless it has been added.
    pub fn add(&mut self, index: usize, bytes: &[u8]) -> Result<(), RestoreError> {
        self.add_many(index, &[bytes])
    }

    /// The same for the chunks from `first` on, which is quicker for
    /// [several at once](Self::CHUNKS_AT_ONCE). The error names the first that is wrong.
    pub fn add_many(&mut self, first: usize, chunks: &[&[u8]]) -> Result<(), RestoreError> {
        let mut done = 0;
        while done < chunks.len() {
            let index = first + done;
            let (table, chunk) = self.manifest.locate(index).ok_or(RestoreError::Chunk(index))?;
            let in_table = self.manifest.roots[table].len() - chunk;
            let rest = self.is_added[index..][..in_table.min(chunks.len() - done)].iter();
            let count = rest.take_while(|is_added| !**is_added).count();
            self.load(index, (table, chunk), &chunks[done..][..count]);
            done += count.max(1);
        }
        let wrong = (first..first + chunks.len()).find(|index| !self.is_added[*index]);
        wrong.map_or(Ok(()), |index| Err(RestoreError::Chunk(index)))
    }

    /// Loads consecutive chunks of one table, and notes those that prove right.
    fn load(&mut self, index: usize, (nth, first): (usize, usize), chunks: &[&[u8]]) {
        if chunks.is_empty() {
            return;
        }
        let (table, forest) = (&mut self.state.tables_mut()[nth], &mut self.forest);
        let are_whole = self.pool.run(usize::MAX, |lanes| {
            let are_whole = table.decode_chunks(first, chunks, lanes);
            forest.load(nth, table.chunk_changes(first..first + chunks.len(), lanes), lanes);
            are_whole
        });
        for ((is_added, is_whole), chunk) in
            self.is_added[index..].iter_mut().zip(are_whole).zip(first..)
        {
            *is_added =
                is_whole && forest.trees[nth].chunk_root(chunk) == self.manifest.roots[nth][chunk];
        }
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
        self.pool.run(usize::MAX, |lanes| {
            lanes.each(self.state.tables_mut().into_iter(), |table| table.open(lanes));
            link_positions(&mut self.state, lanes);
        });
        Ok(Ledger::new(self.header, self.state, self.forest, self.pool))
    }
}

/// Chunks leave out each account's position, which every certified state has.
fn link_positions(State { accounts, positions, .. }: &mut State, lanes: Lanes) {
    let piece = lanes.piece(accounts.rows().len(), CHUNK_ROWS);
    lanes.each(accounts.rows_mut().chunks_mut(piece), |accounts| {
        for account in accounts {
            account.position = positions.slots()[&(account.owner, account.currency)];
        }
    });
}
