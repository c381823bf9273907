//! Payment ids: that none is paid twice, that gateways search truly, and what senders are told.

use std::collections::BTreeMap;

use kestrel_types::{
    Answer, Batch, Effect, Executed, Height, MemberId, Operation, Outcome, PaymentId, Place,
};

use super::returns::Returns;
use crate::{
    Mark, Marks,
    violation::{Checked, ensure},
};

/// Whether every attempt under this id says that it may have been sent at any height.
pub(crate) fn is_sent_with_since(id: PaymentId) -> bool {
    id.0[0] % 2 == 1 && id.0[8..] == [0; 8]
}

/// The use of each id in the final log.
#[derive(Default)]
pub(crate) struct PaymentIds(BTreeMap<(MemberId, PaymentId), Vec<Use>>);

type Use = (Operation, Outcome, Place);

impl PaymentIds {
    /// Takes in the next final block.
    pub(crate) fn record(&mut self, executed: &Executed) -> Checked {
        let mut effects = (0..).zip(&executed.effects);
        for Batch { client, requests, annex, .. } in &executed.body.batches {
            for ((at, request), (index, effect)) in (0..).zip(requests).zip(effects.by_ref()) {
                let Some(id) = request.operation.payment_id() else { continue };
                let uses = self.0.entry((client.member, id)).or_default();
                let last = uses.last().map(|(.., place)| place.height);
                // In a short run the ledger's table would hide a search that had missed the id.
                let is_missed = last.is_some_and(|it| it <= annex.absent_through)
                    && !annex.repeats.contains(&at);
                ensure!(
                    !is_missed || *effect == Effect::OtherTimeline,
                    AtMostOnce,
                    "a gateway missed {id} at {last:?}"
                );
                if let Effect::Recorded(outcome) = *effect {
                    ensure!(last.is_none(), AtMostOnce, "{id} of {client:?} was applied twice");
                    uses.push((
                        request.operation.without_id().clone(),
                        outcome,
                        Place { height: executed.header.height, index },
                    ));
                }
            }
        }
        Ok(())
    }

    /// The replica that answers may call the history before `oldest` too old.
    pub(crate) fn check_answers(
        &self,
        oldest: Height,
        (has_ledger_forgotten, has_rules_3): (bool, bool),
        returns: &Returns,
        batch: &Batch,
        answers: &[Answer],
        marks: &mut Marks,
    ) -> Checked {
        ensure!(answers.len() == batch.requests.len(), NeverLost, "{answers:?} for {batch:?}");
        for (request, answer) in batch.requests.iter().zip(answers) {
            let sent = request.operation.identified().expect("these senders use only ids");
            let uses = self.0.get(&(batch.client.member, sent.id)).map_or(&[][..], |it| it);
            let is_right = match *answer {
                Answer::Final(outcome, place) => {
                    uses.contains(&(sent.operation.clone(), outcome, place))
                }
                Answer::Conflict => {
                    marks.hit(Mark::PaymentIdConflict);
                    uses.iter().any(|(first, ..)| *first != sent.operation)
                }
                Answer::TooOld => {
                    marks.hit(Mark::PaymentIdTooOld);
                    let needs_history = is_sent_with_since(sent.id)
                        || has_ledger_forgotten
                        || sent
                            .operation
                            .as_return()
                            .is_some_and(|it| !returns.is_retained(it, oldest));
                    needs_history && oldest > Height(1)
                        || uses.iter().any(|(.., place)| place.height < oldest)
                }
                Answer::Mistimed if !has_rules_3 => sent.created_s != 0,
                // Under rules 3 the rest of a batch shares this verdict, so only the first must be dated.
                Answer::Mistimed => {
                    let first = batch.requests.iter().zip(answers).find(|(_, it)| *it == answer);
                    first
                        .and_then(|(it, _)| it.operation.identified())
                        .is_some_and(|it| it.created_s != 0)
                }
                // `Unrecorded` has demanded the reasons for these.
                Answer::HistoryMissing | Answer::OverBound | Answer::Suspended => true,
                _ => false,
            };
            ensure!(is_right, OnlyFinal, "{request:?} got {answer:?}; the log has {uses:?}");
        }
        Ok(())
    }
}
