//! Returns: the edges of their sum and of their period.

use kestrel_ledger::{Ledger, Options};
use kestrel_model::{Model, Traffic, block};
use kestrel_types::{
    AccountId, Amount, Annex, Batch, ClientId, Currency, Effect, Height, KeyId, MemberId,
    Operation, Original, Outcome, PaymentId, RETURN_PERIOD, Refusal::*, Request, Return, ReturnOf,
    Seq, TimelineId, Timestamp, Transfer,
};

use crate::SMALL;

#[test]
fn returns_add_up_to_their_payment_for_exactly_its_period() {
    let mut genesis = Traffic::new(0, SMALL).genesis();
    for account in &mut genesis.accounts {
        (account.currency, account.balance) = (Currency::EUR, Amount(1000));
    }
    let (mut ledger, mut model) =
        (Ledger::genesis(genesis.clone(), Options::default()).unwrap(), Model::new(&genesis));
    let (settled, refused) =
        (Effect::Recorded(Outcome::Settled), |why| Effect::Recorded(Outcome::Refused(why)));
    let last = 5 + RETURN_PERIOD.as_micros() as u64;
    // The block's date, the amount, the gateway's word on the date of a payment of 10, and the effect.
    let blocks = [
        (5, 6, None, Effect::OverBound),
        (5, 6, Some(None), refused(UnknownPayment)),
        (5, 6, Some(Some(6)), refused(UnknownPayment)),
        (5, 6, Some(Some(5)), settled),
        (5, u64::MAX, Some(Some(5)), refused(ExceedsPayment)),
        (last, 5, Some(Some(5)), refused(ExceedsPayment)),
        (last, 4, Some(Some(5)), settled),
        (last + 1, 1, Some(Some(5)), refused(ReturnTooLate)),
        // A later payment under the same id counts afresh.
        (last + 1, 10, Some(Some(last)), settled),
    ];
    for (height, (now, amount, date, effect)) in (1..).zip(blocks) {
        let of = ReturnOf { payment_id: PaymentId([99; 16]), reason: "AC04".parse().unwrap() };
        let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(amount));
        let operation = Operation::from(Return { transfer, payer: MemberId(2), of });
        let original = |date| Original { amount: Amount(10), date: Timestamp(date) };
        let batch = Batch {
            client: ClientId { member: MemberId(1), number: 0 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request {
                seq: Seq(0),
                operation: operation.with_id(PaymentId([height as u8; 16])),
            }],
            annex: Annex {
                originals: date.map(|it| (0, it.map(original))).into_iter().collect(),
                absent_through: Height(height - 1),
                ..Annex::default()
            },
        };
        let blocks = [block(Height(height), Timestamp(now), &[batch])];
        ledger.execute(&blocks);
        ledger.rollback(Height(height - 1));
        let executed = ledger.execute(&blocks).remove(0);
        assert_eq!(executed.effects, [effect], "at {height}");
        model.check(&executed);
    }
}
