//! A member's requests and incoming payments as they become final, with no gap and no repeat.

use std::time::Duration;

use kestrel_api::{Cursor, Invalid, pb};
use kestrel_types::{
    AccountId, Amount, ClientId, DayClose, Details, Effect, Height, LedgerEvent, MemberId, Outcome,
    PaymentId, Place, ReplicaId, Request, ReturnOf, Timestamp, Verifier,
};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Response, Status, Streaming};

use crate::{
    Client, Error, FeedNotice,
    call::{Round, ledger},
    grace::Grace,
};

/// How long a replica waits for news before it sends an empty page.
const WAIT_FOR_NEWS: Duration = Duration::from_secs(1);
/// A replica sends a page at least once a second, so one that is silent this long is left, unless the
/// read has a longer [`Grace`].
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// After this long it is pinged, which shows sooner whether it has failed.
const DOUBT_AFTER: Duration = Duration::from_millis(1250);

/// A final request that the member sent, or that paid it, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEntry {
    /// Where it stands in the log. Its [receipt](Client::receipt) is fetched by this.
    pub place: Place,
    /// The block's time.
    pub time: Timestamp,
    /// The request, if the member sent it.
    pub sent: Option<Sent>,
    /// What it paid into the member's accounts.
    pub received: Vec<Credit>,
}

/// A request of the member's own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    /// The member that sent it, which is another only in the operator's search for a payment.
    pub member: MemberId,
    /// The client number that sent it.
    pub client: u64,
    /// The operation and its number.
    pub request: Request,
    /// The ledger's decision.
    pub outcome: Outcome,
}

/// Money that reached an account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credit {
    /// Which of a linked request's transfers it is, from 0.
    pub leg: u32,
    /// The payer, or `None` for money that the operator issued.
    pub from: Option<AccountId>,
    /// The payee.
    pub to: AccountId,
    /// How much.
    pub amount: Amount,
    /// The payer's reference.
    pub reference: Option<String>,
    /// The payer's id for the payment.
    pub payment_id: Option<PaymentId>,
    /// The member that paid, if the payment has an id.
    pub payer: Option<MemberId>,
    /// The payment that it gives back, if it is a return.
    pub returns: Option<ReturnOf>,
    /// The details of a transfer or a return. Those of an offer came with [its event](FeedEvent::details).
    pub details: Option<Details>,
}

/// An event that concerns the member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEvent {
    /// Where it stands in the log. Its [receipt](Client::receipt) is fetched by this.
    pub place: Place,
    /// The block's time.
    pub time: Timestamp,
    /// What happened.
    pub event: LedgerEvent,
    /// The offer's details, if the event makes one.
    pub details: Option<Details>,
}

/// All that a feed holds between two cursors.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// In the order of the log.
    pub entries: Vec<FeedEntry>,
    /// Likewise.
    pub events: Vec<FeedEvent>,
    /// Likewise, those that the member was sent. Its own are among the entries.
    pub notices: Vec<FeedNotice>,
    /// The business days that were closed. Each follows all else of its block.
    pub closes: Vec<DayClose>,
}

/// A reader of the member's entries. It reads only as fast as it is asked to.
pub struct Feed {
    client: Client,
    cursor: Cursor,
    pages: Option<Streaming<pb::FeedPage>>,
    /// Whether no observer served when the stream was opened. It moves to one as soon as one does.
    lacked_observer: bool,
    /// The replica that reads went to first when the stream was opened.
    source: Option<ReplicaId>,
    only_events: bool,
}

impl Client {
    /// The member's entries from `cursor` on: a saved [`Feed::cursor`], or the start of a block.
    ///
    /// After a recovery or a restore, a cursor above the height that was kept is [`Error::Invalid`],
    /// unless a feed has given it since.
    pub fn feed(&self, cursor: impl Into<Cursor>) -> Feed {
        Feed {
            client: self.clone(),
            cursor: cursor.into(),
            lacked_observer: false,
            source: None,
            pages: None,
            only_events: false,
        }
    }

    /// The member's entries that become final from now on.
    pub async fn feed_from_now(&self) -> Result<Feed, Error> {
        let now = self.first_cursor(false).await?;
        self.observe(now.height.previous().0);
        Ok(self.feed(now))
    }

    /// The member's entries from the earliest block that a replica in touch keeps. The new feed's
    /// [cursor](Feed::cursor) says where that is.
    pub async fn feed_from_earliest(&self) -> Result<Feed, Error> {
        Ok(self.feed(self.first_cursor(true).await?))
    }

    /// One page of the requests that the member sent under a client `number`, from `cursor` through the block `last`,
    /// and where the next page starts. It waits for no news. `None` means that one of those blocks is lost: at the deadline
    /// every voter that had answered lacked one, and those were a majority.
    pub async fn sent_under(
        &self,
        number: u64,
        cursor: Cursor,
        last: Height,
    ) -> Result<Option<(Vec<FeedEntry>, Cursor)>, Error> {
        let request = pb::FeedRequest {
            cursor: Some(cursor.into()),
            to_height: Some(last.0),
            only_client: Some(number),
            with_notices: Some(true),
            ..Default::default()
        };
        let (mut round, grace) = (Round::default(), self.0.grace.begin::<pb::FeedRequest>());
        let read = |to, it| async { ledger(to).read_feed(it).await };
        let page = self.call_in(&mut round, Duration::ZERO, &grace, request, read).await;
        let voters = self.0.directory.known().keys.voters();
        let page = match page {
            Err(Error::Unknown(_)) if round.refusals.show_a_loss(voters) => return Ok(None),
            page => page?,
        };
        let (FeedPage { mut entries, .. }, next) = decode(page)?;
        entries.retain(|it| it.sent.as_ref().is_some_and(|it| it.client == number));
        Ok(Some((entries, next)))
    }

    /// Only a replica can make a cursor that names its timeline.
    async fn first_cursor(&self, from_earliest: bool) -> Result<Cursor, Error> {
        let request = pb::FeedRequest { from_earliest: Some(from_earliest), ..Default::default() };
        let page = self.call(request, |to, it| async { ledger(to).read_feed(it).await }).await?;
        Ok(decode(page)?.1)
    }
}

impl Feed {
    /// Where a later feed resumes to get just what this one has not returned. Save it together
    /// with the effects of the entries before it.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The next entries, in the order of the log. It returns at least once a second while the
    /// cluster is well, with none if there are none. That second is added to the client's deadline.
    ///
    /// Cancelling it loses nothing, and neither does an error: call it again.
    pub async fn next(&mut self) -> Result<Vec<FeedEntry>, Error> {
        Ok(self.next_page().await?.entries)
    }

    /// Has the replicas leave out the entries, for a reader that needs only the events, the notices and the closes.
    #[must_use]
    pub fn only_events(self) -> Self {
        Self { only_events: true, lacked_observer: false, pages: None, ..self }
    }

    /// As [`next`](Self::next), with the events, the notices and the closes too.
    pub async fn next_page(&mut self) -> Result<FeedPage, Error> {
        if self.lacked_observer && self.client.observer().is_some() {
            self.pages = None;
        }
        let page = match &mut self.pages {
            Some(pages) => {
                let observers = self.client.0.observers.as_ref().filter(|_| !self.lacked_observer);
                let (grace, begun) =
                    (self.client.0.grace.begin::<pb::FeedRequest>(), Instant::now());
                let left = async {
                    sleep(grace.get()).await;
                    observers.unwrap_or(&self.client).until_left(self.source, DOUBT_AFTER).await;
                };
                tokio::select! {
                    biased;
                    page = read(pages, &grace) => page.ok().inspect(|_| grace.on_answered(begun.elapsed())),
                    () = left => None,
                }
            }
            None => None,
        };
        let page = match page {
            Some(page) => page,
            None => self.open().await?,
        };
        // The stream has moved past this page and the cursor has not, so the two must part.
        let (mut page, next) = decode(page).inspect_err(|_| self.pages = None)?;
        self.cursor = next;
        let heights = [
            page.entries.last().map(|it| it.place.height),
            page.events.last().map(|it| it.place.height),
            page.notices.last().map(|it| it.place.height),
            page.closes.last().map(|it| it.height),
        ];
        if let Some(last) = heights.into_iter().flatten().max() {
            self.client.observe(last.0);
        }
        // A library makes these claims unasked, so its program knows nothing of them.
        page.entries.retain(|entry| {
            let sent = entry.sent.as_ref().filter(|it| it.client == 0);
            sent.is_none_or(|it| crate::Subject::claimed_for(&it.request.operation).is_none())
        });
        Ok(page)
    }

    /// Opens the feed at the cursor, on the first replica that gives a page.
    async fn open(&mut self) -> Result<pb::FeedPage, Error> {
        self.pages = None;
        let request = pb::FeedRequest {
            cursor: Some(self.cursor.into()),
            only_events: self.only_events.then_some(true),
            takes_event_columns: Some(true),
            takes_directory_commands: Some(true),
            with_notices: Some(true),
            ..Default::default()
        };
        let grace = self.client.0.grace.begin::<pb::FeedRequest>();
        let opened = self.client.call_that_waits(WAIT_FOR_NEWS, &grace, request, |to, it| async {
            let mut pages = ledger(to).feed(it).await?.into_inner();
            Ok(Response::new((read(&mut pages, &grace).await?, pages)))
        });
        let (page, pages) = opened.await?;
        self.pages = Some(pages);
        self.lacked_observer = self.client.observer().is_none();
        self.source = self.client.observer().or(self.client.stats().replica);
        Ok(page)
    }
}

async fn read(
    pages: &mut Streaming<pb::FeedPage>,
    grace: &Grace<'_>,
) -> Result<pb::FeedPage, Status> {
    let page = timeout(SILENCE_MAX.max(grace.get()), pages.message()).await;
    let page = page.inspect_err(|_| grace.on_lost());
    page.unwrap_or(Ok(None))?.ok_or_else(|| Status::unavailable("the feed stopped"))
}

impl FeedPage {
    /// A page as a replica sent it, and the cursor that follows it.
    pub fn from_wire(page: pb::FeedPage) -> Result<(Self, Cursor), Error> {
        Ok(decode(page)?)
    }
}

fn decode(page: pb::FeedPage) -> Result<(FeedPage, Cursor), Invalid> {
    let next = page.next.ok_or(Invalid("a page of a feed needs a cursor"))?;
    let entries = page.entries.into_iter().map(entry).collect::<Result<_, _>>()?;
    let mut events: Vec<_> = page.events.into_iter().map(event).collect::<Result<_, _>>()?;
    if let Some(columns) = page.event_columns {
        events.extend(columns.into_events()?.into_iter().map(|(height, time, event, details)| {
            FeedEvent { place: Place { height, index: event.index }, time, event, details }
        }));
    }
    let notices = page.notices.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
    let closes = page.closes.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
    Ok((FeedPage { entries, events, notices, closes }, next.into()))
}

pub(crate) fn event(wire: pb::FeedEvent) -> Result<FeedEvent, Invalid> {
    let event = wire.event.as_ref().ok_or(Invalid("an event is missing"))?.checked(wire.index)?;
    let place = Place { height: Height(wire.height), index: wire.index };
    let details = kestrel_api::details(wire.details)?;
    Ok(FeedEvent { place, time: Timestamp(wire.time_us), event, details })
}

pub(crate) fn entry(entry: pb::FeedEntry) -> Result<FeedEntry, Invalid> {
    let sent = |sent: pb::LogEntry| match <(ClientId, Request, Effect)>::try_from(sent)? {
        (client, request, Effect::Recorded(outcome)) => {
            Ok(Sent { member: client.member, client: client.number, request, outcome })
        }
        _ => Err(Invalid("a feed holds only requests that were settled or refused")),
    };
    let credit = |credit: pb::Credit| {
        Ok(Credit {
            payment_id: credit.payment_id.as_deref().map(kestrel_api::payment_id).transpose()?,
            payer: credit.payer.map(MemberId),
            returns: credit.returns.map(TryInto::try_into).transpose()?,
            details: kestrel_api::details(credit.details)?,
            leg: credit.leg,
            from: credit.from.map(AccountId),
            to: AccountId(credit.to),
            amount: Amount(credit.amount),
            reference: Some(credit.reference).filter(|reference| !reference.is_empty()),
        })
    };
    Ok(FeedEntry {
        place: Place { height: Height(entry.height), index: entry.index },
        time: Timestamp(entry.time_us),
        sent: entry.sent.map(sent).transpose()?,
        received: entry.received.into_iter().map(credit).collect::<Result<_, Invalid>>()?,
    })
}

#[cfg(test)]
mod tests {
    use http_body_util::Full;
    use kestrel_types::ClusterId;
    use prost::Message;
    use tonic_prost::ProstDecoder;

    use super::*;
    use crate::{Options, Profile};

    /// A feed that has these pages on their way, and no replica to turn to after them.
    fn feed_of(pages: &[pb::FeedPage]) -> Feed {
        let ca_certificate = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
        let profile = Profile {
            cluster: ClusterId::default(),
            ca_certificate,
            replicas: vec![],
            observers: Default::default(),
            timeline: None,
            handovers: Vec::new(),
            handovers_file: None,
        };
        let key = format!("kestrel_1_1_{:064}", 0).parse().unwrap();
        let options = Options { deadline: Duration::ZERO, ..Options::default() };
        let frame = |page: &pb::FeedPage| {
            [&[0][..], &(page.encoded_len() as u32).to_be_bytes(), &page.encode_to_vec()].concat()
        };
        let body = Full::new(pages.iter().flat_map(frame).collect::<bytes::Bytes>());
        let pages = Streaming::new_request(ProstDecoder::new(Default::default()), body, None, None);
        let client = Client::new(&profile, key, options).unwrap();
        Feed {
            client,
            cursor: Cursor::default(),
            lacked_observer: false,
            source: None,
            pages: Some(pages),
            only_events: false,
        }
    }

    #[tokio::test]
    async fn a_page_that_is_not_understood_is_not_skipped() {
        let page = |height, entries| pb::FeedPage {
            entries,
            next: Some(pb::Cursor { height, index: 0 }),
            ..Default::default()
        };
        let from_a_later_release = pb::LogEntry { verdict: 99, ..Default::default() };
        let entry = pb::FeedEntry { sent: Some(from_a_later_release), ..Default::default() };
        let mut feed = feed_of(&[page(5, vec![]), page(6, vec![entry]), page(7, vec![])]);

        assert_eq!(feed.next().await, Ok(vec![]));
        assert!(matches!(feed.next().await, Err(Error::Malformed(_))));
        assert!(matches!(feed.next().await, Err(Error::Unknown(_))));
        assert_eq!(feed.cursor().height, Height(5));
    }
}
