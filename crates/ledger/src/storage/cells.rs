//! A write-back cache of the rows that one block will probably need, side by side in memory.
//!
//! In a large table every row costs a miss of the cache and of the TLB. Here other threads take those misses, when
//! they fill the cells and when they write them back. The cache is direct-mapped, and a row that has no cell is read
//! and changed in the table itself. So which rows have cells bears on no result.

use super::{BURST, Row, Slot, memory::fetching_ahead, prefetch};
use crate::parallelism::Pool;

/// A thread is worth waking for this many rows: about 50 µs.
pub(crate) const PIECE_CELLS: usize = 1024;
/// With this many buckets for each row, about one row in twenty finds its bucket taken.
const BUCKETS_EACH: usize = 8;
const CELLS_MAX: usize = 1 << u16::BITS;

pub(super) struct Cells<R> {
    /// The slot of each cell that is in use. It is empty between blocks.
    slots: Vec<Slot>,
    /// Those beyond `slots` are left over from earlier blocks.
    rows: Vec<R>,
    /// The cell of the slot that has each hash. It is never cleared, since `slots` confirms it.
    buckets: Vec<u16>,
    /// Turns a slot's product into a bucket.
    shift: u32,
    /// The number of the block's first undo record, by which a cell shows that it has changed.
    first_record: u64,
}

impl<R> Default for Cells<R> {
    fn default() -> Self {
        Self { slots: Vec::new(), rows: Vec::new(), buckets: Vec::new(), shift: 0, first_record: 0 }
    }
}

impl<R: Row> Cells<R> {
    /// Fibonacci hashing.
    #[inline(always)]
    fn bucket(&self, slot: Slot) -> usize {
        (slot.wrapping_mul(0x9e37_79b9) >> self.shift) as usize
    }

    #[inline(always)]
    fn position(&self, slot: Slot) -> Option<usize> {
        if !R::HAS_CELLS || self.slots.is_empty() {
            return None;
        }
        let at = usize::from(self.buckets[self.bucket(slot)]);
        (self.slots.get(at) == Some(&slot)).then_some(at)
    }

    #[inline(always)]
    pub(super) fn get(&self, slot: Slot) -> Option<&R> {
        self.position(slot).map(|at| &self.rows[at])
    }

    #[inline(always)]
    pub(super) fn get_mut(&mut self, slot: Slot) -> Option<&mut R> {
        self.position(slot).map(|at| &mut self.rows[at])
    }

    /// Gives a cell to most of the `wanted` slots that `table` has, and never two to one slot.
    pub(super) fn gather(&mut self, table: &[R], wanted: &[Slot], first_record: u64, pool: &Pool) {
        assert!(R::HAS_CELLS && self.slots.is_empty(), "the last block was written back");
        let wanted = &wanted[..wanted.len().min(CELLS_MAX)];
        let buckets = (BUCKETS_EACH * wanted.len()).next_power_of_two().max(2);
        self.buckets.resize(self.buckets.len().max(buckets), 0);
        (self.shift, self.first_record) = (Slot::BITS - buckets.ilog2(), first_record);
        for &slot in wanted.iter().filter(|slot| (**slot as usize) < table.len()) {
            let bucket = self.bucket(slot);
            let holder = self.slots.get(usize::from(self.buckets[bucket]));
            if holder.is_none_or(|holder| self.bucket(*holder) != bucket) {
                self.buckets[bucket] = self.slots.len() as u16;
                self.slots.push(slot);
            }
        }

        self.rows.resize(self.rows.len().max(self.slots.len()), R::blank());
        let pieces = self.slots.chunks(PIECE_CELLS).zip(self.rows.chunks_mut(PIECE_CELLS));
        Pool::fork_join(Some(pool), pieces, |(slots, cells)| {
            let slots = fetching_ahead(slots, |slot| prefetch(&table[*slot as usize]));
            slots.zip(cells).for_each(|(slot, cell)| cell.clone_from(&table[*slot as usize]));
        });
    }

    /// Writes the changed cells back, and gives all cells up. Each thread takes one span of the table.
    pub(super) fn scatter(&mut self, table: &mut [R], pool: Option<&Pool>) {
        if self.slots.is_empty() {
            return;
        }
        let spans = pool.map_or(1, Pool::threads).min(self.slots.len().div_ceil(PIECE_CELLS));
        let span_rows = table.len().div_ceil(spans);
        Pool::fork_join(pool, table.chunks_mut(span_rows).enumerate(), |(nth, span)| {
            let offsets =
                self.slots.iter().map(|slot| (*slot as usize).wrapping_sub(nth * span_rows));
            let own = Vec::from_iter(offsets.zip(&self.rows).filter(|(at, _)| *at < span.len()));
            for burst in own.chunks(BURST) {
                burst.iter().for_each(|(_, cell)| prefetch(*cell));
                let changed =
                    || burst.iter().filter(|(_, it)| it.previous() >= Some(self.first_record));
                changed().for_each(|(at, _)| prefetch(&span[*at]));
                changed().for_each(|(at, cell)| span[*at].clone_from(cell));
            }
        });
        self.slots.clear();
    }
}
