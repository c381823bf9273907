//! Holds each field to fiat-crypto's, at the bounds of its limbs.

use super::random;
use crate::{
    Engine,
    field::{
        Entry, Field, Job, LANES_MAX, Limbs,
        portable::{Portable, to_bytes},
    },
};

const LIMB_MAX: u64 = (1 << 51) + (1 << 18) - 1;
/// An odd multiple of 2^50 lies halfway between two of the numbers to which AVX2 rounds.
const EDGES: [u64; 5] = [0, 1, 1 << 50, (1 << 51) - 1, LIMB_MAX];

/// Every operation, on the largest and the smallest terms that the lanes' three elements can make.
#[inline(always)]
fn results<F: Field>(f: F, entries: &[&Entry; LANES_MAX], lanes: u8) -> [[Limbs; LANES_MAX]; 5] {
    let [a, b, c] = f.gather(entries);
    let (ab, cc) = (f.mul(a, b), f.square(c));
    let (first, second) = f.swap(lanes, f.sub(f.term(c), ab), f.add(ab, cc));
    let chained = f.mul(f.sub(ab, cc), f.factor(ab));
    [
        f.unpack(ab),
        f.unpack(cc),
        f.unpack(f.term(first)),
        f.unpack(f.square(second)),
        f.unpack(chained),
    ]
}

struct Compare([Entry; LANES_MAX], u8);

impl Job for Compare {
    type Output = ();

    #[inline(always)]
    fn run<F: Field>(self, f: F) {
        for first in (0..LANES_MAX).step_by(F::LANES) {
            let entries = std::array::from_fn(|lane| &self.0[(first + lane) % LANES_MAX]);
            let all = results(f, &entries, self.1);
            for (lane, entry) in entries.into_iter().enumerate().take(F::LANES) {
                let expected = results(Portable, &[entry; LANES_MAX], self.1 >> lane);
                for (got, expected) in all.iter().zip(expected) {
                    assert!(got[lane].iter().all(|limb| *limb <= LIMB_MAX));
                    assert_eq!(to_bytes(got[lane]), to_bytes(expected[0]), "{:?}", entry.0);
                }
            }
        }
    }
}

#[test]
fn every_pair_of_elements_with_extreme_limbs_gives_fiat_cryptos_results() {
    let element = |nth: usize| std::array::from_fn(|i| EDGES[nth / 5usize.pow(i as u32) % 5]);
    for first in (0..3125 * 3125).step_by(LANES_MAX) {
        let entry = |nth: usize| Entry::new([nth / 3125, nth, nth / 7].map(element));
        let entries = std::array::from_fn(|lane| entry(first + lane));
        Engine::available().skip(1).for_each(|it| it.run(Compare(entries, (first / 8) as u8)));
    }
}

#[test]
fn random_elements_give_fiat_cryptos_results() {
    for round in 0..50_000 {
        let bytes = random::<960>(round);
        let mut limbs = bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it) >> 13);
        let mut element = |_| std::array::from_fn(|_| limbs.next().unwrap());
        let entries = std::array::from_fn(|_| Entry::new(std::array::from_fn(&mut element)));
        Engine::available().skip(1).for_each(|it| it.run(Compare(entries, round as u8)));
    }
}
