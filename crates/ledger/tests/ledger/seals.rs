//! When seals begin and end, and that they hold whatever happens meanwhile.

use std::collections::BTreeSet;

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Model, block};
use kestrel_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{SMALL, balances::genesis, chunks, extend, query, restore, start};

/// Three chunks of accounts, whose sweep has a thread and is allowed 8 ms.
const ACCOUNTS: u64 = 40_000;

/// A block that comes so much later than the last, issues money into so many accounts, and may ask for
/// a seal.
fn next(ledger: &Ledger, elapsed_ms: u64, issues: u64, at_least: Option<u64>) -> Block {
    let height = ledger.tip().height.next();
    let issue = |nth| {
        let account = AccountId(1 + (height.0 + nth * 397) % ACCOUNTS);
        let operation = Operation::Admin(Admin::Issue { account, amount: Amount(1) }.into());
        Request { seq: Seq(nth), operation }
    };
    let issues = Batch {
        client: ClientId { member: MemberId::OPERATOR, number: height.0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: (0..issues).map(issue).collect(),
        annex: Annex::default(),
    };
    let seal = at_least.map(|height| query(Query::Seal { at_least: Height(height) }));
    let times = BlockTime { time: Timestamp(0), elapsed_us: elapsed_ms * 1000 };
    block(height, times, &Vec::from_iter(seal.into_iter().chain([issues])))
}

/// Makes a block final, and returns the heights of the complete and of the pending seal.
fn settle(ledger: &mut Ledger, block: &Block) -> (Option<u64>, Option<u64>) {
    ledger.execute(std::slice::from_ref(block));
    ledger.finalize(block.id.height);
    let Globals { seal, sealing, .. } = ledger.final_state().globals();
    (seal.map(|it| it.height.0), sealing.map(|it| it.height.0))
}

#[test]
fn a_query_begins_one_seal_which_ends_when_its_time_is_up() {
    let mut ledger = Ledger::genesis(genesis(3, ACCOUNTS), Options::default()).unwrap();
    for (what, elapsed_ms, at_least, expected) in [
        ("a height that is yet to come", 0, Some(2), (None, None)),
        ("the first", 0, Some(2), (None, Some(2))),
        ("one at a time", 7, Some(3), (None, Some(2))),
        ("its time is up", 1, Some(2), (Some(2), None)),
        ("the last is new enough", 9, Some(1), (Some(2), None)),
        ("it is not", 0, Some(3), (Some(2), Some(6))),
        ("one ends and one begins", 8, Some(7), (Some(6), Some(7))),
    ] {
        let block = next(&ledger, elapsed_ms, 0, at_least);
        assert_eq!(settle(&mut ledger, &block), expected, "{what}");
    }
}

#[test]
fn the_schedule_waits_for_a_minute_and_as_many_requests_as_rows_or_else_for_an_hour() {
    let mut ledger = Ledger::genesis(genesis(3, 100), Options::default()).unwrap();
    for (what, elapsed_ms, requests, expected) in [
        ("too soon", 59_999, 200, (None, None)),
        ("a minute", 1, 0, (None, Some(2))),
        ("too few requests", 60_000, 100, (Some(2), None)),
        ("enough", 0, 100, (Some(2), Some(4))),
        ("under an hour", 3_599_999, 0, (Some(4), None)),
        ("an hour", 1, 0, (Some(4), Some(6))),
    ] {
        let block = next(&ledger, elapsed_ms, requests, None);
        assert_eq!(settle(&mut ledger, &block), expected, "{what}");
    }
}

/// No block becomes final, as when a new leader has inherited them all.
#[test]
fn a_seal_ends_without_finality_and_whatever_is_undone_during_its_sweep() {
    for (threads, kept) in [(1, 0), (3, 0), (1, 1), (3, 2)] {
        let mut model = Model::new(&genesis(3, ACCOUNTS));
        let mut ledger = Ledger::genesis(genesis(3, ACCOUNTS), Options { threads }).unwrap();
        for height in 1..=3 {
            let executed = ledger.execute(&[next(&ledger, 2 * kept, 50, Some(1))]);
            if height <= kept {
                model.check(&executed[0]);
            }
        }
        ledger.rollback(Height(kept));
        for _ in 0..4 {
            model.check(&ledger.execute(&[next(&ledger, 3, 30, Some(1))])[0]);
        }
        assert_eq!(model.globals.seal.map(|seal| seal.height), Some(Height(1)));
    }
}

/// The plain ledger is given only the blocks that become final, and loads its state afresh now and then.
#[test]
fn sweeps_that_race_rollbacks_give_the_seals_of_a_ledger_that_undoes_nothing() {
    let [mut ledger, mut plain] =
        [3, 1].map(|threads| Ledger::genesis(genesis(3, ACCOUNTS), Options { threads }).unwrap());
    let (mut random, mut speculative) = (StdRng::seed_from_u64(0), Vec::new());
    let mut seals = BTreeSet::new();
    for _ in 0..1000 {
        for _ in 0..random.random_range(1..4) {
            let at_least = Some(ledger.tip().height.0);
            let block = next(&ledger, random.random_range(0..6), 100, at_least);
            speculative.extend(ledger.execute(&[block]));
        }
        let count = random.random_range(0..=speculative.len());
        let height = Height(ledger.final_header().height.0 + count as u64);
        if random.random() {
            speculative.truncate(count);
            ledger.rollback(height);
            continue;
        }
        ledger.finalize(height);
        seals.extend(speculative.drain(..count).map(|it| settle(&mut plain, &it.block).0));
        assert_eq!(ledger.final_header(), plain.final_header());
        if random.random_bool(0.1) {
            plain = restore(&ledger.checkpoint(), 1);
        }
    }
    assert!(seals.len() > 100);
}

#[test]
fn a_checkpoint_at_any_height_goes_on_to_the_seal_that_its_chunks_give() {
    let mut ledger = Ledger::genesis(genesis(3, ACCOUNTS), Options { threads: 2 }).unwrap();
    let (mut blocks, mut checkpoints) = (Vec::new(), Vec::new());
    for _ in 0..5 {
        blocks.push(next(&ledger, 3, 100, Some(1)));
        settle(&mut ledger, &blocks[blocks.len() - 1]);
        checkpoints.push(ledger.checkpoint());
    }
    assert_eq!(ledger.checkpoints(), 5, "a sweep is no checkpoint");
    for (nth, checkpoint) in checkpoints.iter().enumerate() {
        let mut copy = restore(checkpoint, 1);
        copy.execute(&blocks[nth + 1..]);
        assert_eq!(copy.tip(), ledger.tip());
    }

    let proof = ledger.final_state().globals_proof();
    assert_eq!(proof.verify(checkpoints[0].header()), None);
    let seal = proof.verify(&ledger.tip()).unwrap().seal.unwrap();
    assert_eq!(restore(&checkpoints[0], 2).compute_seal(), seal);
    let manifest = checkpoints[0].manifest();
    let check = |(index, chunk): (_, &Vec<u8>)| manifest.check_chunk(index, chunk);
    let hashes = |of| chunks(of).iter().enumerate().map(check).collect::<Option<Vec<_>>>();
    assert_eq!(manifest.seal(&hashes(&checkpoints[0]).unwrap()), seal.digest);
    assert_eq!(hashes(&checkpoints[1]), None);
}

#[test]
fn the_seal_of_the_final_state_is_computed_from_beneath_speculation() {
    let (mut traffic, mut ledger, mut model) = start(5, SMALL, 2);
    for executed in extend(&mut traffic, &mut ledger, 60) {
        assert_eq!(ledger.compute_seal().digest, model.seal());
        model.check(&executed);
        ledger.finalize(executed.header.height);
    }
    assert!(model.globals.seal.is_some());
}
