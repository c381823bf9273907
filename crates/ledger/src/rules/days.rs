//! Closing a business day.
//!
//! A day is whole blocks, so that statements by height agree with it. The close reads no account, unless a currency
//! is running out of room. What it finds goes into the history with its block, and the state keeps only how the next day opens.

use kestrel_types::{
    Amount, BusinessDate, ClosedDay, Currency, Day, LastClose, MemberId, Refusal, RulesVersion,
    codec,
};

use super::{Rules, Verdict, require};
use crate::{position_tables::CARRY_EVERY_REQUESTS, state::State};

/// The most bytes that a close records, so that its block still fits the 16 MiB in which it is sent to a backup or an archive.
const CLOSE_BYTES_MAX: usize = 11_000_000;
/// The most positions that fit whatever their figures.
pub(crate) const CLOSE_POSITIONS_MAX: usize = 100_000;
/// No position takes more, even with every figure at its largest.
const POSITION_BYTES_MAX: usize = 160;

impl Rules<'_> {
    /// Dates only rise, so one far ahead would bar every close until then.
    pub(super) fn close_day(&mut self, date: BusinessDate) -> Verdict {
        let last = self.globals.last_close;
        require(Some(date) > last.date, Refusal::DayAlreadyClosed)?;
        require(date.has_begun(self.now), Refusal::DayNotBegun)?;
        require(!self.is_closing(), Refusal::CloseInProgress)?;
        require(self.close_fits(), Refusal::LedgerFull)?;
        if self.version >= RulesVersion::V5 {
            self.state.may_close(last)?;
        }
        self.globals.last_close =
            LastClose { number: last.number + 1, date: Some(date), height: self.height };
        Ok(())
    }

    /// From rules 5 on, a ledger that was migrated with more positions than always fit goes by the size of its figures.
    /// The rest of the block may yet make some of them longer.
    fn close_fits(&self) -> bool {
        let State { positions, books, .. } = &*self.state;
        let bytes = || {
            let days = positions.rows().iter().zip(books.rows()).map(|(it, book)| book.day(it));
            days.map(|it| codec::encode(&it).len()).sum::<usize>()
        };
        positions.rows().len() <= CLOSE_POSITIONS_MAX
            || self.version >= RulesVersion::V5
                && bytes() + 2 * self.block_cost() * POSITION_BYTES_MAX <= CLOSE_BYTES_MAX
    }

    /// Positions are never removed, so a ledger must not grow until it cannot close. One that was migrated with more
    /// has no count at which it could be stopped in time.
    pub(super) fn require_closable(&self, member: MemberId, currency: Currency) -> Verdict {
        let positions = &self.state.positions;
        let fits = positions.rows().len() != CLOSE_POSITIONS_MAX
            || positions.slots().contains_key(&(member, currency));
        require(fits, Refusal::LedgerFull)
    }

    /// Each unit of it changes at most two positions.
    fn block_cost(&self) -> usize {
        let requests = self.batches.iter().flat_map(|it| &it.requests);
        requests.map(|it| it.operation.transfers().len().max(1)).sum()
    }

    pub(super) fn is_closing(&self) -> bool {
        self.globals.last_close.height == self.height
    }

    /// Keeps the open day's counts from wrapping. The block has `count` requests, which follow so many `earlier` ones.
    pub(crate) fn carry_counts(&mut self, earlier: u64, count: u64) {
        if self.version < RulesVersion::V4
            || earlier % CARRY_EVERY_REQUESTS + count < CARRY_EVERY_REQUESTS
        {
            return;
        }
        let State { positions, books, .. } = &mut *self.state;
        for (position, slot) in positions.rows().iter().zip(0..) {
            if let Some(book) = books[slot].carry(position) {
                *books.edit(slot) = book;
            }
        }
    }

    /// Ends the day that followed `previous`, if this block closes it. A block does this after its last request.
    pub(crate) fn end_day(&mut self, previous: LastClose) -> Option<Box<ClosedDay>> {
        if !self.is_closing() {
            return None;
        }
        if (RulesVersion::V3..RulesVersion::V5).contains(&self.version) {
            self.state.recount_retired();
        }
        let State { positions, books, supplies, .. } = &mut *self.state;
        let positions = positions.rows().iter().zip(0..).map(|(position, slot)| {
            let day = books[slot].day(position);
            let next = books[slot].next_day(position);
            if books[slot] != next {
                *books.edit(slot) = next;
            }
            day
        });
        let money = supplies.rows().iter().map(|it| (it.currency, Amount(it.money as u64)));
        let day =
            Day { date: self.globals.last_close.date, ..previous.open_day(self.height, self.now) };
        let closed = ClosedDay { day, positions: positions.collect(), money: money.collect() };
        self.state.clear_prefunded_positions(self.version);
        if self.version >= RulesVersion::V5 {
            self.state.recount_retired();
            self.state.review_pools();
        }
        Some(Box::new(closed))
    }
}
