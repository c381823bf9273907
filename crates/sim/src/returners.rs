//! Processes that return payments the moment that those are final anywhere, and at any replica. So returns
//! race each other, come twice, and reach gateways that do not have their payment yet.

use kestrel_types::{Amount, Operation, PaymentId, Request, Return, ReturnOf, Seq, Transfer};

use crate::{rng::Rng, workload::owner, world::World};

const RETURN_CHANCE: f64 = 0.05;

impl World {
    /// May return a half or two of one of the last few payments.
    pub(crate) fn return_payment(&mut self) {
        let (dice, payments) =
            (&mut Rng::new(self.now().as_nanos() as u64), &self.chain.returns.payments);
        let nth = payments.len().saturating_sub(dice.pick(&[1, 1, 1, 2, 3, 50]));
        let Some(paid) = payments.get(nth).filter(|_| dice.chance(RETURN_CHANCE)) else { return };
        let (id, from, to) = paid.name;
        let requests = (0..dice.within(1..=2)).map(|_| {
            let part = dice.within(0..=4);
            let payment_id = if part == 0 { PaymentId([0xee; 16]) } else { id };
            let of = ReturnOf { payment_id, reason: "AC04".parse().expect("it is a reason") };
            let transfer = Transfer::new(to, from, Amount(paid.original.amount.0.div_ceil(2)));
            let own = PaymentId((u128::from(2 + part) << 64 | nth as u128).to_le_bytes());
            let operation =
                Operation::from(Return { transfer, payer: owner(from), of }).with_id(own);
            Request { seq: Seq(0), operation }
        });
        self.send_once(owner(to), requests.collect(), false);
    }
}
