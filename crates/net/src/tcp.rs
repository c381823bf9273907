//! TCP, set up for short waits on long links.
//!
//! Neither of Linux's congestion controls suits a replica's links as it comes. CUBIC takes every
//! lost packet for congestion: if one in a thousand is lost, a leader cannot send the peak load.
//! BBR does not, but shrinks its window to four packets for 200 ms in every ten seconds to measure
//! the path, which holds back one transfer in fifty and so sets the p99. So links use BBR, and start
//! it anew before it gets that far. Connections that carry little use CUBIC.
//!
//! Linux also sizes a receive window by what the link has carried so far. Between two followers that
//! is a trickle of votes, until one of them is elected and sends a backlog through 60 KB a round
//! trip. So a link between replicas is given its window when it opens, and a member's connection when it shows its key.

use std::{convert::Infallible, io, net::SocketAddr, time::Duration};

use socket2::{SockRef, Socket};
use tokio::net::{TcpSocket, TcpStream};

/// BBR measures the path after ten seconds, and its later versions after five.
const RENEW_INTERVAL: Duration = Duration::from_secs(4);
/// The longest that a caller may leave all that it is sent unread.
pub const UNREAD_MAX: Duration = Duration::from_secs(60);
/// A second's worth of blocks at four times the peak. It takes memory only while it is full.
#[cfg(target_os = "linux")]
const WINDOW_BYTES: libc::c_int = 4 << 20;

/// A limit on the size of segments holds in both directions.
pub async fn connect(address: SocketAddr, segment_bytes_max: Option<u32>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if let Some(bytes) = segment_bytes_max {
        // A system that refuses this still has a link.
        let _ = SockRef::from(&socket).set_tcp_mss(bytes);
    }
    prefer(&SockRef::from(&socket), &["bbr", "cubic", "reno"]);
    socket.connect(address).await
}

/// A listener passes this on to the connections that it accepts.
pub(crate) fn prefer_cubic(socket: &Socket) {
    prefer(socket, &["cubic", "reno"]);
}

/// Keeps a caller that reads nothing from filling the kernel's memory, which the links share. A
/// listener passes this on too. It does not bound what is in flight, and so costs no throughput.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn limit_unsent(listener: &std::net::TcpListener) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(listener).set_tcp_notsent_lowat(128 << 10);
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(listener).set_tcp_user_timeout(Some(UNREAD_MAX));
}

/// Has a lost retransmission repeated after the same timeout, and not twice that, while few segments are in flight.
/// A listener passes this on too.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn retransmit_evenly(listener: &std::net::TcpListener) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(listener).set_tcp_thin_linear_timeouts(true);
}

/// Has the kernel give up on bytes that stay unacknowledged for this long, even after the socket is closed.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn limit_unacknowledged(stream: &TcpStream, time_limit: Option<Duration>) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(stream).set_tcp_user_timeout(time_limit);
}

/// The memory that the kernel holds for a socket, in bytes.
pub(crate) struct Queued {
    /// Received, in order or not.
    pub(crate) unread: usize,
    /// Written, and not yet acknowledged.
    pub(crate) unsent: usize,
}

/// Zero where the kernel does not tell.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, unused_mut))]
pub(crate) fn queued(stream: &impl std::os::fd::AsFd) -> Queued {
    // The first of Linux's `SK_MEMINFO_*` fields.
    let mut fields = [0u32; 6];
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;
        let (socket, level, name) =
            (stream.as_fd().as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO);
        let mut length = size_of_val(&fields) as libc::socklen_t;
        #[expect(unsafe_code, reason = "neither socket2 nor rustix wraps SO_MEMINFO")]
        // SAFETY: the call writes at most `length` bytes to `fields`, and both outlive it.
        unsafe {
            libc::getsockopt(socket, level, name, fields.as_mut_ptr().cast(), &raw mut length)
        };
    }
    let [rmem_alloc, .., wmem_queued] = fields;
    Queued { unread: rmem_alloc as usize, unsent: wmem_queued as usize }
}

/// Has this runtime's IO driver watch a socket that another runtime accepted. Otherwise the other's
/// thread would have to pass on every wake-up.
pub(crate) fn register_here(stream: &mut TcpStream) -> io::Result<()> {
    *stream = TcpStream::from_std(SockRef::from(&*stream).try_clone()?.into())?;
    Ok(())
}

/// Takes the first congestion control that Linux has and allows. Only Reno and the machine's default
/// are open to all. If none is, the link works all the same.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn prefer(socket: &Socket, names: &[&str]) {
    #[cfg(target_os = "linux")]
    let _ = names.iter().any(|name| socket.set_tcp_congestion(name.as_bytes()).is_ok());
}

/// Keeps BBR from ever pausing to measure the path. It has no need to on a link that is far from
/// full, where every round trip is such a measure. The window is kept.
pub async fn keep_renewing(socket: Socket) -> Infallible {
    loop {
        tokio::time::sleep(RENEW_INTERVAL).await;
        renew(&socket);
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn renew(socket: &Socket) {
    #[cfg(target_os = "linux")]
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // Asking for the one that is in use does nothing.
        prefer(socket, &["reno"]);
        prefer(socket, &["bbr"]);
    }
}

/// Lets the other end send a backlog at once.
///
/// Linux makes room for a socket's low-water mark, and keeps that room when the mark is lowered
/// again. `SO_RCVBUF` would stop at `rmem_max`, 208 KiB on most machines, and forbid any growth.
pub fn widen(#[allow(unused_variables)] stream: &impl std::os::fd::AsFd) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    for mark in [WINDOW_BYTES, 1] {
        use std::os::fd::AsRawFd;
        let (socket, level, name) =
            (stream.as_fd().as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT);
        let (value, length) = ((&raw const mark).cast(), size_of_val(&mark) as libc::socklen_t);
        #[expect(unsafe_code, reason = "neither socket2 nor rustix wraps SO_RCVLOWAT")]
        // SAFETY: `value` points to `length` bytes that outlive the call, which only reads them.
        if unsafe { libc::setsockopt(socket, level, name, value, length) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::timeout,
    };

    use super::*;
    use crate::listener::{Limits, Listener};

    fn congestion(stream: &TcpStream) -> String {
        let name = SockRef::from(stream).tcp_congestion().unwrap();
        String::from_utf8(name).unwrap().trim_end_matches('\0').into()
    }

    #[tokio::test]
    async fn only_the_end_that_is_renewed_uses_bbr_and_it_does_wherever_it_may() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        let listener = Listener::new(socket, Limits::public(100), 1.0, Default::default());
        let (sender, mut streams) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(listener.run(move |stream, _| {
            _ = sender.send(stream);
            async {}
        }));
        let mut dialed = connect(address, None).await.unwrap();
        dialed.write_u8(7).await.unwrap();
        let accepted = streams.recv().await.unwrap();
        assert!(dialed.nodelay().unwrap() && accepted.nodelay().unwrap());
        assert!(["cubic", "reno"].contains(&&*congestion(&accepted)));

        let before = congestion(&dialed);
        renew(&SockRef::from(&dialed));
        assert_eq!(congestion(&dialed), before);
        assert_eq!(before == "bbr", SockRef::from(&accepted).set_tcp_congestion(b"bbr").is_ok());
    }

    #[tokio::test]
    async fn a_widened_link_has_room_for_a_backlog_and_still_wakes_for_one_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = connect(listener.local_addr().unwrap(), None).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        widen(&receiver).unwrap();
        assert!(SockRef::from(&receiver).recv_buffer_size().unwrap() >= 1 << 20);
        let read = timeout(Duration::from_secs(60), receiver.read_u8());
        assert_eq!(tokio::join!(read, sender.write_u8(7)).0.unwrap().unwrap(), 7);
    }
}
