//! What execution added to a block, in few bytes.
//!
//! ```text
//! [(index, Effect)]     each effect other than "settled"
//! currencies            of the amounts that settled, as runs
//! count                 of openings, and then for each:
//!   hint u8             0: nothing is implied
//!                       else bits 1-7: how far to go on among the accounts that the block's payments
//!                       name, to reach this one; bit 0: its owner sent that payment
//!   account             unless implied
//!   owner               unless implied
//!   balance
//! ClosedDay             only if a request that closes a day has settled
//! events                see `events`; no bytes if the block has none, as under the first rules
//! ```
//!
//! Execution lists openings about as payments first name them, so nearly every account is implied.
//! Any other order only takes more room.

use kestrel_types::{
    AccountId, Admin, Balance, Body, ClosedDay, Currencies, Effect, Executed, LedgerEvent,
    MemberId, Opening, Operation, Outcome,
    codec::{self, Malformed, take, take_number},
};

use super::events;
use crate::history::varint;

pub(super) const USUAL: Effect = Effect::Recorded(Outcome::Settled);
const STEPS_MAX: usize = 127;

type Results = (Vec<Effect>, Currencies, Vec<Opening>, Vec<LedgerEvent>, Option<Box<ClosedDay>>);

/// Each payment's payer and payee, with the member that sent it.
fn names(body: &Body) -> Vec<(AccountId, MemberId)> {
    let mut names =
        Vec::with_capacity(2 * body.batches.iter().map(|it| it.requests.len()).sum::<usize>());
    for batch in &body.batches {
        for payment in batch.requests.iter().flat_map(|request| request.operation.payments()) {
            names.extend([payment.from, payment.to].map(|account| (account, batch.client.member)));
        }
    }
    names
}

pub(in crate::history) fn encode(executed: &Executed) -> Vec<u8> {
    let Executed { body, effects, currencies, openings, .. } = executed;
    let unusual: Vec<_> = (0u32..).zip(effects).filter(|(_, effect)| **effect != USUAL).collect();
    let mut bytes = Vec::with_capacity(8 * unusual.len() + 12 * openings.len() + 8);
    codec::encode_into(&(unusual, currencies, openings.len()), &mut bytes);
    let names = names(body);
    let mut ahead = &names[..];
    for Opening { account, owner, balance } in openings {
        let Some(found) = ahead.iter().take(STEPS_MAX).position(|name| name.0 == *account) else {
            codec::encode_into(&(0u8, account, owner, balance), &mut bytes);
            continue;
        };
        let is_sender = ahead[found].1 == *owner;
        bytes.push((found as u8 + 1) << 1 | u8::from(is_sender));
        if !is_sender {
            varint::put(owner.0, &mut bytes);
        }
        varint::put_signed(balance.0, &mut bytes);
        ahead = &ahead[found + 1..];
    }
    executed.close.iter().for_each(|day| codec::encode_into(day, &mut bytes));
    events::encode(executed, &mut bytes);
    bytes
}

pub(in crate::history) fn decode(body: &Body, mut bytes: &[u8]) -> Result<Results, Malformed> {
    let bytes = &mut bytes;
    let requests = body.batches.iter().map(|batch| batch.requests.len()).sum();
    let (effects, currencies, openings) = decode_front(requests, names(body), bytes)?;
    let mut requests = body.requests().zip(&effects);
    let closes =
        !bytes.is_empty() && requests.any(|((_, it), effect)| closes_day(&it.operation, *effect));
    let close = closes.then(|| take(bytes)).transpose()?;
    let events = events::decode(body, &effects, &currencies, bytes)?;
    Ok((effects, currencies, openings, events, close))
}

/// All up to the openings, for a block with so many requests and these [`names`].
pub(super) fn decode_front(
    requests: usize,
    names: Vec<(AccountId, MemberId)>,
    bytes: &mut &[u8],
) -> Result<(Vec<Effect>, Currencies, Vec<Opening>), Malformed> {
    let (unusual, currencies, count): (Vec<(u32, Effect)>, _, usize) = take(bytes)?;
    let mut effects = vec![USUAL; requests];
    for (index, effect) in unusual {
        *effects.get_mut(index as usize).ok_or(Malformed)? = effect;
    }
    let (mut names, mut rest) = (names.iter(), *bytes);
    let mut openings = Vec::with_capacity(count.min(rest.len()));
    for _ in 0..count {
        openings.push(take_opening(&mut names, &mut rest).ok_or(Malformed)?);
    }
    *bytes = rest;
    Ok((effects, currencies, openings))
}

#[inline(always)]
fn take_opening(
    names: &mut std::slice::Iter<'_, (AccountId, MemberId)>,
    bytes: &mut &[u8],
) -> Option<Opening> {
    let hint = *bytes.split_off_first()?;
    let (account, owner) = match usize::from(hint >> 1).checked_sub(1) {
        Some(skipped) => {
            let &(account, sender) = names.nth(skipped)?;
            (account, if hint & 1 == 1 { sender } else { MemberId(take_number(bytes)?) })
        }
        None => (AccountId(take_number(bytes)?), MemberId(take_number(bytes)?)),
    };
    Some(Opening { account, owner, balance: Balance(varint::take_signed(bytes)?) })
}

#[inline]
pub(super) fn closes_day(operation: &Operation, effect: Effect) -> bool {
    effect == USUAL
        && matches!(operation.inner(), Operation::Admin(it) if matches!(**it, Admin::CloseDay { .. }))
}
