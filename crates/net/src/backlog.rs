//! The kernel's queue of connections that have yet to be accepted.
//!
//! Once it is full, the kernel drops everyone's SYNs alike, and one host can dial faster than a replica
//! can accept and close. So when accepting falls behind, a socket filter drops the SYNs of the addresses
//! that have filled the queue, for a moment. TCP sends them again. Only a completed TCP handshake counts
//! against an address, so nobody can have another's dropped by forging it.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::future::poll_fn;
use tokio::{
    net::{TcpListener, TcpStream},
    task::coop::unconstrained,
    time::{Sleep, sleep},
};

/// Long enough for every member to reconnect at once.
pub const LENGTH: usize = 4096;
/// Accepting is behind once it has taken this many without emptying the queue.
const RUN_MAX: usize = LENGTH / 4;
/// An address may have one in this many of those.
const SHARES: usize = 32;
/// Time to empty a full queue, and within the second after which TCP tries again.
const PAUSE: Duration = Duration::from_millis(400);
/// The kernel bounds a filter's size.
const PAUSED_MAX: usize = 2 * SHARES;

/// An IPv4 address, or the /64 that one IPv6 host commands.
type Host = u64;

pub(crate) struct Backlog {
    socket: TcpListener,
    /// Who has been accepted since the queue was last empty.
    run: Vec<Host>,
    paused: BTreeSet<Host>,
    resume: Option<Pin<Box<Sleep>>>,
}

impl Backlog {
    pub(crate) fn new(socket: std::net::TcpListener) -> Self {
        let socket = TcpListener::from_std(socket).expect("the runtime has an IO driver");
        Self { socket, run: Vec::new(), paused: BTreeSet::new(), resume: None }
    }

    pub(crate) async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        // Otherwise a yield to the runtime would look like an empty queue.
        let (stream, address) = unconstrained(poll_fn(|context| self.poll_accept(context))).await?;
        self.run.push(host(address.ip()));
        if self.run.len() == RUN_MAX {
            self.pause_heaviest();
        }
        Ok((stream, address))
    }

    fn poll_accept(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<(TcpStream, SocketAddr)>> {
        if self.resume.take_if(|resume| resume.as_mut().poll(context).is_ready()).is_some() {
            self.paused.clear();
            drop_syns(&self.socket, &self.paused);
        }
        let accepted = self.socket.poll_accept(context);
        if accepted.is_pending() {
            self.run.clear();
        }
        accepted
    }

    fn pause_heaviest(&mut self) {
        let mut counts = HashMap::<Host, usize>::new();
        self.run.drain(..).for_each(|host| *counts.entry(host).or_default() += 1);
        counts.retain(|host, count| *count > RUN_MAX / SHARES && !self.paused.contains(host));
        // Otherwise the flood is spread thinly, and a pause would only hit an address that members share.
        if counts.values().sum::<usize>() > RUN_MAX / 2 {
            self.paused.extend(counts.into_keys().take(PAUSED_MAX - self.paused.len()));
            self.resume.get_or_insert_with(|| Box::pin(sleep(PAUSE)));
            drop_syns(&self.socket, &self.paused);
        }
    }
}

fn host(address: IpAddr) -> Host {
    match address.to_canonical() {
        IpAddr::V4(four) => four.to_bits().into(),
        IpAddr::V6(six) => (six.to_bits() >> 64) as u64,
    }
}

/// Replaces the listener's filter, in classic BPF. Accepted sockets inherit it, and get no SYNs.
#[cfg(target_os = "linux")]
fn drop_syns(socket: &TcpListener, hosts: &BTreeSet<Host>) {
    use libc::{
        BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MEM, BPF_MISC,
        BPF_RET, BPF_ST, BPF_TAX, BPF_TXA, BPF_W, SKF_NET_OFF,
    };
    use socket2::{SockFilter, SockRef};

    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 0x02;
    /// The bit of an IP header's first byte that tells version 6 from 4.
    const IS_IPV6: u32 = 0x20;

    let socket = SockRef::from(socket);
    if hosts.is_empty() {
        _ = socket.detach_filter();
        return;
    }
    // A jump skips this many instructions if its test holds, and that many if not.
    let jump = |test: u32, value, yes, no| SockFilter::new((BPF_JMP | test) as u16, yes, no, value);
    let op = |code: u32, value| SockFilter::new(code as u16, 0, 0, value);
    let load_ip = |size, offset| op(BPF_LD | size | BPF_ABS, (SKF_NET_OFF + offset) as u32);
    let (keep, discard) = (|| op(BPF_RET, u32::MAX), || op(BPF_RET, 0));
    // It leaves the source's upper half in the first word of memory, and its lower half in X.
    let mut program = vec![
        op(BPF_LD | BPF_B | BPF_ABS, TCP_FLAGS),
        jump(BPF_JSET, SYN, 1, 0),
        keep(),
        load_ip(BPF_W, 12),
        op(BPF_MISC | BPF_TAX, 0),
        load_ip(BPF_B, 0),
        op(BPF_ALU | BPF_AND, IS_IPV6),
        jump(BPF_JEQ, 0, 1, 0),
        load_ip(BPF_W, 8),
        op(BPF_ST, 0),
    ];
    for host in hosts {
        program.extend([
            op(BPF_LD | BPF_MEM, 0),
            jump(BPF_JEQ, (host >> 32) as u32, 0, 3),
            op(BPF_MISC | BPF_TXA, 0),
            jump(BPF_JEQ, *host as u32, 0, 1),
            discard(),
        ]);
    }
    program.push(keep());
    // Without it, a flood delays others and does not keep them out.
    _ = socket.attach_filter(&program);
}

#[cfg(not(target_os = "linux"))]
fn drop_syns(_: &TcpListener, _: &BTreeSet<Host>) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpSocket,
        time::timeout,
    };

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(120);
    const FLOODER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 66, 0, 1));
    const OTHER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 66, 0, 2));

    fn listen(address: IpAddr) -> io::Result<Backlog> {
        let socket = std::net::TcpListener::bind((address, 0))?;
        rustix::net::listen(&socket, LENGTH as i32)?;
        socket.set_nonblocking(true)?;
        Ok(Backlog::new(socket))
    }

    /// On loopback, the kernel completes a handshake at once unless it drops the SYN.
    async fn dial(from: IpAddr, port: u16, time_limit: Duration) -> Option<TcpStream> {
        let (socket, to) = match from {
            IpAddr::V4(_) => (TcpSocket::new_v4().unwrap(), Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(_) => (TcpSocket::new_v6().unwrap(), from),
        };
        socket.bind((from, 0).into()).unwrap();
        timeout(time_limit, socket.connect((to, port).into())).await.ok().map(Result::unwrap)
    }

    #[tokio::test]
    async fn only_new_connections_of_the_address_that_filled_the_queue_are_paused() {
        let (four, six) = (Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into());
        let both = Ipv6Addr::UNSPECIFIED.into();
        for (own, flooder) in [(four, FLOODER), (both, FLOODER), (both, six)] {
            let Some(mut backlog) = listen(flooder).and_then(|_| listen(own)).ok() else {
                let is_ci = std::env::var("CI").is_ok_and(|it| it == "true");
                assert!(!is_ci, "CI must run all of this test, which takes IPv6");
                return eprintln!("the rest is skipped: it takes IPv6");
            };
            let port = backlog.socket.local_addr().unwrap().port();
            for from in [flooder].repeat(RUN_MAX - 1).into_iter().chain([OTHER]) {
                dial(from, port, TIMEOUT).await.unwrap();
            }
            for _ in 0..RUN_MAX {
                backlog.accept().await.unwrap();
            }
            // The pause ends only while the backlog is polled.
            assert!(dial(flooder, port, Duration::from_millis(100)).await.is_none());
            let mut caller = dial(OTHER, port, TIMEOUT).await.unwrap();
            caller.write_u8(7).await.unwrap();
            assert_eq!(backlog.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
            let resumed = async { tokio::join!(dial(flooder, port, TIMEOUT), backlog.accept()) };
            assert!(timeout(TIMEOUT, resumed).await.unwrap().0.is_some());
        }
    }

    #[tokio::test]
    async fn an_address_is_not_paused_while_accepting_keeps_up() {
        let mut backlog = listen(Ipv4Addr::LOCALHOST.into()).unwrap();
        let port = backlog.socket.local_addr().unwrap().port();
        for _ in 0..2 * RUN_MAX {
            let (accepted, _) =
                tokio::join!(biased; backlog.accept(), dial(FLOODER, port, TIMEOUT));
            assert!(accepted.is_ok() && backlog.paused.is_empty());
        }
    }

    /// The other address has a sixteenth of the queue, as members behind a load balancer might.
    #[tokio::test]
    async fn a_flood_from_many_addresses_does_not_pause_a_bystander_alone() {
        let mut backlog = listen(Ipv4Addr::LOCALHOST.into()).unwrap();
        let port = backlog.socket.local_addr().unwrap().port();
        for nth in 0..RUN_MAX {
            let flooder = Ipv4Addr::new(127, 67, (nth % 64) as u8, 1).into();
            dial(if nth % 16 == 0 { OTHER } else { flooder }, port, TIMEOUT).await.unwrap();
        }
        for _ in 0..RUN_MAX {
            backlog.accept().await.unwrap();
        }
        assert_ne!(backlog.paused, BTreeSet::from([host(OTHER)]));
    }
}
