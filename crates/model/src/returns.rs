//! Returns.

use kestrel_types::{
    AccountId, Batch, Effect, Evidence, MemberId, Operation, Original, PaymentId, PaymentStage,
    Refusal::*, Return,
};

use crate::{
    Model,
    rules::{Verdict, refuse_if},
};

const PERIOD_US: u64 = 90 * 86_400 * 1_000_000;

/// A payment's date, its payee, the accounts of its returns, and its id.
pub(crate) type Name = (u64, MemberId, AccountId, AccountId, PaymentId);

fn voided(date: u64, payer: MemberId, id: PaymentId) -> Name {
    (date, payer, AccountId(0), AccountId(0), id)
}

impl Model {
    fn stage(&self, (payer, id): (MemberId, PaymentId)) -> PaymentStage {
        if self.offers.iter().any(|it| (it.payer, it.id) == (payer, id)) {
            PaymentStage::Offered
        } else if self.remembers(payer, id) {
            PaymentStage::Ended
        } else {
            PaymentStage::Unknown
        }
    }

    pub(crate) fn needs_search(
        &self,
        sent: (MemberId, PaymentId),
        evidence: Option<Evidence>,
    ) -> bool {
        evidence.is_none_or(|it| it.found().is_none() && it != Evidence::Absent(self.stage(sent)))
    }

    /// Adds its payment's stage to the effect of a return that is over bound.
    pub(crate) fn with_stage(&self, effect: Effect, operation: &Operation) -> Effect {
        match (effect, operation.earlier_payment()) {
            (Effect::OverBound, Some(sent)) => Effect::HeldBack(self.stage(sent)),
            _ => effect,
        }
    }

    fn is_in_copy(&self) -> bool {
        self.header.id().required_timeline(self.header.cluster, self.header.rules).is_none()
    }

    pub(crate) fn is_void(&self, date: u64, payer: MemberId, id: PaymentId) -> bool {
        self.is_in_copy() && self.returns.iter().any(|one| one.0 == voided(date, payer, id))
    }

    /// For a request that has not settled. If it had before a cut, its returns in the copies must fail.
    pub(crate) fn void_payment(&mut self, batch: &Batch, at: usize) {
        if self.is_in_copy()
            && !batch.annex.unsettled.contains_key(&(at as u16))
            && let Some((payer, id)) =
                batch.requests[at].operation.returnable_as(batch.client.member)
        {
            let name = voided(self.header.time.0, payer, id);
            crate::find_or_push(&mut self.returns, |one| one.0 == name, (name, 0));
        }
    }

    /// No ledger here has so many returns that their bound applies.
    pub(crate) fn return_payment(
        &mut self,
        sender: MemberId,
        sent: &Return,
        original: Option<Original>,
    ) -> Verdict {
        let (transfer, now) = (&sent.transfer, self.header.time.0);
        let own_affairs = self.may_pay(sender, transfer);
        if !matches!(own_affairs, Err(InsufficientFunds | DebitCapExceeded)) {
            own_affairs?;
        }
        let Original { amount, date } = original.ok_or(UnknownPayment)?;
        let is_void = self.is_void(date.0, sent.payer, sent.of.payment_id);
        refuse_if([(date.0 > now || is_void, UnknownPayment)])?;
        let name = (date.0, sender, transfer.from, transfer.to, sent.of.payment_id);
        let before: u128 = self.returns.iter().filter(|one| one.0 == name).map(|one| one.1).sum();
        refuse_if([
            (now - date.0 > PERIOD_US, ReturnTooLate),
            (before + u128::from(transfer.amount.0) > amount.0.into(), ExceedsPayment),
        ])?;
        own_affairs?;
        refuse_if([(!self.is_payable(transfer), UnknownPayee)])?;
        crate::find_or_push(&mut self.returns, |one| one.0 == name, (name, 0)).1 +=
            u128::from(transfer.amount.0);
        self.pay(transfer);
        Ok(())
    }

    pub(crate) fn expire_returns(&mut self) {
        let mut old = Vec::from_iter(self.returns.iter().map(|one| one.0));
        old.retain(|(date, ..)| self.header.time.0 - date > PERIOD_US);
        old.sort();
        for name in old.into_iter().take(self.limits.sweep_rows_max.get() as usize) {
            let nth = self.returns.iter().position(|one| one.0 == name).expect("it is there");
            self.returns.swap_remove(nth);
        }
    }
}
