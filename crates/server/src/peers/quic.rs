//! One QUIC connection that carries only datagrams (RFC 9221), on a UDP socket of its own.
//!
//! QUIC gives mutual authentication with the replicas' certificates, encryption, protection against
//! replay, and the measurements and pacing for congestion control. It is driven through
//! `quinn-proto` by whichever thread has something to send, so that no task must be woken for that.
//!
//! As on a link, each end must also prove its signing key. It sends a [`SessionProof`] on a stream, the
//! only one that it may open, and no datagram passes until the other's has been checked.

use std::{
    any::Any,
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kestrel_net::{
    identity::Identity,
    tls::{Tls, peer_name},
};
use kestrel_transport::{Estimate, Window};
use kestrel_types::{ReplicaId, SESSION_LABEL, Session, SessionProof};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionHandle, ConnectionId, DatagramEvent, Dir, Endpoint,
    Event, RttEstimator, ServerConfig, Side, StreamId, TransportConfig,
    congestion::{Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::{client::verify_server_name, pki_types::*, server::ParsedCertificate};
use socket2::SockRef;
use tokio::net::UdpSocket;

use super::wire::SILENCE_MAX;

/// The first packet of a connection must name this as its destination. It comes from the keys of a
/// stream between the same two replicas, so no stranger can make a replica begin a handshake.
pub(super) type Invitation = [u8; 16];

/// Longer than the time between heartbeats, so that QUIC's acknowledgements ride on those.
const ACK_DELAY_MAX: Duration = Duration::from_millis(40);
const PACKETS_FOR_AN_ACK: u32 = 32;
/// Datagrams, which come to about a megabyte.
const UNSENT_MAX: usize = 1024;
const ROUND_TRIP_AT_FIRST: Duration = Duration::from_millis(100);

/// The invitation that a packet shows, if it has a long header (RFC 8999) with an id of that length.
pub(super) fn invitation_in(packet: &[u8]) -> Option<&Invitation> {
    match packet {
        [0x80..=0xff, _, _, _, _, 16, rest @ ..] => rest.first_chunk(),
        _ => None,
    }
}

pub(super) struct Connection {
    /// Connected to `remote`.
    socket: Arc<UdpSocket>,
    remote: SocketAddr,
    identity: Arc<Identity>,
    /// Who the other end must be.
    peer: ReplicaId,
    /// Set while its proof is awaited, after the handshake has shown its certificate.
    session: Option<Session>,
    /// As much of its proof as has come.
    proof: Vec<u8>,
    is_authenticated: bool,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    quic: quinn_proto::Connection,
    scratch: Vec<u8>,
    /// QUIC would put several small datagrams into one packet. A shard would then be lost together with its parity,
    /// and two lost packets would look like an outage. So they wait here, and it is given one at a time.
    unsent: VecDeque<Bytes>,
    /// The room in its own queue while that is empty.
    room_when_empty: usize,
}

impl Connection {
    pub(super) fn dial(
        socket: Arc<UdpSocket>,
        tls: &Tls,
        (identity, peer): (Arc<Identity>, ReplicaId),
        invitation: Invitation,
    ) -> io::Result<Self> {
        let crypto = QuicClientConfig::try_from(tls.dial_peer.config().clone());
        let mut config = ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
        config.transport_config(transport_config());
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&invitation)));
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let name = peer_name(identity.cluster, peer);
        let connected =
            endpoint.connect(Instant::now(), config, socket.peer_addr()?, &name.to_str());
        Ok(Self::new(socket, (identity, peer), endpoint, connected.map_err(io::Error::other)?))
    }

    pub(super) fn accept(
        socket: Arc<UdpSocket>,
        tls: &Tls,
        (identity, peer): (Arc<Identity>, ReplicaId),
        first_packet: &[u8],
    ) -> io::Result<Self> {
        let crypto = QuicServerConfig::try_from(tls.accept_peer.config().clone());
        let mut config = ServerConfig::with_crypto(Arc::new(crypto.map_err(io::Error::other)?));
        config.transport_config(transport_config()).migration(false);
        let mut endpoint = Endpoint::new(Arc::default(), Some(Arc::new(config)), false, None);
        let (now, remote, unsent) = (Instant::now(), socket.peer_addr()?, &mut Vec::new());
        let event = endpoint.handle(now, remote, None, None, first_packet.into(), unsent);
        let Some(DatagramEvent::NewConnection(incoming)) = event else {
            return Err(io::Error::other("the packet opens no connection"));
        };
        let accepted = endpoint.accept(incoming, now, unsent, None);
        endpoint.set_server_config(None);
        Ok(Self::new(
            socket,
            (identity, peer),
            endpoint,
            accepted.map_err(|it| io::Error::other(it.cause))?,
        ))
    }

    fn new(
        socket: Arc<UdpSocket>,
        (identity, peer): (Arc<Identity>, ReplicaId),
        endpoint: Endpoint,
        (handle, mut quic): (ConnectionHandle, quinn_proto::Connection),
    ) -> Self {
        let (remote, scratch) = (quic.remote_address(), Vec::new());
        let (session, proof, is_authenticated) = (None, Vec::new(), false);
        Self {
            socket,
            remote,
            identity,
            peer,
            session,
            proof,
            is_authenticated,
            endpoint,
            handle,
            unsent: VecDeque::new(),
            room_when_empty: quic.datagrams().send_buffer_space(),
            quic,
            scratch,
        }
    }

    /// Every genuine packet adds at least one to this, but for a few in a connection's life.
    pub(super) fn frames_received(&self) -> u64 {
        let frames = self.quic.stats().frame_rx;
        frames.datagram + frames.acks + frames.ping
    }

    #[cfg(test)]
    pub(super) fn packets_sent(&self) -> u64 {
        self.quic.stats().udp_tx.datagrams
    }

    /// Takes any bytes that came to the socket.
    pub(super) fn on_packet(&mut self, now: Instant, packet: &[u8]) {
        let Self { endpoint, remote, scratch, .. } = self;
        scratch.clear();
        let event = endpoint.handle(now, *remote, None, None, packet.into(), scratch);
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            self.quic.handle_event(event);
        }
        while let Some(event) = self.quic.poll() {
            if matches!(event, Event::Connected) {
                self.session = self.has_right_name().then(|| self.send_proof()).flatten();
                if self.session.is_none() {
                    self.quic.close(now, 0u8.into(), Bytes::new());
                }
            }
        }
        if let Some(session) = self.session
            && let Some(proof) = self.read_proof()
        {
            self.session = None;
            self.is_authenticated =
                session.is_proven(&self.identity.membership().keys, self.peer, &proof);
            if !self.is_authenticated {
                self.quic.close(now, 0u8.into(), Bytes::new());
            }
        }
    }

    fn send_proof(&mut self) -> Option<Session> {
        let mut session = Session([0; _]);
        self.quic
            .crypto_session()
            .export_keying_material(&mut session.0, SESSION_LABEL, &[])
            .ok()?;
        let (stream, proof) = (self.quic.streams().open(Dir::Uni)?, self.identity.prove(&session));
        (self.quic.send_stream(stream).write(&proof) == Ok(proof.len())).then_some(session)
    }

    /// The other end's proof, once all of it has come.
    fn read_proof(&mut self) -> Option<SessionProof> {
        let theirs: Side = !self.quic.side();
        let mut stream = self.quic.recv_stream(StreamId::new(theirs, Dir::Uni, 0));
        let mut chunks = stream.read(true).ok()?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            self.proof.extend_from_slice(&chunk.bytes);
        }
        _ = chunks.finalize();
        self.proof.first_chunk().copied()
    }

    /// TLS has verified the chain, which members' certificates and other replicas' have too.
    fn has_right_name(&self) -> bool {
        let identity = self.quic.crypto_session().peer_identity();
        let chain = identity.and_then(|it| it.downcast::<Vec<CertificateDer<'static>>>().ok());
        let own = chain.as_ref().and_then(|it| ParsedCertificate::try_from(it.first()?).ok());
        let name = peer_name(self.identity.cluster, self.peer);
        own.is_some_and(|own| verify_server_name(&own, &name).is_ok())
    }

    pub(super) fn receive(&mut self) -> Option<Bytes> {
        self.is_authenticated.then(|| self.quic.datagrams().recv())?
    }

    /// Queues a datagram until the next [`drive`](Self::drive). A full queue drops its oldest.
    pub(super) fn send(&mut self, datagram: Bytes) {
        if self.is_authenticated {
            if self.unsent.len() == UNSENT_MAX {
                self.unsent.pop_front();
            }
            self.unsent.push_back(datagram);
        }
    }

    /// Runs the timers that are due and sends what it can. Returns when it must next be called.
    pub(super) fn drive(&mut self, now: Instant) -> Option<Instant> {
        if self.quic.poll_timeout().is_some_and(|due| due <= now) {
            self.quic.handle_timeout(now);
        }
        while let Some(event) = self.quic.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(self.handle, event) {
                self.quic.handle_event(answer);
            }
        }
        loop {
            if self.quic.datagrams().send_buffer_space() == self.room_when_empty
                && let Some(datagram) = self.unsent.pop_front()
            {
                _ = self.quic.datagrams().send(datagram, true);
            }
            self.scratch.clear();
            let Some(packet) = self.quic.poll_transmit(now, 1, &mut self.scratch) else { break };
            // A packet that the kernel does not take is lost like any other.
            _ = SockRef::from(&*self.socket).send(&self.scratch[..packet.size]);
        }
        self.quic.poll_timeout()
    }

    /// `None` unless it can carry datagrams.
    pub(super) fn estimate(&self) -> Option<Estimate> {
        let (round_trip, window_bytes) = (self.quic.rtt(), self.quic.congestion_state().window());
        (self.is_authenticated && !self.is_closed())
            .then_some(Estimate { round_trip, window_bytes })
    }

    pub(super) fn is_closed(&self) -> bool {
        self.quic.is_closed()
    }
}

fn transport_config() -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.max_ack_delay(Some(ACK_DELAY_MAX)).ack_eliciting_threshold(PACKETS_FOR_AN_ACK.into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(1u8.into())
        .stream_receive_window((size_of::<SessionProof>() as u8).into())
        .max_idle_timeout(SILENCE_MAX.try_into().ok())
        .initial_rtt(ROUND_TRIP_AT_FIRST)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(Congestion::new(Instant::now())));
    Arc::new(config)
}

/// Our [`Window`], as quinn asks for it.
#[derive(Clone)]
struct Congestion {
    process_clock: Instant,
    window: Window,
}

impl Congestion {
    fn new(process_clock: Instant) -> Self {
        Self { process_clock, window: Window::default() }
    }
}

impl ControllerFactory for Congestion {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::new(now))
    }
}

impl Controller for Congestion {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.window.on_ack(now - self.process_clock, sent - self.process_clock, bytes, rtt.get());
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_persistent: bool, lost: u64) {
        self.window.on_loss(lost);
        if is_persistent {
            self.window.on_persistent_loss();
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window.bytes()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        Window::default().bytes()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
