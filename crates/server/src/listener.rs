//! Accepts connections on any of the three ports, on a budget.
//!
//! A connection that has sent nothing costs only its file descriptor, so anyone can open tens of
//! thousands a second. Those wait apart, where they can evict only each other. One that has spoken
//! gets a handshake, and the CPU budget bounds how many of those begin in a second. So a flood of
//! either kind leaves a genuine caller the few round trips that it needs to show who it is.

use std::{sync::Arc, time::Duration};

use socket2::SockRef;
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
};

use crate::{
    budget::{CpuBudget, Occupant, Slots},
    tcp,
    usage::{Party, Resource, Usage},
};

/// Enough for all the clients of a replica that has failed to connect to this one at once.
const HANDSHAKE_BURST: Duration = Duration::from_millis(250);

/// A port, and what its connections may cost before they have shown who they are.
pub(crate) struct Listener {
    pub(crate) socket: std::net::TcpListener,
    pub(crate) limits: Limits,
    pub(crate) cpu: Arc<CpuBudget>,
    pub(crate) usage: Usage,
}

/// How many connections of strangers a port keeps.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Those that have sent nothing.
    pub(crate) silent: usize,
    /// Those that have. It is for the port to apply this, since only it can tell who they are.
    pub(crate) strangers: usize,
}

impl Limits {
    /// For a port that is open to anyone, in a process that may have this many files open.
    pub(crate) fn public(files_max: usize) -> Self {
        Self { silent: (files_max / 6).min(8192), strangers: (files_max / 10).min(2048) }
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
        Self { socket, limits, cpu: Arc::new(CpuBudget::new(cores, HANDSHAKE_BURST)), usage }
    }

    /// Calls `serve` for each connection once it has sent something, in a task of its own.
    pub(crate) async fn run<F: Future<Output = ()> + Send>(
        self,
        serve: impl Fn(TcpStream, Arc<Occupant>) -> F + Send + Sync + 'static,
    ) {
        let Self { socket, limits, cpu, usage } = self;
        let socket = TcpListener::from_std(socket).expect("the runtime has an IO driver");
        let (silent, shared) = (Slots::new(limits.silent), Arc::new((serve, usage)));
        loop {
            let (stream, address) = match cpu.meter(socket.accept()).await {
                Ok((stream, address)) => (stream, address.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let (occupant, shared) = (Occupant::new(address), shared.clone());
            let slot = silent.take(&occupant);
            tokio::spawn(async move {
                let (serve, usage) = &*shared;
                usage.charge(Party::Address(address), Resource::Connections, 1);
                let spoke = occupant.unless_evicted(has_spoken(&stream)).await;
                drop(slot);
                match spoke {
                    // Boxed only now, so that a silent connection does not pay for its size.
                    Ok(true) => Box::pin(serve(stream, occupant)).await,
                    Ok(false) => usage.refuse(Party::Address(address), "hung_up_early"),
                    Err(reason) => usage.refuse(Party::Address(address), reason),
                }
            });
        }
    }
}

/// Whether it has sent something, and has not hung up while it waited in the kernel's backlog. So a
/// handshake costs whoever asks for it at least a socket for that long.
async fn has_spoken(stream: &TcpStream) -> bool {
    if !matches!(stream.peek(&mut [0]).await, Ok(1)) {
        return false;
    }
    let ready = stream.ready(Interest::READABLE).await;
    ready.is_ok_and(|ready| !ready.is_read_closed()) && stream.set_nodelay(true).is_ok()
}
