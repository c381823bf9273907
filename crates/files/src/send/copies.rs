//! Recognises two kinds of copy whose name the retained history does not have: a forgotten file whose date was renewed,
//! and a recent file under a new name. See `journal/decisions/copies-of-files.md`.

use kestrel_client::{Error, Freshness};
use kestrel_types::{FILE_HASH_BITS, FILE_NAMES_MAX, Header, NAMES_CLIENT, RulesVersion, Seq};

use super::{Run, claim};
use crate::{Due, PaymentFile};

const HOUR_US: u64 = 3_600_000_000;
const DAY_US: u64 = 24 * HOUR_US;
/// Equal rows count as a copy for less than a day, so that a daily file may come some hours early.
pub(super) const COPY_WITHIN_US: u64 = 20 * HOUR_US;

impl PaymentFile {
    fn is_customers(&self) -> bool {
        self.is_csv() || self.format.starts_with("pain.001")
    }

    /// Whether only its name tells some of its rows from the equal ones of another file.
    pub(super) fn relies_on_its_name(&self) -> bool {
        self.is_customers() && self.items.iter().any(|it| it.origin.source.is_made())
    }

    /// The day that it is for. One that was long past when the file was made, as SEPA's for "at once" is, tells no
    /// payroll from the next.
    pub(super) fn own_day(&self) -> Option<&Due> {
        self.due.as_ref().filter(|it| self.created < Some(it.ends()))
    }
}

impl Run<'_> {
    /// Whether the file may claim its name. If this `is_first` of its versions, it is [`Error::TooOld`] where the file did so
    /// before the retained history.
    pub(super) async fn is_no_copy(&mut self, is_first: bool) -> Result<bool, Error> {
        let file = self.file;
        // Banks send each other too many messages to remember, and two customers' payments may well be equal.
        if !file.is_customers() && !file.items.iter().any(|it| it.origin.source.is_made()) {
            return Ok(true);
        }
        let (newest, _) = self.client.header(None).await?;
        // A file that is refused for its name must leave no claim of its rows.
        if is_first && newest.next_rules >= RulesVersion::V5 {
            self.remember_name().await?;
        }
        let must_be_new = is_first && !file.is_again;
        if !file.items.iter().any(|it| it.origin.source.is_made()) {
            return Ok(true);
        } else if must_be_new && (self.has_recorded_row().await? || self.is_old_copy().await?) {
            return Ok(false);
        }
        // A copy may give some rows ids, or drop them.
        let without_ids = file.items.iter().filter(|it| it.origin.source.is_made());
        let mut digests = vec![
            claim::rows_digest(file, file.items.iter()),
            claim::rows_digest(file, without_ids),
        ];
        digests.dedup();
        for rows in digests.iter().filter(|_| file.is_customers()) {
            if !self.claim_content(rows, &newest, must_be_new).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether another file has sent a row that has an id of its own. It may then have sent those that have none.
    async fn has_recorded_row(&self) -> Result<bool, Error> {
        let items = &self.file.items;
        let ids = self.ids_of((0..items.len()).filter(|at| !items[*at].origin.source.is_made()));
        let found = self.find_many(ids, false).await?;
        Ok(found.iter().any(|(at, it)| self.is_same(*at, &it.operation)))
    }

    /// Claims the rows with this digest, unless they `must_be_new` and a file of another name has had them: lately, or for the
    /// day that they state.
    async fn claim_content(
        &mut self,
        rows: &str,
        newest: &Header,
        must_be_new: bool,
    ) -> Result<bool, Error> {
        let (file, today) = (self.file, newest.time.0 / DAY_US);
        let mut days = vec![Some(today.saturating_sub(1)), Some(today)];
        days.extend(file.due.as_ref().map(|_| None));
        let own = file.own_day().is_none().then_some(today);
        for day in days.into_iter().filter(|it| must_be_new && *it != own) {
            if self.is_anothers(rows, day, newest).await? {
                return Ok(false);
            }
        }
        let claim = claim::of_content(claim::content_id(rows, own), &self.name());
        let is_own = match self.try_claim(claim).await {
            // Another file's claim is past retention, and goes on guarding these rows.
            Err(Error::TooOld) if !must_be_new => false,
            claimed => claimed?.is_some(),
        };
        Ok(is_own || !must_be_new || !self.is_anothers(rows, own, newest).await?)
    }

    /// Whether the [claim of the rows](claim::content_id) for this day is another name's, and still counts.
    async fn is_anothers(
        &self,
        rows: &str,
        day: Option<u64>,
        newest: &Header,
    ) -> Result<bool, Error> {
        let id = claim::content_id(rows, day);
        let own = claim::of_content(id, &self.name());
        let Some(found) = self.find(id).await?.filter(|it| it.operation.inner() != own.inner())
        else {
            return Ok(false);
        };
        let (claimed, _) = self.client.header(Some(found.decision.place.height)).await?;
        Ok(day.is_none() || newest.time.0.saturating_sub(claimed.time.0) < COPY_WITHIN_US)
    }

    /// Uses up a number for the file. The ledger's state keeps that, so a repeat is too old once the history does not.
    async fn remember_name(&self) -> Result<(), Error> {
        let client = self.client;
        let (hash, request) = claim::of_remembered_file(&self.name(), &self.file.items[0]);
        let mut known = client.range_starts(NAMES_CLIENT).await?;
        known.retain(|it| it.file_count() > 0);
        let is_own = |it: &&Seq| it.0 % (1 << FILE_HASH_BITS) == hash;
        let seq = match known.iter().find(is_own) {
            Some(seq) => *seq,
            None => {
                let member =
                    client.member(client.identity().member, Freshness::Session).await?.value;
                let ranges_max = u64::from(member.limits.ranges_max);
                // Files that are sent at once share a count. So the next count is also high enough to make the ledger
                // forget all that are beyond the member's share.
                let kept_max = (ranges_max / 4).clamp(1, FILE_NAMES_MAX) as usize;
                let surplus = known.len().checked_sub(kept_max).map(|at| known[at].file_count());
                let next = known.last().map_or(0, |it| it.file_count()) + 1;
                let count = surplus.map_or(next, |it| next.max(it + FILE_NAMES_MAX));
                let bound = if surplus.is_some() { ranges_max } else { ranges_max * 3 / 4 };
                let has_room = u64::from(member.ranges) < bound;
                match count.checked_mul(1 << FILE_HASH_BITS).filter(|_| has_room) {
                    Some(counted) => Seq(counted | hash),
                    None => return Ok(()),
                }
            }
        };
        match client.submit_in(self.timeline, NAMES_CLIENT, seq, request).await {
            Ok(_) | Err(Error::Retired) => Ok(()),
            // So many files have overtaken this new one that the ledger would have forgotten it by now.
            Err(Error::TooOld) if !known.contains(&seq) => Ok(()),
            Err(Error::TooOld) if client.next_seq(NAMES_CLIENT).await == Err(Error::Retired) => {
                Ok(())
            }
            Err(error) => Err(error),
        }
    }
}
