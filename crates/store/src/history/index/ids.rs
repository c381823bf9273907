//! The index of payments that have an id: which blocks mention an id, or such a payment's reference.
//!
//! Its rows are [`Posting`]s, in a table of their own. Their 47 bits of hash are laid out so that one
//! row serves both the payer, which knows all of them, and a payee, which may not know the payer:
//!
//! ```text
//! 1 bit      id or reference
//! 28 bits    of the hash of that
//! 18 bits    of the hash of that and the payer
//! ```
//!
//! The hash is BLAKE3 with no secret, so that an index stays true on any disk.

use std::ops::RangeInclusive;

use kestrel_types::{
    Effect, EventKind, Executed, MemberId, Operation, Outcome, PaymentId, TEXT_BYTES_MAX, Transfer,
    merkle::{Domain, HASHES_AT_ONCE, Node},
};

use super::mentions::{BLOCKS_MAX, Posting, mix};
use crate::history::Movement;

const DOMAIN: Domain = Domain::named("kestrel payment index v1");
const NAME_BITS: u32 = 28;
const PAYER_BITS: u32 = 18;

/// What a payment is looked up by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentName<'a> {
    /// Its id.
    Id(PaymentId),
    /// The reference of any of its transfers, or that of an issue or a withdrawal.
    Reference(&'a str),
}

/// A place in a block that is about a payment.
pub(in crate::history) struct Mention<'a> {
    pub(in crate::history) index: u32,
    pub(in crate::history) payer: MemberId,
    pub(in crate::history) id: PaymentId,
    /// Those whose references it is also found by.
    pub(in crate::history) transfers: &'a [Transfer],
    /// The reference of an issue or a withdrawal, which has no transfer.
    pub(in crate::history) funding_reference: Option<&'a str>,
    pub(in crate::history) is_notice: bool,
}

impl<'a> Mention<'a> {
    fn by_id_alone(index: u32, payer: MemberId, id: PaymentId) -> Self {
        Self { index, payer, id, transfers: &[], funding_reference: None, is_notice: false }
    }

    pub(in crate::history) fn names(&self) -> impl Iterator<Item = PaymentName<'a>> + use<'a> {
        let references = self.transfers.iter().filter_map(|transfer| transfer.reference.as_deref());
        let references = references.chain(self.funding_reference);
        [PaymentName::Id(self.id)].into_iter().chain(references.map(PaymentName::Reference))
    }
}

/// Gives `note` each place in a block that is about a payment with an id.
#[inline]
pub(in crate::history) fn ids_of<'a>(executed: &'a Executed, mut note: impl FnMut(Mention<'a>)) {
    let mut index = 0;
    for batch in &executed.body.batches {
        for request in &batch.requests {
            if let Some(id) = request.operation.payment_id()
                && matches!(executed.effects[index as usize], Effect::Recorded(_))
            {
                let is_notice = request.operation.as_notice().is_some();
                note(Mention {
                    index,
                    payer: batch.client.member,
                    id,
                    transfers: request.operation.transfers(),
                    funding_reference: funding_reference(&request.operation),
                    is_notice,
                });
                // A payment's id finds its returns and its notices too.
                if let Some((payer, id)) = request.operation.earlier_payment()
                    && executed.effects[index as usize] == Effect::Recorded(Outcome::Settled)
                {
                    note(Mention { is_notice, ..Mention::by_id_alone(index, payer, id) });
                }
            }
            index += 1;
        }
    }
    // The end of an offer is found only by its id, which saves a row for each payment.
    for event in &executed.events {
        if let EventKind::OfferEnded(id, _) = event.kind {
            note(Mention::by_id_alone(event.index, event.payer, id));
        }
    }
}

#[inline]
fn funding_reference(operation: &Operation) -> Option<&str> {
    match operation.transfers() {
        [] => Movement::of(operation).next()?.reference,
        _ => None,
    }
}

/// The keys of all that a block mentions.
pub(in crate::history) fn keys_in(executed: &Executed) -> Vec<Posting> {
    let mut names = Vec::new();
    ids_of(executed, |it| it.names().for_each(|name| names.push((it.payer, name))));
    keys_of(&names)
}

/// The posting of each payer's name, at position zero.
pub(in crate::history) fn keys_of(names: &[(MemberId, PaymentName<'_>)]) -> Vec<Posting> {
    let mut keys = Vec::with_capacity(names.len());
    for names in names.chunks(HASHES_AT_ONCE) {
        let mut messages = [[0; TEXT_BYTES_MAX]; HASHES_AT_ONCE];
        for (message, (_, name)) in messages.iter_mut().zip(names) {
            let bytes = match name {
                PaymentName::Id(id) => &id.0,
                PaymentName::Reference(text) => &text.as_bytes()[..text.len().min(TEXT_BYTES_MAX)],
            };
            message[..bytes.len()].copy_from_slice(bytes);
        }
        let hashes = &mut [Node::default(); HASHES_AT_ONCE][..names.len()];
        DOMAIN.hash_each(messages.iter(), hashes);
        keys.extend(names.iter().zip(hashes).map(|((payer, name), hash)| {
            let word = |nth: usize| u64::from_le_bytes(hash.as_chunks().0[nth]);
            let (first, second) = (word(0), word(1));
            let kind = u64::from(matches!(name, PaymentName::Reference(_)));
            let of_name = kind << NAME_BITS | first >> (u64::BITS - NAME_BITS);
            Posting::of_hash(
                of_name << PAYER_BITS | mix(mix(second ^ payer.0)) >> (u64::BITS - PAYER_BITS),
            )
        }));
    }
    keys
}

/// All postings that this key could have.
pub(in crate::history) fn postings_of(key: Posting) -> RangeInclusive<Posting> {
    key..=key.at(BLOCKS_MAX - 1)
}

/// All postings that the name of this key could have, whoever its payer is.
pub(in crate::history) fn postings_of_any_payer(key: Posting) -> RangeInclusive<Posting> {
    let payers = (1 << PAYER_BITS) - 1;
    Posting::of_hash(key.hash() & !payers)
        ..=Posting::of_hash(key.hash() | payers).at(BLOCKS_MAX - 1)
}

/// Whether it is the posting of an id. Those come before all of references.
#[inline]
pub(in crate::history) fn is_id(posting: &Posting) -> bool {
    posting.hash() >> (NAME_BITS + PAYER_BITS) == 0
}
