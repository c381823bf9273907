//! Redoing final blocks with trusted digests gives what executing them gave, or shows that it did not.

use kestrel_model::Shape;
use kestrel_types::{Block, Digest, Executed, RulesSet};

use crate::{LARGE, SMALL, chunks, extend, start};

fn split(run: &[impl AsRef<Executed>]) -> (Vec<Block>, Vec<Digest>) {
    let parts = run.iter().map(|one| (one.as_ref().block.clone(), one.as_ref().header.state));
    let (blocks, mut states): (_, Vec<_>) = parts.unzip();
    states.pop();
    (blocks, states)
}

fn equals_executing(seed: u64, shape: Shape, threads: usize, lengths: &[u64]) {
    let (mut traffic, mut original, _) = start(seed, shape, 1);
    let (_, mut copy, _) = start(seed, shape, threads);
    let (checkpoint, at_genesis) = (copy.checkpoint(), chunks(&original.checkpoint()));
    for length in lengths {
        let run = extend(&mut traffic, &mut original, *length);
        original.finalize(original.tip().height);
        let (blocks, states) = split(&run);
        let redone = match seed % 2 {
            0 => copy.redo(&blocks, &states, RulesSet::KNOWN),
            _ => copy.redo_own(&blocks, (&states, original.final_header()), RulesSet::KNOWN),
        };
        assert!(redone.unwrap() == run, "seed {seed}");
        assert_eq!(copy.final_header(), original.final_header());
        assert!(chunks(&copy.checkpoint()) == chunks(&original.checkpoint()), "seed {seed}");
    }
    assert!(chunks(&checkpoint) == at_genesis, "seed {seed}");
    let (next, _) = split(&extend(&mut traffic, &mut original, 3));
    copy.execute(&next);
    assert_eq!(copy.tip(), original.tip());
}

#[test]
fn runs_of_any_length_equal_executing() {
    (0..200).for_each(|seed| equals_executing(seed, SMALL, 1, &[1, 2, 40, 7, 100]));
}

#[test]
fn runs_shared_among_threads_equal_executing() {
    equals_executing(0, LARGE, 3, &[6, 1, 3]);
    equals_executing(1, Shape { batches_max: 40, ..LARGE }, 8, &[500, 200]);
}

#[test]
fn any_wrong_digest_shows_in_the_last_header() {
    let (mut traffic, mut original, _) = start(0, SMALL, 1);
    let (blocks, states) = split(&extend(&mut traffic, &mut original, 10));
    for wrong in 0..states.len() {
        let (mut copy, mut states) = (start(0, SMALL, 1).1, states.clone());
        states[wrong].0[0] ^= 1;
        copy.redo(&blocks, &states, RulesSet::KNOWN).unwrap();
        assert_ne!(*copy.final_header(), original.tip());
    }
}

#[test]
fn a_run_that_misses_the_expected_header_is_undone_without_trace() {
    for seed in 0..100 {
        let (mut traffic, mut original, _) = start(seed, SMALL, 1);
        let mut copy = start(seed, SMALL, 1).1;
        for length in [1, 40, 100] {
            let run = extend(&mut traffic, &mut original, length);
            let (blocks, states) = split(&run);
            let redone = copy.redo_own(&blocks, (&states, &Default::default()), RulesSet::KNOWN);
            assert!(redone.unwrap() == run, "seed {seed}");
        }
    }
}
