//! What an HTTP/2 stream has received, and its handler has not read.
//!
//! Left with `h2`, that would be charged to nobody, and each frame, however small, would keep alive
//! the whole buffer that it was read into. So it is copied out as soon as it arrives. The sender's
//! flow-control window opens only as the handler reads.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::{Buf, Bytes, BytesMut};
use h2::RecvStream;
use http_body::{Body, Frame};
use kestrel_net::{arrival, budget::Lease, gate::Gate};
use parking_lot::Mutex;
use tonic::Status;

use super::{call::Chunk, frame::PAYLOAD_BYTES_MAX, wire::Tap};

/// The most that a handler is given at once.
const FRAME_BYTES_MAX: usize = PAYLOAD_BYTES_MAX;

/// The handler's end.
pub(super) struct Inbound<B: Buf = Chunk>(Arc<Mutex<Received<B>>>);

/// The other end. It holds nothing once the handler has dropped the body.
pub(super) struct Pump<B: Buf>(Weak<Mutex<Received<B>>>);

struct Received<B: Buf> {
    stream: RecvStream,
    stream_gate: Gate,
    /// What it has follows all that `stream` has.
    tap: Option<Tap<B>>,
    /// In pieces, each with the time at which it began to arrive.
    unread: VecDeque<(Instant, BytesMut)>,
    lease: Lease,
    /// Once set, nothing more arrives. A failure is told once.
    end: Option<Result<(), h2::Error>>,
    /// Who waits for more.
    reader: Option<Waker>,
}

pub(super) fn split<B: Buf>(
    stream: RecvStream,
    tap: Option<Tap<B>>,
    lease: Lease,
) -> (Inbound<B>, Pump<B>) {
    let (stream_gate, unread, end, reader) = Default::default();
    let received = Received { stream, stream_gate, tap, unread, lease, end, reader };
    let received = Arc::new(Mutex::new(received));
    let pump = Pump(Arc::downgrade(&received));
    (Inbound(received), pump)
}

/// Adds `bytes` to the pieces, of which it fills the last if they fit.
fn append(unread: &mut VecDeque<(Instant, BytesMut)>, arrived_at: Instant, bytes: &[u8]) {
    for piece in bytes.chunks(FRAME_BYTES_MAX) {
        match unread.back_mut() {
            Some((_, last)) if last.len() + piece.len() <= FRAME_BYTES_MAX => {
                last.extend_from_slice(piece)
            }
            _ => unread.push_back((arrived_at, piece.into())),
        }
    }
}

impl<B: Buf> Pump<B> {
    /// Takes all that has arrived. It did so at `arrived_at`.
    pub(super) fn poll(&self, context: &Context<'_>, arrived_at: Instant) {
        self.take(context, context.waker(), arrived_at);
    }

    /// Likewise, for the lane that reads the socket, and so need not be woken for what it has read itself.
    pub(super) fn poll_on_lane(&self, context: &Context<'_>, arrived_at: Instant) {
        self.take(context, Waker::noop(), arrived_at);
    }

    fn take(&self, context: &Context<'_>, tap_reader: &Waker, arrived_at: Instant) {
        let Some(received) = self.0.upgrade() else { return };
        let Received { stream, stream_gate, tap, unread, lease, end, reader } =
            &mut *received.lock();
        let take_tapped = || tap.as_ref().map(|tap| tap.take(tap_reader)).unwrap_or_default();
        // Taken first, since the connection may be giving both more meanwhile, on another thread.
        let mut tapped = take_tapped();
        while end.is_none()
            && let Poll::Ready(data) = stream_gate.poll(context, |it| stream.poll_data(it))
        {
            match data {
                Some(Ok(bytes)) => append(unread, arrived_at, &bytes),
                Some(Err(error)) => *end = Some(Err(error)),
                None => {
                    tapped.extend_from_slice(&take_tapped());
                    *end = Some(Ok(()));
                }
            }
        }
        if unread.is_empty() && (1..=FRAME_BYTES_MAX).contains(&tapped.len()) {
            unread.push_back((arrived_at, tapped));
        } else {
            append(unread, arrived_at, &tapped);
        }
        // A little is part of what every call is charged.
        let held_bytes: usize = unread.iter().map(|(_, piece)| piece.capacity()).sum();
        lease.resize(held_bytes.saturating_sub(FRAME_BYTES_MAX / 4));
        let has_news = !unread.is_empty() || end.is_some();
        if let Some(reader) = reader.take_if(|_| has_news)
            && !reader.will_wake(context.waker())
        {
            reader.wake();
        }
    }
}

impl<B: Buf> Drop for Pump<B> {
    fn drop(&mut self) {
        let Some(received) = self.0.upgrade() else { return };
        let mut received = received.lock();
        received.end.get_or_insert(Err(h2::Reason::CANCEL.into()));
        received.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl<B: Buf> Body for Inbound<B> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Received { stream, tap, unread, lease, end, reader, .. } = &mut *self.0.lock();
        let Some((arrived_at, bytes)) = unread.pop_front() else {
            let Some(end) = end else {
                *reader = Some(context.waker().clone());
                return Poll::Pending;
            };
            let failure = std::mem::replace(end, Ok(())).err();
            return Poll::Ready(failure.map(|error| Err(Status::from_error(error.into()))));
        };
        if unread.is_empty() {
            lease.resize(0);
            unread.shrink_to(4);
        }
        arrival::renew(arrived_at);
        let through_h2 = tap.as_ref().map_or(bytes.len(), |tap| tap.release(bytes.len()));
        if through_h2 > 0 {
            _ = stream.flow_control().release_capacity(through_h2);
        }
        Poll::Ready(Some(Ok(Frame::data(bytes.freeze()))))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::http::Request;
    use futures_util::future::poll_fn;
    use http_body_util::BodyExt;

    use super::*;
    use crate::testing::meter;

    async fn open_stream() -> (h2::SendStream<Bytes>, RecvStream) {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, server) =
            tokio::join!(h2::client::handshake(near), h2::server::handshake(far));
        let ((mut client, connection), mut server) = (client.unwrap(), server.unwrap());
        tokio::spawn(connection);
        let request = Request::post("https://replica/").body(()).unwrap();
        let (_, sender) = client.send_request(request, false).unwrap();
        let (request, _) = server.accept().await.unwrap().unwrap();
        tokio::spawn(async move { server.accept().await.map(drop) });
        (sender, request.into_body())
    }

    #[tokio::test]
    async fn input_keeps_its_own_date_on_a_stream_that_is_never_read_to_its_end() {
        let meter = meter();
        let (mut sender, stream) = open_stream().await;
        let (mut body, pump) = split::<Bytes>(stream, None, meter.lease(0));
        let dates = [1, 2, 3].map(|seconds| Instant::now() + Duration::from_secs(seconds));
        for date in dates {
            let held_before = meter.held_bytes();
            sender.send_data(vec![0; FRAME_BYTES_MAX].into(), false).unwrap();
            poll_fn(|context| {
                pump.poll(context, date);
                if meter.held_bytes() > held_before { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        }
        for date in dates {
            let read = async { body.frame().await.map(|_| arrival::current()) };
            assert_eq!(arrival::scope(Instant::now(), read).await, Some(date));
        }
        assert_eq!(meter.held_bytes(), 0);
    }
}
