//! The order in which a file's transactions are sent.
//!
//! A row that is inserted into a [series](PaymentFile::series) shifts a paid one onto an unused id. So an unused id
//! is sent only once each used id of its series has proved to be the same payment. That takes three rounds:
//!
//! 1. The first of each series. No run sends any other before that one is decided, so if it is new, all are.
//! 2. The others whose ids the history has. Each is a repeat or a conflict, and pays nothing.
//! 3. The rest.

use std::{
    cell::OnceCell,
    collections::{HashMap, HashSet},
    future::ready,
};

use futures_util::{FutureExt, StreamExt, future::try_join_all, stream};
use kestrel_client::{Client, Error, FoundPayments, Freshness, PaymentSearch};
use kestrel_types::{Height, Operation, PaymentId, Place, Seq};

use super::{READS_MAX, Status};
use crate::PaymentFile;

/// The most transactions that await their answers. Each has the client's deadline from when it joins them.
const IN_FLIGHT_MAX: usize = 32_768;

/// Sends one operation for each of the file's transactions. Earlier runs lie at or below `start`.
pub(super) async fn submit(
    client: &Client,
    file: &PaymentFile,
    operations: Vec<Operation>,
    since: Option<Height>,
    start: Height,
    progress: impl Fn(usize),
) -> Vec<Status> {
    let mut run = Run {
        client,
        file,
        since,
        progress: &progress,
        statuses: vec![None; operations.len()],
        waiting: operations.into_iter().enumerate().collect(),
        answered: 0,
        failure: OnceCell::new(),
    };
    run.send(|id| !file.series.contains_key(&id)).await;
    if run.failure.get().is_none() {
        match find_used(client, run.doubtful(start), start).await {
            Ok(used) => run.send(|id| used.contains(&id)).await,
            Err(error) => run.failure = error.into(),
        }
    }
    run.send(|_| true).await;
    let unsent = || Status::Unknown(run.failure.get().expect("only a failure leaves any").clone());
    run.statuses.into_iter().map(|status| status.unwrap_or_else(unsent)).collect()
}

struct Run<'a> {
    client: &'a Client,
    file: &'a PaymentFile,
    since: Option<Height>,
    progress: &'a dyn Fn(usize),
    statuses: Vec<Option<Status>>,
    /// What has not been sent, each with its position in the file.
    waiting: Vec<(usize, Operation)>,
    answered: usize,
    /// Once the cluster has failed to answer, the rest would each wait for their deadline in vain.
    failure: OnceCell<Error>,
}

impl Run<'_> {
    /// One round. A series ends with the first of its transactions that gets no decision.
    async fn send(&mut self, is_due: impl Fn(PaymentId) -> bool) {
        let Self { client, file, since, ref failure, .. } = *self;
        let due = Vec::from_iter(self.waiting.extract_if(.., |(at, _)| is_due(file.items[*at].id)));
        let timeline = client.timeline();
        let submit = |operation| match (operation, since) {
            (Operation::Identified(payment), Some(since)) => {
                client.pay_in(timeline, since, payment.id, payment.operation).left_future()
            }
            (operation, _) => client.submit(0, Seq(0), operation).right_future(),
        };
        let mut answers = stream::iter(due)
            .take_while(|_| ready(failure.get().is_none()))
            .map(|(at, operation)| submit(operation).map(move |answer| (at, answer)))
            .buffered(IN_FLIGHT_MAX);
        let mut ended = HashMap::new();
        while let Some((at, answer)) = answers.next().await {
            let status = match answer {
                Ok(decision) => Status::of(&file.items[at].action, decision),
                Err(Error::Conflict) => Status::Conflict,
                Err(Error::TooOld) => Status::Unknown(Error::TooOld),
                Err(error) => Status::Unknown(failure.get_or_init(|| error).clone()),
            };
            if status.place().is_none() {
                ended.entry(series(file, at)).or_insert_with(|| status.clone());
            }
            self.statuses[at] = Some(status);
            (self.progress)(self.answered);
            self.answered += 1;
        }
        self.waiting.retain(|(at, _)| {
            self.statuses[*at] = ended.get(&series(file, *at)).cloned();
            self.statuses[*at].is_none()
        });
    }

    /// The waiting ids of each series that an earlier run began. The order of equal transactions does not matter, so
    /// a series that has no others is left out.
    fn doubtful(&self, start: Height) -> Vec<PaymentId> {
        let items = &self.file.items;
        let begun: HashMap<_, _> = (items.iter().zip(&self.statuses))
            .filter_map(|(item, status)| {
                (status.as_ref()?.place()?.height <= start).then_some((item.id, &item.action))
            })
            .collect();
        let waiting = self.waiting.iter().map(|(at, _)| (series(self.file, *at), &items[*at]));
        let mixed: HashSet<_> = (waiting.clone())
            .filter_map(|(first, item)| (**begun.get(&first)? != item.action).then_some(first))
            .collect();
        waiting.filter(|(first, _)| mixed.contains(first)).map(|(_, item)| item.id).collect()
    }
}

/// The first id of the series of the transaction at this position.
fn series(file: &PaymentFile, at: usize) -> PaymentId {
    let id = file.items[at].id;
    file.series.get(&id).copied().unwrap_or(id)
}

/// Those of `ids` that this member had used by the height `start`, and perhaps some that it has used since.
async fn find_used(
    client: &Client,
    ids: Vec<PaymentId>,
    start: Height,
) -> Result<HashSet<PaymentId>, Error> {
    let mut unfound = HashSet::<_>::from_iter(ids.iter().copied());
    for some in ids.chunks(READS_MAX) {
        let sought = some.iter().filter(|id| unfound.contains(id));
        let found = try_join_all(sought.map(|id| place_of(client, *id))).await?;
        let found = found.into_iter().flatten().inspect(|(_, id)| _ = unfound.remove(id));
        let Some((last, _)) = found.max() else { continue };
        // The rows below it were sent just after it, and a page of the feed costs little more than a search.
        let (mut feed, mut is_fruitful) = (client.feed(last), true);
        while is_fruitful && !unfound.is_empty() && feed.cursor().height <= start {
            let sent = feed.next().await?.into_iter().filter_map(|entry| entry.sent);
            let sent = sent.filter_map(|it| it.request.operation.payment_id());
            is_fruitful = sent.filter(|id| unfound.remove(id)).count() > 0;
        }
    }
    Ok(ids.into_iter().filter(|id| !unfound.contains(id)).collect())
}

/// A place that shows that this member has used the id, if the history has one.
async fn place_of(client: &Client, id: PaymentId) -> Result<Option<(Place, PaymentId)>, Error> {
    let search = PaymentSearch::by_id(id).sent_by(client.identity().member);
    match client.find_payments(&search, Freshness::Session).await {
        Ok(FoundPayments { entries, events, .. }) => {
            let place = entries.first().map(|it| it.place).or(events.first().map(|it| it.place));
            Ok(place.map(|place| (place, id)))
        }
        // The file is newer than whatever is past retention.
        Err(Error::TooOld) => Ok(None),
        Err(error) => Err(error),
    }
}
