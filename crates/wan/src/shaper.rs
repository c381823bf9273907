//! A network of real packets: the kernel's own TCP and UDP, delayed and dropped on TUN devices.
//!
//! Every server listens on 127.0.0.1. To reach one at site `to` from site `from`, a program dials
//! `10.from.plane.to`, which is routed to the device of `from`. The shaper hands the packet back to
//! the kernel later, as one from `10.to.plane.from` for 127.0.0.1, so the answer takes the way back.
//! That only exchanges bytes of the same parity, which leaves every checksum valid.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read, Write},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, Timespec};

use crate::{
    Conditions, Impairment, Link, Loss, LossProcess, Site, THREAD_NAME,
    impairment::Access,
    namespace,
    path::{Path, Topology},
    precision,
};

const PACKET_BYTES_MAX: usize = 1500;
/// Offsets in an IPv4 header.
const PROTOCOL: usize = 9;
const SOURCE: usize = 12;
const DESTINATION: usize = 16;
const HEADER_BYTES: usize = 20;
const UDP: u8 = 17;
/// How often an idle thread looks whether it should stop.
const SLEEP_MAX: Duration = Duration::from_millis(100);
/// The most that one turn reads, so that a burst does not make the packets that are due late.
const TURN_PACKETS_MAX: usize = 64;

/// What only a network of real packets can do.
#[derive(Clone, Debug, Default)]
pub struct Packets {
    /// What is lost, each way between any two sites.
    pub loss: Loss,
    /// Whether a firewall drops all UDP between sites.
    pub blocks_udp: bool,
    /// The congestion control of every TCP connection between sites, whatever its ends ask for.
    pub congestion_control: Option<String>,
}

/// Traffic that shares the paths between sites and their losses, but is cut separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    /// Between replicas.
    Peers,
    /// From members to replicas.
    Members,
}

/// A running shaper, with a thread for each site. Dropping it removes its devices.
pub struct Shaper {
    /// By sender, receiver and plane.
    paths: Vec<Vec<[Arc<Path>; 2]>>,
    /// By site.
    accesses: Arc<[Access]>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Shaper {
    /// Fails unless the process has [a namespace of its own](crate::enter_namespace).
    pub fn start(conditions: Conditions, packets: &Packets) -> io::Result<Self> {
        let (sites, topology) = (conditions.delays.sites(), Topology::new(conditions));
        let planes = |from, to| [(); 2].map(|()| topology.path(from, to));
        let paths = (0..sites).map(|from| (0..sites).map(|to| planes(from, to)).collect());
        let accesses = (0..sites).map(|_| Access::default()).collect();
        let mut shaper =
            Self { paths: paths.collect(), accesses, stop: Arc::default(), threads: Vec::new() };
        let lock = packets.congestion_control.as_ref().map(|name| format!("congctl lock {name}"));
        for site in 0..sites {
            let route = format!("10.{site}.0.0/16 {}", lock.as_deref().unwrap_or_default());
            let way = |paths: &[Arc<Path>; 2]| Way {
                paths: paths.clone(),
                losses: LossProcess::new(packets.loss),
                in_flight: Default::default(),
            };
            let router = Router {
                tun: namespace::open_tun(&format!("site{site}"), &route)?,
                ways: shaper.paths[site].iter().map(way).collect(),
                accesses: shaper.accesses.clone(),
                blocks_udp: packets.blocks_udp,
                started: Instant::now(),
            };
            let stop = shaper.stop.clone();
            let thread = thread::Builder::new().name(THREAD_NAME.into());
            shaper.threads.push(thread.spawn(move || router.run(&stop))?);
        }
        Ok(shaper)
    }

    /// The way from site `from` to `port` of 127.0.0.1, taken to be at site `to`. All links between
    /// two sites in one plane are cut together.
    pub fn link(&self, from: Site, to: Site, plane: Plane, port: u16) -> Link {
        let path = |from: Site, to: Site| self.paths[from][to][plane as usize].clone();
        let address = SocketAddr::from(([10, from as u8, plane as u8, to as u8], port));
        Link { address, paths: [path(from, to), path(to, from)], mailbox: None }
    }

    /// Impairs what passes between the replica at `site` and the other replicas.
    pub fn impair(&self, site: Site, impairment: Impairment) {
        self.accesses[site].impair(impairment);
    }

    /// Ends every impairment.
    pub fn repair(&self) {
        self.accesses.iter().for_each(Access::repair);
    }
}

impl Drop for Shaper {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::SeqCst);
        // A thread that panicked has already said why.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Carries all that one site sends.
struct Router {
    tun: File,
    /// By receiver.
    ways: Vec<Way>,
    accesses: Arc<[Access]>,
    blocks_udp: bool,
    started: Instant,
}

struct Way {
    /// By plane.
    paths: [Arc<Path>; 2],
    losses: LossProcess,
    /// By plane. A packet waits for those before it, whatever its own due time.
    in_flight: [VecDeque<(Instant, Box<[u8]>)>; 2],
}

impl Router {
    fn run(mut self, stop: &AtomicBool) {
        precision::sharpen_timers();
        let mut packet = [0; PACKET_BYTES_MAX];
        while !stop.load(Ordering::Relaxed) {
            let sleep = Timespec::try_from(self.deliver()).expect("no sleep is that long");
            let mut descriptors = [PollFd::new(&self.tun, PollFlags::IN)];
            if rustix::event::poll(&mut descriptors, Some(&sleep)) == Ok(1) {
                for _ in 0..TURN_PACKETS_MAX {
                    let Ok(length) = self.tun.read(&mut packet) else { break };
                    self.route(&mut packet[..length]);
                }
            }
        }
    }

    /// Hands back the packets that are due, and says how long it is until the next.
    fn deliver(&mut self) -> Duration {
        let now = Instant::now();
        for queue in self.ways.iter_mut().flat_map(|way| &mut way.in_flight) {
            while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= now) {
                // A packet that the kernel does not take is lost, as on any network.
                let _ = self.tun.write(&packet);
            }
        }
        let queues = self.ways.iter().flat_map(|way| &way.in_flight);
        let next = queues.filter_map(|queue| Some(queue.front()?.0)).min();
        next.map_or(SLEEP_MAX, |due| due.saturating_duration_since(Instant::now()))
    }

    fn route(&mut self, packet: &mut [u8]) -> Option<()> {
        let is_ipv4 = packet.len() >= HEADER_BYTES && packet[0] >> 4 == 4;
        if !is_ipv4 || (self.blocks_udp && packet[PROTOCOL] == UDP) {
            return None;
        }
        let [network, from, plane, to] = *packet[DESTINATION..].first_chunk()?;
        let (way, now) = (self.ways.get_mut(usize::from(to))?, Instant::now());
        let mut due = way.paths.get(usize::from(plane))?.carry_packet(now, packet.len())?;
        if plane == Plane::Peers as u8 {
            let (sender, receiver) =
                (self.accesses.get(usize::from(from))?, &self.accesses[usize::from(to)]);
            due += sender.pass(receiver, now, packet.len())? - now;
        }
        if !way.losses.loses(now - self.started, rand::random) {
            packet.copy_within(SOURCE..DESTINATION, DESTINATION);
            packet[SOURCE..DESTINATION].copy_from_slice(&[network, to, plane, from]);
            way.in_flight[usize::from(plane)].push_back((due, packet.into()));
        }
        Some(())
    }
}
