//! Seeds that once failed. `kestrel-lab sim` runs more, with `--overload` or `--hardship long-pause`.

use kestrel_sim::{Failure, Hardship, run_hard_seed, timed::overload};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn failures(seeds: &[u64]) -> Vec<Failure> {
    seeds.par_iter().with_max_len(1).flat_map(|seed| overload::run_seed(*seed).failures).collect()
}

/// In each of these the gateways cannot read their members' messages as fast as they come.
#[test]
fn every_overload_drains_in_time_and_with_little_waste() {
    assert_eq!(failures(&[302, 953, 1186, 1280, 1302]), []);
}

/// A change to the protocol changes what every seed does, so the seeds above alone prove no fix.
#[test]
#[ignore = "takes over an hour of CPU time; .ci/run runs it"]
fn the_rest_of_sixteen_hundred_overloads_recover() {
    assert_eq!(failures(&Vec::from_iter(40..1600)), []);
}

/// In each of these some gateways' executors fall behind after a fault, while the leader's queue is long.
#[test]
fn members_do_not_add_repeats_to_an_overload_by_leaving_a_gateway_that_lags() {
    assert_eq!(failures(&[57, 262, 686]), []);
}

/// In each of these a leader wakes from a pause, far behind the others.
#[test]
fn latency_returns_to_normal_after_a_leader_was_paused_in_an_overload() {
    assert_eq!(failures(&[605, 1034, 1531, 1539]), []);
}

/// While the lead moves, a third replica sends a few members to a far gateway, and is then hung up on.
#[test]
fn members_come_back_from_a_far_gateway_that_a_third_replica_advised() {
    assert_eq!(failures(&[1304]), []);
}

/// Two stale rejections arrive after a follower's acknowledgement, and only that follower is left. That was so
/// when it failed. The workload has changed since, so a test of the replica's `order` module holds the case.
#[test]
fn a_leader_goes_on_after_rejections_that_arrive_behind_a_later_acknowledgement() {
    assert_eq!(run_hard_seed(None, 43_044_913, false).failures, []);
}

/// A voter with a blank disk is between epochs during `kestrel recover`, and hears a former voter that is
/// still in the old timeline.
#[test]
fn a_former_voter_does_not_draw_a_blank_disk_out_of_a_recovery() {
    assert_eq!(run_hard_seed(Some(Hardship::Epochs), 500_091, false).failures, []);
}

/// In the first it comes from a restored peer, and in the second with a late message of a peer's earlier process.
#[test]
fn a_lower_reading_in_another_series_restarts_no_sound_replica() {
    for (family, seed) in [(Hardship::RestoredMemory, 613_001_257), (Hardship::Epochs, 9_000_725)] {
        assert_eq!(run_hard_seed(Some(family), seed, false).failures, []);
    }
}
