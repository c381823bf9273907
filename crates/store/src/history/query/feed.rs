//! A member's feed: what it sent and what it was paid, in the order of the log. A reader's whole
//! state is a [`Place`], so it can go on at any replica, and a slow one holds nothing here.

use kestrel_types::{ClientId, Height, MemberId, Outcome, Place, Request, Timestamp};

use super::cache::{Decoded, Recorded};
use crate::{
    Disk,
    history::{HistoryReader, Movement, Unavailable, index::mentions::Key},
};

/// A member's own request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    /// Which of its clients sent it.
    pub client: ClientId,
    /// What it asked for.
    pub request: Request,
    /// What became of it.
    pub outcome: Outcome,
}

/// All that a member may see of one request. Repeats are left out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEntry {
    /// Where the request stands.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// The request, if it is the member's own.
    pub sent: Option<Sent>,
    /// What it paid into the member's accounts.
    pub received: Vec<Movement>,
}

/// One page of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Feed {
    /// In the order of their places.
    pub entries: Vec<FeedEntry>,
    /// Where the next page starts.
    pub next: Place,
    /// Whether the page ended before the history did.
    pub more: bool,
}

impl FeedEntry {
    fn new(member: MemberId, decoded: &Decoded, recorded: &Recorded<'_>) -> Self {
        let Recorded { place, client, request, outcome } = *recorded;
        let received = recorded.movements().filter(|one| decoded.owner(one.to) == Some(member));
        Self {
            place,
            time: decoded.block.executed.header.time,
            sent: (client.member == member).then(|| Sent {
                client,
                request: request.clone(),
                outcome,
            }),
            received: received.map(Movement::into_owned).collect(),
        }
    }
}

impl<D: Disk> HistoryReader<D> {
    /// A member's feed from this place on. The page ends with the entry that brings it to `limit`
    /// transfers, where an entry that shows none counts as one.
    pub fn feed(&self, member: MemberId, from: Place, limit: usize) -> Result<Feed, Unavailable> {
        let newest = self.newest();
        let (mut page, mut transfers) = (Feed { entries: Vec::new(), next: from, more: true }, 0);
        let mut blocks = self.mentions(Key::Member(member), from.height.max(Height(1)), newest);
        while let Some(decoded) = blocks.next() {
            let decoded = match decoded {
                Ok(decoded) => decoded,
                Err(_) if page.next > from => return Ok(page),
                Err(error) => return Err(error),
            };
            for recorded in decoded.involving(member).filter(|one| one.place >= from) {
                if transfers >= limit {
                    return Ok(Feed { next: recorded.place, ..page });
                }
                let entry = FeedEntry::new(member, &decoded, &recorded);
                let sent = entry.sent.as_ref().map(|sent| sent.request.operation.transfers().len());
                transfers += sent.unwrap_or(entry.received.len()).max(1);
                page.entries.push(entry);
            }
            page.next = Place { height: decoded.block.executed.header.height.next(), index: 0 };
            if blocks.is_page_spent() {
                return Ok(page);
            }
        }
        Ok(Feed { next: from.max(Place { height: newest.next(), index: 0 }), more: false, ..page })
    }
}
