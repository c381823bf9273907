//! The seed that every scenario runs on: 0, or else that of the variable `SCENARIO_SEED`.
//! `.ci/scenario-seeds` runs many in turn.

use std::env;

use kestrel_replica::Tuning;
use kestrel_sim::timed::{Cluster, Setup};

pub(crate) fn seed() -> u64 {
    env::var("SCENARIO_SEED").map_or(0, |text| text.parse().expect("a seed is a number"))
}

/// The default, on this run's seed. On seed 0 the replicas start in step.
pub(crate) fn setup() -> Setup {
    Setup { seed: seed(), start_seed: Some(seed()).filter(|seed| *seed > 0), ..Setup::default() }
}

/// A cluster with that setup but for its tuning.
pub(crate) fn launch(tuning: &Tuning) -> Cluster {
    Cluster::with(Setup { tuning: tuning.clone(), ..setup() })
}
