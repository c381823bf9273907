//! Closes business days beside the load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kestrel_client::{Client, Freshness};
use kestrel_types::{Admin, BusinessDate, Operation, Outcome, Seq};

/// None of the operator's other requests uses this number.
const CLIENT: u64 = 0xc105e;

/// A close counts for the transfers that fall due this long after it is sent.
pub(super) const WINDOW: Duration = Duration::from_millis(500);

/// Closes a day at each of these times after `start`, and checks its trial balance.
pub(super) async fn close_days(operator: Client, times: &[Duration], start: Instant) -> Result<()> {
    let mut times = times.to_vec();
    times.sort();
    for (at, nth) in times.into_iter().zip(1..) {
        tokio::time::sleep_until((start + at).into()).await;
        let (date, seq) = (BusinessDate(nth), Seq(nth.into()));
        let decision =
            operator.submit(CLIENT, seq, Operation::Admin(Admin::CloseDay { date }.into())).await?;
        ensure!(decision.outcome == Outcome::Settled, "close {nth} was {}", decision.outcome);
        let closed = operator.trial_balance(Some(date), Freshness::Session).await?;
        ensure!(closed.day.to_height == decision.place.height, "day {nth} ends in another block");
        ensure!(closed.totals().values().all(|it| it.is_balanced()), "day {nth} does not add up");
    }
    Ok(())
}
