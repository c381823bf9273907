mod rotation;

use std::{net::TcpListener, time::Duration};

use bytes::Bytes;
use kestrel_net::{identity::Secrets, listener::Limits, tls::peer_name};
use kestrel_replica::{Endpoint, Event, Message, RaftKind, RaftMessage, Route};
use kestrel_types::{ClusterKeys, Digest, Height, Incarnation, Roster, SigningKey, Term, codec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::spawn_blocking,
    time::sleep,
};

use super::{
    wire::{Broken, Greeting},
    *,
};
use crate::Authority;

const CLUSTER: ClusterId = ClusterId(Digest([7; 32]));

/// Three places for replicas, of which a test runs those that it needs.
struct Rig {
    authority: Authority,
    listeners: Vec<TcpListener>,
}

impl Rig {
    fn new() -> Self {
        let listeners = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap());
        // A port that is free for TCP may be taken for UDP, and its replica would then have no paths.
        let is_free =
            |it: &TcpListener| std::net::UdpSocket::bind(it.local_addr().unwrap()).is_ok();
        let listeners = listeners.filter(is_free).take(3).collect();
        Self { authority: Authority::generate(CLUSTER).unwrap(), listeners }
    }

    /// One that takes itself for replica `id`, and holds the certificate of `certified_as`.
    fn replica(&self, id: u8, certified_as: u8, issuer: &Authority) -> Arc<Peers> {
        self.signing_as(id, (id, certified_as), issuer)
    }

    /// One that has a replica's certificate, and no more than that.
    fn thief(&self, id: u8) -> Arc<Peers> {
        self.signing_as(66, (id, id), &self.authority)
    }

    fn signing_as(
        &self,
        signer: u8,
        (id, certified_as): (u8, u8),
        issuer: &Authority,
    ) -> Arc<Peers> {
        let trusted = [&self.authority, issuer].map(|one| one.credentials().unwrap().certificate);
        let own = issuer.issue(ReplicaId(certified_as), Vec::new(), 1).unwrap();
        let tls =
            Tls::new(CLUSTER, ReplicaId(certified_as), &trusted.concat(), &own, false).unwrap();
        let address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
        let addresses = Vec::from_iter(self.listeners.iter().map(address));
        let key = |id| SigningKey::from_bytes(&[id; 32]);
        let keys = (0..3).map(|id| key(id).verifying_key());
        let keys = ClusterKeys::new(CLUSTER, Roster::founding(keys));
        Arc::new(Peers::new(
            Arc::new(Identity::new(ReplicaId(id), Secrets { own: key(signer), next: None }, keys)),
            PeerAddresses {
                fallbacks: (0..).map(ReplicaId).zip(addresses).collect(),
                ..Default::default()
            },
            1000,
            Arc::new(tls),
            Arc::new(
                kestrel_edge::lockout::MemberLockout::load(tempfile::tempdir().unwrap().path())
                    .unwrap(),
            ),
            Arc::new(super::Inbox::new().unwrap()),
        ))
    }

    fn listener(&self, id: u8) -> Listener {
        let socket = self.listeners[usize::from(id)].try_clone().unwrap();
        Listener::new(socket, Limits::public(2000), 1.0, Default::default())
    }

    fn run(&self, id: u8) -> Arc<Peers> {
        let peers = self.replica(id, id, &self.authority);
        tokio::spawn(peers.clone().run(self.listener(id), Handle::current()));
        peers
    }
}

fn envelope(from: u8, to: u8, message: Message) -> Envelope {
    let end = |id| Endpoint { replica: ReplicaId(id), incarnation: Incarnation(1) };
    Route { from: end(from), to: end(to), timeline: Default::default(), epoch: Default::default() }
        .carry(message)
}

fn frame(number: u64, envelope: &Envelope) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::put_message(&mut bytes, number, |bytes| codec::encode_into(envelope, bytes));
    bytes
}

async fn until(mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < give_up, "it never came to hold");
        sleep(Duration::from_millis(2)).await;
    }
}

async fn until_linked(from: &Peers, to: usize) {
    until(|| {
        from.peers[ReplicaId(to as u8)]
            .outboxes
            .iter()
            .all(|outbox| outbox.queued_bytes().is_some())
    })
    .await;
}

/// What has arrived, after a moment's wait if that is nothing.
async fn messages(at: &Peers) -> Vec<Envelope> {
    let inbox = at.inbox.clone();
    let events = spawn_blocking(move || inbox.collect(Duration::from_millis(20))).await.unwrap();
    let message = |(event, _)| if let Event::Message(one) = event { Some(one) } else { None };
    events.into_iter().filter_map(message).collect()
}

#[tokio::test]
async fn messages_of_any_size_arrive_whole_and_in_order_within_their_lane() {
    let rig = Rig::new();
    let (sender, receiver) = (rig.run(0), rig.run(1));
    until_linked(&sender, 1).await;
    let sent = Vec::from_iter((0..200).map(|n: u64| match n % 2 {
        0 => envelope(0, 1, Message::Pull(Height(n), None)),
        _ => envelope(0, 1, Message::Snapshot(vec![n as u8; (n * n * n / 20) as usize].into())),
    }));
    sent.chunks(1).for_each(|one| sender.send(one));
    let mut received = Vec::new();
    while received.len() < sent.len() {
        received.extend(messages(&receiver).await);
    }
    for bulk in [false, true] {
        let in_lane = |envelope: &&Envelope| envelope.message.is_bulk() == bulk;
        assert!(received.iter().filter(in_lane).eq(sent.iter().filter(in_lane)));
    }
}

#[tokio::test]
async fn a_link_with_small_segments_is_replaced_by_one_with_full_ones() {
    let rig = Rig::new();
    let sender = rig.replica(0, 0, &rig.authority);
    let segments = &sender.peers[ReplicaId(1)].segments[TrafficClass::Urgent as usize];
    segments.lock().shrink(true);
    segments.lock().trial_wait = Duration::from_millis(1);
    let receiver = rig.run(1);
    tokio::spawn(sender.clone().run(rig.listener(0), Handle::current()));
    until(|| segments.lock().trial_wait > Duration::from_millis(1)).await;
    until(|| segments.lock().bytes_max.is_none()).await;
    until_linked(&sender, 1).await;
    let sent = [envelope(0, 1, Message::Pull(Height(1), None))];
    sender.send(&sent);
    while messages(&receiver).await != sent {}
}

/// The stream is so narrow that senders and the task keep taking over from each other, mid-frame.
#[tokio::test]
async fn what_a_sender_cannot_write_at_once_follows_in_order() {
    let (outbox, (near, far)) = (Outbox::default(), tokio::io::duplex(100));
    outbox.open(tokio::io::BufWriter::with_capacity(60, near), None);
    let mut frames = wire::Frames::new(far, ENVELOPE_BYTES_MAX);
    let converse = async {
        for round in 0..200 {
            let message = |n| envelope(0, 1, Message::Snapshot(vec![n; round].into()));
            let sent = Vec::from_iter((0..=round as u8 % 4).map(message));
            for envelope in &sent {
                outbox.put(0, |frame| codec::encode_into(envelope, frame));
                outbox.flush();
                tokio::task::yield_now().await;
            }
            for envelope in &sent {
                assert_eq!(frames.next().await.unwrap()[8..], codec::encode(envelope));
            }
        }
    };
    tokio::select! {
        () = converse => {}
        ended = outbox.keep_writing() => panic!("{ended:?}"),
    }
    outbox.open(tokio::io::duplex(100).0, None);
    outbox.put(0, |frame| frame.push(1));
    outbox.flush();
    assert!(outbox.keep_writing().await.is_err(), "the task learns of a sender's error");
}

#[tokio::test]
async fn a_ballot_passes_a_link_that_is_jammed() {
    let rig = Rig::new();
    let (sender, receiver) = (rig.run(0), rig.run(1));
    until_linked(&sender, 1).await;
    let _jam = receiver.unhandled[TrafficClass::Urgent as usize].charge(ENVELOPE_BYTES_MAX).await;
    let kind = RaftKind::ElectionVote(kestrel_replica::ElectionVote {
        candidate: ReplicaId(1),
        end: Default::default(),
    });
    let election_vote = envelope(0, 1, Message::Raft(RaftMessage { term: Term(2), kind }));
    sender.send(&[envelope(0, 1, Message::Pull(Height(1), None)), election_vote.clone()]);
    let mut received = Vec::new();
    while received.is_empty() {
        until(|| receiver.inbox.len() > 0).await;
        received = messages(&receiver).await;
    }
    assert_eq!(received, [election_vote]);
}

#[tokio::test]
async fn neither_a_dead_peer_nor_a_slow_one_costs_unbounded_memory() {
    const MIB: usize = 1 << 20;
    let rig = Rig::new();
    let (sender, slow) = (rig.run(0), rig.run(1));
    until_linked(&sender, 1).await;
    let payload = Bytes::from(vec![0; MIB]);
    while sender.links().all(|link| link.dropped < 50) {
        for to in [1, 2] {
            sender.send(&[envelope(0, to, Message::Snapshot(payload.clone()))]);
        }
        sleep(Duration::from_millis(1)).await;
        let queued = Vec::from_iter(sender.links().map(|link| link.queued_bytes));
        assert!(queued[0] <= outbox::QUEUED_BYTES_MAX + 2 * MIB && queued[1] == 0, "{queued:?}");
        assert!(slow.inbox.len() <= ENVELOPE_BYTES_MAX / MIB + 2);
    }
}

#[tokio::test]
async fn only_a_replica_of_the_cluster_gets_in_and_only_as_itself() {
    let rig = Rig::new();
    let target = rig.run(0);
    let outsider = Authority::generate(CLUSTER).unwrap();
    for (id, certified_as, issuer) in
        [(1, 1, &outsider), (1, 2, &rig.authority), (9, 9, &rig.authority)]
    {
        let before = target.turned_away();
        let intruder = rig.replica(id, certified_as, issuer);
        if let Ok((mut stream, ..)) = intruder.dial(ReplicaId(0), TrafficClass::Urgent).await {
            _ = wire::write(
                &mut stream,
                &frame(0, &envelope(id, 0, Message::Pull(Height(1), None))),
            )
            .await;
        }
        until(|| target.turned_away() > before).await;
    }
    assert_eq!(messages(&target).await, []);
}

#[tokio::test]
async fn a_dialer_takes_no_other_replica_for_the_one_it_wants() {
    let rig = Rig::new();
    let impostor = rig.replica(0, 2, &rig.authority);
    tokio::spawn(impostor.keep_accepting(rig.listener(0), Handle::current()));
    let dialed = rig.replica(1, 1, &rig.authority).dial(ReplicaId(0), TrafficClass::Urgent).await;
    assert!(dialed.unwrap_err().to_string().contains("not valid for name"));
}

#[tokio::test]
async fn a_peer_that_breaks_the_rules_loses_its_link() {
    let rig = Rig::new();
    let (target, peer) = (rig.run(0), rig.replica(1, 1, &rig.authority));
    let honest = envelope(1, 0, Message::Pull(Height(1), None));
    let forged = frame(1, &envelope(2, 0, Message::Pull(Height(1), None)));
    let oversized = (ENVELOPE_BYTES_MAX as u32 + 1).to_le_bytes().to_vec();
    let malformed = [&[10, 0, 0, 0][..], &1u64.to_le_bytes(), &[0xff, 0xff]].concat();
    for offence in [forged, oversized, malformed, vec![2, 0, 0, 0, 0xff, 0xff], frame(2, &honest)] {
        let (mut stream, ..) = peer.dial(ReplicaId(0), TrafficClass::Urgent).await.unwrap();
        wire::write(
            &mut stream,
            &[frame(0, &honest), offence, frame(1, &honest), frame(2, &honest)].concat(),
        )
        .await
        .unwrap();
        _ = stream.read_to_end(&mut Vec::new()).await;
        assert_eq!(messages(&target).await, std::slice::from_ref(&honest));
    }
}

#[tokio::test]
async fn a_newer_release_that_still_speaks_this_wire_version_is_let_in() {
    let greeting = Greeting { replica: ReplicaId(1), traffic_class: TrafficClass::Bulk };
    let mut newer = greeting.encode();
    newer[12] += 1;
    assert_eq!(Greeting::read(&mut &newer[..]).await.unwrap(), (greeting, 7));
}

#[tokio::test]
async fn a_link_to_the_previous_release_carries_its_wire_version() {
    let (greeting, version) =
        Greeting::read(&mut &b"KESTREL\0\x05\0\0\0\x05\0\0\0\x01\0"[..]).await.unwrap();
    assert_eq!((greeting.replica, version), (ReplicaId(1), 5));
}

#[tokio::test]
async fn both_ends_learn_of_an_unknown_wire_version() {
    let rig = Rig::new();
    let (target, peer) = (rig.run(0), rig.replica(1, 1, &rig.authority));
    let mut greeting =
        Greeting { replica: ReplicaId(1), traffic_class: TrafficClass::Urgent }.encode();
    assert_eq!(greeting, b"KESTREL\0\x05\0\0\0\x07\0\0\0\x01\0");
    (greeting[8], greeting[12]) = (98, 99);
    let refusal = Greeting::read(&mut &greeting[..]).await.unwrap_err();
    assert!(matches!(refusal, Broken::NoCommonVersion(theirs) if theirs == (98..=99)));

    let stream = TcpStream::connect(peer.address_of(ReplicaId(0))).await.unwrap();
    let connect = peer.tls.dial_peer.connect(peer_name(CLUSTER, ReplicaId(0)), stream);
    let mut stream = connect.await.unwrap();
    stream.write_all(&greeting).await.unwrap();
    assert_eq!(Greeting::read(&mut stream).await.unwrap().0.replica, ReplicaId(0));
    until(|| target.turned_away() == 1).await;
}

#[tokio::test]
async fn a_link_that_falls_silent_is_dialed_again_and_the_replica_is_told() {
    let rig = Rig::new();
    let (dialer, mute) = (rig.run(0), rig.replica(1, 1, &rig.authority));
    tokio::spawn(rig.listener(1).run(move |stream, _| {
        let mute = mute.clone();
        async move {
            let _held_open = mute.greet(stream).await;
            std::future::pending().await
        }
    }));
    until(|| dialer.inbox.len() >= 2).await;
    let events = dialer.inbox.collect(Duration::ZERO);
    assert!(events.iter().all(|(event, _)| matches!(event, Event::Reconnected(ReplicaId(1)))));
}

/// Dials a path by hand. Says whether the target answered at all, and whether it let the dialer in.
async fn dial_path(dialer: &Peers, target: &Peers, invitation: Invitation) -> (bool, bool) {
    let (path, is_answered) = open_path(dialer, target, invitation).await;
    (is_answered, !path.is_closed())
}

async fn open_path(
    dialer: &Peers,
    target: &Peers,
    invitation: Invitation,
) -> (quic::Connection, bool) {
    let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.connect(target.address_of(target.id)).await.unwrap();
    let (socket, ends) = (Arc::new(socket), (dialer.identity.clone(), target.id));
    let mut path = quic::Connection::dial(socket.clone(), &dialer.tls, ends, invitation).unwrap();
    let (mut packet, mut is_answered) = ([0; 1500], false);
    until(|| {
        while let Ok(length) = socket.try_recv(&mut packet) {
            path.on_packet(Instant::now(), &packet[..length]);
            is_answered = true;
        }
        path.drive(Instant::now());
        path.is_closed()
            || path.estimate().is_some() && target.exchange.lock().is_authenticated(dialer.id)
    })
    .await;
    (path, is_answered)
}

#[tokio::test]
async fn small_datagrams_share_no_packet() {
    let (rig, invitation) = (Rig::new(), [7; 16]);
    let target = rig.run(2);
    target.peers[ReplicaId(0)].invitation.send_replace(Some(invitation));
    until(|| target.peers[ReplicaId(0)].awaited.lock().is_some()).await;
    let (mut path, _) = open_path(&rig.replica(0, 0, &rig.authority), &target, invitation).await;
    let before = path.packets_sent();
    (0..6).for_each(|_| path.send(vec![0; 50].into()));
    path.drive(Instant::now());
    assert!(path.packets_sent() >= before + 6);
}

#[tokio::test]
async fn a_path_takes_both_an_invitation_and_the_invited_replicas_certificate() {
    const INVITATION: Invitation = [7; 16];
    let rig = Rig::new();
    let (target, outsider) = (rig.run(2), Authority::generate(CLUSTER).unwrap());
    target.peers[ReplicaId(0)].invitation.send_replace(Some(INVITATION));
    for (certified_as, issuer, invitation, is_let_in) in [
        (0, &rig.authority, [8; 16], false),
        (0, &outsider, INVITATION, false),
        (1, &rig.authority, INVITATION, false),
        (0, &rig.authority, INVITATION, true),
    ] {
        until(|| target.peers[ReplicaId(0)].awaited.lock().is_some()).await;
        let outcome = dial_path(&rig.replica(0, certified_as, issuer), &target, invitation).await;
        assert_eq!(outcome, (invitation == INVITATION, is_let_in));
    }
}

/// Only datagrams can tell a replica that its own are heard.
#[tokio::test]
async fn paths_come_up_beside_the_links_and_each_signal_arrives_once() {
    let rig = Rig::new();
    let replicas = [rig.run(0), rig.run(1)];
    until_linked(&replicas[0], 1).await;
    until_linked(&replicas[1], 0).await;
    let signal = |from, term| {
        let kind = RaftKind::LeaderPing;
        envelope(from, 1 - from, Message::Raft(RaftMessage { term: Term(term), kind }))
    };
    let mut sent = 0;
    until(|| {
        replicas.iter().for_each(|it| it.send(&[signal(it.id.0, sent)]));
        sent += 1;
        replicas.iter().all(|it| it.links().any(|link| link.has_path))
    })
    .await;
    let mut received = Vec::new();
    while (0..sent).any(|term| !received.contains(&signal(0, term))) {
        received.extend(messages(&replicas[1]).await);
    }
    received.extend(messages(&replicas[1]).await);
    assert_eq!(received.len() as u64, sent);
}

/// A lookup runs on a blocking thread, and the test keeps the only one busy, as a silent name server does.
#[test]
fn a_slow_name_server_only_delays_the_first_link_and_a_dead_one_delays_no_later_link() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let rig = Rig::new();
        let [mut dialer, target] = [0, 1].map(|id| rig.replica(id, id, &rig.authority));
        let address = &mut Arc::get_mut(&mut dialer).unwrap().addresses.fallbacks[ReplicaId(1)];
        *address = address.replace("127.0.0.1", "localhost");
        let pause = || spawn_blocking(|| std::thread::sleep(HANDSHAKE_MAX + HANDSHAKE_MAX / 8));
        let mut first = pause();
        let slow = tokio::spawn(async move {
            loop {
                _ = std::mem::replace(&mut first, pause()).await;
            }
        });
        tokio::spawn(target.clone().keep_accepting(rig.listener(1), Handle::current()));
        tokio::spawn(dialer.clone().run(rig.listener(0), Handle::current()));
        until_linked(&dialer, 1).await;

        slow.abort();
        let ((_alive, end), (stuck, is_stuck)) =
            (std::sync::mpsc::channel::<()>(), tokio::sync::oneshot::channel());
        spawn_blocking(move || (stuck.send(()), end.recv()));
        is_stuck.await.unwrap();
        let links = dialer.inbox.len();
        target.peers[ReplicaId(0)].replaced[TrafficClass::Urgent as usize].notify_waiters();
        until(|| dialer.inbox.len() > links).await;
    });
}

/// The flood's connections reach the head of the strangers' queue and stay there, since they are given
/// no CPU. Once that queue overflows it evicts its oldest, and a stranger in the peer's place is lost.
#[tokio::test]
async fn a_replica_that_has_just_started_keeps_its_peers_out_of_the_strangers_queue() {
    let without_token = async |peer: Arc<Peers>, stream| {
        Ok(peer.tls.dial_peer.connect(peer_name(CLUSTER, ReplicaId(0)), stream).await?)
    };
    dial_in_a_flood([127, 0, 0, 1], without_token).await;
}

#[tokio::test]
async fn a_peer_that_dials_from_an_unlisted_address_keeps_its_place_in_a_flood_from_many() {
    let as_in_a_dial = async |peer: Arc<Peers>, stream| {
        Ok(peer.shake_hands(stream, ReplicaId(0), TrafficClass::Urgent).await?.0)
    };
    dial_in_a_flood([127, 77, 0, 1], as_in_a_dial).await;
}

async fn dial_in_a_flood<F>(from: [u8; 4], shake_hands: impl FnOnce(Arc<Peers>, TcpStream) -> F)
where
    F: Future<Output = Result<tokio_rustls::client::TlsStream<TcpStream>, Broken>> + Send + 'static,
{
    let rig = Rig::new();
    let (socket, limits) = (rig.listeners[0].try_clone().unwrap(), Limits::public(600));
    let port = socket.local_addr().unwrap();
    let listener = Listener::new(socket, limits, 1.0, Default::default());
    let (cpu, target) = (listener.cpu.clone(), rig.replica(0, 0, &rig.authority));
    let busy = cpu.exclusive_turn().await;
    tokio::spawn(target.run(listener, Handle::current()));
    // Its first dial shows that it has found out where its peers are.
    rig.listeners[1].set_nonblocking(true).unwrap();
    until(|| rig.listeners[1].accept().is_ok()).await;
    let flood = async |from: u8| {
        let mut streams = Vec::new();
        for host in 1..=limits.silent as u8 {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 66, from, host], 0).into()).unwrap();
            let mut stream = socket.connect(port).await.unwrap();
            stream.write_u8(0x16).await.unwrap();
            streams.push(stream);
        }
        streams
    };
    let _before = flood(1).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((from, 0).into()).unwrap();
    let stream = socket.connect(port).await.unwrap();
    let handshake = tokio::spawn(shake_hands(rig.replica(1, 1, &rig.authority), stream));
    let mut after = flood(2).await;
    assert!(after[0].read_u8().await.is_err(), "all strangers that came before it are evicted too");
    drop((busy, after));
    handshake.await.unwrap().expect("S8: the peer has lost its place");
}

/// As when it dials from another address than the one that it listens at.
#[tokio::test]
async fn a_peer_that_has_to_wait_among_strangers_outlasts_their_queue() {
    let rig = Rig::new();
    let (dialer, target) = (rig.run(0), rig.replica(1, 1, &rig.authority));
    tokio::spawn(rig.listener(1).run(move |stream, _| {
        let target = target.clone();
        async move {
            sleep(HANDSHAKE_MAX + HANDSHAKE_MAX / 8).await;
            let _held_open = target.greet(stream).await;
            std::future::pending().await
        }
    }));
    until(|| dialer.inbox.len() > 0).await;
}

#[tokio::test]
async fn a_certificate_without_the_signing_key_opens_no_link_in_either_direction() {
    let rig = Rig::new();
    let (target, thief) = (rig.run(0), rig.thief(1));
    assert!(thief.dial(ReplicaId(0), TrafficClass::Urgent).await.is_err());
    until(|| target.turned_away() == 1).await;

    tokio::spawn(rig.thief(2).keep_accepting(rig.listener(2), Handle::current()));
    let dialed = target.dial(ReplicaId(2), TrafficClass::Urgent).await;
    assert!(matches!(dialed, Err(Broken::Unproven(ReplicaId(2)))), "{dialed:?}");
}

/// The thief stands between two replicas. The dialer proves itself to it, and it passes that proof on.
#[tokio::test]
async fn a_proof_is_of_no_use_in_another_session() {
    let rig = Rig::new();
    let (target, dialer) = (rig.run(0), rig.replica(1, 1, &rig.authority));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    *dialer.peers[ReplicaId(0)].found_at.lock() = vec![listener.local_addr().unwrap()];
    tokio::spawn(async move { dialer.dial(ReplicaId(0), TrafficClass::Urgent).await });
    let accepted = rig.thief(0).tls.accept_peer.accept(listener.accept().await.unwrap().0).await;
    let mut opening =
        Greeting { replica: ReplicaId(1), traffic_class: TrafficClass::Urgent }.encode();
    opening.extend([0; size_of::<(u64, [kestrel_types::SessionProof; 2])>()]);
    accepted.unwrap().read_exact(&mut opening).await.unwrap();

    let stream = TcpStream::connect(target.address_of(ReplicaId(0))).await.unwrap();
    let connect = rig.thief(1).tls.dial_peer.connect(peer_name(CLUSTER, ReplicaId(0)), stream);
    let mut stream = connect.await.unwrap();
    wire::write(&mut stream, &opening).await.unwrap();
    until(|| target.turned_away() == 1).await;
}

/// Whoever is on the network sees the invitation, or need only answer.
#[tokio::test]
async fn a_certificate_without_the_signing_key_opens_no_path_at_either_end() {
    let rig = Rig::new();
    let honest = |id| rig.replica(id, id, &rig.authority);
    for (dialer, acceptor, opens) in [
        (honest(0), honest(1), true),
        (honest(0), rig.thief(1), false),
        (rig.thief(0), honest(1), false),
    ] {
        let bind = async || Arc::new(tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let sockets = [bind().await, bind().await];
        for (from, to) in [(0, 1), (1, 0)] {
            sockets[from].connect(sockets[to].local_addr().unwrap()).await.unwrap();
        }
        let ends = (dialer.identity.clone(), acceptor.id);
        let mut near =
            quic::Connection::dial(sockets[0].clone(), &dialer.tls, ends, [7; 16]).unwrap();
        near.drive(Instant::now());
        let mut packet = [0; 1500];
        let length = sockets[1].recv(&mut packet).await.unwrap();
        let ends = (acceptor.identity.clone(), dialer.id);
        let far =
            quic::Connection::accept(sockets[1].clone(), &acceptor.tls, ends, &packet[..length]);
        let (mut paths, mut has_passed) = ([near, far.unwrap()], false);
        until(|| {
            for (path, socket) in paths.iter_mut().zip(&sockets) {
                while let Ok(length) = socket.try_recv(&mut packet) {
                    path.on_packet(Instant::now(), &packet[..length]);
                }
                has_passed |= path.receive().is_some();
                path.send(Bytes::from_static(b"a payment"));
                path.drive(Instant::now());
            }
            has_passed || paths.iter().any(quic::Connection::is_closed)
        })
        .await;
        assert_eq!(has_passed, opens);
    }
}
