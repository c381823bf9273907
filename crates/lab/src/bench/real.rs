//! The members that use the real client.

use std::{future::pending, time::Instant};

use anyhow::{Context, Result};
use kestrel_client::{Client, Completion, Feed, Submitter};
use tokio::time::{sleep_until, timeout};

use super::desk::{Desk, Outgoing};
use crate::cluster::TIMEOUT;

/// One member's way to submit. Its offers and reactions share batches, as with [`Client::offer`].
#[derive(Clone)]
pub(super) struct Real {
    pub(super) desk: Desk,
    client: Client,
    submitter: Submitter,
}

impl Real {
    /// Waits until the client has chosen its replica. For offers, it also opens the feed.
    pub(super) async fn connect(desk: Desk, client: Client) -> Result<(Self, Option<Feed>)> {
        let ready = timeout(TIMEOUT, client.ready()).await;
        ready.with_context(|| {
            format!("member {} could not connect: {}", desk.member, client.troubles())
        })??;
        let mut feed = None;
        if desk.traffic.has_offers() {
            // The first page shows that the stream is open. No offer is made before all are.
            feed.insert(client.feed_from_now().await?.only_events()).next_page().await?;
        }
        let sinking = desk.clone();
        let submitter = client.submitter(move |completions| sinking.complete(completions));
        Ok((Self { desk, client, submitter }, feed))
    }

    pub(super) fn client(&self) -> &Client {
        &self.client
    }

    pub(super) fn submit(&self, Outgoing { origin, request, tag }: Outgoing) {
        if let Err(error) = self.submitter.submit_from(origin, request, tag) {
            self.desk.complete(&[Completion { tag, result: Err(error) }]);
        }
    }

    /// Follows the member's events from the start of the run on, and reacts to its offers.
    pub(super) async fn follow(self, mut feed: Feed) {
        let tally = &self.desk.tally;
        loop {
            let (cursor, pause_us) = (feed.cursor(), self.desk.next_pause_us(tally.now_us()));
            let page = tokio::select! {
                biased;
                () = until(pause_us.as_ref().and_then(|it| tally.instant(it.start))) => None,
                page = feed.next_page() => Some(page),
            };
            let now_us = tally.now_us();
            match (page, pause_us.filter(|pause_us| pause_us.start <= now_us)) {
                (_, Some(pause_us)) => {
                    // This cancels the stream, and forgets a page that came too late.
                    feed = self.client.feed(cursor).only_events();
                    until(tally.instant(pause_us.end)).await;
                }
                (Some(Ok(page)), None) => {
                    self.desk.read(&page.events, now_us, |due_us, reaction| {
                        if due_us <= now_us {
                            return self.submit(reaction);
                        }
                        let (member, due) = (self.clone(), tally.instant(due_us));
                        tokio::spawn(async move {
                            until(due).await;
                            member.submit(reaction);
                        });
                    })
                }
                (Some(Err(error)), None) => return tally.note_error(&error),
                (None, None) => {}
            }
        }
    }
}

async fn until(at: Option<Instant>) {
    match at {
        Some(at) => sleep_until(at.into()).await,
        None => pending().await,
    }
}
