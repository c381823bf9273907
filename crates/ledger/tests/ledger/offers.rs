//! Offers, and expiries in bulk. The model executes every block too.

use std::sync::Arc;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger};
use kestrel_model::{Model, block};
use kestrel_types::{OfferEnd::*, Refusal::*, *};

const FUNDS: i64 = 100_000;
const SETTLED: Effect = Effect::Recorded(Outcome::Settled);

/// Member `n` owns account `n`.
fn genesis(members: u64) -> Genesis {
    let keys = vec![(KeyId(0), Digest::default())];
    let member = |id| GenesisMember { id: MemberId(id), name: "".into(), keys: keys.clone() };
    let rows = String::from_iter((1..=members).map(|id| format!("{id},{id},{FUNDS}\n")));
    let accounts = GenesisAccount::from_csv(format!("account,member,balance\n{rows}").as_bytes());
    Genesis {
        members: (0..=members).map(member).collect(),
        accounts: accounts.unwrap(),
        ..Genesis::default()
    }
}

struct Banks {
    ledger: Ledger,
    model: Option<Model>,
    /// Each member's last number.
    numbers: Vec<u64>,
    /// That of the next blocks.
    date: Timestamp,
}

impl Banks {
    fn new() -> Self {
        Self::under(RulesVersion::NEWEST)
    }

    fn under(rules: RulesVersion) -> Self {
        let mut model = Model::new(&genesis(3));
        (model.header.rules, model.header.next_rules) = (rules, rules);
        let ledger = Ledger::genesis_under(rules, genesis(3), Default::default()).unwrap();
        Self { ledger, model: Some(model), numbers: vec![0; 4], date: Timestamp(0) }
    }

    fn without_model(members: u64) -> Self {
        Self {
            ledger: Ledger::genesis(genesis(members), Default::default()).unwrap(),
            model: None,
            numbers: vec![0; members as usize + 1],
            date: Timestamp(0),
        }
    }

    /// Executes one block, so long after the last.
    fn run(
        &mut self,
        after_ms: u64,
        sent: impl IntoIterator<Item = (u64, Operation)>,
    ) -> Arc<Executed> {
        let batches = Vec::from_iter(sent.into_iter().map(|(member, operation)| {
            let last = &mut self.numbers[member as usize];
            *last += 1;
            let seq = Seq(if operation.dedup() == Dedup::Number { *last } else { 0 });
            Batch {
                client: ClientId { member: MemberId(member), number: 0 },
                key: KeyId(0),
                timeline: TimelineId::FIRST,
                requests: vec![Request { seq, operation }],
                annex: Default::default(),
            }
        }));
        let (height, elapsed_us) = (self.ledger.tip().height.next(), after_ms * 1000);
        let times = BlockTime { time: self.date, elapsed_us };
        let executed = self.ledger.execute(&[block(height, times, &batches)]).remove(0);
        self.ledger.finalize(height);
        self.model.iter_mut().for_each(|model| model.check(&executed));
        executed
    }

    /// The effect of one request, and how it ended an offer, if it did.
    fn send(&mut self, member: u64, operation: Operation) -> (Effect, Option<OfferEnd>) {
        let executed = self.run(0, [(member, operation)]);
        (executed.effects[0], ends(&executed).first().map(|(_, end)| *end))
    }

    /// The balance of an account, less what it began with, and what it holds.
    fn account(&self, id: u64) -> (i64, u64) {
        let account = self.ledger.final_state().account(AccountId(id)).unwrap();
        (account.balance.0 - FUNDS, account.held.0)
    }
}

fn ends(executed: &Executed) -> Vec<(PaymentId, OfferEnd)> {
    let end = |event: &LedgerEvent| match event.kind {
        EventKind::OfferEnded(id, end) => Some((id, end)),
        _ => None,
    };
    executed.events.iter().filter_map(end).collect()
}

fn id(nth: usize) -> PaymentId {
    PaymentId((nth as u128).to_be_bytes())
}

/// From member 1 to member 2.
fn offer(nth: usize, amount: u64, lifetime_ms: u32) -> Operation {
    Operation::offer(
        id(nth),
        Transfer::new(AccountId(1), AccountId(2), Amount(amount)),
        lifetime_ms,
    )
}

fn accept(nth: usize) -> Operation {
    Operation::Accept { payer: MemberId(1), id: id(nth) }
}

fn admin(command: Admin) -> Operation {
    Operation::Admin(command.into())
}

fn refused(refusal: Refusal) -> Effect {
    Effect::Recorded(Outcome::Refused(refusal))
}

#[test]
fn an_offer_settles_only_before_its_deadline_however_little_time_has_elapsed() {
    const DEADLINE: u64 = 1_800_000_000_000_000;
    let until = |nth, deadline| {
        offer(nth, 5, 60_000).inner().clone().until(Timestamp(deadline)).with_id(id(nth))
    };
    let mut banks = Banks::new();
    banks.date = Timestamp(DEADLINE - 1);
    for (nth, deadline) in [(1, DEADLINE), (2, DEADLINE), (3, DEADLINE + 1), (4, u64::MAX)] {
        assert_eq!(banks.send(1, until(nth, deadline)).0, SETTLED);
    }
    assert_eq!(banks.send(2, accept(1)), (SETTLED, Some(Accepted)));

    banks.ledger = crate::restore(&banks.ledger.checkpoint(), 1);
    banks.date = Timestamp(DEADLINE);
    assert_eq!(banks.send(2, accept(2)), (refused(OfferExpired), Some(Expired)));
    for nth in [3, 4] {
        assert_eq!(banks.send(2, accept(nth)), (SETTLED, Some(Accepted)));
    }
    for (nth, deadline) in [(5, DEADLINE), (6, 0)] {
        assert_eq!(banks.send(1, until(nth, deadline)), (refused(OfferExpired), None));
    }
    assert_eq!(banks.account(1), (-15, 0));
    assert!(Banks::under(RulesVersion::V4).run(0, [(1, until(1, DEADLINE))]).effects.is_empty());
}

#[test]
fn a_repeated_answer_does_not_end_the_offer_that_has_moved_into_its_slot() {
    // One has the same id and payee, and the other the same payer and payee.
    let namesake =
        Operation::offer(id(1), Transfer::new(AccountId(3), AccountId(2), Amount(7)), 10);
    for other in [(3, namesake), (1, offer(2, 7, 10))] {
        let mut banks = Banks::new();
        banks.run(0, [(1, offer(1, 30, 10)), other]);
        let executed = banks.run(0, [(2, accept(1)), (2, accept(1))]);
        assert_eq!(executed.effects, [SETTLED, Effect::Duplicate]);
        assert_eq!(banks.account(2), (30, 0));
    }
}

#[test]
fn the_few_that_are_left_of_a_blocks_offers_expire() {
    let mut banks = Banks::new();
    banks.run(0, (1..=600).map(|nth| (1, offer(nth, 1, 10))));
    // Their list is closed up twice, with answers and moves after each time.
    let answered = (1..=600).map(|nth| nth * 7 % 601).filter(|nth| *nth != 300);
    banks.run(0, answered.map(|nth| (2, accept(nth))).chain([(1, offer(601, 1, 20))]));
    assert_eq!(ends(&banks.run(10, [])), [(id(300), Expired)]);
    assert_eq!(ends(&banks.run(10, [])), [(id(601), Expired)]);
}

#[test]
fn only_the_payees_first_answer_ends_an_offer() {
    let (mut banks, reason) = (Banks::new(), "AC04".parse().unwrap());
    let reject = |nth| Operation::Reject { payer: MemberId(1), id: id(nth), reason };
    banks.run(0, [(1, offer(1, 30, 10)), (1, offer(2, 40, 10))]);
    for stranger in [0, 1, 3] {
        assert_eq!(banks.send(stranger, accept(1)), (Effect::Duplicate, None));
        assert_eq!(banks.send(stranger, reject(1)), (Effect::Duplicate, None));
    }
    assert_eq!([1, 2].map(|id| banks.account(id)), [(0, 70), (0, 0)]);
    assert_eq!(banks.send(2, accept(1)), (SETTLED, Some(Accepted)));
    assert_eq!(banks.send(2, reject(2)), (SETTLED, Some(Rejected(reason))));
    for late in [accept(1), reject(1), accept(2), reject(2)] {
        assert_eq!(banks.send(2, late), (Effect::Duplicate, None));
    }
    assert_eq!(banks.send(1, offer(1, 30, 10)), (Effect::Duplicate, None));
    assert_eq!(banks.run(10, []).events, []);
    assert_eq!([1, 2].map(|id| banks.account(id)), [(-30, 0), (30, 0)]);
}

#[test]
fn an_offer_lasts_exactly_its_lifetime() {
    let mut banks = Banks::new();
    banks.run(5, [(1, offer(1, 30, 10)), (1, offer(2, 40, 10))]);
    assert_eq!(ends(&banks.run(9, [(2, accept(1))])), [(id(1), Accepted)]);
    assert_eq!(ends(&banks.run(1, [(2, accept(2))])), [(id(2), Expired)]);
    assert_eq!(banks.account(1), (-30, 0));
}

#[test]
fn an_offer_reserves_funds_and_cap_so_that_its_acceptance_needs_neither() {
    let mut banks = Banks::new();
    let cap = |cap| {
        admin(Admin::SetDebitCap {
            member: MemberId(1),
            currency: Currency::EUR,
            cap: Some(Amount(cap)),
        })
    };
    banks.run(0, [(0, cap(60_000)), (1, offer(1, 60_000, 10))]);
    assert_eq!(banks.send(1, offer(2, 40_001, 10)).0, refused(InsufficientFunds));
    assert_eq!(banks.send(1, offer(3, 1, 10)).0, refused(DebitCapExceeded));
    banks.send(0, cap(0));
    assert_eq!(banks.send(2, accept(1)), (SETTLED, Some(Accepted)));
}

#[test]
fn an_acceptance_that_cannot_be_paid_ends_the_offer_for_good() {
    for account in [1, 2].map(AccountId) {
        let (mut banks, freeze) =
            (Banks::new(), |frozen| admin(Admin::SetFrozen { account, frozen }));
        banks.run(0, [(1, offer(1, 30, 10)), (0, freeze(true))]);
        assert_eq!(banks.send(2, accept(1)), (refused(OfferCancelled), Some(Cancelled)));
        banks.send(0, freeze(false));
        assert_eq!(banks.send(2, accept(1)), (Effect::Duplicate, None));
        assert_eq!(banks.account(1), (0, 0));
    }
}

#[test]
fn a_mass_expiry_takes_several_blocks_and_no_overdue_offer_is_accepted() {
    let (mut banks, count) = (Banks::new(), BLOCK_OFFER_EXPIRIES_MAX + 10);
    banks.run(0, (1..=count).rev().map(|nth| (1, offer(nth, 1, 10))));
    let first = banks.run(10, [(2, accept(count))]);
    assert_eq!(first.effects, [refused(OfferExpired)]);
    assert_eq!((first.events.len(), banks.account(1)), (1 + BLOCK_OFFER_EXPIRIES_MAX, (0, 9)));
    let mut all = [ends(&first), ends(&banks.run(0, []))].concat();
    all.sort_by_key(|(id, _)| *id);
    assert!(all.into_iter().eq((1..=count).map(|nth| (id(nth), Expired))));
}

#[test]
fn from_rules_5_on_an_answer_does_not_wait_behind_a_mistimed_payment() {
    for (rules, answered) in [(RulesVersion::V4, Effect::Mistimed), (RulesVersion::V5, SETTLED)] {
        let mut banks = Banks::under(rules);
        banks.send(1, offer(1, 5, 1000));
        let pay = Operation::Transfer(Transfer::new(AccountId(2), AccountId(3), Amount(1)));
        let mistimed = Identified { id: id(7), created_s: u32::MAX, operation: pay.clone() };
        let operations = [Operation::Identified(mistimed.into()), accept(1), pay.with_id(id(8))];
        let batch = Batch {
            client: ClientId { member: MemberId(2), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: operations.map(|operation| Request { seq: Seq(0), operation }).into(),
            annex: Default::default(),
        };
        let executed = banks.ledger.execute(&[block(Height(2), Timestamp(0), &[batch])]).remove(0);
        banks.model.unwrap().check(&executed);
        assert_eq!(executed.effects, [Effect::Mistimed, answered, Effect::Mistimed]);
    }
}

fn offer_of(payer: u64, nth: usize, lifetime_ms: u32) -> (u64, Operation) {
    let transfer = Transfer::new(AccountId(payer), AccountId(payer % 3 + 1), Amount(1));
    (payer, Operation::offer(id(nth), transfer, lifetime_ms))
}

#[test]
fn payers_share_a_blocks_expiries_from_rules_5_on() {
    for (rules, left) in [(RulesVersion::V4, [904, 3000, 5]), (RulesVersion::V5, [2955, 954, 0])] {
        let mut banks = Banks::under(rules);
        banks.run(0, (1..=2500).rev().map(|nth| offer_of(1, nth, 5)));
        banks.run(0, (2501..=5000).map(|nth| offer_of(1, nth, 4 + nth as u32 % 3)));
        banks.run(0, (1..=3000).map(|nth| offer_of(2, nth, 7)));
        banks.run(0, (1..=5).map(|nth| offer_of(3, nth, 8)));
        assert_eq!(banks.run(10, []).events.len(), BLOCK_OFFER_EXPIRIES_MAX);
        assert_eq!([1, 2, 3].map(|id| banks.account(id).1), left);
        banks.run(0, []);
        assert_eq!([1, 2, 3].map(|id| banks.account(id).1), [0; 3]);
    }
}

#[test]
fn a_single_offer_expires_at_once_although_more_payers_wait_than_a_block_serves() {
    let last = BLOCK_OFFER_EXPIRIES_MAX as u64 + 100;
    let mut banks = Banks::without_model(last);
    banks.run(0, (4..last).flat_map(|payer| (1..=3).map(move |nth| offer_of(payer, nth, 1))));
    banks.run(0, [offer_of(last, 1, 2)]);
    assert_eq!(banks.run(2, []).events.len(), BLOCK_OFFER_EXPIRIES_MAX);
    assert_eq!(banks.account(last), (0, 0));
}

#[test]
fn many_members_whose_holds_expire_together_share_what_a_block_releases() {
    let (members, each) = (128, 200);
    let mut banks = Banks::without_model(members);
    let hold = |member, id| {
        let transfer = Transfer::new(AccountId(member), AccountId(999), Amount(1));
        (member, Operation::Hold(Hold { id: HoldId(id), transfer, lifetime_ms: 1 }.into()))
    };
    banks.run(0, (1..=members).flat_map(|member| (0..each).map(move |id| hold(member, id))));
    assert_eq!(banks.run(1, []).events.len(), BLOCK_HOLD_EXPIRIES_MAX);
    assert!((1..=members).all(|id| banks.account(id) == (0, each - 128)));
    assert_eq!(banks.run(0, []).events.len() as u64, members * (each - 128));
}

#[test]
fn a_scan_misses_no_offer_that_stays_open_while_others_end() {
    let mut banks = Banks::new();
    banks.run(0, (1..=100).map(|nth| (1, offer(nth, 1, 1000))));
    let (mut scan, mut ended) =
        (kestrel_ledger::OfferScan::new(MemberId(2), None, 1000), Vec::new());
    while scan.result().is_none() {
        scan.step(&banks.ledger.final_state(), 7);
        let ids = [1, 2, 3].map(|nth| id((ended.len() + nth) * 37 % 101));
        banks.run(0, ids.map(|id| (2, Operation::Accept { payer: MemberId(1), id })));
        ended.extend(ids);
    }
    let found = scan.result().unwrap().map(|it| it.id).filter(|id| !ended.contains(id));
    assert!(ended.len() > 30 && found.eq((1..=100).map(id).filter(|id| !ended.contains(id))));
}

#[test]
fn an_offer_is_cancelled_if_it_is_accepted_while_its_payer_is_suspended() {
    let suspend = |suspended| {
        let change = LimitsChange { suspended: Some(suspended), ..Default::default() };
        admin(Admin::SetLimits { member: MemberId(1), change })
    };
    let mut banks = Banks::new();
    banks.run(0, [(1, offer(1, 30, 10)), (1, offer(2, 40, 10)), (0, suspend(true))]);
    assert_eq!(banks.send(2, accept(1)), (refused(OfferCancelled), Some(Cancelled)));
    banks.run(0, [(0, suspend(false))]);
    assert_eq!(banks.send(2, accept(2)), (SETTLED, Some(Accepted)));
    assert_eq!([1, 2].map(|id| banks.account(id)), [(-40, 0), (40, 0)]);
}

#[test]
fn the_id_of_an_offer_past_retention_is_remembered_from_its_end() {
    let mut banks = Banks::new();
    let newest_id = |banks: &Banks| banks.ledger.final_state().globals().payment_ids.newest_height;
    banks.run(0, [(1, offer(1, 30, 10)), (1, offer(2, 30, 10))]);
    banks.run(
        0,
        [
            (1, offer(3, 30, 10)),
            (0, admin(Admin::SetFloor { height: Height(2), parent: Digest::default() })),
        ],
    );
    banks.run(0, [(2, accept(3))]);
    assert_eq!(newest_id(&banks), Height(2));
    banks.run(0, [(2, accept(1))]);
    assert_eq!(newest_id(&banks), Height(4));
    banks.run(10, []);
    assert_eq!(newest_id(&banks), Height(5));
    banks.ledger = crate::restore(&banks.ledger.checkpoint(), 1);
    assert_eq!(banks.send(1, offer(1, 30, 10)), (Effect::Duplicate, None));
}

#[test]
fn a_hold_that_the_operator_releases_cannot_be_paid_and_its_member_is_told() {
    let (mut banks, id) = (Banks::new(), HoldId(7));
    let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(5));
    let hold = Operation::Hold(Hold { id, lifetime_ms: 1000, transfer: transfer.clone() }.into());
    let release = admin(Admin::ReleaseHolds { member: MemberId(1), lasting_until: Timestamp(0) });
    let confirm = Operation::Confirm(Confirm { id, transfer }.into());
    let first = banks.run(0, [(1, hold), (0, release.clone()), (0, release), (1, confirm.clone())]);
    assert_eq!(first.effects, [SETTLED, SETTLED, refused(UnknownHold), Effect::OverBound]);
    let next = banks.run(0, [(1, confirm)]);
    assert_eq!(next.effects, [refused(UnknownHold)]);
    assert_eq!(Vec::from_iter(next.events.iter().map(|it| it.kind)), [EventKind::HoldExpired(id)]);
    assert_eq!(banks.account(1), (0, 0));
}

#[test]
fn only_an_issue_takes_an_id_from_an_issue() {
    let issue =
        |nth| admin(Admin::Issue { account: AccountId(1), amount: Amount(5) }).with_id(id(nth));
    let other = |nth| offer(nth, 1, 10);
    let mut banks = Banks::new();
    let sent = [other(1), other(1), issue(1), issue(1), other(1), issue(2), other(2)];
    let (first, repeat) = (refused(NotOwner), Effect::Duplicate);
    let effects = [first, repeat, SETTLED, repeat, repeat, SETTLED, repeat];
    assert_eq!(banks.run(0, sent.map(|it| (0, it))).effects, effects);
    assert_eq!(banks.account(1), (10, 0));
}

#[test]
fn huge_payments_stop_before_a_days_sum_wraps_around() {
    const AMOUNT: Amount = Amount(7 << 60);
    let pay = |from, to| Operation::Transfer(Transfer::new(AccountId(from), AccountId(to), AMOUNT));
    let mut banks = Banks::without_model(2);
    banks.run(0, [(0, admin(Admin::Issue { account: AccountId(1), amount: AMOUNT }))]);
    let (mut left, round) =
        ((1u128 << 87).div_ceil(AMOUNT.0.into()), [(1, pay(1, 2)), (2, pay(2, 1))]);
    while left > 0 {
        let rounds = left.min(4096);
        let executed = banks.run(0, (0..rounds).flat_map(|_| round.clone()));
        assert!(executed.effects.iter().all(|it| *it == SETTLED));
        left -= rounds;
    }
    assert_eq!(banks.send(1, pay(1, 2)).0, refused(SupplyExceeded));
    assert_eq!(banks.send(1, offer(1, 30, 10)).0, SETTLED);
    assert_eq!(banks.send(0, admin(Admin::CloseDay { date: BusinessDate(0) })).0, SETTLED);
    assert_eq!(banks.send(1, pay(1, 2)).0, SETTLED);
}
