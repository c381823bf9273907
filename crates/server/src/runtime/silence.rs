//! Notices members that leave their offers unanswered, and so lock their payers' money.
//!
//! It goes by the final blocks that this process has seen. Any answer ends a member's silence, so no offer need be
//! remembered.

use std::collections::HashMap;

use kestrel_types::{EventKind, Executed, LedgerEvent, MemberId, OfferEnd, Timestamp};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};

/// Nobody could answer a shorter offer, so it says nothing of its payee.
const LIFETIME_MS_MIN: u32 = 1000;
/// A member is silent once it has answered nothing for this long, or has let this many offers expire.
const SILENT_AFTER_US: u64 = 60_000_000;
const SILENT_AFTER_EXPIRIES: u64 = 3;
/// An offer expires by elapsed time, which the date may trail a little.
const DUE_MARGIN_US: u64 = 100_000;
/// It is reported until this long after the last of those offers was due to expire.
const REPORTED_FOR_US: u64 = 300_000_000;

/// What a member has left unanswered since its last answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unanswered {
    /// The payee, unless the reader has shown no key.
    pub member: Option<MemberId>,
    /// The date of the first such offer.
    pub since: Timestamp,
    /// The date at which the last is due to expire.
    pub until: Timestamp,
    /// How many offers there were.
    pub offers: u64,
    /// How many have expired.
    pub expired: u64,
}

struct Watched {
    unanswered: Unanswered,
    /// When the first of those offers are due, rising. The event of an expiry does not say how long its offer lasted,
    /// so it counts only if one of these can have ended.
    first_due: [Timestamp; SILENT_AFTER_EXPIRIES as usize],
}

impl Watched {
    fn new(member: MemberId, now: Timestamp) -> Self {
        let unanswered =
            Unanswered { member: Some(member), since: now, until: now, offers: 0, expired: 0 };
        Self { unanswered, first_due: [Timestamp(u64::MAX); _] }
    }

    fn note_offer(&mut self, mut due: Timestamp) {
        let own = &mut self.unanswered;
        (own.offers, own.until) = (own.offers + 1, own.until.max(due));
        for first in &mut self.first_due {
            (*first, due) = (due.min(*first), due.max(*first));
        }
    }

    fn note_expiry(&mut self, now: Timestamp) {
        let own = &mut self.unanswered;
        let next = self.first_due.get(own.expired as usize);
        if next.is_none_or(|due| due.0 <= now.0.saturating_add(DUE_MARGIN_US)) {
            own.expired = own.offers.min(own.expired + 1);
        }
    }
}

#[derive(Default)]
pub(crate) struct Silences {
    pub(crate) expired: Counter,
    unanswered: Mutex<HashMap<MemberId, Watched, foldhash::fast::RandomState>>,
}

impl Unanswered {
    fn is_over(&self, now: Timestamp) -> bool {
        now.0 > self.until.0.saturating_add(REPORTED_FOR_US)
    }
}

impl Silences {
    pub(crate) fn note(&self, block: &Executed) {
        if !block.events.is_empty() {
            self.note_events(block.header.time, block.effects.len(), &block.events);
        }
    }

    /// The events from the index `requests` on have no request, and took effect first.
    fn note_events(&self, now: Timestamp, requests: usize, events: &[LedgerEvent]) {
        let all = &mut *self.unanswered.lock();
        let (caused, due) =
            events.split_at(events.partition_point(|it| (it.index as usize) < requests));
        for &LedgerEvent { kind, payee: member, payer, index, .. } in due.iter().chain(caused) {
            match kind {
                EventKind::Offered { lifetime_ms, .. }
                    if lifetime_ms >= LIFETIME_MS_MIN && payer != member =>
                {
                    let own = all.entry(member).or_insert_with(|| Watched::new(member, now));
                    if own.unanswered.is_over(now) {
                        *own = Watched::new(member, now);
                    }
                    own.note_offer(Timestamp(now.0.saturating_add(u64::from(lifetime_ms) * 1000)));
                }
                EventKind::OfferEnded(_, end) => {
                    if end == OfferEnd::Expired {
                        self.expired.inc();
                    }
                    if (index as usize) < requests {
                        all.remove(&member);
                    } else if let Some(own) = all.get_mut(&member) {
                        own.note_expiry(now);
                    }
                }
                _ => {}
            }
        }
    }

    /// The members that are silent, the longest first.
    pub(crate) fn silent(&self, now: Timestamp) -> Vec<Unanswered> {
        let is_silent = |it: &Unanswered| {
            let is_long = now.0.saturating_sub(it.since.0) >= SILENT_AFTER_US;
            (is_long || it.expired >= SILENT_AFTER_EXPIRIES) && !it.is_over(now)
        };
        let mut silent = Vec::from_iter(
            self.unanswered.lock().values().map(|it| it.unanswered).filter(is_silent),
        );
        silent.sort_unstable_by_key(|it| (it.since, it.member));
        silent
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{AccountId, Amount, Currency, PaymentId};

    use super::*;

    const ID: PaymentId = PaymentId([1; 16]);

    fn at(seconds: u64) -> Timestamp {
        Timestamp(seconds * 1_000_000)
    }

    fn note(silences: &Silences, seconds: u64, payee: u64, kind: EventKind) {
        let (payer, payee, reference) = (MemberId(1), MemberId(payee), Default::default());
        let (from, to, amount, currency) = (AccountId(1), AccountId(2), Amount(3), Currency::EUR);
        let event =
            LedgerEvent { index: 0, kind, payer, payee, from, to, amount, currency, reference };
        let is_caused = kind != EventKind::OfferEnded(ID, OfferEnd::Expired);
        silences.note_events(at(seconds), is_caused.into(), &[event]);
    }

    #[test]
    fn a_member_is_silent_from_a_minute_after_an_offer_until_it_answers_or_the_offers_are_long_over()
     {
        let silences = Silences::default();
        let silent = |seconds| {
            Vec::from_iter(silences.silent(at(seconds)).iter().map(|it| it.member.unwrap().0))
        };
        for (payee, lifetime_ms) in
            [(1, 20_000), (2, 3_600_000), (3, 20_000), (4, 999), (5, 3_600_000)]
        {
            note(&silences, 0, payee, EventKind::Offered { id: ID, lifetime_ms });
        }
        assert_eq!(
            [59, 60, 320, 321].map(silent),
            [vec![], vec![2, 3, 5], vec![2, 3, 5], vec![2, 5]]
        );
        note(&silences, 400, 2, EventKind::OfferEnded(ID, OfferEnd::Accepted));
        note(&silences, 400, 3, EventKind::Offered { id: ID, lifetime_ms: 1000 });
        assert_eq!(silent(401), [5]);
    }

    #[test]
    fn the_expiries_of_short_offers_are_not_taken_for_those_of_long_ones() {
        let silences = Silences::default();
        for lifetime_ms in [30_000, 2000, 20_000, 1, 1, 1] {
            note(&silences, 0, 2, EventKind::Offered { id: ID, lifetime_ms });
        }
        for (seconds, silent) in [(0, 0), (2, 0), (2, 0), (2, 0), (20, 0), (30, 1)] {
            note(&silences, seconds, 2, EventKind::OfferEnded(ID, OfferEnd::Expired));
            assert_eq!(silences.silent(at(seconds)).len(), silent);
        }
    }

    #[test]
    fn three_expiries_in_a_row_are_silence_at_once() {
        let silences = Silences::default();
        for nth in 1..=3 {
            note(&silences, 0, 2, EventKind::Offered { id: ID, lifetime_ms: 1000 });
            note(&silences, 1, 2, EventKind::OfferEnded(ID, OfferEnd::Expired));
            assert_eq!(silences.silent(at(1)).len(), nth / 3);
        }
        assert_eq!(silences.expired.get(), 3);
    }
}
