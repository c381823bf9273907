//! Times what signatures add to a batch, for a client, a gateway and a replica, and counts its bytes.
//!
//!     cargo run --release --example signatures

use std::time::{Duration, Instant};

use kestrel_ed25519::{Rule, Signed, Verifier};
use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{block, key, signing_key};
use kestrel_types::{
    AccountId, Amount, Annex, Batch, ClientId, ClusterId, Currency, Effect, Expiry, Height, KeyId,
    MemberId, MemberKey, Operation, Outcome, Request, Role, Seq, TimelineId, Timestamp, Transfer,
};

const MEMBERS: u64 = 2000;
const ROUNDS: usize = 60;
const EXPIRES: Expiry = Expiry(1_800_000_000);

fn main() {
    let cluster = ClusterId::default();
    let signing = Vec::from_iter((0..MEMBERS).map(|id| signing_key(MemberId(id), 1)));
    let bearer = Vec::from_iter((0..MEMBERS).map(|id| key(MemberId(id), KeyId(0))));
    let mut ledger = genesis(signing.iter().chain(&bearer));
    println!(
        "For each batch, the best of {ROUNDS} rounds on one thread. Each batch has another key."
    );
    println!("batches  transfers  client_us  gateway_us  replica_us  bytes");
    for (count, transfers) in [(1, 1), (16, 1), (64, 1), (184, 1), (320, 3), (1284, 3), (4, 1024)] {
        let batches = |keys: &[MemberKey]| {
            let sign = |key: &MemberKey| key.signed(batch(key, transfers), cluster, EXPIRES);
            Vec::from_iter(keys[1..=count].iter().map(sign))
        };
        let client = best(|| drop(batches(&signing))) - best(|| drop(batches(&bearer)));
        let signed = batches(&signing);
        let gateway = best(|| {
            for (batch, key) in signed.iter().zip(&signing[1..]) {
                let message = batch.signed_message(cluster, key.hash(), EXPIRES);
                let (key, signed) = key.public_key().zip(batch.annex.signature.as_ref()).unwrap();
                let signed =
                    Signed { key: &key.0.0, message: &message, signature: &signed.signature };
                assert_eq!(Verifier::shared().verify(Rule::Strict, &[signed]), [true]);
            }
        });
        let [with, without] = [signed, batches(&bearer)].map(|batches| {
            let blocks = [block(Height(1), Timestamp(1), &batches)];
            let time = best(|| {
                let effects = &ledger.execute(&blocks)[0].effects;
                assert!(effects.iter().all(|it| *it == Effect::Recorded(Outcome::Settled)));
                ledger.rollback(Height(0));
            });
            (time, blocks[0].bytes.len())
        });
        let [client, gateway, replica] =
            [client, gateway, with.0 - without.0].map(|it| it / count as f64);
        let bytes = (with.1 - without.1) / count;
        println!("{count:>7}{transfers:>11}{client:>11.1}{gateway:>12.1}{replica:>12.1}{bytes:>7}");
    }
}

/// In microseconds.
#[expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]
fn best(mut work: impl FnMut()) -> f64 {
    let round = |_| {
        let begun = Instant::now();
        work();
        begun.elapsed()
    };
    (0..ROUNDS).map(round).min().as_ref().map_or(0.0, Duration::as_secs_f64) * 1e6
}

fn batch(key: &MemberKey, transfers: u64) -> Batch {
    let member = key.identity.member;
    let plain = Transfer::new(AccountId(member.0 + 1), AccountId(1), Amount(1));
    let transfer = Transfer { reference: Some("r".repeat(32).into()), ..plain };
    let request = |seq| Request { seq: Seq(seq), operation: Operation::Transfer(transfer.clone()) };
    Batch {
        client: ClientId { member, number: 1 },
        key: key.identity.key,
        timeline: TimelineId::FIRST,
        requests: (1..=transfers).map(request).collect(),
        annex: Annex::default(),
    }
}

fn genesis<'a>(keys: impl Iterator<Item = &'a MemberKey>) -> Ledger {
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: Vec::new() };
    let account = |id| GenesisAccount {
        id: AccountId(id + 1),
        owner: MemberId(id),
        currency: Currency::EUR,
        balance: Amount(10_000),
    };
    let genesis = Genesis {
        members: (0..MEMBERS).map(member).collect(),
        credentials: keys.map(|key| (key.identity, key.credential(Role::Full))).collect(),
        accounts: (0..MEMBERS).map(account).collect(),
        ..Genesis::default()
    };
    Ledger::genesis(genesis, Options::default()).unwrap()
}
