//! Each member's limits as of the final state, and the rates that the gateway holds it to.
//!
//! A batch is counted against its member before it is ordered, so what is refused here costs no
//! replica any disk. Only gateways enforce the rates, and no outcome depends on them.

mod allowance;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_api::{Problem, ProblemCode};
use kestrel_gateway::retryable;
use kestrel_ledger::FinalState;
use kestrel_node::ExecutionWork;
use kestrel_replica::ExecutionJob;
use kestrel_types::{Admin, Batch, FinalBlock, MemberId, MemberLimits, Operation, Timestamp};
use parking_lot::Mutex;

use self::allowance::{Allowance, Cost, Rate};

/// Every member's [`Allowance`]. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Members(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    allowances: HashMap<MemberId, Allowance, foldhash::fast::RandomState>,
    /// A final block's time, and when this replica saw it.
    clock: Option<(Timestamp, Instant)>,
}

impl Table {
    /// The ledger's time, carried forward between blocks. It runs a thousandth slow, so that blocks
    /// keep correcting it and no drift can build up.
    fn time(&self, now: Instant) -> Timestamp {
        let (time, seen_at) = self.clock.unwrap_or((Timestamp(0), now));
        let elapsed_us = now.saturating_duration_since(seen_at).as_micros() as u64;
        Timestamp(time.0.saturating_add(elapsed_us - elapsed_us / 1000))
    }
}

/// Why a batch was not let in.
pub(crate) struct Held {
    /// For the operator.
    pub(crate) reason: &'static str,
    /// For the member.
    pub(crate) problem: Problem,
}

/// Counts a batch as in flight for as long as it lives.
pub(crate) struct Reservation {
    members: Members,
    member: MemberId,
    cost: Cost,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.members.0.lock().allowances.entry(self.member).or_default().release(self.cost);
    }
}

impl Members {
    /// The member's limits. A key is checked on the execution worker, behind the look that copied
    /// its member, so every member that has shown a good key is here.
    pub(crate) fn limits(&self, member: MemberId) -> MemberLimits {
        self.0.lock().allowances.get(&member).map(Allowance::limits).unwrap_or_default()
    }

    /// Lets a batch in at one of so many `gateways`, if its member's limits allow. A gateway that is
    /// out of touch may have missed a suspension's end, so it leaves that to execution.
    pub(crate) fn admit(
        &self,
        batch: &Batch,
        gateways: usize,
        is_serving: impl FnOnce() -> bool,
    ) -> Result<Reservation, Held> {
        let (member, cost) = (batch.client.member, Cost::of(batch));
        let mut table = self.0.lock();
        let now = table.time(Instant::now());
        let allowance = table.allowances.entry(member).or_default();
        let limits = allowance.limits();
        if limits.suspended && is_serving() {
            return Err(Held { reason: "suspended", problem: suspended() });
        }
        let reserved = allowance.reserve(now, cost, gateways);
        drop(table);
        reserved.map_err(|(rate, wait)| over_limit(&limits, rate, wait))?;
        Ok(Reservation { members: self.clone(), member, cost })
    }

    /// Charges every batch of these blocks. It must be done before their reservations end.
    pub(crate) fn charge(&self, blocks: &[FinalBlock]) {
        for executed in blocks.iter().map(|block| &block.executed) {
            let cost = |batch: &Batch| (batch.client.member, Cost::of(batch));
            let costs: Vec<_> = executed.body.batches.iter().map(cost).collect();
            let (mut table, time, now) = (self.0.lock(), executed.header.time, Instant::now());
            if time >= table.time(now) {
                table.clock = Some((time, now));
            }
            for (member, cost) in costs {
                table.allowances.entry(member).or_default().charge(time, cost);
            }
        }
    }

    /// Copies every member's limits.
    pub(crate) fn load(&self, state: &FinalState<'_>) {
        self.copy(state, state.members());
    }

    /// The look at the state that must follow `job` to keep the copy true, if any.
    pub(crate) fn refresh_after(&self, job: &ExecutionWork) -> Option<ExecutionWork> {
        let changed = match job {
            ExecutionWork::Job(ExecutionJob::Install { wanted: true }) => None,
            ExecutionWork::Job(ExecutionJob::Finalize(blocks)) => {
                Some(Some(changed_by(blocks)).filter(|changed| !changed.is_empty())?)
            }
            _ => return None,
        };
        let members = self.clone();
        Some(ExecutionWork::Inspect(Box::new(move |state, _| match changed {
            Some(changed) => members.copy(state, changed),
            None => members.load(state),
        })))
    }

    fn copy(&self, state: &FinalState<'_>, members: impl IntoIterator<Item = MemberId>) {
        let limits = members.into_iter().filter_map(|id| Some((id, state.limits(id)?)));
        let limits: Vec<_> = limits.collect();
        let allowances = &mut self.0.lock().allowances;
        limits.into_iter().for_each(|(id, new)| allowances.entry(id).or_default().set_limits(new));
    }
}

pub(crate) fn suspended() -> Problem {
    let detail = "the operator has suspended this member. An earlier attempt may have settled: \
                  once the suspension is lifted, send the same again, under the same numbers";
    Problem::new(ProblemCode::Suspended, detail)
}

fn over_limit(limits: &MemberLimits, rate: Rate, wait: Duration) -> Held {
    let (reason, limit, unit) = match rate {
        Rate::Transfers => ("over_rate", limits.transfers_per_second.into(), "transfers a second"),
        Rate::History => ("over_history", limits.history_bytes_per_day, "bytes of history a day"),
    };
    let detail = format!(
        "this member is over its limit of {limit} {unit}, which the operator can raise: \
         wait, and send the same again, under the same numbers"
    );
    let mut problem = retryable(ProblemCode::Overloaded, detail);
    problem.retry_after = problem.retry_after.saturating_add(wait);
    Held { reason, problem }
}

/// The members whose limits these blocks may have set.
fn changed_by(blocks: &[FinalBlock]) -> Vec<MemberId> {
    let batches = blocks.iter().flat_map(|block| &block.executed.body.batches);
    let operators = batches.filter(|batch| batch.client.member == MemberId::OPERATOR);
    let named = operators.flat_map(|batch| &batch.requests).filter_map(|request| {
        let Operation::Admin(admin) = &request.operation else { return None };
        let (Admin::AddMember { member, .. } | Admin::SetLimits { member, .. }) = **admin else {
            return None;
        };
        Some(member)
    });
    named.collect()
}
