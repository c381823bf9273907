//! A request's body, paid for before it is read.
//!
//! A *message* is what a handler decodes at once: each gRPC message of a stream, or else the whole
//! body. Its buffer is leased as soon as its length is known. Decoding a large one can take tens of
//! milliseconds, so the call is warned one poll ahead, and steps aside for it.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body::{Body, Frame};
use kestrel_api::REQUEST_BYTES_MAX;
use kestrel_net::budget::{Lease, Meter};
use tonic::Status;

use super::messages::PREFIX_BYTES;

/// The buffer for a message up to this size is part of what every call is charged.
const SMALL_MESSAGE_BYTES: usize = 8 << 10;
/// The dearest message of this size takes a few milliseconds. A full batch of transfers is smaller.
const LARGE_MESSAGE_BYTES: usize = 32 << 10;
/// What a handler is given between two yields.
const QUANTUM_BYTES: usize = 16 << 10;
/// A frame counts as at least this many.
const FRAME_BYTES_MIN: usize = 64;

type Polled = Option<Result<Frame<Bytes>, Status>>;

pub(super) struct Upload<B> {
    body: B,
    framing: Framing,
    meter: Arc<Meter>,
    /// For the largest message so far, unless the reader `frees_buffer` after each. tonic's never shrinks.
    buffer: Lease,
    frees_buffer: bool,
    quantum_left: usize,
    /// What completes a large message, kept for the next poll.
    withheld: Option<Polled>,
    /// Tells the call that its next poll will decode a large message.
    is_large_due: Arc<AtomicBool>,
}

/// Where the messages of a body end.
pub(super) enum Framing {
    /// The body is one message, of which this much has arrived.
    Whole(usize),
    /// In the prefix of a gRPC message: the bytes that have arrived, and how many they are.
    Prefix(u64, usize),
    /// In a gRPC message.
    Message { length: usize, left: usize },
}

/// The lengths of the longest message that some bytes began or added to, and that they completed.
#[derive(Debug, Default, PartialEq)]
struct Longest {
    begun: usize,
    completed: usize,
}

impl Framing {
    pub(super) fn new(is_stream: bool) -> Self {
        if is_stream { Self::Prefix(0, 0) } else { Self::Whole(0) }
    }

    fn advance(&mut self, mut bytes: &[u8]) -> Longest {
        let mut longest = Longest::default();
        while !bytes.is_empty() {
            let taken = match self {
                Self::Whole(length) => {
                    *length += bytes.len();
                    longest.begun = *length;
                    bytes.len()
                }
                Self::Prefix(prefix, seen) => {
                    (*prefix, *seen) = (*prefix << 8 | u64::from(bytes[0]), *seen + 1);
                    if *seen == PREFIX_BYTES {
                        let length = *prefix as u32 as usize;
                        longest.begun = longest.begun.max(length);
                        *self = Self::Message { length, left: length };
                    }
                    1
                }
                Self::Message { left, .. } => {
                    let taken = bytes.len().min(*left);
                    *left -= taken;
                    taken
                }
            };
            bytes = &bytes[taken..];
            if let Self::Message { length, left: 0 } = *self {
                longest.completed = longest.completed.max(length);
                *self = Self::Prefix(0, 0);
            }
        }
        longest
    }

    /// The length of the message that has begun to arrive, as far as it is known.
    fn open_length(&self) -> usize {
        match *self {
            Self::Whole(length) | Self::Message { length, .. } => length,
            Self::Prefix(..) => 0,
        }
    }

    fn end(&mut self) -> Longest {
        let completed = if let Self::Whole(length) = self { std::mem::take(length) } else { 0 };
        Longest { begun: 0, completed }
    }
}

impl<B> Upload<B> {
    pub(super) fn new(
        body: B,
        framing: Framing,
        meter: &Arc<Meter>,
        is_large_due: Arc<AtomicBool>,
    ) -> Self {
        let (meter, buffer) = (meter.clone(), meter.lease(0));
        let (quantum_left, withheld) = (QUANTUM_BYTES, None);
        Self {
            body,
            framing,
            meter,
            buffer,
            frees_buffer: false,
            quantum_left,
            withheld,
            is_large_due,
        }
    }

    /// For a reader that asks for more only when it holds nothing but the start of the next message.
    pub(super) fn freed_after_each_message(self) -> Self {
        Self { frees_buffer: true, ..self }
    }
}

impl<B: Body<Data = Bytes, Error = Status> + Unpin> Body for Upload<B> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Polled> {
        // A handler may poll again without having yielded, and must then wait on.
        if self.withheld.is_some() && self.is_large_due.load(Relaxed) {
            return Poll::Pending;
        } else if let Some(polled) = self.withheld.take() {
            return Poll::Ready(polled);
        }
        if self.frees_buffer {
            let bytes = self.buffer.bytes().min(self.framing.open_length());
            self.buffer.resize(bytes);
        }
        let quantum_left = std::mem::replace(&mut self.quantum_left, QUANTUM_BYTES);
        if quantum_left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let polled = ready!(Pin::new(&mut self.body).poll_frame(context));
        let data = polled.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref());
        let longest = match data {
            Some(data) => self.framing.advance(data),
            None => self.framing.end(),
        };
        let bytes = data.map_or(0, Bytes::len);
        self.quantum_left = quantum_left.saturating_sub(bytes.max(FRAME_BYTES_MIN));
        // The handler refuses a longer message without reading it.
        let buffer_bytes = longest.begun.min(REQUEST_BYTES_MAX).saturating_sub(SMALL_MESSAGE_BYTES);
        if !self.buffer.try_grow_to(buffer_bytes) {
            return Poll::Ready(Some(Err(self.meter.out_of_memory().into())));
        }
        if longest.completed > LARGE_MESSAGE_BYTES {
            self.withheld = Some(polled);
            self.is_large_due.store(true, Relaxed);
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(polled)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use http_body_util::{BodyExt, StreamBody};

    use super::*;
    use crate::testing::meter;

    #[test]
    fn the_ends_of_messages_are_found_however_the_stream_is_cut() {
        let message =
            |length: u32| [&[0], &length.to_be_bytes()[..], &vec![7; length as usize]].concat();
        let stream = [message(3), message(0), message(300), message(2)].concat();
        let (long_begins, long_ends) = (8 + 5 + 5, 8 + 5 + 305);
        for cut in 0..stream.len() {
            let mut framing = Framing::new(true);
            let [first, second] = [&stream[..cut], &stream[cut..]].map(|it| framing.advance(it));
            assert_eq!(
                [first.begun, second.begun].map(|it| it == 300),
                [cut >= long_begins, cut < long_begins]
            );
            assert_eq!(
                [first.completed, second.completed].map(|it| it == 300),
                [cut >= long_ends, cut < long_ends]
            );
            assert!(matches!(framing, Framing::Prefix(0, 0)));
        }
    }

    #[tokio::test]
    async fn a_stream_that_once_sent_a_large_message_is_not_charged_for_it_for_ever() {
        let meter = meter();
        let message = [&[0], &20_000u32.to_be_bytes()[..], &[7; 20_000]].concat();
        let frames = message.chunks(8000).map(|it| Ok(Frame::data(Bytes::copy_from_slice(it))));
        let body = StreamBody::new(stream::iter(frames));
        let upload = Upload::new(body, Framing::new(true), &meter, Arc::default());
        let (mut upload, mut held) = (upload.freed_after_each_message(), Vec::new());
        while upload.frame().await.is_some() {
            held.push(meter.held_bytes());
        }
        assert_eq!((held, meter.held_bytes()), (vec![20_000 - SMALL_MESSAGE_BYTES; 3], 0));
    }

    #[test]
    fn any_other_body_is_one_message() {
        let mut framing = Framing::new(false);
        framing.advance(&[0; 10]);
        assert_eq!(framing.advance(&[0; 5]), Longest { begun: 15, completed: 0 });
        assert_eq!(framing.end().completed, 15);
    }
}
