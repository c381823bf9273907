//! A short run of each family of harder seeds. `kestrel-lab sim --hardship NAME --from S --seeds 1 --trace`
//! shows what happened in a seed that fails.

use kestrel_sim::{Failure, Hardship, Mark, run_each, run_hard_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS: u64 = 120;

fn failures(hardship: Hardship) -> Vec<Failure> {
    run_each(0..SEEDS, |seed| run_hard_seed(Some(hardship), seed, false), |_| {}).failures
}

#[test]
fn a_majority_that_all_reach_one_of_them_serves() {
    assert_eq!(failures(Hardship::Star), []);
}

#[test]
fn a_long_pause_stalls_nothing_once_it_is_over() {
    assert_eq!(failures(Hardship::LongPause), []);
}

#[test]
fn one_monotonic_clock_that_gains_is_outvoted() {
    assert_eq!(failures(Hardship::FastClock), []);
}

#[test]
fn recover_loses_nothing_while_one_disk_has_it_all() {
    assert_eq!(failures(Hardship::LostMajority), []);
}

#[test]
fn a_site_that_drops_large_messages_does_not_stall_the_others() {
    assert_eq!(failures(Hardship::SizeLimit), []);
}

#[test]
fn failed_syncs_lose_nothing_at_a_later_power_cut() {
    assert_eq!(failures(Hardship::FailedSyncs), []);
}

#[test]
fn frames_in_members_requests_mislead_no_start() {
    assert_eq!(failures(Hardship::HostileBytes), []);
}

#[test]
fn a_machine_that_is_restored_with_its_memory_costs_no_right_answer() {
    assert_eq!(failures(Hardship::RestoredMemory), []);
}

#[test]
fn observers_answer_as_voters_do_and_come_back_from_every_fault() {
    assert_eq!(failures(Hardship::Observers), []);
}

#[test]
fn the_voters_change_under_every_fault() {
    let tally =
        run_each(0..3 * SEEDS, |seed| run_hard_seed(Some(Hardship::Epochs), seed, false), |_| {});
    assert_eq!(tally.failures, []);
    let of_epochs = tally.marks.counts().skip(Mark::EnteredAsNamed as usize);
    let reached = Vec::from_iter(of_epochs.filter(|(_, count)| *count > 0).map(|(mark, _)| mark));
    assert_eq!(reached, Mark::ALL[Mark::EnteredAsNamed as usize..]);
}
