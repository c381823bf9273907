//! Balance proofs, which go through the log: a block proves only the accounts that it is asked to.

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_ledger::ProvenBalance;
use kestrel_types::{AccountId, Answer, Batch, MemberKey, Query, TimelineId};
use tokio::time::timeout;

use super::{
    History, Service,
    access::{STANDSTILL_MAX, View},
    retryable,
};

impl Service {
    pub(crate) async fn get_balance_proof(
        &self,
        key: &MemberKey,
        request: pb::GetBalanceProofRequest,
    ) -> Result<pb::BalanceProof, Problem> {
        // The caller must own the account before a block is asked. Otherwise the length of its own
        // proof's path would tell it whether another member's account exists.
        let look = move |view: View<'_>| {
            let (id, header) = (view.account(request.account)?.id, view.state.header());
            let current = view.state.proven_balance(id).filter(|it| it.height == header.height);
            Ok((current, TimelineId::of(header.cluster, header.term)))
        };
        // A query is a barrier itself, so a linearizable read needs another only to find a new account.
        let (current, timeline) = match self.view(key, request.token.or(Some(0)), look).await {
            Err(it) if it.code == ProblemCode::NotFound && request.token.is_none() => {
                self.view(key, None, look).await?
            }
            seen => seen?,
        };
        let proven = match current.filter(|_| request.token.is_some()) {
            Some(proven) => proven,
            None => self.prove(key, timeline, AccountId(request.account)).await?,
        };
        let height = proven.height;
        self.reach(height).await?;
        let read = move |history: &History| history.finality(height);
        Ok((&proven.with(self.read_history(key.identity.member, read).await?)).into())
    }

    /// Has the next block prove an account, and waits until it is final.
    async fn prove(
        &self,
        key: &MemberKey,
        timeline: TimelineId,
        account: AccountId,
    ) -> Result<ProvenBalance, Problem> {
        let batch = Batch::querying(key.identity.member, timeline, Query::Balance(account));
        let stalled = || retryable(ProblemCode::Stalled, "no block has proven the balance in time");
        let answers = timeout(STANDSTILL_MAX, self.gateway.submit(&batch)).await;
        let [Answer::Final(_, place)] = answers.map_err(|_| stalled())??[..] else {
            return Err(stalled());
        };
        let look = move |view: View<'_>| Ok(view.state.proven_balance(account));
        let proven = self.view_from(key, Some(place.height.0), look).await?;
        // A snapshot may have replaced the ledger since.
        proven.filter(|it| it.height >= place.height).ok_or_else(stalled)
    }
}
