//! Makes the [claims](super::claim) of a file's rows, and that of a late run.

use kestrel_client::{Error, Freshness};
use kestrel_types::{Operation, Place};

use super::{
    Doubt, Run,
    claim::{self, Version},
    submit::Answer,
};
use crate::{Item, ids::IdSource};

/// A row may be sent unless it has lost a claim. If its id could also be another payment's, it has the place from which
/// on that id is its own.
pub(super) type Binding = Result<Option<Place>, Doubt>;

impl Run<'_> {
    /// The place of this claim, unless the ledger has another under its id.
    pub(super) async fn try_claim(&mut self, claim: Operation) -> Result<Option<Place>, Error> {
        match self.submit(&[claim], drop).await.remove(0) {
            Ok(decision) => Ok(Some(decision.place)),
            Err(Error::Conflict) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Claims each id under which the ledger could take two payments for one, or one for two.
    pub(super) async fn claim_rows(&mut self, versions: &[Version]) -> Result<Vec<Binding>, Error> {
        let answers = self.submit_rest(&self.row_claims(), drop).await;
        self.bindings(answers, versions).await
    }

    pub(super) fn row_claims(&self) -> Vec<Operation> {
        let claims =
            |item| [needs_claim(item).then(|| claim::of_transaction(item)), claim::of_uetr(item)];
        self.file.items.iter().flat_map(claims).flatten().collect()
    }

    /// What the `answers` to the [rows' claims](Self::row_claims) mean for each row.
    pub(super) async fn bindings(
        &self,
        answers: Vec<Answer>,
        versions: &[Version],
    ) -> Result<Vec<Binding>, Error> {
        let (items, mut answers) = (&self.file.items, answers.into_iter());
        let mut place_if =
            |is_claimed: bool, doubt| match is_claimed.then(|| answers.next()).flatten() {
                Some(Err(Error::Conflict)) => Ok(Err(doubt)),
                answer => answer.transpose().map(|it| Ok(it.map(|decision| decision.place))),
            };
        let mut contested = Vec::new();
        let bind = |(at, item): (usize, &Item)| {
            let doubt = match item.origin.source {
                IdSource::Transaction => Doubt::UsedTransactionId,
                _ => Doubt::OtherCustomer,
            };
            let own = place_if(needs_claim(item), doubt)?;
            let beside = place_if(item.origin.id_without_uetr.is_some(), Doubt::UsedTransactionId)?;
            // Release 0.3.0 sent an id that is made from the name with only the name's claim.
            let of_file = versions.iter().find(|it| at < it.content.count).map(|it| it.claimed);
            let of_file = of_file.filter(|_| item.origin.source.is_made());
            let own = own.map(|claimed| claimed.map(|own| of_file.unwrap_or(own)));
            contested.extend(beside.is_err().then_some((at, own)));
            Ok(beside.and(own))
        };
        let mut bindings: Vec<_> =
            items.iter().enumerate().map(bind).collect::<Result<_, Error>>()?;
        if !contested.is_empty() {
            Box::pin(self.keep_earlier_payments(contested, &mut bindings)).await?;
        }
        Ok(bindings)
    }

    /// A row that was paid under its UETR before anything else took its `TxId` stays paid, and so keeps its other binding.
    async fn keep_earlier_payments(
        &self,
        contested: Vec<(usize, Binding)>,
        bindings: &mut [Binding],
    ) -> Result<(), Error> {
        let paid = self.find_many(self.ids_of(contested.iter().map(|(at, _)| *at)), true).await?;
        let bare =
            paid.keys().filter_map(|at| Some((*at, self.file.items[*at].origin.id_without_uetr?)));
        let rivals = self.find_many(bare.collect(), true).await?;
        for (at, binding) in contested {
            if let (Some(own), Some(rival)) = (paid.get(&at), rivals.get(&at))
                && own.decision.place < rival.decision.place
                && self.is_same(at, &own.operation)
            {
                bindings[at] = binding;
            }
        }
        Ok(())
    }

    /// Records for ever that the file was sent late, if it is. It is [`Error::TooOld`] if such a run is past
    /// retention, since the sender's word that the file was not sent before then has expired.
    pub(super) async fn claim_late_run(&self) -> Result<(), Error> {
        if !self.file.is_late {
            return Ok(());
        }
        let member =
            self.client.member(self.client.identity().member, Freshness::Session).await?.value;
        if member.ranges > member.limits.ranges_max / 2 {
            let why = "each file that is sent with --late takes one of the member's ranges of numbers for ever, and \
                       over half are in use: leave --late out, or ask the operator for more";
            return Err(Error::Forbidden(why.into()));
        }
        let (client, seq, claim) = claim::of_late_run(&self.name());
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
        // Release 0.3.0 recorded a file with no name under its first id and its least.
        let ids = || self.file.items.iter().map(|item| item.id.to_string());
        for name in ids().take(1).chain(ids().min()) {
            let (client, seq, _) = claim::of_late_run(&name);
            match self.client.status(client, seq, Freshness::Session).await {
                Ok(_) | Err(Error::Retired) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Whether a payment with this row's id, accounts, amount and reference could be another one.
fn needs_claim(Item { origin, .. }: &Item) -> bool {
    match origin.source {
        IdSource::Transaction => true,
        IdSource::Unique | IdSource::Column => origin.is_payer_pooled || origin.is_payee_pooled,
        IdSource::Made => origin.is_payer_pooled,
    }
}
