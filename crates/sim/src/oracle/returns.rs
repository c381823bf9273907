//! Returns: that gateways tell the truth about their payments, and that none is returned more than once over.

use kestrel_types::{
    AccountId, Batch, Effect, EventKind, Executed, Height, OfferEnd, Operation, Original, Outcome,
    PaymentId, Refusal, Return, Transfer,
};

use crate::violation::{Checked, ensure};

/// A payment with an id, in the final log.
pub(crate) struct Paid {
    /// Its id, its paying account and its receiving account.
    pub(crate) name: (PaymentId, AccountId, AccountId),
    pub(crate) original: Original,
    height: Height,
    returned: u64,
}

#[derive(Default)]
pub(crate) struct Returns {
    pub(crate) payments: Vec<Paid>,
}

impl Returns {
    /// Takes in the next final block. `floor` is the first height that was retained by then.
    pub(crate) fn record(&mut self, block: &Executed, floor: Height) -> Checked {
        let mut effects = (0..).zip(&block.effects);
        for Batch { requests, annex, .. } in &block.body.batches {
            for ((at, request), (index, effect)) in
                requests.iter().enumerate().zip(effects.by_ref())
            {
                let (Effect::Recorded(outcome), operation) = (*effect, &request.operation) else {
                    continue;
                };
                match (operation.inner(), operation.payment_id(), block.event(index)) {
                    (Operation::Return(it), ..) => {
                        let name = (it.of.payment_id, it.transfer.to, it.transfer.from);
                        self.check(
                            name,
                            it.transfer.amount.0,
                            annex.evidence(at).and_then(|it| it.found()),
                            outcome,
                            floor,
                        )?;
                    }
                    (Operation::Transfer(it), Some(id), _) if outcome == Outcome::Settled => {
                        self.add(block, id, it)
                    }
                    (.., Some(event)) => {
                        if let EventKind::OfferEnded(id, OfferEnd::Accepted) = event.kind {
                            self.add(block, id, &event.payment().transfer);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Whether the payment that `sent` would return is at `oldest` or above.
    pub(crate) fn is_retained(&self, sent: &Return, oldest: Height) -> bool {
        let name = (sent.of.payment_id, sent.transfer.to, sent.transfer.from);
        self.payments.iter().any(|it| it.name == name && it.height >= oldest)
    }

    fn add(
        &mut self,
        block: &Executed,
        id: PaymentId,
        &Transfer { from, to, amount, .. }: &Transfer,
    ) {
        let (original, height) =
            (Original { amount, date: block.header.time }, block.header.height);
        self.payments.push(Paid { name: (id, from, to), original, height, returned: 0 });
    }

    /// A return is sent only once its payment is final, so only retention may hide that from a gateway.
    fn check(
        &mut self,
        name: (PaymentId, AccountId, AccountId),
        amount: u64,
        evidence: Option<Original>,
        outcome: Outcome,
        floor: Height,
    ) -> Checked {
        let mut named = self.payments.iter_mut().filter(|it| it.name == name);
        if evidence.is_none() {
            let is_gone = named.next().is_none_or(|it| it.height < floor);
            ensure!(is_gone && outcome != Outcome::Settled, NeverLost, "a gateway missed {name:?}");
            return Ok(());
        }
        let paid = named.find(|it| Some(it.original) == evidence);
        ensure!(paid.is_some(), OnlyFinal, "a gateway made up {evidence:?} for {name:?}");
        let paid = paid.expect("that was checked");
        let fits = paid.returned + amount <= paid.original.amount.0;
        let wrong = if fits { Outcome::Refused(Refusal::ExceedsPayment) } else { Outcome::Settled };
        ensure!(outcome != wrong, AtMostOnce, "a return of {amount} of {name:?} was {outcome}");
        paid.returned += if outcome == Outcome::Settled { amount } else { 0 };
        Ok(())
    }
}
