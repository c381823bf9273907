//! What a page of a feed holds, and how it is asked for.

use kestrel_types::{
    ClientId, DayClose, Details, Height, LedgerEvent, MemberId, Outcome, Place, Request, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{
    cache::{Decoded, Recorded},
    movement::Movement,
};

/// A member's own request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Which of its clients sent it.
    pub client: ClientId,
    /// What it asked for.
    pub request: Request,
    /// What became of it.
    pub outcome: Outcome,
}

/// All that a member may see of one request. Repeats are left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// Where the request stands.
    pub place: Place,
    /// The time of its block.
    pub time: Timestamp,
    /// The request, if it is the member's own.
    pub sent: Option<Sent>,
    /// What it paid into the member's accounts.
    pub received: Vec<Movement>,
    /// The member that paid that, if it did so under a payment id.
    pub payer: Option<MemberId>,
}

/// An event in a member's feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEvent {
    /// Its block.
    pub height: Height,
    /// The time of that block.
    pub time: Timestamp,
    /// What happened.
    pub event: LedgerEvent,
    /// The details of the offer or the notice that it announces.
    pub details: Option<Details>,
}

/// Asks for one page of a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedQuery {
    /// Whose feed it is.
    pub member: MemberId,
    /// The first place to include.
    pub from: Place,
    /// The page ends with the place that brings it to this many transfers. An event counts as one,
    /// and so does an entry that shows none, unless it is a long command. Details count by their length.
    pub limit: usize,
    /// Whether to leave out the entries.
    pub only_events: bool,
}

/// One page of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Feed {
    /// In the order of their places.
    pub entries: Vec<FeedEntry>,
    /// Likewise.
    pub events: Vec<FeedEvent>,
    /// Each follows all else of its block.
    pub closes: Vec<DayClose>,
    /// Where the next page starts.
    pub next: Place,
    /// Whether the page ended before the history did.
    pub more: bool,
}

impl FeedEntry {
    /// What the member may see of the request at one index of a block, if anything.
    pub(super) fn at(member: MemberId, decoded: &Decoded, index: u32) -> Option<Self> {
        let entry = Self::new(member, decoded, &decoded.at(index)?);
        (entry.sent.is_some() || !entry.received.is_empty()).then_some(entry)
    }

    fn new(member: MemberId, decoded: &Decoded, recorded: &Recorded<'_>) -> Self {
        let Recorded { place, client, request, outcome, .. } = *recorded;
        let received = recorded.movements().filter(|one| decoded.owner(one.to) == Some(member));
        let received =
            Vec::from_iter(received.map(|it| it.into_owned(request.operation.details().cloned())));
        let identified = received.first().filter(|it| it.payment_id.is_some());
        Self {
            place,
            time: decoded.block.executed.header.time,
            sent: (client.member == member).then(|| Sent {
                client,
                request: request.clone(),
                outcome,
            }),
            payer: identified.and_then(|it| decoded.owner(it.from?)),
            received,
        }
    }
}

impl Feed {
    /// A page that holds nothing, and is followed by more from `next` on.
    pub fn empty(next: Place) -> Self {
        Self { entries: Vec::new(), events: Vec::new(), closes: Vec::new(), next, more: true }
    }

    /// Makes it the last page if it reaches past the block `through`, and leaves out all that lies above.
    pub fn end_at(&mut self, through: Height) {
        self.entries.retain(|it| it.place.height <= through);
        self.events.retain(|it| it.height <= through);
        self.more &= self.next.height <= through;
    }
}

impl FeedQuery {
    /// Asks for both entries and events.
    pub fn new(member: MemberId, from: Place, limit: usize) -> Self {
        Self { member, from, limit, only_events: false }
    }
}
