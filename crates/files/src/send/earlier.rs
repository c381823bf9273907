//! Finds the payments that earlier runs of a file have made, where no claim of its name accounts for them.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    slice,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{AccountId, Operation, Outcome, PaymentId, Place, Transfer};

use super::{Doubt, READS_MAX, Run, Status, age, claim, operation::open_offers};
use crate::{
    Item,
    file::Origin,
    ids::{IdMaker, IdSource, SAMPLED_ROWS_MAX, former_ids, is_sampled},
};

/// Rows are sought under only so many of the member's accounts.
const ACCOUNTS_MAX: usize = 256;
/// The statements of only so many paying accounts are read.
const STATEMENTS_MAX: usize = 32;

/// What the ledger has paid of a file.
#[derive(Default)]
pub(super) struct Earlier {
    /// What is recorded under the ids of its rows, by their positions.
    pub(super) rows: HashMap<usize, Recorded>,
    /// The first id of each [series](crate::PaymentFile::series).
    pub(super) heads: HashSet<PaymentId>,
    pub(super) strays: Vec<Stray>,
}

/// A payment whose id links it to the file, but which no row repeats under that id.
pub(super) struct Stray {
    /// The position of the unpaid row that it is most like.
    pub(super) at: usize,
    pub(super) place: Place,
    pub(super) transfer: Transfer,
}

impl Stray {
    fn of(at: usize, recorded: &Recorded) -> Option<Self> {
        let transfer = recorded.operation.transfers().first()?.clone();
        Some(Self { at, place: recorded.decision.place, transfer })
    }
}

/// An unpaid row whose id is made from the message id.
struct Unpaid<'a> {
    at: usize,
    /// The file's own name for the payee.
    payee: &'a str,
    transfer: &'a Transfer,
}

impl Run<'_> {
    /// Reads the ledger for all but the first `claimed` rows. See [`Self::find_many`] for `is_exact`.
    pub(super) async fn earlier(&self, claimed: usize, is_exact: bool) -> Result<Earlier, Error> {
        let items = &self.file.items;
        let sought = (0..items.len()).filter(|at| match &items[*at].origin.source {
            IdSource::Column(_) => true,
            IdSource::Unique => is_exact && self.file.format == "csv",
            source => source.is_made() && *at >= claimed,
        });
        // Release 0.2.0 sends the first of a series before the rest.
        let heads: HashSet<_> = items[claimed..]
            .iter()
            .filter_map(|it| self.file.series.get(&it.id))
            .copied()
            .collect();
        let probes = self.ids_of((0..items.len()).filter(|at| heads.contains(&items[*at].id)));
        let rows = self.find_many(self.ids_of(sought.clone()), &probes, is_exact).await?;
        let unpaid = Vec::from_iter(sought.filter(|at| !rows.contains_key(at)));
        let mut strays = self.without_uetrs(claimed).await?;
        if !unpaid.is_empty() {
            let added = &unpaid[unpaid.partition_point(|at| *at < claimed)..];
            strays.extend(self.under_other_rows_ids(&unpaid, &rows, is_exact).await?);
            strays.extend(self.under_the_message_id(added).await?);
            strays.extend(self.under_former_ids(added, &rows).await?);
        }
        Ok(Earlier { rows, heads, strays })
    }

    /// Withholds each row in conflict that an equal payment under another id may have paid.
    pub(super) async fn find_moved_rows(&self, statuses: &mut [Status]) -> Result<(), Error> {
        let mut by_payer = BTreeMap::<_, Vec<_>>::new();
        for at in (0..statuses.len()).filter(|at| statuses[*at] == Status::Conflict) {
            if let [transfer] = self.operations[at].transfers()
                && !self.file.items[at].origin.source.is_made()
            {
                by_payer.entry(transfer.from).or_default().push(at);
            }
        }
        let is_offer = |at: &usize| matches!(self.operations[*at].inner(), Operation::Offer { .. });
        // The offers are read first, so that one which is accepted meanwhile is among the debits.
        let mut paid = HashMap::new();
        if by_payer.values().flatten().any(is_offer) {
            paid.extend(open_offers(self.client).await?.values().map(|it| {
                (Some((it.from, it.to, it.amount.0, it.reference.text().map(Box::from))), None)
            }));
        }
        for (payer, rows) in by_payer.into_iter().take(STATEMENTS_MAX) {
            let debits = self.latest_debits(payer).await?.into_iter();
            paid.extend(debits.map(|(_, place, it)| (gist(&[it]), Some(place))));
            for at in rows {
                if let Some(place) = paid.get(&gist(self.operations[at].transfers())) {
                    statuses[at] = Status::Withheld(Doubt::MovedRow, *place);
                }
            }
        }
        Ok(())
    }

    /// The payments since the file's name was `claimed` that equal an unpaid row, and whose ids no row has any more.
    pub(super) async fn under_dropped_ids(
        &self,
        claimed: Place,
        ended: Place,
        rows: &HashMap<usize, Recorded>,
    ) -> Result<Vec<Stray>, Error> {
        let items = &self.file.items;
        let present: HashSet<_> = items.iter().map(|it| it.id).collect();
        let unknown = (0..items.len()).filter(|at| !rows.contains_key(at));
        let transfers = unknown.clone().flat_map(|at| self.operations[at].transfers());
        let mut dropped = HashMap::new();
        for payer in
            BTreeSet::from_iter(transfers.map(|it| it.from)).into_iter().take(STATEMENTS_MAX)
        {
            for (id, place, transfer) in
                self.debits_through(payer, self.start.max(ended.height)).await?
            {
                if place > claimed && !present.contains(&id) {
                    dropped.insert(gist(slice::from_ref(&transfer)), (place, transfer));
                }
            }
        }
        let mut strays = Vec::from_iter(unknown.filter_map(|at| {
            let (place, transfer) = dropped.get(&gist(self.operations[at].transfers()))?.clone();
            // Behind a settlement account, an amount alone shows nothing.
            let is_pooled = items[at].origin.is_payer_pooled || items[at].origin.is_payee_pooled;
            (!is_pooled || transfer.reference.is_some()).then_some(Stray { at, place, transfer })
        }));
        let paid = self.find_many(self.ids_of(strays.iter().map(|it| it.at)), &[], true).await?;
        strays.retain(|it| !paid.contains_key(&it.at));
        Ok(strays)
    }

    /// The payments of `unpaid` rows under ids that the `id` column now gives to other rows.
    async fn under_other_rows_ids(
        &self,
        unpaid: &[usize],
        rows: &HashMap<usize, Recorded>,
        is_exact: bool,
    ) -> Result<Vec<Stray>, Error> {
        let items = &self.file.items;
        let has_column = |at: usize| matches!(items[at].origin.source, IdSource::Column(_));
        let is_pooled =
            |at: usize| items[at].origin.is_payer_pooled || items[at].origin.is_payee_pooled;
        // Behind a settlement account, only a row's claim shows its parties.
        let parties = |at: usize| gist(claim::of_transaction(&items[at]).transfers());
        let mut by_gist = HashMap::new();
        for &at in unpaid.iter().filter(|at| has_column(**at)) {
            let transfer = gist(self.operations[at].transfers());
            by_gist.extend(is_pooled(at).then(|| ([transfer.clone(), parties(at)], at)));
            by_gist.insert([transfer, None], at);
        }
        let (mut strays, mut claims) = (Vec::new(), Vec::new());
        for (&at, recorded) in rows.iter().filter(|(at, _)| has_column(**at)) {
            match by_gist.get(&[gist(recorded.operation.transfers()), None]) {
                Some(like) if !self.is_same(at, &recorded.operation) => {
                    strays.extend(Stray::of(*like, recorded))
                }
                Some(_) if is_pooled(at) => {
                    claims.extend(claim::of_transaction(&items[at]).payment_id().map(|id| (at, id)))
                }
                _ => {}
            }
        }
        claims.sort_unstable_by_key(|(at, _)| *at);
        for (at, claim) in self.find_many(claims, &[], is_exact).await? {
            let paid = [gist(self.operations[at].transfers()), gist(claim.operation.transfers())];
            let like = by_gist.get(&paid).filter(|_| paid[1] != parties(at));
            strays.extend(like.and_then(|like| Stray::of(*like, &rows[&at])));
        }
        Ok(strays)
    }

    /// The payments under the ids that `unpaid` rows had with another payer or spelling.
    async fn under_former_ids(
        &self,
        unpaid: &[usize],
        rows: &HashMap<usize, Recorded>,
    ) -> Result<Vec<Stray>, Error> {
        let mut accounts = Vec::new();
        if unpaid.iter().any(|at| self.file.items[*at].origin.source.is_made()) {
            let pages = self.client.accounts(self.client.identity().member, Freshness::Session);
            let first: Vec<_> = pages.take(1).map_ok(|page| page.items).try_concat().await?;
            accounts.extend(first.iter().take(ACCOUNTS_MAX).map(|account| account.id));
        }
        let begun = rows.keys().filter_map(|at| match self.file.items[*at].origin.source {
            IdSource::Payment { payer, .. } => Some(payer),
            _ => None,
        });
        let mut former = former_ids(self.file, &accounts, &begun.collect());
        former.retain(|(at, _)| unpaid.binary_search(at).is_ok());
        let found = self.find_all(former).await?;
        let paid = self.find_many(self.ids_of(found.iter().map(|(at, _)| *at)), &[], true).await?;
        let strays = found.iter().filter(|(at, _)| !paid.contains_key(at));
        let strays = strays.filter(|(at, recorded)| !self.is_of_shorter_id(*at, recorded));
        Ok(strays.filter_map(|(at, recorded)| Stray::of(*at, recorded)).collect())
    }

    /// Whether this is another amount, under the row's id less its foreign letters. A wrong code page can take
    /// those for spaces, but `12` is more likely another invoice than `12а`.
    fn is_of_shorter_id(&self, at: usize, Recorded { operation, .. }: &Recorded) -> bool {
        let IdSource::Column(text) = &self.file.items[at].origin.source else { return false };
        let shorter = PaymentId::from_name(text.trim_matches(|it: char| !it.is_ascii_graphic()));
        let amount = |it: &Operation| it.transfers().first().map(|it| it.amount);
        operation.payment_id() == Some(shorter) && amount(operation) != amount(&self.operations[at])
    }

    /// The payments that a sample of the rows made before they had their UETRs.
    async fn without_uetrs(&self, claimed: usize) -> Result<Vec<Stray>, Error> {
        let items = &self.file.items;
        let sample = (claimed..items.len()).filter(|at| is_sampled(self.file, *at));
        let mut former =
            Vec::from_iter(sample.filter_map(|at| Some((at, items[at].origin.id_without_uetr?))));
        former.retain(|(_, id)| items.iter().all(|it| it.id != *id));
        let mut found = self.find_all(former).await?;
        found.retain(|(at, it)| self.status_by(*at, it) != Status::Conflict);
        let heights = found.iter().map(|(_, it)| it.decision.place.height);
        let last_older = age::last_before(self.client, heights, self.file.created).await?;
        let mut strays = Vec::new();
        for (at, recorded) in found {
            let (item, Some(id)) = (&items[at], items[at].origin.id_without_uetr) else { continue };
            let bare = Item {
                id,
                origin: Origin { source: IdSource::Transaction, ..item.origin.clone() },
                ..item.clone()
            };
            let claim = claim::of_transaction(&bare);
            // A TxId's claim shows whether it was this very transaction. An offer under a new id is a new offer.
            let is_this_one =
                match self.find_all(claim.payment_id().map(|id| (at, id))).await?.pop() {
                    Some((_, made)) => {
                        claim::is_of_transaction(&made.operation, bare)
                            && matches!(recorded.operation.inner(), Operation::Transfer(_))
                    }
                    None => Some(recorded.decision.place.height) > last_older,
                };
            if is_this_one
                && !matches!(recorded.decision.outcome, Outcome::Refused(_))
                && self.find(item.id).await?.is_none()
            {
                strays.extend(Stray::of(at, &recorded));
            }
        }
        Ok(strays)
    }

    /// The payments from the accounts of `unpaid` rows whose ids follow from the file's message id, but are no row's.
    async fn under_the_message_id(&self, unpaid: &[usize]) -> Result<Vec<Stray>, Error> {
        let mut by_payer = BTreeMap::<_, Vec<_>>::new();
        for &at in unpaid {
            if let IdSource::Payment { payer, payee, .. } = &self.file.items[at].origin.source
                && let [transfer] = self.operations[at].transfers()
            {
                by_payer.entry(*payer).or_default().push(Unpaid { at, payee, transfer });
            }
        }
        let ids = IdMaker::after(self.file);
        let present = self.file.items.iter().map(|it| it.id).collect();
        stream::iter(by_payer.into_iter().take(STATEMENTS_MAX))
            .map(|(payer, rows)| self.in_statement(payer, rows, &ids, &present))
            .buffered(READS_MAX)
            .try_concat()
            .await
    }

    /// Likewise for one account. A debit shows all that its id was made from, but for the file's name for its payee.
    async fn in_statement(
        &self,
        payer: AccountId,
        rows: Vec<Unpaid<'_>>,
        ids: &IdMaker,
        present: &HashSet<PaymentId>,
    ) -> Result<Vec<Stray>, Error> {
        let message_id = self.file.message_id.as_deref().unwrap_or_default();
        let (mut names, mut like) = (HashMap::<_, Vec<&str>>::new(), HashMap::new());
        for &Unpaid { at, payee, transfer } in &rows {
            let origin = &self.file.items[at].origin;
            let to = origin.former_accounts.map_or(transfer.to, |(_, to)| to);
            for amount in [None, Some(transfer.amount)] {
                let names = names.entry((to, amount)).or_default();
                if names.len() < SAMPLED_ROWS_MAX && !names.contains(&payee) {
                    names.push(payee);
                }
            }
            // Among the payments of all of a bank's customers, an amount alone shows nothing.
            for key in
                likenesses(payee, transfer).into_iter().rev().skip(origin.is_payer_pooled.into())
            {
                like.entry(key).or_insert(at);
            }
        }
        let mut debits = self.latest_debits(payer).await?;
        debits.retain(|(id, ..)| !present.contains(id));
        let stray = |(id, place, transfer): (PaymentId, Place, Transfer)| {
            let (number, reference) =
                (transfer.to.to_string(), transfer.reference.as_deref().unwrap_or_default());
            let written = [Some(transfer.amount), None]
                .into_iter()
                .filter_map(|it| names.get(&(transfer.to, it)));
            let listed = self.file.ibans.get(&transfer.to).map(String::as_str);
            let mut payees = written.flatten().copied().chain(listed).chain([&*number]);
            let payee = payees.find(|it| ids.peek(message_id, payer, it, reference) == id)?;
            let at = likenesses(payee, &transfer).iter().find_map(|it| like.get(it).copied())?;
            Some(Stray { at, place, transfer })
        };
        Ok(debits.into_iter().filter_map(stray).collect())
    }
}

/// The parts of a payee, an amount and a reference that a correction may have left alone, from the most to the least.
fn likenesses<'a>(
    payee: &'a str,
    transfer: &'a Transfer,
) -> [(Option<&'a str>, Option<u64>, Option<&'a str>); 4] {
    let (payee, amount) = (Some(payee), Some(transfer.amount.0));
    let reference = Some(transfer.reference.as_deref().unwrap_or_default());
    [(payee, amount, None), (None, amount, reference), (payee, None, None), (None, amount, None)]
}

/// The accounts, amount and reference of the first of `transfers`.
fn gist(transfers: &[Transfer]) -> Option<(AccountId, AccountId, u64, Option<Box<str>>)> {
    transfers.first().map(|it| (it.from, it.to, it.amount.0, it.reference.clone()))
}
