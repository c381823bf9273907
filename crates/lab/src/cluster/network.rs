//! The links between a cluster's sites.
//!
//! Partitions part replicas from each other, never members from replicas. That is the harder case:
//! a replica that is cut off can still be asked, and must know better than to answer.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use kestrel_types::ReplicaId;
use kestrel_wan::{
    Conditions, Delays, Direction, Impairment, Link, Packets, Plane, Shaper, Site, Wan,
};

use super::Addresses;

/// What the lab says where it may not make a network of real packets.
pub const NO_NAMESPACE: &str = "--loss and --packets need a private network namespace, which this \
    machine does not allow. It takes Linux, root or user namespaces, /dev/net/tun and iproute2";

/// The delays that `--wan FILE|none` asks for: by default those of the reference network.
pub(crate) fn delays(wan: Option<&Path>, replicas: usize) -> anyhow::Result<Delays> {
    let delays = match wan {
        None => Delays::reference(),
        Some(path) if path.as_os_str() == "none" => Delays::none(replicas),
        Some(path) => Delays::load(path).with_context(|| format!("--wan {}", path.display()))?,
    };
    ensure!((1..=delays.sites()).contains(&replicas), "the network has {} sites", delays.sites());
    Ok(delays)
}

/// A link for every way from one site to another.
pub struct Network {
    /// By the replica that dials, then the one dialled.
    peers: Vec<Vec<Link>>,
    /// By the members' site, then the replica.
    gateways: Vec<Vec<SocketAddr>>,
    carrier: Carrier,
}

enum Carrier {
    Proxy(Wan),
    Shaper(Shaper),
}

impl Carrier {
    fn link(&mut self, from: Site, to: Site, plane: Plane, target: SocketAddr) -> io::Result<Link> {
        match (self, plane) {
            (Self::Shaper(shaper), _) => Ok(shaper.link(from, to, plane, target.port())),
            (Self::Proxy(wan), Plane::Peers) => wan.link_with_udp(from, to, target),
            (Self::Proxy(wan), Plane::Members) => {
                wan.link(from, to, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, target)
            }
        }
    }
}

impl Network {
    pub(super) fn lay(
        conditions: Conditions,
        packets: Option<&Packets>,
        replicas: &[Addresses],
    ) -> anyhow::Result<Self> {
        let mut carrier = match packets {
            None => Carrier::Proxy(Wan::start(conditions)?),
            Some(packets) => {
                Carrier::Shaper(Shaper::start(conditions, packets).context(NO_NAMESPACE)?)
            }
        };
        let mut peers = vec![Vec::new(); replicas.len()];
        let mut gateways = vec![Vec::new(); replicas.len()];
        let ways =
            || (0..replicas.len()).flat_map(|from| (0..replicas.len()).map(move |to| (from, to)));
        for (from, to) in ways() {
            peers[from].push(carrier.link(from, to, Plane::Peers, replicas[to].peers)?);
        }
        for (from, to) in ways() {
            let direct = replicas[to].clients;
            gateways[from].push(if from == to {
                direct
            } else {
                carrier.link(from, to, Plane::Members, direct)?.address()
            });
        }
        Ok(Self { peers, gateways, carrier })
    }

    /// Lays links to one more replica at the site `to`. Returns where each site's replicas and members reach it.
    pub(super) fn lay_to(
        &mut self,
        to: Site,
        replica: Addresses,
    ) -> io::Result<Vec<(SocketAddr, SocketAddr)>> {
        let lay = |from| {
            if from == to {
                return Ok((replica.peers, replica.clients));
            }
            let peers = self.carrier.link(from, to, Plane::Peers, replica.peers)?.address();
            Ok((peers, self.carrier.link(from, to, Plane::Members, replica.clients)?.address()))
        };
        (0..self.peers.len()).map(lay).collect()
    }

    pub(super) fn peers_of(&self, id: ReplicaId) -> Vec<SocketAddr> {
        self.peers[id.index()].iter().map(Link::address).collect()
    }

    pub(super) fn gateways_from(&self, site: Site) -> &[SocketAddr] {
        &self.gateways[site]
    }

    /// Silently stops what one replica sends to another, whichever of them dialled.
    pub fn cut(&self, from: ReplicaId, to: ReplicaId) {
        self.peers[from.index()][to.index()].cut(Direction::Out);
        self.peers[to.index()][from.index()].cut(Direction::Back);
    }

    /// Cuts these replicas off from the rest, both ways.
    pub fn partition(&self, side: &[ReplicaId]) {
        for other in super::ids(self.peers.len()).filter(|id| !side.contains(id)) {
            for &id in side {
                self.cut(id, other);
                self.cut(other, id);
            }
        }
    }

    /// Impairs what passes between one replica and the others. Only a network of packets can.
    pub fn impair(&self, id: ReplicaId, impairment: Impairment) -> anyhow::Result<()> {
        let Carrier::Shaper(shaper) = &self.carrier else { bail!("this fault needs --packets") };
        shaper.impair(id.index(), impairment);
        Ok(())
    }

    /// Ends every cut and every impairment.
    pub fn heal(&self) {
        if let Carrier::Shaper(shaper) = &self.carrier {
            shaper.repair();
        }
        self.peers.iter().flatten().for_each(Link::heal);
    }
}
