//! Answer: tell clients what became of their batches. This starts from a [`FinalBlock`], and from
//! nothing else.

use std::time::Duration;

use kestrel_types::{Answer, Effect, FinalBlock, Outcome, Place};

use super::Gateway;
use crate::{
    context::Context,
    interface::{ArchiveJob, CallId, Command, Reply, Retry, Submission, Unresolved},
};

impl Gateway {
    /// Whether a block has a ticket of this incarnation on something that it does not remember sending.
    /// Such a block must not be [answered](Self::answer), since its outcomes are those of other batches.
    pub(crate) fn disowns(&self, block: &FinalBlock) -> bool {
        let (body, bytes) = (&block.executed.body, &block.executed.block.bytes);
        body.parcels.iter().filter(|parcel| self.forwarder.issued(&parcel.ticket)).any(|parcel| {
            let spans = body.spans[parcel.batches.clone()].iter();
            let batches = spans.map(|span| Some(&bytes[span.start as usize..span.end as usize]));
            let barrier = (parcel.batches.is_empty() && !parcel.is_cut_short).then_some(None);
            let mut numbered = batches.chain(barrier).zip(parcel.ticket.number..=u64::MAX);
            numbered.any(|(batch, number)| self.forwarder.disowns(number, batch))
        })
    }

    /// Answers this gateway's batches in a block, and releases the reads behind them. Returns whether
    /// the block holds a parcel of this incarnation that can serve as its barrier.
    pub(crate) fn answer(&mut self, block: &FinalBlock, cx: &mut Context<'_>) -> bool {
        let (body, effects) = (&block.executed.body, &block.executed.effects);
        let (height, mut holds_any) = (block.executed.header.height, false);
        for parcel in &body.parcels {
            if !self.forwarder.issued(&parcel.ticket) {
                continue;
            }
            holds_any |= parcel.ticket.number >= self.barriers_from;
            let (mut number, mut index) = (parcel.ticket.number, parcel.first_request as usize);
            self.reads.pass_barrier(number, height, cx.now);
            self.forwarder.pass_barrier(number);
            for read in &body.batches[parcel.batches.clone()] {
                // A second copy of a batch finds it answered.
                if let Some(batch) = self.forwarder.finish(number) {
                    let first = Place { height, index: index as u32 };
                    // A query has no effect, and its one answer only names its block.
                    let effects = match read.annex.query {
                        Some(_) => &[Effect::Recorded(Outcome::Settled)],
                        None => &effects[index..][..read.requests.len()],
                    };
                    self.answer_batch(batch, first, effects, cx);
                }
                (number, index) = (number + 1, index + read.requests.len());
            }
            if parcel.is_cut_short {
                self.refuse_unread(number, cx);
            }
        }
        // Two processes of one replica must not take the same generation.
        holds_any && !body.parcels.iter().any(|it| self.forwarder.is_of_another_life(&it.ticket))
    }

    /// The history has answered a batch that held a repeat.
    pub(crate) fn on_resolved(&mut self, call: CallId, now: Duration) {
        assert!(self.resolving.remove(&call), "a batch is resolved once");
        self.on_resolving(now);
    }

    pub(crate) fn on_resolving(&mut self, now: Duration) {
        self.resolving_moved_at = now;
    }

    /// Replies to a batch, unless it holds a repeat: only the history knows how that one ended.
    fn answer_batch(
        &mut self,
        batch: Submission,
        first: Place,
        effects: &[Effect],
        cx: &mut Context<'_>,
    ) {
        if effects.first() == Some(&Effect::OtherTimeline) {
            return cx.reply(Reply::Retry(batch.call, Retry::Recovered));
        }
        let answers = answers_to(first, effects, &batch.known);
        let call = batch.call;
        if let Some(mut answers) = answers.collect::<Option<Vec<_>>>() {
            keep_decisions(&mut answers, &batch.earlier);
            cx.reply(Reply::Answered(call, answers));
        } else {
            let Submission {
                bytes: batch,
                weight,
                interest,
                orderings,
                earlier,
                known,
                barred,
                ..
            } = batch;
            let (effects, orderings) = (effects.into(), orderings + 1);
            let job = Unresolved {
                call,
                batch,
                first,
                effects,
                weight,
                orderings,
                earlier,
                known,
                barred,
                interest,
            };
            if self.resolving.is_empty() {
                self.on_resolving(cx.now);
            }
            if self.unarchived.back().is_none_or(|(height, _)| *height < first.height) {
                self.unarchived.push_back((first.height, cx.now));
            }
            self.resolving.insert(call);
            cx.command(Command::Archive(ArchiveJob::Resolve(job)));
        }
    }

    /// The ledger stopped reading at this batch, which is no fault of those behind it.
    fn refuse_unread(&mut self, number: u64, cx: &mut Context<'_>) {
        if let Some(batch) = self.forwarder.finish(number) {
            cx.reply(Reply::Retry(batch.call, Retry::NotInRules));
        }
        self.forwarder.renumber(cx.now);
    }
}

/// The answer to each request of a batch that begins at `first`, unless the history must be searched for it. `known`
/// is as in a [`Submission`].
pub fn answers_to(
    first: Place,
    effects: &[Effect],
    known: &[(u16, Answer)],
) -> impl Iterator<Item = Option<Answer>> {
    effects.iter().zip(0..).map(move |(effect, at)| match *effect {
        Effect::Recorded(outcome) => {
            Some(Answer::Final(outcome, Place { index: first.index + at, ..first }))
        }
        Effect::OverBound => Some(Answer::OverBound),
        Effect::KeyRevoked => Some(Answer::KeyRevoked),
        Effect::Denied(denial) => Some(Answer::Denied(denial)),
        Effect::Suspended => Some(Answer::Suspended),
        Effect::Mistimed => Some(Answer::Mistimed),
        Effect::Duplicate => {
            let nth = known.binary_search_by_key(&at, |(position, _)| u32::from(*position));
            nth.ok().map(|nth| known[nth].1)
        }
        Effect::Retired | Effect::HeldBack(_) => None,
        Effect::OtherTimeline => unreachable!("all requests of a batch have one timeline"),
    })
}

/// Restores the decisions of a batch's `earlier` ordering. A key that has been revoked since undoes none of them.
pub fn keep_decisions(answers: &mut [Answer], earlier: &[Answer]) {
    for (answer, earlier) in answers.iter_mut().zip(earlier) {
        if matches!(earlier, Answer::Final(..)) {
            *answer = *earlier;
        }
    }
}
