//! One `Submit` stream: what the gateway owes on it, and what it says there.

use std::{
    mem,
    time::{Duration, Instant},
};

use kestrel_api::{KEEP_ALIVE, Problem, ProblemCode, STREAM_BATCHES_MAX, STREAM_REQUESTS_MAX, pb};
use kestrel_replica::{Interest, Listener, Status};
use kestrel_types::{Answer, BATCH_REQUESTS_MAX};

/// A stream lets the others have their turn once it has read or answered this many requests.
/// Otherwise a surge would make each round of the thread longer than the last, until keep-alives
/// were late and members left.
const TURN_REQUESTS: usize = 256;
/// A message costs about as much CPU time as this many requests.
const MESSAGE_REQUESTS: usize = 64;
/// The pause before requests that the ledger could not take yet are sent again.
const RETRY_ANSWERS_AFTER: Duration = Duration::from_millis(50);
/// No member is asked to wait longer, since the reason may go away sooner than expected.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(1);
/// Clients spread their dials over this long for each connection that the gateway has. Handshakes
/// cost far more than transfers, and a crowd of them makes healthy replicas seem silent.
const SPREAD_PER_CONNECTION: Duration = Duration::from_micros(1600);
const SPREAD_MAX: Duration = Duration::from_secs(4);
/// A smaller change in a gateway's latency is not worth telling.
const LATENCY_STEP: Duration = Duration::from_micros(500);

/// What a response says besides its replies.
#[derive(Clone, Copy)]
pub struct Conditions<'a> {
    /// The replica's view of itself.
    pub status: &'a Status,
    /// The time on the replica's monotonic clock.
    pub monotonic: Duration,
    /// The member's share of the capacity under overload.
    pub weight: u32,
    /// See [`SendInterval`](crate::SendInterval).
    pub send_interval: Duration,
    /// How many connections the client port has.
    pub connections: u32,
}

/// A batch that a [`Session`] owes a reply to.
#[derive(Debug)]
pub struct Taken {
    id: u64,
    requests: usize,
}

/// The gateway's end of one stream. Dropping it abandons the batches that it owes.
#[derive(Default)]
pub struct Session {
    listener: Listener,
    /// What was taken in and has no reply yet.
    owed_batches: usize,
    owed_requests: usize,
    /// For the next response.
    replies: Vec<pb::BatchReply>,
    pong: Option<u64>,
    /// What it has cost in its present turn, in requests.
    spent: usize,
    /// The last response, or when something became owed.
    quiet_since: Option<Instant>,
    /// What the member was last told of [`Status::gateways`].
    gateways: Vec<Option<Duration>>,
}

impl Session {
    /// Whether any batch has had no reply yet.
    pub fn owes(&self) -> bool {
        self.owed_batches > 0
    }

    /// To go with each batch that it takes.
    pub fn interest(&self) -> Interest {
        self.listener.interest()
    }

    /// Whether more may be read from the stream.
    pub fn has_room(&self) -> bool {
        self.owed_batches < STREAM_BATCHES_MAX && self.owed_requests < STREAM_REQUESTS_MAX
    }

    /// When a response is due even if nothing happens.
    pub fn keep_alive_at(&self) -> Option<Instant> {
        self.quiet_since.filter(|_| self.owes()).map(|since| since + KEEP_ALIVE)
    }

    /// Whether the other streams should be served before this one goes on. If so, its next turn
    /// begins.
    pub fn end_turn(&mut self) -> bool {
        let is_over = self.spent >= TURN_REQUESTS;
        self.spent *= usize::from(!is_over);
        is_over
    }

    /// The member sent a message. Returns whether it is a ping, which the next response answers.
    pub fn receive(&mut self, message: &pb::SubmitRequest) -> bool {
        self.spent +=
            MESSAGE_REQUESTS + message.batches.iter().map(|it| it.requests.len()).sum::<usize>();
        let is_ping = message.batches.is_empty();
        self.pong = is_ping.then_some(message.ping).or(self.pong);
        is_ping
    }

    /// Takes one batch of that message.
    pub fn take(&mut self, now: Instant, batch: &pb::Batch) -> Taken {
        if !self.owes() {
            self.quiet_since = Some(now);
        }
        self.owed_batches += 1;
        self.owed_requests += batch.requests.len();
        Taken { id: batch.id, requests: batch.requests.len() }
    }

    /// Adds a batch's reply to the next response, and says whether that has room for more.
    pub fn finish(&mut self, batch: Taken, end: Result<Vec<Answer>, Problem>) -> bool {
        self.owed_batches -= 1;
        self.owed_requests -= batch.requests;
        self.spent += batch.requests.max(1);
        let reply = pb::BatchReply { id: batch.id, ..Default::default() };
        self.replies.push(match end {
            Ok(answers) => pb::BatchReply {
                retry: retry_some(&answers),
                answers: answers.into_iter().map(Into::into).collect(),
                ..reply
            },
            Err(problem) => pb::BatchReply {
                retry: retry_all(&problem),
                problem: Some(problem.into()),
                ..reply
            },
        });
        self.spent < BATCH_REQUESTS_MAX
    }

    /// The next response.
    pub fn respond(&mut self, now: Instant, conditions: Conditions<'_>) -> pb::SubmitResponse {
        let Conditions { status, monotonic, weight, send_interval, connections } = conditions;
        self.quiet_since = Some(now);
        let credit_max = (STREAM_REQUESTS_MAX - BATCH_REQUESTS_MAX) as u64;
        let spread = (SPREAD_PER_CONNECTION * connections).min(SPREAD_MAX);
        pb::SubmitResponse {
            replies: mem::take(&mut self.replies),
            pong: self.pong.take(),
            not_serving: !status.is_serving_at(monotonic),
            credit: (status.credit * u64::from(weight)).clamp(1, credit_max) as u32,
            send_interval_us: send_interval.as_micros() as u32,
            reconnect_spread_ms: spread.as_millis() as u32,
            gateways: self.news_of_gateways(status),
        }
    }

    /// The replicas that serve, if that or their latencies have changed. A replica that does not
    /// serve may be the one that is cut off, so it says nothing of the others.
    fn news_of_gateways(&mut self, status: &Status) -> Vec<pb::Gateway> {
        let is_alike = |(told, now): (&Option<Duration>, &Option<Duration>)| match (told, now) {
            (Some(told), Some(now)) => told.abs_diff(*now) < LATENCY_STEP,
            _ => told == now,
        };
        let is_known =
            !self.gateways.is_empty() && self.gateways.iter().zip(&status.gateways).all(is_alike);
        if is_known || !status.serving {
            return Vec::new();
        }
        self.gateways.clone_from(&status.gateways);
        let serving = (0..).zip(&self.gateways).filter_map(|(id, latency)| Some((id, (*latency)?)));
        serving
            .map(|(replica, it)| pb::Gateway { replica, latency_us: it.as_micros() as u32 })
            .collect()
    }
}

fn retry_all(problem: &Problem) -> Option<pb::Retry> {
    problem.code.is_retryable().then(|| pb::Retry {
        after_ms: problem.retry_after.min(RETRY_AFTER_MAX).as_micros().div_ceil(1000) as u32,
        elsewhere: problem.code != ProblemCode::Overloaded,
        requests: Vec::new(),
    })
}

/// The instruction to send again those requests whose answers may yet change, if there are any.
pub fn retry_some(answers: &[Answer]) -> Option<pb::Retry> {
    let is_open = |answer: &Answer| matches!(answer, Answer::HistoryMissing | Answer::OverBound);
    let requests = Vec::from_iter((0..).zip(answers).filter(|(_, it)| is_open(it)).map(|(i, _)| i));
    (!requests.is_empty()).then(|| pb::Retry {
        after_ms: RETRY_ANSWERS_AFTER.as_millis() as u32,
        elsewhere: answers.contains(&Answer::HistoryMissing),
        requests,
    })
}
