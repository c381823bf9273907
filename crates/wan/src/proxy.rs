//! The proxy as its owner sees it: links to add, cut and heal.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::{Arc, atomic::Ordering, mpsc},
    thread::{self, JoinHandle},
};

use crate::{
    Conditions, Site,
    datagrams::{self, Tunnel},
    path::{Path, Topology},
    relay::{Entrance, Mailbox, Order, Relay},
};

/// The name of the proxy's threads, by which their CPU time can be told from their process's.
pub const THREAD_NAME: &str = "wan";

/// Enough that a burst on one link seldom delays another.
const THREADS_MAX: usize = 4;

/// A running proxy. Dropping it closes every link.
pub struct Wan {
    topology: Topology,
    relays: Vec<(Mailbox, JoinHandle<()>)>,
    links: usize,
}

/// One way along a [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From whoever dialled to the target.
    Out,
    /// From the target to whoever dialled.
    Back,
}

/// An address at one site that leads to a server at another.
#[derive(Clone)]
pub struct Link {
    pub(crate) address: SocketAddr,
    pub(crate) paths: [Arc<Path>; 2],
    /// Of the thread that holds back what a cut stops. The shaper holds nothing back.
    pub(crate) mailbox: Option<Mailbox>,
}

impl Wan {
    /// Starts the proxy's threads. They need no async runtime, and sleep while nothing flows.
    pub fn start(conditions: Conditions) -> io::Result<Self> {
        let mut wan = Self { topology: Topology::new(conditions), relays: Vec::new(), links: 0 };
        for _ in 0..thread::available_parallelism()?.get().div_ceil(4).min(THREADS_MAX) {
            let (orders, inbox) = mpsc::channel();
            let (relay, waker) = Relay::new(inbox)?;
            let thread = thread::Builder::new().name(THREAD_NAME.into()).spawn(|| relay.run())?;
            wan.relays.push((Mailbox { orders, waker: Arc::new(waker) }, thread));
        }
        Ok(wan)
    }

    /// Makes `listener` the way from site `from` to `target`, which stands at site `to`.
    pub fn link(
        &mut self,
        from: Site,
        to: Site,
        listener: TcpListener,
        target: SocketAddr,
    ) -> io::Result<Link> {
        let paths = [self.topology.path(from, to), self.topology.path(to, from)];
        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let listener = mio::net::TcpListener::from_std(listener);
        let mailbox = self.relays[self.links % self.relays.len()].0.clone();
        self.links += 1;
        mailbox.send(Order::Open(Entrance { listener, target, paths: paths.clone() }));
        Ok(Link { address, paths, mailbox: Some(mailbox) })
    }

    /// Likewise for both TCP and UDP, from a port that is free for both.
    pub fn link_with_udp(&mut self, from: Site, to: Site, target: SocketAddr) -> io::Result<Link> {
        let (listener, socket) = loop {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            match datagrams::bind(listener.local_addr()?) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                socket => break (listener, socket?),
            }
        };
        let link = self.link(from, to, listener, target)?;
        let mailbox = link.mailbox.as_ref().expect("the proxy's links have one");
        mailbox.send(Order::Tunnel(Tunnel::new(socket, target, link.paths.clone())));
        Ok(link)
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        for (mailbox, thread) in self.relays.drain(..) {
            mailbox.send(Order::Stop);
            // A relay that panicked has already said why.
            let _ = thread.join();
        }
    }
}

impl Link {
    /// What to dial.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Lets nothing through in one direction, not even news of a close, and tells neither end.
    /// As with TCP over a dead cable, the bytes wait and the sender's buffers fill.
    /// Datagrams are lost.
    pub fn cut(&self, direction: Direction) {
        self.paths[direction as usize].cut.store(true, Ordering::SeqCst);
    }

    /// Ends the cuts in both directions. What was held back arrives at once.
    pub fn heal(&self) {
        let healed = self.paths.each_ref().map(|path| path.cut.swap(false, Ordering::SeqCst));
        if let Some(mailbox) = self.mailbox.as_ref().filter(|_| healed.contains(&true)) {
            mailbox.send(Order::Resume);
        }
    }
}
