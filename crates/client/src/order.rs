//! Submits an order of the operator's that its approvers have signed.

use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_api::pb;
use kestrel_types::{Answer, Approval, Request, TimelineId};

use crate::{Client, Decision, Error, Since, call::ledger, protocol::conclude, since::SinceFields};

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
        self.attempt_order(timeline, SinceFields::default(), client, requests, approval).await
    }

    /// Likewise for an order with payment ids, as [`pay_since`](Self::pay_since) sends a payment.
    pub async fn submit_order_since(
        &self,
        timeline: TimelineId,
        since: Since,
        client: u64,
        requests: &[Request],
        approval: &Approval,
    ) -> Result<Vec<Decision>, Error> {
        let attempt = |since| self.attempt_order(timeline, since, client, requests, approval);
        self.attempt_since(since, attempt).await
    }

    async fn attempt_order(
        &self,
        timeline: TimelineId,
        SinceFields { since, since_time_us }: SinceFields,
        client: u64,
        requests: &[Request],
        approval: &Approval,
    ) -> Result<Vec<Decision>, Error> {
        let begun = std::time::Instant::now();
        let mut batch = pb::SubmitBatchRequest {
            client,
            timeline: Some(timeline.0),
            requests: requests.iter().map(Into::into).collect(),
            signature: self.sign(timeline, client, requests).await?,
            approval: Some(approval.into()),
            since,
            since_time_us,
        };
        if self.0.shared.options.closes_ahead_of_utc {
            kestrel_api::confirm_early_closes(&mut batch.requests);
        }
        let copies = AtomicUsize::new(0);
        let sent = self.call(batch, |to, it| {
            copies.fetch_add(1, Ordering::Relaxed);
            async { ledger(to).submit_batch(it).await }
        });
        let ending = |error: Error| {
            if copies.load(Ordering::Relaxed) > 1 { error.of_repeat() } else { error }
        };
        let answers = sent.await.map_err(ending)?.answers;
        if answers.len() != requests.len() {
            return Err(Error::Malformed("it lacks an answer for each request"));
        }
        let unknown = |obstacle| self.0.routes.borrow().view.unknown(begun.elapsed(), obstacle);
        let decide = |answer| {
            let decision = conclude(Answer::try_from(answer)?).map_err(unknown)?.map_err(ending)?;
            self.observe(decision.place.height.0);
            Ok(decision)
        };
        answers.into_iter().map(decide).collect()
    }
}
