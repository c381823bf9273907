//! Holds the tables to the library, on signatures that a fuzzer's bytes describe.
//!
//! Random bytes are never a valid signature. So the bytes are a recipe: for an honest signature, and for what a
//! member who knows its private key could do to that.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use ed25519_dalek::Signature;

use crate::{
    Engine, Rule, Signed, Verifier,
    comb::{Equation, Signs},
    library,
};

/// The bytes of one recipe: a private key, a nonce, a fault, that fault's argument, and a message.
pub(crate) const RECIPE_BYTES: usize = 72;

/// Makes the signatures that `bytes` describe, and checks them together with every engine.
///
/// # Panics
///
/// If the tables and the library disagree.
pub fn run(bytes: &[u8]) {
    let recipes = bytes.as_chunks::<RECIPE_BYTES>().0.iter().take(20);
    let cases = Vec::from_iter(recipes.map(Case::new));
    compare(&Vec::from_iter(cases.iter().map(Case::signed)));
    // No recipe can choose a signature's `h`, which is a hash. This can.
    if let [secret, h, s, ..] = bytes.as_chunks().0 {
        compare_multiples([secret, h, s].map(|it| Scalar::from_bytes_mod_order(*it)));
    }
}

/// Inputs for [`run`], in which each fault has been given to each lane.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |first: u8| (first..first + 9).flat_map(|byte| [byte; RECIPE_BYTES]).collect();
    (0..16).map(seed).collect()
}

pub(crate) struct Case {
    key: [u8; 32],
    message: Vec<u8>,
    signature: Signature,
}

impl Case {
    pub(crate) fn new(recipe: &[u8; RECIPE_BYTES]) -> Self {
        let (raw, rest) = recipe.as_chunks::<32>();
        let [secret, nonce] = [raw[0], raw[1]].map(Scalar::from_bytes_mod_order);
        let (fault, argument, message) = (rest[0] % 16, usize::from(rest[1]), rest[2..].to_vec());
        let flipped = |mut bytes: [u8; 32], by_fault| {
            bytes[argument / 8] ^= u8::from(fault == by_fault) << (argument % 8);
            bytes
        };
        let point = |scalar, torsion: usize, has_torsion: bool| {
            let torsion = EIGHT_TORSION[torsion % 8 * usize::from(has_torsion)];
            (EdwardsPoint::mul_base(scalar) + torsion).compress().0
        };
        let key =
            if fault == 1 { raw[0] } else { point(&secret, argument, matches!(fault, 2 | 3)) };
        let r =
            if fault == 4 { raw[1] } else { point(&nonce, argument / 8, matches!(fault, 3 | 5)) };
        let (key, r) = (flipped(key, 6), flipped(r, 7));
        let mut case = Self { key, message, signature: Signature::from_components(r, [0; 32]) };
        let nonce = if fault == 8 { -nonce } else { nonce };
        let s = flipped((nonce + case.signed().h() * secret).to_bytes(), 9);
        case.signature = Signature::from_components(r, if fault == 10 { plus_order(s) } else { s });
        case.message[0] ^= u8::from(fault == 11);
        case
    }

    pub(crate) fn signed(&self) -> Signed<'_> {
        Signed { key: &self.key, message: &self.message, signature: &self.signature }
    }
}

fn plus_order(mut scalar: [u8; 32]) -> [u8; 32] {
    // The order is one more than -1.
    let mut carry = 1;
    for (byte, added) in scalar.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(added);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    scalar
}

/// The tables by themselves must give the strict verdict under a key of prime order, and accept nothing under
/// any other. Returns those verdicts.
pub(crate) fn compare(all: &[Signed<'_>]) -> Vec<bool> {
    let verdicts = |rule| Vec::from_iter(all.iter().map(|it| library::verify(rule, it)));
    let (strict, zip215) = (verdicts(Rule::Strict), verdicts(Rule::Zip215));
    let expected =
        Vec::from_iter(all.iter().zip(&strict).map(|(it, is)| *is && has_prime_order(it.key)));
    for engine in Engine::available() {
        let verifier = Verifier::new(engine, usize::MAX);
        assert_eq!(verifier.accepted_by_tables(all), expected, "{engine:?}: {all:?}");
        assert_eq!(verifier.verify(Rule::Strict, all), strict, "{engine:?}: {all:?}");
        assert_eq!(verifier.verify(Rule::Zip215, all), zip215, "{engine:?}: {all:?}");
    }
    expected
}

pub(crate) fn has_prime_order(key: &[u8; 32]) -> bool {
    let point = curve25519_dalek::edwards::CompressedEdwardsY(*key).decompress();
    point.is_some_and(|it| it.is_torsion_free() && !it.is_small_order() && it.compress().0 == *key)
}

pub(crate) fn compare_multiples([secret, h, s]: [Scalar; 3]) {
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    let expected = EdwardsPoint::mul_base(&(s - h * secret)).compress().0;
    for engine in Engine::available().filter(|_| secret != Scalar::ZERO) {
        let table = engine.table(&key).expect("the key has prime order");
        let equation =
            Equation { table: &table, h: Signs::new(h.as_bytes()), s: Signs::new(s.as_bytes()) };
        assert_eq!(engine.solve(&[equation]), [expected], "{engine:?}: {secret:?} {h:?} {s:?}");
    }
}
