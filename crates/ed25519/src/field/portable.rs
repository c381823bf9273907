//! One lane, on the formally verified arithmetic of fiat-crypto.
//!
//! Its loose elements have limbs of up to 3 * 2^51, which covers [`Limbs`]. Its tight ones have up to 2^51.

use std::hint::select_unpredictable;

use fiat_crypto::curve25519_64::{
    self as fiat, fiat_25519_loose_field_element as Loose, fiat_25519_tight_field_element as Tight,
};

use super::{Entry, Field, LANES_MAX, Limbs};

#[derive(Clone, Copy)]
pub(crate) struct Portable;

#[inline(always)]
fn filled<T>(mut out: T, fill: impl FnOnce(&mut T)) -> T {
    fill(&mut out);
    out
}

impl Field for Portable {
    const LANES: usize = 1;
    type Factor = Loose;
    type Term = Tight;

    #[inline(always)]
    fn mul(self, a: Loose, b: Loose) -> Tight {
        filled(Tight([0; 5]), |out| fiat::fiat_25519_carry_mul(out, &a, &b))
    }

    #[inline(always)]
    fn square(self, a: Loose) -> Tight {
        filled(Tight([0; 5]), |out| fiat::fiat_25519_carry_square(out, &a))
    }

    #[inline(always)]
    fn add(self, a: Tight, b: Tight) -> Loose {
        filled(Loose([0; 5]), |out| fiat::fiat_25519_add(out, &a, &b))
    }

    #[inline(always)]
    fn sub(self, a: Tight, b: Tight) -> Loose {
        filled(Loose([0; 5]), |out| fiat::fiat_25519_sub(out, &a, &b))
    }

    #[inline(always)]
    fn factor(self, a: Tight) -> Loose {
        filled(Loose([0; 5]), |out| fiat::fiat_25519_relax(out, &a))
    }

    #[inline(always)]
    fn term(self, a: Loose) -> Tight {
        filled(Tight([0; 5]), |out| fiat::fiat_25519_carry(out, &a))
    }

    #[inline(always)]
    fn splat(self, limbs: Limbs) -> Loose {
        Loose(limbs)
    }

    #[inline(always)]
    fn unpack(self, a: Tight) -> [Limbs; LANES_MAX] {
        [a.0; LANES_MAX]
    }

    #[inline(always)]
    fn gather(self, entries: &[&Entry; LANES_MAX]) -> [Loose; 3] {
        entries[0].0.map(Loose)
    }

    #[inline(always)]
    fn swap(self, lanes: u8, a: Loose, b: Loose) -> (Loose, Loose) {
        let (first, second) = select_unpredictable(lanes & 1 == 1, (&b, &a), (&a, &b));
        (*first, *second)
    }
}

/// The least residue, in little-endian order.
#[inline]
pub(crate) fn to_bytes(limbs: Limbs) -> [u8; 32] {
    filled([0; 32], |out| fiat::fiat_25519_to_bytes(out, &Portable.term(Loose(limbs))))
}

/// Ignores the top bit.
pub(crate) fn from_bytes(mut bytes: [u8; 32]) -> Limbs {
    bytes[31] &= 0x7f;
    filled(Tight([0; 5]), |out| fiat::fiat_25519_from_bytes(out, &bytes)).0
}
