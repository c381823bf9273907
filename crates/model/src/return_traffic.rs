//! Batches of returns, with what a gateway might say of their payments.

use kestrel_types::{
    AccountId, Amount, Annex, Batch, ClientId, Evidence, Height, KeyId, MemberId, Operation,
    Original, PaymentId, PaymentStage, Request, Return, ReturnOf, Seq, TimelineId, Timestamp,
    Transfer,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::traffic::MEMBERS;

/// Sometimes a batch, for a block of the date `now`. There are few payments, so that returns meet.
pub(crate) fn batch(seed: u64, now: Timestamp) -> Option<Batch> {
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let member = MemberId(random.random_range(1..3));
    let mut annex = Annex { absent_through: Height(u64::MAX), ..Annex::default() };
    let requests = Vec::from_iter((0..3).map(|at| {
        let date = Timestamp([0, 0, 0, 0, 1000, now.0, u64::MAX][random.random_range(0..7)]);
        if random.random_bool(0.95) {
            let original = Original { amount: Amount(12), date };
            let stages = [PaymentStage::Unknown, PaymentStage::Offered, PaymentStage::Ended];
            let absent = Evidence::Absent(stages[seed as usize % stages.len()]);
            let is_found = random.random_bool(0.9);
            annex.originals.insert(at, if is_found { Evidence::Found(original) } else { absent });
        }
        Request { seq: Seq(0), operation: operation(member, random) }
    }));
    let (client, timeline) = (ClientId { member, number: 0 }, TimelineId::FIRST);
    random.random_bool(0.25).then_some(Batch { client, key: KeyId(0), timeline, requests, annex })
}

fn operation(member: MemberId, random: &mut ChaCha8Rng) -> Operation {
    let from = AccountId(member.0 + u64::from(random.random_bool(0.05)));
    let (to, amount) = (AccountId(random.random_range(2..6)), Amount(random.random_range(0..9)));
    let transfer = Transfer::new(from, to, amount);
    let payment_id = PaymentId([random.random_range(1..3); 16]);
    let of = ReturnOf { payment_id, reason: "AC04".parse().expect("it is a reason") };
    let operation = match random.random_range(0..8) {
        0 => Operation::Transfer(transfer),
        1 => Operation::Offer { transfer, lifetime_ms: 3 },
        _ => Return { transfer, payer: MemberId(to.0 % MEMBERS), of }.into(),
    };
    let currency = ["", "", "", "EUR", "EUR", "USD"][random.random_range(0..6)].parse();
    let operation = currency.into_iter().fold(operation, Operation::in_currency);
    if random.random_bool(0.02) { operation } else { operation.with_id(PaymentId(random.random())) }
}
