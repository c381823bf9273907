//! Finds out whether an earlier release may have sent a file whose name is not claimed.
//!
//! Release 0.2.0 claimed no name. Release 0.3.0 claimed none for CSV without `--message-id`, nor for a message whose
//! transactions all have ids. What they paid may have other ids by now, so such a file is looked up and not sent.

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::Timestamp;
use kestrel_client::{Error, Recorded};
use kestrel_types::{Height, Operation, PaymentId, RulesVersion};

use super::{Run, SendError, age, claim};
use crate::{FileError, Item, ids::IdSource};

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
        if file.is_csv() && self.may_have_had_no_name(newest.next_rules).await? {
            return Ok(Past::Unknown);
        }
        let is_old = match (newest.next_rules, file.is_csv()) {
            (RulesVersion::V1 | RulesVersion::V2, _) => true,
            (RulesVersion::V3, _) | (_, false) => {
                self.predates(RulesVersion::V3, newest.height).await?
            }
            (_, true) => self.predates(RulesVersion::V4, newest.height).await?,
        };
        Ok(if is_old { Past::Unknown } else { Past::Unsent })
    }

    /// Whether the ledger has each row just as it is now, and as no other customer's.
    pub(super) async fn is_all_recorded(&self) -> Result<bool, Error> {
        let (items, found) = (&self.file.items, self.find_rows().await?);
        let is_own = |(at, it): (&usize, &Recorded)| {
            let origin = &items[*at].origin;
            self.is_same(*at, &it.operation) && !(origin.source.is_made() && origin.is_payer_pooled)
        };
        Ok(found.len() == items.len() && found.iter().all(is_own))
    }

    /// The first claim of each kind of row that release 0.3.0 would have sampled from this message.
    fn sampled_claims(&self) -> Vec<(usize, PaymentId)> {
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

    /// Whether CSV with ids may have been sent without a name, before the member upgraded its command.
    async fn may_have_had_no_name(&mut self, rules: RulesVersion) -> Result<bool, Error> {
        let items = &self.file.items;
        if items.iter().all(|it| it.origin.source.is_made()) {
            return Ok(false);
        }
        let upgraded = match self.try_claim(claim::of_upgrade()).await {
            Ok(Some(place)) => place,
            // All that is retained is newer.
            Ok(None) | Err(Error::TooOld) => return Ok(false),
            Err(error) => return Err(error),
        };
        // From rules 4 on, their activation dates the file instead.
        if rules < RulesVersion::V4
            && items.iter().any(may_be_respelt)
            && self.file.created <= Some(age::time_of(self.client, Some(upgraded.height)).await?)
        {
            return Ok(true);
        }
        let found = self.find_many(self.ids_of(0..items.len()), false).await?;
        Ok(found.values().any(|it| it.decision.place < upgraded))
    }

    /// Whether the file was made before the last retained block of older rules than these.
    async fn predates(&self, rules: RulesVersion, newest: Height) -> Result<bool, SendError> {
        let (mut low, mut high) = (self.since.height().next().0, newest.next().0);
        // A ledger that has never had older rules shows that at once.
        let mut next = low;
        while low < high {
            match self.client.header(Some(Height(next))).await {
                Ok((header, _)) if header.rules >= rules => {
                    let is_newer = self.file.created.is_some_and(|it| age::time(&header) < it);
                    high = if is_newer { low } else { next };
                }
                Ok((header, _)) if age::time(&header) >= self.created()? => return Ok(true),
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
                "the file has no date, so it may have been paid before the ledger was upgraded: {advice}"
            ))
        })
    }
}

/// Whether this row's id has a form in which spreadsheets and encodings write others: `7`, `Okt 27`, `TRUE` or `M?ller`.
fn may_be_respelt(item: &Item) -> bool {
    let IdSource::Column(text) = &item.origin.source else { return false };
    let words = text.split(|it: char| !it.is_ascii_alphabetic()).filter(|it| !it.is_empty());
    let has_day_or_year = text.split(|it: char| !it.is_ascii_digit()).any(|it| it.len() == 2);
    let is_a_value = match Vec::from_iter(words)[..] {
        [] | ["TRUE" | "FALSE" | "AM" | "PM"] => true,
        [month] => has_day_or_year && month.len() >= 3 && month.contains(char::is_lowercase),
        _ => false,
    };
    is_a_value || !text.is_ascii() || text.contains('?')
}
