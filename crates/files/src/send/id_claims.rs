//! Compares a sample of a file's rows with the ids that earlier runs [claimed](claim::of_id) for them.
//!
//! Like rows share one list of claims, to which each run adds the ids that it lacks. So their order does not matter.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Error, Freshness, PaymentSearch};
use kestrel_types::{EventKind, OfferEnd, Operation, Outcome, PaymentId};

use super::{
    READS_MAX, Run,
    claim::{self, ClaimedId},
};
use crate::{
    Item,
    ids::{IdSource, SAMPLED_ROWS_MAX},
};

/// The most claims in one list.
const SLOTS_MAX: usize = 2 * SAMPLED_ROWS_MAX;

/// What has become of the payment with a claimed id.
enum Fate {
    /// It has moved no money, and never will.
    Failed,
    /// It was an offer, and its payee has accepted it.
    Accepted,
    /// It is a transfer that has settled, or it may yet pay.
    Other,
}

/// The rows that have one [likeness](claim::likeness).
struct LikeRows {
    likeness: String,
    /// Their positions, in the order of their ids.
    rows: Vec<usize>,
    /// So many of the first claim their ids.
    sampled: usize,
}

/// Like rows whose ids are not claimed yet, and as many free slots of their list.
pub(super) struct Unclaimed {
    likeness: String,
    rows: Vec<usize>,
    free: Vec<usize>,
}

impl Unclaimed {
    /// The claims of those that are `sent`. They take the first slots, since a reader stops at a gap.
    pub(super) fn claims(&self, items: &[Item], sent: &HashSet<usize>) -> Vec<Operation> {
        let rows = self.rows.iter().filter(|at| sent.contains(at)).zip(&self.free);
        rows.map(|(at, slot)| claim::of_id(&self.likeness, *slot, &items[*at])).collect()
    }
}

impl Run<'_> {
    /// The claims that are still to be made. It is `None` if a row has changed its id.
    pub(super) async fn missing_id_claims(&self) -> Result<Option<Vec<Unclaimed>>, Error> {
        let missing = stream::iter(self.sample()).map(|like| self.missing_among(like));
        let missing: Vec<_> = missing.buffered(READS_MAX).try_collect().await?;
        Ok(Option::from_iter(missing))
    }

    /// The sample is the same however the rows are sorted.
    fn sample(&self) -> Vec<LikeRows> {
        let (mut least, mut like) = (BTreeSet::new(), HashMap::<_, Vec<_>>::new());
        for (at, item) in self.file.items.iter().enumerate() {
            let Some(likeness) = claim::likeness(self.file, item) else { continue };
            let rows = like.entry(likeness.clone()).or_default();
            least.insert((claim::slot_id(&likeness, rows.len()).0, likeness));
            rows.push(at);
            if least.len() > SAMPLED_ROWS_MAX {
                least.pop_last();
            }
        }
        let with_rows = |(_, likeness): &(_, String)| {
            let (likeness, mut rows) = like.remove_entry(likeness)?;
            rows.sort_unstable_by_key(|at| self.file.items[*at].id.0);
            let sampled = least.iter().filter(|(_, other)| *other == likeness).count();
            Some(LikeRows { likeness, rows, sampled })
        };
        least.iter().filter_map(with_rows).collect()
    }

    async fn missing_among(
        &self,
        LikeRows { likeness, rows, sampled }: LikeRows,
    ) -> Result<Option<Unclaimed>, Error> {
        let items = &self.file.items;
        let (mut claimed, mut free) = (Vec::new(), Vec::new());
        let mut unclaimed = rows[..sampled].to_vec();
        // A run that was interrupted may have left gaps.
        for slot in 0..SLOTS_MAX {
            if let Some(found) = self.find(claim::slot_id(&likeness, slot)).await? {
                let Some(claim) = ClaimedId::parse(&found.operation) else { return Ok(None) };
                unclaimed.retain(|at| items[*at].id != claim.id);
                claimed.push(claim);
            } else {
                free.push(slot);
                if free.len() >= unclaimed.len() {
                    break;
                }
            }
        }
        let has_changed = self.has_changed_id(&rows, claimed).await?;
        Ok((!has_changed).then_some(Unclaimed { likeness, rows: unclaimed, free }))
    }

    /// Whether one of these like rows is unpaid, and a `claimed` id that none of them has any more may have paid it.
    async fn has_changed_id(&self, rows: &[usize], claimed: Vec<ClaimedId>) -> Result<bool, Error> {
        let items = &self.file.items;
        let (mut kept, mut failed, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        let mut new = Vec::from_iter(rows.iter().map(|at| ClaimedId::of(&items[*at])));
        new.retain(|row| claimed.iter().all(|it| it.id != row.id));
        for claim in claimed {
            let holder = rows.iter().map(|at| &items[*at]).find(|it| it.id == claim.id);
            // A row that has been renumbered leaves its id to another.
            let has_moved =
                |holder| ClaimedId::of(holder).text != claim.text && with_text(&new, &claim) > 0;
            if holder.is_some_and(|it| !has_moved(it)) {
                kept.push(claim.id);
                continue;
            }
            // A message may make its next offer by changing only its UETR.
            let is_next_offer = |at: &usize| {
                items[*at].origin.source == IdSource::Unique
                    && ClaimedId::of(&items[*at]).kind == claim.kind
                    && matches!(self.operations[*at].inner(), Operation::Offer { .. })
            };
            match self.fate(claim.id, &self.operations[rows[0]]).await? {
                Fate::Failed => failed.push(claim),
                Fate::Accepted
                    if rows.iter().all(is_next_offer)
                        && items.iter().all(|it| it.id != claim.id) => {}
                Fate::Accepted | Fate::Other => lost.push(claim),
            }
        }
        let may_be_paid = |at: &usize| {
            let (item, own) = (&items[*at], ClaimedId::of(&items[*at]));
            // The file's name binds made ids.
            let is_bound = |it: &ClaimedId| it.kind == own.kind && item.origin.source.is_made();
            let retries = with_text(&failed, &own);
            let is_retry =
                retries > 0 && retries >= with_text(&new, &own) && with_text(&lost, &own) == 0;
            !(kept.contains(&item.id) || is_retry || lost.iter().all(is_bound))
        };
        let doubtful = self.ids_of(rows.iter().copied().filter(may_be_paid));
        let found = self.find_many(doubtful.clone(), &[], false).await?;
        for (at, id) in doubtful {
            let recorded = match found.get(&at) {
                Some(recorded) => Some(recorded.clone()),
                None => self.find(id).await?,
            };
            if !recorded.is_some_and(|it| self.is_unchanged(at, &it.operation)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `like` is the operation of a row like the one that claimed the id.
    async fn fate(&self, id: PaymentId, like: &Operation) -> Result<Fate, Error> {
        let Some(recorded) = self.find(id).await? else { return Ok(Fate::Other) };
        let both = recorded.operation.transfers().first().zip(like.transfers().first());
        let was_conflict = both.is_some_and(|(made, own)| made.amount != own.amount);
        if was_conflict || matches!(recorded.decision.outcome, Outcome::Refused(_)) {
            return Ok(Fate::Failed);
        }
        if !matches!(recorded.operation.inner(), Operation::Offer { .. }) {
            return Ok(Fate::Other);
        }
        let member = self.client.identity().member;
        let search = PaymentSearch::by_id(id).sent_by(member);
        let found = Box::pin(self.client.find_payments(&search, Freshness::Session)).await?;
        let mut own = found.events.iter().filter(|told| told.event.payer == member);
        let ended = own.find_map(|told| match told.event.kind {
            EventKind::OfferEnded(_, OfferEnd::Accepted) => Some(Fate::Accepted),
            EventKind::OfferEnded(..) => Some(Fate::Failed),
            _ => None,
        });
        Ok(ended.unwrap_or(Fate::Other))
    }
}

/// How many of these have the text of that one.
fn with_text(claims: &[ClaimedId], of: &ClaimedId) -> usize {
    claims.iter().filter(|it| it.text == of.text).count()
}
