//! What each call of the public API means, and who may make it.
//!
//! gRPC and HTTP are both thin skins over this module, so they cannot differ in what they allow.
//! It speaks the contract's own messages, and sees the replica only through its [`Gateway`]: there
//! is no way from here to speculative state.
//!
//! ```text
//! access    who is calling, and the one way to look at the state on their behalf
//! quota     how much of the replica one member can tie up
//! submit    batches in, answers out
//! pace      how long members are asked to leave between their messages
//! state     reads of the final state
//! history   reads of the final history
//! feed      the history as it grows
//! backup    snapshots and blocks as they are stored, for the operator
//! lookout   one coarse tick for all long-lived streams, which also ends those of revoked keys
//! status    the replica's view of itself
//! ```

mod access;
mod backup;
mod feed;
mod history;
mod lookout;
mod pace;
mod quota;
mod state;
mod status;
mod submit;

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};

use kestrel_api::{Problem, ProblemCode};
use kestrel_replica::Retry;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::{access::KnownKeys, feed::LiveFeeds, lookout::Lookout, pace::Pace, quota::Quotas};
pub(crate) use self::{access::bearer, backup::SnapshotFiles, quota::Use};
use crate::Gateway;

/// The largest body of a call that carries one batch.
pub(crate) const BATCH_BYTES_MAX: usize = 512 << 10;
/// The largest body of any other call. It may be read before the key is checked.
pub(crate) const CALL_BYTES_MAX: usize = 4 << 10;

/// The wait that is suggested when there is nothing better to go by.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Unknown keys that may be waiting for a linearizable second look.
const STRANGERS_MAX: usize = 64;
/// Threads that may be reading the history, so that reads cannot starve the pipeline of cores.
const HISTORY_THREADS_MAX: usize = 4;

/// The public API of one replica.
pub(crate) struct Service {
    gateway: Gateway,
    known_keys: KnownKeys,
    quotas: Quotas,
    pace: Mutex<Pace>,
    /// Counts the batches that have been answered on any stream.
    answered: AtomicU64,
    lookout: Arc<Lookout>,
    live_feeds: LiveFeeds,
    strangers: Semaphore,
    history_threads: Arc<Semaphore>,
}

impl Service {
    /// Must be called on the runtime that is to serve the calls.
    pub(crate) fn start(gateway: Gateway) -> Arc<Self> {
        Arc::new(Self {
            lookout: Lookout::start(&gateway),
            live_feeds: LiveFeeds::start(gateway.history().clone()),
            gateway,
            known_keys: KnownKeys::default(),
            quotas: Quotas::default(),
            pace: Mutex::new(Pace::new(Instant::now())),
            answered: AtomicU64::new(0),
            strangers: Semaphore::new(STRANGERS_MAX),
            history_threads: Arc::new(Semaphore::new(HISTORY_THREADS_MAX)),
        })
    }
}

fn retryable(code: ProblemCode, detail: impl Into<String>) -> Problem {
    Problem { retry_after: RETRY_AFTER, ..Problem::new(code, detail) }
}

fn turned_away(retry: Retry) -> Problem {
    let (code, retry_after) = match retry {
        Retry::Overloaded(wait) => (ProblemCode::Overloaded, wait),
        Retry::CatchingUp => (ProblemCode::CatchingUp, RETRY_AFTER),
        Retry::Draining => (ProblemCode::Draining, RETRY_AFTER),
        Retry::Stalled => (ProblemCode::Stalled, RETRY_AFTER),
    };
    Problem { code, detail: retry.to_string(), retry_after }
}

/// What does not exist and what is another member's get the same words.
fn not_found(what: &str) -> Problem {
    Problem::new(ProblemCode::NotFound, format!("there is no such {what}, or it is not yours"))
}
