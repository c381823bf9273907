//! Answers to offers of which a copy may still be on its way to the log.
//!
//! No block records `unknown_offer`. If the offer is made later, such a copy ends it, so that refusal would be false.

use std::collections::BTreeSet;

use kestrel_types::{MemberId, Outcome, PaymentId, Refusal, Request};

use crate::{Decision, Error, Obstacle};

/// Beyond this many, every offer counts as having a stray answer.
const OFFERS_MAX: usize = 1 << 20;

/// The offers that those answers name, each until it is known to have ended.
#[derive(Default)]
pub(crate) struct Strays {
    offers: BTreeSet<(MemberId, PaymentId)>,
    has_overflowed: bool,
}

impl Strays {
    /// A copy of each of these requests may yet be ordered.
    pub(crate) fn note(&mut self, requests: &[Request]) {
        for (payer, id, _) in requests.iter().filter_map(|it| it.operation.answer()) {
            self.has_overflowed |= self.offers.len() >= OFFERS_MAX;
            if !self.has_overflowed {
                self.offers.insert((payer, id));
            }
        }
    }

    /// Gives back `decision`, unless a stray copy could still overturn it.
    pub(crate) fn confirm(
        &mut self,
        request: &Request,
        decision: Decision,
    ) -> Result<Decision, Error> {
        let Some((payer, id, _)) = request.operation.answer() else { return Ok(decision) };
        if decision.outcome != Outcome::Refused(Refusal::UnknownOffer) {
            self.offers.remove(&(payer, id));
        } else if self.has_overflowed || self.offers.contains(&(payer, id)) {
            return Err(Error::unknown(Obstacle::StrayAnswer));
        }
        Ok(decision)
    }
}
