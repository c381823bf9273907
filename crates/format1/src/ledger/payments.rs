//! Transfers, links and holds.

use std::collections::BTreeMap;

use kestrel_types::{
    AccountStatus, Balance, Confirm, Hold, HoldId, MemberId, Opening, Refusal, Timestamp, Transfer,
};

use super::{
    OldLedger, Verdict, require,
    rows::{self, Account},
};

const LINKED_TRANSFERS_MAX: usize = 16;
const HOLD_LIFETIME_MS_MAX: u64 = 366 * 24 * 60 * 60 * 1000;

/// A transfer that has passed every check of the sender's own affairs.
#[derive(Clone, Copy)]
struct Payment {
    from: usize,
    /// `None` if the payee is not the sender's own and cannot be paid.
    to: Option<usize>,
    amount: i64,
}

impl OldLedger {
    /// Settles all of the transfers or none. A plain transfer is a link of one.
    pub(super) fn link(&mut self, sender: MemberId, transfers: &[Transfer]) -> Verdict {
        require((1..=LINKED_TRANSFERS_MAX).contains(&transfers.len()), Refusal::InvalidLink)?;
        let (openings, mut paid) = (self.block.openings.len(), Vec::new());
        let verdict = transfers.iter().try_for_each(|transfer| {
            let payment = self.check(sender, transfer)?;
            self.pay(payment);
            paid.push(payment);
            Ok(())
        });
        let are_payable = paid.iter().all(|payment| payment.to.is_some());
        verdict.and(require(are_payable, Refusal::UnknownPayee)).inspect_err(|_| {
            for payment in paid.iter().rev() {
                self.pay(Payment { amount: -payment.amount, ..*payment });
            }
            for (slot, _) in self.block.openings.drain(openings..) {
                self.accounts.edit(slot).revision -= 1;
                self.block.opened.remove(&slot);
            }
        })
    }

    fn check(&self, sender: MemberId, transfer: &Transfer) -> Verdict<Payment> {
        require(transfer.amount.0 != 0, Refusal::ZeroAmount)?;
        require(transfer.from != transfer.to, Refusal::SameAccount)?;
        let (from, to) = self.parties(sender, transfer)?;
        let Account { currency, balance, held, overdraft, .. } = self.accounts.rows[from];
        let amount = i64::try_from(transfer.amount.0).or(Err(Refusal::InsufficientFunds))?;
        require(amount <= balance - held + overdraft, Refusal::InsufficientFunds)?;
        let position = self.positions.get((sender, currency)).expect("an account has a position");
        if let Some(cap) = position.cap.filter(|_| self.is_external(sender, to)) {
            let exposure = position.net_debit + position.held + amount;
            require(i128::from(exposure) <= i128::from(cap.0), Refusal::DebitCapExceeded)?;
        }
        Ok(Payment { from, to, amount })
    }

    fn parties(&self, sender: MemberId, transfer: &Transfer) -> Verdict<(usize, Option<usize>)> {
        let rows = &self.accounts.rows;
        let is_own = |slot: &usize| rows[*slot].owner == sender;
        let from = self.accounts.find(transfer.from).filter(is_own).ok_or(Refusal::NotOwner)?;
        let (payer, to) = (&rows[from], self.accounts.find(transfer.to));
        let can_pay = |to: usize| {
            require_open(&[payer, &rows[to]])?;
            require(payer.currency == rows[to].currency, Refusal::CurrencyMismatch)
        };
        match to.filter(is_own) {
            Some(own) => can_pay(own).map(|()| (from, to)),
            None => require_open(&[payer]).map(|()| (from, to.filter(|to| can_pay(*to).is_ok()))),
        }
    }

    fn is_external(&self, sender: MemberId, payee: Option<usize>) -> bool {
        payee.is_none_or(|slot| self.accounts.rows[slot].owner != sender)
    }

    fn pay(&mut self, Payment { from, to, amount }: Payment) {
        for (slot, amount) in [(from, -amount)].into_iter().chain(to.map(|to| (to, amount))) {
            let Account { owner, currency, .. } = self.accounts.rows[slot];
            self.credit(slot, amount);
            // Within one member the two changes cancel out, even if the first wraps.
            let position = self.positions.edit((owner, currency));
            position.net_debit = position.net_debit.wrapping_sub(amount);
        }
    }

    /// An account's first change of balance in a block lists it, and raises its revision.
    pub(super) fn credit(&mut self, slot: usize, amount: i64) {
        let account = self.accounts.edit(slot);
        if self.block.opened.insert(slot) {
            let Account { id, owner, balance, .. } = *account;
            let opening = Opening { account: id, owner, balance: Balance(balance) };
            self.block.openings.push((slot, opening));
            account.revision += 1;
        }
        account.balance += amount;
    }

    pub(super) fn hold(&mut self, member: MemberId, hold: &Hold) -> Verdict {
        require((1..=HOLD_LIFETIME_MS_MAX).contains(&hold.lifetime_ms), Refusal::InvalidLifetime)?;
        require(self.holds.get((member, hold.id)).is_none(), Refusal::HoldExists)?;
        let Payment { from, to, amount } = self.check(member, &hold.transfer)?;
        let holder = self.member(member)?;
        require(holder.holds < holder.limits.holds_max, Refusal::TooManyHolds)?;

        let expires = Timestamp(self.block.holds_from.0.saturating_add(hold.lifetime_ms * 1000));
        let (id, to, is_external) = (hold.id, hold.transfer.to, self.is_external(member, to));
        let row = rows::Hold { member, id, from, to, is_external, amount, expires };
        self.members.edit(member).holds += 1;
        self.holds.insert(row);
        self.expiries.insert((expires, member, id));
        self.reserve(&row, amount);
        Ok(())
    }

    pub(super) fn confirm(&mut self, member: MemberId, confirm: &Confirm) -> Verdict {
        let Confirm { id, transfer } = confirm;
        require(transfer.amount.0 != 0, Refusal::ZeroAmount)?;
        let hold = self.holds.get((member, *id)).ok_or(Refusal::UnknownHold)?;
        let held_for = (self.accounts.rows[hold.from].id, hold.to);
        require(held_for == (transfer.from, transfer.to), Refusal::HoldMismatch)?;
        require(transfer.amount.0 <= hold.amount as u64, Refusal::ExceedsHold)?;
        let (from, to) = self.parties(member, transfer)?;
        require(to.is_some(), Refusal::UnknownPayee)?;

        self.release(member, *id)?;
        self.pay(Payment { from, to, amount: transfer.amount.0 as i64 });
        Ok(())
    }

    pub(super) fn release(&mut self, member: MemberId, id: HoldId) -> Verdict {
        require(self.holds.get((member, id)).is_some(), Refusal::UnknownHold)?;
        let hold = self.holds.remove((member, id));
        self.expiries.remove(&(hold.expires, member, id));
        self.block.overdue.remove(&(member, id));
        self.members.edit(member).holds -= 1;
        self.reserve(&hold, -hold.amount);
        Ok(())
    }

    /// Releases the longest of the member's holds that would last until `time`.
    pub(super) fn release_all(&mut self, member: MemberId, time: Timestamp) -> Verdict {
        self.member(member)?;
        let own = self.holds.range((member, HoldId(0))..=(member, HoldId(u64::MAX)));
        let lasting = own.filter(|hold| hold.expires >= time).map(|hold| (hold.expires, hold.id));
        let mut lasting = Vec::from_iter(lasting);
        require(!lasting.is_empty(), Refusal::UnknownHold)?;
        lasting.sort_unstable();
        let mut longest = lasting.into_iter().rev().take(self.params.sweep_rows_max as usize);
        longest.try_for_each(|(_, id)| self.release(member, id))
    }

    /// Releases a bounded number of each member's expired holds, and marks the others as overdue.
    pub(super) fn expire_holds(&mut self) {
        let due = self.expiries.iter().take_while(|(expires, ..)| *expires <= self.header.time);
        let mut counts = BTreeMap::<MemberId, u32>::new();
        for (_, member, id) in Vec::from_iter(due.copied()) {
            let count = counts.entry(member).or_default();
            if *count < self.params.sweep_rows_max {
                *count += 1;
                self.release(member, id).expect("the hold is open");
            } else {
                self.block.overdue.insert((member, id));
            }
        }
    }

    fn reserve(&mut self, hold: &rows::Hold, amount: i64) {
        let payer = self.accounts.edit(hold.from);
        payer.held += amount;
        payer.revision += 1;
        if hold.is_external {
            self.positions.edit((payer.owner, payer.currency)).held += amount;
        }
    }
}

pub(super) fn require_open(accounts: &[&Account]) -> Verdict {
    let none_is = |status| accounts.iter().all(|account| account.status != status);
    require(none_is(AccountStatus::Closed), Refusal::AccountClosed)?;
    require(none_is(AccountStatus::Frozen), Refusal::AccountFrozen)
}
