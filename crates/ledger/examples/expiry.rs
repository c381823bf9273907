//! Times the blocks after one member has timed half a million holds to expire at once.

#![expect(clippy::disallowed_methods, reason = "the clock times the ledger, and decides nothing")]

use std::time::Instant;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits, Options};
use kestrel_model::{block, key};
use kestrel_types::*;

const ACCOUNTS: u64 = 3_000_000;
const HOLDS: u32 = 1 << 19;
const MEMBER: MemberId = MemberId(1);

fn main() {
    let member = |id| GenesisMember {
        id,
        name: "".into(),
        keys: vec![(KeyId(0), key(id, KeyId(0)).hash())],
    };
    let (owner, currency, balance) = (MEMBER, Currency::EUR, Amount(100));
    let account = |id| GenesisAccount { id: AccountId(id), owner, currency, balance };
    let genesis = Genesis {
        members: [MemberId::OPERATOR, MEMBER].map(member).into(),
        accounts: (1..=ACCOUNTS).map(account).collect(),
        limits: Limits {
            member: MemberLimits { holds_max: HOLDS, ..MemberLimits::default() },
            ..Limits::default()
        },
        ..Genesis::default()
    };
    let mut ledger = Ledger::genesis(genesis, Options { threads: 1 }).expect("it is sound");
    let scattered = |nth: u64| nth.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hold = |nth| {
        let transfer =
            Transfer::new(AccountId(2 + scattered(nth) % (ACCOUNTS - 1)), AccountId(1), Amount(1));
        let hold = Hold { id: HoldId(scattered(nth)), transfer, lifetime_ms: 1 };
        Request { seq: Seq(nth), operation: Operation::Hold(hold.into()) }
    };
    let holds: Vec<_> = (0..HOLDS.into()).map(hold).collect();
    for requests in holds.chunks(1024) {
        let client = ClientId { member: MEMBER, number: 0 };
        settle(
            &mut ledger,
            0,
            &[Batch {
                client,
                key: KeyId(0),
                timeline: TimelineId::FIRST,
                requests: requests.into(),
                annex: Default::default(),
            }],
        );
    }

    let timed_block = || {
        let holds = ledger.final_state().member(MEMBER)?.holds;
        let start = Instant::now();
        settle(&mut ledger, 1000, &[]);
        (holds > 0).then(|| start.elapsed())
    };
    let mut times: Vec<_> = std::iter::from_fn(timed_block).collect();
    times.sort();
    let (blocks, median, longest) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
    println!("{} holds, {blocks} blocks: median {median:?}, longest {longest:?}", holds.len());
}

fn settle(ledger: &mut Ledger, elapsed_us: u64, batches: &[Batch]) {
    let height = ledger.tip().height.next();
    ledger.execute(&[block(height, BlockTime { time: Timestamp(0), elapsed_us }, batches)]);
    ledger.finalize(height);
}
