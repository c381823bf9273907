//! Chooses the field arithmetic by the processor.

use std::sync::{Arc, OnceLock};

#[cfg(target_arch = "x86_64")]
use crate::field::{avx2::Avx2, ifma::Ifma};
use crate::{
    comb::{self, Equation, Table},
    field::{Field, Job, portable::Portable},
};

/// Field arithmetic that this processor can run.
#[derive(Clone, Copy, Debug)]
pub struct Engine(Kind);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma),
}

impl Engine {
    /// One signature at a time, on any processor.
    pub const PORTABLE: Self = Self(Kind::Portable);

    /// All that this processor can run, the fastest last.
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let fast = [Avx2::detect().map(Kind::Avx2), Ifma::detect().map(Kind::Ifma)];
        #[cfg(not(target_arch = "x86_64"))]
        let fast = [None];
        [Self::PORTABLE].into_iter().chain(fast.into_iter().flatten().map(Self))
    }

    pub(crate) fn best() -> Self {
        Self::available().last().unwrap_or(Self::PORTABLE)
    }

    /// About how many times as long as the fastest engine it takes for a signature.
    pub(crate) fn relative_cost(self) -> usize {
        match self.0 {
            Kind::Portable => 6,
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(_) => 3,
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma(_) => 1,
        }
    }

    pub(crate) fn run<J: Job>(self, job: J) -> J::Output {
        match self.0 {
            Kind::Portable => job.run(Portable),
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(avx2) => avx2.run(job),
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma(ifma) => ifma.run(job),
        }
    }

    /// See [`comb::key_table`].
    pub(crate) fn table(self, key: &[u8; 32]) -> Option<Arc<Table>> {
        self.run(KeyTable(base(), key))
    }

    /// See [`comb::solve`].
    pub(crate) fn solve(self, equations: &[Equation<'_>]) -> Vec<[u8; 32]> {
        if equations.is_empty() { Vec::new() } else { self.run(Solve(base(), equations)) }
    }
}

fn base() -> &'static Table {
    static BASE: OnceLock<Arc<Table>> = OnceLock::new();
    BASE.get_or_init(|| comb::base_table(Portable))
}

struct KeyTable<'a>(&'a Table, &'a [u8; 32]);

impl Job for KeyTable<'_> {
    type Output = Option<Arc<Table>>;

    #[inline(always)]
    fn run<F: Field>(self, field: F) -> Self::Output {
        comb::key_table(field, self.0, self.1)
    }
}

struct Solve<'a>(&'a Table, &'a [Equation<'a>]);

impl Job for Solve<'_> {
    type Output = Vec<[u8; 32]>;

    #[inline(always)]
    fn run<F: Field>(self, field: F) -> Self::Output {
        comb::solve(field, self.0, self.1)
    }
}
