//! One member's HTTP/2 connection to a real client port: the framer, the lane, and the streams `Submit` and `Feed`.
//!
//! An input is a list of [steps](Step), so that most mutations leave sound frames. No thread may panic, not even where
//! a replica would contain that. The connection may hold no more memory than is leased for it, and nothing may stay
//! leased once it has closed. As with [`crate::api`], an input meets the ledger that earlier ones left.

use std::{
    alloc::System,
    net::{Ipv4Addr, SocketAddr},
    panic,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use cap::Cap;
use kestrel_api::pb;
use kestrel_client::Profile;
use kestrel_model::key;
use kestrel_net::{
    budget::{ConnectionHandle, Lease, Meter},
    usage::Usage,
};
use kestrel_types::{KeyId, MemberId, ReplicaId};
use prost::Message;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpStream,
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::api::Replica;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// What a connection may hold beyond its leases: the buffers of TLS and `h2` at both ends, and what malloc rounds up.
const UNLEASED_BYTES_MAX: usize = 512 << 10;
/// The replica's other threads allocate too, so an excess counts only if it is still there after each of these pauses.
const PAUSES_MS: [u64; 4] = [0, 50, 500, 3000];
const HANG: Duration = Duration::from_secs(60);
/// An input takes no further step once it has sent this much.
const SENT_BYTES_MAX: usize = 2 << 20;
const MESSAGE_BYTES_MAX: usize = 256 << 10;
const FRAME_BYTES_MAX: usize = 16 << 10;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
/// The payload of the target's own pings.
const MARK: &[u8; 8] = b"kestrel!";

/// The low bits of the argument of [`Step::Open`].
const PATHS: [&str; 4] = [
    "/kestrel.v1.Ledger/Submit",
    "/kestrel.v1.Ledger/Feed",
    "/kestrel.v1.Ledger/GetHeader",
    "/v1/member",
];
/// Its other bits.
const AS_GET: u8 = 1 << 2;
const NOT_GRPC: u8 = 1 << 3;
const NO_BODY: u8 = 1 << 4;
const WRONG_KEY: u8 = 1 << 5;
const WITH_LENGTH: u8 = 1 << 6;

/// Each is a byte, an argument, the length of a payload in two bytes, and that payload.
#[derive(Clone, Copy)]
enum Step {
    /// Opens a stream.
    Open,
    /// Sends a gRPC message. The low bits name the stream, counted back from the newest. The payload is doubled as
    /// often as the high bits say, which repeats its batches.
    Message,
    /// Sends a frame on such a stream, or on the connection for 15. The payload begins with its kind and its flags.
    Frame,
    /// Sends the payload as it is.
    Bytes,
    /// Waits until the replica has read all so far, and then for up to 15 ms.
    Wait,
    /// Uses up the member's memory.
    FillBudget,
}

const STEPS: [Step; 6] =
    [Step::Open, Step::Message, Step::Frame, Step::Bytes, Step::Wait, Step::FillBudget];

static PANICS: AtomicUsize = AtomicUsize::new(0);

static PORT: LazyLock<(Replica, TlsConnector)> = LazyLock::new(|| {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        PANICS.fetch_add(1, SeqCst);
        report(panic);
    }));
    let replica = Replica::start("port").expect("a replica starts");
    let connector = connector(&replica.authority).expect("the authority is sound");
    (replica, connector)
});

fn connector(authority: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    #[expect(deprecated, reason = "the replicas use ring too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

type Tls = TlsStream<TcpStream>;

struct Caller {
    writer: WriteHalf<Tls>,
    /// Ends with the connection.
    pongs: mpsc::UnboundedReceiver<()>,
    /// Gives how many bytes of DATA it has read.
    reader: JoinSet<usize>,
    streams: u32,
    sent_bytes: usize,
    ballast: Option<Lease>,
}

async fn read(mut reader: ReadHalf<Tls>, pongs: mpsc::UnboundedSender<()>) -> usize {
    let (mut head, mut payload, mut data_bytes) = ([0; 9], [0; 4096], 0);
    while reader.read_exact(&mut head).await.is_ok() {
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize;
        for part in (0..length).step_by(payload.len()) {
            let part = (length - part).min(payload.len());
            _ = reader.read_exact(&mut payload[..part]).await;
        }
        data_bytes += if head[3] == DATA { length } else { 0 };
        if head[3..5] == [PING, ACK] && payload.starts_with(MARK) {
            _ = pongs.send(());
        }
    }
    data_bytes
}

impl Caller {
    async fn connect(address: SocketAddr, connector: &TlsConnector) -> anyhow::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name = format!("any.{}", Profile::server_name(ReplicaId(0))).try_into()?;
        let (reader, writer) = tokio::io::split(connector.connect(name, socket).await?);
        let ((sender, pongs), mut tasks) = (mpsc::unbounded_channel(), JoinSet::new());
        tasks.spawn(read(reader, sender));
        let mut caller =
            Self { writer, pongs, reader: tasks, streams: 0, sent_bytes: 0, ballast: None };
        caller.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
        caller.frame(SETTINGS, 0, 0, &[]).await;
        caller.frame(SETTINGS, ACK, 0, &[]).await;
        Ok(caller)
    }

    async fn write(&mut self, bytes: &[u8]) {
        self.sent_bytes += bytes.len();
        // The replica may have hung up.
        _ = (self.writer.write_all(bytes).await, self.writer.flush().await);
    }

    async fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.write(&[&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()).await;
    }

    fn stream(&self, argument: u8) -> u32 {
        match u32::from(argument & 15) {
            15 => 0,
            back => 2 * self.streams.saturating_sub(1 + back) + 1,
        }
    }

    async fn open(&mut self, form: u8) {
        let has = |bit| form & bit != 0;
        let bearer = format!("Bearer {}", key(MemberId(1), KeyId(has(WRONG_KEY).into())).reveal());
        let headers = [
            Some((":method", if has(AS_GET) { "GET" } else { "POST" })),
            Some((":scheme", "https")),
            Some((":path", PATHS[usize::from(form) % PATHS.len()])),
            Some((":authority", "replica")),
            Some(("authorization", bearer.as_str())),
            (!has(NOT_GRPC)).then_some(("content-type", "application/grpc")),
            has(WITH_LENGTH).then_some(("content-length", "5")),
        ];
        // HPACK's literals, each shorter than 127 bytes.
        let text = |it: &str| [&[it.len() as u8], it.as_bytes()].concat();
        let field = |(name, value)| [vec![0], text(name), text(value)].concat();
        let block = Vec::from_iter(headers.into_iter().flatten().flat_map(field));
        self.streams += 1;
        let flags = END_HEADERS | if has(NO_BODY) { END_STREAM } else { 0 };
        self.frame(HEADERS, flags, self.stream(0), &block).await;
    }

    /// A ping may be lost within a frame that the input has left open, so it is not awaited for long.
    async fn wait(&mut self, pause: Duration) {
        self.frame(PING, 0, 0, MARK).await;
        _ = timeout(Duration::from_millis(50), self.pongs.recv()).await;
        sleep(pause).await;
    }

    async fn take(&mut self, step: Step, argument: u8, payload: &[u8]) {
        let stream = self.stream(argument);
        match (step, payload) {
            (Step::Open, _) => self.open(argument).await,
            (Step::Message, _) => {
                let copies = (1 << (argument >> 4)).min(MESSAGE_BYTES_MAX / payload.len().max(1));
                let length = ((copies * payload.len()) as u32).to_be_bytes();
                let message = [&[0], &length[..], &payload.repeat(copies)].concat();
                for part in message.chunks(FRAME_BYTES_MAX) {
                    self.frame(DATA, 0, stream, part).await;
                }
            }
            (Step::Frame, [kind, flags, rest @ ..]) => {
                self.frame(*kind, *flags, stream, rest).await
            }
            (Step::Frame | Step::Bytes, _) => self.write(payload).await,
            (Step::Wait, _) => self.wait(Duration::from_millis(u64::from(argument & 15))).await,
            (Step::FillBudget, _) => _ = self.ballast.get_or_insert_with(fill_budget),
        }
    }
}

fn fill_budget() -> Lease {
    let handle = ConnectionHandle::new(Ipv4Addr::LOCALHOST.into());
    let meter = Meter::open(&PORT.0.embedded.budgets, Usage::default(), handle);
    meter.assign_to(key(MemberId(1), KeyId(0)).identity);
    let mut lease = meter.lease(0);
    (0..usize::BITS - 1).rev().for_each(|bit| _ = lease.try_grow_to(lease.bytes() + (1 << bit)));
    lease
}

/// What one run of an input has shown.
struct Seen {
    unleased_bytes: usize,
    #[cfg_attr(not(test), expect(dead_code))]
    data_bytes: usize,
}

async fn play(mut bytes: &[u8], pause: Duration) -> Seen {
    let (Replica { embedded, address, .. }, connector) = &*PORT;
    let mut caller = Caller::connect(*address, connector).await.expect("the port serves");
    while let Some((&[step, argument, low, high], rest)) = bytes.split_first_chunk()
        && caller.sent_bytes < SENT_BYTES_MAX
    {
        let payload;
        (payload, bytes) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
        caller.take(STEPS[usize::from(step) % STEPS.len()], argument, payload).await;
    }
    caller.wait(pause).await;
    caller.ballast = None;
    let (open_bytes, leased_bytes) = (HEAP.allocated(), embedded.budgets.leased_bytes());
    _ = caller.writer.shutdown().await;
    let data_bytes = caller.reader.join_all().await[0];
    drop(caller.writer);
    while embedded.budgets.leased_bytes() > 0 || embedded.connections.get() > 0 {
        sleep(Duration::from_millis(1)).await;
    }
    Seen { unleased_bytes: open_bytes.saturating_sub(HEAP.allocated() + leased_bytes), data_bytes }
}

fn run(bytes: &[u8], pause_ms: u64) -> Seen {
    let (runtime, panics) = (&PORT.0.runtime, PANICS.load(SeqCst));
    let play = async { timeout(HANG, play(bytes, Duration::from_millis(pause_ms))).await };
    let seen = runtime.block_on(play);
    assert_eq!(PANICS.load(SeqCst), panics, "a thread of the replica has panicked");
    seen.expect("the connection ends, and nothing stays leased")
}

pub(crate) fn converse(bytes: &[u8]) {
    let mut unleased = PAUSES_MS.into_iter().map(|pause_ms| run(bytes, pause_ms).unleased_bytes);
    let mut last = 0;
    let is_covered = unleased.any(|bytes| (last = bytes, bytes <= UNLEASED_BYTES_MAX).1);
    assert!(is_covered, "the connection holds {last} bytes that no lease covers");
}

fn step(step: Step, argument: u8, payload: &[u8]) -> Vec<u8> {
    [&[step as u8, argument], &(payload.len() as u16).to_le_bytes()[..], payload].concat()
}

/// Each has a response with a body.
pub(crate) fn conversations() -> Vec<Vec<u8>> {
    let (open, wait) = (|form| step(Step::Open, form, &[]), step(Step::Wait, 2, &[]));
    let frame = |argument, kind, flags, payload: &[u8]| {
        step(Step::Frame, argument, &[&[kind, flags], payload].concat())
    };
    let window = |bytes: u32| frame(15, SETTINGS, 0, &[&[0, 4], &bytes.to_be_bytes()[..]].concat());
    let submit = [open(0), step(Step::Message, 0, &[]), wait.clone()].concat();
    let feed = |request: pb::FeedRequest| {
        let request = step(Step::Message, 0, &request.encode_to_vec());
        [open(1), request, frame(0, DATA, END_STREAM, &[]), wait.clone()].concat()
    };
    let events = feed(pb::FeedRequest { only_events: Some(true), ..Default::default() });
    let entries = feed(pb::FeedRequest { from_earliest: Some(true), ..Default::default() });

    let send = |message: &Vec<u8>| {
        [&events[..], &submit, &step(Step::Message, 0, message), &wait].concat()
    };
    let mut seeds = Vec::from_iter(crate::client::submissions().iter().map(send));
    for path in [0, 1] {
        let refused = open(path | AS_GET | NOT_GRPC | NO_BODY);
        seeds.push(
            [
                open(3 | AS_GET | NO_BODY),
                wait.clone(),
                step(Step::FillBudget, 0, &[]),
                refused,
                wait.clone(),
            ]
            .concat(),
        );
    }
    // Thousands of refusals wait behind closed windows: of batches that are empty, that name another timeline, and that
    // have a signature although their key has none.
    let signed = crate::recording::batches().into_iter().find_map(|it| it.annex.signature);
    let release = pb::request::Operation::Release(Default::default());
    let requests = vec![pb::Request { seq: 1, operation: Some(release), ..Default::default() }];
    for batch in [
        pb::Batch::default(),
        pb::Batch { timeline: Some(7), ..Default::default() },
        pb::Batch { requests, signature: signed.map(|it| (*it).into()), ..Default::default() },
    ] {
        let message =
            pb::SubmitRequest { batches: vec![batch], ..Default::default() }.encode_to_vec();
        let flood = [open(0), step(Step::Message, 14 << 4, &message), step(Step::Wait, 15, &[])];
        seeds.push([&submit[..], &window(0), &flood.concat().repeat(2)].concat());
    }
    let more = frame(0, WINDOW_UPDATE, 0, &[0, 0, 0, 9]);
    let (padded, reset) =
        (frame(0, DATA, 8, &[2, 0, 0, 0, 0, 0, 0, 0]), frame(1, RST_STREAM, 0, &[0, 0, 0, 8]));
    seeds.push(
        [window(3), submit.clone(), more, entries.clone(), window(99_999), wait.clone()].concat(),
    );
    seeds.push(
        [submit.clone(), submit.clone(), padded, reset, submit, entries, open(WITH_LENGTH)]
            .concat(),
    );
    seeds
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Mutations of a seed that is turned away at the door would test only the door.
    ///
    /// It is one test, since the heap and the replica's directory are those of the whole executable.
    #[test]
    fn the_seeds_are_answered_and_open_streams_take_no_more_than_they_are_charged() {
        for (nth, seed) in conversations().iter().enumerate() {
            assert!(PAUSES_MS.iter().any(|it| run(seed, *it).data_bytes > 0), "seed {nth}");
        }
        let submit = [step(Step::Open, 0, &[]), step(Step::Message, 0, &[])].concat();
        converse(&[submit.repeat(120), step(Step::Wait, 15, &[])].concat());
    }
}
