//! Whether members must show certificates.
//!
//! A key alone pays at any one replica that does not ask for a certificate. So a replica asks for them
//! as long as its own setting or any peer's does, and one machine with old settings opens no gap.

use std::{sync::Arc, time::SystemTime};

use kestrel_types::ReplicaId;
use rustls::{pki_types::CertificateDer, server::danger::ClientCertVerifier};
use tokio::sync::watch;

use super::expiry_of;

pub(crate) struct MemberCertificates {
    verifier: Arc<dyn ClientCertVerifier>,
    /// One bit for each replica whose setting required them when it last reported.
    required_by: watch::Sender<u16>,
}

impl MemberCertificates {
    pub(super) fn new(verifier: Arc<dyn ClientCertVerifier>) -> Self {
        Self { verifier, required_by: watch::Sender::new(0) }
    }

    /// Takes a replica's own setting.
    pub(crate) fn set_required_by(&self, replica: ReplicaId, is_required: bool) {
        self.required_by.send_if_modified(|bits| {
            let before = *bits;
            *bits = before & !(1 << replica.0) | u16::from(is_required) << replica.0;
            *bits != before
        });
    }

    pub(crate) fn are_required(&self) -> bool {
        *self.required_by.borrow() != 0
    }

    pub(crate) async fn until_required(&self) {
        _ = self.required_by.subscribe().wait_for(|bits| *bits != 0).await;
    }

    /// When a certificate that the handshake has verified ends.
    pub(crate) fn expiry(&self, certificate: &CertificateDer<'_>) -> SystemTime {
        expiry_of(&*self.verifier, certificate)
    }
}
