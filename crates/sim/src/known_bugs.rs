//! Runs that show a bug that is not fixed yet, and are expected to fail.

use kestrel_types::{ReplicaId, RulesVersion};
use rayon::prelude::*;

use crate::{
    Hardship, Mark, Violation,
    nemesis::{Fault, Mischief},
    rng::{Rng, ms},
    trace::Trace,
    world::{Happening, World},
};

/// Runs a seed under rules 2, which are those under which it first failed.
fn replay(hardship: Option<Hardship>, seed: u64) {
    assert_eq!(World::under(RulesVersion::V2, hardship, seed, Trace::new(false)).run(), Ok(()));
}

/// Runs each scenario with so many dice, until one leaves a client's errands open.
fn find_starved(scenarios: &[u64], dice: u64) -> Option<(u64, u64, Violation)> {
    let runs = (0..dice).flat_map(|rng| scenarios.iter().map(move |&seed| (seed, rng)));
    Vec::from_iter(runs).par_iter().with_max_len(1).find_map_any(|&(seed, rng)| {
        let mut world = World::new(seed, Trace::new(false));
        world.rng = Rng::new(rng);
        let violation = world.run().err()?;
        violation.evidence.contains("errands open").then_some((seed, rng, violation))
    })
}

/// Whether one seed fails depends on every message and every byte, so almost any change moves it. This
/// keeps only the scenarios of three seeds that have failed, and runs each with many other dice.
/// About one run in sixty fails.
#[test]
#[should_panic(expected = "H11: a client starves")]
fn no_client_starves_under_tiny_bounds() {
    const SCENARIOS: [u64; 3] = [6_017_924, 6_029_662, 6_069_132];
    const RUNS: u64 = 300;
    assert_eq!(find_starved(&SCENARIOS, RUNS), None, "H11: a client starves");
}

/// In this scenario one client is left with some 2,900 batches, behind gateways of 2 KiB and a window of
/// 1 KiB. Nearly every run misses the deadline, even if that client may fill the gateways.
#[test]
#[should_panic(expected = "H11: a backlog outlasts the deadline")]
fn a_backlog_behind_tiny_gateways_and_a_narrow_window_drains_in_time() {
    let late = (0..12u64).into_par_iter().find_map_any(|rng| {
        let mut world = World::new(35_015_605, Trace::new(false));
        world.rng = Rng::new(rng);
        let violation = world.run().err()?;
        violation.evidence.contains("errands open").then_some((rng, violation))
    });
    assert_eq!(late, None, "H11: a backlog outlasts the deadline");
}

/// This one is fixed. In these scenarios a window of 1 KiB meets long links. One member's retries once waited for
/// over 15 s to be ordered, while its client gave each request up after 3 s and sent it again.
#[test]
fn a_members_retries_behind_a_narrow_window_drain_in_time() {
    const SCENARIOS: [u64; 2] = [2_045_103, 2_051_966];
    const RUNS: u64 = 40;
    assert_eq!(find_starved(&SCENARIOS, RUNS), None, "H11: retries keep a queue full");
}

/// This one is fixed. In the scenario of seed 94 a window holds about a hundred transfers, and gateways
/// once let in half a minute's worth of one member's retries.
#[test]
fn gateways_let_in_no_more_than_a_narrow_window_soon_orders() {
    let failures = (0..200u64).into_par_iter().filter_map(|rng| {
        let mut world = World::new(94, Trace::new(false));
        world.rng = Rng::new(rng);
        world.run().err().map(|violation| (rng, violation))
    });
    assert_eq!(failures.collect::<Vec<_>>(), []);
}

/// This one is fixed. In the scenario of this seed, retention keeps fewer blocks than are added while a
/// snapshot is fetched. A replica that is wiped under load must still find the blocks that follow it.
#[test]
fn the_blocks_after_a_snapshot_outlast_its_fetch() {
    let installed = (0..12u64).into_par_iter().map(|rng| {
        let mut world = World::new(8_800_772, Trace::new(false));
        world.rng = Rng::new(rng);
        // The wipe is the only fault, and the load goes on for long after it.
        world.scenario.swarm = vec![Mischief::Strike(Fault::BackUp)];
        world.scenario.storm = ms(60_000);
        world.event_queue.at(ms(4000), Happening::Strike(ReplicaId(0), Fault::Wipe));
        assert_eq!(world.run(), Ok(()));
        world.marks.counts().find(|(mark, _)| *mark == Mark::SnapshotInstalled).map_or(0, |it| it.1)
    });
    // A second fetch is sometimes needed. A replica that never catches up makes over a dozen.
    let most = installed.max().unwrap_or_default();
    assert!((1..5).contains(&most), "Q5: a replica fetches one snapshot after another: {most}");
}

/// This one is fixed. The simulator started a paused machine again, and left its raw clock standing.
#[test]
fn a_machine_that_restarts_during_a_pause_has_a_running_clock() {
    replay(None, 2_077_487);
}

/// This one is fixed. The leader's only peer cannot bear out its pause, and the time since must still count.
#[test]
fn a_leader_counts_the_time_around_a_pause_that_it_doubts() {
    assert_eq!(crate::run_seed(10_022, false).failures, []);
    replay(None, 2_182_536);
}

/// This seed and the next are fixed. A restored leader kept blocks that rivalled those which it had forgotten.
#[test]
fn a_restored_leader_does_not_diverge() {
    replay(Some(Hardship::RestoredMemory), 1_006_179);
}

#[test]
fn a_restored_leader_that_restarts_gives_up_its_rival_blocks() {
    replay(Some(Hardship::RestoredMemory), 1_007_242);
    replay(Some(Hardship::RestoredMemory), 1_007_247);
}

/// This seed and the next are fixed. Their leaders gave back time that honest blocks only seemed to have claimed (H20).
#[test]
fn a_block_after_a_long_pause_counts_its_microseconds() {
    replay(Some(Hardship::LongPause), 1_007_134);
}

#[test]
fn a_block_after_a_long_pause_counts_its_milliseconds() {
    replay(Some(Hardship::LongPause), 1_007_293);
}
