//! A network that loses packets, with the production [`Transport`] at each site.
//!
//! Its carriers are stand-ins. A stream has no congestion control, and delivers everything in order,
//! a round trip later for each loss. A path delivers each datagram on time or not at all, and tells
//! the production [`Window`] of its fate a round trip later.

use std::time::Duration;

use kestrel_replica::{Envelope, Event};
use kestrel_transport::{Class, Estimate, LinkKey, Output, Transport, Window};
use kestrel_types::{ReplicaId, ReplicaSet};
use kestrel_wan::{Loss, LossProcess};

use super::{Cluster, Setup, host::Happening};
use crate::{event_queue::Moment, rng::ms};

const SEGMENT_BYTES: usize = 1448;
/// What IP and the carrier add to a packet.
const HEADER_BYTES: usize = 60;
/// The later packets that show TCP a loss take about this long to follow.
const LOSS_DETECTION: Duration = ms(6);

/// What a network of packets is like.
#[derive(Clone, Copy, Debug)]
pub struct Packets {
    /// On each path.
    pub loss: Loss,
    /// Whether datagrams pass.
    pub has_udp: bool,
    /// What each replica is told that its site can send.
    pub uplink_bytes_per_second: u64,
}

/// One site's end of the network.
pub(super) struct Host {
    transport: Transport,
    /// Only the newest [`Happening::Transmit`] counts.
    due: Option<Moment>,
    /// By receiver.
    losses: Vec<LossProcess>,
    /// By receiver, with the smoothed round trip.
    windows: Vec<(Window, Duration)>,
    /// By receiver and class: when the last message on that stream arrives.
    stream_ends: Vec<[Moment; 2]>,
    stream_bytes: u64,
}

/// What QUIC would learn of a datagram.
pub(super) struct Fate {
    to: ReplicaId,
    sent: Moment,
    bytes: u64,
    is_lost: bool,
}

/// Nobody here forges anything, so one key does for all streams.
fn key() -> LinkKey {
    LinkKey::new([0; 32])
}

impl Host {
    pub(super) fn new(site: usize, Setup { delays, .. }: &Setup, packets: Packets) -> Self {
        let (id, sites) = (ReplicaId(site as u8), delays.sites());
        let mut transport =
            Transport::new(id, ReplicaSet::first(sites), packets.uplink_bytes_per_second);
        let round_trip = |other| delays.one_way(site, other) + delays.one_way(other, site);
        let windows = Vec::from_iter((0..sites).map(|it| (Window::default(), round_trip(it))));
        for other in (0..sites).filter(|&other| other != site) {
            let peer = ReplicaId(other as u8);
            for class in [Class::Ordered, Class::Signal] {
                transport.set_outbound(peer, class, Some(key()));
                transport.open_inbound(peer, class, key());
            }
            let (window, round_trip) = &windows[other];
            let estimate = Estimate { round_trip: *round_trip, window_bytes: window.bytes() };
            transport.set_path(peer, packets.has_udp.then_some(estimate));
        }
        let losses = vec![LossProcess::new(packets.loss); sites];
        Self {
            transport,
            due: None,
            losses,
            windows,
            stream_bytes: 0,
            stream_ends: vec![Default::default(); sites],
        }
    }
}

impl Cluster {
    /// The bytes of blocks, batches and votes that the streams have carried, at all sites.
    pub fn stream_bytes(&self) -> u64 {
        self.hosts.iter().map(|host| host.stream_bytes).sum()
    }

    /// Gives the transport a message, which leaves with the others of this moment.
    pub(super) fn send_in_packets(&mut self, site: usize, envelope: &Envelope) {
        let class = if envelope.message.is_signal() { Class::Signal } else { Class::Ordered };
        let (to, message) = (envelope.route.to.replica, envelope.encode().into());
        self.hosts[site].transport.send(self.now, to, class, message);
        self.transmit_by(site, Some(self.now));
    }

    pub(super) fn transmit(&mut self, site: usize) {
        if self.hosts[site].due.take_if(|due| *due == self.now).is_some() {
            for output in self.hosts[site].transport.poll(self.now) {
                self.carry_packets(site, output);
            }
            self.transmit_by(site, self.hosts[site].transport.deadline());
        }
    }

    pub(super) fn receive_packets(&mut self, site: usize, from: ReplicaId, output: Output) {
        let (transport, mut deliveries) = (&mut self.hosts[site].transport, Vec::new());
        match output {
            Output::Stream { class, number, message, .. } => transport
                .on_stream((from, class, &key()), number, message, &mut deliveries)
                .expect("a stream skips only what has arrived"),
            Output::Datagram { bytes, .. } => {
                transport.on_datagram(self.now, from, &bytes, |_| true, &mut deliveries);
            }
        }
        self.transmit_by(site, self.hosts[site].transport.deadline());
        for delivery in deliveries {
            let envelope = Envelope::decode(&delivery.message).expect("it is as it was sent");
            self.tell(site, Event::Message(envelope));
        }
    }

    pub(super) fn learn_fate(&mut self, site: usize, Fate { to, sent, bytes, is_lost }: Fate) {
        let Host { transport, windows, .. } = &mut self.hosts[site];
        let (window, round_trip) = &mut windows[to.index()];
        if is_lost {
            return window.on_loss(bytes);
        }
        *round_trip = (*round_trip * 7 + (self.now - sent)) / 8;
        window.on_ack(self.now, sent, bytes, *round_trip);
        transport
            .set_path(to, Some(Estimate { round_trip: *round_trip, window_bytes: window.bytes() }));
    }

    fn transmit_by(&mut self, site: usize, deadline: Option<Moment>) {
        let (due, deadline) = (&mut self.hosts[site].due, deadline.map(|it| it.max(self.now)));
        if let Some(deadline) = deadline.filter(|it| due.is_none_or(|due| *it < due)) {
            *due = Some(deadline);
            self.event_queue.at(deadline, Happening::Transmit(site));
        }
    }

    fn carry_packets(&mut self, from: usize, output: Output) {
        let (Output::Stream { to, message: bytes, .. } | Output::Datagram { to, bytes }) = &output;
        let (to, packets) = (to.index(), bytes.len().div_ceil(SEGMENT_BYTES));
        let bytes = bytes.len() + packets * HEADER_BYTES;
        let sent = self.sites[from].send(self.now, bytes);
        let Host { losses, stream_ends, stream_bytes, .. } = &mut self.hosts[from];
        let is_lost = (0..packets).any(|_| losses[to].loses(sent, || self.rng.fraction()));
        let (there, back) =
            (self.setup.delays.one_way(from, to), self.setup.delays.one_way(to, from));
        let there = there + self.sites[to].jam;
        let arrival = match output {
            Output::Datagram { to, .. } => {
                let fate = Fate { to, sent: self.now, bytes: bytes as u64, is_lost };
                self.event_queue.at(sent + there + back, Happening::Fate(from, fate));
                if is_lost {
                    return;
                }
                sent + there
            }
            Output::Stream { class, .. } => {
                *stream_bytes += if class == Class::Ordered { bytes as u64 } else { 0 };
                let repair = (there + back + LOSS_DETECTION) * u32::from(is_lost);
                let end = &mut stream_ends[to][class as usize];
                *end = (sent + there + repair).max(*end);
                *end
            }
        };
        self.event_queue.at(arrival, Happening::Packets(to, ReplicaId(from as u8), output));
    }
}
