//! Signs each attempt to send a batch, if the client's key is a signing key.

use std::time::{Duration, UNIX_EPOCH};

use kestrel_api::pb;
use kestrel_types::{ClusterId, Expiry, MemberKey, Operation, Order, Request, TimelineId};

/// A key with all else that its signatures bind. The default signs nothing, and reads no clock.
#[derive(Clone, Default)]
pub(crate) struct Signer(Option<(MemberKey, ClusterId, Duration)>);

impl Signer {
    pub(crate) fn new(key: &MemberKey, cluster: ClusterId, lifetime: Duration) -> Self {
        Self(key.signer.is_some().then(|| (key.clone(), cluster, lifetime)))
    }

    pub(crate) fn has_key(&self) -> bool {
        self.0.is_some()
    }

    /// Dates the payments with an id that have no date yet. Every retry keeps that date, so no gateway can
    /// have one call paid twice.
    pub(crate) fn date(&self, requests: &mut [Request]) {
        if !self.has_key() {
            return;
        }
        let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32;
        for request in requests {
            if let Operation::Identified(payment) = &mut request.operation
                && payment.created_s == 0
            {
                payment.created_s = now_s;
            }
        }
    }

    /// The expiry goes by this machine's clock. If it went by a gateway's word, that gateway could get a
    /// signature to keep for years.
    pub(crate) fn sign(
        &self,
        timeline: TimelineId,
        client: u64,
        requests: &[Request],
    ) -> Option<pb::BatchSignature> {
        let &(ref key, cluster, lifetime) = self.0.as_ref()?;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let expires = Expiry(now.saturating_add(lifetime).as_secs());
        key.sign(Order { cluster, timeline, expires, client, requests }).map(Into::into)
    }
}
