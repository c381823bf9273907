//! The gateway's check of a batch's signature and of its key's role.
//!
//! It accepts only strict signatures, which every library accepts, so that a payee can check any receipt.
//! A key's credential never changes. So what passes here cannot be forged in the eyes of execution, and
//! a forged batch in the log shows that a replica is at fault.

use kestrel_types::{Batch, ClusterId, Credential, Digest, MemberId, Policy, Role, VerifyingKey};

use crate::Refusal;

/// Checks the batches of one key. The default is that of a full bearer key.
#[derive(Clone, Debug, Default)]
pub struct SignatureCheck {
    role: Role,
    signer: Option<(ClusterId, Digest, VerifyingKey)>,
}

impl SignatureCheck {
    /// For a key that the ledger of this cluster has accepted.
    pub fn new(cluster: ClusterId, Credential { hash, role, public_key }: Credential) -> Self {
        // The default key has small order, so no strict signature passes under it.
        let key = public_key.map(|key| VerifyingKey::from_bytes(&key.0.0).unwrap_or_default());
        Self { role, signer: key.map(|key| (cluster, hash, key)) }
    }

    /// Refuses a batch that no policy would let its key send.
    pub fn check(&self, batch: &Batch) -> Result<(), Refusal> {
        // The policy may change before the batch has its place, so assume the one that suits it best.
        let has_approval = batch.annex.approval.is_some();
        let policy = Policy { requires_signatures: true, approvals: has_approval.into() };
        if !self.role.permits(batch, policy, has_approval.into())
            || has_approval && batch.client.member != MemberId::OPERATOR
        {
            return Err(Refusal::Role(self.role));
        }
        match (&self.signer, &batch.annex.signature) {
            (None, None) => Ok(()),
            (Some(_), None) => Err(Refusal::Unsigned),
            (None, Some(_)) => Err(Refusal::BadSignature),
            (Some((cluster, salt, key)), Some(signed)) => {
                let message = batch.signed_message(*cluster, *salt, signed.expires);
                key.verify_strict(&message, &signed.signature).map_err(|_| Refusal::BadSignature)
            }
        }
    }
}
