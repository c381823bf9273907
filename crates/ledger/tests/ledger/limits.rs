//! Each member's limits are its own.

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Options};
use kestrel_model::{block, key};
use kestrel_types::{
    AccountId, Admin, Amount, Batch, ClientId, Currency, Effect, Height, Hold, HoldId, KeyId,
    LimitsChange, MemberId, Operation, Outcome, Request, Seq, TimelineId, Timestamp, Transfer,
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
        Batch {
            client,
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![request],
            annex: Default::default(),
        }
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

/// Executes batches of one client that may have two ranges, and gives a letter for each effect of the
/// last: `R` for recorded, `D` for duplicate and `O` for over bound.
fn effects_at_the_limit(batches: &[&[u64]]) -> String {
    let (mut ledger, member) = (ledger(), MemberId(1));
    let batch = |member, requests| Batch {
        client: ClientId { member, number: 7 },
        key: KeyId(0),
        timeline: TimelineId::FIRST,
        requests,
        annex: Default::default(),
    };
    let change = LimitsChange { ranges_max: Some(2), ..LimitsChange::default() };
    let limit = Operation::Admin(Admin::SetLimits { member, change }.into());
    let limit = batch(MemberId::OPERATOR, vec![Request { seq: Seq(1), operation: limit }]);
    let request = |seq: &u64| Request { seq: Seq(*seq), operation: Operation::Release(HoldId(1)) };
    let own = batches.iter().map(|seqs| batch(member, seqs.iter().map(request).collect()));
    let all = Vec::from_iter([limit].into_iter().chain(own));
    let executed = ledger.execute(&[block(Height(1), Timestamp(0), &all)]);
    let letter = |effect: &Effect| match effect {
        Effect::Recorded(_) => 'R',
        Effect::Duplicate => 'D',
        Effect::OverBound => 'O',
        other => panic!("{other:?}"),
    };
    let effects = &executed[0].effects;
    effects[effects.len() - batches[batches.len() - 1].len()..].iter().map(letter).collect()
}

/// What is over bound is sent again, so whatever its batch recorded after it would have overtaken it.
#[test]
fn a_batch_at_the_limit_on_ranges_is_never_decided_out_of_order() {
    for (batch, expected) in [
        (&[5, 9][..], "OO"),
        (&[15, 11], "OO"),
        (&[11, 15, 12, 10, 19], "ROODO"),
        // These reach a number that is used, so together they need no range of their own.
        (&[7, 8, 9], "RRR"),
        (&[18, 19, 20, 21], "RRDR"),
        (&[6, 7, 9], "OOO"),
        (&[u64::MAX, 0], "OO"),
    ] {
        assert_eq!(effects_at_the_limit(&[&[10, 20], batch]), expected, "{batch:?}");
    }
    assert_eq!(effects_at_the_limit(&[&[10, 20, 30], &[11]]), "R", "the next batch is not held up");
}

/// The test above demands the opposite of this very batch, so the two cannot both pass.
#[test]
#[should_panic(expected = "A6: a number next to a used one is stopped")]
fn a_number_next_to_a_used_one_is_never_stopped() {
    let effects = effects_at_the_limit(&[&[10, 20], &[15, 11]]);
    assert!(effects.ends_with('R'), "A6: a number next to a used one is stopped: {effects}");
}
