//! Turns execution's bare `Duplicate` into the first attempt's outcome, or a conflict.
//!
//! A return or a notice that execution has held back comes here too. By now the history has that block, so the gateway
//! searches again, and orders the batch once more if it has anything new to say of the payment.

use std::collections::BTreeSet;

use kestrel_replica::{Event, Reply, Retry, Submission, Unresolved, keep_decisions};
use kestrel_store::{
    Disk, HistoryReader,
    history::{About, Found, FoundAttempt, Question, Unavailable},
};
use kestrel_types::{
    Answer, Batch, Effect, Evidence, MemberId, Operation, PaymentId, RulesVersion, codec,
};

use crate::Work;

/// How often one call has its batch ordered: once, and again for each stage of a returned payment. Each return of a
/// batch can need that in turn, so the member must send the rest again, within its rates.
const ORDERINGS_MAX: u8 = 4;

/// A final batch whose repeats are being looked up.
pub(super) struct Repeats {
    unresolved: Unresolved,
    pub(super) batch: Batch,
    /// `None` for those that are yet to be looked up.
    answers: Vec<Option<Answer>>,
    /// The first attempt's answer for each repeat that only adds details, while the rules of that block are looked up.
    with_added_details: Vec<(u16, Answer)>,
    /// The returns and notices whose payments may be past retention.
    expired: BTreeSet<u16>,
    /// Whether the annex has gained evidence, with which the batch must be ordered again.
    has_new_evidence: bool,
}

/// Whether the operator's issues have their own claim on this operation's id.
pub(super) fn is_issue(sender: MemberId, operation: &Operation) -> bool {
    sender == MemberId::OPERATOR && operation.is_issue()
}

/// The answer to a request whose id or number `first` has used up, unless that depends on `rules` which are not known.
pub(super) fn compare(
    sent: &Operation,
    first: &FoundAttempt<'_>,
    rules: Option<RulesVersion>,
) -> Option<Answer> {
    let is_repeat = sent.repeats(first.operation)
        || sent.only_adds_details_to(first.operation) && may_add_details(rules?);
    Some(if is_repeat { Answer::Final(first.outcome, first.place) } else { Answer::Conflict })
}

/// Whether a repeat may have details that its first attempt, under these rules, had not.
fn may_add_details(rules: RulesVersion) -> bool {
    !rules.has_details()
}

impl Repeats {
    pub(super) fn new(unresolved: Unresolved) -> Self {
        let batch = codec::decode(&unresolved.batch).expect("this replica encoded it");
        let Unresolved { first, effects, known, .. } = &unresolved;
        let answers = kestrel_replica::answers_to(*first, effects, known).collect();
        let (with_added_details, expired) = Default::default();
        Self { unresolved, batch, answers, with_added_details, expired, has_new_evidence: false }
    }

    pub(super) fn encoded_bytes(&self) -> usize {
        self.unresolved.batch.len()
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.unresolved.interest.is_gone()
    }

    /// Whether execution has held this request back for lack of evidence about the payment that it names.
    fn lacks_evidence(&self, at: usize) -> bool {
        matches!(self.unresolved.effects[at], Effect::HeldBack(_))
            && self.batch.requests[at].operation.earlier_payment().is_some()
    }

    pub(super) fn question(&self, at: u16) -> Option<Question> {
        let at = Some(usize::from(at)).filter(|at| self.answers[*at].is_none())?;
        let (client, request) = (self.batch.client, &self.batch.requests[at]);
        let (sender, operation) = (client.member, &request.operation);
        if self.lacks_evidence(at) {
            Question::earlier_payment(sender, operation)
        } else if let Some((payer, id, _)) = operation.answer() {
            Some(Question::payment(payer, id, About::End(sender)))
        } else if let Some(id) = operation.payment_id() {
            let about = if is_issue(sender, operation) { About::Issue } else { About::FirstUse };
            Some(Question::payment(sender, id, about))
        } else {
            Some(Question::Number(client, request.seq))
        }
    }

    pub(super) fn on_answer(
        &mut self,
        at: u16,
        question: &Question,
        found: Result<Option<Found<'_>>, Unavailable>,
    ) -> Option<Question> {
        let nth = usize::from(at);
        let (request, effect) = (&self.batch.requests[nth], self.unresolved.effects[nth]);
        let asked = request.operation.answer().map(|(.., asked)| asked);
        self.answers[nth] = Some(match (found, asked) {
            (Err(Unavailable::Missing(_) | Unavailable::Unreadable(_)), _) => {
                Answer::HistoryMissing
            }
            (Err(Unavailable::Expired { .. }), _) if self.lacks_evidence(nth) => {
                self.expired.insert(at);
                Answer::OverBound
            }
            (Ok(found), _) if self.lacks_evidence(nth) => self.give_evidence(at, found),
            (Ok(Some(Found::End(end, place))), Some(asked)) => {
                Answer::Final(end.outcome_of(asked), place)
            }
            (Ok(None) | Err(Unavailable::Expired { .. }), Some(_)) => Answer::NoOffer,
            (Err(Unavailable::Expired { .. }), None) => Answer::TooOld,
            (Ok(Some(Found::Attempt(first))), _) => {
                let rules = first.header.map(|header| header.rules);
                let Some(answer) = compare(&request.operation, &first, rules) else {
                    self.with_added_details.push((at, Answer::Final(first.outcome, first.place)));
                    return Some(Question::Rules(first.place.height));
                };
                answer
            }
            (Ok(Some(Found::Rules(rules))), _) => {
                let first = self.with_added_details.iter().find(|(other, _)| *other == at);
                let first = first.filter(|_| may_add_details(rules));
                first.map_or(Answer::Conflict, |(_, answer)| *answer)
            }
            (Ok(Some(other)), _) => unreachable!("{other:?} does not answer {question:?}"),
            (Ok(None), None) => match (question, request.number()) {
                (Question::Payment { .. }, Some(seq)) => {
                    return Some(Question::Number(self.batch.client, seq));
                }
                _ if effect == Effect::Retired => Answer::Retired,
                _ if self.unresolved.barred.contains(&at) => Answer::Conflict,
                _ => Answer::TooOld,
            },
        });
        None
    }

    /// Whether a duplicate whose id is in no block can be an instruction that has gone another way: the ledger's table
    /// also holds [second ids](Batch::second_id), which are hashes.
    fn has_met_alias(&self, at: u16) -> bool {
        let id = self.batch.requests[usize::from(at)].operation.payment_id();
        !self.batch.annex.repeats.contains(&at)
            && (id.is_some_and(PaymentId::is_from_name)
                || self.batch.second_id(at.into()).is_some())
    }

    /// Says in the annex what is known of the payment that a request which was held back names.
    fn give_evidence(&mut self, at: u16, found: Option<Found<'_>>) -> Answer {
        let evidence = match (found, self.unresolved.effects[usize::from(at)]) {
            (Some(Found::Original(original)), _) => Evidence::Found(original),
            (_, Effect::HeldBack(stage)) => Evidence::Absent(stage),
            _ => unreachable!("only a request that was held back lacks evidence"),
        };
        self.has_new_evidence |= self.batch.annex.originals.insert(at, evidence) != Some(evidence);
        Answer::OverBound
    }

    /// Deals with a return or a notice whose payment is in no retained block, given the answers before it.
    fn on_expired<D: Disk>(&mut self, at: u16, history: &HistoryReader<D>) {
        let Batch { client, requests, annex, .. } = &mut self.batch;
        let operation = &requests[usize::from(at)].operation;
        if let Some(original) = history.presented(client.member, operation) {
            self.give_evidence(at, Some(Found::Original(original)));
            return;
        }
        let payment_id = operation.earlier_payment().map(|(_, id)| id);
        let mut earlier = requests.iter().zip(&self.answers).take(at.into());
        let awaits_payment = earlier.any(|(earlier, answer)| {
            let id = earlier.operation.answer().map(|(_, id, _)| id);
            *answer == Some(Answer::OverBound)
                && id.or(earlier.operation.payment_id()) == payment_id
        });
        if !awaits_payment {
            // As a repeat it is too old, and no longer holds back the rest of its batch.
            let repeats = BTreeSet::from_iter(annex.repeats.iter().copied().chain([at]));
            annex.repeats = repeats.into_iter().collect();
            self.has_new_evidence = true;
        }
    }

    /// Replies, or has the batch ordered again. Whatever has not been looked up is told to come again.
    pub(super) fn finish<D: Disk>(mut self, history: &HistoryReader<D>, out: &mut dyn FnMut(Work)) {
        let call = self.unresolved.call;
        if self.is_abandoned() {
            out(Work::Reply(Reply::Retry(call, Retry::Abandoned)));
            return out(Work::Replica(Event::Resolved(call)));
        }
        for at in 0..self.answers.len() {
            // A notice between the wrong parties names no payment, so nothing was asked.
            if self.answers[at].is_none() && self.question(at as u16).is_none() {
                self.answers[at] = Some(self.give_evidence(at as u16, None));
            }
        }
        for at in std::mem::take(&mut self.expired) {
            self.on_expired(at, history);
        }
        let mut answers =
            Vec::from_iter(self.answers.iter().map(|it| it.unwrap_or(Answer::HistoryMissing)));
        // The floor is read last. Once any id is past retention, so may this one be.
        if history.ids_gone_through().0 == 0 {
            for (at, answer) in (0..).zip(&mut answers) {
                if *answer == Answer::TooOld && self.has_met_alias(at) {
                    *answer = Answer::Conflict;
                }
            }
        }
        keep_decisions(&mut answers, &self.unresolved.earlier);
        if self.has_new_evidence && self.may_be_ordered_again(&answers) {
            let Unresolved { first, weight, orderings, known, barred, interest, .. } =
                self.unresolved;
            let mut again = Submission::new(call, &self.batch)
                .weighted(weight)
                .after(first.height)
                .ordered(orderings, answers)
                .while_wanted(interest);
            (again.known, again.barred) = (known, barred);
            out(Work::Replica(Event::Resolved(call)));
            return out(Work::Replica(Event::Submit(again)));
        }
        // The request that waits may be the very offer that a later one answers.
        if let Some(at) =
            answers.iter().position(|it| matches!(it, Answer::OverBound | Answer::Mistimed))
        {
            let waiting = answers[at];
            answers[at..]
                .iter_mut()
                .filter(|it| **it == Answer::NoOffer)
                .for_each(|it| *it = waiting);
        }
        out(Work::Reply(Reply::Answered(call, answers)));
        out(Work::Replica(Event::Resolved(call)));
    }

    /// Another ordering must not record a request after a later one of its batch.
    fn may_be_ordered_again(&self, answers: &[Answer]) -> bool {
        let Unresolved { effects, orderings, .. } = &self.unresolved;
        let last = effects.iter().rposition(|it| matches!(it, Effect::Recorded(_)));
        let is_decided = |answer: &Answer| {
            matches!(
                answer,
                Answer::Final(..) | Answer::TooOld | Answer::Conflict | Answer::Retired
            )
        };
        *orderings < ORDERINGS_MAX && answers[..last.unwrap_or(0)].iter().all(is_decided)
    }
}
