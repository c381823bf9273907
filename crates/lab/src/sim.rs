//! `kestrel-lab sim`: runs seeds of the deterministic simulator, [`kestrel_sim`].

use std::{fmt, time::Instant};

use indicatif::{ProgressBar, ProgressStyle};
use kestrel_sim::{Failure, Hardship, Marks, Tally, timed::overload};
use serde::Serialize;

/// The readable report lists no more failures than this.
const FAILURES_SHOWN_MAX: usize = 20;

/// Which seeds to run.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds. They use every core, or RAYON_NUM_THREADS
    #[arg(long, default_value_t = 200)]
    seeds: u64,
    /// Run overloads in the timed simulation, and check that each clears
    #[arg(long, conflicts_with = "trace")]
    overload: bool,
    /// Add a fault that ordinary seeds lack
    #[arg(long, conflicts_with = "overload")]
    hardship: Option<Hardship>,
    /// Tell all that happens on standard error, one seed after another
    #[arg(long)]
    trace: bool,
}

/// What the seeds did.
#[derive(Serialize)]
pub struct Report {
    seeds: u64,
    failed: usize,
    failures: Vec<Failure>,
    trace_hash: String,
    marks: Marks,
    steps: u64,
    blocks: u64,
    acknowledged: u64,
    reads: u64,
    simulated_s: u64,
    elapsed_s: f64,
}

/// Runs the seeds.
pub fn run(args: &Args) -> anyhow::Result<Report> {
    let (seeds, start) = (args.from..args.from.saturating_add(args.seeds), Instant::now());
    let run = |seed| match args.overload {
        true => overload::run_seed(seed),
        false => kestrel_sim::run_hard_seed(args.hardship, seed, args.trace),
    };
    let tally = if args.trace {
        seeds.map(run).fold(Tally::default(), Tally::and)
    } else {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} to go")?;
        let progress = ProgressBar::new(args.seeds).with_style(style);
        kestrel_sim::run_each(seeds, run, |tally| {
            progress.inc(1);
            for Failure { seed, violation } in &tally.failures {
                // The bar's own `println` prints nothing into a file or a pipe.
                progress.suspend(|| eprintln!("seed {seed} fails: {violation}"));
            }
        })
    };
    Ok(Report {
        seeds: tally.seeds,
        failed: tally.failures.len(),
        failures: tally.failures,
        trace_hash: format!("{:016x}", tally.trace_hash),
        marks: tally.marks,
        steps: tally.steps,
        blocks: tally.blocks,
        acknowledged: tally.acknowledged,
        reads: tally.reads,
        simulated_s: tally.simulated.as_secs(),
        elapsed_s: start.elapsed().as_secs_f64(),
    })
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        self.failed == 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seeds, failed, steps, blocks, acknowledged, reads, trace_hash, .. } = self;
        if *steps > 0 {
            writeln!(f, "Rare paths reached")?;
        }
        for (mark, count) in self.marks.counts().filter(|_| *steps > 0) {
            writeln!(f, "  {count:>9}  {mark:?}")?;
        }
        let (simulated_s, elapsed_s) = (self.simulated_s, self.elapsed_s);
        writeln!(
            f,
            "\n{simulated_s} s simulated in {elapsed_s:.1} s; {steps} steps, {blocks} blocks"
        )?;
        writeln!(f, "{acknowledged} answers and {reads} reads checked; trace hash {trace_hash}")?;
        writeln!(f, "{failed} of {seeds} seeds failed")?;
        for Failure { seed, violation } in self.failures.iter().take(FAILURES_SHOWN_MAX) {
            writeln!(f, "  seed {seed}: {violation}")?;
        }
        if let Some(Failure { seed, .. }) = self.failures.first().filter(|_| *steps > 0) {
            writeln!(f, "To see one, run this again with --from {seed} --seeds 1 --trace")?;
        }
        Ok(())
    }
}
