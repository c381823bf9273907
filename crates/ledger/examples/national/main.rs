//! Times one replica's execution under the national load: signed offers and acceptances in small batches from
//! 10,000 members, among many accounts and with a full table of payment ids.
//!
//!     cargo run --release --example national -- --accounts 250000000
//!
//! Blocks arrive on a clock, become final 100 ms later, and are then freed on another thread, as in a replica.
//! The last header commits to every result, so it must be the same for any build and any number of threads.
#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

mod traffic;

use std::{
    collections::VecDeque,
    process::ExitCode,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use kestrel_ledger::{Checkpoint, Ledger, Lookahead, Options};
use kestrel_types::{Block, Effect, Height, ID_ROWS_MAX, Outcome, RulesSet};
use rustix::time::{ClockId, clock_gettime};
use traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FINAL_AFTER_US: u64 = 100_000;
const WARM_UP_US: u64 = 700_000;

#[derive(Parser)]
struct Args {
    /// Offers and acceptances a second
    #[arg(long, default_value_t = 1_000_000)]
    rate: u64,
    #[arg(long, default_value_t = 30_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 10_000)]
    members: u64,
    /// Draw a member's accounts evenly, and not by Zipf's law
    #[arg(long = "uniform")]
    is_uniform: bool,
    /// Send unsigned transfers under sequence numbers instead
    #[arg(long = "bare")]
    is_bare: bool,
    /// Payment ids that are used up beforehand
    #[arg(long, default_value_t = ID_ROWS_MAX)]
    old_ids: usize,
    #[arg(long, default_value_t = 0)]
    details_bytes: usize,
    /// The time between two blocks
    #[arg(long, default_value_t = 4000)]
    block_us: u64,
    /// The time that a member leaves between two batches
    #[arg(long, default_value_t = 30_000)]
    interval_us: u64,
    /// The ledger's threads. Each number is timed in turn
    #[arg(long, value_delimiter = ',', default_value = "4")]
    threads: Vec<usize>,
    /// How many seconds of traffic each turn has
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// Each turn is run once for each of these. It stretches the clock, and with 0 all blocks wait from the start
    #[arg(long, value_delimiter = ',', default_value = "1,0")]
    pace: Vec<f64>,
    /// Encode a whole snapshot as fast as can be from the start of each turn
    #[arg(long = "snapshot")]
    has_snapshot: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> ExitCode {
    // As a replica does, so that no turn pays for fresh pages.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 150_000);
    let args = Args::parse();
    let mut traffic = Traffic::new(&args);
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut ledger = Ledger::genesis(traffic.genesis(), Options { threads }).expect("it is sound");
    for _ in 0..args.old_ids.div_ceil(64 * 4096) {
        ledger.execute(&traffic.old_ids(64, 4096));
        ledger.finalize(ledger.tip().height);
    }
    let count = |us: u64| (us / args.block_us) as usize;
    let warm_up = traffic.blocks(count(WARM_UP_US));
    let turns = args.threads.iter().flat_map(|it| args.pace.iter().map(move |pace| (*it, *pace)));
    let turns =
        Vec::from_iter(turns.map(|it| (it, traffic.blocks(count(args.seconds * 1_000_000)))));
    run(&mut ledger, &args, warm_up.into_iter().map(|(block, _)| block), 0.0);

    println!("Times are in ns an operation, and latencies in ms a block.");
    println!("threads pace batch   wall serial    cpu   p50    p99");
    let mut has_passed = true;
    for ((threads, pace), blocks) in turns {
        ledger.set_options(Options { threads });
        let checkpoint = args.has_snapshot.then(|| ledger.checkpoint());
        let snapshot = checkpoint.map(|it| thread::spawn(|| encode(it)));
        let batches: usize = blocks.iter().map(|(_, batches)| batches).sum();
        let turn = run(&mut ledger, &args, blocks.into_iter().map(|(block, _)| block), pace);
        let [wall, serial, cpu] = turn.times.map(|it| it.as_nanos() as usize / turn.requests);
        let batch = turn.requests as f64 / batches as f64;
        print!("{threads:>7} {pace:>4} {batch:>5.1} {wall:>6} {serial:>6} {cpu:>6}");
        let quantile = |percent| turn.latencies[turn.latencies.len() * percent / 100];
        for latency in [50, 99].map(quantile).into_iter().filter(|_| pace > 0.0) {
            print!(" {:>6.2}", latency.as_secs_f64() * 1e3);
        }
        if let Some(took) = snapshot.and_then(|it| it.join().ok()) {
            print!("  and a snapshot in {took:.1?}");
        }
        println!();
        has_passed &= turn.settled == turn.requests;
    }
    println!("The last header is {}.", ledger.tip().hash());
    if !has_passed {
        println!("SOME REQUESTS DID NOT SETTLE");
    }
    ExitCode::from(u8::from(!has_passed))
}

/// Does what an urgent snapshot does, but for writing, and returns how long that took.
fn encode(mut checkpoint: Checkpoint) -> Duration {
    let (began, chunks) = (Instant::now(), checkpoint.manifest().chunks());
    for first in (0..chunks).step_by(8) {
        let end = chunks.min(first + 8);
        checkpoint.encode_many((first..end).map(|index| (index, None)));
        checkpoint.release(end);
    }
    began.elapsed()
}

struct Turn {
    requests: usize,
    settled: usize,
    /// By the clock, on the applying thread's CPU, and on all threads'.
    times: [Duration; 3],
    /// From each block's arrival to its header, sorted.
    latencies: Vec<Duration>,
}

fn run(ledger: &mut Ledger, args: &Args, blocks: impl Iterator<Item = Block>, pace: f64) -> Turn {
    let clocks = || {
        [ClockId::Monotonic, ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
            .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default())
    };
    let (lag, (sender, results)) = (FINAL_AFTER_US / args.block_us, mpsc::channel());
    let gap = Duration::from_micros(args.block_us).mul_f64(pace);
    let (began, before) = (Instant::now(), clocks());
    let (upcoming, (arrive, arrived)) = (Lookahead::default(), mpsc::channel());
    let (blocks, announced) = (Vec::from_iter(blocks), upcoming.clone());
    thread::spawn(move || {
        for (due, block) in (0..).map(|nth| began + gap * nth).zip(blocks) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            announced.announce(&block);
            _ = arrive.send((due, block));
        }
    });
    let history = thread::Builder::new().name("history".into()).spawn(move || {
        let mut turn = Turn { requests: 0, settled: 0, times: before, latencies: Vec::new() };
        let mut kept = VecDeque::<std::sync::Arc<kestrel_types::Executed>>::new();
        for (executed, latency) in results {
            kept.push_back(executed);
            let effects = &kept[kept.len() - 1].effects;
            turn.requests += effects.len();
            turn.settled +=
                effects.iter().filter(|it| **it == Effect::Recorded(Outcome::Settled)).count();
            turn.latencies.push(latency);
            kept.drain(..kept.len().saturating_sub(lag as usize));
        }
        turn
    });
    for (due, block) in arrived {
        let (height, sender) = (block.id.height, sender.clone());
        let report = move |executed, _| _ = sender.send((executed, due.elapsed()));
        ledger.apply(block, &upcoming, RulesSet::KNOWN, report).expect("the rules are known");
        ledger.finalize(Height(height.0.saturating_sub(lag)));
    }
    drop(sender);
    let mut turn = history
        .and_then(|it| it.join().or(Err(std::io::ErrorKind::Other.into())))
        .expect("the thread runs");
    turn.times.iter_mut().zip(clocks()).for_each(|(time, now)| *time = now - *time);
    turn.latencies.sort_unstable();
    turn
}
