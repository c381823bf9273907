//! Closing a date that has yet to begin in UTC.
//!
//! The ledger knows no time zone, so it takes tomorrow's date from 10:00 UTC on. A slip would then bar today's close
//! for good, so a gateway passes such a close on only if its sender confirms it.

use kestrel_types::{BusinessDate, Timestamp};

use crate::{
    Invalid,
    pb::{self, admin::Command, request::Operation},
};

/// Confirms the date of each close among these requests.
pub fn confirm_early_closes(requests: &mut [pb::Request]) {
    for request in requests {
        if let Some(Operation::Admin(admin)) = &mut request.operation
            && let Some(Command::CloseDay(close)) = &mut admin.command
        {
            close.ahead_of_utc = Some(true);
        }
    }
}

/// Fails if one of these requests closes a date that is ahead of UTC, and does not confirm it.
pub fn check_early_closes(requests: &[pb::Request], now: Timestamp) -> Result<(), Invalid> {
    for request in requests {
        if let Some(Operation::Admin(admin)) = &request.operation
            && let Some(Command::CloseDay(close)) = &admin.command
            && close.date.parse().is_ok_and(|date: BusinessDate| date.is_ahead_of_utc(now))
            && !close.ahead_of_utc()
        {
            return Err(Invalid(
                "that `date` has not begun in UTC, and no earlier day could be closed after it. \
                 If it has begun where you are, set `ahead_of_utc`",
            ));
        }
    }
    Ok(())
}
