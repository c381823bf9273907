//! Each member's limits, as of the final state, at hand on any thread.

use std::{collections::HashMap, sync::Arc};

use kestrel_ledger::FinalState;
use kestrel_node::ExecutionWork;
use kestrel_replica::ExecutionJob;
use kestrel_types::{Admin, FinalBlock, MemberId, MemberLimits, Operation};
use parking_lot::Mutex;

/// A copy of the final state's limits. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Members(Arc<Mutex<HashMap<MemberId, MemberLimits, foldhash::fast::RandomState>>>);

impl Members {
    /// The member's limits. A key is checked on the execution worker, behind the look that copied
    /// its member, so every member that has shown a good key is here.
    pub(crate) fn limits(&self, member: MemberId) -> MemberLimits {
        self.0.lock().get(&member).copied().unwrap_or_default()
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
        self.0.lock().extend(limits);
    }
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
