//! HTTP/2, on `h2` itself and a [framer](super::framer).
//!
//! hyper would do this too, but it starts a task for a call before anyone can refuse it, and it
//! fixes a connection's flow-control window before anyone knows who is on it.

use std::{
    io::{self, ErrorKind},
    pin::pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::HttpBody,
    http::{Request, Response, request::Parts},
};
use futures_util::{FutureExt, future::poll_fn};
use h2::{
    Ping, PingPong, Reason, RecvStream, SendStream,
    server::{self, SendResponse},
};
use http_body_util::BodyExt;
use kestrel_net::{arrival, budget::Lease, containment::PANICKED, gate::Gate};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    call::{Api, CHUNK_BYTES, Call, Chunk, FEED_STREAM, SUBMIT_STREAM},
    connection::Connection,
    framer::{MEMBER_WINDOW_BYTES, STREAM_WINDOW_BYTES},
    head,
    inbound::{self, Inbound, Pump},
    lane::Line,
    socket::Socket,
    streams,
    wire::{FRAMER_PANICKED, Pipe, Wire},
};

const STREAMS_MAX: u32 = 1024;
/// HTTP/2 cannot tell a stranger of a lower bound and then raise it in time, so the rest are refused.
/// Closing its connection would turn every flood of calls into a flood of handshakes, and to stop
/// reading would keep the bodies from the calls that await them.
const STRANGERS_STREAMS_MAX: usize = 16;
const HEADERS_BYTES_MAX: u32 = 8 << 10;
/// A response is not asked for more while this much of it is unsent.
const UNSENT_BYTES_MAX: usize = 128 << 10;
/// Streams that were reset, and are remembered so that their late frames are no error.
const RESET_STREAMS_MAX: usize = 128;
/// What `h2` keeps for as long as the connection lasts, for each stream that it has held at once.
const TABLES_BYTES: usize = 1 << 10;
/// `h2` holds a stream that has ended for as long as one of its queues names it, and a caller that
/// does not read can make that for ever. A connection is closed beyond this many streams.
const KEPT_STREAMS_MAX: usize = 32 << 10;
const PING_INTERVAL: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(20);

type Session = server::Connection<Pipe<Chunk>, Chunk>;
type Accepted = Result<(Request<RecvStream>, SendResponse<Chunk>), h2::Error>;

/// Fails with the reason why the replica hung up, if it did.
pub(super) async fn serve(
    api: &Arc<Api>,
    connection: &Arc<Connection>,
    socket: Socket,
) -> Result<(), &'static str> {
    let (mut wire, pipe) = Wire::new(socket, connection.meter.lease(0));
    let handshake = server::Builder::new()
        .max_concurrent_streams(STREAMS_MAX)
        .max_concurrent_reset_streams(RESET_STREAMS_MAX)
        .header_table_size(0)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .max_send_buffer_size(UNSENT_BYTES_MAX)
        .handshake(pipe);
    let mut session: Session =
        connection.drive(wire.drive(handshake)).await.map_err(|_| "failed_handshake")?;
    let (pings, handle) =
        (session.ping_pong().expect("nobody else has taken it"), connection.meter.handle.clone());
    // Dropping the set ends the pings.
    let mut keep_alive = JoinSet::new();
    keep_alive.spawn(async move {
        if falls_silent(pings).await {
            handle.evict("silent");
        }
    });
    accept(api, connection, session, wire).await
}

/// Ends with the connection, or once a ping goes unanswered.
async fn falls_silent(mut pings: PingPong) -> bool {
    loop {
        sleep(PING_INTERVAL).await;
        match timeout(PING_TIMEOUT, pings.ping(Ping::opaque())).await {
            Ok(Ok(_)) => {}
            answer => return answer.is_err(),
        }
    }
}

async fn accept(
    api: &Arc<Api>,
    connection: &Arc<Connection>,
    mut session: Session,
    mut wire: Wire<Socket, Chunk>,
) -> Result<(), &'static str> {
    // Dropping the set ends the calls, and frees what they hold.
    let mut calls = JoinSet::new();
    let (mut tables, mut is_members, mut line) = (connection.meter.lease(0), false, None);
    while let Some(accepted) =
        connection
            .drive(wire.drive(poll_fn(|context| {
                poll_accept(connection, &mut session, &mut tables, context)
            })))
            .await?
    {
        let (request, mut responder) = match accepted {
            Ok(call) => call,
            Err(error) if error.is_library() => return Err("protocol_error"),
            Err(error) => match error.get_io().map(io::Error::kind) {
                Some(ErrorKind::InvalidData) => return Err("protocol_error"),
                Some(FRAMER_PANICKED) => return Err(PANICKED),
                _ => break,
            },
        };
        while calls.try_join_next().is_some() {}
        let (mut head, body) = request.into_parts();
        // A copy, because the original keeps alive the whole buffer that it arrived in.
        let target = head.uri.path_and_query().and_then(|it| it.as_str().parse().ok());
        head.uri = target.unwrap_or_default();
        let admission = connection.admit(&head).await;
        if connection.meter.member().is_some() {
            if !std::mem::replace(&mut is_members, true) {
                session.set_target_window_size(MEMBER_WINDOW_BYTES);
                tables = connection.meter.lease(tables.bytes());
                let lease = &mut wire.transport.lock().lease;
                *lease = connection.meter.lease(lease.bytes());
            }
        } else if calls.len() >= STRANGERS_STREAMS_MAX {
            connection.meter.refused("too_many_calls");
            responder.send_reset(Reason::REFUSED_STREAM);
            connection.call_ended();
            continue;
        }
        let call = Call::new(api, connection, &head, admission);
        let (runtime, arrived_at) = (call.runtime(), connection.read_quota.input.since());
        // Boxed, because a task that has ended keeps its size until it is joined.
        if is_members && matches!(head.uri.path(), SUBMIT_STREAM | FEED_STREAM) {
            let open = || Line::open(&api.lanes, connection, &wire.transport);
            let line = line.get_or_insert_with(open).clone();
            let outlet = wire.make_hot(responder.stream_id().as_u32());
            let submits = head.uri.path() == SUBMIT_STREAM;
            let call = streams::run(call, head, body, responder, outlet, line);
            let call = Box::pin(arrival::scope(arrived_at, call));
            if submits {
                calls.spawn(connection.seat.clone().run(call).map(drop));
            } else {
                calls.spawn_on(call, &runtime);
            }
        } else {
            let call = run(call, head, body, responder);
            calls.spawn_on(Box::pin(arrival::scope(arrived_at, call)), &runtime);
        }
    }
    Ok(())
}

/// Charges for `h2`'s tables of streams and of unsent frames, neither of which ever shrinks. It does
/// so at every poll, since `h2` answers some streams by itself and never hands them over.
fn poll_accept(
    connection: &Connection,
    session: &mut Session,
    tables: &mut Lease,
    context: &mut Context<'_>,
) -> Poll<Result<Option<Accepted>, &'static str>> {
    let (polled, kept) = (session.poll_accept(context), session.num_wired_streams());
    let unsent = Arc::strong_count(&connection.chunks) - 1;
    tables.grow_to(kept * TABLES_BYTES + unsent * CHUNK_BYTES);
    if kept > KEPT_STREAMS_MAX { Poll::Ready(Err("holds_too_much_memory")) } else { polled.map(Ok) }
}

async fn run(call: Call, head: Parts, body: RecvStream, responder: SendResponse<Chunk>) {
    let (body, pump) = inbound::split(body, None, call.connection.meter.lease(0));
    pumping(&call, &pump, answer(&call, head, body, responder)).await;
}

/// Runs a call's `work` on its budget, and its `pump` even while the call waits for CPU time. The pump's own cost is
/// a copy of what the connection has been charged for reading.
pub(super) async fn pumping(call: &Call, pump: &Pump<Chunk>, work: impl Future) {
    let mut work = pin!(call.run(work));
    poll_fn(|context| {
        pump.poll(context, call.connection.read_quota.input.since());
        work.as_mut().poll(context).map(drop)
    })
    .await
}

/// `None` if the caller resets the stream before the `response` is ready.
pub(super) async fn unless_reset<T>(
    responder: &mut SendResponse<Chunk>,
    response: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        response = response => Some(response),
        _ = poll_fn(|context| responder.poll_reset(context)) => None,
    }
}

/// `None` if the call was cut short. `h2` then resets the stream.
async fn answer(
    call: &Call,
    head: Parts,
    body: Inbound,
    mut responder: SendResponse<Chunk>,
) -> Option<()> {
    let response = unless_reset(&mut responder, call.respond(head, body)).await?;
    send_response(call, response, responder).await
}

pub(super) async fn send_response(
    call: &Call,
    response: axum::response::Response,
    mut responder: SendResponse<Chunk>,
) -> Option<()> {
    let (head, mut body) = response.into_parts();
    let mut is_last = body.is_end_stream();
    let mut stream = responder.send_response(Response::from_parts(head, ()), is_last).ok()?;
    // A stream's encoder keeps a buffer for its largest message.
    let (mut encoder, reset) = (call.connection.meter.lease(0), Gate::default());
    while !is_last {
        let frame = tokio::select! {
            biased;
            frame = body.frame() => frame,
            _ = poll_fn(|context| reset.poll(context, |it| stream.poll_reset(it))) => return None,
        };
        is_last = frame.is_none() || body.is_end_stream();
        let bytes = match frame.transpose().ok()?.map(|frame| frame.into_data()) {
            Some(Ok(bytes)) => bytes,
            Some(Err(frame)) => {
                return stream.send_trailers(head::bounded(frame.into_trailers().ok()?)).ok();
            }
            None => Default::default(),
        };
        let (length, chunk) = (bytes.len(), call.chunk(bytes));
        encoder.grow_to(if is_last { 0 } else { length });
        if !is_last {
            poll_fn(|context| poll_room(&mut stream, context)).await?;
            // `h2` keeps one waker for both.
            reset.open();
        }
        stream.send_data(chunk, is_last).ok()?;
    }
    Some(())
}

/// Ready once the caller has read most of what was sent before. `None` if the stream has been reset.
pub(super) fn poll_room(
    stream: &mut SendStream<impl bytes::Buf>,
    context: &mut Context<'_>,
) -> Poll<Option<()>> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        if !matches!(ready!(stream.poll_capacity(context)), Some(Ok(_))) {
            return Poll::Ready(None);
        }
    }
    // A byte that an idle stream kept would be missed by a caller that returns its window only when all is spent.
    stream.reserve_capacity(0);
    Poll::Ready(Some(()))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[tokio::test]
    async fn a_stream_that_has_found_room_keeps_none_of_the_connections_window() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(h2::client::handshake(near), server::handshake(far));
        let ((mut client, connection), mut server) = (client.unwrap(), server.unwrap());
        tokio::spawn(connection);
        let (mut calls, mut streams) = (Vec::new(), Vec::<SendStream<Bytes>>::new());
        for _ in 0..2 {
            let request = Request::post("https://replica/").body(()).unwrap();
            calls.push(client.send_request(request, false).unwrap());
            let (_, mut responder) = server.accept().await.unwrap().unwrap();
            streams.push(responder.send_response(Response::new(()), false).unwrap());
        }
        poll_fn(|context| poll_room(&mut streams[0], context)).await.unwrap();
        streams[1].reserve_capacity(1 << 20);
        assert_eq!(streams[1].capacity(), 65_535);
    }
}
