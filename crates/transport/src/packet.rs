//! What a datagram holds, in the project's [encoding](kestrel_types::codec).

use std::ops::Range;

use bytes::Bytes;
use kestrel_types::ReplicaId;
use serde::{Deserialize, Serialize};

/// It fits into QUIC's smallest packet, which every path carries.
pub const DATAGRAM_BYTES_MAX: usize = 1150;
/// The most that a [`Packet`] takes besides its shards and relayed fragments.
pub(crate) const HEADER_BYTES_MAX: usize = 112;
/// The most that a [`Fragment`] takes besides its bytes.
const FRAGMENT_HEADER_BYTES_MAX: usize = 40;
/// The most that a [`Shard`] takes besides its bytes.
const SHARD_HEADER_BYTES_MAX: usize = 16;
pub(crate) const SHARD_BYTES_MAX: usize =
    (DATAGRAM_BYTES_MAX - HEADER_BYTES_MAX - SHARD_HEADER_BYTES_MAX) / 2 * 2;
/// What the fragments of one shard may take. Their count takes one byte.
pub(crate) const FRAGMENTS_BYTES_MAX: usize = SHARD_BYTES_MAX - 1;
pub(crate) const FRAGMENT_BYTES_MAX: usize = FRAGMENTS_BYTES_MAX - FRAGMENT_HEADER_BYTES_MAX;
pub(crate) const ACK_RANGES_MAX: usize = 8;

/// The kinds of traffic. Each has its own stream and its own numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Batches, blocks and votes. They are delivered in the order sent.
    Ordered,
    /// Heartbeats and elections. They are few and small, and none waits for another.
    Signal,
}

/// A secret that only the two ends of one stream know, and that ends with the stream.
#[derive(Clone, Copy)]
pub struct LinkKey {
    secret: [u8; 32],
    id: [u8; 16],
}

impl LinkKey {
    /// From a uniformly random secret.
    pub fn new(secret: [u8; 32]) -> Self {
        let id = blake3::derive_key("kestrel 2027-01 link id", &secret);
        Self { secret, id: *id.first_chunk().expect("a hash is longer") }
    }

    /// Names the stream. Nobody else can guess it, and it tells nothing of the secret.
    pub fn id(&self) -> [u8; 16] {
        self.id
    }

    pub(crate) fn short_id(&self) -> [u8; 8] {
        *self.id.first_chunk().expect("an id is longer")
    }

    /// The key stands for the sender, the receiver and the class.
    pub(crate) fn tag(&self, fragment: &Fragment) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&fragment.number.to_le_bytes());
        hasher.update(&fragment.index.to_le_bytes()).update(&fragment.count.to_le_bytes());
        let hash = hasher.update(&fragment.bytes).finalize();
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// One datagram.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packet {
    /// Consecutive on each path, so that the receiver sees what is lost.
    pub(crate) number: u64,
    pub(crate) report: Report,
    /// Of the receiver's ordered messages.
    pub(crate) ack: Option<Ack>,
    /// The sender's own fragments, and their parity. No two are of one group.
    pub(crate) shards: Vec<Shard>,
    /// Copies that are on their way to a relay, or from one.
    pub(crate) relayed: Vec<Fragment>,
}

/// One of a [group](crate::parity) of shards. An original holds a list of [`Fragment`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Shard {
    /// Consecutive on each path.
    pub(crate) group: u64,
    /// Among the group's originals, or else among its parity.
    pub(crate) index: u8,
    /// `None` for an original, which leaves before the size of its group is known.
    pub(crate) code: Option<Code>,
    pub(crate) bytes: Bytes,
}

impl Shard {
    /// The most that it takes in a datagram.
    pub(crate) fn size(&self) -> usize {
        SHARD_HEADER_BYTES_MAX + self.bytes.len()
    }
}

/// How many shards of each kind a group has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Code {
    pub(crate) originals: u8,
    pub(crate) parity: u8,
}

/// What a replica knows of its paths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// If datagrams for it from the receiver, or from several peers, have lately been lost, how long those outages last.
    pub(crate) outage_ms: Option<u8>,
    /// The replicas whose datagrams it is receiving.
    pub(crate) heard: kestrel_types::ReplicaSet,
    /// To each of those.
    pub(crate) round_trips_ms: Vec<u16>,
}

/// The messages that have arrived whole. A receiver never discards what it has acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    /// The stream whose numbers these are.
    pub(crate) link: [u8; 8],
    /// All below this one have.
    pub(crate) next: u64,
    /// So have these, counted from `next`.
    pub(crate) ranges: Vec<Range<u16>>,
}

/// A piece of one message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    pub(crate) class: Class,
    /// The message's.
    pub(crate) number: u64,
    pub(crate) index: u16,
    pub(crate) count: u16,
    pub(crate) bytes: Bytes,
    /// Keeps a relay from forging it, and a later stream from taking it for its own.
    pub(crate) tag: [u8; 16],
}

impl Fragment {
    /// The most that it takes in a datagram.
    pub(crate) fn size(&self) -> usize {
        FRAGMENT_HEADER_BYTES_MAX + self.bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{REPLICAS_MAX, codec};

    use super::*;

    #[test]
    fn the_largest_headers_fit_their_bounds() {
        let (from, to, class) = (ReplicaId(u8::MAX), ReplicaId(u8::MAX), Class::Signal);
        let (number, index, count) = (u64::MAX, u16::MAX, u16::MAX);
        let bytes = vec![0; FRAGMENT_BYTES_MAX].into();
        let fragment = Fragment { from, to, class, number, index, count, bytes, tag: [0; 16] };
        assert!(codec::encode(&fragment).len() <= fragment.size());

        let code = Some(Code { originals: u8::MAX, parity: u8::MAX });
        let bytes = codec::encode(&vec![fragment]).into();
        let shard = Shard { group: number, index: u8::MAX, code, bytes };
        assert!(shard.bytes.len() <= SHARD_BYTES_MAX);
        assert!(codec::encode(&shard).len() <= shard.size());

        let heard = (25..32).map(ReplicaId).collect();
        let report =
            Report { outage_ms: Some(u8::MAX), heard, round_trips_ms: vec![count; REPLICAS_MAX] };
        let ack =
            Some(Ack { link: [0; 8], next: number, ranges: vec![index..count; ACK_RANGES_MAX] });
        let packet = Packet { number, report, ack, shards: Vec::new(), relayed: Vec::new() };
        assert!(codec::encode(&packet).len() <= HEADER_BYTES_MAX);
    }
}
