//! A block's events, without what its requests already say.
//!
//! ```text
//! for each request that has an event, in order:
//!   payee                                    of an offer, a notice, a withdrawal or a net payout that settled
//!   from, to, amount, currency, reference    of an answer that was recorded
//! each event that no request caused, whole
//! ```
//!
//! An answer repeats its offer's payment, so that no statement, feed or receipt needs a second block,
//! which may be past retention.

use kestrel_types::{
    AccountId, Admin, Amount, Body, Currencies, Effect, EventKind, Executed, LedgerEvent, MemberId,
    OfferEnd, Operation, Outcome, Reference,
    codec::{self, Malformed, take, take_number},
};

use crate::history::varint;

pub(super) fn encode(executed: &Executed, bytes: &mut Vec<u8>) {
    executed.events.iter().for_each(|event| put(event, executed, bytes));
}

/// Appends one event of a block.
#[inline]
pub(super) fn put(event: &LedgerEvent, executed: &Executed, bytes: &mut Vec<u8>) {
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
        let place = (index, client.member);
        events.extend(caused(place, &request.operation, *effect, currencies, bytes)?);
    }
    events.extend(uncaused(effects.len() as u32, bytes)?);
    Ok(events)
}

/// The event of the request that a member sent at this index, if it has one.
#[inline]
pub(super) fn caused(
    (index, sender): (u32, MemberId),
    operation: &Operation,
    effect: Effect,
    currencies: &Currencies,
    bytes: &mut &[u8],
) -> Result<Option<LedgerEvent>, Malformed> {
    let Effect::Recorded(outcome) = effect else { return Ok(None) };
    if let Some((payer, id, asked)) = operation.answer() {
        let ends = [asked, OfferEnd::Expired, OfferEnd::Cancelled];
        let end = ends.into_iter().find(|end| end.outcome_of(asked) == outcome).ok_or(Malformed)?;
        let (kind, payee) = (EventKind::OfferEnded(id, end), sender);
        let (from, to, amount, currency, reference) = take(bytes)?;
        Ok(Some(LedgerEvent { index, kind, payer, payee, from, to, amount, currency, reference }))
    } else if outcome == Outcome::Settled {
        announced((index, sender), operation, currencies, bytes)
    } else {
        Ok(None)
    }
}

/// Passes over the event of an answer, and gives its two accounts.
#[inline]
pub(super) fn skim_answer(bytes: &mut &[u8]) -> Option<[AccountId; 2]> {
    let (from, to, _amount) = (take_number(bytes)?, take_number(bytes)?, take_number(bytes)?);
    let ([_currency @ .., length], rest) = bytes.split_first_chunk::<4>()?;
    *bytes = rest.get(usize::from(*length)..)?;
    Some([from, to].map(AccountId))
}

/// The events that no request caused, numbered from `first`.
pub(super) fn uncaused(first: u32, bytes: &mut &[u8]) -> Result<Vec<LedgerEvent>, Malformed> {
    let mut events = Vec::new();
    while !bytes.is_empty() {
        let event = LedgerEvent { index: first + events.len() as u32, ..take(bytes)? };
        events.push(event.kind.is_ending().then_some(event).ok_or(Malformed)?);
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
        Operation::Notify(ref it) => {
            let event = it.event(index, payer, operation.payment_id().ok_or(Malformed)?);
            return Ok(Some(LedgerEvent { payee: take(bytes)?, ..event }));
        }
        Operation::Admin(ref admin) => return paid_out(index, admin, bytes),
        _ => return Ok(None),
    };
    let (payee, reference) = (take(bytes)?, Reference::new(text));
    let currency = currencies.of(index as usize, 0).ok_or(Malformed)?;
    Ok(Some(LedgerEvent { index, kind, payer, payee, from, to, amount, currency, reference }))
}

/// The event by which a member is told that a settlement has taken its credit out of the ledger.
fn paid_out(
    index: u32,
    admin: &Admin,
    bytes: &mut &[u8],
) -> Result<Option<LedgerEvent>, Malformed> {
    Ok(match *admin {
        Admin::SettleNet { settlement: ref it, account } if it.amount.0 < 0 => Some(LedgerEvent {
            index,
            kind: EventKind::PaidOut,
            payer: it.member,
            payee: take(bytes)?,
            from: account,
            to: AccountId::NONE,
            amount: Amount(it.amount.0.unsigned_abs()),
            currency: it.currency,
            reference: Reference::new(Some(&it.reference)),
        }),
        _ => None,
    })
}
