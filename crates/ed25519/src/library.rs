//! The two rules, on the dalek libraries. This is their definition.

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::IsIdentity};
use ed25519_dalek::VerifyingKey;
use sha2::{Digest, Sha512};

use crate::{Rule, Signed};

pub(crate) fn verify(rule: Rule, signed: &Signed<'_>) -> bool {
    match rule {
        Rule::Strict => VerifyingKey::from_bytes(signed.key)
            .and_then(|key| key.verify_strict(signed.message, signed.signature))
            .is_ok(),
        Rule::Zip215 => residue(signed).is_some_and(|it| it.mul_by_cofactor().is_identity()),
    }
}

/// `R + h A - s B`, unless the key or the signature is malformed.
fn residue(signed: &Signed<'_>) -> Option<EdwardsPoint> {
    let key = CompressedEdwardsY(*signed.key).decompress()?;
    let r = CompressedEdwardsY(*signed.signature.r_bytes()).decompress()?;
    Some(r - EdwardsPoint::vartime_double_scalar_mul_basepoint(&signed.h(), &-key, &signed.s()?))
}

impl Signed<'_> {
    /// What `h` is the SHA-512 of.
    pub(crate) fn hashed_parts(&self) -> [&[u8]; 3] {
        [self.signature.r_bytes(), self.key, self.message]
    }

    pub(crate) fn h(&self) -> Scalar {
        let hash = self.hashed_parts().into_iter().fold(Sha512::new(), Digest::chain_update);
        Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
    }

    /// `None` unless it is below the order of the group.
    pub(crate) fn s(&self) -> Option<Scalar> {
        Scalar::from_canonical_bytes(*self.signature.s_bytes()).into_option()
    }
}
