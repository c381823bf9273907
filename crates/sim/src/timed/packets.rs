//! A network that loses packets, with the production [`Transport`] at each site.
//!
//! Its carriers are stand-ins with no congestion control. A stream delivers everything in order, a
//! round trip later for each loss. A path delivers each datagram on time or not at all.

use std::time::Duration;

use kestrel_replica::{Envelope, Event};
use kestrel_transport::{Class, Estimate, LinkKey, Output, Transport};
use kestrel_types::{ReplicaId, codec};
use kestrel_wan::{Loss, LossProcess};

use super::{Cluster, Setup, host::Happening};
use crate::{agenda::Moment, dice::ms};

const SEGMENT_BYTES: usize = 1448;
/// What IP and the carrier add to a packet.
const HEADER_BYTES: usize = 60;
/// The later packets that show TCP a loss take about this long to follow.
const LOSS_DETECTION: Duration = ms(6);
const WINDOW_BYTES: u64 = 2 << 20;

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
    /// By receiver and class: when the last message on that stream arrives.
    stream_ends: Vec<[Moment; 2]>,
}

/// Nobody here forges anything, so one key does for all streams.
fn key() -> LinkKey {
    LinkKey::new([0; 32])
}

impl Host {
    pub(super) fn new(site: usize, Setup { delays, .. }: &Setup, packets: Packets) -> Self {
        let (id, sites) = (ReplicaId(site as u8), delays.sites());
        let mut transport = Transport::new(id, sites, packets.uplink_bytes_per_second);
        for other in (0..sites).filter(|&other| other != site) {
            let peer = ReplicaId(other as u8);
            for class in [Class::Ordered, Class::Signal] {
                transport.set_outbound(peer, class, Some(key()));
                transport.open_inbound(peer, class, key());
            }
            let round_trip = delays.one_way(site, other) + delays.one_way(other, site);
            let estimate = Estimate { round_trip, window_bytes: WINDOW_BYTES };
            transport.set_path(peer, packets.has_udp.then_some(estimate));
        }
        let losses = vec![LossProcess::new(packets.loss); sites];
        Self { transport, due: None, losses, stream_ends: vec![Default::default(); sites] }
    }
}

impl Cluster {
    /// Gives the transport a message, which leaves with the others of this moment.
    pub(super) fn send_in_packets(&mut self, site: usize, envelope: &Envelope) {
        let class = if envelope.message.is_signal() { Class::Signal } else { Class::Ordered };
        let (to, message) = (envelope.route.to.replica, codec::encode(envelope).into());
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
            let envelope = codec::decode(&delivery.message).expect("it is as it was sent");
            self.tell(site, Event::Message(envelope));
        }
    }

    fn transmit_by(&mut self, site: usize, deadline: Option<Moment>) {
        let (due, deadline) = (&mut self.hosts[site].due, deadline.map(|it| it.max(self.now)));
        if let Some(deadline) = deadline.filter(|it| due.is_none_or(|due| *it < due)) {
            *due = Some(deadline);
            self.agenda.at(deadline, Happening::Transmit(site));
        }
    }

    fn carry_packets(&mut self, from: usize, output: Output) {
        let (Output::Stream { to, message: bytes, .. } | Output::Datagram { to, bytes }) = &output;
        let (to, packets) = (to.index(), bytes.len().div_ceil(SEGMENT_BYTES));
        let sent = self.sites[from].send(self.now, bytes.len() + packets * HEADER_BYTES);
        let Host { losses, stream_ends, .. } = &mut self.hosts[from];
        let is_lost = (0..packets).any(|_| losses[to].loses(sent, || self.dice.fraction()));
        let (there, back) =
            (self.setup.delays.one_way(from, to), self.setup.delays.one_way(to, from));
        let arrival = match output {
            Output::Datagram { .. } if is_lost => return,
            Output::Datagram { .. } => sent + there,
            Output::Stream { class, .. } => {
                let repair = (there + back + LOSS_DETECTION) * u32::from(is_lost);
                let end = &mut stream_ends[to][class as usize];
                *end = (sent + there + repair).max(*end);
                *end
            }
        };
        self.agenda.at(arrival, Happening::Packets(to, ReplicaId(from as u8), output));
    }
}
