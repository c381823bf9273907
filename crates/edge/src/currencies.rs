//! The gateway's check of a new account's currency. No rule consults the list of ISO 4217, since that changes.

use kestrel_replica::{Freshness, Retry, Submission};
use kestrel_types::{Batch, ClientId, MemberId, Seq, codec};

use super::gateway::Gateway;

/// The numbers under which a batch opens accounts in currencies that are not listed.
pub(super) struct UnlistedOpenings {
    client: ClientId,
    numbers: Vec<Seq>,
}

impl UnlistedOpenings {
    /// Only the operator's batches are read, since the ledger refuses anybody else's openings.
    pub(super) fn of(member: MemberId, submission: &Submission) -> Option<Self> {
        if member != MemberId::OPERATOR {
            return None;
        }
        let batch: Batch = codec::decode(submission.bytes()).expect("this replica encoded it");
        let unlisted = batch.requests.iter().filter(|it| kestrel_api::opens_unlisted_currency(it));
        let numbers = Vec::from_iter(unlisted.map(|it| it.seq));
        (!numbers.is_empty()).then_some(Self { client: batch.client, numbers })
    }

    /// Fails if the ledger could still record one of them.
    pub(super) async fn ensure_repeats(self, gateway: &Gateway) -> Result<(), Retry> {
        let Self { client, numbers } = self;
        gateway.read(Freshness::Linearizable).await?;
        let are_repeats = gateway.inspect(move |state, _| {
            state.is_retired(client) || numbers.iter().all(|seq| state.is_used(client, *seq))
        });
        if are_repeats.await? { Ok(()) } else { Err(Retry::UnlistedCurrency) }
    }
}
