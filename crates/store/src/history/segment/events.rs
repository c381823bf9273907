//! A block's events, without what its requests already say.
//!
//! ```text
//! for each request that has an event, in order:
//!   payee                                    of an offer or a withdrawal that settled
//!   from, to, amount, currency, reference    of an answer that was recorded
//! each event that no request caused, whole
//! ```
//!
//! An answer repeats its offer's payment, so that no statement, feed or receipt needs a second block,
//! which may be past retention.

use kestrel_types::{
    AccountId, Body, Currencies, Effect, EventKind, Executed, LedgerEvent, MemberId, OfferEnd,
    Operation, Outcome, Reference,
    codec::{self, Malformed},
};

use super::results::take;
use crate::history::varint;

pub(super) fn encode(executed: &Executed, bytes: &mut Vec<u8>) {
    for event in &executed.events {
        if event.index as usize >= executed.effects.len() {
            codec::encode_into(event, bytes);
        } else if event.kind.is_ending() {
            [event.from.0, event.to.0, event.amount.0]
                .into_iter()
                .for_each(|it| varint::put(it, bytes));
            bytes.extend(event.currency.letters());
            bytes.push(event.reference.as_bytes().len() as u8);
            bytes.extend_from_slice(event.reference.as_bytes());
        } else {
            varint::put(event.payee.0, bytes);
        }
    }
}

pub(super) fn decode(
    body: &Body,
    effects: &[Effect],
    currencies: &Currencies,
    bytes: &mut &[u8],
) -> Result<Vec<LedgerEvent>, Malformed> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let mut events = Vec::with_capacity(effects.len().min(bytes.len()));
    for ((index, effect), (client, request)) in (0..).zip(effects).zip(body.requests()) {
        let (Effect::Recorded(outcome), operation) = (*effect, &request.operation) else {
            continue;
        };
        if let Some((payer, id, asked)) = operation.answer() {
            let ends = [asked, OfferEnd::Expired, OfferEnd::Cancelled];
            let end =
                ends.into_iter().find(|end| end.outcome_of(asked) == outcome).ok_or(Malformed)?;
            let (kind, payee) = (EventKind::OfferEnded(id, end), client.member);
            let (from, to, amount, currency, reference) = take(bytes)?;
            events.push(LedgerEvent {
                index,
                kind,
                payer,
                payee,
                from,
                to,
                amount,
                currency,
                reference,
            });
        } else if outcome == Outcome::Settled {
            events.extend(announced((index, client.member), operation, currencies, bytes)?);
        }
    }
    let mut index = effects.len() as u32;
    while !bytes.is_empty() {
        let event = LedgerEvent { index, ..take(bytes)? };
        events.push(event.kind.is_ending().then_some(event).ok_or(Malformed)?);
        index += 1;
    }
    Ok(events)
}

/// The event by which another member is told of an operation that settled, if it has one.
#[inline]
fn announced(
    (index, payer): (u32, MemberId),
    operation: &Operation,
    currencies: &Currencies,
    bytes: &mut &[u8],
) -> Result<Option<LedgerEvent>, Malformed> {
    let (kind, from, to, amount, text) = match *operation.inner() {
        Operation::Offer { transfer: ref it, lifetime_ms } => {
            let id = operation.payment_id().ok_or(Malformed)?;
            (
                EventKind::Offered { id, lifetime_ms },
                it.from,
                it.to,
                it.amount,
                it.reference.as_deref(),
            )
        }
        Operation::Withdraw(ref it) => {
            (EventKind::Withdrawn, it.account, AccountId::NONE, it.amount, Some(&*it.reference))
        }
        _ => return Ok(None),
    };
    let (payee, reference) = (take(bytes)?, Reference::new(text));
    let currency = currencies.of(index as usize, 0).ok_or(Malformed)?;
    Ok(Some(LedgerEvent { index, kind, payer, payee, from, to, amount, currency, reference }))
}
