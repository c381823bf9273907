//! Ports that stay a cluster's own while its replicas are down.
//!
//! Asking the kernel for a free port would not do: between a replica's lives, any outgoing
//! connection could be given the same one. So ports come in blocks from outside the ephemeral range,
//! and a block belongs to whoever listens on its first port. Where that range leaves no room, each
//! port is kept by a socket that is bound and does not listen: Linux lets a replica share it, and
//! gives it to no connection.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use kestrel_types::ReplicaId;
use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

/// Servers that are not running now may want those below.
const FIRST_PORT: u16 = 12_000;
const BLOCK_PORTS: u16 = 32;
/// Covers the default of each system that does not tell its own.
const USUAL_EPHEMERAL: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Ports for up to ten replicas.
pub struct Ports {
    first: u16,
    _claim: TcpListener,
    _reservations: Vec<TcpSocket>,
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
        Self::claim_given(&ephemeral_ports().unwrap_or(USUAL_EPHEMERAL))
    }

    fn claim_given(ephemeral: &RangeInclusive<u16>) -> Result<Self> {
        let block = |first: u16| first..=first + (BLOCK_PORTS - 1);
        let mut firsts: Vec<_> = (FIRST_PORT..=u16::MAX).step_by(BLOCK_PORTS.into()).collect();
        firsts.shuffle(&mut rand::rng());
        firsts.sort_by_cached_key(|first| block(*first).any(|port| ephemeral.contains(&port)));
        let claim = |first: u16| {
            let _claim = TcpListener::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
            // A listener of ours could linger in a child that another thread is just forking, so
            // the other ports are probed by knocking rather than by binding.
            let taken = |port| std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok();
            let exposed = block(first).skip(1).filter(|port| ephemeral.contains(port));
            let _reservations = exposed.map(reserve).collect::<Option<_>>()?;
            (!block(first).skip(1).any(taken)).then_some(Self { first, _claim, _reservations })
        };
        firsts.into_iter().find_map(claim).context("no free block of ports")
    }

    /// A replica's three ports, which are consecutive and follow those of the replica before.
    pub fn addresses(&self, id: ReplicaId) -> Addresses {
        let address =
            |offset| (Ipv4Addr::LOCALHOST, self.first + 1 + 3 * u16::from(id.0) + offset).into();
        Addresses { peers: address(0), clients: address(1), admin: address(2) }
    }
}

fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some(ends.next()?.ok()?..=ends.next()?.ok()?)
}

fn reserve(port: u16) -> Option<TcpSocket> {
    let socket = TcpSocket::new_v4().ok()?;
    socket
        .set_reuseaddr(true)
        .and_then(|()| socket.bind((Ipv4Addr::LOCALHOST, port).into()))
        .ok()?;
    Some(socket)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn ports_lie_outside_the_ephemeral_range_or_are_reserved() {
        let given = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        assert!(ephemeral_ports().unwrap().contains(&given.port()));
        assert!(Ports::claim_given(&(1024..=60_999)).unwrap().first > 60_999);

        let ports = Ports::claim_given(&(1024..=u16::MAX)).unwrap();
        let address = ports.addresses(ReplicaId(9)).admin;
        assert!(TcpSocket::new_v4().unwrap().bind(address).is_err(), "a stranger could take it");
        TcpListener::bind(address).expect("a replica can");
    }
}
