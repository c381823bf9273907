//! How a run fails.

use std::fmt;

use serde::Serialize;

/// The promises of `docs/guarantees.md`, and the simulator's own demand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// 1: what is acknowledged is durable on a majority.
    Durable,
    /// 2: one order, and one digest at each height.
    OneOrder,
    /// 3: nothing speculative or stale is shown.
    OnlyFinal,
    /// 4: each number is applied at most once.
    AtMostOnce,
    /// 5: requests may stall or be refused, but are never lost, and memory stays bounded.
    NeverLost,
    /// 6: a replica that comes back catches up before it votes or answers.
    ComingBack,
    /// The ledger's time is never far ahead, and a hold expires neither early nor long after its time.
    OnTime,
    /// Nothing panics, spins, or stops without a reason.
    KeepsRunning,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub evidence: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

impl Promise {
    pub(crate) fn broken<T>(self, evidence: String) -> Checked<T> {
        Err(Violation { promise: self, evidence })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

/// Ends the run with a violation of the named promise unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:ident, $($evidence:tt)+) => {
        if !$condition {
            return $crate::violation::Promise::$promise.broken(format!($($evidence)+));
        }
    };
}
pub(crate) use ensure;
