//! `kestrel-lab history`: what one replica's history costs to write, and how fast it answers.

pub mod blocks;
mod cold;
pub mod offers;

use std::{
    fmt,
    path::PathBuf,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kestrel_store::{History, HistoryOptions, HistoryReader, RealDisk, history::StatementQuery};
use kestrel_types::{ClientId, Height, MemberId, Place, Seq};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use self::blocks::{Blocks, Slot};

const RETRIES: u64 = 20_000;
const FEEDS: u64 = 900;
/// Feeds are polled every ten blocks, which is 20 ms.
const BLOCKS_PER_POLL: u64 = 10;
const POLLS: u64 = 100;

/// The size of the history.
#[derive(clap::Args)]
pub struct Args {
    /// Transfers in all
    #[arg(long, default_value_t = 100_000_000)]
    transfers: u64,
    /// Transfers in a block: 120 at 60,000/s, 2,000 at 1,000,000/s
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    block: u64,
    /// The most blocks in a segment. With 1, a short run makes an old ledger's number of files
    #[arg(long, default_value_t = HistoryOptions::default().segment_blocks_max)]
    segment_blocks: u32,
    /// Entries on a page of a statement
    #[arg(long, default_value_t = 1000)]
    page: usize,
    /// How often to ask each question from a cold cache
    #[arg(long, default_value_t = 300)]
    samples: usize,
    /// Where to put the files, which are removed afterwards
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

/// What was measured.
#[derive(Default, Serialize)]
pub struct Report {
    transfers: u64,
    /// Indexes included.
    bytes_per_transfer: f64,
    /// The writer's processor time, in the kernel too, sealing included.
    append_ns_per_transfer: f64,
    /// The longest that one block took, with its slices of sealing.
    append_ms_max: f64,
    /// Processor time to keep all feeds up to date, as a share of one core.
    feeds_cores: f64,
    open_ms: f64,
    /// Finding a recent request.
    retry_us: f64,
    /// Finding that a request is nowhere.
    absent_ms: f64,
    statements: Vec<Pages>,
    cold: cold::Cold,
}

/// The pages of one account's statement.
#[derive(Serialize)]
struct Pages {
    account: &'static str,
    entries_max: usize,
    page_ms_max: f64,
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

/// Writes a history, opens it again and asks it things.
pub fn run(args: &Args) -> Result<Report> {
    let dir = tempfile::Builder::new().prefix("kestrel-history-").tempdir_in(&args.dir)?;
    let options = HistoryOptions { segment_blocks_max: args.segment_blocks, ..Default::default() };
    let open = || History::open(RealDisk::new(dir.path())?, options);
    let (mut history, mut blocks) = (open()?, Blocks::new(args.block as usize));
    let count = args.transfers.div_ceil(args.block).max(1);
    let mut report = Report { transfers: count * args.block, ..Report::default() };
    let spent;
    (spent, report.append_ms_max) = write(&mut history, &mut blocks, count)?;
    report.append_ns_per_transfer = spent.as_nanos() as f64 / report.transfers as f64;
    report.bytes_per_transfer = history.reader().extent().bytes as f64 / report.transfers as f64;
    report.feeds_cores = tail_feeds(&mut history, &mut blocks)?;
    while history.seal_slice()? {}
    history.sync()?;

    let (history, open_ms) = timed(open);
    let reader = history?.reader();
    report.open_ms = open_ms;
    (report.retry_us, report.absent_ms) = find(&reader, &blocks)?;
    let accounts = [
        ("fee", Slot::FEE),
        ("busy", Slot::of(3, 3)),
        ("middling", Slot::of(10, 100)),
        ("nearly idle", Slot::of(880, 3000)),
    ];
    for (account, slot) in accounts {
        report.statements.push(statements(&reader, &blocks, account, slot, args.page)?);
    }
    report.cold = cold::measure(dir.path(), &mut blocks, args.samples, args.page)?;
    Ok(report)
}

/// Appends blocks that another thread makes, as in a replica. Returns the processor time that it
/// took, and the longest that one block did.
fn write(
    history: &mut History<RealDisk>,
    blocks: &mut Blocks,
    count: u64,
) -> Result<(Duration, f64)> {
    let (sender, receiver) = mpsc::sync_channel(64);
    thread::scope(|scope| {
        scope.spawn(move || (0..count).all(|_| sender.send(blocks.cut()).is_ok()));
        let (mut spent, mut ms_max) = (Duration::ZERO, 0f64);
        for block in receiver {
            let start = processor_time();
            let (result, ms) = timed(|| history.append(&block));
            result?;
            (spent, ms_max) = (spent + (processor_time() - start), ms_max.max(ms));
        }
        Ok((spent, ms_max))
    })
}

fn tail_feeds(history: &mut History<RealDisk>, blocks: &mut Blocks) -> Result<f64> {
    let reader = history.reader();
    let mut cursors = vec![Place { height: reader.newest().next(), index: 0 }; FEEDS as usize];
    let mut spent = Duration::ZERO;
    for _ in 0..POLLS {
        (0..BLOCKS_PER_POLL).try_for_each(|_| history.append(&blocks.cut()))?;
        let start = processor_time();
        for (member, cursor) in (1..).map(MemberId).zip(&mut cursors) {
            *cursor = reader.feed(member, *cursor, usize::MAX)?.next;
        }
        spent += processor_time() - start;
    }
    Ok(spent.as_secs_f64() / (POLLS * BLOCKS_PER_POLL) as f64 / 2e-3)
}

/// Asks for the last requests of the busiest members, and then for one that was never sent.
fn find(reader: &HistoryReader<RealDisk>, blocks: &Blocks) -> Result<(f64, f64)> {
    let client = |member| ClientId { member: MemberId(member), number: 1 };
    let mut retries = Vec::new();
    for member in 1..=FEEDS {
        let last = blocks.last_seq(MemberId(member)).0;
        retries.extend((1..=last).rev().take((RETRIES / 7 / member) as usize).map(|s| (member, s)));
    }
    let (found, ms) = timed(|| {
        retries
            .iter()
            .all(|(member, seq)| matches!(reader.find(client(*member), Seq(*seq)), Ok(Some(_))))
    });
    let (absent, absent_ms) = timed(|| reader.find(client(1), Seq(u64::MAX)));
    ensure!(found && absent?.is_none(), "a search gave the wrong answer");
    Ok((ms * 1e3 / retries.len() as f64, absent_ms))
}

/// Reads a page from each of ten places, and then to the end to see that it adds up.
fn statements(
    reader: &HistoryReader<RealDisk>,
    blocks: &Blocks,
    account: &'static str,
    slot: Slot,
    limit: usize,
) -> Result<Pages> {
    let (through, balance) = (reader.newest(), blocks.balance(slot));
    let mut pages = Pages { account, entries_max: 0, page_ms_max: 0.0 };
    let mut page_at = |from| {
        let known = (through, balance);
        let query = StatementQuery { account: slot.account(), from, through, limit, known };
        let (page, ms) = timed(|| reader.statement(&query));
        pages.page_ms_max = pages.page_ms_max.max(ms);
        page.inspect(|page| pages.entries_max = pages.entries_max.max(page.entries.len()))
    };
    for tenth in 0..10 {
        page_at(Place { height: Height(through.0 * tenth / 10), index: 0 })?;
    }
    let mut page = page_at(Place { height: Height(through.0.saturating_sub(1000)), index: 0 })?;
    while let Some(next) = page.next {
        let following = page_at(next)?;
        ensure!(following.opening == page.closing, "the {account} account's pages do not join");
        page = following;
    }
    ensure!(page.closing == balance, "the {account} account's statement does not add up");
    Ok(pages)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "A history of {} transfers", self.transfers)?;
        writeln!(f, "  disk          {:8.1} bytes a transfer", self.bytes_per_transfer)?;
        writeln!(f, "  appending     {:8.0} ns a transfer", self.append_ns_per_transfer)?;
        writeln!(f, "  longest pause {:8.1} ms", self.append_ms_max)?;
        writeln!(f, "  {FEEDS} feeds     {:8.3} cores", self.feeds_cores)?;
        writeln!(f, "  opening       {:8.0} ms", self.open_ms)?;
        writeln!(f, "  a retry       {:8.1} us", self.retry_us)?;
        writeln!(f, "  an unused seq {:8.1} ms", self.absent_ms)?;
        self.statements.iter().try_for_each(|Pages { account, entries_max, page_ms_max }| {
            let what = format!("{account} account, up to {entries_max} entries");
            writeln!(f, "  slowest page  {page_ms_max:8.1} ms ({what})")
        })?;
        self.cold.fmt(f)
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        true
    }
}
