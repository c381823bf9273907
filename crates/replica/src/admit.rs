//! Admit: which batches enter the pipeline now, which wait, and which are refused.
//!
//! The pipeline is first in, first out, so whatever queues inside it delays every member. The
//! gateway therefore lets in only the window that the `throttle` allows, and keeps the excess here,
//! in a queue for each member. A *light* member, one with under half as much in flight as the
//! heaviest member of the cluster, is not held back at all. Under overload the heaviest are cut
//! down first, then the next, until the load fits.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_types::{BATCH_REQUESTS_MAX, MemberId};

use crate::{Command, Replica, Reply, Retry, Standing, Submission};

/// What a batch costs in bookkeeping, so that tiny ones are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 128;
/// How long a refused member is told to wait: about half a round trip through the pipeline.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(60);

/// The batches that a gateway holds, from their arrival until they are answered.
pub(crate) struct Admission {
    /// Only members that have something queued or in flight.
    members: BTreeMap<MemberId, Member>,
    /// The members whose queues are not empty, in the order of their turns.
    turns: VecDeque<MemberId>,
    in_flight_requests: u64,
    bytes: usize,
    bytes_max: usize,
}

#[derive(Default)]
struct Member {
    queue: VecDeque<Submission>,
    queued_requests: u64,
    in_flight_requests: u64,
}

/// How much may be in flight.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Through this gateway in all, light members apart.
    pub(crate) window_requests: u64,
    /// For a member to count as light.
    pub(crate) light_requests: u64,
}

impl Replica {
    pub(crate) fn on_submit(&mut self, submission: Submission) {
        let call = submission.call;
        let taken = self.open_to_members();
        match taken.and_then(|()| self.admission.offer(submission, self.throttle.limits())) {
            Ok(admitted) => self.forwarder.extend(admitted),
            Err(retry) => self.out.push(Command::Reply(Reply::Retry(call, retry))),
        }
    }

    /// Lets in what has been waiting for room.
    pub(crate) fn admit(&mut self) {
        let limits = self.throttle.limits();
        self.forwarder.extend(std::iter::from_fn(|| self.admission.next_in_turn(limits)));
    }

    pub(crate) fn open_to_members(&self) -> Result<(), Retry> {
        match self.standing() {
            Standing::Active => Ok(()),
            Standing::Suspect | Standing::CatchingUp => Err(Retry::CatchingUp),
            Standing::Draining => Err(Retry::Draining),
        }
    }
}

impl Admission {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let (members, turns) = Default::default();
        Self { members, turns, in_flight_requests: 0, bytes: 0, bytes_max }
    }

    /// Returns the batch if it may go at once, and nothing if it was queued.
    fn offer(&mut self, batch: Submission, limits: Limits) -> Result<Option<Submission>, Retry> {
        let requests = u64::from(batch.requests);
        let held = self.members.get(&batch.member);
        let (queued, in_flight) =
            held.map_or((0, 0), |m| (m.queued_requests, m.in_flight_requests));
        let light = in_flight + requests <= limits.light_requests;
        let room = self.turns.is_empty() && self.in_flight_requests < limits.window_requests;
        let goes = queued == 0 && (light || room);

        // Queues may fill only half the memory, and each holds about one round trip's worth.
        let bytes_max = if goes { self.bytes_max } else { self.bytes_max / 2 };
        if self.bytes >= bytes_max || queued >= in_flight.max(BATCH_REQUESTS_MAX as u64) {
            return Err(Retry::Overloaded(RETRY_AFTER));
        }
        self.bytes += cost(&batch);
        let member = self.members.entry(batch.member).or_default();
        if goes {
            member.in_flight_requests += requests;
            self.in_flight_requests += requests;
            return Ok(Some(batch));
        }
        if member.queue.is_empty() {
            self.turns.push_back(batch.member);
        }
        member.queued_requests += requests;
        member.queue.push_back(batch);
        Ok(None)
    }

    /// The next queued batch that may go: that of the waiting member with the least in flight.
    fn next_in_turn(&mut self, limits: Limits) -> Option<Submission> {
        let load = |id: &MemberId| self.members[id].in_flight_requests;
        let (turn, &id) = self.turns.iter().enumerate().min_by_key(|(_, id)| load(id))?;
        let member = self.members.get_mut(&id)?;
        let requests = u64::from(member.queue.front()?.requests);
        let light = member.in_flight_requests + requests <= limits.light_requests;
        if !light && self.in_flight_requests >= limits.window_requests {
            return None;
        }
        let batch = member.queue.pop_front();
        member.queued_requests -= requests;
        member.in_flight_requests += requests;
        self.in_flight_requests += requests;
        self.turns.remove(turn);
        self.turns.extend((!member.queue.is_empty()).then_some(id));
        batch
    }

    /// Frees what an admitted batch held, now that it is final.
    pub(crate) fn release(&mut self, batch: &Submission) {
        let requests = u64::from(batch.requests);
        self.bytes -= cost(batch);
        self.in_flight_requests -= requests;
        if let Some(member) = self.members.get_mut(&batch.member) {
            member.in_flight_requests -= requests;
            if member.in_flight_requests == 0 && member.queue.is_empty() {
                self.members.remove(&batch.member);
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn in_flight_requests(&self) -> u64 {
        self.in_flight_requests
    }

    pub(crate) fn heaviest_requests(&self) -> u64 {
        self.members.values().map(|member| member.in_flight_requests).max().unwrap_or(0)
    }
}

fn cost(batch: &Submission) -> usize {
    batch.bytes.len() + BATCH_OVERHEAD_BYTES
}
