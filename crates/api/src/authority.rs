//! Signatures, approvals, credentials and the policy, to and from the wire.

use kestrel_types::{
    APPROVALS_MAX, Annex, Approval, Batch, BatchSignature, ClusterId, Credential, Denial, Expiry,
    Height, Identity, KeyId, MemberId, Policy, Power, PublicKey, Role, Signature, Warrant,
};

use crate::{Invalid, pb, proof::digest};

/// Checks and converts what a client may send beside a batch's requests.
pub fn annex(
    signature: Option<pb::BatchSignature>,
    approval: Option<pb::Approval>,
) -> Result<Annex, Invalid> {
    Ok(Annex {
        signature: signature.map(|it| it.try_into().map(Box::new)).transpose()?,
        approval: approval.map(|it| it.try_into().map(Box::new)).transpose()?,
        ..Annex::default()
    })
}

/// Refuses an order that could not be withdrawn by retiring its client.
pub fn numbered_if_order(batch: Batch) -> Result<Batch, Invalid> {
    if batch.is_unnumbered_order() {
        return Err(Invalid(
            "each request of an order needs a number, and beside a payment id a `seq` of zero is none",
        ));
    }
    Ok(batch)
}

pub(crate) fn signature(bytes: &[u8]) -> Result<Signature, Invalid> {
    Signature::from_slice(bytes).map_err(|_| Invalid("a signature has 64 bytes"))
}

/// Converts a public key, which is empty if there is none.
pub fn public_key(bytes: &[u8]) -> Result<Option<PublicKey>, Invalid> {
    let key = || digest(bytes).map(PublicKey).map_err(|_| Invalid("a public key has 32 bytes"));
    (!bytes.is_empty()).then(key).transpose()
}

/// The inverse of [`public_key`].
pub fn public_key_bytes(key: Option<PublicKey>) -> Vec<u8> {
    key.map(|key| key.0.0.into()).unwrap_or_default()
}

/// Converts a role. The contract numbers them from 1, so that a key is never full by omission.
pub fn role(number: i32) -> Result<Role, Invalid> {
    let role = Role::ALL.into_iter().find(|role| role_number(*role) == number);
    role.ok_or(Invalid("a key's role is full, read, daily or approver"))
}

/// The inverse of [`role`].
pub fn role_number(role: Role) -> i32 {
    role as i32 + 1
}

impl TryFrom<&pb::RegisterKey> for Credential {
    type Error = Invalid;

    fn try_from(it: &pb::RegisterKey) -> Result<Self, Invalid> {
        let (hash, role) = (digest(&it.hash)?, role(it.role)?);
        Ok(Self { hash, role, public_key: public_key(&it.public_key)? })
    }
}

impl From<Policy> for pb::Policy {
    fn from(Policy { requires_signatures, approvals }: Policy) -> Self {
        Self { requires_signatures, approvals: approvals.into() }
    }
}

impl TryFrom<pb::Policy> for Policy {
    type Error = Invalid;

    fn try_from(
        pb::Policy { requires_signatures, approvals }: pb::Policy,
    ) -> Result<Self, Invalid> {
        let approvals = u8::try_from(approvals).ok().filter(|it| usize::from(*it) <= APPROVALS_MAX);
        Ok(Self { requires_signatures, approvals: approvals.ok_or(TOO_MANY_APPROVALS)? })
    }
}

const TOO_MANY_APPROVALS: Invalid = Invalid("an order has at most 16 approvals");

impl From<BatchSignature> for pb::BatchSignature {
    fn from(BatchSignature { expires, signature }: BatchSignature) -> Self {
        Self { expires_s: expires.0, ed25519: signature.to_bytes().into() }
    }
}

impl TryFrom<pb::BatchSignature> for BatchSignature {
    type Error = Invalid;

    fn try_from(it: pb::BatchSignature) -> Result<Self, Invalid> {
        Ok(Self { expires: Expiry(it.expires_s), signature: signature(&it.ed25519)? })
    }
}

impl From<&Approval> for pb::Approval {
    fn from(approval: &Approval) -> Self {
        let one = |(key, signature): &(KeyId, Signature)| pb::ApproverSignature {
            key: key.0,
            ed25519: signature.to_bytes().into(),
        };
        let signatures = approval.signatures.iter().map(one).collect();
        Self { expires_s: approval.expires.0, signatures }
    }
}

impl TryFrom<pb::Approval> for Approval {
    type Error = Invalid;

    fn try_from(pb::Approval { expires_s, signatures }: pb::Approval) -> Result<Self, Invalid> {
        if signatures.len() > APPROVALS_MAX {
            return Err(TOO_MANY_APPROVALS);
        }
        let signatures = signatures.iter().map(|it| Ok((KeyId(it.key), signature(&it.ed25519)?)));
        Ok(Self { expires: Expiry(expires_s), signatures: signatures.collect::<Result<_, _>>()? })
    }
}

impl From<&Batch> for pb::LogBatch {
    fn from(batch @ Batch { key, requests, annex, .. }: &Batch) -> Self {
        let approvers = batch.approvers().map(|key| key.0);
        let (requests, signed) = (requests.len() as u32, annex.signature.is_some());
        Self { requests, key: key.0, signed, approvers: approvers.collect() }
    }
}

impl From<Denial> for pb::Verdict {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Forged => Self::Forged,
            Denial::Expired => Self::SignatureExpired,
            Denial::NotPermitted => Self::NotPermitted,
        }
    }
}

impl From<&Warrant> for pb::Warrant {
    fn from(warrant: &Warrant) -> Self {
        let power = match warrant.power {
            Power::Recover(holder) => pb::warrant::Power::Recover(holder.0.0.into()),
            Power::Restore(Height(height), hash) => {
                pb::warrant::Power::Restore(pb::RestorePoint { height, header_hash: hash.0.into() })
            }
        };
        let one = |(key, signature): &(PublicKey, Signature)| pb::WarrantSignature {
            public_key: key.0.0.into(),
            ed25519: signature.to_bytes().into(),
        };
        Self {
            cluster: warrant.cluster.0.0.into(),
            expires_s: warrant.expires.0,
            power: Some(power),
            signatures: warrant.signatures.iter().map(one).collect(),
        }
    }
}

impl TryFrom<pb::Warrant> for Warrant {
    type Error = Invalid;

    fn try_from(warrant: pb::Warrant) -> Result<Self, Invalid> {
        if warrant.signatures.len() > APPROVALS_MAX {
            return Err(TOO_MANY_APPROVALS);
        }
        let power = match warrant.power.ok_or(Invalid("a warrant needs a power"))? {
            pb::warrant::Power::Recover(holder) => Power::Recover(PublicKey(digest(&holder)?)),
            pb::warrant::Power::Restore(it) => {
                Power::Restore(Height(it.height), digest(&it.header_hash)?)
            }
        };
        let one = |it: &pb::WarrantSignature| {
            Ok((PublicKey(digest(&it.public_key)?), signature(&it.ed25519)?))
        };
        Ok(Self {
            cluster: ClusterId(digest(&warrant.cluster)?),
            power,
            expires: Expiry(warrant.expires_s),
            signatures: warrant.signatures.iter().map(one).collect::<Result<_, _>>()?,
        })
    }
}

impl From<&[(Identity, Height)]> for pb::RevokedKeys {
    fn from(keys: &[(Identity, Height)]) -> Self {
        let keys = keys.iter().map(|(it, spared)| pb::RevokedKey {
            member: it.member.0,
            key: it.key.0,
            spared_through: spared.0,
        });
        Self { keys: keys.collect() }
    }
}

impl From<&pb::RevokedKeys> for Vec<(Identity, Height)> {
    fn from(revoked: &pb::RevokedKeys) -> Self {
        revoked
            .keys
            .iter()
            .map(|it| {
                (
                    Identity { member: MemberId(it.member), key: KeyId(it.key) },
                    Height(it.spared_through),
                )
            })
            .collect()
    }
}
