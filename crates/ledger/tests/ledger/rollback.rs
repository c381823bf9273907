//! A ledger that rolled back cannot be told from one that never saw those blocks.

use kestrel_model::Shape;
use kestrel_types::{Block, BlockId, Height, Term};

use crate::{chunks, extend, start};

const SHAPE: Shape = Shape { accounts: 400, batches_max: 40, others_share: 0.2 };

/// A new leader drops `depth` blocks, then orders two in three of them again, last first.
fn survives_a_leader_change(depth: u64) {
    let (mut traffic, mut speculator, _) = start(depth, SHAPE, 2);
    let (_, mut bystander, _) = start(depth, SHAPE, 1);
    let common = extend(&mut traffic, &mut speculator, 20);
    bystander.execute(&common.iter().map(|executed| executed.block.clone()).collect::<Vec<_>>());
    speculator.finalize(Height(10));

    let dropped = extend(&mut traffic, &mut speculator, depth);
    assert_ne!(speculator.tip().state, bystander.tip().state);
    speculator.rollback(Height(20));
    assert_eq!(speculator.tip(), bystander.tip());

    let resent = dropped.iter().rev().filter(|executed| executed.header.height.0 % 3 != 0);
    for (executed, height) in resent.zip((21..).map(Height)) {
        let bytes = executed.block.bytes.clone();
        let block = [Block { id: BlockId { term: Term(2), height }, bytes }];
        assert!(speculator.execute(&block) == bystander.execute(&block));
    }
    let [speculator, bystander] = [speculator, bystander].map(|mut ledger| {
        ledger.finalize(ledger.tip().height);
        chunks(&ledger.checkpoint())
    });
    assert!(speculator == bystander);
}

#[test]
fn thirty_blocks() {
    survives_a_leader_change(30);
}

#[test]
fn a_hundred_blocks() {
    survives_a_leader_change(100);
}

#[test]
fn a_thousand_blocks() {
    survives_a_leader_change(1000);
}

#[test]
#[should_panic(expected = "a final block is never undone")]
fn a_final_block_stays() {
    let (mut traffic, mut ledger, _) = start(0, SHAPE, 1);
    extend(&mut traffic, &mut ledger, 2);
    ledger.finalize(Height(2));
    ledger.rollback(Height(1));
}
