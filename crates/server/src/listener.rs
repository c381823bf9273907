//! Accepts connections on any of the three ports, on a budget.
//!
//! A connection that has sent nothing costs only its file descriptor, so anyone can open tens of
//! thousands a second. Those wait apart, where they can evict only each other. One that has spoken
//! waits there too until the CPU budget can afford its handshake. Handshakes begin a few at a time,
//! between the steps of those that have begun, so a flood of either kind leaves a genuine caller the
//! few round trips that it needs to show who it is.
//!
//! When the queue is full, either accepting pauses or somebody is evicted. Pausing extends the queue
//! into the kernel, which cannot tell one address from another. Evicting can, but within one address
//! it favours whoever dials again the fastest. So a connection from a [`KnownAddresses`] entry keeps its
//! place once it has spoken, and any other can be evicted. Only a flood from a known address makes
//! accepting pause. Known addresses also have a queue of their own.
//!
//! A connection whose handshake has begun has a second to show who it is. Until the oldest has had
//! that, a full port lets no other begin, so no number of addresses can turn it over any faster.

use std::{collections::HashSet, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};

use crate::{
    budget::{CpuBudget, Occupant, Slot, Slots},
    tcp,
    usage::{Party, Resource, Usage},
};

/// Enough for all the clients of a replica that has failed to connect to this one at once.
const HANDSHAKE_BURST: Duration = Duration::from_millis(250);
/// New connections that may queue for the CPU budget at once. A handshake that has begun waits behind
/// no more of them, which is some milliseconds.
const GATE_PLACES: usize = 64;
/// Several for each member that we design for.
const KNOWN_ADDRESSES_MAX: usize = 1 << 16;
/// Three round trips across the world.
const FAIR_CHANCE: Duration = Duration::from_secs(1);
/// An address's share of the connections that wait is one in this many.
const SILENT_SHARES: usize = 64;
const HUNG_UP: &str = "hung_up_early";

/// A port, and what its connections may cost before they have shown who they are.
pub(crate) struct Listener {
    pub(crate) socket: std::net::TcpListener,
    silent_max: usize,
    /// It is for the port to fill these, since only it can tell when a caller is no stranger.
    pub(crate) strangers: Slots,
    /// For handshakes.
    pub(crate) cpu: Arc<CpuBudget>,
    accepting: CpuBudget,
    pub(crate) usage: Usage,
    pub(crate) known: KnownAddresses,
}

/// The addresses from which somebody has proved who it is. Clones share the set.
#[derive(Clone, Default)]
pub(crate) struct KnownAddresses(Arc<Mutex<HashSet<Party>>>);

impl KnownAddresses {
    /// A full set starts afresh. To be forgotten costs a caller only its advantage in a flood.
    pub(crate) fn add(&self, address: IpAddr) {
        let mut known = self.0.lock();
        if known.len() == KNOWN_ADDRESSES_MAX {
            known.clear();
        }
        known.insert(Party::Address(address).canonical());
    }

    fn contains(&self, address: IpAddr) -> bool {
        self.0.lock().contains(&Party::Address(address).canonical())
    }
}

/// How many connections of strangers a port keeps.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Those that have sent nothing, or whose handshake has yet to begin.
    pub(crate) silent: usize,
    /// The others.
    pub(crate) strangers: usize,
    /// As many of those as honest callers open at once from one address.
    pub(crate) strangers_share: usize,
}

impl Limits {
    /// For a port that is open to anyone, in a process that may have this many files open.
    ///
    /// A peer opens a few connections, so a flood is told by its address early.
    pub(crate) fn public(files_max: usize) -> Self {
        let strangers = (files_max / 10).min(2048);
        Self {
            silent: (files_max / 6).min(8192),
            strangers,
            strangers_share: strangers.div_ceil(64),
        }
    }

    /// The same, where hundreds of members may be behind one address.
    pub(crate) fn for_members(files_max: usize) -> Self {
        let public = Self::public(files_max);
        Self { strangers_share: public.strangers / 2, ..public }
    }
}

impl Listener {
    pub(crate) fn new(
        socket: std::net::TcpListener,
        limits: Limits,
        cores: f64,
        usage: Usage,
    ) -> Self {
        tcp::prefer_cubic(&SockRef::from(&socket));
        socket.set_nonblocking(true).expect("a listening socket can be made non-blocking");
        let budget = || CpuBudget::new(cores, HANDSHAKE_BURST);
        Self {
            socket,
            silent_max: limits.silent,
            strangers: Slots::new(limits.strangers, limits.strangers_share),
            cpu: Arc::new(budget()),
            accepting: budget(),
            usage,
            known: KnownAddresses::default(),
        }
    }

    /// Calls `serve` for each connection once it has sent something, in a task of its own.
    pub(crate) async fn run<F: Future<Output = ()> + Send>(
        self,
        serve: impl Fn(TcpStream, Arc<Occupant>) -> F + Send + Sync + 'static,
    ) {
        let Self { socket, silent_max, strangers, cpu, accepting, usage, known } = self;
        let socket = TcpListener::from_std(socket).expect("the runtime has an IO driver");
        let places = [(); 2].map(|()| Semaphore::new(GATE_PLACES));
        let gate = Arc::new(Gate { cpu, strangers, usage, known, places });
        let serve = Arc::new(serve);
        // An evicted connection keeps its file until its task has run, and accepting can be faster.
        // So evicting begins before the files run out, and then accepting waits for it.
        let files = Arc::new(Semaphore::new(silent_max));
        let silent =
            Slots::new(silent_max - silent_max.div_ceil(8), silent_max.div_ceil(SILENT_SHARES));
        loop {
            let file = files.clone().acquire_owned().await.expect("it is never closed");
            let (stream, address) = match accepting.meter(socket.accept()).await {
                Ok((stream, address)) => (stream, address.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let (occupant, gate, serve) = (Occupant::new(address), gate.clone(), serve.clone());
            let slot = silent.take(&occupant);
            tokio::spawn(async move {
                gate.usage.charge(Party::Address(address), Resource::Connections, 1);
                let passed = gate.pass(&stream, &occupant, slot).await;
                drop(file);
                match passed {
                    // Boxed only now, so that a silent connection does not pay for its size.
                    Ok(()) => Box::pin(serve(stream, Occupant::new(address))).await,
                    Err(reason) => gate.usage.refuse(Party::Address(address), reason),
                }
            });
        }
    }
}

/// Lets connections begin their handshakes, in the order in which they spoke.
struct Gate {
    cpu: Arc<CpuBudget>,
    strangers: Slots,
    usage: Usage,
    known: KnownAddresses,
    /// For other addresses, and for known ones.
    places: [Semaphore; 2],
}

impl Gate {
    /// Fails if the connection is evicted or hangs up first. So a handshake costs whoever asks for
    /// it at least a socket for as long as the queue lasts.
    async fn pass(
        &self,
        stream: &TcpStream,
        occupant: &Occupant,
        slot: Slot,
    ) -> Result<(), &'static str> {
        let mut slot = Some(slot);
        let queue = async {
            stream.peek(&mut [0]).await.ok().filter(|&bytes| bytes == 1)?;
            let is_known = self.known.contains(occupant.address);
            slot.take_if(|_| is_known);
            self.places[usize::from(is_known)].acquire().await.ok()
        };
        let _place = occupant.unless_evicted(queue).await?.ok_or(HUNG_UP)?;
        // The head of the queue is the oldest, and would be evicted before its turn came.
        drop(slot);
        self.strangers.until_room(FAIR_CHANCE).await;
        drop(self.cpu.turn().await);
        let is_open = stream.ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed());
        (is_open && stream.set_nodelay(true).is_ok()).then_some(()).ok_or(HUNG_UP)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        sync::mpsc,
        time::{sleep, timeout},
    };

    use super::*;

    #[tokio::test]
    async fn a_known_address_keeps_its_place_in_the_queue_and_one_that_hangs_up_gets_no_handshake()
    {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&socket, 1024).unwrap();
        let (address, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 96, strangers: 0, strangers_share: 0 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        listener.known.add(Ipv4Addr::LOCALHOST.into());
        let (cpu, (sender, mut served)) = (listener.cpu.clone(), mpsc::unbounded_channel());
        let busy = cpu.exclusive_turn().await;
        tokio::spawn(listener.run(move |mut stream, _| {
            let sender = sender.clone();
            async move { _ = sender.send(stream.read_u8().await.unwrap()) }
        }));
        let mut callers = Vec::new();
        for name in 0..=u8::MAX {
            callers.push(TcpStream::connect(address).await.unwrap());
            callers.last_mut().unwrap().write_u8(name).await.unwrap();
        }
        let _odd_ones = Vec::from_iter(callers.into_iter().skip(1).step_by(2));
        // It lets the runtime see the others hang up.
        sleep(Duration::from_millis(10)).await;
        drop(busy);
        for _ in 0..128 {
            let name = timeout(Duration::from_secs(120), served.recv()).await;
            assert_eq!(name.expect("none was evicted").unwrap() % 2, 1);
        }
    }
}
