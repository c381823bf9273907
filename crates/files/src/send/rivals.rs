//! Finds the rows that another way in has sent, or has begun to send, under one of their [aliases](crate::ids::Aliases).

use std::collections::{HashMap, HashSet};

use kestrel_client::{Error, Freshness, Recorded, Subject};
use kestrel_types::{PaymentId, Place};

use super::{
    Doubt, Run, bind::Bar, claim, enquire::Lookup, history::SEARCHED_MAX,
    recorded::place_of_payment, submit::Answer,
};
use crate::Item;

/// Positions in the file.
type Rows = HashSet<usize>;
/// An alias, and the position of its row.
type Alias = (usize, PaymentId);

/// About what a claim adds to the history.
const CLAIM_BYTES: u64 = 100;

/// Which aliases a run claims.
#[derive(Default)]
pub(super) struct Plan {
    /// Rows whose own ids another way has claimed. They claim nothing, so that it can still pay if it was interrupted.
    pub(super) ceded: Rows,
    /// Whether it looks them all up instead, which is slower but does not count towards the member's limits. CSV can,
    /// since the other ways claim its ids.
    only_seeks: bool,
}

impl Plan {
    pub(super) fn claimed<'a>(&self, item: &'a Item) -> &'a [PaymentId] {
        if self.only_seeks { &[] } else { &item.origin.aliases.claimed }
    }

    fn sought(&self, item: &Item) -> impl Iterator<Item = PaymentId> {
        item.origin.aliases.all().skip(self.claimed(item).len())
    }
}

/// The claims on aliases that were not recorded.
#[derive(Default)]
pub(super) struct Contest {
    /// The ledger has something else under these.
    taken: Vec<Alias>,
    /// The rows with an alias that may have been used before the retained history.
    too_old: Rows,
}

impl Contest {
    pub(super) fn note(
        &mut self,
        row: usize,
        alias: PaymentId,
        answer: Answer,
    ) -> Result<(), Error> {
        match answer {
            Err(Error::Conflict) => self.taken.push((row, alias)),
            Err(Error::TooOld) => _ = self.too_old.insert(row),
            answer => _ = answer?,
        }
        Ok(())
    }
}

impl Run<'_> {
    pub(super) async fn plan_aliases(&self) -> Result<Plan, Error> {
        let items = &self.file.items;
        let rows = (0..items.len()).filter(|at| !items[*at].origin.aliases.claimed.is_empty());
        let ids = self.ids_of(rows);
        if self.file.is_csv() && ids.len() > SEARCHED_MAX {
            let member = self.client.member(self.client.identity().member, Freshness::Session);
            let (limits, count) = (member.await?.value.limits, ids.len() as u64);
            // The claims may take 20 s of the member's rate, and a hundredth of a day's history.
            let by_rate = 20 * u64::from(limits.transfers_per_second);
            if count > by_rate.min(limits.history_bytes_per_day / 100 / CLAIM_BYTES) {
                return Ok(Plan { only_seeks: true, ..Plan::default() });
            }
        }
        let mut found = self.find_many(ids, false).await?;
        found.retain(|_, it| Subject::claimed_for(&it.operation).is_some());
        Ok(Plan { ceded: found.into_keys().collect(), only_seeks: false })
    }

    /// The rows that must not be sent. A row that is recorded itself keeps its
    /// outcome, whatever has become of its aliases.
    pub(super) async fn lost_rows(
        &self,
        plan: &Plan,
        contest: Contest,
    ) -> Result<HashMap<usize, Bar>, Error> {
        let (items, Contest { taken, too_old }) = (&self.file.items, contest);
        let is_rival =
            |at: usize, it: &Recorded| items[at].origin.aliases.subject.is_rival(&it.operation);
        let found = self.find_aliases(&taken, true).await?;
        let lost = taken.iter().filter(|(at, id)| found.get(id).is_none_or(|it| is_rival(*at, it)));
        let mut lost = Vec::from_iter(lost.copied());

        let sought =
            items.iter().enumerate().flat_map(|(at, it)| plan.sought(it).map(move |id| (at, id)));
        let sought = Vec::from_iter(sought);
        if !sought.is_empty() {
            Lookup::new(self.client, self.common).catch_up().await?;
            // A sample serves for a long list of notices, which move no money.
            let found = self.find_aliases(&sought, items[0].action.money().is_some()).await?;
            lost.extend(
                sought
                    .iter()
                    .copied()
                    .filter(|(at, id)| found.get(id).is_some_and(|it| is_rival(*at, it))),
            );
        }

        let bar = |(at, alias): Alias| match items[at].id_without_uetr() == Some(alias) {
            true => (at, Bar::Doubt(Doubt::UsedTransactionId)),
            false => (at, Bar::Doubt(Doubt::OtherWay)),
        };
        let too_old = too_old.into_iter().map(|at| (at, Bar::TooOld));
        let mut lost = HashMap::from_iter(too_old.chain(lost.into_iter().map(bar)));
        let own = self.find_many(self.ids_of(lost.keys().copied()), true).await?;
        let is_recorded = |at: usize, it: &Recorded| {
            self.is_same(at, &it.operation) || claim::is_of_late_offer(&it.operation)
        };
        lost.retain(|at, _| !own.get(at).is_some_and(|it| is_recorded(*at, it)));
        Ok(lost)
    }

    /// Where the ledger has recorded each of these rows under its own id, or else under an alias.
    pub(super) async fn places_of(&self, rows: &[usize]) -> Result<HashMap<usize, Place>, Error> {
        let items = &self.file.items;
        let ids = |at: &usize| {
            let (at, item) = (*at, &items[*at]);
            item.origin.aliases.all().chain([item.id]).map(move |id| (at, id))
        };
        let ids = Vec::from_iter(rows.iter().flat_map(ids));
        let found = self.find_aliases(&ids, true).await?;
        let place = |(at, id): Alias| {
            let Item { id: own, origin, .. } = &items[at];
            let is_meant =
                |it: &&Recorded| id == *own || origin.aliases.subject.is_rival(&it.operation);
            Some((at, place_of_payment(found.get(&id).filter(is_meant)?)?))
        };
        Ok(ids.into_iter().filter_map(place).collect())
    }

    /// As [`find_many`](Self::find_many), where a row may have several ids, and rows may share one.
    async fn find_aliases(
        &self,
        aliases: &[Alias],
        is_exact: bool,
    ) -> Result<HashMap<PaymentId, Recorded>, Error> {
        let mut seen = HashSet::new();
        let ids = Vec::from_iter(aliases.iter().map(|(_, id)| *id).filter(|id| seen.insert(*id)));
        let found = self.find_many(ids.iter().copied().enumerate().collect(), is_exact).await?;
        Ok(found.into_iter().map(|(nth, recorded)| (ids[nth], recorded)).collect())
    }
}
