//! Finds what the ledger has recorded under an id, and compares a row with it.

use std::future::ready;

use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Error, Freshness, Recorded, Subject};
use kestrel_types::{Operation, PaymentId, Place};

use super::{Doubt, READS_MAX, Run, Status, claim};
use crate::details;

impl Run<'_> {
    /// What the retained history has under one of the member's ids.
    pub(super) async fn find(&self, id: PaymentId) -> Result<Option<Recorded>, Error> {
        match self.common.read(Box::pin(self.client.recorded(id, None, Freshness::Session))).await {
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
        match self.is_same(at, &recorded.operation) {
            true => Status::of(&self.file.items[at].action, recorded.decision),
            false if claim::is_of_late_offer(&recorded.operation) => {
                Status::late(recorded.decision.place)
            }
            false if Subject::claimed_for(&recorded.operation).is_some() => {
                Status::Withheld(Doubt::OtherWay, None)
            }
            false => Status::Withheld(Doubt::UsedId, place_of_payment(recorded)),
        }
    }

    /// Whether `recorded` is the payment of the row at this position. An offer's lifetime is no part of a file, and
    /// one of two runs may have had no details to send.
    pub(super) fn is_same(&self, at: usize, recorded: &Operation) -> bool {
        let own = &self.operations[at];
        let is_same_payment = match (recorded.inner(), own.inner()) {
            (Operation::Offer { transfer: was, .. }, Operation::Offer { transfer: is, .. }) => {
                was == is
            }
            (was, is) => was == is,
        };
        let both = recorded.details().zip(own.details());
        is_same_payment
            && both.is_none_or(|(was, is)| details::is_same(was, is))
            && recorded.stated_currency().is_none_or(|it| Some(it) == own.stated_currency())
    }
}

/// Where it stands, unless it is a claim that keeps the id from being used.
pub(super) fn place_of_payment(recorded: &Recorded) -> Option<Place> {
    recorded
        .operation
        .transfers()
        .iter()
        .all(|it| it.amount.0 > 0)
        .then_some(recorded.decision.place)
}
