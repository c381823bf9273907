//! Ports that stay a cluster's own while its replicas are down.
//!
//! Asking the kernel for a free port would not do: between a replica's lives, any outgoing
//! connection could be given the same one. So ports come in blocks from below the ephemeral range,
//! and a block belongs to whoever listens on its first port.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result};
use kestrel_types::ReplicaId;

const FIRST_PORT: u16 = 12_000;
const BLOCK_PORTS: u16 = 32;
const BLOCKS: u16 = 500;

/// Ports for up to ten replicas.
pub struct Ports {
    first: u16,
    _claim: TcpListener,
}

/// Where one replica listens.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    /// For other replicas.
    pub peers: SocketAddr,
    /// For members.
    pub clients: SocketAddr,
    /// For status and metrics, over plain HTTP.
    pub admin: SocketAddr,
}

impl Ports {
    /// Claims a free block until this is dropped.
    pub fn claim() -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let claim = |block: u16| {
            let first = FIRST_PORT + block % BLOCKS * BLOCK_PORTS;
            let _claim = bind(first)?;
            // A listener of ours could linger in a child that another thread is just forking, so
            // the other ports are probed by knocking rather than by binding.
            let taken = |port| std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok();
            (!(first + 1..first + BLOCK_PORTS).any(taken)).then_some(Self { first, _claim })
        };
        let start = rand::random_range(0..BLOCKS);
        (start..start + BLOCKS).find_map(claim).context("no free block of ports")
    }

    /// A replica's three ports, which are consecutive and follow those of the replica before.
    pub fn addresses(&self, id: ReplicaId) -> Addresses {
        let address =
            |offset| (Ipv4Addr::LOCALHOST, self.first + 1 + 3 * u16::from(id.0) + offset).into();
        Addresses { peers: address(0), clients: address(1), admin: address(2) }
    }
}
