//! The offers that a member's feed has lately shown. This only saves searches, so any of it may be forgotten.

use std::{collections::HashMap, sync::Arc};

use kestrel_types::{Amount, Currency, MemberId, PaymentId, TimelineId};
use parking_lot::Mutex;

use crate::Names;

/// So many take about 200 MB.
const OPEN_MAX: usize = 1 << 19;
/// An offer that has ended is kept for a while, for other readers and for answers that are repeated.
const ENDED_MAX: usize = 1 << 15;

/// A bounded memory of offers.
#[derive(Default)]
pub struct KnownOffers(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    open: HashMap<Key, Arc<Offer>>,
    /// The newer first.
    ended: [HashMap<Key, Arc<Offer>>; 2],
}

/// A recovery may forget an offer, whose id can then be another's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    pub(crate) timeline: u64,
    pub(crate) payer: MemberId,
    pub(crate) id: PaymentId,
    /// Whether it is known as its payee knows it. A member may offer to itself.
    pub(crate) is_incoming: bool,
}

pub(crate) struct Offer {
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) reference: Option<Box<str>>,
    pub(crate) labels: Labels,
}

/// What the member's own systems call a payment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Labels {
    /// That of the message which made it, or which told of it.
    pub(crate) message_id: Option<String>,
    pub(crate) names: Names,
}

impl Key {
    pub(crate) fn incoming(timeline: TimelineId, payer: MemberId, id: PaymentId) -> Self {
        Self { timeline: timeline.0, payer, id, is_incoming: true }
    }
}

impl KnownOffers {
    pub(crate) fn get(&self, key: Key) -> Option<Arc<Offer>> {
        let all = self.0.lock();
        [&all.open].into_iter().chain(&all.ended).find_map(|it| it.get(&key).cloned())
    }

    pub(crate) fn add(&self, key: Key, offer: Offer) {
        let mut all = self.0.lock();
        // Most of them are then offers whose ends no reader has waited for.
        let forgotten = (all.open.len() == OPEN_MAX).then(|| std::mem::take(&mut all.open));
        all.open.insert(key, Arc::new(offer));
        drop((all, forgotten));
    }

    /// As [`get`](Self::get), for an offer that has ended.
    pub(crate) fn end(&self, key: Key) -> Option<Arc<Offer>> {
        let mut all = self.0.lock();
        let Some(offer) = all.open.remove(&key) else {
            return all.ended.iter().find_map(|it| it.get(&key).cloned());
        };
        let forgotten = (all.ended[0].len() == ENDED_MAX).then(|| {
            all.ended.swap(0, 1);
            std::mem::take(&mut all.ended[0])
        });
        all.ended[0].insert(key, offer.clone());
        drop((all, forgotten));
        Some(offer)
    }
}
