//! What a member does, whichever client it uses: it sends its rows, notes what it is told, and reacts to offers.

use std::{
    cell::RefCell,
    ops::Range,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use kestrel_client::{Completion, Error, FeedEvent, protocol::Origin};
use kestrel_types::{
    Details, EventKind, LedgerEvent, MemberId, OfferEnd, Operation, Outcome, Request, Seq,
};

use super::{
    tally::{Fate, Tally},
    told::{Step, Told, Verdict},
    traffic::{Due, RowId, Traffic},
};
use crate::model::Payment;

/// Marks the tag of a reaction. Its row is in the lower bits.
pub(super) const REACTION_TAG: u64 = 1 << RowId::BITS;

/// The row of the offer that a request with this tag reacts to, if it is a reaction.
pub(super) fn reaction_of(tag: u64) -> Option<RowId> {
    (tag & REACTION_TAG != 0).then_some(tag as RowId)
}

thread_local! {
    /// Gathers what one call is told, so that the tally's lock is taken once and briefly.
    static TOLD: RefCell<Vec<Told>> = const { RefCell::new(Vec::new()) };
}

/// A request, as a client takes it.
pub(super) struct Outgoing {
    pub(super) origin: Origin,
    pub(super) request: Request,
    pub(super) tag: u64,
}

#[derive(Clone)]
pub(super) struct Desk {
    pub(super) member: MemberId,
    pub(super) lane: usize,
    pub(super) tally: Arc<Tally>,
    pub(super) traffic: Arc<dyn Traffic>,
    /// Without a feed, the answer to its reaction stands for its notice of an offer.
    pub(super) has_feed: bool,
    /// Whether this machine sends for all members, so that a payer can await its payee's notice.
    pub(super) has_every_payee: bool,
    /// Whether some payees read no feed, and must be told the [`Fate`] of each offer.
    pub(super) notes_fates: bool,
}

impl Desk {
    /// Also says how many answers and events the row makes awaited.
    pub(super) fn send(&self, Due { id, seq, row }: &Due) -> (Outgoing, u64) {
        let origin =
            if row.offer.is_some() { self.offers_origin() } else { row.client.number.into() };
        let first = row.offer.and_then(|it| self.traffic.first_offer(self.member, it.id));
        let awaited = if first == Some(*id) { self.awaited_for_new_row() } else { 1 };
        (Outgoing { origin, request: row.request(*seq), tag: (*id).into() }, awaited)
    }

    pub(super) fn react(&self, offer: RowId, operation: Operation) -> Outgoing {
        let (request, tag) = (Request { seq: Seq(0), operation }, REACTION_TAG | u64::from(offer));
        Outgoing { origin: self.offers_origin(), request, tag }
    }

    /// Reactions have the same, so that they share batches with offers.
    fn offers_origin(&self) -> Origin {
        let origin = self.tally.since().into_iter().fold(Origin::from(0), Origin::since);
        self.tally.since_time().into_iter().fold(origin, Origin::since_time)
    }

    /// What the first row of a number or an id awaits: its answer, and an offer's end and its payee's notice.
    pub(super) fn awaited_for_new_row(&self) -> u64 {
        let events = u64::from(self.has_feed) + u64::from(self.has_every_payee);
        1 + if self.traffic.has_offers() { events } else { 0 }
    }

    pub(super) fn complete(&self, completions: &[Completion]) {
        let (at_us, mut ended) = (self.tally.now_us(), completions.len() as u64);
        let mut fates = Vec::new();
        self.noting(|told| {
            for Completion { tag, result } in completions {
                let row = *tag as RowId;
                let step = if reaction_of(*tag).is_none() { Step::Answer } else { Step::Reaction };
                let verdict = match result {
                    Ok(decision) => Some(Verdict::Decided(decision.outcome, decision.place)),
                    Err(Error::Conflict) => Some(Verdict::Conflict),
                    Err(error) => {
                        self.tally.note_error(error);
                        None
                    }
                };
                let is_unmade =
                    matches!(verdict, None | Some(Verdict::Decided(Outcome::Refused(_), _)));
                if is_unmade && step == Step::Answer && self.is_first_such_offer(row) {
                    ended += self.awaited_for_new_row() - 1;
                }
                if self.notes_fates && step == Step::Answer {
                    fates.push(Fate { offer: row, is_made: !is_unmade });
                }
                let (member, is_intact) = (self.member, true);
                told.extend(verdict.map(|it| Told {
                    member,
                    row,
                    step,
                    verdict: it.into(),
                    at_us,
                    is_intact,
                }));
            }
        });
        if !fates.is_empty() {
            self.tally.fates.lock().append(&mut fates);
        }
        self.tally.ended.fetch_add(ended, SeqCst);
    }

    /// Equal rows get equal answers, and only one of them may stand for the offer.
    fn is_first_such_offer(&self, id: RowId) -> bool {
        let row = self.traffic.row(id);
        let first = row.offer.and_then(|it| self.traffic.first_offer(self.member, it.id));
        let is_like = |other: &RowId| self.traffic.row(*other).is_like(&row);
        first.is_some_and(|first| self.traffic.attempts(first).find(is_like) == Some(id))
    }

    /// The pause in reading the feed that is on at `now_us`, or else the next.
    pub(super) fn next_pause_us(&self, now_us: u64) -> Option<Range<u64>> {
        self.tally.start.get().and_then(|_| self.traffic.next_pause_us(self.member, now_us))
    }

    /// Takes events that the feed delivered at `at_us`. Gives each reaction to `react`, with the time when it is due.
    pub(super) fn read(
        &self,
        events: &[FeedEvent],
        at_us: u64,
        mut react: impl FnMut(u64, Outgoing),
    ) {
        let (mut awaited, mut ended, mut reactions) = (0, 0, Vec::new());
        self.noting(|told| {
            for FeedEvent { place, event, details, .. } in events {
                let Some((row, is_intact)) = self.identify(event, details.as_ref()) else {
                    self.tally.note_error(&"an event about no offer that was sent");
                    continue;
                };
                let (step, verdict) = match event.kind {
                    EventKind::OfferEnded(_, end) if event.payer == self.member => {
                        (Step::PayersEnd, Verdict::of_end(end, *place))
                    }
                    EventKind::OfferEnded(_, end) => {
                        (Step::PayeesEnd, Verdict::of_end(end, *place))
                    }
                    _ => (Step::Notice, Verdict::Decided(Outcome::Settled, *place)),
                };
                told.push(Told {
                    member: self.member,
                    row,
                    step,
                    verdict: verdict.into(),
                    at_us,
                    is_intact,
                });
                ended += u64::from(step != Step::Notice || self.has_every_payee);
                if let EventKind::Offered { id, .. } = event.kind {
                    awaited += u64::from(event.payer != self.member);
                    let reaction = self.traffic.reaction(row);
                    reactions.extend(
                        reaction.map(|it| (row, it.after_us, it.operation(event.payer, id))),
                    );
                }
            }
        });
        self.tally.awaited.fetch_add(awaited + reactions.len() as u64, SeqCst);
        self.tally.ended.fetch_add(ended, SeqCst);
        for (row, after_us, operation) in reactions {
            react(at_us + after_us, self.react(row, operation));
        }
    }

    /// The first row that an event describes. Failing that, the first with its id, and `false`.
    fn identify(&self, event: &LedgerEvent, details: Option<&Details>) -> Option<(RowId, bool)> {
        let first = self.traffic.first_offer(event.payer, event.kind.payment_id()?)?;
        let &LedgerEvent { from, to, amount, .. } = event;
        let is_described = |id: &RowId| {
            let row = self.traffic.row(*id);
            let has_terms = match event.kind {
                EventKind::Offered { lifetime_ms, .. } => {
                    event.payee == self.member
                        && row.offer.is_some_and(|it| it.lifetime_ms == lifetime_ms)
                        && row.details().as_ref() == details
                }
                EventKind::OfferEnded(_, end @ OfferEnd::Rejected(_)) => {
                    self.traffic.reaction(*id).is_some_and(|it| it.end == end)
                }
                _ => true,
            };
            has_terms
                && (row.client.member, row.payment) == (event.payer, Payment { from, to, amount })
                && row.reference(Seq(0)) == event.reference
        };
        let described = self.traffic.attempts(first).find(is_described);
        Some((described.unwrap_or(first), described.is_some()))
    }

    fn noting(&self, gather: impl FnOnce(&mut Vec<Told>)) {
        TOLD.with_borrow_mut(|told| {
            gather(told);
            self.tally.note(self.lane, told);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::trace::Trace;

    #[test]
    fn a_notice_is_intact_only_with_the_very_details_that_were_sent() {
        let text = "at_us,member,client,seq,from,to,amount,id,lifetime_ms,details,react,react_ms
            0,1,0,0,10,20,5,7,900,300,1,0";
        let traffic = Arc::new(Trace::parse(text.as_bytes(), 0).unwrap());
        let (row, payee) = (traffic.row(0), MemberId(2));
        let Payment { from, to, amount } = row.payment;
        let event = LedgerEvent {
            index: 0,
            kind: EventKind::Offered { id: row.offer.unwrap().id, lifetime_ms: 900 },
            payer: MemberId(1),
            payee,
            from,
            to,
            amount,
            currency: "EUR".parse().unwrap(),
            reference: row.reference(Seq(0)),
        };
        let desk = Desk {
            member: payee,
            lane: 0,
            tally: Arc::default(),
            traffic,
            has_feed: true,
            has_every_payee: true,
            notes_fates: false,
        };
        let sent = row.details().unwrap().to_vec();
        let mut flipped = sent.clone();
        flipped[299] ^= 1;
        for (bytes, is_intact) in
            [(sent[..299].to_vec(), false), (flipped, false), (Vec::new(), false), (sent, true)]
        {
            let details = Details::new(bytes).unwrap();
            assert_eq!(desk.identify(&event, details.as_ref()), Some((0, is_intact)));
        }
    }
}
