//! The payment ids of a file's transactions. **They must never change**, or a file that is sent again after an
//! upgrade, or by an earlier release, would be paid again.

use std::collections::{HashMap, HashSet};

use kestrel_types::{AccountId, PaymentId};

use crate::{
    Action, Item, PaymentFile,
    directory::Resolved,
    spreadsheet,
    text::{in_other_alphabets, other_readings},
};

/// So many rows stand for their file where a change would show in most rows, as when a spreadsheet rewrites a column.
pub(crate) const SAMPLED_ROWS_MAX: usize = 32;
/// The first rows of so many paying accounts are sought under each of the member's other accounts.
const MOVED_PAYERS_MAX: usize = 8;

/// Where a transaction's id comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum IdSource {
    /// A UUID, or the id of the offer that it answers.
    #[default]
    Unique,
    /// A `TxId` or a `RtrId`, which its sender may use again on another day.
    Transaction,
    /// This text in the `id` column.
    Column(String),
    /// The message id, and a payment's paying account, payee and reference.
    Payment {
        /// The paying account, as the id has it.
        payer: AccountId,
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
            Self::Column(text) => spreadsheet::survives(text),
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
    pub(crate) fn of_row(
        &mut self,
        message_id: &str,
        from: &Resolved,
        to: &Resolved,
        reference: &str,
    ) -> (PaymentId, IdSource) {
        let (payer, payee) = (from.account_in_id, to.name.clone());
        let id = self.of_payment(message_id, payer, &payee, reference);
        (id, IdSource::Payment { payer, payee, other_payers: from.others.clone() })
    }

    /// `to` is the file's own name for the payee.
    fn of_payment(
        &mut self,
        message_id: &str,
        from: AccountId,
        to: &str,
        reference: &str,
    ) -> PaymentId {
        self.next(&payment_name(message_id, from, to, reference))
    }

    /// Transactions that have the same name are counted off.
    pub(crate) fn next(&mut self, name: &str) -> PaymentId {
        let first = PaymentId::from_name(name);
        match *self.counts.entry(first).and_modify(|count| *count += 1).or_insert(1) {
            1 => first,
            nth => {
                let id = later_id(name, nth);
                self.series.insert(id, first);
                id
            }
        }
    }

    /// One that has counted the rows of `file`.
    pub(crate) fn after(file: &PaymentFile) -> Self {
        let mut ids = Self::default();
        for Item { id, .. } in &file.items {
            *ids.counts.entry(*file.series.get(id).unwrap_or(id)).or_default() += 1;
        }
        ids
    }

    /// The id that one more such payment would get.
    pub(crate) fn peek(
        &self,
        message_id: &str,
        from: AccountId,
        to: &str,
        reference: &str,
    ) -> PaymentId {
        let name = payment_name(message_id, from, to, reference);
        let first = PaymentId::from_name(&name);
        self.counts.get(&first).map_or(first, |count| later_id(&name, count + 1))
    }
}

fn payment_name(message_id: &str, from: AccountId, to: &str, reference: &str) -> String {
    format!("payment\0{message_id}\0{from}\0{to}\0{reference}")
}

fn later_id(name: &str, nth: u32) -> PaymentId {
    PaymentId::from_name(&format!("{name}\0{nth}"))
}

/// Whether the row at this position is one of those that stand for the file.
pub(crate) fn is_sampled(file: &PaymentFile, at: usize) -> bool {
    at.is_multiple_of(file.items.len().div_ceil(SAMPLED_ROWS_MAX))
}

/// Gives what a column's cell may have been before the file was saved. The sample has a cell of each width.
fn former_texts(file: &PaymentFile) -> impl FnMut(usize, &str) -> Vec<String> {
    let mut widths = HashSet::new();
    move |at, text| {
        let mut texts = Vec::new();
        if !widths.contains(&text.len()) || is_sampled(file, at) {
            texts = spreadsheet::former_spellings(text);
            widths.extend(texts.first().map(|_| text.len()));
        }
        texts.extend(other_readings(text));
        texts
    }
}

/// The ids that the file's rows would have had with another payer, in another encoding or before a spreadsheet
/// saved them. Each comes with its row's position. `accounts` are the sender's. A payer that has `begun` the file has not
/// moved, so only a sample of its rows gets other payers.
pub(crate) fn former_ids(
    file: &PaymentFile,
    accounts: &[AccountId],
    begun: &HashSet<AccountId>,
) -> Vec<(usize, PaymentId)> {
    let (mut former, mut texts_of) = (former_made_ids(file, accounts, begun), former_texts(file));
    let mut foreign_ids = 0;
    for (at, item) in file.items.iter().enumerate() {
        let IdSource::Column(text) = &item.origin.source else { continue };
        let mut texts = texts_of(at, text);
        if !text.is_ascii() && (foreign_ids < SAMPLED_ROWS_MAX || is_sampled(file, at)) {
            texts.extend(in_other_alphabets(text));
            foreign_ids += 1;
        }
        former.extend(texts.iter().map(|text| (at, PaymentId::from_name(text))));
    }
    let present = HashSet::<_>::from_iter(file.items.iter().map(|item| item.id));
    former.retain(|(_, id)| !present.contains(id));
    former
}

fn former_made_ids(
    file: &PaymentFile,
    accounts: &[AccountId],
    begun: &HashSet<AccountId>,
) -> Vec<(usize, PaymentId)> {
    let message_id = file.message_id.as_deref().unwrap_or_default();
    let rows = file.items.iter().enumerate().filter_map(|(at, Item { action, origin, .. })| {
        let (Action::Pay { transfer, .. }, IdSource::Payment { payer, payee, other_payers }) =
            (action, &origin.source)
        else {
            return None;
        };
        let reference = transfer.reference.as_deref().filter(|_| !origin.is_reference_structured);
        Some((at, *payer, other_payers, payee, reference.unwrap_or_default()))
    });
    // A row that once had another's payer or reference lengthened that one's series, so those are counted first.
    let (mut ids, mut former, mut payers) = (IdMaker::default(), Vec::new(), HashSet::new());
    for (at, from, _, payee, reference) in rows.clone() {
        former.push((at, ids.of_payment(message_id, from, payee, reference)));
    }
    let mut texts_of = former_texts(file);
    for (at, from, other_payers, payee, reference) in rows {
        let is_sought = !begun.contains(&from) || is_sampled(file, at);
        let mut others = other_payers.clone().filter(|_| is_sought).unwrap_or_default();
        let may_have_moved = other_payers.is_some() || file.format == "csv";
        if may_have_moved && payers.len() < MOVED_PAYERS_MAX && payers.insert(from) {
            others.extend(accounts);
            others.sort_unstable();
            others.dedup();
        }
        for other in others.into_iter().filter(|other| *other != from) {
            former.push((at, ids.of_payment(message_id, other, payee, reference)));
        }
        for reading in texts_of(at, reference) {
            former.push((at, ids.of_payment(message_id, from, payee, &reading)));
        }
    }
    former
}
