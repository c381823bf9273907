//! Three ways to save only what changed, each on the same traffic, against saving everything.
//!
//!     cargo run --release --bin deltas -- ACCOUNTS INTERVALS
//!
//! An interval is the schedule's: 2^20 transfers. Each way writes at full speed and syncs once.

use std::{env, fs, io::Write, path::Path, time::Instant};

use kestrel_ledger::{Checkpoint, Manifest};
use kestrel_types::Height;
use memmap2::{Advice, MmapMut};
use storage_experiments::{BLOCK_TRANSFERS, MEMBERS, block, draw, genesis};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: u64 = (1 << 20) / BLOCK_TRANSFERS;
const ROW_BYTES: usize = 56;

/// Prints the time of `save`, and the bytes that it sent towards the disk.
fn measure(what: &str, save: impl FnOnce()) {
    let written = || {
        let io = fs::read_to_string("/proc/self/io").unwrap();
        let line = io.lines().find_map(|line| line.strip_prefix("write_bytes: "));
        line.unwrap().parse::<u64>().unwrap()
    };
    let (before, began) = (written(), Instant::now());
    save();
    println!(
        "  {what:28} {:6} MB {:6.2} s",
        (written() - before) / 1_000_000,
        began.elapsed().as_secs_f64()
    );
}

fn write(path: &Path, parts: impl Iterator<Item = Vec<u8>>) {
    let mut file = fs::File::create(path).unwrap();
    parts.for_each(|part| file.write_all(&part).unwrap());
    file.sync_data().unwrap();
}

/// The rows that changed `since`, without the compaction that a replica adds.
fn deltas(
    now: &Checkpoint,
    (since, earlier): &(Height, Manifest),
) -> impl Iterator<Item = Vec<u8>> {
    (0..now.manifest().chunks()).map(|index| {
        let delta = now.delta(index, *since, earlier);
        delta.map_or_else(|| now.chunk(index), |delta| now.encode_delta(delta))
    })
}

/// Copy-on-write under a manifest: every chunk that has a changed row.
fn dirty_chunks(
    now: &Checkpoint,
    (since, earlier): &(Height, Manifest),
) -> impl Iterator<Item = Vec<u8>> {
    let is_dirty =
        |index: &usize| now.delta(*index, *since, earlier).is_none_or(|it| it.share() > 0.0);
    (0..now.manifest().chunks()).filter(is_dirty).map(|index| now.chunk(index))
}

/// The accounts as a mapped file. This is its best case: it has no tree, and no way to be whole
/// after a crash.
fn mapped_table(path: &Path, accounts: u64) {
    let file = fs::File::create_new(path).unwrap();
    file.set_len(accounts * ROW_BYTES as u64).unwrap();
    // SAFETY: nobody else knows of the file.
    let mut rows = unsafe { MmapMut::map_mut(&file) }.unwrap();
    rows.advise(Advice::Random).unwrap();
    measure("pages of a mapped table", || {
        for _ in 0..2 * BLOCKS * BLOCK_TRANSFERS {
            rows[(draw(accounts).0 - 1) as usize * ROW_BYTES] ^= 1;
        }
        rows.flush().unwrap();
    });
    fs::remove_file(path).unwrap();
}

fn main() {
    let numbers: Vec<u64> = env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [accounts, intervals] = numbers[..] else { panic!("ACCOUNTS INTERVALS") };
    let directory = tempfile::tempdir_in(".").unwrap();
    let path = &directory.path().join("snapshot");
    let (mut ledger, mut seqs) = (genesis(accounts), [0; MEMBERS as usize + 1]);
    let mut earlier = vec![(Height(0), ledger.checkpoint().manifest().clone())];
    for interval in 0..intervals {
        for height in interval * BLOCKS + 1..=(interval + 1) * BLOCKS {
            ledger.execute(&[block(height, accounts, &mut seqs)]);
            ledger.finalize(Height(height));
        }
        let began = Instant::now();
        let now = ledger.checkpoint();
        println!("interval {interval}: the checkpoint took {:?}", began.elapsed());
        let (last, before_last) = (&earlier[earlier.len() - 1], &earlier[earlier.len().max(2) - 2]);
        measure("rows since the last", || write(path, deltas(&now, last)));
        measure("rows since the last but one", || write(path, deltas(&now, before_last)));
        if interval + 1 == intervals {
            measure("dirty chunks", || write(path, dirty_chunks(&now, last)));
            fs::remove_file(path).unwrap();
            measure("everything", || {
                write(path, (0..now.manifest().chunks()).map(|at| now.chunk(at)))
            });
        }
        earlier.push((now.header().height, now.manifest().clone()));
    }
    drop(ledger);
    fs::remove_file(path).unwrap();
    mapped_table(path, accounts);
}
