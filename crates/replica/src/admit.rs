//! Admit: which batches the gateway takes, and in which lane they go to the leader.
//!
//! A gateway keeps no queue. What the cluster cannot take yet waits at the leader, which alone
//! knows at once how much that is. The gateway only decides two things about a batch:
//!
//! - **Whether it is refused.** The gateway has a budget, and a member may hold a multiple of what
//!   is left of it. So one member can use most of it, the heaviest are refused first, and there is
//!   always room for a light one.
//! - **Its [`Lane`].** Members with little in flight share a lane that the leader never holds up.
//!   The others get one each, and take turns in what capacity is left.
//!
//! A batch counts until it is answered, which for a repeat is some time after it is final. So a
//! storm of retries is refused here, before it has cost an execution.

use std::{collections::BTreeMap, time::Duration};

use kestrel_types::MemberId;

use crate::{CallId, Command, Lane, Replica, Reply, Retry, Standing, Submission, Tuning};

/// What a batch costs in bookkeeping, so that tiny ones are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 128;
/// The least that a refused member is told to wait: about half a round trip through the pipeline.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(60);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(1);
/// Far above peak, the budget is this much time's worth of all that the cluster settles.
const BUDGET_TIME: Duration = Duration::from_millis(150);
/// What one member may hold shrinks in proportion once the queue is longer than this.
const QUEUE_BEARABLE: Duration = Duration::from_millis(500);
/// A member may hold this many times what is left of the budget,
const SHARE_OF_FREE: u64 = 4;
/// and this fraction of the tuning's budget in any case.
const SHARE_MIN_DIVISOR: u64 = 256;
/// While nothing queues, a member is light up to this fraction of the budget.
const LIGHT_DIVISOR: u64 = 32;
/// Once the shared lane holds this fraction of the budget, each member gets only an equal part of
/// that. It fills in an outage, and all of it then lands on each new leader at once.
const SHARED_DIVISOR: u64 = 2;

/// The batches that a gateway holds, from their arrival until they are answered.
pub(crate) struct Admission {
    /// The requests of each member that has any.
    members: BTreeMap<MemberId, u64>,
    requests: u64,
    bytes: usize,
    /// The batches that are final, and wait for the history's word on their repeats.
    resolving: BTreeMap<CallId, Submission>,
    limits: Limits,
}

#[derive(Clone, Copy)]
struct Limits {
    bytes: usize,
    budget_requests: u64,
    share_requests_max: u64,
    share_requests_min: u64,
    light_requests: u64,
    retry_after: Duration,
}

impl Replica {
    pub(crate) fn on_submit(&mut self, submission: Submission) {
        let shared = self.forwarder.shared_requests();
        // Rules only get newer, so those of whichever block takes the batch will read it.
        let is_readable = submission.rules_min <= self.chain.final_header().next_rules;
        let open = self.open_to_members().and(is_readable.then_some(()).ok_or(Retry::NotInRules));
        match open.and_then(|()| self.admission.offer(&submission, shared)) {
            Ok(lane) => self.forwarder.push(lane, submission),
            Err(retry) => self.out.push(Command::Reply(Reply::Retry(submission.call, retry))),
        }
    }

    /// Fits the limits to the cluster's pace and its queues. Runs at every pulse.
    pub(crate) fn review_admission(&mut self) {
        let queued = self.leaders_queue_wait().max(self.throttle.executor_wait(&self.chain));
        self.admission.limits = Limits::new(&self.tuning, self.beat.rate, queued);
    }

    pub(crate) fn open_to_members(&self) -> Result<(), Retry> {
        match self.standing() {
            Standing::Active => Ok(()),
            Standing::Suspect | Standing::CatchingUp => Err(Retry::CatchingUp),
            Standing::Draining => Err(Retry::Draining),
        }
    }
}

impl Limits {
    /// For a cluster that settles `rate` requests a second, and has a queue of length `queued`.
    fn new(tuning: &Tuning, rate: u64, queued: Duration) -> Self {
        let budget = tuning.gateway_requests.max(rate * BUDGET_TIME.as_millis() as u64 / 1000);
        let shrunk = |requests: u64, bearable: Duration| {
            (requests as f64 * bearable.div_duration_f64(queued).min(1.0)).ceil() as u64
        };
        Self {
            bytes: tuning.gateway_bytes_max,
            budget_requests: budget,
            share_requests_max: shrunk(budget / 4 * 3, QUEUE_BEARABLE),
            share_requests_min: (tuning.gateway_requests / SHARE_MIN_DIVISOR).max(1),
            // Light members together can be more than the cluster takes, so any queue lowers the bar.
            light_requests: shrunk(budget / LIGHT_DIVISOR, tuning.queueing_allowance),
            retry_after: (queued / 2).clamp(RETRY_AFTER, RETRY_AFTER_MAX),
        }
    }
}

impl Admission {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        let (members, resolving) = Default::default();
        let limits = Limits::new(tuning, 0, Duration::ZERO);
        Self { members, requests: 0, bytes: 0, resolving, limits }
    }

    /// The gateway has `shared` requests in the shared lane.
    fn offer(&mut self, batch: &Submission, shared: u64) -> Result<Lane, Retry> {
        let held = self.members.get(&batch.member).copied().unwrap_or(0);
        let is_modest = held < self.limits.share_requests_min;
        // Requests can be large. Half of the memory is kept for members that hold few of them.
        let bytes_max = if is_modest { self.limits.bytes } else { self.limits.bytes / 2 };
        let shared_max = self.limits.budget_requests / SHARED_DIVISOR;
        let is_crowding = shared >= shared_max && held * self.members.len() as u64 >= shared_max;
        if held >= self.share_requests() || self.bytes >= bytes_max || is_crowding {
            return Err(Retry::Overloaded(self.limits.retry_after));
        }
        let requests = batch.weight;
        self.members.insert(batch.member, held + requests);
        self.requests += requests;
        self.bytes += cost(batch);
        let is_light = held + requests <= self.limits.light_requests;
        Ok(if is_light { Lane::Shared } else { Lane::Own(batch.member) })
    }

    /// Frees what a batch held, now that it is answered.
    pub(crate) fn release(&mut self, batch: &Submission) {
        let requests = batch.weight;
        self.requests -= requests;
        self.bytes -= cost(batch);
        match self.members.get_mut(&batch.member) {
            Some(held) if *held > requests => *held -= requests,
            _ => _ = self.members.remove(&batch.member),
        }
    }

    /// Goes on counting a final batch until [`Self::release_resolved`].
    pub(crate) fn keep_until_resolved(&mut self, batch: Submission) {
        self.resolving.insert(batch.call, batch);
    }

    pub(crate) fn release_resolved(&mut self, call: CallId) {
        let batch = self.resolving.remove(&call).expect("a batch is resolved once");
        self.release(&batch);
    }

    /// A member that holds this many requests is refused.
    pub(crate) fn share_requests(&self) -> u64 {
        let free = self.limits.budget_requests.saturating_sub(self.requests);
        (SHARE_OF_FREE * free)
            .min(self.limits.share_requests_max)
            .max(self.limits.share_requests_min)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }
}

fn cost(batch: &Submission) -> usize {
    batch.bytes.len() + BATCH_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn batch(member: u64, requests: u32) -> Submission {
        let (call, member) = (CallId(0), MemberId(member));
        let (rules_min, bytes) = (Default::default(), Bytes::new());
        Submission { call, member, requests, weight: requests.into(), rules_min, bytes }
    }

    /// Offers batches of 1,000 until one is refused, and returns how many were not.
    fn flood(admission: &mut Admission, member: u64) -> usize {
        std::iter::from_fn(|| admission.offer(&batch(member, 1000), 0).ok()).count()
    }

    #[test]
    fn each_flood_leaves_room_for_a_lighter_member() {
        let mut admission = Admission::new(&Tuning::default());
        assert_eq!([1, 2, 3, 4].map(|member| flood(&mut admission, member)), [50, 13, 3, 1]);
        assert_eq!(admission.offer(&batch(5, 200), 0), Ok(Lane::Shared));
        assert_eq!(admission.offer(&batch(5, 200), 0), Ok(Lane::Shared));
        assert!(admission.offer(&batch(5, 200), 0).is_err());

        (0..50).for_each(|_| admission.release(&batch(1, 1000)));
        assert_eq!(admission.offer(&batch(2, 1000), 0), Ok(Lane::Own(MemberId(2))));
    }

    #[test]
    fn a_queue_lowers_the_bar_for_the_shared_lane() {
        for (queued_ms, light_requests) in [(0, 2048), (10, 2048), (40, 512), (1280, 16)] {
            let limits = Limits::new(&Tuning::default(), 0, Duration::from_millis(queued_ms));
            assert_eq!(limits.light_requests, light_requests);
        }
    }

    #[test]
    fn a_repeat_counts_until_the_history_has_answered_it() {
        let mut admission = Admission::new(&Tuning { gateway_requests: 10, ..Tuning::default() });
        admission.offer(&batch(1, 10), 0).unwrap();
        admission.keep_until_resolved(batch(1, 10));
        assert!(admission.offer(&batch(1, 10), 0).is_err());
        admission.release_resolved(CallId(0));
        assert!(admission.offer(&batch(1, 10), 0).is_ok());
    }
}
