//! Hostile traffic for one replica of the lab's own cluster.
//!
//! Each attacker is a process of its own, so that its thousands of sockets and its CPU time are not
//! the load generator's. It reads one [`Order`] from its standard input, attacks until that input
//! ends, and prints its [`Effort`]. So it cannot outlive the benchmark that started it. It connects
//! to loopback only.
//!
//! ```text
//! kinds     every attack, as data
//! calls     attacks made of HTTP/2 calls
//! chains    an attack made of certificates
//! forgery   an attack made of packets with a false source
//! sockets   attacks made of connections and raw bytes
//! ```

mod calls;
mod chains;
mod forgery;
mod kinds;
mod sockets;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use kestrel_client::Profile;
use kestrel_types::{Place, ReplicaId};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsConnector, client::TlsStream};

pub(crate) use self::kinds::{
    ADMIN_WRITES_CLIENT, PAST_CLIENT, PAST_LINKS, PAST_REQUESTS, long_link, plain_transfer,
    unknown_release,
};
pub use self::{forgery::can_forge_packets, kinds::Kind};
use crate::cluster::raise_open_files_limit;

/// Keeps an attacker from spinning while its replica is down.
const REDIAL_PAUSE: Duration = Duration::from_millis(10);

/// All that one attacker needs to know.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Order {
    pub(crate) kind: Kind,
    pub(crate) replica: ReplicaId,
    pub(crate) peer_port: u16,
    pub(crate) client_port: u16,
    pub(crate) admin_port: u16,
    pub(crate) ca_certificate: String,
    /// The hostile member's key, unless the attack calls for another.
    pub(crate) key: String,
    /// The position of the first of that member's long links, if the attack needs its past.
    pub(crate) first_link: Option<Place>,
    /// Likewise for its plain transfers.
    pub(crate) first_transfer: Option<Place>,
    /// How many source addresses to use. With none, it shares the honest members' address.
    pub(crate) addresses: u16,
}

/// What an attacker did. It shows that an attack was really made, and how much of it was served.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    pub(crate) connections: u64,
    pub(crate) calls: u64,
    /// Calls whose response began with success.
    pub(crate) calls_served: u64,
    pub(crate) bytes_sent: u64,
    pub(crate) bytes_received: u64,
}

impl std::ops::AddAssign for Effort {
    fn add_assign(&mut self, other: Self) {
        self.connections += other.connections;
        self.calls += other.calls;
        self.calls_served += other.calls_served;
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
    }
}

/// The whole life of an attacker's process.
pub fn run() -> Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let attacker = Arc::new(Attacker::new(serde_json::from_str(&line)?)?);
    raise_open_files_limit();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _inside = runtime.enter();
    kinds::launch(&attacker)?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    println!("{}", serde_json::to_string(&*attacker.effort.lock())?);
    std::process::exit(0)
}

/// What the tasks of one attacker share.
struct Attacker {
    order: Order,
    roots: Arc<RootCertStore>,
    effort: Mutex<Effort>,
}

impl Attacker {
    fn new(order: Order) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(order.ca_certificate.as_bytes()) {
            roots.add(certificate?)?;
        }
        Ok(Self { order, roots: Arc::new(roots), effort: Mutex::default() })
    }

    fn tls(&self, protocol: &str) -> Result<Arc<ClientConfig>> {
        #[expect(deprecated, reason = "the replicas use ring too")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn server_name(&self) -> ServerName<'static> {
        Profile::server_name(self.order.replica).try_into().expect("a replica's name is valid")
    }

    async fn connect(&self, port: u16) -> io::Result<TcpStream> {
        let addresses = self.order.addresses;
        self.connect_from((addresses > 0).then(|| rand::random_range(1..=addresses)), port).await
    }

    /// From the nth of the attackers' addresses, or else from the honest members' own.
    async fn connect_from(&self, nth: Option<u16>, port: u16) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        // Closing resets the connection, so that no port is left in TIME_WAIT.
        socket.set_zero_linger()?;
        socket.set_nodelay(true)?;
        if let Some([high, low]) = nth.map(u16::to_be_bytes) {
            socket.bind((Ipv4Addr::new(127, 66, high, low), 0).into())?;
        }
        let stream = socket.connect(SocketAddr::from((Ipv4Addr::LOCALHOST, port))).await?;
        self.effort.lock().connections += 1;
        Ok(stream)
    }

    async fn connect_tls(&self, tls: &Arc<ClientConfig>) -> io::Result<TlsStream<TcpStream>> {
        let stream = self.connect(self.order.client_port).await?;
        TlsConnector::from(tls.clone()).connect(self.server_name(), stream).await
    }
}
