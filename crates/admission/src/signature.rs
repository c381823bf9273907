//! The gateway's check of a batch's signature and of its key's role.
//!
//! It accepts only strict signatures, which every library accepts, so that a payee can check any receipt.
//! A key's credential never changes. So what passes here cannot be forged in the eyes of execution, and
//! a forged batch in the log shows that a replica is at fault.

use std::{borrow::Borrow, sync::Arc};

use kestrel_ed25519::{Signed, Verifier};
use kestrel_types::{
    Batch, ClusterId, Credential, Digest, MemberId, Operation, Policy, PublicKey, Role, Signature,
    SignedMessage,
};

use crate::Refusal;

/// Checks the batches of one key. The default is that of a full bearer key.
#[derive(Clone, Debug, Default)]
pub struct SignatureCheck {
    role: Role,
    signer: Option<(ClusterId, Digest, PublicKey)>,
}

/// The part of a batch's check that takes curve arithmetic, and so some ten microseconds.
pub struct Unverified {
    key: PublicKey,
    message: SignedMessage,
    signature: Signature,
    /// A public key that a member registers. Execution takes as long to refuse a weak one, on the one
    /// thread that all members share, so none may reach it.
    new_key: Option<PublicKey>,
}

impl SignatureCheck {
    /// For a key that the ledger of this cluster has accepted.
    pub fn new(cluster: ClusterId, Credential { hash, role, public_key }: Credential) -> Self {
        Self { role, signer: public_key.map(|key| (cluster, hash, key)) }
    }

    /// Refuses a batch that no policy would let its key send.
    pub fn check(&self, batch: &Batch) -> Result<(), Refusal> {
        self.screen(batch)?.map_or(Ok(()), |rest| Unverified::verify_all(&[rest])[0])
    }

    /// The part of the check whose cost is in proportion to the batch's bytes.
    pub(crate) fn screen(&self, batch: &Batch) -> Result<Option<Arc<Unverified>>, Refusal> {
        // The policy may change before the batch has its place, so assume the one that suits it best.
        let has_approval = batch.annex.approval.is_some();
        let policy = Policy { requires_signatures: true, approvals: has_approval.into() };
        if !self.role.permits(batch, policy, has_approval.into())
            || has_approval && batch.client.member != MemberId::OPERATOR
        {
            return Err(Refusal::Role(self.role));
        }
        match (&self.signer, &batch.annex.signature) {
            (None, None) => Ok(None),
            (Some(_), None) => Err(Refusal::Unsigned),
            (None, Some(_)) => Err(Refusal::BadSignature),
            (Some((cluster, salt, key)), Some(signed)) => Ok(Some(Arc::new(Unverified {
                key: *key,
                new_key: own_new_key(batch)?,
                message: batch.signed_message(*cluster, *salt, signed.expires),
                signature: signed.signature,
            }))),
        }
    }
}

impl Unverified {
    /// The verdict on each, which does not depend on the others. It is slow, so hold no lock.
    pub fn verify_all(all: &[impl Borrow<Self>]) -> Vec<Result<(), Refusal>> {
        let all = || all.iter().map(Borrow::borrow);
        let signed = Vec::from_iter(all().map(|Self { key, message, signature, .. }| Signed {
            key: &key.0.0,
            message,
            signature,
        }));
        let verdict = |(one, is_valid): (&Self, bool)| match one.new_key {
            _ if !is_valid => Err(Refusal::BadSignature),
            Some(key) if key.checked().is_none() => Err(Refusal::BadRegistration),
            _ => Ok(()),
        };
        all().zip(Verifier::shared().admit(&signed)).map(verdict).collect()
    }
}

/// The one public key that a member's batch may register.
fn own_new_key(batch: &Batch) -> Result<Option<PublicKey>, Refusal> {
    let mut keys = batch.requests.iter().filter_map(|request| match &request.operation {
        Operation::Admin(it) if batch.client.member != MemberId::OPERATOR => {
            it.added_key()?.1.public_key
        }
        _ => None,
    });
    let first = keys.next();
    keys.next().map_or(Ok(first), |_| Err(Refusal::BadRegistration))
}
