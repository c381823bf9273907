//! Random walks through everything that moves money, judged by what a clearing operator needs and not by the rules.
//!
//! A [`Walk`] has few members, accounts and amounts, so that credits, overdrafts and caps often cancel exactly. Its
//! [`Books`] follow the requests that settled, and note each [`Invariant`] that breaks.

mod books;
mod walk;

use std::collections::BTreeMap;

use kestrel_types::RulesVersion;

use self::{
    books::{Books, Invariant},
    walk::Walk,
};

const BLOCKS: u64 = 300;

/// The first seed that breaks each invariant. One walk in four has amounts near 2^63.
fn explore(seeds: u64, first: RulesVersion, last: RulesVersion) -> BTreeMap<Invariant, String> {
    let (mut broken, mut settled) = (BTreeMap::new(), BTreeMap::<_, u64>::new());
    for seed in 0..seeds {
        let mut walk = Walk::new(seed, first, if seed % 4 == 3 { 1 << 59 } else { 10 });
        for block in 0..BLOCKS {
            if block == BLOCKS / 2 && last != first {
                walk.activate(last);
            }
            walk.step();
        }
        let Books { broken: found, seen, .. } = walk.books;
        for (invariant, height) in found {
            broken.entry(invariant).or_insert_with(|| format!("seed {seed}, height {height}"));
        }
        seen.into_iter().for_each(|(what, count)| *settled.entry(what).or_default() += count);
    }
    // A ledger that refused everything would break nothing.
    let is_varied = settled.len() == books::KINDS && settled.values().all(|it| *it > seeds / 10);
    assert!(is_varied, "{settled:?}");
    broken
}

#[test]
fn no_walk_breaks_an_invariant() {
    assert_eq!(explore(600, RulesVersion::NEWEST, RulesVersion::NEWEST), [].into());
}

#[test]
fn nothing_that_rules_4_left_behind_gets_worse() {
    assert_eq!(explore(600, RulesVersion::V4, RulesVersion::NEWEST), [].into());
}

#[test]
fn the_walks_find_the_faults_of_rules_4() {
    use Invariant::*;
    let broken = explore(600, RulesVersion::V4, RulesVersion::V4);
    let known = [
        ShortfallIsInTheNetDebit,
        PrefundedIsWithinOverdrafts,
        NothingPassesACap,
        ModelChangesAfterSettlement,
        PrefundedCloseFreesCaps,
        EveryPayoutIsRecorded,
        SettlementMovesTheBalance,
    ];
    assert_eq!(Vec::from_iter(broken.keys().copied()), known, "{broken:?}");
}
