//! Blocks may be undone, made final and read beneath at any moment, whichever stage they have reached.

use std::{sync::mpsc, thread, time::Duration};

use kestrel_ledger::Lookahead;
use kestrel_model::Shape;
use kestrel_types::{AccountId, Block, Height, RulesSet};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{LARGE, chunks, next_blocks, start};

/// Some blocks are small enough to stay on the caller's thread, and most are not.
const MIXED: Shape = Shape { accounts: 3000, batches_max: 600, others_share: 0.05 };

#[test]
fn a_stream_gives_what_one_block_at_a_time_does() {
    for seed in 0..12 {
        let (mut traffic, mut stream, _) = start(seed, MIXED, 2 + seed as usize % 4);
        let (mut plain, mut rng) = (start(seed, MIXED, 1).1, StdRng::seed_from_u64(seed));
        let ((sender, reported), mut expected) = (mpsc::channel(), Vec::new());
        let upcoming = Lookahead::default();
        for _ in 0..30 {
            let heights = (plain.tip().height.0 + 1..).take(rng.random_range(1..=5));
            let blocks = Vec::from_iter(heights.map(|height| traffic.block(Height(height))));
            expected.extend(plain.execute(&blocks));
            // Some are never announced, and some give way to another of the same id.
            for block in &blocks {
                match rng.random_range(0..6) {
                    0 => {}
                    1 => upcoming.announce(&Block { id: block.id, ..blocks[0].clone() }),
                    _ => upcoming.announce(block),
                }
            }
            for block in blocks {
                let sender = sender.clone();
                let report = move |executed, _| sender.send(executed).unwrap();
                stream.apply(block, &upcoming, RulesSet::KNOWN, report).unwrap();
            }

            let speculative = plain.final_header().height.0..=plain.tip().height.0;
            let (height, action) = (Height(rng.random_range(speculative)), rng.random_range(0..4));
            let seen = [&mut stream, &mut plain].map(|ledger| {
                match action {
                    0 => ledger.rollback(height),
                    1 => (0..=height.0).for_each(|height| ledger.finalize(Height(height))),
                    2 => return (chunks(&ledger.checkpoint()), None),
                    _ => {}
                }
                (Vec::new(), ledger.final_state().proven_balance(AccountId(1)))
            });
            assert!(seen[0] == seen[1], "seed {seed}");
        }
        assert_eq!(stream.tip(), plain.tip(), "seed {seed}");
        assert!(reported.try_iter().eq(expected), "seed {seed}");
    }
}

#[test]
fn a_block_becomes_final_while_the_thread_that_reported_it_is_held_up() {
    let (mut traffic, mut ledger, _) = start(1, LARGE, 2);
    let (blocks, upcoming) = (next_blocks(&mut traffic, &ledger, 4), Lookahead::default());
    blocks.iter().for_each(|block| upcoming.announce(block));
    let ((sender, reported), (release, held)) = (mpsc::channel(), mpsc::channel());
    let report = move |_, _| {
        sender.send(thread::current().id()).unwrap();
        held.recv_timeout(Duration::from_secs(60)).expect("the applying thread went on");
    };
    ledger.apply(blocks[0].clone(), &upcoming, RulesSet::KNOWN, report).unwrap();
    assert_ne!(reported.recv().unwrap(), thread::current().id());
    ledger.finalize(Height(1));
    release.send(()).unwrap();
}
