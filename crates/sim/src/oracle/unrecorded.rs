//! Answers that decide nothing. Each needs an attempt at that request in the final log, which met that very obstacle.

use std::collections::BTreeMap;

use kestrel_types::{Answer, Batch, ClientId, Effect, Executed, Request, codec};

use crate::violation::{Checked, ensure};

/// By client and encoded request: the effects of its attempts that recorded nothing.
#[derive(Default)]
pub(crate) struct Unrecorded(BTreeMap<(ClientId, Vec<u8>), Vec<Effect>>);

impl Unrecorded {
    /// Takes in the next final block.
    pub(crate) fn record(&mut self, block: &Executed) {
        for ((client, request), effect) in block.body.requests().zip(&block.effects) {
            self.add(client, request, *effect);
        }
    }

    fn add(&mut self, client: ClientId, request: &Request, effect: Effect) {
        if !matches!(effect, Effect::Recorded(_)) {
            self.0.entry((client, codec::encode(request))).or_default().push(effect);
        }
    }

    pub(crate) fn check_answers(&self, batch: &Batch, answers: &[Answer]) -> Checked {
        for (at, (request, answer)) in batch.requests.iter().zip(answers).enumerate() {
            if matches!(
                answer,
                Answer::Final(..) | Answer::Conflict | Answer::TooOld | Answer::Retired
            ) {
                continue;
            }
            // An answer that found no offer shares the verdict of an earlier request, which may be that offer.
            let may_wait = request.operation.answer().is_some() && answers[..at].contains(answer);
            let explains = |effect: &Effect| match (*answer, *effect) {
                (Answer::OverBound, Effect::OverBound | Effect::HeldBack(_))
                | (
                    Answer::HistoryMissing,
                    Effect::Duplicate | Effect::Retired | Effect::HeldBack(_),
                )
                | (Answer::NoOffer, Effect::Duplicate)
                | (Answer::KeyRevoked, Effect::KeyRevoked)
                | (Answer::Suspended, Effect::Suspended)
                | (Answer::Mistimed, Effect::Mistimed) => true,
                (Answer::OverBound | Answer::Mistimed, Effect::Duplicate) => may_wait,
                (Answer::Denied(told), Effect::Denied(denial)) => told == denial,
                _ => false,
            };
            let effects = self.0.get(&(batch.client, codec::encode(request)));
            let has_reason = effects.is_some_and(|it| it.iter().any(explains));
            ensure!(has_reason, OnlyFinal, "{request:?} got {answer:?}; the log has {effects:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{MemberId, Operation, Outcome, PaymentId, Seq, TimelineId};

    use super::*;
    use crate::workload::LASTING_KEY;

    #[test]
    fn an_answer_to_an_offer_is_turned_away_only_for_the_reason_that_the_log_has() {
        let operation = Operation::Accept { payer: MemberId(1), id: PaymentId([1; 16]) };
        let batch = Batch {
            client: ClientId { member: MemberId(2), number: 0 },
            key: LASTING_KEY,
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(0), operation }],
            annex: Default::default(),
        };
        let reasons = [
            (Effect::OverBound, Some(Answer::OverBound)),
            (Effect::Suspended, Some(Answer::Suspended)),
            (Effect::KeyRevoked, Some(Answer::KeyRevoked)),
            (Effect::Mistimed, Some(Answer::Mistimed)),
            (Effect::Duplicate, Some(Answer::HistoryMissing)),
            (Effect::Recorded(Outcome::Settled), None),
        ];
        for (effect, right) in reasons {
            let mut log = Unrecorded::default();
            log.add(batch.client, &batch.requests[0], effect);
            for answer in reasons.iter().filter_map(|(_, answer)| *answer) {
                assert_eq!(log.check_answers(&batch, &[answer]).is_ok(), Some(answer) == right);
            }
        }
    }
}
