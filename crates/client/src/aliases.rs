//! Claims the [aliases](Subject) of an instruction, before it is sent under its bare id.

use futures_util::future::join_all;
use kestrel_types::{Operation, PaymentId, Seq, Subject, TimelineId};

use crate::{Client, Decision, Error, Freshness, Since, protocol::Origin, since::SinceFields};

impl Client {
    /// As [`pay_since`](Self::pay_since), under a `name` that a connector or a file may be given too: a UUID, or else
    /// a text, whose id is [`PaymentId::from_name`]. It is [`Error::Conflict`] if one of them has sent it, in any release.
    pub async fn pay_named(
        &self,
        since: Since,
        name: &str,
        operation: Operation,
    ) -> Result<Decision, Error> {
        self.claim_aliases(None, Some(since), 0, name, &operation).await?;
        self.submit_since(None, since, 0, Seq(0), operation.with_id(Subject::bare_id(name))).await
    }

    /// As [`pay`](Self::pay), after the claims of a return or a notice that has this UUID for its name.
    pub(crate) fn claim_and_pay(
        &self,
        id: PaymentId,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let client = self.clone();
        async move {
            client.claim_aliases_of(None, id, &operation).await?;
            client.pay(id, operation).await
        }
    }

    /// As [`claim_aliases`](Self::claim_aliases), where only the id is known.
    pub(crate) async fn claim_aliases_of(
        &self,
        since: Option<Since>,
        id: PaymentId,
        operation: &Operation,
    ) -> Result<(), Error> {
        if Subject::of(operation).is_none_or(|it| it == Subject::Payment) {
            return Ok(());
        }
        Box::pin(self.claim_aliases(None, since, 0, &id.to_string(), operation)).await
    }

    /// Makes sure that no other way sends the instruction with this `name`, which may then be sent under its
    /// [bare id](Subject::bare_id). It is [`Error::Conflict`] if one has. The other arguments are those of
    /// [`submit_since`](Self::submit_since). A payment under a UUID has no aliases, and costs nothing here.
    pub async fn claim_aliases(
        &self,
        timeline: Option<TimelineId>,
        since: Option<Since>,
        number: u64,
        name: &str,
        operation: &Operation,
    ) -> Result<(), Error> {
        let Some(subject) = Subject::of(operation) else { return Ok(()) };
        let ids = subject.ids(name);
        let (own, aliases) = (ids[0], &ids[1..]);
        if aliases.is_empty() {
            return Ok(());
        }
        Self::check_unnamed(operation.clone())?;
        // The ledger answers a used id by its first use. If that is another way's claim, these would bar that way too.
        if self.is_used(own, Freshness::Session).await? {
            return Ok(());
        }
        let origin = timeline.map_or(number.into(), |timeline| Origin::named(number, timeline, 0));
        // A connector that has this text claims only this id. Whoever loses it must not take the winner's own.
        let is_local = subject != Subject::Payment && name.parse::<PaymentId>().is_err();
        let common = is_local.then(|| subject.alias_of_hash(name));
        let claim_all = |since| async move {
            let claim = |id: &PaymentId| {
                self.submit_from(
                    Origin { since, ..origin },
                    Seq(0),
                    subject.claim(own).with_id(*id),
                )
            };
            let mut answers = join_all(common.iter().map(claim)).await;
            if answers.iter().all(Result::is_ok) {
                answers = join_all(aliases.iter().map(claim)).await;
            }
            match answers.contains(&Err(Error::Conflict)) {
                true => Ok(true),
                false => answers.into_iter().try_for_each(|it| it.map(drop)).map(|()| false),
            }
        };
        let is_taken = match since {
            Some(since) => Box::pin(self.attempt_since(since, claim_all)).await?,
            None => claim_all(SinceFields::default()).await?,
        };
        if is_taken { self.unless_used(own).await } else { Ok(()) }
    }

    /// The end of an instruction that has lost an alias. If its own id is used, the ledger answers by that use.
    async fn unless_used(&self, own: PaymentId) -> Result<(), Error> {
        self.is_used(own, Freshness::Session).await?.then_some(()).ok_or(Error::Conflict)
    }

    /// Whether the retained history has this id. The instruction's own `since` says whether older history matters.
    async fn is_used(&self, id: PaymentId, freshness: Freshness) -> Result<bool, Error> {
        match Box::pin(self.recorded(id, None, freshness)).await {
            Err(Error::TooOld) => Ok(false),
            found => Ok(found?.is_some()),
        }
    }
}
