//! Overloads that show a bug that is not fixed yet. The tests that name a bug are expected to fail.
//!
//! A change to the protocol changes what every seed does, so a seed that stops failing proves no fix.
//! The tests then search for another by themselves. To make them quick again, run them
//! with `--nocapture`, and list the seeds that they name.

use std::ops::Range;

use kestrel_sim::{Failure, timed::overload};
use rayon::prelude::*;

/// These include the overloads of `forty_seeds_recover` on the scenario seeds 1 to 20.
const OVERLOADS: Range<u64> = 40..1600;

/// A failure of one of these seeds that has these words in it.
fn find(seeds: &[u64], words: &str) -> Option<Failure> {
    let is_sought = |failure: &Failure| failure.violation.evidence.contains(words);
    let failure = |seed: &u64| overload::run_seed(*seed).failures.into_iter().find(is_sought);
    seeds.par_iter().with_max_len(1).find_map_any(failure)
}

fn find_overload(known: &[u64], words: &str) -> Option<Failure> {
    find(known, words).or_else(|| find(&Vec::from_iter(OVERLOADS), words))
}

#[test]
#[should_panic(expected = "H11: an overload drains late, or much of it is ordered twice")]
fn every_overload_drains_in_time_and_with_little_waste() {
    let failure = find_overload(&[302, 953, 1186, 1280, 1302], "requests were ordered for");
    assert_eq!(failure, None, "H11: an overload drains late, or much of it is ordered twice");
}

/// In each of these a leader wakes from a pause, far behind the others.
#[test]
fn latency_returns_to_normal_after_a_leader_was_paused_in_an_overload() {
    assert_eq!(find(&[605, 1531, 1539], ""), None);
}
