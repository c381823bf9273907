//! Compares a sample of a file's rows with the ids that earlier runs [claimed](claim::of_id) for them.
//!
//! Like rows share one list of claims, to which each run adds the ids that it lacks. So their order does not matter.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Error, Freshness, PaymentSearch};
use kestrel_types::{EventKind, OfferEnd, Operation, Outcome, PaymentId};

use super::{
    READS_MAX, Run,
    claim::{self, ClaimedId},
};
use crate::ids::SAMPLED_ROWS_MAX;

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

impl Run<'_> {
    /// The claims that are still to be made, by their rows' positions. It is `None` if a row has changed its id.
    pub(super) async fn missing_id_claims(
        &self,
    ) -> Result<Option<BTreeMap<usize, Operation>>, Error> {
        let missing = stream::iter(self.sample()).map(|like| self.missing_among(like));
        let missing: Vec<_> = missing.buffered(READS_MAX).try_collect().await?;
        Ok(Option::<Vec<_>>::from_iter(missing).map(|all| all.into_iter().flatten().collect()))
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
    ) -> Result<Option<Vec<(usize, Operation)>>, Error> {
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
        let claims = unclaimed.into_iter().zip(free);
        let claims = claims.map(|(at, slot)| (at, claim::of_id(&likeness, slot, &items[at])));
        Ok((!self.has_changed_id(&rows, claimed).await?).then(|| claims.collect()))
    }

    /// Whether one of these like rows is unpaid, and a `claimed` id that none of them has any more may have paid it.
    async fn has_changed_id(&self, rows: &[usize], claimed: Vec<ClaimedId>) -> Result<bool, Error> {
        let items = &self.file.items;
        let (mut kept, mut failed, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        for claim in claimed {
            if rows.iter().any(|at| items[*at].id == claim.id) {
                kept.push(claim.id);
                continue;
            }
            let keeps_kind = |at: &usize| ClaimedId::of(&items[*at]).kind == claim.kind;
            match self.fate(claim.id).await? {
                Fate::Failed => failed.push(claim),
                // A message may make its next offer by changing only its id.
                Fate::Accepted if rows.iter().all(keeps_kind) => {}
                Fate::Accepted | Fate::Other => lost.push(claim),
            }
        }
        let may_be_paid = |at: &usize| {
            let (item, own) = (&items[*at], ClaimedId::of(&items[*at]));
            let has_text = |claims: &[ClaimedId]| claims.iter().any(|it| it.text == own.text);
            // The file's name binds made ids.
            let is_bound = |it: &ClaimedId| it.kind == own.kind && item.origin.source.is_made();
            let is_retry = has_text(&failed) && !has_text(&lost);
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

    async fn fate(&self, id: PaymentId) -> Result<Fate, Error> {
        let Some(recorded) = self.find(id).await? else { return Ok(Fate::Other) };
        if matches!(recorded.decision.outcome, Outcome::Refused(_)) {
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
