//! The port that members connect to: TLS, then HTTP/2 or HTTP/1.1, then the API's routes.
//!
//! All that happens here is paid for from the [budgets](kestrel_net::budget), and runs on one of three
//! sets of threads, so that nothing else stands in the way of a transfer.
//!
//! ```text
//! handshakes   a connection and its calls, until it shows a good key
//! lanes        from then on the connection, its calls that submit, and its feeds of events while they keep up
//! reading      its other calls, with the encoding of their responses
//! ```
//!
//! A [`connection`] admits each [`call`]. [`http2`] and [`http1`] carry them. Once open, the [`streams`] `Submit` and
//! `Feed` are served by a [`lane`], which reads their [`messages`] and sends their [`responses`]. The [`framer`] keeps
//! those away from `h2`, and [`wire`] joins it to the socket. [`socket`] and
//! [`upload`] keep each poll short, [`inbound`] holds what a call has not read yet,
//! [`hpack`] keeps `h2` from holding on to old input, [`head`] bounds a response's headers, and
//! [`urgency`] says when input can wait.

mod call;
mod connection;
mod credit;
mod frame;
mod framer;
mod head;
mod hpack;
mod http1;
mod http2;
mod inbound;
mod lane;
mod messages;
mod responses;
mod socket;
mod streams;
mod upload;
mod urgency;
mod wire;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::Router;
use kestrel_net::{
    budget::{Capacity, ConnectionHandle, MeasuredStream, Meter, Work},
    capped::Capped,
    identity::{Identity, session},
    listener::{KnownAddresses, Limits, Listener},
    tls::Tls,
};
use kestrel_types::{ClusterId, PROVEN_HTTP2};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Handle,
    time::sleep,
};

use self::{call::Api, connection::Connection, socket::Socket};
pub use self::{call::Runtimes, http1::builder as http1};
use crate::service::Service;

/// Kept for the disk and the peers: a replica that cannot open a file must stop.
const FILES_RESERVED: usize = 2048;
/// From the start of its handshake, a connection has this long to show a good key.
const STRANGER_LIFE_MAX: Duration = Duration::from_secs(10);
/// A caller that is turned away has this long to take the last bytes, which say why.
const FAREWELL_MAX: Duration = Duration::from_secs(1);
/// What TLS may hold back for a socket that is full.
const TLS_BUFFER_BYTES: usize = 32 << 10;

/// All that the port needs in order to accept and serve connections.
pub struct ClientPort {
    /// The replica's certificate, and the check of members' certificates.
    pub tls: Arc<Tls>,
    /// Who the replica proves itself to be.
    pub identity: Arc<Identity>,
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// What each call means.
    pub service: Arc<Service>,
    /// The routes to `service`.
    pub routes: Router,
    /// See [`Runtimes`].
    pub runtimes: Runtimes,
    /// Counts the open connections.
    pub connections: Gauge,
    /// Where members have connected from.
    pub known: KnownAddresses,
}

/// What the port's budgets allow, in a process that may have this many files open.
pub fn capacity(files_max: usize, settling_threads: usize) -> Capacity {
    let for_others = FILES_RESERVED.min(files_max / 4)
        + Limits::for_members(files_max).files()
        + Limits::for_peers(files_max).files();
    let members_connections = files_max - for_others;
    Capacity { members_connections, settling_threads }
}

impl ClientPort {
    /// Serves for ever. Must be called on the runtime for handshakes.
    pub async fn serve(self, listener: Listener) {
        kestrel_net::tcp::limit_unsent(&listener.socket);
        kestrel_net::tcp::retransmit_evenly(&listener.socket);
        let api = Arc::new(Api::new(
            self.routes.clone(),
            self.runtimes.reading.clone(),
            Handle::current(),
            lane::start(&self.runtimes.lanes, &self.service),
        ));
        tokio::spawn(self.service.clone().keep_tokens(self.identity.id, listener.tokens.clone()));
        let port = Arc::new(self);
        listener.run(move |stream, handle| port.clone().open(api.clone(), stream, handle)).await
    }

    /// A connection's whole life. This task only watches over it, so that the task that wakes for
    /// every message has nothing else to poll.
    async fn open(
        self: Arc<Self>,
        api: Arc<Api>,
        stream: TcpStream,
        handle: Arc<ConnectionHandle>,
    ) {
        let stream = MeasuredStream::new(stream, &handle);
        let meter = Meter::open(self.service.budgets(), self.service.usage().clone(), handle);
        let connection = Arc::new(Connection::new(
            self.service.clone(),
            self.tls.clone(),
            self.cluster,
            meter,
            self.known.clone(),
            self.runtimes.lanes.seat(rand::random::<u32>() as usize),
        ));
        self.connections.inc();
        let life = async {
            let ended = self.clone().live(api, stream.clone(), connection.clone()).await;
            stream
                .drain(if ended.is_ok() { kestrel_net::tcp::UNREAD_MAX } else { FAREWELL_MAX })
                .await;
            ended
        };
        if let Err(reason) = connection.meter.handle.unless_evicted(life).await.flatten() {
            connection.meter.refused(reason);
        }
        stream.close();
        connection.record_bytes();
        self.connections.dec();
    }

    /// Converses here until a member has shown its key, and from then on on its lane.
    async fn live(
        self: Arc<Self>,
        api: Arc<Api>,
        stream: MeasuredStream,
        connection: Arc<Connection>,
    ) -> Result<(), &'static str> {
        let (port, own, socket) = (self.clone(), connection.clone(), stream.clone());
        let mut conversation = Box::pin(async move {
            own.meter.run(Work::Settling, port.converse(&api, socket, &own)).await
        });
        tokio::select! {
            biased;
            ended = &mut conversation => return ended,
            () = connection.identified.notified() => connection.read_quota.has_moved.store(true, Relaxed),
            () = sleep(STRANGER_LIFE_MAX) => return Err("no_key_in_time"),
        }
        stream.widen();
        tokio::select! {
            biased;
            reason = connection.until_uncertified() => Err(reason),
            ended = connection.seat.clone().run(conversation) => ended.unwrap_or(Ok(())),
        }
    }

    /// Fails with the reason why the replica hung up, if it did.
    async fn converse(
        &self,
        api: &Arc<Api>,
        stream: MeasuredStream,
        connection: &Arc<Connection>,
    ) -> Result<(), &'static str> {
        let limit =
            |tls: &mut rustls::ServerConnection| tls.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        let acceptor = match self.tls.members.are_required() {
            true => &self.tls.accept_certified,
            false => &self.tls.accept_anyone,
        };
        let handshake = Box::pin(acceptor.accept_with(Capped::failing(stream), limit));
        let mut tls = handshake.await.map_err(|_| "failed_handshake")?;
        tls.get_mut().0.fails_at_bound = false;
        connection.keep_certificate(tls.get_ref().1);
        let is_http2 = match tls.get_ref().1.alpn_protocol() {
            Some(PROVEN_HTTP2) => {
                let proof = self.identity.prove(&session(tls.get_ref().1));
                tls.write_all(&proof)
                    .await
                    .and(tls.flush().await)
                    .map_err(|_| "failed_handshake")?;
                true
            }
            Some(protocol) => protocol == b"h2",
            None => tls.fill_buf().await.is_ok_and(|first| first.starts_with(b"PRI")),
        };
        let socket = Socket {
            tls,
            read_quota: connection.read_quota.clone(),
            seat: connection.seat.clone(),
            watcher: None,
            writer: None,
        };
        if is_http2 {
            return Box::pin(http2::serve(api, connection, socket)).await;
        }
        Box::pin(http1::serve(api, connection, socket)).await;
        Ok(())
    }
}
