//! Offers, as a plain list.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_types::{
    AccountStatus::{CreditsBlocked, Open},
    EventKind, Height, LedgerEvent, MemberId, OfferEnd, Operation, PaymentId, Reference,
    Refusal::*,
    RulesVersion, Transfer,
};

use crate::{
    Model,
    rules::{Verdict, refuse_if},
};

/// An open offer.
#[derive(Clone)]
pub(crate) struct Offer {
    pub(crate) payer: MemberId,
    pub(crate) payee: MemberId,
    pub(crate) id: PaymentId,
    pub(crate) transfer: Transfer,
    expires: u64,
    made_at: Height,
    deadline: Option<u64>,
}

impl Model {
    pub(crate) fn offer(
        &mut self,
        payer: MemberId,
        id: Option<PaymentId>,
        transfer: &Transfer,
        lifetime_ms: u32,
        deadline: Option<u64>,
    ) -> Verdict {
        let id = id.ok_or(InvalidOffer)?;
        let own = Vec::from_iter(self.offers.iter().filter(|it| it.payer == payer).map(|it| it.id));
        refuse_if([(lifetime_ms == 0 || lifetime_ms > 3_600_000, InvalidLifetime)])?;
        refuse_if([(self.has_come(deadline), OfferExpired)])?;
        self.may_reserve(payer, transfer)?;
        // No ledger here is so crowded that the limit falls.
        let limit = self.offer_limits.get(&payer).copied().unwrap_or(1_048_576);
        refuse_if([
            (own.len() >= limit as usize, TooManyOffers),
            (
                !self.is_payable(transfer) || self.presence_towards(transfer).signed_off,
                UnknownPayee,
            ),
        ])?;
        let offer = Offer {
            payer,
            payee: self.edit(transfer.to).owner,
            id,
            transfer: transfer.clone(),
            expires: self.globals.elapsed.0.saturating_add(u64::from(lifetime_ms) * 1000),
            made_at: self.header.height.next(),
            deadline: deadline.map(|it| it.min((1 << 56) - 1)),
        };
        self.edit(transfer.from).held.0 += transfer.amount.0;
        self.event = Some(self.event_of(&offer, EventKind::Offered { id, lifetime_ms }));
        self.offers.push(offer);
        Ok(())
    }

    fn has_come(&self, deadline: Option<u64>) -> bool {
        deadline.is_some_and(|it| it <= self.header.time.0)
    }

    /// The position of the open offer that `answer` names, if it was made to `sender`.
    pub(crate) fn answered_offer(&self, sender: MemberId, answer: &Operation) -> Option<usize> {
        let (payer, id, _) = answer.answer()?;
        self.offers.iter().position(|it| (it.payer, it.id, it.payee) == (payer, id, sender))
    }

    pub(crate) fn answer(&mut self, sender: MemberId, answer: &Operation) -> Verdict {
        let nth = self.answered_offer(sender, answer).expect("any other answer is a repeat");
        let Offer { transfer, expires, deadline, .. } = self.offers[nth].clone();
        let is_suspended = self.limits(self.offers[nth].payer).is_some_and(|it| it.suspended);
        let can_pay = matches!(self.edit(transfer.from).status, Open | CreditsBlocked)
            && (!is_suspended || self.header.rules == RulesVersion::V2);
        let (end, verdict) = match *answer {
            _ if expires <= self.globals.elapsed.0 || self.has_come(deadline) => {
                (OfferEnd::Expired, Err(OfferExpired))
            }
            Operation::Reject { reason, .. } => (OfferEnd::Rejected(reason), Ok(())),
            _ if can_pay && self.is_payable(&transfer) => (OfferEnd::Accepted, Ok(())),
            _ => (OfferEnd::Cancelled, Err(OfferCancelled)),
        };
        self.event = Some(self.end_offer(nth, end));
        if end == OfferEnd::Accepted {
            self.pay(&transfer);
        }
        verdict
    }

    pub(crate) fn refuse_answer(
        &mut self,
        sender: MemberId,
        answer: &Operation,
        why: kestrel_types::Refusal,
    ) {
        let end = if why == OfferExpired { OfferEnd::Expired } else { OfferEnd::Cancelled };
        self.event = self.answered_offer(sender, answer).map(|nth| self.end_offer(nth, end));
    }

    pub(crate) fn expire_offers(&mut self) -> Vec<LedgerEvent> {
        let mut due = self.offers.clone();
        due.retain(|offer| offer.expires <= self.globals.elapsed.0);
        due.sort_by_key(|it| (it.expires, it.made_at, self.member_slot(it.payer), it.id));
        if self.has_rules_5() {
            let mut turns = BTreeMap::<_, Vec<_>>::new();
            due.iter().for_each(|it| turns.entry(it.payer).or_default().push(it.id));
            let turns = turns.into_iter().flat_map(|(payer, ids)| {
                let open = self.offers.iter().filter(|it| it.payer == payer).count();
                let slot = self.member_slot(payer);
                ids.into_iter().enumerate().map(move |(turn, id)| (turn, open, slot, payer, id))
            });
            let first = BTreeSet::from_iter(turns).into_iter().take(4096);
            let first = BTreeSet::from_iter(first.map(|(.., payer, id)| (payer, id)));
            due.retain(|it| first.contains(&(it.payer, it.id)));
        }
        let expire = |due: &Offer| {
            let nth = self.offers.iter().position(|it| (it.payer, it.id) == (due.payer, due.id));
            self.end_offer(nth.expect("it is open"), OfferEnd::Expired)
        };
        due.iter().take(4096).map(expire).collect()
    }

    /// The payer, id and payee of each offer that can still be answered.
    pub fn open_offers(&self) -> Vec<(MemberId, PaymentId, MemberId)> {
        let open = self.offers.iter().filter(|it| it.expires > self.globals.elapsed.0);
        open.map(|it| (it.payer, it.id, it.payee)).collect()
    }

    /// The numbers and the bytes of each row.
    pub(crate) fn offer_rows(&self) -> impl Iterator<Item = ([u64; 7], Vec<u8>)> {
        let slot = |id| self.accounts.iter().take_while(|one| one.id != id).count() as u64;
        self.offers.iter().map(move |offer @ Offer { transfer, id, .. }| {
            let text = Reference::new(transfer.reference.as_deref()).as_bytes().to_vec();
            let deadline = offer.deadline.unwrap_or(0);
            let [low, high] = [0, 1].map(|half| u64::from_le_bytes(id.0.as_chunks().0[half]));
            let name = self.member_slot(offer.payer)
                + ((text.len() as u64) << 32)
                + (deadline >> 32 << 40);
            let text =
                [&[&text[..], &[0; 64]].concat()[..64], &deadline.to_le_bytes()[..4]].concat();
            let accounts = slot(transfer.from) + (slot(transfer.to) << 32);
            ([low, high, name, accounts, transfer.amount.0, offer.expires, offer.made_at.0], text)
        })
    }

    fn member_slot(&self, member: MemberId) -> u64 {
        self.members.iter().take_while(|one| one.0 != member).count() as u64
    }

    fn end_offer(&mut self, nth: usize, end: OfferEnd) -> LedgerEvent {
        let offer = self.offers.swap_remove(nth);
        self.edit(offer.transfer.from).held.0 -= offer.transfer.amount.0;
        if self.header.rules != RulesVersion::V2 && offer.made_at < self.globals.floor {
            self.remember(offer.payer, offer.id, false);
        }
        self.event_of(&offer, EventKind::OfferEnded(offer.id, end))
    }

    fn event_of(
        &self,
        &Offer { payer, payee, ref transfer, .. }: &Offer,
        kind: EventKind,
    ) -> LedgerEvent {
        let Transfer { from, to, amount, .. } = *transfer;
        let currency = self.account(from).expect("it has reserved money").currency;
        let reference = Reference::new(transfer.reference.as_deref());
        LedgerEvent { index: 0, kind, payer, payee, from, to, amount, currency, reference }
    }
}
