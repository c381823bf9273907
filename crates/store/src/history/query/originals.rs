//! The payment that a return or a notice names, among the places of a block that mention its id.

use kestrel_types::{AccountId, Amount, LedgerEvent, MemberId, Original, PaymentId};

use super::cache::{Decoded, Recorded};

/// A link's transfers between the same two accounts count as one payment. A return is not itself returned.
pub(super) fn original_in<'a>(
    block: &'a Decoded,
    (payer, payee, id): (MemberId, MemberId, PaymentId),
    (from, to): (AccountId, AccountId),
    requests: impl Iterator<Item = Recorded<'a>>,
) -> Option<Original> {
    let mut sum = None::<u64>;
    for recorded in requests.filter(|it| [payer, payee].contains(&it.client.member)) {
        for movement in recorded.movements().filter(|it| it.returns.is_none()) {
            if (movement.payment_id, movement.from, movement.to) == (Some(id), Some(from), to) {
                sum = Some(sum.unwrap_or_default().saturating_add(movement.amount.0));
            }
        }
    }
    let sum = sum.filter(|_| (block.owner(from), block.owner(to)) == (Some(payer), Some(payee)))?;
    Some(Original { amount: Amount(sum), date: block.block.executed.header.time })
}

/// What a notice may be about: an offer whatever became of it, or a payment or a return that settled.
pub(super) fn subject_in<'a>(
    block: &'a Decoded,
    payee: MemberId,
    mut events: impl Iterator<Item = &'a LedgerEvent>,
    first_use: Option<Recorded<'a>>,
) -> Option<Original> {
    let amount =
        events.find(|event| event.payee == payee).map(|event| event.amount).or_else(|| {
            let sent = first_use?;
            let mut legs = sent.movements().filter(|leg| leg.from.is_some());
            legs.find(|leg| block.owner(leg.to) == Some(payee)).map(|leg| leg.amount)
        });
    amount.map(|amount| Original { amount, date: block.block.executed.header.time })
}
