//! Writes the same blocks and the same index keys to the history, to fjall and to redb.
//!
//! `cargo run --release -- [TRANSFERS] [TRANSFERS_PER_BLOCK]`. The figures are in
//! `journal/decisions/history.md`. Each store syncs once per 300,000 transfers, and no key carries a value.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use kestrel_lab::history::blocks::Blocks;
use kestrel_store::{History, HistoryOptions, RealDisk, history::StoredBlock};
use kestrel_types::{FinalBlock, codec};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSFERS_PER_SYNC: usize = 300_000;

trait Store {
    fn append(&mut self, block: &FinalBlock) -> Result<()>;
    fn sync(&mut self) -> Result<()>;
}

impl Store for History<RealDisk> {
    fn append(&mut self, block: &FinalBlock) -> Result<()> {
        History::append(self, block)?;
        Ok(self.seal_slice().map(drop)?)
    }

    fn sync(&mut self) -> Result<()> {
        Ok(History::sync(self)?)
    }
}

/// What the history indexes, each key ending in the block's height.
fn keys(block: &FinalBlock) -> Vec<Vec<u8>> {
    let executed = &*block.executed;
    let key = |kind: u8, words: &[u64]| {
        let mut key = Vec::with_capacity(33);
        key.push(kind);
        key.extend(words.iter().chain([&executed.header.height.0]).flat_map(|it| it.to_be_bytes()));
        key
    };
    let mut keys = Vec::new();
    for (client, request) in executed.body.requests() {
        keys.push(key(0, &[client.member.0, client.number, request.seq.0 / 8]));
        keys.push(key(1, &[client.member.0]));
    }
    for opening in &executed.openings {
        keys.extend([key(1, &[opening.owner.0]), key(2, &[opening.account.0])]);
    }
    keys.sort_unstable();
    keys.dedup();
    keys
}

struct Fjall {
    database: fjall::Database,
    blocks: fjall::Keyspace,
    index: fjall::Keyspace,
}

impl Fjall {
    fn open(dir: &Path) -> Result<Self> {
        let database = fjall::Database::builder(dir).open()?;
        let keyspace = |name| database.keyspace(name, fjall::KeyspaceCreateOptions::default);
        Ok(Self { blocks: keyspace("blocks")?, index: keyspace("index")?, database })
    }
}

impl Store for Fjall {
    fn append(&mut self, block: &FinalBlock) -> Result<()> {
        let (mut batch, height) = (self.database.batch(), block.executed.header.height);
        batch.insert(&self.blocks, height.0.to_be_bytes(), codec::encode(&StoredBlock::new(block)));
        keys(block).into_iter().for_each(|key| batch.insert(&self.index, key, []));
        Ok(batch.commit()?)
    }

    fn sync(&mut self) -> Result<()> {
        Ok(self.database.persist(fjall::PersistMode::SyncData)?)
    }
}

/// One transaction lasts from sync to sync, which is the cheapest way and more than readers allow.
struct Redb {
    transaction: Option<redb::WriteTransaction>,
    database: redb::Database,
}

impl Store for Redb {
    fn append(&mut self, block: &FinalBlock) -> Result<()> {
        const BLOCKS: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("blocks");
        const INDEX: redb::TableDefinition<&[u8], ()> = redb::TableDefinition::new("index");
        let transaction = match &mut self.transaction {
            Some(transaction) => transaction,
            none => none.insert(self.database.begin_write()?),
        };
        let bytes = codec::encode(&StoredBlock::new(block));
        transaction.open_table(BLOCKS)?.insert(block.executed.header.height.0, &bytes[..])?;
        let mut index = transaction.open_table(INDEX)?;
        Ok(keys(block).iter().try_for_each(|key| index.insert(&key[..], ()).map(drop))?)
    }

    fn sync(&mut self) -> Result<()> {
        Ok(self.transaction.take().map_or(Ok(()), redb::WriteTransaction::commit)?)
    }
}

fn time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("processor time is not negative")
}

fn size(path: &Path) -> Result<u64> {
    if path.is_file() {
        return Ok(path.metadata()?.len());
    }
    fs::read_dir(path)?.map(|entry| size(&entry?.path())).sum()
}

/// What this process has sent to the disk, as Linux counts it.
fn written() -> Result<u64> {
    let io = fs::read_to_string("/proc/self/io")?;
    Ok(io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap_or("0").parse()?)
}

fn measure<S: Store>(
    name: &str,
    (transfers, per_block): (usize, usize),
    open: impl FnOnce(&Path) -> Result<S>,
) -> Result<()> {
    let (dir, mut blocks) = (tempfile::tempdir()?, Blocks::new(per_block));
    let mut store = open(dir.path())?;
    let (start, written_before) = (time(ClockId::ProcessCPUTime), written()?);
    let (mut making, mut pause) = (Duration::ZERO, Duration::ZERO);
    for count in 1..=transfers / per_block {
        let before = time(ClockId::ThreadCPUTime);
        let block = blocks.cut();
        making += time(ClockId::ThreadCPUTime) - before;
        let begun = Instant::now();
        store.append(&block)?;
        if count % TRANSFERS_PER_SYNC.div_ceil(per_block) == 0 {
            store.sync()?;
        }
        pause = pause.max(begun.elapsed());
    }
    store.sync()?;
    drop(store);
    let spent = time(ClockId::ProcessCPUTime) - start - making;
    let each = |total: u64| total / transfers as u64;
    println!(
        "{name:8} a transfer: {:6} ns, {:4} bytes kept, {:5} bytes written; longest pause {} ms",
        each(spent.as_nanos() as u64),
        each(size(dir.path())?),
        each(written()? - written_before),
        pause.as_millis()
    );
    Ok(())
}

fn main() -> Result<()> {
    let argument = |nth, default| std::env::args().nth(nth).map_or(Ok(default), |it| it.parse());
    let load = (argument(1, 3_000_000)?, argument(2, 120)?);
    measure("history", load, |dir| {
        Ok(History::open(RealDisk::new(dir)?, HistoryOptions::default())?)
    })?;
    measure("fjall", load, Fjall::open)?;
    measure("redb", load, |dir| {
        Ok(Redb { transaction: None, database: redb::Database::create(dir.join("redb"))? })
    })
}
