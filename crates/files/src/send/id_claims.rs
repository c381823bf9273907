//! Compares a sample of a file's rows with the ids that earlier runs [claimed](claim::of_id) for them.

use std::collections::{BTreeMap, HashMap};

use kestrel_client::Error;
use kestrel_types::{Operation, Outcome};

use super::{Run, claim};
use crate::{Action, ids::SAMPLED_ROWS_MAX};

impl Run<'_> {
    /// The claims that are still to be made, by their rows' positions. It is `None` if a row has changed its id.
    pub(super) async fn missing_id_claims(
        &self,
    ) -> Result<Option<BTreeMap<usize, Operation>>, Error> {
        // The claims with the least ids are the same however the rows are sorted.
        let (mut least, mut like) = (BTreeMap::new(), HashMap::new());
        for (at, item) in self.file.items.iter().enumerate() {
            if let Some(first) = claim::of_id(self.file, item, 0)
                && let nth =
                    *like.entry(first.payment_id()).and_modify(|nth| *nth += 1).or_insert(0)
                && let Some(claim) = claim::of_id(self.file, item, nth)
                && let Some(id) = claim.payment_id()
            {
                least.entry(id.0).or_insert((at, id, claim));
                if least.len() > SAMPLED_ROWS_MAX {
                    least.pop_last();
                }
            }
        }
        let found =
            self.find_all(Vec::from_iter(least.values().map(|(at, id, _)| (*at, *id)))).await?;
        let mut missing =
            BTreeMap::from_iter(least.into_values().map(|(at, _, claim)| (at, claim)));
        for (at, recorded) in found {
            missing.remove(&at);
            if self.has_changed_id(at, &recorded.operation).await? {
                return Ok(None);
            }
        }
        Ok(Some(missing))
    }

    /// Whether no like row has the `claimed` id any more, although it may have paid the row at this position.
    async fn has_changed_id(&self, at: usize, claimed: &Operation) -> Result<bool, Error> {
        let item = &self.file.items[at];
        let Some((kind, id)) = claim::parse_id(claimed) else { return Ok(true) };
        // The file's name binds made ids. An offer under a new id is a new offer, which its payee may reject.
        let is_offer = matches!(item.action, Action::Pay { lifetime_ms: Some(_), .. });
        let name = |row| claim::of_id(self.file, row, 0).and_then(|it| it.payment_id());
        if kind == claim::id_kind(item) && (is_offer || item.origin.source.is_made())
            || self.file.items.iter().any(|it| it.id == id && name(it) == name(item))
            || self.find(item.id).await?.is_some_and(|it| self.is_unchanged(at, &it.operation))
        {
            return Ok(false);
        }
        Ok(self
            .find(id)
            .await?
            .is_none_or(|it| !matches!(it.decision.outcome, Outcome::Refused(_))))
    }
}
