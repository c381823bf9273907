//! The port that members connect to: TLS, then HTTP/2 or HTTP/1.1, then the API's routes.

use std::{net::TcpListener, sync::Arc, time::Duration};

use axum::{Extension, Router};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::lobby::{Guest, Lobby, Seats};

/// Connections on which no request has been authenticated yet.
const STRANGERS_MAX: usize = 4096;
/// Kept for the disk and the peers: a replica that cannot open a file must stop.
const FILES_RESERVED: usize = 2048;
const HANDSHAKE_MAX: Duration = Duration::from_secs(10);

/// Among the extensions of every request.
#[derive(Clone)]
pub(crate) struct Connection(Arc<Guest>);

impl Connection {
    /// A member has shown its key on this connection, so strangers can no longer push it out.
    pub(crate) fn authenticated(&self) {
        self.0.admit();
    }

    /// Seats a call that has shown no good key. Losing the seat closes the connection.
    pub(crate) fn seat_stranger(&self, seats: &Seats) -> Guest {
        self.0.also(seats)
    }
}

pub(crate) struct ClientPort {
    pub(crate) tls: TlsAcceptor,
    pub(crate) routes: Router,
    pub(crate) connections: Gauge,
}

impl ClientPort {
    /// Serves for ever, within the process's limit on open files.
    pub(crate) async fn serve(self, listener: TcpListener, files_max: usize) {
        let connections_max = files_max.saturating_sub(FILES_RESERVED).max(files_max / 2);
        let mut lobby = Lobby::new(listener, STRANGERS_MAX.min(connections_max / 2));
        let port = Arc::new(self);
        loop {
            let (stream, guest) = lobby.accept().await;
            if port.connections.get() >= connections_max as i64 {
                continue;
            }
            port.connections.inc();
            let (port, guest) = (port.clone(), Arc::new(guest));
            tokio::spawn(async move {
                guest.stay_for(port.converse(stream, Connection(guest.clone()))).await;
                port.connections.dec();
            });
        }
    }

    async fn converse(&self, stream: TcpStream, connection: Connection) {
        if let Ok(Ok(stream)) = timeout(HANDSHAKE_MAX, self.tls.accept(stream)).await {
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
