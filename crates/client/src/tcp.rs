//! A TCP connection with room for a feed's backlog, whose keep-alive probes are frequent only until the replica has answered.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::lookup::Name;

/// The kernel repeats a SYN ever more rarely, so after this long a new dial finds a machine sooner.
const SYN_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long one address of a name has to itself.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);
/// A client that waits for a handshake sends nothing. Only a TCP keep-alive then draws the reset from a
/// machine that has lost power and come back. The kernel of a replica that is merely slow answers it.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Together they outlast the longest that the client waits for a handshake.
const PROBES_MAX: u32 = 15;
/// A replica pings an open connection every 10 s, so a healthy one is never probed. At the shorter interval,
/// the spare connections of 10,000 members would cost one replica 7,000 packets a second.
const OPEN_IDLE_MAX: Duration = Duration::from_secs(12);

/// Tells a [`Tcp`] that the replica has answered on it. From then on the client's own timeouts watch it.
#[derive(Clone, Default)]
pub(crate) struct Answered(Arc<AtomicBool>);

impl Answered {
    pub(crate) fn set(&self) {
        self.0.store(true, Relaxed);
    }
}

pub(crate) struct Tcp {
    stream: TcpStream,
    /// `None` once the probes have been relaxed.
    answered: Option<Answered>,
}

impl Tcp {
    pub(crate) async fn connect(name: &Name, answered: Answered) -> io::Result<Self> {
        let stream = dial_any(name.addresses().await?).await?;
        stream.set_nodelay(true)?;
        widen(&stream);
        probe_after(&stream, PROBE_INTERVAL)?;
        Ok(Self { stream, answered: Some(answered) })
    }

    /// For a connection on which the replica has answered.
    pub(crate) fn into_std(self) -> io::Result<std::net::TcpStream> {
        probe_after(&self.stream, OPEN_IDLE_MAX)?;
        self.stream.into_std()
    }
}

/// Dials each address of `HOST:PORT` as soon as the one before has failed or is late, and takes the first that answers.
/// That is Happy Eyeballs (RFC 8305).
pub async fn dial(name: &str) -> io::Result<TcpStream> {
    dial_any(Name::new(name).addresses().await?).await
}

async fn dial_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut dials) = (addresses.into_iter().peekable(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        dials.extend(addresses.next().map(|it| timeout(SYN_WAIT_MAX, TcpStream::connect(it))));
        tokio::select! {
            ended = dials.next() => match ended {
                Some(Ok(Ok(stream))) => return Ok(stream),
                Some(Ok(Err(error))) => failure = error,
                Some(Err(_)) => failure = io::ErrorKind::TimedOut.into(),
                None => return Err(failure),
            },
            () = sleep(NEXT_ADDRESS_AFTER), if addresses.peek().is_some() => {}
        }
    }
}

/// Linux sizes a receive window by what the connection has carried, and a spare has carried only pings. But it makes
/// room for a low-water mark, and keeps that room when the mark is lowered again. A refusal costs only time.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn widen(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    for mark in [crate::tls::STREAM_WINDOW_BYTES, 1] {
        use std::os::fd::AsRawFd;
        let (socket, level, name) = (stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT);
        let (value, length) = ((&raw const mark).cast(), size_of_val(&mark) as libc::socklen_t);
        #[expect(unsafe_code, reason = "socket2 does not wrap SO_RCVLOWAT")]
        // SAFETY: `value` points to `length` bytes that outlive the call, which only reads them.
        unsafe {
            libc::setsockopt(socket, level, name, value, length)
        };
    }
}

fn probe_after(stream: &TcpStream, idle: Duration) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(idle).with_interval(PROBE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&probes.with_retries(PROBES_MAX))
}

impl AsyncRead for Tcp {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.answered.take_if(|it| it.0.load(Relaxed)).is_some() {
            probe_after(&self.stream, OPEN_IDLE_MAX)?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_new_connection_has_room_for_a_feeds_backlog() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let name = Name::new(&listener.local_addr()?.to_string());
        let tcp = Tcp::connect(&name, Answered::default()).await?;
        assert!(SockRef::from(&tcp.stream).recv_buffer_size()? >= 1 << 20);
        Ok(())
    }

    #[tokio::test]
    async fn probes_are_frequent_until_the_replica_has_answered() -> io::Result<()> {
        let (listener, answered) = (TcpListener::bind("127.0.0.1:0").await?, Answered::default());
        let name = Name::new(&listener.local_addr()?.to_string());
        let mut tcp = Tcp::connect(&name, answered.clone()).await?;
        let (mut replica, _) = listener.accept().await?;
        replica.write_all(b"ab").await?;
        for idle in [PROBE_INTERVAL, OPEN_IDLE_MAX] {
            tcp.read_u8().await?;
            assert_eq!(SockRef::from(&tcp.stream).tcp_keepalive_time()?, idle);
            answered.set();
        }
        Ok(())
    }
}
