//! TCP, set up for short waits on long links.
//!
//! Many machines default to BBR, which shrinks its window to four packets for 200 ms in every ten
//! seconds to measure the path. That holds back one transfer in fifty, and so sets the p99. CUBIC
//! slows down only when a packet is lost.

use std::io;

use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream, lookup_host};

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

#[cfg(all(test, target_os = "linux"))]
mod tests {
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
}
