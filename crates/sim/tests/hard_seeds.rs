//! A short run of each family of harder seeds. `kestrel-lab sim --hardship NAME --from S --seeds 1 --trace`
//! shows what happened in a seed that fails.

mod failing;

use std::ops::Range;

use clap::ValueEnum;
use kestrel_sim::{
    Hardship, Mark, Tally, run_each, run_hard_seed, run_seed, run_seed_from_rules_2,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS: u64 = 120;

fn run(hardship: Hardship, seeds: Range<u64>) -> Tally {
    let tally = run_each(seeds.clone(), |seed| run_hard_seed(Some(hardship), seed, false), |_| {});
    let family = hardship.to_possible_value().expect("each has a name");
    failing::assert_as_listed(family.get_name(), seeds, &tally.failures);
    tally
}

#[test]
fn every_seed_that_is_known_to_fail_still_does() {
    for (family, seed, _) in failing::listed() {
        let tally = match family {
            "plain" => run_seed(seed, false),
            "rules-2" => run_seed_from_rules_2(seed, false),
            _ => run_hard_seed(Some(Hardship::from_str(family, false).unwrap()), seed, false),
        };
        failing::assert_as_listed(family, seed..seed + 1, &tally.failures);
    }
}

#[test]
fn a_majority_that_all_reach_one_of_them_serves() {
    run(Hardship::Star, 0..SEEDS);
}

#[test]
fn a_long_pause_stalls_nothing_once_it_is_over() {
    run(Hardship::LongPause, 0..SEEDS);
}

#[test]
fn one_monotonic_clock_that_gains_is_outvoted() {
    run(Hardship::FastClock, 0..SEEDS);
}

#[test]
fn recover_loses_nothing_while_one_disk_has_it_all() {
    run(Hardship::LostMajority, 0..SEEDS);
}

#[test]
fn a_site_that_drops_large_messages_does_not_stall_the_others() {
    run(Hardship::SizeLimit, 0..SEEDS);
}

#[test]
fn failed_syncs_lose_nothing_at_a_later_power_cut() {
    run(Hardship::FailedSyncs, 0..SEEDS);
}

#[test]
fn frames_in_members_requests_mislead_no_start() {
    run(Hardship::HostileBytes, 0..SEEDS);
}

#[test]
fn a_machine_that_is_restored_with_its_memory_costs_no_right_answer() {
    run(Hardship::RestoredMemory, 0..SEEDS);
}

#[test]
fn observers_answer_as_voters_do_and_come_back_from_every_fault() {
    run(Hardship::Observers, 0..SEEDS);
}

#[test]
fn the_voters_change_under_every_fault() {
    let tally = run(Hardship::Epochs, 0..3 * SEEDS);
    let of_epochs = tally.marks.counts().skip(Mark::EnteredAsNamed as usize);
    let reached = Vec::from_iter(of_epochs.filter(|(_, count)| *count > 0).map(|(mark, _)| mark));
    assert_eq!(reached, Mark::ALL[Mark::EnteredAsNamed as usize..]);
}
