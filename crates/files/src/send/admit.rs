//! Decides whether a file may be sent, given what the ledger has of its earlier runs.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt};
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{AccountId, Operation, Place};

use super::{
    Doubt, Run, Status,
    claim::{self, Content},
};
use crate::{
    Action,
    ids::{IdSource, former_ids, is_sampled},
};

/// Rows are sought under only so many of the member's accounts.
const ACCOUNTS_MAX: usize = 256;

pub(super) enum Admission {
    /// The file may be sent. If it has a name, this is the place of that name's first claim.
    Granted(Option<Place>),
    /// None of it may be sent, and this is how each row stands.
    Refused(Vec<Status>),
}

impl Run<'_> {
    /// Claims the file's name, unless the ledger shows that a row could be paid twice or taken for another.
    pub(super) async fn admit(&mut self) -> Result<Admission, Error> {
        let items = &self.file.items;
        if self.file.is_late {
            self.claim_late_run().await?;
        }
        let Some(name) = self.name() else {
            return self.admit_unnamed().await;
        };
        let (content, mut lost_version) = (Content::of(items), None);
        loop {
            let claims = self.claims(&name).await?;
            let first = claims.first().map(|(_, place)| *place);
            let mut versions = claims.iter().map(|(version, _)| version);
            let last = versions.clone().next_back();
            if versions.clone().any(|version| *version == content) {
                return Ok(Admission::Granted(first));
            } else if last.is_some_and(|last| !last.allows(items)) {
                let own = versions.rfind(|it| it.has_rows_of(items)).map_or(0, |it| it.count);
                let is_changed = self.file.format == "csv"
                    || !matches!(items[0].action, Action::Pay { .. })
                    || last.is_some_and(|last| last.has_payer_of(items));
                let doubt = if is_changed { Doubt::ChangedFile } else { Doubt::SharedName };
                return self.refuse(doubt, own, &[]).await;
            } else if let Some(refusal) = self.check_unclaimed(last).await? {
                return Ok(refusal);
            } else if last.is_some_and(|last| last.covers(&content)) {
                return Ok(Admission::Granted(first));
            } else if !self.claim_id_kind().await? {
                return self.refuse(Doubt::ChangedFile, 0, &[]).await;
            } else if let Some(doubt) = self.claim_new_name(&content, last).await? {
                return self.refuse(doubt, last.map_or(0, |it| it.count), &[]).await;
            }
            let version = claims.len();
            match self.submit(&[content.claim(&name, version)], drop).await.remove(0) {
                Ok(decision) => return Ok(Admission::Granted(first.or(Some(decision.place)))),
                // Another run has claimed this version meanwhile.
                Err(Error::Conflict) if lost_version < Some(version) => {
                    lost_version = Some(version);
                    self.client
                        .member(self.client.identity().member, Freshness::Linearizable)
                        .await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Admits a file whose transactions all have their own ids, unless they were sent under others.
    async fn admit_unnamed(&mut self) -> Result<Admission, Error> {
        if let Some(refusal) = self.check_unclaimed(None).await? {
            Ok(refusal)
        } else if self.claim_id_kind().await? {
            Ok(Admission::Granted(None))
        } else {
            self.refuse(Doubt::ChangedFile, 0, &[]).await
        }
    }

    /// Whether the file, if it is a message that moves money, has had no other kind of id.
    async fn claim_id_kind(&mut self) -> Result<bool, Error> {
        let file = self.file;
        match file.message_id.as_ref().zip(file.items.first()) {
            Some((name, first)) if file.format != "csv" && first.action.money().is_some() => {
                self.try_claim(claim::of_id_kind(name, first)).await
            }
            _ => Ok(true),
        }
    }

    /// Records that the message is renamed, if it is, or says why it cannot be. `last` is the new name's last version.
    ///
    /// A new name changes no id, so a row that is already recorded may be that of either message.
    async fn claim_new_name(
        &mut self,
        content: &Content,
        last: Option<&Content>,
    ) -> Result<Option<Doubt>, Error> {
        let items = &self.file.items;
        let (Some(old), Some(new)) = (&self.file.message_id, &self.file.new_name) else {
            return Ok(None);
        };
        let claims = self.claims(old).await?;
        if last.is_none()
            && (claims.is_empty() || claims.iter().any(|(it, _)| it.has_payer_of(items)))
        {
            return Ok(Some(Doubt::WrongName));
        }
        // Release 0.2.0 began this message if it paid from the customer's own account before the other was claimed.
        let is_own = |(at, recorded): &(usize, Recorded)| {
            let origin = &items[*at].origin;
            let from = self.operations[*at].transfers().first().map(|it| it.from);
            !origin.is_payer_pooled
                && matches!(origin.source, IdSource::Payment { payer, .. } if Some(payer) == from)
                && claims.first().is_some_and(|(_, claimed)| recorded.decision.place < *claimed)
                && self.is_unchanged(*at, &recorded.operation)
        };
        let added = last.map_or(0, |it| it.count)..items.len();
        let found = self.find_rows(added.filter(|at| items[*at].origin.source.is_made())).await?;
        if !found.iter().all(is_own) {
            return Ok(Some(Doubt::SharedId));
        }
        let is_claimed = self.try_claim(content.renaming(old, new)).await?
            && self.try_claim(claim::of_sharing(old)).await?;
        Ok((!is_claimed).then_some(Doubt::WrongName))
    }

    /// Whether the ledger has this claim, and no other in its place.
    async fn try_claim(&mut self, claim: Operation) -> Result<bool, Error> {
        match self.submit(&[claim], drop).await.remove(0) {
            Err(Error::Conflict) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Records for ever that the file was sent late. It is [`Error::TooOld`] if such a run is past retention, since
    /// the sender's word that the file was not sent before then has expired.
    async fn claim_late_run(&self) -> Result<(), Error> {
        let member =
            self.client.member(self.client.identity().member, Freshness::Session).await?.value;
        if member.ranges > member.limits.ranges_max / 2 {
            let why = "each file that is sent with --late takes one of the member's ranges of numbers for ever, and \
                       over half are in use: leave --late out, or ask the operator for more";
            return Err(Error::Forbidden(why.into()));
        }
        // A file with no name keeps its first id if rows are added, and its least if they are sorted.
        let ids = || self.file.items.iter().map(|item| item.id.to_string());
        let mut names = self
            .name()
            .map_or_else(|| ids().take(1).chain(ids().min()).collect(), |name| vec![name]);
        names.dedup();
        for name in names {
            let (client, seq, claim) = claim::of_late_run(&name);
            match self.client.submit_in(self.timeline, client, seq, claim).await {
                // That error is final only of a number which was never used.
                Ok(_) | Err(Error::Retired) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The name to claim. A message whose transactions all have their own ids needs none.
    fn name(&self) -> Option<String> {
        let file = self.file;
        let name =
            file.new_name.as_ref().or(file.message_id.as_ref()).filter(|it| !it.is_empty())?;
        let is_return = matches!(file.items.first()?.action, Action::Return { .. });
        (file.format == "csv" || file.items.iter().any(|item| item.origin.source.is_made()))
            .then(|| if is_return { format!("returns\0{name}") } else { name.clone() })
    }

    /// The rows that the `last` claim has not fixed may have been sent in another form, since release 0.2.0 makes no
    /// claims. This refuses the file if the ledger shows that.
    async fn check_unclaimed(&self, last: Option<&Content>) -> Result<Option<Admission>, Error> {
        let items = &self.file.items;
        let first = last.filter(|it| it.begins(items)).map_or(0, |it| it.count);
        let mut former = former_ids(self.file, &self.own_accounts().await?);
        former.retain(|(at, _)| *at >= first);
        let mut found = self.find_all(former).await?;
        let repeated = self.find_rows(found.iter().map(|(at, _)| *at)).await?;
        let repeated: HashSet<_> = repeated.into_iter().map(|(at, _)| at).collect();
        // `07` and `7` are the ids of two payments if those have two payees, if they differ in both payer and amount,
        // or if both are recorded.
        found.retain(|(at, recorded)| {
            let [was, is] = [&recorded.operation, &self.operations[*at]]
                .map(|operation| operation.transfers().first());
            let is_alike = was.zip(is).is_some_and(|(was, is)| {
                was.to == is.to && (was.from == is.from || was.amount == is.amount)
            });
            items[*at].origin.source.is_made() || is_alike && !repeated.contains(at)
        });
        // With another payer, a renamed message's rows would have had the ids of the message that claimed its MsgId.
        if let Some(old_name) = self.file.new_name.as_ref().and(self.file.message_id.as_ref())
            && let Some((_, claimed)) = self.claims(old_name).await?.first()
        {
            found.retain(|(_, it)| it.decision.place < *claimed);
        }
        if !found.is_empty() {
            self.refuse(Doubt::OtherId, 0, &found).await.map(Some)
        } else if self.has_changed_rows(first).await?
            || self.has_renumbered_rows(last.is_some() && first == 0).await?
        {
            self.refuse(Doubt::ChangedFile, first, &[]).await.map(Some)
        } else {
            Ok(None)
        }
    }

    /// Whether a row whose id is made differs from what that id has paid. Such a version must not claim the name, and
    /// in a [series](crate::PaymentFile::series) it may have shifted a paid row onto an unused id. Release 0.2.0 sends
    /// the first of a series before the rest, so those and a sample show whether the file was begun.
    async fn has_changed_rows(&self, first: usize) -> Result<bool, Error> {
        let (items, series) = (&self.file.items, &self.file.series);
        let made = (0..items.len()).filter(|at| items[*at].origin.source.is_made());
        let heads: HashSet<_> = items[first..].iter().filter_map(|it| series.get(&it.id)).collect();
        let is_probe = |at: &usize| {
            heads.contains(&items[*at].id) || *at >= first && is_sampled(self.file, at - first)
        };
        if self.find_rows(made.clone().filter(is_probe)).await?.is_empty() {
            return Ok(false);
        }
        let found = self.find_rows(made.filter(|at| *at >= first)).await?;
        Ok(found.iter().any(|(at, recorded)| {
            match series.contains_key(&items[*at].id) || heads.contains(&items[*at].id) {
                true => !self.is_unchanged(*at, &recorded.operation),
                false => self.status_by(*at, recorded) == Status::Conflict,
            }
        }))
    }

    /// Whether a row with an unused id in its `id` column is the payment that another row's id has made. All rows are
    /// looked up if the file `is_edited`, or if one of a sample is in conflict.
    async fn has_renumbered_rows(&self, is_edited: bool) -> Result<bool, Error> {
        let items = &self.file.items;
        let rows =
            (0..items.len()).filter(|at| matches!(items[*at].origin.source, IdSource::Column(_)));
        if !is_edited {
            let mut sample =
                self.find_rows(rows.clone().filter(|at| is_sampled(self.file, *at))).await?;
            // A row that is put in displaces at least the last that was paid.
            if let Some(&(last, _)) = sample.last() {
                let below = rows.clone().skip_while(|at| *at <= last);
                let found =
                    self.find_rows(below.take_while(|at| !is_sampled(self.file, *at))).await?;
                sample.extend(found);
            }
            if self.displaced(&sample).await?.is_empty() {
                return Ok(false);
            }
        }
        let found = self.find_rows(rows.clone()).await?;
        let displaced = self.displaced(&found).await?;
        let used: HashSet<_> = found.iter().map(|(at, _)| *at).collect();
        Ok(rows.filter(|at| !used.contains(at)).any(|at| {
            let claims = [None, gist(&claim::of_transaction(&items[at]))];
            claims.into_iter().any(|claim| displaced.contains(&[gist(&self.operations[at]), claim]))
        }))
    }

    /// Those of these payments that are not their rows', each with its claim if only that shows the difference.
    async fn displaced(
        &self,
        found: &[(usize, Recorded)],
    ) -> Result<HashSet<[Option<Gist>; 2]>, Error> {
        let items = &self.file.items;
        let (mut displaced, mut claims) = (HashSet::new(), Vec::new());
        for (at, recorded) in found {
            let item = &items[*at];
            if !self.is_same(*at, &recorded.operation) {
                displaced.insert([gist(&recorded.operation), None]);
            } else if item.origin.is_payer_pooled || item.origin.is_payee_pooled {
                claims.extend(claim::of_transaction(item).payment_id().map(|id| (*at, id)));
            }
        }
        for (at, recorded) in self.find_all(claims).await? {
            let claimed = gist(&recorded.operation);
            if claimed != gist(&claim::of_transaction(&items[at])) {
                displaced.insert([gist(&self.operations[at]), claimed]);
            }
        }
        Ok(displaced)
    }

    /// Looks each row up, and sends none. The first `own` rows are known to be this file's and not another's.
    async fn refuse(
        &self,
        doubt: Doubt,
        own: usize,
        under_other_ids: &[(usize, Recorded)],
    ) -> Result<Admission, Error> {
        let items = &self.file.items;
        let mut statuses = vec![Status::Withheld(doubt, None); items.len()];
        for (at, recorded) in under_other_ids {
            statuses[*at] = Status::Withheld(doubt, Some(recorded.decision.place));
        }
        for (at, recorded) in self.find_rows(0..items.len()).await? {
            statuses[at] = match self.status_by(at, &recorded) {
                // Among like rows, it may have been paid under the id of another.
                Status::Conflict if !self.file.series.is_empty() => Status::Withheld(doubt, None),
                status if at < own => status,
                _ => Status::Withheld(doubt, Some(recorded.decision.place)),
            };
        }
        Ok(Admission::Refused(statuses))
    }

    /// Some of the member's accounts, if the directory chose a paying account that is part of an id.
    async fn own_accounts(&self) -> Result<Vec<AccountId>, Error> {
        let mut sources = self.file.items.iter().map(|item| &item.origin.source);
        if !sources.any(|it| matches!(it, IdSource::Payment { other_payers: Some(_), .. })) {
            return Ok(Vec::new());
        }
        let pages = self.client.accounts(self.client.identity().member, Freshness::Session);
        let accounts: Vec<_> = pages.take(1).map_ok(|page| page.items).try_concat().await?;
        Ok(accounts.iter().take(ACCOUNTS_MAX).map(|account| account.id).collect())
    }
}

/// A transfer's accounts, amount and reference.
type Gist = (AccountId, AccountId, u128, Option<String>);

fn gist(operation: &Operation) -> Option<Gist> {
    let it = operation.transfers().first()?;
    Some((it.from, it.to, it.amount.0.into(), it.reference.as_deref().map(String::from)))
}
