//! Decides whether a file may be sent, given what the ledger has of its earlier runs.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt};
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{AccountId, PaymentId, Place};

use super::{
    Doubt, Run, Status,
    claim::{self, Content},
};
use crate::{
    Action,
    ids::{IdSource, former_ids},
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
            return Ok(self.check_unclaimed(0).await?.unwrap_or(Admission::Granted(None)));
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
            } else if let Some(refusal) = self.check_unclaimed(claimed(last, &content)).await? {
                return Ok(refusal);
            } else if last.is_some_and(|last| last.covers(&content)) {
                return Ok(Admission::Granted(first));
            } else if !self.claim_new_name(&content).await? {
                return self.refuse(Doubt::WrongName, 0, &[]).await;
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

    /// Whether the message, if it is renamed, has had no other new name.
    async fn claim_new_name(&mut self, content: &Content) -> Result<bool, Error> {
        let (Some(old), Some(new)) = (&self.file.message_id, &self.file.new_name) else {
            return Ok(true);
        };
        match self.submit(&[content.renaming(old, new)], drop).await.remove(0) {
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
        let first_id = || self.file.items.iter().map(|item| item.id.to_string()).min();
        let (client, seq, claim) =
            claim::of_late_run(&self.name().or_else(first_id).unwrap_or_default());
        match self.client.submit_in(self.timeline, client, seq, claim).await {
            // That is final only of a number which was never used.
            Err(Error::Retired) => Ok(()),
            answer => answer.map(drop),
        }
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

    /// Release 0.2.0 makes no claims, so the rows from `first` on may have been sent in another form. This refuses
    /// the file if the ledger shows that.
    async fn check_unclaimed(&self, first: usize) -> Result<Option<Admission>, Error> {
        let file = self.file;
        let mut former = former_ids(file, &self.own_accounts().await?);
        former.retain(|(at, _)| *at >= first);
        let mut found = self.find_all(former).await?;
        // `07` and `7` may also be the ids of payments to two payees.
        found.retain(|(at, recorded)| {
            let [was, is] = [&recorded.operation, &self.operations[*at]]
                .map(|operation| operation.transfers().first().map(|it| it.to));
            file.items[*at].origin.source.is_made() || was == is
        });
        if let Some(old_name) = file.new_name.as_ref().and(file.message_id.as_ref()) {
            let claims = self.claims(old_name).await?;
            let is_own = claims.iter().any(|(version, _)| version.has_payer_of(&file.items));
            match claims.first().filter(|_| !is_own) {
                Some((_, claimed)) => found.retain(|(_, it)| it.decision.place < *claimed),
                None => return self.refuse(Doubt::WrongName, 0, &found).await.map(Some),
            }
        }
        if !found.is_empty() {
            self.refuse(Doubt::OtherId, 0, &found).await.map(Some)
        } else if self.has_shifted_rows(first).await? {
            self.refuse(Doubt::ChangedFile, first, &[]).await.map(Some)
        } else {
            Ok(None)
        }
    }

    /// Whether a row of a [series](crate::PaymentFile::series) differs from what its id has paid. A row that is
    /// inserted there shifts a paid one onto an unused id. Release 0.2.0 sends the first of a series before the rest.
    async fn has_shifted_rows(&self, first: usize) -> Result<bool, Error> {
        let (items, series) = (&self.file.items, &self.file.series);
        let rows = || items.iter().map(|item| item.id).enumerate();
        let heads: HashSet<_> = items[first..].iter().filter_map(|it| series.get(&it.id)).collect();
        let mut found = self.find_all(rows().filter(|(_, id)| heads.contains(id))).await?;
        let begun: HashSet<PaymentId> = found.iter().map(|(at, _)| items[*at].id).collect();
        let is_begun = |id: &PaymentId| series.get(id).is_some_and(|head| begun.contains(head));
        found.extend(self.find_all(rows().skip(first).filter(|(_, id)| is_begun(id))).await?);
        Ok(found.iter().any(|(at, recorded)| !self.is_same(*at, &recorded.operation)))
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
        for (at, recorded) in self.find_all(items.iter().map(|item| item.id).enumerate()).await? {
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

/// How many of the file's first rows the last claim has fixed. Rows with stable ids may have been moved since.
fn claimed(last: Option<&Content>, content: &Content) -> usize {
    last.filter(|last| !last.covers(content)).map_or(0, |last| last.count)
}
