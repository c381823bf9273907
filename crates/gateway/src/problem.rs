//! How a gateway tells a member to try again.

use std::time::Duration;

use kestrel_api::{Problem, ProblemCode};
use kestrel_replica::Retry;

/// The wait that is suggested when there is nothing better to go by.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A problem that may be gone at the next attempt.
pub fn retryable(code: ProblemCode, detail: impl Into<String>) -> Problem {
    Problem { retry_after: RETRY_AFTER, ..Problem::new(code, detail) }
}

/// The problem of a call that the replica turned away.
pub fn turned_away(retry: Retry) -> Problem {
    let (code, retry_after) = match retry {
        Retry::Overloaded(wait) => (ProblemCode::Overloaded, wait),
        Retry::CatchingUp => (ProblemCode::CatchingUp, RETRY_AFTER),
        Retry::Draining => (ProblemCode::Draining, RETRY_AFTER),
        Retry::Stalled | Retry::NotInRules | Retry::Abandoned => {
            (ProblemCode::Stalled, RETRY_AFTER)
        }
    };
    Problem { code, detail: retry.to_string(), retry_after }
}
