//! Submits an order of the operator's that its approvers have signed.

use kestrel_api::pb;
use kestrel_types::{Answer, Approval, Request, TimelineId};

use crate::{Client, Decision, Error, call::ledger, protocol::conclude};

impl Client {
    /// Sends requests of the operator's client number `client`, with the approvals of that
    /// [order](kestrel_types::Order). Each is applied at most once, so it is safe to send them again.
    pub async fn submit_order(
        &self,
        timeline: TimelineId,
        client: u64,
        requests: &[Request],
        approval: &Approval,
    ) -> Result<Vec<Decision>, Error> {
        let begun = std::time::Instant::now();
        let batch = pb::SubmitBatchRequest {
            client,
            timeline: Some(timeline.0),
            requests: requests.iter().map(Into::into).collect(),
            signature: self.0.shared.signer.sign(timeline, client, requests),
            approval: Some(approval.into()),
            since: None,
        };
        let sent = self.call(batch, |to, it| async { ledger(to).submit_batch(it).await });
        let answers = sent.await?.answers;
        if answers.len() != requests.len() {
            return Err(Error::Malformed("it lacks an answer for each request"));
        }
        let unknown = |obstacle| self.0.routes.borrow().view.unknown(begun.elapsed(), obstacle);
        let decide = |answer| {
            let decision = conclude(Answer::try_from(answer)?).map_err(unknown)??;
            self.observe(decision.place.height.0);
            Ok(decision)
        };
        answers.into_iter().map(decide).collect()
    }
}
