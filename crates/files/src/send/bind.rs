//! Makes the [claims](super::claim) of a file's rows, and that of a late run.

use kestrel_client::{Error, Freshness};
use kestrel_types::{Operation, Place};

use super::{
    Doubt, Run,
    claim::{self, Version},
    rivals::{Contest, Plan},
    submit::Answer,
};
use crate::{Item, ids::IdSource};

/// A row may be sent unless it has lost a claim. If its id could also be another payment's, it has the place from which
/// on that id is its own.
pub(super) type Binding = Result<Option<Place>, Bar>;

/// Why a row is not sent.
#[derive(Clone, Copy)]
pub(super) enum Bar {
    Doubt(Doubt),
    /// An alias may have been used before the retained history.
    TooOld,
}

impl Run<'_> {
    /// The place of this claim, unless the ledger has another under its id.
    pub(super) async fn try_claim(&mut self, claim: Operation) -> Result<Option<Place>, Error> {
        match self.submit(&[claim], drop).await.remove(0) {
            Ok(decision) => Ok(Some(decision.place)),
            Err(Error::Conflict) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether the ledger has recorded all of these claims.
    pub(super) async fn try_claims(&mut self, claims: &[Operation]) -> Result<bool, Error> {
        let mut has_all = true;
        for answer in self.submit_rest(claims, drop).await {
            match answer {
                Err(Error::Conflict) => has_all = false,
                answer => _ = answer?,
            }
        }
        Ok(has_all)
    }

    /// The claim of a message's name shows only its first payer. These keep a copy that has only its other payers' rows
    /// from passing for another customer's message, and from being paid under a new name.
    pub(super) async fn claim_further_payers(&mut self) -> Result<(), Error> {
        let file = self.file;
        if let (true, Some(name), None) = (file.can_be_renamed(), &file.message_id, &file.new_name)
        {
            // A conflict is with a copy that an earlier release let through, and must not bar the original.
            self.try_claims(&claim::of_payers(&file.items, name, name)[1..]).await?;
        }
        Ok(())
    }

    /// Claims each id under which the ledger could take two payments for one, or one for two.
    pub(super) async fn claim_rows(&mut self, versions: &[Version]) -> Result<Vec<Binding>, Error> {
        Box::pin(self.claim_further_payers()).await?;
        let plan = Box::pin(self.plan_aliases()).await?;
        let answers = self.submit_rest(&self.row_claims(&plan), drop).await;
        self.bindings(answers, &plan, versions).await
    }

    /// The claims of all rows but those that are ceded.
    pub(super) fn row_claims(&self, plan: &Plan) -> Vec<Operation> {
        let rows = self.file.items.iter().enumerate().filter(|(at, _)| !plan.ceded.contains(at));
        let mut claims = Vec::new();
        for (_, item) in rows {
            claims.extend(needs_claim(item).then(|| claim::of_transaction(item)));
            claims.extend(plan.claimed(item).iter().map(|it| claim::of_alias(item, *it)));
        }
        claims
    }

    /// What the `answers` to the [rows' claims](Self::row_claims) mean for each row.
    pub(super) async fn bindings(
        &self,
        answers: Vec<Answer>,
        plan: &Plan,
        versions: &[Version],
    ) -> Result<Vec<Binding>, Error> {
        let (mut answers, mut contest) = (answers.into_iter(), Contest::default());
        let bind = |(at, item): (usize, &Item)| {
            if plan.ceded.contains(&at) {
                return Ok(Err(Bar::Doubt(Doubt::OtherWay)));
            }
            let own = needs_claim(item).then(|| answers.next()).flatten();
            for (alias, answer) in plan.claimed(item).iter().zip(answers.by_ref()) {
                contest.note(at, *alias, answer)?;
            }
            let claimed = match (own, &item.origin.source) {
                (Some(Err(Error::Conflict)), IdSource::Transaction) => {
                    return Ok(Err(Bar::Doubt(Doubt::UsedTransactionId)));
                }
                (Some(Err(Error::Conflict)), _) => {
                    return Ok(Err(Bar::Doubt(Doubt::OtherCustomer)));
                }
                (answer, _) => answer.transpose()?.map(|decision| decision.place),
            };
            // Release 0.3.0 sent an id that is made from the name with only the name's claim.
            let of_file = versions.iter().find(|it| at < it.content.count).map(|it| it.claimed);
            let of_file = of_file.filter(|_| item.origin.source.is_made());
            Ok(Ok(claimed.map(|own| of_file.unwrap_or(own))))
        };
        let rows = self.file.items.iter().enumerate();
        let mut bindings: Vec<_> = rows.map(bind).collect::<Result<_, Error>>()?;
        for at in Box::pin(self.unreconciled_rows()).await? {
            bindings[at] = bindings[at].and(Err(self.bar_of_unreconciled()));
        }
        for (at, bar) in Box::pin(self.lost_rows(plan, contest)).await? {
            bindings[at] = Err(bar);
        }
        Ok(bindings)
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
