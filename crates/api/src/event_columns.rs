//! The events of a feed's page, with a column for each field. They take half the bytes of their rows, and no
//! allocation of their own.

use std::iter;

use kestrel_types::{
    AccountId, Amount, Details, EventKind, Height, LedgerEvent, MemberId, OfferEnd, PaymentId,
    Reference, Timestamp,
};
use prost::bytes::Bytes;

use crate::{
    Invalid,
    columns::take_bytes,
    operation::{currency, details, reason},
    pb,
};

const UNEVEN: Invalid = Invalid("the lengths of the columns of events do not fit together");

/// An event, with the height and the time of its block, and with its details if it makes an offer.
pub type Placed = (Height, Timestamp, LedgerEvent, Option<Details>);

impl pb::EventColumns {
    /// Empty columns with room for so many events.
    pub fn with_capacity(events: usize) -> Self {
        let column = || Vec::with_capacity(events);
        Self {
            index: Vec::with_capacity(events),
            kinds: Vec::with_capacity(events),
            payer: column(),
            payee: column(),
            from: column(),
            to: column(),
            amount: column(),
            currencies: String::with_capacity(3 * events),
            references: String::with_capacity(32 * events),
            reference_lengths: Vec::with_capacity(events),
            payment_ids: Vec::with_capacity(size_of::<PaymentId>() * events),
            ..Self::default()
        }
    }

    /// Appends an event, and says so, if it is about an offer.
    #[must_use]
    pub fn push(
        &mut self,
        height: Height,
        time: Timestamp,
        event: &LedgerEvent,
        details: Option<&Details>,
    ) -> bool {
        let Some(id) = event.kind.payment_id() else { return false };
        match self.counts.last_mut() {
            Some(count) if self.heights.last() == Some(&height.0) => *count += 1,
            _ => {
                self.heights.push(height.0);
                self.time_us.push(time.0);
                self.counts.push(1);
            }
        }
        match event.kind {
            EventKind::Offered { lifetime_ms, .. } => {
                if details.is_some() || !self.details_lengths.is_empty() {
                    let details = details.map_or(&[][..], |it| it);
                    self.details_lengths.resize(self.lifetime_ms.len(), 0);
                    self.details_lengths.push(details.len() as u32);
                    self.details.extend_from_slice(details);
                }
                self.lifetime_ms.push(lifetime_ms);
            }
            EventKind::OfferEnded(_, OfferEnd::Rejected(reason)) => {
                self.reasons.extend(reason.code().into_iter().map(char::from));
            }
            _ => {}
        }
        self.index.push(event.index);
        self.kinds.push(pb::EventKind::from(event.kind) as u8);
        self.payer.push(event.payer.0);
        self.payee.push(event.payee.0);
        self.from.push(event.from.0);
        self.to.push(event.to.0);
        self.amount.push(event.amount.0);
        self.currencies.extend(event.currency.letters().into_iter().map(char::from));
        self.references.push_str(event.reference.text().unwrap_or_default());
        self.reference_lengths.push(event.reference.as_bytes().len() as u8);
        self.payment_ids.extend_from_slice(&id.0);
        true
    }

    /// Checks and converts the events. Their details share one buffer, which is not copied.
    pub fn into_events(mut self) -> Result<Vec<Placed>, Invalid> {
        self.check_lengths()?;
        let mut unread_details = Bytes::from(std::mem::take(&mut self.details));
        let (mut details_lengths, mut events) =
            (self.details_lengths.iter(), Vec::with_capacity(self.kinds.len()));
        let blocks = self.heights.iter().zip(&self.time_us).zip(&self.counts);
        let blocks = blocks.flat_map(|(block, count)| iter::repeat_n(block, *count as usize));
        let (mut references, mut reasons) = (&*self.references, &*self.reasons);
        let (mut currencies, mut lifetimes) = (&*self.currencies, self.lifetime_ms.iter());
        for (nth, (height, time)) in blocks.enumerate() {
            let mut own_details = None;
            let id = PaymentId(self.payment_ids.as_chunks().0[nth]);
            let ended = |end| EventKind::OfferEnded(id, end);
            let kind = match pb::EventKind::try_from(i32::from(self.kinds[nth])) {
                Ok(pb::EventKind::Offered) => {
                    if let Some(length) = details_lengths.next() {
                        own_details = Some(take_bytes(&mut unread_details, *length).ok_or(UNEVEN)?);
                    }
                    EventKind::Offered { id, lifetime_ms: *lifetimes.next().ok_or(UNEVEN)? }
                }
                Ok(pb::EventKind::Accepted) => ended(OfferEnd::Accepted),
                Ok(pb::EventKind::Rejected) => {
                    ended(OfferEnd::Rejected(reason(take(&mut reasons, 4)?)?))
                }
                Ok(pb::EventKind::Expired) => ended(OfferEnd::Expired),
                Ok(pb::EventKind::Cancelled) => ended(OfferEnd::Cancelled),
                _ => return Err(Invalid("columns hold only the events of offers")),
            };
            let reference = take(&mut references, self.reference_lengths[nth].into())?;
            let event = LedgerEvent {
                index: self.index[nth],
                kind,
                payer: MemberId(self.payer[nth]),
                payee: MemberId(self.payee[nth]),
                from: AccountId(self.from[nth]),
                to: AccountId(self.to[nth]),
                amount: Amount(self.amount[nth]),
                currency: currency(take(&mut currencies, 3)?)?,
                reference: Reference::new(Some(reference)),
            };
            events.push((Height(*height), Timestamp(*time), event, details(own_details)?));
        }
        unread_details.is_empty().then_some(events).ok_or(UNEVEN)
    }

    fn check_lengths(&self) -> Result<(), Invalid> {
        let events = self.kinds.len();
        let numbers = [&self.payer, &self.payee, &self.from, &self.to, &self.amount];
        let is_even = numbers.iter().all(|column| column.len() == events)
            && [self.index.len(), self.reference_lengths.len()] == [events; 2]
            && [0, self.lifetime_ms.len()].contains(&self.details_lengths.len())
            && self.payment_ids.len() == events * size_of::<PaymentId>()
            && [self.time_us.len(), self.counts.len()] == [self.heights.len(); 2]
            && self.counts.iter().map(|it| u64::from(*it)).sum::<u64>() == events as u64;
        is_even.then_some(()).ok_or(UNEVEN)
    }
}

fn take<'a>(text: &mut &'a str, bytes: usize) -> Result<&'a str, Invalid> {
    let first;
    (first, *text) = text.split_at_checked(bytes).ok_or(UNEVEN)?;
    Ok(first)
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Currency, HoldId};

    use super::*;

    fn event(nth: u32, kind: EventKind) -> Placed {
        let event = LedgerEvent {
            index: nth,
            kind,
            payer: MemberId(1),
            payee: MemberId(2),
            from: AccountId(3),
            to: AccountId(4),
            amount: Amount(nth.into()),
            currency: Currency::EUR,
            reference: Reference::new(Some(&"é".repeat(nth as usize))),
        };
        let details = (nth == 5).then(|| Details::new(&b"for the payee"[..]).unwrap()).flatten();
        (Height((nth / 2).into()), Timestamp((nth / 2 * 7).into()), event, details)
    }

    fn read(columns: &pb::EventColumns) -> Result<Vec<Placed>, Invalid> {
        columns.clone().into_events()
    }

    #[test]
    fn every_event_of_an_offer_survives_and_uneven_columns_are_invalid() {
        let (id, rejected) = (PaymentId([9; 16]), OfferEnd::Rejected("AC04".parse().unwrap()));
        let ends = [OfferEnd::Accepted, rejected, OfferEnd::Expired, OfferEnd::Cancelled];
        let kinds = ends.map(|end| EventKind::OfferEnded(id, end)).into_iter();
        let kinds = kinds.chain([EventKind::Offered { id, lifetime_ms: 8 }; 3]);
        let events = Vec::from_iter((0..).zip(kinds).map(|(nth, kind)| event(nth, kind)));
        let mut columns = pb::EventColumns::default();
        let mut push = |(height, time, event, details): &Placed| {
            columns.push(*height, *time, event, details.as_ref())
        };
        assert!(!push(&event(0, EventKind::HoldExpired(HoldId(1)))));
        assert!(events.iter().all(push));
        assert_eq!(read(&columns), Ok(events));

        let cuts: [fn(&mut pb::EventColumns); _] = [
            |it| it.counts[0] = u32::MAX,
            |it| it.time_us.clear(),
            |it| it.payee.clear(),
            |it| it.payment_ids.clear(),
            |it| it.lifetime_ms.clear(),
            |it| it.reasons.clear(),
            |it| it.details.push(1),
            |it| it.details_lengths[2] = 1,
            |it| it.details_lengths.push(0),
            |it| it.reference_lengths[1] = 1,
        ];
        for cut in cuts {
            let mut columns = columns.clone();
            cut(&mut columns);
            assert_eq!(read(&columns), Err(UNEVEN));
        }
    }
}
