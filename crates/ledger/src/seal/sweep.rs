//! Hashing every row of a pinned state, while blocks go by.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use kestrel_types::{Digest, GlobalsProof};
use parking_lot::RwLock;

use crate::{
    digest::{ChunkDigests, GenesisParams},
    parallelism::{Pool, take_usual_priority},
    state::{State, TABLES},
    storage::{CHUNK_ROWS, ChunkDigest, Pin, Version},
};

/// One pass over a state. Any number of threads may share its chunks, and dropping it ends it.
pub(crate) struct Sweep {
    state: Arc<RwLock<State>>,
    pin: Pin,
    params: GenesisParams,
    /// What the state's header commits to.
    expected: GlobalsProof,
    lens: [usize; TABLES],
    /// Those of all tables, in order.
    chunks: Vec<Chunk>,
    /// How many of them some thread has begun.
    claimed: AtomicUsize,
    /// How many of them, from the first, are known to be done.
    done: AtomicUsize,
    seal: OnceLock<Digest>,
    is_abandoned: AtomicBool,
}

struct Chunk {
    table: usize,
    number: usize,
    digest: OnceLock<ChunkDigest>,
}

impl Sweep {
    /// Pins a state. Nothing is hashed yet.
    pub(crate) fn new(
        state: &Arc<RwLock<State>>,
        version: Version,
        params: GenesisParams,
        expected: GlobalsProof,
    ) -> Self {
        let pin = Pin::default();
        let lens = state.write().tables_mut().map(|table| table.pin(&pin, version));
        let chunks = lens.iter().enumerate().flat_map(|(table, len)| {
            let chunk = move |number| Chunk { table, number, digest: OnceLock::new() };
            (0..len.div_ceil(CHUNK_ROWS)).map(chunk)
        });
        let (state, chunks, (claimed, done, seal, is_abandoned)) =
            (Arc::clone(state), chunks.collect(), Default::default());
        Self { state, pin, params, expected, lens, chunks, claimed, done, seal, is_abandoned }
    }

    /// Sweeps on a thread of its own, or at once if the state is too small to be worth one. If the system
    /// refuses the thread, then the blocks that follow do the work.
    pub(crate) fn start(self) -> Arc<Self> {
        let sweep = Arc::new(self);
        if sweep.lens.iter().sum::<usize>() <= CHUNK_ROWS {
            sweep.finish();
        } else {
            let weak = Arc::downgrade(&sweep);
            _ = thread::Builder::new().name("ledger-sweep".into()).spawn(move || {
                take_usual_priority();
                while weak.upgrade().is_some_and(|sweep| sweep.step()) {}
                weak.upgrade().map(|sweep| sweep.finish())
            });
        }
        sweep
    }

    /// Sweeps until this share of the chunks has been begun.
    pub(crate) fn advance(&self, share: f64, pool: &Pool) {
        let goal = (share * self.chunks.len() as f64) as usize;
        let lacking = goal.saturating_sub(self.claimed.load(Relaxed));
        pool.run(lacking, |parallelism| parallelism.each(0..lacking, |_| _ = self.step()));
    }

    /// Sweeps all that is left, and returns the seal's digest.
    ///
    /// # Panics
    ///
    /// If the rows do not add up to the sums that the blocks arrived at. Memory is then corrupt.
    pub(crate) fn finish(&self) -> Digest {
        while self.step() {}
        *self.seal.get_or_init(|| {
            let mut all = ChunkDigests(Default::default());
            self.chunks.iter().for_each(|chunk| all.0[chunk.table].push(self.digest(chunk)));
            assert!(
                self.params.tables(self.lens, all.totals()) == self.expected.tables || self.is_abandoned.load(Relaxed),
                "the ledger in memory is corrupt: its rows do not match the state digest. A restart \
                 loads it afresh from the disk. Have this machine's memory checked"
            );
            all.seal(self.expected.rest())
        })
    }

    /// Says that the state's block is about to be undone. A thread that is still at work may then read other
    /// rows, and must not take them for corruption. The state's lock orders this before any such read.
    pub(super) fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// Lets the tables forget the overwritten rows of the chunks that have been swept.
    pub(super) fn release(&self, state: &mut State) {
        let later = &self.chunks[self.done.load(Relaxed)..];
        let newly = later.iter().take_while(|chunk| chunk.digest.get().is_some()).count();
        self.done.fetch_add(newly, Relaxed);
        for chunk in &later[..newly] {
            state.tables_mut()[chunk.table].release(&self.pin, chunk.number + 1);
        }
    }

    /// Sweeps the next chunk, and says whether there was one.
    fn step(&self) -> bool {
        let chunk = self.chunks.get(self.claimed.fetch_add(1, Relaxed));
        chunk.map(|chunk| self.digest(chunk)).is_some()
    }

    /// Waits if another thread is at this chunk. Execution waits only while the rows are copied.
    fn digest(&self, chunk: &Chunk) -> ChunkDigest {
        *chunk.digest.get_or_init(|| {
            let copy = self.state.read().tables()[chunk.table].copy_chunk(&self.pin, chunk.number);
            copy.digest(self.params.key(chunk.table), chunk.number)
        })
    }
}
