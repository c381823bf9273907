//! Finds the earlier payments that a page of the feed is about, so that each message can name its payment as the
//! member knows it.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use kestrel_client::{Client, Cursor, Error, FeedPage};
use kestrel_types::{Height, MemberId, PaymentId, Place};

use super::incoming::message_name;
use crate::{
    KnownPayments,
    known::{Key, Known},
    labels::Labels,
    lookup::{Found, Kind, Payment},
};

/// The most searches at once. It leaves the rest of the member's quota to its other work.
pub(super) const SEARCHES_MAX: usize = 4;
/// Reading so many items of the feed takes about as long as one search.
const ITEMS_PER_SEARCH: usize = 100;
/// So does each page, whatever it holds.
const ITEMS_PER_PAGE: usize = ITEMS_PER_SEARCH * SEARCHES_MAX;
/// With fewer payments to find, opening a feed is not worth its cost.
const READ_FOR_MIN: usize = 32;
/// A search takes a whole deadline to show that a block is lost, so none is tried for this long afterwards.
const PAUSE_AFTER_LOSS: Duration = Duration::from_mins(10);

/// A payment's payer and id.
pub(super) type Name = (MemberId, PaymentId);

/// The payment that a message is about, as its reader knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Earlier {
    pub(super) known: Arc<Known>,
    /// That of the message by which the reader made it, or was told of it.
    pub(super) message_id: Option<String>,
}

/// One reader's way to earlier payments.
pub(super) struct Originals {
    client: Client,
    known: Arc<KnownPayments>,
    lost_at: Option<Instant>,
}

/// The state of one page's lookups.
struct Hunt {
    wanted: HashSet<Name>,
    found: HashMap<Name, Arc<Known>>,
    /// How many more items of the feed may be read.
    budget: usize,
}

impl Originals {
    pub(super) fn new(client: Client, known: Arc<KnownPayments>) -> Self {
        Self { client, known, lost_at: None }
    }

    /// Remembers the offers that a page makes, since each will end.
    pub(super) fn note_offers(&self, page: &FeedPage) {
        let all = Payment::among(self.client.identity().member, &page.entries, &page.events);
        all.filter(Payment::is_open).for_each(|it| drop(self.note(&it)));
    }

    /// Those of these payments that the ledger retains. All were made by the block `through`.
    ///
    /// Payments that were made together often end, or are returned or recalled, together. So it searches for a few,
    /// and then reads the feed from the earliest of those on. That reading stops once it has cost as much as
    /// searching for all would.
    pub(super) async fn find(
        &mut self,
        names: impl IntoIterator<Item = Name>,
        through: Height,
    ) -> Result<HashMap<Name, Arc<Known>>, Error> {
        let (mut found, mut wanted, mut queue) = (HashMap::new(), HashSet::new(), Vec::new());
        for name in names {
            match self.known.take(self.key(name)) {
                Some(known) => _ = found.insert(name, known),
                None => queue.extend(wanted.insert(name).then_some(name)),
            }
        }
        let mut hunt = Hunt { budget: wanted.len() * ITEMS_PER_SEARCH, wanted, found };
        let (mut queue, mut read_from) =
            (queue.into_iter(), Place { height: through.next(), index: 0 });
        while self.lost_at.is_none_or(|it| it.elapsed() > PAUSE_AFTER_LOSS) {
            let some = queue.by_ref().filter(|it| hunt.wanted.remove(it)).take(SEARCHES_MAX);
            let searches = Vec::from_iter(some.map(|it| Box::pin(self.search(it, through))));
            if searches.is_empty() {
                break;
            }
            let Some(searched) = Option::<Vec<_>>::from_iter(try_join_all(searches).await?) else {
                self.lost_at = Some(Instant::now());
                break;
            };
            let payments = Vec::from_iter(searched.into_iter().flat_map(|it| it.payments));
            payments.iter().for_each(|it| self.keep(&mut hunt, it));
            let earliest = payments.iter().filter_map(|it| Some(it.made?.0)).min();
            if let Some(from) = earliest.filter(|it| *it < read_from)
                && hunt.wanted.len() >= READ_FOR_MIN
                && hunt.budget > 0
            {
                // Searches still find whatever a feed cannot give, such as a payment below the floor.
                if Box::pin(self.read(&mut hunt, from, read_from)).await.is_err() {
                    hunt.budget = 0;
                }
                read_from = from;
            }
        }
        Ok(hunt.found)
    }

    /// `None` if a block is lost, which no search gets past. The stream then goes on with the ledger's own names.
    async fn search(&self, (payer, id): Name, through: Height) -> Result<Option<Found>, Error> {
        let mut found = Found::none(&self.client, id, Some(payer));
        match self.client.find_page_unless_lost(&found.first_page(), through).await {
            Ok(Some(page)) => found.add(&page),
            Ok(None) => return Ok(None),
            Err(Error::TooOld) => {}
            Err(error) => return Err(error),
        }
        Ok(Some(found))
    }

    async fn read(&self, hunt: &mut Hunt, from: Place, end: Place) -> Result<(), Error> {
        let member = self.client.identity().member;
        // Only a cursor from a replica names its timeline.
        let now: Cursor = self.client.feed_from_now().await?.cursor();
        let mut feed = self.client.feed(now.at(from));
        while feed.cursor().place() < end && !hunt.wanted.is_empty() && hunt.budget > 0 {
            let FeedPage { entries, events, notices, .. } = feed.next_page().await?;
            let cost = ITEMS_PER_PAGE + entries.len() + events.len() + notices.len();
            hunt.budget = hunt.budget.saturating_sub(cost);
            for payment in Payment::among(member, &entries, &events) {
                match payment.made {
                    None => _ = self.known.take(self.key((payment.payer, payment.id))),
                    _ if hunt.wanted.remove(&(payment.payer, payment.id)) => {
                        self.keep(hunt, &payment)
                    }
                    // The next pages are likely to be about these.
                    _ if payment.kind != Kind::Return => _ = self.note(&payment),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn keep(&self, hunt: &mut Hunt, payment: &Payment) {
        // An offer's end alone has none of its names.
        if payment.made.is_some() {
            let name = (payment.payer, payment.id);
            hunt.found.insert(name, self.note(payment));
            self.known.take(self.key(name));
        }
    }

    fn note(&self, payment: &Payment) -> Arc<Known> {
        let known = Arc::new(Known::from(payment));
        self.known.add(self.key((payment.payer, payment.id)), known.clone());
        known
    }

    fn key(&self, (payer, id): Name) -> Key {
        Key::new(self.client.timeline(), payer, id)
    }
}

impl Earlier {
    /// For the payment's payer, or for its payee, who was told of it in a message of the ledger's.
    pub(super) fn new(known: &Arc<Known>, is_payee: bool) -> Self {
        let message_id = match is_payee {
            true => known.made.map(|(place, leg, time)| message_name(place, leg, time)),
            false => known.labels.message_id.clone(),
        };
        Self { known: known.clone(), message_id }
    }

    pub(super) fn labels(self) -> Labels {
        Labels { message_id: self.message_id, names: self.known.labels.names.clone() }
    }
}
