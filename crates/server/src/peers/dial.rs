//! The end of a link that dials, and sends messages.

use std::{
    convert::Infallible,
    io, mem,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kestrel_net::{
    identity::session,
    listener::{KnownAddresses, Proof},
    tcp,
    tls::peer_name,
    usage::Party,
};
use kestrel_replica::Event;
use kestrel_transport::LinkKey;
use kestrel_types::{Epoch, ReplicaId};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    net::{TcpStream, lookup_host},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::client::TlsStream;

use super::{
    HANDSHAKE_MAX, Peers,
    handshake::{self, Proofs},
    topology::{self, LinkKind},
    wire::{self, Broken, Frames, Greeting, TrafficClass},
};

const BACKOFF_MIN: Duration = Duration::from_millis(10);
const UNLISTED_BACKOFF: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_millis(250);
/// Longer than a full queue of the costliest handshakes takes at the peer's port.
const TIMEOUT_MAX: Duration = Duration::from_secs(16);
const REPORT_BYTES_MAX: usize = 64 << 10;
/// Segments of this size fit the packets of 1,280 bytes that IPv6 guarantees, and so nearly any tunnel.
const SMALL_SEGMENT_BYTES: u32 = 1200;
/// These fit the 576 bytes that IPv4 guarantees.
const LEAST_SEGMENT_BYTES: u32 = 536;

type Dialed = (TlsStream<TcpStream>, LinkKind, Proofs);

impl Peers {
    /// Keeps a link of this kind up whenever the roster calls for one.
    pub(super) async fn keep_dialing(
        self: Arc<Self>,
        id: ReplicaId,
        traffic_class: TrafficClass,
        kind: LinkKind,
    ) {
        let peer = &self.peers[id];
        let mut backoff = BACKOFF_MIN;
        loop {
            self.until_wanted(id, |wanted| wanted == kind).await;
            let seen = peer.seen.notified();
            let broken = match self.dial(id, traffic_class).await {
                Ok((_, made, _)) if made != kind => continue,
                Ok((stream, LinkKind::Observer, proofs)) => {
                    backoff = BACKOFF_MIN;
                    self.note_trouble(id, traffic_class, None);
                    let retired = self.until_retired((topology::outgoing, id), kind, &proofs);
                    let greeting = Greeting { replica: id, traffic_class };
                    self.use_observer_link(stream, greeting, true, retired).await
                }
                Err(Broken::Closed) if kind == LinkKind::Observer => {
                    // Each attempt costs the voter a handshake.
                    backoff = UNLISTED_BACKOFF;
                    Broken::Unlisted
                }
                Ok((stream, LinkKind::Mesh, proofs)) => {
                    backoff = BACKOFF_MIN;
                    let retired = self.until_retired((topology::outgoing, id), kind, &proofs);
                    let broken = self.use_link(id, traffic_class, stream, retired).await;
                    let tried = *peer.segment_bytes_max[traffic_class as usize].lock();
                    let is_there = peer.outboxes.iter().any(|it| it.queued_bytes().is_some());
                    self.use_smaller_segments(id, traffic_class, tried.is_some() && is_there);
                    broken
                }
                Err(broken) => broken,
            };
            let known = self.identity.membership();
            if topology::outgoing(&known, self.id, id).is_none_or(|(wanted, _)| wanted != kind) {
                if traffic_class == TrafficClass::Urgent && matches!(broken, Broken::Removed) {
                    let (address, why) = (self.address_of(id), broken.to_string());
                    tracing::info!(peer = id.0, address, ?kind, why, "link closed");
                }
                continue;
            }
            self.note_trouble(id, traffic_class, Some(broken.to_string()));
            peer.lookup_wanted.notify_one();
            sleep(BACKOFF_MIN).await;
            _ = timeout(backoff, seen).await;
            backoff = BACKOFF_MAX.min(backoff * 2);
        }
    }

    /// Looks the peer's name up again whenever a link to it fails, so a peer can move by a change in
    /// DNS alone. Dials use the last answer meanwhile, and so do not wait for a name server that is down.
    ///
    /// The addresses become `known` at the peer port, so that the peer's first link does not wait
    /// behind a flood of strangers.
    pub(super) async fn keep_looking_up(self: Arc<Self>, id: ReplicaId, known: KnownAddresses) {
        loop {
            self.until_wanted(id, |_| true).await;
            match self.look_up(id).await {
                Ok(found) => found.iter().map(SocketAddr::ip).for_each(|address| {
                    known.add(address, Proof { party: Party::Address(address), revocation: None });
                }),
                Err(why) => tracing::debug!(peer = id.0, %why, "cannot look up a peer's name"),
            }
            self.peers[id].lookup_wanted.notified().await;
        }
    }

    /// The observers whose peer port takes no connection from here. They would be of no use as voters.
    pub(crate) async fn unreachable_observers(&self) -> Vec<ReplicaId> {
        let fails = async |id| {
            let connects = async |it| {
                matches!(timeout(HANDSHAKE_MAX, TcpStream::connect(it)).await, Ok(Ok(_)))
            };
            let dials = self.look_up(id).await.unwrap_or_default().into_iter().map(connects);
            let mut dials = futures_util::stream::FuturesUnordered::from_iter(dials);
            (!futures_util::StreamExt::any(&mut dials, std::future::ready).await).then_some(id)
        };
        let observers = self.identity.membership().roster.observers().without(self.id);
        futures_util::future::join_all(observers.iter().map(fails))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// The resolver has its own time limits. It may wait for several name servers in turn.
    async fn look_up(&self, id: ReplicaId) -> io::Result<Vec<SocketAddr>> {
        let peer = &self.peers[id];
        let found = Vec::from_iter(lookup_host(self.address_of(id)).await?);
        peer.found_at.lock().clone_from(&found);
        Ok(found)
    }

    /// Each of the peer's addresses has its own time limit, so a dead one does not hide the next.
    pub(super) async fn dial(
        &self,
        id: ReplicaId,
        traffic_class: TrafficClass,
    ) -> Result<Dialed, Broken> {
        let known = self.peers[id].found_at.lock().clone();
        let addresses = if known.is_empty() { self.look_up(id).await? } else { known };
        let mut failure = Broken::Io(io::Error::other("the name has no address"));
        // A peer that takes no connection is down or cut off, which explains the last failure too.
        let segment_bytes_max =
            self.peers[id].segment_bytes_max[traffic_class as usize].lock().take();
        for address in addresses {
            match self.dial_at(address, segment_bytes_max, id, traffic_class).await {
                Ok(stream) => return Ok(stream),
                Err(broken) => failure = broken,
            }
        }
        Err(failure)
    }

    /// A connection that is open may be in the queue at the peer's port, and the next would begin at
    /// the back of it. So the wait for a handshake doubles each time that it runs out.
    async fn dial_at(
        &self,
        address: SocketAddr,
        segment_bytes_max: Option<u32>,
        id: ReplicaId,
        traffic_class: TrafficClass,
    ) -> Result<Dialed, Broken> {
        let connected = timeout(HANDSHAKE_MAX, tcp::connect(address, segment_bytes_max)).await;
        let stream = connected.map_err(|_| Broken::Silent)??;
        let extra = &self.peers[id].extra_timeout[traffic_class as usize];
        let time_limit = HANDSHAKE_MAX + mem::take(&mut *extra.lock());
        let began = Instant::now();
        let greeted = timeout(time_limit, self.shake_hands(stream, id, traffic_class))
            .await
            .unwrap_or_else(|_| {
                *extra.lock() = TIMEOUT_MAX.min(2 * time_limit) - HANDSHAKE_MAX;
                Err(Broken::Silent)
            });
        if greeted.is_ok() {
            *self.peers[id].segment_bytes_max[traffic_class as usize].lock() = segment_bytes_max;
        } else if began.elapsed() >= HANDSHAKE_MAX / 2 {
            // It has stalled, whichever end gave up first.
            self.use_smaller_segments(id, traffic_class, segment_bytes_max.is_some());
        }
        greeted
    }

    /// A link has broken, or its handshake has stalled. The path may be dropping large packets without a
    /// word (a path-MTU black hole), so the next dial limits their size. A wrong guess costs little at
    /// first. The least size costs more. It is for a handshake that stalls all the same, and for a limited
    /// link that breaks while another lane shows that the peer is there.
    fn use_smaller_segments(&self, id: ReplicaId, traffic_class: TrafficClass, is_least_due: bool) {
        let bytes = if is_least_due { LEAST_SEGMENT_BYTES } else { SMALL_SEGMENT_BYTES };
        *self.peers[id].segment_bytes_max[traffic_class as usize].lock() = Some(bytes);
    }

    pub(super) async fn shake_hands(
        &self,
        stream: TcpStream,
        id: ReplicaId,
        traffic_class: TrafficClass,
    ) -> Result<Dialed, Broken> {
        let token = topology::outgoing(&self.identity.membership(), self.id, id)
            .map(|(_, key)| self.identity.token(key, id).protocol_name());
        let tls = self.tls.dial_peer.with_alpn(Vec::from_iter(token));
        let mut stream = tls.connect(peer_name(self.cluster, id), stream).await?;
        let (session, known) = (session(stream.get_ref().1), self.identity.membership());
        let greeting = Greeting { replica: self.id, traffic_class }.encode();
        let (epoch, proofs) = (known.epoch(), Proofs::make(&self.identity, &session));
        wire::write(&mut stream, &[&greeting[..], &epoch.0.to_le_bytes(), &proofs].concat())
            .await?;
        let (Greeting { replica, .. }, version) = Greeting::read(&mut stream).await?;
        if replica != id {
            return Err(Broken::Impostor(replica));
        }
        let theirs = Epoch(stream.read_u64_le().await?);
        handshake::agree(&mut stream, &self.identity, (epoch, theirs)).await?;
        let proofs = Proofs::read(&mut stream, &session, id).await?;
        let (kind, key) = topology::outgoing(&known, self.id, id).ok_or(Broken::Removed)?;
        proofs.show(&self.identity, Some(key)).then_some(()).ok_or(Broken::Unproven(id))?;
        self.peers[id].wire_version.store(version, Ordering::Relaxed);
        Ok((stream, kind, proofs))
    }

    async fn use_link(
        &self,
        id: ReplicaId,
        traffic_class: TrafficClass,
        stream: TlsStream<TcpStream>,
        retired: impl Future<Output = Broken>,
    ) -> Broken {
        self.exchange.lock().add_peer(id);
        let socket = match SockRef::from(stream.get_ref().0).try_clone() {
            Ok(socket) => socket,
            Err(error) => return error.into(),
        };
        let (outbox, key) = (self.outbox(id, traffic_class), wire::link_key(stream.get_ref().1));
        if traffic_class == TrafficClass::Urgent {
            *self.peers[id].resolved.lock() = stream.get_ref().0.peer_addr().ok();
        }
        let (reader, writer) = tokio::io::split(stream);
        outbox.open(writer, self.bulk_limiter.pace(traffic_class));
        self.set_outbound(id, traffic_class, Some(key));
        self.note_trouble(id, traffic_class, None);
        if let Some(bytes) = *self.peers[id].segment_bytes_max[traffic_class as usize].lock() {
            tracing::info!(
                peer = id.0,
                ?traffic_class,
                bytes,
                "link reopened with small TCP segments"
            );
        }
        if traffic_class == TrafficClass::Urgent {
            self.inbox.tell(Event::Reconnected(id), None);
        }
        let Err(broken) = tokio::select! {
            biased;
            removed = retired => Err(removed),
            ended = outbox.keep_writing() => ended.map_err(Broken::from),
            ended = self.read_reports(id, reader) => ended,
            // Bulk fills its link, and so is what BBR's pauses are for.
            never = tcp::keep_renewing(socket), if traffic_class != TrafficClass::Bulk => match never {},
        };
        self.set_outbound(id, traffic_class, None);
        outbox.close();
        if traffic_class == TrafficClass::Urgent {
            *self.peers[id].report.lock() = None;
        }
        broken
    }

    fn set_outbound(&self, id: ReplicaId, traffic_class: TrafficClass, key: Option<LinkKey>) {
        if let Some(class) = traffic_class.class() {
            self.exchange.lock().transport.set_outbound(id, class, key);
        }
        if traffic_class == TrafficClass::Urgent && self.id < id {
            self.peers[id].invitation.send_replace(key.map(|key| key.id()));
        }
    }

    async fn read_reports(
        &self,
        id: ReplicaId,
        reader: impl AsyncRead + Unpin,
    ) -> Result<Infallible, Broken> {
        let mut frames = Frames::new(reader, REPORT_BYTES_MAX);
        loop {
            // The protocol does not depend on reports. One from another release is no reason to
            // drop the link.
            if let Ok(report) = serde_json::from_slice(&frames.next().await?) {
                self.file_report(id, report);
            }
        }
    }

    /// Logs a change in the urgent link's state, but not each failed attempt.
    fn note_trouble(&self, id: ReplicaId, traffic_class: TrafficClass, trouble: Option<String>) {
        let peer = &self.peers[id];
        let mut known = peer.trouble.lock();
        if traffic_class != TrafficClass::Urgent || (trouble.is_some() && *known == trouble) {
            return;
        }
        let address = self.address_of(id);
        match &trouble {
            Some(why) => tracing::warn!(peer = id.0, address, why, "link down"),
            None => tracing::info!(peer = id.0, address, "link up"),
        }
        *known = trouble;
    }
}
