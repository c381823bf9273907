//! How much memory the ledger touches for the first time in a step from 60,000 to 1,000,000/s.
//!
//!     cargo run --release --bin fresh
//!
//! Blocks stand for 2 ms each, and are speculative for 130 ms. A snapshot is read over 2.5 s.

use std::fs;

use kestrel_types::Height;
use storage_experiments::{MEMBERS, block_of, genesis};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u64 = 3_000_000;
const SPECULATIVE: u64 = 65;
const BLOCKS: usize = 1250;

fn resident_mb() -> u64 {
    let pages = fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}

fn main() {
    let (mut ledger, mut seqs) = (genesis(ACCOUNTS), [0; MEMBERS as usize + 1]);
    for (transfers, is_saving) in
        [(120, false), (120, true), (2000, false), (2000, true), (2000, true)]
    {
        let (mut checkpoint, mut saved) = (is_saving.then(|| ledger.checkpoint()), 0);
        for nth in 1..=BLOCKS {
            let height = ledger.tip().height.0 + 1;
            ledger.execute(&[block_of(transfers, height, ACCOUNTS, &mut seqs)]);
            ledger.finalize(Height(height.saturating_sub(SPECULATIVE)));
            while let Some(checkpoint) = &mut checkpoint
                && saved < checkpoint.manifest().chunks() * nth / BLOCKS
            {
                checkpoint.chunk(saved);
                saved += 1;
                checkpoint.release(saved);
            }
        }
        println!("{transfers:4} transfers a block, saving {is_saving:5}: {} MB", resident_mb());
    }
}
