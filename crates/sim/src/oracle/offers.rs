//! Offers: that each ends once, by its payee or on time, and that every answer is told that end.

use std::collections::BTreeMap;

use kestrel_types::{
    Answer, Batch, Effect, Elapsed, EventKind, Executed, Height, LedgerEvent, MemberId, OfferEnd,
    Operation, Outcome, PaymentId, Place, Refusal, Transfer,
};

use crate::{
    Mark, Marks,
    violation::{Checked, ensure},
    workload,
};

/// The payer, the payee and the id.
type Name = (MemberId, MemberId, PaymentId);

/// The offers of the final log.
#[derive(Default)]
pub(crate) struct Offers {
    open: BTreeMap<Name, (Transfer, Elapsed)>,
    /// Only retention allows a name more than one.
    ends: BTreeMap<Name, Vec<(OfferEnd, Place)>>,
    /// Where an answer first found no open offer.
    first_missed: BTreeMap<Name, Place>,
}

impl Offers {
    /// Takes in the next final block, which leaves the elapsed time at `now`. Returns what its offers paid.
    pub(crate) fn record(&mut self, block: &Executed, now: Elapsed) -> Checked<Vec<Transfer>> {
        let (height, mut paid) = (block.header.height, Vec::new());
        for event in block.events.iter().filter(|it| it.index as usize >= block.effects.len()) {
            if event.kind.payment_id().is_some() {
                self.end(event, height, now, OfferEnd::Expired)?;
            }
        }
        let late = self.open.iter().find(|(_, (_, expires))| *expires <= now);
        ensure!(late.is_none(), OnTime, "{late:?} outlasts its lifetime, at {height}");

        for (index, (client, request)) in (0..).zip(block.body.requests()) {
            let effect = block.effects[index as usize];
            if let Operation::Offer { transfer, lifetime_ms } = request.operation.inner()
                && let (Some(id), Effect::Recorded(Outcome::Settled)) =
                    (request.operation.payment_id(), effect)
            {
                let expires = Elapsed(now.0 + u64::from(*lifetime_ms) * 1000);
                self.open.insert(
                    (client.member, workload::owner(transfer.to), id),
                    (transfer.clone(), expires),
                );
            }
            let Some((payer, id, asked)) = request.operation.answer() else { continue };
            if effect == Effect::Duplicate {
                self.first_missed
                    .entry((payer, client.member, id))
                    .or_insert(Place { height, index });
            }
            let is_open = self.open.contains_key(&(payer, client.member, id));
            let is_right = match (effect, block.event(index)) {
                (Effect::Recorded(outcome), Some(event)) => {
                    let end = self.end(event, height, now, asked)?;
                    paid.extend((end == OfferEnd::Accepted).then(|| event.payment().transfer));
                    is_open && outcome == end.outcome_of(asked)
                }
                (Effect::Recorded(_), None) | (_, Some(_)) => false,
                _ => effect != Effect::Duplicate || !is_open,
            };
            ensure!(is_right, AtMostOnce, "{request:?} of {client:?} is {effect:?} at {height}");
        }
        Ok(paid)
    }

    fn end(
        &mut self,
        event: &LedgerEvent,
        height: Height,
        now: Elapsed,
        asked: OfferEnd,
    ) -> Checked<OfferEnd> {
        let EventKind::OfferEnded(id, end) = event.kind else {
            panic!("{event:?} is no end of an offer")
        };
        let name = (event.payer, event.payee, id);
        let is_right = self.open.remove(&name).is_some_and(|(transfer, expires)| {
            transfer == event.payment().transfer
                && (end == OfferEnd::Expired) == (expires <= now)
                && (end == asked
                    || end == OfferEnd::Expired
                    || (asked, end) == (OfferEnd::Accepted, OfferEnd::Cancelled))
        });
        ensure!(is_right, AtMostOnce, "{event:?} at {height} does not follow from an open offer");
        self.ends.entry(name).or_default().push((end, Place { height, index: event.index }));
        Ok(end)
    }

    /// Checks what a batch of answers is told. The replica may lack the history before `oldest`.
    pub(crate) fn check_answers(
        &self,
        oldest: Height,
        batch: &Batch,
        answers: &[Answer],
        marks: &mut Marks,
    ) -> Checked {
        ensure!(answers.len() == batch.requests.len(), NeverLost, "{answers:?} for {batch:?}");
        for (request, answer) in batch.requests.iter().zip(answers) {
            let (payer, id, asked) =
                request.operation.answer().expect("the batch has only answers");
            let ends = self.ends.get(&(payer, batch.client.member, id)).map_or(&[][..], |it| it);
            let is_right = match *answer {
                Answer::NoOffer => {
                    let missed = self.first_missed.get(&(payer, batch.client.member, id));
                    missed.is_some_and(|missed| {
                        ends.iter().all(|(_, ended)| ended > missed || ended.height < oldest)
                    })
                }
                Answer::Final(outcome, place) => {
                    match outcome {
                        Outcome::Refused(Refusal::OfferExpired) => {
                            marks.hit(Mark::OfferAnsweredLate)
                        }
                        Outcome::Refused(Refusal::OfferAccepted) => {
                            marks.hit(Mark::OfferAnsweredTwice)
                        }
                        _ => {}
                    }
                    ends.iter()
                        .any(|(end, ended)| (end.outcome_of(asked), *ended) == (outcome, place))
                }
                // `Unrecorded` has demanded the reasons for these.
                Answer::HistoryMissing | Answer::OverBound | Answer::Suspended => true,
                _ => false,
            };
            ensure!(is_right, OnlyFinal, "{request:?} got {answer:?}; the log has {ends:?}");
        }
        Ok(())
    }
}
