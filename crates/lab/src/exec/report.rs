//! What `kestrel-lab exec` prints.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;

use super::Workload;
use crate::Report;

/// The executors' times, in nanoseconds for each request.
#[derive(Serialize)]
pub struct Comparison {
    pub(super) accounts: u64,
    pub(super) cases: Vec<Case>,
    pub(super) rollback_ms: f64,
    pub(super) restore_ms: f64,
}

#[derive(Serialize)]
pub(super) struct Case {
    pub(super) workload: Workload,
    pub(super) block: usize,
    pub(super) threads: usize,
    pub(super) requests: u64,
    pub(super) settled: u64,
    pub(super) sequential_ns: f64,
    /// With blocks waiting, so that their stages overlap.
    pub(super) default_ns: f64,
    pub(super) default_cpu_ns: f64,
    /// One block at a time.
    pub(super) default_alone_ns: f64,
    pub(super) default_alone_cpu_ns: f64,
    #[serde(flatten)]
    pub(super) rivals: Option<Rivals>,
    /// Whether all gave the same headers, and so the same outcomes and digests.
    pub(super) equal: bool,
}

#[derive(Serialize)]
pub(super) struct Rivals {
    pub(super) optimistic_ns: f64,
    pub(super) reexecuted: u64,
    pub(super) scheduler_ns: f64,
    pub(super) in_order: u64,
}

impl Report for Comparison {
    fn passed(&self) -> bool {
        self.cases.iter().all(|case| case.equal)
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Nanoseconds a request, digest included, with {} accounts.", self.accounts)?;
        writeln!(
            f,
            "`alone` is the default given one block at a time; `cpu` adds up its threads.\n"
        )?;
        write!(f, "workload      block settled sequential default  gain   cpu  alone  gain   cpu")?;
        let has_rivals = self.cases.iter().any(|case| case.rivals.is_some());
        writeln!(f, "{}", if has_rivals { " optimistic redone scheduler in order" } else { "" })?;
        self.cases.iter().try_for_each(|case| writeln!(f, "{case}"))?;
        writeln!(f, "\nUndoing 400 blocks of 2,000 transfers took {} ms.", self.rollback_ms)?;
        writeln!(f, "Checking and restoring a checkpoint took {} ms.", self.restore_ms)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { block, sequential_ns, .. } = self;
        let percent = |count: u64| 100.0 * count as f64 / self.requests as f64;
        let name = self.workload.to_possible_value().unwrap_or_default();
        write!(
            f,
            "{:<12} {block:>6} {:>6.0}% {sequential_ns:>10.0}",
            name.get_name(),
            percent(self.settled)
        )?;
        let (queued, alone) = (
            (self.default_ns, self.default_cpu_ns),
            (self.default_alone_ns, self.default_alone_cpu_ns),
        );
        for ((wall, cpu), width) in [(queued, 7), (alone, 6)] {
            write!(f, " {wall:>width$.0} {:>4.2}x {cpu:>5.0}", sequential_ns / wall)?;
        }
        if let Some(Rivals { optimistic_ns, reexecuted, scheduler_ns, in_order }) = self.rivals {
            write!(f, " {optimistic_ns:>10.0} {:>5.0}%", percent(reexecuted))?;
            write!(f, " {scheduler_ns:>9.0} {:>7.0}%", percent(in_order))?;
        }
        if self.equal { Ok(()) } else { write!(f, "  RESULTS DIFFER") }
    }
}
