//! Blocks that are large enough to be shared among threads, and in which payments meet.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{Model, block};
use kestrel_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::chunks;

const MEMBERS: u64 = 3;
const ACCOUNTS: u64 = 3000;
/// Under the trial rules the table holds 1,024 ids, so a block overwrites even some of its own.
const IDS: u64 = 2500;
const REQUESTS: usize = 4000;

fn owner(account: u64) -> MemberId {
    MemberId(account % MEMBERS)
}

fn genesis() -> Genesis {
    let keys = vec![(KeyId(0), Digest::default())];
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: owner(id),
        currency: Currency::EUR,
        balance: Amount(20),
    };
    let (members, accounts) = ((0..MEMBERS).map(member), (1..=ACCOUNTS).map(account));
    Genesis { members: members.collect(), accounts: accounts.collect(), ..Genesis::default() }
}

/// An id fixes its payer, which may be the operator, and its payee. Offers last for up to three blocks.
fn busy_block(random: &mut StdRng, height: Height) -> Block {
    let batches = Vec::from_iter((0..REQUESTS).map(|_| {
        let nth = random.random_range(0..IDS);
        let mut account_of =
            |nth| MEMBERS * random.random_range(1..ACCOUNTS / MEMBERS) + nth % MEMBERS;
        let (from, to) = (account_of(nth), account_of(nth / MEMBERS));
        let transfer =
            Transfer::new(AccountId(from), AccountId(to), Amount(random.random_range(2..15)));
        let id = PaymentId(u128::from(nth).to_le_bytes());
        let named =
            |operation| Operation::Identified(Identified { id, created_s: 0, operation }.into());
        let (member, operation) = match random.random_range(0..10) {
            0..3 => (owner(to), Operation::Accept { payer: owner(from), id }),
            3..6 => (owner(from), named(Operation::Transfer(transfer))),
            _ => (
                owner(from),
                named(Operation::Offer { transfer, lifetime_ms: random.random_range(1..4) }),
            ),
        };
        Batch {
            client: ClientId { member, number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(0), operation }],
            annex: Annex { absent_through: height, ..Annex::default() },
        }
    }));
    block(height, BlockTime { time: Timestamp(0), elapsed_us: 1000 }, &batches)
}

fn start(rules: RulesVersion, threads: usize) -> Ledger {
    Ledger::genesis_under(rules, genesis(), Options { threads }).unwrap()
}

#[test]
fn repeats_expiries_and_forgotten_ids_within_a_block_agree_with_the_model() {
    for rules in [RulesVersion::NEWEST, RulesVersion::TRIAL] {
        let (mut random, mut model) = (StdRng::seed_from_u64(1), Model::new(&genesis()));
        (model.header.rules, model.header.next_rules) = (rules, rules);
        let blocks = Vec::from_iter((1..=5).map(|height| busy_block(&mut random, Height(height))));
        let mut alone = start(rules, 1);
        let expected = alone.execute(&blocks[..2]);
        alone.finalize(Height(2));
        let pinned = chunks(&alone.checkpoint());
        let expected = [expected, alone.execute(&blocks[2..])].concat();
        expected.iter().for_each(|executed| model.check(executed));
        let events = || expected.iter().flat_map(|executed| &executed.events);
        for end in [OfferEnd::Accepted, OfferEnd::Expired] {
            assert!(
                events()
                    .any(|event| matches!(event.kind, EventKind::OfferEnded(_, it) if it == end))
            );
        }

        for threads in [2, 4] {
            let mut ledger = start(rules, threads);
            assert!(ledger.execute(&blocks[..2]) == expected[..2]);
            ledger.finalize(Height(2));
            let checkpoint = ledger.checkpoint();
            ledger.execute(&[3, 4].map(|height| busy_block(&mut random, Height(height))));
            ledger.rollback(Height(2));
            assert!(ledger.execute(&blocks[2..]) == expected[2..], "{threads} threads");
            assert!(chunks(&checkpoint) == pinned, "{threads} threads");

            // The tables take these blocks as one.
            let states = Vec::from_iter(expected[..4].iter().map(|executed| executed.header.state));
            let redone = start(rules, threads).redo(&blocks, &states, RulesSet::KNOWN);
            assert!(redone.unwrap() == expected, "{threads} threads, redone");
        }
    }
}
