//! Runs that show a bug that is not fixed yet, and are expected to fail.

use rayon::prelude::*;

use crate::{dice::Dice, trace::Trace, world::World};

/// Whether one seed fails depends on every message and every byte, so almost any change moves it. This
/// keeps only the scenarios of three seeds that have failed, and runs each with many other dice.
/// About one run in sixty fails.
#[test]
#[should_panic(expected = "H11: a client starves")]
fn no_client_starves_under_tiny_bounds() {
    const SCENARIOS: [u64; 3] = [6_017_924, 6_029_662, 6_069_132];
    const RUNS: u64 = 300;
    let runs = Vec::from_iter((0..RUNS).flat_map(|dice| SCENARIOS.map(|seed| (seed, dice))));
    let starved = runs.par_iter().with_max_len(1).find_map_any(|&(seed, dice)| {
        let mut world = World::new(seed, Trace::new(false));
        world.dice = Dice::new(dice);
        let violation = world.run().err()?;
        violation.evidence.contains("errands open").then_some((seed, dice, violation))
    });
    assert_eq!(starved, None, "H11: a client starves");
}
