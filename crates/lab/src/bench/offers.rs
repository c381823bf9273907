//! `--offers`: each row is offered, and its payee learns of it from its feed and accepts it.
//!
//! A payment has four [`Step`]s, and each has a row of its own among the answers. The log decides what
//! each should have been told, so the feeds' events are checked as the answers are.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use kestrel_client::{Completion, Error, Feed, FeedEvent, Submitter};
use kestrel_types::{
    ClientId, Effect, EventKind, MemberId, OFFER_LIFETIME_MS_MAX, OfferEnd, Operation, Outcome,
    PaymentId, Place, Request, Seq,
};

use super::{
    answers::Verdict,
    args::Args,
    drawn::Rng,
    load::Tally,
    replay::Replay,
    traffic::{RowId, Traffic},
};

/// What a member is told of a payment.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The payer has the answer to its offer.
    Offered,
    /// The payee has the offer's event, so its acceptance is due.
    Noticed,
    /// The payee has the answer to its acceptance.
    Accepted,
    /// The payer has the event of that acceptance.
    Ended,
}

/// The payments of a run with `--offers`.
#[derive(Clone, Copy)]
pub(super) struct Offers {
    payments: RowId,
    /// Differs between runs on one cluster, which remembers every id.
    salt: u64,
    reference_bytes: u8,
}

impl Offers {
    pub(super) const STEPS: RowId = 4;

    pub(super) fn of(args: &Args, traffic: &dyn Traffic) -> Option<Self> {
        let (payments, reference_bytes) = (traffic.rows(), args.load.reference_bytes);
        let salt = || args.load.seed ^ traffic.row(0).client.number << 32;
        (args.load.offers && payments > 0).then(|| Self { payments, salt: salt(), reference_bytes })
    }

    /// How many rows the answers of a run have.
    pub(super) fn answer_rows(args: &Args, traffic: &dyn Traffic) -> RowId {
        traffic.rows() * if args.load.offers { Self::STEPS } else { 1 }
    }

    pub(super) fn row(self, payment: RowId, step: Step) -> RowId {
        step as RowId * self.payments + payment
    }

    /// The offer of one payment. It outlasts the run, so none should expire.
    pub(super) fn offer(self, payment: RowId, transfer: Operation) -> Operation {
        let Operation::Transfer(transfer) = transfer else { unreachable!("a row is a transfer") };
        Operation::offer(self.id(payment), transfer, OFFER_LIFETIME_MS_MAX)
    }

    /// Random but for its first four bytes.
    fn id(self, payment: RowId) -> PaymentId {
        let mut rng = Rng::new(self.salt, payment.into());
        let random = u128::from(rng.roll()) << 64 | u128::from(rng.roll());
        PaymentId((random << 32 | u128::from(payment)).to_le_bytes())
    }

    fn payment(self, id: PaymentId) -> Option<RowId> {
        Some(u128::from_le_bytes(id.0) as RowId)
            .filter(|it| *it < self.payments && self.id(*it) == id)
    }

    /// Follows one member's events for as long as the load runs, and accepts every offer.
    pub(super) async fn follow(
        self,
        (member, submitter): (MemberId, Submitter),
        mut feed: Feed,
        traffic: Arc<dyn Traffic>,
        tally: Arc<Tally>,
    ) {
        loop {
            let events = match feed.next_page().await {
                Ok(page) => page.events,
                Err(error) => return tally.note_error(&error),
            };
            let (now_us, mut ended) = (tally.now_us(), 0);
            for told @ FeedEvent { place, event, .. } in &events {
                let (id, step) = match event.kind {
                    EventKind::Offered { id, .. } => (id, Step::Noticed),
                    EventKind::OfferEnded(id, OfferEnd::Accepted) if event.payer == member => {
                        (id, Step::Ended)
                    }
                    _ => continue,
                };
                let is_news = |it: &RowId| tally.answers.get(self.row(*it, step)).is_none();
                let Some(payment) = self
                    .payment(id)
                    .filter(|it| is_news(it) && self.is_about(told, *it, &*traffic))
                else {
                    tally.note_error(&Error::Malformed(
                        "an event is repeated, or is not what was offered",
                    ));
                    continue;
                };
                tally.answers.set(
                    self.row(payment, step),
                    Verdict::Decided(Outcome::Settled, *place),
                    now_us,
                );
                if let Step::Ended = step {
                    ended += 1;
                    continue;
                }
                tally.offered.fetch_add(1, Relaxed);
                let (accept, tag) = (
                    Operation::Accept { payer: event.payer, id },
                    self.row(payment, Step::Accepted).into(),
                );
                if let Err(error) = submitter.submit(0, Seq(0), accept, tag) {
                    tally.complete(&[Completion { tag, result: Err(error) }]);
                }
            }
            tally.ended.fetch_add(ended, Relaxed);
        }
    }

    fn is_about(
        self,
        FeedEvent { event, .. }: &FeedEvent,
        payment: RowId,
        traffic: &dyn Traffic,
    ) -> bool {
        let row = traffic.row(payment);
        event.payer == row.client.member
            && Operation::Transfer(event.payment().transfer) == row.operation(self.reference_bytes)
    }

    /// How many of these completions are of offers that no event will end.
    pub(super) fn unmade(self, completions: &[Completion]) -> u64 {
        let offers = completions.iter().filter(|it| it.tag < self.payments.into());
        offers
            .filter(|it| !it.result.as_ref().is_ok_and(|it| it.outcome == Outcome::Settled))
            .count() as u64
    }

    /// Holds an entry of the log against what was sent and against the rules, or says what is wrong with it.
    pub(super) fn replay(
        self,
        replay: &mut Replay,
        traffic: &dyn Traffic,
        place: Place,
        (client, Request { operation, .. }, effect): &(ClientId, Request, Effect),
    ) -> Result<(), &'static str> {
        let id = operation.payment_id().or(operation.answer().map(|(_, id, _)| id));
        let (id, payment) = id.zip(id.and_then(|id| self.payment(id))).ok_or("was never sent")?;
        let row = traffic.row(payment);
        let (payer, is_offer) = (row.client.member, operation.answer().is_none());
        let (sender, sent, steps) = if is_offer {
            (
                Some(payer),
                self.offer(payment, row.operation(self.reference_bytes)),
                [Step::Offered, Step::Noticed],
            )
        } else {
            (
                self.payee(replay, traffic, payment),
                Operation::Accept { payer, id },
                [Step::Accepted, Step::Ended],
            )
        };
        if sender != Some(client.member) || !operation.repeats(&sent) {
            return Err("was never sent");
        }
        let outcome = match (*effect, replay.truth(self.row(payment, steps[0]))) {
            (Effect::Recorded(_), Some(_)) => return Err("was applied twice"),
            (Effect::Recorded(outcome), None) => outcome,
            (Effect::Duplicate, None) => return Err("was taken for a repeat"),
            _ => return Ok(()),
        };
        let told = if outcome == Outcome::Settled { &steps[..] } else { &steps[..1] };
        told.iter().for_each(|step| {
            replay.decide(self.row(payment, *step), Verdict::Decided(outcome, place))
        });
        if !is_offer || outcome != Outcome::Settled {
            replay.rows_decided += 1;
        }
        let is_right = if is_offer {
            replay.books.reserve(payer, row.payment, outcome)
        } else {
            replay.books.settle_reserved(row.payment);
            outcome == Outcome::Settled
        };
        is_right.then_some(()).ok_or("has the wrong outcome")
    }

    /// The member that should accept a payment, if the log has made its offer.
    pub(super) fn payee(
        self,
        replay: &Replay,
        traffic: &dyn Traffic,
        payment: RowId,
    ) -> Option<MemberId> {
        replay.truth(self.row(payment, Step::Noticed))?;
        replay.books.get(traffic.row(payment).payment.to).map(|(owner, _)| owner)
    }
}
