//! How old a payment id can be.
//!
//! Once history is past retention, a gateway cannot search all of it. It then takes an id as new only if the
//! sender rules the missing part out, by a height or a time from before the payment's first attempt.

use std::time::Duration;

use kestrel_types::{Height, Operation, PaymentId, Seq, TimelineId, Timestamp};

use crate::{Client, Decision, Error, Freshness, protocol::Origin};

/// A time from a clock that is a little fast waits for the ledger's date, for at most this long.
const WAIT_MAX: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_millis(100);

/// A point before a payment's first attempt. Every attempt must name the same one, so it is never "now".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// A height that was final by then.
    Height(Height),
    /// A time that the payment itself carries, such as that of its instruction.
    Time(Timestamp),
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
        self.attempt_since(since, |height| {
            // Converting a time has reached a replica, so the timeline is known.
            if matches!(since, Since::Time(_)) {
                first_timeline.get_or_insert_with(|| self.timeline());
            }
            let origin = Origin { since: Some(height.0), timeline: first_timeline, ..origin };
            self.submit_from(origin, seq, operation.clone())
        })
        .await
    }

    /// Makes an attempt with the height for `since`, and another whenever the floor has overtaken that.
    pub(crate) async fn attempt_since<T, F: Future<Output = Result<T, Error>>>(
        &self,
        since: Since,
        mut attempt: impl FnMut(Height) -> F,
    ) -> Result<T, Error> {
        let time = match since {
            Since::Height(height) => return attempt(height).await,
            Since::Time(time) => time,
        };
        self.wait_for_date(time, self.0.shared.options.deadline).await?;
        let mut tried = None;
        loop {
            let height = match self.height_below_floor(time).await {
                // This rules nothing out, but an id that is retained still gets its outcome.
                Err(Error::TooOld) => Height(0),
                height => height?,
            };
            if tried.replace(height).is_some_and(|tried| height <= tried) {
                return Err(Error::TooOld);
            }
            match attempt(height).await {
                Err(Error::TooOld) => {}
                result => return result,
            }
        }
    }

    /// The `since` for payments that were first sent at `time` or later: the height just below the retained
    /// history. It is [`Error::TooOld`] if that history begins too late, and [`Error::Invalid`] if `time` is in
    /// the ledger's future.
    pub async fn height_before(&self, time: Timestamp) -> Result<Height, Error> {
        self.wait_for_date(time, WAIT_MAX).await?;
        self.height_below_floor(time).await
    }

    async fn height_below_floor(&self, time: Timestamp) -> Result<Height, Error> {
        let mut floor = self.floor().await?;
        while floor > Height(1) {
            match self.header(Some(floor)).await {
                Ok((first, _)) if first.time < time => return Ok(floor.previous()),
                Ok(_) | Err(Error::TooOld) => {}
                Err(error) => return Err(error),
            }
            if std::mem::replace(&mut floor, self.floor().await?) >= floor {
                return Err(Error::TooOld);
            }
        }
        Ok(Height(0))
    }

    async fn floor(&self) -> Result<Height, Error> {
        Ok(self.feed_from_earliest().await?.cursor().height)
    }

    /// A time rules out older history only if no attempt that names it is recorded with an earlier date.
    async fn wait_for_date(&self, time: Timestamp, patience: Duration) -> Result<(), Error> {
        let mut waited = Duration::ZERO;
        while self.header(None).await?.0.time < time {
            // This has an idle ledger make a block.
            self.member(self.identity().member, Freshness::Linearizable).await?;
            let Some(lead) = time.0.checked_sub(self.header(None).await?.0.time.0) else { break };
            let pause = Duration::from_micros(lead).max(PAUSE_MIN);
            waited += pause;
            if waited > patience.min(WAIT_MAX) {
                let detail =
                    "`since` is in the ledger's future: give a time from before the first attempt";
                return Err(Error::Invalid(detail.into()));
            }
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }
}
