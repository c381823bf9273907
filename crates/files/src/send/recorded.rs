//! Finds what the ledger has recorded under an id, and compares a row with it.

use std::future::ready;

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Error, Freshness, Recorded};
use kestrel_types::{Operation, PaymentId, Transfer};

use super::{Doubt, READS_MAX, Run, Status};

impl Run<'_> {
    /// What the retained history has under one of the member's ids.
    pub(super) async fn find(&self, id: PaymentId) -> Result<Option<Recorded>, Error> {
        match Box::pin(self.client.payment(id, Freshness::Session)).await {
            // The file is newer than whatever is past retention, or else its `since` stops all that it sends.
            Err(Error::TooOld) => Ok(None),
            found => found,
        }
    }

    /// Likewise for several, each of which comes with the position of a row.
    pub(super) async fn find_all(
        &self,
        ids: impl IntoIterator<Item = (usize, PaymentId)>,
    ) -> Result<Vec<(usize, Recorded)>, Error> {
        stream::iter(ids)
            .inspect(|(at, _)| (self.progress)("looked up", *at))
            .map(async |(at, id)| Ok(self.find(id).await?.map(|found| (at, found))))
            .buffered(READS_MAX)
            .try_filter_map(|found| ready(Ok(found)))
            .try_collect()
            .await
    }

    /// The ids of the rows at these positions, each with its position.
    pub(super) fn ids_of(&self, rows: impl Iterator<Item = usize>) -> Vec<(usize, PaymentId)> {
        rows.map(|at| (at, self.file.items[at].id)).collect()
    }

    /// How the row at this position stands, given what its id has recorded.
    pub(super) fn status_by(&self, at: usize, recorded: &Recorded) -> Status {
        let item = &self.file.items[at];
        let is_alike = |(was, is): (&Transfer, &Transfer)| {
            item.origin.uses_directory || (was.from, was.to) == (is.from, is.to)
        };
        if self.is_same(at, &recorded.operation) {
            Status::of(&item.action, recorded.decision)
        } else if self.of_equal_sums(at, &recorded.operation).is_some_and(is_alike) {
            Status::Withheld(Doubt::OtherTerms, Some(recorded.decision.place))
        } else if let ([was], [is]) =
            (recorded.operation.transfers(), self.operations[at].transfers())
            && (was.from, was.to, was.amount) == (is.from, is.to, is.amount)
            && was.reference != is.reference
            && !item.origin.source.is_made()
        {
            Status::Withheld(Doubt::OtherReference, Some(recorded.decision.place))
        } else {
            Status::Conflict
        }
    }

    /// Whether `recorded` is the payment of the row at this position. An offer's lifetime is no part of a file.
    pub(super) fn is_same(&self, at: usize, recorded: &Operation) -> bool {
        self.transfers_of_one_kind(at, recorded)
            .is_some_and(|(was, is)| (was.from, was.to) == (is.from, is.to))
    }

    /// Whether `recorded` is what this release or 0.2.0 makes of the row at this position.
    pub(super) fn is_unchanged(&self, at: usize, recorded: &Operation) -> bool {
        let former = self.file.items[at].origin.former_accounts;
        self.is_same(at, recorded)
            || self
                .transfers_of_one_kind(at, recorded)
                .is_some_and(|(was, _)| Some((was.from, was.to)) == former)
    }

    /// The recorded transfer and the row's, if only their accounts can differ.
    fn transfers_of_one_kind<'a>(
        &'a self,
        at: usize,
        recorded: &'a Operation,
    ) -> Option<(&'a Transfer, &'a Transfer)> {
        let is_same_kind = match (recorded.inner(), self.operations[at].inner()) {
            (Operation::Transfer(_), Operation::Transfer(_))
            | (Operation::Offer { .. }, Operation::Offer { .. }) => true,
            (was, is) => was == is,
        };
        self.of_equal_sums(at, recorded).filter(|_| is_same_kind)
    }

    /// The recorded transfer and the row's, if they have the same amount, currency and reference.
    fn of_equal_sums<'a>(
        &'a self,
        at: usize,
        recorded: &'a Operation,
    ) -> Option<(&'a Transfer, &'a Transfer)> {
        let own = &self.operations[at];
        let ([was], [is]) = (recorded.transfers(), own.transfers()) else { return None };
        // Release 0.2.0 sends no structured reference.
        let is_same_reference = was.reference == is.reference
            || was.reference.is_none() && self.file.items[at].origin.is_reference_structured;
        (is_same_reference
            && was.amount == is.amount
            && recorded.stated_currency().is_none_or(|it| Some(it) == own.stated_currency()))
        .then_some((was, is))
    }
}
