//! Finding the payment that a return names.

use kestrel_types::{Amount, MemberId, Original, Return};

use super::{
    cache::Decoded,
    find::{Finder, Originals},
};
use crate::{Disk, history::Unavailable};

impl<D: Disk> Finder<'_, D> {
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
