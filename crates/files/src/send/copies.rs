//! Recognises two kinds of copy whose name the retained history does not have: a forgotten file whose date was renewed,
//! and a recent file under a new name. See `journal/decisions/copies-of-files.md`.

use kestrel_client::{Error, Freshness};
use kestrel_types::{
    FILE_HASH_BITS, FILE_NAMES_MAX, Header, NAMES_CLIENT, PaymentId, RulesVersion, Seq,
};

use super::{Run, claim};

const HOUR_US: u64 = 3_600_000_000;
const DAY_US: u64 = 24 * HOUR_US;
/// Equal rows count as a copy for less than a day, so that a daily file may come some hours early.
const COPY_WITHIN_US: u64 = 20 * HOUR_US;

impl Run<'_> {
    /// Whether the file may claim its name for the first time. It is [`Error::TooOld`] if it did so before the retained
    /// history.
    pub(super) async fn is_no_copy(&mut self) -> Result<bool, Error> {
        let file = self.file;
        let lacks_ids = || file.items.iter().map(|it| it.origin.source.is_made());
        // Banks send each other too many messages to remember, and two customers' payments may well be equal.
        let is_customers = file.is_csv() || file.format.starts_with("pain.001");
        if !is_customers && !lacks_ids().any(|it| it) {
            return Ok(true);
        }
        let (newest, _) = self.client.header(None).await?;
        let has_only_its_name = is_customers && lacks_ids().all(|it| it);
        if has_only_its_name && !file.is_again && !self.claim_content(&newest).await? {
            return Ok(false);
        } else if newest.next_rules >= RulesVersion::V5 {
            self.remember_name().await?;
        }
        Ok(true)
    }

    /// Whether no file of another name has lately had these rows.
    async fn claim_content(&mut self, newest: &Header) -> Result<bool, Error> {
        let day = newest.time.0 / DAY_US;
        let [yesterday, today] =
            [day.saturating_sub(1), day].map(|it| claim::content_id(self.file, it));
        Ok(!self.is_anothers(yesterday, newest).await?
            && (self.try_claim(claim::of_content(today, &self.name())).await?.is_some()
                || !self.is_anothers(today, newest).await?))
    }

    /// Whether this claim of the rows is recent, and is another name's.
    async fn is_anothers(&self, id: PaymentId, newest: &Header) -> Result<bool, Error> {
        let own = claim::of_content(id, &self.name());
        let Some(found) = self.find(id).await?.filter(|it| it.operation.inner() != own.inner())
        else {
            return Ok(false);
        };
        let (claimed, _) = self.client.header(Some(found.decision.place.height)).await?;
        Ok(newest.time.0.saturating_sub(claimed.time.0) < COPY_WITHIN_US)
    }

    /// Uses up a number for the file. The ledger's state keeps that, so a repeat is too old once the history does not.
    async fn remember_name(&self) -> Result<(), Error> {
        let client = self.client;
        let (hash, request) = claim::of_remembered_file(&self.name(), &self.file.items[0]);
        let known = client.range_starts(NAMES_CLIENT).await?;
        let is_own = |it: &&Seq| it.file_count() > 0 && it.0 % (1 << FILE_HASH_BITS) == hash;
        let seq = match known.iter().find(is_own) {
            Some(seq) => *seq,
            None => {
                let member =
                    client.member(client.identity().member, Freshness::Session).await?.value;
                let ranges_max = u64::from(member.limits.ranges_max);
                // A member with a low limit counts in long steps, so its files take only a quarter of its ranges.
                let step = (4 * FILE_NAMES_MAX).div_ceil(ranges_max.max(1));
                let count = known.last().map_or(0, |it| it.file_count()) + step;
                let has_room = u64::from(member.ranges) < ranges_max * 3 / 4;
                match count.checked_mul(1 << FILE_HASH_BITS).filter(|_| has_room) {
                    Some(counted) => Seq(counted | hash),
                    None => return Ok(()),
                }
            }
        };
        match client.submit_in(self.timeline, NAMES_CLIENT, seq, request).await {
            Ok(_) | Err(Error::Retired) => Ok(()),
            Err(Error::TooOld) if client.next_seq(NAMES_CLIENT).await == Err(Error::Retired) => {
                Ok(())
            }
            Err(error) => Err(error),
        }
    }
}
