//! Finding the payment that a return or a notice names.

use kestrel_types::{Amount, MemberId, Notice, Operation, Original, PaymentId, Return};

use super::{
    cache::Decoded,
    find::{Finder, Originals},
};
use crate::{Disk, history::Unavailable};

impl<D: Disk> Finder<'_, D> {
    /// The payment that a return or a notice of `sender` is about. `None` means that no block has it.
    pub fn find_earlier_payment(
        &mut self,
        sender: MemberId,
        operation: &Operation,
    ) -> Result<Option<Original>, Unavailable> {
        let found = match operation.inner() {
            Operation::Return(sent) => self.find_original(sender, sent),
            Operation::Notify(sent) => self.find_subject(sender, sent),
            _ => Ok(None),
        };
        match found {
            Err(expired @ Unavailable::Expired { .. }) => {
                self.visit.shared.presented.lock().find(sender, operation).map(Some).ok_or(expired)
            }
            found => found,
        }
    }

    fn find_subject(
        &mut self,
        sender: MemberId,
        sent: &Notice,
    ) -> Result<Option<Original>, Unavailable> {
        let Some(payee) = sent.payee(sender) else { return Ok(None) };
        let mut found = None;
        self.lookups += 1;
        self.search_payment(sent.payer, sent.payment_id, |decoded| {
            found = subject_in(decoded, sent.payer, payee, sent.payment_id);
            found.is_some()
        })?;
        self.unless_expired(found)
    }

    /// The payment to `payee` that `sent` would return. `None` means that no block has it.
    pub fn find_original(
        &mut self,
        payee: MemberId,
        sent: &Return,
    ) -> Result<Option<Original>, Unavailable> {
        let (payer, id) = (sent.payer, sent.of.payment_id);
        let name = (payer, payee, id, sent.transfer.to, sent.transfer.from);
        self.lookups += 1;
        if !self.originals.contains_key(&name) {
            let mut originals = Originals::new();
            self.search_payment(payer, id, |decoded| {
                originals = originals_in(decoded, payer, payee);
                originals.contains_key(&name)
            })?;
            self.originals = originals;
        }
        self.unless_expired(self.originals.get(&name).copied())
    }
}

/// A link's transfers between the same two accounts count as one payment. A return is not itself returned.
fn originals_in(decoded: &Decoded, payer: MemberId, payee: MemberId) -> Originals {
    let (mut originals, date) = (Originals::new(), decoded.block.executed.header.time);
    for recorded in decoded.recorded().filter(|it| [payer, payee].contains(&it.client.member)) {
        for movement in recorded.movements().filter(|it| it.returns.is_none()) {
            if let Some((id, from)) = movement.payment_id.zip(movement.from)
                && (decoded.owner(from), decoded.owner(movement.to)) == (Some(payer), Some(payee))
            {
                let name = (payer, payee, id, from, movement.to);
                let sum = &mut originals
                    .entry(name)
                    .or_insert(Original { amount: Amount(0), date })
                    .amount;
                sum.0 = sum.0.saturating_add(movement.amount.0);
            }
        }
    }
    originals
}

/// What a notice may be about: an offer whatever became of it, or a payment or a return that settled.
fn subject_in(
    decoded: &Decoded,
    payer: MemberId,
    payee: MemberId,
    id: PaymentId,
) -> Option<Original> {
    let executed = &decoded.block.executed;
    let mut events = executed.events.iter();
    let offer =
        events.find(|it| (it.payer, it.payee, it.kind.payment_id()) == (payer, payee, Some(id)));
    let amount = offer.map(|it| it.amount).or_else(|| {
        let mut own = decoded.recorded().filter(|it| it.client.member == payer);
        let sent = own.find(|it| it.request.operation.payment_id() == Some(id))?;
        let mut legs = sent.movements().filter(|it| it.from.is_some());
        legs.find(|it| decoded.owner(it.to) == Some(payee)).map(|it| it.amount)
    });
    amount.map(|amount| Original { amount, date: executed.header.time })
}
