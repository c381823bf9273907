//! Offers. One reserves the payer's funds and cap as a hold does, and only its payee or its lifetime
//! ends it.
//!
//! An offer's row is all that makes an answer count, so each offer ends once. An answer that finds no
//! row changes nothing, and its gateway looks up how the offer ended.
//!
//! A block expires only so many offers, which from rules 5 on it shares among their payers. One that is
//! overdue keeps its money reserved for a few blocks more, and an answer to it only makes it expire.

use kestrel_types::{
    Amount, Elapsed, EventKind, LedgerEvent, MemberId, OFFER_LIFETIME_MS_MAX, OFFERS_MAX_DEFAULT,
    OfferEnd, Operation, Outcome, PaymentId, Reference, Refusal, RulesVersion, Timestamp, Transfer,
};

use super::{Guess, Rules, Verdict, payments::Payment, require, require_room};
use crate::{
    offer_table::{Deadline, OfferRow},
    storage::{ROOM_AHEAD, Slot, prefetch_room},
};

/// Open offers take about 150 bytes each, so this many take 1.3 GB.
const CROWDED_OFFERS: usize = 1 << 23;

impl Rules<'_> {
    /// The payee sees the offer, so it may show the payer whether that account can be paid.
    pub(super) fn offer(
        &mut self,
        sender: MemberId,
        (id, lifetime_ms, deadline): (Option<PaymentId>, u32, Option<Timestamp>),
        transfer: &Transfer,
        guess: Guess,
    ) -> Verdict {
        let (offers, member) = (&self.state.offers, self.sender(sender));
        let id = id.ok_or(Refusal::InvalidOffer)?;
        require((1..=OFFER_LIFETIME_MS_MAX).contains(&lifetime_ms), Refusal::InvalidLifetime)?;
        require(deadline.is_none_or(|it| self.now < it), Refusal::OfferExpired)?;
        let payment @ Payment { from, to, amount } = self.check(sender, transfer, guess)?;
        self.may_reserve(payment)?;
        let limit =
            offers_allowed(self.state.members[member].offers_max, offers.rows().len(), || {
                self.crowded_share()
            });
        require(offers.slots().count(member) < limit, Refusal::TooManyOffers)?;
        require_room(offers)?;
        let to = to.filter(|to| !self.presence_of_payee(from, *to).signed_off);
        let to = to.ok_or(Refusal::UnknownPayee)?;

        let expires = Elapsed(self.globals.elapsed.0.saturating_add(u64::from(lifetime_ms) * 1000));
        let (made_at, reference) = (self.height, Reference::new(transfer.reference.as_deref()));
        let (name, deadline) = ((member, id), Deadline::new(deadline));
        let offer =
            OfferRow { name, from, to, amount, expires, made_at, deadline, reference, checksum: 0 };
        self.reserve(from, self.is_external(Payment { from, to: Some(to), amount }), amount);
        let slot = self.state.offers.push(offer);
        self.push_event(slot, EventKind::Offered { id, lifetime_ms });
        Ok(())
    }

    /// The open offer that `answer` names, if it was made to `sender`.
    #[inline(always)]
    pub(crate) fn answered_offer(&self, sender: MemberId, answer: &Operation) -> Option<Slot> {
        let (payer, id, _) = answer.answer()?;
        // An offer's payer owns its paying account.
        let is_named =
            |it: &OfferRow| it.name.1 == id && self.state.accounts[it.from].owner == payer;
        let slot = match self.state.offers.rows().get(self.guessed.offer as usize) {
            Some(offer) if is_named(offer) => self.guessed.offer,
            _ => self.state.offers.find((self.state.member(payer)?, id))?,
        };
        (self.state.accounts[self.state.offers[slot].to].owner == sender).then_some(slot)
    }

    /// Ends the offer that `answer` names, even if it is refused. Were the offer left open, a late copy
    /// of the answer could settle after its sender had been told that it had not.
    pub(super) fn answer(&mut self, sender: MemberId, answer: &Operation) -> Verdict {
        let (slot, (.., asked)) = self
            .answered_offer(sender, answer)
            .zip(answer.answer())
            .ok_or(Refusal::UnknownOffer)?;
        let OfferRow { name: (payer, _), from, to, amount, expires, deadline, .. } =
            self.state.offers[slot];
        let is_suspended =
            self.version >= RulesVersion::V3 && self.state.members[payer].limits.suspended;
        let can_settle = !is_suspended
            && self.state.accounts[from].status.can_pay()
            && self.state.accounts[to].status.can_be_paid();
        let end = match asked {
            _ if expires <= self.globals.elapsed || deadline.has_come(self.now) => {
                OfferEnd::Expired
            }
            OfferEnd::Accepted if !can_settle => OfferEnd::Cancelled,
            _ => asked,
        };
        self.end_offer(slot, end);
        if end == OfferEnd::Accepted {
            self.pay(Payment { from, to: Some(to), amount });
        }
        match end.outcome_of(asked) {
            Outcome::Settled => Ok(()),
            Outcome::Refused(refusal) => Err(refusal),
        }
    }

    /// If `operation` is an answer that keeps its refusal in a recovery's copy, ends its offer as the original did.
    pub(crate) fn end_refused_offer(
        &mut self,
        sender: MemberId,
        operation: &Operation,
        refusal: Refusal,
    ) {
        let Some(slot) = self.answered_offer(sender, operation) else { return };
        let is_late = refusal == Refusal::OfferExpired;
        self.end_offer(slot, if is_late { OfferEnd::Expired } else { OfferEnd::Cancelled });
    }

    /// Ends offers whose time has come. A block does this before its first request.
    pub(crate) fn expire_offers(&mut self, events: &mut Vec<LedgerEvent>) {
        for name in self.state.offers.due(self.globals.elapsed, self.version) {
            let slot = self.state.offers.find(name).expect("it is open");
            self.end_offer(slot, OfferEnd::Expired);
            events.extend(self.events.pop());
        }
    }

    /// A limit below what the member has open ends no offer.
    pub(super) fn set_offer_limit(&mut self, member: MemberId, offers_max: u32) -> Verdict {
        let slot = self.state.member(member).ok_or(Refusal::UnknownMember)?;
        self.state.members.edit(slot).offers_max = Some(offers_max);
        Ok(())
    }

    /// Ends an offer, with its event.
    #[inline(always)]
    fn end_offer(&mut self, slot: Slot, end: OfferEnd) {
        let OfferRow { name: name @ (_, id), from, to, amount, made_at, .. } =
            self.state.offers[slot];
        self.push_event(slot, EventKind::OfferEnded(id, end));
        self.state.offers.swap_remove(slot);
        self.reserve(from, self.is_external(Payment { from, to: Some(to), amount }), -amount);
        // A repeat that is on its way has found neither the offer nor this end in the history.
        if made_at < self.globals.floor && self.version >= RulesVersion::V3 {
            self.remember_id(self.key_of_payment(name));
        }
    }

    #[inline(always)]
    fn push_event(&mut self, slot: Slot, kind: EventKind) {
        let offer = &self.state.offers[slot];
        let (from, to) = (&self.state.accounts[offer.from], &self.state.accounts[offer.to]);
        prefetch_room(&mut self.events, ROOM_AHEAD / 2);
        // Unlike `push`, this makes room first, and so writes the event in place.
        self.events.extend(std::iter::once_with(|| LedgerEvent {
            index: self.index,
            kind,
            payer: from.owner,
            payee: to.owner,
            from: from.id,
            to: to.id,
            amount: Amount(offer.amount as u64),
            currency: from.currency,
            reference: offer.reference,
        }));
    }
}

/// How many open offers a member with this limit may have, while all members together have `total`.
#[inline]
fn offers_allowed(limit: Option<u32>, total: usize, share: impl FnOnce() -> u32) -> u32 {
    let limit = limit.unwrap_or(OFFERS_MAX_DEFAULT);
    if total < CROWDED_OFFERS { limit } else { limit.min(share()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowded_ledger_leaves_each_member_some_offers_but_raises_no_limit() {
        assert_eq!(offers_allowed(None, CROWDED_OFFERS - 1, || 1024), OFFERS_MAX_DEFAULT);
        assert_eq!(offers_allowed(Some(u32::MAX), CROWDED_OFFERS, || 1024), 1024);
        assert_eq!(offers_allowed(Some(0), CROWDED_OFFERS, || 1024), 0);
    }
}
