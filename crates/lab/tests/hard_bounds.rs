//! Attacks on the bounds of the client port, in bare HTTP/2 against real processes.

use std::{
    collections::VecDeque,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::future::join_all;
use kestrel_client::Profile;
use kestrel_lab::cluster::{Cluster, Spec, TIMEOUT};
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
const PING: u8 = 6;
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

async fn connect_tls(cluster: &Cluster, from: Ipv4Addr) -> Result<Line> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(cluster.profile().ca_certificate.as_bytes())?)?;
    #[expect(deprecated, reason = "the replicas use ring too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth());
    let stream = dial(from, cluster.addresses(ID).clients).await?;
    let name = Profile::server_name(ID).try_into()?;
    Ok(TlsConnector::from(tls).connect(name, stream).await?)
}

/// An HTTP/2 connection that has acknowledged the replica's settings.
async fn connect(cluster: &Cluster, from: Ipv4Addr) -> Result<Line> {
    let mut line = connect_tls(cluster, from).await?;
    let settings = [0, ACK].map(|flags| frame(SETTINGS, flags, 0, b"")).concat();
    line.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()).await?;
    Ok(line)
}

/// Reads up to the headers of the response on this stream.
async fn response(line: &mut Line, stream: u32) -> Result<()> {
    loop {
        let (length_and_kind, flags) = (line.read_u32().await?, line.read_u8().await?);
        let own = line.read_u32().await?;
        let mut payload = vec![0; length_and_kind as usize >> 8];
        line.read_exact(&mut payload).await?;
        // The replica closes a connection that leaves its ping unanswered for 20 s.
        if (length_and_kind as u8, flags) == (PING, 0) {
            line.write_all(&frame(PING, ACK, 0, &payload)).await?;
            line.flush().await?;
        }
        if (length_and_kind as u8, own) == (HEADERS, stream) {
            return Ok(());
        }
    }
}

async fn call(line: &mut Line, stream: u32, block: &[u8]) -> Result<()> {
    let body = frame(DATA, END_STREAM, stream, &[0; 5]);
    line.write_all(&[frame(HEADERS, END_HEADERS, stream, block), body].concat()).await?;
    line.flush().await?;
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

const CROWD: u64 = 900;

/// Tries until the member is in. Also returns how many tries failed.
async fn insist(cluster: &Cluster, member: u64) -> (Line, usize) {
    let mut failed = 0;
    loop {
        match connect_as(cluster, HOME, member).await {
            Ok(line) => return (line, failed),
            Err(_) => failed += 1,
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// All members connect at once from one address, each in a task of its own.
async fn failed_tries_of_a_crowd(cluster: &Arc<Cluster>) -> Result<usize> {
    let began = Instant::now();
    let one =
        |(member, cluster): (u64, Arc<Cluster>)| async move { insist(&cluster, member).await };
    let crowd = JoinSet::from_iter((1..=CROWD).zip(std::iter::repeat(cluster.clone())).map(one));
    let failed = timeout(TIMEOUT, crowd.join_all()).await?.iter().map(|(_, failed)| failed).sum();
    eprintln!("the crowd took {:.1?}, and {failed} tries failed", began.elapsed());
    Ok(failed)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_behind_one_address_gets_in_at_its_first_try() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Arc::new(Cluster::launch(Spec { members: CROWD, ..spec() }).await?);
    assert_eq!(failed_tries_of_a_crowd(&cluster).await?, 0, "from an address that is new");
    assert_eq!(failed_tries_of_a_crowd(&cluster).await?, 0, "from one that is known");
    Ok(())
}

/// More than a queue holds, and all within their addresses' shares if those are 64.
async fn silent_connections(cluster: &Cluster, addresses: u32) -> Result<Vec<TcpStream>> {
    let mut silent = Vec::new();
    for nth in 0..4096 {
        silent.push(dial(hostile_address(nth % addresses), cluster.addresses(ID).clients).await?);
    }
    sleep(Duration::from_secs(1)).await;
    Ok(silent)
}

/// The crowd comes from a replica that has failed, so this one has not seen its address.
#[tokio::test(flavor = "multi_thread")]
async fn silent_strangers_evict_none_of_a_crowd_of_members() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Arc::new(Cluster::launch(Spec { members: CROWD, ..spec() }).await?);
    let _silent = silent_connections(&cluster, 64).await?;
    assert_eq!(failed_tries_of_a_crowd(&cluster).await?, 0);
    Ok(())
}

/// Whether strangers' connections evict one from [`HOME`] that was waiting before them.
async fn strangers_evict_a_waiting_member(cluster: &Cluster, addresses: u32) -> Result<bool> {
    let mut waiting = dial(HOME, cluster.addresses(ID).clients).await?;
    let _silent = silent_connections(cluster, addresses).await?;
    Ok(timeout(Duration::from_secs(1), waiting.read_u8()).await.is_ok())
}

/// The same befalls a member that shows its new key and then has its old one revoked.
#[tokio::test(flavor = "multi_thread")]
async fn an_address_stays_known_while_any_key_that_it_has_shown_is_in_force() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    let _open = [connect_as(&cluster, HOME, 1).await?, connect_as(&cluster, HOME, 2).await?];
    assert!(!strangers_evict_a_waiting_member(&cluster, 4096).await?, "before the revocation");
    let key = cluster.key(MemberId(1))?.identity.key;
    let operation = Operation::Admin(Admin::RevokeKey { member: MemberId(1), key }.into());
    let operator = cluster.direct(ID, &cluster.key(MemberId::OPERATOR)?)?;
    operator.submit(1, &[Request { seq: Seq(1), operation }]).await?;
    sleep(Duration::from_secs(1)).await;
    assert!(!strangers_evict_a_waiting_member(&cluster, 4096).await?, "after the revocation");
    Ok(())
}

/// A cloud hands an address on when a member's server is replaced.
#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_at_a_members_former_address_does_not_evict_it_elsewhere() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    connect_as(&cluster, HOME, 2).await?;
    assert!(!strangers_evict_a_waiting_member(&cluster, 1).await?, "from an unknown address");
    connect_as(&cluster, hostile_address(0), 2).await?;
    assert!(!strangers_evict_a_waiting_member(&cluster, 1).await?, "from the former address");
    Ok(())
}

/// A replica of 21 members, whose ledger takes nine tenths of `tuning.memory_mib`.
async fn launch_under_the_limit() -> Result<Cluster> {
    let accounts = Vec::from_iter((1..2_000_000).map(|account| (account, 1 + account % 21, 1)));
    let cluster = Cluster::launch(Spec::with_accounts(1, &accounts)).await?;
    let restart = async || {
        cluster.kill(ID);
        cluster.start(ID)?;
        cluster.ready().await?;
        sleep(Duration::from_secs(2)).await;
        anyhow::Ok(resident_mib(&cluster))
    };
    let limit_mib = restart().await? * 10 / 9;
    cluster.set(ID, &format!("tuning.memory_mib={limit_mib}"));
    eprintln!("the replica takes {} MiB, with a limit of {limit_mib}", restart().await?);
    Ok(cluster)
}

/// How often members 2 to 21 lose their connections in 200 rounds of pings, while `attack` runs.
async fn closed_beside(cluster: &Cluster, attack: impl Future) -> Result<usize> {
    let (mut lines, mut closed, mut most_mib) = (Vec::new(), 0, 0);
    for member in 2..=21 {
        lines.push((member, connect_as(cluster, HOME, member).await?));
    }
    let pings = async {
        for round in 1..=200 {
            sleep(Duration::from_millis(100)).await;
            most_mib = most_mib.max(resident_mib(cluster));
            for (member, line) in &mut lines {
                if call(line, 2 * round + 1, &ping(cluster, Some(*member))).await.is_err() {
                    closed += 1;
                    *line = insist(cluster, *member).await.0;
                }
            }
        }
    };
    tokio::select! {
        () = pings => eprintln!("the replica took up to {most_mib} MiB"),
        _ = attack => panic!("the attack ended early"),
    }
    Ok(closed)
}

/// The backstop neither closes nor weighs the strangers at the peer port.
#[tokio::test(flavor = "multi_thread")]
async fn strangers_at_the_peer_port_cannot_make_the_backstop_close_members() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = launch_under_the_limit().await?;
    // Three TLS records of a ClientHello that is longer still.
    let hello = [&[1, 0, 0xff, 0][..], &[0; 47_996]].concat();
    let records = hello.chunks(16_000).flat_map(|it| [&[22, 3, 1, 0x3e, 0x80], it].concat());
    let (opening, port) = (Arc::<[u8]>::from_iter(records), cluster.addresses(ID).peers);
    let one = move |nth: u32, opening: Arc<[u8]>| async move {
        loop {
            if let Ok(mut stream) = dial(hostile_address(nth % 64), port).await {
                _ = (stream.write_all(&opening).await, stream.read_u8().await);
            }
        }
    };
    let flood = async {
        JoinSet::from_iter((0..2048).map(|nth| one(nth, opening.clone()))).join_all().await
    };
    assert_eq!(closed_beside(&cluster, flood).await?, 0);
    Ok(())
}

/// The member opens one connection after another, and leaves nine calls open on each. Its budgets
/// see all of that, and it is always the heaviest by far.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_within_its_budgets_cannot_make_the_backstop_close_others() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = launch_under_the_limit().await?;
    let block = [ping(&cluster, Some(1)), header("x", &[b'x'; 7000])].concat();
    let calls = (1..10).flat_map(|nth| frame(HEADERS, END_HEADERS, 2 * nth + 1, &block));
    let (calls, mut lines) = (Vec::from_iter(calls), VecDeque::new());
    let hog = async {
        loop {
            if let Ok(mut line) = connect_as(&cluster, hostile_address(0), 1).await {
                _ = line.write_all(&calls).await;
                lines.push_front(line);
                lines.truncate(1000);
            }
        }
    };
    assert_eq!(closed_beside(&cluster, hog).await?, 0);
    Ok(())
}

/// The bytes that the kernel has queued, either way, on the replica's ends of its client port's connections.
fn queued_mib(cluster: &Cluster) -> Result<u64> {
    let port = format!(":{:04X}", cluster.addresses(ID).clients.port());
    let table = std::fs::read_to_string("/proc/net/tcp")?;
    let sockets = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let queues = sockets.filter(|it| it[1].ends_with(&port)).flat_map(|it| it[4].split(':'));
    Ok(queues.map(|hex| u64::from_str_radix(hex, 16)).sum::<Result<u64, _>>()? >> 20)
}

/// Each connection uploads a little, so that Linux widens its receive buffer. It then leaves responses
/// unread, so that the replica stops reading too, and fills that buffer.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_fills_the_kernels_buffers_loses_its_own_connections() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    let key = cluster.key(MemberId(1))?.reveal();
    let head = format!(
        "POST /v1/batches HTTP/1.1\r\nauthorization: Bearer {key}\r\ncontent-length: 500000\r\n\r\n"
    );
    let uploads = [head.as_bytes(), &[0; 500_000]].concat().repeat(8);
    let opening = [uploads, b"GET /openapi.json HTTP/1.1\r\n\r\n".repeat(20)].concat();
    let stall = async || {
        let mut line = connect_tls(&cluster, HOME).await?;
        socket2::SockRef::from(line.get_ref().0).set_send_buffer_size(1 << 18)?;
        line.write_all(&opening).await?;
        while let Ok(Ok(())) =
            timeout(Duration::from_millis(50), line.write_all(&[0; 16_000])).await
        {}
        anyhow::Ok(line)
    };
    let (mut honest, block) = (connect_as(&cluster, HOME, 2).await?, ping(&cluster, Some(2)));
    let mut stalled = Vec::new();
    // A member may have no more connections than these rounds make.
    for round in 1..=125 {
        stalled.extend(join_all((0..8).map(|_| stall())).await);
        call(&mut honest, 2 * round + 1, &block).await?;
        let queued = queued_mib(&cluster)?;
        assert!(queued < 256, "{} connections hold {queued} MiB", stalled.len());
        if cluster.admin_get(ID, "/metrics").await?.1.contains("holds_too_much_socket_memory") {
            break;
        }
    }
    let is_bounded = || async { queued_mib(&cluster).ok().filter(|mib| *mib <= 128) };
    assert!(kestrel_lab::cluster::eventually(is_bounded).await.is_some());
    Ok(())
}

/// Each sends a ClientHello that is longer than a stranger may send, and fills its socket behind it.
#[tokio::test(flavor = "multi_thread")]
async fn strangers_that_send_long_greetings_hold_little_of_the_kernels_memory() -> Result<()> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await?;
    let hello = [&[1, 0, 0xff, 0][..], &[0; 127_996]].concat();
    let records = hello.chunks(16_000).flat_map(|it| [&[22, 3, 1, 0x3e, 0x80], it].concat());
    let (opening, mut held) = (Vec::from_iter(records), Vec::new());
    for nth in 1..=6000 {
        let mut stream = dial(hostile_address(nth), cluster.addresses(ID).clients).await?;
        _ = timeout(Duration::from_millis(1), stream.write_all(&opening)).await;
        held.push(stream);
        if nth % 1000 == 0 {
            // Its turn comes after the replica has accepted all of those.
            connect_as(&cluster, HOME, 2).await?;
            let queued = queued_mib(&cluster)?;
            assert!(queued < 64, "{nth} strangers hold {queued} MiB");
        }
    }
    Ok(())
}

/// Each asks for a few short responses, has the replica close the connection, and reads nothing. No budget
/// counts what a closed socket holds, or how many of them there are.
#[tokio::test(flavor = "multi_thread")]
async fn strangers_leave_nothing_with_the_kernel_in_sockets_that_are_closed() {
    let _turn = ONE_AT_A_TIME.lock().await;
    let cluster = Cluster::launch(spec()).await.unwrap();
    let (get, mut held) = ("GET /v1/nothing HTTP/1.1\r\n", Vec::new());
    for calls in 0..100 {
        let mut line = connect_tls(&cluster, HOME).await.unwrap();
        let requests = format!("{get}\r\n").repeat(calls) + get + "connection: close\r\n\r\n";
        line.write_all(requests.as_bytes()).await.unwrap();
        held.push(line);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let port = format!(":{:04X}", cluster.addresses(ID).clients.port());
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let sockets = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    // A socket that no process has open has no inode.
    let closed = sockets.filter(|it| it[1].ends_with(&port) && it[9] == "0");
    let bytes: u64 = closed.map(|it| u64::from_str_radix(&it[4][..8], 16).unwrap()).sum();
    assert!(bytes < 1000, "closed sockets still hold {bytes} bytes");
}

/// What `h2` keeps of streams and frames after their calls have ended.
mod leftovers {
    use super::*;

    const RST_STREAM: u8 = 3;
    const WINDOW_UPDATE: u8 = 8;
    const CANCEL: [u8; 4] = [0, 0, 0, 8];
    /// Several times what one connection may leave with `h2`.
    const STREAMS: u32 = 200_000;
    const BURST: u32 = 500;

    fn get(stream: u32, path: &[u8], more: &[u8]) -> Vec<u8> {
        let block = [b"\x82\x87", &header(":path", path)[..], more].concat();
        frame(HEADERS, END_HEADERS | END_STREAM, stream, &block)
    }

    fn open_windows() -> Vec<u8> {
        let streams = frame(SETTINGS, 0, 0, &[0, 4, 1, 0, 0, 0]);
        [streams, frame(WINDOW_UPDATE, 0, 0, &[64, 0, 0, 0])].concat()
    }

    async fn assert_closed_for_memory(cluster: &Cluster) -> Result<()> {
        kestrel_lab::cluster::eventually(|| async {
            let (_, metrics) = cluster.admin_get(ID, "/metrics").await.ok()?;
            metrics.contains("holds_too_much_memory").then_some(())
        })
        .await
        .expect("the connection was closed for another reason");
        Ok(())
    }

    /// `h2` keeps a cancelled stream for as long as it is queued for room in the connection's window.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_connection_that_cancels_calls_behind_a_closed_window_is_closed() -> Result<()> {
        let _turn = ONE_AT_A_TIME.lock().await;
        let cluster = Cluster::launch(spec()).await?;
        let mut line = connect_as(&cluster, HOME, 1).await?;
        // The document is longer than the window, and so uses it up.
        line.write_all(&get(3, b"/openapi.json", b"")).await?;
        response(&mut line, 3).await?;
        let flood = async {
            for first in (2..STREAMS).step_by(BURST as usize) {
                let streams = || (first..first + BURST).map(|nth| 2 * nth + 1);
                let calls = streams().flat_map(|stream| get(stream, b"/v1/ping", b""));
                line.write_all(&Vec::from_iter(calls)).await?;
                response(&mut line, 2 * (first + BURST) - 1).await?;
                let resets = streams().flat_map(|stream| frame(RST_STREAM, 0, stream, &CANCEL));
                line.write_all(&Vec::from_iter(resets)).await?;
            }
            anyhow::Ok(())
        };
        assert!(flood.await.is_err(), "the replica takes {} MiB", resident_mib(&cluster));
        assert_closed_for_memory(&cluster).await
    }

    /// `h2` answers headers that are too long by itself, so the replica never sees those streams.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_connection_that_leaves_refusals_of_long_headers_unread_is_closed() -> Result<()> {
        let _turn = ONE_AT_A_TIME.lock().await;
        let cluster = Cluster::launch(spec()).await?;
        let mut line = connect_as(&cluster, HOME, 1).await?;
        line.write_all(&open_windows()).await?;
        let documents = (1..=10).flat_map(|nth| get(2 * nth + 1, b"/openapi.json", b""));
        line.write_all(&Vec::from_iter(documents)).await?;
        let flood = async {
            for first in (11..STREAMS).step_by(BURST as usize) {
                let cancelled = (first..first + BURST).map(|nth| 2 * nth + 1).map(|stream| {
                    [get(stream, b"/", &[0x90; 140]), frame(RST_STREAM, 0, stream, &CANCEL)]
                });
                line.write_all(&Vec::from_iter(cancelled.flatten().flatten())).await?;
            }
            // The kernel may still hold much of that.
            call(&mut line, 4 * STREAMS + 1, &ping(&cluster, Some(1))).await
        };
        assert!(flood.await.is_err(), "the replica takes {} MiB", resident_mib(&cluster));
        assert_closed_for_memory(&cluster).await
    }

    /// Has 120 streams answer pings that are not read, and cancels them.
    async fn queue_pongs(cluster: &Cluster) -> Result<Line> {
        let key = format!("Bearer {}", cluster.key(MemberId(1))?.reveal());
        let path = header(":path", b"/kestrel.v1.Ledger/Submit");
        let submit = [b"\x83\x87".into(), path, header("authorization", key.as_bytes())].concat();
        let on_each = |kind, flags, payload: &[u8]| {
            Vec::from_iter((1..=120).flat_map(|nth| frame(kind, flags, 2 * nth + 1, payload)))
        };
        let mut line = connect_as(cluster, HOME, 1).await?;
        line.write_all(&[open_windows(), on_each(HEADERS, END_HEADERS, &submit)].concat()).await?;
        for _ in 0..1000 {
            line.write_all(&on_each(DATA, 0, &[0; 5])).await?;
            // Pings that arrive together get one pong.
            sleep(Duration::from_millis(2)).await;
        }
        line.write_all(&on_each(RST_STREAM, 0, &CANCEL)).await?;
        // What was queued must be read before the replica gives up on its own ping.
        socket2::SockRef::from(line.get_ref().0).set_recv_buffer_size(1 << 20)?;
        call(&mut line, 1001, &ping(cluster, Some(1))).await?;
        Ok(line)
    }

    /// Whether the count of refusals for a budget of memory moves on from `last`. A replica publishes it
    /// only every five seconds, which is longer than a connection takes to be refused.
    async fn more_are_refused(cluster: &Cluster, last: &mut String) -> Result<bool> {
        const COUNT: &str = r#"kestrel_refused_total{reason="over_memory_budget"}"#;
        for _ in 0..100 {
            let (_, metrics) = cluster.admin_get(ID, "/metrics").await?;
            let now = metrics.lines().filter(|it| it.starts_with(COUNT)).collect();
            if std::mem::replace(last, now) != *last {
                return Ok(true);
            }
            sleep(Duration::from_millis(150)).await;
        }
        Ok(false)
    }

    /// `h2`'s table of frames keeps its largest size for as long as the connection lasts.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_idle_connection_is_charged_for_the_most_frames_that_it_has_queued() -> Result<()> {
        let _turn = ONE_AT_A_TIME.lock().await;
        let cluster = Cluster::launch(spec()).await?;
        let (before, mut idle) = (resident_mib(&cluster), JoinSet::new());
        let member = cluster.direct(ID, &cluster.key(MemberId(1))?)?;
        let (mut failures_in_a_row, mut refusals) = (0, String::new());
        for _ in 0..200 {
            failures_in_a_row += 1;
            if let Ok(mut line) = queue_pongs(&cluster).await {
                idle.spawn(async move { response(&mut line, 0).await });
                failures_in_a_row = 0;
            }
            let (_, metrics) = cluster.admin_get(ID, "/metrics").await?;
            let read = member.balance(kestrel_types::AccountId(10), None).await;
            if metrics.contains("holds_too_much_memory")
                || read.is_err_and(|refusal| refusal.message().contains("all the memory"))
            {
                return Ok(());
            }
            if failures_in_a_row > 0 && !more_are_refused(&cluster, &mut refusals).await? {
                failures_in_a_row = 0;
            }
            // The idle connections may leave room for a read, and yet none for another like them.
            if failures_in_a_row >= 5 && !idle.is_empty() {
                return Ok(());
            }
            let grown = resident_mib(&cluster).saturating_sub(before);
            assert!(grown < 256, "{} idle connections keep {grown} MiB uncharged", idle.len());
        }
        panic!("the member's budget never ran out");
    }
}
