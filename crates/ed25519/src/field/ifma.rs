//! Eight lanes, on AVX-512 IFMA.
//!
//! IFMA reads 52 bits of each operand, so a [`Factor`]'s limbs are below 2^52. A [`Term`]'s are below 2^61.
#![expect(unsafe_code, reason = "a trait's methods cannot enable a processor's features")]

use std::{arch::x86_64::*, mem::transmute};

use super::{Entry, Field, Job, LANES_MAX, Limbs};

const MASK: i64 = (1 << 51) - 1;
/// 2^11 p. Each limb lies between 2^61 and 2^62.
const BIAS: [i64; 5] = [(MASK - 18) << 11, MASK << 11, MASK << 11, MASK << 11, MASK << 11];

/// Only [`detect`](Self::detect) makes one. Every use of an intrinsic in this file has one at hand, and is safe
/// for that reason: none of them touches memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ifma(());

#[derive(Clone, Copy)]
pub(crate) struct Factor([__m512i; 5]);

#[derive(Clone, Copy)]
pub(crate) struct Term([__m512i; 5]);

impl Ifma {
    pub(crate) fn detect() -> Option<Self> {
        let has_all = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        has_all.then_some(Self(()))
    }

    pub(crate) fn run<J: Job>(self, job: J) -> J::Output {
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn with_features<J: Job>(ifma: Ifma, job: J) -> J::Output {
            job.run(ifma)
        }
        // SAFETY: see `Ifma`.
        unsafe { with_features(self, job) }
    }

    /// Takes any limbs. A carry is below 2^13, so the results are below 2^51 + 19 * 2^13.
    #[inline(always)]
    fn carry(self, limbs: [__m512i; 5]) -> Factor {
        let mut out = limbs;
        for i in 0..5 {
            // SAFETY: see `Ifma`.
            out[i] = unsafe {
                let low = _mm512_and_si512(limbs[i], _mm512_set1_epi64(MASK));
                let carry = _mm512_srli_epi64::<51>(limbs[(i + 4) % 5]);
                match i {
                    0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                    _ => _mm512_add_epi64(low, carry),
                }
            };
        }
        Factor(out)
    }

    #[inline(always)]
    fn transpose(self, rows: [__m512i; 8]) -> [__m512i; 8] {
        let (mut pairs, mut quads, mut out) = (rows, rows, rows);
        // SAFETY: see `Ifma`.
        unsafe {
            for i in [0, 2, 4, 6] {
                pairs[i] = _mm512_unpacklo_epi64(rows[i], rows[i + 1]);
                pairs[i + 1] = _mm512_unpackhi_epi64(rows[i], rows[i + 1]);
            }
            for i in [0, 1, 4, 5] {
                quads[i] = _mm512_shuffle_i64x2::<0x88>(pairs[i], pairs[i + 2]);
                quads[i + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[i], pairs[i + 2]);
            }
            for i in 0..4 {
                out[i] = _mm512_shuffle_i64x2::<0x88>(quads[i], quads[i + 4]);
                out[i + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[i], quads[i + 4]);
            }
        }
        out
    }
}

impl Field for Ifma {
    const LANES: usize = 8;
    type Factor = Factor;
    type Term = Term;

    #[inline(always)]
    fn mul(self, Factor(a): Factor, Factor(b): Factor) -> Term {
        // SAFETY: see `Ifma`.
        unsafe {
            let mut columns = [_mm512_setzero_si512(); 10];
            for i in 0..5 {
                for j in 0..5 {
                    columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], b[j]);
                }
            }
            // A high half begins at bit 52 and a limb has 51, so it counts twice. A column has at most five
            // halves of each kind, and so is below 15 * 2^52.
            for column in &mut columns {
                *column = _mm512_add_epi64(*column, *column);
            }
            for i in 0..5 {
                for j in 0..5 {
                    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], b[j]);
                }
            }
            // 2^255 is 19, and twenty columns are below 2^61. The compiler would turn a shift into a
            // multiplication, which takes Intel's one port for IFMA three times. A column's top bits are zero.
            let mut out = a;
            for k in 0..5 {
                let (own, wrapped) = (columns[k], columns[k + 5]);
                let thrice = _mm512_add_epi64(wrapped, _mm512_add_epi64(wrapped, wrapped));
                out[k] =
                    _mm512_add_epi64(_mm512_add_epi64(own, thrice), _mm512_rol_epi64::<4>(wrapped));
            }
            Term(out)
        }
    }

    #[inline(always)]
    fn square(self, a: Factor) -> Term {
        self.mul(a, a)
    }

    #[inline(always)]
    fn add(self, Term(mut a): Term, Term(b): Term) -> Factor {
        for i in 0..5 {
            // SAFETY: see `Ifma`.
            a[i] = unsafe { _mm512_add_epi64(a[i], b[i]) };
        }
        self.carry(a)
    }

    #[inline(always)]
    fn sub(self, Term(mut a): Term, Term(b): Term) -> Factor {
        for i in 0..5 {
            // SAFETY: see `Ifma`.
            a[i] = unsafe {
                _mm512_sub_epi64(_mm512_add_epi64(a[i], _mm512_set1_epi64(BIAS[i])), b[i])
            };
        }
        self.carry(a)
    }

    #[inline(always)]
    fn factor(self, a: Term) -> Factor {
        self.carry(a.0)
    }

    #[inline(always)]
    fn term(self, a: Factor) -> Term {
        Term(a.0)
    }

    #[inline(always)]
    fn splat(self, limbs: Limbs) -> Factor {
        // SAFETY: any bits are a valid vector.
        Factor(unsafe { transmute::<[[u64; 8]; 5], [__m512i; 5]>(limbs.map(|limb| [limb; 8])) })
    }

    #[inline(always)]
    fn unpack(self, a: Term) -> [Limbs; LANES_MAX] {
        // SAFETY: any bits are valid integers.
        let limbs = unsafe { transmute::<[__m512i; 5], [[u64; 8]; 5]>(self.carry(a.0).0) };
        std::array::from_fn(|lane| std::array::from_fn(|i| limbs[i][lane]))
    }

    #[inline(always)]
    fn gather(self, entries: &[&Entry; LANES_MAX]) -> [Factor; 3] {
        let [mut front, mut back] = [[self.small(0).0[0]; 8]; 2];
        for lane in 0..8 {
            // SAFETY: an entry is sixteen integers with no padding, and any bits are a valid vector.
            [front[lane], back[lane]] = unsafe { transmute::<Entry, [__m512i; 2]>(*entries[lane]) };
        }
        let (f, b) = (self.transpose(front), self.transpose(back));
        [
            Factor([f[0], f[1], f[2], f[3], f[4]]),
            Factor([f[5], f[6], f[7], b[0], b[1]]),
            Factor([b[2], b[3], b[4], b[5], b[6]]),
        ]
    }

    #[inline(always)]
    fn swap(self, lanes: u8, a: Factor, b: Factor) -> (Factor, Factor) {
        let (mut first, mut second) = (a, b);
        for i in 0..5 {
            // SAFETY: see `Ifma`.
            unsafe {
                first.0[i] = _mm512_mask_blend_epi64(lanes, a.0[i], b.0[i]);
                second.0[i] = _mm512_mask_blend_epi64(lanes, b.0[i], a.0[i]);
            }
        }
        (first, second)
    }
}
