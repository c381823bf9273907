//! What each call of the public API means, and who may make it.
//!
//! gRPC and HTTP are both thin skins over this module, so they cannot differ in what they allow.
//! It speaks the contract's own messages, and sees the replica only through its [`Gateway`]: there
//! is no way from here to speculative state.
//!
//! ```text
//! access    who is calling, and the one way to look at the state on their behalf
//! keys      checks of keys that are not yet known to be good
//! submit    single batches in, answers out
//! submit stream  the same for a stream, in steps that a lane takes for many streams together
//! reroutings  which streams hear first that the replicas that serve have changed
//! revocations  the list of revoked keys that outlasts the data
//! roster    the check of a change of the voters
//! state     reads of the final state
//! balances  all balances at one height
//! listings  members, and a member's accounts, holds and offers
//! days      statements and trial balances of business days
//! history   reads of the final history
//! statement  an account's statement
//! readers   the threads that read the history, at which members take turns
//! feed      the history as it grows
//! live feeds  the thread that takes their events from each block, and wakes them
//! event queue  the events that wait for a feed which a lane serves
//! continuity  whether this is the ledger that a caller's timeline or token is of
//! cursor    where a feed or a statement goes on, and in which timeline
//! backup    snapshots and blocks as they are stored, for the operator
//! stream watcher   one coarse tick for all long-lived streams, which also tells who uses a revoked key
//! status    the replica's view of itself
//! ```

mod access;
mod approvers;
mod backup;
mod balance_proof;
mod balances;
mod continuity;
mod cursor;
mod days;
mod event_queue;
mod feed;
mod floor;
mod history;
mod keys;
mod listings;
mod live_feeds;
mod notices;
mod payments;
mod present;
mod readers;
mod reroutings;
mod revocations;
mod roster;
mod state;
mod statement;
mod status;
mod stream_watcher;
mod submit;
mod submit_stream;

use std::sync::Arc;

use kestrel_admission::{Quota, retryable, turned_away};
use kestrel_api::{Problem, ProblemCode};
use kestrel_net::{arrival::Lag, budget::Budgets, usage::Usage};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::MemberKey;
use tokio::sync::watch;

pub(crate) use self::{
    access::bearer,
    feed::{Feed, LivePage},
    submit_stream::{Due, Outlook, SubmitStream, Verdict},
};
use self::{
    balances::Rewinds,
    keys::{Against, KeyChecker},
    live_feeds::LiveFeeds,
    readers::Readers,
    reroutings::Reroutings,
    stream_watcher::{KeysInUse, StreamWatcher},
};
use crate::{admission::Permit, approvers::InState, gateway::Gateway};

type History = HistoryReader<RealDisk>;

/// The largest body of a call that carries one batch.
pub(crate) const BATCH_BYTES_MAX: usize = 512 << 10;
/// The largest body of any other call. It may be read before the key is checked.
pub(crate) const CALL_BYTES_MAX: usize = 4 << 10;

/// Few, so that reads cannot starve the pipeline of cores.
const HISTORY_THREADS_MAX: usize = 4;
/// Reads from the archive mostly wait for it, so they have threads of their own, and more.
const ARCHIVE_THREADS_MAX: usize = 16;

/// The public API of one replica.
pub struct Service {
    gateway: Gateway,
    keys_in_use: KeysInUse,
    stream_watcher: Arc<StreamWatcher>,
    live_feeds: Arc<LiveFeeds>,
    reroutings: Reroutings,
    rewinds: Arc<Rewinds>,
    readers: Readers,
    archive_readers: Readers,
    local_checks: KeyChecker,
    current_checks: KeyChecker,
    budgets: Arc<Budgets>,
    /// As [`Self::keep_approvers`] last saw them.
    approvers_in_state: watch::Sender<Option<InState>>,
}

impl Service {
    /// Must be called on the runtime that is to serve the calls.
    pub fn start(gateway: Gateway, budgets: Arc<Budgets>) -> Arc<Self> {
        let keys = KeysInUse::default();
        let stream_watcher = StreamWatcher::start(&gateway, keys.clone());
        Arc::new(Self {
            live_feeds: LiveFeeds::start(&gateway, stream_watcher.clone()),
            stream_watcher,
            reroutings: Reroutings::start(&gateway),
            rewinds: Rewinds::start(),
            readers: Readers::new("reads", HISTORY_THREADS_MAX),
            archive_readers: Readers::new("archive-reads", ARCHIVE_THREADS_MAX),
            local_checks: KeyChecker::start(gateway.clone(), keys.clone(), Against::Local),
            current_checks: KeyChecker::start(gateway.clone(), keys.clone(), Against::Current),
            gateway,
            keys_in_use: keys,
            budgets,
            approvers_in_state: watch::Sender::new(None),
        })
    }

    /// Takes a place for one batch outside a stream. A transport calls this before it reads the body.
    pub(crate) async fn reserve_batch(&self, key: &MemberKey) -> Result<Permit, Problem> {
        self.screen(key).await?;
        self.gateway.must_vote()?;
        self.gateway.open(key.identity, Quota::Batch)
    }

    pub(crate) fn budgets(&self) -> &Arc<Budgets> {
        &self.budgets
    }

    /// How far the threads that serve members are behind.
    pub fn lag(&self) -> &Lag {
        self.gateway.lag()
    }

    pub(crate) fn usage(&self) -> &Usage {
        self.gateway.usage()
    }
}

/// What does not exist and what is another member's get the same words.
fn not_found(what: &str) -> Problem {
    Problem::new(ProblemCode::NotFound, format!("there is no such {what}, or it is not yours"))
}

fn retired() -> Problem {
    let detail = "the operator has retired this client, which never used the sequence number, \
                  so nothing was or will be applied under it";
    Problem::new(ProblemCode::Retired, detail)
}
