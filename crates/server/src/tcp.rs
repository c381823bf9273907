//! TCP, set up for short waits on long links.
//!
//! Many machines default to BBR, which shrinks its window to four packets for 200 ms in every ten
//! seconds to measure the path. That holds back one transfer in fifty, and so sets the p99. CUBIC
//! slows down only when a packet is lost.
//!
//! Linux also sizes a receive window by what the link has carried so far. Between two followers that
//! is a trickle of votes, until one of them is elected and sends a backlog through 60 KB a round
//! trip. So a link between replicas is given its window when it opens.

use std::io;

use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream, lookup_host};

/// A second's worth of blocks at four times the peak. It takes memory only while it is full.
#[cfg(target_os = "linux")]
const WINDOW_BYTES: libc::c_int = 4 << 20;

/// Connects to the first address of `host:port` that answers.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in lookup_host(address).await? {
        let attempt = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_nodelay(true)?;
            prefer_cubic(&SockRef::from(&socket));
            socket.connect(address).await
        };
        match attempt.await {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Must come before the connection is made. A listener passes it on to those that it accepts.
///
/// Where CUBIC is not the default, Linux may keep it for root. Reno is open to all, and does as
/// well on a link that loses little. If both are refused, the link works all the same.
pub(crate) fn prefer_cubic(#[allow(unused_variables)] socket: &SockRef<'_>) {
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
}

/// Lets the other end send a backlog at once.
///
/// Linux makes room for a socket's low-water mark, and keeps that room when the mark is lowered
/// again. `SO_RCVBUF` would stop at `rmem_max`, 208 KiB on most machines, and forbid any growth.
pub(crate) fn widen(#[allow(unused_variables)] stream: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    for mark in [WINDOW_BYTES, 1] {
        use std::os::fd::AsRawFd;
        let (socket, level, name) = (stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT);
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
    use std::time::Duration;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::timeout,
    };

    use super::*;
    use crate::lobby::Lobby;

    #[tokio::test]
    async fn neither_end_of_a_link_is_left_to_bbr() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        let mut lobby = Lobby::new(listener, 1);
        for stream in [connect(&address).await.unwrap(), lobby.accept().await.0] {
            let name = SockRef::from(&stream).tcp_congestion().unwrap();
            assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"), "{name:?}");
            assert!(stream.nodelay().unwrap());
        }
    }

    #[tokio::test]
    async fn a_widened_link_has_room_for_a_backlog_and_still_wakes_for_one_byte() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        widen(&receiver).unwrap();
        assert!(SockRef::from(&receiver).recv_buffer_size().unwrap() >= 1 << 20);
        let read = timeout(Duration::from_secs(60), receiver.read_u8());
        assert_eq!(tokio::join!(read, sender.write_u8(7)).0.unwrap().unwrap(), 7);
    }
}
