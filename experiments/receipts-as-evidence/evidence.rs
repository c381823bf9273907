//! Times what a return would cost if its evidence were its payment's receipt. Copy it to `crates/ledger/examples`.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::block;
use kestrel_types::*;
use rustix::time::{ClockId, clock_gettime};

/// The least CPU time of five runs, in microseconds for each of `count`.
fn timed(count: usize, mut work: impl FnMut(usize)) -> f64 {
    let now = || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let run = |_| {
        let began = now();
        (0..count).for_each(&mut work);
        (now() - began).as_secs_f64() * 1e6 / count as f64
    };
    (0..5).map(run).fold(f64::MAX, f64::min)
}

fn main() {
    let signers = Vec::from_iter((0..7).map(|id| SigningKey::from_bytes(&[id; 32])));
    let roster = Roster::founding(signers.iter().map(SigningKey::verifying_key));
    let keys = ClusterKeys::new(ClusterId::default(), roster);
    println!("block  execute   tree   path  certificate  bytes");
    for size in [100, 1000, 4000] {
        let (owner, currency, balance) = (MemberId::OPERATOR, Currency::EUR, Amount(1 << 40));
        let account = |id| GenesisAccount { id: AccountId(id), owner, currency, balance };
        let member =
            GenesisMember { id: owner, name: "".into(), keys: vec![(KeyId(0), Digest::default())] };
        let genesis = Genesis {
            members: vec![member],
            accounts: (1..=10_000).map(account).collect(),
            ..Genesis::default()
        };
        let mut ledger = Ledger::genesis(genesis, Options::default()).unwrap();
        let request = |nth: u64| {
            let transfer = Transfer::new(AccountId(1 + nth), AccountId(5000 + nth), Amount(5));
            let id = PaymentId::from_name(&nth.to_string());
            Request { seq: Seq(0), operation: Operation::Transfer(transfer).with_id(id) }
        };
        let batch = |first| Batch {
            client: ClientId { member: owner, number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: (first..first + 100).map(request).collect(),
            annex: Annex::default(),
        };
        let blocks =
            [block(Height(1), Timestamp(1), &Vec::from_iter((0..size).step_by(100).map(batch)))];
        let execute = timed(20, |_| {
            ledger.execute(&blocks);
            ledger.rollback(Height(0));
        });
        let executed = ledger.execute(&blocks).remove(0);
        let (header, claim) = (executed.header, Claim::of(&executed.header));
        let signed =
            (0..4).map(|id| (ReplicaId(id), claim.sign(header.cluster, &signers[id as usize])));
        let certificate = Certificate { claim, signatures: signed.collect() };
        let finality = Finality { header, descendants: Vec::new(), certificate };
        let tree = timed(20, |_| _ = std::hint::black_box(ReceiptTree::of(&executed)));
        let receipt = Receipt::build(&executed, 7, finality.clone()).unwrap();
        assert!(receipt.verify(&keys).is_ok());
        // A wrong root ends the check before the certificate.
        let mut uncertified = receipt.clone();
        uncertified.finality.header.requests_root = Digest::default();
        let path =
            timed(1000, |_| assert!(std::hint::black_box(&uncertified).verify(&keys).is_err()));
        let certificate = timed(200, |_| assert!(finality.verify(&keys).is_ok()));
        let bytes = codec::encode(&receipt).len();
        println!(
            "{size:>5} {:>8.2} {tree:>6.0} {path:>6.2} {certificate:>12.0} {bytes:>6}",
            execute / size as f64
        );
    }
}
