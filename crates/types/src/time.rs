//! What the ledger, the replicas and the operator tell each other about the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The largest jump of the date that needs no confirmation. A confirmation also covers this much on
/// either side of the date that it names.
pub const DATE_JUMP_MAX: Duration = Duration::from_hours(24);

/// Whether a clock that says `now` is believed without the operator, if the last date on record is `last`.
pub fn is_plausible_date(now: Timestamp, last: Timestamp) -> bool {
    Duration::from_micros(now.0.saturating_sub(last.0)) <= DATE_JUMP_MAX
}

/// What a replica needs to know of the ledger's state to time the next block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeState {
    /// How much more time must elapse until a hold or an offer expires, if there is any.
    pub next_expiry_us: Option<u64>,
    /// The last date that the operator has confirmed, or zero.
    pub confirmed_date: Timestamp,
}

/// What a replica knows of the date, for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateStatus {
    /// The date that it would give a block now.
    #[serde(rename = "ledger_us")]
    pub ledger: Timestamp,
    /// The date that a majority of the wall clocks agree on, if they do.
    #[serde(rename = "clocks_us")]
    pub clocks: Option<Timestamp>,
    /// Whether it is sure enough of the date to take payments.
    pub is_known: bool,
}
