//! Batches that come outside a stream, and their answers.

use std::time::Duration;

use kestrel_admission::{Refusal, retry_some};
use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_replica::NamedSince;
use kestrel_types::{Answer, Batch, ClientId, Denial, Identity, MemberKey};
use tokio::time::timeout;

use super::{Service, access::bad_key, retired, retryable};

/// How long a batch outside a stream waits for its answers.
const BATCH_WAIT_MAX: Duration = Duration::from_secs(10);

impl Service {
    /// Settles one batch. The transport holds a [place](Self::reserve_batch) for it.
    pub(crate) async fn submit_batch(
        &self,
        key: &MemberKey,
        request: pb::SubmitBatchRequest,
    ) -> Result<pb::SubmitBatchResponse, Problem> {
        let answers = self.settle(key, request).await?;
        let interval = self.gateway.admission().send_interval();
        Ok(pb::SubmitBatchResponse {
            retry: retry_some(&answers),
            answers: answers.into_iter().map(Into::into).collect(),
            send_interval_us: Some(interval.as_micros() as u32).filter(|micros| *micros > 0),
        })
    }

    /// Settles one transfer, likewise.
    pub(crate) async fn submit_transfer(
        &self,
        key: &MemberKey,
        request: pb::SubmitTransferRequest,
    ) -> Result<pb::Answer, Problem> {
        let pb::SubmitTransferRequest {
            payment_id,
            created_s,
            currency,
            details,
            since,
            since_time_us,
            client,
            seq,
            from,
            to,
            amount,
            reference,
            timeline,
            signature,
        } = request;
        let transfer =
            pb::request::Operation::Transfer(pb::Transfer { from, to, amount, reference });
        let request = pb::Request {
            seq,
            payment_id,
            created_s,
            currency,
            details,
            operation: Some(transfer),
        };
        let batch = pb::SubmitBatchRequest {
            client,
            requests: vec![request],
            since,
            since_time_us,
            timeline,
            signature,
            approval: None,
        };
        match self.settle(key, batch).await?[0] {
            answer @ Answer::Final(..) => Ok(answer.into()),
            Answer::Conflict => Err(Problem::new(
                ProblemCode::Conflict,
                "the sequence number or the payment id was already used for a different operation",
            )),
            Answer::TooOld => Err(Problem::new(
                ProblemCode::TooOld,
                "the history that would hold this request is past retention: it may have settled. \
                 A new payment id needs a checked token in `since`, or a time in `since_time_us`, from \
                 before its first attempt and within the retained history. After a recovery or a \
                 restore, a plain height counts as at most the last that was kept",
            )),
            Answer::HistoryMissing => Err(retryable(
                ProblemCode::HistoryMissing,
                "this replica lacks the history that would hold this request: \
                 send the same again, under the same number or payment id, to another",
            )),
            Answer::OverBound => Err(retryable(
                ProblemCode::Overloaded,
                "this member is at its limit on clients and gaps, or its expired holds are still \
                 being released. Another attempt may still settle: send the same again, under the \
                 same number. To close a gap, send each skipped number's own request, or a \
                 transfer of zero if it has none. The operator can raise the limit",
            )),
            Answer::NoOffer => unreachable!("a transfer answers no offer"),
            Answer::KeyRevoked => Err(bad_key()),
            Answer::Suspended => Err(Refusal::Suspended.into()),
            Answer::Denied(denial) => Err(Problem::new(
                ProblemCode::Forbidden,
                format!("{denial}. Another attempt may have settled"),
            )),
            Answer::Retired => Err(retired()),
            Answer::Mistimed => Err(retryable(ProblemCode::Stalled, kestrel_api::MISTIMED)),
        }
    }

    fn batch(
        &self,
        Identity { member, key }: Identity,
        request: pb::SubmitBatchRequest,
    ) -> Result<Batch, Problem> {
        if let Some(now) = self.gateway.date_for_closes(member) {
            kestrel_api::check_early_closes(&request.requests, now)?;
        }
        let requests = kestrel_api::requests(request.requests)?;
        let timeline = self.timeline_for(request.timeline)?;
        Ok(kestrel_api::numbered_if_order(Batch {
            client: ClientId { member, number: request.client },
            key,
            timeline,
            requests,
            annex: kestrel_api::annex(request.signature, request.approval)?,
        })?)
    }

    async fn settle(
        &self,
        key: &MemberKey,
        request: pb::SubmitBatchRequest,
    ) -> Result<Vec<Answer>, Problem> {
        let since = NamedSince::new(request.since, request.since_time_us);
        // First, because an invalid batch can take thirty times the memory that it was charged.
        let batch = self.batch(key.identity, request);
        // No limit on rate applies to an invalid one, so it gets no time on the execution worker.
        let _in_use = self.screen(key).await?;
        let batch = batch?;
        let checked =
            self.keys_in_use.signature_check(key.identity).ok_or_else(bad_key)?.check(&batch);
        checked.map_err(|refusal| self.gateway.refuse(key.identity.member, refusal))?;
        self.authenticate(key).await?;
        let expires = batch.annex.signature.as_ref().map(|it| it.expires);
        let seems_unsigned = expires.is_none() && self.gateway.admission().requires_signatures();
        let denial = if seems_unsigned {
            // A denial is final, and bearer keys may just have been allowed again.
            let policy = self.view(key, None, |view| Ok(view.state.globals().policy)).await?;
            policy.requires_signatures.then_some(Denial::NotPermitted)
        } else {
            self.gateway
                .admission()
                .has_expired(self.gateway.monotonic(), expires)
                .then_some(Denial::Expired)
        };
        if let Some(refusal) = denial.map(Refusal::Denied) {
            return self.gateway.refuse(key.identity.member, refusal).reply(batch.requests.len());
        }
        self.check_floors(key, &batch).await?;
        self.check_rosters(&batch)?;
        // The replica may have been closed while the key was checked.
        self.gateway.lockout().admit(key.identity)?;
        let submitted = self.gateway.submit_since(&batch, since);
        let Ok(submitted) = timeout(BATCH_WAIT_MAX, submitted).await else {
            // The cause is not known here: it may be an outage, a long queue or a slow history.
            let detail = "this replica had no answer in time, so the outcome is unknown: \
                          send the same again, under the same numbers";
            return Err(retryable(ProblemCode::Stalled, detail));
        };
        submitted
    }
}
