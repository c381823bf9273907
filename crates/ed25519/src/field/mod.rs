//! Arithmetic modulo p = 2^255 - 19, on one element in each of several lanes.
//!
//! An element is five limbs, of which the nth counts 2^(51 n). Limbs may exceed 51 bits, and the two types say by
//! how much. So the compiler checks that no formula leaves out a carry.
//!
//! Generic code gets the processor's features only by being inlined into a field's `run`. That is why it is
//! all `#[inline(always)]`, and uses loops where a closure would be usual.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod ifma;
pub(crate) mod portable;

/// The most lanes of any field.
pub(crate) const LANES_MAX: usize = 8;

/// One element outside its lane. Each limb is below 2^51 + 2^18.
pub(crate) type Limbs = [u64; 5];

/// Three elements end to end, padded to two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(C, align(128))]
pub(crate) struct Entry(pub(crate) [Limbs; 3], u64);

impl Entry {
    pub(crate) fn new(elements: [Limbs; 3]) -> Self {
        Self(elements, 0)
    }
}

/// A value of this type shows that the processor can do the arithmetic.
pub(crate) trait Field: Copy {
    const LANES: usize;
    /// What may be multiplied.
    type Factor: Copy;
    /// What may be added and subtracted.
    type Term: Copy;

    fn mul(self, a: Self::Factor, b: Self::Factor) -> Self::Term;
    fn square(self, a: Self::Factor) -> Self::Term;
    fn add(self, a: Self::Term, b: Self::Term) -> Self::Factor;
    fn sub(self, a: Self::Term, b: Self::Term) -> Self::Factor;
    fn factor(self, a: Self::Term) -> Self::Factor;
    fn term(self, a: Self::Factor) -> Self::Term;

    /// The same element in every lane.
    fn splat(self, limbs: Limbs) -> Self::Factor;
    /// The element in each lane. Those beyond [`LANES`](Self::LANES) mean nothing.
    fn unpack(self, a: Self::Term) -> [Limbs; LANES_MAX];
    /// One entry in each lane.
    fn gather(self, entries: &[&Entry; LANES_MAX]) -> [Self::Factor; 3];
    /// Exchanges the two in the lanes whose bits are set.
    fn swap(self, lanes: u8, a: Self::Factor, b: Self::Factor) -> (Self::Factor, Self::Factor);

    #[inline(always)]
    fn small(self, value: u32) -> Self::Factor {
        self.splat([value.into(), 0, 0, 0, 0])
    }

    #[inline(always)]
    fn product(self, a: Self::Factor, b: Self::Factor) -> Self::Factor {
        self.factor(self.mul(a, b))
    }

    /// `a^(2^times) b`
    #[inline(always)]
    fn square_and_mul(self, mut a: Self::Factor, times: u32, b: Self::Factor) -> Self::Factor {
        for _ in 0..times {
            a = self.factor(self.square(a));
        }
        self.product(a, b)
    }

    /// Raises to the power (p - 5) / 8, which is 2^252 - 3.
    #[inline(always)]
    fn pow_p58(self, a: Self::Factor) -> Self::Factor {
        // `power` is always a^(2^ones - 1), and `ones` takes on the bits of 250.
        let (mut power, mut ones) = (a, 1);
        for bit in (0..7).rev() {
            (power, ones) = (self.square_and_mul(power, ones, power), 2 * ones);
            if 250 >> bit & 1 == 1 {
                (power, ones) = (self.square_and_mul(power, 1, a), ones + 1);
            }
        }
        self.square_and_mul(power, 2, a)
    }

    /// Raises to the power p - 2.
    #[inline(always)]
    fn invert(self, a: Self::Factor) -> Self::Factor {
        self.square_and_mul(self.pow_p58(a), 3, self.square_and_mul(a, 1, a))
    }
}

/// Work that any field can do.
pub(crate) trait Job {
    type Output;

    fn run<F: Field>(self, field: F) -> Self::Output;
}

/// Asks the processor to begin loading an entry.
#[inline(always)]
pub(crate) fn prefetch(entry: &Entry) {
    for line in [&entry.0[0][0], &entry.1] {
        #[cfg(target_arch = "x86_64")]
        #[expect(unsafe_code, reason = "std has no stable, safe prefetch")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch has no effect that a program can see.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(line).cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        std::hint::black_box(*line);
    }
}
