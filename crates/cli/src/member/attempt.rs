//! Sends one request under its key, and tells the end of that attempt from the end of the request.

use anyhow::{Context, Result};
use kestrel_client::{Decision, Error, Freshness, Recorded, Since};
use kestrel_types::{Operation, PaymentId, ReadToken, TimelineId};

use super::{history::parse_time, request_key::Key, session::Session};

/// The help of every `--since` that bounds the age of a payment id.
pub(super) const SINCE_HELP: &str = "A checked token, or a time such as 2027-01-31T09:00:00Z, from before the first attempt \
    at this payment. Give the same in every run. An id or a funding's reference may need it once the oldest history \
    is past retention";

pub(super) fn parse_since(text: &str) -> Result<Since> {
    let token = text.parse().map(ReadToken).map(Since::Token);
    let since = token.or_else(|_| parse_time(text).map(Since::Time));
    since.context(
        "give a checked token, a height, or a time with its zone, such as 2027-01-31T09:00:00Z",
    )
}

/// The part of the ledger's history to which a request is bound.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    pub(super) timeline: Option<TimelineId>,
    pub(super) since: Option<Since>,
    /// Whether the command has made the payment id for this very number.
    pub(super) has_own_id: bool,
}

pub(super) async fn send(
    session: &Session,
    Scope { timeline, since, has_own_id }: Scope,
    key @ Key { client, seq, id, .. }: Key,
    operation: &Operation,
) -> Result<Decision, Error> {
    // The block puts off the queueing, so a command that has been told to stop sends nothing more.
    let answer = async {
        if let Some(id) = id.filter(|_| !has_own_id) {
            let name = id.to_string();
            Box::pin(session.client.claim_aliases(timeline, since, client, &name, operation))
                .await?;
        }
        let operation = id.into_iter().fold(operation.clone(), Operation::with_id);
        match (timeline, since) {
            (_, Some(since)) => {
                session.client.submit_since(timeline, since, client, seq, operation).await
            }
            (_, None) if has_own_id => {
                session.client.submit_with_own_id(timeline, client, seq, operation).await
            }
            (Some(timeline), None) => {
                session.client.submit_in(timeline, client, seq, operation).await
            }
            (None, None) => session.client.submit(client, seq, operation).await,
        }
    };
    session.wait(format!("the answer to {key}"), answer).await
}

/// Sends a request that an earlier run may have sent too. `key` takes that run's id, if it had only its number.
pub(super) async fn send_again(
    session: &Session,
    scope: Scope,
    key: &mut Key,
    operation: &Operation,
) -> Result<Decision, Error> {
    let error = match send(session, scope, *key, operation).await {
        Err(error @ (Error::Invalid(_) | Error::Forbidden(_))) => error,
        // The number's first use may be this very payment, under an id that this run was not given.
        Err(Error::Conflict) if key.id == Some(key.id_of_number()) => Error::Conflict,
        result => return result,
    };
    let chosen = Key { id: key.id.filter(|id| *id != key.id_of_number()), ..*key };
    let first = match error {
        Error::Conflict => first_use(session, Key { id: None, ..chosen }, None).await,
        _ => first_use(session, chosen, scope.since).await,
    };
    match first {
        Ok(Some(first))
            if first.operation.without_id() == operation
                && chosen.id.is_none_or(|id| first.operation.payment_id() == Some(id)) =>
        {
            key.id = first.operation.payment_id();
            Ok(first.decision)
        }
        Ok(_) | Err(Error::Forbidden(_) | Error::Retired) => Err(error),
        Err(unknown) if error == Error::Conflict => Err(unknown.of_repeat()),
        Err(_) => Err(error.of_repeat()),
    }
}

/// What the ledger has recorded under a key. As in the ledger, the id comes before the number.
pub(super) async fn first_use(
    session: &Session,
    key: Key,
    since: Option<Since>,
) -> Result<Option<Recorded>, Error> {
    let look_up = async {
        let by_id = match key.id {
            Some(id) => payment(session, id, since).await,
            None => Ok(None),
        };
        if !key.has_number() || !matches!(by_id, Ok(None) | Err(Error::TooOld)) {
            return by_id;
        }
        let by_number = session.client.status(key.client, key.seq, Freshness::Linearizable).await?;
        by_number.map_or(by_id, |first| Ok(Some(first)))
    };
    session.wait("the request", look_up).await
}

/// Searches all the retained history for an id, and relies on `since` only for the rest.
async fn payment(
    session: &Session,
    id: PaymentId,
    since: Option<Since>,
) -> Result<Option<Recorded>, Error> {
    let retained = session.client.recorded(id, None, Freshness::Linearizable).await;
    let (Err(Error::TooOld), Some(since)) = (&retained, since) else { return retained };
    match session.client.recorded(id, Some(since), Freshness::Linearizable).await {
        // A `since` that the ledger has not reached rules nothing out.
        Err(Error::Invalid(_)) => retained,
        found => found,
    }
}
