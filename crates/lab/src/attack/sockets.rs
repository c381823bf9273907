//! Attacks made of connections and raw bytes.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    net::{Ipv4Addr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{interval, sleep, timeout},
};
use tokio_rustls::TlsConnector;

use super::{Attacker, REDIAL_PAUSE};

/// Opens connections at a steady rate, says one thing on each, and never listens.
pub(super) struct Churn {
    pub(super) port: u16,
    pub(super) per_second: u32,
    pub(super) opening: Bytes,
}

impl Churn {
    /// The oldest connection is closed to make room for one more.
    const OPEN_MAX: usize = 4000;

    pub(super) fn launch(self, attacker: &Arc<Attacker>) {
        let (churn, attacker) = (Arc::new(self), attacker.clone());
        tokio::spawn(async move {
            let (mut open, mut ticks) =
                (VecDeque::new(), interval(Duration::from_secs(1) / churn.per_second));
            loop {
                ticks.tick().await;
                let (churn, attacker) = (churn.clone(), attacker.clone());
                open.push_back(tokio::spawn(async move {
                    let mut stream = attacker.connect(churn.port).await?;
                    stream.write_all(&churn.opening).await?;
                    attacker.effort.lock().bytes_sent += churn.opening.len() as u64;
                    io::Result::Ok(stream)
                }));
                if open.len() > Self::OPEN_MAX {
                    open.pop_front().inspect(|oldest| oldest.abort());
                }
            }
        });
    }
}

/// Fills the queue for handshakes at the client port, from addresses that have shown a key.
pub(super) struct Queue {
    /// The order may ask for more.
    pub(super) addresses_min: u16,
    /// Each sends one byte, and is opened again as soon as the replica closes it.
    pub(super) connections: u16,
    /// A request in HTTP/1.1 that shows the key.
    pub(super) introduction: Bytes,
}

impl Queue {
    /// How long it waits for the kernel to accept it. TCP itself would try again only after a second.
    const DIAL_MAX: Duration = Duration::from_millis(200);
    const TLS_HANDSHAKE: u8 = 22;

    pub(super) fn launch(self, attacker: &Arc<Attacker>) -> Result<()> {
        let (tls, attacker) = (TlsConnector::from(attacker.tls("http/1.1")?), attacker.clone());
        let addresses = self.addresses_min.max(attacker.order.addresses);
        // Each replica's attacker has addresses of its own, or together they would run out of ports.
        let first = u16::from(attacker.order.replica.0).wrapping_mul(addresses);
        let from = move |nth: u16| Some(first.wrapping_add(1 + nth % addresses));
        tokio::spawn(async move {
            let introduce = async |nth| {
                let stream = attacker.connect_from(from(nth), attacker.order.client_port).await?;
                let mut stream = tls.connect(attacker.server_name(), stream).await?;
                stream.write_all(&self.introduction).await?;
                stream.read_u8().await
            };
            let introduce = async |nth| {
                while introduce(nth).await.is_err() {
                    sleep(REDIAL_PAUSE).await;
                }
            };
            join_all(Vec::from_iter((0..addresses).map(introduce))).await;
            for nth in 0..self.connections {
                tokio::spawn(Self::keep_one_open(attacker.clone(), from(nth)));
            }
        });
        Ok(())
    }

    async fn keep_one_open(attacker: Arc<Attacker>, from: Option<u16>) {
        loop {
            let dial = attacker.connect_from(from, attacker.order.client_port);
            match timeout(Self::DIAL_MAX, dial).await {
                Ok(Ok(mut stream)) => {
                    _ = (stream.write_u8(Self::TLS_HANDSHAKE).await, stream.read_u8().await);
                }
                Ok(Err(_)) => sleep(Self::DIAL_MAX).await,
                Err(_) => {}
            }
        }
    }
}

/// Sends UDP packets at a steady rate. Each has the header of a QUIC Initial, and a new id.
pub(super) struct Spray {
    pub(super) port: u16,
    pub(super) per_second: u32,
}

impl Spray {
    pub(super) fn launch(self, attacker: &Arc<Attacker>) -> Result<()> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.connect((Ipv4Addr::LOCALHOST, self.port))?;
        attacker.effort.lock().connections += 1;
        let (attacker, mut packet) = (attacker.clone(), [0; 1200]);
        packet[..6].copy_from_slice(&[0xc0, 0, 0, 0, 1, 16]);
        // No source id, no token, and the length of the rest.
        packet[22..26].copy_from_slice(&[0, 0, 0x44, 0x96]);
        tokio::spawn(async move {
            let mut ticks = interval(Duration::from_millis(1));
            loop {
                ticks.tick().await;
                for _ in 0..self.per_second / 1000 {
                    rand::fill(&mut packet[6..22]);
                    let sent = socket.send(&packet);
                    attacker.effort.lock().bytes_sent += sent.unwrap_or(0) as u64;
                }
            }
        });
        Ok(())
    }
}

/// Keeps connections open, and opens each again when the replica closes it.
pub(super) struct Hold {
    pub(super) port: Port,
    pub(super) connections: usize,
    pub(super) opening: Bytes,
    /// Sent again and again after the opening, unless it is empty.
    pub(super) refrain: Bytes,
    /// The time between one refrain and the next.
    pub(super) pause: Duration,
}

/// Where a [`Hold`] connects.
pub(super) enum Port {
    /// Over TLS, with this application protocol.
    Clients(&'static str),
    /// Likewise, with the same number of connections from each of this many addresses.
    ClientsFrom(u16, &'static str),
    Admin,
}

impl Hold {
    pub(super) fn launch(self, attacker: &Arc<Attacker>) -> Result<()> {
        let tls = match self.port {
            Port::Clients(protocol) | Port::ClientsFrom(_, protocol) => {
                Some(attacker.tls(protocol)?)
            }
            Port::Admin => None,
        };
        let hold = Arc::new(self);
        for nth in 0..hold.connections {
            let (hold, attacker, tls) = (hold.clone(), attacker.clone(), tls.clone());
            tokio::spawn(async move {
                let one_connection = async || match (&tls, &hold.port) {
                    (Some(tls), Port::ClientsFrom(addresses, _)) => {
                        let from = Some(1 + nth as u16 % addresses);
                        let stream =
                            attacker.connect_from(from, attacker.order.client_port).await?;
                        let connector = TlsConnector::from(tls.clone());
                        hold.talk(
                            connector.connect(attacker.server_name(), stream).await?,
                            &attacker,
                        )
                        .await
                    }
                    (Some(tls), _) => hold.talk(attacker.connect_tls(tls).await?, &attacker).await,
                    (None, _) => {
                        let stream = attacker.connect(attacker.order.admin_port).await?;
                        hold.talk(stream, &attacker).await
                    }
                };
                loop {
                    let Err(_closed) = one_connection().await;
                    sleep(REDIAL_PAUSE).await;
                }
            });
        }
        Ok(())
    }

    async fn talk(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        attacker: &Attacker,
    ) -> io::Result<Infallible> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let speak = async {
            let mut next = &self.opening;
            while !next.is_empty() {
                writer.write_all(next).await?;
                writer.flush().await?;
                attacker.effort.lock().bytes_sent += next.len() as u64;
                if !self.pause.is_zero() {
                    sleep(self.pause).await;
                }
                next = &self.refrain;
            }
            std::future::pending().await
        };
        let listen = async {
            let mut buffer = vec![0; 4096];
            loop {
                match reader.read(&mut buffer).await? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    count => attacker.effort.lock().bytes_received += count as u64,
                }
            }
        };
        tokio::select! {
            ended = speak => ended,
            ended = listen => ended,
        }
    }
}
