//! The ledger, through its public interface.

mod against_model;
mod approvals;
mod balances;
mod busy_blocks;
mod checkpoints;
mod days;
mod details;
mod directory;
mod epochs;
mod explorer;
mod file_clients;
mod genesis;
mod limits;
mod offers;
mod payment_ids;
mod privacy;
mod proofs;
mod redo;
mod returns;
mod rollback;
mod rules;
mod seals;
mod settlement;
mod signatures;
mod streaming;
mod timelines;
mod versions;

use std::sync::Arc;

use kestrel_ledger::{Checkpoint, Ledger, Options, Restore};
use kestrel_model::{Model, Shape, Traffic, block};
use kestrel_types::{
    AccountId, BalanceProof, Batch, Block, Executed, Height, MemberId, Query, RulesVersion,
    TimelineId, Timestamp,
};

/// So few accounts that nearly every request depends on the last.
const SMALL: Shape = Shape { accounts: 14, batches_max: 8, others_share: 0.4 };

/// Blocks large enough for every stage to be shared among threads.
const LARGE: Shape = Shape { accounts: 5000, batches_max: 4000, others_share: 0.05 };

fn start(seed: u64, shape: Shape, threads: usize) -> (Traffic, Ledger, Model) {
    start_under(RulesVersion::NEWEST, seed, shape, threads)
}

fn start_under(
    rules: RulesVersion,
    seed: u64,
    shape: Shape,
    threads: usize,
) -> (Traffic, Ledger, Model) {
    let mut traffic = Traffic::new(seed, shape);
    traffic.set_rules(rules);
    let genesis = traffic.genesis();
    let mut model = Model::new(&genesis);
    (model.header.rules, model.header.next_rules) = (rules, rules);
    let ledger = Ledger::genesis_under(rules, genesis, Options { threads }).unwrap();
    assert_eq!(ledger.tip(), model.header);
    (traffic, ledger, model)
}

fn next_blocks(traffic: &mut Traffic, ledger: &Ledger, count: u64) -> Vec<Block> {
    (1..=count).map(|nth| traffic.block(Height(ledger.tip().height.0 + nth))).collect()
}

fn extend(traffic: &mut Traffic, ledger: &mut Ledger, count: u64) -> Vec<Arc<Executed>> {
    ledger.execute(&next_blocks(traffic, ledger, count))
}

fn chunks(checkpoint: &Checkpoint) -> Vec<Vec<u8>> {
    (0..checkpoint.manifest().chunks()).map(|index| checkpoint.chunk(index)).collect()
}

fn begin_restore(checkpoint: &Checkpoint, threads: usize) -> Restore {
    Restore::new(*checkpoint.header(), checkpoint.manifest().clone(), Options { threads }).unwrap()
}

/// Restores the chunks last to first.
fn restore(checkpoint: &Checkpoint, threads: usize) -> Ledger {
    let mut restore = begin_restore(checkpoint, threads);
    for (index, chunk) in chunks(checkpoint).iter().enumerate().rev() {
        restore.add(index, chunk).unwrap();
    }
    restore.finish().unwrap()
}

fn query(query: Query) -> Batch {
    Batch::querying(MemberId::OPERATOR, TimelineId::FIRST, query)
}

/// Proves accounts in a block of their own, which becomes final.
fn prove<const N: usize>(ledger: &mut Ledger, accounts: [u64; N]) -> [BalanceProof; N] {
    let (height, accounts) = (ledger.tip().height.next(), accounts.map(AccountId));
    ledger.execute(&[block(height, Timestamp(0), &accounts.map(Query::Balance).map(query))]);
    ledger.finalize(height);
    let proven = accounts.map(|id| ledger.final_state().proven_balance(id).unwrap());
    proven.map(|proven| proven.with(proofs::certify(ledger.tip())))
}
