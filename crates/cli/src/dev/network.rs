//! What lies between the demo's replicas: nothing, or the reference network's delays.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use kestrel_server::{Config, Listen};
use kestrel_types::ReplicaId;
use kestrel_wan::{Delays, Wan};
use tokio::{io::copy_bidirectional, net::TcpStream};

use crate::admin;

pub(super) struct Network {
    replicas: Vec<Listen>,
    wan: Option<Wan>,
}

impl Network {
    pub(super) fn new(configs: &[Config], delayed: bool) -> Result<Self> {
        let wan = delayed.then(|| Wan::start(Delays::reference().into())).transpose()?;
        Ok(Self { replicas: configs.iter().map(|config| config.listen).collect(), wan })
    }

    /// Where to dial each replica's peer port from this site.
    pub(super) fn peers_from(&mut self, site: ReplicaId) -> Result<Vec<String>> {
        self.ways_from(site, |listen| listen.peers)
    }

    /// Where to dial each replica's client port from this site.
    pub(super) fn gateways_from(&mut self, site: ReplicaId) -> Result<Vec<String>> {
        self.ways_from(site, |listen| listen.clients)
    }

    fn ways_from(
        &mut self,
        site: ReplicaId,
        port: fn(&Listen) -> SocketAddr,
    ) -> Result<Vec<String>> {
        let way = |(to, target): (usize, SocketAddr)| match &mut self.wan {
            Some(wan) if to != site.index() => {
                Ok(wan.link_with_udp(site.index(), to, target)?.address().to_string())
            }
            _ => Ok(target.to_string()),
        };
        self.replicas.iter().map(port).enumerate().map(way).collect()
    }
}

/// One address for the console that leads to whichever replica is alive, so that the page outlives
/// the replica that served it.
pub(super) async fn front_console(configs: &[Config], port: u16) -> Result<SocketAddr> {
    let bind = |port| tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let listener = match bind(port).await {
        Ok(listener) => listener,
        Err(_) => bind(0).await?,
    };
    let address = listener.local_addr()?;
    let mut replicas = Vec::from_iter(configs.iter().map(admin::local_address));
    tokio::spawn(async move {
        while let Ok((mut browser, _)) = listener.accept().await {
            let Ok(mut replica) = TcpStream::connect(&replicas[..]).await else { continue };
            // It stays with a replica that is alive, and does not go back to one that is recovering.
            replicas.sort_by_key(|address| replica.peer_addr().ok() != Some(*address));
            tokio::spawn(async move { copy_bidirectional(&mut browser, &mut replica).await });
        }
    });
    Ok(address)
}
