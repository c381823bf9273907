//! A member's feed: what it sent, what it was paid and its events, in the order of the log. A reader's whole
//! state is a [`Place`], so it can go on at any replica, and a slow one holds nothing here.

use kestrel_types::{Details, Header, Height, MemberId, Operation, Place, codec};

use super::{
    by_member::FeedBlock,
    cache::Decoded,
    page::{Feed, FeedEntry, FeedEvent, FeedQuery},
};
use crate::{
    Disk,
    history::{HistoryReader, Unavailable, index::mentions::Key},
};

/// A long command counts as one transfer for each so many of its bytes.
const TRANSFER_BYTES: usize = 128;

/// How many transfers of a page an operation takes the room of.
fn weight(operation: &Operation) -> usize {
    match operation.inner() {
        Operation::Admin(admin) => (codec::encoded_len(admin) / TRANSFER_BYTES).max(1),
        _ => operation.cost() as usize,
    }
}

fn details_weight(details: Option<&Details>) -> usize {
    details.map_or(0, |it| it.cost() as usize)
}

impl FeedEvent {
    /// How many transfers of a page it takes the room of.
    #[inline]
    pub fn weight(&self) -> usize {
        1 + details_weight(self.details.as_ref())
    }
}

/// A page that is being filled.
pub(super) struct PageBuilder {
    query: FeedQuery,
    page: Feed,
    transfers: usize,
}

impl PageBuilder {
    pub(super) fn new(query: FeedQuery) -> Self {
        Self { query, page: Feed::empty(query.from), transfers: 0 }
    }

    pub(super) fn is_full(&self) -> bool {
        self.transfers >= self.query.limit
    }

    /// Adds what any member may see at one index of a block.
    pub(super) fn add_for(&mut self, member: MemberId, decoded: &Decoded, index: u32) {
        let Header { height, time, .. } = decoded.block.executed.header;
        FeedEntry::at(member, decoded, index).into_iter().for_each(|entry| self.add_entry(entry));
        let event = decoded.block.executed.event(index);
        if let Some(event) = event.filter(|it| it.readers().any(|it| it == member)) {
            let details = decoded.details_of(event).cloned();
            self.add_event(FeedEvent { height, time, event: *decoded.placed(event), details });
        }
    }

    /// Adds the member's part of a block. If the page fills up first, it gives the place to go on from.
    pub(super) fn add_block(&mut self, block: &FeedBlock) -> Option<Place> {
        let (FeedQuery { member, from, only_events, .. }, height) = (self.query, block.height);
        let mut entries =
            (!only_events).then(|| block.entries(member)).into_iter().flatten().peekable();
        let mut events = block.events(member).peekable();
        loop {
            let indexes =
                [entries.peek().map(|it| it.place.index), events.peek().map(|(it, _)| it.index)];
            let Some(index) = indexes.into_iter().flatten().min() else {
                self.page.closes.extend(block.close.as_ref().and_then(|it| it.to(member)));
                return None;
            };
            let place = Place { height, index };
            let entry = entries.next_if(|it| it.place == place);
            let event = events.next_if(|(it, _)| it.index == place.index);
            if place < from {
                continue;
            } else if self.is_full() {
                return Some(place);
            }
            entry.into_iter().for_each(|entry| self.add_entry(entry));
            if let Some((event, details)) = event {
                self.add_event(FeedEvent { height, time: block.time, event, details });
            }
        }
    }

    fn add_entry(&mut self, entry: FeedEntry) {
        let sent = entry.sent.as_ref().map(|sent| weight(&sent.request.operation));
        self.transfers += sent.unwrap_or(entry.received.len());
        self.transfers += details_weight(entry.received.first().and_then(|it| it.details.as_ref()));
        self.page.entries.push(entry);
    }

    #[inline]
    fn add_event(&mut self, event: FeedEvent) {
        self.transfers += event.weight();
        self.page.events.push(event);
    }

    /// The page, with more to read from `next` on.
    pub(super) fn cut(self, next: Place) -> Feed {
        Feed { next, ..self.page }
    }

    /// The page, which has all up to the `newest` block.
    pub(super) fn complete(self, newest: Height) -> Feed {
        let next = self.query.from.max(Place { height: newest.next(), index: 0 });
        Feed { next, more: false, ..self.page }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// One page of a member's entries and events: see [`FeedQuery`].
    pub fn feed(&self, member: MemberId, from: Place, limit: usize) -> Result<Feed, Unavailable> {
        self.feed_page(FeedQuery::new(member, from, limit))
    }

    /// One page of a feed.
    pub fn feed_page(&self, query: FeedQuery) -> Result<Feed, Unavailable> {
        self.feed_page_through(query, self.newest())
    }

    /// Likewise, without looking beyond the block `last`, so that a later one which is lost does not fail it.
    pub fn feed_page_through(&self, query: FeedQuery, last: Height) -> Result<Feed, Unavailable> {
        let (FeedQuery { member, from, .. }, newest) = (query, self.newest().min(last));
        if let Some(page) = self.live_page(query, newest) {
            return Ok(page);
        }
        let (mut page, mut next) = (PageBuilder::new(query), from);
        let mut blocks = self.mentions(Key::Member(member), from.height.max(Height(1)), newest);
        loop {
            let block = match blocks.next_for(&query) {
                Ok(Some(block)) => block,
                Ok(None) => return Ok(page.complete(newest)),
                Err(_) if next > from => return Ok(page.cut(next)),
                Err(error) => return Err(error),
            };
            if let Some(place) = page.add_block(&block) {
                return Ok(page.cut(place));
            }
            next = Place { height: block.height.next(), index: 0 };
            if blocks.is_page_spent() || self.shared.live.serves(FeedQuery { from: next, ..query })
            {
                return Ok(page.cut(next));
            }
        }
    }
}
