//! What a table remembers of the rows that blocks overwrote.

use std::sync::{Arc, OnceLock, Weak};

use super::{CHUNK_ROWS, Row, Slot, SlotSet, prefetch_room};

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

/// The chunks of a pinned table are kept in at most this many groups. Rows are appended to each group, and so few
/// ends stay in the cache, which those of thousands of chunks would not.
const GROUPS_MAX: usize = 64;
/// A group grows by this many rows at a time, so that none is ever moved.
const PAGE_ROWS: usize = 256;
/// Ends a chunk's list.
const NO_ENTRY: u32 = u32::MAX;

/// The rows of a pinned state that have been overwritten since.
pub(super) struct Pinned<R> {
    pub(super) pin: Weak<()>,
    /// How many rows it has.
    pub(super) len: usize,
    /// The number of the first undo record above it.
    first: u64,
    /// A group has two to the power of this many chunks.
    group_bits: u32,
    groups: Vec<Vec<Page<R>>>,
    /// By chunk: the position of its newest entry in its group.
    newest: Vec<u32>,
    /// How many chunks, from the first, will not be read again.
    released: usize,
    /// The slots that have an entry, unless the rows know their [previous](Row::previous) values.
    saved: SlotSet,
}

/// Slots and rows are kept apart, since a pair of them would be padded to the row's alignment.
struct Page<R> {
    /// Each row's slot, and the position of the entry before it in its chunk.
    links: Vec<(Slot, u32)>,
    rows: Vec<R>,
}

impl<R: Row> Pinned<R> {
    pub(super) fn new(pin: &Pin, len: usize, first: u64) -> Self {
        let chunks = len.div_ceil(CHUNK_ROWS);
        let group_bits = chunks.div_ceil(GROUPS_MAX).next_power_of_two().ilog2();
        Self {
            pin: Arc::downgrade(pin),
            len,
            first,
            group_bits,
            groups: (0..chunks.div_ceil(1 << group_bits)).map(|_| Vec::new()).collect(),
            newest: vec![NO_ENTRY; chunks],
            released: 0,
            saved: SlotSet::default(),
        }
    }

    /// What has been overwritten in one chunk.
    pub(super) fn overwritten(&self, chunk: usize) -> impl Iterator<Item = (Slot, &R)> {
        assert!(chunk >= self.released, "a released chunk is not read again");
        let (pages, mut next) = (&self.groups[chunk >> self.group_bits], self.newest[chunk]);
        std::iter::from_fn(move || {
            let (page, at) = (pages.get(next as usize / PAGE_ROWS)?, next as usize % PAGE_ROWS);
            let slot;
            (slot, next) = page.links[at];
            Some((slot, &page.rows[at]))
        })
    }

    /// The memory that those rows take, in all chunks.
    pub(super) fn bytes(&self) -> usize {
        let pages: usize = self.groups.iter().map(Vec::len).sum();
        pages * PAGE_ROWS * (size_of::<(Slot, u32)>() + size_of::<R>())
    }

    /// Stops keeping the rows of the first so many chunks.
    pub(super) fn release(&mut self, chunks: usize) {
        let end =
            if chunks == self.newest.len() { self.groups.len() } else { chunks >> self.group_bits };
        self.groups[self.released >> self.group_bits..end].fill_with(Vec::new);
        self.released = chunks;
    }

    /// Whether this is the pin that it lives by.
    pub(super) fn is_for(&self, pin: &Pin) -> bool {
        self.pin.as_ptr() == Arc::as_ptr(pin)
    }

    /// Must see every block above the pinned state, oldest first.
    ///
    /// A row that is overwritten again after a rollback may get a second entry, which equals its first.
    pub(super) fn save(&mut self, undo: &Undo<R>) {
        let needed = self.released * CHUNK_ROWS..self.len;
        for (slot, row) in undo.entries().take_while(|_| !needed.is_empty()) {
            if needed.contains(&(slot as usize))
                && row.previous().map_or_else(|| self.saved.insert(slot), |it| it < self.first)
            {
                self.push(slot, row);
            }
        }
    }

    #[inline]
    fn push(&mut self, slot: Slot, row: &R) {
        let chunk = slot as usize / CHUNK_ROWS;
        let pages = &mut self.groups[chunk >> self.group_bits];
        if pages.last().is_none_or(|page| page.rows.len() == PAGE_ROWS) {
            pages.push(Page {
                links: Vec::with_capacity(PAGE_ROWS),
                rows: Vec::with_capacity(PAGE_ROWS),
            });
        }
        let full = pages.len() - 1;
        let Page { links, rows } = &mut pages[full];
        let position = (full * PAGE_ROWS + rows.len()) as u32;
        links.push((slot, std::mem::replace(&mut self.newest[chunk], position)));
        prefetch_room(rows, 3);
        rows.push(row.clone());
    }
}
