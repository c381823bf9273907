//! The date on which a payment settles.

use std::collections::BTreeMap;

use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{BusinessDate, DayClose, Height, TimelineId, Timestamp};

const DAY_US: u64 = 24 * 60 * 60 * 1_000_000;

/// The date in UTC, or the day after the last that was `closed` if that is later.
pub(super) fn date_at(time: Timestamp, closed: Option<BusinessDate>) -> BusinessDate {
    let today = (time.0 / DAY_US) as u32;
    BusinessDate(closed.map_or(today, |closed| today.max(closed.0 + 1)))
}

/// The business days that a reader of the feed has needed.
#[derive(Default)]
pub(super) struct Calendar {
    timeline: Option<TimelineId>,
    /// The first block of each day, and the date of the day before. No day is missing between them.
    days: BTreeMap<Height, Option<BusinessDate>>,
}

impl Calendar {
    /// It must be given every close of the feed, before any block that follows it.
    pub(super) fn note(&mut self, closes: &[DayClose]) {
        if !self.days.is_empty() {
            self.days.extend(closes.iter().map(|it| (it.height.next(), Some(it.date))));
        }
    }

    /// The date of the last day that was closed before this block, if there is one and the ledger retains that.
    pub(super) async fn closed_before(
        &mut self,
        client: &Client,
        height: Height,
    ) -> Result<Option<BusinessDate>, Error> {
        if self.timeline.replace(client.timeline()) != self.timeline {
            self.days.clear();
        }
        loop {
            if let Some((_, closed)) = self.days.range(..=height).next_back() {
                return Ok(*closed);
            }
            let date = self.days.values().next().copied();
            let member = client.identity().member;
            let day = match date {
                Some(None) => Err(Error::TooOld),
                _ => {
                    Box::pin(client.day_statement(member, date.flatten(), Freshness::Session)).await
                }
            };
            match day.map(|it| it.day) {
                Ok(day) => self.days.insert(day.from_height, day.previous_date),
                Err(Error::TooOld | Error::NotFound(_)) => self.days.insert(Height(0), None),
                Err(error) => return Err(error),
            };
        }
    }
}
