//! Both executors give the model's outcomes and digest, on any number of threads.

use kestrel_executors::{Optimistic, Scheduler};
use kestrel_ledger::{Ledger, Options, rivals::Rival};
use kestrel_model::{Model, Shape, Traffic};
use kestrel_types::Height;
use proptest::prelude::*;

fn check(seed: u64, shape: Shape, blocks: u64, threads: &[usize]) {
    let mut traffic = Traffic::new(seed, shape);
    let genesis = traffic.genesis();
    let blocks: Vec<_> = (1..=blocks).map(|height| traffic.block(Height(height))).collect();
    let mut model = Model::new(&genesis);
    let expected: Vec<_> = blocks.iter().map(|block| model.execute(block)).collect();

    let rivals: [&dyn Rival; 2] = [&Optimistic::default(), &Scheduler::default()];
    for (rival, &threads) in
        rivals.into_iter().flat_map(|one| threads.iter().map(move |n| (one, n)))
    {
        let mut ledger = Ledger::genesis(genesis.clone(), Options { threads }).unwrap();
        for (executed, expected) in ledger.execute_with(&blocks, rival, 1).iter().zip(&expected) {
            assert_eq!(executed.effects, expected.effects);
            assert_eq!(executed.openings, expected.openings);
            assert_eq!(executed.header, expected.header);
        }
    }
}

proptest! {
    #[test]
    fn short_runs_between_changes_of_every_kind(seed: u64) {
        check(seed, Shape { accounts: 14, batches_max: 30, others_share: 0.1 }, 20, &[1]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 8, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn long_runs_on_many_threads(seed: u64, accounts in 20..2000u64) {
        check(seed, Shape { accounts, batches_max: 3000, others_share: 0.001 }, 4, &[1, 2, 3, 8]);
    }
}
