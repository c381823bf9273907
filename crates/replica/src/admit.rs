//! Admit: which batches enter the pipeline now, which wait, and which are refused.
//!
//! The pipeline is first in, first out, so whatever queues inside it delays every member. The
//! gateway therefore lets in only the window that the `throttle` allows, and keeps the excess here,
//! in a queue for each member. A *light* member, one with under three quarters as much in
//! flight as the heaviest member of the cluster, is not held back at all. Under overload the
//! heaviest are cut down first, then the next, until the load fits.
//!
//! In an outage nothing leaves the pipeline, and hundreds of light members would fill it with
//! megabytes that must all be sent again to each new leader. So they too are bounded, together.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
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
    turns: BTreeSet<Turn>,
    turns_given: u64,
    in_flight_requests: u64,
    /// Those of them that light members sent past a full window.
    extra_requests: u64,
    bytes: usize,
    bytes_max: usize,
}

#[derive(Default)]
struct Member {
    queue: VecDeque<Submission>,
    queued_requests: u64,
    in_flight_requests: u64,
    /// How many turns had been given before its latest.
    turn_number: u64,
}

/// The member with the least in flight goes first, and of equals the one that has waited longest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    in_flight_requests: u64,
    number: u64,
    member: MemberId,
}

/// How much may be in flight.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// Through this gateway in all, light members apart.
    pub(crate) window_requests: u64,
    /// For a member to count as light.
    pub(crate) light_requests: u64,
    /// For all light members together, beyond the window.
    pub(crate) extra_requests: u64,
}

impl Member {
    fn turn(&self, member: MemberId) -> Turn {
        Turn { in_flight_requests: self.in_flight_requests, number: self.turn_number, member }
    }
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

    /// Tells the throttle the network's floor and the cluster's heaviest member. Runs at every pulse.
    pub(crate) fn review_admission(&mut self) {
        let theirs = self.peers.live(self.now()).map(|(_, pulse)| pulse.heaviest_requests);
        let heaviest = theirs.fold(self.admission.heaviest_requests(), u64::max);
        let floor = self.leader().and_then(|leader| self.map().wait_at(self.id(), leader));
        let floor = floor.map(|floor| floor + self.beat.block_interval);
        self.throttle.survey(floor, heaviest, self.chain.execute_wait.get());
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
        Self {
            members,
            turns,
            turns_given: 0,
            in_flight_requests: 0,
            extra_requests: 0,
            bytes: 0,
            bytes_max,
        }
    }

    /// Returns the batch if it may go at once, and nothing if it was queued.
    fn offer(&mut self, batch: Submission, limits: Limits) -> Result<Option<Submission>, Retry> {
        let requests = u64::from(batch.requests);
        let held = self.members.get(&batch.member);
        let (queued, in_flight) =
            held.map_or((0, 0), |m| (m.queued_requests, m.in_flight_requests));
        let light = self.is_light(in_flight + requests, limits);
        let room = self.turns.is_empty() && self.in_flight_requests < limits.window_requests;
        let goes = queued == 0 && (light || room);

        // Queues may fill only half the memory, and each holds about one round trip's worth.
        let bytes_max = if goes { self.bytes_max } else { self.bytes_max / 2 };
        if self.bytes >= bytes_max || queued >= in_flight.max(BATCH_REQUESTS_MAX as u64) {
            return Err(Retry::Overloaded(RETRY_AFTER));
        }
        self.bytes += cost(&batch);
        if goes {
            return Ok(Some(self.let_in(batch, limits)));
        }
        let member = self.members.entry(batch.member).or_default();
        let (id, is_first) = (batch.member, member.queue.is_empty());
        member.queued_requests += requests;
        member.queue.push_back(batch);
        if is_first {
            self.give_turn(id);
        }
        Ok(None)
    }

    /// Whether a member may have this much in flight even though the window is full.
    fn is_light(&self, requests: u64, limits: Limits) -> bool {
        requests <= limits.light_requests && self.extra_requests < limits.extra_requests
    }

    fn let_in(&mut self, batch: Submission, limits: Limits) -> Submission {
        let requests = u64::from(batch.requests);
        let is_extra = self.in_flight_requests >= limits.window_requests;
        self.members.entry(batch.member).or_default().in_flight_requests += requests;
        self.in_flight_requests += requests;
        self.extra_requests += if is_extra { requests } else { 0 };
        Submission { is_extra, ..batch }
    }

    fn give_turn(&mut self, id: MemberId) {
        let member = self.members.get_mut(&id).expect("it has a queue");
        member.turn_number = self.turns_given;
        self.turns_given += 1;
        self.turns.insert(member.turn(id));
    }

    /// The next queued batch that may go: that of the waiting member with the least in flight.
    fn next_in_turn(&mut self, limits: Limits) -> Option<Submission> {
        let Turn { in_flight_requests, member: id, .. } = *self.turns.first()?;
        let requests = u64::from(self.members[&id].queue.front()?.requests);
        let light = self.is_light(in_flight_requests + requests, limits);
        if !light && self.in_flight_requests >= limits.window_requests {
            return None;
        }
        self.turns.pop_first();
        let member = self.members.get_mut(&id)?;
        let (batch, has_more) = (member.queue.pop_front()?, !member.queue.is_empty());
        member.queued_requests -= requests;
        let batch = self.let_in(batch, limits);
        if has_more {
            self.give_turn(id);
        }
        Some(batch)
    }

    /// Frees what an admitted batch held, now that it is final.
    pub(crate) fn release(&mut self, batch: &Submission) {
        let requests = u64::from(batch.requests);
        self.bytes -= cost(batch);
        self.in_flight_requests -= requests;
        self.extra_requests -= if batch.is_extra { requests } else { 0 };
        if let Some(member) = self.members.get_mut(&batch.member) {
            let turn = member.turn(batch.member);
            member.in_flight_requests -= requests;
            if !member.queue.is_empty() {
                self.turns.remove(&turn);
                self.turns.insert(member.turn(batch.member));
            } else if member.in_flight_requests == 0 {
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::CallId;

    const LIMITS: Limits = Limits { window_requests: 100, light_requests: 50, extra_requests: 200 };

    fn offer(admission: &mut Admission, member: u64, requests: u32) -> Option<Submission> {
        let (call, member, bytes) = (CallId(0), MemberId(member), Bytes::new());
        let batch = Submission { call, member, requests, bytes, is_extra: false };
        admission.offer(batch, LIMITS).unwrap()
    }

    #[test]
    fn light_members_pass_a_full_window_but_not_without_bound() {
        let mut admission = Admission::new(1 << 20);
        let flood = offer(&mut admission, 0, 1000).unwrap();
        assert!(offer(&mut admission, 0, 10).is_none());
        let passed = Vec::from_iter((1..=900).filter_map(|id| offer(&mut admission, id, 10)));
        assert_eq!(passed.len(), 20);

        // Those that waited longest follow as others leave, and the flood waits for the window.
        admission.release(&passed[0]);
        assert_eq!(admission.next_in_turn(LIMITS).unwrap().member, MemberId(21));
        assert!(admission.next_in_turn(LIMITS).is_none());
        admission.release(&flood);
        admission.release(&passed[1]);
        assert_eq!(admission.next_in_turn(LIMITS).unwrap().member, MemberId(0));
    }
}
