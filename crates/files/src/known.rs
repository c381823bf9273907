//! The payments that a member's feed has lately shown. This only saves searches, so any of it may be forgotten.

use std::{collections::HashMap, sync::Arc};

use kestrel_types::{Currency, MemberId, PaymentId, Place, TimelineId, Timestamp, Transfer};
use parking_lot::Mutex;

use crate::{labels::Labels, lookup::Payment};

/// So many take about 250 MB.
const AWAITED_MAX: usize = 1 << 19;
/// A payment that was used is kept for a while, for other readers and for answers that are repeated.
const USED_MAX: usize = 1 << 15;

/// A bounded memory of payments.
#[derive(Default)]
pub struct KnownPayments(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    /// Those of which more is likely to be told, such as open offers.
    awaited: HashMap<Key, Arc<Known>>,
    /// The newer first.
    used: [HashMap<Key, Arc<Known>>; 2],
}

/// A recovery may forget a payment, whose id can then be another's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    timeline: u64,
    pub(crate) payer: MemberId,
    pub(crate) id: PaymentId,
}

/// What never changes of a payment.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Known {
    pub(crate) legs: Vec<Transfer>,
    pub(crate) currency: Option<Currency>,
    pub(crate) labels: Labels,
    /// As [`Payment::made`].
    pub(crate) made: Option<(Place, u32, Timestamp)>,
}

impl Key {
    pub(crate) fn new(timeline: TimelineId, payer: MemberId, id: PaymentId) -> Self {
        Self { timeline: timeline.0, payer, id }
    }
}

impl From<&Payment> for Known {
    fn from(payment: &Payment) -> Self {
        let Payment { id, ref legs, currency, ref details, made, .. } = *payment;
        let reference = legs.first().and_then(|it| it.reference.as_deref());
        let shared =
            reference.filter(|_| legs.iter().all(|it| it.reference.as_deref() == reference));
        let labels = Labels::of(Some(id), details.as_ref(), shared);
        Self { legs: legs.clone(), currency, labels, made }
    }
}

impl KnownPayments {
    pub(crate) fn get(&self, key: Key) -> Option<Arc<Known>> {
        let all = self.0.lock();
        [&all.awaited].into_iter().chain(&all.used).find_map(|it| it.get(&key).cloned())
    }

    pub(crate) fn add(&self, key: Key, known: Arc<Known>) {
        let mut all = self.0.lock();
        // Most of them are then offers whose ends no reader has waited for.
        let forgotten =
            (all.awaited.len() == AWAITED_MAX).then(|| std::mem::take(&mut all.awaited));
        all.awaited.insert(key, known);
        drop((all, forgotten));
    }

    /// As [`get`](Self::get), for a payment that is then no longer awaited.
    pub(crate) fn take(&self, key: Key) -> Option<Arc<Known>> {
        let mut all = self.0.lock();
        let Some(known) = all.awaited.remove(&key) else {
            return all.used.iter().find_map(|it| it.get(&key).cloned());
        };
        let forgotten = (all.used[0].len() == USED_MAX).then(|| {
            all.used.swap(0, 1);
            std::mem::take(&mut all.used[0])
        });
        all.used[0].insert(key, known.clone());
        drop((all, forgotten));
        Some(known)
    }
}
