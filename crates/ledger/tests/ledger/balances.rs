//! Balance proofs, while accounts are opened and blocks are undone.

use std::time::Instant;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{Model, block};
use kestrel_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    proofs::{certify, cluster_keys},
    prove, query, restore,
};

const MEMBERS: u64 = 24;
const ACCOUNTS: u64 = 600;

/// The operator opens runs of accounts for one owner, and asks for proofs.
fn next_block(random: &mut StdRng, height: Height) -> Block {
    let mut commands = Vec::new();
    for _ in 0..random.random_range(0..4) {
        let owner = MemberId(random.random_range(0..MEMBERS));
        for _ in 0..[1, 1, 1, 3, 4, 17, 70][random.random_range(0..7)] {
            let account = AccountId(random.random_range(1..ACCOUNTS));
            commands.push(Admin::OpenAccount { account, owner, currency: Currency::EUR });
        }
    }
    for _ in 0..random.random_range(0..20) {
        let account = AccountId(random.random_range(1..ACCOUNTS));
        let issue = Admin::Issue { account, amount: Amount(1) };
        commands.push(if random.random() { issue } else { Admin::CloseAccount { account } });
    }
    let request = |(seq, it)| Request { seq: Seq(seq), operation: Operation::Admin(Box::new(it)) };
    let requests = Vec::from_iter((1..).zip(commands).map(request));
    let client = ClientId { member: MemberId::OPERATOR, number: height.0 };
    let batch = (!requests.is_empty()).then_some(Batch {
        client,
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    });
    let asked = (0..8).map(|_| query(Query::Balance(AccountId(random.random_range(1..ACCOUNTS)))));
    block(height, Timestamp(height.0), &Vec::from_iter(asked.chain(batch)))
}

pub(crate) fn genesis(members: u64, accounts: u64) -> Genesis {
    let keys = vec![(KeyId(0), Digest::default())];
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let (currency, balance) = (Currency::EUR, Amount(0));
    let owner = |id| MemberId(id % members);
    let account = |id| GenesisAccount { id: AccountId(id), owner: owner(id), currency, balance };
    let (members, accounts) = ((0..members).map(member), (1..=accounts).map(account));
    Genesis { members: members.collect(), accounts: accounts.collect(), ..Genesis::default() }
}

fn run(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let (genesis, threads) = (genesis(MEMBERS, seed % 6), 1 + seed as usize % 3);
    // The last final state, and then each speculative one.
    let mut models = vec![Model::new(&genesis)];
    let mut ledger = Ledger::genesis(genesis, Options { threads }).unwrap();
    let mut asked = std::collections::BTreeMap::new();
    for _ in 0..40 {
        let (tip, nth) = (ledger.tip().height, random.random_range(0..models.len()));
        match random.random_range(0..8) {
            0 | 1 => {
                models.truncate(nth + 1);
                ledger.rollback(models[nth].header.height);
            }
            2 => {
                models.drain(..nth);
                ledger.finalize(models[0].header.height);
            }
            3 => {
                models.truncate(1);
                asked.clear();
                ledger = restore(&ledger.checkpoint(), threads);
            }
            _ => {
                let heights = (1..random.random_range(2..5)).map(|nth| Height(tip.0 + nth));
                let blocks = Vec::from_iter(heights.map(|it| next_block(&mut random, it)));
                for executed in ledger.execute(&blocks) {
                    let mut model = models[models.len() - 1].clone();
                    model.check(&executed);
                    asked.insert(model.header.height, Vec::from_iter(executed.body.queries()));
                    models.push(model);
                }
            }
        }
        assert_eq!(ledger.tip(), models[models.len() - 1].header, "seed {seed}");
        let (finality, keys) = (certify(models[0].header), cluster_keys(&models[0].header));
        for query in asked.get(&finality.header.height).into_iter().flatten() {
            let Query::Balance(id) = *query else { unreachable!() };
            let proof = ledger.final_state().proven_balance(id).map(|it| it.with(finality.clone()));
            assert_eq!(proof.as_ref().map(|it| it.account), models[0].account(id), "seed {seed}");
            proof.inspect(|proof| assert_eq!(proof.verify(&keys), Ok(()), "seed {seed}"));
        }
    }
}

#[test]
fn proofs_are_the_same_after_a_rollback_and_after_a_restore() {
    (0..40).for_each(run);
}

/// Blocks wait while a proof is made. The quickest of many tries does not depend on the machine's load.
#[test]
#[expect(clippy::disallowed_methods, reason = "it measures time")]
fn a_proof_takes_about_as_long_among_ten_thousand_members_as_among_ten() {
    let [few, many] = [10, 10_000].map(|members| {
        let mut ledger = Ledger::genesis(genesis(members, 10_000), Options { threads: 1 }).unwrap();
        let times = (0..200).map(|_| {
            let began = Instant::now();
            prove(&mut ledger, [1]);
            began.elapsed()
        });
        times.min().unwrap()
    });
    assert!(many < 10 * few, "K4: a proof holds up blocks for {many:?}, and not {few:?}");
}

#[test]
fn only_the_newest_proofs_are_kept() {
    let mut ledger = Ledger::genesis(genesis(3, 40_000), Options::default()).unwrap();
    for height in 1..=40 {
        let ids = (height * 1000 - 999..=height * 1000).chain([7]);
        let queries = Vec::from_iter(ids.map(|id| query(Query::Balance(AccountId(id)))));
        ledger.execute(&[block(Height(height), Timestamp(0), &queries)]);
        ledger.finalize(Height(height));
    }
    let height = |id| ledger.final_state().proven_balance(AccountId(id)).map(|it| it.height.0);
    assert_eq!([1, 20_000, 30_000, 7].map(height), [None, None, Some(30), Some(40)]);
}
