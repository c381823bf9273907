//! Four lanes, on AVX2.
//!
//! AVX2 multiplies 32 bits, so each limb is cut into a low half of 26 bits and a high one of 25. A [`Term`]'s
//! halves exceed those widths by less than 2^18. A [`Factor`]'s are below 3 * 2^26 + 2^18, and 19 times that
//! still fits in 32 bits.
#![expect(unsafe_code, reason = "a trait's methods cannot enable a processor's features")]

use std::{arch::x86_64::*, mem::transmute};

use super::{Entry, Field, Job, LANES_MAX, Limbs};

/// Of a low and of a high half.
const MASKS: [i64; 2] = [(1 << 26) - 1, (1 << 25) - 1];

/// Only [`detect`](Self::detect) makes one. Every use of an intrinsic in this file has one at hand, and is safe
/// for that reason: none of them touches memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2(());

#[derive(Clone, Copy)]
pub(crate) struct Factor([__m256i; 10]);

#[derive(Clone, Copy)]
pub(crate) struct Term([__m256i; 10]);

/// A loop that is surely unrolled, so that all its indexes are constants.
macro_rules! unrolled {
    ($index:ident in [$($value:literal),*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

impl Avx2 {
    pub(crate) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    pub(crate) fn run<J: Job>(self, job: J) -> J::Output {
        #[target_feature(enable = "avx2")]
        fn with_features<J: Job>(avx2: Avx2, job: J) -> J::Output {
            job.run(avx2)
        }
        // SAFETY: see `Avx2`.
        unsafe { with_features(self, job) }
    }

    /// Takes halves below 2^64 - 2^44. Two chains run side by side. They end in halves 1 and 5, with carries
    /// below 2^18 and 2^13.
    #[inline(always)]
    fn carry(self, mut halves: [__m256i; 10]) -> Term {
        // SAFETY: see `Avx2`.
        unsafe {
            unrolled!(i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
                let mut carry = match i % 2 {
                    0 => _mm256_srli_epi64::<26>(halves[i]),
                    _ => _mm256_srli_epi64::<25>(halves[i]),
                };
                if i == 9 {
                    let thrice = _mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry));
                    carry = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(carry));
                }
                halves[i] = _mm256_and_si256(halves[i], _mm256_set1_epi64x(MASKS[i % 2]));
                halves[(i + 1) % 10] = _mm256_add_epi64(halves[(i + 1) % 10], carry);
            });
        }
        Term(halves)
    }
}

impl Field for Avx2 {
    const LANES: usize = 4;
    type Factor = Factor;
    type Term = Term;

    #[inline(always)]
    fn mul(self, a: Factor, b: Factor) -> Term {
        /// A column counts at most 267 products, and so is below 2^63.3.
        #[target_feature(enable = "avx2")]
        fn with_features(avx2: Avx2, Factor(a): &Factor, Factor(b): &Factor) -> Term {
            let mut columns = [_mm256_setzero_si256(); 10];
            unrolled!(j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                // 2^255 is 19.
                let wrapped = _mm256_mul_epu32(b[j], _mm256_set1_epi64x(19));
                unrolled!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                    // Two high halves begin at bit 52 and a limb has 51, so their product counts twice.
                    let left = if i & j & 1 == 1 { _mm256_add_epi32(a[i], a[i]) } else { a[i] };
                    let product = _mm256_mul_epu32(left, if i + j < 10 { b[j] } else { wrapped });
                    columns[(i + j) % 10] = _mm256_add_epi64(columns[(i + j) % 10], product);
                });
            });
            avx2.carry(columns)
        }
        // SAFETY: see `Avx2`.
        unsafe { with_features(self, &a, &b) }
    }

    #[inline(always)]
    fn square(self, a: Factor) -> Term {
        self.mul(a, a)
    }

    #[inline(always)]
    fn add(self, Term(mut a): Term, Term(b): Term) -> Factor {
        for i in 0..10 {
            // SAFETY: see `Avx2`.
            a[i] = unsafe { _mm256_add_epi64(a[i], b[i]) };
        }
        Factor(a)
    }

    #[inline(always)]
    fn sub(self, Term(mut a): Term, Term(b): Term) -> Factor {
        for i in 0..10 {
            let twice_p = 2 * (MASKS[i % 2] - if i == 0 { 18 } else { 0 });
            // SAFETY: see `Avx2`.
            a[i] = unsafe {
                _mm256_sub_epi64(_mm256_add_epi64(a[i], _mm256_set1_epi64x(twice_p)), b[i])
            };
        }
        Factor(a)
    }

    #[inline(always)]
    fn factor(self, a: Term) -> Factor {
        Factor(a.0)
    }

    #[inline(always)]
    fn term(self, a: Factor) -> Term {
        self.carry(a.0)
    }

    #[inline(always)]
    fn splat(self, limbs: Limbs) -> Factor {
        self.gather(&[&Entry::new([limbs; 3]); LANES_MAX])[0]
    }

    #[inline(always)]
    fn unpack(self, a: Term) -> [Limbs; LANES_MAX] {
        // SAFETY: any bits are valid integers.
        let halves = unsafe { transmute::<[__m256i; 10], [[[u64; 4]; 2]; 5]>(a.0) };
        std::array::from_fn(|lane| halves.map(|[low, high]| low[lane % 4] + (high[lane % 4] << 26)))
    }

    #[inline(always)]
    fn gather(self, entries: &[&Entry; LANES_MAX]) -> [Factor; 3] {
        // SAFETY: see `Avx2`. Any bits are a valid vector.
        unsafe {
            let mut out = [Factor([_mm256_setzero_si256(); 10]); 3];
            for (nth, Factor(halves)) in out.iter_mut().enumerate() {
                for i in 0..5 {
                    let [a, b, c, d, ..] = entries;
                    let limb = [a.0[nth][i], b.0[nth][i], c.0[nth][i], d.0[nth][i]];
                    let limb = transmute::<[u64; 4], __m256i>(limb);
                    halves[2 * i] = _mm256_and_si256(limb, _mm256_set1_epi64x(MASKS[0]));
                    halves[2 * i + 1] = _mm256_srli_epi64::<26>(limb);
                }
            }
            out
        }
    }

    #[inline(always)]
    fn swap(self, lanes: u8, a: Factor, b: Factor) -> (Factor, Factor) {
        let (mut first, mut second) = (a, b);
        // SAFETY: see `Avx2`.
        unsafe {
            let bits = _mm256_setr_epi64x(1, 2, 4, 8);
            let mask =
                _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(lanes.into()), bits), bits);
            for i in 0..10 {
                first.0[i] = _mm256_blendv_epi8(a.0[i], b.0[i], mask);
                second.0[i] = _mm256_blendv_epi8(b.0[i], a.0[i], mask);
            }
        }
        (first, second)
    }
}
