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

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use http_body::{Body, Frame};
use kestrel_net::{arrival, budget::Lease};
use parking_lot::Mutex;
use tonic::Status;

/// The most that a handler is given at once. No HTTP/2 frame is longer.
const FRAME_BYTES_MAX: usize = 16 << 10;

/// The handler's end.
pub(super) struct Inbound(Arc<Mutex<Received>>);

/// The other end. It holds nothing once the handler has dropped the body.
pub(super) struct Pump(Weak<Mutex<Received>>);

struct Received {
    stream: RecvStream,
    /// In pieces, each with the time at which it began to arrive.
    unread: VecDeque<(Instant, BytesMut)>,
    lease: Lease,
    /// Once set, nothing more arrives. A failure is told once.
    end: Option<Result<(), h2::Error>>,
    /// Who waits for more. Only reflection reads in another task than the pump's.
    reader: Option<Waker>,
}

pub(super) fn split(stream: RecvStream, lease: Lease) -> (Inbound, Pump) {
    let received = Received { stream, unread: VecDeque::new(), lease, end: None, reader: None };
    let received = Arc::new(Mutex::new(received));
    let pump = Pump(Arc::downgrade(&received));
    (Inbound(received), pump)
}

impl Pump {
    /// Takes all that has arrived. It did so at `arrived_at`.
    pub(super) fn poll(&self, context: &mut Context<'_>, arrived_at: Instant) {
        let Some(received) = self.0.upgrade() else { return };
        let Received { stream, unread, lease, end, reader } = &mut *received.lock();
        while end.is_none()
            && let Poll::Ready(data) = stream.poll_data(context)
        {
            match data {
                Some(Ok(bytes)) => match unread.back_mut() {
                    Some((_, last)) if last.len() + bytes.len() <= FRAME_BYTES_MAX => {
                        last.extend_from_slice(&bytes)
                    }
                    _ if bytes.is_empty() => {}
                    _ => unread.push_back((arrived_at, bytes[..].into())),
                },
                Some(Err(error)) => *end = Some(Err(error)),
                None => *end = Some(Ok(())),
            }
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
        _ = stream.flow_control().release_capacity(bytes.len());
        Poll::Ready(Some(Ok(Frame::data(bytes.freeze()))))
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Duration};

    use axum::http::Request;
    use futures_util::future::poll_fn;
    use http_body_util::BodyExt;

    use super::*;
    use kestrel_net::{
        budget::{Budgets, Capacity, ConnectionHandle, CpuBudget, Meter, Slots},
        usage::Usage,
    };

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
        let capacity = Capacity { members_connections: 1, settling_threads: 1 };
        let cpu = Arc::new(CpuBudget::new(1.0, Duration::ZERO));
        let budgets = Budgets::new(capacity, Slots::new(1, 1), cpu);
        let meter = Meter::open(
            &budgets,
            Usage::default(),
            ConnectionHandle::new(Ipv4Addr::LOCALHOST.into()),
        );
        let (mut sender, stream) = open_stream().await;
        let (mut body, pump) = split(stream, meter.lease(0));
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
