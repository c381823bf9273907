//! The payment ids of a file's transactions. **They must never change**, or a file that is sent again after an
//! upgrade, or by an earlier release, would be paid again.

use std::collections::{HashMap, HashSet};

use kestrel_types::{AccountId, PaymentId};

use crate::{Action, Item, PaymentFile, text::other_readings};

/// So many rows of a file are sought with every number of zeros before their ids. A spreadsheet strips a whole column.
const PADDED_ROWS_MAX: usize = 32;
const PADDED_DIGITS_MAX: usize = 20;
/// The first rows of so many paying accounts are sought under each of the member's other accounts.
const MOVED_PAYERS_MAX: usize = 8;

/// Where a transaction's id comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum IdSource {
    /// A UUID, a `RtrId`, or the id of the offer that it answers.
    #[default]
    Unique,
    /// A `TxId`, which its sender may use again on another day.
    Transaction,
    /// This text in the `id` column.
    Column(String),
    /// The message id, and a payment's paying account, payee and reference.
    Payment {
        /// The file's own name for the payee.
        payee: String,
        /// If the directory chose the paying account: those that an earlier directory is likely to have chosen.
        other_payers: Option<Vec<AccountId>>,
    },
    /// The message id, and the payment that is returned.
    Return,
}

impl IdSource {
    /// Whether the id follows from the message id.
    pub(crate) fn is_made(&self) -> bool {
        matches!(self, Self::Payment { .. } | Self::Return)
    }

    /// Whether the id survives any edit of the file. A spreadsheet rewrites what it takes for a number or a date.
    pub(crate) fn is_stable(&self) -> bool {
        match self {
            Self::Column(text) => {
                text.contains(char::is_alphabetic)
                    || text.parse::<u32>().is_ok_and(|number| number.to_string() == *text)
            }
            other => !other.is_made(),
        }
    }
}

/// Makes the ids of transactions that bring none.
///
/// An id does not depend on the amount, so a changed amount is a conflict. It depends on the position only among
/// transactions with the same payer, payee and reference.
#[derive(Default)]
pub(crate) struct IdMaker {
    counts: HashMap<PaymentId, u32>,
    pub(crate) series: HashMap<PaymentId, PaymentId>,
}

impl IdMaker {
    /// `to` is the file's own name for the payee.
    pub(crate) fn of_payment(
        &mut self,
        message_id: &str,
        from: AccountId,
        to: &str,
        reference: &str,
    ) -> PaymentId {
        self.next(&format!("payment\0{message_id}\0{from}\0{to}\0{reference}"))
    }

    /// Transactions that have the same name are counted off.
    pub(crate) fn next(&mut self, name: &str) -> PaymentId {
        let first = PaymentId::from_name(name);
        match *self.counts.entry(first).and_modify(|count| *count += 1).or_insert(1) {
            1 => first,
            nth => {
                let id = PaymentId::from_name(&format!("{name}\0{nth}"));
                self.series.insert(id, first);
                id
            }
        }
    }
}

/// The ids that the file's rows would have had with another directory, in another encoding, before a spreadsheet
/// saved them or before the message was renamed. Each comes with its row's position. `accounts` are the sender's.
pub(crate) fn former_ids(file: &PaymentFile, accounts: &[AccountId]) -> Vec<(usize, PaymentId)> {
    let mut former = former_made_ids(file, accounts);
    let step = file.items.len().div_ceil(PADDED_ROWS_MAX);
    let mut widths = HashSet::new();
    for (at, item) in file.items.iter().enumerate() {
        let IdSource::Column(text) = &item.origin.source else { continue };
        let mut texts = other_readings(text);
        if let Ok(number) = text.parse::<u64>()
            && (widths.insert(text.len()) || at % step == 0)
        {
            let shortest = number.to_string().len();
            texts.extend((shortest..=PADDED_DIGITS_MAX).map(|width| format!("{number:0width$}")));
        }
        former.extend(texts.iter().map(|text| (at, PaymentId::from_name(text))));
    }
    let present = HashSet::<_>::from_iter(file.items.iter().map(|item| item.id));
    former.retain(|(_, id)| !present.contains(id));
    former
}

fn former_made_ids(file: &PaymentFile, accounts: &[AccountId]) -> Vec<(usize, PaymentId)> {
    let message_id = file.message_id.as_deref().unwrap_or_default();
    let rows = file.items.iter().enumerate().filter_map(|(at, Item { action, origin, .. })| {
        let (Action::Pay { transfer, .. }, IdSource::Payment { payee, other_payers }) =
            (action, &origin.source)
        else {
            return None;
        };
        let reference = transfer.reference.as_deref().filter(|_| !origin.is_reference_structured);
        Some((at, transfer.from, other_payers, payee, reference.unwrap_or_default()))
    });
    // A row that once had another's payer or reference lengthened that one's series, so those are counted first.
    let (mut ids, mut former, mut payers) = (IdMaker::default(), Vec::new(), HashSet::new());
    for (at, from, _, payee, reference) in rows.clone() {
        former.push((at, ids.of_payment(message_id, from, payee, reference)));
    }
    for (at, from, other_payers, payee, reference) in rows {
        let mut others = other_payers.clone().unwrap_or_default();
        if other_payers.is_some() && payers.len() < MOVED_PAYERS_MAX && payers.insert(from) {
            others.extend(accounts);
            others.sort_unstable();
            others.dedup();
        }
        for other in others.into_iter().filter(|other| *other != from) {
            former.push((at, ids.of_payment(message_id, other, payee, reference)));
        }
        for reading in other_readings(reference) {
            former.push((at, ids.of_payment(message_id, from, payee, &reading)));
        }
    }
    former
}
