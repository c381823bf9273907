//! Three transports on a seeded network that loses, repeats, delays and cuts.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kestrel_transport::*;
use kestrel_types::{ReplicaId, ReplicaSet};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const MS: Duration = Duration::from_millis(1);
const DELAY: Duration = Duration::from_millis(20);
const ESTIMATE: Estimate =
    Estimate { round_trip: Duration::from_millis(40), window_bytes: 1 << 20 };
const GIGABIT: u64 = 125_000_000;
const CLASSES: [Class; 2] = [Class::Ordered, Class::Signal];

struct Network {
    now: Duration,
    rng: StdRng,
    transports: Vec<Transport>,
    /// By arrival and then by departure, with the sender.
    in_flight: BTreeMap<(Duration, u64), (usize, Output)>,
    departures: u64,
    loss: f64,
    jitter: Duration,
    /// No datagram passes from the first to the second.
    cut: Option<(usize, usize)>,
    /// By sender, receiver and class.
    sent: BTreeMap<(usize, usize, usize), Vec<Bytes>>,
    delivered: BTreeMap<(usize, usize, usize), Vec<Bytes>>,
    /// Of replica 0: what the ordered stream has carried, and what datagrams have.
    stream_bytes: usize,
    datagram_bytes: usize,
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].into_iter()
}

fn id(index: usize) -> ReplicaId {
    ReplicaId(index as u8)
}

fn key(from: usize, to: usize, class: Class) -> LinkKey {
    LinkKey::new([(from * 8 + to * 2 + class as usize) as u8; 32])
}

impl Network {
    fn new(seed: u64, loss: f64, uplink: u64) -> Self {
        let mut transports =
            Vec::from_iter((0..3).map(|it| Transport::new(id(it), ReplicaSet::first(3), uplink)));
        for (from, to) in pairs() {
            transports[from].set_path(id(to), Some(ESTIMATE));
            for class in CLASSES {
                transports[from].set_outbound(id(to), class, Some(key(from, to, class)));
                transports[to].open_inbound(id(from), class, key(from, to, class));
            }
        }
        let rng = StdRng::seed_from_u64(seed);
        let (now, in_flight, departures, jitter, cut, sent, delivered) = Default::default();
        let (stream_bytes, datagram_bytes) = (0, 0);
        #[rustfmt::skip]
        let network = Self {
            now, rng, transports, in_flight, departures, loss, jitter, cut, sent, delivered,
            stream_bytes, datagram_bytes,
        };
        network
    }

    fn send(&mut self, from: usize, to: usize, class: Class, size: usize) {
        let sent = self.sent.entry((from, to, class as usize)).or_default();
        let mut message = vec![0; size];
        self.rng.fill(&mut message[..]);
        sent.push([&sent.len().to_be_bytes()[..], &message].concat().into());
        self.transports[from].send(self.now, id(to), class, sent[sent.len() - 1].clone());
    }

    /// Runs with heartbeats from all to all, calling `each_ms` once a millisecond.
    fn run(&mut self, ms: u32, mut each_ms: impl FnMut(&mut Self)) {
        for _ in 0..ms {
            each_ms(self);
            if self.now.as_millis().is_multiple_of(10) {
                pairs().for_each(|(from, to)| self.send(from, to, Class::Signal, 100));
            }
            self.step();
        }
    }

    fn step(&mut self) {
        for from in 0..3 {
            self.transports[from].poll(self.now).into_iter().for_each(|it| self.carry(from, it));
        }
        self.now += MS;
        while let Some(first) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((from, output), mut deliveries) = (first.remove(), Vec::new());
            let (Output::Stream { to, .. } | Output::Datagram { to, .. }) = output;
            let transport = &mut self.transports[to.index()];
            match output {
                Output::Stream { class, number, message, .. } => {
                    let link = (id(from), class, &key(from, to.index(), class));
                    transport.on_stream(link, number, message, &mut deliveries).unwrap();
                }
                Output::Datagram { bytes, .. } => {
                    transport.on_datagram(self.now, id(from), &bytes, |_| true, &mut deliveries);
                }
            }
            for Delivery { from, class, message } in deliveries {
                let link = (from.index(), to.index(), class as usize);
                self.delivered.entry(link).or_default().push(message);
            }
        }
    }

    fn carry(&mut self, from: usize, output: Output) {
        let mut delays = vec![DELAY];
        match &output {
            Output::Stream { class: Class::Ordered, message, .. } if from == 0 => {
                self.stream_bytes += message.len();
            }
            Output::Stream { .. } => {}
            Output::Datagram { to, bytes } => {
                assert!(bytes.len() <= DATAGRAM_BYTES_MAX);
                self.datagram_bytes += if from == 0 { bytes.len() } else { 0 };
                let is_lost =
                    self.rng.random_bool(self.loss) || self.cut == Some((from, to.index()));
                let copies =
                    if is_lost { 0 } else { 1 + usize::from(self.rng.random_bool(self.loss)) };
                delays =
                    (0..copies).map(|_| DELAY + self.jitter.mul_f64(self.rng.random())).collect();
            }
        }
        for delay in delays {
            self.departures += 1;
            self.in_flight.insert((self.now + delay, self.departures), (from, output.clone()));
        }
    }

    /// What replica 0 puts on its stream and in datagrams, for each byte of a steady load to 1.
    fn cost_of(&mut self, bytes_per_ms: usize) -> (f64, f64) {
        let load = |network: &mut Self| network.send(0, 1, Class::Ordered, bytes_per_ms);
        self.run(2000, load);
        (self.stream_bytes, self.datagram_bytes) = (0, 0);
        self.run(1000, load);
        let share = |bytes| bytes as f64 / (1000 * bytes_per_ms) as f64;
        (share(self.stream_bytes), share(self.datagram_bytes))
    }
}

#[test]
fn every_message_arrives_once_and_the_ordered_in_order_whatever_befalls_the_datagrams() {
    for seed in 0..100 {
        let mut network = Network::new(seed, 0.0, [GIGABIT, GIGABIT / 100][seed as usize % 2]);
        for _ in 0..5 {
            let (rng, pairs) = (&mut network.rng, Vec::from_iter(pairs()));
            network.loss = *[0.0, 0.01, 0.1, 0.5, 1.0].choose(rng).unwrap();
            network.jitter = *[0, 0, 5, 300].choose(rng).unwrap() * MS;
            network.cut = pairs.choose(rng).copied().filter(|_| rng.random());
            let estimate = Estimate { window_bytes: 1 << rng.random_range(14..22), ..ESTIMATE };
            network.transports[0].set_path(id(1), rng.random_bool(0.8).then_some(estimate));
            network.run(300, |network| {
                let (from, to) = *pairs.choose(&mut network.rng).unwrap();
                let class = *CLASSES.choose(&mut network.rng).unwrap();
                let size_max = 1 << network.rng.random_range(0..17);
                let size = network.rng.random_range(0..size_max);
                network.send(from, to, class, size);
            });
        }
        (0..1000).for_each(|_| network.step());
        for ((.., class), messages) in &mut network.delivered {
            if *class == Class::Signal as usize {
                messages.sort();
            }
        }
        assert!(network.delivered == network.sent, "seed {seed}");
        assert!(network.transports.iter().all(|it| it.deadline().is_none()), "seed {seed}");
    }
}

#[test]
fn with_no_loss_only_signals_go_as_datagrams() {
    let (stream, datagrams) = Network::new(0, 0.0, GIGABIT).cost_of(2000);
    assert!(stream >= 1.0 && datagrams < 0.05, "{stream} {datagrams}");
}

#[test]
fn under_loss_parity_leaves_the_stream_idle_until_the_loss_is_forgotten() {
    let mut network = Network::new(0, 0.01, GIGABIT);
    let (stream, datagrams) = network.cost_of(2000);
    assert!(stream < 0.01 && (2.7..3.1).contains(&datagrams), "{stream} {datagrams}");
    network.loss = 0.0;
    // Replica 0 hears least: its 50,000 datagrams take 250 s at the rate of heartbeats.
    network.run(260_000, |_| {});
    assert!(network.transports.iter().all(|it| !it.is_redundant(network.now)));
}

#[test]
fn one_replica_that_loses_packets_puts_no_parity_on_the_path_between_the_others() {
    for (cuts, has_parity) in [([(2, 0), (2, 1), (0, 2), (1, 2)], false), ([(1, 0); 4], true)] {
        let mut network = Network::new(0, 0.0, GIGABIT);
        for cut in cuts.into_iter().map(Some).chain([None]) {
            network.run(100, |_| {});
            network.cut = cut;
        }
        let (stream, _) = network.cost_of(2000);
        assert!(network.transports.iter().take(2).all(|it| it.is_redundant(network.now)));
        assert_eq!(stream < 0.01, has_parity, "{stream}");
    }
}

/// The loss may be at the sender's own link, or at the receiver's, and the other's path may be slow to show it.
#[test]
fn the_first_loss_on_one_path_of_a_replica_puts_its_busy_one_on_trial() {
    for cut in [(0, 2), (2, 1)] {
        let mut network = Network::new(0, 0.0, GIGABIT);
        network.run(6000, |_| {});
        network.cut = Some(cut);
        network.run(10, |_| {});
        network.cut = None;
        // The next heartbeat shows the gap, and the one after that reports it.
        network.run(60, |_| {});
        network.run(100, |network| network.send(0, 1, Class::Ordered, 2000));
        assert_eq!(network.stream_bytes, 0, "{cut:?}");
        let (stream, _) = network.cost_of(2000);
        assert!(stream >= 1.0, "the trial has not ended: {cut:?}");
    }
}

#[test]
fn parity_shrinks_on_a_full_uplink_and_datagrams_give_way_to_a_full_path() {
    let (stream, datagrams) = Network::new(0, 0.01, 3_000_000).cost_of(2000);
    assert!(stream < 0.01 && (1.0..1.39).contains(&datagrams), "{stream} {datagrams}");
    let (stream, datagrams) = Network::new(0, 0.01, GIGABIT).cost_of(40_000);
    assert!(stream >= 1.0 && datagrams < 0.01, "{stream} {datagrams}");
}

#[test]
fn a_site_that_sends_more_than_datagrams_can_afford_uses_its_streams_to_every_peer() {
    let mut network = Network::new(0, 0.01, GIGABIT);
    let load = |network: &mut Network| {
        network.send(0, 1, Class::Ordered, 8000);
        network.send(0, 2, Class::Ordered, 40_000);
    };
    network.run(1000, load);
    network.datagram_bytes = 0;
    network.run(500, load);
    assert!(network.transports[0].is_redundant(network.now));
    assert!(network.datagram_bytes < 500 * 800, "{}", network.datagram_bytes);
}

/// Headers take 6% of the datagrams.
#[test]
fn a_busy_path_pays_an_eighth_more_for_parity() {
    let (stream, datagrams) = Network::new(0, 0.01, GIGABIT / 10).cost_of(7800);
    assert!(stream < 0.001 && (1.1..1.2).contains(&datagrams), "{stream} {datagrams}");
}

/// Four copies of each would lose about six of these messages.
#[test]
fn small_messages_outlive_heavy_loss() {
    let mut network = Network::new(0, 0.1, GIGABIT);
    network.run(2000, |_| {});
    network.run(30_000, |network| {
        network.send(0, 1, Class::Ordered, 200);
        let delivered = network.delivered.get(&(0, 1, 0)).map_or(0, Vec::len);
        // The stream's repair would arrive after 80 ms.
        assert!(network.sent[&(0, 1, 0)].len() <= delivered + 50, "at {:?}", network.now);
    });
}

#[test]
fn a_relay_carries_messages_through_an_outage() {
    let mut network = Network::new(0, 0.05, GIGABIT);
    network.run(2000, |_| {});
    (network.loss, network.cut) = (0.0, Some((0, 1)));
    network.send(0, 1, Class::Ordered, 5000);
    // Two hops and the relay's wait. The stream's repair would arrive after 80 ms.
    network.run(45, |_| {});
    assert_eq!(network.delivered[&(0, 1, 0)], network.sent[&(0, 1, 0)]);
}
