//! The history as it grows.
//!
//! A feed's whole state is its cursor, and it reads a page only when its transport asks for one.
//! So a slow reader buffers nothing here and holds up nobody: it just reads older pages.
//!
//! A stream of events that keeps up is *live*. Its lane then makes its pages from an [event queue](super::event_queue),
//! until it falls behind.

use std::{
    sync::Arc,
    task::{Context, Waker},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_net::budget::Meter;
use kestrel_replica::{Retry, Status};
use kestrel_store::history::{self, FeedEntry, FeedEvent, FeedQuery, Movement, Sent};
use kestrel_types::{Effect, Height, MemberId, MemberKey, Place, Term};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout_at},
};

use super::{
    History, Outlook, Service,
    access::{UNREACHED, View, bad_key},
    cursor::place_of,
    event_queue::{EventQueue, PAGE_TRANSFERS_MAX, Queued},
    live_feeds::{Attachment, Subscription},
    notices, retryable,
    stream_watcher::Pass,
    turned_away,
};

/// The longest between two pages, so that a reader can tell a quiet feed from a dead one.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// About how long a page of the history holds a thread. Lookups, which take far less, go before a crowd's pages.
const PAGE_TIME: Duration = Duration::from_millis(5);

/// A stream's first page has at most this many transfers, and each next one twice as many. A reader that has just
/// moved here is in TCP's slow start, and can use nothing of a page before all of it has arrived.
const FIRST_PAGE_TRANSFERS: usize = 8;

/// A page, where the next starts, and the last block that it might have read.
type Read = Result<(pb::FeedPage, Place, Height), Problem>;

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
    /// Unset until a reader with no end first waits.
    subscription: Option<Subscription>,
    /// It may read this far without waiting for its subscription.
    cleared: Height,
    /// Whether its last read stopped short of what it might have read.
    is_behind: bool,
    /// Holds the task that reads its next page from the history, if one does. It outlasts empty pages.
    reading: JoinSet<Read>,
    /// Whether it is a stream. A single page must bring its reader on, and so waits for its read.
    is_stream: bool,
    /// The most transfers in its next page, unless it is live.
    page_transfers: usize,
    live: Option<Live>,
    only_events: bool,
    only_client: Option<u64>,
    takes_columns: bool,
    takes_directory_commands: bool,
    with_notices: bool,
    pass: Pass,
}

struct Live {
    attachment: Attachment,
    /// When a page is due even if it is empty.
    silent_until: std::time::Instant,
    /// The final height at the last page.
    final_height: Height,
    /// `None` once the key has been revoked.
    revocation: Option<BoxFuture<'static, ()>>,
}

/// What a live feed has for its lane.
pub(crate) enum LivePage {
    NotDue,
    Ready(pb::FeedPage),
    /// Its next page must be [awaited](Feed::page).
    Behind,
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
        let feed = self.open_feed(key, request).await?;
        Ok(Feed { is_stream: true, page_transfers: FIRST_PAGE_TRANSFERS, ..feed })
    }

    async fn open_feed(
        self: &Arc<Self>,
        key: &MemberKey,
        request: pb::FeedRequest,
    ) -> Result<Feed, Problem> {
        let pass = self.issue_pass(key).await?;
        let from = request.cursor.map(place_of);
        let look = move |view: View<'_>| Ok((view.caller.subject(request.member)?, view.height()));
        let viewed = self.view_from(key, from.map(|it| it.height.previous().0), look).await;
        // A recovery may have left the ledger below the cursor, and only this error says where to resume.
        if viewed.as_ref().is_err_and(|it| *it == UNREACHED.into()) {
            self.check_cursor(key, request.cursor).await?;
        }
        let (member, now) = viewed?;
        let timeline = self.check_cursor(key, request.cursor).await?;
        let earliest = request.from_earliest().then(|| self.gateway.history().extent().oldest);
        // The key was good at `now`, so a read with an end need not wait for the next tick to get that far.
        let has_end = request.to_height.is_some();
        let cleared = if has_end { now.min(self.stream_watcher.archived()) } else { Height(0) };
        Ok(Feed {
            service: self.clone(),
            key: key.clone(),
            confirmed_at: None,
            member,
            next: from.unwrap_or(Place { height: earliest.unwrap_or(now.next()), index: 0 }),
            last: Height(request.to_height.unwrap_or(u64::MAX)),
            timeline,
            owes_cursor: from.is_none(),
            subscription: has_end.then(|| self.live_feeds.follow(member, !request.only_events())),
            cleared,
            is_behind: false,
            reading: JoinSet::new(),
            is_stream: false,
            page_transfers: PAGE_TRANSFERS_MAX,
            live: None,
            takes_columns: request.takes_event_columns(),
            takes_directory_commands: request.takes_directory_commands(),
            with_notices: request.with_notices(),
            only_events: request.only_events(),
            only_client: request.only_client,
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
        let mut page = pb::FeedPage::default();
        let at_once = std::mem::take(&mut self.owes_cursor);
        while !at_once
            && is_empty(&page)
            && self.next.height <= self.last
            && Instant::now() < deadline
        {
            let cleared = self.wait_for_news(deadline).await;
            // A tick marks the revoked before it clears a height, so this must come second.
            if *self.pass.revoked.borrow() {
                return Err(bad_key());
            }
            let Some(cleared) = cleared else { break };
            page = self.read(cleared.min(self.last), deadline).await?;
        }
        let status = self.service.gateway.current_status();
        self.check(&page, &status, if at_once { Height(0) } else { final_height })?;
        if !is_empty(&page) && !self.is_confirmed() {
            self.confirmed_at = Some(self.service.confirm(&self.key).await?);
        }
        Ok(self.with_cursor(page))
    }

    /// Fails if this replica must not give `page`. The ledger had this `final_height` when the page was begun.
    fn check(
        &self,
        page: &pb::FeedPage,
        status: &Status,
        final_height: Height,
    ) -> Result<(), Problem> {
        // An empty page says that nothing has happened, which a history that stands still cannot know.
        let stands_still = || {
            !self.service.stream_watcher.has_cleared(final_height)
                && self.next.height <= final_height.min(self.last)
        };
        // A replica that survives a recovery keeps its streams. Resuming checks the cursor.
        let detail = if status.timeline.first_term != self.timeline {
            "the cluster has been recovered: resume from the last cursor"
        } else if is_empty(page) && !self.service.gateway.replica().is_in_touch() {
            "this replica is out of touch with a majority: resume on another"
        } else if is_empty(page) && stands_still() {
            "this replica's history has fallen behind the ledger: resume on another"
        } else {
            return Ok(());
        };
        Err(retryable(ProblemCode::Stalled, detail))
    }

    fn is_confirmed(&self) -> bool {
        self.confirmed_at.is_some_and(|at| self.service.is_recent(at))
    }

    fn with_cursor(&self, page: pb::FeedPage) -> pb::FeedPage {
        pb::FeedPage { next: Some(self.service.cursor_at(self.next, self.timeline)), ..page }
    }

    /// Waits until the member may have something to read, or the deadline. Says how far it may read, if at all.
    async fn wait_for_news(&mut self, deadline: Instant) -> Option<Height> {
        let Self { member, only_events, next: Place { height: next, .. }, .. } = *self;
        if self.cleared >= next || !self.reading.is_empty() {
            return Some(self.cleared);
        }
        let follow = || self.service.live_feeds.follow(member, !only_events);
        let Subscription { events, ticks, .. } = self.subscription.get_or_insert_with(follow);
        let needs_ticks = !only_events || self.last.0 < u64::MAX;
        let revoked = &mut self.pass.revoked;
        let news = async {
            tokio::select! {
                _ = async { ticks.wait_for(|it| *it >= next).await.is_ok() }, if needs_ticks => {}
                true = async { revoked.wait_for(|it| *it).await.is_ok() } => {}
                _ = async { events.wait_for(|it| *it >= next).await.is_ok() } => {}
            }
        };
        _ = timeout_at(deadline, news).await;
        Some(Height::max(*ticks.borrow(), *events.borrow())).filter(|it| *it >= next)
    }

    /// Makes a page of what the reader has asked for, up to the block `through`, and says where the next starts.
    fn converter(
        &self,
        through: Height,
    ) -> impl Fn(history::Feed) -> (pb::FeedPage, Place) + Copy + use<> {
        let Self { only_client, takes_columns, takes_directory_commands, with_notices, .. } = *self;
        move |mut page| {
            if !with_notices {
                notices::leave_out(&mut page);
            }
            if !takes_directory_commands {
                page.entries.retain(|it| {
                    !it.sent.as_ref().is_some_and(|it| it.request.operation.changes_the_directory())
                });
            }
            if let Some(client) = only_client {
                page.entries
                    .retain(|it| it.sent.as_ref().is_some_and(|it| it.client.number == client));
                page.events.clear();
                page.closes.clear();
            }
            convert(page, through, takes_columns)
        }
    }

    /// The next page, up to the block `through`. It is empty if a stream's read still waits for its turn at the `deadline`.
    async fn read(&mut self, through: Height, deadline: Instant) -> Result<pb::FeedPage, Problem> {
        let at_hand = self.reading.is_empty().then(|| self.begin_read(through)).flatten();
        let read = match at_hand {
            Some(read) => Some(read),
            None => self.await_read(deadline).await,
        };
        self.is_behind = true;
        let Some((page, next, through)) = read.transpose()? else { return Ok(Default::default()) };
        (self.next, self.is_behind) = (next, next.height <= through);
        Ok(page)
    }

    /// Makes the page at once if memory has it, and otherwise begins to read the history.
    fn begin_read(&mut self, through: Height) -> Option<Read> {
        let Self { member, next: from, only_events, last, .. } = *self;
        let (reader, convert) = (self.key.identity.member, self.converter(through));
        let query = FeedQuery { member, from, limit: self.page_transfers, only_events };
        self.page_transfers = (2 * self.page_transfers).min(PAGE_TRANSFERS_MAX);
        let convert = move |page| {
            let (page, next) = convert(page);
            (page, next, through)
        };
        if let Some(page) = self.service.gateway.history().live_page(query, through) {
            return Some(Ok(convert(page)));
        }
        let is_of_old_files = self.only_client == Some(kestrel_types::UNCLAIMING_CLIENT);
        let (service, read) = (self.service.clone(), move |it: &History| {
            let skip =
                || it.skip_to_old_files(member, from.height, through.min(last).min(it.newest()));
            let from = from
                .max(Place { height: is_of_old_files.then(skip).unwrap_or_default(), index: 0 });
            it.feed_page_through(FeedQuery { from, ..query }, last).map(convert)
        });
        self.reading.spawn(async move {
            service.read_on(&service.readers, (reader, PAGE_TIME), read).await
        });
        None
    }

    /// A stream stays silent while no read at all comes to an end, so that its reader leaves a replica whose disk hangs.
    async fn await_read(&mut self, mut deadline: Instant) -> Option<Read> {
        let finished = self.service.readers.finished();
        loop {
            if let Ok(read) = timeout_at(deadline, self.reading.join_next()).await {
                return Some(read?.unwrap_or_else(|_| Err(turned_away(Retry::Draining))));
            } else if self.is_stream && self.service.readers.finished() > finished {
                return None;
            }
            deadline += SILENCE_MAX / 4;
        }
    }
}

/// While it is live.
impl Feed {
    /// Makes it live if it has caught up and takes only events, and says whether it did. Its `lane` is then woken
    /// when a page is due, and `meter` pays for the events that wait.
    pub(crate) fn go_live(&mut self, lane: &Waker, meter: &Arc<Meter>) -> bool {
        if !self.only_events || self.only_client.is_some() || self.owes_cursor || self.is_behind {
            return false;
        }
        let (member, from, gateway) = (self.member, self.next, &self.service.gateway);
        let queue = EventQueue::new(from, lane.clone(), meter.lease(0));
        let (attachment, cleared) = self.service.live_feeds.attach(member, queue);
        self.cleared = cleared;
        if from.height <= cleared {
            let query = FeedQuery { member, from, limit: PAGE_TRANSFERS_MAX, only_events: true };
            let gap = gateway.history().live_page(query, cleared);
            let Some(gap) = gap.filter(|it| it.next.height > cleared && it.closes.is_empty())
            else {
                return false;
            };
            attachment.queue.prepend(gap.events);
        }
        let mut revoked = self.pass.revoked.clone();
        self.subscription = None;
        self.live = Some(Live {
            attachment,
            silent_until: std::time::Instant::now() + SILENCE_MAX,
            final_height: gateway.current_status().final_header.height,
            revocation: Some(async move { _ = revoked.wait_for(|it| *it).await }.boxed()),
        });
        true
    }

    pub(crate) fn end_live(&mut self) {
        (self.cleared, self.live) = (self.service.live_feeds.cleared(), None);
    }

    pub(crate) fn silent_until(&self) -> Option<std::time::Instant> {
        Some(self.live.as_ref()?.silent_until)
    }

    /// Looks for its key's revocation, and has `context` woken when that comes.
    pub(crate) fn watch(&mut self, context: &mut Context<'_>) {
        if let Some(live) = &mut self.live {
            live.revocation.take_if(|it| it.poll_unpin(context).is_ready());
        }
    }

    /// The next page, if it is due or if the connection `is_writing` anyway. A feed is behind if its page is due and
    /// the lane cannot send it.
    pub(crate) fn live_page(
        &mut self,
        outlook: &Outlook,
        can_send: impl Fn() -> bool,
        is_writing: bool,
    ) -> Result<LivePage, Problem> {
        let Some(live) = &self.live else { return Ok(LivePage::Behind) };
        let (queue, is_silent) = (&live.attachment.queue, outlook.now >= live.silent_until);
        let queued = queue.queued();
        let is_due = matches!(queued, Queued::Due | Queued::Broken) || live.revocation.is_none();
        if !(is_due || is_silent || queued == Queued::Waiting && is_writing && can_send()) {
            return Ok(LivePage::NotDue);
        }
        let through = self.service.live_feeds.cleared();
        // A tick marks the revoked before it clears a height, so this must come second.
        if *self.pass.revoked.borrow() {
            return Err(bad_key());
        }
        let Some((events, next)) = can_send().then(|| queue.take(through)).flatten() else {
            return Ok(LivePage::Behind);
        };
        let (page, _) =
            self.converter(through)(history::Feed { events, ..history::Feed::empty(next) });
        if is_empty(&page) && !is_silent {
            return Ok(LivePage::NotDue);
        } else if !is_empty(&page) && !self.is_confirmed() {
            return Ok(LivePage::Behind);
        }
        let began_at = live.final_height;
        self.next = next;
        self.check(&page, &outlook.status, began_at)?;
        if let Some(live) = &mut self.live {
            live.silent_until = outlook.now + SILENCE_MAX;
            live.final_height = outlook.status.final_header.height;
        }
        Ok(LivePage::Ready(self.with_cursor(page)))
    }
}

/// The part of a page up to the block `through`, and where the next page starts.
fn convert(mut page: history::Feed, through: Height, takes_columns: bool) -> (pb::FeedPage, Place) {
    let next = page.next.min(Place { height: through.next(), index: 0 });
    let (notices, closes) = (notices::take(&mut page, through), notices::closes(&page, through));
    let entries = page.entries.into_iter().take_while(|one| one.place < next).map(entry).collect();
    let events = &page.events[..page.events.partition_point(|one| one.height <= through)];
    let mut event_columns = (takes_columns && !events.is_empty())
        .then(|| Box::new(pb::EventColumns::with_capacity(events.len())));
    event_columns.take_if(|all| {
        !events.iter().all(|it| all.push(it.height, it.time, &it.event, it.details.as_ref()))
    });
    let events = events.iter().take_while(|_| event_columns.is_none()).map(event).collect();
    (pb::FeedPage { entries, events, event_columns, notices, closes, next: None }, next)
}

fn is_empty(page: &pb::FeedPage) -> bool {
    page.entries.is_empty()
        && page.events.is_empty()
        && page.event_columns.is_none()
        && page.notices.is_empty()
        && page.closes.is_empty()
}

pub(super) fn event(FeedEvent { height, time, event, details }: &FeedEvent) -> pb::FeedEvent {
    pb::FeedEvent {
        height: height.0,
        index: event.index,
        time_us: time.0,
        event: Some(event.into()),
        details: details.as_ref().map(|it| it.to_vec()),
    }
}

pub(super) fn entry(entry: FeedEntry) -> pb::FeedEntry {
    let sent = |sent: Sent| (sent.client, &sent.request, Effect::Recorded(sent.outcome)).into();
    let credit = |movement: Movement| pb::Credit {
        leg: movement.leg.into(),
        from: movement.from.map(|account| account.0),
        to: movement.to.0,
        amount: movement.amount.0,
        reference: movement.reference.map(String::from).unwrap_or_default(),
        payment_id: movement.payment_id.map(|id| id.to_string()),
        returns: movement.returns.map(Into::into),
        payer: entry.payer.map(|member| member.0),
        details: movement.details.map(Into::into),
    };
    pb::FeedEntry {
        height: entry.place.height.0,
        index: entry.place.index,
        time_us: entry.time.0,
        sent: entry.sent.map(sent),
        received: entry.received.into_iter().map(credit).collect(),
    }
}
