//! Shares one [`AdmissionControl`] among the replica's threads.

use std::sync::Arc;

use kestrel_admission::{AdmissionControl, Holder, Quota, Refusal};
use kestrel_ledger::FinalState;
use kestrel_types::MemberId;
use parking_lot::{Mutex, MutexGuard};

/// Clones share it.
#[derive(Clone)]
pub struct SharedAdmission(Arc<Mutex<AdmissionControl>>);

/// One of a quota, until this is dropped.
pub(crate) struct Permit(SharedAdmission, Holder, Quota);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.lock().close(self.1, self.2);
    }
}

impl SharedAdmission {
    /// Shares `control`, with the limits of every member of `state`.
    pub fn new(control: AdmissionControl, state: &FinalState<'_>) -> Self {
        let shared = Self(Arc::new(Mutex::new(control)));
        shared.copy_limits(state, state.members());
        shared
    }

    /// The replica's thread takes it too, so it must not be held for long.
    pub fn lock(&self) -> MutexGuard<'_, AdmissionControl> {
        self.0.lock()
    }

    pub(crate) fn open(&self, holder: Holder, quota: Quota) -> Result<Permit, Refusal> {
        self.lock().open(holder, quota)?;
        Ok(Permit(self.clone(), holder, quota))
    }

    /// Takes the limits of these members, and those of the whole ledger, from `state`.
    pub fn copy_limits(&self, state: &FinalState<'_>, members: impl IntoIterator<Item = MemberId>) {
        self.lock().set_accounts(state.account_count() as u64);
        self.lock().set_policy(state.globals().policy);
        let limits = members.into_iter().filter_map(|id| Some((id, state.limits(id)?)));
        limits.for_each(|(id, limits)| self.lock().set_limits(id, limits));
    }
}
