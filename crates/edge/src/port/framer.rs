//! The DATA frames of a member's two *hot* streams, `Submit` and `Feed`, with no IO.
//!
//! It stands between the socket and `h2`, which keeps all else: other calls, HPACK, the states of streams, settings,
//! errors and the caller's windows. Most messages of a hot stream never reach `h2`.
//!
//! - **Input.** It takes the DATA of a stream that is [tapped](Framer::tap), and returns its window as the call
//!   reads. Any frame that is not plainly sound goes to `h2`, which names the error.
//! - **Output.** All streams share the connection's send window, so only `h2` may spend it. A hot stream therefore
//!   draws *credit* from `h2` for several messages at once, by sending filler through it. The framer drops the
//!   filler, and sends as many real bytes in its place. It refunds unused credit with a window update for `h2`,
//!   when the stream ends or `h2` runs short.

use std::{
    collections::BTreeMap,
    io, mem,
    task::{Poll, Waker},
};

use bytes::{Buf, BufMut, BytesMut};

use super::{
    credit::{CREDIT_BYTES_MAX, CallersWindows},
    frame::{self, Head, broken},
    hpack,
};

pub(super) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// A stranger keeps the 64 KiB that every connection begins with.
pub(super) const MEMBER_WINDOW_BYTES: u32 = 4 << 20;
/// Nothing more is framed while this much is unwritten. It fills one TLS record.
const OUTPUT_BYTES_MAX: usize = 16 << 10;
/// `h2` may add this much, however full the hot streams have made it.
const H2_SHARE_BYTES_MIN: usize = OUTPUT_BYTES_MAX / 2;
/// A buffer that has grown beyond this is charged.
const BUFFER_BYTES_MIN: usize = 2 << 10;
/// Window is returned in lumps of at least this size.
const RETURNED_BYTES_MIN: usize = 32 << 10;

/// Further streams of a connection go through `h2`, since the caller takes unused credit for open window.
const HOT_STREAMS_MAX: usize = 2;
/// A stream is made hot as soon as `h2` has read its headers, so only the newest need be remembered.
const CANDIDATES_MAX: usize = 32;

/// `B` is a part of a response's body.
pub(super) struct Framer<B> {
    /// Its output is what `h2` has yet to read.
    pub(super) to_h2: hpack::Frames,
    /// What goes to `h2` unseen before the next frame.
    passing_bytes: usize,
    /// The start of a frame that is needed whole, or of a frame's head.
    partial: Vec<u8>,
    /// The newest streams that could yet be made hot, each with whether its input has ended.
    candidates: BTreeMap<u32, bool>,
    newest_stream: u32,
    /// They take turns at the output.
    hot: Vec<Hot<B>>,
    /// The connection's window for the input of all tapped streams.
    receive_window: ReceiveWindow,
    callers_windows: CallersWindows,
    /// What `h2` is owed of the connection's send window.
    refund: usize,
    /// What `h2` has yet to write of its present frame, and the stream if that is filler.
    h2_rest: (usize, Option<u32>),
    /// Whole frames, but for the one that `h2` is writing.
    output: Vec<u8>,
    /// Whether `h2` waits for room in the output.
    is_h2_waiting: bool,
}

struct Hot<B> {
    id: u32,
    has_input_ended: bool,
    /// What it may send.
    credit: usize,
    /// The filler that `h2` has been given, and has not written.
    filler: usize,
    /// What `h2` is owed of the stream's send window.
    refund: usize,
    /// Once set, it keeps no credit, so that no filler holds up its trailers.
    is_finished: bool,
    unsent: Option<B>,
    writer: Option<Waker>,
    tap: Option<Tap>,
}

/// What the writer of a hot stream is to do next.
pub(super) enum Step {
    /// All has been framed.
    GoOn,
    /// Send this much filler through `h2`.
    DrawCredit(usize),
    /// The stream has been reset.
    Stop,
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

    fn give_back(&mut self, stream: u32, output: &mut Vec<u8>) {
        if self.read >= RETURNED_BYTES_MIN {
            output.extend(frame::window_update(stream, mem::take(&mut self.read) as u32));
        }
    }
}

/// Input.
impl<B: Buf> Framer<B> {
    pub(super) fn new() -> Self {
        Self {
            to_h2: hpack::Frames::new(),
            passing_bytes: frame::PREFACE_BYTES,
            partial: Vec::new(),
            candidates: BTreeMap::new(),
            newest_stream: 0,
            hot: Vec::new(),
            receive_window: ReceiveWindow::default(),
            callers_windows: CallersWindows::default(),
            refund: 0,
            h2_rest: (0, None),
            output: Vec::new(),
            is_h2_waiting: false,
        }
    }

    /// Takes input from the caller. `h2` must have read all that came before, and have asked for more.
    /// It fails if the connection must close.
    pub(super) fn receive(&mut self, mut input: &[u8]) -> io::Result<()> {
        if self.passing_bytes == 0 && self.to_h2.is_acknowledged() {
            self.hot.iter_mut().flat_map(|hot| &mut hot.tap).for_each(|tap| tap.is_active = true);
        }
        while !input.is_empty() {
            if self.passing_bytes > 0 {
                let passing = input.split_off(..self.passing_bytes.min(input.len()));
                let passing = passing.expect("it is no longer than the input");
                self.passing_bytes -= passing.len();
                self.to_h2.push(passing)?;
                self.pay_refunds()?;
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
        let is_tapped = |head: &Head| {
            let is_active = |hot: &Hot<B>| hot.tap.as_ref().is_some_and(|tap| tap.is_active);
            (head.kind == frame::DATA && head.length <= frame::PAYLOAD_BYTES_MAX)
                && self.hot.iter().any(|hot| hot.id == head.stream && is_active(hot))
        };
        // A tap may go while its frame arrives.
        let is_begun = self.partial.len() > frame::HEAD_BYTES;
        let whole = Head::parse(start)
            .filter(|head| is_begun || is_tapped(head) || CallersWindows::is_told_by(*head));
        frame::HEAD_BYTES + whole.map_or(0, |head| head.length)
    }

    fn receive_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        let head = Head::parse(bytes).expect("a frame has a head");
        let payload = &bytes[frame::HEAD_BYTES..];
        self.passing_bytes = head.length - payload.len();
        match head.kind {
            frame::DATA if self.receive_data(head, payload)? => return Ok(()),
            frame::HEADERS if head.stream > self.newest_stream => {
                self.newest_stream = head.stream;
                self.candidates.insert(head.stream, false);
                if self.candidates.len() > CANDIDATES_MAX {
                    self.candidates.pop_first();
                }
            }
            frame::RST_STREAM => self.close(head.stream),
            _ => self.callers_windows.note(head, payload),
        }
        self.note_end_of_input(head);
        self.to_h2.push(bytes)
    }

    fn note_end_of_input(&mut self, head: Head) {
        if head.ends_stream() {
            self.candidates
                .entry(head.stream)
                .and_modify(|has_input_ended| *has_input_ended = true);
            self.hot(head.stream).into_iter().for_each(|hot| hot.has_input_ended = true);
        }
    }

    /// Says whether it has taken the frame.
    fn receive_data(&mut self, head: Head, payload: &[u8]) -> io::Result<bool> {
        let hot = self.hot.iter_mut().find(|hot| hot.id == head.stream && !hot.has_input_ended);
        let tap = hot.and_then(|hot| hot.tap.as_mut()).filter(|tap| tap.is_active);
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

    /// Makes the stream hot if there is room for it, and says whether it did. The connection must be a member's.
    pub(super) fn make_hot(&mut self, id: u32) -> bool {
        let has_room = self.hot.len() < HOT_STREAMS_MAX;
        let Some(has_input_ended) = self.candidates.remove(&id).filter(|_| has_room) else {
            return false;
        };
        let (credit, filler, refund, is_finished, unsent, writer, tap) = Default::default();
        self.hot.push(Hot {
            id,
            has_input_ended,
            credit,
            filler,
            refund,
            is_finished,
            unsent,
            writer,
            tap,
        });
        true
    }

    /// Soon the hot stream's DATA no longer goes to `h2`, and must be [taken](Self::take_input) here. The request must
    /// have no length for `h2` to check.
    pub(super) fn tap(&mut self, id: u32) {
        self.hot(id).into_iter().for_each(|hot| hot.tap = Some(Tap::default()));
    }

    /// Discards the stream's input, and leaves the rest to `h2`.
    pub(super) fn untap(&mut self, id: u32) {
        if let Some(tap) = self.hot(id).and_then(|hot| hot.tap.take()) {
            self.receive_window.release(tap.window.unread);
        }
    }

    fn hot(&mut self, id: u32) -> Option<&mut Hot<B>> {
        self.hot.iter_mut().find(|hot| hot.id == id)
    }

    fn tap_of(&mut self, id: u32) -> Option<&mut Tap> {
        self.hot(id)?.tap.as_mut()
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
        self.receive_window.release(own);
        bytes - own
    }

    fn close(&mut self, id: u32) {
        self.untap(id);
        self.candidates.remove(&id);
        for hot in self.hot.extract_if(.., |hot| hot.id == id) {
            self.refund += hot.credit;
            hot.writer.into_iter().for_each(Waker::wake);
        }
    }

    /// Gives `h2` the window that it is owed, unless it is in the middle of a frame.
    pub(super) fn pay_refunds(&mut self) -> io::Result<()> {
        if self.callers_windows.is_h2_short(self.refund) {
            let idle = self.hot.iter_mut().filter(|hot| hot.unsent.is_none());
            self.refund += idle.map(Hot::give_up_credit).sum::<usize>();
        }
        let streams = self.hot.iter_mut().map(|hot| (hot.id, &mut hot.refund));
        for (id, refund) in streams.chain([(0, &mut self.refund)]) {
            if *refund > 0 && self.passing_bytes == 0 {
                self.callers_windows.add(if id == 0 { *refund } else { 0 });
                self.to_h2.push(&frame::window_update(id, mem::take(refund) as u32))?;
            }
        }
        Ok(())
    }
}

impl<B> Hot<B> {
    /// Returns how much that was.
    fn give_up_credit(&mut self) -> usize {
        self.refund += self.credit;
        self.writer.take().into_iter().for_each(Waker::wake);
        mem::take(&mut self.credit)
    }
}

/// Output.
impl<B: Buf> Framer<B> {
    /// Takes as much as there is room for, and says how much that was. No frame's head may be cut.
    pub(super) fn send_for_h2(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut rest = bytes;
        if self.output.len() < OUTPUT_BYTES_MAX {
            // Each gets a part of the output, however much the other has to send.
            self.fill_output();
            let full = OUTPUT_BYTES_MAX.max(self.output.len() + H2_SHARE_BYTES_MIN);
            while !rest.is_empty() && self.output.len() < full {
                self.take_from_h2(&mut rest, full - self.output.len())?;
            }
        }
        self.is_h2_waiting = !rest.is_empty();
        Ok(bytes.len() - rest.len())
    }

    /// Takes a frame's head, or a part of its payload.
    fn take_from_h2(&mut self, rest: &mut &[u8], room: usize) -> io::Result<()> {
        let (left, filler_of) = self.h2_rest;
        if left == 0 {
            let head = Head::parse(rest).ok_or_else(|| io::Error::other("`h2` has cut a head"))?;
            // A hot stream that is refused draws no filler, and sends its body through `h2`. Filler for a stream that
            // the caller has reset goes out, and is ignored there.
            let drawn = self.hot(head.stream).map_or(0, |hot| hot.filler);
            let is_filler = head.kind == frame::DATA && (1..=drawn).contains(&head.length);
            if head.kind == frame::DATA {
                self.callers_windows.spend(head.length);
            }
            self.h2_rest = (head.length, is_filler.then_some(head.stream));
            if !is_filler {
                self.output.extend(head.bytes());
                self.note_sent(head);
            }
            rest.advance(frame::HEAD_BYTES);
            return Ok(());
        }
        let bytes = left.min(rest.len()).min(room);
        match filler_of.map(|id| self.hot(id)) {
            None => self.output.extend_from_slice(&rest[..bytes]),
            Some(None) => self.refund += bytes,
            Some(Some(hot)) => {
                (hot.filler, hot.credit) = (hot.filler - bytes, hot.credit + bytes);
                if hot.is_finished {
                    self.refund += hot.give_up_credit();
                }
            }
        }
        self.h2_rest.0 -= bytes;
        rest.advance(bytes);
        Ok(())
    }

    fn note_sent(&mut self, head: Head) {
        if head.ends_stream() || head.kind == frame::RST_STREAM {
            self.close(head.stream);
        } else if head.kind == frame::SETTINGS && head.has(frame::ACK) {
            // The caller may have made its streams' windows smaller.
            self.refund += self.hot.iter_mut().map(Hot::give_up_credit).sum::<usize>();
        }
    }

    /// Adds to a hot stream's body if all of `bytes` can be framed at once, and says whether it did.
    pub(super) fn try_send(&mut self, id: u32, bytes: &[u8]) -> bool {
        let is_clear = !matches!(self.h2_rest, (1.., None))
            && self.output.len() + frame::HEAD_BYTES + bytes.len() <= OUTPUT_BYTES_MAX;
        let can_send =
            |hot: &&mut Hot<B>| is_clear && hot.unsent.is_none() && hot.credit >= bytes.len();
        let Some(hot) = self.hot(id).filter(can_send) else { return false };
        hot.credit -= bytes.len();
        let head = Head { length: bytes.len(), kind: frame::DATA, flags: 0, stream: id };
        if self.output.capacity() == 0 {
            self.output.reserve(BUFFER_BYTES_MIN.max(frame::HEAD_BYTES + 2 * bytes.len()));
        }
        self.output.extend_from_slice(&head.bytes());
        self.output.extend_from_slice(bytes);
        true
    }

    /// Adds to a hot stream's body. What came before must have been [framed](Self::poll_sent).
    pub(super) fn send(&mut self, id: u32, bytes: B) {
        if let Some(hot) = self.hot(id).filter(|_| bytes.has_remaining()) {
            assert!(hot.unsent.replace(bytes).is_none(), "a stream sends one part at a time");
        }
    }

    /// Pending while the stream waits for room, or for credit that it has drawn.
    pub(super) fn poll_sent(&mut self, id: u32, writer: &Waker) -> Poll<Step> {
        let bytes_min = self.callers_windows.credit_bytes();
        let Some(hot) = self.hot(id) else { return Poll::Ready(Step::Stop) };
        let Some(unsent) = &hot.unsent else { return Poll::Ready(Step::GoOn) };
        let lacking = unsent.remaining().saturating_sub(hot.credit + hot.filler);
        if lacking == 0 {
            hot.writer = Some(writer.clone());
            return Poll::Pending;
        }
        let bytes = lacking.clamp(bytes_min, CREDIT_BYTES_MAX);
        hot.filler += bytes;
        Poll::Ready(Step::DrawCredit(bytes))
    }

    /// The hot stream sends no more.
    pub(super) fn finish(&mut self, id: u32) {
        if let Some(hot) = self.hot(id) {
            (hot.is_finished, hot.unsent) = (true, None);
            self.refund += hot.give_up_credit();
        }
    }

    /// Frames as much as the credit and the room allow.
    pub(super) fn fill_output(&mut self) {
        if matches!(self.h2_rest, (1.., None)) || self.output.len() >= OUTPUT_BYTES_MAX {
            return;
        }
        self.receive_window.give_back(0, &mut self.output);
        for hot in &mut self.hot {
            hot.tap.iter_mut().for_each(|tap| tap.window.give_back(hot.id, &mut self.output));
            let Some(unsent) = &mut hot.unsent else { continue };
            let room = OUTPUT_BYTES_MAX.saturating_sub(self.output.len() + frame::HEAD_BYTES);
            let length = unsent.remaining().min(hot.credit).min(room);
            if length > 0 {
                let head = Head { length, kind: frame::DATA, flags: 0, stream: hot.id };
                self.output.extend(head.bytes());
                self.output.put(unsent.take(length));
                hot.credit -= length;
            }
            if !unsent.has_remaining() {
                hot.unsent = None;
                hot.writer.take().into_iter().for_each(Waker::wake);
            }
        }
        if self.hot.first().is_some_and(|hot| hot.unsent.is_some()) {
            self.hot.rotate_left(1);
        }
    }

    /// Whether there is anything for the socket, or a refund for `h2`.
    pub(super) fn has_news(&self) -> bool {
        !self.output.is_empty() || self.refund > 0
    }

    /// Takes what is to be written next, in exchange for an `empty` buffer.
    pub(super) fn swap_output(&mut self, empty: &mut Vec<u8>) {
        self.fill_output();
        if !self.output.is_empty() {
            mem::swap(&mut self.output, empty);
        } else {
            // A buffer of its own would have left the processor's caches by the connection's next write.
            (self.output, *empty) = Default::default();
        }
    }

    /// The memory to charge for its output, and for the buffer that was last [swapped](Self::swap_output) out.
    pub(super) fn charged_bytes(&self, swapped: &Vec<u8>) -> usize {
        (self.output.capacity() + swapped.capacity()).saturating_sub(2 * BUFFER_BYTES_MIN)
    }

    /// Whether `h2` waits for room, and there is some. It must then be polled.
    pub(super) fn has_room_for_h2(&mut self) -> bool {
        self.output.len() < OUTPUT_BYTES_MAX && mem::take(&mut self.is_h2_waiting)
    }

    /// Ends every stream, so that nothing follows what `h2` wrote last.
    pub(super) fn close_all(&mut self) {
        while let Some(id) = self.hot.first().map(|hot| hot.id) {
            self.close(id);
        }
        self.receive_window = ReceiveWindow::default();
    }
}
