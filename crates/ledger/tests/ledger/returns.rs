//! Returns: the edges of their sum and of their period.

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Model, Traffic, block};
use kestrel_types::{
    AccountId, Amount, Annex, Batch, ClientId, Currency, Effect, Evidence, Height, Identity, KeyId,
    MemberId, Operation, Original, Outcome, PaymentId,
    PaymentStage::*,
    RETURN_PERIOD,
    Refusal::{self, *},
    Request, Return, ReturnOf, RulesVersion, Seq, TIMELINE_TERMS, Term, TimelineId, Timestamp,
    Transfer,
};

use crate::SMALL;

const V2: RulesVersion = RulesVersion::V2;
const V3: RulesVersion = RulesVersion::V3;
const PAYMENT: PaymentId = PaymentId([99; 16]);
const SETTLED: Effect = Effect::Recorded(Outcome::Settled);

/// A ledger beside its model. Member 2 pays member 1.
struct Pair {
    ledger: Ledger,
    model: Model,
    height: Height,
}

impl Pair {
    fn new(rules: RulesVersion) -> Self {
        let mut genesis = Traffic::new(0, SMALL).genesis();
        for account in &mut genesis.accounts {
            (account.currency, account.balance) = (Currency::EUR, Amount(1000));
        }
        let mut model = Model::new(&genesis);
        (model.header.rules, model.header.next_rules) = (rules, rules);
        Self {
            ledger: Ledger::genesis_under(rules, genesis, Options::default()).unwrap(),
            model,
            height: Height(0),
        }
    }

    /// Executes a block of one request, undoes it and executes it again.
    fn run(
        &mut self,
        now: u64,
        member: u64,
        operation: Operation,
        evidence: Option<Evidence>,
    ) -> Effect {
        let batch = Batch {
            client: ClientId { member: MemberId(member), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(0), operation }],
            annex: Annex {
                originals: evidence.map(|it| (0, it)).into_iter().collect(),
                absent_through: self.height,
                ..Annex::default()
            },
        };
        let blocks = [block(self.height.next(), Timestamp(now), &[batch])];
        self.ledger.execute(&blocks);
        self.ledger.rollback(self.height);
        let executed = self.ledger.execute(&blocks).remove(0);
        self.model.check(&executed);
        self.height = self.height.next();
        executed.effects[0]
    }

    fn give_back(&mut self, now: u64, amount: u64, evidence: Option<Evidence>) -> Effect {
        let of = ReturnOf { payment_id: PAYMENT, reason: "AC04".parse().unwrap() };
        let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(amount));
        let operation = Operation::from(Return { transfer, payer: MemberId(2), of });
        self.run(now, 1, operation.with_id(self.new_id()), evidence)
    }

    fn new_id(&self) -> PaymentId {
        PaymentId([self.height.0 as u8 + 1; 16])
    }
}

fn refused(why: Refusal) -> Effect {
    Effect::Recorded(Outcome::Refused(why))
}

#[test]
fn a_search_counts_only_until_its_payment_settles() {
    let transfer = Transfer::new(AccountId(2), AccountId(1), Amount(10));
    let pay = Operation::Transfer(transfer.clone());
    let offer = Operation::Offer { transfer, lifetime_ms: 3_600_000 }.with_id(PAYMENT);
    let accept = Operation::Accept { payer: MemberId(2), id: PAYMENT };
    // The last offer outlives its id.
    let cases = [
        (V3, None, 5, pay.clone().with_id(PAYMENT), Unknown, Ended),
        (V3, Some(offer.clone()), 5, accept.clone(), Offered, Ended),
        (V3, Some(offer.clone()), 100_000_000, accept.clone(), Offered, Ended),
        (V2, Some(offer), 100_000_000, accept, Offered, Unknown),
    ];
    for (rules, offer, now, settle, before, after) in cases {
        let mut pair = Pair::new(rules);
        assert!(offer.is_none_or(|offer| pair.run(5, 2, offer, None) == SETTLED));
        assert_eq!(pair.run(now, 2, pay.clone().with_id(pair.new_id()), None), SETTLED);
        assert_eq!(pair.give_back(now, 1, None), Effect::HeldBack(before));
        let searched = Some(Evidence::Absent(before));
        assert_eq!(pair.give_back(now, 1, searched), refused(UnknownPayment));
        let sender = if before == Offered { 1 } else { 2 };
        assert_eq!(pair.run(now, sender, settle, None), SETTLED);
        assert_eq!(pair.give_back(now, 1, searched), Effect::HeldBack(after));
    }
}

#[test]
fn returns_add_up_to_their_payment_for_exactly_its_period() {
    let last = 5 + RETURN_PERIOD.as_micros() as u64;
    // The block's date, the amount, the gateway's word on the date of a payment of 10, and the effect.
    let blocks = [
        (5, 6, None, Effect::HeldBack(Unknown)),
        (5, 6, Some(None), refused(UnknownPayment)),
        (5, 6, Some(Some(6)), refused(UnknownPayment)),
        (5, 6, Some(Some(5)), SETTLED),
        (5, u64::MAX, Some(Some(5)), refused(ExceedsPayment)),
        (last, 5, Some(Some(5)), refused(ExceedsPayment)),
        (last, 4, Some(Some(5)), SETTLED),
        (last + 1, 1, Some(Some(5)), refused(ReturnTooLate)),
        // A later payment under the same id counts afresh.
        (last + 1, 10, Some(Some(last)), SETTLED),
    ];
    let mut pair = Pair::new(V3);
    for (now, amount, date, effect) in blocks {
        let found = |date| Evidence::Found(Original { amount: Amount(10), date: Timestamp(date) });
        let evidence = date.map(|it| it.map_or(Evidence::Absent(Unknown), found));
        assert_eq!(pair.give_back(now, amount, evidence), effect, "at {}", pair.height);
    }
}

/// Member 3 funds member 2, which pays member 1, which returns some of that.
#[test]
fn a_cut_keeps_a_return_only_with_its_payment() {
    let pay = |from, to, amount| Transfer::new(AccountId(from), AccountId(to), Amount(amount));
    let of = ReturnOf { payment_id: PAYMENT, reason: "AC04".parse().unwrap() };
    let give_back = Operation::from(Return { transfer: pay(1, 2, 7), payer: MemberId(2), of });
    let found = Evidence::Found(Original { amount: Amount(1500), date: Timestamp(5) });
    let plain = vec![(2, Operation::Transfer(pay(2, 1, 1500)).with_id(PAYMENT))];
    let offered = vec![
        (2, Operation::Offer { transfer: pay(2, 1, 1500), lifetime_ms: 9000 }.with_id(PAYMENT)),
        (1, Operation::Accept { payer: MemberId(2), id: PAYMENT }),
    ];
    let unknown = refused(UnknownPayment);
    for payment in [plain, offered] {
        let requests = [(3, Operation::Transfer(pay(3, 2, 500)).with_id(PAYMENT))]
            .into_iter()
            .chain(payment)
            .chain([(1, give_back.clone().with_id(PAYMENT))]);
        let batches = Vec::from_iter(requests.map(|(member, operation)| Batch {
            client: ClientId { member: MemberId(member), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            annex: Annex {
                originals: operation.as_return().map(|_| (0, found)).into_iter().collect(),
                ..Annex::default()
            },
            requests: vec![Request { seq: Seq(0), operation }],
        }));
        for (cut, effect) in [(9, SETTLED), (2, unknown), (3, unknown)] {
            let Pair { mut ledger, mut model, .. } = Pair::new(V3);
            let mut blocks = [block(Height(1), Timestamp(5), &batches)];
            let original = ledger.execute(&blocks).remove(0);
            assert_eq!(original.effects, vec![SETTLED; batches.len()]);
            ledger.rollback(Height(0));
            let revoked = [(Identity { member: MemberId(cut), key: KeyId(0) }, Height(0))];
            let (cluster, left_out) = (original.header.cluster, &mut Default::default());
            blocks[0].bytes =
                blocks[0].copy_without((cluster, V3), &revoked, &original.effects, left_out);
            blocks[0].id.term = Term(TIMELINE_TERMS);
            let copy = ledger.execute(&blocks).remove(0);
            model.check(&copy);
            assert_eq!(copy.effects.last(), Some(&effect), "without member {cut}");
        }
    }
}

#[test]
#[should_panic(expected = "K62: a return exceeds its payment")]
fn a_gateways_false_evidence_lets_no_return_exceed_its_payment() {
    let mut pair = Pair::new(V3);
    let pay = Operation::Transfer(Transfer::new(AccountId(2), AccountId(1), Amount(10)));
    assert_eq!(pair.run(1, 2, pay.with_id(PAYMENT), None), SETTLED);
    let lie = Evidence::Found(Original { amount: Amount(500), date: Timestamp(1) });
    assert_ne!(pair.give_back(2, 500, Some(lie)), SETTLED, "K62: a return exceeds its payment");
}
