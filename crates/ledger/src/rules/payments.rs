//! Transfers, alone and linked.

use kestrel_types::{
    AccountId, AccountStatus, Balance, LINKED_TRANSFERS_MAX, MemberId, Opening, Refusal,
    RulesVersion, Transfer,
};

use super::{Guess, Rules, Verdict, require};
use crate::{rows::AccountRow, storage::Slot};

/// A transfer that has passed every check.
#[derive(Clone, Copy, Default)]
pub(super) struct Payment {
    pub(super) from: Slot,
    pub(super) to: Slot,
    pub(super) amount: i64,
}

impl Rules<'_> {
    #[inline]
    pub(super) fn transfer(
        &mut self,
        sender: MemberId,
        transfer: &Transfer,
        guess: Guess,
    ) -> Verdict {
        let payment = self.check(sender, transfer, guess)?;
        self.pay(payment);
        Ok(())
    }

    /// Each transfer sees those before it, so a later one may spend what an earlier one brought.
    pub(crate) fn link(
        &mut self,
        sender: MemberId,
        link: &[Transfer],
        guesses: &[Guess],
    ) -> Verdict {
        require((1..=LINKED_TRANSFERS_MAX).contains(&link.len()), Refusal::InvalidLink)?;
        let openings = self.openings.list.len();
        let mut paid = [Payment::default(); LINKED_TRANSFERS_MAX];
        for (nth, (transfer, guess)) in link.iter().zip(guesses).enumerate() {
            match self.check(sender, transfer, *guess) {
                Ok(payment) => paid[nth] = payment,
                Err(refusal) => {
                    for Payment { from, to, amount } in paid[..nth].iter().copied().rev() {
                        self.pay(Payment { from: to, to: from, amount });
                    }
                    self.openings.truncate(openings);
                    return Err(refusal);
                }
            }
            self.pay(paid[nth]);
        }
        Ok(())
    }

    /// Whether `sender` may make `transfer`, or reserve money for it.
    #[inline]
    pub(super) fn check(
        &self,
        sender: MemberId,
        transfer: &Transfer,
        guess: Guess,
    ) -> Result<Payment, Refusal> {
        let [from, to] = self.parties(sender, transfer, guess)?;
        let (payer, payee) = (&self.state.accounts[from], &self.state.accounts[to]);
        let amount = i64::try_from(transfer.amount.0).ok().filter(|sum| *sum <= payer.available());
        let amount = amount.ok_or(Refusal::InsufficientFunds)?;
        let position = &self.state.positions[payer.position];
        if let Some(cap) = position.cap.filter(|_| payer.position != payee.position) {
            let exposure = position.net_debit + position.held + amount;
            require(i128::from(exposure) <= i128::from(cap.0), Refusal::DebitCapExceeded)?;
        }
        Ok(Payment { from, to, amount })
    }

    /// The payer and the payee, after every check that no payment can affect.
    #[inline]
    pub(crate) fn parties(
        &self,
        sender: MemberId,
        transfer: &Transfer,
        guess: Guess,
    ) -> Result<[Slot; 2], Refusal> {
        let amount_min = if self.version >= RulesVersion::TRIAL { 2 } else { 1 };
        require(transfer.amount.0 >= amount_min, Refusal::ZeroAmount)?;
        require(transfer.from != transfer.to, Refusal::SameAccount)?;
        let from = self.find(transfer.from, guess[0]).ok_or(Refusal::UnknownPayer)?;
        let to = self.find(transfer.to, guess[1]).ok_or(Refusal::UnknownPayee)?;
        let (payer, payee) = (&self.state.accounts[from], &self.state.accounts[to]);
        require(payer.owner == sender, Refusal::NotOwner)?;
        require_open([payer, payee])?;
        require(payer.currency == payee.currency, Refusal::CurrencyMismatch)?;
        Ok([from, to])
    }

    /// Moves the money.
    #[inline]
    pub(super) fn pay(&mut self, Payment { from, to, amount }: Payment) {
        let (debtor, creditor) = (self.credit(from, -amount), self.credit(to, amount));
        if debtor != creditor {
            self.state.positions.edit(debtor).net_debit += amount;
            self.state.positions.edit(creditor).net_debit -= amount;
        }
    }

    /// The one place where a balance changes. Returns the slot of the owner's position.
    #[inline]
    pub(crate) fn credit(&mut self, slot: Slot, amount: i64) -> Slot {
        let account = self.state.accounts.edit(slot);
        if self.openings.listed.insert(slot) {
            let AccountRow { id, owner, balance, .. } = *account;
            self.openings.list.push(Opening { account: id, owner, balance: Balance(balance) });
            self.openings.slots.push(slot);
        }
        account.balance += amount;
        account.position
    }

    #[inline]
    fn find(&self, id: AccountId, guess: Slot) -> Option<Slot> {
        match self.state.accounts.rows().get(guess as usize) {
            Some(account) if account.id == id => Some(guess),
            _ => self.state.account(id),
        }
    }
}

/// Refuses unless all of `accounts` can pay and be paid.
#[inline]
pub(super) fn require_open<const N: usize>(accounts: [&AccountRow; N]) -> Verdict {
    let none_is = |status| accounts.iter().all(|account| account.status != status);
    require(none_is(AccountStatus::Closed), Refusal::AccountClosed)?;
    require(none_is(AccountStatus::Frozen), Refusal::AccountFrozen)
}
