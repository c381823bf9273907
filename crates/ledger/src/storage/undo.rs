//! What a table remembers of the rows that blocks overwrote.

use std::{
    ops::Range,
    sync::{Arc, OnceLock, Weak},
};

use super::{CHUNK_ROWS, Slot, SlotSet};

/// How to take one block back.
pub(super) struct Undo<R> {
    /// How many rows the block found.
    pub(super) len: usize,
    /// Each slot below `len` that it touched, once.
    pub(super) slots: Vec<Slot>,
    /// What each of those held.
    pub(super) rows: Vec<R>,
    /// Each slot in the high half and its place in `slots` in the low half, sorted. It is made on
    /// first use, which is not on the thread that applies blocks.
    order: OnceLock<Vec<u64>>,
}

impl<R> Undo<R> {
    pub(super) fn new(len: usize, capacity: usize) -> Self {
        let (slots, rows) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { len, slots, rows, order: OnceLock::new() }
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = (Slot, &R)> {
        self.slots.iter().copied().zip(&self.rows)
    }

    /// The touched slots `within` a range, rising, each with its place in `slots` and `rows`.
    pub(super) fn sorted(&self, within: Range<usize>) -> impl Iterator<Item = (Slot, usize)> {
        let order = self.order.get_or_init(|| {
            let packed = self.slots.iter().zip(0..).map(|(slot, at)| u64::from(*slot) << 32 | at);
            let mut order: Vec<_> = packed.collect();
            order.sort_unstable();
            order
        });
        let first = order.partition_point(|packed| *packed < (within.start as u64) << 32);
        let unpack = |packed: &u64| ((packed >> 32) as Slot, *packed as u32 as usize);
        order[first..].iter().map(unpack).take_while(move |(slot, _)| (*slot as usize) < within.end)
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&R> {
        self.sorted(slot as usize..slot as usize + 1).next().map(|(_, at)| &self.rows[at])
    }
}

/// Keeps a checkpoint's rows from being forgotten, for as long as it lives.
pub(crate) type Pin = Arc<()>;

/// The rows of a checkpoint that have been overwritten since it was taken.
pub(super) struct Pinned<R> {
    pub(super) pin: Weak<()>,
    /// How many rows it has.
    pub(super) len: usize,
    by_chunk: Vec<Vec<(Slot, R)>>,
    /// How many chunks, from the first, will not be read again.
    released: usize,
    saved: SlotSet,
}

impl<R: Clone> Pinned<R> {
    pub(super) fn new(pin: &Pin, len: usize) -> Self {
        let by_chunk = vec![Vec::new(); len.div_ceil(CHUNK_ROWS)];
        Self { pin: Arc::downgrade(pin), len, by_chunk, released: 0, saved: SlotSet::default() }
    }

    /// What has been overwritten in one chunk.
    pub(super) fn overwritten(&self, chunk: usize) -> &[(Slot, R)] {
        assert!(chunk >= self.released, "a released chunk is not read again");
        &self.by_chunk[chunk]
    }

    /// Stops keeping the rows of the first so many chunks.
    pub(super) fn release(&mut self, chunks: usize) {
        self.by_chunk[self.released..chunks].fill_with(Vec::new);
        self.released = chunks;
    }

    /// Whether this is the pin that it lives by.
    pub(super) fn is_for(&self, pin: &Pin) -> bool {
        self.pin.as_ptr() == Arc::as_ptr(pin)
    }

    /// Must see every block above the checkpoint, oldest first.
    pub(super) fn save(&mut self, undo: &Undo<R>) {
        let needed = self.released * CHUNK_ROWS..self.len;
        for (slot, row) in undo.entries() {
            if needed.contains(&(slot as usize)) && self.saved.insert(slot) {
                self.by_chunk[slot as usize / CHUNK_ROWS].push((slot, row.clone()));
            }
        }
    }
}
