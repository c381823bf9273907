//! The lean client: the real client's [`Protocol`], signer and handshake, with no task, channel or lock between
//! them and the socket. A replica sees the same messages on the same streams.
//!
//! It only submits, and follows its feed's events. It does not follow a change of the voters.

mod http2;
mod link;

use std::{
    io, mem,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_api::{Cursor, KEEP_ALIVE_HEADER, pb};
use kestrel_client::{
    Completion, FeedPage, Parts, Trouble,
    protocol::{Command, Event, Protocol, Sink, View},
};
use kestrel_types::{MemberKey, ReplicaId};
use prost::Message;
use rustls::ClientConnection;
use tokio::task::JoinSet;

use self::{
    http2::{Incoming, StreamId},
    link::Link,
};
use super::desk::{Desk, Outgoing};

const SUBMIT: &str = "/kestrel.v1.Ledger/Submit";
const FEED: &str = "/kestrel.v1.Ledger/Feed";
/// A replica sends a page at least once a second. After this long it is pinged, so that the route finds out.
const DOUBT_AFTER: Duration = Duration::from_millis(1250);
/// A feed that a replica has ended is opened again after the first, and stays at the spare for the second.
const FEED_RETRY_AFTER: Duration = Duration::from_millis(50);
const FEED_DETOUR: Duration = Duration::from_secs(2);

/// What came of a dial.
pub(super) struct Dialled {
    id: ReplicaId,
    /// Tells it from a dial that was given up.
    nth: u64,
    result: io::Result<(std::net::TcpStream, ClientConnection)>,
}

/// What a lean client needs of its lane.
pub(super) trait Host {
    /// Runs a dial elsewhere, and gives its result to [`Lean::on_dialled`]. Dropping the set cancels it.
    fn dial(&self, dial: impl Future<Output = Dialled> + Send + 'static) -> JoinSet<()>;

    /// Has [`Lean::on_ready`] called for the socket.
    fn watch(&self, id: ReplicaId, socket: &mut mio::net::TcpStream) -> io::Result<()>;

    /// Has a request submitted at this time of the run, or else in this turn.
    fn submit_at(&mut self, due_us: Option<u64>, outgoing: Outgoing);

    fn scratch(&mut self) -> &mut [u8];
}

enum Connection {
    Dialling { nth: u64, _task: JoinSet<()> },
    Open { link: Box<Link>, submit: StreamId, is_announced: bool },
}

enum Heard {
    Accepted,
    Response(pb::SubmitResponse),
    Page(pb::FeedPage),
    FeedEnded,
    Broke(&'static str),
}

struct Feed {
    /// `None` until the first page.
    cursor: Option<Cursor>,
    stream: Option<(ReplicaId, StreamId)>,
    doubt_at: Instant,
    ended_at: Option<Instant>,
}

pub(super) struct Lean {
    desk: Desk,
    parts: Arc<Parts>,
    protocol: Protocol,
    view: View,
    sink: Sink,
    authorization: String,
    /// By the replica's id.
    connections: Vec<Option<Connection>>,
    dials: u64,
    feed: Option<Feed>,
    commands: Vec<(ReplicaId, Command)>,
    heard: Vec<Heard>,
}

impl Lean {
    /// It begins to connect when it is first polled.
    pub(super) fn new(desk: Desk, parts: Arc<Parts>, key: &MemberKey, now: Instant) -> Self {
        let mut protocol = Protocol::new(now, parts.shared.clone(), &[], rand::random());
        let (voters, sinking) = (parts.voters(), desk.clone());
        voters.iter().for_each(|id| protocol.add(now, *id));
        let slots = voters.last().map_or(0, |id| id.index() + 1);
        let feed = Feed { cursor: None, stream: None, doubt_at: now, ended_at: None };
        Self {
            feed: desk.traffic.has_offers().then_some(feed),
            view: protocol.view(),
            sink: Arc::new(move |completions| sinking.complete(completions)),
            authorization: format!("Bearer {}", key.reveal()),
            connections: (0..slots).map(|_| None).collect(),
            dials: 0,
            commands: Vec::new(),
            heard: Vec::new(),
            desk,
            parts,
            protocol,
        }
    }

    /// Whether it has chosen its replica, and knows where its feed starts.
    pub(super) fn is_ready(&self) -> bool {
        self.view.settled && self.feed.as_ref().is_none_or(|feed| feed.cursor.is_some())
    }

    /// Whether it has yet to make the handshakes that it needs.
    pub(super) fn is_dialling(&self) -> bool {
        let is_dialling = |it: &Option<_>| matches!(it, Some(Connection::Dialling { .. }));
        self.view.usable.is_empty() || self.connections.iter().any(is_dialling)
    }

    pub(super) fn view(&self) -> &View {
        &self.view
    }

    /// Returns whether it must be polled.
    pub(super) fn submit(&self, now: Instant, Outgoing { origin, request, tag }: Outgoing) -> bool {
        self.parts.shared.enqueue(now, &self.sink, origin, request, tag).unwrap_or_else(|error| {
            self.desk.complete(&[Completion { tag, result: Err(error) }]);
            false
        })
    }

    pub(super) fn on_dialled(
        &mut self,
        Dialled { id, nth, result }: Dialled,
        host: &mut impl Host,
    ) {
        let slot = &mut self.connections[id.index()];
        if !matches!(slot, Some(Connection::Dialling { nth: awaited, .. }) if *awaited == nth) {
            return;
        }
        let opened = result.and_then(|(socket, tls)| {
            let mut link = Box::new(Link::new(socket, tls));
            host.watch(id, &mut link.socket)?;
            link.decrypt(&mut |_, _| {})?;
            let submit = open_submit(&mut link, &self.authorization);
            *slot = Some(Connection::Open { link, submit, is_announced: false });
            Ok(())
        });
        opened.unwrap_or_else(|error| self.lose(Instant::now(), id, &error.to_string()));
    }

    /// Reads what replica `id` has sent.
    pub(super) fn on_ready(&mut self, id: ReplicaId, is_closing: bool, host: &mut impl Host) {
        let Some(Connection::Open { link, submit, .. }) = &mut self.connections[id.index()] else {
            return;
        };
        let mut heard = mem::take(&mut self.heard);
        let read = link.read(host.scratch(), is_closing, &mut |stream, incoming| {
            let decoded = match (stream == *submit, incoming) {
                (true, Incoming::Accepted) => Ok(Heard::Accepted),
                (true, Incoming::Message(bytes)) => Message::decode(bytes).map(Heard::Response),
                (true, Incoming::Ended) => Ok(Heard::Broke("it ended the stream")),
                (false, Incoming::Accepted) => return,
                (false, Incoming::Message(bytes)) => Message::decode(bytes).map(Heard::Page),
                (false, Incoming::Ended) => Ok(Heard::FeedEnded),
            };
            heard.push(decoded.unwrap_or(Heard::Broke("a malformed message")));
        });
        let now = Instant::now();
        for one in heard.drain(..) {
            self.hear(now, id, one, host);
        }
        self.heard = heard;
        read.unwrap_or_else(|error| self.lose(now, id, &error.to_string()));
    }

    fn hear(&mut self, now: Instant, id: ReplicaId, heard: Heard, host: &mut impl Host) {
        let Some(Connection::Open { is_announced, .. }) = &mut self.connections[id.index()] else {
            return;
        };
        match heard {
            Heard::Accepted if mem::replace(is_announced, true) => {}
            Heard::Accepted => self.protocol.handle(now, id, Event::Opened),
            Heard::Response(response) => self.protocol.handle(now, id, Event::Response(response)),
            Heard::Page(page) => self.on_page(now, page, host),
            Heard::FeedEnded => self.feed.iter_mut().for_each(|feed| {
                (feed.stream, feed.ended_at) = (None, Some(now));
            }),
            Heard::Broke(why) => self.lose(now, id, why),
        }
    }

    fn on_page(&mut self, now: Instant, page: pb::FeedPage, host: &mut impl Host) {
        let now_us = self.desk.tally.us_at(now);
        if self.desk.next_pause_us(now_us).is_some_and(|pause| pause.start <= now_us) {
            self.close_feed();
        }
        let Some(feed) = self.feed.as_mut().filter(|feed| feed.stream.is_some()) else { return };
        match FeedPage::from_wire(page) {
            Ok((page, next)) => {
                (feed.cursor, feed.doubt_at) = (Some(next), now + DOUBT_AFTER);
                self.desk.read(&page.events, now_us, |due_us, reaction| {
                    host.submit_at(Some(due_us).filter(|it| *it > now_us), reaction);
                });
            }
            Err(error) => self.desk.tally.note_error(&error),
        }
    }

    fn lose(&mut self, now: Instant, id: ReplicaId, why: &str) {
        if self.replace(id, None).is_some() {
            self.protocol.handle(now, id, Event::Closed(Trouble::Unreachable(why.into())));
        }
    }

    fn replace(&mut self, id: ReplicaId, new: Option<Connection>) -> Option<Connection> {
        self.feed.iter_mut().for_each(|feed| _ = feed.stream.take_if(|(source, _)| *source == id));
        mem::replace(&mut self.connections[id.index()], new)
    }

    /// Does all that is due, and returns when to poll again.
    pub(super) fn poll(&mut self, now: Instant, host: &impl Host) -> Option<Instant> {
        let mut commands = mem::take(&mut self.commands);
        let mut wake_at = self.protocol.poll(now, &mut commands);
        for (id, command) in commands.drain(..) {
            self.obey(id, command, host);
        }
        self.commands = commands;
        if let Some(view) = self.protocol.changed_view(now) {
            self.view = view;
        }
        wake_at = wake_at.into_iter().chain(self.tend_feed(now)).min();
        for id in (0..self.connections.len() as u8).map(ReplicaId) {
            if let Some(Err(error)) = self.link(id).map(Link::write) {
                self.lose(now, id, &error.to_string());
                wake_at = Some(now);
            }
        }
        wake_at
    }

    fn link(&mut self, id: ReplicaId) -> Option<&mut Link> {
        match &mut self.connections[id.index()] {
            Some(Connection::Open { link, .. }) => Some(link),
            _ => None,
        }
    }

    fn obey(&mut self, id: ReplicaId, command: Command, host: &impl Host) {
        match (command, &mut self.connections[id.index()]) {
            (Command::Dial, _) => {
                self.dials += 1;
                let (nth, dial) = (self.dials, self.parts.dial(id));
                let _task = host.dial(async move { Dialled { id, nth, result: dial.await } });
                self.replace(id, Some(Connection::Dialling { nth, _task }));
            }
            (Command::HangUp, _) => _ = self.replace(id, None),
            (Command::Send(message), Some(Connection::Open { link, submit, .. })) => {
                link.http.send(*submit, &message, false);
            }
            (Command::Reopen, Some(Connection::Open { link, submit, .. })) => {
                link.http.cancel(*submit);
                *submit = open_submit(link, &self.authorization);
            }
            // The protocol has been told that the connection is lost.
            (Command::Send(_) | Command::Reopen, _) => {}
        }
    }

    /// Keeps the feed open where batches go, except during a pause. Returns when to look again.
    fn tend_feed(&mut self, now: Instant) -> Option<Instant> {
        let feed = self.feed.as_mut().filter(|it| it.cursor.is_some() || self.view.settled)?;
        let now_us = self.desk.tally.us_at(now);
        let pause_us = self.desk.next_pause_us(now_us);
        if let Some(pause_us) = pause_us.as_ref().filter(|it| it.start <= now_us) {
            self.close_feed();
            return self.desk.tally.instant(pause_us.end);
        }
        let retry_at = feed.ended_at.map(|at| at + FEED_RETRY_AFTER).filter(|at| now < *at);
        if retry_at.is_some() {
            return retry_at;
        }
        feed.ended_at.take_if(|at| *at + FEED_DETOUR <= now);
        let spare = self.view.usable.get(1).filter(|_| feed.ended_at.is_some());
        let target = *spare.or(self.view.usable.first())?;
        if feed.stream.is_none_or(|(source, _)| source != target) {
            feed.doubt_at = now + DOUBT_AFTER;
            self.open_feed(target);
        }
        let feed = self.feed.as_mut()?;
        if feed.doubt_at <= now {
            feed.doubt_at = now + DOUBT_AFTER;
            self.parts.shared.doubt(target);
            return Some(now);
        }
        let pause_at = pause_us.and_then(|pause_us| self.desk.tally.instant(pause_us.start));
        pause_at.into_iter().chain([feed.doubt_at]).min()
    }

    fn open_feed(&mut self, id: ReplicaId) {
        self.close_feed();
        if let (Some(feed), Some(Connection::Open { link, .. })) =
            (&mut self.feed, &mut self.connections[id.index()])
        {
            let stream = link.http.open(FEED, &[("authorization", &self.authorization)]);
            let request = pb::FeedRequest {
                cursor: feed.cursor.map(Into::into),
                only_events: Some(true),
                takes_event_columns: Some(true),
                ..Default::default()
            };
            link.http.send(stream, &request, true);
            feed.stream = Some((id, stream));
        }
    }

    fn close_feed(&mut self) {
        if let Some((id, stream)) = self.feed.as_mut().and_then(|feed| feed.stream.take())
            && let Some(link) = self.link(id)
        {
            link.http.cancel(stream);
        }
    }
}

fn open_submit(link: &mut Link, authorization: &str) -> StreamId {
    link.http.open(SUBMIT, &[("authorization", authorization), (KEEP_ALIVE_HEADER, "1")])
}
