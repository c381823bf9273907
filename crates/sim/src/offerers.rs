//! Processes that make and answer offers, with no regard for each other. So answers race each other and
//! the expiry, come twice, and come before their offer.

use kestrel_types::{MemberId, Operation, PaymentId, Request, Seq};

use crate::{
    rng::Rng,
    workload::{self, MEMBERS},
    world::World,
};

impl World {
    /// Makes or answers one of the last few offers. All about an offer follows from its number.
    pub(crate) fn make_or_answer_offer(&mut self) {
        let is_new = self.rng.chance(0.3);
        self.clients.offers += u64::from(is_new);
        let age = if is_new { 0 } else { self.rng.pick(&[0, 0, 1, 1, 2, 3, 20]) };
        let number = self.clients.offers.saturating_sub(age);
        let (payer, terms) = (MemberId(number % MEMBERS + 1), &mut Rng::new(number));
        let id = PaymentId((1 << 64 | u128::from(number)).to_le_bytes());
        let transfer = workload::transfer(payer, terms);
        let request = |operation| Request { seq: Seq(0), operation };
        if is_new || self.rng.chance(0.1) {
            let offer = Operation::offer(id, transfer, terms.pick(&[20, 200, 1000, 5000]));
            return self.send_once(payer, vec![request(offer)], false);
        }
        let sender = if self.rng.chance(0.1) { payer } else { workload::owner(transfer.to) };
        let answers = (0..self.rng.within(1..=2)).map(|_| {
            match self.rng.pick(&["", "", "", "AC04", "MS03"]).parse() {
                Ok(reason) => request(Operation::Reject { payer, id, reason }),
                Err(_) => request(Operation::Accept { payer, id }),
            }
        });
        let answers = answers.collect();
        self.send_once(sender, answers, false);
    }
}
