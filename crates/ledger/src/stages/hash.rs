//! The last stage: from what a block changed to its header.
//!
//! One thread at a time works through the blocks that have been applied, and takes all that are
//! waiting together. So the further it falls behind, the more threads it can keep busy.

use std::{collections::VecDeque, mem, sync::Arc};

use kestrel_types::{Digest, Executed, Globals, Header, Height};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{THREAD_BYTES_MIN, Task};
use crate::{
    digest::Forest,
    parallelism::{Parallelism, Pool},
    state::TABLES,
    storage::Changes,
};

/// A block that the tables have taken, and the trees have not.
pub(crate) struct Applied {
    bytes: usize,
    /// Its header lacks `parent` and `state`.
    executed: Task<Executed>,
    state: StateChange,
    report: Box<dyn FnOnce(Arc<Executed>) + Send>,
}

/// Where a header's `state` comes from.
pub(crate) enum StateChange {
    Rows(Task<[Changes; TABLES]>, Globals),
    /// It is taken on trust. To the tables and trees, this block and the next are one.
    Trusted(Digest),
}

impl Applied {
    /// `executed` lacks the three digests of its header.
    pub(crate) fn new(
        mut executed: Executed,
        state: StateChange,
        report: impl FnOnce(Arc<Executed>) + Send + 'static,
    ) -> Self {
        let bytes = executed.block.bytes.len();
        let executed = Task::new(move || {
            executed.header.requests_root = executed.request_tree().root();
            executed
        });
        Self { bytes, executed, state, report: Box::new(report) }
    }
}

/// Owns the trees, and the chain of headers.
pub(crate) struct Hasher {
    /// Held for a whole round, and so never taken just to make a block final.
    forest: Mutex<Forest>,
    chain: Mutex<Chain>,
    round_ended: Condvar,
}

struct Chain {
    /// The last final header, then that of each speculative block that is sealed.
    headers: VecDeque<Header>,
    waiting: Vec<Applied>,
    /// Whether a thread is at work. It stops only when nothing is waiting.
    is_busy: bool,
    /// How many of the trees' speculative blocks are in fact final.
    newly_final: u64,
}

impl Chain {
    fn tip(&self) -> &Header {
        &self.headers[self.headers.len() - 1]
    }
}

impl Hasher {
    pub(crate) fn new(header: Header, forest: Forest) -> Arc<Self> {
        let chain =
            Chain { headers: [header].into(), waiting: Vec::new(), is_busy: false, newly_final: 0 };
        let (forest, chain) = (Mutex::new(forest), Mutex::new(chain));
        Arc::new(Self { forest, chain, round_ended: Condvar::new() })
    }

    /// Hashes a block after all that were pushed before: with the `pool`'s threads if it is given,
    /// and otherwise at once, unless another thread is still at those.
    pub(crate) fn push(self: &Arc<Self>, block: Applied, pool: Option<&Pool>) {
        let mut chain = self.chain.lock();
        let was_busy = mem::replace(&mut chain.is_busy, true);
        if let Some(pool) = pool {
            if let StateChange::Rows(changes, _) = &block.state
                && was_busy
            {
                changes.offer(pool);
            }
            block.executed.offer(pool);
        }
        chain.waiting.push(block);
        drop(chain);
        match pool {
            _ if was_busy => {}
            Some(pool) => {
                let hasher = Arc::clone(self);
                pool.spawn(move |parallelism| hasher.work(parallelism));
            }
            None => self.work(Parallelism::ONE),
        }
    }

    fn work(&self, parallelism: Parallelism) {
        let mut chain = self.chain.lock();
        while !chain.waiting.is_empty() {
            let (blocks, parent) = (mem::take(&mut chain.waiting), *chain.tip());
            let headers =
                MutexGuard::unlocked(&mut chain, || self.round(parent, blocks, parallelism));
            chain.headers.extend(headers);
            self.round_ended.notify_all();
        }
        chain.is_busy = false;
    }

    fn round(
        &self,
        mut parent: Header,
        blocks: Vec<Applied>,
        parallelism: Parallelism,
    ) -> Vec<Header> {
        let bytes: usize = blocks.iter().map(|block| block.bytes).sum();
        let (mut changes, mut rest) = (Vec::new(), Vec::new());
        for Applied { executed, state, report, .. } in blocks {
            let trusted = match state {
                StateChange::Rows(rows, globals) => {
                    changes.push((rows.finish(), globals));
                    None
                }
                StateChange::Trusted(digest) => Some(digest),
            };
            rest.push((executed, trusted, report));
        }
        let parallelism = parallelism.at_most(bytes / THREAD_BYTES_MIN);
        let mut computed = self.forest().update(&mut changes, parallelism).into_iter();
        let headers = rest.into_iter().map(|(executed, trusted, report)| {
            let state = trusted.or_else(|| computed.next()).expect("each change has its digest");
            let mut executed = executed.finish();
            parent = Header { parent: parent.hash(), state, ..executed.header };
            executed.header = parent;
            report(Arc::new(executed));
            parent
        });
        headers.collect()
    }

    /// The trees, once the present round has ended.
    pub(crate) fn forest(&self) -> MutexGuard<'_, Forest> {
        let mut forest = self.forest.lock();
        for _ in 0..mem::take(&mut self.chain.lock().newly_final) {
            forest.finalize();
        }
        forest
    }

    /// Waits until the block at `height` has been sealed and reported, and returns its header.
    pub(crate) fn header(&self, height: Height) -> Header {
        let mut chain = self.chain.lock();
        self.round_ended.wait_while(&mut chain, |chain| chain.tip().height < height);
        chain.headers[height.above(chain.headers[0].height) as usize]
    }

    /// Makes a sealed block final. To the trees, that is this many `changes` above the last.
    pub(crate) fn finalize(&self, height: Height, changes: u64) {
        let mut chain = self.chain.lock();
        while chain.headers.pop_front_if(|header| header.height < height).is_some() {}
        chain.newly_final += changes;
    }

    /// Takes back the newest block. Every block must have been sealed.
    pub(crate) fn undo(&self) {
        self.forest().undo();
        self.chain.lock().headers.pop_back();
    }

    /// Puts another header on the final state, above which there must be no block.
    pub(crate) fn restart(&self, header: Header) {
        self.chain.lock().headers = [header].into();
    }
}
