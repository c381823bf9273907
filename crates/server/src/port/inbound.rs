//! What an HTTP/2 stream has received, and its handler has not read.
//!
//! Left with `h2`, that would be charged to nobody, and each frame, however small, would keep alive
//! the whole buffer that it was read into. So it is copied out as soon as it arrives. The sender's
//! flow-control window opens only as the handler reads.

use std::{
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
};

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use http_body::{Body, Frame};
use parking_lot::Mutex;
use tonic::Status;

use crate::budget::Lease;

/// The most that a handler is given at once.
const FRAME_BYTES_MAX: usize = 16 << 10;

/// The handler's end.
pub(super) struct Inbound(Arc<Mutex<Received>>);

/// The other end. It holds nothing once the handler has dropped the body.
pub(super) struct Pump(Weak<Mutex<Received>>);

struct Received {
    stream: RecvStream,
    unread: BytesMut,
    lease: Lease,
    /// Once set, nothing more arrives. A failure is told once.
    end: Option<Result<(), h2::Error>>,
    /// Who waits for more. Only reflection reads in another task than the pump's.
    reader: Option<Waker>,
}

pub(super) fn split(stream: RecvStream, lease: Lease) -> (Inbound, Pump) {
    let received = Received { stream, unread: BytesMut::new(), lease, end: None, reader: None };
    let received = Arc::new(Mutex::new(received));
    let pump = Pump(Arc::downgrade(&received));
    (Inbound(received), pump)
}

impl Pump {
    /// Takes all that has arrived. Says whether that is the first since the handler had read everything.
    pub(super) fn poll(&self, context: &mut Context<'_>) -> bool {
        let Some(received) = self.0.upgrade() else { return false };
        let Received { stream, unread, lease, end, reader } = &mut *received.lock();
        let was_drained = unread.is_empty();
        while end.is_none()
            && let Poll::Ready(data) = stream.poll_data(context)
        {
            match data {
                Some(Ok(bytes)) => unread.extend_from_slice(&bytes),
                Some(Err(error)) => *end = Some(Err(error)),
                None => *end = Some(Ok(())),
            }
        }
        // A little is part of what every call is charged.
        lease.grow_to(unread.capacity().saturating_sub(FRAME_BYTES_MAX / 4));
        let has_news = !unread.is_empty() || end.is_some();
        if let Some(reader) = reader.take_if(|_| has_news)
            && !reader.will_wake(context.waker())
        {
            reader.wake();
        }
        was_drained && !unread.is_empty()
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        let Some(received) = self.0.upgrade() else { return };
        let mut received = received.lock();
        received.end.get_or_insert(Err(h2::Reason::CANCEL.into()));
        received.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Body for Inbound {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Received { stream, unread, lease, end, reader } = &mut *self.0.lock();
        if unread.is_empty() {
            let Some(end) = end else {
                *reader = Some(context.waker().clone());
                return Poll::Pending;
            };
            let failure = std::mem::replace(end, Ok(())).err();
            return Poll::Ready(failure.map(|error| Err(Status::from_error(error.into()))));
        }
        let bytes = if unread.len() > FRAME_BYTES_MAX {
            unread.split_to(FRAME_BYTES_MAX)
        } else {
            lease.resize(0);
            std::mem::take(unread)
        };
        _ = stream.flow_control().release_capacity(bytes.len());
        Poll::Ready(Some(Ok(Frame::data(bytes.freeze()))))
    }
}
