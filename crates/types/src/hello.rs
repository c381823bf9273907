//! What tells a member or a peer from a stranger before the costly part of a TLS handshake.
//!
//! The caller lists a token among the ALPN names of its ClientHello, and the replica finds it there with
//! no parsing and no public-key operation, as WireGuard does with its `mac1`. A token travels in the clear
//! and can be replayed. So it proves nothing, and only decides in which queue a connection waits.
//!
//! A library that cannot add an ALPN name puts the token, in hex, into the server name that it asks for:
//! `kestrel-token-HEX.replica-N.kestrel`. The replica's certificate covers that with a wildcard.

use crate::{ClusterId, ReplicaId, merkle::Domain};

const PREFIX: &[u8] = b"kestrel-token-";

/// A hash of a secret that the caller shares with one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HelloToken([u8; 16]);

impl HelloToken {
    /// A member's secret is the hash of its key.
    pub fn new(secret: &[u8; 32], cluster: ClusterId, to: ReplicaId) -> Self {
        let message = [&secret[..], &cluster.0.0, &[to.0]].concat();
        let hash = Domain::named("kestrel hello token v1").hash(&message);
        Self(std::array::from_fn(|byte| hash[byte]))
    }

    /// The ALPN name that carries it. No replica chooses that protocol.
    pub fn protocol_name(self) -> Vec<u8> {
        [PREFIX, &self.0].concat()
    }

    /// The first that these bytes carry.
    pub fn find(hello: &[u8]) -> Option<Self> {
        let start = hello.windows(PREFIX.len()).position(|it| it == PREFIX)?;
        let rest = &hello[start + PREFIX.len()..];
        let in_hex = rest.first_chunk::<32>().and_then(|it| hex::FromHex::from_hex(it).ok());
        in_hex.or(rest.first_chunk().copied()).map(Self)
    }
}
