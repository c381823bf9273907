//! Ed25519 verification for keys that sign again and again.
//!
//! Each key gets a [table](comb) of its multiples, with which a signature is checked by itself in 76 point
//! operations. Eight signatures take them together with AVX-512 IFMA, and four with AVX2.
//!
//! The tables are only a shortcut to "valid". They accept exactly what `verify_strict` of ed25519-dalek accepts
//! under a key of prime order, and the [library](library) decides whatever they do not accept. So no verdict depends on
//! the processor, on which keys have tables, or on how signatures are grouped.
//!
//! A check begins with SHA-512 of a message that is itself made of SHA-256 hashes, so both are [here](sha) too, in lanes.
//!
//! Every input is public, so nothing here runs in constant time. Never use it with a secret.

mod cache;
mod comb;
mod curve;
pub mod differential;
mod engine;
mod field;
mod library;
mod memo;
mod sha;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use ed25519_dalek::Signature;

use self::{cache::Cache, comb::Equation, memo::Memo};
pub use self::{engine::Engine, sha::sha256_each};

/// The most keys that have tables at one time. Each takes 16 KiB, so all take 512 MiB.
const TABLES_MAX: usize = 1 << 15;

/// One signature to check.
#[derive(Clone, Copy, Debug)]
pub struct Signed<'a> {
    /// The public key.
    pub key: &'a [u8; 32],
    /// What it is said to have signed.
    pub message: &'a [u8],
    /// The signature.
    pub signature: &'a Signature,
}

/// Which signatures are valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Those that `verify_strict` accepts, as every library does.
    Strict,
    /// Those of [ZIP 215](https://zips.z.cash/zip-0215), which include the strict ones.
    Zip215,
}

/// Checks signatures, and keeps the tables of the keys that it has seen.
pub struct Verifier {
    engine: Engine,
    tables: Cache,
    admitted: Memo,
}

impl Verifier {
    /// One that keeps at most this many tables.
    pub fn new(engine: Engine, tables_max: usize) -> Self {
        Self { engine, tables: Cache::new(tables_max), admitted: Memo::default() }
    }

    /// The one that the whole process shares, so that its gateway and its ledgers need one table for a key.
    pub fn shared() -> &'static Self {
        static SHARED: LazyLock<Verifier> =
            LazyLock::new(|| Verifier::new(Engine::best(), TABLES_MAX));
        &SHARED
    }

    /// About how many times as long it takes for a signature as it would with AVX-512 IFMA.
    pub fn relative_cost(&self) -> usize {
        self.engine.relative_cost()
    }

    /// Builds the tables of these keys before they are needed, as far as there is room.
    pub fn prepare(&self, keys: impl IntoIterator<Item = [u8; 32]>) {
        for key in keys.into_iter().take_while(|_| !self.tables.is_full()) {
            self.tables.get(self.engine, [&key].into_iter());
        }
    }

    /// Whether each signature is valid.
    pub fn verify(&self, rule: Rule, all: &[Signed<'_>]) -> Vec<bool> {
        let mut verdicts = self.accepted_by_tables(all);
        for (verdict, signed) in verdicts.iter_mut().zip(all) {
            *verdict = *verdict || library::verify(rule, signed);
        }
        verdicts
    }

    /// Whether each signature is valid by the strict rule. It remembers those that are, for a while.
    pub fn admit(&self, all: &[Signed<'_>]) -> Vec<bool> {
        let verdicts = self.verify(Rule::Strict, all);
        all.iter()
            .zip(&verdicts)
            .filter(|(_, is_valid)| **is_valid)
            .for_each(|(it, _)| self.admitted.remember(it));
        verdicts
    }

    /// As [`verify`](Self::verify), but it does not check again what it remembers to have [admitted](Self::admit).
    pub fn verify_unless_admitted(&self, rule: Rule, all: &[Signed<'_>]) -> Vec<bool> {
        let mut verdicts = Vec::from_iter(all.iter().map(|it| self.admitted.holds(it)));
        let unknown =
            all.iter().zip(&verdicts).filter(|(_, is_known)| !**is_known).map(|(it, _)| *it);
        let rest = self.verify(rule, &Vec::from_iter(unknown));
        verdicts
            .iter_mut()
            .filter(|it| !**it)
            .zip(rest)
            .for_each(|(verdict, is_valid)| *verdict = is_valid);
        verdicts
    }

    fn accepted_by_tables(&self, all: &[Signed<'_>]) -> Vec<bool> {
        let tables = self.tables.get(self.engine, all.iter().map(|it| it.key));
        let (mut positions, mut equations) =
            (Vec::with_capacity(all.len()), Vec::with_capacity(all.len()));
        let hashes = sha::sha512_each(&Vec::from_iter(all.iter().map(Signed::hashed_parts)));
        for (position, ((signed, table), hash)) in all.iter().zip(&tables).zip(&hashes).enumerate()
        {
            if let Some(equation) = table.as_ref().and_then(|it| Equation::new(it, signed, hash)) {
                positions.push(position);
                equations.push(equation);
            }
        }
        let mut verdicts = vec![false; all.len()];
        for (position, r) in positions.into_iter().zip(self.engine.solve(&equations)) {
            verdicts[position] = r == *all[position].signature.r_bytes();
        }
        verdicts
    }
}
