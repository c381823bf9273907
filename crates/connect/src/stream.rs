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
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Request, StatusCode,
    body::{Frame, Incoming},
};
use kestrel_client::{Cursor, Error, Feed, FeedPage};
use kestrel_files::{
    Directory,
    write::{Inbox, Message},
};
use kestrel_types::Height;
use rayon::{iter::ParallelIterator, slice::ParallelSlice};
use tokio::sync::mpsc;

use crate::{
    Connector,
    query::{Format, Query},
    reply::{Problem, Reply, reply},
};

pub(crate) const READERS_MAX: usize = 8;
/// A page is written in parts of so many messages, which take about a millisecond, on several threads.
const PART_MESSAGES: usize = 32;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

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
}

impl Connector {
    pub(crate) async fn stream(
        self: &Arc<Self>,
        request: &Request<Incoming>,
    ) -> Result<Reply, Problem> {
        let mut query = Query::of(request.uri());
        let (start, format) = (query.take("cursor")?, query.take("format")?.unwrap_or(Format::Iso));
        let follows = query.flag("follow")?.unwrap_or(true);
        query.finish()?;
        // A library that reconnects by itself repeats the first address, and adds this.
        let resumed = request
            .headers()
            .get("last-event-id")
            .map(|it| it.to_str().unwrap_or_default().parse());
        let start =
            resumed.transpose().map_err(Problem::invalid)?.or(start).unwrap_or(Start::Earliest);
        let busy = |_| Problem::unavailable(format!("{READERS_MAX} readers are connected already"));
        let (place, connector) =
            (self.readers.clone().try_acquire_owned().map_err(busy)?, self.clone());
        let (sender, mut pages) = mpsc::channel(1);
        let read = move || {
            let read = async {
                if let Err(error) = connector.read_into(&sender, start, format, follows).await {
                    _ = sender.send(Err(error)).await;
                }
            };
            connector.runtime.block_on(async {
                tokio::select! { () = read => {}, () = sender.closed() => {} }
            });
            drop(place);
        };
        thread::Builder::new().name("reader".into()).spawn(read).map_err(Problem::unavailable)?;

        // The first page shows whether the cursor holds. A later failure breaks the response off.
        let first =
            pages.recv().await.ok_or_else(|| Problem::unavailable("the reader has stopped"))?;
        let first = stream::iter([Ok(first.map_err(Problem::of_read)?)]);
        let pages = first.chain(stream::poll_fn(move |context| pages.poll_recv(context)));
        let frames = pages.map(|page| page.map(Frame::data).map_err(io::Error::other));
        Ok(reply(StatusCode::OK, "text/event-stream", "")
            .map(|_| StreamBody::new(frames).boxed_unsync()))
    }

    async fn read_into(
        &self,
        out: &mpsc::Sender<Result<Bytes, Error>>,
        start: Start,
        format: Format,
        follows: bool,
    ) -> Result<(), Error> {
        let (client, present) =
            (&self.client, async || Ok::<_, Error>(self.client.feed_from_now().await?.cursor()));
        let start = match start {
            Start::Earliest => {
                Position { cursor: client.feed_from_earliest().await?.cursor(), read: None }
            }
            Start::Now => Position { cursor: present().await?, read: None },
            Start::At(position) => position,
        };
        let end = if follows { None } else { Some(present().await?.height) };
        let (feed, inbox) =
            (client.feed(start.cursor), Inbox::new(client.clone(), self.express.offers()));
        let mut reader = Reader { connector: self, format, feed, inbox, start, page: None };
        let mut page = reader.next().await?;
        while out.send(Ok(page.into())).await.is_ok()
            && (reader.page.is_some() || end.is_none_or(|end| reader.feed.cursor().height < end))
        {
            page = match reader.next().await {
                Err(error @ Error::Unknown(_)) if follows => {
                    tracing::warn!("a reader waits for the ledger: {error}");
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    b": waiting for the ledger\n".into()
                }
                page => {
                    page.inspect_err(|error| tracing::warn!("a reader was stopped: {error}"))?
                }
            };
        }
        Ok(())
    }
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
            let is_first = self.start.cursor.place() == place;
            let read = self.start.read.filter(|it| is_first && it.1 == time).map_or(0, |it| it.0);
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
