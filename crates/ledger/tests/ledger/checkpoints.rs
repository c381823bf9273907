//! Checkpoints hold still, and restoring takes nothing on trust.

use std::sync::mpsc;

use kestrel_ledger::{Checkpoint, Lookahead, Manifest, Options, Restore, RestoreError};
use kestrel_model::Shape;
use kestrel_types::{AccountId, ClusterId, Digest, Height, RulesSet, codec};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{SMALL, begin_restore, chunks, extend, next_blocks, restore, start};

/// Three chunks of accounts, the last one short.
const WIDE: Shape = Shape { accounts: 40_000, batches_max: 300, others_share: 0.1 };

#[test]
fn chunks_that_are_encoded_on_several_threads_come_in_order_and_are_the_same() {
    let (mut traffic, mut ledger, _) = start(1, WIDE, 4);
    extend(&mut traffic, &mut ledger, 2);
    ledger.finalize(Height(1));
    let checkpoint = ledger.checkpoint();
    let whole = (0..checkpoint.manifest().chunks()).map(|index| (index, None));
    assert!(checkpoint.encode_many(whole) == chunks(&checkpoint));
}

#[test]
fn a_checkpoint_can_be_read_while_blocks_come_and_go() {
    let (mut traffic, mut ledger, _) = start(1, WIDE, 2);
    let mut still = restore(&ledger.checkpoint(), 1);
    let blocks = next_blocks(&mut traffic, &ledger, 9);
    ledger.execute(&blocks);
    still.execute(&blocks[..4]);
    ledger.finalize(Height(4));
    still.finalize(Height(4));
    assert!(ledger.final_state().accounts(5).eq(still.final_state().accounts(0).skip(5)));
    let (checkpoint, expected) = (ledger.checkpoint(), chunks(&still.checkpoint()));

    std::thread::scope(|scope| {
        scope.spawn(|| (0..20).for_each(|_| assert!(chunks(&checkpoint) == expected)));
        for _ in 0..30 {
            extend(&mut traffic, &mut ledger, 5);
            ledger.rollback(Height(ledger.tip().height.0 - 2));
            ledger.finalize(Height(ledger.tip().height.0 - 2));
        }
    });
    drop(ledger);
    assert!(restore(&checkpoint, 4).execute(&blocks[4..]) == still.execute(&blocks[4..]));
}

#[test]
fn releasing_the_chunks_that_were_read_leaves_the_others_and_any_clone_as_they_were() {
    let (mut traffic, mut ledger, _) = start(5, WIDE, 1);
    let (mut alone, mut shared) = (ledger.checkpoint(), ledger.checkpoint());
    let (clone, expected) = (shared.clone(), chunks(&alone));
    for (index, chunk) in expected.iter().enumerate() {
        extend(&mut traffic, &mut ledger, 3);
        assert!(alone.chunk(index) == *chunk);
        alone.release(index + 1);
        shared.release(index + 1);
    }
    assert!(chunks(&clone) == expected);
}

#[test]
fn a_wrong_chunk_is_refused_and_can_be_replaced() {
    let (mut traffic, mut ledger, _) = start(2, WIDE, 1);
    let stale = chunks(&ledger.checkpoint());
    extend(&mut traffic, &mut ledger, 5);
    ledger.finalize(Height(5));
    let checkpoint = ledger.checkpoint();
    let chunks = chunks(&checkpoint);

    let mut restore = begin_restore(&checkpoint, 2);
    for wrong in [&stale[1], &chunks[0], &chunks[2], &vec![], &[&chunks[1][..], &[0]].concat()] {
        assert_eq!(restore.add(1, wrong), Err(RestoreError::Chunk(1)));
    }
    assert_eq!(restore.add(chunks.len(), &[]), Err(RestoreError::Chunk(chunks.len())));
    assert!(restore.missing().eq(0..chunks.len()));
    let mut all: Vec<_> = chunks.iter().map(Vec::as_slice).collect();
    all[1] = &stale[1];
    assert_eq!(restore.add_many(0..all.len(), |at| all.get(at)), Err(RestoreError::Chunk(1)));
    assert!(restore.missing().eq([1]));
    (all[0], all[1], all[2]) = (&[], &chunks[1], &stale[2]);
    restore.add_many(0..all.len(), |at| all.get(at)).unwrap();
    restore.add(1, &stale[1]).unwrap();

    let blocks = next_blocks(&mut traffic, &ledger, 3);
    assert!(restore.finish().unwrap().execute(&blocks) == ledger.execute(&blocks));
    assert_eq!(begin_restore(&checkpoint, 1).finish().err(), Some(RestoreError::Missing(0)));
}

/// As a replica does: each checkpoint is deltas on the last but one, and is read only after more
/// blocks have come and gone.
#[test]
fn an_earlier_chunk_and_its_deltas_make_the_present_chunk() {
    let nearly_one_chunk = Shape { accounts: 16_370, ..WIDE };
    let mut is_renumbered = false;
    for (seed, shape) in (0..40).map(|seed| (seed, if seed < 4 { nearly_one_chunk } else { SMALL }))
    {
        let (mut traffic, mut ledger, _) = start(seed, shape, 1);
        let mut saved: Vec<(Height, Manifest, Vec<Vec<u8>>)> = Vec::new();
        for round in 0..25 {
            let checkpoint = ledger.checkpoint();
            extend(&mut traffic, &mut ledger, 3 + round % 3);
            ledger.rollback(Height(ledger.tip().height.0 - round % 2));
            ledger.finalize(Height(ledger.tip().height.0 - 1));

            let (mut chunks, mut restore) = (chunks(&checkpoint), begin_restore(&checkpoint, 1));
            for (index, chunk) in chunks.iter_mut().enumerate() {
                if let Some((since, manifest, earlier)) = saved.iter().nth_back(1)
                    && let Some(delta) = checkpoint.delta(index, *since, manifest)
                {
                    let earlier = &earlier[delta.earlier_index()];
                    is_renumbered |= delta.earlier_index() != index && index > 1;
                    *chunk = [earlier.clone(), checkpoint.encode_delta(delta)].concat();
                }
                assert_eq!(restore.add(index, chunk), Ok(()), "seed {seed}, round {round}");
            }
            saved.push((checkpoint.header().height, checkpoint.manifest().clone(), chunks));
        }
        let (since, manifest, _) = &saved[0];
        assert!(ledger.checkpoint().delta(0, *since, manifest).is_none(), "that is forgotten");
    }
    assert!(is_renumbered);
}

#[test]
fn no_flipped_bit_gets_through() {
    let (mut traffic, mut ledger, _) = start(3, SMALL, 1);
    while ledger.checkpoint().manifest().chunks() < 7 {
        extend(&mut traffic, &mut ledger, 10);
        ledger.finalize(ledger.tip().height);
    }
    let checkpoint = ledger.checkpoint();
    let flips = |bytes: Vec<u8>| {
        (0..8 * bytes.len()).map(move |bit| {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            flipped
        })
    };
    for bytes in flips(codec::encode(checkpoint.manifest())) {
        let Ok(manifest) = codec::decode::<Manifest>(&bytes) else { continue };
        let restore = Restore::new(*checkpoint.header(), manifest, Options::default());
        assert_eq!(restore.err(), Some(RestoreError::Manifest));
    }
    let mut restore = begin_restore(&checkpoint, 1);
    for (index, chunk) in chunks(&checkpoint).into_iter().enumerate() {
        flips(chunk).for_each(|bytes| assert!(restore.add(index, &bytes).is_err()));
    }
}

#[test]
fn a_new_cluster_starts_from_the_final_state_alone() {
    let (mut traffic, mut old, _) = start(4, SMALL, 1);
    let executed = extend(&mut traffic, &mut old, 12);
    old.finalize(Height(10));
    let last = *old.final_header();

    let cluster = ClusterId(Digest([9; 32]));
    let mut new = restore(&old.refound(cluster).checkpoint(), 1);
    assert_eq!((new.tip().height, new.tip().state), (Height(11), last.state));
    assert_eq!((new.tip().cluster, new.tip().parent), (cluster, last.hash()));
    // The ledger remembers the height of each payment id, and the block will have two heights.
    let body = &executed[10].body;
    let (mut batches, time) = (
        body.batches.clone(),
        kestrel_types::BlockTime { time: body.time, elapsed_us: body.elapsed_us },
    );
    batches.retain(|batch| batch.requests.iter().all(|it| it.operation.payment_id().is_none()));
    let block = |height| kestrel_model::block(Height(height), time, &batches);
    assert_eq!(new.execute(&[block(12)])[0].header.cluster, cluster);
    let mut unbroken = start(4, SMALL, 1).1;
    unbroken.execute(&Vec::from_iter(
        executed[..10].iter().map(|it| it.block.clone()).chain([block(11)]),
    ));
    // The block's height differs, and with it only the blinds of its proofs and any seal that it begins.
    let [again, expected] = [new, unbroken].map(|mut ledger| {
        ledger.finalize(ledger.tip().height);
        let mut proof = ledger.final_state().globals_proof();
        (proof.globals.sealing.take().map(|pending| pending.due), proof.globals, proof.tables)
    });
    assert_eq!(again, expected);
}

/// As a replica does, but with no pause: one thread reads each checkpoint as deltas, and releases
/// its chunks, while blocks stream through the stages, are undone, redone, made final and proved.
#[test]
fn every_checkpoint_that_is_read_beside_a_stream_matches_its_header() {
    for seed in 0..6 {
        let shape = [SMALL, Shape { accounts: 16_370, ..WIDE }, crate::LARGE][seed as usize % 3];
        let (mut traffic, mut ledger, _) = start(seed, shape, 2 + seed as usize % 4);
        let (mut plain, mut rng) = (start(seed, shape, 1).1, StdRng::seed_from_u64(seed));
        std::thread::scope(|scope| {
            let (sender, checkpoints) = mpsc::channel();
            let reader = scope.spawn(move || read_as_deltas(checkpoints));
            for _ in 0..60 {
                let blocks = next_blocks(&mut traffic, &plain, rng.random_range(1..=4));
                let executed = plain.execute(&blocks);
                let is_redone = ledger.tip() == *ledger.final_header() && rng.random_bool(0.5);
                if ledger.checkpoints() == 0 {
                    sender.send(ledger.checkpoint()).unwrap();
                }
                if is_redone {
                    let states = Vec::from_iter(executed.iter().map(|it| it.header.state));
                    ledger.redo(&blocks, &states[..states.len() - 1], RulesSet::KNOWN).unwrap();
                    plain.finalize(plain.tip().height);
                    continue;
                }
                let upcoming = Lookahead::default();
                blocks.iter().for_each(|block| upcoming.announce(block));
                for block in blocks {
                    ledger.apply(block, &upcoming, RulesSet::KNOWN, |_, _| ()).unwrap();
                }
                let height = rng.random_range(plain.final_header().height.0..=plain.tip().height.0);
                let is_undone = rng.random_bool(0.3);
                let proofs = [&mut ledger, &mut plain].map(|it| {
                    if is_undone {
                        it.rollback(Height(height))
                    } else {
                        it.finalize(Height(height))
                    }
                    it.final_state().proven_balance(AccountId(1))
                });
                assert!(proofs[0] == proofs[1], "seed {seed}");
            }
            drop(sender);
            assert!(reader.join().is_ok(), "seed {seed}");
        });
        assert_eq!(ledger.tip(), plain.tip(), "seed {seed}");
    }
}

/// Reads each chunk many times, so that some read falls between any two steps of a block.
fn read_as_deltas(checkpoints: mpsc::Receiver<Checkpoint>) {
    let mut saved: Vec<(Height, Manifest, Vec<Vec<u8>>)> = Vec::new();
    for mut checkpoint in checkpoints {
        let (mut restore, mut whole) = (begin_restore(&checkpoint, 1), Vec::new());
        for index in 0..checkpoint.manifest().chunks() {
            let chunk = checkpoint.chunk(index);
            (0..20).for_each(|_| assert!(checkpoint.chunk(index) == chunk));
            let layered = saved.iter().nth_back(1).and_then(|(since, manifest, earlier)| {
                let delta = checkpoint.delta(index, *since, manifest)?;
                let earlier = earlier[delta.earlier_index()].clone();
                Some([earlier, checkpoint.encode_delta(delta)].concat())
            });
            restore.add(index, layered.as_ref().unwrap_or(&chunk)).unwrap();
            checkpoint.release(index + 1);
            whole.push(chunk);
        }
        restore.finish().unwrap();
        saved.push((checkpoint.header().height, checkpoint.manifest().clone(), whole));
    }
}
