//! The payment ids of a file's transactions. **They must never change**, or a file that is sent again after an
//! upgrade, or by an earlier release, would be paid again.

use std::collections::HashMap;

use kestrel_client::Subject;
use kestrel_types::{AccountId, NoticeKind, PaymentId};

use crate::directory::Resolved;

/// Where a transaction's id comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum IdSource {
    /// A UUID, or the id of the offer that it answers.
    #[default]
    Unique,
    /// A `TxId` or a `RtrId`, which its sender may use again on another day.
    Transaction,
    /// Any other text in the `id` column.
    Column,
    /// The file's name, and a payment's paying account, payee and reference, or the payment that is returned.
    Made,
}

impl IdSource {
    pub(crate) fn is_made(&self) -> bool {
        *self == Self::Made
    }
}

/// Makes the ids of transactions that bring none.
///
/// An id does not depend on the amount, so a changed amount is a conflict. It depends on the position only among
/// transactions with the same payer, payee and reference.
#[derive(Default)]
pub(crate) struct IdMaker {
    counts: HashMap<PaymentId, u32>,
}

impl IdMaker {
    pub(crate) fn of_row(
        &mut self,
        message_id: &str,
        from: &Resolved,
        to: &Resolved,
        reference: &str,
    ) -> (PaymentId, IdSource) {
        self.next(&row_name(message_id, from.account_in_id, &to.name, reference))
    }

    /// Transactions that have the same name are counted off.
    pub(crate) fn next(&mut self, name: &str) -> (PaymentId, IdSource) {
        let first = PaymentId::from_name(name);
        let id = match *self.counts.entry(first).and_modify(|count| *count += 1).or_insert(1) {
            1 => first,
            nth => PaymentId::from_name(&format!("{name}\0{nth}")),
        };
        (id, IdSource::Made)
    }
}

/// What the id of a payment that brings none is made from. `payee` is the file's own name for that.
pub(crate) fn row_name(message_id: &str, payer: AccountId, payee: &str, reference: &str) -> String {
    format!("payment\0{message_id}\0{payer}\0{payee}\0{reference}")
}

/// The id that a `TxId` stands for, unless there is a UETR beside it.
pub(crate) fn of_transaction(name: &str) -> Option<PaymentId> {
    (name != "NOTPROVIDED").then(|| Subject::Payment.message_id(name))
}

/// The id of a payment's return that has this `RtrId`.
pub(crate) fn of_return(payment: PaymentId, name: &str) -> PaymentId {
    Subject::Return(payment).message_id(name)
}

/// The id of a recall or a refusal that has this name.
pub(crate) fn of_notice(kind: NoticeKind, payment: PaymentId, name: &str) -> PaymentId {
    Subject::Notice(kind, payment).message_id(name)
}

/// The ids under which other ways in would send a transaction. [`Subject`] says why there are several.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Aliases {
    pub(crate) subject: Subject,
    /// Those to claim before it is sent.
    pub(crate) claimed: Vec<PaymentId>,
    /// The one that is only looked up. A text names a return or a notice only within its payment, so a claim on its bare
    /// id could bar another instruction.
    pub(crate) sought: Option<PaymentId>,
}

impl Aliases {
    /// Those of a transaction that has this `name`, and is sent under `own`.
    pub(crate) fn of(subject: Subject, name: Option<&str>, own: PaymentId) -> Self {
        let Some(name) = name else { return Self::default() };
        let mut claimed = subject.ids(name);
        let is_local = subject != Subject::Payment && name.parse::<PaymentId>().is_err();
        let sought = is_local.then(|| claimed.remove(0));
        claimed.extend(is_local.then(|| subject.alias_of_hash(name)));
        claimed.retain(|it| *it != own);
        claimed.shrink_to_fit();
        Self { subject, claimed, sought }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = PaymentId> {
        self.claimed.iter().copied().chain(self.sought)
    }
}
