//! A member's feed as messages: what it is offered or paid, and how each payment from or to it has ended.

use std::{io, sync::Arc};

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{
    Client, Error, FeedEntry, FeedEvent, FeedNotice, FeedPage, Freshness, PaymentSearch,
};
use kestrel_types::{self as types, DayClose, EventKind, Operation, Place, Timestamp};

use super::{Incoming, incoming::Currencies, json, notice, outcome::Outcome, xml::Layout};
use crate::{
    Directory, KnownOffers, Status,
    offers::{Key, Labels, Offer},
};

/// The most searches at once. It leaves the rest of the member's quota to its other work.
const SEARCHES_MAX: usize = 4;

/// Turns the pages of one reader into messages. Each follows from the ledger alone, so every reader gets the same.
pub struct Inbox {
    client: Client,
    offers: Arc<KnownOffers>,
    currencies: Currencies,
}

/// One thing that a member is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message(pub(super) Content);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Content {
    Payment(Incoming),
    Outcome(Outcome),
    Notice(FeedNotice),
    Close(DayClose),
}

impl Inbox {
    /// It notes each offer in `offers`, so that its end need not look it up.
    pub fn new(client: Client, offers: Arc<KnownOffers>) -> Self {
        Self { client, offers, currencies: Currencies::default() }
    }

    /// The messages of a page, in the order of the log. After an error it may be called again.
    pub async fn messages(&mut self, page: &FeedPage) -> Result<Vec<Message>, Error> {
        let (client, currencies) = (&self.client, &mut self.currencies);
        let payments =
            Incoming::among_with(client, currencies, &page.entries, &page.events).await?;
        payments.iter().for_each(|it| self.note_incoming(it));
        let mut outcomes = Vec::new();
        for entry in &page.entries {
            outcomes.extend(self.own(entry).await?);
        }
        outcomes.extend(self.ends(&page.events).await?);
        let all = payments.into_iter().map(Content::Payment);
        let all = all.chain(outcomes.into_iter().map(Content::Outcome));
        let all = all.chain(page.notices.iter().cloned().map(Content::Notice));
        let all = all.chain(page.closes.iter().cloned().map(Content::Close));
        let mut all = Vec::from_iter(all.map(Message));
        all.sort_by_key(Message::place);
        Ok(all)
    }

    fn note_incoming(&self, payment: &Incoming) {
        if let Incoming { payer: Some(payer), id: Some(id), lifetime_ms: Some(_), .. } = *payment {
            let Incoming {
                transfer: types::Transfer { amount, ref reference, .. }, currency, ..
            } = *payment;
            let labels = Labels::of(id, payment.details.as_ref(), reference.as_deref());
            let labels = Labels { message_id: Some(payment.name()), ..labels };
            let offer = Offer { amount, currency, reference: reference.clone(), labels };
            self.offers.add(Key::incoming(self.client.timeline(), payer, id), offer);
        }
    }

    /// The outcome of a payment that the member has sent with an id. An offer that was made has none yet.
    async fn own(&mut self, entry: &FeedEntry) -> Result<Option<Outcome>, Error> {
        let (&FeedEntry { place, time, .. }, Some(sent)) = (entry, &entry.sent) else {
            return Ok(None);
        };
        let (operation, returned) = (&sent.request.operation, sent.request.operation.as_return());
        let transfer = match operation.inner() {
            Operation::Transfer(transfer) | Operation::Offer { transfer, .. } => transfer,
            Operation::Return(it) => &it.transfer,
            _ => return Ok(None),
        };
        // A transfer of nothing is a claim.
        let Some(id) = operation.payment_id().filter(|_| transfer.amount.0 > 0) else {
            return Ok(None);
        };
        let currency = match operation.stated_currency() {
            Some(stated) => stated,
            None => match self.currencies.of(&self.client, transfer.from).await {
                // It was refused, and is in no currency.
                Err(Error::NotFound(_)) => return Ok(None),
                currency => currency?,
            },
        };
        let labels = match returned {
            Some(_) => Labels::of_return(operation.details()),
            None => Labels::of(id, operation.details(), transfer.reference.as_deref()),
        };
        let (code, status) = match sent.outcome {
            types::Outcome::Refused(why) => ("refused", Status::Refused(place, why)),
            _ if matches!(operation.inner(), Operation::Offer { .. }) => {
                let key = Key {
                    is_incoming: false,
                    ..Key::incoming(self.client.timeline(), sent.member, id)
                };
                self.offers
                    .add(key, Offer { amount: transfer.amount, currency, reference: None, labels });
                return Ok(None);
            }
            _ if returned.is_some() => ("returned", Status::Settled(place)),
            _ => ("settled", Status::Settled(place)),
        };
        Ok(Some(Outcome {
            place,
            time,
            is_incoming: false,
            code,
            status,
            id,
            payer: sent.member,
            payee: returned.map(|it| it.payer),
            transfer: transfer.clone(),
            currency,
            returns: returned.map(|it| it.of),
            labels,
        }))
    }

    async fn ends(&self, events: &[FeedEvent]) -> Result<Vec<Outcome>, Error> {
        let (member, timeline) = (self.client.identity().member, self.client.timeline());
        let (mut ends, mut unknown) = (Vec::new(), Vec::new());
        for &FeedEvent { place, time, ref event, .. } in events {
            let EventKind::OfferEnded(id, end) = event.kind else { continue };
            for (party, is_incoming) in [(event.payee, true), (event.payer, false)] {
                if party != member {
                    continue;
                }
                let known = self
                    .offers
                    .end(Key { is_incoming, ..Key::incoming(timeline, event.payer, id) });
                unknown.extend(known.is_none().then_some(ends.len()));
                ends.push(Outcome {
                    place,
                    time,
                    is_incoming,
                    code: event.kind.code(),
                    status: Status::of_end(end, place),
                    id,
                    payer: event.payer,
                    payee: Some(event.payee),
                    transfer: event.payment().transfer,
                    currency: event.currency,
                    returns: None,
                    labels: known.map(|it| it.labels.clone()).unwrap_or_default(),
                });
            }
        }
        let searches = stream::iter(&unknown).map(|at| Box::pin(self.find_labels(&ends[*at])));
        let found: Vec<_> = searches.buffered(SEARCHES_MAX).try_collect().await?;
        unknown.into_iter().zip(found).for_each(|(at, labels)| ends[at].labels = labels);
        Ok(ends)
    }

    /// The labels of an offer from before the reader's cursor. Past retention, only its id and reference are left.
    async fn find_labels(&self, end: &Outcome) -> Result<Labels, Error> {
        let search = PaymentSearch::by_id(end.id).sent_by(end.payer);
        let found =
            match self.client.find_payments(&search, Freshness::AtLeast(end.place.height)).await {
                Err(Error::TooOld) => Default::default(),
                found => found?,
            };
        let reference = end.transfer.reference.as_deref();
        if end.is_incoming {
            let offered =
                found.events.iter().find(|it| matches!(it.event.kind, EventKind::Offered { .. }));
            let labels = Labels::of(end.id, offered.and_then(|it| it.details.as_ref()), reference);
            let message_id = offered.map(|it| super::incoming::message_name(it.place, 0, it.time));
            return Ok(Labels { message_id, ..labels });
        }
        let mut sent =
            found.entries.iter().filter_map(|it| Some(&it.sent.as_ref()?.request.operation));
        let offer = sent.find(|it| it.payment_id() == Some(end.id));
        Ok(Labels::of(end.id, offer.and_then(Operation::details), reference))
    }
}

impl Message {
    /// Where it stands in the log. Several may share a place.
    pub fn place(&self) -> Place {
        match &self.0 {
            Content::Payment(it) => it.place,
            Content::Outcome(it) => it.place,
            Content::Notice(it) => it.place,
            // It follows all else of its block.
            Content::Close(it) => Place { height: it.height, index: u32::MAX },
        }
    }

    /// The first place after its own.
    pub fn next_place(&self) -> Place {
        let Place { height, index } = self.place();
        index
            .checked_add(1)
            .map_or(Place { height: height.next(), index: 0 }, |index| Place { height, index })
    }

    /// The date of its block.
    pub fn time(&self) -> Timestamp {
        match &self.0 {
            Content::Payment(it) => it.time,
            Content::Outcome(it) => it.time,
            Content::Notice(it) => it.time,
            Content::Close(it) => it.time,
        }
    }

    /// Whether it is about money that is `incoming` or `outgoing`, and what has happened to that.
    pub fn kind(&self) -> [&'static str; 2] {
        match &self.0 {
            Content::Payment(it) => ["incoming", it.code()],
            Content::Outcome(it) => [if it.is_incoming { "incoming" } else { "outgoing" }, it.code],
            Content::Notice(it) => [
                if it.notice.payer == it.from { "incoming" } else { "outgoing" },
                it.notice.kind.code(),
            ],
            Content::Close(_) => ["day", "closed"],
        }
    }

    /// Adds its ISO 20022 message to `out`, as one line with no line break. It fails, and adds nothing, if ISO 20022
    /// cannot express it.
    pub fn write_iso(&self, out: &mut Vec<u8>, directory: &Directory) -> io::Result<()> {
        let mut text = Vec::with_capacity(2048);
        match &self.0 {
            Content::Payment(it) => it.write_as((&mut text, Layout::Compact), directory),
            Content::Outcome(it) => it.write((&mut text, Layout::Compact)),
            Content::Notice(it) => notice::write(it, (&mut text, Layout::Compact), directory),
            Content::Close(_) => Err(io::Error::other("ISO 20022 has no message for it here")),
        }?;
        let mut start = 0;
        let text = text.trim_ascii_end();
        for end in memchr::memchr_iter(b'\n', text) {
            out.extend_from_slice(&text[start..end]);
            out.extend_from_slice(b"&#10;");
            start = end + 1;
        }
        out.extend_from_slice(&text[start..]);
        Ok(())
    }

    /// Likewise as JSON, which can express all.
    pub fn write_json(&self, out: &mut Vec<u8>, directory: &Directory) {
        serde_json::to_writer(out, &json::message(self, directory)).expect("it writes to memory");
    }
}
