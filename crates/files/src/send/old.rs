//! Finds out whether an earlier release may have sent a file whose name is not claimed.
//!
//! Release 0.2.0 claimed no name. Release 0.3.0 claimed none for CSV without `--message-id`, nor for a message whose
//! transactions all have ids. What they paid may have other ids by now, so such a file is looked up and not sent.

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::Timestamp;
use kestrel_client::{Error, Recorded};
use kestrel_types::{Height, Operation, PaymentId, Place, RulesVersion};

use super::{Run, SendError, age, claim, floor::first_retained, unclaimed::Link};
use crate::FileError;

/// So many rows are sought. It is as many as release 0.3.0 claimed the ids of.
const PROBES_MAX: usize = 32;

/// What the ledger shows of an unclaimed name.
pub(super) enum Past {
    /// Nothing suggests that it was used.
    Unsent,
    /// It may have been used, for these rows or for others.
    Unknown,
    /// It was used for other rows.
    OtherRows,
}

impl Run<'_> {
    pub(super) async fn past(&mut self) -> Result<Past, SendError> {
        let (file, items) = (self.file, &self.file.items);
        let made = (0..items.len()).filter(|at| items[*at].origin.source.is_made());
        let paid = self.find_all(self.ids_of(made.take(PROBES_MAX))).await?;
        let claimed = self.find_all(self.sampled_claims()).await?;
        let has_other_amount = |(at, it): &(usize, Recorded)| {
            let amount = |it: &Operation| it.transfers().first().map(|it| it.amount);
            amount(&it.operation) != amount(&self.operations[*at])
        };
        let ids = HashSet::<_>::from_iter(items.iter().map(|it| it.id));
        let mut claimed_ids = claimed.iter().filter_map(|(_, it)| claim::sampled_id(&it.operation));
        if paid.iter().any(has_other_amount) || claimed_ids.any(|id| !ids.contains(&id)) {
            return Ok(Past::OtherRows);
        } else if !paid.is_empty() || !claimed.is_empty() || file.is_late {
            return Ok(Past::Unknown);
        }
        let (newest, _) = self.client.header(None).await?;
        if file.relies_on_its_name() {
            self.watch_for_old_copy(&newest);
        }
        let is_old = match (newest.next_rules, file.is_csv()) {
            (RulesVersion::V1 | RulesVersion::V2, _) => true,
            (RulesVersion::V3, _) | (_, false) => {
                self.predates(RulesVersion::V3, newest.height).await?
            }
            (_, true) => self.predates(RulesVersion::V4, newest.height).await?,
        };
        let is_old = is_old || self.may_have_been_unclaimed().await?;
        Ok(if is_old { Past::Unknown } else { Past::Unsent })
    }

    /// Whether the ledger has each row just as it is now, and as no other customer's.
    pub(super) async fn is_all_recorded(&self) -> Result<bool, Error> {
        Ok(self.all_recorded_by().await?.is_some())
    }

    /// If so, the last of their places.
    pub(super) async fn all_recorded_by(&self) -> Result<Option<Place>, Error> {
        let (items, found) = (&self.file.items, self.find_rows().await?);
        let is_own = |(at, it): (&usize, &Recorded)| {
            let origin = &items[*at].origin;
            self.is_same(*at, &it.operation) && !(origin.source.is_made() && origin.is_payer_pooled)
        };
        let last = found.values().map(|it| it.decision.place).max();
        Ok(last.filter(|_| found.len() == items.len() && found.iter().all(is_own)))
    }

    /// The first claim of each kind of row that release 0.3.0 would have sampled from this message.
    pub(super) fn sampled_claims(&self) -> Vec<(usize, PaymentId)> {
        let (mut least, mut counts) = (BTreeSet::new(), HashMap::<_, usize>::new());
        for item in &self.file.items {
            let Some(likeness) = claim::likeness(self.file, item) else { continue };
            let first = claim::slot_id(&likeness, 0).0;
            let count = counts.entry(first).or_default();
            least.insert((claim::slot_id(&likeness, *count).0, first));
            *count += 1;
            if least.len() > PROBES_MAX {
                least.pop_last();
            }
        }
        let firsts = BTreeSet::from_iter(least.into_iter().map(|(_, first)| first));
        firsts.into_iter().map(PaymentId).enumerate().collect()
    }

    /// Whether a command that claimed no name may have paid any of the file.
    async fn may_have_been_unclaimed(&mut self) -> Result<bool, SendError> {
        let (items, mut upgraded) = (&self.file.items, None);
        if self.file.is_csv() && !items.iter().all(|it| it.origin.source.is_made()) {
            upgraded = match self.try_claim(claim::of_upgrade()).await {
                // All that is retained is newer.
                Err(Error::TooOld) => None,
                place => place?,
            };
        }
        if let Some(place) = upgraded {
            let found = self.find_many(self.ids_of(0..items.len()), false).await?;
            if found.values().any(|it| it.decision.place < place) {
                return Ok(true);
            }
            let oldest = first_retained(self.client).await?;
            upgraded.take_if(|_| oldest.rules >= RulesVersion::V4);
        }
        Ok(match Box::pin(self.find_unclaimed(upgraded)).await? {
            // Without a date, that may be the only reason.
            Some(Link::Likeness | Link::Unreadable) => self.created().map(|_| true)?,
            link => link.is_some(),
        })
    }

    /// Whether the file was made before the last retained block of older rules than these.
    async fn predates(&self, rules: RulesVersion, newest: Height) -> Result<bool, SendError> {
        let (mut low, mut high) = (self.since.height().next().0, newest.next().0);
        // A ledger that has never had older rules shows that at once.
        let mut next = low;
        while low < high {
            match self.client.header(Some(Height(next))).await {
                Ok((header, _)) if header.rules >= rules => {
                    let is_newer = self.file.created.is_some_and(|it| age::time(header.time) < it);
                    high = if is_newer { low } else { next };
                }
                Ok((header, _)) if age::time(header.time) >= self.created()? => return Ok(true),
                // The floor has risen, and the file's `since` stops all that it sends unless it is newer.
                Ok(_) | Err(Error::TooOld) => low = next + 1,
                Err(error) => return Err(error.into()),
            }
            next = low.midpoint(high);
        }
        Ok(false)
    }

    fn created(&self) -> Result<Timestamp, FileError> {
        let advice = match self.file.is_csv() {
            true => {
                "give --created with the time at which it was first made, such as 2027-01-08T09:30:00Z"
            }
            false => "give it a CreDtTm",
        };
        self.file.created.ok_or_else(|| {
            FileError::Whole(format!(
                "the file has no date, so an earlier release may have paid it: {advice}"
            ))
        })
    }
}
