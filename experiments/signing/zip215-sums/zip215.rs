//! Ed25519 verification by the rule of [ZIP 215](https://zips.z.cash/zip-0215), on curve25519-dalek.
//!
//! The rule multiplies by the cofactor, so a signature that passes alone passes in every batch, and the
//! reverse. `ed25519_dalek::verify_batch` does not, and a member could make replicas disagree with it.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{Identity, IsIdentity, VartimeMultiscalarMul},
};
use hashbrown::HashMap;
use kestrel_types::{PublicKey, Signature, SignedMessage};
use sha2::{Digest, Sha512};

/// The library changes to Pippenger's method at the end of this range, which is later than pays. So a
/// sum of so many terms is padded.
const PADDED_TERMS: std::ops::Range<usize> = 120..190;

/// A public key, decompressed once.
pub(super) struct Key {
    pub(super) bytes: PublicKey,
    point: EdwardsPoint,
}

impl Key {
    pub(super) fn new(bytes: PublicKey) -> Option<Self> {
        Some(Self { bytes, point: CompressedEdwardsY(bytes.0.0).decompress()? })
    }
}

/// The claim that `8 (R + h A - s B)` is zero.
pub(super) struct Equation<'a> {
    key: &'a Key,
    r: EdwardsPoint,
    h: Scalar,
    s: Scalar,
}

impl<'a> Equation<'a> {
    /// `None` if the signature is malformed.
    pub(super) fn new(
        key: &'a Key,
        message: &SignedMessage,
        signature: &Signature,
    ) -> Option<Self> {
        let hash = Sha512::new_with_prefix(signature.r_bytes()).chain_update(key.bytes.0.0);
        Some(Self {
            key,
            s: Scalar::from_canonical_bytes(*signature.s_bytes()).into_option()?,
            r: CompressedEdwardsY(*signature.r_bytes()).decompress()?,
            h: Scalar::from_bytes_mod_order_wide(&hash.chain_update(message).finalize().into()),
        })
    }

    pub(super) fn holds(&self) -> bool {
        let Self { key, r, h, s } = self;
        let expected = EdwardsPoint::vartime_double_scalar_mul_basepoint(h, &-key.point, s);
        (r - expected).mul_by_cofactor().is_identity()
    }
}

/// Whether each equation holds. They are checked together, and one by one only if that fails.
pub(super) fn verdicts(equations: &[Option<Equation<'_>>]) -> Vec<bool> {
    let formed = Vec::from_iter(equations.iter().flatten());
    let all_hold = formed.len() > 1 && sum_holds(&formed);
    let verdict = |it: &Option<Equation<'_>>| it.as_ref().is_some_and(|it| all_hold || it.holds());
    equations.iter().map(verdict).collect()
}

/// Checks a weighted sum, with one term for each distinct key. The weights have 128 bits, and are a hash of
/// all the equations, so that no errors can be chosen to cancel.
fn sum_holds(equations: &[&Equation<'_>]) -> bool {
    let mut transcript = blake3::Hasher::new_derive_key("kestrel signature weights v1");
    for Equation { h, s, .. } in equations {
        transcript.update(h.as_bytes()).update(s.as_bytes());
    }
    let mut weights = vec![[0; 16]; equations.len()];
    transcript.finalize_xof().fill(weights.as_flattened_mut());

    let mut terms = Vec::with_capacity((2 * equations.len() + 1).max(PADDED_TERMS.end));
    let mut places = HashMap::with_capacity(equations.len());
    terms.push((Scalar::ZERO, &ED25519_BASEPOINT_POINT));
    for (Equation { key, r, h, s }, weight) in equations.iter().zip(weights) {
        let weight = Scalar::from(u128::from_le_bytes(weight));
        terms[0].0 -= weight * s;
        terms.push((weight, r));
        let place = *places.entry(key.bytes).or_insert_with(|| {
            terms.push((Scalar::ZERO, &key.point));
            terms.len() - 1
        });
        terms[place].0 += weight * h;
    }
    let nothing = EdwardsPoint::identity();
    if PADDED_TERMS.contains(&terms.len()) {
        terms.resize(PADDED_TERMS.end, (Scalar::ZERO, &nothing));
    }
    let (scalars, points) = (terms.iter().map(|it| it.0), terms.iter().map(|it| it.1));
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor().is_identity()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const MESSAGE: SignedMessage = [7; 47];

    /// A signature by the key `secret`, with `offset` added to its R and `error` to its s.
    fn craft(secret: u64, offset: EdwardsPoint, error: Scalar) -> (Key, Signature) {
        let (secret, nonce) = (Scalar::from(secret + 1), Scalar::from(secret + 1000));
        let public = EdwardsPoint::mul_base(&secret).compress().0;
        let key = Key::new(PublicKey(kestrel_types::Digest(public))).unwrap();
        let r = (EdwardsPoint::mul_base(&nonce) + offset).compress().0;
        let h = Equation::new(&key, &MESSAGE, &Signature::from_components(r, [0; 32])).unwrap().h;
        (key, Signature::from_components(r, (nonce + h * secret + error).to_bytes()))
    }

    fn judge(signed: &[(Key, Signature)]) -> Vec<bool> {
        verdicts(&Vec::from_iter(signed.iter().map(|(key, it)| Equation::new(key, &MESSAGE, it))))
    }

    #[test]
    fn a_signature_with_torsion_passes_alone_and_in_any_sum_though_no_gateway_admits_it() {
        for count in [1, 2, 3, 8, 70, 130, 200] {
            let one = |nth: usize| craft(nth as u64 % 65, EIGHT_TORSION[nth % 8], Scalar::ZERO);
            let signed = Vec::from_iter((1..=count).map(one));
            let equations =
                signed.iter().map(|(key, it)| Equation::new(key, &MESSAGE, it).unwrap());
            let equations = Vec::from_iter(equations);
            assert!(sum_holds(&Vec::from_iter(&equations)), "{count} together");
            assert!(equations.iter().all(Equation::holds));
            assert!(!signed[0].0.bytes.has_signed(&MESSAGE, &signed[0].1));
        }
    }

    #[test]
    fn errors_that_would_cancel_fail_and_spoil_no_neighbour() {
        let errors = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::ZERO];
        let signed = errors.map(|error| craft(1, EdwardsPoint::identity(), error));
        assert_eq!(judge(&signed), [true, false, false, true]);
    }

    #[test]
    fn an_s_that_is_not_reduced_fails() {
        let (key, good) = craft(1, EdwardsPoint::identity(), Scalar::ZERO);
        // The order of the group is one more than -1.
        let (mut s, mut carry) = (*good.s_bytes(), 1);
        for (byte, added) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(added);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        assert_eq!(Scalar::from_bytes_mod_order(s).as_bytes(), good.s_bytes());
        assert_eq!(judge(&[(key, Signature::from_components(*good.r_bytes(), s))]), [false]);
    }
}
