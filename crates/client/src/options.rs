//! What an application may tune. The defaults suit a member bank.

use std::time::Duration;

/// A client's deadline and bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// How long a call may take, retries included, before it ends as
    /// [`Error::Unknown`](crate::Error::Unknown).
    pub deadline: Duration,
    /// The least time between two sends while requests keep coming faster than this, so that they
    /// share batches. Sparser requests leave at once. A replica that is busy with many members asks
    /// for up to 30 ms, or 500 ms under overload, and gets it.
    pub linger: Duration,
    /// The most transfers that are sent and unanswered at once. The gateway's credit bounds them too.
    pub in_flight_max: usize,
    /// Whether reads and feeds go to the observers that the profile lists, and to the voters only while none
    /// serves. That spares the voters, and gives the same answers. A read of what has just become final waits longer.
    pub prefer_observers: bool,
    /// The most requests that wait to be sent.
    pub queued_max: usize,
    /// How long each signature holds, by this machine's clock against the ledger's date. A replica that holds
    /// a batch back can have it recorded only for so long. Each retry is signed afresh.
    pub signature_lifetime: Duration,
    /// Whether the operator may close a date that has begun in some time zone, but not yet in UTC. Otherwise that is
    /// [`Error::Invalid`](crate::Error::Invalid), since no earlier day could be closed after it.
    pub closes_ahead_of_utc: bool,
}

impl Options {
    /// Keeps times within what can be added to a clock, so that `Duration::MAX` means "no limit".
    pub(crate) fn bounded(self) -> Self {
        const YEAR: Duration = Duration::from_hours(365 * 24);
        Self { deadline: self.deadline.min(YEAR), linger: self.linger.min(YEAR), ..self }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(30),
            linger: Duration::from_micros(500),
            in_flight_max: 256 * 1024,
            prefer_observers: false,
            queued_max: 1024 * 1024,
            signature_lifetime: Duration::from_mins(5),
            closes_ahead_of_utc: false,
        }
    }
}
