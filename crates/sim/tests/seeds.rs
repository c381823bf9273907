//! The simulator's share of the test suite. `kestrel-lab sim --from S --seeds 1 --trace` shows what
//! happened in a seed that fails.

mod failing;

use kestrel_sim::{
    Mark, run_each, run_seed, run_seed_from_rules_2, run_seed_with_late_since,
    run_seed_with_small_id_slices, run_seeds,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn two_thousand_seeds_keep_every_promise() {
    let tally = run_seeds(0..2000, |_| {});
    failing::assert_as_listed("plain", 0..2000, &tally.failures);
}

/// Only under rules 2 does the ledger's table forget ids in so short a run.
#[test]
fn a_thousand_seeds_that_begin_under_rules_2_keep_every_promise() {
    let tally = run_each(0..1000, |seed| run_seed_from_rules_2(seed, false), |_| {});
    failing::assert_as_listed("rules-2", 0..1000, &tally.failures);
    for wanted in [Mark::RulesActivated, Mark::OldRulesEnded, Mark::PaymentIdTooOld] {
        assert!(
            tally.marks.counts().any(|(mark, count)| mark == wanted && count > 0),
            "{wanted:?}"
        );
    }
}

#[test]
fn three_hundred_seeds_whose_ids_are_in_files_keep_every_promise() {
    let tally = run_each(1000..1300, |seed| run_seed_with_small_id_slices(seed, false), |_| {});
    failing::assert_as_listed("id-slices", 1000..1300, &tally.failures);
}

#[test]
fn two_hundred_seeds_whose_payers_renew_their_since_pay_no_id_twice() {
    let tally = run_each(0..200, |seed| run_seed_with_late_since(seed, false), |_| {});
    failing::assert_as_listed("late-since", 0..200, &tally.failures);
    assert!(tally.marks.counts().any(|(mark, count)| mark == Mark::PaymentIdInAGap && count > 0));
}

#[test]
#[ignore = "takes minutes; .ci/run runs it"]
fn the_rest_of_twenty_thousand_seeds_keep_every_promise() {
    let tally = run_seeds(2000..20_000, |_| {});
    failing::assert_as_listed("plain", 2000..20_000, &tally.failures);
}

#[test]
fn two_hundred_seeds_reach_every_rare_path() {
    let tally = run_seeds(0..200, |_| {});
    let missed: Vec<_> = tally.marks.counts().filter(|(_, count)| *count == 0).collect();
    // Only seeds of other kinds are sure to reach these, and their own tests demand them.
    let elsewhere = [Mark::PaymentIdInAGap, Mark::OldRulesEnded];
    assert!(missed.iter().all(|(mark, _)| elsewhere.contains(mark)), "{missed:?}");
}

#[test]
fn a_seed_repeats_exactly_on_any_thread() {
    let in_turn = (0..40).map(|seed| run_seed(seed, false)).reduce(|sum, next| sum.and(next));
    assert_eq!(in_turn, Some(run_seeds(0..40, |_| {})));
    assert_ne!(run_seed(0, false).trace_hash, run_seed(1, false).trace_hash);
}
