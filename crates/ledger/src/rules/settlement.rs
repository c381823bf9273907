//! What becomes of the net positions that a close leaves, under each [`SettlementModel`].
//!
//! A payment moves balances and net debits alike. So its payee must get it either as a balance to withdraw, or as a
//! settlement, and never as both.

use kestrel_types::{
    AccountId, Amount, Currency, EventKind, LedgerEvent, Refusal, RulesVersion, Settlement,
    SettlementModel,
};

use super::{Rules, Verdict, require};
use crate::{position_tables::BookRow, state::State, storage::Slot};

impl Rules<'_> {
    /// What a partial settlement leaves is part of the position at the next close. Only a net currency's has an account.
    ///
    /// From rules 5 on, one with no account can say only that nothing was paid, and that the whole position carries over.
    pub(super) fn settle(
        &mut self,
        settlement: &Settlement,
        account: Option<AccountId>,
    ) -> Verdict {
        let Settlement { member, currency, date, amount, .. } = *settlement;
        let model = self.state.settlement_model(currency);
        let (is_net, is_old) =
            (model == Some(SettlementModel::Net), self.version < RulesVersion::V5);
        let carries_over = amount.0 == 0 && account.is_none() && is_net && !is_old;
        require(amount.0 != 0 || carries_over, Refusal::ZeroAmount)?;
        self.state.member(member).ok_or(Refusal::UnknownMember)?;
        match account {
            Some(_) => require(is_net, Refusal::WrongSettlementModel)?,
            // The clients of older releases can send this, so its refusal must be one that they know.
            None => require(carries_over || (model.is_none() && is_old), Refusal::ExceedsPosition)?,
        }
        require(Some(date) == self.globals.last_close.date, Refusal::NotLastClose)?;
        require(!self.is_closing(), Refusal::CloseInProgress)?;
        let slot = self.state.positions.slots().get(&(member, currency));
        let slot = *slot.ok_or(Refusal::ExceedsPosition)?;
        let BookRow { opening, settled, .. } = self.state.books[slot];
        require(settled == 0, Refusal::AlreadySettled)?;
        let due = opening.net_debit.0;
        require((due.min(0)..=due.max(0)).contains(&amount.0), Refusal::ExceedsPosition)?;
        if carries_over {
            self.state.books.edit(slot).carries_over = true;
            return Ok(());
        }
        let Some(account) = account else { return self.state.clear_net_debit(slot, amount.0) };
        self.move_balance(settlement, account)?;
        self.state.reduce_net_debit(slot, amount.0);
        Ok(())
    }

    /// The money has already moved elsewhere, so neither a freeze nor a lack of funds refuses this.
    fn move_balance(&mut self, settlement: &Settlement, account: AccountId) -> Verdict {
        let slot = self.state.unclosed(account)?;
        let row = &self.state.accounts[slot];
        require(row.owner == settlement.member, Refusal::NotOwner)?;
        require(row.currency == settlement.currency, Refusal::CurrencyMismatch)?;
        let amount = Amount(settlement.amount.0.unsigned_abs());
        if settlement.amount.0 > 0 {
            return self.add_money(slot, amount);
        }
        let event = self.remove_money(slot, amount, &settlement.reference)?;
        self.events.push(LedgerEvent {
            kind: EventKind::PaidOut,
            payee: settlement.member,
            ..event
        });
        Ok(())
    }
}

impl State {
    pub(super) fn settlement_model(&self, currency: Currency) -> Option<SettlementModel> {
        self.supplies[*self.supplies.slots().get(&currency)?].model
    }

    /// What counts against a position's cap. A credit of the last close that is to be paid out offsets nothing.
    #[inline(always)]
    pub(crate) fn exposure(&self, slot: Slot) -> i128 {
        let (position, due) = (&self.positions[slot], self.books[slot].due());
        let is_owed =
            due < 0 && self.settlement_model(position.currency) == Some(SettlementModel::Net);
        i128::from(position.net_debit + position.held) - i128::from(if is_owed { due } else { 0 })
    }

    pub(crate) fn choose_model(&mut self, currency: Currency, model: SettlementModel) {
        let slot = self.supply(currency);
        self.supplies.edit(slot).model = Some(model);
    }

    /// Frees the caps of every prefunded currency, in a day that has just opened.
    ///
    /// From rules 5 on that needs no room. A net debit that starts from zero stays within the currency's present money
    /// and credit, and neither can grow until there is room again.
    pub(super) fn clear_prefunded_positions(&mut self, version: RulesVersion) {
        for slot in 0..self.positions.rows().len() as Slot {
            let (currency, net_debit) =
                (self.positions[slot].currency, self.positions[slot].net_debit);
            if net_debit == 0 || self.settlement_model(currency) != Some(SettlementModel::Prefunded)
            {
                continue;
            }
            if version >= RulesVersion::V5 {
                let supply = self.supply(currency);
                self.supplies.edit(supply).retire(net_debit.abs());
                self.reduce_net_debit(slot, net_debit);
            } else {
                _ = self.clear_net_debit(slot, net_debit);
            }
        }
    }

    /// The net debit parts from the balances by this much, so the supply no longer bounds it.
    fn clear_net_debit(&mut self, slot: Slot, amount: i64) -> Verdict {
        let supply = self.supply(self.positions[slot].currency);
        let size = self.supplies[supply].room_for(Amount(amount.unsigned_abs()));
        let size = size.ok_or(Refusal::SupplyExceeded)?;
        self.supplies.edit(supply).retire(size);
        self.reduce_net_debit(slot, amount);
        Ok(())
    }

    fn reduce_net_debit(&mut self, slot: Slot, amount: i64) {
        self.books.edit(slot).settled = amount;
        self.positions.edit(slot).net_debit -= amount;
    }
}
