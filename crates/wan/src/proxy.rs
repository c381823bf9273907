//! The proxy as its owner sees it: links to add, cut and heal.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use crate::{
    Delays, Site,
    pipe::{Path, Uplink},
    relay::{Entrance, Mailbox, Order, Relay},
};

/// The name of the proxy's threads, by which their CPU time can be told from their process's.
pub const THREAD_NAME: &str = "wan";

/// Enough that a burst on one link seldom delays another.
const THREADS_MAX: usize = 4;

/// What the network does to every byte.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// The least time from site to site.
    pub delays: Delays,
    /// A random extra of up to this much. Bytes of one connection never pass each other.
    pub jitter: Duration,
    /// What each site can send over all its links together.
    pub uplink_bits_per_second: Option<NonZeroU64>,
}

impl From<Delays> for Conditions {
    fn from(delays: Delays) -> Self {
        Self { delays, jitter: Duration::ZERO, uplink_bits_per_second: None }
    }
}

/// A running proxy. Dropping it closes every link.
pub struct Wan {
    conditions: Conditions,
    uplinks: Vec<Option<Arc<Uplink>>>,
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
    address: SocketAddr,
    paths: [Arc<Path>; 2],
    mailbox: Mailbox,
}

impl Wan {
    /// Starts the proxy's threads. They need no async runtime, and sleep while nothing flows.
    pub fn start(conditions: Conditions) -> io::Result<Self> {
        let uplink = |_| conditions.uplink_bits_per_second.map(Uplink::new).map(Arc::new);
        let uplinks = (0..conditions.delays.sites()).map(uplink).collect();
        let mut wan = Self { conditions, uplinks, relays: Vec::new(), links: 0 };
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
        let path = |from: Site, to| Path {
            delay: self.conditions.delays.one_way(from, to),
            jitter: self.conditions.jitter,
            uplink: self.uplinks[from].clone(),
            cut: AtomicBool::new(false),
        };
        let paths = [path(from, to), path(to, from)].map(Arc::new);
        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let listener = mio::net::TcpListener::from_std(listener);
        let mailbox = self.relays[self.links % self.relays.len()].0.clone();
        self.links += 1;
        mailbox.send(Order::Open(Entrance { listener, target, paths: paths.clone() }));
        Ok(Link { address, paths, mailbox })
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
    pub fn cut(&self, direction: Direction) {
        self.paths[direction as usize].cut.store(true, Ordering::SeqCst);
    }

    /// Ends the cuts in both directions. What was held back arrives at once.
    pub fn heal(&self) {
        let healed = self.paths.each_ref().map(|path| path.cut.swap(false, Ordering::SeqCst));
        if healed.contains(&true) {
            self.mailbox.send(Order::Resume);
        }
    }
}
