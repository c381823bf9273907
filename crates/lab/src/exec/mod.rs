//! `kestrel-lab exec`: executors side by side on the same blocks.
//!
//! Each contestant has a ledger of its own, and they take turns at every few blocks, so that noise
//! falls on all alike. A time covers all that a replica's execution does: decoding, deduplication,
//! rules, undo records, the requests' root, the state digest, and finalizing. It is the median over the turns.

mod report;
mod workload;

use std::time::{Duration, Instant};

use anyhow::Result;
use kestrel_executors::{Optimistic, Scheduler};
use kestrel_ledger::{Ledger, Options, Restore, rivals::Rival};
use kestrel_types::{Block, Effect, Header, Height, Outcome};
pub use report::Comparison;
use report::{Case, Rivals};
use rustix::time::{ClockId, clock_gettime};
pub(crate) use workload::Source;
pub use workload::Workload;

use crate::progress::Progress;

/// The blocks that wait for execution at each turn.
const QUEUE: usize = 8;
const TURNS_MIN: usize = 3;

/// Shorter runs of transfers are not worth a rival's preparations, and are taken in order.
const RIVAL_RUN_MIN: usize = 64;

/// What to compare.
#[derive(clap::Args)]
pub struct Args {
    /// The workloads [default: all]
    #[arg(long = "workload", value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// Requests in a block
    #[arg(long = "block", value_delimiter = ',', default_value = "120,5000,50000")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    blocks: Vec<u32>,
    /// Threads for all but the sequential executor
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Accounts in the ledger
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(2..=1 << 30))]
    accounts: u64,
    /// About how many requests to time in each case
    #[arg(long, default_value_t = 600_000)]
    requests: usize,
    /// Also time the optimistic executor and the scheduler
    #[arg(long)]
    rivals: bool,
    /// Seeds the traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Runs every case.
pub fn run(args: &Args) -> Result<Comparison> {
    let all = <Workload as clap::ValueEnum>::value_variants();
    let workloads = if args.workloads.is_empty() { all } else { &args.workloads };
    let (progress, mut cases) = (Progress::start(), Vec::new());
    for &workload in workloads {
        let mut source = Source::new(workload, args.accounts, args.seed);
        let prelude = [source.prelude()];
        let parallel = if args.rivals { 4 } else { 2 };
        let mut ledgers = Vec::new();
        for threads in std::iter::once(1).chain([args.threads].repeat(parallel)) {
            ledgers.push(Ledger::genesis(source.genesis(), Options { threads })?);
        }
        ledgers.iter_mut().for_each(|ledger| drop(ledger.execute(&prelude)));
        for &block in &args.blocks {
            progress.update(&format!("{workload:?}, blocks of {block}"));
            cases.push(compare(args, workload, block as usize, &mut source, &mut ledgers));
        }
    }
    let (rollback_ms, restore_ms) = time_upkeep(args)?;
    Ok(Comparison { accounts: args.accounts, cases, rollback_ms, restore_ms })
}

/// `ledgers` are for the sequential executor, the default, the default again, and perhaps the rivals.
fn compare(
    args: &Args,
    workload: Workload,
    block: usize,
    source: &mut Source,
    ledgers: &mut [Ledger],
) -> Case {
    let (optimistic, scheduler) = (Optimistic::default(), Scheduler::default());
    let ways: [(usize, Option<&dyn Rival>); _] = [
        (QUEUE, None),
        (QUEUE, None),
        (1, None),
        (QUEUE, Some(&optimistic)),
        (QUEUE, Some(&scheduler)),
    ];
    let turns = TURNS_MIN.max(args.requests / (QUEUE * block));
    let mut results: Vec<Vec<Turn>> = ledgers.iter().map(|_| Vec::new()).collect();
    for turn in 0..turns {
        let blocks: Vec<_> = (0..QUEUE).map(|_| source.block(block)).collect();
        // Each goes first as often as any other, and follows now one neighbour and now the other.
        let mut order: Vec<_> = (0..ledgers.len()).collect();
        order.rotate_left(turn % ledgers.len());
        if turn % 2 == 1 {
            order.reverse();
        }
        for nth in order {
            let (at_once, rival) = ways[nth];
            results[nth].push(take_turn(&mut ledgers[nth], &blocks, at_once, rival));
        }
    }

    let median_ns = |nth: usize, of: fn(&Turn) -> Duration| {
        let mut times: Vec<_> = results[nth].iter().map(of).collect();
        times.sort();
        (times[turns / 2].as_secs_f64() * 1e10 / (QUEUE * block) as f64).round() / 10.0
    };
    let wall_ns = |nth| median_ns(nth, |turn| turn.wall);
    let tips = |nth: usize| results[nth].iter().map(|turn| turn.tip);
    let requests = (turns * QUEUE * block) as u64;
    Case {
        workload,
        block,
        threads: args.threads,
        requests,
        settled: results[0].iter().map(|turn| turn.settled).sum(),
        sequential_ns: wall_ns(0),
        default_ns: wall_ns(1),
        default_cpu_ns: median_ns(1, |turn| turn.cpu),
        default_alone_ns: wall_ns(2),
        default_alone_cpu_ns: median_ns(2, |turn| turn.cpu),
        rivals: args.rivals.then(|| Rivals {
            optimistic_ns: wall_ns(3),
            reexecuted: optimistic.reexecuted(),
            scheduler_ns: wall_ns(4),
            in_order: scheduler.in_order(),
        }),
        equal: (1..results.len()).all(|nth| tips(nth).eq(tips(0))),
    }
}

struct Turn {
    wall: Duration,
    cpu: Duration,
    /// Commits to every outcome and to the state.
    tip: Header,
    settled: u64,
}

fn take_turn(
    ledger: &mut Ledger,
    blocks: &[Block],
    at_once: usize,
    rival: Option<&dyn Rival>,
) -> Turn {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (cpu_before, start) = (cpu(), Instant::now());
    ledger.finalize(ledger.tip().height);
    let executed = blocks.chunks(at_once).flat_map(|blocks| match rival {
        None => ledger.execute(blocks),
        Some(rival) => ledger.execute_with(blocks, rival, RIVAL_RUN_MIN),
    });
    let executed: Vec<_> = executed.collect();
    let (wall, cpu) = (start.elapsed(), cpu().saturating_sub(cpu_before));
    let effects = executed.iter().flat_map(|executed| &executed.effects);
    let settled = effects.filter(|effect| **effect == Effect::Recorded(Outcome::Settled)).count();
    Turn { wall, cpu, tip: ledger.tip(), settled: settled as u64 }
}

/// How long it takes to undo 400 blocks of 2,000 transfers, and to restore from chunks in memory.
fn time_upkeep(args: &Args) -> Result<(f64, f64)> {
    let milliseconds = |start: Instant| (start.elapsed().as_secs_f64() * 1e5).round() / 100.0;
    let options = Options { threads: args.threads };
    let mut source = Source::new(Workload::Uniform, args.accounts, args.seed);
    let mut ledger = Ledger::genesis(source.genesis(), options)?;
    let blocks: Vec<_> = (0..400).map(|_| source.block(2000)).collect();
    ledger.execute(&blocks);
    let start = Instant::now();
    ledger.rollback(Height(0));
    let rollback_ms = milliseconds(start);

    let checkpoint = ledger.checkpoint();
    let chunks: Vec<_> =
        (0..checkpoint.manifest().chunks()).map(|nth| checkpoint.chunk(nth)).collect();
    let start = Instant::now();
    let mut restore = Restore::new(*checkpoint.header(), checkpoint.manifest().clone(), options)?;
    restore.add_many(0..chunks.len(), |index| chunks.get(index))?;
    let _restored = restore.finish()?;
    Ok((rollback_ms, milliseconds(start)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Report;

    #[test]
    fn all_executors_agree_on_every_workload_and_the_tight_ones_bind() {
        let (workloads, blocks) = (Vec::new(), vec![2500]);
        let args = Args {
            workloads,
            blocks,
            threads: 3,
            accounts: 20_000,
            requests: 0,
            rivals: true,
            seed: 1,
        };
        let comparison = run(&args).unwrap();
        assert!(comparison.passed());
        for Case { workload, requests, settled, .. } in comparison.cases {
            let is_tight = matches!(workload, Workload::NearZero | Workload::Caps);
            assert!(settled > requests / 20, "{workload:?}");
            assert!(!is_tight || settled < requests * 9 / 10, "{workload:?}");
        }
    }
}
