//! An id counts as new once its first use is past retention, so a file from before then might be paid twice.

use std::time::Duration;

use jiff::Timestamp;
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::Height;

use super::SendError;
use crate::{Action, FileError, PaymentFile};

/// A file from a clock that is a little fast waits for the ledger's date, for at most this long.
const WAIT_MAX: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_millis(100);

/// Refuses a file unless the history retains all of its earlier runs. If they may lie in its older half,
/// the floor could pass them during this run, so this returns the `since` that each payment must name.
pub(super) async fn check(
    client: &Client,
    file: &PaymentFile,
    newest: Height,
) -> Result<Option<Height>, SendError> {
    // A return is made only while its payment is retained, and an earlier run came after that payment.
    let pays = file.items.iter().any(|item| matches!(item.action, Action::Pay { .. }));
    if file.is_late || !pays {
        return Ok(None);
    }
    let refuse = |why| Err(FileError::Whole(why).into());
    if let Some(created) = file.created
        && !wait_for_date(client, created).await?
    {
        return refuse(format!(
            "the file is dated {created}, which is in the future for the ledger: correct that, or send it then"
        ));
    }
    let floor = client.feed_from_earliest().await?.cursor().height;
    if floor <= Height(1) {
        return Ok(Some(Height(0)));
    }
    let retained = time_of(client, Some(floor)).await?;
    match file.created {
        Some(created) if created > retained => {
            let middle =
                time_of(client, Some(Height(floor.0.midpoint(newest.0)).max(floor))).await?;
            Ok((created <= middle).then_some(Height(floor.0 - 1)))
        }
        Some(created) => refuse(format!(
            "the file may date from {created:.0}, but the ledger recognises only payments since {retained:.0}, so \
             it could be paid twice. If your records show that it was not sent before then, give --late"
        )),
        None if file.format != "csv" => refuse(
            "the message has no CreDtTm, so it could have been paid before the retained history"
                .into(),
        ),
        None => refuse(format!(
            "the file has no date, and the ledger recognises only payments since {retained:.0}, so it could be paid \
             twice. If none of it has ever been sent, add `--created {}`, now and at every later run. Otherwise give \
             --created with the date on which it was first made",
            time_of(client, None).await?
        )),
    }
}

/// Whether the ledger's date reaches `date` soon. A file's date rules out older history only if no run is dated before it.
async fn wait_for_date(client: &Client, date: Timestamp) -> Result<bool, Error> {
    let mut waited = Duration::ZERO;
    while let Ok(lead) = Duration::try_from(date.duration_since(time_of(client, None).await?)) {
        let pause = lead.max(PAUSE_MIN);
        waited += pause;
        if waited > WAIT_MAX {
            return Ok(false);
        }
        tokio::time::sleep(pause).await;
        // This has an idle ledger make a block.
        client.member(client.identity().member, Freshness::Linearizable).await?;
    }
    Ok(true)
}

/// The date of a block, or of the newest.
async fn time_of(client: &Client, height: Option<Height>) -> Result<Timestamp, Error> {
    let (header, _) = client.header(height).await?;
    Ok(Timestamp::from_microsecond(header.time.0.cast_signed()).unwrap_or(Timestamp::MAX))
}
