//! Reads the commonest requests straight from a block's bytes.
//!
//! The general decoder branches on every byte of a number, and the lengths of ids and amounts are hard to
//! predict. This one accepts exactly the same bytes, because it leaves all that is unusual to the general one.

use std::num::NonZero;

use serde::Deserialize;

use crate::{
    AccountId, Amount, Batch, Identified, Operation, PaymentId, Request, Seq, Transfer,
    annex::{Parts, read_batch},
    codec::{self, Malformed},
};

// Positions among the variants of `Operation`.
const TRANSFER: u8 = 0;
const IDENTIFIED: u8 = 6;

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
        self.variant(IDENTIFIED)?;
        let (id, created_s) = (PaymentId(self.bytes()?), self.varint()?.try_into().ok()?);
        let operation = Operation::Transfer(self.variant(TRANSFER)?.transfer()?);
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
