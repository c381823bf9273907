//! The DATA frames and the flow control of one HTTP/2 connection, with no IO.
//!
//! It stands between the socket and `h2`, which keeps all that is seldom needed and hard to get right: HPACK, the
//! states of streams, settings, pings and errors. A message on an open stream never reaches `h2`.
//!
//! - **Output.** It frames the body of every response, and keeps the caller's windows. `h2` sends only a response's
//!   head and its end, and never hears of those windows. What `h2` writes tells which streams are open.
//! - **Input.** It takes the DATA of the streams that are [tapped](Framer::tap), and returns their window as the
//!   call reads. Any frame that is not plainly sound goes to `h2`, which names the error.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, mem,
    task::{Poll, Waker},
};

use bytes::{Buf, BufMut, BytesMut};

use super::{
    frame::{self, Head, broken},
    hpack,
};

pub(super) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// A stranger keeps the 64 KiB that every connection begins with.
pub(super) const MEMBER_WINDOW_BYTES: u32 = 4 << 20;
/// Nothing more is framed while this much is unwritten. It fills one TLS record.
const OUTPUT_BYTES_MAX: usize = 16 << 10;
/// A buffer that has grown beyond this is freed once it is empty.
const IDLE_BUFFER_BYTES_MAX: usize = 2 << 10;
/// Window is returned in lumps of at least this size.
const RETURNED_BYTES_MIN: usize = 32 << 10;

/// `B` is a part of a response's body.
pub(super) struct Framer<B> {
    /// Its output is what `h2` has yet to read.
    pub(super) to_h2: hpack::Frames,
    /// What goes to `h2` unseen before the next frame.
    passing_bytes: usize,
    /// The start of a frame that is needed whole, or of a frame's head.
    partial: Vec<u8>,
    /// Those on which the replica may still send.
    streams: BTreeMap<u32, Stream<B>>,
    newest_stream: u32,
    /// The tapped streams that still get their input through `h2`.
    new_taps: Vec<u32>,
    /// The connection's window for the input of all tapped streams.
    receive_window: ReceiveWindow,
    /// The streams whose [`ReceiveWindow`] is worth returning.
    owed_window: BTreeSet<u32>,
    /// What the caller lets the connection send.
    send_window: i64,
    /// What it lets a new stream send. A setting counts from its acknowledgement on.
    initial_window: i64,
    unacknowledged_settings: VecDeque<Option<u32>>,
    /// The streams that may have something to send. They take turns, from `next_turn` on.
    sending: BTreeSet<u32>,
    next_turn: u32,
    /// Whole frames.
    output: Vec<u8>,
    /// Whether `h2` waits for room in the output, and so has the first claim on it.
    is_h2_waiting: bool,
}

struct Stream<B> {
    /// Whether the response's head has gone before.
    has_head: bool,
    /// Its send window, less the initial one.
    credit: i64,
    unsent: Option<B>,
    writer: Option<Waker>,
    has_input_ended: bool,
    tap: Option<Tap>,
}

#[derive(Default)]
struct Tap {
    /// Whether `h2` has handed on all the input that it was given, so that the rest may overtake nothing.
    is_active: bool,
    inbox: BytesMut,
    reader: Option<Waker>,
    window: ReceiveWindow,
}

/// The part of a window that the caller has used for tapped input, and has not been given back.
#[derive(Default)]
struct ReceiveWindow {
    unread: usize,
    read: usize,
}

impl ReceiveWindow {
    fn take(&mut self, bytes: usize, size: u32) -> io::Result<()> {
        self.unread += bytes;
        if self.unread + self.read > size as usize {
            return Err(broken("the caller has sent more than its window"));
        }
        Ok(())
    }

    fn release(&mut self, bytes: usize) {
        (self.unread, self.read) = (self.unread - bytes, self.read + bytes);
    }

    fn is_owed(&self) -> bool {
        self.read >= RETURNED_BYTES_MIN
    }

    fn give_back(&mut self, stream: u32, output: &mut Vec<u8>) {
        output.extend(frame::window_update(stream, mem::take(&mut self.read) as u32));
    }
}

/// Input.
impl<B: Buf> Framer<B> {
    pub(super) fn new() -> Self {
        Self {
            to_h2: hpack::Frames::new(),
            passing_bytes: frame::PREFACE_BYTES,
            partial: Vec::new(),
            streams: BTreeMap::new(),
            newest_stream: 0,
            new_taps: Vec::new(),
            receive_window: ReceiveWindow::default(),
            owed_window: BTreeSet::new(),
            send_window: frame::INITIAL_WINDOW_BYTES,
            initial_window: frame::INITIAL_WINDOW_BYTES,
            unacknowledged_settings: VecDeque::new(),
            sending: BTreeSet::new(),
            next_turn: 0,
            output: Vec::new(),
            is_h2_waiting: false,
        }
    }

    /// Takes input from the caller. `h2` must have read all that came before, and have asked for more.
    /// It fails if the connection must close.
    pub(super) fn receive(&mut self, mut input: &[u8]) -> io::Result<()> {
        if self.passing_bytes == 0 && self.to_h2.is_acknowledged() {
            for id in mem::take(&mut self.new_taps) {
                self.tap_of(id).into_iter().for_each(|tap| tap.is_active = true);
            }
        }
        while !input.is_empty() {
            if self.passing_bytes > 0 {
                let passing = input.split_off(..self.passing_bytes.min(input.len()));
                let passing = passing.expect("it is no longer than the input");
                self.passing_bytes -= passing.len();
                self.to_h2.push(passing)?;
            } else if let Some(whole) =
                input.get(..self.needed_bytes(input)).filter(|_| self.partial.is_empty())
            {
                input.advance(whole.len());
                self.receive_frame(whole)?;
            } else {
                let more = (self.needed_bytes(&self.partial) - self.partial.len()).min(input.len());
                self.partial.put((&mut input).take(more));
                if self.partial.len() == self.needed_bytes(&self.partial) {
                    let whole = mem::take(&mut self.partial);
                    self.receive_frame(&whole)?;
                }
            }
        }
        Ok(())
    }

    /// How much must be at hand of the frame that begins with `start`: its head, or all of it.
    fn needed_bytes(&self, start: &[u8]) -> usize {
        let is_read_here = |head: &Head| {
            head.length <= frame::PAYLOAD_BYTES_MAX
                && matches!(head.kind, frame::DATA | frame::SETTINGS | frame::WINDOW_UPDATE)
        };
        frame::HEAD_BYTES + Head::parse(start).filter(is_read_here).map_or(0, |head| head.length)
    }

    fn receive_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        let head = Head::parse(bytes).expect("a frame has a head");
        let payload = &bytes[frame::HEAD_BYTES..];
        self.passing_bytes = head.length - payload.len();
        match head.kind {
            frame::DATA if self.receive_data(head, payload)? => return Ok(()),
            frame::WINDOW_UPDATE if self.receive_window_update(head.stream, payload)? => {
                return Ok(());
            }
            frame::SETTINGS if !head.has(frame::ACK) => {
                self.unacknowledged_settings.push_back(frame::initial_window(payload));
            }
            frame::HEADERS if head.stream > self.newest_stream => {
                self.newest_stream = head.stream;
                let (has_head, credit, unsent, writer, has_input_ended, tap) = Default::default();
                let stream = Stream { has_head, credit, unsent, writer, has_input_ended, tap };
                self.streams.insert(head.stream, stream);
            }
            frame::RST_STREAM => self.close(head.stream),
            _ => {}
        }
        self.note_end_of_input(head);
        self.to_h2.push(bytes)
    }

    fn note_end_of_input(&mut self, head: Head) {
        if let Some(stream) = self.streams.get_mut(&head.stream).filter(|_| head.ends_stream()) {
            stream.has_input_ended = true;
        }
    }

    /// Says whether it has taken the frame.
    fn receive_data(&mut self, head: Head, payload: &[u8]) -> io::Result<bool> {
        let stream = self.streams.get_mut(&head.stream).filter(|stream| !stream.has_input_ended);
        let tap = stream.and_then(|stream| stream.tap.as_mut()).filter(|tap| tap.is_active);
        let data = frame::unpadded(head, payload).filter(|data| !data.is_empty());
        let (Some(tap), Some(data)) = (tap, data) else { return Ok(false) };
        tap.window.take(payload.len(), STREAM_WINDOW_BYTES)?;
        self.receive_window.take(payload.len(), MEMBER_WINDOW_BYTES)?;
        tap.inbox.extend_from_slice(data);
        tap.reader.iter().for_each(Waker::wake_by_ref);
        if data.len() < payload.len() {
            self.release(head.stream, payload.len() - data.len());
        }
        if head.ends_stream() {
            self.note_end_of_input(head);
            self.to_h2.push(&Head { length: 0, flags: frame::END_STREAM, ..head }.bytes())?;
        }
        Ok(true)
    }

    /// Says whether it has taken the frame.
    fn receive_window_update(&mut self, id: u32, payload: &[u8]) -> io::Result<bool> {
        let is_idle = id > self.newest_stream || (id != 0 && id.is_multiple_of(2));
        let Some(more) = frame::increment(payload).filter(|_| !is_idle) else { return Ok(false) };
        let window = if id == 0 {
            self.send_window += more;
            self.send_window
        } else if let Some(stream) = self.streams.get_mut(&id) {
            stream.credit += more;
            self.sending.extend(stream.unsent.as_ref().map(|_| id));
            self.initial_window + stream.credit
        } else {
            0
        };
        if window > frame::WINDOW_BYTES_MAX {
            // `h2` has spent nothing of the connection's window, so this has it report the overflow.
            self.to_h2.push(&frame::window_update(0, frame::WINDOW_BYTES_MAX as u32))?;
        }
        Ok(true)
    }

    /// Soon the stream's DATA no longer goes to `h2`, and must be [taken](Self::take_input) here. The connection
    /// must be a member's, and the request must have no length for `h2` to check.
    pub(super) fn tap(&mut self, id: u32) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.tap = Some(Tap::default());
            self.new_taps.push(id);
        }
    }

    /// Discards the stream's input, and leaves the rest to `h2`.
    pub(super) fn untap(&mut self, id: u32) {
        if let Some(tap) = self.streams.get_mut(&id).and_then(|stream| stream.tap.take()) {
            self.receive_window.release(tap.window.unread);
            self.new_taps.retain(|other| *other != id);
            self.owed_window.remove(&id);
        }
    }

    fn tap_of(&mut self, id: u32) -> Option<&mut Tap> {
        self.streams.get_mut(&id)?.tap.as_mut()
    }

    /// What has arrived since the last call. It follows all that `h2` has of the stream by now.
    pub(super) fn take_input(&mut self, id: u32, reader: &Waker) -> BytesMut {
        let Some(tap) = self.tap_of(id) else { return BytesMut::new() };
        tap.reader.get_or_insert_with(|| reader.clone()).clone_from(reader);
        mem::take(&mut tap.inbox)
    }

    /// The call has read so many bytes. Returns how many of them are for `h2` to release.
    pub(super) fn release(&mut self, id: u32, bytes: usize) -> usize {
        let Some(tap) = self.tap_of(id) else { return bytes };
        let own = bytes.min(tap.window.unread);
        tap.window.release(own);
        if tap.window.is_owed() {
            self.owed_window.insert(id);
        }
        self.receive_window.release(own);
        bytes - own
    }

    fn close(&mut self, id: u32) {
        self.untap(id);
        self.sending.remove(&id);
        self.streams.remove(&id).and_then(|stream| stream.writer).into_iter().for_each(Waker::wake);
    }
}

/// Output.
impl<B: Buf> Framer<B> {
    /// Takes all of these whole frames, unless there is no room. Says whether it did.
    pub(super) fn send_for_h2(&mut self, frames: &[u8]) -> io::Result<bool> {
        self.is_h2_waiting = self.output.len() >= OUTPUT_BYTES_MAX;
        if self.is_h2_waiting {
            return Ok(false);
        }
        let mut rest = frames;
        while !rest.is_empty() {
            let cut = || io::Error::other("`h2` has written a part of a frame");
            let head = Head::parse(rest).ok_or_else(cut)?;
            rest = rest.get(frame::HEAD_BYTES + head.length..).ok_or_else(cut)?;
            self.note_sent(head);
        }
        self.output.extend_from_slice(frames);
        Ok(true)
    }

    fn note_sent(&mut self, head: Head) {
        if head.ends_stream() || head.kind == frame::RST_STREAM {
            self.close(head.stream);
        } else if head.kind == frame::HEADERS
            && let Some(stream) = self.streams.get_mut(&head.stream)
        {
            stream.has_head = true;
            self.sending.insert(head.stream);
        } else if head.kind == frame::SETTINGS
            && head.has(frame::ACK)
            && let Some(Some(window)) = self.unacknowledged_settings.pop_front()
        {
            self.initial_window = window.into();
            let waiting = self.streams.iter().filter(|(_, stream)| stream.unsent.is_some());
            self.sending.extend(waiting.map(|(id, _)| id));
        }
    }

    /// Ready once all that the stream was given has been framed, or with `None` once it has been reset.
    pub(super) fn poll_sent(&mut self, id: u32, writer: &Waker) -> Poll<Option<()>> {
        match self.streams.get_mut(&id) {
            Some(stream) if stream.unsent.is_some() => {
                stream.writer = Some(writer.clone());
                Poll::Pending
            }
            stream => Poll::Ready(stream.map(drop)),
        }
    }

    /// Adds to a response's body. What came before must have been [sent](Self::poll_sent).
    pub(super) fn send(&mut self, id: u32, bytes: B) {
        if let Some(stream) = self.streams.get_mut(&id).filter(|_| bytes.has_remaining()) {
            assert!(stream.unsent.replace(bytes).is_none(), "a stream sends one part at a time");
            self.sending.insert(id);
        }
    }

    /// Frames as much as the windows and the room allow, and says whether there is any output.
    pub(super) fn fill_output(&mut self) -> bool {
        while !self.is_h2_waiting && self.output.len() < OUTPUT_BYTES_MAX {
            if self.receive_window.is_owed() {
                self.receive_window.give_back(0, &mut self.output);
            } else if let Some(id) = self.owed_window.pop_first() {
                let tap = self.streams.get_mut(&id).and_then(|stream| stream.tap.as_mut());
                tap.expect("only a tap is owed window").window.give_back(id, &mut self.output);
            } else if self.send_window > 0
                && let Some(&id) =
                    self.sending.range(self.next_turn..).next().or(self.sending.first())
            {
                self.next_turn = id + 1;
                self.frame_data(id);
            } else {
                break;
            }
        }
        !self.output.is_empty()
    }

    fn frame_data(&mut self, id: u32) {
        let stream = self.streams.get_mut(&id).expect("a stream that closes stops sending");
        let window = self.send_window.min(self.initial_window + stream.credit);
        let Some(unsent) = stream.unsent.as_mut().filter(|_| stream.has_head && window > 0) else {
            self.sending.remove(&id);
            return;
        };
        let room = (OUTPUT_BYTES_MAX - self.output.len()).saturating_sub(frame::HEAD_BYTES).max(1);
        let length = unsent.remaining().min(window as usize).min(room);
        self.output.extend(Head { length, kind: frame::DATA, flags: 0, stream: id }.bytes());
        self.output.put(unsent.take(length));
        self.send_window -= length as i64;
        stream.credit -= length as i64;
        if !unsent.has_remaining() {
            stream.unsent = None;
            self.sending.remove(&id);
            stream.writer.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Takes what is to be written next, in exchange for an `empty` buffer.
    pub(super) fn swap_output(&mut self, empty: &mut Vec<u8>) {
        if self.fill_output() {
            mem::swap(&mut self.output, empty);
        } else {
            [&mut self.output, empty]
                .into_iter()
                .for_each(|it| it.shrink_to(IDLE_BUFFER_BYTES_MAX));
        }
    }

    /// Whether `h2` waits for room, and there is some. It must then be polled.
    pub(super) fn has_room_for_h2(&mut self) -> bool {
        self.output.len() < OUTPUT_BYTES_MAX && mem::take(&mut self.is_h2_waiting)
    }

    /// Ends every stream, so that nothing follows what `h2` wrote last.
    pub(super) fn close_all(&mut self) {
        while let Some(&id) = self.streams.keys().next() {
            self.close(id);
        }
        self.receive_window = ReceiveWindow::default();
    }
}
