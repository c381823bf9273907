//! Reads the commonest requests straight from a block's bytes.
//!
//! The general decoder branches on every byte of a number, and the lengths of ids and amounts are hard to
//! predict. This one accepts exactly the same bytes, because it leaves all that is unusual to the general one.

use std::num::NonZero;

use serde::Deserialize;

use crate::{
    AccountId, Amount, Batch, Identified, MemberId, Operation, PaymentId, Request, Seq, Transfer,
    annex::{Parts, read_batch},
    codec::{self, Malformed},
};

// Positions among the variants of `Operation`.
const TRANSFER: u8 = 0;
const IDENTIFIED: u8 = 6;
const OFFER: u8 = 8;
const ACCEPT: u8 = 9;

/// What [`codec::decode_prefix`] gives for a batch.
#[inline]
pub(crate) fn decode_batch(bytes: &[u8]) -> Result<(Batch, &[u8]), Malformed> {
    let mut reader = Reader(bytes);
    Ok((read_batch(&mut reader)?.ok_or(Malformed)?, reader.0))
}

/// The bytes that are left. Its own methods give `None` for whatever they leave to the general decoder.
#[derive(Clone, Copy)]
struct Reader<'a>(&'a [u8]);

impl<'a> Parts<'a> for Reader<'a> {
    type Error = Malformed;

    #[inline(never)]
    fn next<T: Deserialize<'a>>(&mut self) -> Result<T, Malformed> {
        let value;
        (value, self.0) = codec::decode_prefix(self.0)?;
        Ok(value)
    }

    #[inline(always)]
    fn number<T: Deserialize<'a> + TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        self.attempt(|it| it.varint()?.try_into().ok()).map_or_else(|| self.next(), Ok)
    }

    #[inline(always)]
    fn request(&mut self, into: &mut Vec<Request>) -> Result<(), Malformed> {
        let seq = Seq(self.number()?);
        if let Some(transfer) = self.attempt(|it| it.variant(TRANSFER)?.transfer()) {
            into.push(Request { seq, operation: Operation::Transfer(transfer) });
        } else {
            let operation = self.attempt(Self::operation).map_or_else(|| self.next(), Ok)?;
            into.push(Request { seq, operation });
        }
        Ok(())
    }
}

impl Reader<'_> {
    /// Takes no bytes unless `read` succeeds.
    #[inline(always)]
    fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut ahead = *self;
        read(&mut ahead).inspect(|_| *self = ahead)
    }

    fn operation(&mut self) -> Option<Operation> {
        if self.attempt(|it| it.variant(ACCEPT).map(drop)).is_some() {
            return Some(Operation::Accept {
                payer: MemberId(self.varint()?),
                id: PaymentId(self.bytes()?),
            });
        }
        let id = PaymentId(self.variant(IDENTIFIED)?.bytes()?);
        let created_s = u32::from_le_bytes(self.bytes()?);
        let operation = match self.bytes()? {
            [TRANSFER] => Operation::Transfer(self.transfer()?),
            [OFFER] => Operation::Offer {
                transfer: self.transfer()?,
                lifetime_ms: self.varint()?.try_into().ok()?,
            },
            _ => return None,
        };
        Some(Operation::Identified(Box::new(Identified { id, created_s, operation })))
    }

    #[inline(always)]
    fn transfer(&mut self) -> Option<Transfer> {
        let (from, to) = (AccountId(self.varint()?), AccountId(self.varint()?));
        let amount = Amount(self.varint()?);
        let reference = match self.bytes()? {
            [0] => None,
            [1] => {
                let (length, text) = (self.varint()?.try_into().ok()?, self.0);
                self.0 = text.get(length..)?;
                Some(str::from_utf8(&text[..length]).ok()?.into())
            }
            _ => return None,
        };
        Some(Transfer { from, to, amount, reference })
    }

    #[inline(always)]
    fn variant(&mut self, position: u8) -> Option<&mut Self> {
        (self.bytes()? == [position]).then_some(self)
    }

    #[inline(always)]
    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk()?;
        Some(*bytes)
    }

    /// A number of up to eight bytes, with no branch on its length.
    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        let word = u64::from_le_bytes(*self.0.first_chunk()?);
        let ends = NonZero::new(!word & 0x8080_8080_8080_8080)?;
        self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
        let word = word & (ends.get() ^ (ends.get() - 1));
        let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
        Some(word & 0x0000_0000_0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{Annex, ClientId, Height, HoldId, KeyId, TimelineId};

    fn number(random: &mut StdRng) -> u64 {
        random.random::<u64>() >> random.random_range(0..64)
    }

    fn operation(random: &mut StdRng) -> Operation {
        let [from, to, amount] = [(); 3].map(|()| number(random));
        let mut transfer = Transfer::new(AccountId(from), AccountId(to), Amount(amount));
        transfer.reference =
            random.random_bool(0.5).then(|| "é".repeat(random.random_range(0..70)).into());
        let (id, created_s) = (PaymentId(random.random()), random.random());
        let identified =
            |operation| Operation::Identified(Identified { id, created_s, operation }.into());
        match random.random_range(0..6) {
            0 => Operation::Release(HoldId(to)),
            1 => identified(Operation::Release(HoldId(to))),
            2 => identified(Operation::Transfer(transfer)),
            3 => identified(Operation::Offer { transfer, lifetime_ms: number(random) as u32 }),
            4 => Operation::Accept { payer: MemberId(from), id },
            _ => Operation::Transfer(transfer),
        }
    }

    #[test]
    fn it_reads_what_the_general_decoder_does_from_sound_and_from_damaged_bytes() {
        let (random, mut accepted) = (&mut StdRng::seed_from_u64(0), 0);
        for _ in 0..500_000 {
            let requests = (0..random.random_range(0..5))
                .map(|_| Request { seq: Seq(number(random)), operation: operation(random) });
            let mut bytes = codec::encode(&Batch {
                requests: requests.collect(),
                client: ClientId { member: MemberId(number(random)), number: number(random) },
                key: KeyId(number(random) as u32),
                timeline: TimelineId(number(random)),
                annex: Annex {
                    absent_through: Height(random.random_range(0..2)),
                    ..Annex::default()
                },
            });
            bytes.resize_with(bytes.len() + random.random_range(0..12) - 2, || random.random());
            for _ in 0..random.random_range(0..3) {
                let at = random.random_range(0..bytes.len());
                let byte = [0, 1, IDENTIFIED, 0x80, random.random()][random.random_range(0..5)];
                bytes.splice(at..at + random.random_range(0..2), [byte]);
            }
            assert_eq!(decode_batch(&bytes), codec::decode_prefix(&bytes));
            accepted += u32::from(decode_batch(&bytes).is_ok());
        }
        assert!((100_000..400_000).contains(&accepted), "{accepted}");
    }
}
