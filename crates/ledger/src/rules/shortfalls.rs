//! What rules 4 may have left in a prefunded currency: an account that a payout took beyond its overdraft, while the
//! credit that was paid out lies in another account of its member's.
//!
//! The state does not show whether an account got there that way or by a cut of its overdraft. So rules 5 begin by
//! *pooling* the accounts of every such position: the member can pay others only what they have available together.
//! That ends at the first close which finds each account within its overdraft.

use std::collections::BTreeSet;

use kestrel_types::{Refusal, SettlementModel};

use super::{Verdict, require};
use crate::{rows::SupplyRow, state::State, storage::Slot};

impl State {
    /// The first block of rules 5 does this before its first request. It may read every account.
    #[cold]
    pub(crate) fn pool_short_positions(&mut self) {
        // Whatever takes an account beyond its overdraft retires as much.
        let may_be_short =
            |it: &&SupplyRow| it.model == Some(SettlementModel::Prefunded) && it.retired > 0;
        let currencies = self.supplies.rows().iter().filter(may_be_short).map(|it| it.currency);
        let currencies = BTreeSet::from_iter(currencies);
        if currencies.is_empty() {
            return;
        }
        let short = self.accounts.rows().iter().filter(|it| it.available() < 0);
        let short = short.filter(|it| currencies.contains(&it.currency)).map(|it| it.position);
        BTreeSet::from_iter(short).into_iter().for_each(|slot| self.review_pool(slot));
    }

    /// A close does this. It reads the accounts of the members that have a pool.
    pub(super) fn review_pools(&mut self) {
        self.books.slots().pooled.clone().into_iter().for_each(|slot| self.review_pool(slot));
    }

    fn review_pool(&mut self, slot: Slot) {
        let mut book = self.books[slot];
        let accounts = self.accounts_of(book.member, 0).map(|it| &self.accounts[it]);
        let (is_short, overdrafts) = accounts
            .filter(|it| it.position == slot)
            .fold((false, 0), |(any, sum), it| (any || it.available() < 0, sum + it.overdraft));
        let is_prefunded = self.settlement_model(book.currency) == Some(SettlementModel::Prefunded);
        book.pooled_overdraft = (is_short && is_prefunded).then_some(overdrafts);
        self.books.replace(slot, book);
    }

    /// Follows a change of one of the position's overdrafts.
    pub(super) fn change_pooled_overdraft(&mut self, slot: Slot, change: i64) {
        if let Some(sum) = self.books[slot].pooled_overdraft {
            self.books.edit(slot).pooled_overdraft = Some(sum + change);
        }
    }

    /// Refuses to let so much leave a position whose accounts are pooled, unless they have it together.
    #[cold]
    pub(super) fn require_pooled_funds(&self, slot: Slot, amount: i64) -> Verdict {
        let (book, position) = (&self.books[slot], &self.positions[slot]);
        let Some(overdraft) = book.pooled_overdraft else { return Ok(()) };
        let unreserved = i128::from(book.balance(position)) - i128::from(position.held);
        require(i128::from(amount - overdraft) <= unreserved, Refusal::InsufficientFunds)
    }
}
