//! The gateway's check of `set_floor`, which execution cannot make because it has no history.
//!
//! The command names a header by its hash. An archive of another ledger, or of a timeline that a recovery
//! has given up, therefore frees nothing here. No replica can see an archive, so an archiver's key, which may be
//! stolen, frees only what this replica's retention does not keep.

use std::time::Duration;

use kestrel_api::{Invalid, Problem, ProblemCode};
use kestrel_store::history::Unavailable;
use kestrel_types::{Batch, Digest, Height, KeyId, MemberId, MemberKey, Timestamp};

use super::{History, Service, access::beyond_an_archiver};

/// Either of two blocks can show that, so the floor can be set just above blocks that are lost.
fn is_parent(history: &History, height: Height, hash: Digest) -> Result<bool, Unavailable> {
    let named = history.header(height).map(|header| header.parent);
    match named.or_else(|_| history.header(height.previous()).map(|header| header.hash())) {
        // The floor is that high already, so execution will refuse the command.
        Err(Unavailable::Expired { .. }) => Ok(true),
        found => Ok(found? == hash),
    }
}

/// Whether the blocks below `height` are past either bound at the date `now`.
fn is_past_retention(
    history: &History,
    height: Height,
    now: Timestamp,
    (days, mib): (Option<u64>, Option<u64>),
) -> Result<bool, Unavailable> {
    let last = height.previous();
    if height <= history.oldest() || mib.is_some_and(|mib| history.bytes_from(last) >> 20 >= mib) {
        return Ok(true);
    }
    let Some(days) = days.or(mib.is_none().then_some(KeyId::ARCHIVER_KEEPS_DAYS)) else {
        return Ok(false);
    };
    let time = history.header(last).or_else(|_| history.header(height))?.time;
    Ok(Duration::from_micros(now.0.saturating_sub(time.0)).as_secs() / (24 * 60 * 60) >= days)
}

impl Service {
    /// Fails unless the key may send the batch, and each floor in it names a header of this history.
    pub(super) async fn check_floors(&self, key: &MemberKey, batch: &Batch) -> Result<(), Problem> {
        if batch.client.member != MemberId::OPERATOR {
            return Ok(());
        }
        if !batch.suits_its_key() {
            return Err(beyond_an_archiver());
        }
        for (height, hash) in batch.requests.iter().filter_map(|it| it.operation.floor()) {
            let last = height.previous();
            let now =
                self.view_for_archive(key, Some(last.0), |it| Ok(it.state.header().time)).await?;
            if !self.look_up(key, last, move |history| is_parent(history, height, hash)).await? {
                return Err(Invalid("this ledger has another header before that height").into());
            }
            let storage = self.gateway.storage();
            let bounds =
                (storage.retention_days.map(Into::into), storage.retention_mib.map(Into::into));
            let is_past = move |history: &History| is_past_retention(history, height, now, bounds);
            if key.identity.is_archiver() && !self.look_up(key, last, is_past).await? {
                let detail = "an archiver key frees no block that this replica's storage.retention_days and \
                              storage.retention_mib keep, or without those, none under a week old";
                return Err(Problem::new(ProblemCode::Forbidden, detail));
            }
        }
        Ok(())
    }
}
