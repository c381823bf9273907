//! The framer against the `h2` library: as its caller, which checks every window, and as a second server, which
//! must make the same of random frames. `FRAMER_SEEDS` says how many seeds each test tries.

use std::{collections::BTreeMap, time::Duration};

use axum::http::{Request, Response};
use bytes::Bytes;
use futures_util::future::join_all;
use h2::{Reason, RecvStream, server::SendResponse};
use http_body_util::BodyExt;
use rand::prelude::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::*;
use crate::port::{
    frame::{self, Head},
    framer::{MEMBER_WINDOW_BYTES, STREAM_WINDOW_BYTES},
    inbound,
};
use crate::testing::meter;

/// The clock is paused, and moves only when every task waits.
const STALL: Duration = Duration::from_secs(3600);
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// `POST https:///` from HPACK's static table, and an authority.
const REQUEST_HEAD: &[u8] = b"\x83\x87\x84\x01\x01a";
const PING: u8 = 6;
const GOAWAY: u8 = 7;

/// What each stream's handler has read, and whether that ended well, if it has ended.
type Seen = Arc<Mutex<BTreeMap<u32, (Vec<u8>, Option<bool>)>>>;

#[derive(Clone, Copy, PartialEq)]
enum Handler {
    Echoes,
    Reads,
    NeverReads,
    /// Answers with a body through `h2`, as the refusal of a call that is not gRPC does.
    Refuses,
}

fn seeds(default: u64) -> impl Iterator<Item = (u64, StdRng)> {
    let count = std::env::var("FRAMER_SEEDS").map_or(default, |count| count.parse().unwrap());
    (0..count).map(|seed| (seed, StdRng::seed_from_u64(seed)))
}

fn builder() -> h2::server::Builder {
    let mut builder = h2::server::Builder::new();
    builder.header_table_size(0).initial_window_size(STREAM_WINDOW_BYTES);
    builder.initial_connection_window_size(MEMBER_WINDOW_BYTES);
    builder
}

/// A stream is hot if there is room, but for every fifth. From the first on, another task reads the socket, as a lane does.
async fn serve_framed(socket: DuplexStream, handler: Handler, seen: Seen) -> Result<(), h2::Error> {
    let (mut wire, pipe) = Wire::<_, Bytes>::new(socket, meter().lease(0));
    let (mut session, mut calls) = (wire.drive(builder().handshake(pipe)).await?, JoinSet::new());
    let (lane, transport) = (Arc::new(Gate::default()), wire.transport.clone());
    let own = lane.clone();
    calls.spawn(poll_fn(move |context| {
        own.poll(context, |context| {
            let transport = &mut *transport.lock();
            transport.read(context.waker(), || ());
            transport.write(context.waker());
            Poll::Pending
        })
    }));
    while let Some(accepted) = wire.drive(session.accept()).await {
        let (request, responder) = accepted?;
        let id = responder.stream_id().as_u32();
        let outlet = (id % 5 != 0).then(|| wire.make_hot(id)).flatten();
        let input = (request.into_body(), outlet.as_ref().map(Outlet::tap));
        if id == 1 {
            wire.transport.lock().leave_reading_to(lane.waker().clone());
        }
        let writer = lane.waker().clone();
        let write = move || writer.wake_by_ref();
        calls.spawn(handle(input, responder, outlet, handler, seen.clone(), write));
    }
    Ok(())
}

async fn serve_bare(socket: DuplexStream, seen: Seen) -> Result<(), h2::Error> {
    let (mut session, mut calls) = (builder().handshake(socket).await?, JoinSet::new());
    while let Some(accepted) = session.accept().await {
        let (request, responder) = accepted?;
        let input = (request.into_body(), None);
        calls.spawn(handle(input, responder, None, Handler::Reads, seen.clone(), || ()));
    }
    Ok(())
}

async fn handle(
    (stream, tap): (RecvStream, Option<Tap<Bytes>>),
    mut responder: SendResponse<Bytes>,
    outlet: Option<Outlet<Bytes>>,
    handler: Handler,
    seen: Seen,
    write: impl Fn(),
) -> Option<()> {
    let id = responder.stream_id().as_u32();
    let (mut body, pump) = inbound::split(stream, tap, meter().lease(0));
    let mut work = pin!(async {
        let mut response = responder.send_response(Response::new(()), false).ok()?;
        if handler == Handler::NeverReads {
            return std::future::pending().await;
        } else if handler == Handler::Refuses {
            return response.send_data(Bytes::from_static(b"refused"), true).ok();
        }
        loop {
            match body.frame().await.map(|frame| frame.map(|frame| frame.into_data().unwrap())) {
                Some(Ok(bytes)) if handler == Handler::Echoes => {
                    let mut through_h2 = |bytes| response.send_data(bytes, false).ok();
                    match &outlet {
                        Some(outlet) => {
                            if bytes.len() % 2 == 0 && outlet.try_send(&bytes) {
                                write();
                                continue;
                            }
                            outlet.send(bytes);
                            poll_fn(|it| outlet.poll_sent(it.waker(), &mut through_h2)).await?
                        }
                        None => through_h2(bytes)?,
                    }
                }
                Some(Ok(bytes)) => seen.lock().entry(id).or_default().0.extend(bytes),
                None if handler == Handler::Echoes => {
                    drop(outlet);
                    return response.send_data(Bytes::new(), true).ok();
                }
                end => {
                    seen.lock().entry(id).or_default().1 = Some(end.is_none());
                    break;
                }
            }
        }
        std::future::pending().await
    });
    poll_fn(|context| {
        pump.poll(context, Instant::now().into_std());
        work.as_mut().poll(context)
    })
    .await
}

/// Sends random bytes in random parts. Unless it gives up on the way, it must get all of them back.
async fn echo(client: h2::client::SendRequest<Bytes>, bytes_max: usize, mut random: StdRng) {
    let mut sent = vec![0; random.random_range(0..bytes_max)];
    random.fill_bytes(&mut sent);
    let (sent, mut client) = (Bytes::from(sent), client.ready().await.unwrap());
    let gives_up_at = random.random_bool(0.3).then(|| random.random_range(0..=sent.len()));
    let request = Request::post("https://replica/").body(()).unwrap();
    let (response, mut upload) = client.send_request(request, false).unwrap();
    let (mut unsent, mut echoed) = (sent.clone(), Vec::new());
    let send = async {
        while !unsent.is_empty() {
            let part = random.random_range(1..=bytes_max / 20).min(unsent.len());
            upload.send_data(unsent.split_to(part), false).unwrap();
            sleep(Duration::from_millis(random.random_range(0..3))).await;
        }
        upload.send_data(Bytes::new(), true).unwrap();
        std::future::pending().await
    };
    let receive = async {
        let mut body = response.await.unwrap().into_body();
        while gives_up_at.is_none_or(|at| echoed.len() < at)
            && let Some(bytes) = body.data().await
        {
            let bytes = bytes.unwrap();
            body.flow_control().release_capacity(bytes.len()).unwrap();
            echoed.extend(bytes);
        }
    };
    tokio::select! { biased; () = send => {}, () = receive => {} }
    upload.send_reset(Reason::CANCEL);
    assert!(sent.starts_with(&echoed) && (gives_up_at.is_some() || echoed.len() == sent.len()));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_checks_its_windows_gets_back_all_that_it_sent() {
    for (seed, mut random) in seeds(40) {
        // Some send more than the replica's windows, and some take little at a time.
        let (bytes_max, window_min) = if seed % 8 == 0 { (6 << 20, 30_000) } else { (99_000, 300) };
        let (near, far) = duplex(random.random_range(window_min / 10..window_min * 10));
        let mut window = || (window_min as u32) << random.random_range(0..10);
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window()).initial_connection_window_size(window().max(65_535));
        let mut later_windows = vec![window(), 0, window()];
        let server = tokio::spawn(serve_framed(far, Handler::Echoes, Seen::default()));
        let (client, mut connection) = builder.handshake(near).await.unwrap();
        let keep_connection = async {
            loop {
                let ended = timeout(Duration::from_millis(7), &mut connection).await;
                assert!(ended.is_err(), "seed {seed}: {ended:?}");
                let Some(&window) = later_windows.last().filter(|_| seed % 2 == 1) else {
                    continue;
                };
                if connection.set_initial_window_size(window).is_ok() {
                    later_windows.pop();
                }
            }
        };
        // One after another, so that any window that is lost with a stream adds up.
        let rounds = if seed % 8 == 1 { 60 } else { 1 };
        let count = random.random_range(1..7);
        let calls = async {
            for _ in 0..rounds {
                let call =
                    |_| echo(client.clone(), bytes_max / rounds, StdRng::from_rng(&mut random));
                join_all((0..count).map(call)).await;
            }
        };
        tokio::select! {
            biased;
            ended = timeout(STALL, calls) => assert!(ended.is_ok(), "seed {seed} stalls"),
            () = keep_connection => {}
        }
        server.abort();
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&Head { length: payload.len(), kind, flags, stream }.bytes()[..], payload].concat()
}

fn open(stream: u32) -> Vec<u8> {
    frame(frame::HEADERS, 0x4, stream, REQUEST_HEAD)
}

fn greeting() -> Vec<u8> {
    [PREFACE, &frame(frame::SETTINGS, 0, 0, &[])].concat()
}

/// Mostly sound, and mostly on a stream that has been opened.
fn random_frame(random: &mut StdRng, newest: &mut u32) -> Vec<u8> {
    let stream = match random.random_range(0..80) {
        0 => random.random_range(0..*newest + 4),
        _ => newest.saturating_sub(2 * random.random_range(0..3)) | 1,
    };
    let bytes_max = *[9, 300, frame::PAYLOAD_BYTES_MAX].choose(random).unwrap();
    let mut payload = vec![0; random.random_range(0..=bytes_max)];
    random.fill_bytes(&mut payload);
    let flags = |random: &mut StdRng| {
        let mut flag = |flag, chance| if random.random_bool(chance) { flag } else { 0 };
        flag(frame::END_STREAM, 0.05) | flag(frame::PADDED, if bytes_max > 9 { 0.2 } else { 0.01 })
    };
    match random.random_range(0..200) {
        0..20 => {
            *newest += 2;
            open(*newest)
        }
        20..150 => {
            frame(frame::DATA, flags(random), stream | random.random::<u32>() << 31, &payload)
        }
        150..165 => {
            frame::window_update(stream * random.random_range(0..2), 1 + payload.len() as u32)
        }
        165..170 => frame(frame::RST_STREAM, 0, stream, &[0, 0, 0, 8]),
        170..173 => frame(frame::HEADERS, 0x5, stream, &[]),
        173..180 => frame(frame::SETTINGS, 0, 0, &[0, 4, 0, 0, random.random(), 0]),
        180..188 => frame(PING, 0, 0, &[7; 8]),
        188..194 => frame(0xee, random.random(), stream, &payload),
        194 => frame(frame::DATA, 0, stream, &[0; frame::PAYLOAD_BYTES_MAX + 1]),
        195 => frame::window_update(0, *[0, i32::MAX as u32].choose(random).unwrap()),
        196 => frame::window_update(stream, 0),
        _ => frame(*[0, 2, 3, 4, 6, 8].choose(random).unwrap(), 0, stream, &payload),
    }
}

/// Sends each piece once the server has done all that it can, and returns the frames that came back.
async fn converse(near: DuplexStream, pieces: &[Vec<u8>]) -> Vec<(Head, Vec<u8>)> {
    let ((mut reader, mut writer), mut output) = (tokio::io::split(near), Vec::new());
    let send = async {
        for piece in pieces {
            _ = writer.write_all(piece).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let receive = async {
        while reader.read_buf(&mut output).await.is_ok_and(|bytes| bytes > 0) {}
        std::future::pending().await
    };
    tokio::select! { biased; () = receive => {}, () = send => {} }
    let mut rest = &output[..];
    Vec::from_iter(std::iter::from_fn(|| {
        let head = Head::parse(rest)?;
        Some((head, rest.split_off(..frame::HEAD_BYTES + head.length)?[frame::HEAD_BYTES..].into()))
    }))
}

#[tokio::test(start_paused = true)]
async fn random_frames_cut_anywhere_mean_the_same_as_to_h2_alone() {
    let (mut bytes_read, mut hung_up) = (0, 0);
    for (seed, mut random) in seeds(1000) {
        let acknowledgement = frame(frame::SETTINGS, frame::ACK, 0, &[]);
        let (mut pieces, mut newest) = (vec![greeting(), acknowledgement, open(1)], 1);
        for _ in 0..random.random_range(1..40) {
            let mut whole = random_frame(&mut random, &mut newest);
            // `h2` alone hangs up on a length that is too long before it has the rest of the head.
            let is_too_long = whole.len() > frame::HEAD_BYTES + frame::PAYLOAD_BYTES_MAX;
            let early = if is_too_long { 0 } else { seed as usize % 5 };
            let cut_max = if random.random() { whole.len() } else { frame::HEAD_BYTES };
            let rest = whole.split_off(random.random_range(0..=cut_max));
            pieces.last_mut().unwrap().extend(whole.drain(..whole.len().min(early)));
            pieces.extend([whole, rest]);
        }
        let mut outcomes = Vec::new();
        for is_framed in [false, true] {
            let ((near, far), seen) = (duplex(1 << 16), Seen::default());
            let server = match is_framed {
                true => tokio::spawn(serve_framed(far, Handler::Reads, seen.clone())),
                false => tokio::spawn(serve_bare(far, seen.clone())),
            };
            let mut said = Vec::from_iter(
                (converse(near, &pieces).await.into_iter())
                    .filter(|(head, _)| head.kind != frame::WINDOW_UPDATE)
                    .map(|(head, payload)| (head.kind, head.flags, head.stream, payload)),
            );
            server.abort();
            // A GOAWAY's text is free.
            said.iter_mut().filter(|it| it.0 == GOAWAY).for_each(|it| it.3.truncate(8));
            outcomes.push((said, seen.lock().clone()));
        }
        let [(bare_said, bare_seen), (said, seen)] = &outcomes[..] else { unreachable!() };
        assert_eq!(said, bare_said, "seed {seed}");
        assert!(seen == bare_seen, "seed {seed}");
        bytes_read += seen.values().map(|(bytes, _)| bytes.len()).sum::<usize>();
        hung_up += usize::from(said.iter().any(|it| it.0 == GOAWAY));
    }
    assert!(bytes_read > 1 << 20 && hung_up > 10, "{bytes_read} bytes, {hung_up} errors");
}

#[tokio::test(start_paused = true)]
async fn a_caller_may_fill_a_tapped_streams_window_and_is_cut_off_beyond_it() {
    for excess in [0, 1] {
        let (near, far) = duplex(1 << 16);
        let server = tokio::spawn(serve_framed(far, Handler::NeverReads, Seen::default()));
        let full = frame(frame::DATA, 0, 1, &[0; frame::PAYLOAD_BYTES_MAX]);
        let pieces = [
            greeting(),
            [frame(frame::SETTINGS, frame::ACK, 0, &[]), open(1)].concat(),
            full.repeat(STREAM_WINDOW_BYTES as usize / frame::PAYLOAD_BYTES_MAX),
            frame(frame::DATA, 0, 1, &vec![0; excess]),
        ];
        let said = converse(near, &pieces).await;
        assert!(
            !said.iter().any(|(head, _)| (head.kind, head.stream) == (frame::WINDOW_UPDATE, 1))
        );
        let cause = server.await.unwrap().err().and_then(h2::Error::into_io).map(|it| it.kind());
        assert_eq!(cause == Some(io::ErrorKind::InvalidData), excess > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_stream_that_is_refused_gets_its_body_and_its_end() {
    let (near, far) = duplex(1 << 16);
    tokio::spawn(serve_framed(far, Handler::Refuses, Seen::default()));
    let pieces =
        [greeting(), frame(frame::SETTINGS, frame::ACK, 0, &[]), open(1), open(3), open(7)];
    let said = converse(near, &pieces).await.into_iter().filter(|it| it.0.kind == frame::DATA);
    let bodies = Vec::from_iter(said.map(|(head, body)| (head.stream, head.ends_stream(), body)));
    assert_eq!(bodies, [1, 3, 7].map(|stream| (stream, true, b"refused".to_vec())));
}

#[tokio::test(start_paused = true)]
async fn idle_streams_keep_no_window_from_a_caller_that_returns_it_only_when_all_is_spent() {
    let (near, far) = duplex(1 << 20);
    tokio::spawn(serve_framed(far, Handler::Echoes, Seen::default()));
    let mut pieces = vec![greeting(), frame(frame::SETTINGS, frame::ACK, 0, &[])];
    pieces.extend([1, 3].map(|it| [open(it), frame(frame::DATA, 0, it, b"hot")].concat()));
    pieces.push(open(5));
    pieces.extend(vec![frame(frame::DATA, 0, 5, &[0; frame::PAYLOAD_BYTES_MAX]); 4]);
    let said = converse(near, &pieces).await.into_iter().filter(|it| it.0.kind == frame::DATA);
    assert_eq!(said.map(|(head, _)| head.length).sum::<usize>(), 65_535);
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_the_framer_fails_only_its_connection() {
    let (mut near, far) = duplex(1 << 16);
    let (mut wire, pipe) = Wire::<_, Bytes>::new(far, meter().lease(0));
    near.write_all(&[greeting(), open(1)].concat()).await.unwrap();
    let mut session = wire.drive(builder().handshake::<_, Bytes>(pipe)).await.unwrap();
    let _call = wire.drive(session.accept()).await.unwrap().unwrap();
    let outlet = wire.make_hot(1).unwrap();
    let call = tokio::spawn(async move {
        sleep(Duration::from_secs(1)).await;
        // The framer asserts that a stream sends one part at a time.
        (0..2).for_each(|_| outlet.send(Bytes::from_static(b"part")));
        outlet.poll_sent(Waker::noop(), |_| Some(()))
    });
    let failure = timeout(STALL, wire.drive(session.accept())).await.unwrap().unwrap().unwrap_err();
    assert_eq!(failure.get_io().map(io::Error::kind), Some(FRAMER_PANICKED));
    assert_eq!(call.await.unwrap(), Poll::Ready(None));
}
