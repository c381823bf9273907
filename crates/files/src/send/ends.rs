//! Finds out how the offers of an earlier run have ended.

use std::collections::HashMap;

use futures_util::future::try_join_all;
use kestrel_api::Cursor;
use kestrel_client::{Error, FeedEvent};
use kestrel_types::{EventKind, Operation, PaymentId};

use super::{READS_MAX, Run, Status, enquire::Lookup};
use crate::{
    Action, Item,
    lookup::{Found, Need},
};

/// The statuses of the offers that are not known to have ended.
type Open<'a> = HashMap<PaymentId, &'a mut Status>;

impl Run<'_> {
    /// Sees to it that a repeated offer is known as one, even if another process made the first attempt. The ledger
    /// answers an equal repeat just as it did that, so the offer must lie at or below `start`.
    ///
    /// The answers to a message's claims have brought the session up to date. An offer that lasts only for what is
    /// left of its time differs from each earlier attempt, and the ledger says so. Any other takes a trip here.
    pub(super) async fn note_start(&mut self) -> Result<(), Error> {
        let could_be_equal = |(item, operation): (&Item, &Operation)| match operation.inner() {
            Operation::Offer { lifetime_ms: left_ms, .. } => {
                matches!(item.action, Action::Pay { lifetime_ms, .. } if lifetime_ms == Some(*left_ms))
            }
            _ => false,
        };
        if !self.file.needs_claims()
            && self.file.items.iter().zip(&self.operations).any(could_be_equal)
        {
            Lookup::new(self.client, self.common).catch_up().await?;
        }
        self.start = self.client.token();
        Ok(())
    }

    /// Notes the offers that have ended. A few are searched for, since a busy member's feed is long. For more, it
    /// reads the member's events from the first offer up to the present.
    pub(super) async fn follow_offers(&self, statuses: &mut [Status]) -> Result<(), Error> {
        let (client, rows) = (self.client, self.file.items.iter().zip(statuses));
        let offered = rows.filter(|(_, status)| matches!(status, Status::Offered(_)));
        let mut open = Open::from_iter(offered.map(|(item, status)| (item.id, status)));
        let Some(first) = open.values().filter_map(|status| status.place()).min() else {
            return Ok(());
        };
        if open.len() <= READS_MAX {
            let payer = Some(client.identity().member);
            let follow = async |(id, status): (_, &mut Status)| {
                let found = self.common.read(Found::search(client, id, payer, Need::End)).await?;
                let ended = found.payments.into_iter().find(|it| !it.is_open());
                ended.into_iter().for_each(|it| *status = it.status);
                Ok::<_, Error>(())
            };
            return try_join_all(open.into_iter().map(&follow)).await.map(drop);
        }
        let now = client.feed_from_now().await?.cursor();
        // Only a cursor from a replica names its timeline.
        let mut feed = client.feed(Cursor { height: first.height, ..now }).only_events();
        while feed.cursor() < now && !open.is_empty() {
            self.note_ends(feed.next_page().await?.events, &mut open);
        }
        Ok(())
    }

    fn note_ends(&self, events: Vec<FeedEvent>, open: &mut Open<'_>) {
        for told in events {
            if let EventKind::OfferEnded(id, end) = told.event.kind
                && told.event.payer == self.client.identity().member
                && let Some(status) = open.remove(&id)
            {
                *status = Status::of_end(end, told.place);
            }
        }
    }
}
