//! The gateway's check of `set_floor`, which execution cannot make because it has no history.
//!
//! The command names a header by its hash. An archive of another ledger, or of a timeline that a recovery
//! has given up, therefore frees nothing here.

use kestrel_api::{Invalid, Problem};
use kestrel_store::history::Unavailable;
use kestrel_types::{Batch, Digest, Height, MemberId, MemberKey};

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
            self.view_for_archive(key, Some(last.0), |_| Ok(())).await?;
            if !self.look_up(key, last, move |history| is_parent(history, height, hash)).await? {
                return Err(Invalid("this ledger has another header before that height").into());
            }
        }
        Ok(())
    }
}
