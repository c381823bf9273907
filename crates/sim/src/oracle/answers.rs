//! What gateways tell clients about their batches.

use kestrel_types::{Answer, Batch, ClientId, Height, Request};

use super::Chain;
use crate::{
    Mark, Marks,
    event_queue::Moment,
    violation::{Checked, ensure},
};

#[derive(Default)]
pub(crate) struct Answers {
    /// The highest block that any client has been told of.
    revealed: Height,
    /// What that was at each review.
    revealed_by: Vec<(Moment, Height)>,
    pub(crate) acknowledged: u64,
    pub(crate) reads: u64,
}

impl Answers {
    /// What a linearizable read that begins now must include.
    pub(crate) fn revealed(&self) -> Height {
        self.revealed
    }

    pub(crate) fn reveal(&mut self, height: Height) {
        self.revealed = self.revealed.max(height);
    }

    pub(crate) fn note_time(&mut self, now: Moment) {
        self.revealed_by.push((now, self.revealed));
    }

    /// A block that some client had been told of before this moment.
    pub(crate) fn revealed_before(&self, moment: Moment) -> Height {
        let earlier = self.revealed_by.iter().rfind(|(at, _)| *at < moment);
        earlier.map_or(Height(0), |(_, height)| *height)
    }

    /// The replica that answers may call the history before `oldest` too old.
    pub(crate) fn check_batch(
        &mut self,
        (chain, oldest): (&Chain, Height),
        batch: &Batch,
        answers: &[Answer],
        marks: &mut Marks,
    ) -> Checked {
        ensure!(answers.len() == batch.requests.len(), NeverLost, "{answers:?} for {batch:?}");
        chain.unrecorded.check_answers(batch, answers)?;
        for (request, answer) in batch.requests.iter().zip(answers) {
            self.check_answer((chain, oldest), (batch.client, request), *answer, marks)?;
        }
        Ok(())
    }

    fn check_answer(
        &mut self,
        (chain, oldest): (&Chain, Height),
        (client, request): (ClientId, &Request),
        answer: Answer,
        marks: &mut Marks,
    ) -> Checked {
        let fate = chain.fate(client, request.seq);
        let first = fate.and_then(|fate| fate.first.as_ref());
        let repeated = fate.is_some_and(|fate| fate.repeated);
        let is_forgotten = first.is_some_and(|(.., place)| place.height < oldest);
        let (right, mark) = match answer {
            Answer::Final(outcome, place) => {
                self.acknowledged += 1;
                self.reveal(place.height);
                let same = first == Some(&(request.operation.clone(), outcome, place));
                let mark = match place.height < chain.genesis() {
                    true => Mark::RepeatFromBackup,
                    false => Mark::RepeatAnswered,
                };
                (same, repeated.then_some(mark))
            }
            Answer::Conflict => {
                (first.is_some_and(|first| first.0 != request.operation), Some(Mark::Conflict))
            }
            // Only a whole history can show that a retired client never used a number.
            Answer::TooOld if first.is_none() => {
                (chain.is_retired(client) && oldest > Height(1), Some(Mark::TooOld))
            }
            Answer::TooOld => (repeated && is_forgotten, Some(Mark::TooOld)),
            Answer::HistoryMissing => (repeated, Some(Mark::HistoryMissing)),
            // `Unrecorded` has demanded the reasons for these.
            Answer::KeyRevoked => (true, Some(Mark::KeyRevoked)),
            Answer::OverBound => (true, Some(Mark::OverBound)),
            Answer::Suspended => (true, Some(Mark::Suspended)),
            Answer::Denied(_) | Answer::Mistimed => (true, None),
            Answer::NoOffer => (false, None),
            Answer::Retired => (chain.is_retired(client) && first.is_none(), Some(Mark::Retired)),
        };
        ensure!(
            right,
            OnlyFinal,
            "{client:?} got {answer:?} for {request:?}; the log has {fate:?}"
        );
        mark.into_iter().for_each(|mark| marks.hit(mark));
        Ok(())
    }

    pub(crate) fn check_readable(
        &mut self,
        chain: &Chain,
        floor: Height,
        height: Height,
    ) -> Checked {
        self.reads += 1;
        ensure!(
            height >= floor,
            OnlyFinal,
            "a read that must include {floor} is served at {height}"
        );
        ensure!(
            height <= chain.height(),
            OnlyFinal,
            "a read is served at {height}, which is not final"
        );
        Ok(())
    }
}
