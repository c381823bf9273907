//! Accepts connections, and serves each on one of a few threads.

use std::{
    cell::Cell,
    convert::Infallible,
    io,
    net::{TcpListener, TcpStream},
    num::NonZero,
    sync::Arc,
    thread,
    time::Duration,
};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::SockRef;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{LocalSet, spawn_local},
    time::sleep,
};

use crate::{
    Connector,
    readers::{Ends, STALL_MAX},
};

/// A connection is closed unless it has shown the token by then, so a stranger cannot hold its place.
const STRANGER_MAX: Duration = Duration::from_secs(10);
/// Longer than the pools of common clients keep an idle connection, so that they are the ones to close it.
const IDLE_MAX: Duration = Duration::from_mins(30);
/// The most that a connection buffers each way. It bounds a request's head too.
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// A hub that has just restarted opens all its connections at once.
const BACKLOG: i32 = 4096;

type Accepted = (TcpStream, OwnedSemaphorePermit);

/// Ends only if the listener cannot be used.
pub(crate) async fn accept(
    listener: TcpListener,
    connector: &Arc<Connector>,
    workers: NonZero<usize>,
    connections_max: usize,
) -> io::Result<()> {
    SockRef::from(&listener).listen(BACKLOG)?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let workers = (0..workers.get()).map(|_| start_worker(connector.clone()));
    let workers = workers.collect::<io::Result<Vec<_>>>()?;
    let places = Arc::new(Semaphore::new(connections_max));
    for worker in workers.iter().cycle() {
        let stream = match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        match places.clone().try_acquire_owned() {
            Ok(place) => worker
                .send((stream, place))
                .map_err(|_| io::Error::other("a worker has stopped"))?,
            Err(_) => {
                tracing::warn!("a connection was turned away, since {connections_max} are open");
                _ = io::Write::write(&mut &stream, crate::reply::TOO_MANY_CONNECTIONS.as_bytes());
            }
        }
    }
    unreachable!("there is a worker")
}

/// Each connection stays on one thread. Its channel holds no more than there are places.
fn start_worker(connector: Arc<Connector>) -> io::Result<mpsc::UnboundedSender<Accepted>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (sender, mut accepted) = mpsc::unbounded_channel::<Accepted>();
    let work = async move {
        while let Some((stream, place)) = accepted.recv().await {
            let connector = connector.clone();
            spawn_local(async move {
                connector.metrics.connections.inc();
                _ = serve(stream, &connector).await;
                connector.metrics.connections.dec();
                drop(place);
            });
        }
        // The connections that are open finish their answers while the process stops.
        std::future::pending::<()>().await;
    };
    thread::Builder::new()
        .name("connect".into())
        .spawn(move || LocalSet::new().block_on(&runtime, work))?;
    Ok(sender)
}

async fn serve(stream: TcpStream, connector: &Arc<Connector>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(STALL_MAX))?;
    let ends = Ends { own: stream.local_addr()?, peer: stream.peer_addr()? };
    let stream = TokioIo::new(tokio::net::TcpStream::from_std(stream)?);
    let is_known = Cell::new(false);
    let answer = |request| {
        let has_token = connector.has_token(&request);
        is_known.set(is_known.get() || has_token);
        Box::pin(
            async move { Ok::<_, Infallible>(connector.answer(request, ends, has_token).await) },
        )
    };
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(BUFFER_BYTES_MAX);
    let mut connection = std::pin::pin!(http.serve_connection(stream, service_fn(answer)));
    match tokio::time::timeout(STRANGER_MAX, &mut connection).await {
        Ok(ended) => ended,
        Err(_) if is_known.get() => connection.await,
        Err(_) => Ok(()),
    }
    .map_err(io::Error::other)
}
