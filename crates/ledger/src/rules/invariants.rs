//! What must hold of a currency's positions, so that no payment leaves the scheme twice.
//!
//! A member's *own money* is the sum of its balances and its net debit. No payment changes it, and no net settlement.
//!
//! - **Net.** No member's own money is below zero, so a settlement can collect whatever it is short. No member can come
//!   to owe more than its cap. Every position of a close gets its record before the next close.
//! - **Prefunded.** No account was taken beyond its overdraft, since a close forgets the net debits.
//!
//! Payments, reservations and withdrawals keep these true. A change of model and a close check them afresh, and so
//! assume nothing of the history, which may be one of older rules. Each is refused before any money moves elsewhere.

use kestrel_types::{Currency, LastClose, Refusal, RulesVersion, SettlementModel};

use super::{Rules, Verdict, payments::Payment, require};
use crate::{state::State, storage::Slot};

impl Rules<'_> {
    pub(super) fn set_settlement_model(
        &mut self,
        currency: Currency,
        model: SettlementModel,
    ) -> Verdict {
        if self.version < RulesVersion::V5 {
            self.state.may_change_model_under_rules_4(currency, model)?;
        } else if self.state.settlement_model(currency) != Some(model) {
            require(!self.is_closing(), Refusal::CloseInProgress)?;
            self.state.may_change_model(currency, model)?;
        }
        self.state.choose_model(currency, model);
        Ok(())
    }

    /// In a net currency the day's credit backs no reservation, since a close may pay that credit out first.
    #[inline(always)]
    pub(super) fn may_reserve(&self, payment: Payment) -> Verdict {
        let position = &self.state.positions[self.state.accounts[payment.from].position];
        let held = i128::from(position.held) + i128::from(payment.amount);
        let passes_cap = position.cap().is_some_and(|cap| held > cap.0.into())
            && self.version >= RulesVersion::V5
            && self.is_external(payment)
            && self.state.settlement_model(position.currency) == Some(SettlementModel::Net);
        require(!passes_cap, Refusal::DebitCapExceeded)
    }
}

impl State {
    /// The ledger cannot tell a position that was not settled from one whose record is late. A close would net the
    /// second against the new day, and have it settled again.
    pub(super) fn may_close(&self, last: LastClose) -> Verdict {
        let slots = || 0..self.positions.rows().len() as Slot;
        let model = |slot: Slot| self.settlement_model(self.positions[slot].currency);
        let is_recorded = |slot| match model(slot) {
            Some(SettlementModel::Net) => !self.books[slot].awaits_record(last),
            Some(SettlementModel::Prefunded) => true,
            // Older rules recorded this settlement, and these would refuse the next.
            None => self.books[slot].settled == 0,
        };
        require(slots().all(is_recorded), Refusal::PositionsUnsettled)?;
        let mut net = slots().filter(|slot| model(*slot) == Some(SettlementModel::Net));
        // A member whose cap was cut may be past it already, and holds up only a close that would take it further.
        let keeps_cap = |slot| {
            self.payout_keeps_cap(slot) || self.exposure_after_payout(slot) <= self.exposure(slot)
        };
        require(net.all(keeps_cap), Refusal::DebitCapExceeded)
    }

    /// A currency's first model may be net with the last close unsettled, which can then be recorded.
    fn may_change_model(&self, currency: Currency, model: SettlementModel) -> Verdict {
        let is_settled = || self.positions_in(currency).all(|slot| self.books[slot].due() == 0);
        match (self.settlement_model(currency), model) {
            (None, SettlementModel::Prefunded) => Ok(()),
            (Some(_), SettlementModel::Prefunded) => {
                let mut accounts = self.accounts.rows().iter().filter(|it| it.currency == currency);
                let is_sound = is_settled() && accounts.all(|it| it.available() >= 0);
                require(is_sound, Refusal::PositionsUnsettled)
            }
            (old, SettlementModel::Net) => {
                let is_sound = (old.is_none() || is_settled())
                    && self.positions_in(currency).all(|slot| self.own_money(slot) >= 0);
                require(is_sound, Refusal::PositionsUnsettled)?;
                let keeps_caps = self.positions_in(currency).all(|it| self.payout_keeps_cap(it));
                require(keeps_caps, Refusal::DebitCapExceeded)
            }
        }
    }

    fn may_change_model_under_rules_4(
        &self,
        currency: Currency,
        model: SettlementModel,
    ) -> Verdict {
        let net = SettlementModel::Net;
        let is_sound = |slot: Slot| {
            let (position, book) = (&self.positions[slot], &self.books[slot]);
            let has_withdrawn_credit = book.withdrawn > 0
                && book.unsettled_credit(position) > book.balance(position).max(0).into();
            book.due() == 0 && !(model == net && has_withdrawn_credit)
        };
        let is_same_kind = (self.settlement_model(currency) == Some(net)) == (model == net);
        require(
            is_same_kind || self.positions_in(currency).all(is_sound),
            Refusal::PositionsUnsettled,
        )
    }

    fn payout_keeps_cap(&self, slot: Slot) -> bool {
        self.positions[slot]
            .cap()
            .is_none_or(|cap| self.exposure_after_payout(slot) <= cap.0.into())
    }

    /// What would count against the member's cap once all its credit had been paid out.
    fn exposure_after_payout(&self, slot: Slot) -> i128 {
        let (position, due) = (&self.positions[slot], self.books[slot].due());
        (i128::from(position.net_debit) - i128::from(due.min(0))).max(0) + i128::from(position.held)
    }

    pub(super) fn own_money(&self, slot: Slot) -> i128 {
        let position = &self.positions[slot];
        i128::from(position.net_debit) + i128::from(self.books[slot].balance(position))
    }

    pub(super) fn positions_in(&self, currency: Currency) -> impl Iterator<Item = Slot> {
        let positions = (0..).zip(self.positions.rows());
        positions.filter(move |(_, it)| it.currency == currency).map(|(slot, _)| slot)
    }
}
