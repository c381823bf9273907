//! Returns. One is a transfer of its sender's own, which its payment's amount bounds further.
//!
//! A payment's row is kept for exactly as long as the payment can be returned. The ledger's date never
//! goes back, so no return can find the row gone and start to count afresh.

use kestrel_types::{
    Amount, Effect, Evidence, MemberId, Operation, Original, PaymentId, PaymentStage, Refusal,
    Return, Transfer,
};

use super::{Guess, Rules, Verdict, require, require_room};
use crate::return_table::{ReturnRow, ReturnedPayment};

/// The most payments within the period that one member may have returned.
const RETURNS_EACH: usize = 1 << 22;
/// A row takes about 170 bytes with its index, so this many take 2.9 GB.
const CROWDED_RETURNS: usize = 1 << 24;

impl Rules<'_> {
    fn stage_of_payment(&self, (payer, id): (MemberId, PaymentId)) -> PaymentStage {
        match self.state.member(payer).map(|payer| (payer, id)) {
            Some(key) if self.state.offers.find(key).is_some() => PaymentStage::Offered,
            Some(key) if self.remembers_id(key) => PaymentStage::Ended,
            _ => PaymentStage::Unknown,
        }
    }

    /// The payment of this payer and id, if there is one. It fails if the gateway must search again.
    ///
    /// The caller has checked that the table of ids reaches back to the gateway's first search, so a payment
    /// cannot have been made and forgotten since.
    #[cold]
    pub(super) fn weigh_evidence(
        &self,
        name: (MemberId, PaymentId),
        evidence: Option<Evidence>,
    ) -> Result<Option<Original>, Effect> {
        match evidence {
            Some(Evidence::Found(original)) => Ok(Some(original)),
            Some(Evidence::Absent(stage)) if stage == self.stage_of_payment(name) => Ok(None),
            _ => Err(Effect::OverBound),
        }
    }

    /// The effect of an operation that is over bound.
    #[cold]
    pub(crate) fn hold_back(&self, operation: &Operation) -> Effect {
        let stage = operation.earlier_payment().map(|name| self.stage_of_payment(name));
        stage.map_or(Effect::OverBound, Effect::HeldBack)
    }

    /// Notes that a request which had settled does not in a cut's copy. A return in a later copy still carries
    /// its gateway's evidence of that payment.
    #[cold]
    pub(crate) fn void_payment(&mut self, sender: MemberId, operation: &Operation) {
        let Some(name) = operation.returnable_as(sender) else { return };
        let payment = ReturnedPayment::voided(self.now, name);
        if !self.state.returns.slots().by_date.contains_key(&payment) {
            self.state.returns.push(ReturnRow { payment, returned: Amount(0) });
        }
    }

    /// Only a copy's evidence can be out of date. Afterwards the payment may be made again, even at the same date.
    fn is_voided(&self, original: &Original, name: (MemberId, PaymentId)) -> bool {
        let voided = ReturnedPayment::voided(original.date, name);
        self.timeline.is_none() && self.state.returns.slots().by_date.contains_key(&voided)
    }

    /// What the gateway found of the payment of this payer and id, unless that cannot be true.
    pub(super) fn require_payment(
        &self,
        found: Option<Original>,
        name: (MemberId, PaymentId),
    ) -> Result<Original, Refusal> {
        let stands = |it: &Original| !self.is_voided(it, name) && it.date <= self.now;
        found.filter(stands).ok_or(Refusal::UnknownPayment)
    }

    /// The sender's own account is checked first, so that a refusal says nothing of others' payments.
    #[cold]
    pub(super) fn return_payment(
        &mut self,
        sender: MemberId,
        Return { transfer, payer, of }: &Return,
        original: Option<Original>,
        guess: Guess,
    ) -> Verdict {
        self.parties(sender, transfer, guess)?;
        let Original { amount: paid, date } =
            self.require_payment(original, (*payer, of.payment_id))?;
        require(date.is_returnable_at(self.now), Refusal::ReturnTooLate)?;
        let (&Transfer { from, to, amount, .. }, returns) = (transfer, &self.state.returns);
        let payment = ReturnedPayment { date, payee: sender, from, to, id: of.payment_id };
        let slot = returns.slots().by_date.get(&payment).copied();
        let returned = slot.map_or(0, |slot| returns[slot].returned.0).checked_add(amount.0);
        let returned =
            returned.map(Amount).filter(|sum| *sum <= paid).ok_or(Refusal::ExceedsPayment)?;
        let checked = self.check(sender, transfer, guess)?;
        if slot.is_none() {
            let is_crowded = returns.rows().len() >= CROWDED_RETURNS;
            let limit = if is_crowded { self.crowded_share() as usize } else { RETURNS_EACH };
            require(returns.slots().count(sender) < limit, Refusal::TooManyReturns)?;
            require_room(returns)?;
        }
        require(checked.to.is_some(), Refusal::UnknownPayee)?;

        match slot {
            Some(slot) => self.state.returns.edit(slot).returned = returned,
            None => _ = self.state.returns.push(ReturnRow { payment, returned }),
        }
        self.pay(checked);
        Ok(())
    }

    /// Frees the rows of payments that can no longer be returned. A block does this before its first request.
    pub(crate) fn expire_returns(&mut self) {
        for _ in 0..self.sweep_rows_max() {
            match self.state.returns.slots().by_date.first_key_value() {
                Some((oldest, &slot)) if !oldest.date.is_returnable_at(self.now) => {
                    self.state.returns.swap_remove(slot);
                }
                _ => break,
            }
        }
    }
}
