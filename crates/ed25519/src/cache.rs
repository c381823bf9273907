//! The tables of the keys that were seen last, first in and first out.

use std::{
    collections::VecDeque,
    hint::black_box,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use hashbrown::HashMap;
use parking_lot::RwLock;

use crate::{Engine, comb::Table};

/// A full cache builds a table for one miss in this many. If more keys are in use than it holds, building
/// then adds little to the library's checks, and a busy key still gets its table soon.
const MISSES_PER_TABLE: usize = 7;

pub(crate) struct Cache {
    tables_max: usize,
    contents: RwLock<Contents>,
    misses: AtomicUsize,
}

#[derive(Default)]
struct Contents {
    tables: HashMap<[u8; 32], Arc<Table>>,
    oldest_first: VecDeque<[u8; 32]>,
}

impl Cache {
    pub(crate) fn new(tables_max: usize) -> Self {
        Self { tables_max, contents: RwLock::default(), misses: AtomicUsize::new(0) }
    }

    pub(crate) fn len(&self) -> usize {
        self.contents.read().tables.len()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.len() >= self.tables_max
    }

    /// The table of each key, if it has one or gets one now. No lock is held while one is built.
    pub(crate) fn get<'a>(
        &self,
        engine: Engine,
        keys: impl Iterator<Item = &'a [u8; 32]> + Clone,
    ) -> Vec<Option<Arc<Table>>> {
        let contents = self.contents.read();
        let found = Vec::from_iter(keys.clone().map(|key| contents.tables.get(key)));
        // No miss of the cache overlaps an atomic increment, so the counts are first read all together.
        black_box(found.iter().flatten().map(|table| Arc::strong_count(table)).max());
        let mut tables = Vec::from_iter(found.into_iter().map(|table| table.cloned()));
        drop(contents);
        for (table, key) in tables.iter_mut().zip(keys).filter(|(table, _)| table.is_none()) {
            let built_since = self.contents.read().tables.get(key).cloned();
            *table = built_since.or_else(|| self.build(engine, key));
        }
        tables
    }

    fn build(&self, engine: Engine, key: &[u8; 32]) -> Option<Arc<Table>> {
        if self.is_full() && !self.misses.fetch_add(1, Relaxed).is_multiple_of(MISSES_PER_TABLE) {
            return None;
        }
        let table = engine.table(key)?;
        let Contents { tables, oldest_first } = &mut *self.contents.write();
        if tables.insert(*key, table.clone()).is_none() {
            oldest_first.push_back(*key);
        }
        if let Some(oldest) = oldest_first.pop_front_if(|_| tables.len() > self.tables_max) {
            tables.remove(&oldest);
        }
        Some(table)
    }
}
