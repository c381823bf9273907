//! What a snapshot and a restart cost, with the longest log that the schedule allows at peak.
//!
//!     cargo run --release --bin restart -- ACCOUNTS BLOCKS THREADS...

use std::{env, sync::Arc};

use kestrel_node::{Options, boot, load_snapshot, save_snapshot};
use kestrel_replica::{Clock, Config, Tuning};
use kestrel_store::{Disk, File, Life, Log, LogOptions, RealDisk};
use kestrel_types::*;
use storage_experiments::{MEMBERS, block, genesis, timed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
            supported_rules: Default::default(),
            signer: Box::new(|_| unreachable!()),
            verifier: Arc::new(ClusterKeys {
                cluster: ClusterId::default(),
                keys: vec![VerifyingKey::default(); 7], timeline: None }),
            tuning: Tuning::default(),
        };
        let options = Options { ledger, ledger_at_boot: ledger, ..Options::default() };
        let run = || boot(config, options, disk.clone(), witness.clone(), load, Clock::default());
        timed(&format!("boot on {threads} threads"), run).unwrap();
    }
}
