//! Reads the member's payments in bulk, where a search for each would be slow.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_api::Cursor;
use kestrel_client::{Decision, Error, FeedEntry, Recorded};
use kestrel_types::{Height, PaymentId};

use super::Run;

/// Up to so many ids are all searched for.
pub(super) const SEARCHED_MAX: usize = 128;
/// Of more, so many are searched for first.
const SAMPLED_MAX: usize = 32;
/// The feed is read for at most this long for each id that is sought, which is about half of what a search takes.
const FEED_TIME_PER_ID: Duration = Duration::from_micros(250);

impl Run<'_> {
    /// What is recorded under the ids of the file's rows. It is empty if a sample shows none.
    pub(super) async fn find_rows(&self) -> Result<HashMap<usize, Recorded>, Error> {
        let rows = 0..self.file.items.len();
        let mut found = self.find_many(self.ids_of(rows.clone()), false).await?;
        if !found.is_empty() {
            let rest = self.ids_of(rows.filter(|at| !found.contains_key(at)));
            found.extend(self.find_many(rest, true).await?);
        }
        Ok(found)
    }

    /// What is recorded under `ids`, by the position that comes with each.
    ///
    /// A sample shows where the file's runs began, and the feed is read from there. Unless the answer
    /// `is_exact`, it lacks what was recorded before all of the sample.
    pub(super) async fn find_many(
        &self,
        ids: Vec<(usize, PaymentId)>,
        is_exact: bool,
    ) -> Result<HashMap<usize, Recorded>, Error> {
        if ids.is_empty() {
            return Ok(HashMap::new());
        }
        let step = if ids.len() > SEARCHED_MAX { ids.len().div_ceil(SAMPLED_MAX) } else { 1 };
        let sample: HashMap<_, _> = ids.iter().step_by(step).copied().collect();
        let rest = ids.iter().filter(|(at, _)| !sample.contains_key(at));
        let mut rest: HashMap<_, _> = rest.map(|&(at, id)| (id, at)).collect();
        let mut found = HashMap::from_iter(self.find_all(sample).await?);
        let is_read = match found.values().map(|it| it.decision.place.height).min() {
            // The searches below stand in for a feed that fails.
            Some(from) if !rest.is_empty() => {
                Box::pin(self.find_in_feed(from, &mut rest, &mut found)).await.unwrap_or(false)
            }
            _ => true,
        };
        if is_exact || !is_read {
            found.extend(
                self.find_all(ids.into_iter().filter(|(_, id)| rest.contains_key(id))).await?,
            );
        }
        Ok(found)
    }

    /// Moves the `sought` ids that the feed has `from` this height on to `found`. Returns whether it has read enough.
    async fn find_in_feed(
        &self,
        from: Height,
        sought: &mut HashMap<PaymentId, usize>,
        found: &mut HashMap<usize, Recorded>,
    ) -> Result<bool, Error> {
        let end =
            Instant::now() + FEED_TIME_PER_ID * u32::try_from(sought.len()).unwrap_or(u32::MAX);
        let now = self.client.feed_from_now().await?.cursor();
        // Only a cursor from a replica names its timeline.
        let mut feed = self.client.feed(Cursor { height: from, ..now });
        while feed.cursor() < now && !sought.is_empty() {
            if Instant::now() > end {
                return Ok(false);
            }
            for FeedEntry { sent, place, .. } in feed.next().await? {
                if let Some(sent) = sent
                    && let Some(at) =
                        sent.request.operation.payment_id().and_then(|id| sought.remove(&id))
                {
                    let decision = Decision { outcome: sent.outcome, place };
                    found.insert(at, Recorded { operation: sent.request.operation, decision });
                }
            }
        }
        Ok(true)
    }
}
