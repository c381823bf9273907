//! Batches in, answers out.
//!
//! A [`Session`] is the hot path. It has no task of its own and makes none for a batch: whoever
//! polls it for the next response also drives its reading. So a client that stops reading stops
//! being read, and what it can leave unread is bounded by what it had in flight.

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{Stream, StreamExt};
use kestrel_api::{
    Invalid, KEEP_ALIVE, Problem, ProblemCode, STREAM_BATCHES_MAX, STREAM_REQUESTS_MAX, pb,
};
use kestrel_types::{Answer, Batch, ClientId, Identity, MemberKey};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, Sleep, sleep, timeout},
};

use super::{
    Service, access::bad_key, lookout::Pass, pace::pause_when_queued, retryable, turned_away,
};
use crate::gateway::Submitted;

/// How long a batch outside a stream waits for a majority.
const BATCH_WAIT_MAX: Duration = Duration::from_secs(10);

fn batch(identity: Identity, number: u64, requests: Vec<pb::Request>) -> Result<Batch, Invalid> {
    let client = ClientId { member: identity.member, number };
    Ok(Batch { client, key: identity.key, requests: kestrel_api::requests(requests)? })
}

impl Service {
    /// Settles one batch. The transport holds a [`Use::Batch`](super::Use::Batch) for it.
    pub(crate) async fn submit_batch(
        &self,
        key: &MemberKey,
        request: pb::SubmitBatchRequest,
    ) -> Result<pb::SubmitBatchResponse, Problem> {
        let answers = self.settle(key, request.client, request.requests).await?;
        let mut pace = self.pace.lock();
        pace.count(key.identity.member, answers.len());
        let pace_us = pace.pause(Instant::now().into_std()).as_micros() as u32;
        drop(pace);
        Ok(pb::SubmitBatchResponse {
            answers: answers.into_iter().map(Into::into).collect(),
            pace_us: Some(pace_us).filter(|pace_us| *pace_us > 0),
        })
    }

    /// Settles one transfer, likewise.
    pub(crate) async fn submit_transfer(
        &self,
        key: &MemberKey,
        request: pb::SubmitTransferRequest,
    ) -> Result<pb::Answer, Problem> {
        let pb::SubmitTransferRequest { client, seq, from, to, amount, reference } = request;
        let transfer =
            pb::request::Operation::Transfer(pb::Transfer { from, to, amount, reference });
        let request = pb::Request { seq, operation: Some(transfer) };
        match self.settle(key, client, vec![request]).await?[0] {
            answer @ Answer::Final(..) => Ok(answer.into()),
            Answer::Conflict => Err(Problem::new(
                ProblemCode::Conflict,
                "the sequence number was already used for a different operation",
            )),
            Answer::TooOld => Err(Problem::new(
                ProblemCode::TooOld,
                "the sequence number was used so long ago that its outcome is past retention",
            )),
            Answer::HistoryMissing => Err(retryable(
                ProblemCode::HistoryMissing,
                "the sequence number was used, and this replica lacks its outcome: try another",
            )),
            Answer::OverBound => Err(retryable(
                ProblemCode::Overloaded,
                "too many clients or gaps between used numbers (use the next number of a client), \
                 or expired holds that are still being released (send the same again)",
            )),
            Answer::KeyRevoked => Err(bad_key()),
        }
    }

    async fn settle(
        &self,
        key: &MemberKey,
        client: u64,
        requests: Vec<pb::Request>,
    ) -> Result<Vec<Answer>, Problem> {
        self.authenticate(key).await?;
        let submitted = self.gateway.submit(&batch(key.identity, client, requests)?);
        let Ok(submitted) = timeout(BATCH_WAIT_MAX, submitted).await else {
            let detail = "no majority answered in time, so the outcome is unknown: \
                          send the same again, under the same numbers";
            return Err(retryable(ProblemCode::Stalled, detail));
        };
        submitted.map_err(turned_away)
    }

    /// Opens a `Submit` stream.
    pub(crate) async fn submit<I>(
        self: &Arc<Self>,
        key: &MemberKey,
        inbound: I,
    ) -> Result<Session<I>, Problem> {
        let pass = self.issue_pass(key).await?;
        let (done, finished) = mpsc::unbounded_channel();
        let mut serving = self.lookout.serving();
        if !*serving.borrow_and_update() {
            serving.mark_changed();
        }
        Ok(Session {
            identity: key.identity,
            inbound,
            ending: None,
            owed: Owed::default(),
            done,
            finished,
            keep_alive: Box::pin(sleep(KEEP_ALIVE)),
            serving,
            last_wait: Duration::ZERO,
            moved_at: Instant::now(),
            pause: Duration::ZERO,
            answered: self.answered.load(Relaxed),
            pass,
            service: self.clone(),
        })
    }
}

/// One `Submit` stream.
pub(crate) struct Session<I> {
    service: Arc<Service>,
    identity: Identity,
    inbound: I,
    /// Once set, nothing more is read, and the stream ends so when nothing more is owed.
    ending: Option<Result<(), Problem>>,
    owed: Owed,
    /// Never holds more than is owed.
    done: mpsc::UnboundedSender<Finished>,
    finished: mpsc::UnboundedReceiver<Finished>,
    /// Runs from the last response, or from when something became owed.
    keep_alive: Pin<Box<Sleep>>,
    /// How long the last batch to be answered had waited.
    last_wait: Duration,
    /// When that was, or when something became owed.
    moved_at: Instant,
    /// The last that was asked for.
    pause: Duration,
    serving: watch::Receiver<bool>,
    /// The service's count at the last response.
    answered: u64,
    pass: Pass,
}

/// What was taken in and has not been handed to the transport as a reply.
#[derive(Default)]
struct Owed {
    batches: usize,
    requests: usize,
}

/// A batch that has come to its end.
struct Finished {
    id: u64,
    requests: usize,
    taken_at: Instant,
    result: Result<Submitted, Invalid>,
}

impl<I: Stream<Item = Result<pb::SubmitRequest, Problem>> + Unpin> Session<I> {
    /// The next response, or `None` once the stream has ended.
    pub(crate) async fn next(&mut self) -> Option<Result<pb::SubmitResponse, Problem>> {
        let pong = loop {
            let Owed { batches, requests } = self.owed;
            if let (0, Some(ending)) = (batches, &mut self.ending) {
                return std::mem::replace(ending, Ok(())).err().map(Err);
            }
            let open = self.ending.is_none();
            let has_room = batches < STREAM_BATCHES_MAX && requests < STREAM_REQUESTS_MAX;
            tokio::select! {
                biased;
                Some(first) = self.finished.recv() => return Some(Ok(self.replies(first))),
                _ = self.pass.revoked.changed(), if open => self.ending = Some(Err(bad_key())),
                Ok(()) = self.serving.changed() => break false,
                () = &mut self.keep_alive, if batches > 0 => break false,
                message = self.inbound.next(), if open && has_room => match message {
                    Some(Ok(message)) if message.batches.is_empty() => break true,
                    Some(Ok(message)) => self.take(message.batches),
                    Some(Err(problem)) => self.ending = Some(Err(problem)),
                    None => self.ending = Some(Ok(())),
                },
            }
        };
        Some(Ok(pb::SubmitResponse { pong, ..self.response() }))
    }

    fn take(&mut self, batches: Vec<pb::Batch>) {
        if batches.len() > STREAM_BATCHES_MAX {
            self.ending = Some(Err(Invalid("a message holds at most 16384 batches").into()));
            return;
        }
        let taken_at = Instant::now();
        if self.owed.batches == 0 {
            self.moved_at = taken_at;
            self.keep_alive.as_mut().reset(taken_at + KEEP_ALIVE.max(self.pause));
        }
        let requests = batches.iter().map(|batch| batch.requests.len()).sum();
        self.service.pace.lock().count(self.identity.member, requests);
        for pb::Batch { id, client, requests } in batches {
            let (done, count) = (self.done.clone(), requests.len());
            let finish =
                move |result| _ = done.send(Finished { id, requests: count, taken_at, result });
            self.owed.batches += 1;
            self.owed.requests += count;
            match batch(self.identity, client, requests) {
                Ok(batch) => self.service.gateway.submit_with(&batch, move |end| finish(Ok(end))),
                Err(invalid) => finish(Err(invalid)),
            }
        }
    }

    /// One response for `first` and whatever else has finished by now.
    fn replies(&mut self, first: Finished) -> pb::SubmitResponse {
        /// Keeps a response to a few hundred KiB.
        const ANSWERS_MAX: usize = 8192;

        let (now, mut replies) = (Instant::now(), Vec::new());
        let (mut next, mut answers) = (Some(first), 0);
        while let Some(Finished { id, requests, taken_at, result }) = next {
            self.owed.batches -= 1;
            self.owed.requests -= requests;
            answers += requests.max(1);
            let mut reply = pb::BatchReply { id, ..Default::default() };
            match result {
                Ok(Ok(answers)) => {
                    self.service.answered.fetch_add(1, Relaxed);
                    (self.last_wait, self.moved_at) = (now - taken_at, now);
                    reply.answers = answers.into_iter().map(Into::into).collect();
                }
                Ok(Err(retry)) => reply.problem = Some(turned_away(retry).into()),
                Err(invalid) => reply.problem = Some(Problem::from(invalid).into()),
            }
            replies.push(reply);
            next = if answers < ANSWERS_MAX { self.finished.try_recv().ok() } else { None };
        }
        pb::SubmitResponse { replies, crowd: self.service.gateway.connections(), ..self.response() }
    }

    fn response(&mut self) -> pb::SubmitResponse {
        let now = Instant::now();
        // A stream that is merely idle is not queueing, and its pings must not earn it a pause.
        let unmoved = if self.owed.batches > 0 { now - self.moved_at } else { Duration::ZERO };
        let own_wait = self.last_wait.max(unmoved);
        let queued = own_wait.min(self.service.gateway.queue_wait());
        self.pause = self.service.pace.lock().pause(now.into_std()).max(pause_when_queued(queued));
        self.keep_alive.as_mut().reset(now + KEEP_ALIVE.max(self.pause));
        let before = std::mem::replace(&mut self.answered, self.service.answered.load(Relaxed));
        pb::SubmitResponse {
            settling: self.answered > before,
            not_serving: !*self.serving.borrow_and_update(),
            pace_us: self.pause.as_micros() as u32,
            ..Default::default()
        }
    }
}
