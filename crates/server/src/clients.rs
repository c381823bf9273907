//! The port that members connect to: TLS, then HTTP/2 or HTTP/1.1, then the API's routes.

use std::{
    collections::BTreeMap,
    net::TcpListener,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{Extension, Router};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use kestrel_types::MemberId;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::{net::TcpStream, runtime::Handle, task::JoinSet, time::timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::lobby::{Guest, Lobby, Seats};

/// Connections on which no request has been authenticated yet.
const STRANGERS_MAX: usize = 4096;
/// Connections of one member: room for all the batches and streams that its quotas allow, over
/// HTTP/1.1. One more closes its oldest, so neither a leak nor a stolen key can fill the port.
const MEMBER_CONNECTIONS_MAX: usize = 1024;
/// Kept for the disk and the peers: a replica that cannot open a file must stop.
const FILES_RESERVED: usize = 2048;
const HANDSHAKE_MAX: Duration = Duration::from_secs(10);

/// The seats of each member that has shown a good key.
struct Members {
    connections_max: usize,
    seats: Mutex<BTreeMap<MemberId, Seats>>,
}

/// Among the extensions of every request.
#[derive(Clone)]
pub(crate) struct Connection {
    guest: Arc<Guest>,
    members: Arc<Members>,
    /// Its seat among those of the first member that used it.
    seat: Arc<OnceLock<Guest>>,
}

impl Connection {
    /// A member has shown its key on this connection, so strangers can no longer push it out.
    pub(crate) fn authenticated(&self, member: MemberId) {
        self.seat.get_or_init(|| {
            self.guest.admit();
            let Members { connections_max, seats } = &*self.members;
            self.guest
                .also(seats.lock().entry(member).or_insert_with(|| Seats::new(*connections_max)))
        });
    }

    /// Seats a call that has shown no good key. Losing the seat closes the connection.
    pub(crate) fn seat_stranger(&self, seats: &Seats) -> Guest {
        self.guest.also(seats)
    }
}

pub(crate) struct ClientPort {
    pub(crate) tls: TlsAcceptor,
    /// Where handshakes run.
    pub(crate) doorman: Handle,
    pub(crate) routes: Router,
    pub(crate) connections: Gauge,
}

impl ClientPort {
    /// Serves for ever, within the process's limit on open files.
    pub(crate) async fn serve(self, listener: TcpListener, files_max: usize) {
        let connections_max = files_max.saturating_sub(FILES_RESERVED).max(files_max / 2);
        let mut lobby = Lobby::new(listener, STRANGERS_MAX.min(connections_max / 2));
        let members = Arc::new(Members {
            connections_max: MEMBER_CONNECTIONS_MAX.min(connections_max / 4),
            seats: Mutex::default(),
        });
        let port = Arc::new(self);
        loop {
            let (stream, guest) = lobby.accept().await;
            if port.connections.get() >= connections_max as i64 {
                continue;
            }
            port.connections.inc();
            let (port, guest) = (port.clone(), Arc::new(guest));
            let connection =
                Connection { guest: guest.clone(), members: members.clone(), seat: Arc::default() };
            tokio::spawn(async move {
                guest.stay_for(port.converse(stream, connection)).await;
                port.connections.dec();
            });
        }
    }

    async fn converse(&self, stream: TcpStream, connection: Connection) {
        // Dropping the set ends the handshake, and closes the socket.
        let mut handshake = JoinSet::new();
        handshake.spawn_on(self.tls.accept(stream), &self.doorman);
        if let Ok(Some(Ok(Ok(stream)))) = timeout(HANDSHAKE_MAX, handshake.join_next()).await {
            let routes = TowerToHyperService::new(Extension(connection).layer(self.routes.clone()));
            _ = http().serve_connection(TokioIo::new(stream), routes).await;
        }
    }
}

/// HTTP with a bound on all that a connection can make the server hold.
pub(crate) fn http() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(Duration::from_secs(60))
        .max_buf_size(64 << 10);
    http.http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(1024)
        .max_header_list_size(8 << 10)
        .initial_stream_window_size(2 << 20)
        .initial_connection_window_size(4 << 20)
        .keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(Duration::from_secs(20));
    http
}
