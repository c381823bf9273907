//! One coarse tick for all long-lived streams.
//!
//! Blocks become final 500 times a second, and the replica renews its status every 5 ms. If
//! every stream woke for each, waking would be most of the replica's work. Instead two tasks watch
//! on behalf of all: one passes on whether this replica is serving, when that changes; the other,
//! a few times a second while the log grows, checks every key in use in one look at the state.

use std::{collections::HashMap, sync::Arc, time::Duration};

use kestrel_admission::SignatureCheck;
use kestrel_api::Problem;
use kestrel_ledger::FinalState;
use kestrel_net::{
    listener::{KnownTokens, Revocation},
    usage::Party,
};
use kestrel_types::{Digest, Height, HelloToken, Identity, MemberKey, ReplicaId};
use parking_lot::RwLock;
use tokio::sync::watch;

use super::{Quota, Service};
use crate::{admission::Permit, gateway::Gateway};

/// The least time between ticks: how late a feed's entry or a stream's revocation can be.
const TICK: Duration = Duration::from_millis(100);
/// How late a new key's token can become known, or a revoked one's be forgotten.
const TOKENS_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct StreamWatcher {
    serving: watch::Receiver<bool>,
    knows_date: watch::Receiver<bool>,
    archived: watch::Receiver<Height>,
    /// The height up to which every stream that is not marked as revoked may see the history.
    cleared: watch::Receiver<Height>,
    keys: KeysInUse,
}

/// The good keys that a connection or a stream is using, with their hashes. Clones share them.
///
/// They spare a call a trip to the execution worker before it may take its member's quotas or submit,
/// but never stand in for the check of a read. A key is added and removed only in a look at the state,
/// so none that was revoked outlasts the next tick.
#[derive(Clone, Default)]
pub(super) struct KeysInUse(Arc<RwLock<HashMap<Identity, KeyInUse, foldhash::fast::RandomState>>>);

struct KeyInUse {
    hash: Digest,
    signatures: SignatureCheck,
    revoked: watch::Sender<bool>,
}

impl KeysInUse {
    pub(super) fn find(&self, key: &MemberKey) -> Option<Revocation> {
        let (hash, keys) = (key.hash(), self.0.read());
        keys.get(&key.identity).filter(|it| it.hash == hash).map(|it| it.revoked.subscribe())
    }

    /// How to check the batches of a key. It stays in use while the caller holds its [`Revocation`].
    pub(super) fn signature_check(&self, key: Identity) -> Option<SignatureCheck> {
        Some(self.0.read().get(&key)?.signatures.clone())
    }

    /// Adds `key` if it is good.
    pub(super) fn check(&self, state: &FinalState<'_>, key: &MemberKey) -> Option<Revocation> {
        let identity = state.authenticate(key)?;
        let credential = state.credential(identity)?;
        let fresh = || KeyInUse {
            hash: key.hash(),
            signatures: SignatureCheck::new(state.header().cluster, credential),
            revoked: watch::Sender::new(false),
        };
        Some(self.0.write().entry(identity).or_insert_with(fresh).revoked.subscribe())
    }

    fn sweep(&self, state: &FinalState<'_>) {
        self.0.write().retain(|identity, KeyInUse { revoked, .. }| {
            let is_in_force = state.is_in_force(*identity);
            if !is_in_force {
                revoked.send_replace(true);
            }
            is_in_force && !revoked.is_closed()
        });
    }
}

/// A stream's right to stay open.
pub(super) struct Pass {
    pub(super) revoked: Revocation,
    _quota: Permit,
}

impl Service {
    pub(super) async fn issue_pass(&self, key: &MemberKey) -> Result<Pass, Problem> {
        let revoked = self.screen(key).await?;
        let quota = self.gateway.open(key.identity, Quota::Stream)?;
        self.authenticate(key).await?;
        Ok(Pass { revoked, _quota: quota })
    }

    /// Keeps `tokens` to those that the keys in force show to replica `own`.
    pub(crate) async fn keep_tokens(self: Arc<Self>, own: ReplicaId, tokens: KnownTokens) {
        let (cluster, mut archived) = (self.gateway.cluster(), self.gateway.archived());
        let mut known = Vec::new();
        while let Ok(keys) = self.gateway.inspect(|it, _| Vec::from_iter(it.key_hashes())).await {
            if keys != known {
                tokens.replace(keys.iter().map(|(member, hash)| {
                    (HelloToken::new(&hash.0, cluster, own), Party::Member(*member))
                }));
                known = keys;
            }
            tokio::time::sleep(TOKENS_INTERVAL).await;
            if archived.changed().await.is_err() {
                return;
            }
        }
    }
}

impl StreamWatcher {
    pub(super) fn start(gateway: &Gateway, keys: KeysInUse) -> Arc<Self> {
        let (serving, cleared) = (watch::Sender::new(false), watch::Sender::new(Height(0)));
        let knows_date = watch::Sender::new(false);
        let stream_watcher = Arc::new(Self {
            serving: serving.subscribe(),
            knows_date: knows_date.subscribe(),
            archived: gateway.archived(),
            cleared: cleared.subscribe(),
            keys,
        });
        tokio::spawn(follow_status(gateway.clone(), serving, knows_date));
        tokio::spawn(stream_watcher.clone().tick(gateway.clone(), cleared));
        stream_watcher
    }

    pub(super) fn serving(&self) -> watch::Receiver<bool> {
        self.serving.clone()
    }

    pub(super) fn knows_date(&self) -> watch::Receiver<bool> {
        self.knows_date.clone()
    }

    pub(super) fn cleared(&self) -> watch::Receiver<Height> {
        self.cleared.clone()
    }

    /// Whether a tick has checked the keys in use against a final state that reaches `height`.
    pub(super) fn has_cleared(&self, height: Height) -> bool {
        *self.cleared.borrow() >= height
    }

    pub(super) fn is_serving(&self) -> bool {
        *self.serving.borrow()
    }

    pub(super) fn archived(&self) -> Height {
        *self.archived.borrow()
    }

    /// Marks the streams whose keys any archived block has revoked. `None` if the replica is stopping.
    pub(super) async fn sweep(&self, gateway: &Gateway) -> Option<()> {
        let keys = self.keys.clone();
        let look = gateway.inspect(move |state, _| {
            keys.sweep(state);
            (state.globals(), state.is_archived())
        });
        look.await.ok().map(|(globals, is_archived)| gateway.note_globals(globals, is_archived))
    }

    async fn tick(self: Arc<Self>, gateway: Gateway, cleared: watch::Sender<Height>) {
        let mut archived = gateway.archived();
        loop {
            let height = *archived.borrow_and_update();
            if self.sweep(&gateway).await.is_none() {
                return;
            }
            cleared.send_replace(height);
            tokio::time::sleep(TICK).await;
            if archived.changed().await.is_err() {
                return;
            }
        }
    }
}

async fn follow_status(
    gateway: Gateway,
    serving: watch::Sender<bool>,
    knows_date: watch::Sender<bool>,
) {
    let mut status = gateway.status();
    loop {
        let now = status.borrow_and_update().clone();
        for (flag, value) in [(&serving, now.serving), (&knows_date, now.date.is_known)] {
            flag.send_if_modified(|before| std::mem::replace(before, value) != value);
        }
        if status.changed().await.is_err() {
            return;
        }
    }
}
