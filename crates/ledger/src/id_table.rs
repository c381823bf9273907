//! The newest payment ids: a first-in, first-out queue inside a table.
//!
//! The rows form a circular list in the order in which they were written, and each block's ids follow
//! a *marker* row that has its height and date. A new row overwrites the oldest if that one may be
//! forgotten, and is otherwise linked in before it. So no block has to sweep, whatever the date does.
//!
//! From rules 3 on, only a full table forgets. Under rules 2 it also forgets whatever is a minute old.

use kestrel_types::{
    Height, ID_ROWS_MAX, IdWindow, PAYMENT_AGE_MAX, PAYMENT_LEAD_MAX, PaymentId, RulesVersion,
    Timestamp, codec,
};
use serde::{Deserialize, Serialize};

use crate::{
    id_index::{IdHash, IdIndex, IdKey},
    rows::leaf,
    storage::{Row, Slot, Table},
};

/// By this long after a block, every creation time in it is too old to be accepted again.
const KEPT_US: u64 = (PAYMENT_AGE_MAX.as_micros() + PAYMENT_LEAD_MAX.as_micros()) as u64;

/// The most rows that the table grows to. Under the trial rules a test can fill it.
pub(crate) fn rows_max(rules: RulesVersion) -> usize {
    if rules == RulesVersion::TRIAL { 1024 } else { ID_ROWS_MAX }
}

/// Stands for the payer in a marker.
const MARKER: Slot = Slot::MAX;

/// Stands for the operator in the ids of its requests that issue no money, from rules 3 on.
pub(crate) const PAYING_OPERATOR: Slot = Slot::MAX - 1;

/// An id that has been used, or a marker, in 24 bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct IdRow {
    key: IdKey,
    /// The row that was written after this one. From the newest it leads to the oldest.
    next: Slot,
}

impl IdRow {
    fn marker_key(height: Height, date: Timestamp) -> IdKey {
        (MARKER, PaymentId((u128::from(date.0) << 64 | u128::from(height.0)).to_le_bytes()))
    }

    fn marked_block(&self) -> Option<(Height, Timestamp)> {
        let (payer, PaymentId(bytes)) = self.key;
        let packed = u128::from_le_bytes(bytes);
        (payer == MARKER).then_some((Height(packed as u64), Timestamp((packed >> 64) as u64)))
    }
}

impl Row for IdRow {
    type Key = IdKey;
    type Index = IdIndex;
    type Leaf = [u8; 64];

    const BUSY_ROWS: &[usize] = &[ID_ROWS_MAX];

    fn blank() -> Self {
        Self::default()
    }

    fn key(&self) -> IdKey {
        self.key
    }

    #[inline(always)]
    fn encode(&self, _: &Self, bytes: &mut Vec<u8>) {
        codec::put_numbers([self.key.0.into()], bytes);
        bytes.extend_from_slice(&self.key.1.0);
        codec::put_numbers([self.next.into()], bytes);
    }

    #[inline]
    fn leaf(&self) -> Self::Leaf {
        let Self { key: (payer, id), next } = *self;
        leaf([payer.into(), next.into()], &id.0)
    }
}

/// The table, while one block adds to it.
pub(crate) struct IdQueue<'a> {
    pub(crate) table: &'a mut Table<IdRow>,
    pub(crate) window: &'a mut IdWindow,
    pub(crate) rows_max: usize,
    pub(crate) rules: RulesVersion,
}

impl IdQueue<'_> {
    /// Adds an id as the newest, even if an older row has it too.
    #[inline(always)]
    pub(crate) fn remember(&mut self, key: IdKey, height: Height, now: Timestamp) {
        if std::mem::replace(&mut self.window.newest_height, height) != height {
            self.append(IdRow::marker_key(height, now), now);
        }
        self.append(key, now);
    }

    #[inline(always)]
    fn append(&mut self, key: IdKey, now: Timestamp) {
        let newest = self.window.newest_slot;
        let Some(oldest) = self.table.rows().get(newest as usize).map(|row| row.next) else {
            self.table.push(IdRow { key, next: 0 });
            return;
        };
        self.window.newest_slot = if self.forget(oldest, now) {
            self.table.replace(oldest, IdRow { key, next: self.table[oldest].next });
            oldest
        } else {
            let added = self.table.push(IdRow { key, next: oldest });
            self.table.edit(newest).next = added;
            added
        };
    }

    /// Gives up the oldest row, if it may go. An id may, since its block's marker has gone.
    #[inline(always)]
    fn forget(&mut self, oldest: Slot, now: Timestamp) -> bool {
        let Some((height, date)) = self.table[oldest].marked_block() else { return true };
        let may_go = self.table.rows().len() >= self.rows_max
            || self.rules < RulesVersion::V3 && now.0.saturating_sub(date.0) > KEPT_US;
        if may_go {
            (self.window.forgotten_through, self.window.forgotten_date) = (height, date);
        }
        may_go
    }
}

impl Table<IdRow> {
    #[inline(always)]
    pub(crate) fn holds(&self, key: IdKey) -> bool {
        self.slots().find(IdHash::of(key), |slot| self[slot].key == key).is_some()
    }

    /// Moves on to the row that was written after the one at `slot`, and returns its key.
    #[inline]
    pub(crate) fn advance(&self, slot: &mut Slot) -> IdKey {
        *slot = self[*slot].next;
        self[*slot].key
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(nth: u64) -> IdKey {
        (nth as Slot % 3, PaymentId(u128::from(nth / 3).to_le_bytes()))
    }

    /// Writes a block each second with these many ids, and gives the table's size after each.
    fn sizes(
        rules: RulesVersion,
        rows_max: usize,
        counts: impl IntoIterator<Item = u64>,
    ) -> Vec<usize> {
        let (table, window) = (&mut Table::default(), &mut IdWindow::default());
        let (mut queue, mut heights) = (IdQueue { table, window, rows_max, rules }, Vec::new());
        let write_block = |(second, count): (u64, u64)| {
            for _ in 0..count {
                queue.remember(
                    key(heights.len() as u64),
                    Height(second),
                    Timestamp(second * 1_000_000),
                );
                heights.push(Height(second));
            }
            for (nth, height) in
                (0..).zip(&heights).filter(|it| *it.1 != queue.window.forgotten_through)
            {
                assert_eq!(queue.table.holds(key(nth)), *height > queue.window.forgotten_through);
            }
            queue.table.rows().len()
        };
        (1..).zip(counts).map(write_block).collect()
    }

    #[test]
    fn under_rules_2_the_table_grows_only_to_its_busiest_minute() {
        let sizes = sizes(
            RulesVersion::V2,
            ID_ROWS_MAX,
            [[9; 100], [299; 100], [2; 100], [299; 100]].concat(),
        );
        assert_eq!([sizes[99], sizes[199], sizes[399]], [61 * 10, 61 * 300, 61 * 300]);
        assert_eq!(size_of::<IdRow>(), 24);
    }

    #[test]
    fn a_full_table_forgets_sooner_and_says_so() {
        assert_eq!(sizes(RulesVersion::V2, 1000, [99; 100]).into_iter().max(), Some(1000));
    }

    #[test]
    fn under_rules_3_the_table_forgets_only_when_it_is_full() {
        let expected = Vec::from_iter((1..=300).map(|second| (10 * second).min(2000)));
        assert_eq!(sizes(RulesVersion::V3, 2000, [9; 300]), expected);
    }
}
