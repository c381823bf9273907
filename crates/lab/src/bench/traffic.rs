//! What the members send: rows, each due at a fixed time whatever became of the others.

use std::{ops::Range, sync::Arc};

use kestrel_types::{
    ClientId, Details, MemberId, OfferEnd, Operation, PaymentId, Reference, Request, Seq,
    TEXT_BYTES_MAX, Transfer,
};

use super::drawn::Rng;
use crate::model::Payment;

/// A row's number, from 0.
pub(super) type RowId = u32;

/// One attempt at one transfer or offer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub(super) due_us: u64,
    pub(super) client: ClientId,
    pub(super) payment: Payment,
    pub(super) reference_bytes: u8,
    pub(super) offer: Option<Terms>,
}

/// What an offer has besides its payment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub(super) id: PaymentId,
    pub(super) lifetime_ms: u32,
    pub(super) details_bytes: u16,
    /// Gives the reference, and then the details.
    pub(super) text: Rng,
}

/// What the payee does about an offer.
#[derive(Clone, Copy)]
pub(super) struct Reaction {
    /// The end that it asks for.
    pub(super) end: OfferEnd,
    /// Counted from when its feed delivers the offer.
    pub(super) after_us: u64,
}

impl Reaction {
    pub(super) fn operation(self, payer: MemberId, id: PaymentId) -> Operation {
        match self.end {
            OfferEnd::Rejected(reason) => Operation::Reject { payer, id, reason },
            _ => Operation::Accept { payer, id },
        }
    }
}

impl Row {
    /// What is sent. An offer ignores `seq`.
    pub(super) fn request(&self, seq: Seq) -> Request {
        let Payment { from, to, amount } = self.payment;
        let reference = self.reference(seq).text().map(Box::from);
        let transfer = Transfer { from, to, amount, reference };
        match self.offer {
            None => Request { seq, operation: Operation::Transfer(transfer) },
            Some(Terms { id, lifetime_ms, .. }) => {
                let mut operation = Operation::offer(id, transfer, lifetime_ms);
                if let Some(details) = self.details() {
                    operation = operation.with_details(details);
                }
                Request { seq: Seq(0), operation }
            }
        }
    }

    /// Random printable text, which is the same for every attempt under one number or id.
    pub(super) fn reference(&self, seq: Seq) -> Reference {
        let (ClientId { member, number }, length) = (self.client, self.reference_bytes.into());
        let mut rng = self.offer.map_or(Rng::new(member.0 << 32 ^ number, seq.0), |it| it.text);
        let mut words = [[0; 8]; TEXT_BYTES_MAX / 8];
        for word in &mut words[..usize::div_ceil(length, 8)] {
            *word = rng.roll().to_le_bytes().map(|byte| b'0' + byte % 64);
        }
        Reference::new(Some(str::from_utf8(&words.as_flattened()[..length]).expect("it is ASCII")))
    }

    /// Random bytes for an offer's payee.
    pub(super) fn details(&self) -> Option<Details> {
        let Terms { mut text, details_bytes, .. } = self.offer.filter(|it| it.details_bytes > 0)?;
        (0..self.reference_bytes.div_ceil(8)).for_each(|_| _ = text.roll());
        let mut bytes = vec![0; details_bytes.into()];
        for word in bytes.chunks_mut(8) {
            word.copy_from_slice(&text.roll().to_le_bytes()[..word.len()]);
        }
        Details::new(bytes).expect("the length has been checked")
    }

    pub(super) fn details_bytes(&self) -> usize {
        self.offer.map_or(0, |it| it.details_bytes.into())
    }

    /// Whether another attempt under the same number or id is a retry. If not, the two conflict.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        let terms =
            |row: &Self| (row.payment, row.offer.map(|it| (it.lifetime_ms, it.details_bytes)));
        terms(self) == terms(other)
    }
}

/// A row in its sender's schedule.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub(super) id: RowId,
    pub(super) seq: Seq,
    pub(super) row: Row,
}

/// The rows of one run. They are all transfers, or all offers.
pub(super) trait Traffic: Send + Sync {
    fn has_offers(&self) -> bool;

    fn rows(&self) -> RowId;

    /// Every row is due before this.
    fn end_us(&self) -> u64;

    /// No lifetime, pause or delay of a reaction explains a missing answer from this time on.
    fn waits_until_us(&self) -> u64 {
        0
    }

    fn row(&self, id: RowId) -> Row;

    /// A row's time and sender, which can be cheaper to find than the rest.
    fn heading(&self, id: RowId) -> (u64, MemberId);

    /// Whether a row is part of a burst or a flood.
    fn is_heavy(&self, _: RowId) -> bool {
        false
    }

    /// The rows of some members, in the order in which they fall due.
    fn schedule<'a>(
        &'a self,
        is_ours: &'a dyn Fn(MemberId) -> bool,
    ) -> Box<dyn Iterator<Item = Due> + 'a>;

    fn numbers(self: Arc<Self>) -> Box<dyn Numbers>;

    /// The first row that offers a payment under this id. It may be another payer's if no two share an id.
    fn first_offer(&self, payer: MemberId, id: PaymentId) -> Option<RowId>;

    /// The next row with the same number, or the same payer and id.
    fn next_attempt(&self, _: RowId) -> Option<RowId> {
        None
    }

    fn reaction(&self, offer: RowId) -> Option<Reaction>;

    /// The earliest of a member's pauses in reading its feed that ends after `now_us`.
    fn next_pause_us(&self, _: MemberId, _now_us: u64) -> Option<Range<u64>> {
        None
    }
}

impl dyn Traffic + '_ {
    /// This row, and the later ones with its number or id.
    pub(super) fn attempts(&self, first: RowId) -> impl Iterator<Item = RowId> {
        std::iter::successors(Some(first), |id| self.next_attempt(*id))
    }
}

/// Finds the rows of transfers by their numbers.
pub(super) trait Numbers: Send {
    fn first_attempt(&mut self, client: ClientId, seq: Seq) -> Option<Attempt>;

    /// Frees what it keeps of rows that have been judged.
    fn forget(&mut self, _is_judged: &dyn Fn(RowId) -> bool) {}
}

/// The first row with some number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Attempt {
    Row(RowId),
    /// It is in the log, and has been judged.
    Forgotten,
}
