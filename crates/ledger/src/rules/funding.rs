//! Money that enters or leaves the ledger, and credit. None of it is anybody's payment, so it moves no
//! position and counts against no cap.

use kestrel_types::{
    AccountId, Amount, EventKind, LedgerEvent, MemberId, Reference, Refusal, SettlementModel,
    Withdrawal,
};

use super::{Rules, Verdict, require};
use crate::{
    rows::{AccountRow, SupplyRow},
    state::State,
    storage::Slot,
};

impl Rules<'_> {
    pub(super) fn issue(&mut self, account: AccountId, amount: Amount) -> Verdict {
        require(amount.0 != 0, Refusal::ZeroAmount)?;
        let slot = self.state.unclosed(account)?;
        require(self.state.accounts[slot].status.can_be_paid(), Refusal::AccountFrozen)?;
        self.add_money(slot, amount)
    }

    pub(super) fn add_money(&mut self, slot: Slot, amount: Amount) -> Verdict {
        let supply = self.state.supply_of(slot);
        let amount = supply.room_for(amount).ok_or(Refusal::SupplyExceeded)?;
        supply.money += amount;
        let book = self.credit(slot, amount);
        self.state.books.edit(book).issued += amount;
        Ok(())
    }

    pub(super) fn withdraw(&mut self, sender: MemberId, withdrawal: &Withdrawal) -> Verdict {
        let Withdrawal { account, amount, ref reference } = *withdrawal;
        require(amount.0 != 0, Refusal::ZeroAmount)?;
        let own = self.state.account(account).filter(|it| self.state.accounts[*it].owner == sender);
        let slot = own.ok_or(Refusal::NotOwner).and_then(|_| self.state.unclosed(account))?;
        let AccountRow { status, balance, held, currency, position, .. } =
            self.state.accounts[slot];
        require(status.can_pay(), Refusal::AccountFrozen)?;
        // The balance may have come from an overdraft on another of the member's accounts.
        let (book, position) = (&self.state.books[position], &self.state.positions[position]);
        let mut own = i128::from(book.balance(position) - position.held);
        if self.state.settlement_model(currency) == Some(SettlementModel::Net) {
            own -= book.unsettled_credit(position);
        }
        require(
            i128::from(amount.0) <= own.min((balance - held).into()),
            Refusal::InsufficientFunds,
        )?;
        let event = self.remove_money(slot, amount, reference)?;
        self.events.push(event);
        Ok(())
    }

    /// Returns the event that tells the operator to pay it out.
    pub(super) fn remove_money(
        &mut self,
        slot: Slot,
        amount: Amount,
        reference: &str,
    ) -> Result<LedgerEvent, Refusal> {
        // Other members' overdrafts can make a balance larger than all the money that was issued.
        let supply = self.state.supply_of(slot);
        let sum = i64::try_from(amount.0).ok().filter(|sum| *sum <= supply.money);
        let sum = sum.ok_or(Refusal::SupplyExceeded)?;
        supply.money -= sum;
        supply.retire(sum);
        let book = self.credit(slot, -sum);
        self.state.books.edit(book).withdrawn += sum;
        let AccountRow { id, owner, currency, .. } = self.state.accounts[slot];
        Ok(LedgerEvent {
            index: self.index,
            kind: EventKind::Withdrawn,
            payer: owner,
            payee: MemberId::OPERATOR,
            from: id,
            to: AccountId::NONE,
            amount,
            currency,
            reference: Reference::new(Some(reference)),
        })
    }
}

impl State {
    /// A limit below what the account has drawn or reserved stops it paying until enough comes in.
    pub(super) fn set_overdraft(&mut self, account: AccountId, limit: Amount) -> Verdict {
        let slot = self.unclosed(account)?;
        let AccountRow { balance, held, overdraft, position, .. } = self.accounts[slot];
        let supply = self.supply_of(slot);
        let others = SupplyRow { credit: supply.credit - overdraft, ..*supply };
        let cut = i64::try_from(limit.0).ok().filter(|limit| *limit <= overdraft);
        let limit = cut.or(others.room_for(limit)).ok_or(Refusal::SupplyExceeded)?;
        supply.credit = others.credit + limit;
        supply.retire((held - balance).min(overdraft).max(limit) - limit);
        self.accounts.edit(slot).overdraft = limit;
        self.change_pooled_overdraft(position, limit - overdraft);
        Ok(())
    }

    /// Lowers each currency's [`retired`](SupplyRow::retired) to what balances and positions still reflect, once it is
    /// more than the room that is left. That reads every account. A day must be ending, since its sums rely on the bound too.
    pub(super) fn recount_retired(&mut self) {
        for slot in 0..self.supplies.rows().len() as Slot {
            let SupplyRow { currency, money, retired, .. } = self.supplies[slot];
            if retired <= self.supplies[slot].room() {
                continue;
            }
            let accounts = self.accounts.rows().iter().filter(|it| it.currency == currency);
            let beyond_limits: i128 = accounts
                .map(|it| {
                    (i128::from(it.held) - i128::from(it.balance) - i128::from(it.overdraft)).max(0)
                })
                .sum();
            let own = self.positions_in(currency).map(|position| self.own_money(position));
            let drifts = own.map(|own| (-own).max(own - i128::from(money)));
            let outstanding = beyond_limits + drifts.fold(0, i128::max);
            self.supplies.edit(slot).retired = outstanding.min(retired.into()) as i64;
        }
    }

    fn supply_of(&mut self, account: Slot) -> &mut SupplyRow {
        let slot = self.supply(self.accounts[account].currency);
        self.supplies.edit(slot)
    }
}
