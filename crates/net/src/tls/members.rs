//! Whether members must show certificates, and when those end.
//!
//! A key alone pays at any one replica that does not ask for a certificate. So a replica asks for them
//! as long as its own setting or any peer's does, and one machine with old settings opens no gap.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use kestrel_types::{MemberId, ReplicaId};
use parking_lot::Mutex;
use rustls::{pki_types::CertificateDer, server::danger::ClientCertVerifier};
use tokio::sync::watch;

use super::expiry_of;

/// A member that has not come back this long after its certificate ended is taken to have left.
const FORGOTTEN_AFTER: Duration = Duration::from_hours(7 * 24);

pub struct MemberCertificates {
    verifier: Arc<dyn ClientCertVerifier>,
    /// One bit for each replica whose setting required them when it last reported.
    required_by: watch::Sender<u32>,
    /// When the certificates of each member's connections end, the newest connection's last. One that is
    /// still open holds a clone.
    shown: Mutex<HashMap<MemberId, Vec<Arc<SystemTime>>>>,
}

impl MemberCertificates {
    pub(super) fn new(verifier: Arc<dyn ClientCertVerifier>) -> Self {
        Self { verifier, required_by: watch::Sender::new(0), shown: Mutex::default() }
    }

    /// Takes a replica's own setting.
    pub fn set_required_by(&self, replica: ReplicaId, is_required: bool) {
        self.required_by.send_if_modified(|bits| {
            let before = *bits;
            *bits = before & !(1 << replica.0) | u32::from(is_required) << replica.0;
            *bits != before
        });
    }

    pub fn are_required(&self) -> bool {
        *self.required_by.borrow() != 0
    }

    pub async fn until_required(&self) {
        _ = self.required_by.subscribe().wait_for(|bits| *bits != 0).await;
    }

    /// Notes a certificate that came with a good key, and says when it ends. It counts as in use until
    /// the result is dropped and the member has shown another.
    pub fn note(&self, member: MemberId, certificate: &CertificateDer<'_>) -> Arc<SystemTime> {
        let expiry = Arc::new(expiry_of(&*self.verifier, certificate));
        let mut shown = self.shown.lock();
        let own = shown.entry(member).or_default();
        own.retain(|it| Arc::strong_count(it) > 1);
        own.push(expiry.clone());
        expiry
    }

    /// Of the certificates in use, the one that ends first.
    pub fn first_to_end(&self) -> Option<(SystemTime, MemberId)> {
        let (shown, now) = (self.shown.lock(), SystemTime::now());
        let in_use = shown.iter().flat_map(|(member, own)| {
            let open = own.iter().filter(|it| Arc::strong_count(it) > 1);
            open.chain(own.last()).map(|expiry| (**expiry, *member))
        });
        in_use.filter(|(expiry, _)| *expiry + FORGOTTEN_AFTER > now).min()
    }
}
