//! How long a write and its sync take when seven logs share one disk, each syncing every 2 ms.
//!
//!     cargo run --release --bin sync -- logs      four ways to keep a log
//!     cargo run --release --bin sync -- pacing    ours, while seven snapshots are written

use std::{
    env,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use kestrel_store::{Disk, File, Life, Log, LogOptions, RealDisk};
use kestrel_types::{Block, BlockId, Record};

const REPLICAS: usize = 7;
const INTERVAL: Duration = Duration::from_millis(2);
const WRITES: usize = 1500;
const SNAPSHOT_BYTES: usize = 40 << 20;

type Write = Box<dyn FnMut(&[u8])>;

fn ours(path: &Path) -> Write {
    let witness = tempfile::tempdir_in("/dev/shm").unwrap();
    let [disk, volatile] = [path, witness.path()].map(|path| RealDisk::new(path).unwrap());
    let (mut log, _) = Log::open(disk, volatile, Life::default(), LogOptions::default()).unwrap();
    log.trust().unwrap();
    Box::new(move |bytes| {
        log.append(Record::Block(Block { id: BlockId::default(), bytes: bytes.to_vec().into() }));
        log.sync().unwrap();
    })
}

/// The best that recycling segments could do: a sync never has a new length to record.
fn recycled(path: &Path) -> Write {
    const BYTES: usize = 16 << 20;
    let file = RealDisk::new(path).unwrap().create("log").unwrap();
    (0..BYTES).step_by(4096).for_each(|at| file.write_at(at as u64, &[1; 4096]).unwrap());
    file.sync().unwrap();
    let mut offset = 0;
    Box::new(move |bytes| {
        file.write_at(offset as u64, bytes).unwrap();
        file.sync().unwrap();
        offset = (offset + bytes.len()) % (BYTES - bytes.len());
    })
}

fn raft_engine(path: &Path) -> Write {
    let mut config = raft_engine::Config { dir: path.display().to_string(), ..Default::default() };
    config.batch_compression_threshold = raft_engine::ReadableSize(0);
    let (engine, mut key) = (raft_engine::Engine::open(config).unwrap(), 0u64);
    Box::new(move |bytes| {
        let mut batch = raft_engine::LogBatch::default();
        key += 1;
        batch.put(1, key.to_be_bytes().into(), bytes.into()).unwrap();
        engine.write(&mut batch, true).unwrap();
    })
}

fn okaywal(path: &Path) -> Write {
    let config = okaywal::Configuration::default_for(path).preallocate_bytes(16 << 20);
    let log = config.checkpoint_after_bytes(15 << 20).open(okaywal::LogVoid).unwrap();
    Box::new(move |bytes| {
        let mut entry = log.begin_entry().unwrap();
        entry.write_chunk(bytes).unwrap();
        entry.commit().unwrap();
    })
}

fn snapshot(path: &Path, slice_bytes: usize, bytes_per_second: f64) {
    let file = RealDisk::new(path).unwrap().create("snapshot").unwrap();
    let slice = vec![7; slice_bytes];
    for offset in (0..SNAPSHOT_BYTES).step_by(slice_bytes) {
        let due = Instant::now() + Duration::from_secs_f64(slice_bytes as f64 / bytes_per_second);
        file.write_at(offset as u64, &slice).unwrap();
        file.sync().unwrap();
        thread::sleep(due.saturating_duration_since(Instant::now()));
    }
}

fn measure(name: &str, open: fn(&Path) -> Write, bytes: usize, pace: Option<(usize, f64)>) {
    let start = std::sync::Barrier::new(REPLICAS);
    let replica = || {
        let directory = tempfile::tempdir_in(".").unwrap();
        let (mut write, block) = (open(directory.path()), vec![5; bytes]);
        start.wait();
        thread::scope(|scope| {
            if let Some((slice_bytes, rate)) = pace {
                let path = directory.path();
                scope.spawn(move || snapshot(path, slice_bytes, rate));
            }
            // Timed from when each was due, with group commit, as blocks are.
            let (began, mut waits) = (Instant::now(), Vec::new());
            while waits.len() < WRITES {
                let due = |nth: usize| began + INTERVAL * nth as u32;
                thread::sleep(due(waits.len()).saturating_duration_since(Instant::now()));
                let now = Instant::now();
                let group = (waits.len()..WRITES).take_while(|&nth| due(nth) <= now).count();
                write(&block.repeat(group));
                (0..group).for_each(|_| waits.push(due(waits.len()).elapsed()));
            }
            start.wait();
            waits
        })
    };
    let mut waits: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..REPLICAS).map(|_| scope.spawn(replica)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    waits.sort();
    let at = |share: f64| waits[(waits.len() as f64 * share) as usize].as_secs_f64() * 1e3;
    println!(
        "{name:28} {bytes:6} B  p50 {:6.2}  p99 {:6.2}  p99.9 {:6.2} ms",
        at(0.5),
        at(0.99),
        at(0.999)
    );
}

fn main() {
    const MIB: f64 = (1 << 20) as f64;
    if env::args().nth(1).as_deref() == Some("pacing") {
        measure("no snapshot", ours, 3500, None);
        measure("one sync, unpaced", ours, 3500, Some((SNAPSHOT_BYTES, f64::MAX)));
        measure("256 KiB syncs, unpaced", ours, 3500, Some((256 << 10, f64::MAX)));
        measure("4 MiB syncs, 16 MiB/s", ours, 3500, Some((4 << 20, 16.0 * MIB)));
        measure("256 KiB syncs, 64 MiB/s", ours, 3500, Some((256 << 10, 64.0 * MIB)));
        measure("256 KiB syncs, 16 MiB/s", ours, 3500, Some((256 << 10, 16.0 * MIB)));
    } else {
        for bytes in [3500, 40_000] {
            measure("ours", ours, bytes, None);
            measure("a recycled file", recycled, bytes, None);
            measure("raft-engine", raft_engine, bytes, None);
            measure("okaywal", okaywal, bytes, None);
        }
    }
}
