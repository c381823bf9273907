//! What a table remembers of the rows that blocks overwrote.

use std::sync::{Arc, OnceLock, Weak};

use super::{BURST, CHUNK_ROWS, Slot, SlotSet};

/// How to take one block back.
pub(super) struct Undo<R> {
    /// How many rows the block found.
    pub(super) len: usize,
    /// The number of its first record. A table counts its undo records from 1, across blocks.
    pub(super) first: u64,
    /// Each slot below `len` that it touched, once.
    pub(super) slots: Vec<Slot>,
    /// What each of those held.
    pub(super) rows: Vec<R>,
    /// Each slot with its place in `slots`, sorted. It is made when a read first needs it.
    order: OnceLock<Vec<(Slot, u32)>>,
}

impl<R> Undo<R> {
    pub(super) fn new(len: usize, first: u64, capacity: usize) -> Self {
        let (slots, rows) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { len, first, slots, rows, order: OnceLock::new() }
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = (Slot, &R)> {
        self.slots.iter().copied().zip(&self.rows)
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&R> {
        let order = self.order.get_or_init(|| {
            let mut order: Vec<_> = self.slots.iter().copied().zip(0..).collect();
            order.sort_unstable_by_key(|(slot, _)| *slot);
            order
        });
        let (_, at) = order[order.binary_search_by_key(&slot, |(slot, _)| *slot).ok()?];
        Some(&self.rows[at as usize])
    }
}

/// Keeps the rows of one state from being forgotten, for as long as it lives.
pub(crate) type Pin = Arc<()>;

/// The rows of a pinned state that have been overwritten since.
pub(super) struct Pinned<R> {
    pub(super) pin: Weak<()>,
    /// How many rows it has.
    pub(super) len: usize,
    /// Slots and rows are kept apart, since a pair of them would be padded to the row's alignment.
    by_chunk: Vec<(Vec<Slot>, Vec<R>)>,
    /// How many chunks, from the first, will not be read again.
    released: usize,
    saved: SlotSet,
}

impl<R: Clone> Pinned<R> {
    pub(super) fn new(pin: &Pin, len: usize) -> Self {
        let by_chunk = vec![(Vec::new(), Vec::new()); len.div_ceil(CHUNK_ROWS)];
        Self { pin: Arc::downgrade(pin), len, by_chunk, released: 0, saved: SlotSet::default() }
    }

    /// What has been overwritten in one chunk.
    pub(super) fn overwritten(&self, chunk: usize) -> impl Iterator<Item = (Slot, &R)> {
        assert!(chunk >= self.released, "a released chunk is not read again");
        let (slots, rows) = &self.by_chunk[chunk];
        slots.iter().copied().zip(rows)
    }

    /// The memory that those rows take, in all chunks.
    pub(super) fn bytes(&self) -> usize {
        let rows: usize = self.by_chunk.iter().map(|(_, rows)| rows.capacity()).sum();
        rows * (size_of::<Slot>() + size_of::<R>())
    }

    /// Stops keeping the rows of the first so many chunks.
    pub(super) fn release(&mut self, chunks: usize) {
        self.by_chunk[self.released..chunks].fill_with(Default::default);
        self.released = chunks;
    }

    /// Whether this is the pin that it lives by.
    pub(super) fn is_for(&self, pin: &Pin) -> bool {
        self.pin.as_ptr() == Arc::as_ptr(pin)
    }

    /// Must see every block above the pinned state, oldest first.
    pub(super) fn save(&mut self, undo: &Undo<R>) {
        let needed = self.released * CHUNK_ROWS..self.len;
        for (nth, (slot, row)) in undo.entries().enumerate().take_while(|_| !needed.is_empty()) {
            undo.slots.get(nth + BURST).inspect(|later| self.saved.prefetch(**later));
            if needed.contains(&(slot as usize)) && self.saved.insert(slot) {
                let (slots, rows) = &mut self.by_chunk[slot as usize / CHUNK_ROWS];
                slots.push(slot);
                rows.push(row.clone());
            }
        }
    }
}
