//! Measures the memory that 900 members take once each has used up its default ranges and holds.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{block, key};
use kestrel_types::*;

const MEMBERS: u64 = 900;

fn main() {
    let member = |id| GenesisMember {
        id,
        name: "".into(),
        keys: vec![(KeyId(0), key(id, KeyId(0)).hash())],
    };
    let (currency, balance) = (Currency::EUR, Amount(1 << 20));
    let account = |id| GenesisAccount { id: AccountId(id), owner: MemberId(id), currency, balance };
    let genesis = Genesis {
        members: (0..=MEMBERS).map(MemberId).map(member).collect(),
        accounts: (1..=MEMBERS).map(account).collect(),
        ..Genesis::default()
    };
    let mut ledger = Ledger::genesis(genesis, Options::default()).expect("it is sound");
    let limits = MemberLimits::default();
    fill(&mut ledger, "ranges", limits.ranges_max, |_, nth| {
        (nth, 0, Operation::Release(HoldId(0)))
    });
    fill(&mut ledger, "holds", limits.holds_max, |member, nth| {
        let transfer = Transfer::new(AccountId(member), AccountId(0), Amount(1));
        let hold = Hold { id: HoldId(nth), transfer, lifetime_ms: 1000 };
        (0, nth + 1, Operation::Hold(hold.into()))
    });
}

/// Each member sends `count` requests. `request` gives the client, number and operation of each.
fn fill(
    ledger: &mut Ledger,
    what: &str,
    count: u32,
    request: fn(u64, u64) -> (u64, u64, Operation),
) {
    let before = resident_bytes();
    for nth in 0..count.into() {
        let batch = |member| {
            let (number, seq, operation) = request(member, nth);
            let requests = vec![Request { seq: Seq(seq), operation }];
            Batch {
                client: ClientId { member: MemberId(member), number },
                key: KeyId(0),
                timeline: TimelineId::FIRST,
                requests,
                annex: Default::default(),
            }
        };
        let (height, batches) =
            (ledger.tip().height.next(), Vec::from_iter((1..=MEMBERS).map(batch)));
        ledger.execute(&[block(height, Timestamp(0), &batches)]);
        ledger.finalize(height);
    }
    let (bytes, rows) = (resident_bytes() - before, MEMBERS * u64::from(count));
    println!("{rows} {what}: {} MiB, {} bytes each", bytes >> 20, bytes / rows);
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    1024 * kib.and_then(|kib| kib.parse::<u64>().ok()).expect("it gives the resident size")
}
