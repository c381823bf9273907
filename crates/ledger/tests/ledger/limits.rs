//! Each member's limits are its own.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{block, key};
use kestrel_types::{
    AccountId, Amount, Batch, ClientId, Currency, Effect, Hold, HoldId, KeyId, MemberId, Operation,
    Outcome, Request, Seq, Timestamp, Transfer,
};

const MEMBERS: u64 = 4;

/// Each member owns the account of its own number.
fn ledger() -> Ledger {
    let member = |id| GenesisMember {
        id,
        name: "".into(),
        keys: vec![(KeyId(0), key(id, KeyId(0)).hash())],
    };
    let account = |id| GenesisAccount {
        id: AccountId(id),
        owner: MemberId(id),
        currency: Currency::EUR,
        balance: Amount(1 << 40),
    };
    let genesis = Genesis {
        members: (0..=MEMBERS).map(MemberId).map(member).collect(),
        accounts: (1..=MEMBERS).map(account).collect(),
        ..Genesis::default()
    };
    Ledger::genesis(genesis, Options::default()).unwrap()
}

/// Sends the member's `nth` request for rising `nth`, and says how many settled before one did not.
fn fill(ledger: &mut Ledger, member: u64, request: fn(u64, Transfer) -> (u64, Request)) -> usize {
    let transfer = Transfer::new(AccountId(member), AccountId(member % MEMBERS + 1), Amount(1));
    let mut batches = (0..).map(|nth| {
        let (number, request) = request(nth, transfer.clone());
        let client = ClientId { member: MemberId(member), number };
        Batch { client, key: KeyId(0), requests: vec![request] }
    });
    let next_block = || {
        let (height, batches) = (ledger.tip().height.next(), batches.by_ref().take(1000));
        let executed = ledger.execute(&[block(height, Timestamp(0), &Vec::from_iter(batches))]);
        ledger.finalize(height);
        executed[0].effects.clone()
    };
    let effects = std::iter::repeat_with(next_block).flatten();
    effects.take_while(|effect| *effect == Effect::Recorded(Outcome::Settled)).count()
}

#[test]
fn members_that_take_all_that_they_can_leave_the_others_as_much() {
    let new_client =
        |nth, transfer| (nth, Request { seq: Seq(1), operation: Operation::Transfer(transfer) });
    let new_hold = |nth, transfer| {
        let hold = Hold { id: HoldId(nth), transfer, lifetime_ms: 1000 };
        (0, Request { seq: Seq(nth), operation: Operation::Hold(hold.into()) })
    };
    for request in [new_client, new_hold] {
        let mut ledger = ledger();
        let taken = Vec::from_iter((1..=MEMBERS).map(|member| fill(&mut ledger, member, request)));
        assert!(taken[0] > 0 && taken.iter().all(|count| *count == taken[0]), "{taken:?}");
    }
}
