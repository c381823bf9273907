//! A member's feed as messages: what it is offered or paid, and how each payment from or to it has ended.

use std::{io, sync::Arc};

use kestrel_client::{Client, Error, FeedEntry, FeedEvent, FeedNotice, FeedPage};
use kestrel_types::{self as types, DayClose, EventKind, Operation, Place, Timestamp};

use super::{
    Incoming,
    calendar::Calendar,
    currencies::Currencies,
    incoming::told_transfer,
    json, notice,
    originals::{Earlier, Name, Originals},
    outcome::Outcome,
    xml::Layout,
};
use crate::{Directory, KnownPayments, Status, labels::Labels, late, send::is_of_late_offer};

/// Turns the pages of one reader into messages. Each follows from the ledger alone, so every reader gets the same.
pub struct Inbox {
    client: Client,
    originals: Originals,
    currencies: Currencies,
    calendar: Calendar,
}

/// One thing that a member is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message(pub(super) Content);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Content {
    Payment(Incoming),
    Outcome(Outcome),
    /// With its payment, if that is retained.
    Notice(FeedNotice, Option<Earlier>),
    Close(DayClose),
}

impl Inbox {
    /// It notes each offer in `known`, so that its end and its answer need not look it up.
    pub fn new(client: Client, known: Arc<KnownPayments>) -> Self {
        let originals = Originals::new(client.clone(), known);
        Self { client, originals, currencies: Currencies::default(), calendar: Calendar::default() }
    }

    /// The messages of a page, in the order of the log. After an error it may be called again.
    pub async fn messages(&mut self, page: &FeedPage) -> Result<Vec<Message>, Error> {
        self.originals.note_offers(page);
        let payments = self.credits(page).await?;
        let mut all = Vec::from_iter(payments.into_iter().map(Content::Payment));
        for entry in &page.entries {
            all.extend(self.own(entry).await?.map(Content::Outcome));
        }
        all.extend(page.events.iter().flat_map(|it| self.ends(it)).map(Content::Outcome));
        all.extend(page.notices.iter().map(|it| Content::Notice(it.clone(), None)));
        all.extend(page.closes.iter().cloned().map(Content::Close));
        let mut all = Vec::from_iter(all.into_iter().map(Message));
        all.sort_by_key(Message::place);
        self.label(&mut all).await?;
        Ok(all)
    }

    /// Only the offers, the payments and the returns to the member in a part of its feed.
    pub async fn incoming(&mut self, page: &FeedPage) -> Result<Vec<Incoming>, Error> {
        let payments = self.credits(page).await?.into_iter();
        let mut all = Vec::from_iter(payments.map(|it| Message(Content::Payment(it))));
        self.label(&mut all).await?;
        let payment = |it: Message| if let Content::Payment(it) = it.0 { Some(it) } else { None };
        Ok(all.into_iter().filter_map(payment).collect())
    }

    async fn credits(&mut self, page: &FeedPage) -> Result<Vec<Incoming>, Error> {
        let FeedPage { entries, events, closes, .. } = page;
        let mut all = Incoming::among(&self.client, &mut self.currencies, entries, events).await?;
        self.calendar.note(closes);
        for payment in &mut all {
            payment.closed =
                self.calendar.closed_before(&self.client, payment.place.height).await?;
        }
        Ok(all)
    }

    /// Gives each message about an earlier payment the names by which the member knows that payment.
    async fn label(&mut self, all: &mut [Message]) -> Result<(), Error> {
        let Some(through) = all.last().map(|it| it.place().height) else { return Ok(()) };
        let found = self.originals.find(all.iter().filter_map(Message::original), through).await?;
        let member = self.client.identity().member;
        for message in all {
            let Some(name) = message.original() else { continue };
            let earlier = |is_payee| Some(Earlier::new(found.get(&name)?, is_payee));
            match &mut message.0 {
                Content::Payment(it) => it.original = earlier(false),
                // Past retention, only an offer's id and reference are left.
                Content::Outcome(it) => {
                    let reference = it.transfer.reference.as_deref();
                    let bare = || Labels::of(Some(it.id), None, reference);
                    it.labels = earlier(it.is_incoming).map_or_else(bare, Earlier::labels);
                }
                Content::Notice(it, original) => *original = earlier(it.notice.payer != member),
                Content::Close(_) => {}
            }
        }
        Ok(())
    }

    /// The outcome of a payment that the member has sent with an id. An offer that was made has none yet.
    async fn own(&mut self, entry: &FeedEntry) -> Result<Option<Outcome>, Error> {
        let (&FeedEntry { place, time, .. }, Some(sent)) = (entry, &entry.sent) else {
            return Ok(None);
        };
        let (operation, returned) = (&sent.request.operation, sent.request.operation.as_return());
        let late =
            operation.details().filter(|_| is_of_late_offer(operation)).and_then(late::terms_in);
        let of_late = operation.payment_id().zip(late.as_ref().map(|(transfer, _)| transfer));
        let Some((id, transfer)) = of_late.or(told_transfer(operation)) else { return Ok(None) };
        let (code, status) = match sent.outcome {
            _ if late.is_some() => ("refused", Status::late(place)),
            types::Outcome::Refused(why) => ("refused", Status::Refused(place, why)),
            _ if matches!(operation.inner(), Operation::Offer { .. }) => return Ok(None),
            _ if returned.is_some() => ("returned", Status::Settled(place)),
            _ => ("settled", Status::Settled(place)),
        };
        let currency = match late.as_ref().map(|it| it.1).or(operation.stated_currency()) {
            Some(stated) => stated,
            None => match self.currencies.of(&self.client, transfer.from).await {
                // It was refused, and is in no currency.
                Err(Error::NotFound(_)) => return Ok(None),
                currency => currency?,
            },
        };
        let labels = match returned {
            Some(_) => Labels::of_return(operation.details()),
            None => Labels::of(Some(id), operation.details(), transfer.reference.as_deref()),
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
            is_end: false,
        }))
    }

    /// The end of an offer. A member that has offered to itself is told twice.
    fn ends(&self, told: &FeedEvent) -> impl Iterator<Item = Outcome> {
        let (&FeedEvent { place, time, ref event, .. }, member) =
            (told, self.client.identity().member);
        let parties = [(event.payee, true), (event.payer, false)].into_iter();
        parties.filter(move |(party, _)| *party == member).filter_map(move |(_, is_incoming)| {
            let EventKind::OfferEnded(id, end) = event.kind else { return None };
            Some(Outcome {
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
                labels: Labels::default(),
                is_end: true,
            })
        })
    }
}

impl Message {
    /// The earlier payment that it is about, if it gives that payment's names.
    fn original(&self) -> Option<Name> {
        match &self.0 {
            Content::Payment(it) => it.returns.map(|of| (it.payee, of.payment_id)),
            Content::Outcome(it) => it.is_end.then_some((it.payer, it.id)),
            Content::Notice(FeedNotice { notice, .. }, _) => {
                notice::has_message(notice.kind).then_some((notice.payer, notice.payment_id))
            }
            Content::Close(_) => None,
        }
    }

    /// Where it stands in the log. Several may share a place.
    pub fn place(&self) -> Place {
        match &self.0 {
            Content::Payment(it) => it.place,
            Content::Outcome(it) => it.place,
            Content::Notice(it, _) => it.place,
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
            Content::Notice(it, _) => it.time,
            Content::Close(it) => it.time,
        }
    }

    /// Whether it is about money that is `incoming` or `outgoing`, and what has happened to that.
    pub fn kind(&self) -> [&'static str; 2] {
        match &self.0 {
            Content::Payment(it) => ["incoming", it.code()],
            Content::Outcome(it) => [if it.is_incoming { "incoming" } else { "outgoing" }, it.code],
            Content::Notice(it, _) => [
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
            Content::Notice(it, original) => {
                notice::write(it, original.as_ref(), (&mut text, Layout::Compact), directory)
            }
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
        let start = out.len();
        serde_json::to_writer(&mut *out, &json::message(self, directory))
            .expect("it writes to memory");
        // JSON allows these line ends within a string, but some readers of lines split there.
        if !out[start..].is_ascii() {
            let text = String::from_utf8(out.split_off(start)).expect("JSON is text");
            let escape =
                |text: String, end: char| text.replace(end, &format!("\\u{:04x}", u32::from(end)));
            out.extend(['\u{85}', '\u{2028}', '\u{2029}'].into_iter().fold(text, escape).bytes());
        }
    }
}
