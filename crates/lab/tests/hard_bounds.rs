//! Attacks on the bounds of the client port, in bare HTTP/2 against real processes.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::future::join_all;
use kestrel_client::Profile;
use kestrel_lab::cluster::{Cluster, Spec};
use kestrel_types::{Admin, MemberId, Operation, ReplicaId, Request, Seq};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::Mutex,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

const ID: ReplicaId = ReplicaId(0);
const HOME: Ipv4Addr = Ipv4Addr::LOCALHOST;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const ACK: u8 = 1;

static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());

type Line = TlsStream<TcpStream>;

fn spec() -> Spec {
    Spec::with_accounts(1, &[(10, 1, 1000), (20, 2, 1000)])
}

fn resident_mib(cluster: &Cluster) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(ID).unwrap()));
    let status = status.unwrap();
    let kib = status.lines().find_map(|it| it.strip_prefix("VmRSS:")?.split_whitespace().next());
    kib.unwrap().parse::<u64>().unwrap() / 1024
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A header that stays out of HPACK's table.
fn header(name: &str, value: &[u8]) -> Vec<u8> {
    let text = |bytes: &[u8]| match bytes.len() {
        short @ ..127 => [&[short as u8], bytes].concat(),
        long => [&[127, (long - 127) as u8 | 128, ((long - 127) >> 7) as u8], bytes].concat(),
    };
    [vec![0], text(name.as_bytes()), text(value)].concat()
}

/// The header block of a gRPC ping, with the key of this member.
fn ping(cluster: &Cluster, member: Option<u64>) -> Vec<u8> {
    let key = member.map(|id| format!("Bearer {}", cluster.key(MemberId(id)).unwrap().reveal()));
    let key = key.map(|key| header("authorization", key.as_bytes())).unwrap_or_default();
    [b"\x83\x87".into(), header(":path", b"/kestrel.v1.Ledger/Ping"), key].concat()
}

async fn dial(from: Ipv4Addr, to: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.set_recv_buffer_size(4096)?;
    socket.bind((from, 0).into())?;
    Ok(socket.connect(to).await?)
}

/// An HTTP/2 connection that has acknowledged the replica's settings.
async fn connect(cluster: &Cluster, from: Ipv4Addr) -> Result<Line> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(cluster.profile().ca_certificate.as_bytes())?)?;
    #[expect(deprecated, reason = "the replicas use ring too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth());
    let stream = dial(from, cluster.addresses(ID).clients).await?;
    let name = Profile::server_name(ID).try_into()?;
    let mut line = TlsConnector::from(tls).connect(name, stream).await?;
    let settings = [0, ACK].map(|flags| frame(SETTINGS, flags, 0, b"")).concat();
    line.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()).await?;
    Ok(line)
}

/// Reads up to the headers of the response on this stream.
async fn response(line: &mut Line, stream: u32) -> Result<()> {
    loop {
        let (length_and_kind, _flags) = (line.read_u32().await?, line.read_u8().await?);
        let own = line.read_u32().await?;
        line.read_exact(&mut vec![0; length_and_kind as usize >> 8]).await?;
        if (length_and_kind as u8, own) == (HEADERS, stream) {
            return Ok(());
        }
    }
}

async fn call(line: &mut Line, stream: u32, block: &[u8]) -> Result<()> {
    let body = frame(DATA, END_STREAM, stream, &[0; 5]);
    line.write_all(&[frame(HEADERS, END_HEADERS, stream, block), body].concat()).await?;
    response(line, stream).await
}

async fn connect_as(cluster: &Cluster, from: Ipv4Addr, member: u64) -> Result<Line> {
    let mut line = connect(cluster, from).await?;
    call(&mut line, 1, &ping(cluster, Some(member))).await?;
    Ok(line)
}

/// tonic quotes an unknown `grpc-encoding` in its refusal, at seven bytes for each that is not text.
/// Those headers wait in `h2` for as long as the caller does not read.
#[tokio::test(flavor = "multi_thread")]
async fn long_refusals_that_are_left_unread_stay_within_a_members_budget() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    let block = [ping(&cluster, Some(1)), header("grpc-encoding", &[0xff; 7600])].concat();
    let (mut unread, mut most) = (Vec::new(), 0);
    for _ in 0..100 {
        let mut line = connect_as(&cluster, HOME, 1).await?;
        let calls =
            (1..1000).map(|nth| frame(HEADERS, END_HEADERS | END_STREAM, 2 * nth + 1, &block));
        // The replica is free to stop reading, or to hang up.
        _ = timeout(Duration::from_secs(2), line.write_all(&Vec::from_iter(calls).concat())).await;
        unread.push(line);
        most = most.max(resident_mib(&cluster));
    }
    let (_, metrics) = cluster.admin_get(ID, "/metrics").await?;
    let refusals = Vec::from_iter(metrics.lines().filter(|it| it.contains("refused_total{")));
    assert!(most < 1536, "the replica took {most} MiB: {refusals:#?}");
    Ok(())
}

/// The ledger alone is over the limit, and only strangers add to it. Closing theirs undoes all of that.
#[tokio::test(flavor = "multi_thread")]
async fn strangers_cannot_make_the_backstop_close_a_members_connection() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    // So large that a member's own connection is far less than one of the backstop's steps.
    let accounts = Vec::from_iter((1..2_000_000).map(|account| (account, 1, 1)));
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await?;
    cluster.kill(ID);
    cluster.start(ID)?;
    cluster.ready().await?;
    sleep(Duration::from_secs(2)).await;
    let limit_mib = resident_mib(&cluster) * 3 / 4;
    cluster.kill(ID);
    cluster.set(ID, &format!("tuning.memory_mib={limit_mib}"));
    cluster.start(ID)?;
    cluster.ready().await?;
    sleep(Duration::from_secs(2)).await;

    let (mut member, block) = (connect_as(&cluster, HOME, 1).await?, ping(&cluster, Some(1)));
    sleep(Duration::from_secs(2)).await;
    call(&mut member, 3, &block).await.expect("with no attack, the member is left alone");
    let mut idle = Vec::new();
    for round in 2..12 {
        idle.push(
            join_all((0..500).map(|_| connect(&cluster, Ipv4Addr::new(127, 66, 0, 1)))).await,
        );
        let answered = call(&mut member, 2 * round + 1, &block).await;
        assert!(answered.is_ok(), "after {} floods: {}", round - 1, cluster.log(ID));
    }
    Ok(())
}

fn hostile_address(nth: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 66, 0, 1).to_bits() + nth)
}

/// Keeps connections open that have sent one byte. They are more than the replica and the kernel queue.
fn one_byte_connections(addresses: u32, port: SocketAddr) -> JoinSet<()> {
    let one = async move |nth| {
        loop {
            let pause = Duration::from_millis(200);
            match timeout(pause, dial(hostile_address(nth % addresses), port)).await {
                Ok(Ok(mut stream)) => _ = (stream.write_u8(22).await, stream.read_u8().await),
                Ok(Err(_)) => sleep(pause).await,
                Err(_) => {}
            }
        }
    };
    (0..16_000).map(|nth| async move { one(nth).await }).collect()
}

/// How many of ten members get an answer within the five seconds that the lab gives a newcomer's try.
async fn newcomers_beside_a_flood(addresses: u32) -> Result<usize> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    connect_as(&cluster, HOME, 2).await?;
    for nth in 0..addresses {
        connect_as(&cluster, hostile_address(nth), 1).await?;
    }
    let key = cluster.key(MemberId(1))?.identity.key;
    let operation = Operation::Admin(Admin::RevokeKey { member: MemberId(1), key }.into());
    let operator = cluster.direct(ID, &cluster.key(MemberId::OPERATOR)?)?;
    operator.submit(1, &[Request { seq: Seq(1), operation }]).await?;

    let _flood = one_byte_connections(addresses, cluster.addresses(ID).clients);
    sleep(Duration::from_secs(8)).await;
    let tries = (0..10).map(async |nth| {
        sleep(nth * Duration::from_millis(500)).await;
        let began = Instant::now();
        let tried = timeout(Duration::from_secs(60), connect_as(&cluster, HOME, 2)).await;
        (matches!(tried, Ok(Ok(_))), began.elapsed())
    });
    let tries = join_all(tries).await;
    eprintln!("whether each member got in, and its wait: {tries:.1?}");
    Ok(tries.into_iter().filter(|(is_in, wait)| *is_in && wait.as_secs() < 5).count())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_byte_connections_from_where_a_revoked_key_was_used_keep_no_member_out() -> Result<()> {
    assert_eq!(newcomers_beside_a_flood(4).await?, 10);
    Ok(())
}

/// The replica announces 1,024 streams, and a library may write all headers before any body.
#[tokio::test(flavor = "multi_thread")]
async fn seventeen_pings_with_no_key_do_not_wedge_a_members_connection() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    let (mut line, keyless) = (connect(&cluster, HOME).await?, ping(&cluster, None));
    let streams = || (0..17).map(|nth| 2 * nth + 1);
    let heads = streams().flat_map(|stream| frame(HEADERS, END_HEADERS, stream, &keyless));
    line.write_all(&Vec::from_iter(heads)).await?;
    sleep(Duration::from_millis(200)).await;
    let bodies = streams().flat_map(|stream| frame(DATA, END_STREAM, stream, &[0; 5]));
    line.write_all(&Vec::from_iter(bodies)).await?;
    call(&mut line, 35, &ping(&cluster, Some(1))).await
}
