//! Failed calls, and how they travel in a gRPC status.

use std::time::Duration;

use tonic::{Code, Status, metadata::MetadataValue};

use crate::pb;
pub use crate::pb::ProblemCode;

const CODE_KEY: &str = "kestrel-problem";
const RETRY_AFTER_KEY: &str = "retry-after-ms";
const CODE_PREFIX: &str = "PROBLEM_CODE_";

/// A message that breaks the contract, with the rule that it breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);

/// Why a call failed, or a batch was turned away.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// For programs.
    pub code: ProblemCode,
    /// For people.
    pub detail: String,
    /// How long to wait before asking the same replica again.
    pub retry_after: Duration,
}

impl Problem {
    /// A problem that names no wait.
    pub fn new(code: ProblemCode, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into(), retry_after: Duration::ZERO }
    }

    /// The problem that a replica put into `status`, or `None` if the transport made it.
    pub fn from_status(status: &Status) -> Option<Self> {
        let text = |key| status.metadata().get(key)?.to_str().ok();
        let name = format!("{CODE_PREFIX}{}", text(CODE_KEY)?.to_uppercase());
        let wait_ms = text(RETRY_AFTER_KEY).and_then(|wait| wait.parse().ok());
        Some(Self {
            code: ProblemCode::from_str_name(&name)?,
            detail: status.message().to_owned(),
            retry_after: Duration::from_millis(wait_ms.unwrap_or(0)),
        })
    }

    fn retry_after_ms(&self) -> u32 {
        self.retry_after.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX)
    }
}

impl ProblemCode {
    /// The stable name, such as `catching_up`.
    pub fn name(self) -> String {
        self.as_str_name()[CODE_PREFIX.len()..].to_lowercase()
    }

    /// Whether the same call may succeed later, or on another replica.
    pub fn is_retryable(self) -> bool {
        matches!(self.grpc(), Code::ResourceExhausted | Code::Unavailable | Code::Internal)
    }

    fn grpc(self) -> Code {
        match self {
            Self::Invalid => Code::InvalidArgument,
            Self::Unauthenticated => Code::Unauthenticated,
            Self::Forbidden | Self::Suspended => Code::PermissionDenied,
            Self::Retired | Self::Recovered | Self::Forked => Code::FailedPrecondition,
            Self::NotFound => Code::NotFound,
            Self::Conflict => Code::AlreadyExists,
            Self::TooOld => Code::OutOfRange,
            Self::Overloaded => Code::ResourceExhausted,
            Self::CatchingUp
            | Self::Draining
            | Self::Stalled
            | Self::HistoryMissing
            | Self::NotVoter => Code::Unavailable,
            Self::Internal | Self::Unspecified => Code::Internal,
        }
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        Self::new(ProblemCode::Invalid, invalid.0)
    }
}

impl From<Problem> for Status {
    fn from(problem: Problem) -> Self {
        let wait_ms = problem.retry_after_ms();
        let mut status = Self::new(problem.code.grpc(), problem.detail);
        let name = MetadataValue::try_from(problem.code.name()).expect("names are ASCII");
        status.metadata_mut().insert(CODE_KEY, name);
        if wait_ms > 0 {
            status.metadata_mut().insert(RETRY_AFTER_KEY, wait_ms.into());
        }
        status
    }
}

impl From<Problem> for pb::Problem {
    fn from(problem: Problem) -> Self {
        let retry_after_ms = problem.retry_after_ms();
        Self { code: problem.code.into(), detail: problem.detail, retry_after_ms }
    }
}

impl From<pb::Problem> for Problem {
    fn from(problem: pb::Problem) -> Self {
        let retry_after = Duration::from_millis(problem.retry_after_ms.into());
        Self { code: problem.code(), detail: problem.detail, retry_after }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_problem_survives_a_status() {
        for code in (1..).map_while(|number| ProblemCode::try_from(number).ok()) {
            let problem =
                Problem { code, detail: "why".into(), retry_after: Duration::from_millis(7) };
            assert_eq!(Problem::from_status(&problem.clone().into()), Some(problem));
        }
        assert_eq!(Problem::from_status(&Status::unavailable("connection reset")), None);
    }
}
