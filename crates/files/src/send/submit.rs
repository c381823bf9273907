//! Sends operations in their order, for as long as the ledger keeps answering.

use std::{
    cell::Cell,
    collections::HashSet,
    future::ready,
    time::{Duration, Instant},
};

use futures_util::{FutureExt, StreamExt, stream};
use kestrel_client::{Decision, Error, Freshness, Obstacle};
use kestrel_types::{BATCH_REQUESTS_MAX, FILE_CLIENT, HASH_CLIENT, Operation, PaymentId, Seq};

use super::Run;

/// The most operations that await their answers. Each has the client's deadline from when it joins them.
const IN_FLIGHT_MAX: usize = 32_768;

pub(super) type Answer = Result<Decision, Error>;

/// Whether a repeat would end in the same way, and the other rows can go on.
fn concerns_one_row(error: &Error) -> bool {
    match error {
        Error::Unknown(delay) => delay.obstacle == Obstacle::StrayAnswer,
        error => *error == Error::Conflict,
    }
}

impl Run<'_> {
    /// Like [`Self::submit`], but does not repeat what a search shows to be recorded. Repeats count towards the member's
    /// limits, so they could use up all that each run of a long file is allowed.
    pub(super) async fn submit_rest(
        &mut self,
        operations: &[Operation],
        progress: impl Fn(usize),
    ) -> Vec<Answer> {
        if operations.len() <= BATCH_REQUESTS_MAX {
            return self.submit(operations, progress).await;
        }
        let ids = operations.iter().enumerate().filter_map(|(at, it)| Some((at, it.payment_id()?)));
        // A repeat stands in for a search that fails.
        let mut found = Box::pin(self.find_many(ids.collect(), false)).await.unwrap_or_default();
        found.retain(|at, it| {
            let is_same = it.operation == operations[*at]
                || it.operation == operations[*at].clone().with_details(None);
            is_same && self.client.timeline() == self.timeline
        });
        let rest = (0..operations.len()).filter(|at| !found.contains_key(at));
        let rest = Vec::from_iter(rest.map(|at| operations[at].clone()));
        let mut answers = self.submit(&rest, progress).await.into_iter();
        let answer = |at| found.get(&at).map(|it| Ok(it.decision)).or_else(|| answers.next());
        (0..operations.len()).filter_map(answer).collect()
    }

    /// One answer for each operation. Those that were never sent share the error that ended the run.
    pub(super) async fn submit(
        &mut self,
        operations: &[Operation],
        progress: impl Fn(usize),
    ) -> Vec<Answer> {
        let hashes =
            self.file.items.iter().filter(|it| it.has_bare_hash()).map(|it| it.id).collect();
        let mut answers = vec![None; operations.len()];
        let (mut window, mut answered) = (IN_FLIGHT_MAX, 0);
        let mut answered_at = Instant::now();
        loop {
            let (before, mut failures, has_failed) = (answered, Vec::new(), Cell::new(false));
            let mut waiting =
                Vec::from_iter((0..answers.len()).filter(|at| answers[*at].is_none()));
            let (count, round_bytes) =
                self.common.pace.round(waiting.iter().map(|at| &operations[*at]));
            let (is_last, begun) = (count == waiting.len(), Instant::now());
            waiting.truncate(count);
            let mut sent = stream::iter(waiting)
                .take_while(|_| ready(!has_failed.get()))
                .map(|at| {
                    self.submit_one(operations[at].clone(), &hashes).map(move |answer| (at, answer))
                })
                .buffered(window);
            while let Some((at, answer)) = sent.next().await {
                match answer {
                    Err(error) if !concerns_one_row(&error) => {
                        has_failed.set(true);
                        failures.push((at, error));
                    }
                    _ => {
                        answers[at] = Some(answer);
                        progress(answered);
                        (answered, answered_at) = (answered + 1, Instant::now());
                    }
                }
            }
            drop(sent);
            let (too_old, failures): (Vec<_>, Vec<_>) =
                failures.into_iter().partition(|(_, error)| *error == Error::TooOld);
            if !too_old.is_empty()
                && let Err(error) = Box::pin(self.follow_floor()).await
            {
                too_old.into_iter().for_each(|(at, _)| answers[at] = Some(Err(error.clone())));
            }
            match failures.first() {
                None if has_failed.get() => {}
                None if is_last => return answers.into_iter().flatten().collect(),
                None => round_bytes
                    .into_iter()
                    .for_each(|it| self.common.pace.note(it, begun.elapsed())),
                // The ledger answers, but not so many within one deadline, as under a limit on the member's rate.
                Some((_, Error::Unknown(_))) if answered > before => {
                    window = window.min(answered - before).div_ceil(4);
                }
                Some((_, Error::Unknown(delay)))
                    if delay.obstacle == Obstacle::Overloaded
                        && answered_at.elapsed() < Box::pin(self.time_in_debt()).await => {}
                Some((_, error)) => {
                    let or_failure = |it: Option<_>| it.unwrap_or_else(|| Err(error.clone()));
                    return answers.into_iter().map(or_failure).collect();
                }
            }
        }
    }

    /// Twice the time for which the member's limit on its rate holds it back after one full batch.
    async fn time_in_debt(&self) -> Duration {
        let member = self.client.member(self.client.identity().member, Freshness::Session).await;
        let rate = member.map_or(0, |it| it.value.limits.transfers_per_second);
        Duration::from_secs(2 * BATCH_REQUESTS_MAX as u64).checked_div(rate).unwrap_or_default()
    }

    fn submit_one(
        &self,
        operation: Operation,
        hashes: &HashSet<PaymentId>,
    ) -> impl Future<Output = Answer> + use<> {
        let Self { client, timeline, since, .. } = *self;
        match operation {
            Operation::Identified(payment) => {
                let number = if hashes.contains(&payment.id) { HASH_CLIENT } else { FILE_CLIENT };
                client
                    .pay_from(number, timeline, since, payment.id, payment.operation)
                    .left_future()
            }
            answer => client.submit_in(timeline, 0, Seq(0), answer).right_future(),
        }
    }

    /// Raises `since` if the floor has risen and the file is still newer than it. Otherwise it is [`Error::TooOld`].
    async fn follow_floor(&mut self) -> Result<(), Error> {
        let floor = self.common.floors.above(self.client, self.since.height()).await?;
        if floor.since.height() <= self.since.height()
            || self.file.recognised_since() <= Some(floor.retained_from)
        {
            return Err(Error::TooOld);
        }
        self.since = floor.since;
        Ok(())
    }
}
