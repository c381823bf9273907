//! When a voter stops listening to a leader because of its blocks' times. The voter then finds that leader
//! silent, and an election follows as soon as a majority does.

use std::time::Duration;

use kestrel_types::Term;

/// A leader is ignored for this long after each refused block. That is enough for an election.
const IGNORED_FOR: Duration = Duration::from_secs(2);
/// Old blocks arrive after every outage, and must be accepted. But an honest leader follows them with a
/// block of the present date, well within this time.
const STALE_FOR_MAX: Duration = Duration::from_secs(30);

/// What the clocks say of the blocks in one message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timing {
    /// It holds no times.
    None,
    Plausible,
    Stale,
    Ahead,
}

/// What becomes of a message from a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hearing {
    Heard,
    /// Its blocks' times are wrong.
    Refused,
    /// Those of an earlier message were.
    Ignored,
}

/// Every moment is a reading of the raw monotonic clock.
#[derive(Default)]
pub(super) struct Suspicion {
    term: Term,
    stale_since: Option<Duration>,
    ignored_until: Duration,
}

impl Suspicion {
    pub(super) fn hear(&mut self, term: Term, timing: Timing, now: Duration) -> Hearing {
        if term != self.term {
            *self = Self { term, ..Self::default() };
        }
        if now < self.ignored_until {
            return Hearing::Ignored;
        }
        self.stale_since.take_if(|_| timing == Timing::Plausible);
        let is_wrong = timing == Timing::Ahead
            || timing == Timing::Stale
                && now > *self.stale_since.get_or_insert(now) + STALE_FOR_MAX;
        if is_wrong {
            self.ignored_until = now + IGNORED_FOR;
        }
        if is_wrong { Hearing::Refused } else { Hearing::Heard }
    }
}
