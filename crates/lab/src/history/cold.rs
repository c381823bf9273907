//! The oldest request's status, its receipt and a page of a statement, each from a cold cache.
//!
//! Before each question the operating system is told to drop every page of the history's files.
//! Their names stay cached, as they do in a replica, which opens each file when it starts.

use std::{fmt, fs, path::Path, time::Instant};

use anyhow::{Context, Result, ensure};
use kestrel_store::{Disk, History, HistoryOptions, RealDisk, history::StatementQuery};
use kestrel_types::{ClientId, MemberId, Place, Receipt, Seq};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;

use super::blocks::{ACCOUNTS_PER_MEMBER, Blocks, MEMBERS, Slot};

/// What the API gives unless it is asked for more.
const USUAL_PAGE: usize = 100;

/// Latencies from a cold cache.
#[derive(Default, Serialize)]
pub(super) struct Cold {
    status: Latency,
    receipt: Latency,
    page: Latency,
    /// The three in a row.
    total: Latency,
    /// A page of the largest size, which is not in the total.
    large_page: Latency,
}

#[derive(Default, Serialize)]
struct Latency {
    p50_ms: f64,
    p99_ms: f64,
}

impl Latency {
    fn of(ms: impl Iterator<Item = f64>) -> Self {
        let mut ms: Vec<_> = ms.collect();
        ms.sort_by(f64::total_cmp);
        let at = |share: usize| ms.get(ms.len() * share / 100).copied().unwrap_or_default();
        Self { p50_ms: at(50), p99_ms: at(99) }
    }
}

fn from_cold<T>(dir: &Path, ask: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let disk = RealDisk::new(dir)?;
    for name in disk.list()? {
        fadvise(fs::File::open(disk.path_of(&name))?, 0, None, Advice::DontNeed)?;
    }
    let start = Instant::now();
    Ok((ask()?, start.elapsed().as_secs_f64() * 1e3))
}

/// Each sample takes a member's first request, and the first page of an account's statement. Every
/// other account is drawn as the traffic draws them, and the rest evenly, so that most are idle.
pub(super) fn measure(
    dir: &Path,
    blocks: &mut Blocks,
    samples: usize,
    large_page: usize,
) -> Result<Cold> {
    let options = HistoryOptions { cache_bytes_max: 0, ..HistoryOptions::default() };
    let reader = History::open(RealDisk::new(dir)?, options)?.reader();
    let (mut rng, mut times) = (SmallRng::seed_from_u64(2), Vec::new());
    for sample in 0..samples {
        let member = rng.random_range(1..=MEMBERS);
        let client = ClientId { member: MemberId(member), number: 1 };
        let (attempt, status_ms) = from_cold(dir, || Ok(reader.find(client, Seq(1))?))?;
        let Some(Place { height, index }) = attempt.map(|attempt| attempt.place) else {
            ensure!(blocks.last_seq(client.member) == Seq(0), "a request was not found");
            continue;
        };
        let (receipt, receipt_ms) = from_cold(dir, || {
            let (block, finality) = (reader.block(height)?.executed, reader.finality(height)?);
            Receipt::build(&block, index, finality).context("no receipt")
        })?;
        ensure!(receipt.member == client.member, "the wrong request was found");

        let even = Slot::of(member, rng.random_range(1..=ACCOUNTS_PER_MEMBER));
        let slot = if sample % 2 == 0 { blocks.slot() } else { even };
        let (account, from, through) = (slot.account(), Place::default(), reader.newest());
        let page_ms = |limit| {
            let known = (through, blocks.balance(slot));
            let query = StatementQuery { account, from, through, limit, known };
            from_cold(dir, || Ok(reader.statement(&query)?)).map(|(_, ms)| ms)
        };
        times.push([status_ms, receipt_ms, page_ms(USUAL_PAGE)?, page_ms(large_page)?]);
    }
    let column = |nth: usize| Latency::of(times.iter().map(|sample| sample[nth]));
    Ok(Cold {
        status: column(0),
        receipt: column(1),
        page: column(2),
        total: Latency::of(times.iter().map(|sample| sample[..3].iter().sum())),
        large_page: column(3),
    })
}

impl fmt::Display for Cold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "From a cold cache, p50 and p99")?;
        let Self { status, receipt, page, total, large_page } = self;
        let rows = [
            ("oldest status", status),
            ("its receipt", receipt),
            ("usual page", page),
            ("all three", total),
            ("large page", large_page),
        ];
        rows.into_iter().try_for_each(|(what, Latency { p50_ms, p99_ms })| {
            writeln!(f, "  {what:13} {p50_ms:8.1} {p99_ms:8.1} ms")
        })
    }
}
