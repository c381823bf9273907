//! How much of each payment has been returned. A payment that never was has no row, unless a cut has voided it.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kestrel_types::{AccountId, Amount, MemberId, PaymentId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    rows::leaf,
    storage::{Index, Row, Slot},
};

/// Names a payment. The date tells it from a later one under the same id, and sorts the oldest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ReturnedPayment {
    pub(crate) date: Timestamp,
    /// The member that was paid, and so returns it.
    pub(crate) payee: MemberId,
    /// The accounts of its returns.
    pub(crate) from: AccountId,
    pub(crate) to: AccountId,
    pub(crate) id: PaymentId,
}

impl ReturnedPayment {
    /// Names the row which says that a recovery's cut has undone a payment. No return's row has that name, since
    /// a return's two accounts differ.
    pub(crate) fn voided(date: Timestamp, (payer, id): (MemberId, PaymentId)) -> Self {
        Self { date, payee: payer, from: AccountId(0), to: AccountId(0), id }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ReturnRow {
    pub(crate) payment: ReturnedPayment,
    /// The sum of its returns.
    pub(crate) returned: Amount,
}

impl Row for ReturnRow {
    type Key = ReturnedPayment;
    type Index = ReturnIndex;
    type Leaf = [u8; 64];

    fn blank() -> Self {
        Self::default()
    }

    fn key(&self) -> ReturnedPayment {
        self.payment
    }

    fn leaf(&self) -> Self::Leaf {
        let ReturnedPayment { date, payee, from, to, id } = self.payment;
        leaf([date.0, payee.0, from.0, to.0, self.returned.0], &id.0)
    }
}

#[derive(Default)]
pub(crate) struct ReturnIndex {
    pub(crate) by_date: BTreeMap<ReturnedPayment, Slot>,
    counts: HashMap<MemberId, usize>,
}

impl ReturnIndex {
    /// How many of the payments this member has returned.
    pub(crate) fn count(&self, payee: MemberId) -> usize {
        self.counts.get(&payee).copied().unwrap_or(0)
    }
}

impl Index<ReturnedPayment> for ReturnIndex {
    fn insert(&mut self, payment: ReturnedPayment, slot: Slot) {
        let is_new = self.by_date.insert(payment, slot).is_none();
        *self.counts.entry(payment.payee).or_default() += usize::from(is_new);
    }

    fn remove(&mut self, payment: ReturnedPayment, _: Slot) {
        let was_there = self.by_date.remove(&payment).is_some();
        *self.counts.entry(payment.payee).or_default() -= usize::from(was_there);
    }
}
