//! One of the proxy's threads: an event loop over its links' sockets and a heap of due times.
//!
//! Tokio's timer and `epoll_wait` both count whole milliseconds, which would add up to 3 ms to a
//! transfer's three hops. So the loop sleeps in `ppoll` on the epoll descriptor itself.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use mio::{
    Events, Interest, Poll, Token, Waker,
    event::Event,
    net::{TcpListener, TcpStream},
};
use rustix::event::{PollFd, PollFlags, Timespec};
use slab::Slab;

use crate::{datagrams::Tunnel, path::Path, pipe::Pipe, precision};

/// Tokens below this are `2 * connection + side`. Tunnels follow, and then entrances.
const FIRST_TUNNEL: usize = usize::MAX / 4;
const FIRST_ENTRANCE: usize = usize::MAX / 2;
const MAILBOX: Token = Token(usize::MAX);
const READ_BYTES_MAX: usize = 128 << 10;
/// With an alarm due this soon, input does not wake the thread. The kernel has noted when it arrived.
const NAP_MAX: Duration = Duration::from_micros(300);

/// The listening end of a link.
pub(crate) struct Entrance {
    pub(crate) listener: TcpListener,
    pub(crate) target: SocketAddr,
    pub(crate) paths: [Arc<Path>; 2],
}

pub(crate) enum Order {
    Open(Entrance),
    Tunnel(Tunnel),
    /// A cut has healed.
    Resume,
    Stop,
}

#[derive(Clone)]
pub(crate) struct Mailbox {
    pub(crate) orders: mpsc::Sender<Order>,
    pub(crate) waker: Arc<Waker>,
}

impl Mailbox {
    /// Does nothing once the relay has stopped.
    pub(crate) fn send(&self, order: Order) {
        if self.orders.send(order).is_ok() {
            let _ = self.waker.wake();
        }
    }
}

/// Side 0 is whoever dialled, side 1 the target. `pipes[side]` carries what `sockets[side]` says.
struct Connection {
    sockets: [TcpStream; 2],
    pipes: [Pipe; 2],
    /// The one entry in the heap that counts for each pipe.
    alarms: [Option<Instant>; 2],
}

pub(crate) struct Relay {
    poll: Poll,
    inbox: mpsc::Receiver<Order>,
    entrances: Vec<Entrance>,
    tunnels: Vec<Tunnel>,
    connections: Slab<Connection>,
    alarms: BinaryHeap<Reverse<(Instant, usize, usize)>>,
    scratch: Vec<u8>,
    /// The least delay of its links. No input may go unread for longer.
    delay_min: Duration,
}

impl Relay {
    pub(crate) fn new(inbox: mpsc::Receiver<Order>) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), MAILBOX)?;
        let relay = Self {
            poll,
            inbox,
            entrances: Vec::new(),
            tunnels: Vec::new(),
            connections: Slab::new(),
            alarms: BinaryHeap::new(),
            scratch: vec![0; READ_BYTES_MAX],
            delay_min: Duration::MAX,
        };
        Ok((relay, waker))
    }

    pub(crate) fn run(mut self) {
        precision::sharpen_timers();
        let mut events = Events::with_capacity(256);
        loop {
            let now = Instant::now();
            let next_datagram = self.tunnels.iter_mut().filter_map(|it| it.write(now)).min();
            self.wait(&mut events, next_datagram);
            for event in &events {
                match event.token() {
                    MAILBOX if !self.obey() => return,
                    MAILBOX => {}
                    Token(token @ FIRST_ENTRANCE..) => self.accept(token - FIRST_ENTRANCE),
                    token @ Token(FIRST_TUNNEL..) => {
                        let tunnel = &mut self.tunnels[token.0 - FIRST_TUNNEL];
                        tunnel.read(self.poll.registry(), token, &mut self.scratch);
                    }
                    Token(token) => self.notice(token / 2, token % 2, event),
                }
            }
            self.ring_alarms();
        }
    }

    /// Sleeps until a socket is ready or an alarm is due. A signal only ends the sleep early.
    fn wait(&mut self, events: &mut Events, next_datagram: Option<Instant>) {
        events.clear();
        let next_alarm = self.alarms.peek().map(|Reverse((due, ..))| *due);
        let due = next_alarm.into_iter().chain(next_datagram).min();
        let left = due.map(|due| due.saturating_duration_since(Instant::now()));
        let nap = left.filter(|left| *left < NAP_MAX.min(self.delay_min));
        nap.into_iter().for_each(std::thread::sleep);
        let timeout = left.map(|left| Timespec::try_from(left).expect("no delay is that long"));
        let mut descriptors = [PollFd::new(self.poll.registry(), PollFlags::IN)];
        if nap.is_some() || rustix::event::poll(&mut descriptors, timeout.as_ref()) == Ok(1) {
            let _ = self.poll.poll(events, Some(Duration::ZERO));
        }
    }

    /// Returns whether to go on.
    fn obey(&mut self) -> bool {
        while let Ok(order) = self.inbox.try_recv() {
            match order {
                Order::Open(mut entrance) => {
                    let token = Token(FIRST_ENTRANCE + self.entrances.len());
                    let registry = self.poll.registry();
                    registry
                        .register(&mut entrance.listener, token, Interest::READABLE)
                        .expect("a fresh listener can be watched");
                    let delays = entrance.paths.iter().map(|path| path.delay);
                    self.delay_min = delays.fold(self.delay_min, Duration::min);
                    self.entrances.push(entrance);
                }
                Order::Tunnel(mut tunnel) => {
                    let token = Token(FIRST_TUNNEL + self.tunnels.len());
                    let registered = tunnel.register(self.poll.registry(), token);
                    registered.expect("a fresh socket can be watched");
                    self.tunnels.push(tunnel);
                }
                Order::Resume => {
                    let keys: Vec<_> = self.connections.iter().map(|(key, _)| key).collect();
                    for key in keys {
                        self.turn(key, 0);
                        self.turn(key, 1);
                    }
                }
                Order::Stop => return false,
            }
        }
        true
    }

    fn accept(&mut self, entrance: usize) {
        while let Ok((dialler, _)) = self.entrances[entrance].listener.accept() {
            // On failure the dialler sees its connection close, as it would on a real network.
            let _ = self.connect(entrance, dialler);
        }
    }

    fn connect(&mut self, entrance: usize, dialler: TcpStream) -> io::Result<()> {
        let Entrance { target, paths: [out, back], .. } = &self.entrances[entrance];
        let mut sockets = [dialler, TcpStream::connect(*target)?];
        let slot = self.connections.vacant_entry();
        for (side, socket) in sockets.iter_mut().enumerate() {
            socket.set_nodelay(true)?;
            precision::stamp_arrivals(socket);
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.poll.registry().register(socket, Token(2 * slot.key() + side), interest)?;
        }
        let now = Instant::now();
        let pipes = [
            Pipe::new(out.clone(), now + out.delay + back.delay),
            Pipe::new(back.clone(), now + out.delay),
        ];
        slot.insert(Connection { sockets, pipes, alarms: [None; 2] });
        Ok(())
    }

    fn notice(&mut self, key: usize, side: usize, event: &Event) {
        let Some(Connection { pipes, .. }) = self.connections.get_mut(key) else { return };
        let closed = event.is_read_closed() || event.is_error();
        pipes[side].closing |= closed;
        pipes[side].readable |= closed || event.is_readable();
        let unblocked = !pipes[1 - side].writable && (event.is_writable() || event.is_error());
        pipes[1 - side].writable |= unblocked;
        self.turn(key, side);
        if unblocked {
            self.turn(key, 1 - side);
        }
    }

    fn ring_alarms(&mut self) {
        let now = Instant::now();
        while let Some(&Reverse((due, key, side))) = self.alarms.peek()
            && due < now
        {
            self.alarms.pop();
            let Some(connection) = self.connections.get_mut(key) else { continue };
            if connection.alarms[side].take_if(|alarm| *alarm == due).is_some() {
                self.turn(key, side);
            }
        }
    }

    fn turn(&mut self, key: usize, side: usize) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let Connection { sockets, pipes, alarms } = connection;
        let next = pipes[side].turn(&sockets[side], &sockets[1 - side], &mut self.scratch);
        if pipes.iter().all(Pipe::is_finished) {
            self.connections.remove(key);
        } else if let Some(due) = next
            && alarms[side].is_none_or(|alarm| due < alarm)
        {
            alarms[side] = Some(due);
            self.alarms.push(Reverse((due, key, side)));
        }
    }
}
