//! Reading the commonest requests straight from their bytes.
//!
//! The derived decoder defines the format, but it takes arrays a byte at a time and moves each request four times.
//! This reads the usual forms of a transfer, an offer and an acceptance, and leaves all else to that decoder. So it
//! must take no bytes that the decoder would refuse or read otherwise.

use crate::{
    AccountId, Amount, Batch, Currency, DETAILS_BYTES_MAX, Details, Identified, MemberId,
    Operation, PaymentId, Request, Seq, Transfer, codec,
    payment_id::{DETAILED_VARIANT, IDENTIFIED_VARIANT, IN_CURRENCY_VARIANT},
};

/// The positions of these among the variants of [`Operation`].
const TRANSFER_VARIANT: u32 = 0;
const OFFER_VARIANT: u32 = 8;
const ACCEPT_VARIANT: u32 = 9;

/// A request's operation, in place.
pub(crate) enum Common<'a> {
    Payment(Payment<'a>),
    Accept { payer: MemberId, id: PaymentId },
}

/// A transfer or an offer, with whatever wraps it.
pub(crate) struct Payment<'a> {
    /// With its creation time.
    id: Option<(PaymentId, u32)>,
    /// Empty if there are none.
    pub(crate) details: &'a [u8],
    currency: Option<Currency>,
    pub(crate) from: AccountId,
    pub(crate) to: AccountId,
    amount: Amount,
    reference: Option<&'a str>,
    /// Only an offer has one.
    pub(crate) lifetime_ms: Option<u32>,
}

impl<'a> Common<'a> {
    /// Takes a request from the front of `bytes`, if it has one of the usual forms. If not, it takes nothing.
    #[inline(always)]
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<(Seq, Self)> {
        let mut rest = *bytes;
        let seq = Seq(codec::take_number(&mut rest)?);
        let common = match take_byte(&mut rest)? {
            ACCEPT_VARIANT => Self::Accept {
                payer: MemberId(codec::take_number(&mut rest)?),
                id: PaymentId(codec::take_array(&mut rest)?),
            },
            variant => Self::Payment(Payment::take(variant, &mut rest)?),
        };
        *bytes = rest;
        Some((seq, common))
    }
}

impl<'a> Payment<'a> {
    #[inline(always)]
    fn take(mut variant: u32, bytes: &mut &'a [u8]) -> Option<Self> {
        let (mut id, mut details, mut currency) = (None, &[][..], None);
        if variant == IDENTIFIED_VARIANT {
            let name = PaymentId(codec::take_array(bytes)?);
            id = Some((name, u32::from_le_bytes(codec::take_array(bytes)?)));
            variant = take_byte(bytes)?;
        }
        if variant == DETAILED_VARIANT {
            details = take_bytes(bytes).filter(|it| (1..=DETAILS_BYTES_MAX).contains(&it.len()))?;
            variant = take_byte(bytes)?;
        }
        if variant == IN_CURRENCY_VARIANT {
            currency = Some(codec::take(bytes).ok()?);
            variant = take_byte(bytes)?;
        }
        if variant != TRANSFER_VARIANT && variant != OFFER_VARIANT {
            return None;
        }
        let (from, to) =
            (AccountId(codec::take_number(bytes)?), AccountId(codec::take_number(bytes)?));
        let amount = Amount(codec::take_number(bytes)?);
        let reference = match take_byte(bytes)? {
            0 => None,
            1 => Some(text(take_bytes(bytes)?)?),
            _ => return None,
        };
        let lifetime_ms =
            if variant == OFFER_VARIANT { Some(codec::take_u32(bytes)?) } else { None };
        Some(Self { id, details, currency, from, to, amount, reference, lifetime_ms })
    }

    /// Whether the first rules have it.
    pub(crate) fn is_bare_transfer(&self) -> bool {
        let Self { id, details, currency, lifetime_ms, .. } = self;
        id.is_none() && details.is_empty() && currency.is_none() && lifetime_ms.is_none()
    }

    #[inline(always)]
    fn into_operation(self) -> Operation {
        let Self { from, to, amount, .. } = self;
        let transfer = Transfer { from, to, amount, reference: self.reference.map(Box::from) };
        let mut operation = match self.lifetime_ms {
            Some(lifetime_ms) => Operation::Offer { transfer, lifetime_ms },
            None => Operation::Transfer(transfer),
        };
        if let Some(currency) = self.currency {
            operation = operation.in_currency(currency);
        }
        if !self.details.is_empty() {
            operation = operation.with_details(Details::new(self.details.to_vec()).ok().flatten());
        }
        match self.id {
            Some((id, created_s)) => {
                Operation::Identified(Box::new(Identified { id, created_s, operation }))
            }
            None => operation,
        }
    }
}

impl Batch {
    /// Decodes a batch from the front of `bytes`, exactly as [`codec::take`] would.
    #[inline]
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Self::decode_around(bytes, |batch, count, bytes| {
            batch.requests = Vec::with_capacity(count.min(crate::BATCH_REQUESTS_MAX));
            for _ in 0..count {
                batch.requests.push(match Common::take(bytes) {
                    Some((seq, Common::Payment(it))) => {
                        Request { seq, operation: it.into_operation() }
                    }
                    Some((seq, Common::Accept { payer, id })) => {
                        Request { seq, operation: Operation::Accept { payer, id } }
                    }
                    None => codec::take(bytes).ok()?,
                });
            }
            Some(())
        })
    }
}

#[inline(always)]
fn take_byte(bytes: &mut &[u8]) -> Option<u32> {
    bytes.split_off_first().map(|byte| u32::from(*byte))
}

/// Takes a length, and that many bytes.
#[inline(always)]
fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = codec::take_number(bytes)?.try_into().ok()?;
    bytes.split_off(..length)
}

#[inline(always)]
fn text(bytes: &[u8]) -> Option<&str> {
    if bytes.is_ascii() {
        #[expect(
            unsafe_code,
            reason = "checking a short text as UTF-8 takes longer than decoding its request"
        )]
        // SAFETY: ASCII is UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    fn agrees(bytes: &[u8]) -> bool {
        let mut rest = bytes;
        let taken = Batch::take(&mut rest).map(|batch| (batch, rest));
        assert_eq!(taken, codec::decode_prefix(bytes).ok(), "{bytes:?}");
        taken.is_some()
    }

    #[test]
    fn a_batch_is_read_as_the_decoder_reads_it_whichever_byte_is_changed_added_or_last() {
        let (from, to, id) = (AccountId(1 << 40), AccountId(u64::MAX), PaymentId([7; 16]));
        let transfer = Transfer { from, to, amount: Amount(500), reference: Some("rént".into()) };
        let offer = Operation::Offer { transfer: transfer.clone(), lifetime_ms: u32::MAX };
        let details = Details::new(&b"abc"[..]).unwrap();
        let operations = [
            Operation::Transfer(Transfer { reference: None, ..transfer }),
            Operation::Release(HoldId(1)).with_id(id),
            offer.in_currency(Currency::EUR).with_details(details).with_id(id),
            Operation::offer(id, Transfer { reference: Some("rent".into()), ..transfer }, 9),
            Operation::Accept { payer: MemberId(900), id },
        ];
        let signature =
            BatchSignature { expires: Expiry(1 << 31), signature: Signature::from_bytes(&[9; 64]) };
        let signed = Annex {
            signature: Some(signature.into()),
            absent_through: Height(1),
            ..Annex::default()
        };
        for annex in [Annex::default(), Annex { repeats: [1].into(), ..signed.clone() }, signed] {
            let requests =
                operations.clone().map(|operation| Request { seq: Seq(300), operation }).into();
            let client = ClientId { member: MemberId(3), number: 4 };
            let bytes = codec::encode(&Batch {
                client,
                key: KeyId(5),
                timeline: TimelineId(2),
                requests,
                annex,
            });
            assert!(agrees(&bytes));
            for at in 0..bytes.len() {
                assert!(!agrees(&bytes[..at]));
                // Numbers that are longer than they need be, and longer than they may be.
                for zeros in 0..20 {
                    let padded = [&[bytes[at] | 0x80][..], &[0x80].repeat(zeros), &[0]].concat();
                    agrees(&[&bytes[..at], &padded, &bytes[at + 1..]].concat());
                }
                for (byte, kept) in (0..=255).flat_map(|byte| [(byte, at), (byte, at + 1)]) {
                    agrees(&[&bytes[..at], &[byte], &bytes[kept..]].concat());
                }
            }
        }
    }
}
