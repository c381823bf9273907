//! Keeps the members out of a cluster that has been restored or recovered, until the operator opens it.
//!
//! Such a cluster has forgotten the last revocations, suspensions, freezes and retirements. So a closed
//! replica honours no key but the operator's, who can then make them again. It is closed while its own
//! directory holds a certain file, so neither a restart nor an empty disk opens it.

use std::{
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use kestrel_admission::retryable;
use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{ClusterId, MemberId, Signature, VerifyingKey, codec};
use parking_lot::Mutex;

/// The file that closes a replica, in its own directory.
const CLOSED_FILE: &str = "closed-to-members";

/// Durably marks the replica whose directory this is as closed or open, for its next start.
pub fn mark_closed(home: &Path, is_closed: bool) -> io::Result<()> {
    let home = RealDisk::new(Path::new(".").join(home))?;
    if is_closed {
        home.replace(CLOSED_FILE, b"This replica serves only the operator, until `kestrel open`.\n")
    } else if home.read(CLOSED_FILE)?.is_some() {
        home.remove(CLOSED_FILE).and_then(|()| home.sync())
    } else {
        Ok(())
    }
}

/// What the holder of a replica's key signs in order to close or open it.
pub fn gate_order(cluster: ClusterId, challenge: u64, is_closed: bool) -> Vec<u8> {
    [&b"kestrel gate v1"[..], &codec::encode(&(cluster, challenge, is_closed))].concat()
}

/// Whether one replica serves members.
pub(crate) struct Gate {
    home: PathBuf,
    is_closed: AtomicBool,
    /// What the next order must sign, so that none can be used twice.
    challenge: Mutex<u64>,
}

impl Gate {
    pub(crate) fn load(home: &Path) -> io::Result<Self> {
        let is_closed = home.join(CLOSED_FILE).try_exists()?.into();
        Ok(Self { home: home.into(), is_closed, challenge: Mutex::new(rand::random()) })
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    pub(crate) fn admit(&self, member: MemberId) -> Result<(), Problem> {
        if member != MemberId::OPERATOR && self.is_closed() {
            let detail = "the operator has not yet opened this replica to members, after a \
                          restore or a recovery";
            return Err(retryable(ProblemCode::Stalled, detail));
        }
        Ok(())
    }

    /// Carries out the request's order if it has one, and returns the next challenge.
    pub(crate) fn obey(
        &self,
        request: &pb::SetClosedRequest,
        cluster: ClusterId,
        own_key: &VerifyingKey,
    ) -> Result<u64, Problem> {
        let mut challenge = self.challenge.lock();
        let Some(is_closed) = request.closed else { return Ok(*challenge) };
        let order = gate_order(cluster, *challenge, is_closed);
        Signature::from_slice(&request.signature)
            .and_then(|signature| own_key.verify_strict(&order, &signature))
            .map_err(|_| {
                let detail = "that is not this replica's signature of its present challenge";
                Problem::new(ProblemCode::Unauthenticated, detail)
            })?;
        mark_closed(&self.home, is_closed).map_err(|error| {
            retryable(
                ProblemCode::Internal,
                format!("cannot change the file {CLOSED_FILE}: {error}"),
            )
        })?;
        self.is_closed.store(is_closed, Ordering::SeqCst);
        tracing::info!("{} to members", if is_closed { "closed" } else { "opened" });
        *challenge = rand::random();
        Ok(*challenge)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::Signer;
    use kestrel_types::SigningKey;

    use super::*;

    #[test]
    fn an_order_needs_the_replicas_key_works_once_and_outlasts_a_restart() {
        let (home, cluster) = (tempfile::tempdir().unwrap(), ClusterId::default());
        let [own, other] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let gate = Gate::load(home.path()).unwrap();
        let give = |request: &_| gate.obey(request, cluster, &own.verifying_key());
        let order = |key: &SigningKey, is_closed| {
            let challenge = give(&pb::SetClosedRequest::default()).unwrap();
            let signature = key.sign(&gate_order(cluster, challenge, is_closed)).to_bytes().into();
            pb::SetClosedRequest { closed: Some(is_closed), signature }
        };
        let old_opening = order(&own, false);
        give(&old_opening).unwrap();
        give(&order(&own, true)).unwrap();
        let altered = pb::SetClosedRequest { closed: Some(false), ..order(&own, true) };
        for opening in [old_opening, order(&other, false), altered] {
            assert!(give(&opening).is_err());
        }
        assert!(gate.admit(MemberId(1)).is_err() && gate.admit(MemberId::OPERATOR).is_ok());
        assert!(Gate::load(home.path()).unwrap().is_closed());

        give(&order(&own, false)).unwrap();
        assert!(gate.admit(MemberId(1)).is_ok() && !Gate::load(home.path()).unwrap().is_closed());
    }
}
