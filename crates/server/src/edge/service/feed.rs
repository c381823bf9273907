//! The history as it grows.
//!
//! A feed's whole state is its cursor, and it reads a page only when its transport asks for one.
//! So a slow reader buffers nothing here and holds up nobody: it just reads older pages.

use std::{sync::Arc, thread, time::Duration};

use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_replica::Retry;
use kestrel_store::history::{self, FeedEntry, Movement, Sent, Unavailable};
use kestrel_types::{Effect, Height, MemberId, MemberKey, Place, Term};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout_at},
};

use super::{
    History, Service,
    access::{View, bad_key, is_recent},
    cursor::place_of,
    history::unavailable,
    retryable,
    stream_watcher::Pass,
    turned_away,
};

/// Keeps a page to about 200 KiB.
const PAGE_TRANSFERS_MAX: usize = 1024;
/// A feed that is further behind than this may have to wait for the disk, so it is not *live*.
const LIVE_BLOCKS_MAX: u64 = 512;
const LIVE_READS_QUEUED_MAX: usize = 1024;
/// The longest between two pages, so that a reader can tell a quiet feed from a dead one.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// One reader of a member's feed.
pub(crate) struct Feed {
    service: Arc<Service>,
    key: MemberKey,
    /// The key was not revoked before this, if it is known. The stream watcher sees only what gets here.
    confirmed_at: Option<std::time::Instant>,
    member: MemberId,
    next: Place,
    /// The last block to read.
    last: Height,
    /// The one that `next` is a place in.
    timeline: Term,
    /// A reader that gave no cursor is told at once where it stands.
    owes_cursor: bool,
    cleared: watch::Receiver<Height>,
    pass: Pass,
}

impl Service {
    pub(crate) async fn feed(
        self: &Arc<Self>,
        key: &MemberKey,
        request: pb::FeedRequest,
    ) -> Result<Feed, Problem> {
        if request.to_height.is_some() {
            return Err(Invalid("a stream has no end: give `to_height` only to `ReadFeed`").into());
        }
        self.open_feed(key, request).await
    }

    async fn open_feed(
        self: &Arc<Self>,
        key: &MemberKey,
        request: pb::FeedRequest,
    ) -> Result<Feed, Problem> {
        let pass = self.issue_pass(key).await?;
        let from = request.cursor.map(place_of);
        let look = move |view: View<'_>| Ok((view.caller.subject(request.member)?, view.height()));
        let (member, now) =
            self.view_from(key, from.map(|it| it.height.previous().0), look).await?;
        let timeline = self.check_cursor(key, request.cursor).await?;
        let earliest = request.from_earliest().then(|| self.gateway.history().extent().oldest);
        Ok(Feed {
            service: self.clone(),
            key: key.clone(),
            confirmed_at: None,
            member,
            next: from.unwrap_or(Place { height: earliest.unwrap_or(now.next()), index: 0 }),
            last: Height(request.to_height.unwrap_or(u64::MAX)),
            timeline,
            owes_cursor: from.is_none(),
            cleared: self.stream_watcher.cleared(),
            pass,
        })
    }

    pub(crate) async fn read_feed(
        self: &Arc<Self>,
        key: &MemberKey,
        request: pb::FeedRequest,
    ) -> Result<pb::FeedPage, Problem> {
        self.open_feed(key, request).await?.page().await
    }
}

impl Feed {
    /// Waits for the next page.
    pub(crate) async fn page(&mut self) -> Result<pb::FeedPage, Problem> {
        let deadline = Instant::now() + SILENCE_MAX;
        let final_height = self.service.gateway.current_status().final_header.height;
        let mut entries = Vec::new();
        let at_once = std::mem::take(&mut self.owes_cursor);
        while !at_once
            && entries.is_empty()
            && self.next.height <= self.last
            && Instant::now() < deadline
        {
            let next = self.next.height;
            let cleared = timeout_at(deadline, self.cleared.wait_for(|it| *it >= next)).await;
            let cleared = cleared.ok().and_then(|cleared| cleared.ok().map(|height| *height));
            // A tick marks the revoked before it clears a height, so this must come second.
            if *self.pass.revoked.borrow() {
                return Err(bad_key());
            }
            let Some(cleared) = cleared else { break };
            entries = self.read(cleared.min(self.last)).await?;
        }
        // A replica that survives a recovery keeps its streams. Resuming checks the cursor.
        if self.service.gateway.current_status().timeline.first_term != self.timeline {
            let detail = "the cluster has been recovered: resume from the last cursor";
            return Err(retryable(ProblemCode::Stalled, detail));
        }
        if entries.is_empty() && !self.service.stream_watcher.is_serving() {
            let detail = "this replica is out of touch with a majority: resume on another";
            return Err(retryable(ProblemCode::Stalled, detail));
        }
        // An empty page says that nothing has happened, which a history that stands still cannot know.
        let is_behind = *self.cleared.borrow() < final_height
            && self.next.height <= final_height.min(self.last);
        if entries.is_empty() && !at_once && is_behind {
            let detail = "this replica's history has fallen behind the ledger: resume on another";
            return Err(retryable(ProblemCode::Stalled, detail));
        }
        if !entries.is_empty() && !self.confirmed_at.is_some_and(is_recent) {
            self.confirmed_at = Some(self.service.confirm(&self.key).await?);
        }
        Ok(pb::FeedPage { entries, next: Some(self.service.cursor_at(self.next, self.timeline)) })
    }

    async fn read(&mut self, through: Height) -> Result<Vec<pb::FeedEntry>, Problem> {
        let (member, from) = (self.member, self.next);
        let (service, reader) = (&self.service, self.key.identity.member);
        let read = move |history: &History| history.feed(member, from, PAGE_TRANSFERS_MAX);
        let page = if through.above(from.height) < LIVE_BLOCKS_MAX {
            service.live_feeds.read(Box::new(service.scan(reader, read).await)).await?
        } else {
            service.read_history(reader, read).await?
        };
        self.next = page.next.min(Place { height: through.next(), index: 0 });
        Ok(page.entries.into_iter().take_while(|one| one.place < self.next).map(entry).collect())
    }
}

/// Reads the pages of all live feeds, on one thread and in rounds.
///
/// They all wake on the same tick and want the same few blocks. A page then takes less time than
/// the two thread switches that it would cost to read each by itself.
pub(super) struct LiveFeeds(mpsc::Sender<(Read, oneshot::Sender<Page>)>);

type Read = Box<dyn FnOnce(&History) -> Page + Send>;
type Page = Result<history::Feed, Unavailable>;

impl LiveFeeds {
    pub(super) fn start(history: History) -> Self {
        let (sender, mut receiver) = mpsc::channel(LIVE_READS_QUEUED_MAX);
        let feeds = Self(sender);
        let run = move || {
            let mut round = Vec::new();
            while receiver.blocking_recv_many(&mut round, LIVE_READS_QUEUED_MAX) > 0 {
                let read = |(read, to): (Read, _)| (to, read(&history));
                let pages: Vec<(oneshot::Sender<Page>, _)> = round.drain(..).map(read).collect();
                pages.into_iter().for_each(|(to, page)| _ = to.send(page));
            }
        };
        thread::Builder::new().name("feeds".into()).spawn(run).expect("a thread can be started");
        feeds
    }

    async fn read(&self, read: Read) -> Result<history::Feed, Problem> {
        let (sender, page) = oneshot::channel();
        _ = self.0.send((read, sender)).await;
        page.await.map_err(|_| turned_away(Retry::Draining))?.map_err(unavailable)
    }
}

fn entry(entry: FeedEntry) -> pb::FeedEntry {
    let sent = |sent: Sent| (sent.client, &sent.request, Effect::Recorded(sent.outcome)).into();
    let credit = |movement: Movement| pb::Credit {
        leg: movement.leg.into(),
        from: movement.from.map(|account| account.0),
        to: movement.to.0,
        amount: movement.amount.0,
        reference: movement.reference.map(String::from).unwrap_or_default(),
    };
    pb::FeedEntry {
        height: entry.place.height.0,
        index: entry.place.index,
        time_us: entry.time.0,
        sent: entry.sent.map(sent),
        received: entry.received.into_iter().map(credit).collect(),
    }
}
