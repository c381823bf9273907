//! The final state in chunks, and what has changed in each.
//!
//! ```text
//! header.state  <-  manifest: secret, limits, globals, each table's length and its chunks' roots, the groups' root
//! chunk's root  <-  chunk: up to 16,384 rows of one table, encoded end to end
//!                   then any number of deltas: (offset, row) for each row that changed later
//! ```
//!
//! A chunk is a subtree of its table's tree, so every replica makes the same chunks at the same
//! height, and each can be checked alone. An older chunk with its deltas appended is the newer chunk
//! in another encoding, so whoever stores or sends chunks need not know of rows. A manifest holds the cluster's secret and a chunk holds
//! members' balances: both are for replicas and the operator only. The file that carries them
//! carries their version.

use std::{collections::VecDeque, fmt, mem, sync::Arc};

use kestrel_types::{Digest, Globals, Header, Height, merkle, state_digest};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{
    digest::{Forest, GenesisParams},
    state::{ROWS_MAX, State, TABLES},
    storage::{CHUNK_ROWS, Pin, SlotSet, Tree, chunk_slots},
};

/// A ledger remembers what changed since each of this many checkpoints. A snapshot needs two, and
/// one more for each checkpoint that was taken and not saved.
const INTERVALS_MAX: usize = 4;

/// Says what each chunk of a checkpoint must hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) params: GenesisParams,
    pub(crate) globals: Globals,
    pub(crate) lens: [usize; TABLES],
    pub(crate) roots: [Vec<Digest>; TABLES],
    groups_root: Digest,
}

impl Manifest {
    /// How many chunks there are. They are numbered from 0.
    pub fn chunks(&self) -> usize {
        self.roots.iter().map(Vec::len).sum()
    }

    /// The state that belongs to no table.
    pub fn globals(&self) -> Globals {
        self.globals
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

    /// The inverse of [`locate`](Self::locate).
    fn index(&self, table: usize, chunk: usize) -> usize {
        self.roots[..table].iter().map(Vec::len).sum::<usize>() + chunk
    }

    /// Whether it is well formed, and is that of this header's state.
    pub fn matches(&self, header: &Header) -> bool {
        let mut tables = self.lens.iter().zip(&self.roots);
        let fits =
            tables.all(|(len, all)| *len <= ROWS_MAX && len.div_ceil(CHUNK_ROWS) == all.len());
        let root = |roots: &Vec<Digest>| merkle::root(roots.iter().map(|root| root.0).collect());
        let tables = self.params.tables(self.lens, self.roots.each_ref().map(root));
        fits && state_digest(self.groups_root, self.globals.rest(tables)) == header.state
    }
}

/// Leaves out the secret.
impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Manifest").field("lens", &self.lens).finish_non_exhaustive()
    }
}

/// The slots that were overwritten or emptied between one checkpoint and the next.
struct Interval {
    since: Height,
    dirty: [SlotSet; TABLES],
}

/// A ledger's last few intervals, oldest first, and the start of the one that is under way.
#[derive(Clone)]
pub(crate) struct Intervals {
    ended: VecDeque<Arc<Interval>>,
    since: Height,
}

impl Intervals {
    pub(crate) fn starting_at(since: Height) -> Self {
        Self { ended: VecDeque::new(), since }
    }

    fn end(&mut self, height: Height, dirty: [SlotSet; TABLES]) {
        if self.ended.len() == INTERVALS_MAX {
            self.ended.pop_front();
        }
        let since = mem::replace(&mut self.since, height);
        self.ended.push_back(Arc::new(Interval { since, dirty }));
    }

    /// Those from the checkpoint at this height on, if all are remembered.
    fn since(&self, height: Height) -> Option<impl Iterator<Item = &Arc<Interval>>> {
        let first = self.ended.iter().position(|interval| interval.since == height)?;
        Some(self.ended.range(first..))
    }
}

/// How a chunk differs from one of an earlier checkpoint that has as many rows.
#[derive(Clone, Debug)]
pub struct Delta {
    table: usize,
    chunk: usize,
    earlier_index: usize,
    rows: usize,
    offsets: Vec<u16>,
}

impl Delta {
    /// The chunk's number in the earlier checkpoint. Numbers shift when a table gains or loses a chunk.
    pub fn earlier_index(&self) -> usize {
        self.earlier_index
    }

    /// The part of the chunk's rows that it holds, from 0 to 1.
    pub fn share(&self) -> f64 {
        self.offsets.len() as f64 / self.rows as f64
    }
}

/// A final state that stays as it is while its ledger moves on, or is dropped.
#[derive(Clone)]
pub struct Checkpoint {
    header: Header,
    manifest: Arc<Manifest>,
    state: Arc<RwLock<State>>,
    pin: Pin,
    intervals: Intervals,
}

impl Checkpoint {
    pub(crate) fn new(
        header: Header,
        globals: Globals,
        state: &Arc<RwLock<State>>,
        forest: &Forest,
        intervals: &mut Intervals,
    ) -> Self {
        let pin = Pin::default();
        let lens = state.write().tables_mut().map(|table| {
            table.pin(&pin);
            table.final_len()
        });
        intervals.end(header.height, state.write().tables_mut().map(|table| table.take_dirty()));
        let roots = forest.trees.each_ref().map(Tree::final_chunk_roots);
        let groups_root = forest.groups.final_root();
        let manifest =
            Arc::new(Manifest { params: forest.params, globals, lens, roots, groups_root });
        Self { header, manifest, state: Arc::clone(state), pin, intervals: intervals.clone() }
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

    /// Gives up the first so many chunks, which must not be read again. The memory that kept their
    /// overwritten rows then serves the others. It does nothing while a clone lives.
    pub fn release(&mut self, mut chunks: usize) {
        if Arc::strong_count(&self.pin) == 1 {
            for (table, roots) in
                self.state.write().tables_mut().into_iter().zip(&self.manifest.roots)
            {
                table.release(&self.pin, chunks.min(roots.len()));
                chunks = chunks.saturating_sub(roots.len());
            }
        }
    }

    /// How a chunk differs from that of the `earlier` state at height `since`. That is known only
    /// if this ledger started there or took one of its last few checkpoints there, and if the chunk
    /// had as many rows.
    pub fn delta(&self, index: usize, since: Height, earlier: &Manifest) -> Option<Delta> {
        let (table, chunk) = self.manifest.locate(index)?;
        let slots = chunk_slots(chunk, self.manifest.lens[table]);
        let intervals = self.intervals.since(since)?;
        (slots == chunk_slots(chunk, earlier.lens[table])).then(|| {
            let mut offsets = SlotSet::union_in(chunk, intervals.map(|it| &it.dirty[table]));
            // Rows may have come and gone beyond the end.
            offsets.retain(|offset| usize::from(*offset) < slots.len());
            let is_same = self.manifest.roots[table][chunk] == earlier.roots[table][chunk];
            assert!(is_same || !offsets.is_empty(), "a chunk changes only where blocks wrote");
            let earlier_index = earlier.index(table, chunk);
            Delta { table, chunk, earlier_index, rows: slots.len(), offsets }
        })
    }

    /// Encodes one of its deltas. Appended to the earlier chunk, that makes the present one.
    pub fn encode_delta(&self, Delta { table, chunk, offsets, .. }: Delta) -> Vec<u8> {
        let encode = self.state.read().tables()[table].copy_delta(&self.pin, chunk, offsets);
        encode()
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Checkpoint").field("header", &self.header).finish_non_exhaustive()
    }
}
