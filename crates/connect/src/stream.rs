//! `GET /v1/messages`: the member's messages as server-sent events, each with the cursor that follows it.
//!
//! A reader's whole state is its cursor. Its thread reads a page only when there is room for it, so a slow reader
//! buffers a few pages at most, and just falls behind in the ledger's history.

use std::{
    fmt,
    io::{self, Write},
    str::FromStr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Request, StatusCode,
    body::{Frame, Incoming},
    header::{self, HeaderValue},
};
use kestrel_client::{Cursor, Error, Feed, FeedPage};
use kestrel_files::{
    Directory,
    write::{Inbox, Message},
};
use kestrel_types::{Height, Place};
use rayon::{iter::ParallelIterator, slice::ParallelSlice};
use tokio::sync::mpsc;

use crate::{
    Connector,
    query::{Format, Query},
    readers::{Ends, READERS_MAX, Seat},
    reply::{Problem, Reply, reply},
};

/// A page is written in parts of so many messages, which take about a millisecond, on several threads.
const PART_MESSAGES: usize = 32;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// How often a quiet stream gives its cursor as an event. Common libraries drop an `id` that comes with no `data`.
const CURSOR_INTERVAL: Duration = Duration::from_secs(5);
/// Without the charset, some clients read Latin-1.
const EVENT_STREAM: &str = "text/event-stream; charset=utf-8";

/// Where a reader goes on: `HEIGHT:INDEX`, as the command line writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Position {
    cursor: Cursor,
    /// If several messages share the cursor's place: how many have been read, and the date of their block, since a
    /// recovery may give that place to others.
    read: Option<(usize, u64)>,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.cursor.height, self.cursor.index)?;
        self.read.map_or(Ok(()), |(count, time)| write!(f, ":{count}:{time}"))
    }
}

enum Start {
    Earliest,
    Now,
    At(Position),
}

impl FromStr for Start {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<u64>> = text.split(':').map(|it| it.parse().ok()).collect();
        let at = |height, index, read| {
            Self::At(Position { cursor: Cursor { height: Height(height), index }, read })
        };
        match (text, numbers.as_deref()) {
            ("earliest", _) => Ok(Self::Earliest),
            ("now", _) => Ok(Self::Now),
            (_, Some(&[height, index])) => Ok(at(height, index, None)),
            (_, Some(&[height, index, count, time])) => {
                Ok(at(height, index, Some((count as usize, time))))
            }
            _ => Err("a cursor is the id of an event, or earliest, or now"),
        }
    }
}

struct Reader<'a> {
    connector: &'a Connector,
    format: Format,
    feed: Feed,
    inbox: Inbox,
    start: Position,
    /// A page that the feed has passed, and whose messages could not be made yet.
    page: Option<FeedPage>,
    follows: bool,
    /// When it was last given an event.
    told_at: Option<Instant>,
}

/// Where a reader's pages go.
struct Outlet {
    pages: mpsc::Sender<Result<Bytes, Problem>>,
    seat: Seat,
}

impl Outlet {
    /// Returns whether the reader is still there.
    async fn send(&self, page: Vec<u8>) -> bool {
        let Ok(room) = self.pages.reserve().await else { return false };
        self.seat.note_sent(page.len());
        room.send(Ok(page.into()));
        true
    }
}

impl Connector {
    pub(crate) async fn stream(
        self: &Arc<Self>,
        request: &Request<Incoming>,
        ends: Ends,
    ) -> Result<Reply, Problem> {
        let mut query = Query::of(request.uri());
        let (start, format) = (query.take("cursor")?, query.take("format")?.unwrap_or(Format::Iso));
        let follows = query.flag("follow")?.unwrap_or(true);
        query.finish()?;
        // A library that reconnects by itself repeats the first address, and adds this.
        let header = |name| request.headers().get(name).map(|it| it.to_str().unwrap_or("?"));
        let resumed = header("last-event-id").filter(|it| !it.is_empty());
        let is_library =
            resumed.is_some() || header("accept").is_some_and(|it| it.contains("event-stream"));
        let resumed = resumed.map(str::parse).transpose().map_err(Problem::invalid)?;
        let start = resumed.or(start).unwrap_or(Start::Earliest);
        let Some(seat) = self.readers.admit(follows).await else {
            let why = format!("{READERS_MAX} readers are connected already");
            return if follows && is_library {
                Ok(again(&why))
            } else {
                Err(Problem::unavailable(why))
            };
        };
        let ((sender, mut pages), connector) = (mpsc::channel(1), self.clone());
        let read = move || {
            let out = Outlet { pages: sender, seat };
            let problem = connector.runtime.block_on(async {
                tokio::select! {
                    read = connector.read_into(&out, start, format, follows) => read.err().map(Problem::of_read),
                    why = out.seat.lost(|| ends.unread()) => Some(Problem::unavailable(why)),
                    () = out.pages.closed() => None,
                }
            });
            drop(out.seat);
            if let Some(problem) = problem {
                tracing::warn!("a reader was stopped: {}", problem.1);
                _ = out.pages.blocking_send(Err(problem));
            }
        };
        thread::Builder::new().name("reader".into()).spawn(read).map_err(Problem::unavailable)?;

        // The first page shows whether the cursor holds. A later failure breaks the response off.
        let stopped = || Err(Problem::unavailable("the reader has stopped"));
        let first = match pages.recv().await.unwrap_or_else(stopped) {
            Err(Problem(StatusCode::SERVICE_UNAVAILABLE, why)) if follows => {
                return Ok(again(&why));
            }
            first => stream::iter([Ok(first?)]),
        };
        let pages = first.chain(stream::poll_fn(move |context| pages.poll_recv(context)));
        let frames = pages.map(|page| page.map(Frame::data).map_err(|it| io::Error::other(it.1)));
        Ok(event_stream(String::new()).map(|_| StreamBody::new(frames).boxed_unsync()))
    }

    async fn read_into(
        &self,
        out: &Outlet,
        start: Start,
        format: Format,
        follows: bool,
    ) -> Result<(), Error> {
        let (client, present) =
            (&self.client, async || Ok::<_, Error>(self.client.feed_from_now().await?.cursor()));
        let (mut is_open, mut told_at) = (false, None);
        let is_from_earliest = matches!(start, Start::Earliest);
        let start = match start {
            Start::Earliest => {
                Position { cursor: client.feed_from_earliest().await?.cursor(), read: None }
            }
            // A reader that came back for `now` would skip what lies between. So it has a cursor from its first byte on.
            Start::Now if follows => loop {
                match present().await {
                    Err(Error::Unknown(_)) => tokio::time::sleep(PAUSE_AFTER_FAILURE).await,
                    cursor => {
                        let now = Position { cursor: cursor?, read: None };
                        (is_open, told_at) =
                            (out.send(cursor_event(now)).await, Some(Instant::now()));
                        break now;
                    }
                }
            },
            Start::Now => Position { cursor: present().await?, read: None },
            Start::At(position) => self.checked(position).await?,
        };
        let end = if follows { None } else { Some(present().await?.height) };
        let (feed, inbox) =
            (client.feed(start.cursor), Inbox::new(client.clone(), self.express.offers()));
        let mut reader =
            Reader { connector: self, format, feed, inbox, start, page: None, follows, told_at };
        loop {
            let page = match reader.next().await {
                Err(error @ Error::Unknown(_)) if follows && is_open => {
                    tracing::warn!("a reader waits for the ledger: {error}");
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    b": waiting for the ledger\n".into()
                }
                // The floor has risen before the reader was given anything, and it wants whatever is the earliest.
                Err(Error::TooOld) if is_from_earliest && !is_open => {
                    let feed = client.feed_from_earliest().await?;
                    if feed.cursor().height <= reader.start.cursor.height {
                        return Err(Error::TooOld);
                    }
                    (reader.start.cursor, reader.feed, reader.page) = (feed.cursor(), feed, None);
                    continue;
                }
                page => page?,
            };
            is_open = out.send(page).await;
            if !is_open || end.is_some_and(|end| reader.feed.cursor().height >= end) {
                return Ok(());
            }
        }
    }

    /// A replica vouches only for what lies before a cursor, and this reader may have had a part of the place itself.
    async fn checked(&self, position: Position) -> Result<Position, Error> {
        let place = position.cursor.place();
        if position.read.is_some() && place.index == 0 {
            self.client.feed(position.cursor.at(Place { index: 1, ..place })).next_page().await?;
        }
        Ok(position)
    }
}

/// An answer that no proxy holds back.
fn event_stream(body: String) -> Reply {
    let mut reply = reply(StatusCode::OK, EVENT_STREAM, body);
    let headers = reply.headers_mut();
    headers.insert(
        header::CACHE_CONTROL,
        HeaderValue::from_static("no-cache, no-store, no-transform"),
    );
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    reply
}

/// The answer to a failure that may pass. By the standard, a reader that gets any other status never comes back.
fn again(why: &str) -> Reply {
    event_stream(format!(": {}\nretry: 1000\n", why.replace(char::is_control, " ")))
}

fn cursor_event(position: Position) -> Vec<u8> {
    format!("event: cursor\ndata: {{}}\nid: {position}\n\n").into()
}

impl Reader<'_> {
    /// The events of the next page. It ends with a cursor, so that a quiet member's keeps up with the history.
    async fn next(&mut self) -> Result<Vec<u8>, Error> {
        let directory = self.connector.banks.directory().await?;
        let page = match &mut self.page {
            Some(page) => page,
            unread => unread.insert(self.feed.next_page().await?),
        };
        let messages = self.inbox.messages(page).await?;
        self.page = None;
        let (next, mut events) = (self.feed.cursor(), Vec::with_capacity(messages.len()));
        for shared in messages.chunk_by(|one, other| one.place() == other.place()) {
            let (place, time) = (shared[0].place(), shared[0].time().0);
            let read = match self.start.read.filter(|_| self.start.cursor.place() == place) {
                Some((_, dated)) if dated != time => {
                    let why = "the cursor is from another block than the ledger has at its height";
                    return Err(Error::Invalid(why.into()));
                }
                read => read.map_or(0, |(count, _)| count),
            };
            for (message, count) in shared.iter().zip(1..).skip(read) {
                let after = match count == shared.len() {
                    true => Position { cursor: next.at(message.next_place()), read: None },
                    false => Position { cursor: next.at(place), read: Some((count, time)) },
                };
                events.push((message, after));
            }
        }
        let (format, writers) = (self.format, &self.connector.writers);
        let write_all = |part: &[(&Message, Position)]| {
            let mut out = Vec::with_capacity(part.len() * 2048 + 64);
            for (message, after) in part {
                write(&mut out, message, *after, format, &directory).expect("it writes to memory");
            }
            out
        };
        let mut out = match events.len() {
            0..=PART_MESSAGES => write_all(&events),
            _ => writers
                .install(|| events.par_chunks(PART_MESSAGES).map(write_all).collect::<Vec<_>>())
                .concat(),
        };
        self.connector.metrics.messages_read.inc_by(events.len() as u64);
        let is_unmoved = next.place() == self.start.cursor.place();
        let after = Position { cursor: next, read: self.start.read.filter(|_| is_unmoved) };
        if !events.is_empty() {
            self.told_at = Some(Instant::now());
        } else if self.follows && self.told_at.is_none_or(|it| it.elapsed() >= CURSOR_INTERVAL) {
            self.told_at = Some(Instant::now());
            out = cursor_event(after);
        }
        out.extend_from_slice(format!("id: {after}\n\n").as_bytes());
        Ok(out)
    }
}

fn write(
    out: &mut Vec<u8>,
    message: &Message,
    after: Position,
    format: Format,
    directory: &Directory,
) -> io::Result<()> {
    let [direction, kind] = message.kind();
    write!(out, "event: {direction}.{kind}\ndata: ")?;
    // What ISO 20022 cannot express must neither be lost nor hold up all that follows.
    if format == Format::Json || message.write_iso(out, directory).is_err() {
        message.write_json(out, directory);
    }
    write!(out, "\nid: {after}\n\n")
}
