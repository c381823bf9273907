//! Reads the member's payments in bulk, where a search for each would be slow or their ids are not known.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_api::Cursor;
use kestrel_client::{Decision, Entry, Error, FeedEntry, Freshness, Obstacle, Period, Recorded};
use kestrel_types::{AccountId, Amount, Height, PaymentId, Place, Transfer};

use super::Run;
use crate::ids::SAMPLED_ROWS_MAX;

/// Up to so many ids are all searched for.
const SEARCHED_MAX: usize = 128;
/// The feed is read for at most this long for each id that is sought, which is about half of what a search takes.
const FEED_TIME_PER_ID: Duration = Duration::from_micros(250);
/// A statement is read for so many entries more than the file has rows, and for at most so many short pages.
const FURTHER_ENTRIES_MAX: usize = 10_000;
const SHORT_PAGES_MAX: usize = 32;
/// Pages grow only while they arrive quickly, so that a thin line carries each before the client tries elsewhere.
const FIRST_PAGE_ENTRIES: u32 = 32;
const PAGE_ENTRIES_MAX: u32 = 1000;
/// A page is quick if it takes at most this much longer than the quickest, which stands for the round trip.
const QUICK_PAGE: Duration = Duration::from_millis(400);
/// A statement runs forwards, so it is read in spans of blocks: the newest first, and each longer than the last.
const FIRST_SPAN_BLOCKS: u64 = 256;
const SPAN_GROWTH: u64 = 4;

impl Run<'_> {
    /// What is recorded under `ids` and `probes`, by the position that comes with each.
    ///
    /// The probes and a sample show where the file's runs began, and the feed is read from there. Unless the answer
    /// `is_exact`, it lacks what was recorded before all of those.
    pub(super) async fn find_many(
        &self,
        ids: Vec<(usize, PaymentId)>,
        probes: &[(usize, PaymentId)],
        is_exact: bool,
    ) -> Result<HashMap<usize, Recorded>, Error> {
        let step = if ids.len() > SEARCHED_MAX { ids.len().div_ceil(SAMPLED_ROWS_MAX) } else { 1 };
        let sample: HashMap<_, _> = ids.iter().step_by(step).chain(probes).copied().collect();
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

    /// The debits with an id among the latest entries of an account.
    pub(super) async fn latest_debits(
        &self,
        account: AccountId,
    ) -> Result<Vec<(PaymentId, Place, Transfer)>, Error> {
        self.debits_through(account, self.start).await
    }

    /// Likewise, as of the height `end`.
    pub(super) async fn debits_through(
        &self,
        account: AccountId,
        end: Height,
    ) -> Result<Vec<(PaymentId, Place, Transfer)>, Error> {
        let (mut debits, mut entries, mut short_pages) = (Vec::new(), 0, 0);
        let (mut last, mut span, mut cursor) = (end, FIRST_SPAN_BLOCKS, None);
        let (mut limit, mut quickest) = (FIRST_PAGE_ENTRIES, Duration::MAX);
        while last > self.since.height()
            && entries < self.file.items.len() + FURTHER_ENTRIES_MAX
            && short_pages < SHORT_PAGES_MAX
        {
            let before = Height(last.0.saturating_sub(span));
            let period = Period {
                from_height: (before > self.since.height()).then(|| before.next()),
                to_height: Some(last),
                cursor,
                limit: Some(limit),
                ..Period::default()
            };
            let asked = Instant::now();
            let page =
                match Box::pin(self.client.statement(account, period, Freshness::Session)).await {
                    // The file is newer than whatever is past retention, or else its `since` stops all that it sends.
                    Err(Error::TooOld) => break,
                    // A block that every replica has lost must not stop an account's files for ever.
                    Err(Error::Unknown(delay)) if lacks_block(&delay.obstacle) => break,
                    page => page?.value,
                };
            entries += page.entries.len();
            let took = asked.elapsed();
            quickest = quickest.min(took);
            if page.entries.len() < limit as usize {
                short_pages += 1;
            } else if took <= quickest + QUICK_PAGE {
                limit = PAGE_ENTRIES_MAX.min(2 * limit);
            }
            debits.extend(page.entries.into_iter().filter_map(|it| debit(account, it)));
            cursor = page.next;
            if cursor.is_none() {
                (last, span) = (before, span.saturating_mul(SPAN_GROWTH));
            }
        }
        Ok(debits)
    }
}

/// The client passes on only the text of a problem that it has retried.
fn lacks_block(obstacle: &Obstacle) -> bool {
    matches!(obstacle, Obstacle::TurnedAway(_, why) if why.contains("does not hold block"))
}

fn debit(from: AccountId, entry: Entry) -> Option<(PaymentId, Place, Transfer)> {
    let amount = Amount(entry.change.0.checked_neg()?.try_into().ok()?);
    let transfer = Transfer {
        from,
        to: entry.counterparty?,
        amount,
        reference: entry.reference.map(Box::from),
    };
    Some((entry.payment_id?, entry.place, transfer))
}
