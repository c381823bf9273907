//! How old a payment id can be.
//!
//! Once history is past retention, a gateway cannot search all of it. It then takes an id as new only if the
//! sender rules the missing part out, by a token, a height or a time from before the payment's first attempt.

use std::time::{Duration, UNIX_EPOCH};

use kestrel_types::{Height, Operation, PaymentId, ReadToken, Seq, TimelineId, Timestamp};

use crate::{Client, Decision, Error, Freshness, Obstacle, PaymentSearch, protocol::Origin};

/// A time from a clock that is a little fast waits for the ledger's date, for at most this long.
const WAIT_MAX: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_millis(100);
/// A time that is this far ahead of both the ledger and this machine's clock is an error.
const LEAD_MAX: Duration = Duration::from_secs(5);
/// A ledger whose date is in doubt is looked at this often.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A point before a payment's first attempt. Every attempt must name the same one, so it is never "now".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// The [checked token](Client::checked_token) of that moment.
    Token(ReadToken),
    /// A height that was final by then. After a recovery or a restore it counts as at most the last that was kept,
    /// so prefer a token.
    Height(Height),
    /// A time that the payment itself carries, such as that of its instruction.
    Time(Timestamp),
}

/// The fields in which a request names its [`Since`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct SinceFields {
    pub(crate) since: Option<u64>,
    pub(crate) since_time_us: Option<u64>,
}

impl From<ReadToken> for SinceFields {
    fn from(token: ReadToken) -> Self {
        Self { since: Some(token.0), since_time_us: None }
    }
}

impl Client {
    /// As [`pay`](Self::pay), for a ledger whose oldest history may be past retention. It is
    /// [`Error::TooOld`] only if the retained history lacks the id and does not reach back to `since`.
    ///
    /// Unlike `pay`, it sends nothing until it is polled.
    pub async fn pay_since(
        &self,
        since: Since,
        id: PaymentId,
        operation: Operation,
    ) -> Result<Decision, Error> {
        self.claim_aliases_of(Some(since), id, &operation).await?;
        self.submit_since(None, since, 0, Seq(0), operation.with_id(id)).await
    }

    /// Likewise for an operation with an id and a number. It is bound to `timeline`, if there is one, as by
    /// [`submit_in`](Self::submit_in).
    pub async fn submit_since(
        &self,
        timeline: Option<TimelineId>,
        since: Since,
        number: u64,
        seq: Seq,
        operation: Operation,
    ) -> Result<Decision, Error> {
        let origin = timeline.map_or(number.into(), |timeline| Origin::named(number, timeline, 0));
        let mut first_timeline = timeline;
        self.attempt_since(since, |fields| {
            // Converting a time has reached a replica, so the timeline is known.
            if matches!(since, Since::Time(_)) {
                first_timeline.get_or_insert_with(|| self.timeline());
            }
            let origin = Origin { since: fields, timeline: first_timeline, ..origin };
            self.submit_from(origin, seq, operation.clone())
        })
        .await
    }

    /// As [`submit`](Self::submit), for an operation whose payment id is never sent under another number, such as a
    /// random one that was drawn with the number. That number keeps it from being paid twice for ever, so each
    /// attempt may name the present as its `since`.
    pub fn submit_with_own_id(
        &self,
        timeline: Option<TimelineId>,
        number: u64,
        seq: Seq,
        operation: Operation,
    ) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        let origin = timeline.map_or(number.into(), |timeline| Origin::named(number, timeline, 0));
        let (client, token) = (self.clone(), self.checked_token());
        let first = (token != ReadToken(0)).then(|| {
            self.submit_from(Origin { since: token.into(), ..origin }, seq, operation.clone())
        });
        async move {
            let mut origin = origin;
            if let Some(first) = first {
                match first.await {
                    // The floor passes the token of a client that has long been idle.
                    Err(Error::TooOld) => _ = origin.timeline.get_or_insert(client.timeline()),
                    result => return result,
                }
            }
            Box::pin(client.used(number, true)).await.map_err(Error::of_repeat)?;
            origin.since = client.checked_token().into();
            client.submit_from(origin, seq, operation).await
        }
    }

    /// Makes an attempt, and for a time another whenever the floor has overtaken the last.
    ///
    /// A gateway of release 0.3.0 ignores a time. So the time is checked here too, and its height goes with it.
    pub(crate) async fn attempt_since<T, F: Future<Output = Result<T, Error>>>(
        &self,
        since: Since,
        mut attempt: impl FnMut(SinceFields) -> F,
    ) -> Result<T, Error> {
        let time = match since {
            Since::Token(token) => return attempt(token.into()).await,
            Since::Height(height) => return attempt(ReadToken::from(height).into()).await,
            Since::Time(time) => time,
        };
        self.wait_for_date(time, self.0.shared.options.deadline).await?;
        let mut tried = None;
        loop {
            let height = match self.token_below_floor(time).await {
                // This rules nothing out, but an id that is retained still gets its outcome.
                Err(Error::TooOld) => Height(0),
                token => token?.height(),
            };
            if tried.replace(height).is_some_and(|tried| height <= tried) {
                return Err(Error::TooOld);
            }
            match attempt(SinceFields { since: Some(height.0), since_time_us: Some(time.0) }).await
            {
                Err(Error::TooOld) => {}
                result => return result,
            }
        }
    }

    /// The `since` for payments that were first sent at `time` or later: the checked token just below the retained
    /// history. It is [`Error::TooOld`] if that history begins too late, and [`Error::Invalid`] if `time` is in
    /// the ledger's future.
    pub async fn token_before(&self, time: Timestamp) -> Result<ReadToken, Error> {
        self.wait_for_date(time, WAIT_MAX).await?;
        self.token_below_floor(time).await
    }

    /// The height of [`token_before`](Self::token_before). As a `since`, prefer that, which holds after a recovery too.
    pub async fn height_before(&self, time: Timestamp) -> Result<Height, Error> {
        Ok(self.token_before(time).await?.height())
    }

    async fn token_below_floor(&self, time: Timestamp) -> Result<ReadToken, Error> {
        let mut floor = self.floor().await?;
        while floor > Height(1) {
            match self.header(Some(floor)).await {
                Ok((first, _)) if first.time < time => return Ok(ReadToken::of_parent(&first)),
                Ok(_) | Err(Error::TooOld) => {}
                Err(error) => return Err(error),
            }
            if std::mem::replace(&mut floor, self.floor().await?) >= floor {
                return Err(Error::TooOld);
            }
        }
        Ok(ReadToken(0))
    }

    async fn floor(&self) -> Result<Height, Error> {
        Ok(self.feed_from_earliest().await?.cursor().height)
    }

    /// A time rules out older history only if no attempt that names it is recorded with an earlier date.
    async fn wait_for_date(&self, time: Timestamp, patience: Duration) -> Result<(), Error> {
        let (begun, mut waited) = (tokio::time::Instant::now(), Duration::ZERO);
        while self.header(None).await?.0.time < time {
            // This has an idle ledger make a block.
            self.member(self.identity().member, Freshness::Linearizable).await?;
            let Some(lead) = time.0.checked_sub(self.header(None).await?.0.time.0) else { break };
            let mut pause = Duration::from_micros(lead).max(PAUSE_MIN);
            if waited + pause > patience.min(WAIT_MAX) {
                if Box::pin(self.is_in_the_future(time)).await {
                    let detail = "`since` is in the ledger's future: give a time from before the first attempt";
                    return Err(Error::Invalid(detail.into()));
                }
                pause = RECHECK_INTERVAL;
                if begun.elapsed() + pause > self.0.shared.options.deadline {
                    return Err(Error::unknown_after(begun.elapsed(), Obstacle::DateBehind));
                }
            }
            waited += pause;
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }

    /// Whether a time that the ledger has not reached is too far ahead, and the ledger's date not merely in doubt. This
    /// machine's clock may be the cause, so a gateway is asked too: it refuses a search since then if it knows the date.
    async fn is_in_the_future(&self, time: Timestamp) -> bool {
        if Duration::from_micros(time.0) > UNIX_EPOCH.elapsed().unwrap_or_default() + LEAD_MAX {
            return true;
        }
        let id = PaymentId::from_name("any");
        let mut search = PaymentSearch::by_id(id).without_waiting_for_archive();
        search.0.since_time_us = Some(time.0);
        matches!(self.own_payment(id, search, Freshness::Session).await, Err(Error::Invalid(_)))
    }
}
