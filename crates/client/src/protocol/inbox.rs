//! Where requests wait between [`Submitter::submit`](crate::Submitter::submit) and their first
//! send. They are put straight into the batches that they will travel in, so a submission costs a
//! lock and two pushes.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_types::{
    BATCH_DETAILS_BYTES_MAX, BATCH_REQUESTS_MAX, Height, Outcome, Place, Request, TimelineId,
};

use crate::error::Error;
use crate::since::SinceFields;

/// A draft takes requests for this fraction of the deadline, which bounds how early its last one's
/// falls. So those that pile up behind the credit leave in few batches.
const DRAFT_OPEN_DIVISOR: u32 = 32;
/// How many of the newest drafts are searched for one of the same sender.
const DRAFTS_SEARCHED: usize = 32;

/// The ledger's final word on a request: durable on a majority, and the same for every retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "a request may have been refused"]
pub struct Decision {
    /// Settled, or refused with a reason.
    pub outcome: Outcome,
    /// Where the request stands in the log.
    pub place: Place,
}

/// The end of one submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// What the caller gave to [`Submitter::submit`](crate::Submitter::submit).
    pub tag: u64,
    /// The decision, or why there is none.
    pub result: Result<Decision, Error>,
}

/// Where the completions of one [`Submitter`](crate::Submitter) go.
pub type Sink = Arc<dyn Fn(&[Completion]) + Send + Sync>;

/// What the requests of one batch have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    pub(crate) client: u64,
    /// The only timeline in which they may be applied. By default it is that of their first send.
    pub(crate) timeline: Option<TimelineId>,
    /// Whether the caller chose the timeline.
    pub(crate) is_named: bool,
    /// The block that a log must hold before it takes them.
    pub(crate) after_height: u64,
    /// A point before any earlier use of their payment ids.
    pub(crate) since: SinceFields,
}

impl From<u64> for Origin {
    fn from(client: u64) -> Self {
        Self {
            client,
            timeline: None,
            is_named: false,
            after_height: 0,
            since: SinceFields::default(),
        }
    }
}

impl Origin {
    /// For payment ids that were first sent after `height` was final.
    #[must_use]
    pub fn since(self, height: Height) -> Self {
        Self { since: kestrel_types::ReadToken::from(height).into(), ..self }
    }

    /// For payment ids that were first sent after this time.
    #[must_use]
    pub fn since_time(self, time: kestrel_types::Timestamp) -> Self {
        Self { since: SinceFields { since_time_us: Some(time.0), ..self.since }, ..self }
    }

    pub(crate) fn named(client: u64, timeline: TimelineId, after_height: u64) -> Self {
        Self {
            client,
            timeline: Some(timeline),
            is_named: true,
            after_height,
            since: SinceFields::default(),
        }
    }
}

/// Requests of one origin and one sink, in the order of their submission.
pub(crate) struct Draft {
    pub(crate) sink: Sink,
    pub(crate) origin: Origin,
    /// When the first request was submitted. The deadline runs from here.
    pub(crate) begun: Instant,
    pub(crate) requests: Vec<Request>,
    /// One for each request.
    pub(crate) tags: Vec<u64>,
    /// Whether a copy of any of the requests has left before the present attempt.
    pub(crate) is_repeat: bool,
}

impl Draft {
    /// Cuts it into runs of consecutive numbers, or of requests that have none.
    pub(crate) fn into_runs(self) -> Vec<Self> {
        let Self { sink, origin, begun, requests, tags, is_repeat } = self;
        let mut tags = tags.into_iter();
        let run = |requests: &[Request]| {
            let tags = tags.by_ref().take(requests.len()).collect();
            Self { sink: sink.clone(), origin, begun, requests: requests.to_vec(), tags, is_repeat }
        };
        requests
            .chunk_by(|one, next| {
                one.number().or(next.number()).is_none()
                    || one.seq.0.checked_add(1) == Some(next.seq.0)
            })
            .map(run)
            .collect()
    }

    /// The bytes of its requests' details.
    pub(crate) fn details_bytes(&self) -> usize {
        self.requests.iter().map(|it| it.operation.details_bytes()).sum()
    }

    /// Whether any of its requests has details, or is a notice.
    pub(crate) fn has_messages(&self) -> bool {
        self.requests.iter().any(|it| it.operation.has_message())
    }

    /// Takes out those requests.
    pub(crate) fn take_detailed(&mut self) -> Self {
        let all =
            std::mem::take(&mut self.requests).into_iter().zip(std::mem::take(&mut self.tags));
        let (detailed, plain): (Vec<_>, Vec<_>) =
            all.partition(|(it, _)| it.operation.has_message());
        (self.requests, self.tags) = plain.into_iter().unzip();
        let (requests, tags) = detailed.into_iter().unzip();
        Self { sink: self.sink.clone(), requests, tags, ..*self }
    }

    /// What the application is told when the present attempt ends with `error`.
    pub(crate) fn ending(&self, error: Error) -> Error {
        if self.is_repeat { error.of_repeat() } else { error }
    }

    /// Ends every request with `error`.
    pub(crate) fn fail(self, error: &Error) {
        let error = self.ending(error.clone());
        let failed = self.tags.iter().map(|&tag| Completion { tag, result: Err(error.clone()) });
        (self.sink)(&failed.collect::<Vec<_>>());
    }
}

/// Unsent drafts, oldest first.
pub(crate) struct Inbox {
    draft_open_for: Duration,
    /// Each with the bytes of its details.
    drafts: VecDeque<(Draft, usize)>,
    requests: usize,
    /// The driver lingers, and will look when it has done, so it need not be told of a request.
    pub(crate) watched: bool,
    /// The driver lingers only until a message is full, and must be told of that.
    pub(crate) is_filling: bool,
    /// The size of the last draft to leave, as a guess at the next one's.
    usual_requests: usize,
}

impl Inbox {
    pub(crate) fn new(deadline: Duration) -> Self {
        let (draft_open_for, drafts) = (deadline / DRAFT_OPEN_DIVISOR, VecDeque::new());
        Self {
            draft_open_for,
            drafts,
            requests: 0,
            watched: false,
            is_filling: false,
            usual_requests: 0,
        }
    }

    /// How many requests wait.
    pub(crate) fn len(&self) -> usize {
        self.requests
    }

    pub(crate) fn push(&mut self, now: Instant, sink: &Sink, origin: Origin, one: (Request, u64)) {
        let (request, tag) = one;
        self.requests += 1;
        let details_bytes = request.operation.details_bytes();
        let newest = (self.drafts.iter_mut().rev().take(DRAFTS_SEARCHED))
            .find(|(draft, _)| draft.origin == origin && Arc::ptr_eq(&draft.sink, sink));
        match newest {
            Some((draft, held_bytes))
                if draft.tags.len() < BATCH_REQUESTS_MAX
                    && *held_bytes + details_bytes <= BATCH_DETAILS_BYTES_MAX
                    && (draft.begun..draft.begun + self.draft_open_for).contains(&now) =>
            {
                draft.requests.push(request);
                draft.tags.push(tag);
                *held_bytes += details_bytes;
            }
            _ => {
                // Only for the first, or many clients' drafts could each take a full one's room.
                let room = if self.drafts.is_empty() { self.usual_requests * 5 / 4 } else { 0 } + 1;
                let (mut requests, mut tags) = (Vec::with_capacity(room), Vec::with_capacity(room));
                requests.push(request);
                tags.push(tag);
                let draft = Draft {
                    sink: sink.clone(),
                    origin,
                    begun: now,
                    requests,
                    tags,
                    is_repeat: false,
                };
                self.drafts.push_back((draft, details_bytes));
            }
        }
    }

    /// When the oldest draft was begun.
    pub(crate) fn oldest(&self) -> Option<Instant> {
        self.drafts.front().map(|(draft, _)| draft.begun)
    }

    /// Takes the oldest draft, if it is `wanted`.
    pub(crate) fn pop_if(&mut self, wanted: impl FnOnce(&Draft) -> bool) -> Option<Draft> {
        let (draft, _) = self.drafts.pop_front_if(|(draft, _)| wanted(draft))?;
        self.requests -= draft.tags.len();
        self.usual_requests = draft.tags.len();
        Some(draft)
    }
}
