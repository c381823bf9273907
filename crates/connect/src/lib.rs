//! The connector: one daemon at a bank, through which its payments hub uses the ledger with only an HTTP client.
//!
//! It keeps nothing that a crash could lose. What makes a message safe to send again is in the ledger, under ids that
//! follow from the message, and a reader's position is the cursor that the hub holds. `docs/connector.md` is its manual.
//!
//! `listen` gives each connection to a worker, and `route` each request to `send`, `stream` or `statement`. All that
//! they know of messages is in [`kestrel_files`].

mod banks;
mod listen;
mod metrics;
mod query;
mod readers;
mod reply;
mod route;
mod send;
mod statement;
mod stream;

use std::{
    io,
    net::TcpListener,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_client::Client;
use kestrel_files::{Directory, Express};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore};

use crate::{banks::Banks, metrics::Metrics, readers::Readers};

/// The shortest token that is accepted.
pub const TOKEN_BYTES_MIN: usize = 16;
/// How often the ledger's rules, date and floor are read.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// How long the messages that are under way may delay a stop.
const DRAIN_MAX: Duration = Duration::from_secs(5);

/// What a connector is given.
pub struct Settings {
    /// The member's client. Its runtime must be the one that calls [`serve`].
    pub client: Client,
    /// That client's deadline.
    pub deadline: Duration,
    /// The bank's own table of accounts, to which the ledger's BICs are added.
    pub directory: Directory,
    /// What each request must show as its bearer token.
    pub token: String,
    /// How many threads serve connections.
    pub workers: NonZero<usize>,
    /// The most connections at once.
    pub connections_max: usize,
}

/// What all requests share.
struct Connector {
    client: Client,
    deadline: Duration,
    express: Express,
    banks: Banks,
    /// Hashes compare in constant time.
    token: blake3::Hash,
    /// One permit for each byte of the messages that may be under way.
    room: Arc<Semaphore>,
    readers: Readers,
    /// They write the readers' long pages.
    writers: rayon::ThreadPool,
    statements: Arc<Semaphore>,
    /// The client's runtime, for the threads that have none.
    runtime: Handle,
    /// When the ledger last answered, and what went wrong if it has not since.
    contact: Mutex<(Option<Instant>, String)>,
    metrics: Metrics,
}

/// Serves until `stop` ends, and then finishes the messages that are under way.
pub async fn serve(
    listener: TcpListener,
    settings: Settings,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let Settings { client, deadline, directory, token, workers, connections_max } = settings;
    let writers =
        rayon::ThreadPoolBuilder::new().num_threads(workers.get()).thread_name(|_| "writer".into());
    let connector = Arc::new(Connector {
        express: Express::new(client.clone()),
        banks: Banks::new(client.clone(), directory),
        client,
        deadline,
        token: blake3::hash(token.as_bytes()),
        room: Arc::new(Semaphore::new(send::ROOM_BYTES as usize)),
        readers: Readers::new(),
        writers: writers.build().map_err(io::Error::other)?,
        statements: Arc::new(Semaphore::new(1)),
        runtime: Handle::current(),
        contact: Mutex::new((None, "the ledger has not answered yet".into())),
        metrics: Metrics::new(),
    });
    let serve = async {
        tokio::select! {
            failed = listen::accept(listener, &connector, workers, connections_max) => return failed,
            () = stop => {}
        }
        // This also turns new messages away.
        _ = tokio::time::timeout(DRAIN_MAX, connector.room.acquire_many(send::ROOM_BYTES)).await;
        connector.room.close();
        Ok(())
    };
    // The messages that are under way need these two until they are answered.
    let watch = connector.express.watch(|error| tracing::warn!("cannot follow the feed: {error}"));
    tokio::select! {
        served = serve => served,
        _ = futures_util::future::join(connector.keep_in_touch(), watch) => Ok(()),
    }
}

impl Connector {
    async fn keep_in_touch(&self) {
        loop {
            let refresh = async {
                self.express.refresh().await?;
                self.banks.renew(banks::AGE_MAX).await?;
                self.client.check_key().await
            };
            match refresh.await {
                Ok(()) => {
                    *self.contact.lock() = (
                        Some(Instant::now()),
                        "the ledger or the key's token has stopped answering".into(),
                    )
                }
                Err(error) => {
                    tracing::warn!("not ready: {error}");
                    *self.contact.lock() = (None, error.to_string());
                }
            }
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Why a message would not be sent now, if it would not.
    fn trouble(&self) -> Option<String> {
        let (answered_at, why) = self.contact.lock().clone();
        if self.client.stats().replica.is_none() {
            return Some(format!("no replica is serving: {}", self.client.troubles()));
        }
        answered_at.is_none_or(|it| it.elapsed() > 5 * REFRESH_INTERVAL).then_some(why)
    }
}
