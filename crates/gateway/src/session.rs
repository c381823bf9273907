//! One `Submit` stream: what the gateway owes on it, and what it says there.

use std::time::{Duration, Instant};

use kestrel_api::{KEEP_ALIVE, Problem, STREAM_BATCHES_MAX, STREAM_REQUESTS_MAX, pb};
use kestrel_types::{Answer, MemberId};

use crate::pace::{Pace, pause_when_queued};

/// Keeps a response to a few hundred KiB.
const ANSWERS_MAX: usize = 8192;

/// How the gateway is doing, as far as its members need to know.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// Whether the replica is active and in touch with a majority.
    pub serving: bool,
    /// How long heavy members' batches wait at the leader.
    pub queue_wait: Duration,
    /// How many connections the client port has.
    pub connections: u32,
}

/// A batch that a [`Session`] owes a reply to.
#[derive(Debug)]
pub struct Taken {
    id: u64,
    requests: usize,
    at: Instant,
}

/// The gateway's end of one stream.
pub struct Session {
    member: MemberId,
    /// What was taken in and has no reply yet.
    owed_batches: usize,
    owed_requests: usize,
    /// For the next response.
    replies: Vec<pb::BatchReply>,
    answers: usize,
    pinged: bool,
    /// Runs from the last response, or from when something became owed.
    keep_alive_at: Instant,
    /// How long the last batch to be answered had waited.
    last_wait: Duration,
    /// When that was, or when something became owed.
    moved_at: Instant,
    /// The last that was asked for.
    pause: Duration,
    /// The gateway's count of answered batches at the last response.
    answered: u64,
}

impl Session {
    /// A stream that `member` has just opened.
    pub fn new(now: Instant, member: MemberId, pace: &Pace) -> Self {
        Self {
            member,
            owed_batches: 0,
            owed_requests: 0,
            replies: Vec::new(),
            answers: 0,
            pinged: false,
            keep_alive_at: now,
            last_wait: Duration::ZERO,
            moved_at: now,
            pause: Duration::ZERO,
            answered: pace.answered,
        }
    }

    /// Whether any batch has had no reply yet.
    pub fn owes(&self) -> bool {
        self.owed_batches > 0
    }

    /// Whether more may be read from the stream.
    pub fn has_room(&self) -> bool {
        self.owed_batches < STREAM_BATCHES_MAX && self.owed_requests < STREAM_REQUESTS_MAX
    }

    /// When a response is due even if nothing happens.
    pub fn keep_alive_at(&self) -> Option<Instant> {
        self.owes().then_some(self.keep_alive_at)
    }

    /// The member sent a message with no batch. The next response answers it.
    pub fn ping(&mut self) {
        self.pinged = true;
    }

    /// The member sent a batch.
    pub fn take(&mut self, now: Instant, batch: &pb::Batch, pace: &mut Pace) -> Taken {
        if !self.owes() {
            self.moved_at = now;
            self.keep_alive_at = now + KEEP_ALIVE.max(self.pause);
        }
        let requests = batch.requests.len();
        pace.count(self.member, requests);
        self.owed_batches += 1;
        self.owed_requests += requests;
        Taken { id: batch.id, requests, at: now }
    }

    /// Adds a batch's reply to the next response, and says whether that has room for more.
    pub fn finish(
        &mut self,
        now: Instant,
        batch: Taken,
        end: Result<Vec<Answer>, Problem>,
    ) -> bool {
        self.owed_batches -= 1;
        self.owed_requests -= batch.requests;
        self.answers += batch.requests.max(1);
        let mut reply = pb::BatchReply { id: batch.id, ..Default::default() };
        match end {
            Ok(answers) => {
                (self.last_wait, self.moved_at) = (now - batch.at, now);
                reply.answers = answers.into_iter().map(Into::into).collect();
            }
            Err(problem) => reply.problem = Some(problem.into()),
        }
        self.replies.push(reply);
        self.answers < ANSWERS_MAX
    }

    /// The next response.
    pub fn respond(
        &mut self,
        now: Instant,
        conditions: &Conditions,
        pace: &mut Pace,
    ) -> pb::SubmitResponse {
        let replies = std::mem::take(&mut self.replies);
        self.answers = 0;
        pace.answered += replies.iter().filter(|reply| reply.problem.is_none()).count() as u64;
        // A stream that is merely idle is not queueing, and its pings must not earn it a pause.
        let unmoved = if self.owes() { now - self.moved_at } else { Duration::ZERO };
        let queued = self.last_wait.max(unmoved).min(conditions.queue_wait);
        self.pause = pace.pause(now).max(pause_when_queued(queued));
        self.keep_alive_at = now + KEEP_ALIVE.max(self.pause);
        let before = std::mem::replace(&mut self.answered, pace.answered);
        pb::SubmitResponse {
            crowd: if replies.is_empty() { 0 } else { conditions.connections },
            replies,
            pong: std::mem::take(&mut self.pinged),
            settling: self.answered > before,
            not_serving: !conditions.serving,
            pace_us: self.pause.as_micros() as u32,
        }
    }
}
