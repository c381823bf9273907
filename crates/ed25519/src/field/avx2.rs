//! Four lanes, on AVX2 and FMA.
//!
//! AVX2 multiplies integers of only 32 bits. But two fused multiply-adds of doubles give both halves of a product
//! of two limbs exactly, as Emmart, Zheng and Weems showed. So a [`Factor`]'s limbs are doubles that hold integers
//! below 2^51 + 2^18, and their products are below 2^103. A [`Term`]'s limbs are integers below 2^61.
#![expect(unsafe_code, reason = "a trait's methods cannot enable a processor's features")]

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use super::{Entry, Field, Job, LANES_MAX, Limbs};

const MASK: i64 = (1 << 51) - 1;
const P: [i64; 5] = [MASK - 18, MASK, MASK, MASK, MASK];
/// From here to twice this, the doubles are the integers. So their bits count up by one.
const INTEGERS: f64 = (1u64 << 52) as f64;
/// From here to twice this, the doubles are the multiples of 2^51.
const HIGH: f64 = (1u128 << 103) as f64;
/// The middle of the range of [`INTEGERS`], so that a low half of either sign can be added to it.
const LOW: f64 = (3u64 << 51) as f64;

/// What turns each limb of a product from a sum of the bits of doubles into an integer. It takes off
/// [`HIGH`] and [`LOW`], and adds 2^8 p, since the low halves can sum to as little as -100 * 2^51.
const OFFSETS: [i64; 5] = {
    let (mut offsets, mut k) = ([0; 5], 0);
    while k < 5 {
        // Each limb gets five halves of each kind. Those that have wrapped around count 19 times.
        let (lows, highs) = (5 + 18 * (4 - k as i64), 5 + 18 * (5 - k as i64));
        offsets[k] = (P[k] << 8)
            .wrapping_sub(lows.wrapping_mul(LOW.to_bits() as i64))
            .wrapping_sub(highs.wrapping_mul(HIGH.to_bits() as i64));
        k += 1;
    }
    offsets
};

/// Only [`detect`](Self::detect) makes one. Every use of an intrinsic in this file has one at hand, or is in a function
/// that only its methods call, and is safe for that reason: none of them touches memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2(());

#[derive(Clone, Copy)]
pub(crate) struct Factor([__m256d; 5]);

#[derive(Clone, Copy)]
pub(crate) struct Term([__m256i; 5]);

/// A loop over the limbs that is surely unrolled, so that all its indexes are constants.
macro_rules! each_limb {
    ($index:ident, $body:block) => { each_limb!($index, $body, 0 1 2 3 4) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}

/// Hides a value from the optimiser, at no cost. It would otherwise compute all of a product's parts before it added
/// any, which AVX2 has too few registers for, and turn additions into a multiplication that AVX2 lacks.
#[inline]
#[target_feature(enable = "avx2")]
fn opaque(mut value: __m256i) -> __m256i {
    // SAFETY: it has no instruction.
    unsafe { asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

/// Inlined, the products of an addition and a doubling would not fit the processor's cache of decoded instructions.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn mul(Factor(a): &Factor, Factor(b): &Factor) -> Term {
    let mut columns = [_mm256_setzero_si256(); 10];
    each_limb!(i, {
        each_limb!(j, {
            // Only the first of these rounds, to HIGH + 2^51 h. The second is LOW + (a b - 2^51 h).
            let base = _mm256_castsi256_pd(opaque(_mm256_castpd_si256(_mm256_set1_pd(HIGH))));
            let high = _mm256_fmadd_pd(a[i], b[j], base);
            let low = _mm256_fmadd_pd(a[i], b[j], _mm256_sub_pd(_mm256_set1_pd(HIGH + LOW), high));
            for (column, half) in [(i + j + 1, high), (i + j, low)] {
                columns[column] =
                    opaque(_mm256_add_epi64(columns[column], _mm256_castpd_si256(half)));
            }
        });
    });
    // 2^255 is 19. The result is below 2^59 + 100 * (2^52 + 2^51).
    let mut out = [columns[0]; 5];
    each_limb!(k, {
        let (own, wrapped) = (columns[k], columns[k + 5]);
        let thrice = _mm256_add_epi64(wrapped, opaque(_mm256_add_epi64(wrapped, wrapped)));
        let folded = _mm256_add_epi64(thrice, opaque(_mm256_slli_epi64::<4>(wrapped)));
        out[k] = _mm256_add_epi64(_mm256_add_epi64(own, _mm256_set1_epi64x(OFFSETS[k])), folded);
    });
    Term(out)
}

impl Avx2 {
    pub(crate) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }

    pub(crate) fn run<J: Job>(self, job: J) -> J::Output {
        #[target_feature(enable = "avx2,fma")]
        fn with_features<J: Job>(avx2: Avx2, job: J) -> J::Output {
            job.run(avx2)
        }
        // SAFETY: see `Avx2`.
        unsafe { with_features(self, job) }
    }

    /// Takes integers below 2^52.
    #[inline(always)]
    fn to_doubles(self, integers: __m256i) -> __m256d {
        // SAFETY: see `Avx2`.
        unsafe {
            let base = _mm256_set1_pd(INTEGERS);
            _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(integers), base), base)
        }
    }

    /// Takes any limbs. A carry is below 2^13, so the results are below 2^51 + 19 * 2^13.
    #[inline(always)]
    fn carry(self, limbs: [__m256i; 5]) -> Factor {
        // SAFETY: see `Avx2`.
        unsafe {
            let mut out = [_mm256_setzero_pd(); 5];
            each_limb!(i, {
                let low = _mm256_and_si256(limbs[i], _mm256_set1_epi64x(MASK));
                let carry = _mm256_srli_epi64::<51>(limbs[(i + 4) % 5]);
                let carry =
                    if i == 0 { _mm256_mul_epu32(carry, _mm256_set1_epi64x(19)) } else { carry };
                out[i] = self.to_doubles(_mm256_add_epi64(low, carry));
            });
            Factor(out)
        }
    }
}

impl Field for Avx2 {
    const LANES: usize = 4;
    type Factor = Factor;
    type Term = Term;

    #[inline(always)]
    fn mul(self, a: Factor, b: Factor) -> Term {
        // SAFETY: see `Avx2`.
        unsafe { mul(&a, &b) }
    }

    #[inline(always)]
    fn square(self, a: Factor) -> Term {
        self.mul(a, a)
    }

    #[inline(always)]
    fn add(self, Term(mut a): Term, Term(b): Term) -> Factor {
        // SAFETY: see `Avx2`.
        each_limb!(i, { a[i] = unsafe { _mm256_add_epi64(a[i], b[i]) } });
        self.carry(a)
    }

    /// Each limb of 2^11 p lies between 2^61 and 2^62.
    #[inline(always)]
    fn sub(self, a: Term, Term(mut b): Term) -> Factor {
        // SAFETY: see `Avx2`.
        each_limb!(i, { b[i] = unsafe { _mm256_sub_epi64(_mm256_set1_epi64x(P[i] << 11), b[i]) } });
        self.add(a, Term(b))
    }

    #[inline(always)]
    fn factor(self, a: Term) -> Factor {
        self.carry(a.0)
    }

    #[inline(always)]
    fn term(self, Factor(a): Factor) -> Term {
        // SAFETY: see `Avx2`.
        unsafe {
            let (mut out, base) = ([_mm256_setzero_si256(); 5], _mm256_set1_pd(INTEGERS));
            each_limb!(i, {
                out[i] = _mm256_castpd_si256(_mm256_xor_pd(_mm256_add_pd(a[i], base), base))
            });
            Term(out)
        }
    }

    #[inline(always)]
    fn splat(self, limbs: Limbs) -> Factor {
        // SAFETY: any bits are a valid vector.
        Factor(unsafe {
            transmute::<[[f64; 4]; 5], [__m256d; 5]>(limbs.map(|limb| [limb as f64; 4]))
        })
    }

    #[inline(always)]
    fn unpack(self, a: Term) -> [Limbs; LANES_MAX] {
        // SAFETY: any bits are valid integers.
        let limbs =
            unsafe { transmute::<[__m256i; 5], [[u64; 4]; 5]>(self.term(self.factor(a)).0) };
        std::array::from_fn(|lane| std::array::from_fn(|i| limbs[i][lane % 4]))
    }

    #[inline(always)]
    fn gather(self, entries: &[&Entry; LANES_MAX]) -> [Factor; 3] {
        // SAFETY: see `Avx2`. An entry is sixteen integers with no padding, and any bits are a valid vector.
        unsafe {
            let mut limbs = [_mm256_setzero_pd(); 16];
            // Each pair of neighbouring limbs is transposed in turn.
            for (pair, limbs) in limbs.as_chunks_mut::<2>().0.iter_mut().enumerate() {
                let of = |lane: usize| transmute::<&Entry, &[__m128i; 8]>(entries[lane])[pair];
                let (even, odd) = (_mm256_set_m128i(of(2), of(0)), _mm256_set_m128i(of(3), of(1)));
                limbs[0] = self.to_doubles(_mm256_unpacklo_epi64(even, odd));
                limbs[1] = self.to_doubles(_mm256_unpackhi_epi64(even, odd));
            }
            let (factors, _) = limbs.as_chunks();
            [Factor(factors[0]), Factor(factors[1]), Factor(factors[2])]
        }
    }

    #[inline(always)]
    fn swap(self, lanes: u8, a: Factor, b: Factor) -> (Factor, Factor) {
        let (mut first, mut second) = (a, b);
        // SAFETY: see `Avx2`.
        unsafe {
            let signs = _mm256_sllv_epi64(
                _mm256_set1_epi64x(lanes.into()),
                _mm256_setr_epi64x(63, 62, 61, 60),
            );
            each_limb!(i, {
                first.0[i] = _mm256_blendv_pd(a.0[i], b.0[i], _mm256_castsi256_pd(signs));
                second.0[i] = _mm256_blendv_pd(b.0[i], a.0[i], _mm256_castsi256_pd(signs));
            });
        }
        (first, second)
    }
}
