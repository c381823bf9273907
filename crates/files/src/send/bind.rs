//! Makes the [claims](super::claim) of a file that has been admitted.

use kestrel_client::{Error, Freshness};
use kestrel_types::{Operation, Place};

use super::{
    Run,
    claim::{self, Content},
};
use crate::{Action, Item, ids::IdSource};

/// A row's position, and the place of the claim that binds its id, if another file may have had that id.
pub(super) type Sendable = (usize, Option<Place>);

impl Run<'_> {
    /// Makes these claims. Returns whether the ledger has them all, and no others in their places.
    pub(super) async fn try_claims(&mut self, claims: &[Operation]) -> Result<bool, Error> {
        match self.submit(claims, drop).await.into_iter().find_map(Result::err) {
            None => Ok(true),
            Some(Error::Conflict) => Ok(false),
            Some(error) => Err(error),
        }
    }

    /// Records that the message is renamed, if it is. Returns whether it has had no other new name.
    pub(super) async fn claim_new_name(&mut self, content: &Content) -> Result<bool, Error> {
        let (Some(old), Some(new)) = (&self.file.message_id, &self.file.new_name) else {
            return Ok(true);
        };
        Ok(self.try_claims(&[content.renaming(old, new)]).await?
            && self.try_claims(&[claim::of_sharing(old)]).await?)
    }

    /// Claims each id under which the ledger could take two payments for one. Returns the rows that may be sent.
    pub(super) async fn claim_rows(
        &mut self,
        of_file: Option<Place>,
    ) -> Result<Vec<Sendable>, Error> {
        let items = &self.file.items;
        let is_name_shared = of_file.is_some() && self.is_name_shared().await?;
        let needs_claim = |Item { origin, .. }: &&Item| match origin.source {
            IdSource::Transaction => true,
            IdSource::Unique | IdSource::Column(_) => {
                origin.is_payer_pooled || origin.is_payee_pooled
            }
            IdSource::Payment { .. } | IdSource::Return => origin.is_payer_pooled && is_name_shared,
        };
        let claims = Vec::from_iter(items.iter().filter(needs_claim).map(claim::of_transaction));
        let mut answers = self.submit_rest(&claims, drop).await.into_iter();
        let mut rows = Vec::new();
        for (at, item) in items.iter().enumerate() {
            match needs_claim(&item).then(|| answers.next()).flatten() {
                Some(Ok(decision)) if item.origin.source == IdSource::Transaction => {
                    rows.push((at, Some(decision.place)))
                }
                None | Some(Ok(_)) => {
                    rows.push((at, of_file.filter(|_| item.origin.source.is_made())))
                }
                Some(Err(Error::Conflict)) => {}
                Some(Err(error)) => return Err(error),
            }
        }
        Ok(rows)
    }

    /// Records that every row of a list with its own ids has its answer, so that the list may now be edited.
    pub(super) async fn claim_end(&mut self) -> Result<(), Error> {
        let items = &self.file.items;
        if let Some(name) = self.name().filter(|_| items[0].origin.source.is_stable())
            && let Some((last, claimed)) = self.claims(&name).await?.pop()
            && last.has_stable_ids
            && last.begins(items)
        {
            self.try_claims(&[claim::of_end(&name, claimed.height)]).await?;
        }
        Ok(())
    }

    /// Records for ever that the file was sent late. It is [`Error::TooOld`] if such a run is past retention, since
    /// the sender's word that the file was not sent before then has expired.
    pub(super) async fn claim_late_run(&self) -> Result<(), Error> {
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
                Err(Error::TooOld) if self.client.next_seq(client).await == Err(Error::Retired) => {
                    let why = format!(
                        "the operator has retired client {client}, which records the files that were sent with \
                         --late. If your records show that this one is unpaid, make a new file of its rows"
                    );
                    return Err(Error::Forbidden(why.into()));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The name to claim. A message whose transactions all have their own ids needs none.
    pub(super) fn name(&self) -> Option<String> {
        let file = self.file;
        let name =
            file.new_name.as_ref().or(file.message_id.as_ref()).filter(|it| !it.is_empty())?;
        let is_return = matches!(file.items.first()?.action, Action::Return { .. });
        (file.format == "csv" || file.items.iter().any(|item| item.origin.source.is_made()))
            .then(|| if is_return { format!("returns\0{name}") } else { name.clone() })
    }
}
