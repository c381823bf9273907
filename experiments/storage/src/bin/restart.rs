//! What a snapshot and a restart cost, with the longest log that the schedule allows at peak.
//!
//!     cargo run --release --bin restart -- ACCOUNTS BLOCKS THREADS...

use std::{env, sync::Arc, time::Instant};

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits};
use kestrel_node::{Options, boot, load_snapshot, save_snapshot};
use kestrel_replica::{Clock, Config, Tuning};
use kestrel_store::{Disk, File, Life, Log, LogOptions, RealDisk};
use kestrel_types::*;
use rand::RngExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBERS: u64 = 900;
const BLOCK_TRANSFERS: u64 = 120;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what:32} {:6.2} s", began.elapsed().as_secs_f64());
    result
}

fn genesis(accounts: u64) -> Ledger {
    let member = |id: u64| GenesisMember {
        id: MemberId(id),
        name: "Bank".into(),
        keys: vec![(KeyId(0), Digest([1; 32]))],
    };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: MemberId(id % MEMBERS + 1),
        currency: Currency::EUR,
        balance: Amount(1_000_000),
    };
    let genesis = Genesis {
        cluster: ClusterId::default(),
        secret: [0; 32],
        time: Timestamp(0),
        limits: Limits::default(),
        members: (0..=MEMBERS).map(member).collect(),
        accounts: (1..=accounts).map(account).collect(),
    };
    Ledger::genesis(genesis, kestrel_ledger::Options { threads: 8 }).unwrap()
}

/// Transfers between accounts drawn log-uniformly, which is close to Zipf.
fn block(height: u64, accounts: u64, seqs: &mut [u64]) -> Block {
    let (mut rng, mut bytes) = (rand::rng(), Vec::new());
    for _ in 0..BLOCK_TRANSFERS {
        let [from, to] = [(); 2].map(|()| AccountId((accounts as f64).powf(rng.random()) as u64));
        let member = from.0 % MEMBERS + 1;
        seqs[member as usize] += 1;
        let operation = Operation::Transfer(Transfer::new(from, to, Amount(1)));
        let requests = vec![Request { seq: Seq(seqs[member as usize]), operation }];
        let client = ClientId { member: MemberId(member), number: 0 };
        codec::encode_into(&Batch { client, key: KeyId(0), requests }, &mut bytes);
    }
    let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: height };
    let parcel = Parcel { ticket, bytes: bytes.into() };
    let id = BlockId { term: Term(1), height: Height(height) };
    Block { id, bytes: Block::pack(Timestamp(height * 2000), &[0; 32], &[parcel]) }
}

fn main() {
    let numbers: Vec<u64> = env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [accounts, blocks, threads @ ..] = &numbers[..] else {
        panic!("ACCOUNTS BLOCKS THREADS...")
    };
    let directory = tempfile::tempdir_in(".").unwrap();
    let [disk, witness] =
        ["data", "witness"].map(|it| RealDisk::new(directory.path().join(it)).unwrap());
    let mut ledger = genesis(*accounts);
    timed("save", || save_snapshot(&disk, "genesis", &ledger.checkpoint(), None).unwrap());
    println!("{} bytes", disk.open("genesis").unwrap().size().unwrap());

    let opened = Log::open(disk.clone(), witness.clone(), Life::default(), LogOptions::default());
    let (mut log, mut seqs) = (opened.unwrap().0, [0; MEMBERS as usize + 1]);
    log.append(Record::Restart(ledger.final_header().id()));
    for height in 1..=*blocks {
        let block = block(height, *accounts, &mut seqs);
        let header = ledger.execute(std::slice::from_ref(&block))[0].header;
        ledger.finalize(header.height);
        let signatures = vec![(ReplicaId(0), Signature::from_bytes(&[0; 64])); 4];
        log.append(Record::Block(block));
        log.append(Record::Header(header));
        log.append(Record::Certificate(Certificate { claim: Claim::of(&header), signatures }));
        if height % 100 == 0 {
            log.sync().unwrap();
        }
    }
    log.trust().unwrap();
    drop(ledger);

    // The first boot also writes the whole history; the others find it there, as a restart does.
    for &threads in threads {
        let ledger = kestrel_ledger::Options { threads: threads as usize };
        let load =
            || timed("  of which the snapshot", || Ok(load_snapshot(&disk, "genesis", ledger)?.0));
        let config = Config {
            id: ReplicaId(0),
            incarnation: Incarnation(threads),
            entropy: [0; 32],
            rules_max: Default::default(),
            signer: Box::new(|_| unreachable!()),
            verifier: Arc::new(ClusterKeys {
                cluster: ClusterId::default(),
                keys: vec![VerifyingKey::default(); 7],
            }),
            tuning: Tuning::default(),
        };
        let options = Options { ledger, ..Options::default() };
        let run = || boot(config, options, disk.clone(), witness.clone(), load, Clock::default());
        timed(&format!("boot on {threads} threads"), run).unwrap();
    }
}
