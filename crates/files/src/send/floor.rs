//! Where the retained history begins. When that rises, all of a sender's runs notice at once, and share one read.

use std::time::Instant;

use jiff::Timestamp;
use kestrel_client::{Client, Error};
use kestrel_types::{Header, Height, ReadToken, TimelineId};
use parking_lot::Mutex;

use super::age;

#[derive(Clone, Copy)]
pub(super) struct Floor {
    timeline: TimelineId,
    /// The `since` of whatever was made after `retained_from`.
    pub(super) since: ReadToken,
    /// The date of the first retained block, unless that is the ledger's first.
    pub(super) retained_from: Timestamp,
}

#[derive(Default)]
pub(super) struct Floors {
    newest: Mutex<Option<Floor>>,
    /// When the last read began, and how it ended. It is held during the next.
    last_read: tokio::sync::Mutex<Option<(Instant, Result<Floor, Error>)>>,
}

impl Floors {
    /// The highest that has been seen in this timeline.
    pub(super) fn known(&self, timeline: TimelineId) -> Option<Floor> {
        self.newest.lock().filter(|it| it.timeline == timeline)
    }

    /// Notes that this is the `first` retained block.
    pub(super) fn note(&self, timeline: TimelineId, first: &Header) -> Floor {
        let (since, retained_from) = match first.height {
            Height(0 | 1) => (ReadToken(0), Timestamp::MIN),
            _ => (ReadToken::of_parent(first), age::time(first.time)),
        };
        let mut newest = self.newest.lock();
        newest.take_if(|it| it.timeline != timeline || it.since.height() < since.height());
        *newest.get_or_insert(Floor { timeline, since, retained_from })
    }

    /// One whose `since` is above this height, or else the present one.
    pub(super) async fn above(&self, client: &Client, height: Height) -> Result<Floor, Error> {
        let (asked_at, timeline) = (Instant::now(), client.timeline());
        let mut last = self.last_read.lock().await;
        if let Some(floor) = self.known(timeline).filter(|it| it.since.height() > height) {
            return Ok(floor);
        } else if let Some((_, read)) = last.as_ref().filter(|(begun_at, _)| *begun_at > asked_at) {
            return read.clone();
        }
        let begun_at = Instant::now();
        let read = Box::pin(first_retained(client)).await.map(|first| self.note(timeline, &first));
        last.insert((begun_at, read)).1.clone()
    }
}

/// The header of the first retained block, even if the floor rises meanwhile.
pub(super) async fn first_retained(client: &Client) -> Result<Header, Error> {
    let mut tried = None;
    loop {
        let first = age::below_floor(client).await?.next();
        match client.header(Some(first)).await {
            Err(Error::TooOld) if tried.replace(first) < Some(first) => {}
            header => return Ok(header?.0),
        }
    }
}
