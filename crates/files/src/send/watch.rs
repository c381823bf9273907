//! Follows the member's [unclaimed](super::unclaimed) payments, so that a message need not search for them.
//!
//! It keeps a mark for each, and for each claim of release 0.3.0. A message that has none of those marks cannot be linked
//! to them. It reads forwards as the ledger grows, and backwards to the floor. So that a restart need not read all
//! again, it now and then records a span that has nothing to mark, in a claim which that very reading meets.

use std::{
    cell::{Cell, RefCell},
    future::pending,
    hash::{BuildHasher, Hash, RandomState},
    ops::Range,
    pin::pin,
    time::{Duration, Instant},
};

use foldhash::HashSet;
use futures_util::future::select;
use jiff::Timestamp;
use kestrel_api::Cursor;
use kestrel_client::{Client, Error, FeedEntry, Freshness};
use kestrel_types::{Height, PaymentId, TimelineId};
use parking_lot::RwLock;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{
    Run, age,
    trail::{Trail, marked},
    unclaimed::{Gist, gist},
};
use crate::{Action, ids};

/// How often it reads what is new, unless a message is waiting for that.
const INTERVAL: Duration = Duration::from_millis(250);
/// What it has read counts for nothing if it has read no news for this long, as just after an outage.
const AGE_MAX: Duration = Duration::from_secs(3);
/// A message then waits so long for it, since thousands that searched for themselves would take far longer.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// Messages wait for it to reach the floor, for at most this long after a start.
const START_MAX: Duration = Duration::from_secs(3);
/// So many take 70 MB.
const MARKS_MAX: usize = 1 << 22;
/// It records a clear span once it has read so many pages, which a restart reads again in about a second.
const PAGES_PER_RECORD: usize = 1024;
/// It reads backwards in spans that begin with so many blocks, and grow while they take only a few pages.
const FIRST_SPAN_BLOCKS: u64 = 256;
const FEW_PAGES: usize = 16;

#[derive(Default)]
pub(super) struct Watch {
    seen: RwLock<Option<Seen>>,
    /// It is also sent whenever news has been read.
    has_started: watch::Sender<bool>,
    /// Has the news read at once.
    wanted: Notify,
    hasher: RandomState,
}

struct Seen {
    timeline: TimelineId,
    marks: HashSet<u64>,
    /// The marks are those of all later blocks. `None` if they are of all the retained history.
    known_from: Option<Timestamp>,
    /// The first block that has not been read yet, and when that was so.
    end: Height,
    read_at: Instant,
}

#[derive(Hash)]
enum Mark<'a> {
    Id(PaymentId),
    Gist(Gist<'a>),
}

/// One reading of a timeline's history.
struct Reading<'a> {
    watch: &'a Watch,
    client: &'a Client,
    timeline: TimelineId,
    /// Only a cursor from a replica names its timeline.
    origin: Cursor,
    floor: Cell<Height>,
    /// It has read the blocks from `start` up to `end`.
    start: Cell<Height>,
    end: Cell<Height>,
    trail: RefCell<Trail>,
}

impl Watch {
    /// Keeps reading, and never ends. Each failure goes to `report`.
    pub(super) async fn keep(&self, client: &Client, report: impl Fn(&Error)) {
        loop {
            if let Err(error) = self.read_timeline(client).await {
                report(&error);
                sleep(INTERVAL).await;
            }
        }
    }

    /// Ends once it must begin again.
    async fn read_timeline(&self, client: &Client) -> Result<(), Error> {
        self.has_started.send_replace(false);
        let origin = client.feed_from_now().await?.cursor();
        let (timeline, now, begun) = (client.timeline(), origin.height, Instant::now());
        let known_from = Some(age::time_of(client, Some(now.previous())).await?);
        *self.seen.write() = Some(Seen {
            timeline,
            marks: HashSet::default(),
            known_from,
            end: now,
            read_at: begun,
        });
        let reading = Reading {
            watch: self,
            client,
            timeline,
            origin,
            floor: Cell::new(age::below_floor(client).await?.next()),
            start: Cell::new(now),
            end: Cell::new(now),
            trail: RefCell::default(),
        };
        let span = Cell::new(Some(FIRST_SPAN_BLOCKS));
        let backwards = async {
            while let Some(blocks) = span.get() {
                match reading.backwards(blocks).await {
                    Ok(next) => span.set(next),
                    // An outage changes nothing of what has been read.
                    Err(Error::Unknown(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            self.wanted.notify_one();
            pending().await
        };
        let forwards = async {
            while client.timeline() == timeline && self.marks() < MARKS_MAX {
                _ = timeout(INTERVAL, self.wanted.notified()).await;
                match reading.forwards().await {
                    Ok(true) => {
                        _ = self
                            .has_started
                            .send_replace(span.get().is_none() || begun.elapsed() > START_MAX)
                    }
                    Ok(false) => break,
                    Err(Error::Unknown(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        // Messages wait for the news, which must therefore not wait for a span of old blocks.
        select(pin!(forwards), pin!(backwards)).await.factor_first().0
    }

    fn marks(&self) -> usize {
        self.seen.read().as_ref().map_or(0, |it| it.marks.len())
    }

    /// Whether no unclaimed payment and no claim of release 0.3.0 can be linked to a message whose rows all have ids.
    /// The answer covers the blocks up to `height`, which the client must have been told of. It may miss later ones.
    pub(super) async fn clears(&self, run: &Run<'_>, height: Height) -> Result<bool, Error> {
        let is_fresh = |it: &&Seen| {
            it.timeline == run.timeline && it.end > height && it.read_at.elapsed() < AGE_MAX
        };
        let is_ready =
            |has_started: &bool| *has_started && self.seen.read().iter().any(|it| is_fresh(&it));
        if !is_ready(&self.has_started.borrow()) {
            self.wanted.notify_one();
            _ = timeout(WAIT_MAX, self.has_started.subscribe().wait_for(is_ready)).await;
        }
        let is_whole = {
            let seen = self.seen.read();
            let Some(Seen { marks, known_from, .. }) = seen.as_ref().filter(is_fresh) else {
                return Ok(false);
            };
            let is_marked = |mark: Mark<'_>| marks.contains(&self.hasher.hash_one(mark));
            if known_from.is_some_and(|from| run.file.earliest <= Some(from))
                || !marks.is_empty() && run.marks().into_iter().any(is_marked)
            {
                return Ok(false);
            }
            known_from.is_none()
        };
        // Those claims count however old they are.
        Ok(is_whole || Box::pin(run.find_all(run.sampled_claims())).await?.is_empty())
    }
}

impl Run<'_> {
    /// What a payment or a claim that is linked to the message has.
    fn marks(&self) -> Vec<Mark<'_>> {
        let mut marks =
            Vec::from_iter(self.sampled_claims().into_iter().map(|(_, id)| Mark::Id(id)));
        let name = self.file.message_id.as_deref().unwrap_or_default();
        for (item, operation) in self.file.items.iter().zip(&self.operations) {
            marks.extend(gist(operation).map(Mark::Gist));
            let (Action::Pay { transfer, .. }, origin) = (&item.action, &item.origin) else {
                continue;
            };
            let bare =
                origin.is_reference_structured.then_some(Gist::Payee(transfer.amount, transfer.to));
            marks.extend(bare.map(Mark::Gist));
            // The id that it had, if it was sent with none of its own.
            let reference =
                transfer.reference.as_deref().filter(|_| bare.is_none()).unwrap_or_default();
            let made = ids::row_name(
                name,
                origin.payer_in_id.unwrap_or(transfer.from),
                origin.payee_name(),
                reference,
            );
            marks.push(Mark::Id(PaymentId::from_name(&made)));
        }
        marks
    }
}

impl Reading<'_> {
    /// Reads what is new. False if no replica has some of that.
    async fn forwards(&self) -> Result<bool, Error> {
        // This read writes nothing to the log.
        let (asked_at, own) = (Instant::now(), self.client.identity().member);
        let end = self.client.member(own, Freshness::Session).await?.height.next();
        if self.read_span(self.end.get()..end).await?.is_none() {
            return Ok(false);
        }
        let (start, end) = (self.start.get(), self.end.get().max(end));
        self.end.set(end);
        self.watch.seen.write().iter_mut().for_each(|it| (it.end, it.read_at) = (end, asked_at));
        let mut trail = self.trail.borrow_mut();
        trail.forget_from(start);
        if let Some((id, record)) = trail.record(start..end, PAGES_PER_RECORD) {
            // It only saves time, so its answer is not needed.
            drop(self.client.pay_in(self.timeline, self.client.checked_token(), id, record));
        }
        Ok(true)
    }

    /// Reads so many earlier blocks, and says how many to read next, if any.
    async fn backwards(&self, blocks: u64) -> Result<Option<u64>, Error> {
        let (floor, end) = (self.floor.get(), self.start.get());
        let read_from = Height(end.0.saturating_sub(blocks)).max(floor).min(end);
        let pages = match self.read_span(read_from..end).await {
            Ok(Some(pages)) => pages,
            Ok(None) => return Ok(None),
            Err(Error::TooOld) => {
                self.floor.set(age::below_floor(self.client).await?.next());
                return Ok(Some(blocks));
            }
            Err(error) => return Err(error),
        };
        let start = self.trail.borrow_mut().skip_clear(read_from);
        self.start.set(start);
        let known_from = match start <= floor {
            true => None,
            false => match age::time_of(self.client, Some(start)).await {
                Err(Error::TooOld) => None,
                time => Some(time?),
            },
        };
        self.watch.seen.write().iter_mut().for_each(|it| it.known_from = known_from);
        let next = match pages {
            _ if start < read_from => FIRST_SPAN_BLOCKS,
            0..FEW_PAGES => blocks.saturating_mul(4),
            _ => (blocks / 2).max(1),
        };
        Ok((known_from.is_some() && self.watch.marks() < MARKS_MAX / 2).then_some(next))
    }

    /// How many pages these blocks took. `None` if no replica has one of them.
    async fn read_span(&self, span: Range<Height>) -> Result<Option<usize>, Error> {
        let (mut cursor, mut pages) = (Cursor { height: span.start, ..self.origin }, 0);
        while cursor.height < span.end {
            let page = self.client.sent_under(0, cursor, span.end.previous()).await?;
            let Some((entries, next)) = page else { return Ok(None) };
            entries.iter().for_each(|it| self.note(it));
            self.trail.borrow_mut().note_page(&entries);
            (cursor, pages) = (next, pages + 1);
        }
        Ok(Some(pages))
    }

    fn note(&self, entry: &FeedEntry) {
        let Some((id, operation)) = marked(entry) else { return };
        let gist = gist(operation).filter(|_| operation.stated_currency().is_some());
        let marks = [Mark::Id(id)].into_iter().chain(gist.map(Mark::Gist));
        if let Some(seen) = &mut *self.watch.seen.write() {
            seen.marks.extend(marks.map(|it| self.watch.hasher.hash_one(it)));
        }
    }
}
