//! One coarse tick for all long-lived streams.
//!
//! Blocks become final 500 times a second, and the replica renews its status every 5 ms. If
//! every stream woke for each, waking would be most of the replica's work. Instead two tasks watch
//! on behalf of all: one passes on which replicas are serving, when that changes; the other,
//! a few times a second while the log grows, checks every stream's key in one look at the state.

use std::{collections::HashMap, sync::Arc, time::Duration};

use kestrel_api::Problem;
use kestrel_types::{Height, Identity, MemberKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, watch};

use super::{Service, Use};
use crate::Gateway;

/// The least time between ticks: how late a feed's page or a stream's revocation can be.
const TICK: Duration = Duration::from_millis(100);

pub(super) struct Lookout {
    serving: watch::Receiver<bool>,
    /// The replicas that serve. Members must hear of a change at once.
    routing: watch::Receiver<u16>,
    archived: watch::Receiver<Height>,
    /// The height up to which every stream that is not marked as revoked may see the history.
    cleared: watch::Receiver<Height>,
    /// Marks the streams of each key as revoked.
    keys: Mutex<HashMap<Identity, watch::Sender<bool>>>,
}

/// A stream's right to stay open.
pub(super) struct Pass {
    /// Turns true once its key is revoked.
    pub(super) revoked: watch::Receiver<bool>,
    _quota: OwnedSemaphorePermit,
}

impl Service {
    pub(super) async fn issue_pass(&self, key: &MemberKey) -> Result<Pass, Problem> {
        let quota = self.reserve(key, Use::Stream).await?;
        let revoked = self.lookout.keys.lock().entry(key.identity).or_default().subscribe();
        // Only now, because a tick may be under way without this key.
        self.authenticate(key).await?;
        Ok(Pass { revoked, _quota: quota })
    }
}

impl Lookout {
    pub(super) fn start(gateway: &Gateway) -> Arc<Self> {
        let (serving, cleared) = (watch::Sender::new(false), watch::Sender::new(Height(0)));
        let routing = watch::Sender::new(0);
        let lookout = Arc::new(Self {
            routing: routing.subscribe(),
            serving: serving.subscribe(),
            archived: gateway.archived(),
            cleared: cleared.subscribe(),
            keys: Mutex::default(),
        });
        tokio::spawn(follow_status(gateway.clone(), serving, routing));
        tokio::spawn(lookout.clone().tick(gateway.clone(), cleared));
        lookout
    }

    pub(super) fn serving(&self) -> watch::Receiver<bool> {
        self.serving.clone()
    }

    pub(super) fn routing(&self) -> watch::Receiver<u16> {
        let mut routing = self.routing.clone();
        routing.mark_unchanged();
        routing
    }

    pub(super) fn cleared(&self) -> watch::Receiver<Height> {
        self.cleared.clone()
    }

    pub(super) fn is_serving(&self) -> bool {
        *self.serving.borrow()
    }

    pub(super) fn archived(&self) -> Height {
        *self.archived.borrow()
    }

    async fn tick(self: Arc<Self>, gateway: Gateway, cleared: watch::Sender<Height>) {
        let mut archived = gateway.archived();
        loop {
            let height = *archived.borrow_and_update();
            let lookout = self.clone();
            let checked = gateway.inspect(move |state, _| {
                lookout.keys.lock().retain(|identity, revoked| {
                    if !state.is_in_force(*identity) {
                        revoked.send_replace(true);
                    }
                    !revoked.is_closed()
                });
            });
            if checked.await.is_err() {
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
    routing: watch::Sender<u16>,
) {
    let mut status = gateway.status();
    loop {
        let now = status.borrow_and_update().clone();
        serving.send_if_modified(|before| std::mem::replace(before, now.serving) != now.serving);
        let set = now.serving_set();
        routing.send_if_modified(|before| std::mem::replace(before, set) != set);
        if status.changed().await.is_err() {
            return;
        }
    }
}
