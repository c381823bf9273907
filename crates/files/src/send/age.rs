//! An id counts as new once its first use is past retention, so a file from before then might be paid twice.

use jiff::Timestamp;
use kestrel_client::{Client, Error, Freshness};
use kestrel_types::{BusinessDate, Height, ReadToken};

use super::{SendError, floor::first_retained};
use crate::{Due, FileError, PaymentFile};

/// Refuses a file whose dates the ledger has not reached, or whose earlier runs it may not retain. Returns the `since`
/// that each payment must name, so that a floor which rises during the run cannot have it paid again.
pub(super) async fn check(client: &Client, file: &PaymentFile) -> Result<ReadToken, SendError> {
    if let Some(created) = file.created
        && !wait_for_date(client, created).await?
    {
        return Err(in_future(created));
    }
    if let Some(due) = &file.due
        && !is_open_day(client, due).await?
        && !wait_for_date(client, due.time).await?
    {
        due.check(time_of(client, None).await?)?;
    }
    match file.is_late {
        true => match first_retained(client).await? {
            first if first.height <= Height(1) => Ok(ReadToken(0)),
            first => Ok(ReadToken::of_parent(&first)),
        },
        false => since(client, file).await,
    }
}

/// Whether a date of settlement that has not begun in UTC is the ledger's business day all the same.
async fn is_open_day(client: &Client, due: &Due) -> Result<bool, Error> {
    let Some(day) = due.day.filter(|_| due.time > Timestamp::now()) else { return Ok(false) };
    let open = client.day_statement(client.identity().member, None, Freshness::Session).await?.day;
    Ok(open.previous_date.is_some_and(|it| BusinessDate(it.0 + 1).to_string() >= day.to_string()))
}

pub(super) fn in_future(created: Timestamp) -> SendError {
    let why = format!(
        "the file is dated {created}, which is in the future for the ledger: correct that, or send it then"
    );
    FileError::Whole(why).into()
}

/// The checked token of the last block that is past retention, if the file was made after it.
async fn since(client: &Client, file: &PaymentFile) -> Result<ReadToken, SendError> {
    match client.token_before(ledger_time(file.recognised_since().unwrap_or_default())).await {
        Err(Error::TooOld) => {}
        since => return Ok(since?),
    }
    let retained = time(first_retained(client).await?.time);
    let why = match file.recognised_since() {
        Some(created) => format!(
            "the file may date from {created:.0}, but the ledger recognises only payments since {retained:.0}, so \
             it could be paid twice. If your records show that it was not sent before then, give --late"
        ),
        None if !file.is_csv() => {
            "the message has no CreDtTm, so it could have been paid before the retained history"
                .into()
        }
        None => format!(
            "the file has no date, and the ledger recognises only payments since {retained:.0}, so it could be paid \
             twice. Give --created with the date or the time at which it was first made, now and at every later run"
        ),
    };
    Err(SendError::Forgotten(FileError::Whole(why)))
}

pub(super) async fn below_floor(client: &Client) -> Result<Height, Error> {
    Ok(Height(client.feed_from_earliest().await?.cursor().height.0.saturating_sub(1)))
}

/// Whether the ledger's date reaches `date` soon. A file's date rules out older history only if no run is dated before it.
async fn wait_for_date(client: &Client, date: Timestamp) -> Result<bool, Error> {
    match client.height_before(ledger_time(date)).await {
        Ok(_) | Err(Error::TooOld) => Ok(true),
        Err(Error::Invalid(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

pub(super) fn ledger_time(time: Timestamp) -> kestrel_types::Timestamp {
    kestrel_types::Timestamp(time.as_microsecond().try_into().unwrap_or(0))
}

/// The date of a block, or of the newest.
pub(super) async fn time_of(client: &Client, height: Option<Height>) -> Result<Timestamp, Error> {
    Ok(time(client.header(height).await?.0.time))
}

pub(super) fn time(of_ledger: kestrel_types::Timestamp) -> Timestamp {
    Timestamp::from_microsecond(of_ledger.0.cast_signed()).unwrap_or(Timestamp::MAX)
}
