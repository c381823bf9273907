//! The UDP half of a link through the proxy.

use std::{
    collections::VecDeque,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use mio::{Interest, Registry, Token, net::UdpSocket};

use crate::path::Path;

/// What the IP and UDP headers take of an uplink.
const HEADER_BYTES: usize = 28;
/// The most datagrams on their way in one direction. More are dropped.
const IN_FLIGHT_MAX: usize = 16 << 10;

/// Carries datagrams between the target and whoever sent to the entrance last, as a NAT with one
/// entry would.
pub(crate) struct Tunnel {
    entrance: UdpSocket,
    target: SocketAddr,
    paths: [Arc<Path>; 2],
    /// The sender, and the socket that stands for it at the target.
    flow: Option<(SocketAddr, UdpSocket)>,
    /// By direction. A datagram waits for those before it, whatever its own due time.
    in_flight: [VecDeque<(Instant, Box<[u8]>)>; 2],
}

impl Tunnel {
    pub(crate) fn new(entrance: UdpSocket, target: SocketAddr, paths: [Arc<Path>; 2]) -> Self {
        Self { entrance, target, paths, flow: None, in_flight: Default::default() }
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.entrance, token, Interest::READABLE)
    }

    /// Takes all that has arrived at either end.
    pub(crate) fn read(&mut self, registry: &Registry, token: Token, scratch: &mut [u8]) {
        while let Ok((length, sender)) = self.entrance.recv_from(scratch) {
            if self.flow.as_ref().is_none_or(|(known, _)| *known != sender) {
                self.flow = open_exit(registry, token).ok().map(|exit| (sender, exit));
                self.in_flight = Default::default();
            }
            self.queue(0, &scratch[..length]);
        }
        while let Some(Ok(length)) = self.flow.as_ref().map(|(_, exit)| exit.recv(scratch)) {
            self.queue(1, &scratch[..length]);
        }
    }

    fn queue(&mut self, direction: usize, bytes: &[u8]) {
        let due = self.paths[direction].carry_packet(Instant::now(), bytes.len() + HEADER_BYTES);
        let in_flight = &mut self.in_flight[direction];
        if let Some(due) = due.filter(|_| in_flight.len() < IN_FLIGHT_MAX) {
            in_flight.push_back((due, bytes.into()));
        }
    }

    /// Delivers what is due, and says when the next will be.
    pub(crate) fn write(&mut self, now: Instant) -> Option<Instant> {
        let (sender, exit) = self.flow.as_ref()?;
        let ends = [(exit, self.target), (&self.entrance, *sender)];
        for (in_flight, (socket, address)) in self.in_flight.iter_mut().zip(ends) {
            while let Some((_, bytes)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
                // A datagram that cannot be sent is lost, as on any network.
                let _ = socket.send_to(&bytes, address);
            }
        }
        self.in_flight.iter().filter_map(|queue| Some(queue.front()?.0)).min()
    }
}

fn open_exit(registry: &Registry, token: Token) -> io::Result<UdpSocket> {
    let mut exit = bind((Ipv4Addr::LOCALHOST, 0).into())?;
    registry.register(&mut exit, token, Interest::READABLE)?;
    Ok(exit)
}

/// A socket with as much room as the system allows, so that a late relay loses nothing.
pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20);
    Ok(socket)
}
