//! Keeps the replica's own [list of revocations](crate::revocations), which outlasts the loss of its data.
//!
//! So `kestrel recover` and `kestrel restore` learn of a revocation whoever has sent it, as long as one replica that
//! executed it still has its settings.

use std::{collections::HashSet, io, sync::Arc, time::Duration};

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::{BlockId, Height};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{History, Service, retryable};
use crate::revocations::{ExactKey, REVOCATIONS_FILE, Revocations, TERMS_LISTED};

/// The least time between two looks at the keys.
const PAUSE: Duration = Duration::from_millis(20);
/// A snapshot brings revocations without any block, so the keys are looked at this often in any case.
const INTERVAL: Duration = Duration::from_secs(10);
const PAGE_BYTES: u64 = 256 << 10;

impl Service {
    /// Lists each key as soon as its revocation is final here.
    pub async fn keep_revocations(self: Arc<Self>) {
        let (mut archived, mut listed) = (self.gateway.archived(), HashSet::new());
        loop {
            let changed_at = self.gateway.replica().access_changed_at();
            let look =
                self.gateway.inspect(|it, _| (Vec::from_iter(it.revoked_keys()), it.header().id()));
            let Ok((revoked, block)) = look.await else { return };
            let exact =
                revoked.iter().map(|(id, it)| ExactKey { id: *id, fingerprint: it.fingerprint() });
            let mut keys = Vec::from_iter(exact);
            keys.retain(|key| !listed.contains(key));
            if !keys.is_empty() {
                let service = self.clone();
                match spawn_blocking(move || service.list(&keys, block).map(|()| keys)).await {
                    Ok(Ok(keys)) => listed.extend(keys),
                    Ok(Err(error)) => tracing::warn!("cannot list a revoked key: {error}"),
                    Err(_) => return,
                }
            }
            sleep(PAUSE).await;
            let is_due = |_: &Height| {
                let changed_now = self.gateway.replica().access_changed_at();
                changed_now != changed_at || changed_now > block.height
            };
            if let Ok(Err(_)) = timeout(INTERVAL, archived.wait_for(is_due)).await {
                return;
            }
        }
    }

    fn revocations(&self) -> Revocations {
        Revocations(self.lockout().home().join(REVOCATIONS_FILE), self.gateway.cluster())
    }

    fn list(&self, keys: &[ExactKey], block: BlockId) -> io::Result<()> {
        let list = self.revocations();
        if list.add(keys)? {
            list.add_final_blocks(&ends_of_terms(self.gateway.history(), block))?;
        }
        Ok(())
    }

    /// The part of the list that begins at this byte.
    pub(super) async fn page_of_revocations(&self, from: u64) -> Result<Vec<u8>, Problem> {
        let list = self.revocations();
        let page = spawn_blocking(move || list.bytes(from, PAGE_BYTES)).await;
        page.map_err(io::Error::other).flatten().map_err(|error| {
            retryable(
                ProblemCode::Internal,
                format!("cannot read its `{REVOCATIONS_FILE}`: {error}"),
            )
        })
    }
}

/// This final block, and the last of each of the terms just before it, as far as the history has them.
fn ends_of_terms(history: &History, last: BlockId) -> Vec<BlockId> {
    let last_before = |later: &BlockId| {
        let (mut low, mut high, mut found) = (history.oldest(), later.height, None);
        while low < high {
            let middle = Height(low.0.midpoint(high.0));
            match history.header(middle).map(|it| it.id()) {
                Ok(block) if block.term < later.term => (low, found) = (middle.next(), Some(block)),
                Err(_) if middle <= history.newest() => low = middle.next(),
                _ => high = middle,
            }
        }
        found
    };
    std::iter::successors(Some(last), last_before).take(TERMS_LISTED).collect()
}
