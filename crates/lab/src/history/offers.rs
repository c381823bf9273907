//! `kestrel-lab offers`: what a history of offers and acceptances costs a replica, stage by stage.

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kestrel_ledger::{Ledger, Options};
use kestrel_store::{History, HistoryOptions, HistoryReader, RealDisk, history::FeedQuery};
use kestrel_types::{FinalBlock, Height, MemberId, PaymentId, Place};
use serde::Serialize;

use super::processor_time;
use crate::exec::{Source, Workload};

const BLOCK: usize = 4000;
const BATCH: usize = 100;
const NEW_IDS: usize = 20_000;

/// The size of the history.
#[derive(clap::Args)]
pub struct Args {
    /// Offers and acceptances in all
    #[arg(long, default_value_t = 20_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    operations: u64,
    /// Start the index of payment ids with this many made-up entries
    #[arg(long, value_name = "N", default_value_t = 0)]
    aged_ids: u64,
    /// Where to put the files, which are removed afterwards
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

/// Bytes and processor time, for each operation of the whole ledger or else for each id.
#[derive(Serialize)]
pub struct Report {
    log_bytes: f64,
    history_bytes: f64,
    execute_ns: f64,
    /// Over the last quarter of the run. With 90 million operations or more, the ledger's table of ids is full by then.
    execute_late_ns: f64,
    /// The longest that one block took to execute.
    execute_ms_max: f64,
    append_ns: f64,
    /// The longest that one block took to append.
    append_ms_max: f64,
    /// Grouping a block's events by member, and freeing the block.
    window_ns: f64,
    /// Reading one member's events from the disk.
    catch_up_ns: f64,
    /// Opening the history and loading the index of payment ids, by the clock and on all cores.
    load_ms: f64,
    /// The memory of that index.
    index_mb: f64,
    /// Ruling out a new id by the filters.
    screen_ns: f64,
    /// Ruling it out in full, with a read of the disk if the filter cannot.
    search_ns: f64,
}

/// Builds the history and measures it.
pub fn run(args: &Args) -> Result<Report> {
    let directory = tempfile::Builder::new().prefix("kestrel-history").tempdir_in(&args.dir)?;
    let aged = crate::aged::AgedIndex { ids: args.aged_ids, filter_mib: None, kept_in: None };
    aged.write(&[directory.path().into()])?;
    let open = |options| History::open(RealDisk::new(directory.path())?, options);
    let mut source = Source::new(Workload::Offers, 3_000_000, 1);
    let mut ledger = Ledger::genesis(source.genesis(), Options::default())?;
    let (mut history, blocks) =
        (open(HistoryOptions::default())?, args.operations.div_ceil(BLOCK as u64));
    let reader = history.reader();
    reader.follow([]);

    let (mut executions, mut log_bytes) = (Vec::new(), 0);
    let [mut append, mut append_max, mut window] = [Duration::ZERO; _];
    for _ in 0..blocks {
        let block = [source.block(BLOCK)];
        log_bytes += block[0].bytes.len();
        let (executed, spent) = timed(|| {
            ledger.finalize(ledger.tip().height);
            ledger.execute(&block).remove(0)
        });
        executions.push(spent);
        let (appended, spent) =
            timed(|| history.append(&FinalBlock { executed, certificate: None }));
        appended?;
        append += spent;
        append_max = append_max.max(spent);
        window += timed(|| reader.feed_news()).1;
    }
    reader.unfollow();
    history.sync()?;

    let (events, catch_up) = timed(|| count_events(&reader));
    ensure!(events? > 0, "the feed is empty");
    let ids = Vec::from_iter((0..NEW_IDS).map(|nth| PaymentId::from_name(&nth.to_string())));
    let screen = |ids: &[PaymentId]| reader.screen_ids(MemberId(1), ids.iter().copied(), Height(0));
    let ((), screen) = timed(|| ids.chunks(BATCH).map(screen).for_each(drop));
    let history_bytes = reader.extent().bytes;
    let (is_any_used, search) = timed(|| is_any_used(&reader, &ids));
    let index_bytes = reader.id_index_bytes();
    drop((history, reader));
    let (began, open_threads) = (Instant::now(), rayon::current_num_threads());
    let mut history = open(HistoryOptions { open_threads, ..Default::default() })?;
    while history.reader().is_loading_ids() {
        history.tend_ids();
    }
    let load = began.elapsed();
    ensure!(!is_any_used?, "a new id was found");

    let operations = (blocks as usize * BLOCK) as f64;
    let each = |spent: Duration| spent.as_nanos() as f64 / operations;
    let mean_ns = |blocks: &[Duration]| {
        blocks.iter().sum::<Duration>().as_nanos() as f64 / (blocks.len() * BLOCK) as f64
    };
    Ok(Report {
        log_bytes: log_bytes as f64 / operations,
        history_bytes: history_bytes as f64 / operations,
        execute_ns: mean_ns(&executions),
        execute_late_ns: mean_ns(&executions[executions.len() * 3 / 4..]),
        execute_ms_max: executions.iter().max().map_or(0.0, |it| it.as_secs_f64() * 1e3),
        append_ns: each(append),
        append_ms_max: append_max.as_secs_f64() * 1e3,
        window_ns: each(window),
        catch_up_ns: each(catch_up),
        load_ms: load.as_secs_f64() * 1e3,
        index_mb: index_bytes as f64 / 1e6,
        screen_ns: screen.as_nanos() as f64 / NEW_IDS as f64,
        search_ns: search.as_nanos() as f64 / NEW_IDS as f64,
    })
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = processor_time();
    (work(), processor_time() - start)
}

fn count_events(reader: &HistoryReader<RealDisk>) -> Result<usize> {
    let (mut from, mut events) = (Place::default(), 0);
    while from.height <= reader.newest() {
        let page = reader.feed_page(FeedQuery {
            member: MemberId(1),
            from,
            limit: 1024,
            only_events: true,
        })?;
        (from, events) = (page.next, events + page.events.len());
    }
    Ok(events)
}

fn is_any_used(reader: &HistoryReader<RealDisk>, ids: &[PaymentId]) -> Result<bool> {
    for batch in ids.chunks(BATCH) {
        let mut finder = reader.finder();
        for id in batch {
            if finder.is_id_used(MemberId(1), *id, Height(0))? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "log          {:8.1} bytes an operation", self.log_bytes)?;
        writeln!(f, "history      {:8.1} bytes", self.history_bytes)?;
        writeln!(
            f,
            "executing    {:8.0} ns, and {:.0} in the last quarter",
            self.execute_ns, self.execute_late_ns
        )?;
        writeln!(f, "slowest block{:8.1} ms", self.execute_ms_max)?;
        writeln!(
            f,
            "appending    {:8.0} ns, and at most {:.1} ms a block",
            self.append_ns, self.append_ms_max
        )?;
        writeln!(f, "live feeds   {:8.0} ns", self.window_ns)?;
        writeln!(f, "index of ids {:8.0} MB, loaded in {:.0} ms", self.index_mb, self.load_ms)?;
        writeln!(f, "a late feed  {:8.0} ns", self.catch_up_ns)?;
        writeln!(
            f,
            "a new id     {:8.0} ns in the filters, and {:.0} in all",
            self.screen_ns, self.search_ns
        )
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        true
    }
}
