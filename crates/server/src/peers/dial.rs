//! The end of a link that dials, and sends messages.

use std::{
    convert::Infallible,
    io, mem,
    net::SocketAddr,
    pin::pin,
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
        let (mut backoff, mut replacement) = (BACKOFF_MIN, None);
        loop {
            self.until_wanted(id, |wanted| wanted == kind).await;
            let seen = peer.seen.notified();
            let dialed = match replacement.take() {
                Some(dialed) => Ok(dialed),
                None => self.dial(id, traffic_class).await,
            };
            let broken = match dialed {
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
                Ok(dialed @ (_, LinkKind::Mesh, _)) => {
                    backoff = BACKOFF_MIN;
                    match self.use_or_replace_link(id, traffic_class, dialed).await {
                        Ok(dialed) => {
                            replacement = Some(dialed);
                            continue;
                        }
                        Err(broken) => broken,
                    }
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
        let segments = &self.peers[id].segments[traffic_class as usize];
        let bytes_max = segments.lock().bytes_max.take();
        for address in addresses {
            let stream = match connect(address, bytes_max).await {
                Ok(stream) => stream,
                Err(broken) => {
                    failure = broken;
                    continue;
                }
            };
            let began = Instant::now();
            match self.shake_hands_in_time(stream, id, traffic_class).await {
                Ok(dialed) => {
                    segments.lock().bytes_max = bytes_max;
                    return Ok(dialed);
                }
                Err(broken) => failure = broken,
            }
            // It has stalled, whichever end gave up first.
            if began.elapsed() >= HANDSHAKE_MAX / 2 {
                segments.lock().shrink(bytes_max.is_some());
            }
        }
        Err(failure)
    }

    /// A connection that is open may be in the queue at the peer's port, and the next would begin at
    /// the back of it. So the wait for a handshake doubles each time that it runs out.
    async fn shake_hands_in_time(
        &self,
        stream: TcpStream,
        id: ReplicaId,
        traffic_class: TrafficClass,
    ) -> Result<Dialed, Broken> {
        let extra = &self.peers[id].extra_timeout[traffic_class as usize];
        let time_limit = HANDSHAKE_MAX + mem::take(&mut *extra.lock());
        timeout(time_limit, self.shake_hands(stream, id, traffic_class)).await.unwrap_or_else(
            |_| {
                *extra.lock() = TIMEOUT_MAX.min(2 * time_limit) - HANDSHAKE_MAX;
                Err(Broken::Silent)
            },
        )
    }

    /// Uses a link of the mesh until it breaks, or until one with full [segments](super::segments) has taken its place.
    /// The peer hangs up the old link only when it takes the new one, so the change costs no handshake's time.
    async fn use_or_replace_link(
        &self,
        id: ReplicaId,
        traffic_class: TrafficClass,
        (stream, kind, proofs): Dialed,
    ) -> Result<Dialed, Broken> {
        let (peer, began) = (&self.peers[id], Instant::now());
        let segments = &peer.segments[traffic_class as usize];
        // Heartbeats fit any segment, and the end of their link would make the peer suspect this replica.
        let is_limited =
            segments.lock().bytes_max.is_some() && traffic_class != TrafficClass::Signal;
        let address = stream.get_ref().0.peer_addr().ok().filter(|_| is_limited);
        let retired = self.until_retired((topology::outgoing, id), kind, &proofs);
        let mut link = pin!(self.use_link(id, traffic_class, stream, retired));
        let broken = loop {
            let Some(address) = address else { break link.await };
            let wait = segments.lock().trial_wait;
            if let Ok(broken) = timeout(wait, &mut link).await {
                break broken;
            }
            segments.lock().on_trial();
            let mut trial = pin!(async {
                self.shake_hands_in_time(connect(address, None).await?, id, traffic_class).await
            });
            let (broken, dialed) = tokio::select! {
                broken = &mut link => (Some(broken), trial.await),
                dialed = &mut trial => (None, dialed),
            };
            match (dialed, broken) {
                (Ok(dialed), broken) => {
                    if broken.is_none() {
                        link.await;
                    }
                    segments.lock().bytes_max = None;
                    tracing::info!(
                        peer = id.0,
                        ?traffic_class,
                        "link reopened with full TCP segments"
                    );
                    return Ok(dialed);
                }
                (Err(_), Some(broken)) => break broken,
                (Err(_), None) => {}
            }
        };
        let is_there = peer.outboxes.iter().any(|it| it.queued_bytes().is_some());
        let mut segments = segments.lock();
        segments.on_link_ended(began.elapsed());
        let was_limited = segments.bytes_max.is_some();
        segments.shrink(was_limited && is_there);
        Err(broken)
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
        if let Some(bytes) = self.peers[id].segments[traffic_class as usize].lock().bytes_max {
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

async fn connect(address: SocketAddr, segment_bytes_max: Option<u32>) -> Result<TcpStream, Broken> {
    let connected = timeout(HANDSHAKE_MAX, tcp::connect(address, segment_bytes_max)).await;
    Ok(connected.map_err(|_| Broken::Silent)??)
}
