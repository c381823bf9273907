//! Batches and answers in which a request is not a message of its own. They take less time to encode and
//! decode, and mean exactly what their rows would.

use kestrel_types::{
    AccountId, Amount, Answer, BATCH_DETAILS_BYTES_MAX, BATCH_REQUESTS_MAX, Height, Identified,
    InvalidPaymentId, MemberId, Operation, PaymentId, Place, Request, Seq, TEXT_BYTES_MAX,
    Transfer,
};
use prost::bytes::Bytes;

use crate::{
    Invalid, answer,
    operation::{BATCH_DETAILS, REQUEST_COUNT, details, text},
    pb::{self, Verdict},
};

const TRANSFER: u8 = 0;
const OFFER: u8 = 1;
const ACCEPT: u8 = 2;
/// These have kinds of their own, so that a release which would ignore their details refuses the batch.
const DETAILED_TRANSFER: u8 = 3;
const DETAILED_OFFER: u8 = 4;
const UNEVEN: Invalid = Invalid("the lengths of the columns do not fit together");

impl pb::Batch {
    /// How many requests it holds, in either form.
    pub fn request_count(&self) -> usize {
        self.requests.len() + self.columns.as_ref().map_or(0, |columns| columns.seq_steps.len())
    }
}

/// Whether columns can hold this operation. If so, it is valid on the wire.
pub fn fits(operation: &Operation) -> bool {
    let id = operation.identified().map(|it| it.id);
    let is_short = |transfer: &Transfer| {
        transfer.reference.as_ref().is_none_or(|it| (1..=TEXT_BYTES_MAX).contains(&it.len()))
    };
    id != Some(PaymentId::default())
        && match operation.without_id_and_details() {
            Operation::Transfer(transfer) => is_short(transfer),
            Operation::Offer { transfer, .. } => id.is_some() && is_short(transfer),
            Operation::Accept { id: offer, .. } => {
                id.is_none() && operation.details().is_none() && *offer != PaymentId::default()
            }
            _ => false,
        }
}

/// The columns of these requests, unless one does not [fit](fits), only some have payment ids, or their
/// creation times differ.
pub fn pack(requests: &[Request]) -> Option<pb::Columns> {
    let column = || Vec::with_capacity(requests.len());
    let (from, to, amount, seq_steps) =
        (column(), column(), column(), Vec::with_capacity(requests.len()));
    let mut all = pb::Columns { from, to, amount, seq_steps, ..Default::default() };
    let (mut last_seq, mut created_s) = (0, None);
    let mut details =
        Vec::with_capacity(requests.iter().map(|it| it.operation.details_bytes()).sum());
    for (nth, Request { seq, operation }) in requests.iter().enumerate() {
        fits(operation).then_some(())?;
        all.seq_steps.push(seq.0.wrapping_sub(std::mem::replace(&mut last_seq, seq.0)) as i64);
        if let Some(it) = operation.identified() {
            (*created_s.get_or_insert(it.created_s) == it.created_s).then_some(())?;
            all.payment_ids.extend(it.id.0);
        }
        match operation.inner() {
            Operation::Transfer(transfer) => all.push_transfer(transfer),
            Operation::Offer { transfer, lifetime_ms } => {
                set_byte(&mut all.kinds, nth, OFFER);
                all.lifetime_ms.push(*lifetime_ms);
                all.push_transfer(transfer);
            }
            Operation::Accept { payer, id } => {
                set_byte(&mut all.kinds, nth, ACCEPT);
                all.payer.push(payer.0);
                all.payment_ids.extend(id.0);
            }
            _ => return None,
        }
        if let Some(own) = operation.details() {
            let is_offer = matches!(operation.inner(), Operation::Offer { .. });
            set_byte(
                &mut all.kinds,
                nth,
                if is_offer { DETAILED_OFFER } else { DETAILED_TRANSFER },
            );
            all.details_lengths.push(own.len() as u32);
            details.extend_from_slice(own);
        }
    }
    all.details = details.into();
    for (bytes, length) in
        [(&mut all.kinds, requests.len()), (&mut all.reference_lengths, all.from.len())]
    {
        bytes.resize(if bytes.is_empty() { 0 } else { length }, 0);
    }
    all.created_s = created_s.unwrap_or_default();
    [0, requests.len() * size_of::<PaymentId>()].contains(&all.payment_ids.len()).then_some(all)
}

/// A column of bytes stays empty for as long as they are all zero.
fn set_byte(column: &mut Vec<u8>, nth: usize, byte: u8) {
    column.resize(nth, 0);
    column.push(byte);
}

impl pb::Columns {
    fn push_transfer(&mut self, transfer: &Transfer) {
        if let Some(reference) = &transfer.reference {
            set_byte(&mut self.reference_lengths, self.from.len(), reference.len() as u8);
            self.references.push_str(reference);
        }
        self.from.push(transfer.from.0);
        self.to.push(transfer.to.0);
        self.amount.push(transfer.amount.0);
    }

    fn check_lengths(&self) -> Result<(), Invalid> {
        let requests = self.seq_steps.len();
        if !(1..=BATCH_REQUESTS_MAX).contains(&requests) {
            return Err(REQUEST_COUNT);
        }
        let is_whole = |length: usize, whole: usize| length == 0 || length == whole;
        is_whole(self.kinds.len(), requests).then_some(()).ok_or(UNEVEN)?;
        if self.kinds.iter().any(|kind| *kind > DETAILED_OFFER) {
            return Err(Invalid("a byte of `kinds` is from 0 to 4"));
        } else if self.details.len() > BATCH_DETAILS_BYTES_MAX {
            return Err(BATCH_DETAILS);
        }
        let count = |kind| self.kinds.iter().filter(|it| **it == kind).count();
        let (offers, accepts) = (count(OFFER) + count(DETAILED_OFFER), count(ACCEPT));
        if offers + accepts > 0 && self.payment_ids.is_empty() {
            return Err(Invalid("offers and accepts need `payment_ids`"));
        }
        let payments = requests - accepts;
        let is_even = [self.from.len(), self.to.len(), self.amount.len()] == [payments; 3]
            && (self.lifetime_ms.len(), self.payer.len()) == (offers, accepts)
            && self.details_lengths.len() == count(DETAILED_TRANSFER) + count(DETAILED_OFFER)
            && is_whole(self.reference_lengths.len(), payments)
            && is_whole(self.payment_ids.len(), requests * size_of::<PaymentId>());
        is_even.then_some(()).ok_or(UNEVEN)
    }
}

/// Checks and converts the requests of a batch, in whichever form it has them.
pub fn requests(
    rows: Vec<pb::Request>,
    columns: Option<&pb::Columns>,
) -> Result<Vec<Request>, Invalid> {
    match columns {
        None => crate::requests(rows),
        Some(columns) if rows.is_empty() => unpack(columns),
        Some(_) => Err(Invalid("a batch has either `requests` or `columns`")),
    }
}

fn unpack(all: &pb::Columns) -> Result<Vec<Request>, Invalid> {
    all.check_lengths()?;
    let (mut references, mut payments) = (all.references.as_str(), 0..);
    let mut next_transfer = || {
        let nth = payments.next().ok_or(UNEVEN)?;
        let reference;
        let length = all.reference_lengths.get(nth).map_or(0, |length| usize::from(*length));
        (reference, references) = references.split_at_checked(length).ok_or(UNEVEN)?;
        Ok::<_, Invalid>(Transfer {
            from: AccountId(all.from[nth]),
            to: AccountId(all.to[nth]),
            amount: Amount(all.amount[nth]),
            reference: (length > 0).then(|| text(reference.into())).transpose()?,
        })
    };
    let (mut lifetimes, mut payers) = (all.lifetime_ms.iter(), all.payer.iter());
    let (mut unread_details, mut details_lengths) =
        (all.details.clone(), all.details_lengths.iter());
    let (mut requests, mut seq) = (Vec::with_capacity(all.seq_steps.len()), 0u64);
    for (nth, step) in all.seq_steps.iter().enumerate() {
        let mut id = all.payment_ids.as_chunks().0.get(nth).copied().map(PaymentId);
        if id == Some(PaymentId::default()) {
            return Err(Invalid(InvalidPaymentId::TEXT));
        }
        let kind = all.kinds.get(nth).copied().unwrap_or(TRANSFER);
        let mut operation = match kind {
            TRANSFER | DETAILED_TRANSFER => Operation::Transfer(next_transfer()?),
            OFFER | DETAILED_OFFER => Operation::Offer {
                transfer: next_transfer()?,
                lifetime_ms: *lifetimes.next().ok_or(UNEVEN)?,
            },
            _ => Operation::Accept {
                payer: MemberId(*payers.next().ok_or(UNEVEN)?),
                id: id.take().ok_or(UNEVEN)?,
            },
        };
        if kind >= DETAILED_TRANSFER {
            let own = details_lengths.next().and_then(|it| take_bytes(&mut unread_details, *it));
            operation = operation.with_details(details(own)?.ok_or(UNEVEN)?);
        }
        if let Some(id) = id {
            operation = Operation::Identified(Box::new(Identified {
                id,
                created_s: all.created_s,
                operation,
            }));
        }
        seq = seq.wrapping_add_signed(*step);
        requests.push(Request { seq: Seq(seq), operation });
    }
    (references.is_empty() && unread_details.is_empty()).then_some(requests).ok_or(UNEVEN)
}

/// Takes so many bytes from the front of a column, without copying them.
pub(crate) fn take_bytes(column: &mut Bytes, length: u32) -> Option<Bytes> {
    (length as usize <= column.len()).then(|| column.split_to(length as usize))
}

/// The run of these answers, if they are final and follow each other in one block.
pub fn pack_answers(answers: &[Answer]) -> Option<pb::AnswerRun> {
    let &Answer::Final(_, first) = answers.first()? else { return None };
    let refusal = |(answer, index): (&Answer, u32)| match *answer {
        Answer::Final(outcome, place) if place == (Place { index, ..first }) => {
            u8::try_from(answer::encode(outcome).1).ok()
        }
        _ => None,
    };
    let refusals = answers.iter().zip(first.index..).map(refusal).collect::<Option<_>>()?;
    Some(pb::AnswerRun { height: first.height.0, first_index: first.index, refusals })
}

/// The answers of a run.
pub fn unpack_answers(run: &pb::AnswerRun) -> Result<Vec<Answer>, Invalid> {
    let end = run.first_index.checked_add(run.refusals.len() as u32);
    let end = end.filter(|_| run.refusals.len() <= BATCH_REQUESTS_MAX).ok_or(REQUEST_COUNT)?;
    let answer = |(refusal, index): (&u8, u32)| {
        let verdict = if *refusal == 0 { Verdict::Settled } else { Verdict::Refused };
        let outcome = answer::decode(verdict, (*refusal).into())?;
        Ok(Answer::Final(outcome, Place { height: Height(run.height), index }))
    };
    run.refusals.iter().zip(run.first_index..end).map(answer).collect()
}

#[cfg(test)]
mod tests {
    use kestrel_types::{DETAILS_BYTES_MAX, Details, HoldId, Outcome, Refusal};

    use super::*;

    fn transfer(reference: Option<&str>) -> Transfer {
        let reference = reference.map(Into::into);
        Transfer { reference, ..Transfer::new(AccountId(1), AccountId(u64::MAX), Amount(3)) }
    }

    fn identified(id: u8, created_s: u32, operation: Operation) -> Operation {
        Operation::Identified(Box::new(Identified {
            id: PaymentId([id; 16]),
            created_s,
            operation,
        }))
    }

    fn numbered(operations: impl IntoIterator<Item = Operation>) -> Vec<Request> {
        let seqs = [u64::MAX, 0, 7, 8].map(Seq).into_iter().cycle();
        seqs.zip(operations).map(|(seq, operation)| Request { seq, operation }).collect()
    }

    fn with_ids() -> [Operation; 4] {
        [
            identified(1, 9, Operation::Transfer(transfer(None))),
            Operation::Accept { payer: MemberId(5), id: PaymentId([2; 16]) },
            identified(3, 9, Operation::Offer { transfer: transfer(Some("é")), lifetime_ms: 60 }),
            identified(4, 9, Operation::Transfer(transfer(Some("b")))),
        ]
    }

    #[test]
    fn whatever_is_packed_comes_back_the_same_and_is_valid_as_rows() {
        let mut kinds = Vec::from(with_ids());
        let long = "x".repeat(TEXT_BYTES_MAX + 1);
        let references = [None, Some(&long[1..]), Some(&long), Some("")];
        kinds.extend(references.map(transfer).map(Operation::Transfer));
        kinds.extend([(1, 10), (0, 9)].map(|(id, at)| identified(id, at, kinds[4].clone())));
        kinds.extend([kinds[2].inner().clone(), identified(1, 9, kinds[1].clone())]);
        kinds.push(Operation::Release(HoldId(1)));
        let (count, mut packed) = (kinds.len(), 0);
        for code in 0..count.pow(3) {
            let requests =
                numbered([1, count, count * count].map(|it| kinds[code / it % count].clone()));
            let Some(columns) = pack(&requests) else { continue };
            assert_eq!(unpack(&columns).unwrap(), requests);
            assert_eq!(
                crate::requests(requests.iter().map(Into::into).collect()).unwrap(),
                requests
            );
            packed += 1;
        }
        // With ids of the first time, with no ids, and with ids of the second time.
        assert_eq!(packed, 4 * 4 * 4 + 2 * 2 * 2 + (2 * 2 * 2 - 1));
    }

    #[test]
    fn columns_that_do_not_fit_together_are_invalid() {
        let damages: [fn(&mut pb::Columns); 16] = [
            |it| *it = pb::Columns::default(),
            |it| it.seq_steps.push(1),
            |it| it.kinds.push(TRANSFER),
            |it| it.kinds[0] = 3,
            |it| it.from.push(1),
            |it| it.to.clear(),
            |it| it.amount.push(1),
            |it| it.lifetime_ms.push(1),
            |it| it.payer.clear(),
            |it| it.payment_ids.push(1),
            |it| it.payment_ids.clear(),
            |it| it.payment_ids[..16].fill(0),
            |it| it.references.push('c'),
            |it| it.reference_lengths.push(0),
            |it| it.reference_lengths = vec![0, 1, 2],
            |it| (it.reference_lengths, it.references) = (vec![65, 0, 0], "x".repeat(65)),
        ];
        for (nth, damage) in damages.into_iter().enumerate() {
            let mut columns = pack(&numbered(with_ids())).unwrap();
            damage(&mut columns);
            assert!(unpack(&columns).is_err(), "damage {nth}");
        }
        let many = numbered(vec![Operation::Transfer(transfer(None)); BATCH_REQUESTS_MAX + 1]);
        assert!(
            unpack(&pack(&many[1..]).unwrap()).is_ok() && unpack(&pack(&many).unwrap()).is_err()
        );
    }

    #[test]
    fn details_survive_in_both_forms_up_to_the_bound_of_a_batch() {
        let details = |length| Details::new(vec![length as u8; length]).unwrap();
        let lengths = [DETAILS_BYTES_MAX, 0, 1, 0];
        let mixed = numbered(
            with_ids().into_iter().zip(lengths).map(|(it, n)| it.with_details(details(n))),
        );
        assert_eq!(unpack(&pack(&mixed).unwrap()).unwrap(), mixed);
        let damages: [fn(&mut pb::Columns); 5] = [
            |it| it.details_lengths.push(1),
            |it| it.details_lengths[1] = 2,
            |it| it.details_lengths[0] = 1,
            |it| it.details_lengths = vec![DETAILS_BYTES_MAX as u32 + 1, 0],
            |it| it.kinds[0] = TRANSFER,
        ];
        for (nth, damage) in damages.into_iter().enumerate() {
            let mut columns = pack(&mixed).unwrap();
            damage(&mut columns);
            assert!(unpack(&columns).is_err(), "damage {nth}");
        }
        assert!(!fits(&with_ids()[1].clone().with_details(details(1))));

        let mut full = vec![mixed[0].clone(); BATCH_DETAILS_BYTES_MAX / DETAILS_BYTES_MAX];
        for expected in [Ok(full.clone()), Err(BATCH_DETAILS)] {
            assert_eq!(unpack(&pack(&full).unwrap()), expected);
            assert_eq!(crate::requests(full.iter().map(Into::into).collect()), expected);
            full.push(mixed[2].clone());
        }
    }

    #[test]
    fn only_final_answers_that_follow_each_other_make_a_run() {
        let outcomes = Refusal::ALL.iter().copied().map(Outcome::Refused).chain([Outcome::Settled]);
        let place = |index| Place { height: Height(8), index };
        let mut answers =
            Vec::from_iter(outcomes.zip(5..).map(|(it, index)| Answer::Final(it, place(index))));
        let run = pack_answers(&answers).unwrap();
        assert_eq!(unpack_answers(&run).unwrap(), answers);
        assert!(unpack_answers(&pb::AnswerRun { first_index: u32::MAX, ..run }).is_err());
        assert_eq!(pack_answers(&[answers[0], Answer::Conflict]), None);
        answers.remove(1);
        assert_eq!(pack_answers(&answers), None);
    }
}
