//! What to tell the operator when the ledger's date and the replicas' clocks differ.

use std::time::{Duration, UNIX_EPOCH};

use kestrel_net::tls::in_words;
use kestrel_types::{DateStatus, Timestamp};

use crate::{Report, Reports};

/// Clocks that agree, and a date that follows them, differ by less than this.
const OFFSET_US_MAX: u64 = 10_000_000;

const CONFIRM: &str = "If the clocks are right, run `kestrel date confirm YYYY-MM-DD` with today's \
                       date, from a source that the replicas do not use. That cannot be undone. If \
                       they are wrong, correct them, and nothing more is needed.";

/// What is wrong with the date by the leader's `status`, and what to do about it.
pub(super) fn advice(status: DateStatus, reports: &Reports) -> Option<String> {
    let ledger = words(status.ledger);
    let Some(clocks) = status.clocks else {
        let reading = |report: &Report| format!("replica {} says {}", report.id, words(report.at));
        let readings = Vec::from_iter(reports.values().flatten().map(reading)).join("; ");
        return Some(format!(
            "No majority of the replicas' clocks agree: {readings}. The ledger's date is {ledger}, \
             and only counts on. Correct the wrong clocks, or start more replicas."
        ));
    };
    let facts = format!("The ledger's date is {ledger}, but most clocks say {}.", words(clocks));
    match status.ledger.0.abs_diff(clocks.0) {
        ..=OFFSET_US_MAX => None,
        _ if status.ledger < clocks => Some(format!("{facts} {CONFIRM}")),
        _ => Some(format!(
            "{facts} If the clocks are wrong, correct them. The date never goes back, so if they \
             are right it runs at half speed until they have caught up."
        )),
    }
}

fn words(time: Timestamp) -> String {
    in_words(UNIX_EPOCH + Duration::from_micros(time.0))
}
