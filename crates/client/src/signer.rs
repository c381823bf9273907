//! Signs each attempt to send a batch, if the client's key is a signing key.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use kestrel_api::pb;
use kestrel_types::{
    BatchSignature, ClusterId, Expiry, MemberKey, Operation, Order, Request, Signature,
    SignedMessage, TimelineId, Timestamp,
};

type Sign = Arc<dyn Fn(&SignedMessage) -> Signature + Send + Sync>;

/// A key with all else that its signatures bind. The default signs nothing, and reads no clock.
#[derive(Clone, Default)]
pub(crate) struct Signer {
    key: Option<(MemberKey, ClusterId, Duration, Option<Sign>)>,
    /// The newest date that the ledger has proved, or zero.
    ledger_date_s: Arc<AtomicU32>,
}

impl Signer {
    pub(crate) fn new(key: &MemberKey, cluster: ClusterId, lifetime: Duration) -> Self {
        let key = key.signer.is_some().then(|| (key.clone(), cluster, lifetime, accelerated(key)));
        Self { key, ledger_date_s: Arc::default() }
    }

    pub(crate) fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Dates the payments with an id that have no date yet. Every retry keeps that date, so no gateway can
    /// have one call paid twice.
    pub(crate) fn date(&self, requests: &mut [Request]) {
        if !self.has_key() {
            return;
        }
        let now_s = clock_s().max(self.ledger_date_s.load(Ordering::Relaxed));
        for request in requests {
            if let Operation::Identified(payment) = &mut request.operation
                && payment.created_s == 0
            {
                payment.created_s = now_s;
            }
        }
    }

    /// Dates no later payment before this certified `date`, and says whether it is ahead of this machine's clock.
    pub(crate) fn learn_date(&self, date: Timestamp) -> bool {
        let date_s = (date.0 / 1_000_000) as u32;
        self.ledger_date_s.store(date_s, Ordering::Relaxed);
        date_s > clock_s()
    }

    /// The expiry goes by this machine's clock. If it went by a gateway's word, that gateway could get a
    /// signature to keep for years.
    pub(crate) fn sign(
        &self,
        timeline: TimelineId,
        client: u64,
        requests: &[Request],
    ) -> Option<pb::BatchSignature> {
        let &(ref key, cluster, lifetime, ref accelerated) = self.key.as_ref()?;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let expires = Expiry(now.saturating_add(lifetime).as_secs());
        let order = Order { cluster, timeline, expires, client, requests };
        let signed = match accelerated {
            Some(sign) => BatchSignature { expires, signature: sign(&key.message(order)) },
            None => key.sign(order)?,
        };
        Some(signed.into())
    }
}

fn clock_s() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32
}

/// Graviola makes the same signatures in a third of the time. It panics on a processor without these features.
#[cfg(target_arch = "x86_64")]
fn accelerated(key: &MemberKey) -> Option<Sign> {
    use std::arch::is_x86_feature_detected as has;
    let is_supported = has!("adx")
        && has!("aes")
        && has!("avx2")
        && has!("bmi1")
        && has!("bmi2")
        && has!("pclmulqdq");
    let seed = key.signer.as_ref().filter(|_| is_supported)?.as_bytes();
    let key = graviola::signing::eddsa::Ed25519SigningKey::from_bytes(seed).ok()?;
    Some(Arc::new(move |message| Signature::from_bytes(&key.sign(message))))
}

#[cfg(not(target_arch = "x86_64"))]
fn accelerated(_: &MemberKey) -> Option<Sign> {
    None
}

#[cfg(test)]
mod tests {
    use kestrel_types::Identity;

    use super::*;

    #[test]
    fn every_processor_makes_the_signatures_that_the_key_itself_does() {
        for seed in 0..=255 {
            let key = MemberKey::signing(Identity::FIRST_ARCHIVER, [seed; 32]);
            let (cluster, timeline, expires) =
                (ClusterId::default(), TimelineId::FIRST, Expiry(!0));
            let expected = key.sign(Order { cluster, timeline, expires, client: 1, requests: &[] });
            let signer = Signer::new(&key, cluster, Duration::MAX);
            assert_eq!(signer.sign(timeline, 1, &[]), Some(expected.unwrap().into()));
        }
    }
}
