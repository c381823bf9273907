//! Times what closing a business day, and a page of each listing, take of the execution thread.
//!
//! `cargo run --release --example close -- MEMBERS ACCOUNTS`

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::Instant;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, OfferScan, Options};
use kestrel_model::block;
use kestrel_types::*;

/// As many blocks as are speculative on the reference network.
const SPECULATIVE: u64 = 30;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = std::hint::black_box(work());
    print!("{what} {:.2?}  ", start.elapsed());
    result
}

fn execute(ledger: &mut Ledger, requests: impl IntoIterator<Item = (u64, u64, Operation)>) {
    let batches = requests.into_iter().map(|(member, seq, operation)| Batch {
        client: ClientId { member: MemberId(member), number: 0 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq: Seq(seq), operation }],
        annex: Default::default(),
    });
    ledger.execute(&[block(ledger.tip().height.next(), Timestamp(0), &Vec::from_iter(batches))]);
}

/// The members' accounts alternate, which is the worst case for listing them.
fn genesis(members: u64, accounts: u64) -> Genesis {
    let keys = vec![(KeyId(0), Digest::default())];
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: MemberId((id - 1) % members + 1),
        currency: Currency::EUR,
        balance: Amount(1 << 30),
    };
    Genesis {
        time: Timestamp(1 << 50),
        members: (0..=members).map(member).collect(),
        accounts: (1..=accounts).map(account).collect(),
        ..Genesis::default()
    }
}

fn main() {
    let argument = |nth, default| {
        std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"))
    };
    let (members, accounts) = (argument(1, 10_000), argument(2, 3_000_000));
    let mut ledger =
        Ledger::genesis(genesis(members, accounts), Options::default()).expect("it is sound");
    let transfer =
        |id| Transfer::new(AccountId(id), AccountId(id % members + 1), Amount(1000 * id));
    for day in 1..=3 {
        for part in 1..=SPECULATIVE {
            let payers = (part..=members).step_by(SPECULATIVE as usize);
            let offer = |id| Operation::offer(PaymentId([day; 16]), transfer(id), 1000);
            execute(
                &mut ledger,
                payers.flat_map(|id| {
                    [(id, day.into(), Operation::Transfer(transfer(id))), (id, 0, offer(id))]
                }),
            );
        }
        let (state, member) = (ledger.final_state(), MemberId(1));
        timed("members", || state.members_after(None).map(|it| Vec::from_iter(it.take(256))));
        timed("accounts", || {
            state.accounts_of(member, None).map(|it| Vec::from_iter(it.take(4096)))
        });
        timed("offers", || OfferScan::new(member, None, 4096).step(&state, 8192));
        drop(state);
        let close = Operation::Admin(Admin::CloseDay { date: BusinessDate(day.into()) }.into());
        timed("close", || execute(&mut ledger, [(0, day.into(), close)]));
        ledger.finalize(ledger.tip().height);
        assert_eq!(ledger.final_state().globals().last_close.number, u64::from(day));
        println!();
    }
}
