//! The one lookup of a payment. Each member has its own ids, so a payment is named by its payer and its id together.

use std::time::Instant;

use kestrel_client::{
    Client, Credit, Error, FeedEntry, FeedEvent, FoundPayments, Freshness, PaymentSearch,
};
use kestrel_types::{
    Currency, Details, EventKind, Height, MemberId, Operation, Outcome, PaymentId, Place,
    Timestamp, Transfer,
};

use crate::{Status, send::is_of_late_offer};

/// What the member's feed shows of a payment from or to it.
#[derive(Clone, Debug)]
pub(crate) struct Payment {
    pub(crate) payer: MemberId,
    pub(crate) id: PaymentId,
    /// The ledger names it to the payer only for a return, and once an offer has ended.
    pub(crate) payee: Option<MemberId>,
    pub(crate) kind: Kind,
    pub(crate) status: Status,
    /// Those of its transfers that the member is shown. An offer that came too late to be made has none.
    pub(crate) legs: Vec<Transfer>,
    pub(crate) currency: Option<Currency>,
    pub(crate) details: Option<Details>,
    /// Where and when it was made, and its first leg that the member is shown. It is `None` if only an offer's end
    /// was seen.
    pub(crate) made: Option<(Place, u32, Timestamp)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Transfer,
    Offer,
    Return,
}

/// How much of a payment a lookup must read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// What it asked for. Its status may be out of date.
    Terms,
    /// Also the end of an offer, if that has ended.
    End,
}

impl Payment {
    /// Each mention of a payment with an id in a part of the member's feed. An offer's end follows the offer.
    pub(crate) fn among<'a>(
        member: MemberId,
        entries: &'a [FeedEntry],
        events: &'a [FeedEvent],
    ) -> impl Iterator<Item = Self> + 'a {
        let of_entry = move |it: &FeedEntry| match it.sent {
            Some(_) => Self::sent(it),
            None => Self::received(member, it),
        };
        entries.iter().filter_map(of_entry).chain(events.iter().filter_map(Self::offered))
    }

    /// The member's own acceptance has no id, and is shown by the offer's end.
    fn sent(entry: &FeedEntry) -> Option<Self> {
        let (sent, place) = (entry.sent.as_ref()?, entry.place);
        let operation = &sent.request.operation;
        let (id, is_late) = (operation.payment_id()?, is_of_late_offer(operation));
        let (kind, legs, payee) = match operation.inner() {
            _ if is_late => (Kind::Offer, &[][..], None),
            Operation::Offer { .. } => (Kind::Offer, operation.transfers(), None),
            Operation::Return(it) => (Kind::Return, operation.payments(), Some(it.payer)),
            _ => {
                let is_to_itself = entry.received.len() == operation.payments().len();
                (Kind::Transfer, operation.payments(), is_to_itself.then_some(sent.member))
            }
        };
        let status = match sent.outcome {
            _ if is_late => Status::late(place),
            // Any other claim is no payment, and nor is a notice or a hold.
            _ if legs.iter().all(|it| it.amount.0 == 0) => return None,
            Outcome::Refused(why) => Status::Refused(place, why),
            _ if kind == Kind::Offer => Status::Offered(place),
            _ => Status::Settled(place),
        };
        Some(Self {
            payer: sent.member,
            id,
            payee,
            kind,
            status,
            legs: legs.to_vec(),
            currency: operation.stated_currency(),
            details: operation.details().cloned(),
            made: Some((place, 0, entry.time)),
        })
    }

    fn received(member: MemberId, entry: &FeedEntry) -> Option<Self> {
        let first = entry.received.first()?;
        let leg = |it: &Credit| {
            let reference = it.reference.as_deref().map(Box::from);
            Some(Transfer { from: it.from?, to: it.to, amount: it.amount, reference })
        };
        Some(Self {
            payer: first.payer?,
            id: first.payment_id?,
            payee: Some(member),
            kind: if first.returns.is_some() { Kind::Return } else { Kind::Transfer },
            status: Status::Settled(entry.place),
            legs: entry.received.iter().map(leg).collect::<Option<_>>()?,
            currency: None,
            details: first.details.clone(),
            made: Some((entry.place, first.leg, entry.time)),
        })
    }

    fn offered(&FeedEvent { place, time, ref event, ref details }: &FeedEvent) -> Option<Self> {
        let (id, status, made) = match event.kind {
            EventKind::Offered { id, .. } => (id, Status::Offered(place), Some((place, 0, time))),
            EventKind::OfferEnded(id, end) => (id, Status::of_end(end, place), None),
            _ => return None,
        };
        Some(Self {
            payer: event.payer,
            id,
            payee: Some(event.payee),
            kind: Kind::Offer,
            status,
            legs: vec![event.payment().transfer],
            currency: Some(event.currency),
            details: details.clone(),
            made,
        })
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(self.status, Status::Offered(_))
    }
}

/// The payments that have one id, with at most one for each payer.
pub(crate) struct Found {
    member: MemberId,
    id: PaymentId,
    payer: Option<MemberId>,
    pub(crate) payments: Vec<Payment>,
    /// The first retained height, if older history may have had more.
    pub(crate) truncated_before: Option<Height>,
}

impl Found {
    pub(crate) fn none(client: &Client, id: PaymentId, payer: Option<MemberId>) -> Self {
        let member = client.identity().member;
        Self { member, id, payer, payments: Vec::new(), truncated_before: None }
    }

    /// Searches for the payments with this id, of one `payer` or of any.
    ///
    /// The other party can add any number of notices and returns to a payment. A payment comes before them all, so
    /// the first page of a named payer takes notices, which fill it and end the search there.
    pub(crate) async fn search(
        client: &Client,
        id: PaymentId,
        payer: Option<MemberId>,
        need: Need,
    ) -> Result<Self, Error> {
        let mut found = Self::none(client, id, payer);
        let mut search = found.first_page();
        loop {
            let (page, rest) = client.find_page(&search, Freshness::Session).await?;
            found.add(&page);
            let is_enough = |it: &Payment| need == Need::Terms || !it.is_open();
            match rest.filter(|_| payer.is_none() || !found.payments.iter().any(is_enough)) {
                Some(rest) => search = rest.without_notices(),
                None => return Ok(found),
            }
        }
    }

    /// These searches lie on the way of answers, returns and the stream, which must go on while an observer is down.
    pub(crate) fn first_page(&self) -> PaymentSearch {
        let search = PaymentSearch::by_id(self.id).without_waiting_for_archive();
        self.payer.into_iter().fold(search, |it, payer| it.sent_by(payer).with_notices())
    }

    /// A search also gives a payment's returns, which are other members' payments and may have the same id.
    pub(crate) fn add(&mut self, page: &FoundPayments) {
        self.truncated_before = self.truncated_before.or(page.truncated_before);
        for seen in Payment::among(self.member, &page.entries, &page.events) {
            if seen.id != self.id || self.payer.is_some_and(|it| it != seen.payer) {
                continue;
            }
            match self.payments.iter_mut().find(|it| it.payer == seen.payer) {
                Some(it) => {
                    (it.status, it.payee, it.currency) = (seen.status, seen.payee, seen.currency);
                }
                None => self.payments.push(seen),
            }
        }
    }
}

/// Brings a client's session up to date. Another process of the member may have been shown what this one has not.
#[derive(Default)]
pub(crate) struct Barrier(tokio::sync::Mutex<Option<(Instant, Result<(), Error>)>>);

impl Barrier {
    /// Later reads of the session include all that anybody was told before `asked_at`. Callers share one trip.
    pub(crate) async fn pass(&self, client: &Client, asked_at: Instant) -> Result<(), Error> {
        let mut last = self.0.lock().await;
        if let Some((_, passed)) = last.as_ref().filter(|(begun_at, _)| *begun_at > asked_at) {
            return passed.clone();
        }
        let begun_at = Instant::now();
        let read = Box::pin(client.member(client.identity().member, Freshness::Linearizable));
        last.insert((begun_at, read.await.map(drop))).1.clone()
    }
}
