//! Keeps admission control's accounts and its members' limits current as blocks become final.

use std::time::Duration;

use kestrel_admission::Cost;
use kestrel_edge::admission::SharedAdmission;
use kestrel_node::{ArchiveWork, ExecutionWork, Work};
use kestrel_replica::{ArchiveJob, ExecutionJob};
use kestrel_types::{Admin, FinalBlock, Height, MemberId, Operation};

/// Charges the members for their batches in these blocks.
pub(crate) fn charge(admission: &SharedAdmission, now: Duration, blocks: &[FinalBlock]) {
    for executed in blocks.iter().map(|block| &block.executed) {
        let costs = Cost::of_each(&executed.body);
        admission.lock().on_final_block(now, executed.header.time, &costs);
    }
}

/// The look at the state that must follow `job` to keep the limits true, if any. A key is checked
/// on the execution worker too, so a member's limits are here before its first batch.
pub(crate) fn refresh_after(
    admission: &SharedAdmission,
    job: &ExecutionWork,
) -> Option<ExecutionWork> {
    let changed = match job {
        ExecutionWork::Job(ExecutionJob::Install { wanted: true }) => None,
        ExecutionWork::Job(ExecutionJob::Finalize(blocks)) => {
            Some(Some(changed_by(blocks)).filter(|it| !it.is_empty() || open_accounts(blocks))?)
        }
        _ => return None,
    };
    let shared = admission.clone();
    Some(ExecutionWork::Inspect(Box::new(move |state, _| match changed {
        Some(changed) => shared.copy_limits(state, changed),
        None => shared.copy_limits(state, state.members()),
    })))
}

/// The height that `work` makes final, if that may revoke a key or change a member's limits.
pub(crate) fn access_change(work: &Work) -> Option<Height> {
    match work {
        Work::Execution(ExecutionWork::Job(ExecutionJob::Finalize(blocks))) => {
            let last = blocks.last().filter(|_| !changed_by(blocks).is_empty())?;
            Some(last.executed.header.height)
        }
        // It comes with each snapshot that is installed.
        Work::Archive(ArchiveWork::Job(ArchiveJob::SkipTo(snapshot))) => {
            Some(snapshot.header.height)
        }
        _ => None,
    }
}

/// Whether these blocks may have opened an account.
fn open_accounts(blocks: &[FinalBlock]) -> bool {
    let mut batches = blocks.iter().flat_map(|block| &block.executed.body.batches);
    batches.any(|batch| batch.client.member == MemberId::OPERATOR && Cost::of(batch).accounts > 0)
}

/// The members whose limits these blocks may have set, or whose keys they may have revoked. The policy counts
/// as a limit of the operator's.
fn changed_by(blocks: &[FinalBlock]) -> Vec<MemberId> {
    let batches = blocks.iter().flat_map(|block| &block.executed.body.batches);
    let entitled =
        batches.filter(|it| it.client.member == MemberId::OPERATOR || it.annex.signature.is_some());
    let named = entitled.flat_map(|batch| &batch.requests).filter_map(|request| {
        let Operation::Admin(admin) = request.operation.inner() else { return None };
        if matches!(**admin, Admin::SetPolicy { .. }) {
            return Some(MemberId::OPERATOR);
        }
        let (Admin::AddMember { member, .. }
        | Admin::SetLimits { member, .. }
        | Admin::RevokeKey { member, .. }) = **admin
        else {
            return None;
        };
        Some(member)
    });
    named.collect()
}
