//! An id counts as new once its first use is past retention, so a file from before then might be paid twice.

use jiff::Timestamp;
use kestrel_client::{Client, Error};
use kestrel_types::Height;

use super::SendError;
use crate::{Action, FileError, PaymentFile};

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
        && created > Timestamp::now()
        && created > time_of(client, None).await?
    {
        return refuse(format!(
            "the file is dated {created}, which is in the future: correct that, or send it then"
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

/// The date of a block, or of the newest.
async fn time_of(client: &Client, height: Option<Height>) -> Result<Timestamp, Error> {
    let (header, _) = client.header(height).await?;
    Ok(Timestamp::from_microsecond(header.time.0.cast_signed()).unwrap_or(Timestamp::MAX))
}
