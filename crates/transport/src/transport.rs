//! One replica's links and paths, and the choice of a way for each message.

use std::{iter, time::Duration};

use bytes::Bytes;
use kestrel_types::{ReplicaId, ReplicaMap, ReplicaSet, TokenBucket, codec};

use crate::{
    losses::{Losses, Trial},
    packet::{Class, FRAGMENT_BYTES_MAX, Fragment, LinkKey, Packet, Report},
    parity::parity_for,
    path::{Estimate, GROUP_TIME_MAX, Path},
    receiver::{Delivery, OutOfOrder, Receiver},
    sender::{Numbered, Sender},
};

/// Copies and ample parity are sent only while all that is sent takes less than this share of the uplink.
const UPLINK_SHARE: f64 = 0.5;
/// That is averaged over this long, which spans several blocks.
const UPLINK_MEMORY: Duration = Duration::from_millis(20);
/// A datagram takes a system call at each end. So a site that sends more than this to all its peers
/// together uses the streams, which are far cheaper. A new leader's backlog may exceed it for a moment.
const DATAGRAM_BYTES_PER_SECOND_MAX: f64 = 32e6;
const DATAGRAM_BURST_BYTES: f64 = 8e6;
/// The shares of a token bucket that may be used up. Originals and the least parity come first, and then
/// what covers an outage once, so that one group's ample parity never takes the place of those.
const ORIGINAL_SHARE: f64 = 1.0;
const COPY_SHARE: f64 = 0.5;
const AMPLE_SHARE: f64 = 0.25;
/// How often a group with ample parity is lost. A cluster sends 10^9 groups a day.
const RESIDUAL_AMPLE: f64 = 1e-10;
/// And one with the least. A cluster then sends 5,000 groups a second, and a lost one holds up a link
/// for a round trip. With less parity the repairs would take more bytes than were saved.
const RESIDUAL_LEAST: f64 = 1e-5;
/// Parity for an outage is put off. So much more leaves at once, or every single loss would wait for that too.
const PROMPT_PARITY_MIN: usize = 1;
/// About what the headers of a datagram take, those of IP, UDP and QUIC included.
const DATAGRAM_OVERHEAD_BYTES: usize = 110;

/// Something to send.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum Output {
    /// For the stream of `class`, which must carry these in order, and all of them while it lasts.
    Stream { to: ReplicaId, class: Class, number: u64, message: Bytes },
    /// For the path. It may be lost, repeated or late.
    Datagram { to: ReplicaId, bytes: Bytes },
}

/// See the [crate's documentation](crate). Times are from any monotonic clock.
pub struct Transport {
    id: ReplicaId,
    /// By id. The replica's own entry stays empty.
    peers: ReplicaMap<Peer>,
    uplink: TokenBucket,
    /// It is in debt while the site sends too much for datagrams.
    system_calls: TokenBucket,
    losses: Losses,
    trial: Trial,
    outputs: Vec<Output>,
}

#[derive(Default)]
struct Peer {
    /// By class, while its stream is up.
    senders: [Option<Sender>; 2],
    receivers: [Option<Receiver>; 2],
    path: Option<Path>,
}

impl Transport {
    /// For replica `id`, whose site can send `uplink_bytes_per_second` to all the others together.
    pub fn new(id: ReplicaId, replicas: ReplicaSet, uplink_bytes_per_second: u64) -> Self {
        let rate = UPLINK_SHARE * uplink_bytes_per_second as f64;
        let uplink = TokenBucket::new(rate, rate * UPLINK_MEMORY.as_secs_f64() / COPY_SHARE);
        let peers = replicas.map(|_| Peer::default());
        let system_calls = TokenBucket::new(DATAGRAM_BYTES_PER_SECOND_MAX, DATAGRAM_BURST_BYTES);
        let (losses, trial, outputs) = Default::default();
        Self { id, peers, uplink, system_calls, losses, trial, outputs }
    }

    /// Makes room for a peer, unless it has some.
    pub fn add_peer(&mut self, id: ReplicaId) {
        if self.peers.get(id).is_none() {
            self.peers.insert(id, Peer::default());
        }
    }

    /// A stream to a peer has opened, or closed. What the one before had not delivered is lost.
    pub fn set_outbound(&mut self, to: ReplicaId, class: Class, key: Option<LinkKey>) {
        self.peers[to].senders[class as usize] = key.map(Sender::new);
    }

    /// A stream from a peer has opened, in place of any earlier one.
    pub fn open_inbound(&mut self, from: ReplicaId, class: Class, key: LinkKey) {
        self.peers[from].receivers[class as usize] = Some(Receiver::new(from, class, key));
    }

    /// That stream has closed. Nothing more of it is delivered, whatever is still on its way.
    pub fn close_inbound(&mut self, from: ReplicaId, class: Class, key: &LinkKey) {
        self.peers[from].receivers[class as usize].take_if(|it| it.is_for(key));
    }

    /// The path to a peer has opened or been measured anew, or else has closed.
    pub fn set_path(&mut self, peer: ReplicaId, estimate: Option<Estimate>) {
        let path = &mut self.peers[peer].path;
        match estimate {
            Some(estimate) => path.get_or_insert_default().set_estimate(estimate),
            None => *path = None,
        }
    }

    /// Sends a message, which must not be empty. It is dropped if its stream is down.
    pub fn send(&mut self, now: Duration, to: ReplicaId, class: Class, message: Bytes) {
        let outage = self.outage(now, to);
        let (size, is_redundant) = (message.len(), outage.is_some());
        let is_path_up = self.is_path_up(now, to);
        let Peer { senders, path, .. } = &mut self.peers[to];
        let Some(sender) = &mut senders[class as usize] else { return };
        let message = sender.number(message);
        let has_room =
            path.as_ref().is_some_and(|path| holds(&path.allowance, now, size, ORIGINAL_SHARE));
        self.system_calls.charge(now, size as f64);
        self.system_calls.limit_debt(DATAGRAM_BURST_BYTES / 2.0);
        let is_affordable = self.system_calls.left(now) > 0.0;
        let by_datagram = match class {
            Class::Ordered => is_redundant && is_path_up && has_room && is_affordable,
            // These are what shows that a path works, and whether it loses packets.
            Class::Signal => has_room || (path.is_some() && size <= FRAGMENT_BYTES_MAX),
        };
        let fragments = by_datagram.then(|| sender.fragments((self.id, to, class), &message));
        if by_datagram && class == Class::Ordered {
            sender.await_ack(now, message);
        } else {
            let in_order = iter::from_fn(|| sender.take_oldest()).chain([message]);
            self.outputs.extend(in_order.map(|message| stream(to, class, message)));
        }
        if let Some(path) = path {
            path.light.charge(now, size as f64);
            path.light.limit_debt(path.light.depth());
        }
        self.charge(now, to, size);
        let is_light = self.path(to).is_some_and(|path| path.light.left(now) > 0.0);
        let is_relayed = class == Class::Signal || is_light || outage > Some(Duration::ZERO);
        for fragment in fragments.into_iter().flatten() {
            if is_redundant
                && is_relayed
                && let Some(relay) = self.relay_for(now, &fragment)
            {
                self.send_copy(now, relay, fragment.clone());
            }
            self.path_mut(to).push_original(fragment);
        }
    }

    /// Takes a message from the stream that has this key.
    pub fn on_stream(
        &mut self,
        (from, class, key): (ReplicaId, Class, &LinkKey),
        number: u64,
        message: Bytes,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<(), OutOfOrder> {
        let receiver = self.peers[from].receivers[class as usize].as_mut();
        let receiver = receiver.filter(|receiver| receiver.is_for(key));
        receiver.map_or(Ok(()), |receiver| receiver.on_stream(number, message, deliveries))
    }

    /// Takes any bytes from the path to `peer`. Messages for which the replica has no room are left
    /// to the stream, which can wait.
    pub fn on_datagram(
        &mut self,
        now: Duration,
        peer: ReplicaId,
        bytes: &[u8],
        has_room: impl Fn(Class) -> bool,
        deliveries: &mut Vec<Delivery>,
    ) {
        let Peer { senders, path: Some(path), .. } = &mut self.peers[peer] else { return };
        let Ok(Packet { number, report, ack, shards, relayed }) = codec::decode(bytes) else {
            return;
        };
        self.losses.on_packet(peer, path.hear(now, number, report));
        if let (Some(sender), Some(ack)) = (&mut senders[Class::Ordered as usize], ack) {
            sender.on_ack(&ack);
        }
        let fragments = path.unpack(shards);
        self.trial.review(now, self.is_redundant(now));
        for fragment in fragments.into_iter().chain(relayed) {
            if fragment.to != self.id {
                self.relay(now, peer, fragment);
            } else if let Some(origin) = self.peers.get_mut(fragment.from)
                && let Some(receiver) = &mut origin.receivers[fragment.class as usize]
                && has_room(fragment.class)
            {
                if let (Class::Ordered, Some(path)) = (fragment.class, &mut origin.path) {
                    path.send_soon(now);
                }
                receiver.on_fragment(fragment, deliveries);
            }
        }
    }

    /// What to send now. Call it after [`send`](Self::send), and at the [deadline](Self::deadline).
    pub fn poll(&mut self, now: Duration) -> Vec<Output> {
        let mut report = None;
        for to in self.ids() {
            self.repair(now, to);
            if self.path(to).and_then(Path::due).is_some_and(|due| due <= now) {
                self.encode(now, to);
                let report = report.get_or_insert_with(|| self.report(now));
                let seen = self.ids().map(|peer| self.losses.outage_ms(peer));
                let common = self.trial.common_outage_ms(now, seen);
                report.outage_ms = self.losses.outage_ms(to).max(common);
                let receiver = self.peers[to].receivers[Class::Ordered as usize].as_ref();
                let ack = receiver.map(Receiver::ack);
                let packets = self.path_mut(to).pack(now, report, ack);
                let datagram = |it| Output::Datagram { to, bytes: codec::encode(it).into() };
                self.outputs.extend(packets.iter().map(datagram));
            }
        }
        std::mem::take(&mut self.outputs)
    }

    /// When there will next be something to send.
    pub fn deadline(&self) -> Option<Duration> {
        let timers = |peer: &Peer| [peer.repair_due(), peer.path.as_ref().and_then(Path::due)];
        self.peers.values().flat_map(timers).flatten().min()
    }

    /// Whether packets have lately been lost, so that parity is sent to some peer.
    pub fn is_redundant(&self, now: Duration) -> bool {
        self.ids().any(|peer| self.outage_ms_with(now, peer).is_some())
    }

    /// Whether datagrams are passing both ways.
    pub fn is_path_up(&self, now: Duration, peer: ReplicaId) -> bool {
        self.path(peer).is_some_and(|path| path.onward_ms(now, self.id).is_some())
    }

    /// How long the outages on the way to `peer` are taken to be, if packets are lost there at all.
    fn outage(&self, now: Duration, peer: ReplicaId) -> Option<Duration> {
        let known = self.ids().map(|other| self.outage_ms_with(now, other));
        let common = self.trial.common_outage_ms(now, known);
        self.outage_ms_with(now, peer).max(common).map(|ms| Duration::from_millis(ms.into()))
    }

    /// The longest that either end has lately seen. One that sees no loss may only have been lucky, or be the
    /// sender on the path that loses.
    fn outage_ms_with(&self, now: Duration, peer: ReplicaId) -> Option<u8> {
        let reported = self.path(peer).and_then(|path| path.report(now)?.outage_ms);
        reported.max(self.losses.outage_ms(peer))
    }

    /// Hands the stream what datagrams have not delivered in time.
    fn repair(&mut self, now: Duration, to: ReplicaId) {
        let peer = &mut self.peers[to];
        while peer.repair_due().is_some_and(|due| due <= now) {
            let lost = peer.senders[Class::Ordered as usize].as_mut().and_then(Sender::take_oldest);
            self.outputs.extend(lost.map(|message| stream(to, Class::Ordered, message)));
        }
    }

    /// Makes shards of the fragments that wait for a path, and adds the parity that is due.
    fn encode(&mut self, now: Duration, to: ReplicaId) {
        for bytes in self.path_mut(to).take_originals() {
            self.path_mut(to).push_shard(now, bytes);
            if self.path_mut(to).encoder.is_full() {
                self.close_group_if_due(now, to);
            }
        }
        self.close_group_if_due(now, to);
    }

    /// A group is closed as soon as there is room for ample parity. Until then it grows, and so needs
    /// a smaller share of parity, but a loss in it waits longer.
    fn close_group_if_due(&mut self, now: Duration, to: ReplicaId) {
        let (outage, uplink) = (self.outage(now, to), self.uplink);
        let path = self.path_mut(to);
        let Some(opened_at) = path.encoder.opened_at() else { return };
        let Some(outage) = outage else { return path.close_group(now, Duration::ZERO, 0) };
        let originals = path.encoder.originals();
        let size = path.encoder.shard_bytes() + DATAGRAM_OVERHEAD_BYTES;
        let on_path = |share| room(&path.allowance, now, share) / size;
        let affordable = |share| on_path(share).min(room(&uplink, now, share) / size);

        let for_outage = if outage.is_zero() { 0 } else { originals };
        let ample = parity_for(originals, RESIDUAL_AMPLE).max(3 * for_outage + PROMPT_PARITY_MIN);
        let least = parity_for(originals, RESIDUAL_LEAST).min(on_path(ORIGINAL_SHARE));
        let parity = if affordable(AMPLE_SHARE) >= ample {
            ample
        } else if (1..=affordable(COPY_SHARE)).contains(&for_outage) {
            least.max(for_outage)
        } else if path.encoder.is_full() || opened_at + GROUP_TIME_MAX <= now {
            least.max(affordable(AMPLE_SHARE))
        } else {
            return;
        };
        path.close_group(now, outage, parity);
        self.charge(now, to, parity * size);
    }

    /// The peer that is least out of the way, among those whose paths have room.
    fn relay_for(&self, now: Duration, fragment: &Fragment) -> Option<ReplicaId> {
        let detour_ms = |relay| {
            let path = self
                .path(relay)
                .filter(|it| holds(&it.allowance, now, fragment.size(), COPY_SHARE))?;
            let onward_ms = path.onward_ms(now, self.id).and(path.onward_ms(now, fragment.to))?;
            Some((u32::from(path.round_trip_ms()) + u32::from(onward_ms), relay))
        };
        let others = self.ids().filter(|&relay| relay != fragment.to);
        others.filter_map(detour_ms).min().map(|(_, relay)| relay)
    }

    /// Passes on only what comes straight from its sender, so that nothing can circle.
    fn relay(&mut self, now: Duration, peer: ReplicaId, fragment: Fragment) {
        let is_sound = fragment.from == peer && fragment.bytes.len() <= FRAGMENT_BYTES_MAX;
        if is_sound {
            self.send_copy(now, fragment.to, fragment);
        }
    }

    /// Sends a copy on the path to `peer`, if there is room. A full uplink does not stop those
    /// of signals: they are tiny, and a leader under load needs them most.
    fn send_copy(&mut self, now: Duration, peer: ReplicaId, fragment: Fragment) {
        let (size, outage) = (fragment.size(), self.outage(now, peer).unwrap_or_default());
        if self.path(peer).is_some_and(|it| holds(&it.allowance, now, size, COPY_SHARE))
            && (fragment.class == Class::Signal || holds(&self.uplink, now, size, COPY_SHARE))
        {
            self.charge(now, peer, size);
            self.path_mut(peer).push_copy(now, outage, fragment);
        }
    }

    /// Messages on the stream are charged too. A load that the path cannot carry then stays on the
    /// stream, and does not move to and fro.
    fn charge(&mut self, now: Duration, peer: ReplicaId, bytes: usize) {
        let path = self.peers[peer].path.as_mut().map(|path| &mut path.allowance);
        for bucket in iter::once(&mut self.uplink).chain(path) {
            bucket.charge(now, bytes as f64);
            // An overload should soon be forgotten.
            bucket.limit_debt(bucket.depth());
        }
    }

    /// All but the losses, which depend on the receiver.
    fn report(&self, now: Duration) -> Report {
        let heard = |peer| self.path(peer).filter(|path| path.report(now).is_some());
        let paths = self.ids().filter_map(|peer| Some((peer, heard(peer)?.round_trip_ms())));
        let (ids, round_trips_ms): (Vec<_>, _) = paths.take(kestrel_types::REPLICAS_MAX).unzip();
        Report { outage_ms: None, heard: ids.into_iter().collect(), round_trips_ms }
    }

    fn path(&self, peer: ReplicaId) -> Option<&Path> {
        self.peers.get(peer)?.path.as_ref()
    }

    fn path_mut(&mut self, peer: ReplicaId) -> &mut Path {
        self.peers[peer].path.as_mut().expect("the caller has seen the path")
    }

    fn ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.peers.ids().iter()
    }
}

impl Peer {
    fn repair_due(&self) -> Option<Duration> {
        let sent = self.senders[Class::Ordered as usize].as_ref()?.waiting_since()?;
        Some(sent + self.path.as_ref().map_or(Duration::ZERO, Path::ack_timeout))
    }
}

fn stream(to: ReplicaId, class: Class, Numbered { number, message }: Numbered) -> Output {
    Output::Stream { to, class, number, message }
}

fn holds(bucket: &TokenBucket, now: Duration, bytes: usize, share: f64) -> bool {
    bytes < room(bucket, now, share)
}

/// The bytes that can be taken from the top `share` of a bucket. Traffic that may use only a smaller
/// share gives way to the rest.
fn room(bucket: &TokenBucket, now: Duration, share: f64) -> usize {
    (bucket.depth() * share - bucket.spent(now)) as usize
}
